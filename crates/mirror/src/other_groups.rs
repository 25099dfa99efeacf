//! Names what other groups have stored on this device. See [`crate::groups`].

use std::path::{Path, PathBuf};

use countdown_model::{Name, Refusal};
use countdown_wire::Home;

use crate::ShareRecords;
use crate::groups::unused_stores;
use crate::own_names::OwnNames;
use crate::store::Store;

/// What other groups have stored of `share` on this device, and no command of this group deletes. That
/// includes a store from before a restore that this group has never used. It waits for the disk.
pub fn other_groups_folders(home: &Home, share: &Name) -> Vec<PathBuf> {
    let mut stores = unused_stores(home, share);
    let in_use = Store(home).own_names(share);
    if in_use.is_another_groups() || ShareRecords::new(home).is_left_over(share) {
        stores.insert(0, in_use);
    }
    stores.iter().filter(|it| !it.is_another_devices()).flat_map(OwnNames::to_delete).collect()
}

/// An `unshare` is not done while there are any.
pub(crate) fn require_no_other(home: &Home, share: &Name) -> Result<(), Refusal> {
    let folders = other_groups_folders(home, share);
    let folders = Vec::from_iter(folders.iter().map(|it| in_stores(home, it)));
    if folders.is_empty() {
        Ok(())
    } else {
        Err(Refusal::Unavailable(describe_other_groups(&folders)))
    }
}

/// Says what to do about such `folders`, which are in a device's `HOME/mirrors`.
pub fn describe_other_groups(folders: &[String]) -> String {
    let folders = folders.iter().map(|it| format!("`mirrors/{}`", countdown_model::escape(it)));
    format!(
        "another group's copy stays in its home; if that group is gone for good, delete {}",
        Vec::from_iter(folders).join(" and ")
    )
}

/// How `folder` is named in `HOME/mirrors`.
pub fn in_stores(home: &Home, folder: &Path) -> String {
    folder.strip_prefix(Store(home).top()).unwrap_or(folder).to_string_lossy().into()
}
