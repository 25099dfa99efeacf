//! Clears away what earlier downloads have left under hidden names.

use std::collections::HashSet;
use std::io;

use countdown_model::SharePath;

use super::destination::Destination;
use super::guard::{Guard, child_of};
use super::shortfall::Scopes;
use super::working::{WORKING_PREFIX, discard, is_folder, look, names_in, working_stem};

pub(super) struct Tidy {
    /// The folders to look in.
    pub folders: Vec<SharePath>,
    /// All the folders of the version. Those of earlier ones are looked in too, if they are `within`.
    pub live: HashSet<SharePath>,
    /// Every working file that these cover goes.
    pub within: Option<Scopes>,
    /// Working names that go in any case.
    pub abandoned: HashSet<String>,
}

impl Tidy {
    /// Spares the working names that are `wanted` or in use. What cannot be deleted only takes room.
    pub fn run(&self, to: &Destination, guard: &Guard, wanted: &HashSet<String>) {
        let mut waiting = self.folders.clone();
        while let Some(path) = waiting.pop() {
            self.tidy(to, guard, wanted, &path, &mut waiting).ok();
        }
    }

    fn tidy(
        &self,
        to: &Destination,
        guard: &Guard,
        wanted: &HashSet<String>,
        path: &SharePath,
        waiting: &mut Vec<SharePath>,
    ) -> io::Result<()> {
        let Some(folder) = to.existing_folder(path)? else { return Ok(()) };
        let names = names_in(&folder)?;
        guard.finish_asides(&folder, path, &names)?;
        let is_hidden = |name: &&std::ffi::OsString| {
            name.as_encoded_bytes().starts_with(WORKING_PREFIX.as_bytes())
        };
        for name in names.iter().filter(|name| self.within.is_some() || is_hidden(name)) {
            let Some(child) = child_of(path, name) else { continue };
            let is_covered = self.within.as_ref().is_some_and(|scopes| scopes.cover(&child));
            match working_stem(&folder, name) {
                Some(stem) if wanted.contains(stem) || guard.knows(&child) => {}
                Some(stem) if is_covered || self.abandoned.contains(stem) => {
                    _ = discard(&folder, stem)
                }
                None if is_covered && !self.live.contains(&child) && guard.has_folder(&child) => {
                    let is_one = look(&folder, name)?.as_ref().is_some_and(is_folder);
                    waiting.extend(is_one.then_some(child));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
