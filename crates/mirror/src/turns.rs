//! Divides a mirror's work among the devices that ask for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use countdown_host::blocking::{Place, Places};
use countdown_model::consent::Sponsor;
use countdown_model::limits::OPEN_COPIES;
use countdown_model::{DeviceId, ShareId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Shares that are worked on side by side, beyond one for each owner. Each holds a capability, and
/// some hundred descriptors.
const SHARED_TURNS: usize = OPEN_COPIES / 4;

/// Each owner has one turn of its own, so that no other's stuck work can hold it up.
#[derive(Clone)]
pub struct Turns {
    devices: Arc<Places<DeviceId>>,
    checks: Arc<Semaphore>,
    starts: Arc<Semaphore>,
}

impl Turns {
    pub fn new() -> Self {
        let devices = Arc::new(Places::new(1, SHARED_TURNS));
        let places = || Arc::new(Semaphore::new(SHARED_TURNS));
        Self { devices, checks: places(), starts: places() }
    }

    /// For a look at a copy that should be whole, before it asks for a turn. So at a start only a few
    /// of those are ahead of a new version.
    pub async fn queue_check(&self) -> Option<OwnedSemaphorePermit> {
        self.checks.clone().acquire_owned().await.ok()
    }

    /// For a copy that was behind at the start, or has failed. Thousands of owners may have one, and all
    /// their questions to the grantors would be ahead of a new version's.
    pub async fn queue_start(&self) -> Option<OwnedSemaphorePermit> {
        self.starts.clone().acquire_owned().await.ok()
    }

    /// An owner with a limit has only its own turn, so that two copies never count on the same room.
    pub async fn take(&self, sponsor: &Sponsor) -> Place {
        match sponsor.bytes {
            None => self.devices.take(sponsor.key).await,
            Some(_) => self.devices.take_own(sponsor.key).await,
        }
    }
}

/// For devices' requests. Each has one turn of its own for each share, whose store may hang.
pub type RequestTurns = Places<(DeviceId, ShareId)>;

pub fn for_requests() -> RequestTurns {
    Places::new(1, SHARED_TURNS)
}

/// Lets one attempt at a time work on each share's copy.
#[derive(Clone, Default)]
pub struct CopyTurns(Arc<Mutex<BTreeMap<ShareId, Arc<CopyTurn>>>>);

#[derive(Default)]
pub struct CopyTurn {
    held: tokio::sync::Mutex<()>,
    /// By the attempt that has the turn.
    pub bytes_done: Arc<AtomicU64>,
}

impl CopyTurns {
    pub fn of(&self, share: ShareId) -> Arc<CopyTurn> {
        self.0.lock().entry(share).or_default().clone()
    }
}

impl CopyTurn {
    pub async fn take(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let held = self.held.lock().await;
        self.bytes_done.store(0, Ordering::Relaxed);
        held
    }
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
        let take = |number, bytes| turns.take(&sponsor(number, bytes)).now_or_never();
        let limited = take(1, Some(1));
        assert!(limited.is_some() && take(1, Some(1)).is_none());
        let stuck = Vec::from_iter(std::iter::from_fn(|| take(2, None)));
        assert_eq!(stuck.len(), SHARED_TURNS + 1);
        assert!(take(3, None).is_some());
    }
}
