//! What a restart would have to replay, and when that calls for a snapshot. No I/O and no clock.

use countdown_ledger::Ledger;

/// The most that a restart should replay, in bytes of refills: about a second's work.
const MOST_WORK: u64 = 96 << 20;
/// Issuing or revoking one capability takes as long as this many bytes of refills.
const WORK_OF_A_RECORD: u64 = 640;

/// What was applied since the last snapshot began.
#[derive(Default)]
pub struct Backlog {
    bytes: u64,
    records: u64,
}

/// Figures that move when an entry makes or marks records, which its bytes need not show.
#[derive(Clone, Copy)]
pub struct RecordCounts {
    rows: u64,
    live: u64,
}

impl RecordCounts {
    pub fn of(ledger: &Ledger) -> Self {
        let caps = ledger.caps();
        Self { rows: ledger.trail().next_row(), live: caps.count() - caps.revoked_count() }
    }

    /// About how many records have changed since `earlier`.
    pub fn changed_since(self, earlier: Self) -> u64 {
        (self.rows - earlier.rows).max(self.live.abs_diff(earlier.live))
    }
}

impl Backlog {
    pub fn add(&mut self, bytes: u64, records: u64) {
        self.bytes += bytes;
        self.records += records;
    }

    /// A large ledger is not rewritten for a little log, unless that is slow to replay.
    pub fn calls_for_snapshot(&self, min_bytes: u64, last_snapshot_bytes: u64) -> bool {
        self.bytes >= min_bytes.max(last_snapshot_bytes / 2)
            || self.bytes + self.records * WORK_OF_A_RECORD >= MOST_WORK
    }
}
