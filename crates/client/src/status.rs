//! The group's latest word on a capability, shared by all the reads that are in trouble.

use std::sync::Arc;

use countdown_model::limits::WINDOW;
use countdown_model::query::{CapState, CapView};
use countdown_model::{CapId, Outcome, Refusal};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::cache::{Flight, launch};
use crate::peers::Pool;
use crate::queries;
use crate::timing::{MAX_REST, SECOND_OPINION};

/// Asks the group one question at a time, however many reads want the answer. A question outlasts
/// the reads that wait for it, so a slow group is asked less often.
pub(crate) struct StatusCache {
    cap: CapId,
    group: Group,
    state: Arc<Mutex<State>>,
    places: Arc<Semaphore>,
    pool: Arc<Pool>,
}

#[derive(Default)]
struct State {
    /// The latest question, and when it was asked.
    latest: Option<(Instant, Flight<CapView>)>,
    asking: bool,
    /// Until when the latest answer stands for a majority. A slow group's stands longer.
    stands_until: Option<Instant>,
    revoked: bool,
}

impl StatusCache {
    pub fn new(cap: CapId, group: Group, pool: Arc<Pool>) -> Self {
        let places = Arc::new(Semaphore::new(WINDOW as usize));
        Self { cap, group, state: Arc::default(), places, pool }
    }

    /// A recent status, if the group gives one within [`SECOND_OPINION`].
    pub async fn recent(&self, now: Instant) -> Result<CapView, Refusal> {
        let status = timeout(SECOND_OPINION, self.question(now)).await;
        status.unwrap_or_else(|_| Err(self.group.why_late()))
    }

    /// The latest question, or a new one if that is due. It is asked even if nobody awaits it.
    fn question(&self, now: Instant) -> Flight<CapView> {
        let mut state = self.state.lock();
        if let Some((asked_at, flight)) = &state.latest
            && (state.asking || now < *asked_at + SECOND_OPINION / 2)
        {
            return flight.clone();
        }
        let (cap, group, shared) = (self.cap, self.group.clone(), self.state.clone());
        let pool = Arc::downgrade(&self.pool);
        let flight = launch(async move {
            let status = queries::show(&group, cap).await;
            let mut state = shared.lock();
            state.asking = false;
            state.revoked |= says_revoked(&status);
            if !status.as_ref().is_err_and(|refusal| refusal.outcome() == Outcome::Unavailable) {
                let rest = group.rest_after(now.elapsed()).min(MAX_REST);
                state.stands_until = Some(Instant::now() + rest);
                pool.upgrade()
                    .inspect(|it| it.with(|scheduler, now| scheduler.on_grantors_seen(now)));
            }
            status
        });
        (state.latest, state.asking) = (Some((now, flight.clone())), true);
        flight
    }

    /// Whether the group has said so. It is not asked for this.
    pub fn is_revoked(&self) -> bool {
        self.state.lock().revoked
    }

    /// One of the places for reads that sit out a lasting cut. More than a window of them would
    /// only be a backlog when it heals.
    pub fn waiting_place(&self) -> Option<OwnedSemaphorePermit> {
        self.places.clone().try_acquire_owned().ok()
    }

    /// When the group last answered, which it does only with a majority. Asks again if that is due.
    pub fn majority_seen_at(&self, now: Instant) -> Option<Instant> {
        let stands_until = self.state.lock().stands_until;
        if stands_until <= Some(now) {
            drop(self.question(now));
        }
        stands_until.map(|until| until.min(now))
    }
}

/// The record of a revoked capability may have been collected already. A removed device is told
/// nothing else, and its removal revoked all that it held.
pub(crate) fn says_revoked(status: &Result<CapView, Refusal>) -> bool {
    matches!(
        status,
        Ok(CapView { state: CapState::Revoked, .. }) | Err(Refusal::Revoked | Refusal::Removed)
    )
}
