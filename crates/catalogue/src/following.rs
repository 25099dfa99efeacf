//! The recent versions of shares that are followed, each with its place in the audit trail.

use countdown_model::ShareId;
use countdown_model::following::Named;
use countdown_tables::Slot;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Following {
    /// The latest versions of each share that has following capabilities, oldest first and with no
    /// gap.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub histories: imbl::OrdMap<ShareId, imbl::Vector<Publication>>,
    /// The last version of each following capability that is marked revoked, or is being renewed.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub frozen: imbl::OrdMap<Slot, Named>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Publication {
    /// Its audit row, or 0 if it came before every following capability.
    pub row: u64,
    pub version: Named,
}

impl Following {
    /// The record in `slot` has been collected.
    pub fn forget(&mut self, slot: Slot) {
        self.frozen.remove(&slot);
    }
}
