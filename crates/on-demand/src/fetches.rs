//! The fetches that are under way. All who want a piece wait for the same one.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_client::Fetcher;
use countdown_content::{Arrived, PIECE_BYTES, PieceCache};
use countdown_model::read::Operation;
use countdown_model::{CapId, Hash, Refusal, ShareId, SharePath};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;

use crate::habits::REGION_PIECES;
use crate::readers::Reader;

type Flight = Shared<BoxFuture<'static, Result<(), Refusal>>>;
type Flights = HashMap<(ShareId, Hash, SharePath), Vec<(Part, Sources, Flight)>>;

pub struct Fetches {
    pub cache: PieceCache,
    pub count: AtomicU64,
    pub bytes: AtomicU64,
    flights: Mutex<Flights>,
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
    /// For a read by another mirror. That read joins no other kind of fetch, which might wait for it.
    Publisher,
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
        Self { cache, count: 0.into(), bytes: 0.into(), flights: Mutex::default() }
    }

    /// Returns once the cache has had all that `operation` needs.
    pub async fn for_read(
        self: &Arc<Self>,
        subject: &Subject,
        operation: &Operation,
        reader: &Arc<Reader>,
    ) -> Result<(), Refusal> {
        let wanted = match *operation {
            Operation::Read { offset, length, .. } => Part::Pieces(touched(offset, length)),
            Operation::List { cursor, .. } => Part::Page(cursor),
            Operation::Manifest { .. } => return Err(Refusal::NotHere),
        };
        let permit = reader.permit().await;
        let awaited = {
            let flights = &mut *self.flights.lock();
            let plan = self.plan(flights, subject, &wanted, REGION_PIECES);
            let payer = (!plan.new.is_empty()).then(|| reader.clone());
            match &payer {
                Some(payer) => payer.charge(permit),
                None => drop(permit),
            }
            self.carry_out(plan, flights, subject, payer)
        };
        try_join_all(awaited).await.map(drop)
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
        mut payer: Option<Arc<Reader>>,
    ) -> Vec<Flight> {
        let begun =
            plan.new.into_iter().map(|part| self.begin(flights, subject, part, payer.take()));
        begun.chain(plan.joined).collect()
    }

    /// New fetches may span a `gap` of pieces that are not lacking.
    fn plan(&self, flights: &Flights, subject: &Subject, wanted: &Part, gap: u64) -> Plan {
        let is_safe =
            |sources: Sources| sources == subject.sources || sources == Sources::Publisher;
        let under_way = flights.get(&subject.key()).into_iter().flatten();
        let under_way = under_way.filter(|(_, sources, _)| is_safe(*sources));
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
                let same = under_way.clone().find(|(part, ..)| part == wanted);
                let new = same.is_none().then(|| wanted.clone());
                return Plan {
                    joined: Vec::from_iter(same.map(|it| it.2.clone())),
                    new: Vec::from_iter(new),
                };
            }
        };
        let mut plan = Plan::default();
        for (part, _, flight) in under_way {
            if let Part::Pieces(coming) = part
                && lacking.extract_if(.., |piece| coming.contains(piece)).count() > 0
            {
                plan.joined.push(flight.clone());
            }
        }
        plan.new.extend(runs(&lacking, gap).into_iter().map(Part::Pieces));
        plan
    }

    /// Starts a fetch, which runs to its end even if nobody waits. If it fails, `payer` is repaid.
    fn begin(
        self: &Arc<Self>,
        flights: &mut Flights,
        subject: &Subject,
        part: Part,
        payer: Option<Arc<Reader>>,
    ) -> Flight {
        let (fetches, theirs, own) = (self.clone(), subject.clone(), part.clone());
        let task = tokio::spawn(async move {
            let fetched = fetches.fetch(&theirs, &own).await;
            payer.iter().filter(|_| fetched.is_err()).for_each(|payer| payer.repay());
            fetches.end(&theirs, &own);
            fetched
        });
        let flight = task.map(|joined| joined.unwrap_or(Err(Refusal::NotHere))).boxed().shared();
        flights.entry(subject.key()).or_default().push((part, subject.sources, flight.clone()));
        flight
    }

    fn end(&self, subject: &Subject, part: &Part) {
        let (flights, key) = (&mut *self.flights.lock(), subject.key());
        let Some(of_path) = flights.get_mut(&key) else { return };
        of_path.retain(|(other, sources, _)| (other, *sources) != (part, subject.sources));
        if of_path.is_empty() {
            flights.remove(&key);
        }
    }

    async fn fetch(&self, subject: &Subject, part: &Part) -> Result<(), Refusal> {
        let Subject { fetcher, reader, version, path, .. } = subject;
        let (path, known) = (path.clone(), self.cache.entry(*version, path));
        let operation = match part {
            Part::Page(cursor) => Operation::List { path, cursor: *cursor },
            Part::Pieces(pieces) => Operation::Read {
                path,
                offset: pieces.start * PIECE_BYTES,
                length: ((pieces.end - pieces.start) * PIECE_BYTES) as u32,
                known_entry: known.is_some(),
            },
        };
        self.count.fetch_add(1, Relaxed);
        let verify = |body: bytes::Bytes| {
            self.bytes.fetch_add(body.len() as u64, Relaxed);
            Arrived::verify(*version, &operation, known, body).ok()
        };
        let arrived = fetcher.fetch((*reader, version.1), operation.clone(), verify).await?;
        self.cache.keep(arrived);
        Ok(())
    }
}

impl Subject {
    fn key(&self) -> (ShareId, Hash, SharePath) {
        (self.version.0, self.version.1, self.path.clone())
    }
}

/// The pieces that a read touches, in a file of any size.
fn touched(offset: u64, length: u32) -> Range<u64> {
    let (first, end) = (offset / PIECE_BYTES, offset.saturating_add(length.into()));
    first..if length == 0 { first } else { end.div_ceil(PIECE_BYTES) }
}

/// Groups sorted pieces into runs that one fetch each can bring. A run spans gaps of at most `gap`.
fn runs(pieces: &[u64], gap: u64) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for &piece in pieces {
        match runs.last_mut() {
            Some(run) if piece - run.end <= gap && piece - run.start < REGION_PIECES => {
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
