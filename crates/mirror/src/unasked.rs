//! The copy that a device keeps only because it has published. Nobody chose its home's disk for that, so
//! the copy must leave room there. All of this waits for the disk.

use std::collections::BTreeMap;

use countdown_content::Files;
use countdown_model::Refusal;

use crate::allowance::bytes_to_fetch;
use crate::holding::{Holding, LocalShare};
use crate::local;
use crate::store::{Store, is_a_mirrors_own};

/// What stays free, or a quarter of a disk that is smaller than four times this.
const KEPT_FREE_BYTES: u64 = 1 << 30;

/// If the `lacking` files do not fit, adopts the folders from which this device has published some of
/// them. Returns those that it then still lacks.
pub(crate) fn adopt_if_short_of_room(
    holding: &Holding,
    mut lacking: Files,
) -> Result<Files, Refusal> {
    if require_room(holding, &lacking).is_ok() {
        return Ok(lacking);
    }
    let (LocalShare { home, name, .. }, mut bytes) = (holding.share, BTreeMap::<_, u64>::new());
    for (_, entry) in &lacking {
        if let Some(folder) = holding.mirrored.folder_of(*entry) {
            *bytes.entry(folder).or_default() += entry.size;
        }
    }
    bytes.retain(|folder, _| !is_a_mirrors_own(home, folder));
    if bytes.is_empty() {
        return Ok(lacking);
    }
    let mut folders = Vec::from_iter(bytes.keys().map(|it| it.to_path_buf()));
    folders.sort_by_key(|it| bytes[it.as_path()]);
    tracing::info!(share = %name, ?folders, "has no room for a copy, and serves its own folders in place");
    // New files are sought only in the last, so that is the user's own choice, or else the largest.
    for folder in folders.into_iter().chain(Store(home).adopted(name)?) {
        Store(home).set_adopted(name, Some(folder))?;
    }
    lacking.retain(|it| holding.mirrored.folder_of(it.1).is_none_or(|it| !bytes.contains_key(&it)));
    Ok(lacking)
}

/// Refuses if `files` would take more than [`room`].
pub(crate) fn require_room(holding: &Holding, files: &Files) -> Result<(), Refusal> {
    let Holding { own, share: LocalShare { name, .. }, .. } = holding;
    let place = own.store.ancestors().find(|it| it.exists()).unwrap_or(&own.store);
    let disk = rustix::fs::statvfs(place).map_err(|error| local(error.into()))?;
    let [free, size] = [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
    let wanted = bytes_to_fetch(&own.objects(), files);
    // Some network disks give no size.
    if size == 0 || wanted <= room(free, size) {
        return Ok(());
    }
    Err(Refusal::LocalFault(format!(
        "nobody has appointed it, and {wanted} more bytes would leave its home too little disk; \
         `countdown mirror add {name}` has it copy them anyway, and `mirror remove` ends its copy"
    )))
}

/// The most that one version may add to a disk.
fn room(free: u64, size: u64) -> u64 {
    free.saturating_sub(KEPT_FREE_BYTES.min(size / 4)).min(free / 2)
}
