//! The one rule of a copy: it deletes only what its record says that it wrote, and only while that
//! is still as it wrote it. What it merely found equal may give way to a new version, but is kept.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io;
use std::iter::successors;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use countdown_content::{FileEntry, Places};
use countdown_host::writers::is_open_for_writing;
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;
use rustix::fs::{OFlags, readlinkat};

use super::index::{Moment, Row, State};
use super::later::LaterCheck;
use super::marks::{Claim, Identity, Key, Mark, is_another_users};
use super::options::{Changes, FindSpared};
use super::record::{Place, Record};
use super::shelf::Shelf;
use super::turns::Turns;
use super::working::{look, open_in};

/// How often a name is looked at while other downloads keep replacing what it holds.
const LOOKS: usize = 5;

/// Tells the copy's files from the user's, during one download.
pub(super) struct Guard {
    record: Arc<Mutex<Record>>,
    rules: Rules,
    /// The record's clock when the download began.
    began: u64,
    /// The same when its version was chosen. What the copy has delivered since may be later work.
    chosen: u64,
    /// See [`Row::since`].
    since: Option<Moment>,
    /// A file is looked at twice before it is displaced, and this saves hashing it again.
    hashed: Mutex<HashMap<Stamp, Mark>>,
    /// What was found to be the copy's. Another download may drop its mark while it is moved aside.
    written: Mutex<HashSet<(Key, Key)>>,
    /// By device and inode, the first of the copy's names that each file with several was found at.
    first_names: Mutex<HashMap<(u64, u64), Key>>,
    /// Asked once, when the first file is about to go.
    spared: Option<(FindSpared, OnceLock<io::Result<HashSet<Key>>>)>,
    pub turns: Turns,
    pub later: LaterCheck,
    pub shelf: Option<Shelf>,
    /// The names that stay as they are, as the copy has delivered them since the version was chosen.
    pub passed_over: Mutex<Vec<SharePath>>,
    /// The contents that were in place when the first submitted file was about to be deleted.
    arrived: OnceLock<HashSet<[u8; 10]>>,
    /// The mark of each wanted name that is in place.
    placed: Mutex<Vec<(Place, Mark)>>,
    /// How each of those files and links looked then.
    stamped: Mutex<Vec<(SharePath, State)>>,
    /// The rows that the index must have before the next names change.
    unsettled: Mutex<Vec<(SharePath, Row)>>,
    /// The marks of what has been deleted.
    gone: Mutex<Vec<(Place, Mark)>>,
    /// Each name that has been deleted, also in a folder that went whole.
    pub deleted: Mutex<Vec<SharePath>>,
    /// The wanted names that hold something of the user's.
    pub in_the_way: Mutex<BTreeSet<SharePath>>,
    /// The files that would have been deleted, were they not open for writing.
    pub still_open: Mutex<Vec<SharePath>>,
    pub changes: Arc<Mutex<Changes>>,
}

#[derive(Clone, Copy)]
pub(super) struct Rules {
    /// Files and links at wanted names are overwritten, whoever made them.
    pub overwrites: bool,
    /// What has been equal to the share's counts as written, and other files at wanted names as found.
    pub adopts: bool,
    /// Nothing gets a name unless its mark is saved.
    pub needs_record: bool,
    /// The folder publishes to the share, so a file that is kept under another name would return to it.
    pub is_shared: bool,
    pub ignores_case: bool,
}

/// What a name holds.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    pub claim: Claim,
    pub is_folder: bool,
    /// It is as the copy wrote it, and is not claimed only because it is open for writing.
    pub is_held_open: bool,
    /// The mark that it has if the copy wrote it.
    pub mark: Option<Mark>,
}

/// Changes whenever a file does.
type Stamp = (u64, u64, u64, [(i64, i64); 2]);

impl Guard {
    pub fn new(record: Arc<Mutex<Record>>, rules: Rules, changes: Arc<Mutex<Changes>>) -> Self {
        let began = record.lock().refresh();
        let turns = Turns::new(record.lock().cache_dir());
        let (hashed, written, placed, gone, in_the_way, spared, first_names) = Default::default();
        Self {
            record,
            rules,
            began,
            chosen: began,
            since: Some(Moment::now()),
            hashed,
            written,
            first_names,
            spared,
            turns,
            later: LaterCheck::default(),
            shelf: None,
            passed_over: Mutex::default(),
            arrived: OnceLock::new(),
            placed,
            stamped: Mutex::default(),
            unsettled: Mutex::default(),
            gone,
            deleted: Mutex::default(),
            in_the_way,
            still_open: Mutex::default(),
            changes,
        }
    }

    /// For one that notes the user's own work, and downloads nothing.
    pub fn of_own_work(self) -> Self {
        Self { since: None, ..self }
    }

    /// For a version that was chosen when the record's clock read `then`.
    pub fn chosen_at(self, then: Option<u64>) -> Self {
        Self { chosen: then.unwrap_or(self.began), ..self }
    }

    /// Whether `path` must stay as it is, since the copy has delivered it after the version was chosen.
    pub fn passes_over(&self, path: &SharePath) -> bool {
        let mut record = self.record.lock();
        let is_later = record.refresh() > self.chosen
            && record.has_delivered_since(self.place(path), self.chosen);
        self.passed_over.lock().extend(is_later.then(|| path.clone()));
        is_later
    }

    /// Whether what was `seen` is a submitted file that no mirror is known to have.
    pub fn is_unmirrored(&self, place: Place, seen: Seen) -> bool {
        seen.claim == Claim::Written
            && seen.mark.is_some_and(|it| self.record.lock().is_unmirrored(place, it))
    }

    /// Whether this download has put the bytes that were `seen` at some name.
    pub fn has_placed(&self, seen: Seen) -> bool {
        let arrived = || self.placed.lock().iter().map(|it| it.1.content()).collect();
        seen.mark.is_some_and(|it| self.arrived.get_or_init(arrived).contains(&it.content()))
    }

    /// Whether other bytes arrive in place of those that were `seen`, and are no later work: the copy has itself
    /// replaced them, or their file `is_older`.
    pub fn goes_back(&self, place: Place, seen: Seen, is_older: bool) -> bool {
        let record = self.record.lock();
        let is_other = |it: &Mark| seen.mark.is_none_or(|own| own.content() != it.content());
        let mut others = record.marks_at(place).map(|it| it.1).filter(is_other);
        others.any(|it| is_older || record.has(place.of_own_past(), it.past()))
    }

    pub fn sparing(self, find: Option<FindSpared>) -> Self {
        Self { spared: find.map(|find| (find, OnceLock::new())), ..self }
    }

    /// Whether the file `path`, which would otherwise go, must stay. It is then reported.
    pub fn spares(&self, path: &SharePath) -> io::Result<bool> {
        let Some((find, keys)) = &self.spared else { return Ok(false) };
        let keys = keys.get_or_init(|| Ok(find()?.iter().map(|it| self.place(it).key()).collect()));
        let keys = keys.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
        let is_spared = keys.contains(&self.place(path).key());
        self.changes.lock().spared.extend(is_spared.then(|| path.as_str().into()));
        Ok(is_spared)
    }

    pub fn rules(&self) -> Rules {
        self.rules
    }

    pub fn place(&self, path: &SharePath) -> Place {
        Place::of(path, self.rules.ignores_case)
    }

    pub fn knows(&self, path: &SharePath) -> bool {
        self.record.lock().knows(self.place(path))
    }

    pub fn has_marked_a_file(&self, path: &SharePath) -> bool {
        self.record.lock().marks_at(self.place(path)).any(|it| it.1.has_content())
    }

    /// Whether this very folder is known to have had a file or link at `path`.
    pub fn has_had_a_file(&self, path: &SharePath) -> bool {
        let (record, place) = (self.record.lock(), self.place(path));
        let is_one =
            |it: Mark| it.has_content() && it.claim(it, Identity::default()) >= Claim::Found;
        record.marks_at(place).any(|it| is_one(it.1))
            && !record.is_arriving(place)
            && record.doubts_at(place).next().is_none()
    }

    /// Notes that the wanted `path` is free.
    pub fn on_absent(&self, path: &SharePath) {
        if self.has_had_a_file(path) {
            self.changes.lock().own_work.brought_back.insert(path.clone());
        }
    }

    /// Whether the copy has had a folder at `path`.
    pub fn has_folder(&self, path: &SharePath) -> bool {
        self.record.lock().claim(self.place(path), Mark::FOLDER, Identity::default())
            >= Claim::Found
    }

    /// Looks at `name`, which stands for `place`. The bytes decide, so no time has to be trusted.
    pub fn see(&self, folder: &OwnedFd, name: &OsStr, place: Place) -> io::Result<Option<Seen>> {
        let mut seen = None;
        for _ in 0..LOOKS {
            let handle = match open_in(folder, name, OFlags::PATH) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                handle => handle?,
            };
            let found = handle.metadata()?;
            let now = seen.insert(self.judge(folder, name, place, &handle, &found)?);
            if now.claim == Claim::Written
                || look(folder, name)?.is_some_and(|now| now.st_ino == found.ino())
            {
                break;
            }
        }
        Ok(seen)
    }

    /// Like [`Self::see`], and trusts nothing that was learned before.
    pub fn see_afresh(&self, at: &OwnedFd, name: &OsStr, place: Place) -> io::Result<Option<Seen>> {
        if let Ok(found) = open_in(at, name, OFlags::PATH).and_then(|it| it.metadata()) {
            self.hashed.lock().remove(&stamp(&found));
        }
        self.see(at, name, place)
    }

    /// Notes that `path` holds the wanted `content`, as that file. Gives whether its time and mode
    /// may be changed, which those of the user's own may not.
    pub fn on_found(&self, path: &SharePath, content: Mark, identity: Identity) -> bool {
        let place = self.place(path);
        self.record.lock().refresh();
        let is_written = self.rules.adopts
            || self.record.lock().claim(place, content, identity) == Claim::Written;
        let mark = if is_written { content.written(identity) } else { content };
        self.record.lock().add(place, mark);
        self.placed.lock().push((place, mark));
        is_written || self.rules.overwrites
    }

    /// Carries the copy's claim to a file over to the identity that a new time has given it.
    pub fn on_redated(&self, path: &SharePath, content: Mark, old: Identity, new: Identity) {
        if old != new && self.record.lock().claim(self.place(path), content, old) == Claim::Written
        {
            self.on_placed(path, content.written(new));
        }
    }

    /// Whether the file that was `found` at `path` was also found at another of the copy's names.
    /// Releases up to 0.6 linked names that may be separate files.
    pub fn must_part(&self, path: &SharePath, found: &Metadata) -> bool {
        let (file, own) = ((found.dev(), found.ino()), self.place(path).key());
        found.nlink() > 1 && *self.first_names.lock().entry(file).or_insert(own) != own
    }

    /// Marks what is about to be named `path`. [`Self::save`] must come before that.
    pub fn mark(&self, path: &SharePath, mark: Mark) {
        self.record.lock().add(self.place(path), mark);
    }

    /// Notes that `path` now holds what the copy made.
    pub fn on_placed(&self, path: &SharePath, mark: Mark) {
        self.mark(path, mark);
        self.placed.lock().push((self.place(path), mark));
    }

    pub fn on_stamped(&self, path: &SharePath, state: State) {
        self.stamped.lock().push((path.clone(), state));
    }

    /// Marks a file or link that is about to be named `path`, and may never be. [`Self::save`] must come before that.
    pub fn mark_arriving(&self, path: &SharePath, mark: Mark) {
        self.record.lock().add_doubt(self.place(path), Mark::ARRIVING);
        self.mark(path, mark);
    }

    /// The same for a file, whose name and mode the index then has too.
    pub fn on_arriving(&self, path: &SharePath, mark: Mark, executable: bool) {
        self.mark_arriving(path, mark);
        let state = State::Arriving { executable };
        let row = Row { content: mark.content(), state, since: self.since };
        self.unsettled.lock().push((path.clone(), row));
    }

    /// Notes that `path` is about to be deleted, so that its absence is not taken for the user's doing.
    pub fn on_leaving(&self, path: &SharePath) {
        let row = Row { content: [0; 10], state: State::Leaving, since: None };
        self.add_to_index(&[(path.clone(), row)], false);
    }

    pub fn add_to_index(&self, rows: &[(SharePath, Row)], syncs: bool) {
        let record = self.record.lock();
        if let Some(index) = record.index().filter(|it| !rows.is_empty() || !it.exists()) {
            let added = index.add(rows, |path| record.knows(self.place(path)));
            added.and_then(|()| if syncs { index.sync() } else { Ok(()) }).ok();
        }
    }

    /// Adds the files that are in place to the copy's index, which is only an aid.
    pub fn update_index(&self) {
        let stamped = std::mem::take(&mut *self.stamped.lock());
        let placed =
            HashMap::<_, _>::from_iter(self.placed.lock().iter().map(|it| (it.0.key(), it.1)));
        let row = |(path, state): (SharePath, _)| {
            let content = placed.get(&self.place(&path).key())?.content();
            Some((path, Row { content, state, since: self.since }))
        };
        self.add_to_index(&Vec::from_iter(stamped.into_iter().filter_map(row)), true);
    }

    /// Whether the share had the file at `place` executable when the copy last followed it in that.
    /// `None` if the record cannot say.
    pub fn was_executable(&self, place: Place) -> Option<bool> {
        let record = self.record.lock();
        let has = |mark| record.has(place.of_mode(), mark);
        (has(Mark::EXECUTABLE) || has(Mark::PLAIN) || record.has_modes())
            .then(|| has(Mark::EXECUTABLE))
    }

    /// `None` for a file that is gone.
    pub fn note_executable(&self, place: Place, is_executable: Option<bool>) {
        let mut record = self.record.lock();
        let is_plain = is_executable == Some(false) && !record.has_modes();
        for (mark, holds) in
            [(Mark::EXECUTABLE, is_executable == Some(true)), (Mark::PLAIN, is_plain)]
        {
            let change = if holds { Record::add } else { Record::remove };
            change(&mut record, place.of_mode(), mark);
        }
    }

    /// The places at which the copy has had the bytes of `files`, if not at their own.
    pub fn other_places(&self, files: &[(SharePath, FileEntry)]) -> HashMap<Key, FileEntry> {
        let record = self.record.lock();
        let is_new = |(path, file): &&(SharePath, FileEntry)| {
            record.claim(self.place(path), Mark::file(file.hash), Identity::default())
                == Claim::None
        };
        let sought = files.iter().filter(is_new).map(|it| (Mark::file(it.1.hash).content(), it.1));
        let sought: HashMap<_, _> = sought.collect();
        record.all().filter_map(|(key, mark)| Some((key, *sought.get(&mark.content())?))).collect()
    }

    pub fn on_replaced(&self, place: Place, seen: Seen) {
        self.gone.lock().extend(seen.mark.map(|mark| (place, mark)));
    }

    pub fn on_deleted(&self, place: Place, seen: Seen) {
        self.on_replaced(place, seen);
        self.note_executable(place, None);
    }

    /// See [`Record::note_disks`].
    pub fn note_disks(&self, top: &Path) {
        if let Ok(top) = top.canonicalize() {
            self.record.lock().note_disks(&Places::of(&top));
        }
    }

    /// Makes the marks durable. If the download can do without, it only reports a failure.
    pub fn save(&self) -> Result<(), Refusal> {
        let mut unsettled = self.unsettled.lock();
        if !unsettled.is_empty() {
            self.add_to_index(&std::mem::take(&mut *unsettled), false);
        }
        drop(unsettled);
        let saved = self.record.lock().save();
        if self.rules.needs_record {
            return saved;
        }
        self.changes.lock().unrecorded = saved.err().map(|refusal| refusal.to_string());
        Ok(())
    }

    /// Drops the marks of what is gone. The folders must be synced, or a power cut could bring it back.
    pub fn settle(&self) -> Result<(), Refusal> {
        let mut record = self.record.lock();
        if record.refresh() > self.chosen {
            self.placed.lock().retain(|it| !record.has_delivered_since(it.0, self.chosen));
        }
        drop(record);
        self.update_index();
        let mut record = self.record.lock();
        self.gone.lock().drain(..).for_each(|(place, mark)| record.remove(place, mark));
        let written = self.written.lock();
        for (place, mark) in self.placed.lock().drain(..) {
            // One place has two things while a folder keeps an old spelling for the user's sake.
            let is_there = |other: Mark| written.contains(&(place.key(), other.0));
            record.settle(place, mark, self.began, is_there);
        }
        drop((record, written));
        self.save()
    }

    /// [Settles](Self::settle) just the files and links that a failed download has put in place. `sync` makes
    /// the names in one folder durable.
    pub fn settle_arrived(
        &self,
        sync: impl FnMut(&SharePath) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let arrived = Vec::from_iter(self.stamped.lock().iter().map(|it| it.0.clone()));
        let folders = arrived.iter().flat_map(|it| successors(it.parent(), SharePath::parent));
        BTreeSet::from_iter(folders).iter().try_for_each(sync)?;
        let keys = HashSet::<_>::from_iter(arrived.iter().map(|it| self.place(it).key()));
        for marks in [&self.placed, &self.gone] {
            marks.lock().retain(|it| keys.contains(&it.0.key()));
        }
        self.settle()
    }

    fn judge(
        &self,
        folder: &OwnedFd,
        name: &OsStr,
        place: Place,
        handle: &File,
        found: &Metadata,
    ) -> io::Result<Seen> {
        let users =
            Seen { claim: Claim::None, is_folder: found.is_dir(), is_held_open: false, mark: None };
        // Another download may have marked it just now.
        self.record.lock().refresh();
        // First, so that nothing is hashed or searched that cannot be the copy's.
        if !self.record.lock().knows(place) {
            return Ok(users);
        }
        let (content, at_most) = if found.is_dir() {
            (Mark::FOLDER, Claim::Written)
        } else if found.is_symlink() {
            (Mark::link(readlinkat(handle, "", Vec::new())?.as_bytes()), Claim::Written)
        } else if let Some(read) = self.read(folder, name, found) {
            read
        } else {
            return Ok(users);
        };
        let identity = Identity::within(folder, handle)?;
        let claim = match self.record.lock().claim(place, content, identity) {
            Claim::Listed | Claim::Found if self.rules.adopts => Claim::Written,
            Claim::Listed | Claim::Unlabelled if !self.rules.adopts => Claim::None,
            claim => claim,
        };
        let (mark, mut written) = (content.written(identity), self.written.lock());
        written.extend((claim == Claim::Written).then_some((place.key(), mark.0)));
        let claim = if written.contains(&(place.key(), mark.0)) { Claim::Written } else { claim };
        let is_held_open = claim == Claim::Written && at_most == Claim::None;
        Ok(Seen { claim: claim.min(at_most), is_held_open, mark: Some(mark), ..users })
    }

    /// The content of the file that is as `found`, and the most that the copy can claim of it.
    /// `None` for what no copy makes, and for a file that cannot be read or changes meanwhile.
    fn read(&self, folder: &OwnedFd, name: &OsStr, found: &Metadata) -> Option<(Mark, Claim)> {
        let file = found.is_file().then(|| open_in(folder, name, OFlags::RDONLY).ok())??;
        let known = self.hashed.lock().get(&stamp(found)).copied();
        let hash = || Some(Mark::file(FileEntry::of_file(&file, found.len()).ok()?.hash));
        // Whatever a writer saved later would go to a file that has no name.
        let is_open = || is_open_for_writing(&file);
        let was_open = is_open() == Some(true);
        let content = known.or_else(hash)?;
        let at_most = match is_open() {
            is_open if was_open || is_open == Some(true) => return Some((content, Claim::None)),
            None if !self.rules.overwrites && is_another_users(&file).ok()? => Claim::Found,
            _ => Claim::Written,
        };
        is_unchanged(&file, found).then(|| {
            self.hashed.lock().insert(stamp(found), content);
            (content, at_most)
        })
    }
}

/// The path that a `name` on disk has in the share, if it can have one.
pub(super) fn child_of(folder: &SharePath, name: &OsStr) -> Option<SharePath> {
    format!("{}/{}", folder.as_str(), name.to_str()?).parse().ok()
}

/// Whether `file` is the one that was `found`, with that size and time.
pub(super) fn is_unchanged(file: &File, found: &Metadata) -> bool {
    let shape = |it: &Metadata| (it.ino(), it.len(), it.mtime(), it.mtime_nsec());
    file.metadata().is_ok_and(|now| shape(&now) == shape(found))
}

fn stamp(found: &Metadata) -> Stamp {
    let times = [(found.mtime(), found.mtime_nsec()), (found.ctime(), found.ctime_nsec())];
    (found.dev(), found.ino(), found.len(), times)
}
