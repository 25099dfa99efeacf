//! Withdrawing invitations that were not used.

use countdown_catalogue::audit::Row;
use countdown_model::Name;
use countdown_model::query::AuditAction;
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// Says whether `name` had an unused invitation.
    pub(crate) fn withdraw_invitation(&mut self, call: &Call, name: &Name) -> bool {
        let was_open = self.devices.cancel_invitation(name);
        if was_open {
            let invitee = Some(name.clone());
            self.record(Row { invitee, ..call.row(AuditAction::Removed) });
        }
        was_open
    }

    /// `device` knows their secrets, and could otherwise come back under a new key.
    pub(crate) fn withdraw_invitations_of(&mut self, call: &Call, device: DeviceRef) {
        for name in self.devices.invited_by(device) {
            self.withdraw_invitation(call, &name);
        }
    }
}
