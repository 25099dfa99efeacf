//! Meeting a line's need, or parking the line until units come back.

use countdown_tables::Slot;
use serde::Deserialize;

use super::Ledger;
use super::caps::Cap;
use super::lines::LineRef;
use super::messages::WINDOW;
use super::policy::{self, Ask};

/// A line's unmet need.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Parked {
    /// Lower tickets are served first. A line keeps its ticket until its need is met.
    pub ticket: u64,
    /// The granted total that it waits for.
    pub need: u64,
    /// The dry count in whose queue it stands, or `None` if it waits for the window.
    pub on: Option<Slot>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Queues {
    last_ticket: u64,
    /// The leaf of each line that waits for a count, by that count and the line's ticket.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub waiting: imbl::OrdMap<(Slot, u64), Slot>,
}

impl Ledger {
    /// Gives a line what the rule allows towards the totals `need` and `want`, and parks it if that
    /// is not enough. Older parked lines must have had their turn,
    /// and it is `leftover` if one of them got any.
    pub fn attend(&mut self, at: LineRef, (need, want): (u64, u64), leftover: bool) {
        let mut supply = self.caps.supply(at.leaf);
        let leaf = &self.caps[at.leaf];
        let line = &leaf.lines[at.index];
        let same_run = leaf.lines.iter().filter(|other| other.run == line.run);
        // Seats take turns with one share.
        let other_seats = (leaf.lines.iter().enumerate())
            .filter(|(index, other)| other.moved.seated && *index != at.index);
        let ask = Ask {
            need: need.saturating_sub(line.granted),
            want: want.saturating_sub(line.granted),
            held: same_run.map(|line| line.held()).sum::<u64>().min(leaf.window),
            window: leaf.window,
            lines: (leaf.lines.len() - other_seats.count()) as u64,
            free: supply.free,
            surplus: supply.surplus,
            contended: supply.contended,
            leftover,
        };
        let units = policy::allow(ask);
        if units > 0 {
            self.hand_out(at, units);
            // No recall reaches a unit that has gone into a voucher.
            if supply.queued {
                self.dissolve_ring(at.leaf);
            }
        }
        if units >= ask.need {
            if supply.contended {
                self.unpark(at);
            }
            return;
        }
        supply = self.caps.supply(at.leaf);
        if supply.exhausted {
            self.unpark(at);
            return;
        }
        self.park(at, need, supply.dry);
    }

    /// Serves, in order, the lines that wait for `slot` or an ancestor, after units came back there.
    /// Says whether one that waited for its window got any.
    pub fn wake(&mut self, slot: Slot) -> bool {
        let counts = self.caps.lineage(slot).filter(|count| self.caps[*count].queued > 0);
        for count in counts.collect::<Vec<_>>().into_iter().rev() {
            self.wake_count(count);
        }
        self.wake_window(slot)
    }

    pub fn unpark(&mut self, at: LineRef) {
        let Some(parked) = self.line(at).parked else { return };
        self.line_mut(at).parked = None;
        self.caps[at.leaf].parked -= 1;
        self.leave_queue(parked);
    }

    /// The line gets no more units.
    pub fn turn_away(&mut self, at: LineRef) {
        self.unpark(at);
        self.close_if_settled(at);
    }

    fn park(&mut self, at: LineRef, need: u64, on: Option<Slot>) {
        let before = self.line(at).parked;
        let ticket = before.map(|parked| parked.ticket).unwrap_or_else(|| {
            self.caps[at.leaf].parked += 1;
            self.queues.last_ticket += 1;
            self.queues.last_ticket
        });
        self.line_mut(at).parked = Some(Parked { ticket, need, on });
        if before.and_then(|parked| parked.on) != on {
            before.into_iter().for_each(|parked| self.leave_queue(parked));
            on.into_iter().for_each(|count| self.join_queue(count, ticket, at.leaf));
        }
        if on.is_none() {
            self.suspect_ring(at.leaf);
        }
    }

    fn join_queue(&mut self, count: Slot, ticket: u64, leaf: Slot) {
        self.queues.waiting.insert((count, ticket), leaf);
        self.caps[count].queued += 1;
        if self.caps[count].queued == 1 {
            let drawing = |cap: &Cap| cap.pooled && cap.units.outstanding > 0;
            for leaf in self.caps.subtree(count, drawing) {
                self.dissolve_ring(leaf);
            }
        }
    }

    fn leave_queue(&mut self, parked: Parked) {
        if let Some(count) = parked.on {
            self.queues.waiting.remove(&(count, parked.ticket));
            self.caps[count].queued -= 1;
        }
    }

    /// Each turn either takes the first line out of this queue or leaves the count dry.
    fn wake_count(&mut self, count: Slot) {
        loop {
            let units = self.caps[count].units;
            if units.free == 0 && units.outstanding > 0 {
                return;
            }
            let first = self.queues.waiting.range((count, 0)..=(count, u64::MAX)).next();
            let Some((&(_, ticket), &leaf)) = first else { return };
            self.attend_parked(leaf, ticket, false);
        }
    }

    fn wake_window(&mut self, leaf: Slot) -> bool {
        let (mut last, mut granted) = (0, false);
        while self.caps[leaf].parked > 0 && self.caps[leaf].window < WINDOW {
            let Cap { lines, window, .. } = &self.caps[leaf];
            // Attending a line takes a pass over all, so those that would get nothing are left out.
            let due = lines.iter().filter_map(|line| {
                let parked = line.parked.filter(|it| it.on.is_none() && it.ticket > last)?;
                let (held, need) =
                    (line.held().min(*window), parked.need.saturating_sub(line.granted));
                let gains = need == 0 || policy::room(*window, held, need, granted) > 0;
                gains.then_some(parked.ticket)
            });
            let Some(ticket) = due.min() else { break };
            granted |= self.attend_parked(leaf, ticket, granted);
            last = ticket;
        }
        granted
    }

    /// Says whether the line got any unit.
    fn attend_parked(&mut self, leaf: Slot, ticket: u64, leftover: bool) -> bool {
        let at = self.find_line(leaf, |line| line.parked.is_some_and(|p| p.ticket == ticket));
        let at = at.expect("a ticket belongs to a line");
        let (granted, need) = (self.line(at).granted, self.line(at).parked.map_or(0, |p| p.need));
        self.attend(at, (need, need), leftover);
        let got_any = self.line(at).granted > granted;
        self.close_if_settled(at);
        got_any
    }
}
