//! The folder that a download writes to. Every path below it is walked one name at a time from an
//! open folder, following no link, so that nothing can redirect a write.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use countdown_content::{FileEntry, Places};
use countdown_host::durable;
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Stat, mkdirat, openat, statat, unlinkat};
use rustix::io::Errno;

use super::Existing;
use super::attributes::{has_attributes, is_executable, is_rounded_from, set_attributes};
use super::disk::disk_refusal;
use super::guard::{Guard, Rules};
use super::index::{Stamp, State};
use super::marks::{Identity, Mark, is_another_users, keeps_modes};
use super::working::{WORKING_PREFIX, look, open_in};
use crate::Inventory;

const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// The status time of a file, which every edit moves.
pub(super) type StatusTime = (i64, i64);
/// The files that are known to have their final names and the right bytes, and as of when.
pub(super) type Done = HashMap<SharePath, StatusTime>;

#[derive(Clone)]
pub(super) struct Destination {
    pub top: Arc<OwnedFd>,
    pub shown: Arc<PathBuf>,
    version: Hash,
    /// Whether a file's partial copy outlasts that version.
    follows: bool,
    /// Only if somebody wants to know.
    done: Option<Arc<Mutex<Done>>>,
    /// The first failure that concerned only one name.
    trouble: Arc<Mutex<Option<Refusal>>>,
    /// The last name of each path that is not spelled in the canonical form.
    pub spellings: Arc<BTreeMap<SharePath, Box<str>>>,
    /// What the share calls each file, where files are named after their hashes.
    pub sources: Arc<HashMap<Hash, SharePath>>,
    /// For some of those, a file that may have many of the same pieces.
    pub earlier_takes: Arc<HashMap<Hash, PathBuf>>,
    pub existing: Existing,
    /// Limits what is replaced. A mirror has none, as its folder holds nothing of a user's.
    pub guard: Option<Arc<Guard>>,
    /// The largest file that stays in the page cache.
    pub max_cached: u64,
}

/// The folder that was opened last. Files come in path order, so the next is mostly in it too.
#[derive(Default)]
pub(super) struct LastFolder(Option<(SharePath, Arc<OwnedFd>)>);

/// What a final name holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Found {
    Nothing,
    /// Something that may be replaced.
    Other {
        inode: u64,
    },
    /// Something of the user's, which stays.
    Foreign,
    /// The right bytes, on disk.
    Identical,
}

/// How a file on disk compares with the share's.
enum Likeness {
    None,
    /// Only its time or its executable bit differs.
    Bytes,
    Same,
}

impl Destination {
    /// Creates `folder` if need be. The user named it, so it may be a link itself.
    pub fn open(
        folder: PathBuf,
        version: Hash,
        existing: Existing,
        max_cached: u64,
    ) -> Result<Self, Refusal> {
        let top = fs::create_dir_all(&folder)
            .and_then(|()| Ok(openat(CWD, &folder, FOLDER, Mode::empty())?))
            .map_err(|error| disk_refusal(&folder, &error))?;
        let (top, shown, spellings) = (Arc::new(top), Arc::new(folder), Arc::default());
        Ok(Self {
            top,
            shown,
            version,
            follows: false,
            done: None,
            trouble: Arc::default(),
            spellings,
            sources: Arc::default(),
            earlier_takes: Arc::default(),
            existing,
            guard: None,
            max_cached,
        })
    }

    /// Takes the spellings of what is about to be downloaded, by a capability that `follows` or not.
    pub fn adapt_to(&mut self, inventory: &Inventory, follows: bool) {
        self.spellings = Arc::new(inventory.spellings.clone());
        self.follows =
            follows && !inventory.paths().any(|it| it.name().starts_with(WORKING_PREFIX));
    }

    /// From now on, notes each file that is found or given its name.
    pub fn note_done(&mut self) -> Arc<Mutex<Done>> {
        self.done.insert(Arc::default()).clone()
    }

    /// Notes that `path` has its bytes, as of `stat` or else of now.
    pub fn on_done(&self, folder: &OwnedFd, path: &SharePath, stat: Option<Stat>) {
        if self.done.is_none() && self.guard.is_none() {
            return;
        }
        let stat = stat.or_else(|| look(folder, self.spelled(path).as_ref()).ok()?);
        let Some(stat) = stat else { return };
        self.done.iter().for_each(|done| _ = done.lock().insert(path.clone(), status_time(&stat)));
        if FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile {
            self.guard
                .iter()
                .for_each(|guard| guard.on_stamped(path, State::File(Stamp::of(&stat))));
        }
    }

    /// Puts off a failure that concerns only one name in a user's folder, so that the rest arrives.
    pub fn excuse<T>(&self, result: Result<T, Refusal>) -> Result<Option<T>, Refusal> {
        match result {
            Err(refusal @ Refusal::BadInput(_)) if self.guard.is_some() => {
                self.trouble.lock().get_or_insert(refusal);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Like [`Self::excuse`], for work in `folder` before anything is fetched. That is when a download
    /// may refuse what is in its way. A folder that cannot be made is not that.
    pub fn excuse_early<T>(
        &self,
        folder: &SharePath,
        result: Result<T, Refusal>,
    ) -> Result<Option<T>, Refusal> {
        let cannot_be_made = || self.make_way(folder).is_err_and(|error| !is_in_the_way(&error));
        if self.existing == Existing::Refuse && result.is_err() && !cannot_be_made() {
            return result.map(Some);
        }
        self.excuse(result)
    }

    /// Fails with the first failure that was put off.
    pub fn outcome(&self) -> Result<(), Refusal> {
        self.trouble.lock().clone().map_or(Ok(()), Err)
    }

    /// Makes the marks of what is about to be named durable.
    pub fn save_marks(&self) -> Result<(), Refusal> {
        self.guard.as_ref().map_or(Ok(()), |guard| guard.save())
    }

    /// Opens the folder `path`, if there is one.
    pub fn existing_folder(&self, path: &SharePath) -> io::Result<Option<OwnedFd>> {
        let mut folder = openat(&self.top, ".", FOLDER, Mode::empty())?;
        for (above, name) in path.lineage().skip(1).zip(path.parts()) {
            let name = self.spellings.get(above).map_or(name, |spelling| spelling);
            folder = match openat(&folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty()) {
                Err(Errno::NOENT | Errno::LOOP | Errno::NOTDIR) => return Ok(None),
                opened => opened?,
            };
        }
        Ok(Some(folder))
    }

    /// The name that `path` has on disk.
    pub fn spelled<'a>(&'a self, path: &'a SharePath) -> &'a str {
        self.spellings.get(path).map_or(path.name(), |spelling| spelling)
    }

    /// Opens the folder `path`, making it and its parents if need be.
    pub fn folder(&self, path: &SharePath) -> Result<Arc<OwnedFd>, Refusal> {
        self.make_way(path).map_err(|error| match is_in_the_way(&error) {
            true => Refusal::BadInput(format!(
                "a symbolic link or a file stands in the way of the folder `{path}` in the \
                 destination; move it, or choose another destination"
            )),
            false => self.refusal(path, error),
        })
    }

    fn make_way(&self, path: &SharePath) -> io::Result<Arc<OwnedFd>> {
        let mut folder = self.top.clone();
        for (above, name) in path.lineage().skip(1).zip(path.parts()) {
            let name = self.spellings.get(above).map_or(name, |spelling| spelling);
            let open = || openat(&folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty());
            let opened = match open() {
                Err(Errno::NOENT) => self.make_folder(&folder, name, above),
                Err(Errno::LOOP | Errno::NOTDIR) if self.existing == Existing::Replace => {
                    let _turn = self.turn();
                    let freed = self.free_for_folder(&folder, name, above);
                    freed.and_then(|()| self.make_folder(&folder, name, above))
                }
                opened => opened.map_err(io::Error::from),
            };
            folder = Arc::new(opened?);
        }
        Ok(folder)
    }

    /// Keeps the device's other downloads from changing a name's kind until it is dropped.
    pub fn turn(&self) -> Option<File> {
        self.guard.as_ref()?.turns.take()
    }

    fn make_folder(&self, above: &OwnedFd, name: &str, path: &str) -> io::Result<OwnedFd> {
        let is_new = match mkdirat(above, name, Mode::from_raw_mode(0o777)) {
            Err(Errno::EXIST) => false,
            made => made.map(|()| true)?,
        };
        let folder = open_in(above, name, OFlags::DIRECTORY)?;
        if let (Some(guard), Ok(path), true) = (&self.guard, SharePath::canonical(path), is_new) {
            guard.on_placed(&path, Mark::FOLDER.written(Identity::of(&folder)?));
            guard.on_stamped(&path, State::Folder);
        }
        Ok(folder.into())
    }

    /// Takes away the file or link `name`, if it may be replaced.
    fn free_for_folder(&self, above: &OwnedFd, name: &str, path: &str) -> io::Result<()> {
        match (&self.guard, SharePath::canonical(path)) {
            (None, _) => match unlinkat(above, name, AtFlags::empty()) {
                Err(Errno::NOENT | Errno::ISDIR) => Ok(()),
                unlinked => Ok(unlinked?),
            },
            (Some(guard), Ok(path)) if guard.may_become_folder(above, name, &path)? => {
                guard.free_for_folder(above, name, &path)
            }
            (Some(_), _) => Ok(()),
        }
    }

    /// Opens the folder that holds the file `path`.
    pub fn folder_of(
        &self,
        path: &SharePath,
        last: &mut LastFolder,
    ) -> Result<Arc<OwnedFd>, Refusal> {
        let parent = path.parent().unwrap_or_default();
        match &last.0 {
            Some((known, folder)) if *known == parent => Ok(folder.clone()),
            _ => self.folder(&parent).inspect(|folder| last.0 = Some((parent, folder.clone()))),
        }
    }

    /// Makes the names in the folder `path` durable. For the top folder, also the way to it.
    pub fn sync_folder(&self, path: &SharePath) -> Result<(), Refusal> {
        let synced = if path.is_root() {
            durable::sync_path(&self.shown)
        } else {
            let folder = self.folder(path)?.try_clone();
            folder.and_then(|folder| durable::sync_folder(&folder.into()))
        };
        synced.map_err(|error| self.refusal(path, error))
    }

    /// Fails if the name is taken by something that must not be replaced. A file that was found
    /// `before` is not hashed again.
    pub fn examine(
        &self,
        folder: &OwnedFd,
        path: &SharePath,
        entry: FileEntry,
        before: Found,
    ) -> Result<Found, Refusal> {
        let stat = match statat(folder, self.spelled(path), AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => {
                self.guard.iter().for_each(|guard| guard.on_absent(path));
                return Ok(Found::Nothing);
            }
            stat => stat.map_err(|error| self.refusal(path, error.into()))?,
        };
        let (kind, other) =
            (FileType::from_raw_mode(stat.st_mode), Found::Other { inode: stat.st_ino });
        let (may_differ, mut has_bytes) = (self.existing == Existing::Replace, false);
        if (other != before || !may_differ)
            && kind == FileType::RegularFile
            && stat.st_size as u64 == entry.size
        {
            let found = open_in(folder, self.spelled(path), OFlags::RDONLY);
            match found.and_then(|file| self.keep(&file, path, entry)) {
                Ok(Likeness::Same) => {
                    self.on_done(folder, path, Some(stat));
                    return Ok(Found::Identical);
                }
                Ok(Likeness::Bytes) => has_bytes = true,
                Ok(Likeness::None) => {}
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Found::Nothing),
                Err(error) if may_differ && is_unreadable(&error) => {}
                Err(error) => return Err(self.refusal(path, error)),
            }
        }
        if !may_differ && !has_bytes {
            return Err(taken(path));
        }
        let may_replace = self.may_replace(folder, path).map_err(|it| self.refusal(path, it))?;
        Ok(if may_replace { other } else { Found::Foreign })
    }

    /// Whether the guard lets `path` in `folder` be replaced.
    pub fn may_replace(&self, folder: &OwnedFd, path: &SharePath) -> io::Result<bool> {
        self.guard.as_ref().map_or(Ok(true), |it| it.may_replace(folder, self.spelled(path), path))
    }

    /// How `file` compares with `entry`. If it can stay as its copy, it gets the entry's attributes,
    /// unless it may be the user's.
    fn keep(&self, file: &File, path: &SharePath, entry: FileEntry) -> io::Result<Likeness> {
        durable::settle(file)?;
        if FileEntry::of_file(file, entry.size)?.content() != entry.content() {
            return Ok(Likeness::None);
        }
        let Some(guard) = &self.guard else { return self.keep_equal(file, path, entry) };
        let (place, mut wanted) = (guard.place(path), entry);
        let (Rules { overwrites, adopts, .. }, in_share) =
            (guard.rules(), entry.attributes.executable);
        let (was, is) = (guard.was_executable(place), is_executable(&file.metadata()?));
        if was == Some(in_share) && !overwrites && !adopts {
            // The share has not changed that bit, so any change is the user's.
            wanted.attributes.executable = is;
        }
        let has_attributes = entry.attributes.modified.is_some();
        if wanted != entry && has_attributes && keeps_modes(file)? {
            guard.changes.lock().untouched.push(path.as_str().into());
        }
        let likeness = self.keep_equal(file, path, wanted)?;
        let is_reset = match likeness {
            Likeness::Bytes => has_attributes && is != in_share && keeps_modes(file)?,
            _ => is != in_share && is != is_executable(&file.metadata()?),
        };
        if is_reset && was.is_none() && !overwrites && !adopts {
            guard.changes.lock().reset.push(path.as_str().into());
        }
        if let Likeness::Same = likeness {
            guard.note_executable(place, Some(in_share));
        }
        Ok(likeness)
    }

    /// Like [`Self::keep`], for a file that has the bytes of `entry`.
    fn keep_equal(&self, file: &File, path: &SharePath, entry: FileEntry) -> io::Result<Likeness> {
        let (identity, found) = (Identity::of(file)?, file.metadata()?);
        let users =
            self.guard.as_ref().filter(|it| !it.on_found(path, Mark::file(entry.hash), identity));
        let own = self.guard.as_ref().filter(|_| users.is_none());
        if has_attributes(&found, entry.attributes) {
            let must_part = own.is_some_and(|it| it.must_part(path, &found));
            Ok(if must_part { Likeness::Bytes } else { Likeness::Same })
        } else if let Some(guard) = users {
            if !is_rounded_from(&found, entry.attributes) {
                guard.changes.lock().untouched.push(path.as_str().into());
            }
            Ok(Likeness::Same)
        } else if found.nlink() == 1 {
            set_attributes(file, entry.attributes)?;
            if let Some(guard) = own {
                let new = Identity::once_given(file, entry.attributes)?;
                guard.on_redated(path, Mark::file(entry.hash), identity, new);
            }
            if let Some(guard) = &self.guard
                && !is_rounded_from(&file.metadata()?, entry.attributes)
                && is_another_users(file)?
            {
                guard.changes.lock().untouched.push(path.as_str().into());
            }
            // A file system that can only be read syncs nothing.
            match file.sync_all() {
                Err(error) if Errno::from_io_error(&error) != Some(Errno::INVAL) => Err(error),
                _ => Ok(Likeness::Same),
            }
        } else if self.existing == Existing::Refuse && is_rounded_from(&found, entry.attributes) {
            Ok(Likeness::Same)
        } else {
            // Its other names would change too.
            Ok(Likeness::Bytes)
        }
    }

    /// The start of the names under which `path` is assembled. It depends on the version's root
    /// hash, so no file of that version can have such a name.
    pub fn working_name(&self, path: &SharePath) -> String {
        working_name(self.version, path)
    }

    /// Like [`Self::working_name`], for the bytes of `entry`. A following capability's depends on
    /// those and not on the version, so that it resumes in the next. That is for a version with no
    /// such names.
    pub fn partial_name(&self, path: &SharePath, entry: FileEntry) -> String {
        if !self.sources.is_empty() {
            return path.name().into();
        }
        working_name(if self.follows { entry.hash } else { self.version }, path)
    }

    /// What the share calls the file that goes to `path`.
    pub fn source<'a>(&'a self, path: &'a SharePath, entry: FileEntry) -> &'a SharePath {
        self.sources.get(&entry.hash).unwrap_or(path)
    }

    pub fn refusal(&self, path: &SharePath, error: io::Error) -> Refusal {
        disk_refusal(&Places::of(&self.shown).find(path), &error)
    }
}

pub(super) fn status_time(stat: &Stat) -> StatusTime {
    (stat.st_ctime, stat.st_ctime_nsec as i64)
}

fn is_in_the_way(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::LOOP | Errno::NOTDIR))
}

fn is_unreadable(error: &io::Error) -> bool {
    durable::is_lost(error) || error.kind() == io::ErrorKind::PermissionDenied
}

fn working_name(key: Hash, path: &SharePath) -> String {
    let digest = blake3::keyed_hash(&key.0, path.as_str().as_bytes());
    format!("{WORKING_PREFIX}{}", &digest.to_hex()[..32])
}

/// For a name that the user changed after the download had looked at it.
pub(super) fn changed_meanwhile(path: &SharePath) -> Refusal {
    Refusal::BadInput(format!(
        "`{path}` was changed in the destination during the download, and is left as it is"
    ))
}

pub(super) fn taken(path: &SharePath) -> Refusal {
    Refusal::BadInput(format!(
        "the destination already has a different `{path}`; move it away, or choose another \
         destination"
    ))
}
