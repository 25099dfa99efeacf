//! Whether giving up a mirror's last whole version could make room for the newest.

use std::collections::{HashMap, HashSet};
use std::os::unix::fs::MetadataExt;

use countdown_content::{Library, Manifest};
use countdown_model::Refusal;
use countdown_model::mirror::Appointment;
use countdown_wire::Home;

use crate::allowance::{Allowance, on_disk};
use crate::local;
use crate::store::Store;

/// False if the files that the newest version lacks pass the disk or the owner's limit, even with all
/// gone that may go. It waits for the disk.
pub(crate) fn could_fit(
    home: &Home,
    library: &Library,
    appointment: &Appointment,
    newest: &Manifest,
) -> Result<bool, Refusal> {
    let Appointment { share, share_id, scope, .. } = appointment;
    let catalog = library.catalog(*share_id, newest.root()).ok();
    let Ok(store) = Store(home).share(share).canonicalize() else { return Ok(true) };
    // Only its record tells what it would take from such a folder.
    if catalog.is_none() && Store(home).adopted(share)?.is_some() {
        return Ok(true);
    }
    let mut lacking = HashMap::new();
    for (path, entry) in newest.entries(scope) {
        let Some(file) = entry.kind.file() else { continue };
        if catalog.as_ref().map(|it| it.place_of(&path)).transpose()?.flatten().is_none() {
            lacking
                .insert(file.content(), on_disk(file.size.saturating_sub(file.attributes.holes)));
        }
    }
    // Without a record it lacks everything, so the files that it would reuse count as room.
    let used = if catalog.is_some() { library.used_files(*share_id)? } else { HashSet::new() };
    let mut spare = HashMap::new();
    Store(home)
        .own_names(share)
        .walk(|path, found| {
            let bytes = spare.entry(found.ino()).or_insert(found.blocks() * 512);
            if used.contains(path) {
                *bytes = 0;
            }
            Ok(true)
        })
        .map_err(local)?;
    let wanted = lacking.into_values().fold(0, u64::saturating_add);
    let wanted = wanted.saturating_sub(spare.into_values().sum());
    let disk = rustix::fs::statvfs(&store).map_err(|error| local(error.into()))?;
    Ok(wanted <= disk.f_bavail.saturating_mul(disk.f_frsize)
        && Allowance::new(home, appointment).require(|| wanted).is_ok())
}
