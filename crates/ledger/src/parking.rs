//! Meeting a line's need, or parking the line until units come back.
//!
//! A line waits for the nearest dry count that its leaf draws on, or else for its leaf's window.
//! Only the first kind joins a queue that other leaves share, so a leaf whose window is on silent
//! peers holds up no other leaf.

use countdown_model::refill::Verdict;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::caps::Cap;
use crate::lines::{Line, LineRef};
use crate::outbox::Outbox;
use crate::policy::{self, Ask};
use crate::table::Slot;

/// A line's unmet need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    /// Lower tickets are served first. A line keeps its ticket until its need is met.
    pub ticket: u64,
    /// The granted total that it waits for.
    pub need: u64,
    /// The dry count in whose queue it stands, or `None` if it waits for the window.
    pub on: Option<Slot>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Queues {
    last_ticket: u64,
    /// The leaf of each line that waits for a count, by that count and the line's ticket.
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub waiting: imbl::OrdMap<(Slot, u64), Slot>,
}

impl Ledger {
    /// Gives a line what the rule allows towards the totals `need` and `want`, and parks it if that
    /// is not enough. Returns its verdict and share. Older parked lines must have had their turn,
    /// and it is `leftover` if one of them got any.
    pub(crate) fn attend(
        &mut self,
        at: LineRef,
        (need, want): (u64, u64),
        leftover: bool,
        outbox: &mut Outbox,
    ) -> (Verdict, u8) {
        let mut supply = self.caps.supply(at.leaf);
        let leaf = &self.caps[at.leaf];
        let line = &leaf.lines[at.index];
        let same_run = leaf.lines.iter().filter(|other| other.run == line.run);
        let ask = Ask {
            need: need.saturating_sub(line.granted),
            want: want.saturating_sub(line.granted),
            held: same_run.map(|line| line.held()).sum(),
            window: leaf.window,
            lines: leaf.lines.len() as u64,
            free: supply.free,
            surplus: supply.surplus,
            contended: supply.contended,
            leftover,
        };
        let allowance = policy::allow(ask);
        if allowance.units > 0 {
            self.hand_out(at, allowance.units);
        }
        if allowance.units >= ask.need {
            if supply.contended {
                self.unpark(at);
                if self.caps.supply(at.leaf).contended && self.mark_recalled(at) {
                    return (Verdict::Recall, 0);
                }
            }
            return (Verdict::Open, allowance.share);
        }
        supply = self.caps.supply(at.leaf);
        if supply.exhausted {
            self.unpark(at);
            return (Verdict::Exhausted, 0);
        }
        self.park(at, need, supply.dry, outbox);
        (Verdict::Parked, 0)
    }

    /// Serves, in order, the lines that wait for `slot` or an ancestor, after units came back there.
    /// Says whether one that waited for its window got any.
    pub(crate) fn wake(&mut self, slot: Slot, outbox: &mut Outbox) -> bool {
        let counts = self.caps.lineage(slot).filter(|count| self.caps[*count].queued > 0);
        for count in counts.collect::<Vec<_>>().into_iter().rev() {
            self.wake_count(count, outbox);
        }
        self.wake_window(slot, outbox)
    }

    pub(crate) fn unpark(&mut self, at: LineRef) {
        let Some(parked) = self.line(at).parked else { return };
        self.line_mut(at).parked = None;
        self.caps[at.leaf].parked -= 1;
        self.totals.parked -= 1;
        self.leave_queue(parked);
    }

    /// Tells a line that it gets no more units, and why.
    pub(crate) fn turn_away(&mut self, at: LineRef, verdict: Verdict, outbox: &mut Outbox) {
        self.unpark(at);
        self.push(at, verdict, outbox);
        self.close_if_settled(at);
    }

    fn park(&mut self, at: LineRef, need: u64, on: Option<Slot>, outbox: &mut Outbox) {
        let before = self.line(at).parked;
        let ticket = before.map(|parked| parked.ticket).unwrap_or_else(|| {
            self.caps[at.leaf].parked += 1;
            self.totals.parked += 1;
            self.queues.last_ticket += 1;
            self.queues.last_ticket
        });
        self.line_mut(at).parked = Some(Parked { ticket, need, on });
        if before.and_then(|parked| parked.on) != on {
            before.into_iter().for_each(|parked| self.leave_queue(parked));
            on.into_iter().for_each(|count| self.join_queue(count, ticket, at.leaf, outbox));
        }
        if on.is_none() {
            self.recall(at.leaf, outbox);
        }
    }

    /// Only the first to wait searches the pool for lines to recall. While the queue lasts, a line
    /// that gets units is recalled by the same update.
    fn join_queue(&mut self, count: Slot, ticket: u64, leaf: Slot, outbox: &mut Outbox) {
        self.queues.waiting.insert((count, ticket), leaf);
        self.caps[count].queued += 1;
        if self.caps[count].queued == 1 {
            let drawing = |cap: &Cap| cap.pooled && cap.units.outstanding > 0;
            for leaf in self.caps.subtree(count, drawing) {
                self.recall(leaf, outbox);
            }
        }
    }

    fn leave_queue(&mut self, parked: Parked) {
        if let Some(count) = parked.on {
            self.queues.waiting.remove(&(count, parked.ticket));
            self.caps[count].queued -= 1;
        }
    }

    fn recall(&mut self, leaf: Slot, outbox: &mut Outbox) {
        // A revoked leaf's lines have already been told to give everything back.
        if self.caps[leaf].revoked {
            return;
        }
        while let Some(at) = self.find_line(leaf, Line::is_due_a_recall) {
            self.mark_recalled(at);
            self.push(at, Verdict::Recall, outbox);
        }
    }

    /// Says whether the line is due a recall.
    fn mark_recalled(&mut self, at: LineRef) -> bool {
        let due = self.line(at).is_due_a_recall();
        if due {
            self.line_mut(at).recalled = true;
        }
        due
    }

    /// Each turn either takes the first line out of this queue or leaves the count dry.
    fn wake_count(&mut self, count: Slot, outbox: &mut Outbox) {
        loop {
            let units = self.caps[count].units;
            if units.free == 0 && units.outstanding > 0 {
                return;
            }
            let first = self.queues.waiting.range((count, 0)..=(count, u64::MAX)).next();
            let Some((&(_, ticket), &leaf)) = first else { return };
            self.attend_parked(leaf, ticket, false, outbox);
        }
    }

    fn wake_window(&mut self, leaf: Slot, outbox: &mut Outbox) -> bool {
        let (mut last, mut granted) = (0, false);
        while self.caps[leaf].parked > 0 && self.caps[leaf].window < countdown_model::limits::WINDOW
        {
            let Cap { lines, window, .. } = &self.caps[leaf];
            // Attending a line takes a pass over all, so those that would get nothing are left out.
            let due = lines.iter().filter_map(|line| {
                let parked = line.parked.filter(|it| it.on.is_none() && it.ticket > last)?;
                let (held, need) = (line.held(), parked.need.saturating_sub(line.granted));
                let gains = need == 0 || policy::room(*window, held, need, granted) > 0;
                gains.then_some(parked.ticket)
            });
            let Some(ticket) = due.min() else { break };
            granted |= self.attend_parked(leaf, ticket, granted, outbox);
            last = ticket;
        }
        granted
    }

    /// Says whether the line got any unit.
    fn attend_parked(
        &mut self,
        leaf: Slot,
        ticket: u64,
        leftover: bool,
        outbox: &mut Outbox,
    ) -> bool {
        let at = self.find_line(leaf, |line| line.parked.is_some_and(|p| p.ticket == ticket));
        let at = at.expect("a ticket belongs to a line");
        let (granted, need) = (self.line(at).granted, self.line(at).parked.map_or(0, |p| p.need));
        let (verdict, _) = self.attend(at, (need, need), leftover, outbox);
        let got_any = self.line(at).granted > granted;
        if verdict != Verdict::Parked || got_any {
            self.push(at, verdict, outbox);
        }
        self.close_if_settled(at);
        got_any
    }
}
