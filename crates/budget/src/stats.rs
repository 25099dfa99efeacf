//! What a budget cache counts for operators.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Totals since the run began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BudgetStats {
    /// Units spent.
    pub served: u64,
    /// Reads that found no free unit.
    pub waited: u64,
    /// Reads refused because no unit came in time.
    pub timed_out: u64,
    /// Grants of at least one unit.
    pub refills: u64,
    /// Those of them that came as advances, without waiting for the log.
    pub advances: u64,
    pub reports: u64,
    pub batches: u64,
    /// From need to usable budget, for each refill that a read waited for.
    pub refill_wait: Histogram,
    /// Those of the waits that ended with an advance.
    pub advance_wait: Histogram,
    /// Reads that waited, and got their unit from an advance or from a logged refill.
    pub waited_for_advance: u64,
    pub waited_for_log: u64,
    /// Checks that were sent. They move no unit, and are not among the refills.
    pub checks: u64,
    /// Those of them that followed a late or useless one.
    pub checks_retried: u64,
    /// From need to usable budget, for each check that a read waited for.
    pub check_wait: Histogram,
    pub waited_for_check: u64,
}

/// How units became usable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Via {
    Advance,
    Log,
    Check,
}

impl BudgetStats {
    /// The wait of `reads` reads has ended. The oldest of them waited for `wait`.
    pub(crate) fn on_wait_ended(&mut self, via: Via, reads: u64, wait: Duration) {
        let (waited, waits) = match via {
            Via::Advance => (&mut self.waited_for_advance, &mut self.advance_wait),
            Via::Log => (&mut self.waited_for_log, &mut self.refill_wait),
            Via::Check => (&mut self.waited_for_check, &mut self.check_wait),
        };
        *waited += reads;
        waits.record(wait);
        if via == Via::Advance {
            self.refill_wait.record(wait);
        }
    }
}

/// Counts of durations. Each key is its bucket's upper bound in microseconds, at most 1/16 too high.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(pub BTreeMap<u64, u64>);

impl Histogram {
    pub fn record(&mut self, wait: Duration) {
        let micros = (wait.as_micros() as u64).max(1);
        let bucket = micros.next_multiple_of(1 << micros.ilog2().saturating_sub(4));
        *self.0.entry(bucket).or_default() += 1;
    }
}
