//! Checks, renames and publishes deliveries in one turn of the folder, many in one version.
//!
//! If the share refuses a version, the paths that it blames are taken back. If it blames none, the version
//! is split in halves, which take turns with new deliveries, down to the single path that is taken back.
//! So no writer can stop another, or leave its owner a conflict.
//! After any other failure all are taken back, unless the grantors may yet accept the version.
//! Nothing is taken back before the failed announcement is revoked, as a copy of it may be on its way.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_host::Turn;
use countdown_model::{Backoff, CapId, Outcome, Refusal, Scope, SharePath, limits};
use countdown_wire::Home;
use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::announcements::Announcements;
use crate::delivery::Ready;
use crate::naming::{Named, name_all};
use crate::owner::{Delivered, Hashes, Owner, Publisher, Unpublished};
use crate::settling::{Fate, Landed, cannot_publish, settle};
use crate::store::Store;
use crate::{disk, folders, sweep};

pub const RETRIES: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));

/// The task that changes one folder for its writers.
pub struct Publishing {
    store: Arc<Store>,
    owner: Arc<dyn Owner>,
    client: Client,
    home: Home,
    /// Deliveries that have their names, and are not settled.
    unsettled: VecDeque<(Vec<Landed>, Next)>,
    announcements: Arc<Announcements>,
    /// Whether this round has met a fault that only time can mend.
    must_wait: bool,
}

#[derive(Clone)]
enum Next {
    Publish,
    /// Those that the share does not have meet this fate.
    TakeBack(Fate),
}

impl Publishing {
    /// What an earlier run left unpublished is taken back, as its writer may have been revoked since.
    pub fn start(
        store: Arc<Store>,
        owner: Arc<dyn Owner>,
        client: Client,
        home: Home,
    ) -> mpsc::UnboundedSender<Ready> {
        let left = Some(Landed::left_in(&store)).filter(|it| !it.is_empty());
        let unsettled = VecDeque::from_iter(left.map(|it| (it, Next::TakeBack(Fate::GivenUp))));
        let announcements =
            Announcements::new(client.clone(), home.clone(), store.share.clone()).into();
        let (sender, queue) = mpsc::unbounded_channel();
        tokio::spawn(
            Self { store, owner, client, home, unsettled, announcements, must_wait: false }
                .run(queue),
        );
        sender
    }

    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Ready>) {
        let (mut ready, mut retries) = (Vec::new(), RETRIES);
        while !(ready.is_empty() && self.unsettled.is_empty())
            || queue.recv_many(&mut ready, usize::MAX).await > 0
        {
            if let Err(refusal) = self.one_turn(&mut ready, &mut queue).await {
                let refusal = self.for_writers(refusal);
                ready.extend(std::iter::from_fn(|| queue.try_recv().ok()));
                ready.drain(..).for_each(|it| it.refuse(refusal.clone()));
                self.unsettled.iter_mut().for_each(|(group, _)| tell(group, &refusal));
                self.must_wait = true;
            }
            if std::mem::take(&mut self.must_wait) {
                sleep(retries.next_delay()).await;
            } else {
                retries.reset();
                sleep(2 * Turn::POLL).await;
            }
        }
    }

    async fn one_turn(
        &mut self,
        ready: &mut Vec<Ready>,
        queue: &mut mpsc::UnboundedReceiver<Ready>,
    ) -> Result<(), Refusal> {
        self.announcements.end_doubt().await?;
        let publisher = self.owner.take_turn(&self.store.share, &self.store.area.top).await?;
        loop {
            let received = folders::received_into(&self.client, &self.home, &self.store).await?;
            let is_received = |path: &_| received.as_ref().is_some_and(|it| it.covers(path));
            ready.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            let elsewhere = ready.extract_if(.., |it| !is_received(&it.path.key));
            elsewhere.for_each(|it| it.refuse(Refusal::NotHere));
            let earlier = self.unsettled.pop_front();
            self.store.layout.forget_spellings();
            let Named { landed, folders_in_use } = name_all(one_version_of(ready)).await;
            self.publish(&*publisher, landed).await;
            drop(folders_in_use);
            match earlier {
                Some((group, Next::Publish)) => {
                    let revoked = self.revoked_among(&group).await;
                    let (allowed, ended) = group.into_iter().partition(|it: &Landed| {
                        is_received(&it.path.key)
                            && it.unit.iter().all(|unit| !revoked.contains(&unit.cap))
                    });
                    self.take_back(ended, Fate::GivenUp).await;
                    self.publish(&*publisher, allowed).await;
                }
                Some((group, Next::TakeBack(fate))) => self.take_back(group, fate).await,
                None => {}
            }
            if self.unsettled.is_empty() || self.must_wait {
                return Ok(());
            }
        }
    }

    async fn publish(&mut self, publisher: &dyn Publisher, mut group: Vec<Landed>) {
        if group.is_empty() {
            return;
        }
        let Unpublished { refusal, blamed } = match self.try_to_publish(publisher, &group).await {
            Ok(fates) => return self.conclude(group, fates).await,
            Err(unpublished) => unpublished,
        };
        if refusal.is_undecided() {
            return self.put_off(group, Next::Publish, refusal);
        } else if !matches!(refusal.outcome(), Outcome::BadInput | Outcome::NotFound) {
            self.for_writers(refusal);
            return self.take_back(group, Fate::GivenUp).await;
        }
        let (is_alone, is_blamed) = (group.len() == 1, meets_any_of(&blamed));
        let refused =
            Vec::from_iter(group.extract_if(.., |it| is_alone || is_blamed(&it.path.key)));
        let second = group.split_off(if refused.is_empty() { group.len() / 2 } else { 0 });
        let parts = [second, group].into_iter().filter(|part| !part.is_empty());
        self.unsettled.extend(parts.map(|part| (part, Next::Publish)));
        self.take_back(refused, Fate::Refused(refusal)).await;
    }

    async fn try_to_publish(
        &mut self,
        publisher: &dyn Publisher,
        group: &[Landed],
    ) -> Result<Vec<Fate>, Unpublished> {
        let wanted = group.iter().map(|it| (it.path.key.clone(), it.note.clone()));
        let (store, wanted) = (self.store.clone(), Vec::from_iter(wanted));
        let there = disk::wait_for(move || store.sync_names(wanted)).await?;
        let paths = group.iter().filter(|it| there.contains(&it.path.key));
        let paths = Delivered::from_iter(paths.map(|it| (it.path.key.clone(), it.replaceable)));
        let published = match Scope::new(Vec::from_iter(there), Vec::new()) {
            Ok(only) => {
                self.announcements.end_doubt().await?;
                let published = publisher.publish(self.announcements.clone(), only, &paths).await?;
                self.announcements.note_success();
                published
            }
            Err(_) => Vec::new(),
        };
        let published = HashMap::<_, _>::from_iter(paths.keys().zip(published));
        let fate = |landed: &Landed| match published.get(&landed.path.key) {
            None => Fate::Gone,
            Some(kind) if landed.is(kind.as_ref()) => Fate::Published,
            Some(_) => {
                Fate::Refused(Refusal::BadInput("the share keeps something else there".into()))
            }
        };
        Ok(group.iter().map(fate).collect())
    }

    /// A publication that failed or was killed may still have made its version, so the share is asked first.
    async fn take_back(&mut self, mut group: Vec<Landed>, fate: Fate) {
        if group.is_empty() {
            return;
        }
        if let Err(refusal) = self.announcements.end_doubt().await {
            return self.put_off(group, Next::TakeBack(fate), refusal);
        }
        group.iter_mut().for_each(|it| it.unit = None);
        let paths = group.iter().map(|it| it.path.key.clone()).collect();
        let shared = match self.owner.hashes(&self.store.share, paths).await {
            Ok(shared) => shared,
            // A version that the share refuses changes nothing.
            Err(_) if matches!(fate, Fate::Refused(_)) => Hashes::new(),
            Err(refusal) => return self.put_off(group, Next::TakeBack(fate), refusal),
        };
        let is_shared = |it: &Landed| {
            it.content.is_some_and(|own| shared.get(&it.path.key) == Some(&Some(own.hash)))
        };
        let fates =
            group.iter().map(|it| if is_shared(it) { Fate::Published } else { fate.clone() });
        let fates = fates.collect();
        // It may have been a sync that failed, so not even what the share has is confirmed.
        let failed = group.iter_mut().filter(|_| matches!(fate, Fate::GivenUp));
        let failed = Vec::from_iter(failed.filter_map(|it| it.reply.take()));
        self.conclude(group, fates).await;
        failed.into_iter().for_each(|reply| drop(reply.send(Err(cannot_publish()))));
    }

    async fn conclude(&mut self, mut group: Vec<Landed>, fates: Vec<Fate>) {
        group.iter_mut().for_each(|it| it.unit = None);
        match settle((self.store.clone(), self.owner.clone()), &group, fates).await {
            Ok(answers) => {
                group.into_iter().zip(answers).for_each(|(it, answer)| it.conclude(answer))
            }
            Err(refusal) => self.put_off(group, Next::TakeBack(Fate::GivenUp), refusal),
        }
    }

    /// The group stays apart from new deliveries, as the fault may be with one of its paths.
    fn put_off(&mut self, mut group: Vec<Landed>, next: Next, refusal: Refusal) {
        tell(&mut group, &self.for_writers(refusal));
        self.unsettled.push_back((group, next));
        self.must_wait = true;
    }

    async fn revoked_among(&self, group: &[Landed]) -> BTreeSet<CapId> {
        let caps = BTreeSet::from_iter(group.iter().filter_map(|it| Some(it.unit.as_ref()?.cap)));
        let revoked = join_all(caps.iter().map(|cap| sweep::is_revoked(&self.client, *cap))).await;
        caps.into_iter()
            .zip(revoked)
            .filter_map(|(cap, is_revoked)| is_revoked.then_some(cap))
            .collect()
    }

    /// The owner's reason may name any path of the share, so only its log has that.
    fn for_writers(&self, refusal: Refusal) -> Refusal {
        tracing::warn!("cannot publish the deliveries to `{}`: {refusal}", self.store.share);
        if refusal.is_undecided() { refusal } else { cannot_publish() }
    }
}

fn tell(group: &mut [Landed], refusal: &Refusal) {
    let replies = group.iter_mut().filter_map(|it| it.reply.take());
    replies.for_each(|reply| drop(reply.send(Err(refusal.clone()))));
}

/// Tells whether a path is one of `paths`, or is above or below one.
fn meets_any_of(paths: &[SharePath]) -> impl Fn(&SharePath) -> bool {
    let named = BTreeSet::from_iter(paths.iter().map(SharePath::as_str));
    let above = BTreeSet::from_iter(paths.iter().flat_map(SharePath::lineage));
    move |path| above.contains(path.as_str()) || path.lineage().any(|it| named.contains(it))
}

/// As many as one scope can name.
fn one_version_of(all: &mut Vec<Ready>) -> Vec<Ready> {
    let mut bytes = 0;
    let fits = |it: &&Ready| {
        bytes += it.path.key.as_str().len();
        bytes <= limits::SCOPE_BYTES
    };
    let count = all.iter().take(limits::SCOPE_ITEMS).take_while(fits).count();
    all.drain(..count).collect()
}
