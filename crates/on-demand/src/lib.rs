//! Lets a mirror answer for all that it is appointed to. What it lacks it fetches from full copies,
//! verifies, keeps and serves. An on-demand mirror holds nothing else.

mod ahead;
mod appointments;
mod copying;
mod fetches;
mod habits;
mod readers;
mod unpaid;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ahead::Ahead;
use appointments::{Activity, Appointments, Duty};
use countdown_client::Client;
use countdown_content::{Fetching, PieceCache, Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::upkeep::Held;
use countdown_model::{CapId, Outcome, Refusal, ShareId};
use fetches::{Fetches, Sources, Subject};
use readers::{Reader, Readers};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A read waits no longer for its fetch, so that it is told before its reader gives up on this peer.
const WAIT_LIMIT: Duration = Duration::from_secs(4);
/// The same for a read by another mirror, which gives up after a second.
const MIRRORS_WAIT_LIMIT: Duration = Duration::from_millis(500);

/// A peer's own content, and behind that a cache of what it has fetched. Clones share everything.
#[derive(Clone)]
pub struct OnDemand(Arc<Inner>);

struct Inner {
    own: Arc<dyn Source>,
    appointments: Appointments,
    fetches: Arc<Fetches>,
    ahead: Arc<Ahead>,
    readers: Readers,
    answered: AtomicU64,
    misses: AtomicU64,
    refused: AtomicU64,
}

/// Totals since the start, and one gauge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheStats {
    /// Reads that were answered from the cache, at once or after a fetch.
    pub answered: u64,
    /// Reads that had to wait for a fetch.
    pub misses: u64,
    /// Those of them that were sent on to a full copy because the fetch failed.
    pub refused: u64,
    /// Requests to other peers, those that read ahead too, and the bytes that came.
    pub fetches: u64,
    pub bytes_fetched: u64,
    /// What the cache holds now.
    pub bytes_held: u64,
}

impl OnDemand {
    /// It fetches nothing until [`Self::run`] has read the device's appointments.
    pub fn new(own: Arc<dyn Source>, cache: PieceCache, client: Client) -> Self {
        let fetches = Arc::new(Fetches::new(cache));
        Self(Arc::new(Inner {
            own,
            appointments: Appointments::new(client),
            ahead: Ahead::new(fetches.clone()),
            fetches,
            readers: Readers::default(),
            answered: 0.into(),
            misses: 0.into(),
            refused: 0.into(),
        }))
    }

    /// Keeps up with the device's appointments, and deletes what they no longer cover. Never returns.
    pub async fn run(&self) {
        self.0.appointments.follow(&self.0.fetches).await;
    }

    /// The device's appointments may have changed.
    pub fn nudge(&self) {
        self.0.appointments.nudge();
    }

    /// Returns once it has read its appointments, and has deleted what they no longer cover.
    pub async fn refresh(&self) -> Result<(), Refusal> {
        self.0.appointments.refresh(&self.0.fetches).await.map(drop)
    }

    /// The device was removed from its group. Returns once it has deleted all that it holds.
    pub async fn on_removed(&self) {
        self.0.appointments.end_all(&self.0.fetches).await;
    }

    /// Figures for the owners of `share`.
    pub fn held(&self, share: ShareId) -> Held {
        let counts = |it: &Activity| (it.answered.load(Relaxed), it.fetched_for.load(Relaxed));
        let (answered, misses) =
            self.0.appointments.with_activity(share, counts).unwrap_or_default();
        let bytes = self.0.fetches.cache.bytes_of(share);
        Held { bytes, hits: answered.saturating_sub(misses), misses }
    }

    /// Figures for operators.
    pub fn stats(&self) -> CacheStats {
        let Inner { fetches, answered, misses, refused, .. } = &*self.0;
        CacheStats {
            answered: answered.load(Relaxed),
            misses: misses.load(Relaxed),
            refused: refused.load(Relaxed),
            fetches: fetches.count.load(Relaxed),
            bytes_fetched: fetches.bytes.load(Relaxed),
            bytes_held: fetches.cache.bytes(),
        }
    }
}

impl Inner {
    /// Whether this device has published the version since it last read its appointments, and so no
    /// longer serves `operation` on demand. Only its own library can prompt that question.
    async fn has_taken_over(&self, terms: &Terms, operation: &Operation) -> bool {
        let (own, asked) = (self.own.clone(), (terms.clone(), operation.clone()));
        let ask = move |wait| own.answer(&asked.0, &asked.1, wait, &mut Vec::new());
        let answered = match ask(Wait::No) {
            Err(Unserved::WouldBlock) => spawn_blocking(move || ask(Wait::Yes)).await.ok(),
            answered => Some(answered),
        };
        let duty = |path| self.appointments.duty(terms.share, path);
        answered.is_some_and(|it| it != Err(Refusal::NotHere.into()))
            && self.appointments.refresh(&self.fetches).await.is_ok()
            && operation.path().and_then(duty) != Some(Duty::OnDemand)
    }

    fn read_ahead(
        self: &Arc<Self>,
        cap: CapId,
        terms: &Terms,
        operation: &Operation,
        reader: Arc<Reader>,
    ) {
        // A full copy is on its way already, and another mirror makes its own guesses.
        let is_on_demand = |inner: &Self, share, path: &_| {
            inner.appointments.duty(share, path) == Some(Duty::OnDemand)
        };
        if !terms.for_mirror
            && let Some(guess) = reader.guess(operation)
            && let Some(subject) = self.subject(cap, terms, operation)
            && is_on_demand(self, terms.share, &subject.path)
        {
            let (inner, share, scope) = (self.clone(), terms.share, terms.scope.clone());
            let is_wanted = move |path: &_| scope.covers(path) && is_on_demand(&inner, share, path);
            self.ahead.start(guess, subject, reader, is_wanted);
        }
    }

    fn subject(&self, cap: CapId, terms: &Terms, operation: &Operation) -> Option<Subject> {
        Some(Subject {
            fetcher: self.appointments.fetcher(terms.share)?,
            reader: cap,
            version: (terms.share, terms.root),
            path: operation.path()?.clone(),
            sources: if terms.for_mirror { Sources::Publisher } else { Sources::Any },
        })
    }
}

impl Source for OnDemand {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let Inner { own, appointments, fetches, answered, .. } = &*self.0;
        // The cache has only proofs that hide nothing at or below their path.
        let Some(path) = operation.path().filter(|path| terms.scope.covers(path)) else {
            return own.answer(terms, operation, wait, out);
        };
        let (are_known, duty) = (appointments.are_known(), appointments.duty(terms.share, path));
        if duty != Some(Duty::OnDemand) {
            match own.answer(terms, operation, wait, out) {
                Err(Unserved::Refused(Refusal::NotHere)) if duty == Some(Duty::Copy) => {}
                Err(Unserved::Refused(Refusal::NotHere)) if !are_known => {
                    return Err(Unserved::Missing);
                }
                lacking @ Err(Unserved::Refused(Refusal::NotHere)) => {
                    appointments.nudge();
                    return lacking;
                }
                answered => return answered,
            }
        }
        fetches.cache.answer((terms.share, terms.root), operation, wait, out)?;
        answered.fetch_add(1, Relaxed);
        appointments.with_activity(terms.share, |it| it.answered.fetch_add(1, Relaxed));
        Ok(())
    }

    /// Whatever goes wrong is "not here": only a full copy may say what does not exist.
    fn fetch(&self, cap: CapId, terms: Terms, operation: Operation) -> Fetching {
        let inner = self.0.clone();
        if !inner.appointments.are_known() {
            return Box::pin(async move {
                let known = timeout(MIRRORS_WAIT_LIMIT, inner.appointments.known()).await;
                known.map(|()| None).map_err(|_| Refusal::NotHere)
            });
        }
        inner.misses.fetch_add(1, Relaxed);
        Box::pin(async move {
            let fetched = async {
                let subject = inner.subject(cap, &terms, &operation).ok_or(Refusal::NotHere)?;
                let duty = inner.appointments.duty(terms.share, &subject.path);
                // Not at every miss: full copies, its own too, ask for what it lacks but fetch nothing.
                if duty.ok_or(Refusal::NotHere)? == Duty::Copy {
                    let stand_in = |it: &Activity| it.stands_in.store(true, Relaxed);
                    inner.appointments.with_activity(terms.share, stand_in);
                }
                let reader = inner.readers.get(cap, terms.holder);
                // The read's own fetch leaves first.
                let read_ahead =
                    async { inner.read_ahead(cap, &terms, &operation, reader.clone()) };
                let fetch = inner.fetches.for_read(&subject, &operation, &reader);
                let (fetched, ()) = tokio::join!(biased; fetch, read_ahead);
                let has_failed = fetched.is_err() && duty == Some(Duty::OnDemand);
                match has_failed && inner.has_taken_over(&terms, &operation).await {
                    true => Ok(None),
                    false => fetched,
                }
            };
            // A fetch that makes no progress soon fails, so one that lasts is worth waiting for.
            let limit = if terms.for_mirror { MIRRORS_WAIT_LIMIT } else { WAIT_LIMIT };
            let Ok(fetched) = timeout(limit, fetched).await else {
                return Err(Refusal::Fetching);
            };
            let count = u64::from(matches!(fetched, Ok(Some(_))));
            inner
                .appointments
                .with_activity(terms.share, |it| it.fetched_for.fetch_add(count, Relaxed));
            fetched.map(|miss| Some(miss? as _)).map_err(|refusal| {
                tracing::debug!(?operation, %refusal, "a read is left to a full copy");
                // A folder or a missing name is no fault of the mirror or its sources.
                let is_about_the_name =
                    matches!(refusal.outcome(), Outcome::NotFound | Outcome::BadInput);
                inner.refused.fetch_add(u64::from(!is_about_the_name), Relaxed);
                Refusal::NotHere
            })
        })
    }

    fn on_served(&self, cap: CapId, terms: &Terms, operation: &Operation) {
        self.0.own.on_served(cap, terms, operation);
        self.0.fetches.cache.pay((terms.share, terms.root), operation);
        let Some(reader) = self.0.readers.known(cap) else { return };
        reader.on_served();
        self.0.read_ahead(cap, terms, operation, reader);
    }
}
