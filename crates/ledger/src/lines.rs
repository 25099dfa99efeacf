//! The directory: which run holds how much of which leaf.

use countdown_model::LineId;
use countdown_model::limits::WINDOW;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::caps::Settlement;
use crate::parking::Parked;
use crate::table::Slot;

/// One leaf's units at one run, as running totals.
#[derive(Clone, Serialize, Deserialize)]
pub struct Line {
    pub run: Slot,
    pub id: LineId,
    /// Its place in the run's list of lines.
    pub entry: u32,
    pub granted: u64,
    pub served: u64,
    pub returned: u64,
    pub parked: Option<Parked>,
    /// It was sent a recall, and has had no unit since.
    pub recalled: bool,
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

    /// A parked line has no unit to spare.
    pub fn is_due_a_recall(&self) -> bool {
        self.held() > 0 && self.parked.is_none() && !self.recalled
    }

    /// Whether it has units or waits for some.
    pub fn is_active(&self) -> bool {
        self.held() > 0 || self.parked.is_some()
    }
}

impl Ledger {
    pub(crate) fn line(&self, at: LineRef) -> &Line {
        &self.caps[at.leaf].lines[at.index]
    }

    pub(crate) fn line_mut(&mut self, at: LineRef) -> &mut Line {
        &mut self.caps[at.leaf].lines[at.index]
    }

    pub(crate) fn find_line(&self, leaf: Slot, is_it: impl Fn(&Line) -> bool) -> Option<LineRef> {
        self.caps[leaf].lines.iter().position(is_it).map(|index| LineRef { leaf, index })
    }

    /// Opens a line that holds nothing, at the totals that it last closed with.
    pub(crate) fn open_line(
        &mut self,
        leaf: Slot,
        run: Slot,
        id: LineId,
        (served, returned): (u64, u64),
    ) -> LineRef {
        let entry = self.runs[run].add_line(leaf);
        let granted = served + returned;
        let lines = &mut self.caps[leaf].lines;
        // Most leaves only ever have one line, and a vector's first growth is to four.
        lines.reserve_exact(usize::from(lines.is_empty()));
        lines.push(Line {
            run,
            id,
            entry,
            granted,
            served,
            returned,
            parked: None,
            recalled: false,
        });
        self.totals.lines += 1;
        LineRef { leaf, index: lines.len() - 1 }
    }

    /// Forgets the line if it holds nothing and waits for nothing.
    pub(crate) fn close_if_settled(&mut self, at: LineRef) {
        if !self.line(at).is_active() {
            let line = self.caps[at.leaf].lines.swap_remove(at.index);
            self.runs[line.run].remove_line(line.entry);
            self.totals.lines -= 1;
        }
    }

    /// Hands `units` to a line. The counts and the window must allow it.
    pub(crate) fn hand_out(&mut self, at: LineRef, units: u64) {
        let leaf = &mut self.caps[at.leaf];
        leaf.window += units;
        assert!(leaf.window <= WINDOW && !leaf.revoked, "units go only into a live leaf's window");
        let line = &mut leaf.lines[at.index];
        line.granted += units;
        line.recalled = false;
        self.runs[line.run].holding += units;
        self.caps.draw(at.leaf, units);
        self.totals.outstanding += units;
        self.totals.refills += 1;
    }

    /// Takes units that the line holds out of the window. Says whether any line may be waiting
    /// for this.
    pub(crate) fn settle(&mut self, at: LineRef, settlement: Settlement) -> bool {
        let total = settlement.total();
        if total == 0 {
            return false;
        }
        let line = &mut self.caps[at.leaf].lines[at.index];
        line.served += settlement.served;
        line.returned += settlement.returned;
        line.granted -= settlement.forfeited;
        self.runs[line.run].holding -= total;
        let slot = at.leaf;
        let leaf = &mut self.caps[slot];
        leaf.window -= total;
        leaf.own_served += settlement.served;
        self.devices.reads[leaf.holder] += settlement.served;
        self.totals.outstanding -= total;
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
