//! What the kernel's events say of each file that was written lately. It does no I/O.
//!
//! A file is known by its folder's watch and its own name, so renaming a folder changes nothing.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::time::Instant;

use countdown_content::Watched;

/// A folder's watch, and a name in that folder.
pub type FileKey = (i32, OsString);

/// A file that is being written has a watch of its own, which tells of its other opens. An event
/// does not say whose close it is, so a close is the writer's only if those have all ended.
pub type Counter = i32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Write {
    Open(Option<Counter>),
    Closed(Instant, Option<Counter>),
}

#[derive(Default)]
pub struct Writes {
    files: HashMap<FileKey, Write>,
    /// The first half of a rename, with the number that the second half will bear.
    moving: Option<(u32, Write)>,
    /// How often each file is open. Its writer counts as one.
    counts: HashMap<Counter, Count>,
    spent: Vec<Counter>,
}

struct Count {
    opens: u32,
    /// Whether the last write was followed by the close of some writer.
    was_closed: bool,
}

impl Writes {
    pub fn is_open(&self, file: &FileKey) -> bool {
        matches!(self.files.get(file), Some(Write::Open(_)))
    }

    pub fn is_counted(&self, file: &FileKey) -> bool {
        self.counter_of(file).is_some()
    }

    /// `new` is for a file that is not [counted](Self::is_counted).
    pub fn written(&mut self, file: FileKey, new: Option<Counter>) {
        let counter = new.or(self.counter_of(&file));
        if let Some(counter) = counter {
            self.counts
                .entry(counter)
                .or_insert(Count { opens: 1, was_closed: false })
                .was_closed = false;
        }
        self.files.insert(file, Write::Open(counter));
    }

    /// It was written or only given a date. It is taken for neither open nor closed.
    pub fn maybe_written(&mut self, file: FileKey, new: Option<Counter>, now: Instant) {
        self.written(file.clone(), new);
        match self.counter_of(&file) {
            Some(counter) => _ = self.files.insert(file, Write::Closed(now, Some(counter))),
            None => self.forget(&file),
        }
    }

    pub fn closed(&mut self, file: FileKey, now: Instant) {
        let counter = self.counter_of(&file);
        self.files.insert(file, Write::Closed(now, counter));
        if let Some(counter) = counter {
            self.count_close(counter, true);
        }
    }

    pub fn count_open(&mut self, counter: Counter) {
        self.counts.entry(counter).and_modify(|count| count.opens += 1);
    }

    pub fn count_close(&mut self, counter: Counter, is_a_writers: bool) {
        let Some(count) = self.counts.get_mut(&counter) else { return };
        count.was_closed |= is_a_writers;
        // A reader may have come before the counter.
        count.opens = (count.opens - 1).max(u32::from(!count.was_closed));
        if count.opens == 0 {
            self.counts.remove(&counter);
            self.spent.push(counter);
        }
    }

    /// Nothing is known of the file any more.
    pub fn forget(&mut self, file: &FileKey) {
        self.files.remove(file);
    }

    pub fn forget_all(&mut self) {
        (self.files, self.moving) = Default::default();
    }

    pub fn moved_from(&mut self, file: &FileKey, cookie: u32) {
        self.moving = self.files.remove(file).map(|write| (cookie, write));
    }

    pub fn moved_to(&mut self, file: FileKey, cookie: u32) {
        self.forget(&file);
        let moved = self.moving.take_if(|(from, _)| *from == cookie);
        self.files.extend(moved.map(|(_, write)| (file, write)));
    }

    /// Forgets old closes, and the files of folders that are no longer watched.
    pub fn tidy(&mut self, now: Instant, is_watched: impl Fn(i32) -> bool) {
        self.files.retain(|(watch, _), write| {
            is_watched(*watch)
                && !matches!(write, Write::Closed(at, _) if *at + Watched::MEMORY < now)
        });
        let used: HashSet<_> = self.files.keys().filter_map(|it| self.counter_of(it)).collect();
        self.spent.extend(self.counts.extract_if(|it, _| !used.contains(it)).map(|(it, _)| it));
    }

    /// The counters whose watches can be given back.
    pub fn take_spent(&mut self) -> Vec<Counter> {
        std::mem::take(&mut self.spent)
    }

    /// Whether each file is open. One whose close may have been another's is left out.
    pub fn iter(&self) -> impl Iterator<Item = (&FileKey, bool)> {
        let all = self.files.keys().map(|file| (file, self.is_open(file)));
        all.filter(|(file, is_open)| *is_open || !self.is_counted(file))
    }

    fn counter_of(&self, file: &FileKey) -> Option<Counter> {
        let (Write::Open(counter) | Write::Closed(_, counter)) = self.files.get(file)?;
        counter.filter(|it| self.counts.contains_key(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_known_of_a_file_follows_its_name_and_only_a_close_is_forgotten() {
        let (mut writes, now) = (Writes::default(), Instant::now());
        let [first, second, closed] = ["first", "second", "closed"].map(|name| (1, name.into()));
        writes.closed(closed, now);
        writes.written(first.clone(), None);
        writes.moved_from(&first, 7);
        writes.moved_to(second.clone(), 7);
        writes.tidy(now + 2 * Watched::MEMORY, |_| true);
        assert_eq!(writes.iter().collect::<Vec<_>>(), [(&second, true)]);

        writes.moved_to(second, 8);
        assert_eq!(writes.iter().count(), 0, "a file from outside has taken its name");
    }

    #[test]
    fn a_close_counts_once_every_other_open_has_ended() {
        let (mut writes, file) = (Writes::default(), (1, OsString::from("cut")));
        let is_open = |writes: &Writes| writes.iter().next().map(|(_, is_open)| is_open);
        writes.written(file.clone(), Some(9));
        writes.count_close(9, false);
        writes.count_open(9);
        writes.closed(file.clone(), Instant::now());
        assert_eq!(is_open(&writes), None, "that may have been a `touch`");

        writes.written(file.clone(), None);
        writes.count_open(9);
        writes.closed(file, Instant::now());
        assert_eq!((is_open(&writes), writes.take_spent()), (None, vec![]));
        writes.count_close(9, false);
        assert_eq!((is_open(&writes), writes.take_spent()), (Some(false), vec![9]));
    }
}
