//! What all of a run's connections have in common.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use countdown_budget::{Leaf, Taken, Unit};
use countdown_content::Source;
use countdown_model::Refusal;
use countdown_wire::{Connection, Group};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use crate::findings::Findings;
use crate::named_versions::NamedVersions;
use crate::occupants::Occupants;
use crate::refusals::Refusals;
use crate::removals::Removals;
use crate::shared_budget::SharedBudget;
use crate::spare_room::SpareRoom;
use crate::strangers::Strangers;
use crate::writers::Receive;
use crate::{disk, parting, routes, served, writers};

/// A connection that began with a request for [upkeep](countdown_model::upkeep). Anyone may send one.
pub struct Caller {
    pub connection: Connection,
    pub share: countdown_model::Name,
    pub request: countdown_model::upkeep::Upkeep,
}

pub struct Shared {
    pub group: Group,
    pub budget: SharedBudget,
    pub source: Arc<dyn Source>,
    pub disk_threads: disk::Threads,
    pub crowd: Mutex<countdown_scheduler::Crowd>,
    pub nudge: Notify,
    pub sessions: parting::Sessions,
    pub callers: mpsc::Sender<Caller>,
    pub receive: OnceLock<Receive>,
    pub removals: Removals,
    pub strangers: Strangers,
    pub occupants: Occupants,
    pub refusals: Refusals,
    pub spare_room: SpareRoom,
    pub versions: NamedVersions,
    pub errands: routes::Errands,
    pub findings: Findings,
    pub served: served::ServedCount,
    pub bytes_sent: AtomicU64,
    pub bytes_relayed: AtomicU64,
    pub refused: AtomicU64,
    pub connections: AtomicU64,
}

#[countdown_wire::async_trait]
impl writers::Units for Shared {
    async fn take(&self, leaf: Leaf) -> Taken {
        self.budget.take(leaf).await.map_err(|refusal| {
            self.refused.fetch_add(1, Ordering::Relaxed);
            self.refusals.note(leaf.reader, leaf.cap, &refusal);
            if refusal == Refusal::NoMajority { self.group.why_late() } else { refusal }
        })
    }

    fn spend(&self, unit: Unit) {
        self.served.add(1);
        self.budget.with(|budget, now| budget.spend(now, unit));
    }

    fn put_back(&self, unit: Unit) {
        self.budget.with(|budget, now| budget.give_up(now, unit));
    }

    fn release(&self, leaf: Leaf) {
        self.budget.with(|budget, now| budget.release(now, leaf));
    }
}
