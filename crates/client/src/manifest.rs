//! Copying a version's manifest, as a mirror does.

use countdown_content::{Manifest, manifest_piece};
use countdown_model::read::Operation;
use countdown_model::{Refusal, SharePath};
use tokio::time::Instant;

use crate::Capability;
use crate::failover::Preference;

impl Capability {
    /// Fetches and verifies the version's manifest, for a unit a MiB. Only a capability that was
    /// issued to a mirror may.
    pub async fn manifest(&self) -> Result<Manifest, Refusal> {
        let (top, root) = (SharePath::root(), self.terms().await?.root);
        // Only the whole can be verified, so after a failure all of it comes from the next peer.
        let (route, mut asked_all) = (self.route(&top).await?, true);
        for rank in 0..route.peers.len().max(1) {
            let served = || route.peers.get(rank).map(|peer| peer.served());
            let before = served();
            let encoded = self.preferring(Preference::Rank(rank)).encoded_manifest(&top).await?;
            if let Ok(manifest) = Manifest::decode(root, &encoded) {
                return Ok(manifest);
            }
            asked_all &= served() != before;
        }
        Err(if asked_all {
            self.explain_no_copy(&top, Refusal::Corrupt(top.clone()), Instant::now()).await
        } else {
            Refusal::NoPeer
        })
    }

    async fn encoded_manifest(&self, top: &SharePath) -> Result<Vec<u8>, Refusal> {
        let mut encoded = Vec::new();
        loop {
            let operation = Operation::Manifest { offset: encoded.len() as u64 };
            let piece =
                self.fetch(top, self.known(top), operation, |_, body| manifest_piece(body).ok());
            let piece = piece.await?;
            encoded.extend_from_slice(&piece.bytes);
            if encoded.len() as u64 >= piece.total {
                return Ok(encoded);
            }
        }
    }
}
