//! What this device has put in a copy, so that it can tell that from the user's own work.
//!
//! A mark says that some path may hold certain bytes, a certain link, or a folder, and how they came
//! there. It is saved before a file gets its name, and dropped once the file is replaced or deleted.
//! Whatever has no mark is the user's, so a record that is lost or cut short can only make a copy
//! change less.
//!
//! The record is a log of rows of one size, to which any number of downloads append. It is kept
//! outside the copy, which then holds nothing but the share's files. Each folder that has been at the
//! copy's path has its own, which starts as the one that was used last. That may not describe this
//! folder, so each of its paths is in doubt until a download or a delivery settles it.

mod folder;
mod inheriting;
mod log;
mod modes;
pub(crate) mod neighbours;
mod place;
mod submissions;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use countdown_host::deep;
use countdown_model::{Refusal, Scope, SharePath, escape};

pub use self::folder::has_copies_of;
use self::folder::sending_beside;
pub(crate) use self::folder::{SUBMISSIONS, recorded_folder, recorded_shares};
use self::log::{ADD, DROP, Log, Marks, Row};
pub(crate) use self::place::Place;
use crate::index::Index;
use crate::marks::{Claim, Identity, Key, Mark};

/// The marks of one share in one folder.
#[derive(Default)]
pub(super) struct Record {
    marks: Marks,
    unsaved: Vec<Row>,
    log: Option<Log>,
    /// Of the copy's folder.
    identity: Identity,
}

impl Record {
    /// For the first update of a folder that has some of the share's files already. It may be a copy of any
    /// version, so none of its files in `scope` is known to be new.
    pub fn doubt_all_in(&mut self, folder: &Path, scope: &Scope) {
        let path_of =
            |file: &Path| file.strip_prefix(folder).ok()?.to_str()?.parse::<SharePath>().ok();
        // `submit` fails by itself at what cannot be searched.
        _ = deep::walk(folder, |file, status| {
            let Some(path) = path_of(file) else { return Ok(false) };
            if !status.is_dir() && scope.covers(&path) {
                self.add_doubt(Place::of(&path, false), Mark::UNCONFIRMED);
            }
            Ok(scope.reveals(&path))
        });
    }

    /// Whether no download has put or found a file in the folder.
    pub fn is_new(&self) -> bool {
        !self.all().any(|(_, mark)| {
            mark.has_content() && mark.claim(mark, Identity::default()) >= Claim::Found
        })
    }

    /// The marks that say why those at `place` may not describe this folder.
    pub fn doubts_at(&self, place: Place) -> impl Iterator<Item = Mark> {
        self.marks_at(place.of_doubts()).map(|it| it.1).filter(|it| it.is_a_doubt())
    }

    /// Adds a mark at the place for doubts, which goes once `place` is [settled](Self::settle).
    pub fn add_doubt(&mut self, place: Place, mark: Mark) {
        self.add(place.of_doubts(), mark);
    }

    /// Whether a mark at `place` may be of something that never got its name.
    pub fn is_arriving(&self, place: Place) -> bool {
        self.has(place.of_doubts(), Mark::ARRIVING)
    }

    /// The device's cache, in which the records have a folder.
    pub fn cache_dir(&self) -> Option<PathBuf> {
        Some(self.log.as_ref()?.path.parent()?.parent()?.into())
    }

    pub fn index(&self) -> Option<Index> {
        Index::beside(&self.log.as_ref()?.path)
    }

    /// Where its unfinished submission is noted.
    pub fn sending(&self) -> Option<PathBuf> {
        sending_beside(&self.log.as_ref()?.path)
    }

    pub fn is_of(&self, identity: Identity) -> bool {
        self.identity == identity
    }

    pub fn has(&self, place: Place, mark: Mark) -> bool {
        self.marks_at(place).any(|(_, other, _)| other == mark)
    }

    /// Notes that a record which is still empty will have all modes, and all coverage.
    pub fn begin(&mut self) {
        if self.all().all(|(_, mark)| mark.is_a_doubt()) {
            self.add(Place::of(&SharePath::root(), false).of_mode(), Mark::HAS_MODES);
            self.add(Place::of_coverage(""), Mark::HAS_COVERAGE);
        }
    }

    /// Notes that a download looks for all that both scopes cover. Frames count as their whole folder.
    pub fn note_covered(&mut self, scopes: [&Scope; 2]) {
        let [one, other] = scopes.map(|it| {
            BTreeSet::from_iter(it.paths().iter().chain(it.frames().iter().map(|it| &it.folder)))
        });
        for (paths, others) in [(&one, &other), (&other, &one)] {
            let others = BTreeSet::from_iter(others.iter().map(|it| it.as_str()));
            for path in paths.iter().filter(|it| it.lineage().any(|it| others.contains(it))) {
                self.add(Place::of_coverage(path.as_str()), Mark::COVERED);
            }
        }
    }

    /// Whether some download would have brought a file at `path`, had the share had one then.
    pub fn may_have_covered(&self, path: &SharePath) -> bool {
        !self.has(Place::of_coverage(""), Mark::HAS_COVERAGE)
            || path.lineage().any(|it| self.has(Place::of_coverage(it), Mark::COVERED))
    }

    /// Every mark, with the key of its place.
    pub fn all(&self) -> impl Iterator<Item = (Key, Mark)> {
        self.marks.all.keys().map(|(place, mark)| (*place, Mark(*mark)))
    }

    pub fn knows(&self, place: Place) -> bool {
        self.marks_at(place).next().is_some()
    }

    /// How far a thing at `place` with that `content` and `identity` is the copy's.
    pub fn claim(&self, place: Place, content: Mark, identity: Identity) -> Claim {
        let claims = self.marks_at(place).map(|(_, mark, _)| mark.claim(content, identity));
        claims.max().unwrap_or(Claim::None)
    }

    pub fn add(&mut self, place: Place, mark: Mark) {
        self.change((ADD, place.key(), mark.0));
    }

    pub fn remove(&mut self, place: Place, mark: Mark) {
        self.change((DROP, place.key(), mark.0));
    }

    /// Leaves `place` the `mark` that it is now known to have. Those from after the clock read
    /// `began` stay too, as another download may be about to name their files. So do those of
    /// what `is_there` still.
    pub fn settle(
        &mut self,
        place: Place,
        mark: Mark,
        began: u64,
        is_there: impl Fn(Mark) -> bool,
    ) {
        let is_stale = |(path, other, added): &(Key, Mark, u64)| {
            (*path, *other) != (place.key(), mark)
                && ((*added < began && !is_there(*other)) || *other == mark.intended())
        };
        let stale = self.marks_at(place).filter(is_stale);
        let stale = Vec::from_iter(stale.chain(self.marks_at(place.of_doubts())));
        self.add(place, mark);
        stale.into_iter().for_each(|(path, other, _)| self.change((DROP, path, other.0)));
    }

    /// Takes in the changes of other downloads, and gives the clock. What cannot be read leaves
    /// files to the user, and fails the next [`Self::save`].
    pub fn refresh(&mut self) -> u64 {
        if let Some(log) = self.log.as_mut().filter(|log| log.has_news()) {
            log.read_on(&mut self.marks, false).ok();
        }
        self.marks.clock
    }

    /// Makes the changes durable. After a failure the next call tries again.
    pub fn save(&mut self) -> Result<(), Refusal> {
        if let Some(log) = self.log.as_mut().filter(|_| !self.unsaved.is_empty()) {
            log.exchange(&mut self.marks, &self.unsaved).map_err(|error| {
                Refusal::LocalFault(format!(
                    "the record of what was written cannot be saved in `{}`: {error}",
                    escape(&log.path.parent().unwrap_or(&log.path).to_string_lossy())
                ))
            })?;
        }
        self.unsaved = Vec::new();
        Ok(())
    }

    pub fn marks_at(&self, place: Place) -> impl Iterator<Item = (Key, Mark, u64)> {
        let at = |path| self.marks.all.range((path, [0; 16])..=(path, [u8::MAX; 16]));
        place.keys().flat_map(at).map(|((path, mark), added)| (*path, Mark(*mark), *added))
    }

    fn change(&mut self, row: Row) {
        if self.marks.apply(row) {
            self.unsaved.push(row);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::ffi::OsStrExt;

    use countdown_model::Origin;

    use super::folder::MAGIC;
    use super::log::{ROW_BYTES, SPARE_ROWS, encode};
    use super::*;

    fn open(cache: &Path) -> Record {
        let origin = Origin { group: countdown_model::GroupId([1; 16]), is_inherited: false };
        Record::open(cache, "/copy".as_ref(), Identity::default(), (7, origin))
    }

    fn place(path: &str) -> Place {
        Place::of(&path.parse().unwrap(), false)
    }

    fn take(number: usize) -> Mark {
        Mark::link(&number.to_le_bytes())
    }

    fn log(record: &Record) -> &Path {
        &record.log.as_ref().unwrap().path
    }

    #[test]
    fn downloads_keep_each_others_marks_while_the_log_stays_short() {
        let cache = tempfile::tempdir().unwrap();
        let (mut busy, mut quiet) = (open(cache.path()), open(cache.path()));
        let (frame, notes) = (place("frame"), place("notes"));
        for round in 0..10 {
            quiet.add(notes, take(round));
            quiet.save().unwrap();
            for number in round * 500..(round + 1) * 500 {
                busy.add(frame, take(number));
                busy.settle(frame, take(number), u64::MAX, |_| false);
            }
            busy.save().unwrap();
        }
        let later = open(cache.path());
        assert!((0..10).all(|round| later.has(notes, take(round))));
        assert!(later.has(frame, take(4999)) && later.marks.all.len() == 11);
        assert!(log(&later).metadata().unwrap().len() < (3 * SPARE_ROWS * ROW_BYTES) as u64);
    }

    #[test]
    fn a_record_of_release_0_4_counts_only_for_a_share_that_is_as_old() {
        let (cache, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (folder, frame) = (copy.path().as_os_str().as_bytes(), place("frame"));
        let rows = encode([(ADD, frame.key(), take(1).0)].into_iter());
        let record = cache.path().join(format!("copies/{}-7", blake3::hash(folder)));
        fs::create_dir(record.parent().unwrap()).unwrap();
        fs::write(record, [MAGIC, folder, b"\0", &rows].concat()).unwrap();
        fs::write(copy.path().join("frame"), "").unwrap();
        for is_inherited in [false, true] {
            let share = (7, Origin { group: countdown_model::GroupId([1; 16]), is_inherited });
            let record = Record::open(cache.path(), copy.path(), Identity::default(), share);
            assert_eq!(record.has(frame, take(1)), is_inherited);
        }
    }

    #[test]
    fn a_row_that_is_cut_short_costs_only_its_own_mark() {
        let cache = tempfile::tempdir().unwrap();
        let (mut record, frame) = (open(cache.path()), place("frame"));
        for number in 0..2 {
            record.add(frame, take(number));
            record.save().unwrap();
        }
        let file = File::options().write(true).open(log(&record)).unwrap();
        file.set_len(file.metadata().unwrap().len() - 5).unwrap();
        let mut record = open(cache.path());
        record.add(frame, take(2));
        record.save().unwrap();
        let record = open(cache.path());
        assert_eq!([0, 1, 2].map(|number| record.has(frame, take(number))), [true, false, true]);
    }
}
