//! The time that each name shows. Pure: the caller gives the clock, and stores the records.
//!
//! A change reaches a reader some time after its owner made it. Whatever the reader built from the
//! old bytes meanwhile is newer than the owner's time, and `make` would keep it. So a name has its
//! owner's time, unless it has changed since this device showed it and the device read an earlier
//! version after that time. Such a change is *late*, and is dated when the mount first shows it.
//!
//! A script may go by a name's size or time alone. That counts as a read too, but only of that name.
//!
//! rsync compares only sizes and whole seconds. So other bytes never show both of a file that was opened.

use std::time::Duration;

use countdown_client::{FileEntry, Kind, Modified};
use countdown_model::{Scope, SharePath};
use foldhash::HashMap;

use crate::records::{Record, Records};

/// How long the kernel may keep the names and attributes of a capability that follows. It bounds the
/// names that a new version has to expire, and how long one stays where that cannot be done: before
/// Linux 6.2, or while its answer is on the way.
pub const FOLLOWING_TTL: Duration = Duration::from_millis(500);
pub const SECOND: i64 = 1_000_000_000;
/// The key of the record whose `used` is when the device last read.
const LAST_READ: u64 = 0;
/// The content of a name that did not exist.
const ABSENT: u64 = 0;
/// That of one that did, and was then sought in vain.
const LEFT: u64 = 1;
/// The scope under which a new folder's names are known: it had none.
const EVERY_SCOPE: u64 = 0;

/// What this device has shown of one share.
#[derive(Default)]
pub struct Dates {
    pub records: Records,
    /// The latest version that was shown. Answers from earlier ones are not recorded.
    number: u64,
    /// What the caller has yet to store.
    pub unsaved: HashMap<u64, Record>,
    /// Set when a record says more than a later time of use. The caller clears it.
    pub has_news: bool,
}

/// The keys of a folder's listings: under one scope, and under [`EVERY_SCOPE`].
type Listings = [u64; 2];

/// Those of one name's records. Hashing them is most of the work of dating it.
struct Keys {
    name: u64,
    /// Of the folder above it, if there is one.
    listings: Option<Listings>,
}

impl Dates {
    /// When this device last opened a file, listed a folder or followed a link of the share.
    /// If that cannot be read, it is the time of the latest record.
    pub fn last_read(&mut self) -> Modified {
        self.records.is_incomplete = false;
        let read = self.records.get(LAST_READ).map(|record| record.used);
        Modified(
            read.or(self.records.is_incomplete.then_some(self.records.used)).unwrap_or(i64::MIN),
        )
    }

    /// The date of `path`, which is `kind` in the version of `stamp`.
    pub fn date(&mut self, path: &SharePath, kind: &Kind, stamp: Stamp, now: Modified) -> Modified {
        let keys = Keys { name: name_key(path), listings: listings_above(path, stamp.scope) };
        self.date_by(keys, path, kind, stamp, now)
    }

    fn date_by(
        &mut self,
        Keys { name, listings }: Keys,
        path: &SharePath,
        kind: &Kind,
        stamp: Stamp,
        now: Modified,
    ) -> Modified {
        let is_current = self.is_current(stamp);
        self.records.is_incomplete = false;
        let before = self.records.get(name);
        let has_left = before.is_some_and(|it| it.content != ABSENT && self.has_left(it, listings));
        let before = before.or_else(|| self.was_absent(listings).then(Record::default));
        if is_current && kind.is_folder() && before.is_some_and(|it| it.content == ABSENT) {
            self.close(path, EVERY_SCOPE, now);
        }
        if is_current && kind.is_folder() && has_left {
            // All that it holds was missing too.
            let empty = Record { content: LEFT, ..Record::default() };
            self.record_anew(folder_key(path, EVERY_SCOPE), empty, now);
        }
        if *kind == Kind::Folder(None) {
            return stamp.date;
        }
        let (content, modified) = (content(kind), kind.modified().unwrap_or(stamp.date).0);
        let mut record = Record { content, modified, date: modified, used: now.0 };
        match before {
            None => {}
            Some(same)
                if same.content == content
                    && !has_left
                    && (same.modified == modified || kind.modified().is_none()) =>
            {
                record = same;
            }
            Some(same) if same.content == content && !has_left => {
                // Only its time was changed, which must not hide that its bytes came late.
                record.date = if same.is_late() { modified.max(same.date) } else { modified };
            }
            Some(other) => {
                // Every path that leads through a folder looks at it.
                let is_same_folder = kind.is_folder() && other.content != ABSENT && !has_left;
                let looked = if is_same_folder { i64::MIN } else { self.last_look(path) };
                let used = (stamp.read_before.0, looked);
                record.date =
                    self.date_of_change(other, record, used, kind.is_folder() && !has_left);
                if is_current && let Kind::Link(link) = kind {
                    link.resolved(path).parse().iter().for_each(|to| self.take_for_new(to, now));
                }
            }
        }
        // Records that cannot be read may show that it has changed.
        if self.records.is_incomplete && before.is_none_or(|it| it.content != content) {
            record.date = record.date.max(now.0);
        }
        if kind.file().is_some_and(|file| self.looks_like_opened(path, &file, record.date)) {
            record.date = (record.date.div_euclid(SECOND) + 1).saturating_mul(SECOND);
        }
        if is_current && before != Some(record) {
            self.record_anew(name, record, now);
        }
        Modified(record.date)
    }

    /// The dates of `names`, which are all that `folder` has in the version of `stamp`.
    pub fn list(
        &mut self,
        folder: &SharePath,
        names: &[(SharePath, Kind)],
        stamp: Stamp,
        now: Modified,
    ) -> Vec<Modified> {
        let listings @ [key, _] = listing_keys(folder, stamp.scope);
        let keys = Vec::from_iter(names.iter().map(|it| name_key(&it.0)));
        let date = |((path, kind), &name): (&(SharePath, Kind), _)| {
            self.date_by(Keys { name, listings: Some(listings) }, path, kind, stamp, now)
        };
        let dates = names.iter().zip(&keys).map(date).collect();
        // Odd, since 0 stands for a listing whose names were not recorded with it.
        let content = keys.iter().copied().fold(0, u64::wrapping_add) | 1;
        if self.is_current(stamp) && self.records.get(key).is_none_or(|it| it.content != content) {
            // Any record that is now older than the folder's is that of a name which has left.
            self.record_anew(key, Record { content, ..Record::default() }, now);
            keys.into_iter().for_each(|key| self.renew(key, now));
        }
        dates
    }

    /// The version of `stamp` has nothing at `path`.
    pub fn on_absent(&mut self, path: &SharePath, stamp: Stamp, now: Modified) {
        if !self.is_current(stamp) {
            return;
        }
        match self.records.get(name_key(path)).map(|it| it.content) {
            None if !self.was_absent(listings_above(path, stamp.scope)) => {
                self.take_for_new(path, now)
            }
            None | Some(ABSENT | LEFT) => {}
            Some(_) => {
                self.record_anew(name_key(path), Record { content: LEFT, ..Record::default() }, now)
            }
        }
    }

    /// Something may be made from `path` now, which is `file` and shows `date`.
    pub fn on_opened(&mut self, path: &SharePath, file: &FileEntry, date: Modified, now: Modified) {
        self.renew(name_key(path), now);
        let (key, content) = (opened_key(path, file), content(&Kind::File(*file)));
        let is_known =
            self.records.get(key).is_some_and(|it| (it.content, it.date) == (content, date.0));
        if !is_known && !self.looks_like_opened(path, file, date.0) {
            self.record_anew(key, Record { content, modified: date.0, date: date.0, used: 0 }, now);
        }
    }

    pub fn on_read(&mut self, now: Modified) {
        self.advance(LAST_READ, now);
    }

    /// The kernel was told what `path` is, or that there is none, and may repeat that for a while.
    pub fn on_looked(&mut self, path: &SharePath, now: Modified) {
        self.advance(look_key(path), now);
    }

    /// Likewise of every name in `folder`.
    pub fn on_looked_into(&mut self, folder: &SharePath, now: Modified) {
        self.advance(look_into_key(folder), now);
    }

    fn last_look(&mut self, path: &SharePath) -> i64 {
        let keys = path.parent().map(|it| look_into_key(&it)).into_iter().chain([look_key(path)]);
        keys.filter_map(|key| Some(self.records.get(key)?.used)).max().unwrap_or(i64::MIN)
    }

    /// Records a time that never falls.
    fn advance(&mut self, key: u64, now: Modified) {
        let used = self.records.get(key).map_or(now.0, |it| it.used.max(now.0));
        self.store(key, Record { used, ..Record::default() });
    }

    fn date_of_change(
        &mut self,
        old: Record,
        new: Record,
        (read, looked): (i64, i64),
        is_same_folder: bool,
    ) -> i64 {
        let replaces_bytes = old.content != ABSENT && !is_same_folder;
        let used_until = read.max(looked.saturating_add(FOLLOWING_TTL.as_nanos() as i64));
        match self.records.date_of(new.identity()) {
            Some(date) if !replaces_bytes || date > used_until => date,
            _ if new.modified > used_until => new.modified,
            // Later than the last read and the last such date, even if the clock has been put back.
            _ => {
                new.used.max(read.max(looked).max(if old.is_late() { old.date } else { read }) + 1)
            }
        }
    }

    fn is_current(&mut self, stamp: Stamp) -> bool {
        self.number = self.number.max(stamp.number);
        self.number == stamp.number
    }

    /// Whether a name in the folder with these `listings` would have a record if it had existed.
    fn was_absent(&mut self, listings: Option<Listings>) -> bool {
        listings.into_iter().flatten().any(|key| self.records.get(key).is_some())
    }

    /// Whether such a name was found missing after it had this `record`.
    fn has_left(&mut self, record: Record, listings: Option<Listings>) -> bool {
        let mut listings = listings.into_iter().flatten().filter_map(|key| self.records.get(key));
        record.content == LEFT || listings.any(|it| it.content != 0 && it.used > record.used)
    }

    /// Whether rsync would take `file` at `date` for other bytes that were opened at `path`.
    fn looks_like_opened(&mut self, path: &SharePath, file: &FileEntry, date: i64) -> bool {
        self.records.get(opened_key(path, file)).is_some_and(|opened| {
            opened.date.div_euclid(SECOND) == date.div_euclid(SECOND)
                && opened.content != content(&Kind::File(*file))
        })
    }

    /// Whatever is first seen at `path` will count as a change.
    fn take_for_new(&mut self, path: &SharePath, now: Modified) {
        if self.records.get(name_key(path)).is_none() {
            self.record(name_key(path), Record { used: now.0, ..Record::default() });
        }
    }

    /// Any name in `folder` that has no record will count as a change.
    fn close(&mut self, folder: &SharePath, scope: u64, now: Modified) {
        if self.records.get(folder_key(folder, scope)).is_none() {
            self.record(folder_key(folder, scope), Record { used: now.0, ..Record::default() });
        }
    }

    fn renew(&mut self, key: u64, now: Modified) {
        if let Some(record) = self.records.get(key) {
            self.record_anew(key, record, now);
        }
    }

    /// Records it as later than any other.
    fn record_anew(&mut self, key: u64, record: Record, now: Modified) {
        self.records.used = now.0.max(self.records.used.saturating_add(1));
        self.record(key, Record { used: self.records.used, ..record });
    }

    fn record(&mut self, key: u64, record: Record) {
        self.has_news |= !self.records.get(key).is_some_and(|old| record.renews(&old));
        self.store(key, record);
    }

    fn store(&mut self, key: u64, record: Record) {
        if self.records.is_full() {
            self.records.keep_only(LAST_READ);
            self.unsaved.retain(|key, _| *key == LAST_READ);
            self.close(&SharePath::root(), EVERY_SCOPE, Modified(record.used));
        }
        self.records.insert(key, record);
        self.unsaved.insert(key, record);
    }
}

/// What stands for `records` once they are too many: the last read, and that every name counts as changed.
pub fn forgetting(records: &[(u64, Record)]) -> Vec<(u64, Record)> {
    let used = records.iter().map(|(_, record)| record.used).max().unwrap_or(0);
    let closed =
        (folder_key(&SharePath::root(), EVERY_SCOPE), Record { used, ..Record::default() });
    records.iter().copied().filter(|(key, _)| *key == LAST_READ).chain([closed]).collect()
}

/// Tells apart what a name can hold: a file by its bytes, a link by its target, a folder by its time.
pub fn content(kind: &Kind) -> u64 {
    match kind {
        Kind::File(entry) => digest(&[b"file", &entry.hash.0]),
        Kind::Link(link) => digest(&[b"link", link.target().as_bytes()]),
        Kind::Folder(modified) => digest(&[b"dir", &modified.map_or(0, |it| it.0).to_le_bytes()]),
    }
}

/// Tells scopes apart, since a listing has only the names that its capability covers.
pub fn scope_tag(scope: &Scope) -> u64 {
    digest(&[&serde_json::to_vec(scope).expect("it has no map")])
}

fn name_key(path: &SharePath) -> u64 {
    digest(&[b"name", path.as_str().as_bytes()])
}

/// That of the file of this size that was last opened at `path`.
fn opened_key(path: &SharePath, file: &FileEntry) -> u64 {
    digest(&[b"open", &file.size.to_le_bytes(), path.as_str().as_bytes()])
}

fn look_key(path: &SharePath) -> u64 {
    digest(&[b"look", path.as_str().as_bytes()])
}

fn look_into_key(folder: &SharePath) -> u64 {
    digest(&[b"into", folder.as_str().as_bytes()])
}

fn listings_above(path: &SharePath, scope: u64) -> Option<Listings> {
    path.parent().map(|folder| listing_keys(&folder, scope))
}

fn listing_keys(folder: &SharePath, scope: u64) -> Listings {
    [scope, EVERY_SCOPE].map(|scope| folder_key(folder, scope))
}

fn folder_key(folder: &SharePath, scope: u64) -> u64 {
    digest(&[b"list", &scope.to_le_bytes(), folder.as_str().as_bytes()])
}

/// The first 8 bytes of the hash of `parts`.
pub fn digest(parts: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    parts.iter().for_each(|part| _ = hasher.update(part));
    let hash = hasher.finalize();
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// What dating a name needs to know of its version.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Rises with each version.
    pub number: u64,
    /// Stands in for the owner's times where the version keeps none.
    pub date: Modified,
    /// When this device last read, before the mount showed this version.
    pub read_before: Modified,
    /// Tells the capability's paths from another's.
    pub scope: u64,
}

#[cfg(test)]
mod tests {
    use countdown_client::Link;

    use super::*;

    /// A device that last read version 1 at the time 100, and gets each later one at 200 or after.
    struct Device(Dates);

    fn stamp(number: u64) -> Stamp {
        let read_before = Modified(if number == 1 { i64::MIN } else { 100 });
        Stamp { number, date: Modified(0), read_before, scope: 1 }
    }

    fn file(bytes: &str, modified: i64) -> Kind {
        let mut entry = FileEntry::of(bytes.as_bytes());
        entry.attributes.modified = Some(Modified(modified));
        Kind::File(entry)
    }

    fn path(text: &str) -> SharePath {
        text.parse().unwrap()
    }

    impl Device {
        fn that_saw(names: &[(&str, Kind)]) -> Self {
            let mut device = Self(Dates::default());
            names.iter().for_each(|(name, kind)| _ = device.sees(1, name, kind.clone()));
            device
        }

        fn sees(&mut self, number: u64, name: &str, kind: Kind) -> i64 {
            self.0.date(&path(name), &kind, stamp(number), Modified(100 * number as i64)).0
        }
    }

    #[test]
    fn only_a_change_from_before_the_last_read_loses_its_owners_time() {
        let old = ["same", "late", "timely", "touched"].map(|name| (name, file("1", 10)));
        let mut device = Device::that_saw(&old);
        assert_eq!(device.sees(2, "same", file("1", 10)), 10);
        assert_eq!(device.sees(2, "never seen", file("2", 50)), 50);
        assert_eq!(device.sees(2, "timely", file("2", 101)), 101);
        assert_eq!(device.sees(2, "touched", file("1", 5)), 5);
        assert_eq!(device.sees(2, "late", file("2", 50)), 200);
        assert_eq!(device.sees(3, "late", file("2", 50)), 200);
        assert_eq!(device.sees(3, "late", file("2", 60)), 200);
        assert_eq!(device.sees(4, "late", file("1", 10)), 400, "it was changed back");
    }

    #[test]
    fn a_name_that_was_known_to_be_missing_is_a_change_but_a_renamed_file_keeps_its_date() {
        let mut device = Device::that_saw(&[("listed/a", file("a", 10))]);
        device.0.list(
            &path("listed"),
            &[(path("listed/a"), file("a", 10))],
            stamp(1),
            Modified(100),
        );
        device.0.on_absent(&path("sought"), stamp(1), Modified(100));
        assert_eq!(device.sees(2, "sought", file("s", 50)), 200);
        assert_eq!(device.sees(2, "listed/new", Kind::Folder(Some(Modified(50)))), 200);
        assert_eq!(device.sees(2, "listed/new/f", file("f", 50)), 200);
        assert_eq!(device.sees(2, "listed/renamed", file("a", 10)), 10);
        let wider = Stamp { scope: 2, ..stamp(2) };
        assert_eq!(device.0.date(&path("listed/b"), &file("b", 7), wider, Modified(200)).0, 7);
    }

    #[test]
    fn a_name_that_was_missed_is_a_change_when_it_is_back() {
        let names = ["in/stays", "in/unlisted", "sought"].map(|it| (path(it), file(it, 10)));
        let mut device = Device(Dates::default());
        device.sees(1, "sought", file("sought", 10));
        device.0.list(&path("in"), &names[..2], stamp(1), Modified(100));
        device.0.list(&path("in"), &names[..1], stamp(2), Modified(100));
        device.0.on_absent(&path("sought"), stamp(2), Modified(100));
        for number in [3, 4] {
            let dates = names.clone().map(|(path, kind)| device.sees(number, path.as_str(), kind));
            assert_eq!(dates, [10, 300, 300]);
        }
    }

    #[test]
    fn a_look_makes_only_that_names_change_late() {
        let names = ["before", "kept by the kernel", "after", "unseen", "in/f"];
        let mut device = Device::that_saw(&names.map(|name| (name, file("1", 10))));
        names[..3].iter().for_each(|name| device.0.on_looked(&path(name), Modified(SECOND)));
        device.0.on_looked_into(&path("in"), Modified(SECOND));
        let edits = [150, SECOND + 9, 2 * SECOND, 160, 170];
        let dates = names.iter().zip(edits).map(|(name, edited)| {
            device.0.date(&path(name), &file("2", edited), stamp(2), Modified(3 * SECOND)).0
        });
        assert_eq!(Vec::from_iter(dates), [3 * SECOND, 3 * SECOND, 2 * SECOND, 160, 3 * SECOND]);
    }

    #[test]
    fn each_change_is_later_than_the_last_after_a_read_under_a_clock_that_was_ahead() {
        let mut device = Device::that_saw(&[("f", file("1", 10))]);
        let dates = [2, 3].map(|number| {
            let stamp = Stamp { read_before: Modified(9_000), ..stamp(number) };
            device.0.date(&path("f"), &file(&number.to_string(), 50), stamp, Modified(200))
        });
        assert!(Modified(9_000) < dates[0] && dates[0] < dates[1]);
    }

    #[test]
    fn so_is_all_that_a_folder_brings_back() {
        let names = [("shot", Kind::Folder(Some(Modified(10)))), ("shot/f", file("f", 10))];
        let mut device = Device::that_saw(&names);
        device.0.on_absent(&path("shot"), stamp(2), Modified(100));
        assert_eq!(names.map(|(name, kind)| device.sees(3, name, kind)), [300, 300]);
    }

    #[test]
    fn what_a_link_leads_to_now_is_a_change() {
        let link = |to| Kind::Link(Link::new(&path("latest"), to, Modified(50)).unwrap());
        let mut device = Device::that_saw(&[("latest", link("v1"))]);
        device.sees(2, "latest", link("v2"));
        device.sees(2, "v2", Kind::Folder(Some(Modified(50))));
        assert_eq!(device.sees(2, "v2/f", file("2", 50)), 200);
    }

    #[test]
    fn a_name_whose_record_cannot_be_read_counts_as_changed_once() {
        struct Unreadable;
        impl crate::records::Archive for Unreadable {
            fn last_used(&self) -> i64 {
                150
            }

            fn slice(&self, _: crate::records::Index, _: usize) -> Option<Vec<(u64, Record)>> {
                None
            }
        }
        let mut device = Device::that_saw(&[("outdated", file("1", 10))]);
        device.0.records.set_archive(Box::new(Unreadable));
        assert_eq!(device.0.last_read(), Modified(150));
        for number in [2, 3] {
            let dates =
                ["outdated", "unknown"].map(|name| device.sees(number, name, file("1", 10)));
            assert_eq!(dates, [200, 200]);
        }
    }

    #[test]
    fn a_late_answer_from_an_earlier_version_takes_nothing_back() {
        let mut device = Device::that_saw(&[("f", file("1", 10))]);
        assert_eq!(device.sees(2, "f", file("2", 50)), 200);
        device.sees(1, "f", file("1", 10));
        assert_eq!(device.sees(3, "f", file("2", 50)), 200);
    }
}
