//! Copying a version's manifest, as a mirror does.

use countdown_content::{Earlier, Manifest, ManifestCopy};
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::Operation;
use countdown_model::{Refusal, SharePath};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::Capability;
use crate::cache::interrupted;

impl Capability {
    /// Fetches and verifies the version's manifest, for a unit a MiB. Folders that are as in
    /// `earlier` are not fetched. Only a capability that was issued to a mirror may.
    pub async fn manifest(&self, earlier: Option<Earlier>) -> Result<Manifest, Refusal> {
        self.require_single()?;
        let (top, root) = (SharePath::root(), self.terms().await?.root);
        // A folder may span pieces, so after a failure all of it comes from the next peer.
        let (route, mut asked_all) = (self.route(&top).await?, true);
        for rank in 0..route.candidates.len().max(1) {
            let peer = route.peers().nth(rank);
            let served = || peer.map(|peer| self.pool().with(|it, _| it.served_by(peer)));
            let (before, copy) = (served(), ManifestCopy::new(root, earlier.clone()));
            match self.starting_at(peer).copy(&top, copy).await {
                Ok(Some(manifest)) => return Ok(manifest),
                Ok(None) => {}
                Err(Refusal::NotHere) => return Err(self.why_not_here().await),
                Err(why) => return Err(why),
            }
            asked_all &= served() != before;
        }
        Err(if asked_all {
            self.explain_no_copy(&top, Refusal::Corrupt(top.clone()), Instant::now()).await
        } else {
            Refusal::NoPeer
        })
    }

    /// For a [`Refusal::NotHere`], which speaks only for the peers that run. Names those that have
    /// stopped, if there are any.
    pub async fn why_not_here(&self) -> Refusal {
        self.explain_no_copy(&SharePath::root(), Refusal::NotHere, Instant::now()).await
    }

    /// `None` if what arrives does not verify.
    async fn copy(
        &self,
        top: &SharePath,
        mut copy: ManifestCopy,
    ) -> Result<Option<Manifest>, Refusal> {
        loop {
            let operation = Operation::Manifest { offset: copy.offset() };
            let piece = self.fetch(top, self.known(top), operation, &|_, body| Some(body)).await?;
            let (is_full, added) =
                (piece.len() == OPERATION_BYTES as usize, move || (copy.add(&piece), copy));
            let (result, rest) = spawn_blocking(added).await.map_err(interrupted)?;
            copy = rest;
            match result {
                // Only the last piece is short.
                Ok(None) if is_full => {}
                done => return Ok(done.ok().flatten()),
            }
        }
    }
}
