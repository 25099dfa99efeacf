//! The capabilities that a mirror grants itself for copying.

use countdown_client::Capability;
use countdown_content::Manifest;
use countdown_model::command::Version;
use countdown_model::limits::{COUNT, OPEN_COPIES, OPERATION_BYTES};
use countdown_model::mirror::Appointment;
use countdown_model::query::{CapState, CapView};
use countdown_model::{CapId, Hash, Refusal};

use super::Attempt;

/// The units that the largest manifest costs. A version does not say how large its own is.
const MAX_MANIFEST_READS: u64 = 8 << 10;

#[derive(Clone, Copy)]
pub(super) struct HeldCap {
    id: CapId,
    pub root: Hash,
}

impl Attempt<'_> {
    /// Takes up the capabilities that earlier attempts left, and revokes those of no use.
    pub(super) async fn find_caps(&self) -> Result<(), Refusal> {
        let (client, Appointment { share_id, scope, .. }) =
            (&self.replicator.client, self.appointment);
        let held = client.copy_holdings(*share_id).await?;
        let is_usable = |cap: &CapView| {
            cap.state == CapState::Live && cap.terms.scope.first_outside(scope).is_none()
        };
        for cap in held {
            // The ledger limits how many a mirror holds, and the newest version may need one more.
            if is_usable(&cap) && self.caps.lock().len() < OPEN_COPIES / 2 {
                self.caps.lock().push(HeldCap { id: cap.id, root: cap.terms.root });
            } else {
                client.revoke(cap.id).await?;
            }
        }
        Ok(())
    }

    /// A capability for `root`, granted now if none is held. It pays for one whole copy.
    pub(super) async fn capability(
        &self,
        root: Hash,
        version: Option<Version>,
    ) -> Result<Capability, Refusal> {
        let client = &self.replicator.client;
        let held = self.caps.lock().iter().find(|cap| cap.root == root).copied();
        if let Some(cap) = held {
            return Ok(client.capability(cap.id));
        }
        let Version { files, bytes, .. } = version.ok_or(Refusal::Revoked)?;
        let blocks = bytes / u64::from(OPERATION_BYTES);
        let reads = COUNT.min(files.saturating_add(blocks + MAX_MANIFEST_READS));
        let id = client.grant_copy(self.appointment.share.clone(), root, reads).await?;
        self.caps.lock().push(HeldCap { id, root });
        Ok(client.capability(id))
    }

    /// Leaves no new capability, as that would keep the version from `prune`.
    pub(super) async fn whole_manifest(
        &self,
        root: Hash,
        version: Option<Version>,
    ) -> Result<Manifest, Refusal> {
        let was_held = self.caps.lock().iter().any(|it| it.root == root);
        let manifest = self.capability(root, version).await?.manifest(None).await;
        self.revoke(|cap| !was_held && cap.root == root).await?;
        manifest
    }

    pub(super) async fn revoke(&self, which: impl Fn(&HeldCap) -> bool) -> Result<(), Refusal> {
        let chosen: Vec<_> = self.caps.lock().extract_if(.., |cap| which(cap)).collect();
        for cap in chosen {
            self.replicator.client.revoke(cap.id).await?;
        }
        Ok(())
    }
}
