//! The folder that a download writes to. Every path below it is walked one name at a time from an
//! open folder, following no link, so that nothing can redirect a write.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use countdown_content::FileEntry;
use countdown_host::durable;
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, RenameFlags, mkdirat, openat, renameat, renameat_with,
    statat, unlinkat,
};
use rustix::io::Errno;

use super::Existing;
use super::attributes::{has_attributes, set_attributes};
use super::disk::disk_refusal;
use super::guard::Guard;
use super::working::{WORKING_PREFIX, open_in, remove};
use crate::Inventory;

const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

#[derive(Clone)]
pub(super) struct Destination {
    top: Arc<OwnedFd>,
    pub shown: Arc<PathBuf>,
    version: Hash,
    /// Whether a file's partial copy outlasts that version.
    follows: bool,
    /// The files that are known to have their final names, if somebody wants to know.
    done: Option<Arc<Mutex<HashSet<SharePath>>>>,
    /// The last name of each path that is not spelled in the canonical form.
    pub spellings: Arc<BTreeMap<SharePath, Box<str>>>,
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
            spellings,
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
    pub fn note_done(&mut self) -> Arc<Mutex<HashSet<SharePath>>> {
        self.done.insert(Arc::default()).clone()
    }

    fn on_done(&self, path: &SharePath) {
        self.done.iter().for_each(|done| _ = done.lock().insert(path.clone()));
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
        let mut folder = self.top.clone();
        for (above, name) in path.lineage().skip(1).zip(path.parts()) {
            let name = self.spellings.get(above).map_or(name, |spelling| spelling);
            let open = || openat(&folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty());
            let make = || match mkdirat(&folder, name, Mode::from_raw_mode(0o777)) {
                Ok(()) | Err(Errno::EXIST) => open(),
                Err(error) => Err(error),
            };
            let opened = open().or_else(|error| match error {
                Errno::NOENT => make(),
                Errno::LOOP | Errno::NOTDIR if self.existing == Existing::Replace => {
                    let may_replace = |above| self.may_replace(&folder, &above).unwrap_or(false);
                    if !above.parse().is_ok_and(may_replace) {
                        return Err(error);
                    }
                    match unlinkat(&folder, name, AtFlags::empty()) {
                        Ok(()) | Err(Errno::NOENT | Errno::ISDIR) => make(),
                        Err(error) => Err(error),
                    }
                }
                error => Err(error),
            });
            folder = Arc::new(opened.map_err(|error| match error {
                Errno::LOOP | Errno::NOTDIR => Refusal::BadInput(format!(
                    "a symbolic link or a file stands in the way of the folder `{path}` in the \
                     destination; move it, or choose another destination"
                )),
                error => self.refusal(path, error.into()),
            })?);
        }
        Ok(folder)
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
            Err(Errno::NOENT) => return Ok(Found::Nothing),
            stat => stat.map_err(|error| self.refusal(path, error.into()))?,
        };
        let (kind, other) =
            (FileType::from_raw_mode(stat.st_mode), Found::Other { inode: stat.st_ino });
        if other != before && kind == FileType::RegularFile && stat.st_size as u64 == entry.size {
            let found = open_in(folder, self.spelled(path), OFlags::RDONLY);
            match found.and_then(|file| self.keep(&file, entry)) {
                Ok(true) => {
                    self.on_done(path);
                    return Ok(Found::Identical);
                }
                Err(error) if self.existing == Existing::Refuse || !durable::is_lost(&error) => {
                    return Err(self.refusal(path, error));
                }
                _ => {}
            }
        }
        if self.existing == Existing::Refuse {
            return Err(taken(path));
        }
        let may_replace = self.may_replace(folder, path).map_err(|it| self.refusal(path, it))?;
        Ok(if may_replace { other } else { Found::Foreign })
    }

    /// Whether the guard lets `path` in `folder` be replaced.
    pub fn may_replace(&self, folder: &OwnedFd, path: &SharePath) -> io::Result<bool> {
        self.guard.as_ref().map_or(Ok(true), |it| it.may_replace(folder, self.spelled(path), path))
    }

    /// Whether `file` can stay as the copy of `entry`. If so, it gets the entry's attributes.
    fn keep(&self, file: &File, entry: FileEntry) -> io::Result<bool> {
        durable::settle(file)?;
        if FileEntry::of_file(file, entry.size)?.content() != entry.content() {
            return Ok(false);
        }
        let found = file.metadata()?;
        if has_attributes(&found, entry.attributes) {
            Ok(true)
        } else if found.nlink() > 1 {
            // Its other names would change too.
            Ok(self.existing == Existing::Refuse)
        } else {
            set_attributes(file, entry.attributes).map(|()| true)
        }
    }

    /// Renames `from` in `folder` to `path`. The guard is asked again, as a download can take hours.
    pub fn replace(&self, folder: &OwnedFd, from: &str, path: &SharePath) -> Result<(), Refusal> {
        let (to, failed) = (self.spelled(path), |error| self.refusal(path, error));
        if !self.may_replace(folder, path).map_err(failed)? {
            return Err(changed_meanwhile(path));
        }
        let mut renamed = renameat(folder, from, folder, to);
        if renamed == Err(Errno::ISDIR) {
            let removed = match &self.guard {
                Some(guard) => guard.remove_own(folder, to.as_ref(), path, true, &mut Vec::new()),
                None => remove(folder, to.as_ref()).map(|()| true),
            };
            if !removed.map_err(failed)? {
                return Err(changed_meanwhile(path));
            }
            renamed = renameat(folder, from, folder, to);
        }
        renamed.map_err(|error| failed(error.into()))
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
        working_name(if self.follows { entry.hash } else { self.version }, path)
    }

    /// Gives the file `from` in `folder` its final name. False if it is not needed, because a
    /// download of another version has meanwhile put the same bytes there.
    pub fn name(
        &self,
        folder: &OwnedFd,
        from: &str,
        path: &SharePath,
        entry: FileEntry,
    ) -> Result<bool, Refusal> {
        let to = self.spelled(path);
        let renamed = match self.existing {
            Existing::Replace => {
                self.replace(folder, from, path)?;
                Ok(())
            }
            Existing::Refuse => {
                match renameat_with(folder, from, folder, to, RenameFlags::NOREPLACE) {
                    // NFS has no such flag, so there the check is a step of its own.
                    Err(Errno::INVAL) => match statat(folder, to, AtFlags::SYMLINK_NOFOLLOW) {
                        Err(Errno::NOENT) => renameat(folder, from, folder, to),
                        stat => stat.and(Err(Errno::EXIST)),
                    },
                    renamed => renamed,
                }
            }
        };
        match renamed {
            Ok(()) => {
                self.on_done(path);
                Ok(true)
            }
            Err(Errno::EXIST) => match self.examine(folder, path, entry, Found::Nothing)? {
                Found::Identical => Ok(false),
                _ => Err(taken(path)),
            },
            Err(error) => Err(self.refusal(path, error.into())),
        }
    }

    pub fn refusal(&self, path: &SharePath, error: io::Error) -> Refusal {
        disk_refusal(&self.shown.join(path.as_str()), &error)
    }
}

fn working_name(key: Hash, path: &SharePath) -> String {
    let digest = blake3::keyed_hash(&key.0, path.as_str().as_bytes());
    format!("{WORKING_PREFIX}{}", &digest.to_hex()[..32])
}

/// For a name that the user changed after the download had looked at it.
pub(super) fn changed_meanwhile(path: &SharePath) -> Refusal {
    Refusal::LocalFault(format!(
        "`{path}` was changed in the destination during the download, and is left as it is"
    ))
}

pub(super) fn taken(path: &SharePath) -> Refusal {
    Refusal::BadInput(format!(
        "the destination already has a different `{path}`; move it away, or choose another \
         destination"
    ))
}
