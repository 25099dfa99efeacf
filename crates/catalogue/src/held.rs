//! The versions that each mirror holds whole.

use countdown_model::{Effort, Hash, Scope, ShareId};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::editions::{Edition, Editions};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HeldVersions(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(ShareId, DeviceRef), MirrorCopy>,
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

impl HeldVersions {
    /// `peer` lacks part of this version.
    pub fn remove(&mut self, share: ShareId, peer: DeviceRef, root: Hash) {
        if let Some(copy) = self.0.get_mut(&(share, peer)) {
            copy.versions.remove(root);
        }
    }

    /// No mirror holds the versions of `share` that `keep` refuses.
    pub fn retain(&mut self, share: ShareId, keep: impl Fn(&Edition) -> bool) {
        let copies = self.0.range((share, 0)..=(share, DeviceRef::MAX));
        for key in copies.map(|(key, _)| *key).collect::<Vec<_>>() {
            let versions = &mut self.0[&key].versions;
            *versions = versions.iter().filter(&keep).collect();
        }
    }

    pub fn forget(&mut self, share: ShareId, peer: DeviceRef) {
        self.0.remove(&(share, peer));
    }

    /// `peer` is now appointed to `scope`, and serves nothing else. A copy whose paths take too long
    /// to compare is forgotten until the peer reports again.
    pub fn appointed(&mut self, share: ShareId, peer: DeviceRef, scope: &Scope, effort: &Effort) {
        let Some(copy) = self.0.get_mut(&(share, peer)) else { return };
        if copy.scope.includes_within(scope, effort) == Ok(true) {
            copy.scope = scope.clone();
        } else if scope.includes_within(&copy.scope, effort) != Ok(true) {
            self.forget(share, peer);
        }
    }
}
