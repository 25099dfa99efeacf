//! What readers ask of the budget, and what they tell it.

use countdown_model::{LineId, Refusal};

use super::{Budget, Taken, Unit};
use crate::Time;
use crate::line::{Leaf, Line, Waiter};
use crate::memory::LINE_BYTES;

const MAX_LINES: usize = 1 << 18;

impl<W> Budget<W> {
    /// A unit for one read. If it has to wait, this returns `None`, and what `waiter` makes comes
    /// out of [`Self::poll_woken`] exactly once.
    pub fn take(&mut self, now: Time, leaf: Leaf, waiter: impl FnOnce() -> W) -> Option<Taken> {
        self.take_for(now, leaf, waiter, true)
    }

    /// The same, for a read that has had a unit and put it back. It says nothing new of the reader.
    pub fn take_again(
        &mut self,
        now: Time,
        leaf: Leaf,
        waiter: impl FnOnce() -> W,
    ) -> Option<Taken> {
        self.take_for(now, leaf, waiter, false)
    }

    fn take_for(
        &mut self,
        now: Time,
        leaf: Leaf,
        waiter: impl FnOnce() -> W,
        is_new: bool,
    ) -> Option<Taken> {
        let batch = self.exchange.next_sequence();
        let (id, line) = match self.line_for(leaf) {
            Ok(found) => found,
            Err(refusal) => return Some(Err(refusal)),
        };
        if is_new {
            line.on_read(now);
        }
        let taken = Unit::take(id, line, false).map(Ok);
        if taken.is_none() {
            line.waiters.push_back(Waiter { since: now, batch, waker: waiter() });
            self.waiting += 1;
            self.stats.waited += 1;
        }
        self.review(now, id);
        taken
    }

    /// Ends the wait of the read that `is_it` picks, unless that is over. Returns whether it did.
    pub fn withdraw(&mut self, now: Time, leaf: Leaf, is_it: impl Fn(&W) -> bool) -> bool {
        let Some(&id) = self.by_leaf.get(&leaf) else { return false };
        let waiters = self.lines.get_mut(&id).map(|line| &mut line.waiters);
        let found = waiters.and_then(|all| all.remove(all.iter().position(|it| is_it(&it.waker))?));
        self.waiting -= usize::from(found.is_some());
        self.review(now, id);
        found.is_some()
    }

    /// The reader expects to make about `reads` reads here soon. Returns whether it is already known
    /// to hold the capability.
    pub fn announce(&mut self, now: Time, leaf: Leaf, reads: u8) -> bool {
        let Ok((id, line)) = self.line_for(leaf) else { return false };
        line.demand.on_announcement(now, reads);
        let known = line.terms.is_some();
        self.review(now, id);
        known
    }

    /// The reader or a grantor says that the reader is on its way here, so its stay begins now.
    pub fn expect(&mut self, now: Time, leaf: Leaf) {
        let Ok((id, line)) = self.line_for(leaf) else { return };
        line.demand.on_expected(now);
        self.review(now, id);
    }

    /// The reader spreads its reads over `depots` peers, of which this is one.
    pub fn set_depots(&mut self, now: Time, leaf: Leaf, depots: u8) {
        let Ok((id, line)) = self.line_for(leaf) else { return };
        line.demand.on_announcement(now, 0);
        self.lines.entry(id).and_modify(|line| line.set_depots(depots, &self.exchange));
        if depots > 1 && self.takes_reserves {
            self.pulse.on_busy(now);
        }
        self.review(now, id);
    }

    /// The reader has moved to another peer, which needs the units that are spare here.
    pub fn release(&mut self, now: Time, leaf: Leaf) {
        if let Some(&id) = self.by_leaf.get(&leaf) {
            self.change(now, id, Line::on_release);
        }
    }

    /// While no reader is connected the run sends no heartbeat, so its enrolment and idle credit end.
    pub fn set_deserted(&mut self, is_deserted: bool) {
        self.is_deserted = is_deserted;
    }

    /// A read was refused because its file has no source.
    pub fn on_no_source(&mut self, now: Time, leaf: Leaf) {
        if let Some(&id) = self.by_leaf.get(&leaf) {
            self.change(now, id, Line::on_no_source);
        }
    }

    /// The unit's reply has been handed to the network, or its connection ended part way.
    pub fn spend(&mut self, now: Time, unit: Unit) {
        self.stats.served += 1;
        self.change(now, unit.line, |line| line.on_served(now));
    }

    /// No byte was sent for this unit.
    pub fn put_back(&mut self, now: Time, unit: Unit) {
        self.change(now, unit.line, |line| line.account.put_back());
    }

    /// [`Self::put_back`], with no [`Self::take_again`] to follow. So this unit earns no reserve.
    pub fn give_up(&mut self, now: Time, unit: Unit) {
        self.change(now, unit.line, |line| {
            line.account.put_back();
            line.demand.recent.forget_one();
        });
    }

    /// The next read whose wait is over.
    pub fn poll_woken(&mut self) -> Option<(W, Taken)> {
        self.woken.pop_front()
    }

    fn line_for(&mut self, leaf: Leaf) -> Result<(LineId, &mut Line<W>), Refusal> {
        if let Some(refusal) = &self.closed {
            return Err(refusal.clone());
        }
        if self.revoked.iter().any(|set| set.contains(&leaf.cap)) {
            return Err(Refusal::Revoked);
        }
        let id = match self.by_leaf.get(&leaf) {
            Some(&id) => id,
            None if self.lines.len() >= MAX_LINES => {
                return Err(Refusal::Unavailable(format!(
                    "the peer is serving {MAX_LINES} capabilities, its limit; try later"
                )));
            }
            None => {
                self.memory.require_room(leaf.reader)?;
                self.memory.charge(leaf.reader, LINE_BYTES);
                self.next_line += 1;
                self.by_leaf.insert(leaf, self.next_line);
                self.next_line
            }
        };
        Ok((id, self.lines.entry(id).or_insert_with(|| Line::new(leaf))))
    }
}
