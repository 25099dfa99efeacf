//! Founding a group from a backup.

use countdown_model::query::{AuditAction, Confirmer};
use countdown_model::{DeviceId, GroupId, Name, Refusal, ShareId};

use crate::Ledger;
use crate::command::Call;
use crate::steps::Effects;

impl Ledger {
    /// The first ledger of a group that the administrator `by` restores from this one. It keeps what
    /// [`Self::restored_as`] does, but grants no share's newest version until that is confirmed.
    pub fn restore(
        &self,
        group: GroupId,
        by: DeviceId,
        trusted: impl Fn(&Name) -> bool,
    ) -> Result<Self, Refusal> {
        let is_admin = |by: &u32| self.devices[*by].admin && trusted(&self.devices[*by].name);
        let by = self.member(by).ok().filter(is_admin).ok_or_else(|| {
            Refusal::Denied("this device is no administrator in the backup".into())
        })?;
        let mut ledger = self.restored_as(group, trusted);
        for (id, share) in self.shares.all.iter() {
            let is_alone = share.owners == [share.publisher];
            let confirmer = if is_alone { Confirmer::Publisher } else { Confirmer::AnyOwner };
            ledger.added.unconfirmed.0.insert(id, confirmer);
        }
        let call = Call { position: 0, at_unix_ms: 0, by, effects: &mut Effects::default() };
        ledger.added.unlogged.undated.push(ledger.audit.next_row()..ledger.audit.next_row() + 1);
        ledger.record(call.row(AuditAction::Restored));
        Ok(ledger)
    }

    pub(crate) fn require_confirmed(&self, share: ShareId) -> Result<(), Refusal> {
        let Some(confirmer) = self.added.unconfirmed.0.get(&share) else { return Ok(()) };
        let share = &self.shares[share];
        let step = match confirmer {
            Confirmer::Publisher => {
                format!(
                    "restart `countdown serve` on `{}` or share it again",
                    self.devices[share.publisher].name
                )
            }
            Confirmer::AnyOwner => "have the owner with the latest files share it again".into(),
        };
        Err(Refusal::Unavailable(format!(
            "`{}` may have had later versions than the backup that this group was restored from; \
             {step}, or name a version with `--version`",
            share.name
        )))
    }
}
