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

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use countdown_host::{deep, files};
use countdown_model::{Hash, Origin, Refusal, Scope, ShareId, SharePath, escape};

use super::folding::fold;
use super::index::Index;
use super::lock::lock;
use super::marks::{Claim, Identity, Key, Mark};

/// The folder in the cache that has each copy's unfinished submission.
pub(super) const SUBMISSIONS: &str = "submissions";
const MAGIC: &[u8] = b"countdown copy 1\n";
const ADD: u8 = b'+';
const DROP: u8 = b'-';
const ROW_BYTES: usize = 1 + 2 * size_of::<Key>();
/// The log is rewritten once it has twice the rows that it needs, and this many more.
const SPARE_ROWS: usize = 1024;
/// A copy that is gone may be on a disk that is not mounted, so this many of their records stay.
const MAX_ORPHANS: usize = 256;
/// So many folders that take turns at one path keep their records.
const MAX_TURNS: usize = 32;

type Row = (u8, Key, Key);

/// Where the marks of a path are: under the first key, and those of earlier releases under the second.
#[derive(Clone, Copy)]
pub(super) struct Place([Key; 2]);

/// The marks of one share in one folder.
#[derive(Default)]
pub(super) struct Record {
    marks: Marks,
    unsaved: Vec<Row>,
    log: Option<Log>,
    /// Of the copy's folder.
    identity: Identity,
}

/// Each mark by its path, with the count of marks that had been added before it.
#[derive(Default)]
struct Marks {
    all: BTreeMap<(Key, Key), u64>,
    clock: u64,
}

struct Log {
    path: PathBuf,
    /// The magic, and the copy's path up to a NUL.
    header: Vec<u8>,
    /// The file that was read last, and how far. While it is open, no other can get its inode.
    read: Option<(File, u64)>,
}

impl Place {
    pub fn of(path: &SharePath, ignores_case: bool) -> Self {
        let exact = key(path.as_str());
        Self([if ignores_case { key(&fold(path.as_str())) } else { exact }, exact])
    }

    pub fn from_key(key: Key) -> Self {
        Self([key; 2])
    }

    /// Where the marks about this file's mode are.
    pub fn of_mode(self) -> Self {
        Self::from_key(Mark::file(Hash(blake3::derive_key("countdown copy mode", &self.key()))).0)
    }

    /// Where the record says whether a download has covered `path`.
    fn of_coverage(path: &str) -> Self {
        let hash = blake3::derive_key("countdown copy coverage", path.as_bytes());
        Self::from_key(Mark::file(Hash(hash)).0)
    }

    /// Where the record has the contents that the copy has itself taken from this path in the share.
    pub fn of_own_past(self) -> Self {
        Self::from_key(Mark::file(Hash(blake3::derive_key("countdown copy past", &self.key()))).0)
    }

    /// Where the record says that its marks here may not describe this folder.
    fn of_doubts(self) -> Self {
        let derive = |key: Key| Hash(blake3::derive_key("countdown copy doubts", &key));
        Self(self.0.map(|key| Mark::file(derive(key)).0))
    }

    pub fn key(self) -> Key {
        self.0[0]
    }

    fn keys(self) -> impl Iterator<Item = Key> {
        self.0.into_iter().take(if self.0[0] == self.0[1] { 1 } else { 2 })
    }
}

impl Record {
    /// The record of `share` in the canonical `folder`. The default one is only in memory.
    pub fn open(
        cache_dir: &Path,
        folder: &Path,
        identity: Identity,
        (share, origin): (ShareId, Origin),
    ) -> Self {
        let mut record = Self { identity, ..Self::default() };
        let (records, bytes) = (cache_dir.join("copies"), folder.as_os_str().as_bytes());
        let name = format!("{}-{share}", blake3::hash(bytes));
        let path = records.join(format!("{name}-{}.{}", origin.group, identity.to_hex()));
        let of_release_0_4 = origin.is_inherited.then(|| records.join(name));
        let log = |path| Log { path, header: [MAGIC, bytes, b"\0"].concat(), read: None };
        if !path.exists() && folder.read_dir().is_ok_and(|mut names| names.next().is_some()) {
            let anothers = turns(&path).pop();
            if let Some(last) = anothers.clone().or(of_release_0_4) {
                log(last).read_on(&mut record.marks, false).ok();
                let may_be_a_backup = record.has_fetched_some_file_of(folder);
                // A scratch folder that was made again has not looked where the one before it did.
                if !may_be_a_backup {
                    record.marks.all.retain(|(_, mark), _| Mark(*mark) != Mark::COVERED);
                }
                if anothers.is_some() {
                    record.doubt_what_is_inherited(folder, may_be_a_backup);
                }
            }
            record.doubt_what_has_moved(&path);
        }
        record.log = Some(log(path));
        record.refresh();
        record
    }

    /// A backup may also hold files that the earlier folder has since deleted and forgotten.
    fn doubt_what_is_inherited(&mut self, folder: &Path, may_be_a_backup: bool) {
        self.marks.all.retain(|(_, mark), _| !Mark(*mark).is_a_doubt());
        let mut places = self.marks.places_with_content();
        if may_be_a_backup {
            let path_of = |file: &Path| file.strip_prefix(folder).ok()?.to_str()?.parse().ok();
            // `submit` fails by itself at what cannot be searched.
            _ = deep::walk(folder, |file, status| {
                let path = path_of(file).filter(|_| !status.is_dir());
                places.extend(path.map(|path| Place::of(&path, false)));
                Ok(true)
            });
        }
        self.doubt(places, if may_be_a_backup { Mark::UNCONFIRMED } else { Mark::INHERITED });
    }

    /// What this folder had under its earlier paths is not new, though its `own` record lacks it.
    fn doubt_what_has_moved(&mut self, own: &Path) {
        // After the hash of the folder's path come the share, the group and the folder's identity.
        let rest = |path: &Path| Some(path.file_name()?.to_str()?.split_once('-')?.1.to_owned());
        let all = own.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
        for path in all.map(|it| it.path()).filter(|it| it != own && rest(it) == rest(own)) {
            let Some(header) = header_of(&path) else { continue };
            let (header, mut marks) = ([header, vec![0]].concat(), Marks::default());
            Log { path, header, read: None }.read_on(&mut marks, false).ok();
            self.doubt(marks.places_with_content(), Mark::UNCONFIRMED);
        }
    }

    /// For a record that has no file yet, and whose first save so writes all marks.
    fn doubt(&mut self, places: Vec<Place>, mark: Mark) {
        for place in places {
            self.marks.apply((ADD, place.of_doubts().key(), mark.0));
        }
    }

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

    /// True also if `folder` cannot be searched.
    fn has_fetched_some_file_of(&self, folder: &Path) -> bool {
        let was_fetched = |file: &Path| {
            let path = file.strip_prefix(folder).ok()?.to_str()?.parse().ok()?;
            let mut marks = self.marks_at(Place::of(&path, true)).map(|it| it.1);
            marks.find(|it| *it != it.put())
        };
        let mut is_found = false;
        let searched = deep::walk(folder, |file, status| {
            is_found = is_found || (!status.is_dir() && was_fetched(file).is_some());
            Ok(!is_found)
        });
        is_found || searched.is_err()
    }

    /// Takes what the records of the share's other copies have as listed, since this folder may have been
    /// moved or copied from one of those. The marks need not be saved.
    pub fn recall_other_copies(&mut self) {
        let Some(own) = self.log.as_ref().map(|it| &it.path) else { return };
        // A record's name is a hash of its folder, and then its share and group.
        let share = |path: &Path| Some(path.file_stem()?.to_str()?.split_once('-')?.1.to_owned());
        let all = own.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
        for path in all.map(|it| it.path()).filter(|it| it != own && share(it) == share(own)) {
            let Some(header) = header_of(&path) else { continue };
            let (header, mut marks) = ([header, vec![0]].concat(), Marks::default());
            Log { path, header, read: None }.read_on(&mut marks, false).ok();
            for (place, mark) in marks.all.into_keys() {
                self.marks.apply((ADD, place, Mark(mark).listed().0));
            }
        }
    }

    /// What the records of other shares have of this folder, in memory.
    pub fn of_other_shares(&self) -> Self {
        let mut others = Self::default();
        let Some(Log { path: own, header, .. }) = &self.log else { return others };
        let folder = |path: &Path| Some(path.file_name()?.to_str()?.split_once('-')?.0.to_owned());
        let is_another =
            |it: &PathBuf| folder(it) == folder(own) && it.file_stem() != own.file_stem();
        let all = own.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
        for path in all.map(|it| it.path()).filter(is_another) {
            let mut marks = Marks::default();
            Log { path, header: header.clone(), read: None }.read_on(&mut marks, false).ok();
            for (place, mark) in marks.all.into_keys() {
                others.marks.apply((ADD, place, mark));
            }
        }
        others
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

    /// Whether every file that the share had executable is marked so.
    pub fn has_modes(&self) -> bool {
        self.has(Place::of(&SharePath::root(), false).of_mode(), Mark::HAS_MODES)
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

    /// Whether it is of release 0.6, and the cached listings have not been searched for its modes.
    pub fn lacks_modes(&self) -> bool {
        let top = Place::of(&SharePath::root(), false).of_mode();
        !self.has_modes() && !self.has(top, Mark::MODES_SOUGHT)
    }

    /// Takes the `modes` that the share had for each path and content, where the copy has had that content.
    pub fn recall_modes(&mut self, modes: Vec<(SharePath, Hash, bool)>) {
        for (path, hash, is_executable) in modes {
            let place = Place::of(&path, false);
            let has_had = self.claim(place, Mark::file(hash), Identity::default()) >= Claim::Found;
            if has_had && !self.knows(place.of_mode()) {
                self.add(
                    place.of_mode(),
                    if is_executable { Mark::EXECUTABLE } else { Mark::PLAIN },
                );
            }
        }
        self.add(Place::of(&SharePath::root(), false).of_mode(), Mark::MODES_SOUGHT);
    }

    /// Whether some record of the canonical `folder` may [lack modes](Self::lacks_modes). This needs no
    /// word of its share, and mostly reads one row.
    pub fn any_lacks_modes(cache_dir: &Path, folder: &Path) -> bool {
        let start = blake3::hash(folder.as_os_str().as_bytes()).to_hex();
        let has_modes = |record: &Path| {
            let (mut rows, mut row) = (BufReader::new(File::open(record)?), [0; ROW_BYTES]);
            rows.skip_until(0)?;
            while ![Mark::HAS_MODES, Mark::MODES_SOUGHT].iter().any(|it| row.ends_with(&it.0)) {
                rows.read_exact(&mut row)?;
            }
            io::Result::Ok(())
        };
        let all = cache_dir.join("copies").read_dir().into_iter().flatten().flatten();
        let mut own = all.filter(|it| it.file_name().as_bytes().starts_with(start.as_bytes()));
        own.any(|it| has_modes(&it.path()).is_err())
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

impl Marks {
    fn places_with_content(&self) -> Vec<Place> {
        let marks = self.all.keys().filter(|(_, mark)| {
            Mark(*mark).has_content() || Mark(*mark).content() == Mark::FOLDER.content()
        });
        marks.map(|(place, _)| Place::from_key(*place)).collect()
    }

    /// Whether it changed anything. A power cut can leave rows of zeros.
    fn apply(&mut self, (change, path, mark): Row) -> bool {
        match change {
            ADD if !self.all.contains_key(&(path, mark)) => {
                self.all.insert((path, mark), self.clock);
                self.clock += 1;
                true
            }
            DROP => self.all.remove(&(path, mark)).is_some(),
            _ => false,
        }
    }
}

impl Log {
    /// Applies to `marks` the rows that others have appended, and then appends `rows`.
    fn exchange(&mut self, marks: &mut Marks, rows: &[Row]) -> io::Result<()> {
        let folder = self.path.parent().expect("it is in the cache").to_owned();
        files::private_folder(&folder)?;
        let lock = lock(&folder)?;
        let found = self.read_on(marks, true)?;
        rows.iter().for_each(|row| _ = marks.apply(*row));
        let most = (self.header.len() + (2 * marks.all.len() + SPARE_ROWS) * ROW_BYTES) as u64;
        match found {
            Some((file, end)) if end <= most => {
                file.write_all_at(&encode(rows.iter().copied()), end)?;
                drop(lock);
                file.sync_all()
            }
            found => {
                let all = encode(marks.all.keys().map(|(path, mark)| (ADD, *path, *mark)));
                files::replace(&self.path, &[&self.header[..], &all].concat())?;
                drop(lock);
                found.map_or_else(|| prune(&folder, &self.path), |_| Ok(()))
            }
        }
    }

    fn has_news(&self) -> bool {
        let is_read = |now: fs::Metadata| {
            let (file, end) = self.read.as_ref()?;
            Some(now.len() == *end && now.ino() == file.metadata().ok()?.ino())
        };
        self.path.metadata().is_ok_and(|now| is_read(now) != Some(true))
    }

    /// Gives the file and the end of its last whole row, unless there is no such log.
    fn read_on(&mut self, marks: &mut Marks, to_write: bool) -> io::Result<Option<(File, u64)>> {
        let mut file = match File::options().read(true).write(to_write).open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut header = vec![0; self.header.len()];
        if file.read_exact(&mut header).is_err() || header != self.header {
            return Ok(None);
        }
        let start = match &self.read {
            Some((last, end)) if last.metadata()?.ino() == file.metadata()?.ino() => *end,
            _ => header.len() as u64,
        };
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(start))?;
        file.read_to_end(&mut bytes)?;
        let rows = bytes.as_chunks::<ROW_BYTES>().0;
        for [change, keys @ ..] in rows {
            let keys = keys.as_chunks().0;
            marks.apply((*change, keys[0], keys[1]));
        }
        let end = start + (rows.len() * ROW_BYTES) as u64;
        self.read = Some((file.try_clone()?, end));
        Ok(Some((file, end)))
    }
}

/// The path under which the canonical `folder` has records, of any share. That is an earlier path if
/// the folder has been moved.
pub(super) fn recorded_folder(
    cache_dir: &Path,
    folder: &Path,
    identity: Identity,
) -> Option<PathBuf> {
    let all = Vec::from_iter(cache_dir.join("copies").read_dir().ok()?.flatten());
    let (start, end) = (blake3::hash(folder.as_os_str().as_bytes()).to_hex(), identity.to_hex());
    let is_here =
        |record: &fs::DirEntry| record.file_name().as_bytes().starts_with(start.as_bytes());
    let is_its = |record: &&fs::DirEntry| record.file_name().as_bytes().ends_with(end.as_bytes());
    // Without a time of birth, an identity is given out again.
    let is_dated = folder.metadata().is_ok_and(|it| it.created().is_ok());
    let has_left = |earlier: &PathBuf| {
        File::open(earlier).and_then(|it| Identity::of_copy(&it)).ok() != Some(identity)
    };
    let its_own = all.iter().filter(is_its);
    if is_dated
        && !its_own.clone().any(is_here)
        && let Some(earlier) = its_own.filter_map(|it| folder_of(&it.path())).find(has_left)
    {
        return Some(earlier);
    }
    all.iter().any(is_here).then(|| folder.into())
}

/// The shares that have records under the canonical `folder`.
pub(super) fn recorded_shares(cache_dir: &Path, folder: &Path) -> BTreeSet<ShareId> {
    let start = format!("{}-", blake3::hash(folder.as_os_str().as_bytes()));
    let share = |record: fs::DirEntry| {
        record.file_name().to_str()?.strip_prefix(&start)?.split('-').next()?.parse().ok()
    };
    cache_dir.join("copies").read_dir().into_iter().flatten().flatten().filter_map(share).collect()
}

fn sending_beside(record: &Path) -> Option<PathBuf> {
    Some(record.parent()?.parent()?.join(SUBMISSIONS).join(record.file_name()?))
}

fn folder_of(record: &Path) -> Option<PathBuf> {
    Some(std::ffi::OsStr::from_bytes(header_of(record)?.strip_prefix(MAGIC)?).into())
}

/// Without its NUL.
fn header_of(record: &Path) -> Option<Vec<u8>> {
    BufReader::new(File::open(record).ok()?).split(0).next()?.ok()
}

fn encode(rows: impl Iterator<Item = Row>) -> Vec<u8> {
    rows.flat_map(|(change, path, mark)| [change].into_iter().chain(path).chain(mark)).collect()
}

fn key(path: &str) -> Key {
    Mark::file(Hash(blake3::hash(path.as_bytes()).into())).0
}

/// The records of the same share and path as `record`, with the last that was written at the end.
fn turns(record: &Path) -> Vec<PathBuf> {
    let all = record.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
    let same = all.map(|it| it.path()).filter(|path| path.file_stem() == record.file_stem());
    let mut dated =
        Vec::from_iter(same.map(|it| (it.metadata().and_then(|it| it.modified()).ok(), it)));
    dated.sort();
    dated.into_iter().map(|(_, path)| path).collect()
}

/// Deletes the oldest records of copies that are gone, now that there is a `new` one.
fn prune(records: &Path, new: &Path) -> io::Result<()> {
    let earlier = turns(new).into_iter().rev().filter(|path| path != new);
    earlier.skip(MAX_TURNS).for_each(|path| _ = fs::remove_file(path));
    let all: Vec<_> = fs::read_dir(records)?.flatten().collect();
    // Looking costs a read of each record, so it is done only as often as that many are made.
    if all.len() % MAX_ORPHANS != 0 {
        return Ok(());
    }
    let orphan = |record: &fs::DirEntry| {
        let copy = folder_of(&record.path())?;
        (!copy.exists()).then_some((record.metadata().ok()?.modified().ok()?, record.path()))
    };
    let mut orphans: Vec<_> = all.iter().filter_map(orphan).collect();
    orphans.sort();
    for (_, path) in orphans.iter().rev().skip(MAX_ORPHANS) {
        fs::remove_file(path).ok();
        Index::beside(path).into_iter().for_each(Index::delete);
        sending_beside(path).into_iter().for_each(|it| _ = fs::remove_file(it));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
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
