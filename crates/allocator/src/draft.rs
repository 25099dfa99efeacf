//! The leader's copy of the ledger, which runs ahead of the log.

use std::ops::Deref;

use countdown_counts::Line;
use countdown_ledger::{Effects, Ledger, LineKey, Step, Steps};
use countdown_model::RunId;
use countdown_model::refill::{LineTotals, Stops, Update, Verdict};
use countdown_tables::Slot;

use crate::outbox::Pending;

/// The copy, and the entries that will bring every replica to it.
#[derive(Clone)]
pub struct Draft {
    pub ledger: ReadOnly,
    pub outbox: Pending,
    /// What has yet to be followed up.
    pub effects: Effects,
}

/// A ledger that no other file can change.
#[derive(Clone)]
pub struct ReadOnly(Ledger);

impl Draft {
    pub fn new(ledger: Ledger) -> Self {
        let outbox = Pending::new(ledger.epoch(), ledger.devices().removals());
        Self { ledger: ReadOnly(ledger), outbox, effects: Effects::default() }
    }

    /// The next entry for the log.
    pub fn take_entry(&mut self) -> Option<(Stops, Steps)> {
        self.outbox.take_entry().inspect(|(_, steps)| self.ledger.0.close_entry(steps))
    }

    /// The only way in which the allocator changes its ledger.
    pub fn log(&mut self, step: &Step) {
        self.outbox.push(step);
        self.ledger.0.apply(step, &mut self.effects);
        self.effects.stopped.drain(..).for_each(|stop| self.outbox.name_in_header(stop));
        self.effects.published.drain(..).for_each(|share| self.outbox.on_publication(share));
    }

    /// An update that names the line's total, and so must wait for a commit.
    pub fn update(&self, line: LineKey, verdict: Verdict) -> Update {
        let bare = Update::bare(self.ledger.caps().id(line.leaf), line.id, verdict);
        let Some(open) = self.open(line) else {
            return bare;
        };
        // A booked total renews the allowance, as a check does.
        let booked = if open.stopped { 0 } else { open.totals.served };
        Update { granted: open.totals.granted, allowance: open.part() as u8, booked, ..bare }
    }

    pub fn is_stopped(&self, line: LineKey) -> bool {
        self.open(line).is_some_and(|open| open.stopped)
    }

    /// The units that the line holds outside the window.
    pub fn beyond_allowance(&self, line: LineKey) -> u64 {
        self.open(line).map_or(0, |open| open.beyond.into())
    }

    fn open(&self, line: LineKey) -> Option<&Line> {
        self.ledger.find_line(line).map(|at| self.ledger.line(at))
    }

    pub fn run_id(&self, line: LineKey) -> RunId {
        self.ledger.runs().serial(line.run)
    }

    pub fn return_credit(&mut self, leaf: Slot) {
        if self.ledger.own_credit(leaf).is_some() {
            self.log(&Step::ReturnCredit { leaf });
        }
    }

    /// Frees the part of the window that a line with a reserve has given up.
    pub fn narrow(&mut self, line: LineKey, granted: u64, allowance: u8) {
        let is_wider =
            |open: &Line| open.beyond > 0 && (1..open.part()).contains(&allowance.into());
        if self.open(line).is_some_and(is_wider) {
            self.log(&Step::Narrow { line, granted, allowance });
        }
    }

    /// Closes a line whose peer has returned more than it was granted, and so can use none of that.
    pub fn close_if_renounced(&mut self, line: LineKey, reported: LineTotals) {
        if let Some(known) = self.ledger.find_line(line).map(|at| self.ledger.line(at).totals)
            && reported.settled() > known.granted
            && (known.served..=known.granted - known.returned).contains(&reported.served)
        {
            let (served, returned) = (reported.served, known.granted - reported.served);
            self.log(&Step::Settle { line, served, returned });
        }
    }
}

impl Deref for ReadOnly {
    type Target = Ledger;

    #[inline(always)]
    fn deref(&self) -> &Ledger {
        &self.0
    }
}
