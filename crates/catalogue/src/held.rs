//! The versions that each mirror holds whole.

use countdown_model::{Hash, Scope, ShareId};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::editions::Editions;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HeldVersions(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(ShareId, DeviceRef), MirrorCopy>,
);

/// What each mirror holds from before it was given more paths, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NarrowerCopies(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(ShareId, DeviceRef), Vec<MirrorCopy>>,
);

/// For each mirror of some paths that keeps all since it published: who asked for those, and the paths.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AskedParts(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(ShareId, DeviceRef), (Vec<DeviceRef>, Scope)>,
);

/// What one mirror holds of one share.
#[derive(Clone, Serialize, Deserialize)]
pub struct MirrorCopy {
    /// The paths that it holds in each of `versions`. Never wider than its appointment.
    pub scope: Scope,
    pub versions: Editions,
}

impl MirrorCopy {
    pub fn has(&self, root: Hash) -> bool {
        self.versions.get(root).is_some()
    }
}
