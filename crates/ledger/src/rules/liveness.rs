//! Whether a capability still stands, although its record may be revoked.

use countdown_tables::Slot;

use crate::state::Ledger;

impl Ledger {
    /// A record is revoked as soon as its renewal begins.
    pub(crate) fn is_live_or_renewing(&self, slot: Slot) -> bool {
        !self.caps.is_revoked(slot) || self.sweeps.pending.iter().any(|it| it.renews == Some(slot))
    }
}
