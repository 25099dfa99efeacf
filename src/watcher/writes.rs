//! What the kernel's events say of each file that was written lately. It does no I/O.
//!
//! A file is known by its folder's watch and its own name, so renaming a folder changes nothing.

use std::collections::HashMap;
use std::ffi::OsString;
use std::time::Instant;

use countdown_content::Watched;

/// A folder's watch, and a name in that folder.
pub type FileKey = (i32, OsString);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    Open,
    Closed(Instant),
}

#[derive(Default)]
pub struct Writes {
    files: HashMap<FileKey, Write>,
    /// The first half of a rename, with the number that the second half will bear.
    moving: Option<(u32, Write)>,
}

impl Writes {
    pub fn is_open(&self, file: &FileKey) -> bool {
        self.files.get(file) == Some(&Write::Open)
    }

    /// `None` if nothing is known of the file any more.
    pub fn set(&mut self, file: FileKey, write: Option<Write>) {
        match write {
            Some(write) => self.files.insert(file, write),
            None => self.files.remove(&file),
        };
    }

    pub fn moved_from(&mut self, file: &FileKey, cookie: u32) {
        self.moving = self.files.remove(file).map(|write| (cookie, write));
    }

    pub fn moved_to(&mut self, file: FileKey, cookie: u32) {
        let moved = self.moving.take_if(|(from, _)| *from == cookie);
        self.set(file, moved.map(|(_, write)| write));
    }

    /// Forgets old closes, and the files of folders that are no longer watched.
    pub fn tidy(&mut self, now: Instant, is_watched: impl Fn(i32) -> bool) {
        self.files.retain(|(watch, _), write| {
            is_watched(*watch) && !matches!(write, Write::Closed(at) if *at + Watched::MEMORY < now)
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = (&FileKey, Write)> {
        self.files.iter().map(|(file, write)| (file, *write))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_known_of_a_file_follows_its_name_and_only_a_close_is_forgotten() {
        let (mut writes, now) = (Writes::default(), Instant::now());
        let [first, second, closed] = ["first", "second", "closed"].map(|name| (1, name.into()));
        writes.set(closed, Some(Write::Closed(now)));
        writes.set(first.clone(), Some(Write::Open));
        writes.moved_from(&first, 7);
        writes.moved_to(second.clone(), 7);
        writes.tidy(now + 2 * Watched::MEMORY, |_| true);
        assert_eq!(writes.iter().collect::<Vec<_>>(), [(&second, Write::Open)]);

        writes.moved_to(second, 8);
        assert_eq!(writes.iter().count(), 0, "a file from outside has taken its name");
    }
}
