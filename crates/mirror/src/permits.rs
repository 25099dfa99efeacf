//! What owners tell a mirror directly that bears on a deletion: a leave, or a version to come. Also
//! what it tells them of a deletion that it has put off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::limits::PAGE_ROWS;
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::Leave;
use countdown_model::{Hash, ShareId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A mirror that comes to a deletion later than this after the owner's check makes its own.
const PERMIT_LIFE: Duration = Duration::from_secs(60);

/// What owners have just found or offered, by share. Never stored, so a restart checks again.
#[derive(Clone, Default)]
pub(crate) struct Permits {
    leaves: Arc<Mutex<BTreeMap<ShareId, Permit>>>,
    /// The last version that was offered, with the number of the one that it was to follow.
    offers: Arc<Mutex<BTreeMap<ShareId, (u64, Hash)>>>,
    /// The granted versions whose manifests the last deletion could not get.
    missing_manifests: Arc<Mutex<BTreeMap<ShareId, Vec<Hash>>>>,
    /// The last request to prune that was carried out by a copy that has failed, of which the ledger never hears.
    pruned: Arc<Mutex<BTreeMap<ShareId, u64>>>,
}

struct Permit {
    asked: u64,
    leave: Leave,
    given: Instant,
}

impl Permits {
    pub fn note(&self, share: ShareId, asked: u64, leave: Leave) {
        self.leaves.lock().insert(share, Permit { asked, leave, given: Instant::now() });
    }

    pub fn note_offer(&self, to: &Appointment, root: Hash) {
        self.offers.lock().insert(to.share_id, (to.target.version_number, root));
    }

    /// The version that was offered to follow the one with this number, or a later one.
    pub fn offered(&self, share: ShareId, version_number: u64) -> Option<Hash> {
        let (follows, root) = *self.offers.lock().get(&share)?;
        (follows >= version_number).then_some(root)
    }

    pub fn note_missing_manifests(&self, share: ShareId, roots: &[Hash]) {
        self.missing_manifests
            .lock()
            .insert(share, roots.iter().take(PAGE_ROWS).copied().collect());
    }

    pub fn missing_manifests(&self, share: ShareId) -> Vec<Hash> {
        self.missing_manifests.lock().get(&share).cloned().unwrap_or_default()
    }

    pub fn note_pruned(&self, to: &Appointment) {
        self.pruned.lock().insert(to.share_id, to.asked);
    }

    pub fn has_pruned(&self, share: ShareId, asked: u64) -> bool {
        self.pruned.lock().get(&share) >= Some(&asked)
    }

    /// The leave that came with the request.
    pub fn given(&self, to: &Appointment) -> Leave {
        let permits = self.leaves.lock();
        let is_good = |it: &&Permit| it.asked == to.asked && it.given.elapsed() < PERMIT_LIFE;
        permits.get(&to.share_id).filter(is_good).map_or(Leave::None, |it| it.leave)
    }
}
