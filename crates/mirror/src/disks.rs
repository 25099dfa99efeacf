//! Tells a store whose disk is away from one that is empty.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use countdown_model::Name;
use countdown_wire::Home;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};
use serde::{Deserialize, Serialize};

use crate::twice::TITLES;

const FILE: &str = "disks.json";

/// Where disks have been mounted on the way from the home to its stores.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Disks {
    mount_points: BTreeSet<PathBuf>,
    /// The shares that had stores when their folder was last in reach. `None` if it never was.
    #[serde(default)]
    stores: Option<BTreeSet<Name>>,
}

/// Refuses while `store`, a folder of `top`, is behind a link that leads nowhere, or behind an empty
/// folder on which a disk was mounted, or is another share's. Remembers the disks that are mounted now.
pub(crate) fn require_present(home: &Home, top: &Path, store: &Path) -> io::Result<()> {
    if let Some(link) = [top, store].into_iter().find(|it| it.is_symlink() && !it.exists()) {
        return Err(io::Error::other(format!("`{}` leads nowhere", link.display())));
    }
    let own = home.path().canonicalize()?;
    let places = Vec::from_iter([top, store].into_iter().flat_map(Path::canonicalize));
    let way = places.iter().flat_map(|it| it.ancestors()).filter(|it| !own.starts_with(it));
    let known: Disks = home.load(FILE).ok().flatten().unwrap_or_default();
    let mut disks = known.clone();
    if places.is_empty() {
        disks.mount_points.remove(&own.join(top.file_name().unwrap_or_default()));
    }
    for folder in way {
        if is_mount_point(folder) {
            disks.mount_points.insert(folder.to_owned());
        } else if disks.mount_points.remove(folder) && folder.read_dir()?.next().is_none() {
            return Err(io::Error::other(format!(
                "the disk on `{}` is not mounted; mount it, or remove that folder if the disk is \
                 gone for good",
                folder.display()
            )));
        }
    }
    let share = store.file_name().and_then(name_of);
    let is_listed = |all: &BTreeSet<Name>| share.as_ref().is_some_and(|it| all.contains(it));
    let was_there = store.exists();
    if disks.stores.as_ref().map(is_listed) != Some(was_there)
        && let Ok(entries) = top.read_dir()
    {
        let names = entries.map(|it| Ok(name_of(&it?.file_name())));
        disks.stores = names.filter_map(io::Result::transpose).collect::<Result<_, _>>().ok();
    }
    if disks != known {
        // A full disk gets it later.
        home.save(FILE, &disks).ok();
    }
    if was_there
        && disks.stores.as_ref().is_some_and(|all| !is_listed(all))
        && let Some(other) = share.as_ref().and_then(|it| namesake(home, it))
    {
        return Err(io::Error::other(format!(
            "`{}` may be the store of `{other}`, whose name differs only in case, and that disk \
             ignores case; mirror one of the two elsewhere",
            store.display()
        )));
    }
    Ok(())
}

/// Whether the share had no store when [`require_present`] last succeeded.
pub(crate) fn has_no_store(home: &Home, share: &Name) -> bool {
    let known: Option<Disks> = home.load(FILE).ok().flatten();
    known.and_then(|it| it.stores).is_some_and(|all| !all.iter().any(|it| are_alike(it, share)))
}

/// Another share of this home that a disk which ignores case would take for `share`.
fn namesake(home: &Home, share: &Name) -> Option<Name> {
    let records = home.path().join(TITLES).read_dir().ok()?.flatten();
    let mut names = records.filter_map(|it| name_of(it.path().file_stem()?));
    names.find(|it| it != share && are_alike(it, share))
}

fn are_alike(one: &Name, other: &Name) -> bool {
    one.as_str().to_lowercase() == other.as_str().to_lowercase()
}

fn name_of(folder: &OsStr) -> Option<Name> {
    folder.to_str()?.parse().ok()
}

/// Linux says so from 5.8 on.
pub(crate) fn is_mount_point(folder: &Path) -> bool {
    rustix::fs::statx(CWD, folder, AtFlags::empty(), StatxFlags::TYPE)
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// The folder need not exist.
pub(crate) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    match folder.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect(),
    }
}
