//! One version of a share.

use serde::{Deserialize, Serialize};

use crate::Hash;

/// One version of a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub root: Hash,
    pub files: u64,
    pub bytes: u64,
}
