//! The devices that were invited as relays, and where they listen.

use countdown_model::{Hash, Name};
use serde::{Deserialize, Serialize};

/// Some may have been removed, or have had their invitation withdrawn.
pub type Relays = Vec<Relay>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Relay {
    pub name: Name,
    /// A device of that name is a relay only if it joined with this.
    pub invitation: Hash,
    pub address: Option<String>,
}
