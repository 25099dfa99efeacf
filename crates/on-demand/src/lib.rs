//! Lets a mirror answer for all that it is appointed to. What it lacks it fetches from full copies,
//! verifies, keeps and serves. An on-demand mirror holds nothing else.

mod ahead;
mod appointments;
mod congestion;
mod copying;
mod fetches;
mod habits;
mod mirror;
mod miss;
mod readers;
mod unpaid;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ahead::Ahead;
use appointments::{Activity, Appointments, Duty};
use countdown_client::Client;
use countdown_content::{
    Fetching, Listing, Need, PieceCache, Source, Unserved, Wait, read_own_page,
};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::upkeep::Held;
use countdown_model::{CapId, Refusal, Scope, ShareId, SharePath};
use fetches::Fetches;
use mirror::Mirror;
use miss::{MIRRORS_WAIT_LIMIT, MissedRead, WAIT_LIMIT};
use readers::Readers;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A peer's own content, and behind that a cache of what it has fetched. Clones share everything.
#[derive(Clone)]
pub struct OnDemand(Arc<Mirror>);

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
        Self(Arc::new(Mirror {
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

    /// Writes what reads have paid for to the disk. A disk that hangs is waited for no longer than a source.
    pub async fn stop(&self) {
        let fetches = self.0.fetches.clone();
        let _ = timeout(WAIT_LIMIT, spawn_blocking(move || fetches.cache.close())).await;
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
        let Mirror { fetches, answered, misses, refused, .. } = &*self.0;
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

/// What a holder of `scope` is told of a refusal that the mirror got under its own, wider right.
fn within(scope: &Scope, refusal: Refusal) -> Refusal {
    match refusal {
        Refusal::IsFolder(path, _) if !scope.covers_all(&path) => Refusal::no_frame(&path),
        other => other,
    }
}

/// Whether `page`, a listing of `path`, is that of a file or a link.
fn is_a_leaf(path: &SharePath, page: &[u8]) -> bool {
    let listing = read_own_page(&Scope::everything(), path, 0, page).map(|it| it.listing);
    matches!(listing, Some(Listing::File(_) | Listing::Link(_)))
}

impl Source for OnDemand {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let Mirror { own, appointments, fetches, answered, .. } = &*self.0;
        // The cache has only proofs that hide nothing at or below their path.
        let scope = &terms.scope;
        let is_listing = matches!(operation, Operation::List { .. });
        let is_cached = |path: &&_| {
            scope.covers(path)
                && !matches!(operation, Operation::Missing { .. })
                && !(is_listing && scope.leads_through(path) && !scope.covers_all(path))
        };
        let Some(path) = operation.path().filter(is_cached) else {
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
        let start = out.len();
        fetches.answer((terms.share, terms.root), operation, wait, out).map_err(|it| match it {
            Unserved::Refused(refusal) => within(scope, refusal).into(),
            other => other,
        })?;
        if is_listing && !scope.covers_all(path) && !is_a_leaf(path, &out[start..]) {
            out.truncate(start);
            return Err(Refusal::no_frame(path).into());
        }
        answered.fetch_add(1, Relaxed);
        appointments.with_activity(terms.share, |it| it.answered.fetch_add(1, Relaxed));
        Ok(())
    }

    fn fetch(&self, cap: CapId, terms: Terms, operation: Operation, need: Need) -> Fetching {
        let mirror = self.0.clone();
        if !mirror.appointments.are_known() {
            return Box::pin(async move {
                let known = timeout(MIRRORS_WAIT_LIMIT, mirror.appointments.known()).await;
                known.map(|()| None).map_err(|_| Refusal::NotHere)
            });
        }
        mirror.misses.fetch_add(1, Relaxed);
        let scope = terms.scope.clone();
        let read = MissedRead { mirror, cap, terms, operation, need };
        Box::pin(async move {
            Ok(read.wait().await.map_err(|it| within(&scope, it))?.map(|miss| miss as _))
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
