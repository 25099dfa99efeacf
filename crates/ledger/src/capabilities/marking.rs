//! Finds the records that a revocation names, and marks them.

use countdown_counts::{Selection, Source};
use countdown_tables::Slot;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// Returns how many records it marked, and how many free units left `top`.
    pub(crate) fn mark_revoked(&mut self, call: &mut Call, top: Slot) -> (u64, u64) {
        let returned = self.caps[top].units().returned;
        // Lines behind a fence were told when it went up.
        let was_fenced = self.caps.is_revoked(top);
        let revoked = self.caps.revoke_tree(top);
        for &slot in &revoked {
            // Credit of no units is not outstanding, so no search for busy leaves has found it.
            self.return_credit(slot, call.effects);
            self.stop_lines(slot, call.effects);
            self.freeze(slot);
            self.provisional.remove(&slot);
            let cap = &self.caps[slot];
            if let Some(pool) = cap.parent {
                self.inherited_windows.0.remove(&(pool, slot));
            }
            let (share, in_force) = (cap.share, cap.in_force());
            self.scopes.remove_user(cap.scope, cap.may_have_served());
            self.caps.note_revoked(slot);
            self.discharge_capabilities(share, u64::from(!in_force));
        }
        call.effects.freed.push(top);
        call.effects.marked += revoked.len() as u64;
        call.effects.revoked.extend(revoked.iter().filter(|_| !was_fenced));
        (revoked.len() as u64, self.caps[top].units().returned - returned)
    }

    /// All that `selection` may name, from `first` on.
    pub(crate) fn candidates(
        &self,
        selection: &Selection,
        first: (Source, Slot),
    ) -> impl Iterator<Item = (Source, Slot)> {
        // The slot at which a source begins, unless it is wholly behind.
        let from = move |source| match first {
            (current, slot) if current == source => Some(slot),
            (current, _) => (current < source).then_some(0),
        };
        let listed = from(Source::Listed).into_iter().flat_map(|first| {
            let rest = &selection.listed[selection.listed.partition_point(|slot| *slot < first)..];
            rest.iter().map(|slot| (Source::Listed, *slot))
        });
        let held = selection.holder.zip(from(Source::Holder)).into_iter();
        let held = held.flat_map(|(holder, first)| self.caps.held_by(holder, first));
        let done = selection.shares.partition_point(|share| Source::Share(*share) < first.0);
        let granted = selection.shares[done..].iter().flat_map(move |&share| {
            let first = from(Source::Share(share)).unwrap_or_default();
            self.shares.grants_of(share, first).map(move |slot| (Source::Share(share), slot))
        });
        let issued = selection.granted.iter().enumerate().flat_map(move |(at, grants)| {
            let rest =
                from(Source::Granted(at)).into_iter().flat_map(|first| grants.range(first..));
            rest.map(move |slot| (Source::Granted(at), *slot))
        });
        listed.chain(held.map(|slot| (Source::Holder, slot))).chain(granted).chain(issued)
    }

    /// Format 3 revoked any number in one entry.
    pub(crate) fn slice(&self) -> usize {
        if self.replays_format3() { usize::MAX } else { self.sweeps.slice as usize }
    }
}
