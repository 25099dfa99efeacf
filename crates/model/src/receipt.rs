//! What a revocation tells its sender.

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Name};

/// What a durable revocation left behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Capabilities that this call revoked. 0 on a repeat.
    pub revoked: u64,
    /// Units still out on peers: the most operations that can yet be served.
    pub outstanding: u64,
    /// Who holds them, most first, up to [`crate::limits::PAGE_ROWS`] peers.
    pub held_by: Vec<Holding>,
}

/// Units that are out on one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub peer: Name,
    pub device: DeviceId,
    pub units: u64,
}
