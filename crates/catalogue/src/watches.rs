//! The watches that have said that they are in trouble, so that people at other devices see it.

use countdown_model::ShareId;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

/// Since when each has been in trouble, and its latest reason.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Watches(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(ShareId, DeviceRef), (u64, String)>,
);
