//! Dispensers: their processes, and what their failures may cost.

use std::collections::BTreeSet;
use std::sync::Arc;

use countdown_dispenser::{Dispenser, DispenserConfig};
use countdown_model::refill::Batch;
use countdown_model::{CapId, Refusal, RunId};
use tokio::sync::Notify;

/// Seeds from this one on have dispensers, so that the lower ones keep their clusters.
pub const DISPENSING: u64 = 1_000_000_000;

/// The most of a leaf that the manual lets a retired dispenser cost.
const MAX_STOCK: u64 = 48;

#[derive(Default)]
pub struct Stocks {
    /// By the newest ledger.
    pub serving: BTreeSet<RunId>,
    /// The leaves that each run of a dispenser has asked for.
    asked: BTreeSet<(CapId, RunId)>,
}

impl Stocks {
    pub fn on_batch(&mut self, batch: &Batch) {
        self.asked.extend(batch.reports.iter().map(|report| (report.cap, batch.run)));
    }

    /// What retired dispensers may have forfeited of `leaf`.
    pub fn max_forfeited(&self, leaf: CapId) -> u64 {
        let runs = self.asked.range((leaf, 0)..=(leaf, RunId::MAX));
        MAX_STOCK * runs.filter(|(_, run)| !self.serving.contains(run)).count() as u64
    }
}

pub async fn run(config: DispenserConfig, stop: Arc<Notify>) {
    let mut dispenser = tokio::select! {
        biased;
        () = stop.notified() => return,
        started = Dispenser::start(config) => match started {
            Err(Refusal::Superseded) => return,
            started => started.expect("only another run keeps a dispenser from starting"),
        },
    };
    tokio::select! {
        biased;
        () = stop.notified() => dispenser.stop().await,
        refusal = dispenser.serve() => assert_eq!(refusal, Refusal::Superseded),
    }
}
