//! The lines that wait for units to come back.
//!
//! A line waits for the nearest dry count that its leaf draws on, or else for its leaf's window.
//! Only the first kind joins a queue that other leaves share, so a leaf whose window is on silent
//! peers holds up no other leaf.

use std::collections::{BTreeMap, HashMap};

use countdown_model::RunId;
use countdown_model::refill::LineTotals;
use foldhash::fast::FixedState;

use super::policy::MIN_LEFTOVER;
use crate::lines::LineKey;
use crate::table::Slot;

/// The units that a line gets before the next has its turn, so that a backlog cannot keep a shrunken
/// window to itself. With shorter turns, the small remainders of a window never merge again.
const TURN: u64 = MIN_LEFTOVER;

/// What a line last asked for, as granted totals.
#[derive(Clone, Copy, Debug)]
pub struct Wish {
    pub line: LineKey,
    pub run: RunId,
    pub reported: LineTotals,
    pub need: u64,
    pub want: u64,
    /// A parked line has just had units, ahead of this one.
    pub leftover: bool,
}

#[derive(Clone, Debug)]
pub struct Parked {
    pub wish: Wish,
    /// Lower tickets are served first. A line keeps its ticket until its need is met.
    ticket: u64,
    /// The dry count in whose queue it stands, or `None` if it waits for the window.
    pub on: Option<Slot>,
    /// The units that it has had in its present turn.
    in_turn: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Parking {
    /// Each leaf's parked lines, in the order of their turns.
    by_leaf: HashMap<Slot, Vec<Parked>, FixedState>,
    /// The lines that wait for a count, by that count and their ticket.
    queues: BTreeMap<(Slot, u64), LineKey>,
    by_run: HashMap<RunId, usize, FixedState>,
    count: usize,
    last_ticket: u64,
}

impl Parking {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn count_of(&self, run: RunId) -> usize {
        self.by_run.get(&run).copied().unwrap_or(0)
    }

    pub fn of(&self, leaf: Slot) -> &[Parked] {
        self.by_leaf.get(&leaf).map_or(&[], Vec::as_slice)
    }

    pub fn lines_of(&self, leaf: Slot) -> impl Iterator<Item = LineKey> {
        self.of(leaf).iter().map(|parked| parked.wish.line)
    }

    /// In no order.
    pub fn all(&self) -> impl Iterator<Item = &Parked> {
        self.by_leaf.values().flatten()
    }

    /// Whether the queues and the sums agree with the lines.
    pub fn is_sound(&self) -> bool {
        let queued = self.all().filter_map(|it| Some(((it.on?, it.ticket), it.wish.line)));
        let mut by_run = HashMap::<_, _, FixedState>::default();
        self.all().for_each(|parked| *by_run.entry(parked.wish.run).or_default() += 1);
        self.queues == queued.collect() && self.by_run == by_run && self.count == self.all().count()
    }

    /// In no order. It searches only if the run has any.
    pub fn lines_of_run(&self, run: RunId) -> Vec<LineKey> {
        let lines = self.all().filter(|parked| parked.wish.run == run);
        lines.take(self.count_of(run)).map(|parked| parked.wish.line).collect()
    }

    pub fn wish(&self, line: LineKey) -> Option<Wish> {
        self.of(line.leaf).iter().map(|parked| parked.wish).find(|wish| wish.line == line)
    }

    /// The line that has waited longest for `count`.
    pub fn first_for(&self, count: Slot) -> Option<LineKey> {
        self.queues.range((count, 0)..=(count, u64::MAX)).next().map(|(_, line)| *line)
    }

    /// Replaces the wish of a line that is parked, and says whether it is.
    pub fn renew(&mut self, wish: &Wish) -> bool {
        let mut parked = self.by_leaf.get_mut(&wish.line.leaf).into_iter().flatten();
        parked.find(|it| it.wish.line == wish.line).map(|it| it.wish = *wish).is_some()
    }

    /// Parks a line, or moves it to another queue with the ticket that it has.
    pub fn park(&mut self, wish: Wish, on: Option<Slot>) {
        let lines = self.by_leaf.entry(wish.line.leaf).or_default();
        let index = lines.iter().position(|it| it.wish.line == wish.line).unwrap_or_else(|| {
            (self.count, self.last_ticket) = (self.count + 1, self.last_ticket + 1);
            *self.by_run.entry(wish.run).or_default() += 1;
            lines.push(Parked { wish, ticket: self.last_ticket, on: None, in_turn: 0 });
            lines.len() - 1
        });
        let ticket = lines[index].ticket;
        if let Some(count) = std::mem::replace(&mut lines[index].on, on) {
            self.queues.remove(&(count, ticket));
        }
        self.queues.extend(on.map(|count| ((count, ticket), wish.line)));
    }

    /// Counts `units` toward a parked line's turn. After a whole turn, it goes behind the others that
    /// wait for its leaf's window. Its place in a count's queue stays.
    pub fn on_units(&mut self, line: LineKey, units: u64) {
        if let Some(lines) = self.by_leaf.get_mut(&line.leaf)
            && let Some(index) = lines.iter().position(|it| it.wish.line == line)
        {
            lines[index].in_turn += units;
            if lines[index].in_turn >= TURN {
                lines[index].in_turn = 0;
                lines[index..].rotate_left(1);
            }
        }
    }

    pub fn remove(&mut self, line: LineKey) -> Option<Wish> {
        let lines = self.by_leaf.get_mut(&line.leaf)?;
        let parked = lines.remove(lines.iter().position(|it| it.wish.line == line)?);
        if lines.is_empty() {
            self.by_leaf.remove(&line.leaf);
        }
        parked.on.map(|count| self.queues.remove(&(count, parked.ticket)));
        self.count -= 1;
        match self.count_of(parked.wish.run) {
            0 | 1 => self.by_run.remove(&parked.wish.run),
            count => self.by_run.insert(parked.wish.run, count - 1),
        };
        Some(parked.wish)
    }
}
