//! Lets a member take the place of one that left units on a silent peer.
//!
//! Those units count against the team's bound on a leak. So in a team that has few windows to spare,
//! a new leaf's window is narrower by its part of them, until they are all settled.

use countdown_model::limits::{RESTING, WINDOW};
use countdown_tables::Slot;

use crate::call::Effects;
use crate::state::Ledger;

impl Ledger {
    /// The part of the leaf's window that former members' units take up.
    #[inline]
    pub fn inherited_window(&self, leaf: Slot) -> u64 {
        if self.inherited_windows.0.is_empty() {
            return 0;
        }
        let part = |pool| self.inherited_windows.0.get(&(pool, leaf)).copied();
        self.caps[leaf].parent.and_then(part).unwrap_or(0)
    }

    /// How many more units the leaf's window can take.
    #[inline]
    pub(crate) fn room_in_window(&self, leaf: Slot) -> u64 {
        WINDOW - self.inherited_window(leaf) - self.caps[leaf].window()
    }

    /// What the leaves of `pool` have inherited in all. Their windows' worst leak is that much less.
    pub(crate) fn inherited_under(&self, pool: Slot) -> u64 {
        self.heirs_under(pool).map(|(_, units)| units).sum()
    }

    /// What the next leaf of `pool` inherits: an even part, or less if the other free places can take
    /// the rest and still read. `None` if that would leave it no window.
    pub(crate) fn next_inheritance(&self, pool: Slot) -> Option<u64> {
        let (subtree, most) = (self.caps[pool].subtree(), self.most_leaves(pool));
        if self.replays_format7() {
            return (subtree.worst_leak() <= WINDOW * (most - 1)).then_some(0);
        }
        let places = most.checked_sub(subtree.live).filter(|places| *places > 0)?;
        let left = subtree.revoked_outstanding.saturating_sub(self.inherited_under(pool));
        let part = left.div_ceil(places).min(left.saturating_sub(RESTING * (places - 1)));
        (part < WINDOW).then_some(part)
    }

    /// Units under the revoked `leaf` are settled. With its team's last ones, all windows are whole again.
    pub(crate) fn widen_windows(&mut self, leaf: Slot, effects: &mut Effects) {
        let above = self.caps.lineage(leaf).take_while(|_| !self.inherited_windows.0.is_empty());
        let settled = above.filter(|it| self.caps[*it].subtree().revoked_outstanding == 0);
        let heirs =
            settled.flat_map(|pool| self.heirs_under(pool).map(move |(leaf, _)| (pool, leaf)));
        for key @ (_, heir) in Vec::from_iter(heirs) {
            self.inherited_windows.0.remove(&key);
            effects.freed.push(heir);
        }
    }

    fn heirs_under(&self, pool: Slot) -> impl Iterator<Item = (Slot, u64)> {
        let all = self.inherited_windows.0.range((pool, 0)..=(pool, Slot::MAX));
        all.map(|((_, leaf), units)| (*leaf, *units))
    }
}
