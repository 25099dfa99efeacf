//! Figures for monitoring.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_ledger::Totals;
use countdown_model::group::ReplicaStatus;
use serde::Serialize;

use crate::node::Node;
use crate::state::Effects;

/// One grantor's figures. Those that end in `_total` count from the start of its process, and
/// include the entries that it applied again from its own log.
#[derive(Clone, Debug, Serialize)]
pub struct GrantorStats {
    pub status: ReplicaStatus,
    /// Whether it has heard from a working majority lately.
    pub in_majority: bool,
    /// Open connections, from devices and grantors.
    pub connections: u64,
    /// Serving peers that get their notices here.
    pub attached_runs: u64,
    /// Leaders that it has accepted, itself included.
    pub leaders_total: u64,
    pub entries_total: u64,
    pub log_bytes_total: u64,
    pub commands_total: u64,
    pub refill_batches_total: u64,
    /// Lines reported on in those batches.
    pub refill_reports_total: u64,
    /// Queries that it answered itself.
    pub queries_total: u64,
    /// Calls that it answered with "no majority".
    pub no_majority_total: u64,
    pub snapshots_taken_total: u64,
    pub snapshots_received_total: u64,
    /// Times that it had to copy from the others before it could vote.
    pub recoveries_total: u64,
    pub disk_failures_total: u64,
    /// The latest position at which its ledger's digest matched the other voters', or 0.
    pub digest_agreed_at: u64,
    /// `None` while it is held back.
    pub ledger: Option<Totals>,
}

#[derive(Default)]
pub struct Counters {
    pub connections_opened: Counter,
    pub connections_closed: Counter,
    pub leaders: Counter,
    pub queries: Counter,
    pub no_majority: Counter,
    pub snapshots_taken: Counter,
    pub snapshots_received: Counter,
    pub recoveries: Counter,
    pub disk_failures: Counter,
    entries: Counter,
    log_bytes: Counter,
    commands: Counter,
    batches: Counter,
    reports: Counter,
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    /// Returns the count before.
    pub fn add(&self, count: u64) -> u64 {
        self.0.fetch_add(count, Relaxed)
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Counters {
    pub fn count_entry(&self, bytes: usize, effects: &Effects) {
        self.entries.add(1);
        self.log_bytes.add(bytes as u64);
        self.commands.add(effects.bundles.iter().map(|bundle| bundle.results.len() as u64).sum());
        self.batches.add(effects.batches);
        self.reports.add(effects.reports);
    }

    pub fn connections(&self) -> u64 {
        let closed = self.connections_closed.get();
        self.connections_opened.get().saturating_sub(closed)
    }
}

impl Node {
    pub fn stats(&self) -> GrantorStats {
        let (counters, replica) = (&self.counters, self.replica());
        let replica = replica.as_deref();
        GrantorStats {
            status: self.status(),
            in_majority: replica.is_some_and(|replica| replica.in_majority()),
            connections: counters.connections(),
            attached_runs: replica.map_or(0, |replica| replica.core.attached.count() as u64),
            leaders_total: counters.leaders.get(),
            entries_total: counters.entries.get(),
            log_bytes_total: counters.log_bytes.get(),
            commands_total: counters.commands.get(),
            refill_batches_total: counters.batches.get(),
            refill_reports_total: counters.reports.get(),
            queries_total: counters.queries.get(),
            no_majority_total: counters.no_majority.get(),
            snapshots_taken_total: counters.snapshots_taken.get(),
            snapshots_received_total: counters.snapshots_received.get(),
            recoveries_total: counters.recoveries.get(),
            disk_failures_total: counters.disk_failures.get(),
            digest_agreed_at: replica.map_or(0, |replica| replica.core.digests.agreed_at()),
            ledger: replica.map(|replica| replica.core.state.read().ledger.totals()),
        }
    }
}
