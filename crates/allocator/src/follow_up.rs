//! Tells lines and runs what the latest steps have done to them.

use std::collections::{BTreeMap, BTreeSet};

use countdown_ledger::LineKey;
use countdown_model::refill::{RunStatus, Verdict};
use countdown_tables::Found;

use crate::outbox::Out;
use crate::state::Allocator;

impl Allocator {
    /// Tells lines and runs what has happened to them, and lets parked lines have what was freed.
    pub(crate) fn follow_up(&mut self, out: &mut Out) {
        if std::mem::take(&mut self.draft.effects.fenced) {
            let parked = self.parking.all().map(|parked| parked.demand.line.leaf);
            self.draft
                .effects
                .revoked
                .extend(parked.filter(|leaf| self.draft.ledger.caps().is_revoked(*leaf)));
            self.draft.effects.revoked.sort_unstable();
            self.draft.effects.revoked.dedup();
        }
        for leaf in std::mem::take(&mut self.draft.effects.revoked) {
            // A renewal may have collected the record already.
            let lines = self.draft.ledger.caps().get(leaf).into_iter().flat_map(|cap| cap.lines());
            let open = lines.map(|line| LineKey { leaf, run: line.run, id: line.id });
            let lines = open.chain(self.parking.lines_of(leaf)).collect();
            self.turn_away(lines, Verdict::Revoked);
        }
        for leaf in std::mem::take(&mut self.draft.effects.recalled) {
            let Some(cap) = self.draft.ledger.caps().get(leaf) else { continue };
            let is_live = !self.draft.ledger.caps().is_revoked(leaf);
            let stopped = cap.lines().iter().filter(|line| line.stopped && is_live);
            let stopped =
                stopped.map(|line| LineKey { leaf, run: line.run, id: line.id }).collect();
            self.turn_away(stopped, Verdict::Stopped);
            self.recall(leaf);
        }
        let mut reappointed = BTreeMap::<_, BTreeSet<_>>::new();
        for (run, share) in std::mem::take(&mut self.draft.effects.reappointed) {
            reappointed.entry(run).or_default().insert(share);
        }
        // A run's lines are gone through once, however many of its appointments have ended.
        for (run, shares) in reappointed {
            let Found::At(slot) = self.draft.ledger.runs().find(run) else { continue };
            if shares.iter().any(|share| self.advancer.is_enrolled(run, *share)) {
                self.advancer.unenrol(&mut self.draft, run);
            }
            let mut lines = BTreeSet::from_iter(self.draft.ledger.lines_of(slot));
            lines.extend(self.parking.lines_of_run(run));
            let ledger = &self.draft.ledger;
            lines.retain(|line| {
                shares.contains(&ledger.caps()[line.leaf].share)
                    && !ledger.may_hold(slot, line.leaf)
                    && !ledger.caps().is_revoked(line.leaf)
            });
            self.turn_away(lines, Verdict::NotAppointed);
        }
        for run in std::mem::take(&mut self.draft.effects.superseded) {
            self.draft.outbox.after_commit(run).status = RunStatus::Superseded;
            for line in self.parking.lines_of_run(run) {
                self.parking.remove(line);
            }
        }
        self.wake_freed();
        self.draft.outbox.flush(out);
    }

    /// Tells lines that they get no more units, and why.
    fn turn_away(&mut self, lines: BTreeSet<LineKey>, verdict: Verdict) {
        for line in lines {
            let parked = self.parking.remove(line).map(|parked| parked.demand.run);
            let update = self.draft.update(line, verdict);
            self.draft
                .outbox
                .after_commit(parked.unwrap_or(self.draft.run_id(line)))
                .updates
                .push(update);
        }
    }
}
