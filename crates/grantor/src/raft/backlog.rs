//! What a restart would have to replay, and when that calls for a snapshot. No I/O and no clock.

use countdown_ledger::Ledger;

/// The most that a restart should replay, in bytes of refills: a second or two of work.
const MOST_WORK: u64 = 96 << 20;
/// A command takes as long as this many bytes of refills, in a ledger that is far larger than any cache.
const WORK_OF_A_COMMAND: u64 = 2_048;
/// The same for each capability that it issues or revokes.
const WORK_OF_A_RECORD: u64 = 640;

/// What was applied since the last snapshot began.
#[derive(Default)]
pub struct Backlog {
    bytes: u64,
    /// What it took beyond that, in bytes of refills.
    work: u64,
}

/// Figures of a ledger that show the work of an entry, as its length need not.
#[derive(Clone, Copy)]
pub struct WorkCounts {
    commands: u64,
    rows: u64,
    live: u64,
}

impl WorkCounts {
    pub fn of(ledger: &Ledger) -> Self {
        let live = ledger.caps().count() - ledger.caps().revoked_count();
        Self { commands: ledger.commands_applied(), rows: ledger.trail().next_row(), live }
    }

    /// An estimate, in bytes of refills. With a clock, a starved machine would take more snapshots.
    pub fn work_since(self, earlier: Self) -> u64 {
        let records = (self.rows - earlier.rows).max(self.live.abs_diff(earlier.live));
        (self.commands - earlier.commands) * WORK_OF_A_COMMAND + records * WORK_OF_A_RECORD
    }
}

impl Backlog {
    pub fn add(&mut self, bytes: u64, work: u64) {
        self.bytes += bytes;
        self.work += work;
    }

    /// A large ledger is not rewritten for a little log, unless that is slow to replay.
    pub fn calls_for_snapshot(&self, min_bytes: u64, last_snapshot_bytes: u64) -> bool {
        self.bytes >= min_bytes.max(last_snapshot_bytes / 2) || self.bytes + self.work >= MOST_WORK
    }
}
