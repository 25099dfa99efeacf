//! Meeting a line's need, or parking the line and recalling units for it.

use countdown_ledger::{LineKey, Step};
use countdown_model::limits::{RESERVE, WINDOW};
use countdown_model::refill::{Update, Verdict};
use countdown_tables::Slot;

use crate::advances::{Advanced, Permit};
use crate::parking::{Awaited, LineRequest};
use crate::policy::{self, Ask, Reserve, Visit};
use crate::state::Allocator;

/// What a line got.
pub struct Allocation {
    pub units: u64,
    pub advanced: Advanced,
    pub verdict: Verdict,
}

impl Allocator {
    /// Gives a line what the policy allows, and parks it if that is not enough. Older parked lines
    /// must have had their turn. If the run is near, the leaf's credit is topped up too.
    pub(crate) fn allocate(
        &mut self,
        demand: LineRequest,
        visit: Visit,
        permit: Option<Permit>,
    ) -> Allocation {
        let LineRequest { line, reported, .. } = demand;
        let credit = self.draft.ledger.own_credit(line.leaf).unwrap_or(0);
        let advanceable = permit.as_ref().map(Permit::committed_credit);
        let ask = Ask { advanceable, visit, ..self.ask(&demand) };
        if self.draft.ledger.is_provisional(line.leaf) {
            // A holder can be handed the id just before the confirmation, which wakes the line.
            let verdict = if ask.need > 0 {
                self.parking.park(demand, Awaited::Window(line.leaf), 0);
                Verdict::Parked
            } else {
                self.verdict_for_met(line, ask)
            };
            return Allocation { units: 0, advanced: Advanced::default(), verdict };
        }
        if let Some(units) = self.reserve(demand, ask) {
            let verdict = self.verdict_for_met(line, ask);
            return Allocation { units, advanced: Advanced::default(), verdict };
        }
        // Spare units on top of a reserve would pass the bounds on what a crash forfeits.
        let want = if self.draft.beyond_allowance(line) > 0 { ask.need } else { ask.want };
        let amounts = policy::allow(Ask { want, ..ask });

        // What waits for its own commit leaves the credit alone if it can.
        let logged = amounts.units.saturating_sub(if permit.is_some() { credit } else { 0 });
        let from_count = logged.min(WINDOW - ask.window - credit).min(ask.free - credit);
        let from_credit = (amounts.units - from_count).min(credit);
        let units = from_credit + from_count;
        let advanced = match units {
            0 => Advanced::default(),
            _ => self.advancer.grant(
                &mut self.draft,
                (line, reported),
                (from_credit as u8, from_count as u8),
                permit,
            ),
        };
        // Credit on top of a reserve would pass those bounds too.
        let cap = &self.draft.ledger.caps()[line.leaf];
        if demand.near && cap.held() == cap.window() {
            self.advancer.keep_credit(&mut self.draft, line.leaf, amounts.credit, ask.want > 0);
        }

        let verdict = if units >= ask.need {
            self.verdict_for_met(line, ask)
        } else if self.draft.ledger.is_exhausted(line.leaf) {
            self.parking.remove(line);
            Verdict::Exhausted
        } else {
            self.park(demand, units);
            Verdict::Parked
        };
        Allocation { units, advanced, verdict }
    }

    /// Gives a busy depot a reserve that meets its need, if one is due. Returns the units.
    fn reserve(&mut self, demand: LineRequest, ask: Ask) -> Option<u64> {
        let (ledger, LineRequest { line, reported, recent, .. }) = (&self.draft.ledger, demand);
        // Depots that wait for each other's units all get their shares. A sole depot must yield.
        // Spare units would be recalled at once while others wait, and then granted again.
        let may_have = demand.checks
            && (ask.rivals == 0 || ask.share.is_some())
            && (ask.need > 0 || !ask.contended)
            && ask.advanceable.is_none_or(|credit| credit == 0)
            && self.habits.is_depot(&demand, &ledger.caps()[line.leaf])
            && ledger.may_reserve(line.leaf)
            && !ledger
                .caps()
                .drawn_on(line.leaf)
                .any(|it| self.parking.is_awaited(Awaited::Count(it)))
            && !ledger.caps().lineage(line.leaf).any(|above| self.wanted.contains(above))
            && !self.draws_on_promised(line.leaf);
        may_have.then_some(())?;
        let (held, beyond) =
            (ledger.line_totals(line, reported).held(), self.draft.beyond_allowance(line));
        // A second line of the run would have the run's whole share once more.
        (ask.held == held - beyond).then_some(())?;
        let largest = |allowance| ledger.caps().largest_reserve(line.leaf, beyond, allowance);
        let Reserve { units, allowance } = policy::reserve(ask, held, recent.into(), largest)?;
        self.draft.return_credit(line.leaf);
        self.draft.log(&Step::Reserve {
            line,
            reported,
            units: units as u16,
            allowance: allowance as u8,
        });
        Some(units)
    }

    /// Lets parked lines have whatever the steps so far have freed.
    pub(crate) fn wake_freed(&mut self) {
        while let Some(slot) = self.draft.effects.freed.pop() {
            if self.parking.count() > 0 && self.draft.ledger.caps().get(slot).is_some() {
                self.wake(slot);
            }
        }
    }

    /// Serves, in order, the lines that wait for `slot` or an ancestor, after units came back there.
    /// Says whether one that waited for its window got any.
    pub(crate) fn wake(&mut self, slot: Slot) -> bool {
        let awaited = |count: &Slot| self.parking.is_awaited(Awaited::Count(*count));
        let counts: Vec<_> = self.draft.ledger.caps().lineage(slot).filter(awaited).collect();
        for count in counts.into_iter().rev() {
            // Each turn either takes the first line out of this queue or leaves the count dry.
            while let Some(demand) = self.parking.first_for(Awaited::Count(count))
                && let ledger = &self.draft.ledger
                && (ledger.caps()[count].units().free > 0 || ledger.is_used_up(count))
            {
                self.serve_parked(LineRequest { leftover: false, ..demand });
            }
        }
        if self.parking.lines_of(slot).next().is_some() && self.draft.ledger.is_exhausted(slot) {
            // Its lines may be in the queue of a count further up, which is only dry.
            for demand in Vec::from_iter(self.parking.demands_of(slot)) {
                self.serve_parked(demand);
            }
        }
        // Only lines that hold units are passed over, so the work does not grow with the queue.
        let (mut leftover, mut tickets) = (false, self.parking.tickets());
        while let Some(demand) = self.parking.next_for(Awaited::Window(slot), &mut tickets) {
            let ask = self.ask(&demand);
            if ask.need == 0 || policy::room(ask, leftover) > 0 {
                leftover |= self.serve_parked(LineRequest { leftover, ..demand });
            } else if ask.held == 0 {
                break;
            }
        }
        self.leftovers[1].remove(&slot);
        self.leftovers[0].extend(leftover.then_some(slot));
        leftover
    }

    /// Says whether the line got any unit. Its request is old, so that earns no credit.
    fn serve_parked(&mut self, demand: LineRequest) -> bool {
        let Allocation { units, verdict, .. } =
            self.allocate(LineRequest { near: false, ..demand }, Visit::Hop, None);
        if units > 0 || verdict == Verdict::Exhausted {
            let update = self.draft.update(demand.line, verdict);
            self.draft.outbox.after_commit(demand.run).updates.push(update);
        }
        units > 0
    }

    fn ask(&self, demand: &LineRequest) -> Ask {
        let (caps, LineKey { leaf, run, .. }) = (self.draft.ledger.caps(), demand.line);
        let credit = self.draft.ledger.own_credit(leaf).unwrap_or(0);
        let totals = self.draft.ledger.line_totals(demand.line, demand.reported);
        let lines = caps[leaf].lines();
        let rivals = self.parking.lines_of(leaf).filter(|line| *line != demand.line);
        let mut ask = Ask {
            need: demand.need.saturating_sub(totals.granted),
            want: demand.want.saturating_sub(totals.granted),
            stock: demand.want.saturating_sub(totals.settled()),
            held: lines.iter().filter(|it| it.run == run).map(|it| it.part()).sum(),
            window: caps[leaf].window() - credit + self.draft.ledger.inherited_window(leaf),
            lines: lines.len() as u64 + u64::from(totals.held() == 0),
            rivals: rivals.take(policy::MIN_HOLDERS as usize).count() as u64,
            free: u64::MAX,
            surplus: u64::MAX,
            visit: Visit::Hop,
            share: self.habits.share(demand, &self.draft.ledger),
            is_pressed: demand.is_pressed,
            contended: self.is_contended(leaf),
            leftover: demand.leftover,
            advanceable: None,
            kept_for_log: self.kept_for_log,
        };
        for units in caps.drawn_on(leaf).map(|count| caps[count].units()) {
            let (free, outstanding) = (units.free + credit, units.outstanding - credit);
            ask.free = ask.free.min(free);
            ask.surplus = ask.surplus.min(free.saturating_sub(outstanding));
        }
        ask
    }

    fn is_contended(&self, leaf: Slot) -> bool {
        let is_awaited =
            |count| self.parking.is_awaited(Awaited::Count(count)) || self.wanted.contains(count);
        let others_wait = (self.parking.count() > 0 || !self.wanted.is_empty())
            && (self.parking.is_awaited(Awaited::Window(leaf))
                || self.draft.ledger.caps().drawn_on(leaf).any(is_awaited));
        others_wait || self.draft.ledger.draws_on_debt(leaf) || self.draws_on_promised(leaf)
    }

    /// Whether spare units for `leaf` could leave too few for a delegation that is under way.
    fn draws_on_promised(&self, leaf: Slot) -> bool {
        let ledger = &self.draft.ledger;
        ledger.is_issuing() && {
            let count = ledger.caps().fund(leaf);
            let promised = ledger.promised_units(count);
            promised > 0 && ledger.caps()[count].units().free.saturating_sub(RESERVE) / 2 < promised
        }
    }

    /// Gives a new leaf its credit in the entry that makes it usable, so that its first read waits for
    /// no other. A pooled leaf's units are its siblings' too, so it gets none before it reads.
    pub(crate) fn credit_at_birth(&mut self, leaf: Slot) {
        let (ledger, cap) = (&self.draft.ledger, &self.draft.ledger.caps()[leaf]);
        let is_reader =
            !(cap.writes() || cap.for_mirror || cap.pooled || ledger.is_held_by_a_team(leaf));
        let is_usable = !(ledger.is_provisional(leaf) || ledger.caps().is_revoked(leaf));
        // A repeated command names its leaves again.
        if is_reader && is_usable && !cap.may_have_served() && !self.is_contended(leaf) {
            let (surplus, kept_for_log) = (cap.units().free, self.kept_for_log);
            let target = policy::credit(Ask { surplus, kept_for_log, ..Ask::default() }, 0, 0);
            self.advancer.keep_credit(&mut self.draft, leaf, target, true);
        }
    }

    /// While others wait, a line keeps only the units that its own reads wait for.
    fn verdict_for_met(&mut self, line: LineKey, ask: Ask) -> Verdict {
        if ask.contended {
            self.parking.remove(line);
            if self.is_contended(line.leaf) && self.draft.ledger.find_line(line).is_some() {
                return Verdict::Recall;
            }
        }
        policy::trim(ask).map_or(Verdict::Open, Verdict::Trim)
    }

    /// Only the first to wait looks for units to recall. While the wait lasts, a line that reports
    /// or gets units is recalled by the same update.
    fn park(&mut self, demand: LineRequest, units: u64) {
        let (caps, leaf) = (self.draft.ledger.caps(), demand.line.leaf);
        let dry = caps.drawn_on(leaf).find(|count| caps[*count].units().free == 0);
        let awaited = dry.map_or(Awaited::Window(leaf), Awaited::Count);
        let leaves = match awaited {
            _ if self.parking.is_awaited(awaited) => Vec::new(),
            Awaited::Count(count) => self.draft.ledger.pool(count),
            Awaited::Window(leaf) => vec![leaf],
        };
        self.parking.park(demand, awaited, units);
        for leaf in leaves {
            if dry.is_some() {
                self.draft.return_credit(leaf);
            }
            self.recall(leaf);
        }
    }

    pub(crate) fn recall(&mut self, leaf: Slot) {
        let (cap, id) = (&self.draft.ledger.caps()[leaf], self.draft.ledger.caps().id(leaf));
        // Stopped lines, and a revoked leaf's, have already been told to give everything back.
        for open in cap.lines().iter().filter(|_| !self.draft.ledger.caps().is_revoked(leaf)) {
            let line = LineKey { leaf, run: open.run, id: open.id };
            if !self.parking.contains(line) && !open.stopped {
                let update = Update::bare(id, line.id, Verdict::Recall);
                self.draft.outbox.at_once(self.draft.ledger.runs().serial(line.run), update);
            }
        }
    }
}
