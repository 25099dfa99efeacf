//! The capabilities that a mirror grants itself for copying.

use countdown_client::Capability;
use countdown_model::command::Version;
use countdown_model::limits::{COUNT, OPERATION_BYTES};
use countdown_model::mirror::Appointment;
use countdown_model::query::{CapState, CapView};
use countdown_model::{CapId, Hash, Refusal};

use super::Attempt;
use crate::manifests::MAX_MANIFEST_READS;

#[derive(Clone, Copy)]
pub(super) struct HeldCap {
    id: CapId,
    pub root: Hash,
}

impl Attempt<'_> {
    /// Takes up a capability for the newest version that an earlier attempt left, and revokes the rest.
    pub(super) async fn find_caps(&self) -> Result<(), Refusal> {
        let (client, Appointment { share_id, scope, newest, .. }) =
            (&self.replicator.client, self.appointment);
        let is_usable = |cap: &CapView| {
            cap.state == CapState::Live
                && cap.terms.root == newest.root
                && cap.terms.scope.first_outside(scope).is_none()
        };
        for cap in client.copy_holdings(*share_id).await? {
            if is_usable(&cap) && self.caps.lock().is_empty() {
                self.caps.lock().push(HeldCap { id: cap.id, root: cap.terms.root });
            } else {
                client.revoke(cap.id).await?;
            }
        }
        Ok(())
    }

    /// A capability for `version`, granted now if none is held. It pays for one whole copy.
    pub(super) async fn capability(&self, version: Version) -> Result<Capability, Refusal> {
        let (client, Version { root, files, bytes }) = (&self.replicator.client, version);
        let held = self.caps.lock().iter().find(|cap| cap.root == root).copied();
        if let Some(cap) = held {
            return Ok(client.capability(cap.id));
        }
        let blocks = bytes / u64::from(OPERATION_BYTES);
        let reads = COUNT.min(files.saturating_add(blocks + MAX_MANIFEST_READS));
        let id = client.grant_copy(self.appointment.share.clone(), root, reads).await?;
        self.caps.lock().push(HeldCap { id, root });
        Ok(client.capability(id))
    }

    pub(super) async fn revoke(&self, which: impl Fn(&HeldCap) -> bool) -> Result<(), Refusal> {
        let chosen: Vec<_> = self.caps.lock().extract_if(.., |cap| which(cap)).collect();
        for cap in chosen {
            self.replicator.client.revoke(cap.id).await?;
        }
        Ok(())
    }
}
