//! Whose shares a peer will mirror.
//!
//! A peer's word on one owner comes first. Without one it accepts itself and administrators, and
//! others only if it has allowed everyone.

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Name};

/// A peer's word on an owner, or on everyone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consent {
    Denied,
    /// The most disk that all copies for one owner may take, if there is a limit.
    Allowed {
        bytes: Option<u64>,
    },
}

/// The owner that appointed a mirror, and so answers for the disk that it takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sponsor {
    pub name: Name,
    pub key: DeviceId,
    /// The mirror's limit for that owner.
    pub bytes: Option<u64>,
}
