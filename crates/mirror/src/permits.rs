//! The leave that comes to a mirror with a request to delete.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::ShareId;
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::Leave;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A mirror that comes to a deletion later than this after the owner's check makes its own.
const PERMIT_LIFE: Duration = Duration::from_secs(60);

/// What owners have just found, by share. Never stored, so a restart checks again.
#[derive(Clone, Default)]
pub(crate) struct Permits(Arc<Mutex<BTreeMap<ShareId, Permit>>>);

struct Permit {
    asked: u64,
    leave: Leave,
    given: Instant,
}

impl Permits {
    pub fn note(&self, share: ShareId, asked: u64, leave: Leave) {
        self.0.lock().insert(share, Permit { asked, leave, given: Instant::now() });
    }

    /// The leave that came with the request.
    pub fn given(&self, to: &Appointment) -> Leave {
        let permits = self.0.lock();
        let is_good = |it: &&Permit| it.asked == to.asked && it.given.elapsed() < PERMIT_LIFE;
        permits.get(&to.share_id).filter(is_good).map_or(Leave::None, |it| it.leave)
    }
}
