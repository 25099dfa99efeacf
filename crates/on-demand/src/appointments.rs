//! What the ledger says that this device may fetch, and deleting what it may no longer keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_client::{Client, Fetcher};
use countdown_model::fetching::Fetchable;
use countdown_model::{Backoff, Hash, Refusal, ShareId, SharePath};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep, timeout};

use crate::fetches::Fetches;

/// The least time between two questions. It grows while the answers bring nothing new.
const PAUSE: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// A mirror that has missed a nudge finds out within this, give or take half. A device with no
/// appointment has nothing to delete and does not ask: its first reader tells it of a new one.
const ROUND: Duration = Duration::from_secs(120);
/// The same while it holds bytes. Many commands dismiss a mirror, and only `mirror remove` tells it.
const ROUND_WHILE_HOLDING: Duration = Duration::from_secs(5);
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
    shares: RwLock<BTreeMap<ShareId, Appointed>>,
    /// The appointments that the cache was last cut down to. Locked for a whole round.
    tidied_for: tokio::sync::Mutex<Option<Vec<Fetchable>>>,
    /// A full copy has caught up with something in the cache.
    is_untidy: AtomicBool,
    nudged: Notify,
    /// Set once they have been read.
    first_read: SetOnce<()>,
}

#[derive(Clone)]
struct Appointed {
    paths: Fetchable,
    fetcher: Arc<Fetcher>,
    activity: Arc<Activity>,
}

/// What has happened to one share since the device was appointed, or started.
#[derive(Default)]
pub struct Activity {
    /// Reads that the cache answered, and those of them that first waited for a fetch.
    pub answered: AtomicU64,
    pub fetched_for: AtomicU64,
    /// The version that its full copy is fetching.
    pub copying: Mutex<Option<Hash>>,
    /// The cache has been standing in for its full copy.
    pub stands_in: AtomicBool,
}

impl Appointments {
    pub fn new(client: Client) -> Self {
        let (shares, tidied_for, is_untidy, nudged) = Default::default();
        Self { client, shares, tidied_for, is_untidy, nudged, first_read: SetOnce::new() }
    }

    pub fn are_known(&self) -> bool {
        self.first_read.initialized()
    }

    pub async fn known(&self) {
        self.first_read.wait().await;
    }

    pub fn duty(&self, share: ShareId, path: &SharePath) -> Option<Duty> {
        self.shares.read().get(&share)?.duty(path)
    }

    pub fn fetcher(&self, share: ShareId) -> Option<Arc<Fetcher>> {
        self.shares.read().get(&share).map(|it| it.fetcher.clone())
    }

    pub fn with_activity<T>(&self, share: ShareId, look: impl FnOnce(&Activity) -> T) -> Option<T> {
        self.shares.read().get(&share).map(|it| look(&it.activity))
    }

    pub fn nudge(&self) {
        self.nudged.notify_one();
    }

    pub fn tidy_soon(&self) {
        self.is_untidy.store(true, Relaxed);
        self.nudge();
    }

    pub async fn follow(&self, fetches: &Arc<Fetches>) {
        let mut pause = PAUSE;
        loop {
            let round = self.refresh(fetches).await;
            match &round {
                Ok(true) => pause.reset(),
                Ok(false) => {}
                Err(why) => tracing::debug!("no appointments: {why}"),
            }
            sleep(pause.next_delay()).await;
            if round.is_ok() {
                self.next_round(fetches).await;
            }
        }
    }

    async fn next_round(&self, fetches: &Fetches) {
        let jittered =
            |it| Backoff::new(it, it).next_jittered(self.client.group().network().random());
        let due = Instant::now() + jittered(ROUND);
        while timeout(jittered(ROUND_WHILE_HOLDING), self.nudged.notified()).await.is_err() {
            let is_due = fetches.cache.bytes() > 0 || Instant::now() >= due;
            if is_due && !self.shares.read().is_empty() {
                return;
            }
        }
    }

    /// Reads the appointments, and deletes what they do not cover. Says whether anything was new.
    pub async fn refresh(&self, fetches: &Arc<Fetches>) -> Result<bool, Refusal> {
        let mut tidied_for = self.tidied_for.lock().await;
        let all = self.client.fetchable().await?;
        if !self.are_known() && fetches.cache.has_disk() {
            self.dedicate(fetches.clone(), &all).await;
        }
        self.take(&all);
        self.first_read.set(()).ok();
        if !self.is_untidy.swap(false, Relaxed) && tidied_for.as_ref() == Some(&all) {
            return Ok(false);
        }
        *tidied_for = None;
        // The next round tries again.
        self.tidy(fetches).await.inspect_err(|_| self.nudge())?;
        *tidied_for = Some(all);
        Ok(true)
    }

    /// For a device that the grantors no longer answer, as it was removed.
    pub async fn end_all(&self, fetches: &Arc<Fetches>) {
        self.take(&[]);
        if let Err(refusal) = self.tidy(fetches).await {
            tracing::warn!("{refusal}");
        }
    }

    /// Leaves the cache only what it has of this group's shares.
    async fn dedicate(&self, fetches: Arc<Fetches>, all: &[Fetchable]) {
        let inherited = all.iter().filter(|it| it.origin.is_inherited).map(|it| it.share_id);
        let (group, inherited) = (self.client.group().roster().group, Vec::from_iter(inherited));
        let work = tokio::task::spawn_blocking(move || fetches.cache.dedicate(group, &inherited));
        // It then serves nothing of another group's, and the next start tries again.
        if let Ok(Err(error)) = work.await {
            tracing::warn!(%error, "cannot note the cache's group");
        }
    }

    /// A share whose paths have changed gets new leaves, as the group has revoked the old ones.
    fn take(&self, all: &[Fetchable]) {
        let mut shares = self.shares.write();
        let mut before = std::mem::take(&mut *shares);
        for new in all {
            let is_same = |old: &&Appointed| {
                (&old.paths.on_demand, &old.paths.copied) == (&new.on_demand, &new.copied)
            };
            let old = before.get(&new.share_id);
            let activity = old.map(|old| old.activity.clone()).unwrap_or_default();
            let fetcher = match old.filter(is_same).map(|old| old.fetcher.clone()) {
                Some(fetcher) => {
                    before.remove(&new.share_id);
                    fetcher
                }
                None => {
                    let fetcher = Fetcher::new(self.client.clone(), new.share.clone())
                        .only_a_cache(new.copied.is_none());
                    new.on_demand.iter().for_each(|_| fetcher.prepare(FIRST_SOURCES));
                    Arc::new(fetcher)
                }
            };
            shares.insert(new.share_id, Appointed { paths: new.clone(), fetcher, activity });
        }
        before.values().for_each(|ended| ended.fetcher.close());
    }

    /// Deletes what no appointment covers, the versions that were pruned, and what a full copy has.
    async fn tidy(&self, fetches: &Arc<Fetches>) -> Result<(), Refusal> {
        let shares = self.shares.read().clone();
        let mut unpruned: BTreeMap<ShareId, BTreeSet<Hash>> = BTreeMap::new();
        for Appointed { paths, .. } in shares.values() {
            if paths.prunings > 0 && paths.on_demand.is_some() {
                let kept = self.client.kept_versions(paths.share.clone()).await?;
                unpruned.insert(paths.share_id, kept.iter().map(|it| it.root).collect());
            }
        }
        let is_kept = move |share, root, path: &SharePath| {
            shares.get(&share).is_some_and(|appointed| match appointed.duty(path) {
                Some(Duty::OnDemand) => unpruned.get(&share).is_none_or(|it| it.contains(&root)),
                Some(Duty::Copy) => *appointed.activity.copying.lock() == Some(root),
                None => false,
            })
        };
        let fetches = fetches.clone();
        let erased = match fetches.cache.has_disk() {
            true => tokio::task::spawn_blocking(move || fetches.cache.retain(is_kept))
                .await
                .unwrap_or_else(|it| Err(it.into())),
            false => fetches.cache.retain(is_kept),
        };
        erased.map_err(|error| {
            Refusal::LocalFault(format!("its cache cannot be deleted from: {error}"))
        })
    }
}

impl Appointed {
    fn duty(&self, path: &SharePath) -> Option<Duty> {
        let Fetchable { copied, on_demand, .. } = &self.paths;
        if copied.as_ref().is_some_and(|scope| scope.covers(path)) {
            return Some(Duty::Copy);
        }
        on_demand.as_ref()?.covers(path).then_some(Duty::OnDemand)
    }
}
