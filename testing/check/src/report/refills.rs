//! The figures on refills.

use serde::Serialize;

use super::Quantiles;
use crate::checks::Run;
use crate::summary::{Count, Gate, Via, Wait};

/// Refills, as the peers timed them.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Refills {
    pub per_s: f64,
    /// Of those that `refill_wait` judges.
    pub p99_ms: f64,
    pub reads_per_refill: f64,
    /// Messages from peers to the grantors, settlements included.
    pub batches_per_read: f64,
    /// The same peers, with no settling time excused.
    pub wait_ms: Quantiles,
    /// Peers over 100 ms from the majority, or behind 1% loss.
    pub far_wait_ms: Quantiles,
    /// Those that the leader answered at once, from committed credit.
    pub advances: RefillKind,
    /// Those that waited for the log.
    pub logged: RefillKind,
    /// They are not counted among the refills, but the waits for them are.
    pub checks: RefillKind,
}

/// The refills that came one way.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RefillKind {
    pub per_s: f64,
    /// The share of served reads that waited for one.
    pub share_of_reads: f64,
    /// Their part of [`Refills::wait_ms`].
    pub wait_ms: Quantiles,
}

pub(super) fn refills(run: &Run, seconds: f64) -> Refills {
    let count = |what| run.totals.count(what) as f64;
    let of = |kinds: &[Wait]| Quantiles::of(&run.totals.waits(|wait| kinds.contains(&wait)));
    let reads = count(Count::SteadyReads);
    let all = count(Count::SteadyRefills(Via::Advance)) + count(Count::SteadyRefills(Via::Log));
    let kind = |via| RefillKind {
        per_s: count(Count::SteadyRefills(via)) / seconds,
        share_of_reads: count(Count::SteadyWaiters(via)) / reads.max(1.0),
        wait_ms: of(&[Wait::RefillVia(via)]),
    };
    Refills {
        per_s: all / seconds,
        p99_ms: of(&[Wait::Refill(Gate::Gated)]).p99,
        reads_per_refill: reads / all.max(1.0),
        batches_per_read: count(Count::SteadyBatches) / reads.max(1.0),
        wait_ms: of(&[Wait::Refill(Gate::Gated), Wait::Refill(Gate::Settling)]),
        far_wait_ms: of(&[Wait::Refill(Gate::Far)]),
        advances: kind(Via::Advance),
        logged: kind(Via::Log),
        checks: kind(Via::Check),
    }
}
