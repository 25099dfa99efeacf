//! Handles that move from version to version, and those that are fixed to one.
//!
//! Every request and every cache belongs to one version. A following capability's moving handle has
//! none, and gives each call to a fixed one. A pinned capability's handle is fixed from the start.

use std::borrow::Cow;
use std::iter::successors;
use std::path::Path;
use std::sync::{Arc, Weak};

use countdown_content::{FileEntry, Kind};
use countdown_model::following::Named;
use countdown_model::limits::FOLLOWED_VERSIONS;
use countdown_model::query::Breadth;
use countdown_model::{GroupId, Refusal, SharePath};
use countdown_wire::{Group, Subscription};
use futures::future::{BoxFuture, select_all};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::Capability;
use crate::capability::View;
use crate::earlier_listings::EarlierListings;
use crate::listed::{Listed, find};
use crate::listing::Spelled;
use crate::newest::{NewestUsed, Opened, cannot_record};
use crate::status::LeafStatus;
use crate::timing::{NEXT_VERSION_WAIT, OVERDUE, PROGRESS_LIMIT, SECOND_OPINION};

/// What the handles of a capability that follows have in common.
pub(crate) struct VersionFeed {
    pub versions: Arc<Subscription>,
    /// That of the newest version which was used.
    view: Mutex<Option<Arc<View>>>,
    pub listings: EarlierListings,
    /// The version whose successor refused reads last waited for, and until when.
    awaited: Mutex<Option<(u64, Instant)>>,
    /// `None` if the client has no home.
    device: Option<NewestUsed>,
    opened: Arc<Opened>,
    group: GroupId,
}

impl VersionFeed {
    pub fn new(
        versions: Arc<Subscription>,
        group: &Group,
        cache_dir: Option<&Path>,
        opened: Arc<Opened>,
    ) -> Self {
        let open = |dir| NewestUsed::open(dir, group.roster().group, versions.newest().share);
        let device = cache_dir.map(open);
        let (view, listings, awaited) = Default::default();
        Self { versions, view, listings, awaited, device, opened, group: group.roster().group }
    }

    /// How long a refused read waits for the version after `number`. Reads share one wait, so that
    /// a download with many damaged files does not wait for each.
    fn await_until(&self, number: u64) -> Instant {
        let (now, mut awaited) = (Instant::now(), self.awaited.lock());
        awaited.take_if(|(last, until)| *last != number || now > *until + OVERDUE);
        awaited.get_or_insert((number, now + NEXT_VERSION_WAIT)).1
    }

    /// The newest version that this capability has heard of, or that this device has used. A
    /// revoked one takes no more from the device, but keeps what it has opened.
    fn newest(&self) -> Named {
        let heard = self.versions.newest();
        if self.versions.is_revoked() {
            return self.opened.after(self.group, self.versions.cap(), heard).unwrap_or(heard);
        }
        let used = self.device.as_ref().and_then(|device| device.after(heard));
        used.inspect(|used| self.versions.learn(*used)).unwrap_or(heard)
    }

    /// To be called before anything of `named` is delivered.
    fn record(&self, named: Named) {
        self.device.iter().for_each(|it| _ = it.record(named).inspect_err(cannot_record));
        _ = self.opened.record(self.group, self.versions.cap(), named).inspect_err(cannot_record);
    }
}

/// Silence is not news: the grantor that should announce versions and the revocation may be behind, or
/// gone. Only one that has caught up with a majority can answer this, so the link leaves any other.
pub(crate) async fn confirm_standing(status: LeafStatus, versions: Weak<Subscription>) {
    loop {
        status.until_due().await;
        if versions.upgrade().is_none_or(|versions| versions.is_revoked()) {
            return;
        }
        if status.ask().await.is_err() && status.has_ended() {
            versions.upgrade().inspect(|versions| versions.learn_revoked());
        }
    }
}

impl Capability {
    /// Whether the capability follows its share's new versions. Free, and cached.
    pub async fn follows(&self) -> Result<bool, Refusal> {
        if self.feed().is_none() && !self.is_pinned() {
            self.route(&SharePath::root()).await?;
        }
        Ok(self.feed().is_some())
    }

    /// A handle that stays in the version which the capability names now. Take one for whatever must
    /// not mix versions. It is never older than one that this device has used, under any
    /// capability that follows the share. A fixed handle gives itself. Free.
    pub async fn fixed(&self) -> Result<Self, Refusal> {
        self.follows().await?;
        Ok(self.fixed_now().into_owned())
    }

    /// Waits until the capability names a later version than this handle's, and gives a handle that
    /// is fixed to the newest. For a pinned capability that is never. Free, and cancel-safe.
    ///
    /// ```no_run
    /// # async fn example(cap: countdown_client::Capability) -> Result<(), countdown_model::Refusal> {
    /// let mut version = cap.fixed().await?;
    /// loop {
    ///     println!("{:?}", version.read(&"status.txt".parse()?, 0, 4096).await?);
    ///     version = version.newer().await?;
    /// }
    /// # }
    /// ```
    pub async fn newer(&self) -> Result<Self, Refusal> {
        let (Some(number), Some(feed)) = (self.fixed().await?.version(), self.feed()) else {
            return std::future::pending().await;
        };
        let all = Vec::from_iter(self.each().iter().filter_map(Self::feed).map(|it| &it.versions));
        if all.iter().any(|it| it.is_revoked()) {
            return Err(Refusal::Revoked);
        }
        let news = Vec::from_iter(all.iter().map(|it| Box::pin(it.after(number))));
        feed.versions.learn(select_all(news).await.0?);
        Ok(self.newest(feed))
    }

    /// A handle that is fixed to a version which has all that was published before this call. [`Self::fixed`] gives
    /// the last that this device has heard of. A pinned capability gives itself. Free.
    pub async fn very_newest(&self) -> Result<Self, Refusal> {
        self.follows().await?;
        let Some(feed) = self.feed() else { return self.fixed().await };
        let (group, top) = (self.group(), SharePath::root());
        let routes = crate::drawing::routes(group, feed.versions.cap(), &top, Breadth::All).await?;
        routes.named.into_iter().for_each(|named| feed.versions.learn(named));
        Ok(self.newest(feed))
    }

    /// The number of the share's version that a following capability's handle is fixed to.
    pub fn version(&self) -> Option<u64> {
        self.named().map(|named| named.number)
    }

    /// A fixed handle's version with none of what is remembered of it, to keep for long.
    pub fn with_empty_caches(&self) -> Self {
        self.viewing(self.new_view(self.named().copied()))
    }

    /// A handle in the version that `fixed` is fixed to. That is one of this capability, or of one
    /// that this has renewed.
    pub fn in_version_of(&self, fixed: &Self) -> Self {
        if self.has_same_ids(fixed) {
            return fixed.clone();
        }
        self.viewing(self.new_view(fixed.named().copied()))
    }

    /// Runs `work` on a fixed handle, and again on a newer one if no peer has the first any more.
    pub async fn in_one_version<'a, T, F: Future<Output = Result<T, Refusal>>>(
        &'a self,
        work: impl Fn(Cow<'a, Self>) -> F,
    ) -> Result<T, Refusal> {
        if self.named().is_some() || self.is_pinned() {
            return work(Cow::Borrowed(self)).await;
        }
        Box::pin(async {
            let call = Arc::new(Instant::now());
            // Only the first routes show whether the capability follows.
            let mut fixed = self.fixed().await?;
            loop {
                fixed.movable_call = Arc::downgrade(&call);
                let result = fixed.as_if_begun(*call, |fixed| work(Cow::Owned(fixed))).await;
                fixed = match (result, fixed.version()) {
                    (Err(refusal), Some(tried)) => self.after(tried, &refusal, *call).await?,
                    (result, _) => return result,
                };
            }
        })
        .await
    }

    /// Runs `work` on a handle whose first request has only the time that is left since `began`.
    pub(crate) async fn as_if_begun<F: Future>(
        &self,
        began: Instant,
        work: impl FnOnce(Self) -> F,
    ) -> F::Output {
        let (mut handle, began) = (self.clone(), Arc::new(Mutex::new(Some(began))));
        handle.began = Some(began.clone());
        let result = work(handle).await;
        began.lock().take();
        result
    }

    /// Like [`Self::fixed`], by what is known so far. It waits for nothing.
    pub fn fixed_now(&self) -> Cow<'_, Self> {
        match self.feed().filter(|_| self.named().is_none()) {
            Some(feed) => Cow::Owned(self.newest(feed)),
            None => Cow::Borrowed(self),
        }
    }

    /// Fails on a following capability's moving handle, which has no root to verify against.
    pub(crate) fn require_fixed(&self) -> Result<(), Refusal> {
        if !self.is_moving() {
            return Ok(());
        }
        Err(Refusal::BadInput("the capability follows its share; use `Capability::fixed`".into()))
    }

    /// A later version than `asked` in which `path` has the same bytes, for a read that was refused.
    /// So a file that stays open outlives the pruning of its version.
    pub(crate) async fn carry_over(
        &self,
        path: &SharePath,
        entry: FileEntry,
        asked: u64,
        refusal: Refusal,
        started: Instant,
    ) -> Result<u64, Refusal> {
        let newer = self.after(asked, &refusal, started).await?;
        match (timeout_at(started + PROGRESS_LIMIT, newer.stat(path)).await, newer.version()) {
            (Ok(Ok(Kind::File(file))), Some(number)) if file.content() == entry.content() => {
                Ok(number)
            }
            (Ok(Ok(_) | Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_))), _)
                if matches!(
                    refusal,
                    Refusal::NotHere | Refusal::Corrupt(_) | Refusal::Unreadable(_)
                ) =>
            {
                Err(Refusal::Replaced(path.clone()))
            }
            (Ok(Err(other @ (Refusal::Revoked | Refusal::Exhausted))), _) => Err(other),
            _ => Err(refusal),
        }
    }

    /// Whether `refusal` may mean that peers have dropped a version in which the caller must stay.
    pub(crate) fn has_lost_its_version(&self, refusal: &Refusal) -> bool {
        matches!(refusal, Refusal::Pruned(_) | Refusal::OtherCopiesStopped(..))
            && self.is_behind()
            && self.movable_call.strong_count() == 0
    }

    /// The listing of `path` in this version, if a folder above it shows that the newest has the same.
    /// Otherwise `refusal`.
    pub(crate) fn list_if_unchanged<'a>(
        &'a self,
        path: &'a SharePath,
        refusal: Refusal,
    ) -> BoxFuture<'a, Result<Spelled, Refusal>> {
        Box::pin(async move {
            let listed_above = |way: SharePath| Some((self.cached_entries(&way.parent()?)?, way));
            let nearest = successors(Some(path.clone()), SharePath::parent).find_map(listed_above);
            let Some((entries, way)) = nearest else { return Err(refusal) };
            let own = match find(&entries, way.name()) {
                Some(entry) if entry.kind.is_folder() => entry.digest.as_deref().copied(),
                Some(entry) if entry.kind.file().is_none() && way != *path => {
                    return Err(Refusal::IsLink(way));
                }
                Some(_) => return Err(refusal),
                // The listing hides a folder, which may be this one.
                None if self.cached_kind(&way).is_none() => return Err(refusal),
                None => return Err(Refusal::NoSuchPath(path.clone())),
            };
            let newest = self.newer().await?;
            match newest.list(&way).await {
                Ok(Listed::Folder { digest, .. }) if own.is_some() && digest == own => {
                    newest.list_spelled(path).await
                }
                Ok(_) | Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => Err(refusal),
                Err(other) => Err(other),
            }
        })
    }

    /// The newest version, if it is later than `number` and may not meet the same refusal, and a
    /// call that `began` then has time to try it. Otherwise the refusal, or a revocation that ended the wait.
    async fn after(&self, number: u64, refusal: &Refusal, began: Instant) -> Result<Self, Refusal> {
        let feed =
            self.feed().filter(|_| began.elapsed() < OVERDUE).ok_or_else(|| refusal.clone())?;
        if refusal.concerns_one_file() {
            // An owner overwrites a file first, and this device hears of the next version last.
            let next = timeout_at(feed.await_until(number), feed.versions.after(number));
            next.await.ok().transpose()?;
        }
        let may_pass =
            refusal.concerns_one_file() || matches!(refusal, Refusal::NotHere | Refusal::NoPeer);
        let can_move = may_pass && feed.versions.newest().number > number;
        if can_move { Ok(self.newest(feed)) } else { Err(refusal.clone()) }
    }

    /// Whether the share has a later version than the one that this handle is fixed to.
    pub(crate) fn is_behind(&self) -> bool {
        self.later_versions() > 0
    }

    /// Whether so many versions have come since this handle's that the grantors have forgotten it.
    pub(crate) fn is_too_old(&self) -> bool {
        self.later_versions() >= FOLLOWED_VERSIONS as u64
    }

    fn later_versions(&self) -> u64 {
        let both = self.feed().zip(self.version());
        both.map_or(0, |(feed, own)| feed.versions.newest().number.saturating_sub(own))
    }

    /// Whether a refusal now would have this handle's call start over in a later version.
    pub(crate) fn could_start_over(&self) -> bool {
        let has_time = |began: Arc<Instant>| began.elapsed() + SECOND_OPINION < OVERDUE;
        self.movable_call.upgrade().is_some_and(has_time) && self.is_behind()
    }

    fn is_moving(&self) -> bool {
        self.feed().is_some() && self.named().is_none()
    }

    fn newest(&self, feed: &VersionFeed) -> Self {
        let mut view = feed.view.lock();
        let newest = feed.newest();
        view.take_if(|view| view.named != Some(newest));
        let view = view.get_or_insert_with(|| {
            for its in self.each().iter().filter_map(Self::feed) {
                if !Arc::ptr_eq(&its.versions, &feed.versions) {
                    its.versions.learn(newest);
                }
                its.record(newest);
            }
            self.new_view(Some(newest))
        });
        self.viewing(view.clone())
    }
}
