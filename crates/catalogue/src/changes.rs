//! What each version was, and which paths it may have changed. A record expires with its
//! [publication](crate::publications).

use countdown_model::history::{Cause, Touched};
use countdown_model::{Hash, ShareId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Changes {
    /// By the version's number.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub versions: OrdMap<(ShareId, u64), Changed>,
    /// The number of the oldest version that each share's prunes have left for its age.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub pruned_before: OrdMap<ShareId, u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Changed {
    pub root: Hash,
    /// Its audit row, or 0 if it came before every following capability.
    pub row: u64,
    pub cause: Cause,
    pub touched: Touched,
}

impl Changed {
    /// For a version whose publisher has said no more.
    pub fn new(root: Hash, row: u64) -> Self {
        Self { root, row, cause: Cause::Shared, touched: Touched::default() }
    }
}

impl Changes {
    /// Forgets the share's oldest version, if its number is at most `expired`.
    pub fn expire_oldest(&mut self, share: ShareId, expired: u64) {
        if let Some((&oldest, _)) = self.versions.range((share, 0)..=(share, expired)).next() {
            self.versions.remove(&oldest);
        }
    }
}
