//! What each share leaves out.

use countdown_model::ShareId;
use countdown_model::excludes::ShareExcludes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Excludes(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<ShareId, ShareExcludes>,
);
