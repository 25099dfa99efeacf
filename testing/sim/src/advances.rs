//! Whose credit a dead peer may have spent, judged from batches and notices alone.
//!
//! A run that asked a leader for advances is a *witness* of that leader's credit. The credit is
//! forfeited only if the leader's epoch ends, and a witness dies before a later leader has heard it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use countdown_model::refill::{Batch, Epoch, Notice};
use countdown_model::{CapId, RunId};

use crate::net::{HostId, PeerRun};

/// The manual's bound on a leaf's credit.
const MAX_CREDIT: u64 = 48;

#[derive(Default)]
pub struct Advances {
    /// The newest epoch that any grantor has applied.
    pub epoch: Epoch,
    /// The leaves that may have had credit in each epoch.
    leaves: BTreeSet<(CapId, Epoch)>,
    /// The epochs in which each leaf may have been born with credit, and the most of that.
    births: BTreeMap<CapId, (RangeInclusive<Epoch>, u64)>,
    /// Each with its last batch to the leader of that epoch.
    witnesses: BTreeMap<(PeerRun, Epoch), u64>,
    /// The first epoch in which each run is known to have been in the log.
    logged: BTreeMap<PeerRun, Epoch>,
    processes: BTreeMap<RunId, PeerRun>,
    /// The epoch of the last batch from each host.
    heard: BTreeMap<HostId, Epoch>,
}

impl Advances {
    pub fn on_batch(&mut self, process: PeerRun, batch: &Batch) {
        self.heard.insert(process.0, batch.epoch);
        self.processes.insert(batch.run, process);
        let key = (process, batch.epoch);
        let asks = batch.reports.iter().filter(|it| batch.near && it.want > it.totals.granted);
        if asks.clone().next().is_some() || self.witnesses.contains_key(&key) {
            self.witnesses.insert(key, batch.sequence);
        }
        self.leaves.extend(asks.map(|report| (report.cap, batch.epoch)));
    }

    /// A leaf with a `count` of its own, which was asked for in the epoch `asked_in`, has been issued.
    pub fn on_born(&mut self, leaf: CapId, asked_in: Epoch, count: u64) {
        self.births.insert(leaf, (asked_in..=self.epoch, MAX_CREDIT.min(count / 2)));
    }

    pub fn on_notice(&mut self, notice: &Notice) {
        let Some(&process) = self.processes.get(&notice.run) else { return };
        if notice.logged > 0 {
            self.logged.entry(process).or_insert(notice.epoch);
        }
        let earlier = (process, 0)..(process, notice.epoch);
        self.witnesses.extract_if(earlier, |_, last| *last < notice.logged).for_each(drop);
    }

    pub fn is_honest(&self, run: RunId) -> bool {
        self.processes.contains_key(&run)
    }

    /// The epoch that the peer on `host` last spoke in.
    pub fn epoch_of(&self, host: HostId) -> Epoch {
        self.heard.get(&host).copied().unwrap_or(0)
    }

    /// The newest run on `host` that has sent a batch.
    pub fn run_on(&self, host: HostId) -> Option<RunId> {
        self.processes.iter().rfind(|(_, process)| process.0 == host).map(|(run, _)| *run)
    }

    /// The newest run on `host` that has asked for advances and may have to claim them.
    pub fn witness_on(&self, host: HostId) -> Option<PeerRun> {
        self.witnesses.keys().map(|(process, _)| *process).rfind(|process| process.0 == host)
    }

    /// The most credit of `leaf` that may have been forfeited.
    pub fn losses(&self, leaf: CapId, ended: &BTreeSet<PeerRun>) -> u64 {
        let epochs = self.leaves.range((leaf, 0)..(leaf, self.epoch)).map(|(_, epoch)| *epoch);
        let is_lost = |epoch: &Epoch| self.has_lost_a_witness(*epoch, ended);
        let asked_in = BTreeSet::from_iter(epochs.filter(is_lost));
        let at_birth = self.births.get(&leaf).filter(|(epochs, _)| {
            let ended = self.witnesses.keys().map(|it| it.1).filter(|it| *it < self.epoch);
            ended.filter(|it| epochs.contains(it) && !asked_in.contains(it)).any(|it| is_lost(&it))
        });
        MAX_CREDIT * asked_in.len() as u64 + at_birth.map_or(0, |(_, most)| *most)
    }

    /// A run that was superseded while its leader still led owes nothing.
    fn has_lost_a_witness(&self, epoch: Epoch, ended: &BTreeSet<PeerRun>) -> bool {
        self.witnesses.keys().any(|&(process @ (host, number), of)| {
            let mut successors = self.logged.range((host, number + 1)..(host + 1, 0));
            of == epoch && ended.contains(&process) && !successors.any(|(_, at)| *at <= epoch)
        })
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::refill::Report;

    use super::*;

    const LEAF: CapId = CapId([1; 8]);

    /// Run 1 asks the leader of epoch 5 for units, and ends after `then`.
    fn losses(near: bool, then: impl FnOnce(&mut Advances)) -> u64 {
        let totals = Default::default();
        let reports =
            vec![Report { cap: LEAF, line: 1, totals, need: 1, want: 1, ..Report::default() }];
        let batch = Batch { run: 1, epoch: 5, sequence: 3, near, reports, ..Batch::default() };
        let mut advances = Advances { epoch: 9, ..Advances::default() };
        advances.on_batch((0, 0), &batch);
        advances.on_batch((0, 1), &Batch { run: 2, ..Batch::default() });
        assert_eq!(advances.losses(LEAF, &BTreeSet::new()), 0);
        then(&mut advances);
        advances.losses(LEAF, &[(0, 0)].into()) / MAX_CREDIT
    }

    #[test]
    fn a_leaf_that_never_asked_can_lose_only_half_its_count_to_a_leader_that_may_have_issued_it() {
        let lost = |asked_in, answered_in, count| {
            let (new, mut lost) = (CapId([2; 8]), 0);
            losses(true, |advances| {
                advances.epoch = answered_in;
                advances.on_born(new, asked_in, count);
                advances.epoch = 9;
                lost = advances.losses(new, &[(0, 0)].into());
            });
            lost
        };
        assert_eq!([lost(5, 5, 999), lost(2, 9, 999), lost(5, 5, 21)], [48, 48, 10]);
        assert_eq!([lost(2, 2, 999), lost(9, 9, 999)], [0, 0]);
    }

    #[test]
    fn only_a_witness_that_dies_unheard_excuses_a_forfeit() {
        let told = |run, epoch, logged| {
            let notice = Notice { run, epoch, logged, ..Notice::default() };
            losses(true, |advances| advances.on_notice(&notice))
        };
        assert_eq!(losses(true, |_| ()), 1);
        assert_eq!(losses(false, |_| ()), 0);
        assert_eq!(losses(true, |advances| advances.epoch = 5), 0);
        assert_eq!([told(1, 9, 3), told(1, 9, 4)], [1, 0]);
        assert_eq!([told(2, 9, 1), told(2, 5, 1)], [1, 0]);
    }
}
