//! The fetches that are under way. All who want a piece wait for the same one.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use countdown_client::{Fetcher, Reach};
use countdown_content::{Arrived, PIECE_BYTES, PieceCache, Unserved, Wait, verify_read};
use countdown_model::read::Operation;
use countdown_model::{CapId, Hash, Refusal, ShareId, SharePath};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::congestion::Congestion;
use crate::habits::REGION_PIECES;
use crate::readers::{Miss, Reader};

type Flight = Shared<BoxFuture<'static, Result<(), Refusal>>>;
/// A path in one version.
type Key = (ShareId, Hash, SharePath);
type Flights = HashMap<Key, Vec<UnderWay>>;

pub struct Fetches {
    pub cache: PieceCache,
    pub count: AtomicU64,
    pub bytes: AtomicU64,
    flights: Mutex<Flights>,
    /// Reads that hold their own replies.
    uncached: Mutex<Vec<Weak<Miss>>>,
    congestion: Mutex<Congestion>,
    begun: AtomicU64,
    /// A fetch has learnt its sources, or has ended.
    routed: Notify,
}

struct UnderWay {
    number: u64,
    part: Part,
    /// `None` while it waits for its route, which may name only the publisher.
    sources: Option<Sources>,
    flight: Flight,
    /// For a [`Claim`]. Dropping it ends the flight.
    claim: Option<oneshot::Sender<()>>,
}

/// Pieces that the mirror's own copy is fetching. Reads wait for them until this is dropped, or the
/// publisher is lost.
pub struct Claim<'a> {
    fetches: &'a Fetches,
    key: Key,
    number: u64,
}

/// A path in one version, and for whom it is fetched.
#[derive(Clone)]
pub struct Subject {
    pub fetcher: Arc<Fetcher>,
    pub reader: CapId,
    pub version: (ShareId, Hash),
    pub path: SharePath,
    pub sources: Sources,
}

/// Whom the routes of a fetch name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sources {
    Any,
    /// For a read by another mirror: the publisher, and for a mere cache the full copies at other sites.
    /// That read joins no other kind of fetch, which might wait for it.
    Upstream,
}

/// What one fetch brings. Pieces come with their file's entry, if that is not held.
#[derive(Clone, PartialEq, Eq)]
pub enum Part {
    Pieces(Range<u64>),
    Page(u64),
}

/// What a read lacks.
#[derive(Default)]
struct Plan {
    joined: Vec<Flight>,
    new: Vec<Part>,
}

impl Fetches {
    pub fn new(cache: PieceCache) -> Self {
        let (count, bytes, flights, uncached, congestion, begun, routed) = Default::default();
        Self { cache, count, bytes, flights, uncached, congestion, begun, routed }
    }

    /// Answers from the cache, or from what was fetched [past it](Self::past_the_cache).
    pub fn answer(
        &self,
        version: (ShareId, Hash),
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        match self.cache.answer(version, operation, wait, out) {
            Err(Unserved::Missing) => {
                let misses = self.uncached.lock().clone();
                let reply = misses.iter().find_map(|it| it.upgrade()?.reply_to(version, operation));
                reply.map(|reply| out.extend_from_slice(&reply)).ok_or(Unserved::Missing)
            }
            answered => answered,
        }
    }

    /// Returns once the cache has had all that `operation` needs, or with `None` if the leaf has to
    /// show a unit first.
    pub async fn for_read(
        self: &Arc<Self>,
        subject: &Subject,
        operation: &Operation,
        reader: &Arc<Reader>,
    ) -> Result<Option<Arc<Miss>>, Refusal> {
        let (wanted, mut permit) = (Part::of(operation).ok_or(Refusal::NotHere)?, None);
        // Waiting for another's fetch needs no permit.
        let (awaited, miss) = loop {
            let routed = self.routed.notified();
            let awaits_a_route = {
                let flights = &mut *self.flights.lock();
                let plan = self.plan(flights, subject, &wanted, REGION_PIECES);
                if plan.new.is_empty() {
                    break (plan.joined, reader.miss(None));
                }
                let awaits_a_route = subject.awaits_a_route(flights);
                if let Some(permit) = permit.take_if(|_| !awaits_a_route) {
                    let miss = reader.miss(Some(permit));
                    break (self.carry_out(plan, flights, subject, Some(&miss)), miss);
                }
                awaits_a_route
            };
            if awaits_a_route {
                routed.await;
                continue;
            }
            permit = reader.permit().await?;
            if permit.is_none() {
                return Ok(None);
            }
        };
        drop(permit);
        try_join_all(awaited).await.map(|_| Some(miss))
    }

    /// Like [`Self::for_read`], but the miss itself holds the whole reply. A small, busy cache may lose
    /// some piece of a read each time before the read has its unit again.
    pub async fn past_the_cache(
        &self,
        subject: &Subject,
        operation: &Operation,
        reader: &Arc<Reader>,
    ) -> Result<Option<Arc<Miss>>, Refusal> {
        let Operation::Read { ref path, offset, length, known_entry } = *operation else {
            return Err(Refusal::NotHere);
        };
        let Some(permit) = reader.permit().await? else { return Ok(None) };
        let read = |offset, length, known: Option<_>| {
            let (path, known_entry) = (path.clone(), known.is_some());
            self.ask(
                subject,
                Operation::Read { path, offset, length, known_entry },
                drop,
                move |body| {
                    let (root, path) = (subject.version.1, &subject.path);
                    let read =
                        verify_read(root, path, offset, length, known.as_ref(), body.clone());
                    Some((read.ok()?.entry, body))
                },
            )
        };
        let known = if known_entry { Some(read(0, 0, None).await?.0) } else { None };
        let ((_, reply), miss) = (read(offset, length, known).await?, reader.miss(Some(permit)));
        miss.hold_reply(subject.version, operation.clone(), reply);
        let uncached = &mut *self.uncached.lock();
        uncached.retain(|it| it.strong_count() > 0);
        uncached.push(Arc::downgrade(&miss));
        Ok(Some(miss))
    }

    /// Whether fetches have lately had to queue.
    pub fn are_slow(&self) -> bool {
        self.congestion.lock().is_on(Instant::now())
    }

    /// Whether anything of `path` is held or on its way.
    pub fn knows(&self, version: (ShareId, Hash), path: &SharePath) -> bool {
        self.cache.entry(version, path).is_some()
            || self.flights.lock().contains_key(&(version.0, version.1, path.clone()))
    }

    /// Whether the cache has all that a read needs.
    pub fn holds(&self, version: (ShareId, Hash), read: &Operation) -> bool {
        let file = read.path().and_then(|path| self.cache.entry(version, path));
        matches!((file, Part::of(read)), (Some(file), Some(Part::Pieces(pieces)))
            if self.cache.lacking(version.0, &file, pieces.clone()).is_empty())
    }

    /// Waits for the fetches that bring a part of what `read` needs.
    pub async fn awaited(&self, (share, root): (ShareId, Hash), read: &Operation) {
        let (Some(path), Some(Part::Pieces(wanted))) = (read.path(), Part::of(read)) else {
            return;
        };
        let meets = |it: &&UnderWay| matches!(&it.part, Part::Pieces(it) if it.start < wanted.end && wanted.start < it.end);
        let awaited = {
            let flights = self.flights.lock();
            let under_way = flights.get(&(share, root, path.clone())).into_iter().flatten();
            Vec::from_iter(under_way.filter(meets).map(|it| it.flight.clone()))
        };
        join_all(awaited).await;
    }

    /// No source fetches for a copy, so any read may wait for one.
    pub fn claim(&self, (share, root): (ShareId, Hash), read: &Operation) -> Option<Claim<'_>> {
        let (key, part) = ((share, root, read.path()?.clone()), Part::of(read)?);
        let (number, (claim, end)) = (self.begun.fetch_add(1, Relaxed), oneshot::channel());
        // If the copy fails, the read misses again and has a fetch of its own.
        let flight = end.map(|_| Ok(())).boxed().shared();
        let under_way =
            UnderWay { number, part, sources: Some(Sources::Upstream), flight, claim: Some(claim) };
        self.flights.lock().entry(key.clone()).or_default().push(under_way);
        Some(Claim { fetches: self, key, number })
    }

    /// Reads wait for the copy only to spare the publisher. A copy that has lost it may never ask the
    /// other mirrors again, so the reads of this path now get fetches of their own.
    pub fn end_claims(&self, subject: &Subject) {
        if let Some(of_path) = self.flights.lock().get_mut(&subject.key()) {
            of_path.retain(|it| it.claim.is_none());
        }
    }

    /// Like [`Self::for_read`], for what no read waits for.
    pub async fn ahead(self: &Arc<Self>, subject: &Subject, wanted: &Part) -> Result<(), Refusal> {
        let awaited = {
            let flights = &mut *self.flights.lock();
            self.carry_out(self.plan(flights, subject, wanted, 0), flights, subject, None)
        };
        try_join_all(awaited).await.map(drop)
    }

    /// How many of the `wanted` pieces are neither held nor on their way.
    pub fn unasked(&self, subject: &Subject, wanted: &Part) -> u64 {
        let count = |part: &Part| if let Part::Pieces(it) = part { it.end - it.start } else { 0 };
        self.plan(&self.flights.lock(), subject, wanted, 0).new.iter().map(count).sum()
    }

    fn carry_out(
        self: &Arc<Self>,
        plan: Plan,
        flights: &mut Flights,
        subject: &Subject,
        miss: Option<&Arc<Miss>>,
    ) -> Vec<Flight> {
        let begun =
            plan.new.into_iter().map(|part| self.begin(flights, subject, part, miss.cloned()));
        begun.chain(plan.joined).collect()
    }

    /// New fetches may span so many `skipped` pieces that are not lacking.
    fn plan(&self, flights: &Flights, subject: &Subject, wanted: &Part, skipped: u64) -> Plan {
        let is_safe = |sources: Sources| sources == subject.sources || sources == Sources::Upstream;
        let under_way = flights.get(&subject.key()).into_iter().flatten();
        let under_way = under_way.filter(|it| is_safe(it.sources.unwrap_or(Sources::Any)));
        let file = self.cache.entry(subject.version, &subject.path);
        let mut lacking = match (wanted, file) {
            (Part::Pieces(pieces), Some(file)) => {
                self.cache.lacking(subject.version.0, &file, pieces.clone())
            }
            (Part::Pieces(pieces), None) if !pieces.is_empty() => pieces.clone().collect(),
            (Part::Page(cursor), _)
                if self.cache.has_page(subject.version, &subject.path, *cursor) =>
            {
                Vec::new()
            }
            _ => {
                let same = under_way.clone().find(|it| it.part == *wanted);
                let new = same.is_none().then(|| wanted.clone());
                return Plan {
                    joined: Vec::from_iter(same.map(|it| it.flight.clone())),
                    new: Vec::from_iter(new),
                };
            }
        };
        let mut plan = Plan::default();
        for UnderWay { part, flight, .. } in under_way {
            if let Part::Pieces(coming) = part
                && lacking.extract_if(.., |piece| coming.contains(piece)).count() > 0
            {
                plan.joined.push(flight.clone());
            }
        }
        plan.new.extend(runs(&lacking, skipped).into_iter().map(Part::Pieces));
        plan
    }

    /// Starts a fetch, which runs to its end even if nobody waits. With no `miss` it is paid for already.
    fn begin(
        self: &Arc<Self>,
        flights: &mut Flights,
        subject: &Subject,
        part: Part,
        miss: Option<Arc<Miss>>,
    ) -> Flight {
        let (fetches, theirs, own) = (self.clone(), subject.clone(), part.clone());
        let number = self.begun.fetch_add(1, Relaxed);
        let task = tokio::spawn(async move {
            let fetched = fetches.fetch(&theirs, &own, number).await.and_then(|arrived| {
                theirs.fetcher.while_open(|| match &miss {
                    Some(miss) => miss.on_arrived(fetches.cache.hold(arrived)),
                    None => fetches.cache.keep(arrived),
                })
            });
            if let (Some(miss), Err(refusal)) = (miss, &fetched) {
                miss.on_failed(refusal);
            }
            fetches.end(&theirs.key(), number);
            fetched
        });
        let flight = task.map(|joined| joined.unwrap_or(Err(Refusal::NotHere))).boxed().shared();
        let sources = Some(subject.sources).filter(|it| *it == Sources::Upstream);
        let under_way = UnderWay { number, part, sources, flight: flight.clone(), claim: None };
        flights.entry(subject.key()).or_default().push(under_way);
        flight
    }

    fn end(&self, key: &Key, number: u64) {
        let flights = &mut *self.flights.lock();
        let Some(of_path) = flights.get_mut(key) else { return };
        of_path.retain(|it| it.number != number);
        if of_path.is_empty() {
            flights.remove(key);
        }
        self.routed.notify_waiters();
    }

    /// If the fetch `is_direct`, it asks only those sources, so other mirrors' reads may wait for it.
    fn on_routed(&self, key: &Key, number: u64, is_direct: bool) {
        let sources = if is_direct { Sources::Upstream } else { Sources::Any };
        let flights = &mut *self.flights.lock();
        let fetch = flights.get_mut(key).into_iter().flatten().filter(|it| it.number == number);
        fetch.for_each(|it| it.sources = it.sources.or(Some(sources)));
        self.routed.notify_waiters();
    }

    async fn fetch(&self, subject: &Subject, part: &Part, number: u64) -> Result<Arrived, Refusal> {
        let Subject { version, path, .. } = subject;
        let (path, known) = (path.clone(), self.cache.entry(*version, path));
        let operation = match part {
            Part::Page(cursor) => Operation::list(path, *cursor),
            Part::Pieces(pieces) => Operation::Read {
                path,
                offset: pieces.start * PIECE_BYTES,
                length: ((pieces.end - pieces.start) * PIECE_BYTES) as u32,
                known_entry: known.is_some(),
            },
        };
        let on_routed = |is_direct| self.on_routed(&subject.key(), number, is_direct);
        let verify = |body| Arrived::verify(*version, &operation, known, body).ok();
        let began = Instant::now();
        let arrived = self.ask(subject, operation.clone(), on_routed, verify).await?;
        if matches!(part, Part::Pieces(it) if it.end - it.start <= 1) {
            self.congestion.lock().on_fetched(began.elapsed(), Instant::now());
        }
        Ok(arrived)
    }

    /// Gets a reply that `verify` accepts from some source, and counts it.
    async fn ask<T>(
        &self,
        subject: &Subject,
        operation: Operation,
        on_routed: impl FnOnce(bool),
        verify: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, Refusal> {
        self.count.fetch_add(1, Relaxed);
        let verify = |body: Bytes| {
            self.bytes.fetch_add(body.len() as u64, Relaxed);
            verify(body)
        };
        let (reader, is_for_a_mirror) =
            ((subject.reader, subject.version.1), subject.sources == Sources::Upstream);
        subject.fetcher.fetch(reader, is_for_a_mirror, operation, on_routed, verify).await
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.fetches.end(&self.key, self.number);
    }
}

impl Part {
    fn of(operation: &Operation) -> Option<Self> {
        match *operation {
            Operation::Read { offset, length, .. } => Some(Self::Pieces(touched(offset, length))),
            Operation::List { cursor, .. } => Some(Self::Page(cursor)),
            Operation::Manifest { .. } | Operation::Missing { .. } => None,
        }
    }
}

impl Subject {
    /// Which of its sources answer.
    pub async fn reach(&self) -> Option<Reach> {
        self.fetcher
            .reach((self.reader, self.version.1), self.sources == Sources::Upstream, &self.path)
            .await
    }

    pub async fn publisher_silence(&self) -> Duration {
        let (version, is_for_a_mirror) =
            ((self.reader, self.version.1), self.sources == Sources::Upstream);
        self.fetcher
            .publisher_silence(version, is_for_a_mirror, &self.path)
            .await
            .unwrap_or_default()
    }

    /// Whether another mirror's read cannot yet tell if it may join a fetch of its path. Routes come
    /// from the grantors, so waiting for one makes no cycle.
    fn awaits_a_route(&self, flights: &Flights) -> bool {
        self.sources == Sources::Upstream
            && flights.get(&self.key()).into_iter().flatten().any(|it| it.sources.is_none())
    }

    fn key(&self) -> Key {
        (self.version.0, self.version.1, self.path.clone())
    }
}

/// The pieces that a read touches, in a file of any size.
fn touched(offset: u64, length: u32) -> Range<u64> {
    let (first, end) = (offset / PIECE_BYTES, offset.saturating_add(length.into()));
    first..if length == 0 { first } else { end.div_ceil(PIECE_BYTES) }
}

/// Groups sorted pieces into runs that one fetch each can bring. A run spans holes of at most `skipped` pieces.
fn runs(pieces: &[u64], skipped: u64) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for &piece in pieces {
        match runs.last_mut() {
            Some(run) if piece - run.end <= skipped && piece - run.start < REGION_PIECES => {
                run.end = piece + 1;
            }
            _ => runs.push(piece..piece + 1),
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_fits_one_fetch() {
        assert_eq!(runs(&Vec::from_iter(3..20), 0), [3..19, 19..20]);
        assert_eq!(runs(&[1, 2, 4, 9], 1), [1..5, 9..10]);
    }
}
