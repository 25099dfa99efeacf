//! The files that releases 0.6 and 0.7 kept in an area.
//!
//! ```text
//! staged/CAP/KEY            a file that had no name yet
//! replaced/[private/]NAME   what a delivery replaced
//! disks/KEY                 a link to the area of a disk that is mounted inside the folder
//! ```

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_model::delivery::Content;
use countdown_model::{CapId, GroupId, SharePath};

use crate::area::Area;
use crate::hidden::key_of;

/// The folder in `replaced` that only the receiver's user may enter.
const PRIVATE: &str = "private";

/// The folders called `name` in `area`, and in those of the disks that are mounted now.
pub fn on_each_disk(area: &Area, name: &str) -> Vec<PathBuf> {
    let links = fs::read_dir(area.dir.join("disks")).into_iter().flatten().flatten();
    let areas = links.map(|link| link.path()).chain([area.dir.clone()]);
    areas.map(|area| area.join(name)).filter(|folder| folder.is_dir()).collect()
}

/// The folders of the capabilities that have staged files.
pub fn stagings(area: &Area) -> Vec<(CapId, PathBuf)> {
    let folders =
        on_each_disk(area, "staged").into_iter().flat_map(fs::read_dir).flatten().flatten();
    folders.filter_map(|it| Some((it.file_name().to_str()?.parse().ok()?, it.path()))).collect()
}

/// Where among the `stagings` a file may be.
pub fn staged_at(
    stagings: &[(CapId, PathBuf)],
    (cap, path, content): (CapId, &SharePath, Content),
) -> impl Iterator<Item = PathBuf> {
    stagings.iter().filter(move |it| it.0 == cap).map(move |it| it.1.join(key_of(path, content)))
}

/// A new place in the folder `replaced`, for a file from `path`.
pub fn place_to_keep(replaced: &Path, path: &SharePath, group: GroupId) -> io::Result<PathBuf> {
    countdown_host::files::private_folder(&replaced.join(PRIVATE))?;
    let flat = path.as_str().replace('/', "%");
    let end = &flat[flat.ceil_char_boundary(flat.len().saturating_sub(170))..];
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    Ok(replaced.join(format!("{PRIVATE}/{seconds}-{:016x}.{group}-{end}", rand::random::<u64>())))
}

/// The files that deliveries in `group` have replaced. A rehearsal's group has the same area as the real
/// one. So a group that `is_restored` leaves those of release 0.6, which name no group.
pub fn all_replaced(area: &Area, group: GroupId, is_restored: bool) -> Vec<PathBuf> {
    let folders = [&format!("replaced/{PRIVATE}"), "replaced"].map(|it| on_each_disk(area, it));
    let group_in = |name: &str| name.split('-').nth(1)?.split_once('.')?.1.parse::<GroupId>().ok();
    let is_own = |name: &str| group_in(name).map_or(!is_restored, |it| it == group);
    let all = folders.concat().into_iter().flat_map(fs::read_dir).flatten().flatten();
    all.filter(|it| is_own(&it.file_name().to_string_lossy())).map(|it| it.path()).collect()
}

/// Where a file lay on its way to or from `kept`, on a disk that cannot exchange two names.
pub fn aside_of(kept: impl AsRef<Path>) -> PathBuf {
    let mut name = kept.as_ref().as_os_str().to_owned();
    name.push(".aside");
    name.into()
}
