//! Meeting a line's need, or parking the line and recalling units for it.

use countdown_model::limits::WINDOW;
use countdown_model::refill::{Update, Verdict};

use super::Allocator;
use super::parking::Wish;
use super::policy::{self, Ask};
use crate::lines::LineKey;
use crate::steps::Step;
use crate::table::Slot;

/// What a line got.
pub struct Outcome {
    pub units: u64,
    /// The part of `units` that it may be told of at once.
    pub early: u64,
    /// The next part, and the entry whose commit frees it, if that comes before the grant's own.
    pub deferred: Option<(u64, u64)>,
    pub verdict: Verdict,
}

impl Allocator {
    /// Gives a line what the policy allows, and parks it if that is not enough. Older parked lines
    /// must have had their turn. A `busy` leaf also has its credit topped up.
    pub(super) fn attend(&mut self, wish: Wish, busy: bool, may_advance: bool) -> Outcome {
        let Wish { line, reported, .. } = wish;
        let credit = self.ledger.own_credit(line.leaf);
        let committed = |credit| self.dispenser.committed_credit(line.leaf, credit);
        let advanceable = credit.filter(|_| may_advance).map(committed);
        let (ask, credit) = (Ask { advanceable, ..self.ask(&wish) }, credit.unwrap_or(0));
        let allowance = policy::allow(ask);

        let advanced = allowance.units.min(advanceable.map_or(0, |_| credit));
        let early = advanced.min(advanceable.unwrap_or(0));
        let freed_by = (advanced > early)
            .then(|| self.dispenser.entry_covering(line.leaf, credit, advanced))
            .filter(|serial| *serial < self.outbox.serial());
        let deferred = freed_by.map(|serial| (advanced - early, serial));
        // What waits for its own commit leaves the credit alone if it can.
        let logged = allowance.units.saturating_sub(advanced);
        let from_count = logged.min(WINDOW - ask.window - credit).min(ask.free - credit);
        let from_credit = (advanced + logged - from_count).min(credit);
        let units = from_credit + from_count;
        if units > 0 {
            let (from_credit, from_count) = (from_credit as u8, from_count as u8);
            self.log(&Step::Grant { line, reported, from_credit, from_count });
        }
        if busy {
            self.top_up_credit(line.leaf, allowance.credit);
        }

        let verdict = if units >= ask.need {
            self.verdict_for_met(line, ask.contended)
        } else if self.ledger.caps.is_exhausted(line.leaf) {
            self.parking.remove(line);
            Verdict::Exhausted
        } else {
            self.park(wish);
            self.parking.on_units(line, units);
            Verdict::Parked
        };
        Outcome { units, early, deferred, verdict }
    }

    /// Lets parked lines have whatever the steps so far have freed.
    pub(super) fn wake_freed(&mut self) {
        while let Some(slot) = self.effects.freed.pop() {
            if self.parking.count() > 0 && self.ledger.caps.get(slot).is_some() {
                self.wake(slot);
            }
        }
    }

    /// Serves, in order, the lines that wait for `slot` or an ancestor, after units came back there.
    /// Says whether one that waited for its window got any.
    pub(super) fn wake(&mut self, slot: Slot) -> bool {
        let awaited = |count: &Slot| self.parking.first_for(*count).is_some();
        let counts: Vec<_> = self.ledger.caps.lineage(slot).filter(awaited).collect();
        for count in counts.into_iter().rev() {
            // Each turn either takes the first line out of this queue or leaves the count dry.
            while let units = self.ledger.caps[count].units()
                && (units.free > 0 || units.outstanding == 0)
                && let Some(wish) = self.parking.first_for(count).and_then(|l| self.parking.wish(l))
            {
                self.attend_parked(Wish { leftover: false, ..wish });
            }
        }
        let for_window = self.parking.of(slot).iter().filter(|parked| parked.on.is_none());
        let mut leftover = false;
        for wish in for_window.map(|parked| parked.wish).collect::<Vec<_>>() {
            let Ask { window, held, need, .. } = self.ask(&wish);
            if need == 0 || policy::room(window, held, need, leftover) > 0 {
                leftover |= self.attend_parked(Wish { leftover, ..wish });
            }
        }
        leftover
    }

    /// Says whether the line got any unit.
    fn attend_parked(&mut self, wish: Wish) -> bool {
        let Outcome { units, verdict, .. } = self.attend(wish, false, false);
        if units > 0 || verdict == Verdict::Exhausted {
            let update = self.update(wish.line, verdict);
            self.outbox.after_commit(wish.run).updates.push(update);
        }
        units > 0
    }

    fn ask(&self, wish: &Wish) -> Ask {
        let (caps, LineKey { leaf, run, .. }) = (&self.ledger.caps, wish.line);
        let credit = self.ledger.own_credit(leaf).unwrap_or(0);
        let totals = self.ledger.line_totals(wish.line, wish.reported);
        let lines = caps[leaf].lines();
        let mut ask = Ask {
            need: wish.need.saturating_sub(totals.granted),
            want: wish.want.saturating_sub(totals.granted),
            held: lines.iter().filter(|it| it.run == run).map(|it| it.totals.held()).sum(),
            window: caps[leaf].window() - credit,
            lines: lines.len() as u64 + u64::from(totals.held() == 0),
            free: u64::MAX,
            surplus: u64::MAX,
            contended: self.is_contended(leaf),
            leftover: wish.leftover,
            advanceable: None,
        };
        for units in caps.drawn_on(leaf).map(|count| caps[count].units()) {
            let (free, outstanding) = (units.free + credit, units.outstanding - credit);
            ask.free = ask.free.min(free);
            ask.surplus = ask.surplus.min(free.saturating_sub(outstanding));
        }
        ask
    }

    fn is_contended(&self, leaf: Slot) -> bool {
        let mut counts = self.ledger.caps.drawn_on(leaf);
        self.parking.count() > 0
            && (!self.parking.of(leaf).is_empty()
                || counts.any(|count| self.parking.first_for(count).is_some()))
    }

    fn top_up_credit(&mut self, leaf: Slot, target: u64) {
        let before = self.ledger.own_credit(leaf);
        let is_orphaned = before.is_none() && self.ledger.caps[leaf].credit().is_some();
        let units = target.saturating_sub(before.unwrap_or(0)).min(WINDOW);
        if units > 0 && !is_orphaned {
            self.log(&Step::AddCredit { leaf, units: units as u8 });
            self.dispenser.on_top_up(leaf, self.outbox.serial(), units);
        }
    }

    /// While others wait, a line keeps only the units that its own reads wait for.
    fn verdict_for_met(&mut self, line: LineKey, was_contended: bool) -> Verdict {
        if was_contended {
            self.parking.remove(line);
            if self.is_contended(line.leaf) && self.ledger.find_line(line).is_some() {
                return Verdict::Recall;
            }
        }
        Verdict::Open
    }

    /// Only the first to wait looks for units to recall. While the wait lasts, a line that reports
    /// or gets units is recalled by the same update.
    fn park(&mut self, wish: Wish) {
        let (caps, leaf) = (&self.ledger.caps, wish.line.leaf);
        let dry = caps.drawn_on(leaf).find(|count| caps[*count].units().free == 0);
        let leaves = match dry {
            Some(count) if self.parking.first_for(count).is_none() => self.ledger.pool(count),
            None if self.parking.of(leaf).iter().all(|parked| parked.on.is_some()) => vec![leaf],
            _ => Vec::new(),
        };
        self.parking.park(wish, dry);
        for leaf in leaves {
            if dry.is_some() {
                self.return_credit(leaf);
            }
            self.recall(leaf);
        }
    }

    fn recall(&mut self, leaf: Slot) {
        let (cap, id) = (&self.ledger.caps[leaf], self.ledger.caps.id(leaf));
        // A revoked leaf's lines have already been told to give everything back.
        for open in cap.lines().iter().filter(|_| !self.ledger.caps.is_revoked(leaf)) {
            let line = LineKey { leaf, run: open.run, id: open.id };
            if self.parking.wish(line).is_none() {
                let verdict = Verdict::Recall;
                let update = Update { cap: id, line: line.id, granted: 0, verdict, terms: None };
                self.outbox.at_once(self.ledger.runs.serial(line.run), update);
            }
        }
    }
}
