//! Whose credit a dead peer may have spent, judged from batches and notices alone.
//!
//! A run that asked a leader for advances is a *witness* of that leader's credit. The credit is
//! forfeited only if the leader's epoch ends, and a witness dies before a later leader has heard it.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::refill::{Batch, Epoch, Notice};
use countdown_model::{CapId, RunId};

use crate::net::{HostId, PeerRun};

#[derive(Default)]
pub struct Advances {
    /// The newest epoch that any grantor has applied.
    pub epoch: Epoch,
    /// The leaves that may have had credit in each epoch.
    leaves: BTreeSet<(CapId, Epoch)>,
    /// The last epoch in which each leaf may have been born with credit.
    births: BTreeMap<CapId, Epoch>,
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

    pub fn on_issued(&mut self, leaf: CapId) {
        self.births.insert(leaf, self.epoch);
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

    /// In how many epochs the credit of `leaf` may have been forfeited.
    pub fn losses(&self, leaf: CapId, ended: &BTreeSet<PeerRun>) -> u64 {
        let epochs = self.leaves.range((leaf, 0)..(leaf, self.epoch)).map(|(_, epoch)| *epoch);
        let is_lost = |epoch: &Epoch| self.has_lost_a_witness(*epoch, ended);
        let asked_in = BTreeSet::from_iter(epochs.filter(is_lost));
        let may_be_born_in = |it: &Epoch| self.births.get(&leaf) >= Some(it) && *it < self.epoch;
        let mut others = self.witnesses.keys().map(|it| it.1).filter(|it| !asked_in.contains(it));
        asked_in.len() as u64 + u64::from(others.any(|it| may_be_born_in(&it) && is_lost(&it)))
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
        advances.losses(LEAF, &[(0, 0)].into())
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
