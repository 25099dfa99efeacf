//! Finds in the stored versions which files release 0.5 withdrew, as that release made no traces.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use countdown_content::store::{Run, ShareDir, StoredVersion};
use countdown_model::{Hash, Name, SharePath};

use crate::Sharing;
use crate::base::{Edits, Head, Recorded, State, trace_of};

/// A file or link of an earlier version, at a path where the last has none.
struct Withdrawal<'a> {
    path: SharePath,
    trace: u64,
    /// The number of the next stored version.
    number: u64,
    served_from: Option<&'a Path>,
}

impl Sharing<'_> {
    /// The traces of the files that those of the `numbered` versions which are stored here show to
    /// have been withdrawn, each with the number of the version that lacked it. The oldest come first.
    pub fn withdrawals(&self, name: &Name, numbered: &[(u64, Hash)]) -> Vec<(u64, u64)> {
        let mut all = Vec::new();
        find(&self.library.layout().share_dir(name), numbered, |it| {
            all.push((it.trace, it.number))
        });
        all.reverse();
        all
    }
}

/// The rows that let a folder of release 0.5 put back what it withdrew itself.
pub(super) fn own_deletions(
    run: &Run,
    head: &Head,
    numbered: &[(u64, Hash)],
    by_others: &BTreeSet<u64>,
) -> Edits {
    let (places, mut rows) =
        ([&*run.folder, Path::new(OsStr::from_bytes(&head.place))], Edits::new());
    find(&run.share_dir, numbered, |it| {
        let was_here = it.served_from.is_some_and(|folder| places.contains(&folder));
        if was_here && !by_others.contains(&it.number) {
            rows.entry(it.path).or_insert(Recorded { seen_in: it.number, ..Recorded::default() });
        }
    });
    rows
}

/// Goes from the last version to the first, and reads only the folders that differ.
fn find(share_dir: &ShareDir, numbered: &[(u64, Hash)], mut found: impl FnMut(Withdrawal)) {
    let mut numbered = numbered.to_vec();
    numbered.sort_unstable();
    let (mut read, mut staying, mut traces) = (HashSet::new(), HashSet::new(), HashSet::new());
    let mut next = None;
    for (own_number, root) in numbered.into_iter().rev() {
        let Ok(version) = StoredVersion::open(share_dir.clone(), root) else { continue };
        for stored in version.folders(0, |_, it| it.is_new(&mut read) || next.is_none()).flatten() {
            for (position, row) in stored.folder.rows.iter().enumerate() {
                let state = State::of(&row.target.kind());
                let path = stored.path.join(&row.name).ok().filter(|_| state != State::Folder);
                let Some(path) = path.filter(|it| !staying.contains(it)) else { continue };
                let Some(number) = next else {
                    staying.insert(path);
                    continue;
                };
                if let Some(trace) = trace_of(&path, state).filter(|it| traces.insert(*it)) {
                    let copy = stored.copy(position);
                    let served_from = copy.as_ref().map(|it| &*it.spot.site.folder);
                    found(Withdrawal { path, trace, number, served_from });
                }
            }
        }
        next = Some(own_number);
    }
}
