//! Whether a handle may still be read, under every capability that it has.

use countdown_model::Refusal;
use futures::future::select_all;

use crate::{Capability, LeafStatus};

/// The [`LeafStatus`] of each of a handle's capabilities, taken together. A cache cannot tell whose
/// bytes it has, so it stops with any of them.
#[derive(Clone, Copy)]
pub struct Access<'a>(&'a [Capability]);

impl Capability {
    /// Like [`Self::leaf_status`], for a handle that may have several capabilities.
    pub fn access(&self) -> Access<'_> {
        Access(self.each())
    }
}

impl<'a> Access<'a> {
    /// See [`LeafStatus::confirm`].
    pub async fn confirm(self) -> Result<(), Refusal> {
        for part in self.0 {
            part.leaf_status().confirm().await?;
        }
        Ok(())
    }

    /// Completes when any has [stopped](LeafStatus::stopped).
    pub async fn stopped(self) {
        self.any(LeafStatus::stopped).await;
    }

    /// Completes when each has [resumed](LeafStatus::resumed).
    pub async fn resumed(self) {
        for part in self.0 {
            part.leaf_status().resumed().await;
        }
    }

    /// Takes word that all have ended, as they do at a restore.
    pub fn learn_ended(self) {
        self.0.iter().for_each(|it| it.leaf_status().learn_ended());
    }

    pub(crate) fn check(self) -> Result<(), Refusal> {
        self.0.iter().try_for_each(|it| it.leaf_status().check())
    }

    /// Completes when [`Self::check`] fails.
    pub(crate) async fn revoked(self) {
        self.any(LeafStatus::revoked).await;
    }

    async fn any<F: Future<Output = ()>>(self, event: fn(&'a LeafStatus) -> F) {
        if let [only] = self.0 {
            return event(only.leaf_status()).await;
        }
        let events = Vec::from_iter(self.0.iter().map(|it| Box::pin(event(it.leaf_status()))));
        select_all(events).await;
    }
}
