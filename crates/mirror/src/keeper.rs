//! The peer's side.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Client, Inventory};
use countdown_content::{Adopted, Library, Manifest, Progress};
use countdown_model::query::{CapState, CapView};
use countdown_model::{Name, Refusal};
use countdown_wire::Home;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use crate::store::Store;
use crate::{Order, Titles, blocking};

/// How often a peer looks for orders unasked, in case it missed a nudge.
const ROUND: Duration = Duration::from_secs(60);
const FIRST_RETRY: Duration = Duration::from_secs(1);
/// How often a peer looks for files that it has withdrawn.
const INSPECTION: Duration = Duration::from_secs(2);
/// The least time between two rounds, however many nudges come.
const REST: Duration = Duration::from_millis(250);

/// Fills a device's library with what it is ordered to mirror.
pub struct Keeper {
    client: Client,
    library: Arc<Library>,
    home: Home,
}

/// How many files of an appointment a peer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holdings {
    pub held: u64,
    pub missing: u64,
}

impl Keeper {
    /// The keeper of the device whose home is `home`.
    pub fn new(client: Client, library: Arc<Library>, home: Home) -> Self {
        Self { client, library, home }
    }

    /// Carries out orders for ever: now, each time that `nudged` returns, and now and then. When
    /// the library withdraws a file, orders the repair itself.
    pub async fn run(&self, nudged: impl AsyncFn()) {
        let (mut retry, mut next_repair) = (FIRST_RETRY, Instant::now());
        loop {
            let pause = if self.round().await {
                retry = FIRST_RETRY;
                // Spread out, so that peers that started together do not ask together.
                ROUND + Duration::from_millis(self.client.group().network().random() % 30_000)
            } else {
                let pause = retry;
                retry = ROUND.min(2 * retry);
                pause
            };
            sleep(REST).await;
            tokio::select! {
                biased;
                () = nudged() => {}
                shares = self.damaged(next_repair) => {
                    // Each read of a file that cannot be had again withdraws it anew.
                    next_repair = Instant::now() + ROUND;
                    for share in shares {
                        if let Err(refusal) = self.order_repair(&share).await {
                            tracing::warn!(%share, "cannot repair: {refusal}");
                        }
                    }
                }
                () = sleep(pause) => {}
            }
        }
    }

    /// From now on, serves files of `share` from `folder` wherever their hashes match, and never
    /// writes there. If an order is waiting, checks the folder against it at once.
    pub async fn adopt(
        &self,
        share: &Name,
        folder: PathBuf,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Option<Holdings>, Refusal> {
        self.record_title(share).await?;
        Store(&self.home).set_adopted(share, Some(folder.clone()))?;

        let Some(order) = self.orders().await?.into_iter().rfind(|order| order.share == *share)
        else {
            return Ok(None);
        };
        let manifest = self.manifest(&order).await?;
        let adopted = self.look_in(folder, &order, &manifest, progress).await?;
        Ok(Some(Holdings { held: adopted.files, missing: adopted.missing.len() as u64 }))
    }

    /// Completes, no sooner than `from`, with the shares that have withdrawn files.
    async fn damaged(&self, from: Instant) -> BTreeSet<Name> {
        sleep_until(from).await;
        loop {
            let library = self.library.clone();
            let problems = blocking(move || library.problems()).await.unwrap_or_default();
            if !problems.is_empty() {
                return problems.into_iter().map(|problem| problem.share).collect();
            }
            sleep(INSPECTION).await;
        }
    }

    /// Does nothing at the owner, whose files are the user's, or if an order is still open.
    async fn order_repair(&self, name: &Name) -> Result<(), Refusal> {
        let (myself, share) = (self.client.myself().await?, self.client.share(name.clone()).await?);
        let Some((peer, scope)) = share.appointments.into_iter().find(|(p, _)| *p == myself.name)
        else {
            return Ok(());
        };
        if self.orders().await?.iter().any(|order| order.terms.root == share.newest.root) {
            return Ok(());
        }
        let library = self.library.clone();
        let catalog = blocking(move || library.catalog(share.id, share.newest.root)).await?;
        Order::place(&self.client, name, &catalog, peer, scope).await.map(drop)
    }

    /// Tries every order once, and returns whether nothing is left to do.
    async fn round(&self) -> bool {
        let orders = match self.orders().await {
            Ok(orders) => orders,
            Err(refusal) => {
                tracing::warn!("cannot look for shares to mirror: {refusal}");
                return false;
            }
        };
        let mut done = true;
        for order in orders {
            let (share, version) = (&order.share, order.terms.root);
            match self.fulfil(&order).await {
                Ok(fetched) => tracing::info!(%share, %version, fetched, "mirrored"),
                Err(Refusal::Corrupt(path)) if self.abandon_if_outdated(&order).await => {
                    tracing::info!(%share, %version, "mirrored in part: `{path}` was overwritten");
                }
                Err(refusal) => {
                    tracing::warn!(%share, %version, "cannot mirror yet: {refusal}");
                    done = false;
                }
            }
        }
        done
    }

    /// An owner serves in place, so what it overwrote for a newer version is gone for good.
    async fn abandon_if_outdated(&self, order: &CapView) -> bool {
        let share = self.client.share(order.share.clone()).await;
        share.is_ok_and(|share| share.newest.root != order.terms.root)
            && self.client.revoke(order.id).await.is_ok()
    }

    async fn orders(&self) -> Result<Vec<CapView>, Refusal> {
        let mut orders = self.client.holdings().await?;
        orders.retain(|cap| cap.terms.for_mirror && cap.state == CapState::Live);
        Ok(orders)
    }

    /// Returns the number of files that had to be fetched.
    async fn fulfil(&self, order: &CapView) -> Result<usize, Refusal> {
        self.record_title(&order.share).await?;
        let manifest = self.manifest(order).await?;
        let store = Store(&self.home).version(&order.share, order.terms.root)?;

        if let Some(copy) = Store(&self.home).adopted(&order.share)?
            && let Err(refusal) = self.look_in(copy, order, &manifest, drop).await
        {
            tracing::warn!(share = %order.share, "cannot use the adopted copy: {refusal}");
        }
        let missing = self.look_in(store.clone(), order, &manifest, drop).await?.missing;
        let count = missing.len();
        if count > 0 {
            let capability = self.client.capability(order.id).patient();
            let inventory = Inventory { files: missing, ..Inventory::default() };
            let fetched = capability.download_to_serve(&store, inventory, |_| {}).await;
            // Serve what did arrive, also if the rest did not.
            let still_missing = self.look_in(store, order, &manifest, drop).await?.missing;
            fetched?;
            if let Some((path, _)) = still_missing.into_iter().next() {
                return Err(Refusal::Corrupt(path));
            }
        }
        self.client.revoke(order.id).await?;
        Ok(count)
    }

    async fn manifest(&self, order: &CapView) -> Result<Manifest, Refusal> {
        let (library, share, root) = (self.library.clone(), order.terms.share, order.terms.root);
        match blocking(move || library.manifest(share, root)).await {
            Ok(manifest) => Ok(manifest),
            Err(_) => self.client.capability(order.id).patient().manifest().await,
        }
    }

    async fn look_in(
        &self,
        folder: PathBuf,
        order: &CapView,
        manifest: &Manifest,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Adopted, Refusal> {
        let (library, manifest) = (self.library.clone(), manifest.clone());
        let (name, terms) = (order.share.clone(), order.terms.clone());
        let adopt =
            move || library.adopt(&name, terms.share, &manifest, &terms.scope, &folder, &progress);
        Ok(blocking(adopt).await?)
    }

    async fn record_title(&self, name: &Name) -> Result<(), Refusal> {
        let share = self.client.share(name.clone()).await?;
        Titles::new(&self.home).record(&self.client, name, share.id, &share.creator).await
    }
}
