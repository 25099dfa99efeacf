//! Finds what a folder holds, without reading any file. Whatever goes away meanwhile was not there.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_model::delivery::is_a_deleted_files_name;
use countdown_model::{Scope, SharePath};
use rayon::prelude::*;
use rustix::fs::{AtFlags, Dir, FileType};
use rustix::io::Errno;

use super::choice::{Choice, Chooser};
use super::copy::{FileCopy, is_gone};
use super::disk::{Status, Tree, blames_the_path};
use super::{LibraryError, Unshareable};
use crate::row::canonical;
use crate::{Link, Modified};

#[derive(Default)]
pub struct Scan {
    /// Each precedes those in it.
    pub folders: Vec<ScannedFolder>,
    pub left_out: Vec<LeftOut>,
    pub unshareable: Vec<Unshareable>,
    pub withheld: Vec<SharePath>,
    pub passed_over: Vec<SharePath>,
    pub links_on_the_way: Vec<SharePath>,
}

pub struct ScannedFolder {
    pub path: SharePath,
    pub modified: Modified,
    pub device_and_inode: (u64, u64),
    pub is_mount: bool,
    /// Sorted by name.
    pub items: Vec<Item>,
}

/// A file, a folder or a link on disk.
pub struct Item {
    pub path: SharePath,
    /// Its path on disk, if that is not `path`.
    pub spelling: Option<Box<str>>,
    pub status: Status,
    pub link: Option<Link>,
    /// Of a file, once it is hashed.
    pub copy: Option<Box<FileCopy>>,
}

pub(super) struct Scanner<'a> {
    pub folder: &'a Path,
    pub tree: &'a Tree,
    /// Other names are not looked at.
    pub only: &'a Scope,
    pub excludes: &'a dyn Chooser,
}

/// What one name in a folder turned out to be.
enum Seen {
    Item(Item),
    LeftOut(LeftOut),
    Unshareable(Unshareable),
    Withheld(SharePath),
    PassedOver(SharePath),
    LinkOnTheWay(SharePath),
    Nothing,
}

impl Item {
    pub fn on_disk(&self) -> &str {
        self.spelling.as_deref().unwrap_or(self.path.as_str())
    }

    /// Its own name on disk.
    pub fn spelled(&self) -> &str {
        self.on_disk().rsplit('/').next().unwrap_or_default()
    }

    pub fn is_file(&self) -> bool {
        self.status.kind == FileType::RegularFile
    }
}

impl Scan {
    pub fn items(&self) -> impl Iterator<Item = &Item> + Clone {
        self.folders.iter().flat_map(|folder| &folder.items)
    }

    /// The paths of those of [`Self::unshareable`] that a version could have. They lie in `folder`.
    pub fn unshareable_paths(&self, folder: &Path) -> impl Iterator<Item = SharePath> {
        self.unshareable.iter().filter_map(move |it| it.path_in(folder))
    }

    pub fn files(&self) -> impl Iterator<Item = &Item> + Clone {
        self.items().filter(|item| item.is_file())
    }
}

impl Scanner<'_> {
    /// Goes down a level at a time, so that a deep folder needs neither stack nor descriptors.
    pub fn run(&self) -> Result<Scan, LibraryError> {
        self.run_within(|_| true)
    }

    /// Lists the top folder, and only those below it that it `enters`.
    pub fn run_within(&self, enters: impl Fn(&SharePath) -> bool) -> Result<Scan, LibraryError> {
        let mut scan = Scan::default();
        let mut level = vec![(SharePath::root(), String::new())];
        while !level.is_empty() {
            let listed = level.par_iter().map(|(path, on_disk)| self.list(path, on_disk));
            let listed: Vec<_> = listed.collect::<Result<_, _>>()?;
            level.clear();
            for (folder, seen) in listed {
                let mut items = Vec::with_capacity(seen.len());
                for seen in seen {
                    match seen {
                        Seen::Item(item) => items.push(item),
                        Seen::LeftOut(left_out) => scan.left_out.push(left_out),
                        Seen::Unshareable(unshareable) => scan.unshareable.push(unshareable),
                        Seen::Withheld(path) => scan.withheld.push(path),
                        Seen::PassedOver(path) => {
                            scan.passed_over.push(path.clone());
                            let what = "listed in this folder's outdated `.countdownignore`";
                            scan.left_out.push(LeftOut { path, what });
                        }
                        Seen::LinkOnTheWay(path) => scan.links_on_the_way.push(path),
                        Seen::Nothing => {}
                    }
                }
                let below = items.iter().filter(|item| item.status.kind == FileType::Directory);
                let below = below.filter(|item| enters(&item.path));
                level.extend(below.map(|item| (item.path.clone(), item.on_disk().into())));
                scan.folders.extend(folder.map(|folder| ScannedFolder { items, ..folder }));
            }
        }
        scan.left_out.sort();
        Ok(scan)
    }

    /// The folder without its items, unless it cannot be listed, and what was seen.
    fn list(
        &self,
        path: &SharePath,
        on_disk: &str,
    ) -> Result<(Option<ScannedFolder>, Vec<Seen>), LibraryError> {
        let place = self.folder.join(on_disk);
        let open = || -> io::Result<_> {
            let dir = self.tree.entry(on_disk)?;
            let (status, metadata) = (Status::of(&dir)?, dir.metadata()?);
            let folder = ScannedFolder {
                path: path.clone(),
                modified: status.modified,
                device_and_inode: (metadata.dev(), metadata.ino()),
                is_mount: status.is_mount,
                items: Vec::new(),
            };
            Ok((folder, self.names(path, &place, &dir)?, dir))
        };
        let (folder, (names, mut seen), dir) = match open() {
            Ok(opened) => opened,
            Err(error) if path.is_root() => return Err(LibraryError::unreadable(&place)(error)),
            Err(error) => return Ok((None, vec![failed(&place, error)?])),
        };
        let look = |(path, name): (SharePath, String)| {
            let spelled =
                if on_disk.is_empty() { name.clone() } else { format!("{on_disk}/{name}") };
            self.look(&dir, path, &name, spelled).or_else(|error| failed(&place.join(name), error))
        };
        let looked = names.into_par_iter().with_min_len(4096).map(look);
        let mut looked: Vec<Seen> = looked.collect::<Result<_, _>>()?;
        let is_twin = |a: &Seen, b: &Seen| matches!((a, b), (Seen::Item(a), Seen::Item(b)) if a.path == b.path);
        for twins in looked.chunk_by_mut(is_twin).filter(|twins| twins.len() > 1) {
            seen.push(same_name(&place, twins));
        }
        looked.append(&mut seen);
        Ok((Some(folder), looked))
    }

    /// The names to look at, sorted by their paths, and those that can have no path.
    fn names(&self, path: &SharePath, place: &Path, dir: &File) -> io::Result<Named> {
        let (mut names, mut unnamed, whole) = (Vec::new(), Vec::new(), self.only.covers(path));
        for entry in Dir::read_from(dir)? {
            let entry = entry?;
            let why = match entry.file_name().to_str() {
                Ok("." | "..") => continue,
                Ok(name) => match path.join(&canonical(name)) {
                    Ok(child) if whole || self.only.reveals(&child) => {
                        names.push((child, name.to_owned()));
                        continue;
                    }
                    Ok(_) => continue,
                    Err(_) => "its path is too long",
                },
                Err(_) => "its name is not valid UTF-8",
            };
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            let is_folder = || is_folder(dir, entry.file_name());
            if whole
                && !self
                    .excludes
                    .choose(&Path::new(path.as_str()).join(name), is_folder())
                    .leaves_out()
            {
                unnamed.push(Seen::Unshareable(Unshareable::new(place.join(name), why)));
            }
        }
        names.sort_unstable();
        Ok((names, unnamed))
    }

    fn look(&self, dir: &File, path: SharePath, name: &str, on_disk: String) -> io::Result<Seen> {
        if is_a_deleted_files_name(name) {
            return Ok(Seen::Nothing);
        }
        let status = Status::uncached_within(dir, name);
        let is_folder = status.as_ref().is_ok_and(|it| it.kind == FileType::Directory);
        match self.excludes.choose(Path::new(path.as_str()), is_folder) {
            Choice::Shared => {}
            Choice::Excluded => return Ok(Seen::Nothing),
            Choice::Disputed => {
                let what = "listed in `.countdownignore`, which no exception of --exclude undoes";
                return Ok(Seen::LeftOut(LeftOut { path, what }));
            }
            Choice::PassedOver => return Ok(Seen::PassedOver(path)),
            Choice::Withheld => return Ok(Seen::Withheld(path)),
        }
        let status = status?;
        // A file or a link with the name of a folder on the way is outside the scope.
        if !is_folder && !self.only.covers(&path) {
            let is_link = status.kind == FileType::Symlink;
            return Ok(if is_link { Seen::LinkOnTheWay(path) } else { Seen::Nothing });
        }
        let link = match status.kind {
            _ if name.starts_with(crate::KEPT_PREFIX) => Err("set aside by `countdown get`"),
            _ if is_a_working_name(name) => Err("a working file of `countdown get`"),
            FileType::RegularFile | FileType::Directory => Ok(None),
            FileType::Symlink => match rustix::fs::readlinkat(dir, name, Vec::new()) {
                Err(Errno::INVAL) => return Ok(Seen::Nothing),
                target => match target?.to_str() {
                    Ok(target) => Link::new(&path, target, status.modified).map(Some),
                    Err(_) => Err("a link to a name that is not valid UTF-8"),
                },
            },
            FileType::Fifo => Err("a named pipe"),
            FileType::Socket => Err("a socket"),
            FileType::BlockDevice | FileType::CharacterDevice => Err("a device"),
            FileType::Unknown => Err("a special file"),
        };
        // A shell completes the name of a link to a folder with a slash.
        let is_named_as_a_folder = || {
            let target = || rustix::fs::statat(dir, name, AtFlags::empty());
            self.excludes.choose(Path::new(path.as_str()), true).leaves_out()
                && target()
                    .is_ok_and(|it| FileType::from_raw_mode(it.st_mode) == FileType::Directory)
        };
        let link = match link {
            Ok(Some(_)) if is_named_as_a_folder() => {
                Err("a link that is excluded as a folder; its target needs a pattern of its own")
            }
            link => link,
        };
        let spelling = (on_disk != path.as_str()).then(|| on_disk.into());
        Ok(match link {
            Ok(link) => Seen::Item(Item { path, spelling, status, link, copy: None }),
            Err(what) => Seen::LeftOut(LeftOut { path, what }),
        })
    }
}

type Named = (Vec<(SharePath, String)>, Vec<Seen>);

/// A fault of the machine ends the scan. One of a single name does not.
fn failed(place: &Path, error: io::Error) -> Result<Seen, LibraryError> {
    if is_gone(&error) {
        Ok(Seen::Nothing)
    } else if blames_the_path(&error) {
        Ok(Seen::Unshareable(Unshareable::unreadable(place.into(), &error)))
    } else {
        Err(LibraryError::unreadable(place)(error))
    }
}

/// Takes out items that differ only in Unicode form.
fn same_name(folder: &Path, twins: &mut [Seen]) -> Seen {
    let (mut names, mut first) = (Vec::new(), None);
    for twin in twins {
        if let Seen::Item(item) = std::mem::replace(twin, Seen::Nothing) {
            names.push(format!("`{}`", item.spelled().escape_default()));
            first.get_or_insert(folder.join(item.spelled()));
        }
    }
    let why = format!("{} differ only in Unicode form", names.join(" and "));
    Seen::Unshareable(Unshareable::new(first.unwrap_or_default(), why))
}

/// A download's unfinished files, and what it has set aside for a moment.
fn is_a_working_name(name: &str) -> bool {
    let digits = name.strip_prefix(".countdown-").and_then(|rest| rest.get(..16));
    digits.is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

fn is_folder(dir: &File, name: &CStr) -> bool {
    Status::within(dir, name).is_ok_and(|status| status.kind == FileType::Directory)
}

/// Something in a shared folder that no share can hold, or that its excludes disagree on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeftOut {
    pub path: SharePath,
    /// Such as "a named pipe".
    pub what: &'static str,
}
