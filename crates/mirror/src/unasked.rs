//! The copy that a device keeps only because it has published. Nobody chose its home's disk for that, so
//! the copy must leave room there. All of this waits for the disk.

use std::collections::BTreeMap;

use countdown_content::{Files, Survey};
use countdown_model::Refusal;
use countdown_model::mirror::Appointment;

use crate::allowance::bytes_to_fetch;
use crate::holding::{Holding, LocalShare};
use crate::local;
use crate::store::{Store, is_a_mirrors_own};

/// What stays free, or 1% of the disk if that is less.
const KEPT_FREE_BYTES: u64 = 1 << 30;

/// If the `lacking` files do not fit, takes the folders from which this device has published some of them
/// as stopgaps. Returns those that it then still lacks.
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
    folders.extend(Store(home).stopgaps(name)?);
    Store(home).set_stopgaps(name, folders)?;
    lacking.retain(|it| holding.mirrored.folder_of(it.1).is_none_or(|it| !bytes.contains_key(&it)));
    Ok(lacking)
}

/// Has the stopgaps count no longer if the newest version fits without them, or an owner has asked for
/// the copy. Says whether it did.
pub(crate) fn end_stopgaps(holding: &Holding, appointment: &Appointment) -> Result<bool, Refusal> {
    let LocalShare { home, library, name, id } = holding.share;
    let stopgaps = Store(home).stopgaps(name)?;
    if stopgaps.is_empty() {
        return Ok(false);
    }
    if !appointment.is_deliberate {
        let mut adopted = Store(home).all_adopted(Some(name))?;
        adopted.retain(|it| !stopgaps.contains(it));
        let (without, survey) = (library.mirrored(name, *id, adopted)?, &mut Survey::default());
        let lacking =
            without.lacking(appointment.newest.root, &appointment.scope, survey, holding.gain)?;
        if lacking.is_none_or(|it| require_room(holding, &it).is_err()) {
            return Ok(false);
        }
    }
    Store(home).set_stopgaps(name, Vec::new()).map(|()| true)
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
    free.saturating_sub(KEPT_FREE_BYTES.min(size / 100)).min(free / 2)
}
