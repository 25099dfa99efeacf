//! One of a holder's requests, from its arrival until its reply.

use countdown_budget::Unit;
use countdown_model::read::{FromPeer, Operation, Waits};
use countdown_model::refill::Terms;
use countdown_model::{CapId, Hash, Refusal, SharePath, limits};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::named_versions::Key;
use crate::spare_room::{Place, SpareRoom};

const MAX_SHORT_READ: u32 = 64 << 10;

pub struct Request {
    pub id: u64,
    pub cap: CapId,
    pub operation: Operation,
    /// The version that a following capability asks for.
    pub version: Option<Key>,
    /// How often the source has had to fetch for it.
    pub fetches: u8,
    /// Its latest fetch lasts until this is dropped. A message says that the request got no unit.
    pub fetch: Option<oneshot::Sender<()>>,
    pub is_optional: bool,
    pub insists: bool,
    /// It only waits for a unit, and puts that back.
    pub prepares: bool,
    /// Held by a long optional read.
    pub place: Option<Place>,
    pub waits: Waits,
    /// When the last of those ended, or else when the request came.
    pub since: Instant,
}

impl Request {
    pub fn new(
        id: u64,
        cap: CapId,
        operation: Operation,
        version: Option<Key>,
        since: Instant,
    ) -> Self {
        let (fetches, fetch, is_optional, insists, place) = Default::default();
        let waits = Waits::default();
        Self {
            id,
            cap,
            operation,
            version,
            fetches,
            fetch,
            is_optional,
            insists,
            prepares: false,
            place,
            waits,
            since,
        }
    }

    /// Adds the time since its last wait ended to one of its waits.
    pub fn end_wait(&mut self, which: fn(&mut Waits) -> &mut u32) {
        let now = Instant::now();
        let micros = (now - self.since).as_micros().try_into().unwrap_or(u32::MAX);
        let wait = which(&mut self.waits);
        (*wait, self.since) = (wait.saturating_add(micros), now);
    }

    /// Fails if the link has no room for it.
    pub fn make_optional(&mut self, spare_room: &SpareRoom) -> Result<(), Refusal> {
        self.is_optional = true;
        if self.is_long() {
            self.place = Some(spare_room.enter().ok_or(Refusal::NotHere)?);
        }
        Ok(())
    }

    pub fn served(&self, unit: &Unit) -> FromPeer {
        let (id, units, waits) = (self.id, unit.units(), self.waits);
        if self.fetches > 0 {
            FromPeer::Fetched { id, units, waits }
        } else {
            FromPeer::Served { id, units, waits }
        }
    }

    pub fn is_long(&self) -> bool {
        self.length() > MAX_SHORT_READ
    }

    /// The bytes of a file that it asks for.
    pub fn length(&self) -> u32 {
        if let Operation::Read { length, .. } = self.operation { length } else { 0 }
    }
}

/// A following capability's terms for one version. Only the root differs, so no version widens the
/// scope.
pub fn in_version(unit: &Unit, root: Hash) -> Terms {
    Terms { root, ..unit.terms().clone() }
}

pub fn cancelled() -> Refusal {
    Refusal::Unavailable("the read was cancelled".into())
}

pub fn replaced(operation: &Operation) -> Refusal {
    Refusal::Replaced(operation.path().cloned().unwrap_or_else(SharePath::root))
}

pub fn within_limits(operation: &Operation, in_flight: usize) -> Result<(), Refusal> {
    if matches!(operation, Operation::Read { length, .. } if *length > limits::OPERATION_BYTES) {
        return Err(Refusal::over_limit("bytes in one read", limits::OPERATION_BYTES as usize));
    }
    if in_flight >= limits::READS_IN_FLIGHT {
        return Err(Refusal::Unavailable(format!(
            "the connection has {} reads in flight, its limit; wait for replies",
            limits::READS_IN_FLIGHT
        )));
    }
    Ok(())
}
