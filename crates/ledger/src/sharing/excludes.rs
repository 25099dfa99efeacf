//! What each share leaves out, and publishing only on top of what the publisher has seen.

use countdown_model::command::{Done, Version};
use countdown_model::excludes::{Basis, ShareExcludes};
use countdown_model::{Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::sharing::replacements::require_few_traces;
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn publish_on(
        &mut self,
        call: &mut Call,
        name: &Name,
        basis: &Basis,
        version: Version,
        excludes: &ShareExcludes,
    ) -> Result<Done, Refusal> {
        excludes.require_within_limits()?;
        let now = self.basis(call.by, name)?;
        // It would take the `unshare` back, with no mirror.
        if now.newest.is_none() && basis.newest.is_some() && self.shares.by_name.contains_key(name)
        {
            return Err(Refusal::Denied(format!(
                "`{name}` was unshared meanwhile, so nothing was published"
            )));
        }
        if now != *basis {
            return Err(Refusal::Unavailable(format!(
                "somebody else published `{name}` meanwhile; share it again"
            )));
        }
        let done = self.publish(call, name, version)?;
        let share = self.shares.named(name)?;
        self.excludes.0.insert(share, excludes.clone());
        self.published_in_part.remove(&share);
        Ok(done)
    }

    pub(crate) fn publish_changes(
        &mut self,
        call: &mut Call,
        name: &Name,
        basis: &Basis,
        (version, has_only_part): (Version, bool),
        excludes: &ShareExcludes,
        replaced: &[u64],
    ) -> Result<Done, Refusal> {
        require_few_traces(replaced)?;
        let untraced = self.shares.named(name).map_or(0, |it| self.last_untraced(it));
        let done = self.publish_on(call, name, basis, version, excludes)?;
        let share = self.shares.named(name)?;
        self.published_in_part.extend(has_only_part.then_some(share));
        self.note_replaced(call.by, share, replaced, untraced);
        Ok(done)
    }

    /// What the next version of the share must build on. Patterns can name secrets, so only owners may ask.
    pub(crate) fn basis(&self, by: DeviceRef, name: &Name) -> Result<Basis, Refusal> {
        if !self.shares.by_name.contains_key(name) {
            return Ok(Basis::default());
        }
        let share = self.owned_share(by, name, "publish a version of it")?;
        let excludes = self.excludes.0.get(&share).cloned();
        let is_live = self.replays_format5() || !self.is_ended(share);
        Ok(Basis { newest: is_live.then_some(self.shares[share].newest.root), excludes })
    }
}
