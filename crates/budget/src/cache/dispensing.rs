//! What a dispenser needs of its budget, and a guest of its budget with a dispenser.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::refill::{LineTotals, Terms};
use countdown_model::{LineId, Refusal, RunId};

use super::{Budget, Leaf, Unit};
use crate::Time;
use crate::line::Line;
use crate::pacer::Urgency;

impl<W> Budget<W> {
    /// A dispenser's budget. It keeps all that it can get of a busy leaf, and gives units to any reader.
    pub fn for_lending(run: RunId, registering: Duration) -> Self {
        Self { lends: true, ..Self::new(run, registering) }
    }

    pub fn run(&self) -> RunId {
        self.run
    }

    /// A unit, if one is free. Nothing waits otherwise.
    pub fn take_free(&mut self, now: Time, leaf: Leaf) -> Option<Unit> {
        let (id, line) = self.line_for(leaf).ok()?;
        let terms = line.take()?;
        line.demand.on_read(now);
        self.review(now, id);
        Some(Unit { line: id, terms, home: None })
    }

    pub fn free(&self, leaf: Leaf) -> u64 {
        self.line(leaf).map_or(0, |line| line.account.free())
    }

    pub fn terms(&self, leaf: Leaf) -> Option<&Arc<Terms>> {
        self.line(leaf)?.terms.as_ref()
    }

    pub fn totals(&self, leaf: Leaf) -> Option<(LineId, LineTotals)> {
        Some((*self.by_leaf.get(&leaf)?, self.line(leaf)?.account.totals()))
    }

    /// Has a batch leave soon, even if no line needs one.
    pub fn hurry(&mut self) {
        self.urgency = self.urgency.max(Urgency::Soon);
    }

    /// Ends the wait of every read.
    pub(crate) fn refuse_waiting(&mut self, now: Time, refusal: &Refusal) {
        for id in self.line_ids() {
            self.refuse_waiters(id, refusal);
            self.review(now, id);
        }
    }

    /// When [`Self::is_cut_off`] begins to hold, unless an answer comes.
    pub(crate) fn cut_off_at(&self) -> Option<Time> {
        self.exchange.pacer.cut_off_at()
    }

    fn line(&self, leaf: Leaf) -> Option<&Line<W>> {
        self.lines.get(self.by_leaf.get(&leaf)?)
    }
}
