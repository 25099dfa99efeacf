//! Divides a mirror's disk and work among the owners that it copies for.

use std::collections::{BTreeMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use countdown_model::consent::Sponsor;
use countdown_model::limits::OPEN_COPIES;
use countdown_model::mirror::Appointment;
use countdown_model::{DeviceId, Name, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::store::Store;
use crate::{blocking, local};

/// Shares that are worked on side by side, beyond one for each owner. Each holds a capability, and
/// some hundred descriptors.
const SHARED_TURNS: usize = OPEN_COPIES / 4;
/// A file takes whole blocks, so many tiny ones are not free.
const BLOCK_BYTES: u64 = 4 << 10;
/// Whom each share was last fetched for. It outlasts the appointment, as the copy does.
const SPONSORS_FILE: &str = "sponsors.json";

/// Held while that file is changed.
static RECORDING: Mutex<()> = Mutex::new(());

#[derive(Default, Serialize, Deserialize)]
struct Record {
    sponsors: BTreeMap<Name, DeviceId>,
}

/// Each owner has one turn of its own, so that no other's stuck copies can hold it up.
#[derive(Clone)]
pub struct Turns {
    shared: Arc<Semaphore>,
    own: Arc<Mutex<BTreeMap<DeviceId, Arc<Semaphore>>>>,
}

impl Turns {
    pub fn new() -> Self {
        Self { shared: Arc::new(Semaphore::new(SHARED_TURNS)), own: Arc::default() }
    }

    /// An owner with a limit has only its own turn, so that two copies never count on the same room.
    pub async fn take(&self, sponsor: &Sponsor) -> Option<OwnedSemaphorePermit> {
        let one = || Arc::new(Semaphore::new(1));
        let own = self.own.lock().entry(sponsor.key).or_insert_with(one).clone();
        tokio::select! {
            biased;
            turn = own.acquire_owned() => turn.ok(),
            turn = self.shared.clone().acquire_owned(), if sponsor.bytes.is_none() => turn.ok(),
        }
    }
}

/// Refuses to fetch files of these sizes if that would take the appointment's owner past its limit.
pub async fn require_room(
    home: &Home,
    appointment: &Appointment,
    sizes: impl Iterator<Item = u64>,
) -> Result<(), Refusal> {
    let blocks = sizes.map(|size| size.div_ceil(BLOCK_BYTES).max(1));
    let wanted = blocks.fold(0, u64::saturating_add).saturating_mul(BLOCK_BYTES);
    let Appointment { share, peer, sponsor: Sponsor { name, key, bytes }, .. } =
        appointment.clone();
    let home = home.clone();
    blocking(move || {
        let shares = record(&home, share, key).map_err(local)?;
        let Some(limit) = bytes else { return Ok(()) };
        let folders = shares.iter().map(|share| Store(&home).share(share));
        let used = bytes_in(folders.collect()).map_err(local)?;
        if used.saturating_add(wanted) <= limit {
            return Ok(());
        }
        Err(Refusal::LocalFault(format!(
            "`{peer}` allows `{name}` {limit} bytes, {used} are used and this needs {wanted} more; \
             prune, or ask for a higher `countdown mirror allow {name} --bytes`"
        )))
    })
    .await
}

/// Notes whom `share` is fetched for, and returns all that were fetched for that owner.
fn record(home: &Home, share: Name, sponsor: DeviceId) -> io::Result<Vec<Name>> {
    let _alone = RECORDING.lock();
    let mut record: Record = home.load(SPONSORS_FILE)?.unwrap_or_default();
    if record.sponsors.insert(share, sponsor) != Some(sponsor) {
        home.save(SPONSORS_FILE, &record)?;
    }
    Ok(record
        .sponsors
        .into_iter()
        .filter(|(_, key)| *key == sponsor)
        .map(|(share, _)| share)
        .collect())
}

/// The disk that the files under `folders` take. A file with several names counts once.
fn bytes_in(mut folders: Vec<PathBuf>) -> io::Result<u64> {
    let (mut seen, mut bytes) = (HashSet::new(), 0);
    while let Some(folder) = folders.pop() {
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            let found = entry.metadata()?;
            if found.is_dir() {
                folders.push(entry.path());
            } else if found.nlink() == 1 || seen.insert(found.ino()) {
                bytes += found.blocks() * 512;
            }
        }
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn sponsor(number: u8, bytes: Option<u64>) -> Sponsor {
        Sponsor { name: "owner".parse().unwrap(), key: DeviceId([number; 32]), bytes }
    }

    #[test]
    fn an_owner_whose_copies_are_stuck_takes_no_other_owners_turn() {
        let turns = Turns::new();
        let take = |number, bytes| turns.take(&sponsor(number, bytes)).now_or_never().flatten();
        let limited = take(1, Some(1));
        assert!(limited.is_some() && take(1, Some(1)).is_none());
        let stuck = Vec::from_iter(std::iter::from_fn(|| take(2, None)));
        assert_eq!(stuck.len(), SHARED_TURNS + 1);
        assert!(take(3, None).is_some());
    }
}
