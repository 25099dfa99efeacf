//! The fetches that are under way. All who want a piece wait for the same one.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_client::Fetcher;
use countdown_content::{Arrived, FileEntry, PIECE_BYTES, PieceCache};
use countdown_model::read::Operation;
use countdown_model::{CapId, Hash, Refusal, ShareId, SharePath};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::ahead::{REGION_PIECES, region_of, runs, touched};
use crate::readers::Reader;

/// The most fetches at once that no read waits for. A mirror whose fetches are slow reads ahead less.
const AHEAD_AT_ONCE: usize = 8;

type Flight = Shared<BoxFuture<'static, Result<(), Refusal>>>;
type Flights = HashMap<(ShareId, Hash, SharePath), Vec<(Part, Sources, Flight)>>;

pub struct Fetches {
    pub cache: PieceCache,
    pub count: AtomicU64,
    pub bytes: AtomicU64,
    flights: Mutex<Flights>,
    ahead: Arc<Semaphore>,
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
enum Part {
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
        let (flights, ahead) = (Mutex::default(), Arc::new(Semaphore::new(AHEAD_AT_ONCE)));
        Self { cache, count: 0.into(), bytes: 0.into(), flights, ahead }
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
        let (permit, mut region) = (reader.permit().await, None);
        let awaited = {
            let flights = &mut *self.flights.lock();
            let Plan { mut joined, new } = self.plan(flights, subject, &wanted, REGION_PIECES);
            if let Some(Part::Pieces(pieces)) = new.first() {
                region =
                    Some(region_of(pieces.start)).filter(|it| self.has_any(flights, subject, it));
            }
            let mut payer = (!new.is_empty()).then(|| reader.clone());
            if payer.is_some() {
                reader.charge(permit);
            }
            let begin = |part| self.begin(flights, subject, part, payer.take(), None);
            joined.extend(new.into_iter().map(begin));
            joined
        };
        // A second miss in a region is the sign that the rest of it will be read too.
        region.into_iter().for_each(|region| self.read_ahead(subject, region, reader));
        try_join_all(awaited).await.map(drop)
    }

    /// Fetches what is lacking of `pieces`, as far as `reader` has earned it and there is room.
    pub fn read_ahead(self: &Arc<Self>, subject: &Subject, pieces: Range<u64>, reader: &Reader) {
        if self.cache.entry(subject.version, &subject.path).is_none() {
            return;
        }
        let flights = &mut *self.flights.lock();
        for part in self.plan(flights, subject, &Part::Pieces(pieces), 0).new {
            let Ok(turn) = self.ahead.clone().try_acquire_owned() else { return };
            if matches!(&part, Part::Pieces(pieces) if reader.pays_for(pieces.end - pieces.start)) {
                drop(self.begin(flights, subject, part, None, Some(turn)));
            }
        }
    }

    /// New fetches may span a `gap` of pieces that are not lacking.
    fn plan(&self, flights: &Flights, subject: &Subject, wanted: &Part, gap: u64) -> Plan {
        let is_safe =
            |sources: Sources| sources == subject.sources || sources == Sources::Publisher;
        let under_way = flights.get(&subject.key()).into_iter().flatten();
        let under_way = under_way.filter(|(_, sources, _)| is_safe(*sources));
        let file = self.cache.entry(subject.version, &subject.path);
        let mut lacking = match (wanted, file) {
            (Part::Pieces(pieces), Some(file)) => self.lacking(subject, &file, pieces),
            (Part::Pieces(pieces), None) if !pieces.is_empty() => pieces.clone().collect(),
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

    /// Whether any of `region` is held or on its way.
    fn has_any(&self, flights: &Flights, subject: &Subject, region: &Range<u64>) -> bool {
        self.cache.entry(subject.version, &subject.path).is_some_and(|file| {
            let all = region.start..region.end.min(file.size.div_ceil(PIECE_BYTES));
            self.plan(flights, subject, &Part::Pieces(all.clone()), 0).new != [Part::Pieces(all)]
        })
    }

    fn lacking(&self, subject: &Subject, file: &FileEntry, pieces: &Range<u64>) -> Vec<u64> {
        self.cache.lacking(subject.version.0, file, pieces.clone())
    }

    /// Starts a fetch, which runs to its end even if nobody waits. If it fails, `payer` is repaid.
    fn begin(
        self: &Arc<Self>,
        flights: &mut Flights,
        subject: &Subject,
        part: Part,
        payer: Option<Arc<Reader>>,
        turn: Option<OwnedSemaphorePermit>,
    ) -> Flight {
        let (fetches, theirs, own) = (self.clone(), subject.clone(), part.clone());
        let task = tokio::spawn(async move {
            let fetched = fetches.fetch(&theirs, &own).await;
            payer.iter().filter(|_| fetched.is_err()).for_each(|payer| payer.repay());
            fetches.end(&theirs, &own);
            drop(turn);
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
