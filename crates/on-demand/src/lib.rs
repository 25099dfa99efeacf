//! Lets a mirror answer for all that it is appointed to. What it lacks it fetches from full copies,
//! verifies, keeps and serves. An on-demand mirror holds nothing else.

mod ahead;
mod appointments;
mod fetches;
mod habits;
mod readers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ahead::Ahead;
use appointments::{Appointments, Duty};
use countdown_client::Client;
use countdown_content::{Fetching, PieceCache, Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal};
use fetches::{Fetches, Sources, Subject};
use readers::{Reader, Readers};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

/// A read waits no longer for its fetch, so that it is told before its reader gives up on this peer.
const WAIT_LIMIT: Duration = Duration::from_secs(4);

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
    /// Those of them that were sent on to a full copy.
    pub refused: u64,
    /// Requests to other peers, those that read ahead too, and the bytes that came.
    pub fetches: u64,
    pub bytes_fetched: u64,
    /// What the cache holds now.
    pub bytes_held: u64,
}

impl OnDemand {
    /// Until [`Self::run`] has read the device's appointments, it answers as `own` does.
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
        let duty = appointments.duty(terms.share, path);
        if duty != Some(Duty::OnDemand) {
            match own.answer(terms, operation, wait, out) {
                Err(Unserved::Refused(Refusal::NotHere)) if duty == Some(Duty::Copy) => {}
                lacking @ Err(Unserved::Refused(Refusal::NotHere)) => {
                    appointments.nudge();
                    return lacking;
                }
                answered => return answered,
            }
        }
        fetches.cache.answer((terms.share, terms.root), operation, wait, out)?;
        answered.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Whatever goes wrong is "not here": only a full copy may say what does not exist.
    fn fetch(&self, cap: CapId, terms: Terms, operation: Operation) -> Fetching {
        let inner = self.0.clone();
        inner.misses.fetch_add(1, Relaxed);
        Box::pin(async move {
            let fetched = async {
                let subject = inner.subject(cap, &terms, &operation).ok_or(Refusal::NotHere)?;
                let reader = inner.readers.get(cap);
                // The read's own fetch leaves first.
                let read_ahead =
                    async { inner.read_ahead(cap, &terms, &operation, reader.clone()) };
                tokio::join!(biased; inner.fetches.for_read(&subject, &operation, &reader), read_ahead).0
            };
            let fetched = timeout(WAIT_LIMIT, fetched).await.unwrap_or(Err(Refusal::NoPeer));
            fetched.map_err(|refusal| {
                tracing::debug!(?operation, %refusal, "a read is left to a full copy");
                inner.refused.fetch_add(1, Relaxed);
                Refusal::NotHere
            })
        })
    }

    fn on_served(&self, cap: CapId, terms: &Terms, operation: &Operation) {
        self.0.own.on_served(cap, terms, operation);
        let Some(reader) = self.0.readers.known(cap) else { return };
        reader.on_served();
        self.0.read_ahead(cap, terms, operation, reader);
    }
}
