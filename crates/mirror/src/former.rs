//! The earlier versions of a mirror that has since become the share's publisher. It copies nothing any
//! more, but still counts for those, so each is whole or stops counting.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Library, Pass, Suspects};
use countdown_model::mirror::{Claim, Finding};
use countdown_model::{Hash, Name, Refusal};
use countdown_wire::Home;

use crate::claims::{Look, find_damage};

/// For a device that has just taken a share over: tells the ledger which of the versions that it held
/// as a mirror are still on its disk. If it had been dismissed, those count again.
pub async fn check_former_copy(
    client: &Client,
    home: &Home,
    library: &Arc<Library>,
    share: &Name,
) -> Result<(), Refusal> {
    Former { client, home, library }.check(share, None, drop).await
}

#[derive(Clone, Copy)]
pub(crate) struct Former<'a> {
    pub client: &'a Client,
    pub home: &'a Home,
    pub library: &'a Arc<Library>,
}

impl Former<'_> {
    /// Has [`Self::check`] go through every share that this device publishes. The ledger says which
    /// those are, as a store may be gone.
    pub async fn check_all(self, read: Option<Pass>, after_read: fn(u64)) {
        let published = self.published().await.unwrap_or_else(|why| {
            tracing::warn!("cannot check the earlier versions of its own shares: {why}");
            Vec::new()
        });
        for name in published {
            match self.check(&name, read, after_read).await {
                Ok(()) | Err(Refusal::Denied(_) | Refusal::NoSuchName(_)) => {}
                Err(why) => {
                    tracing::warn!(share = %name, "cannot check its earlier versions: {why}")
                }
            }
        }
    }

    async fn published(self) -> Result<Vec<Name>, Refusal> {
        let (shares, myself) =
            tokio::try_join!(self.client.visible_shares(), self.client.myself())?;
        let own = shares.into_iter().filter(|it| it.publisher == myself.name && !it.ended);
        Ok(own.map(|it| it.name).collect())
    }

    /// Tells the ledger which versions are whole, if this device is the publisher. Unless it is to
    /// `read` them it only sees that the files are there, which shows no damage to be over.
    pub async fn check(
        self,
        name: &Name,
        read: Option<Pass>,
        after_read: impl Fn(u64) + Clone + Send + Sync + 'static,
    ) -> Result<(), Refusal> {
        let Self { client, home, library } = self;
        let (share, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
        if share.publisher != myself.name {
            return Ok(());
        }
        let mut pages = Vec::new();
        for claims in client.claims(name.clone()).await? {
            let suspects = read.map(|_| Suspects::everything()).unwrap_or_default();
            let look = Look { suspects, checked: None, pass: read.unwrap_or(Pass::Fast) };
            let (all, of) = (claims.versions.clone(), (name, share.id));
            let (damaged, _) =
                find_damage((home, library), of, claims, look, after_read.clone()).await?;
            let damaged = HashSet::<Hash>::from_iter(damaged.iter().map(|it| it.version.root));
            let finding = |it: &Claim| match damaged.contains(&it.version.root) {
                true => (!it.is_damaged).then_some((it.version.root, Finding::Damaged)),
                false => read.map(|_| (it.version.root, Finding::Whole)),
            };
            pages.push(Vec::from_iter(all.iter().filter_map(finding)));
        }
        // Any report has a dismissed mirror count again, even an empty one.
        pages.sort_by_key(|findings| Reverse(findings.len()));
        for (at, findings) in pages.into_iter().enumerate() {
            if at == 0 || !findings.is_empty() {
                client.report_claims(name.clone(), findings).await?;
            }
        }
        Ok(())
    }
}
