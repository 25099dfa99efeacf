//! How many windows a capability may be read through, and which of its children are those.

use countdown_model::query::AuditAction::WindowOpened;
use countdown_model::{CapId, Refusal};
use countdown_tables::{DeviceRef, Slot};

use crate::rules::fates::Link;
use crate::state::Ledger;

impl Ledger {
    /// Its own window counts. What a team's capability allows, it allows each member.
    pub(crate) fn windows_allowed(&self, slot: Slot) -> u32 {
        self.allowed_windows.0.get(&self.drawn_from(slot).unwrap_or(slot)).copied().unwrap_or(1)
    }

    /// The live children that are windows of `leaf`.
    pub(crate) fn further_windows_of(&self, leaf: Slot) -> impl Iterator<Item = Slot> {
        self.all_windows_of(leaf).filter(|it| !self.caps.is_revoked(*it))
    }

    /// What was served under `leaf` itself and through its further windows.
    pub(crate) fn served_through_windows(&self, leaf: Slot) -> u64 {
        self.all_windows_of(leaf).chain([leaf]).map(|it| self.caps[it].own_served()).sum()
    }

    /// Those of its live windows that are over `allowed`, and the revoked ones that still have units out.
    pub(crate) fn windows_beyond(&self, leaf: Slot, allowed: u32) -> impl Iterator<Item = Slot> {
        let is_out = |it: &Slot| self.caps.is_revoked(*it) && self.caps[*it].in_force();
        let over = self.further_windows_of(leaf).skip(allowed as usize - 1);
        over.chain(self.all_windows_of(leaf).filter(is_out))
    }

    fn all_windows_of(&self, leaf: Slot) -> impl Iterator<Item = Slot> {
        self.further_windows.range((leaf, 0)..=(leaf, Slot::MAX)).map(|(_, window)| *window)
    }

    /// A command on one window of a live job would seem to work and change nothing: the job opens another.
    pub(crate) fn require_no_window(&self, slot: Slot, cure: &str) -> Result<(), Refusal> {
        let live = self.widened_by(slot).filter(|leaf| !self.caps.is_revoked(*leaf));
        live.map_or(Ok(()), |leaf| Err(only_a_window(self.caps.id(leaf), cure)))
    }

    /// The same for a revocation of a window that a renewal has ended, while its job reads on.
    pub(crate) fn require_no_renewed_window(
        &self,
        by: DeviceRef,
        id: CapId,
    ) -> Result<(), Refusal> {
        let is_window = |link: &Link| match self.caps.slot(id) {
            Ok(slot) => self.widened_by(slot).is_some(),
            Err(_) => self.audit.row(link.issue).is_some_and(|it| it.action == WindowOpened),
        };
        let Some(job) = self.link(id).filter(is_window).and_then(|it| it.parent) else {
            return Ok(());
        };
        let ids = self.with_replacements(by, job).unwrap_or_default();
        let may_draw = |(pool, member)| self.may_draw_on(member, pool);
        let goes_on = ids.iter().any(|it| self.is_live_or_renewing(*it))
            || (!ids.is_empty() && self.standing_pool_of(job).is_some_and(may_draw));
        if goes_on { Err(only_a_window(job, "revoke that")) } else { Ok(()) }
    }

    /// The capability that `slot` is a further window of.
    pub(crate) fn widened_by(&self, slot: Slot) -> Option<Slot> {
        self.caps[slot].parent.filter(|parent| self.further_windows.contains(&(*parent, slot)))
    }

    /// For a record that is being collected.
    pub(crate) fn forget_windows(&mut self, slot: Slot) {
        self.allowed_windows.0.remove(&slot);
        if let Some(parent) = self.caps[slot].parent {
            self.further_windows.remove(&(parent, slot));
        }
    }

    pub(crate) fn windows_are_sound(&self) -> bool {
        let is_child = |&(leaf, window): &(Slot, Slot)| {
            self.caps.get(window).is_some_and(|it| {
                it.parent == Some(leaf) && it.pooled && it.holder == self.caps[leaf].holder
            })
        };
        self.further_windows.iter().all(is_child)
            && self.allowed_windows.0.keys().all(|it| self.caps.get(*it).is_some())
    }
}

fn only_a_window(job: CapId, cure: &str) -> Refusal {
    Refusal::BadInput(format!("this is a window of {job}; {cure}"))
}
