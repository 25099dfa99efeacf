//! Answers the queries that read every record from a copy of the ledger, which holds nobody up.

use std::sync::Arc;
use std::time::Instant;

use countdown_ledger::Admission;
use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};
use parking_lot::RwLock;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::state::State;

/// While a copy lives, each page that the ledger changes is copied once. So ordinary members may keep
/// one alive for only a quarter of the time.
const REST_AFTER_MEMBERS: u32 = 3;

/// One query runs at a time in each lane, so no member's loop delays an administrator.
#[derive(Default)]
pub struct Surveys {
    /// Each holds the time at which its rest ends.
    admins: Arc<Mutex<Option<Instant>>>,
    members: Arc<Mutex<Option<Instant>>>,
}

impl Surveys {
    /// Answers from what this replica has applied when the query's turn comes.
    pub async fn ask(
        &self,
        state: &RwLock<State>,
        by: DeviceId,
        query: Query,
    ) -> Result<Answer, Refusal> {
        let is_admin = state.read().ledger.admission(by) == Admission::Admin;
        let (lane, rest) =
            if is_admin { (&self.admins, 0) } else { (&self.members, REST_AFTER_MEMBERS) };
        let mut rested_at = lane.clone().lock_owned().await;
        if let Some(left) = rested_at.and_then(|at| at.checked_duration_since(Instant::now())) {
            sleep(left).await;
        }
        let began = Instant::now();
        let ledger = state.read().ledger.clone();
        // The lane stays taken until the work ends, even if the caller gives up.
        let answer = spawn_blocking(move || {
            let answer = ledger.query(by, &query);
            drop(ledger);
            *rested_at = Some(Instant::now() + began.elapsed() * rest);
            answer
        });
        answer.await.unwrap_or(Err(Refusal::NoMajority))
    }
}
