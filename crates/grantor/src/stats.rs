//! Figures for monitoring.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_ledger::Totals;
use countdown_model::group::ReplicaStatus;
use serde::Serialize;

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
    /// Commands and batches that it took in as leader.
    pub commands_total: u64,
    pub refill_batches_total: u64,
    /// Those of the batches that came through a merger.
    pub merged_batches_total: u64,
    /// Peers that merge others' batches for it.
    pub mergers: u64,
    /// The time that it asks other peers to leave between their batches. Above 0 it is overloaded.
    pub batch_gap_us: u64,
    /// Lines reported on in those batches.
    pub refill_reports_total: u64,
    /// Refills that it answered from credit, without waiting for the log.
    pub advances_total: u64,
    /// Lines that wait for units to come back. Only the leader has any.
    pub parked: u64,
    /// Checks that it answered. They renew allowances, and none of them is logged.
    pub checks_total: u64,
    /// Checks that it declined: no majority replied, the members were changing, or the run had ended.
    pub declined_checks_total: u64,
    /// Times that it asked the other voters on behalf of the checks that waited.
    pub check_rounds_total: u64,
    /// The time that it asks peers to leave between their checks. 0 unless it is crowded.
    pub check_gap_us: u64,
    /// Queries that it answered itself.
    pub queries_total: u64,
    /// Calls that it answered with "no majority".
    pub no_majority_total: u64,
    /// Calls that it gave up on although it had a majority.
    pub overloaded_total: u64,
    /// Times that a thread or a lock was held up. The log names each, with its cause.
    pub stalls_total: u64,
    pub snapshots_taken_total: u64,
    pub snapshots_received_total: u64,
    /// Times that it had to copy from the others before it could vote.
    pub recoveries_total: u64,
    pub disk_failures_total: u64,
    /// The latest position at which its ledger's digest matched the other voters', or 0.
    pub digest_agreed_at: u64,
    /// Runs of `share --watch` that have reported trouble.
    pub troubled_watches: u64,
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
    pub overloaded: Counter,
    pub snapshots_taken: Counter,
    pub snapshots_received: Counter,
    pub recoveries: Counter,
    pub disk_failures: Counter,
    pub entries: Counter,
    pub log_bytes: Counter,
    pub commands: Counter,
    pub batches: Counter,
    pub merged_batches: Counter,
    pub reports: Counter,
    pub advances: Counter,
    pub checks: Counter,
    pub declined_checks: Counter,
    pub check_rounds: Counter,
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    /// Returns the count before.
    pub fn add(&self, count: u64) -> u64 {
        self.0.fetch_add(count, Relaxed)
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Counters {
    pub fn connections(&self) -> u64 {
        let closed = self.connections_closed.get();
        self.connections_opened.get().saturating_sub(closed)
    }
}
