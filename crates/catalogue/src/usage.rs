//! What was spent under capabilities whose records are gone.

use countdown_model::ShareId;
use countdown_model::oversight::Spent;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

/// By holder and share: under its own capabilities, and under their subtrees.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PastUsage(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(DeviceRef, ShareId), [Spent; 2]>,
);
