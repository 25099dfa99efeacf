//! Turns a serving peer's running totals into the refills of each interval.

use std::path::Path;

use anyhow::Result;
use countdown_check::plan::DeviceIndex;
use countdown_check::record::{RefillSample, Refilled, Work};
use countdown_check::{Micros, Record};
use countdown_on_demand::CacheStats;
use countdown_peer::{Histogram, PeerStats};

/// Follows one run of a peer.
pub struct Sampler {
    peer: DeviceIndex,
    at: Micros,
    last: PeerStats,
}

/// What a file of `countdown serve --stats` says. The load began at the Unix time `origin`.
pub fn samples_in(file: &Path, mut sampler: Sampler, origin: Micros) -> Result<Record> {
    #[derive(serde::Deserialize)]
    struct Line {
        unix_ms: u64,
        stats: PeerStats,
        cache: CacheStats,
    }
    // A run that is killed early has no file, and one that is killed later may end in half a line.
    let text = std::fs::read_to_string(file).unwrap_or_default();
    let (mut record, mut last) = (Record::default(), CacheStats::default());
    for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        let Line { unix_ms, stats, cache } = serde_json::from_str(line)?;
        let (reads, bytes) =
            (stats.served - sampler.last.served, stats.bytes_sent - sampler.last.bytes_sent);
        let (fetches, bytes_fetched) =
            (cache.fetches - last.fetches, cache.bytes_fetched - last.bytes_fetched);
        record.work.push((
            sampler.peer,
            sampler.at,
            Work { reads, bytes, cpu: 0, fetches, bytes_fetched },
        ));
        last = cache;
        record.refills.extend(sampler.step((unix_ms * 1_000).saturating_sub(origin), stats));
    }
    Ok(record)
}

impl Sampler {
    pub fn new(peer: DeviceIndex, at: Micros) -> Self {
        Self { peer, at, last: PeerStats::default() }
    }

    /// What has happened since the last call, if anything.
    pub fn step(&mut self, to: Micros, stats: PeerStats) -> Option<RefillSample> {
        let from = std::mem::replace(&mut self.at, to);
        let (last, now) = (std::mem::replace(&mut self.last, stats).budget, &self.last.budget);
        let advance_waits = without(&now.advance_wait, &last.advance_wait);
        let logged_waits = without(&without(&now.refill_wait, &last.refill_wait), &advance_waits);
        let (refills, batches) = (now.refills - last.refills, now.batches - last.batches);
        let advances = Refilled {
            count: now.advances - last.advances,
            reads: now.waited_for_advance - last.waited_for_advance,
            waits: advance_waits.0.into_iter().collect(),
        };
        let logged = Refilled {
            count: refills - advances.count,
            reads: now.waited_for_log - last.waited_for_log,
            waits: logged_waits.0.into_iter().collect(),
        };
        let checks = Refilled {
            count: now.checks - last.checks,
            reads: now.waited_for_check - last.waited_for_check,
            waits: without(&now.check_wait, &last.check_wait).0.into_iter().collect(),
        };
        let is_news = refills + batches + checks.count + checks.reads + logged.reads > 0;
        let sample = RefillSample { peer: self.peer, from, to, batches, advances, logged, checks };
        is_news.then_some(sample)
    }
}

fn without(all: &Histogram, part: &Histogram) -> Histogram {
    let rest = all.0.iter().map(|(wait, count)| (*wait, count - part.0.get(wait).unwrap_or(&0)));
    Histogram(rest.filter(|(_, count)| *count > 0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_holds_only_its_own_refills_with_advances_and_checks_apart() {
        let (mut sampler, mut stats) = (Sampler::new(7, 0), PeerStats::default());
        let budget = &mut stats.budget;
        (budget.refills, budget.advances, budget.waited_for_advance) = (1, 1, 4);
        (budget.refill_wait.0, budget.advance_wait.0) = ([(64, 1)].into(), [(64, 1)].into());
        sampler.step(10, stats.clone()).unwrap();

        let budget = &mut stats.budget;
        (budget.refills, budget.advances) = (4, 2);
        (budget.waited_for_advance, budget.waited_for_log) = (5, 9);
        budget.refill_wait.0 = [(64, 2), (4_096, 2)].into();
        budget.advance_wait.0 = [(64, 2)].into();
        (budget.checks, budget.waited_for_check, budget.check_wait.0) = (7, 3, [(512, 1)].into());
        let sample = sampler.step(20, stats.clone()).unwrap();
        assert_eq!(sample.advances, Refilled { count: 1, reads: 1, waits: vec![(64, 1)] });
        assert_eq!(sample.logged, Refilled { count: 2, reads: 9, waits: vec![(4_096, 2)] });
        assert_eq!(sample.checks, Refilled { count: 7, reads: 3, waits: vec![(512, 1)] });
        assert_eq!(sampler.step(30, stats), None);
    }
}
