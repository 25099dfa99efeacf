//! The only code that changes a count or a window. Promises 2 and 3 rest on it.
//!
//! A unit is free in a count, or outstanding, or gone for good. An outstanding unit is on a line,
//! which a peer spends from, or in the credit that a leader passes on to lines. A leaf's window is
//! its credit, and as much of each line as its peer may spend without a check. Every function here
//! clamps the amounts that it is given, so no caller can overdraw a count or overfill a window.

use std::collections::BTreeMap;
use std::ops::Deref;

use countdown_model::LineId;
use countdown_model::limits::{COUNT, FREE_PER_RESERVED, RESERVE, WINDOW};
use countdown_model::query::Units;
use countdown_model::refill::{Epoch, LineTotals};
use countdown_tables::Slot;
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use crate::selection::Selection;
use crate::tree::{Record, Tree};

/// One capability.
pub type Cap = Record<Counts>;

/// All capabilities. Other code reads it as a [`Tree`], and gets no record to write to.
#[derive(Clone, Serialize, Deserialize)]
pub struct CountedTree {
    tree: Tree<Counts>,
    /// What is revoked and not yet all marked so. Stored with the sweeps that mark it.
    #[serde(skip)]
    fences: Vec<Arc<Selection>>,
}

/// Where one capability's units are. A revoked one has only revoked descendants, and no free unit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counts {
    revoked: bool,
    units: Units,
    subtree: Subtree,
    /// The part of `units.delegated` that collected children spent.
    delegated_to_collected: u64,
    own_served: u64,
    /// Each line's [part](Line::part), plus `credit`.
    window: u64,
    lines: Vec<Line>,
    credit: Option<Credit>,
    /// The part of `units.outstanding` that is in no window. Stored in [`Reserves`].
    #[serde(skip)]
    beyond_windows: u64,
}

/// Sums over a capability and everything derived from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtree {
    pub live: u64,
    pub served: u64,
    /// Units in windows. Reserves beyond those cannot leak, and are left out.
    pub outstanding: u64,
    /// The part of `outstanding` that is under revoked capabilities.
    pub revoked_outstanding: u64,
}

/// One leaf's units at one run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Line {
    pub run: Slot,
    pub id: LineId,
    /// Its place in the run's list of lines.
    pub entry: u32,
    pub totals: LineTotals,
    /// The units that it holds beyond its allowance. Stored in [`Reserves`], as `stopped` is.
    #[serde(skip)]
    pub beyond: u16,
    /// No check renews its allowance, and it gets no more units. This lasts until the line closes.
    #[serde(skip)]
    pub stopped: bool,
}

/// What records and lines know of reserves. Their own stored form is older, and cannot change.
#[derive(Default, Serialize, Deserialize)]
pub struct Reserves {
    /// [`Line::beyond`] and [`Line::stopped`], by leaf and place among its lines.
    lines: BTreeMap<(Slot, usize), (u16, bool)>,
    beyond_windows: BTreeMap<Slot, u64>,
}

/// Where a line is. Valid until a line of that leaf is closed.
#[derive(Clone, Copy)]
pub struct LineRef {
    pub leaf: Slot,
    pub index: usize,
}

/// Units of a window that the leader of `epoch` may have passed to any run enrolled with it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Credit {
    pub epoch: Epoch,
    pub units: u64,
}

/// Outstanding units that are settled, by where they go.
#[derive(Clone, Copy, Default)]
pub struct Settlement {
    pub served: u64,
    pub returned: u64,
    pub forfeited: u64,
}

impl Subtree {
    /// The most operations that could be served after revoking all of it.
    pub fn worst_leak(&self) -> u64 {
        WINDOW * self.live + self.revoked_outstanding
    }
}

impl Line {
    /// Its part of the window: the lesser of what it holds and its allowance.
    pub fn part(&self) -> u64 {
        self.totals.held() - u64::from(self.beyond)
    }
}

impl Settlement {
    pub fn total(&self) -> u64 {
        self.served + self.returned + self.forfeited
    }
}

impl Counts {
    /// Counts from an older stored format, with nothing in the window. Its units are put back with
    /// [`CountedTree::restore_line`], and the ledger's `check` tells whether all adds up.
    pub fn restored(revoked: bool, units: Units, subtree: Subtree, spent: [u64; 2]) -> Self {
        let [delegated_to_collected, own_served] = spent;
        Self { revoked, units, subtree, delegated_to_collected, own_served, ..Self::default() }
    }
}

impl Cap {
    /// Whether the record is marked so. [`CountedTree::is_revoked`] also knows of those that soon will be.
    pub fn is_revoked(&self) -> bool {
        self.counts.revoked
    }

    pub fn units(&self) -> Units {
        self.counts.units
    }

    pub fn subtree(&self) -> Subtree {
        self.counts.subtree
    }

    pub fn delegated_to_collected(&self) -> u64 {
        self.counts.delegated_to_collected
    }

    pub fn own_served(&self) -> u64 {
        self.counts.own_served
    }

    pub fn window(&self) -> u64 {
        self.counts.window
    }

    /// All that is out for its own reads: its window, and its lines' reserves beyond that.
    pub fn held(&self) -> u64 {
        self.window() + self.lines().iter().map(|line| u64::from(line.beyond)).sum::<u64>()
    }

    /// The units of its count that lines hold beyond their allowances, also those of pooled children.
    pub fn beyond_windows(&self) -> u64 {
        self.counts.beyond_windows
    }

    pub fn lines(&self) -> &[Line] {
        &self.counts.lines
    }

    pub fn credit(&self) -> Option<Credit> {
        self.counts.credit
    }

    /// Whether reads were served under it or a descendant, or may have been and are not reported.
    pub fn may_have_served(&self) -> bool {
        self.subtree().served + self.subtree().outstanding + self.units().forfeited > 0
    }

    /// Whether it is live, or units are still out under it.
    pub fn in_force(&self) -> bool {
        !self.is_revoked() || self.subtree().outstanding > 0
    }
}

impl Deref for CountedTree {
    type Target = Tree<Counts>;

    #[inline(always)]
    fn deref(&self) -> &Tree<Counts> {
        &self.tree
    }
}

/// Counts.
impl CountedTree {
    pub(crate) fn new(tree: Tree<Counts>) -> Self {
        Self { tree, fences: Vec::new() }
    }

    /// Adds a live record. It has no unit until [`Self::add_units`], whatever `cap` says.
    pub(crate) fn insert_live(&mut self, cap: Cap) -> Slot {
        let slot = self.tree.attach(Cap { counts: Counts::default(), ..cap });
        self.change_lineage(Some(slot), |counts, _| counts.subtree.live += 1);
        slot
    }

    /// Forgets a record, and leaves with its parent what it has spent.
    pub(crate) fn collect(&mut self, slot: Slot) -> Cap {
        let Units { granted, returned, .. } = self.tree[slot].counts.units;
        if let Some(parent) = self.reserves_from(slot) {
            parent.delegated_to_collected += granted - returned;
        }
        self.tree.detach(slot)
    }

    /// The limit is the ledger's to keep. No count or window rests on it.
    pub fn raise_limit_on_leaves(&mut self, slot: Slot, more: u32) {
        self.tree[slot].leaves += more;
    }

    pub fn lower_limit_on_leaves(&mut self, slot: Slot, fewer: u32) {
        self.tree[slot].leaves -= fewer;
    }

    pub fn fences(&self) -> &[Arc<Selection>] {
        &self.fences
    }

    /// The caller must keep a fence up until every record behind it is marked.
    pub fn set_fences(&mut self, fences: Vec<Arc<Selection>>) {
        self.fences = fences;
    }

    /// Whether a revocation has reached the capability, even if its record is not yet marked.
    pub fn is_revoked(&self, slot: Slot) -> bool {
        self.tree[slot].counts.revoked || self.is_fenced(slot)
    }

    #[inline]
    fn is_fenced(&self, slot: Slot) -> bool {
        self.fences.iter().any(|fence| fence.covers(self, slot))
    }

    /// Raises a live count. The units come from the parent, unless there is none or the capability is
    /// pooled, which makes its count only a ceiling.
    pub fn add_units(&mut self, slot: Slot, units: u64) {
        let mut units = units.min(COUNT - self.tree[slot].counts.units.granted);
        if self.is_revoked(slot) {
            return;
        }
        if let Some(parent) = self.reserves_from(slot) {
            units = units.min(parent.units.free);
            parent.units.free -= units;
            parent.units.delegated += units;
        }
        let own = &mut self.tree[slot].counts.units;
        own.granted += units;
        own.free += units;
    }

    /// Undoes [`Self::add_units`], as far as the units are free. Returns how many were.
    pub fn take_units(&mut self, slot: Slot, units: u64) -> u64 {
        let own = &mut self.tree[slot].counts.units;
        let units = units.min(own.free);
        own.granted -= units;
        own.free -= units;
        if let Some(parent) = self.reserves_from(slot) {
            parent.units.free += units;
            parent.units.delegated -= units;
        }
        units
    }

    /// Revokes `top` and all below it, and returns those that were live, children first.
    pub fn revoke_tree(&mut self, top: Slot) -> Vec<Slot> {
        let Counts { revoked: false, subtree: before, .. } = self.tree[top].counts else {
            return Vec::new();
        };
        // Children come first, so that free units climb the whole way in one pass.
        let mut live =
            if before.live == 1 { vec![top] } else { self.subtree(top, |cap| !cap.counts.revoked) };
        live.reverse();
        for &slot in &live {
            let counts = &mut self.tree[slot].counts;
            counts.revoked = true;
            counts.subtree.live = 0;
            counts.subtree.revoked_outstanding = counts.subtree.outstanding;
            let free = std::mem::take(&mut counts.units.free);
            counts.units.returned += free;
            if let Some(parent) = self.reserves_from(slot) {
                parent.units.delegated -= free;
                parent.units.free += free;
            }
        }
        self.change_lineage(self.tree[top].parent, |counts, _| {
            counts.subtree.live -= before.live;
            counts.subtree.revoked_outstanding += before.outstanding - before.revoked_outstanding;
        });
        live
    }

    fn reserves_from(&mut self, slot: Slot) -> Option<&mut Counts> {
        let fund = self.reserved_from(slot)?;
        Some(&mut self.tree[fund].counts)
    }

    /// Changes `first` and each of its ancestors. `change` is also told whether that one is pooled.
    fn change_lineage(&mut self, first: Option<Slot>, mut change: impl FnMut(&mut Counts, bool)) {
        let mut next = first;
        while let Some(slot) = next {
            let cap = &mut self.tree[slot];
            change(&mut cap.counts, cap.pooled);
            next = cap.parent;
        }
    }
}

/// Windows.
impl CountedTree {
    /// Opens a line that holds nothing, whatever its totals say.
    pub fn open_line(&mut self, leaf: Slot, line: Line) -> LineRef {
        let lines = &mut self.tree[leaf].counts.lines;
        // Most leaves only ever have one line, and a vector's first growth is to four.
        lines.reserve_exact(usize::from(lines.is_empty()));
        lines.push(Line { totals: line.totals.emptied(), beyond: 0, stopped: false, ..line });
        LineRef { leaf, index: lines.len() - 1 }
    }

    /// Forgets the line if it holds nothing.
    pub fn close_line(&mut self, at: LineRef) -> Option<Line> {
        let lines = &mut self.tree[at.leaf].counts.lines;
        (lines[at.index].totals.held() == 0).then(|| lines.swap_remove(at.index))
    }

    /// Gives a line units that the [restored](Counts::restored) counts already show as outstanding.
    pub fn restore_line(&mut self, at: LineRef, held: u64) {
        self.tree[at.leaf].counts.window += held;
        self.totals_mut(at).granted += held;
    }

    /// Moves free units onto a line, and into the window. Returns how many.
    pub fn grant(&mut self, at: LineRef, units: u64) -> u64 {
        let units = if self.line(at).stopped { 0 } else { self.draw(at.leaf, units) };
        self.totals_mut(at).granted += units;
        units
    }

    /// Moves free units onto a line, of which its peer may spend `allowance` for each check. Returns
    /// how many. With none, the allowance stays as it is too.
    ///
    /// The line's part never falls here: its peer may not hear of this grant, and keep to the last.
    pub fn reserve(&mut self, at: LineRef, units: u64, allowance: u64) -> u64 {
        let line = self.line(at);
        let (held, part) = (line.totals.held(), line.part());
        let allowance = allowance.clamp(part, part + WINDOW - self.tree[at.leaf].counts.window);
        let most = self.largest_reserve(at.leaf, line.beyond.into(), allowance);
        let units = self.drawable(at.leaf, units.min(most.saturating_sub(held)));
        if units == 0 || allowance == 0 || line.stopped {
            return 0;
        }
        let new_part = allowance.min(held + units);
        self.put_out(at.leaf, units, new_part - part);
        let line = self.line_mut(at);
        line.totals.granted += units;
        line.beyond = (held + units - new_part) as u16;
        units
    }

    /// Lowers a line's part of the window to the `allowance` that its peer keeps to, as of `granted`.
    ///
    /// A later grant may be on its way, whose allowance the peer will take. A line with no reserve is
    /// left alone too, since no revocation or debt has stopped it.
    pub fn narrow(&mut self, at: LineRef, granted: u64, allowance: u64) {
        let line = self.line(at);
        let (narrowing, beyond) = (line.part().saturating_sub(allowance), line.beyond.into());
        let fits = line.totals.held() <= self.largest_reserve(at.leaf, beyond, allowance);
        if line.totals.granted != granted || beyond == 0 || line.stopped || allowance == 0 || !fits
        {
            return;
        }
        self.line_mut(at).beyond += narrowing as u16;
        self.tree[at.leaf].counts.window -= narrowing;
        let mut drawing = true;
        self.change_lineage(Some(at.leaf), |counts, pooled| {
            counts.subtree.outstanding -= narrowing;
            if drawing {
                counts.beyond_windows += narrowing;
                drawing = pooled;
            }
        });
    }

    /// The most that a line of `leaf` may hold with this allowance, if it has `beyond` units beyond
    /// its present one. That bounds what a crash forfeits, and what silent peers keep from a pool.
    pub fn largest_reserve(&self, leaf: Slot, beyond: u64, allowance: u64) -> u64 {
        let room = |Counts { units, beyond_windows, .. }: &Counts| {
            (units.free / FREE_PER_RESERVED).saturating_sub(beyond_windows - beyond)
        };
        let rooms = self.drawn_on(leaf).map(|slot| room(&self.tree[slot].counts));
        rooms.fold(allowance + RESERVE - WINDOW, u64::min).max(allowance)
    }

    /// Stops the line if it holds more than its allowance. Returns whether that is new.
    pub fn stop(&mut self, at: LineRef) -> bool {
        self.line(at).beyond > 0 && !std::mem::replace(&mut self.line_mut(at).stopped, true)
    }

    /// For storing. `leaves` must include every leaf that has a line.
    pub fn reserves(&self, leaves: impl Iterator<Item = Slot>) -> Reserves {
        let mut stored = Reserves::default();
        for leaf in leaves {
            let lines = self.tree[leaf].lines().iter().enumerate();
            for (index, line) in lines.filter(|(_, line)| line.beyond > 0 || line.stopped) {
                stored.lines.insert((leaf, index), (line.beyond, line.stopped));
                let counts = self.drawn_on(leaf).map(|it| (it, self.tree[it].beyond_windows()));
                stored.beyond_windows.extend(counts);
            }
        }
        stored
    }

    /// Fails if a line or a record is missing. The ledger's `check` tells whether all adds up.
    pub fn restore_reserves(&mut self, stored: Reserves) -> Option<()> {
        for ((leaf, index), marks) in stored.lines {
            self.get(leaf)?.lines().get(index)?;
            let line = self.line_mut(LineRef { leaf, index });
            (line.beyond, line.stopped) = marks;
        }
        for (slot, units) in stored.beyond_windows {
            self.get(slot)?;
            self.tree[slot].counts.beyond_windows = units;
        }
        Some(())
    }

    /// Moves units from the credit of `epoch` onto a line. Returns how many.
    pub fn grant_from_credit(&mut self, at: LineRef, epoch: Epoch, units: u64) -> u64 {
        let credit =
            self.tree[at.leaf].counts.credit.as_mut().filter(|credit| credit.epoch == epoch);
        let Some(credit) = credit else { return 0 };
        let units = units.min(credit.units);
        credit.units -= units;
        self.totals_mut(at).granted += units;
        units
    }

    /// Moves free units into the credit of `epoch`, unless the leaf has another's. Returns how many.
    pub fn add_credit(&mut self, leaf: Slot, epoch: Epoch, units: u64) -> u64 {
        let before = self.tree[leaf].counts.credit.unwrap_or(Credit { epoch, units: 0 });
        let units = if before.epoch == epoch { self.draw(leaf, units) } else { 0 };
        if units > 0 {
            self.tree[leaf].counts.credit = Some(Credit { epoch, units: before.units + units });
        }
        units
    }

    /// Takes the credit out of the window. The caller must know that no run can spend any more of it.
    pub fn end_credit(&mut self, leaf: Slot, maybe_spent: bool) -> Settlement {
        let units = self.tree[leaf].counts.credit.take().map_or(0, |credit| credit.units);
        let (forfeited, returned) = if maybe_spent { (units, 0) } else { (0, units) };
        self.release(leaf, Settlement { served: 0, returned, forfeited }, 0)
    }

    /// Books a line's new totals, unless they go back or are more than it was granted.
    pub fn settle(&mut self, at: LineRef, served: u64, returned: u64) -> Settlement {
        let totals = self.totals_mut(at);
        let (before, after) = (*totals, LineTotals { served, returned, ..*totals });
        if served < before.served || returned < before.returned || after.settled() > after.granted {
            return Settlement::default();
        }
        *totals = after;
        let (served, returned) = (served - before.served, returned - before.returned);
        self.release_from(at, Settlement { served, returned, forfeited: 0 })
    }

    /// Charges all that a line holds. The caller must know that its run is dead.
    pub fn forfeit(&mut self, at: LineRef) -> Settlement {
        let totals = self.totals_mut(at);
        let forfeited = std::mem::replace(totals, totals.emptied()).held();
        self.release_from(at, Settlement { forfeited, ..Settlement::default() })
    }

    pub fn line(&self, at: LineRef) -> &Line {
        &self.tree[at.leaf].counts.lines[at.index]
    }

    fn line_mut(&mut self, at: LineRef) -> &mut Line {
        &mut self.tree[at.leaf].counts.lines[at.index]
    }

    fn totals_mut(&mut self, at: LineRef) -> &mut LineTotals {
        &mut self.line_mut(at).totals
    }

    /// Puts as many of `units` into the window as it and every count that the leaf draws on allow.
    fn draw(&mut self, leaf: Slot, units: u64) -> u64 {
        let room = WINDOW - self.tree[leaf].counts.window;
        let units = self.drawable(leaf, units.min(room));
        if units > 0 {
            self.put_out(leaf, units, units);
        }
        units
    }

    /// How many of `units` are free in every count that the leaf draws on. A revoked leaf has none
    /// free, or is behind a fence.
    fn drawable(&self, leaf: Slot, units: u64) -> u64 {
        let frees = self.drawn_on(leaf).map(|slot| self.tree[slot].counts.units.free);
        let units = frees.fold(units, u64::min);
        if units == 0 || self.is_fenced(leaf) { 0 } else { units }
    }

    /// Makes [drawable](Self::drawable) units outstanding, while the window grows by `widening`.
    fn put_out(&mut self, leaf: Slot, units: u64, widening: u64) {
        self.tree[leaf].counts.window += widening;
        let mut drawing = true;
        self.change_lineage(Some(leaf), |counts, pooled| {
            counts.subtree.outstanding += widening;
            if drawing {
                counts.units.free -= units;
                counts.units.outstanding += units;
                counts.beyond_windows = counts.beyond_windows + units - widening;
                drawing = pooled;
            }
        });
    }

    /// Books units that have left a line. Its allowance stays, so those beyond it go first.
    fn release_from(&mut self, at: LineRef, settlement: Settlement) -> Settlement {
        let line = self.line_mut(at);
        let beyond = settlement.total().min(line.beyond.into());
        line.beyond -= beyond as u16;
        self.release(at.leaf, settlement, beyond)
    }

    /// Books settled units, of which `beyond` were outside the window. Returned ones pass through
    /// revoked capabilities to the nearest live one.
    fn release(&mut self, leaf: Slot, settlement: Settlement, beyond: u64) -> Settlement {
        let (total, own) = (settlement.total(), &mut self.tree[leaf].counts);
        let narrowing = total - beyond;
        own.window -= narrowing;
        own.own_served += settlement.served;
        let under_revoked = if own.revoked { narrowing } else { 0 };
        let (mut drawing, mut climbing) = (true, 0);
        self.change_lineage(Some(leaf), |counts, pooled| {
            let Counts { subtree, units, revoked, beyond_windows, .. } = counts;
            subtree.outstanding -= narrowing;
            subtree.revoked_outstanding -= under_revoked;
            subtree.served += settlement.served;
            if drawing {
                units.outstanding -= total;
                *beyond_windows -= beyond;
                units.served += settlement.served;
                units.forfeited += settlement.forfeited;
                (climbing, drawing) = (settlement.returned, pooled);
            } else if pooled {
                // A member's leaf. What its child has was set aside from the count above.
                return;
            } else {
                units.delegated -= climbing;
            }
            if *revoked {
                units.returned += climbing;
            } else {
                units.free += std::mem::take(&mut climbing);
            }
        });
        settlement
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::GroupId;

    use super::*;
    use crate::Caps;

    #[test]
    fn a_count_is_clamped_and_a_collected_child_leaves_what_it_spent() {
        let mut caps = Caps::new(GroupId([1; 16]));
        let root = caps.insert(Cap::default());
        (0..2).for_each(|_| caps.add_units(root, COUNT - 1));
        assert_eq!(caps[root].units().granted, COUNT);

        let leaf = caps.insert(Cap { parent: Some(root), ..Cap::default() });
        caps.add_units(leaf, 10);
        let at = caps.open_line(leaf, Line::default());
        caps.grant(at, 3);
        caps.settle(at, 3, 0);
        caps.revoke_tree(leaf);
        caps.remove(leaf);
        assert_eq!(caps[root].delegated_to_collected(), 3);
    }

    #[test]
    fn restored_counts_keep_what_was_spent() {
        let counts = Counts::restored(false, <_>::default(), <_>::default(), [2, 3]);
        assert_eq!((counts.delegated_to_collected, counts.own_served), (2, 3));
    }
}
