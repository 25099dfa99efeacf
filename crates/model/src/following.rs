//! Capabilities that follow their share from version to version.
//!
//! A *following capability* names each version that is the newest at some time between its issue
//! and its revocation. Its holder hears of versions from a grantor, and gives a version's number
//! with each request. A peer asks the grantors whether the capability has named that version. A yes
//! holds for good.

use serde::{Deserialize, Serialize};

use crate::{Hash, ShareId};

/// Stands for the root in a following capability's record and [terms](crate::refill::Terms), so
/// that neither changes when its share is published. No version may have this root.
pub const NEWEST: Hash = Hash(*b"follows its share's newest root.");

/// A version that a following capability names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Named {
    pub share: ShareId,
    /// Counts the share's versions from 1.
    pub number: u64,
    pub root: Hash,
    pub published_unix_ms: u64,
}
