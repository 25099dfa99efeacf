//! What a revocation tells its sender.

use std::cmp::Reverse;
use std::ops::AddAssign;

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

impl AddAssign for Receipt {
    fn add_assign(&mut self, other: Self) {
        self.revoked += other.revoked;
        self.outstanding += other.outstanding;
        for holding in other.held_by {
            match self.held_by.iter_mut().find(|it| it.device == holding.device) {
                Some(known) => known.units += holding.units,
                None => self.held_by.push(holding),
            }
        }
        self.held_by.sort_by_key(|it| Reverse(it.units));
        self.held_by.truncate(crate::limits::PAGE_ROWS);
    }
}

/// Units that are out on one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub peer: Name,
    pub device: DeviceId,
    pub units: u64,
}
