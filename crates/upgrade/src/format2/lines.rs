//! Which run holds how much of which leaf.

use countdown_model::LineId;
use countdown_tables::Slot;
use serde::Deserialize;

use super::Ledger;
use super::caps::Settlement;
use super::parking::Parked;
use super::ring::Moved;

/// One leaf's units at one run, as running totals.
#[derive(Clone, Deserialize)]
pub struct Line {
    pub run: Slot,
    pub id: LineId,
    /// Its place in the run's list of lines.
    pub entry: u32,
    pub granted: u64,
    pub served: u64,
    pub returned: u64,
    pub parked: Option<Parked>,
    _recalled: bool,
    /// A snapshot stores it apart.
    #[serde(skip)]
    pub moved: Moved,
}

/// Where a line is. Valid until a line of that leaf is closed.
#[derive(Clone, Copy)]
pub struct LineRef {
    pub leaf: Slot,
    pub index: usize,
}

impl Line {
    pub fn held(&self) -> u64 {
        self.granted - self.served - self.returned
    }

    /// Whether it has units or waits for some.
    pub fn is_active(&self) -> bool {
        self.held() > 0 || self.parked.is_some()
    }
}

impl Ledger {
    pub fn line(&self, at: LineRef) -> &Line {
        &self.caps[at.leaf].lines[at.index]
    }

    pub fn line_mut(&mut self, at: LineRef) -> &mut Line {
        &mut self.caps[at.leaf].lines[at.index]
    }

    pub fn find_line(&self, leaf: Slot, is_it: impl Fn(&Line) -> bool) -> Option<LineRef> {
        self.caps[leaf].lines.iter().position(is_it).map(|index| LineRef { leaf, index })
    }

    /// Opens a line that holds nothing, at the totals that it last closed with.
    pub fn open_line(
        &mut self,
        leaf: Slot,
        run: Slot,
        id: LineId,
        (served, returned): (u64, u64),
        moved: Moved,
    ) -> LineRef {
        let entry = self.runs[run].add_line(leaf);
        let granted = served + returned;
        let lines = &mut self.caps[leaf].lines;
        lines.push(Line {
            run,
            id,
            entry,
            granted,
            served,
            returned,
            parked: None,
            _recalled: false,
            moved,
        });
        LineRef { leaf, index: lines.len() - 1 }
    }

    /// Forgets the line if it holds nothing, waits for nothing and has no seat.
    pub fn close_if_settled(&mut self, at: LineRef) {
        if !self.line(at).is_active() && !self.line(at).moved.seated {
            let line = self.caps[at.leaf].lines.swap_remove(at.index);
            self.runs[line.run].remove_line(line.entry);
        }
    }

    /// Hands `units` to a line. The counts and the window must allow it.
    pub fn hand_out(&mut self, at: LineRef, units: u64) {
        let leaf = &mut self.caps[at.leaf];
        leaf.window += units;
        let line = &mut leaf.lines[at.index];
        line.granted += units;
        self.runs[line.run].holding += units;
        self.caps.draw(at.leaf, units);
        self.totals.refills += 1;
    }

    /// Takes units that the line holds out of the window. Says whether any line may be waiting
    /// for this.
    pub fn settle(&mut self, at: LineRef, settlement: Settlement) -> bool {
        let total = settlement.total();
        if total == 0 {
            return false;
        }
        let line = &mut self.caps[at.leaf].lines[at.index];
        line.served += settlement.served;
        line.returned += settlement.returned;
        line.granted -= settlement.forfeited;
        self.runs[line.run].holding -= total;
        self.release(at.leaf, settlement)
    }

    /// Takes units out of a leaf's window. Says whether any line may be waiting for this.
    pub fn release(&mut self, slot: Slot, settlement: Settlement) -> bool {
        let leaf = &mut self.caps[slot];
        // Only forged vouchers can make it more than the window.
        let settlement = settlement.within(leaf.window);
        let total = settlement.total();
        if total == 0 {
            return false;
        }
        leaf.window -= total;
        leaf.own_served += settlement.served;
        self.devices.reads[leaf.holder] += settlement.served;
        self.totals.served += settlement.served;
        self.totals.forfeited += settlement.forfeited;
        let awaited = self.caps.settle(slot, settlement);
        if self.caps[slot].revoked {
            let ended = self.caps.lineage(slot).filter(|slot| !self.caps[*slot].in_force());
            let (ended, share) = (ended.count() as u64, self.caps[slot].share);
            self.owned_mut(share).capabilities -= ended;
        }
        awaited
    }
}
