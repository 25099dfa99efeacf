//! What the ledger says that this device may fetch, and deleting what it may no longer keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Client, Fetcher};
use countdown_model::fetching::Fetchable;
use countdown_model::{Backoff, Hash, Refusal, ShareId, SharePath};
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::fetches::Fetches;

/// The least time between two questions. It grows while the answers bring nothing new.
const PAUSE: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// A mirror that has missed a nudge finds out within this, give or take half.
const ROUND: Duration = Duration::from_secs(120);
/// An on-demand mirror has leaves for this many sources before its first read.
const FIRST_SOURCES: usize = 64;

/// Why the device answers for a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    /// It keeps a full copy, and fetches only what that has yet to get.
    Copy,
    OnDemand,
}

pub struct Appointments {
    client: Client,
    shares: RwLock<BTreeMap<ShareId, (Fetchable, Arc<Fetcher>)>>,
    nudged: Notify,
}

impl Appointments {
    pub fn new(client: Client) -> Self {
        Self { client, shares: RwLock::default(), nudged: Notify::new() }
    }

    pub fn duty(&self, share: ShareId, path: &SharePath) -> Option<Duty> {
        let shares = self.shares.read();
        let (fetchable, _) = shares.get(&share)?;
        let is_copied = fetchable.copied.as_ref().is_some_and(|scope| scope.covers(path));
        let duty = if is_copied { Duty::Copy } else { Duty::OnDemand };
        fetchable.scope()?.covers(path).then_some(duty)
    }

    pub fn fetcher(&self, share: ShareId) -> Option<Arc<Fetcher>> {
        self.shares.read().get(&share).map(|(_, fetcher)| fetcher.clone())
    }

    pub fn nudge(&self) {
        self.nudged.notify_one();
    }

    pub async fn follow(&self, fetches: &Arc<Fetches>) {
        let (mut pause, mut tidied_for) = (PAUSE, None);
        loop {
            let round = async {
                let all = self.client.fetchable().await?;
                self.take(&all);
                if tidied_for.as_ref() != Some(&all) {
                    pause.reset();
                    self.tidy(&all, fetches).await?;
                    tidied_for = Some(all);
                }
                Ok::<_, Refusal>(())
            };
            let failed = round.await.inspect_err(|why| tracing::debug!("no appointments: {why}"));
            sleep(pause.next_delay()).await;
            if failed.is_ok() {
                let random = self.client.group().network().random();
                let round = Backoff::new(ROUND, ROUND).next_jittered(random);
                timeout(round, self.nudged.notified()).await.ok();
            }
        }
    }

    /// A share whose paths have changed gets new leaves, as the group has revoked the old ones.
    fn take(&self, all: &[Fetchable]) {
        let mut shares = self.shares.write();
        let mut before = std::mem::take(&mut *shares);
        for new in all {
            let kept = before.remove(&new.share_id).filter(|(old, _)| old.scope() == new.scope());
            let fresh = || {
                let fetcher = Fetcher::new(self.client.clone(), new.share.clone());
                new.on_demand.iter().for_each(|_| fetcher.prepare(FIRST_SOURCES));
                Arc::new(fetcher)
            };
            shares.insert(new.share_id, (new.clone(), kept.map_or_else(fresh, |(_, it)| it)));
        }
    }

    /// Deletes what belongs to no appointment, and the versions that were pruned.
    async fn tidy(&self, all: &[Fetchable], fetches: &Arc<Fetches>) -> Result<(), Refusal> {
        let mut kept: BTreeMap<ShareId, Option<BTreeSet<Hash>>> = BTreeMap::new();
        for share in all {
            let versions = match share.prunings {
                0 => None,
                _ => Some(self.client.kept_versions(share.share.clone()).await?),
            };
            kept.insert(share.share_id, versions.map(|all| all.iter().map(|it| it.root).collect()));
        }
        let is_kept = move |share, root| {
            kept.get(&share).is_some_and(|roots| roots.as_ref().is_none_or(|it| it.contains(&root)))
        };
        let fetches = fetches.clone();
        match fetches.cache.has_disk() {
            true => drop(tokio::task::spawn_blocking(move || fetches.cache.retain(is_kept)).await),
            false => fetches.cache.retain(is_kept),
        }
        Ok(())
    }
}
