//! Tells a store whose disk is away from one that is empty.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use countdown_wire::Home;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};
use serde::{Deserialize, Serialize};

const FILE: &str = "disks.json";

/// Where disks have been mounted on the way from the home to its stores.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Disks {
    mount_points: BTreeSet<PathBuf>,
}

/// Refuses while `store`, a folder of `top`, is behind a link that leads nowhere, or behind an empty
/// folder on which a disk was mounted. Remembers the disks that are mounted now.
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
    if disks != known {
        // A full disk gets it later.
        home.save(FILE, &disks).ok();
    }
    Ok(())
}

/// Linux says so from 5.8 on.
fn is_mount_point(folder: &Path) -> bool {
    rustix::fs::statx(CWD, folder, AtFlags::empty(), StatxFlags::TYPE)
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}
