//! Finds what may have changed in a copy, at the cost of one `stat` for each file.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::iter::successors;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use countdown_content::{Places, map_on_all_cores};
use countdown_host::writers::is_in_memory;
use countdown_model::delivery::{Spelled, is_a_deleted_files_name};
use countdown_model::words::shown;
use countdown_model::{Refusal, SharePath};
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat, openat, statat};

use super::fetched::Fetched;
use super::index::{Row, Stamp, State};
use super::item::{Item, ItemKind};
use super::marks::{Key, keeps_modes};

#[derive(Default)]
pub struct Survey {
    /// What is new, and the files that may have changed. In the order of their paths.
    pub suspects: Vec<Item>,
    /// The files and links that the copy has had, and lacks. In order.
    pub missing: Vec<SharePath>,
    /// The same for folders, also those whose names a file has taken.
    pub missing_folders: BTreeSet<SharePath>,
    /// The missing files that a download was bringing when it was cut off. In order.
    pub unfinished: Vec<SharePath>,
}

/// What one folder holds.
#[derive(Default)]
struct Listing {
    /// Each with whether it is executable.
    items: Vec<(Item, bool)>,
    folders: Vec<(Spelled, PathBuf)>,
}

impl Fetched {
    /// Looks at all that is at or below `within`. It follows no link.
    pub fn survey(&self, within: &[Spelled]) -> Result<Survey, Refusal> {
        let index = self.indexed();
        let (mut survey, mut seen) = (Survey::default(), HashSet::new());
        let (items, folders) = items_at(&self.places, within)?;
        let cases = self.known_cases();
        for (mut item, is_executable) in items {
            item.path = self.in_known_case(item.path, &cases)?;
            let path = item.path.path();
            if !seen.insert(self.key(path)) {
                let why = format!("two names for `{path}` differ only in Unicode form; rename one");
                return Err(Refusal::BadInput(why));
            }
            if !self.is_as_it_was(&item, is_executable, index) {
                survey.suspects.push(item);
            }
        }
        let is_missing = |path: &SharePath| {
            within.iter().any(|it| path.is_within(it.path()))
                && !seen.contains(&self.key(path))
                && self.had_a_file_at(path)
                && !self.has_only_inherited(path)
        };
        for (path, row) in index.iter().filter(|it| is_missing(it.0)) {
            match row.state {
                State::Leaving | State::Folder => {}
                _ if self.is_in_doubt(path) => survey.unfinished.push(path.clone()),
                _ => survey.missing.push(path.clone()),
            }
        }
        survey.unfinished.sort_unstable();
        survey.missing.sort_unstable();
        let folders = HashSet::<_>::from_iter(folders.iter().map(|it| self.key(it)));
        let had = index.iter().filter(|(path, row)| {
            row.state == State::Folder && self.has_folder(path) && !self.is_unconfirmed(path)
        });
        let above = survey.missing.iter().flat_map(|it| successors(it.parent(), SharePath::parent));
        let mut lost = BTreeSet::from_iter(had.map(|it| it.0.clone()).chain(above));
        lost.retain(|path| {
            within.iter().any(|it| path.is_within(it.path())) && !folders.contains(&self.key(path))
        });
        survey.missing_folders = lost;
        survey.suspects.sort_unstable_by(|one, other| one.path.cmp(&other.path));
        Ok(survey)
    }

    /// On a disk that ignores case: how the share has each name that the copy knows.
    fn known_cases(&self) -> HashMap<Key, SharePath> {
        let rows = self.indexed().iter().filter(|_| self.ignores_case);
        let files = rows.filter(|(path, row)| row.state != State::Leaving && self.knows(path));
        let ways = files.flat_map(|it| successors(Some(it.0.clone()), SharePath::parent));
        BTreeSet::from_iter(ways).into_iter().map(|it| (self.key(&it), it)).collect()
    }

    /// Such a disk shows no rename that changes only a name's case. So what is in a folder keeps the share's
    /// name for that, or the share would get two that the disk cannot hold.
    fn in_known_case(
        &self,
        path: Spelled,
        cases: &HashMap<Key, SharePath>,
    ) -> Result<Spelled, Refusal> {
        if cases.is_empty()
            || self.indexed().get(path.path()).is_some_and(|it| it.state != State::Leaving)
        {
            return Ok(path);
        }
        path.text().split('/').try_fold(Spelled::default(), |above, name| {
            let own = above.join(name)?;
            match cases.get(&self.key(own.path())).filter(|it| it.name() != own.path().name()) {
                Some(known) => above.join(known.name()),
                None => Ok(own),
            }
        })
    }

    fn is_as_it_was(
        &self,
        item: &Item,
        is_executable: bool,
        index: &HashMap<SharePath, Row>,
    ) -> bool {
        let path = item.path.path();
        match item.kind {
            ItemKind::File(stamp) => index.get(path).is_some_and(|row| {
                stamp.is_some()
                    && row.state == State::File(stamp)
                    && self.has_surely(path, row.content, is_executable)
            }),
            ItemKind::EmptyFolder => path.is_root() || self.has_folder(path),
            ItemKind::Other => item.local.read_link().is_ok_and(|it| self.has_link(path, &it)),
        }
    }
}

type Found = (Vec<(Item, bool)>, Vec<SharePath>);

/// With the paths of all folders.
fn items_at(places: &Places, within: &[Spelled]) -> Result<Found, Refusal> {
    let mut start = Listing::default();
    for path in within {
        let path: Spelled = places.spelling(path.path()).parse()?;
        let local = places.top().join(path.text());
        match statat(CWD, &local, AtFlags::SYMLINK_NOFOLLOW).map_err(io::Error::from) {
            Ok(stat) => {
                let above = local.parent().and_then(|it| File::open(it).ok());
                start.add(path, local, &stat, above.as_ref().is_some_and(stamps_writes));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(unreadable(&local, error)),
        }
    }
    let Listing { mut items, mut folders } = start;
    let mut all = Vec::new();
    while !folders.is_empty() {
        all.extend(folders.iter().map(|it| it.0.path().clone()));
        for listing in map_on_all_cores(std::mem::take(&mut folders), list) {
            let listing = listing?;
            items.extend(listing.items);
            folders.extend(listing.folders);
        }
    }
    Ok((items, all))
}

fn list((path, local): (Spelled, PathBuf)) -> Result<Listing, Refusal> {
    let failed = |error: rustix::io::Errno| unreadable(&local, error.into());
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = File::from(openat(CWD, &local, flags, Mode::empty()).map_err(failed)?);
    let (mut listing, has_stamps) = (Listing::default(), stamps_writes(&folder));
    for entry in Dir::read_from(&folder).map_err(failed)? {
        let entry = entry.map_err(failed)?;
        let name = OsStr::from_bytes(entry.file_name().to_bytes());
        if name == "." || name == ".." || is_never_shared(name) {
            continue;
        }
        let local = local.join(name);
        let text = name.to_str().ok_or_else(|| {
            Refusal::BadInput(format!("the name `{}` is not valid UTF-8; rename it", shown(&local)))
        })?;
        match statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(stat) => listing.add(path.join(text)?, local, &stat, has_stamps),
            Err(rustix::io::Errno::NOENT) => {}
            Err(error) => return Err(unreadable(&local, error.into())),
        }
    }
    if listing.items.is_empty() && listing.folders.is_empty() {
        listing.items.push((Item { path, local, kind: ItemKind::EmptyFolder }, false));
    }
    Ok(listing)
}

impl Listing {
    fn add(&mut self, path: Spelled, local: PathBuf, stat: &Stat, has_stamps: bool) {
        let kind = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => return self.folders.push((path, local)),
            FileType::RegularFile => ItemKind::File(Stamp::of(stat).filter(|_| has_stamps)),
            _ => ItemKind::Other,
        };
        self.items.push((Item { path, local, kind }, stat.st_mode & 0o100 != 0));
    }
}

/// Whether every write to a file in `folder` changes its stamp. A disk that keeps no modes keeps no status
/// times either.
fn stamps_writes(folder: &File) -> bool {
    !is_in_memory(folder) && keeps_modes(folder).unwrap_or(false)
}

/// Countdown's own records and working files, and the names of deleted files that are still open.
pub fn is_never_shared(name: &OsStr) -> bool {
    name == ".countdown"
        || name.as_bytes().starts_with(b".countdown-")
        || is_a_deleted_files_name(name)
}

fn unreadable(local: &Path, error: io::Error) -> Refusal {
    Refusal::LocalFault(format!("cannot read `{}`: {error}", shown(local)))
}
