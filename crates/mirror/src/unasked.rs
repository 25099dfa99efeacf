//! The copy that a device keeps only because it has published. Nobody chose its home's disk for that, so
//! the copy must leave room there, and is never that of a whole show. All of this waits for the disk.

use countdown_content::Files;
use countdown_model::Refusal;

use crate::disk_limit::bytes_to_fetch;
use crate::holding::Holding;
use crate::local;

/// What stays free, or 1% of the disk if that is less.
const KEPT_FREE_BYTES: u64 = 1 << 30;

/// So little is copied without a thought, which lets two owners of a small share rely on each other.
const SMALL_BYTES: u64 = 64 << 20;

/// Takes out of `files`, which the store lacks of a version of so many `bytes`, those that it does not copy,
/// and then says why. Beyond a small copy it takes only other owners' changes to a folder that it has.
pub(crate) fn select(holding: &Holding, files: &mut Files, bytes: u64) -> Result<(), Refusal> {
    let to_fetch = |files: &Files| bytes_to_fetch(&holding.own.objects(), files);
    let wanted = to_fetch(files);
    if wanted <= SMALL_BYTES {
        return require_room(holding, files).inspect_err(|_| files.clear());
    }
    let count = files.len();
    files.retain(|(_, entry)| holding.mirrored.place_of(*entry).is_none());
    if to_fetch(files) > SMALL_BYTES.max(bytes / 2) || require_room(holding, files).is_err() {
        files.clear();
    }
    if files.len() == count {
        Ok(())
    } else {
        Err(uncopied(holding, wanted, "are more than it copies unasked"))
    }
}

/// Refuses if `files` would take more than [`room`].
pub(crate) fn require_room(holding: &Holding, files: &Files) -> Result<(), Refusal> {
    let Some(wanted) = too_many_bytes(holding, files)? else { return Ok(()) };
    Err(uncopied(holding, wanted, "would leave its home too little disk"))
}

fn uncopied(holding: &Holding, bytes: u64, why: &str) -> Refusal {
    let name = &holding.share.name;
    Refusal::LocalFault(format!(
        "nobody has appointed it, and {bytes} more bytes {why}; \
         `countdown mirror adopt {name} FOLDER` there counts a folder that stays, `mirror add` has it \
         copy them anyway, and `mirror remove` ends its copy"
    ))
}

/// The same for files that the mirror serves from the very folder that an owner shares.
pub(crate) fn require_room_apart(holding: &Holding, files: &Files) -> Result<(), Refusal> {
    let Some(wanted) = too_many_bytes(holding, files)? else { return Ok(()) };
    Err(Refusal::LocalFault(format!(
        "it has adopted the shared files themselves, and a copy of {wanted} bytes would leave its home \
         too little disk; keep the folder, or appoint another mirror"
    )))
}

/// What `files` would take, if that is more than [`room`].
fn too_many_bytes(Holding { own, .. }: &Holding, files: &Files) -> Result<Option<u64>, Refusal> {
    let place = own.store.ancestors().find(|it| it.exists()).unwrap_or(&own.store);
    let disk = rustix::fs::statvfs(place).map_err(|error| local(error.into()))?;
    let [free, size] = [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
    let wanted = bytes_to_fetch(&own.objects(), files);
    // Some network disks give no size.
    Ok((size > 0 && wanted > room(free, size)).then_some(wanted))
}

/// The most that one version may add to a disk.
fn room(free: u64, size: u64) -> u64 {
    free.saturating_sub(KEPT_FREE_BYTES.min(size / 100)).min(free / 2)
}
