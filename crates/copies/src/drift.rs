//! Finds the names in a copy that no longer look as they were written.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_content::{Entry, FileEntry, Kind, Modified, map_on_all_cores};
use countdown_model::{Scope, SharePath};
use parking_lot::Mutex;
use rustix::fs::{CWD, FileType, Mode, OFlags, openat, readlinkat};

use super::attributes::is_rounded;
use super::destination::{StatusTime, status_time};
use super::working::{is_folder, look, open_in};

/// By folder and name, the status time at which each file was last known to have its bytes.
pub(super) type Checked = HashMap<SharePath, Mutex<HashMap<String, StatusTime>>>;

/// The paths of `scope` that `folders` list, and that are missing below `top` or have another
/// kind, size, time or content. It costs one `stat` for each name, and reads only the files whose
/// status time has moved since they were `checked`.
pub(super) fn drifted(
    top: &Path,
    scope: &Scope,
    folders: &HashMap<SharePath, Arc<[Entry]>>,
    checked: &Checked,
) -> Vec<SharePath> {
    let (mut drifted, mut level) = (Vec::new(), vec![(SharePath::root(), top.to_owned())]);
    while !level.is_empty() {
        let check = |(path, place): (SharePath, PathBuf)| {
            let entries = folders.get(&path).map_or(&[][..], |entries| entries);
            let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
            let folder = openat(CWD, &place, flags, Mode::empty()).ok();
            let child = |entry: &Entry| {
                let is_wanted = if entry.kind.is_folder() { Scope::reveals } else { Scope::covers };
                path.join(&entry.name).ok().filter(|child| is_wanted(scope, child))
            };
            let times = checked.get(&path);
            let differs =
                |it: &&Entry| !folder.as_ref().is_some_and(|at| is_as_written(at, it, times));
            let below = entries.iter().filter(|entry| entry.kind.is_folder());
            let below = below.filter_map(|it| Some((child(it)?, place.join(it.spelled()))));
            let differing = map_on_all_cores(entries, |it| differs(&it).then(|| child(it))?);
            (differing, below.collect::<Vec<_>>())
        };
        let (found, below): (Vec<_>, Vec<_>) = map_on_all_cores(level, check).into_iter().unzip();
        drifted.extend(found.into_iter().flatten().flatten());
        level = below.into_iter().flatten().collect();
    }
    drifted
}

fn is_as_written(
    folder: &OwnedFd,
    entry: &Entry,
    times: Option<&Mutex<HashMap<String, StatusTime>>>,
) -> bool {
    let found = || look(folder, entry.spelled().as_ref()).ok().flatten();
    match &entry.kind {
        Kind::Folder(_) => found().as_ref().is_some_and(is_folder),
        Kind::Link(link) => readlinkat(folder, entry.spelled(), Vec::new())
            .is_ok_and(|target| target.as_bytes() == link.target().as_bytes()),
        Kind::File(file) => found().is_some_and(|found| {
            let time = Modified::new(found.st_mtime, found.st_mtime_nsec as u32);
            let is_unedited = || {
                let now = status_time(&found);
                let Some(times) = times else { return true };
                if times.lock().get(&entry.name).is_none_or(|then| *then == now) {
                    return true;
                }
                let read = open_in(folder, entry.spelled(), OFlags::RDONLY)
                    .and_then(|it| FileEntry::of_file(&it, file.size));
                let is_same = read.is_ok_and(|read| read.hash == file.hash);
                times.lock().extend(is_same.then(|| (entry.name.clone(), now)));
                is_same
            };
            FileType::from_raw_mode(found.st_mode) == FileType::RegularFile
                && found.st_size as u64 == file.size
                && file.attributes.modified.is_none_or(|own| is_rounded(time, own))
                && is_unedited()
        }),
    }
}
