//! Commits deliveries in one turn of the folder, many in one version, and then gives their files their names.
//!
//! If the share refuses a version, the deliveries that it blames are refused. If it blames none, the version is
//! split in halves, down to the single delivery that is refused. So no writer can stop another.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_host::Turn;
use countdown_model::delivery::{Action, Replace};
use countdown_model::words::some_of;
use countdown_model::{Backoff, Outcome, Refusal, SharePath};
use countdown_wire::Home;
use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use crate::delivery::Ready;
use crate::locks::Lock;
use crate::notes::Intent;
use crate::owner::{Confirm, Hashes, Owner, Publisher, Unpublished, require_disks};
use crate::planning::{self, Claims, Planned};
use crate::sender::Stop;
use crate::settling::{self, Settled};
use crate::store::Store;
use crate::{catching_up, disk, folders, old_notes, placing, sweep};

/// For what is unsettled. A file whose name the owner has taken may wait for long.
const RETRIES: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(60));

/// The task that changes one folder for its writers.
pub struct Publishing {
    store: Arc<Store>,
    owner: Arc<dyn Owner>,
    client: Client,
    home: Home,
    /// The intents that may be committed and half placed, by their ids. Nobody else may touch their staged files.
    in_doubt: HashMap<u64, Vec<Lock<String>>>,
}

impl Publishing {
    pub fn start(
        store: Arc<Store>,
        owner: Arc<dyn Owner>,
        client: Client,
        home: Home,
    ) -> mpsc::UnboundedSender<Ready> {
        let lock_files = |intent: &Arc<Intent>| {
            let names = intent.steps.iter().filter_map(|it| Some(&it.staged.as_ref()?.name));
            (intent.id, names.filter_map(|it| store.staged.try_lock(it)).collect())
        };
        let in_doubt = store.log.notes().intents().map(lock_files).collect();
        let (sender, queue) = mpsc::unbounded_channel();
        tokio::spawn(Self { store, owner, client, home, in_doubt }.run(queue));
        sender
    }

    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Ready>) {
        let (mut ready, mut retries, mut next_retry) = (Vec::new(), RETRIES, Instant::now());
        loop {
            if ready.is_empty() && self.is_settled() {
                retries.reset();
                let Some(next) = queue.recv().await else { return };
                ready.push(next);
            } else if ready.is_empty() {
                ready.extend(timeout_at(next_retry, queue.recv()).await.into_iter().flatten());
            }
            let is_retry = Instant::now() >= next_retry;
            if let Err(refusal) = self.one_turn(&mut ready, &mut queue, is_retry).await {
                let refusal = self.for_writers(refusal);
                ready.extend(std::iter::from_fn(|| queue.try_recv().ok()));
                ready.drain(..).for_each(|it| it.answer(Err(refusal.clone().into())));
            }
            if is_retry {
                next_retry = Instant::now() + retries.next_delay();
            }
            // A writer's repeat waits for an intent that is in doubt.
            if !self.in_doubt.is_empty() {
                next_retry = next_retry.min(Instant::now() + sweep::INTERVAL);
            }
            sleep(2 * Turn::POLL).await;
        }
    }

    fn is_settled(&self) -> bool {
        let notes = self.store.log.notes();
        notes.intents().next().is_none() && notes.old_notes().next().is_none()
    }

    async fn one_turn(
        &mut self,
        ready: &mut Vec<Ready>,
        queue: &mut mpsc::UnboundedReceiver<Ready>,
        is_retry: bool,
    ) -> Result<(), Refusal> {
        let area = self.store.area.clone();
        let publisher = self.owner.take_turn(&area.share, &area.top).await?;
        self.settle_old_notes().await?;
        for intent in self.intents() {
            if is_retry || self.in_doubt.contains_key(&intent.id) {
                self.settle(&*publisher, intent).await;
            }
        }
        ready.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        if ready.is_empty() {
            return Ok(());
        }
        let paths = ready.iter().flat_map(|it| it.delivery.paths()).cloned().collect();
        let (received, lag) = tokio::join!(
            folders::received_into(&self.client, &self.home, &self.store),
            self.owner.lag(&area.share, &area.top, paths)
        );
        let received = received?;
        let is_received =
            |it: &Ready| it.delivery.paths().all(|path| received.iter().any(|it| it.covers(path)));
        ready
            .extract_if(.., |it| !is_received(it))
            .for_each(|it| it.answer(Err(Refusal::NotHere.into())));
        let in_doubt = Claims::of(self.paths_in_doubt());
        let is_held_up = |it: &mut Ready| it.delivery.paths().any(|path| in_doubt.meet(path));
        ready.extract_if(.., is_held_up).for_each(|it| it.answer(Err(Stop::Busy)));
        if ready.is_empty() {
            return Ok(());
        }
        let behind = catching_up::in_turn(&self.store, &self.owner, &*publisher, lag?).await?;
        ready.iter_mut().flat_map(|it| &mut it.delivery.changes).for_each(|it| it.go_by(&behind));

        let shared = self.hashes(planning::empty_folders(ready)).await?;
        let all = std::mem::take(ready);
        let store = self.store.clone();
        let plan = move || {
            store.layout.places.forget();
            Ok(planning::plan(all, &shared))
        };
        let (planned, rest) = self.store.disk().wait_for(plan).await?;
        *ready = rest;
        let mut groups = vec![planned];
        while let Some(group) = groups.pop() {
            groups.extend(
                self.commit(&*publisher, group).await.into_iter().filter(|it| !it.is_empty()),
            );
        }
        Ok(())
    }

    /// Answers the deliveries, but for the groups that it returns to be tried by themselves.
    async fn commit(
        &mut self,
        publisher: &dyn Publisher,
        mut group: Vec<Planned>,
    ) -> Vec<Vec<Planned>> {
        let Some(batch) = planning::batch_of(&self.store, &group).map(Arc::new) else {
            answer(group, Ok(()));
            return Vec::new();
        };
        let published = publisher.publish(batch.clone()).await;
        let intent = self.intents().into_iter().find(|it| it.id == batch.id);
        let (published, is_done) = match published {
            Ok(confirm) => (Ok(()), self.place_all(intent.clone(), confirm).await),
            Err(unpublished) => (Err(unpublished), false),
        };
        let mut lost = Vec::new();
        if let Some(intent) = intent.filter(|_| !is_done) {
            self.in_doubt.insert(batch.id, Vec::new());
            if !published.as_ref().is_err_and(|it| it.refusal.is_undecided()) {
                self.settle(publisher, intent.clone()).await;
            }
            if published.is_ok() {
                let store = self.store.clone();
                let found =
                    store.disk().wait_for(move || Ok(settling::lost(&store, &intent))).await;
                lost = found.unwrap_or_else(|_| vec![SharePath::root()]);
            }
        }
        let in_doubt = Claims::of([self.paths_in_doubt(), lost].concat());
        let mut unsettled = Vec::from_iter(
            group.extract_if(.., |it| it.ready.delivery.paths().any(|it| in_doubt.meet(it))),
        );
        if let Some(locks) = self.in_doubt.get_mut(&batch.id) {
            locks.extend(unsettled.iter_mut().flat_map(|it| it.plan.locks.drain(..)));
        }
        match published {
            Ok(()) => {
                answer(group, Ok(()));
                answer(unsettled, Err(unnamed()));
            }
            Err(unpublished) if unsettled.is_empty() => {
                return self.split(group, unpublished).await;
            }
            Err(unpublished) => {
                group.extend(unsettled);
                answer(group, Err(self.for_writers(unpublished.refusal)));
            }
        }
        Vec::new()
    }

    /// False if anything is left to settle.
    async fn place_all(&self, intent: Option<Arc<Intent>>, confirm: Confirm) -> bool {
        let store = self.store.clone();
        let place = move || {
            let Some(intent) = intent else { return confirm().map(|()| true) };
            for step in &intent.steps {
                if !placing::place(&store, step)? {
                    return Ok(false);
                }
            }
            placing::sync(&store, &intent.steps)?;
            confirm()?;
            placing::conclude(&store, &intent, &intent.steps, Vec::new()).map(|()| true)
        };
        self.store.disk().wait_for(place).await.unwrap_or(false)
    }

    /// For a group that was not published.
    async fn split(&self, mut group: Vec<Planned>, unpublished: Unpublished) -> Vec<Vec<Planned>> {
        let Unpublished { refusal, blamed, is_outdated } = unpublished;
        let count = group.len();
        let names_a_writer = matches!(refusal, Refusal::Revoked | Refusal::UnknownCapability);
        if !names_a_writer && !matches!(refusal.outcome(), Outcome::BadInput | Outcome::NotFound) {
            answer(group, Err(self.for_writers(refusal)));
            return Vec::new();
        }
        // Whatever the refusal says: the sweep deletes a revoked writer's staged files at any moment.
        let caps = group.iter().map(|it| it.ready.delivery.sender.writer.cap);
        let mut is_revoked =
            join_all(caps.map(|it| sweep::is_revoked(&self.client, it))).await.into_iter();
        let revoked = group
            .extract_if(.., |_| is_revoked.next() == Some(true) || (names_a_writer && count == 1));
        answer(revoked.collect(), Err(Refusal::Revoked));
        if !names_a_writer && group.len() == count {
            let blamed = Claims::of(blamed);
            let fault_of =
                |it: &Planned| it.ready.delivery.paths().find(|path| blamed.meet(path)).cloned();
            for refused in group.extract_if(.., |it| count == 1 || fault_of(it).is_some()) {
                let path = fault_of(&refused).unwrap_or_else(|| refused.ready.delivery.within());
                tracing::warn!(
                    "refused the delivery of `{path}` to `{}`: {refusal}",
                    self.store.area.share
                );
                let Planned { ready, plan } = refused;
                let change = ready.delivery.changes.iter().find(|it| *it.path.path() == path);
                let expected = change.map_or(Replace::Own, |it| it.replace);
                drop(plan);
                let stop = match is_outdated {
                    true => outdated(ready.delivery.paths().filter(|it| blamed.meet(it))).into(),
                    false => Stop::conflict(&path, expected, false, cannot_take(&path)),
                };
                ready.answer(Err(stop));
            }
        }
        let second = group.split_off(if group.len() == count { count / 2 } else { 0 });
        vec![second, group]
    }

    /// Ends the doubt about `intent`, unless a fault is in the way.
    async fn settle(&mut self, publisher: &dyn Publisher, intent: Arc<Intent>) {
        let id = intent.id;
        match self.try_to_settle(publisher, intent).await {
            Ok(()) => _ = self.in_doubt.remove(&id),
            Err(why) => {
                let notes = self.store.log.notes();
                let awaited = HashSet::<_>::from_iter(
                    notes.steps().filter_map(|it| Some(&it.staged.as_ref()?.name)),
                );
                self.in_doubt
                    .entry(id)
                    .and_modify(|locks| locks.retain(|it| awaited.contains(&it.key)));
                tracing::warn!("cannot settle the deliveries to `{}`: {why}", self.store.area.share)
            }
        }
    }

    async fn try_to_settle(
        &self,
        publisher: &dyn Publisher,
        intent: Arc<Intent>,
    ) -> Result<(), Refusal> {
        let intent = self.in_this_group(intent).await?;
        let (store, owner, own) = (self.store.clone(), self.owner.clone(), intent.clone());
        if self.in_doubt.contains_key(&intent.id) {
            // A copy of the request may still be on its way.
            self.client.revoke_request(intent.request).await?;
        }
        let paths =
            Vec::from_iter(intent.steps.iter().map(|it| (it.path.path().clone(), it.action)));
        let shared = Arc::new(self.hashes(paths.iter().map(|it| it.0.clone()).collect()).await?);
        let newest = shared.clone();
        let Settled { placed, remaining, fault } = store
            .disk()
            .wait_for(move || {
                require_disks(&*owner, &store, paths)?;
                settling::settle(&store, &own, Some(&newest), true)
            })
            .await?;
        let outcome = fault.map_or(Ok(()), |it| Err(disk::refusal(it)));
        if remaining == intent.steps {
            return outcome;
        }
        // Also those that a later version has replaced. Unrecorded, they would pass for the owner's changes.
        if !placed.is_empty() && settling::is_of_its_share(&shared, &self.store, &intent) {
            publisher
                .record(placed.iter().map(|it| (it.path.path().clone(), it.action)).collect())
                .await?;
        }
        let store = self.store.clone();
        store
            .disk()
            .wait_for(move || placing::conclude(&store, &intent, &placed, remaining))
            .await
            .and(outcome)
    }

    /// A restored group may take up the version of an intent from before the restore. Its newest version shows
    /// that once the share has been published again, so the intent and its staged files wait until then.
    async fn in_this_group(&self, intent: Arc<Intent>) -> Result<Arc<Intent>, Refusal> {
        if intent.group == self.store.group {
            return Ok(intent);
        }
        let share = self.client.share(self.store.area.share.clone()).await?;
        if share.ended || share.ancestors.iter().all(|it| it.0 != intent.group) {
            return Ok(intent);
        }
        if share.unconfirmed.is_some() {
            let why = "the last one waits until an owner has shared again, after the restore";
            return Err(Refusal::Unavailable(why.into()));
        }
        Ok(Arc::new(Intent { group: self.store.group, ..Intent::clone(&intent) }))
    }

    async fn settle_old_notes(&self) -> Result<(), Refusal> {
        let notes = Vec::from_iter(self.store.log.notes().old_notes().cloned());
        if notes.is_empty() {
            return Ok(());
        }
        let shared = self.hashes(notes.iter().map(|it| it.path.clone()).collect()).await?;
        let (store, owner) = (self.store.clone(), self.owner.clone());
        store
            .disk()
            .wait_for(move || {
                let paths = notes.into_iter().map(|it| (it.path, Action::Write(it.content)));
                require_disks(&*owner, &store, paths)?;
                old_notes::settle(&store, Some(&shared)).map(drop)
            })
            .await
    }

    async fn hashes(&self, paths: Vec<SharePath>) -> Result<Hashes, Refusal> {
        if paths.is_empty() {
            return Ok(Hashes::new());
        }
        self.owner.hashes(&self.store.area.share, paths).await
    }

    fn intents(&self) -> Vec<Arc<Intent>> {
        self.store.log.notes().intents().cloned().collect()
    }

    fn paths_in_doubt(&self) -> Vec<SharePath> {
        let intents = self.intents();
        let steps =
            intents.iter().filter(|it| self.in_doubt.contains_key(&it.id)).flat_map(|it| &it.steps);
        steps.map(|it| it.path.path().clone()).collect()
    }

    /// The owner's reason may name any path of the share, so only its log has that.
    fn for_writers(&self, refusal: Refusal) -> Refusal {
        tracing::warn!("cannot publish the deliveries to `{}`: {refusal}", self.store.area.share);
        if refusal.is_undecided() || refusal == Refusal::NotHere {
            return refusal;
        }
        let why =
            "the receiver cannot publish now; put it again later, or ask its owner to see the log";
        Refusal::Unavailable(why.into())
    }
}

fn answer(group: Vec<Planned>, answer: Result<(), Refusal>) {
    for Planned { ready, plan } in group {
        if answer.is_ok() {
            // From here on, an earlier connection cannot replace them.
            ready
                .delivery
                .paths()
                .for_each(|path| ready.delivery.sender.arrival.has_delivered(path));
        }
        let tally = plan.tally;
        // First, so that the writer's next delivery finds its files free.
        drop(plan);
        ready.answer(answer.clone().map(|()| tally).map_err(Stop::Refused));
    }
}

fn cannot_take(path: &SharePath) -> Refusal {
    Refusal::BadInput(format!(
        "the share cannot take `{path}`, as when someone else has changed it, or the receiver's folder has \
         unshared work there; use another name, or ask its owner to see the log"
    ))
}

fn outdated<'a>(paths: impl Iterator<Item = &'a SharePath>) -> Refusal {
    Refusal::BadInput(format!(
        "later versions have replaced or deleted these very bytes at {}, so they may come from an old copy; \
         move them away and run `get --delete`, or add --allow-revert to bring them back",
        some_of(paths)
    ))
}

fn unnamed() -> Refusal {
    let why = "it is published, but the receiver cannot bring its folder up to date; put it again later, or ask \
               its owner to see the log";
    Refusal::Unavailable(why.into())
}
