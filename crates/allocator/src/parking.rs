//! The queue of lines that wait for units to come back.
//!
//! A line waits for the nearest dry count that its leaf draws on, or else for its leaf's window.
//! So a leaf whose window is on silent peers holds up no other leaf.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use countdown_ledger::LineKey;
use countdown_model::RunId;
use countdown_model::refill::LineTotals;
use countdown_tables::Slot;
use foldhash::fast::FixedState;

use crate::policy::MIN_LEFTOVER;

/// The units that a line gets before the next has its turn, so that a backlog cannot keep a shrunken
/// window to itself. With shorter turns, the small remainders of a window never merge again.
const TURN: u64 = MIN_LEFTOVER;

/// What a line last asked for, as granted totals.
#[derive(Clone, Copy, Debug)]
pub struct LineRequest {
    pub line: LineKey,
    pub run: RunId,
    pub reported: LineTotals,
    pub need: u64,
    pub want: u64,
    /// The line's reads in the last second.
    pub recent: u16,
    /// Its reads need more than an even part of the window.
    pub is_pressed: bool,
    /// How many depots its reader says that it has.
    pub depots: u8,
    /// Its run is close enough to the leader to gain from credit.
    pub near: bool,
    /// Its run makes checks.
    pub checks: bool,
    /// A parked line has just had units, ahead of this one.
    pub leftover: bool,
}

/// What has too few units for a parked line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Awaited {
    Count(Slot),
    Window(Slot),
}

#[derive(Clone, Debug)]
pub struct Parked {
    pub demand: LineRequest,
    pub awaited: Awaited,
    /// Lower tickets are served first.
    ticket: u64,
    /// The units that it has had in its present turn.
    in_turn: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Parking {
    lines: BTreeMap<LineKey, Parked>,
    queue: BTreeMap<(Awaited, u64), LineKey>,
    by_run: HashMap<RunId, usize, FixedState>,
    last_ticket: u64,
}

impl Parking {
    pub fn count(&self) -> usize {
        self.lines.len()
    }

    pub fn count_of(&self, run: RunId) -> usize {
        self.by_run.get(&run).copied().unwrap_or(0)
    }

    pub fn contains(&self, line: LineKey) -> bool {
        self.lines.contains_key(&line)
    }

    pub fn all(&self) -> impl Iterator<Item = &Parked> {
        self.lines.values()
    }

    pub fn lines_of(&self, leaf: Slot) -> impl Iterator<Item = LineKey> {
        let from = self.lines.range(LineKey { leaf, run: 0, id: 0 }..);
        from.map(|(line, _)| *line).take_while(move |line| line.leaf == leaf)
    }

    pub fn demands_of(&self, leaf: Slot) -> impl Iterator<Item = LineRequest> {
        self.lines_of(leaf).map(|line| self.lines[&line].demand)
    }

    /// It searches only if the run has any.
    pub fn lines_of_run(&self, run: RunId) -> Vec<LineKey> {
        let lines = self.all().filter(|parked| parked.demand.run == run);
        lines.take(self.count_of(run)).map(|parked| parked.demand.line).collect()
    }

    /// All tickets so far. A line that goes to the back of its queue gets a later one.
    pub fn tickets(&self) -> Range<u64> {
        0..self.last_ticket + 1
    }

    /// The first line that waits for `awaited` with one of `tickets`, which then begin after it.
    pub fn next_for(&self, awaited: Awaited, tickets: &mut Range<u64>) -> Option<LineRequest> {
        let mut queued = self.queue.range((awaited, tickets.start)..(awaited, tickets.end));
        let ((_, ticket), line) = queued.next()?;
        tickets.start = ticket + 1;
        Some(self.lines[line].demand)
    }

    pub fn first_for(&self, awaited: Awaited) -> Option<LineRequest> {
        self.next_for(awaited, &mut self.tickets())
    }

    pub fn is_awaited(&self, awaited: Awaited) -> bool {
        self.first_for(awaited).is_some()
    }

    /// Whether the queue and the sums agree with the lines.
    pub fn is_sound(&self) -> bool {
        let queued = self.all().map(|it| ((it.awaited, it.ticket), it.demand.line));
        let mut by_run = HashMap::<_, _, FixedState>::default();
        self.all().for_each(|parked| *by_run.entry(parked.demand.run).or_default() += 1);
        self.queue == queued.collect() && self.by_run == by_run
    }

    /// Replaces the demand of a line that is parked, and says whether it is.
    pub fn renew(&mut self, demand: &LineRequest) -> bool {
        self.lines.get_mut(&demand.line).map(|parked| parked.demand = *demand).is_some()
    }

    /// Parks a line that has just had `units`. One that is parked already keeps its ticket, unless
    /// it waits for a window and has had a whole turn.
    pub fn park(&mut self, demand: LineRequest, awaited: Awaited, units: u64) {
        self.last_ticket += 1;
        let (demand, mut ticket, mut in_turn) = match self.remove(demand.line) {
            Some(parked) => (parked.demand, parked.ticket, parked.in_turn + units),
            None => (demand, self.last_ticket, units),
        };
        if in_turn >= TURN && matches!(awaited, Awaited::Window(_)) {
            (ticket, in_turn) = (self.last_ticket, 0);
        }
        *self.by_run.entry(demand.run).or_default() += 1;
        self.queue.insert((awaited, ticket), demand.line);
        self.lines.insert(demand.line, Parked { demand, awaited, ticket, in_turn });
    }

    pub fn remove(&mut self, line: LineKey) -> Option<Parked> {
        let parked = self.lines.remove(&line)?;
        self.queue.remove(&(parked.awaited, parked.ticket));
        match self.count_of(parked.demand.run) {
            0 | 1 => self.by_run.remove(&parked.demand.run),
            count => self.by_run.insert(parked.demand.run, count - 1),
        };
        Some(parked)
    }
}
