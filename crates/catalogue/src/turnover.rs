//! The members of teams that will be forgotten after their removal, and what is left of those that were.

use countdown_model::Name;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::fair::FairQueue;
use crate::packed::Packed;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Turnover {
    /// The devices that a team's invitation admitted, and that have had no lasting role. Each has the
    /// number of times that audit rows name it. A forgotten one stays until that is 0.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub mentions: imbl::OrdMap<DeviceRef, u32>,
    /// Those that were removed long ago, in a queue for each team.
    pub waiting: FairQueue<DeviceRef>,
    pub last_ticket: u64,
    /// The names of the forgotten devices that rows still name.
    pub names: Packed<Name>,
}
