//! The scheduler's state, and its bounds on open requests.

mod calls;
mod events;
mod moving;
mod placing;
mod review;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub use calls::Depth;
use countdown_model::CapId;

use crate::leaf::Leaf;
use crate::pool::Pool;
use crate::progress::Read;
use crate::read::ReadId;
use crate::speed::MIB;

/// The bytes that may be open on the thinnest link: one long reply that arrives, and the next.
const MIN_OPEN_BYTES: u64 = 2 * MIB;
/// After it has had this many candidates looked at, news waits for the next tick. News is most frequent when reads back up.
const REVIEWS_PER_TICK: usize = 4_096;

/// All of one client's reads. `R` is a caller's payload, which comes back with the read's requests and news.
pub struct Scheduler<R> {
    pool: Pool<R>,
    leaves: BTreeMap<CapId, Leaf>,
    reads: BTreeMap<ReadId, Box<Read<R>>>,
    /// How many depots a busy leaf keeps.
    depots: usize,
    /// Of reads and of requests.
    last_id: u64,
    ticks: u64,
    ticked_at: Option<Instant>,
    /// What news has cost since the last tick began, or an outage ended.
    reviews: usize,
    /// What that tick itself cost.
    tick_reviews: usize,
    /// When any peer last served a read.
    served_at: Option<Instant>,
}

/// What a path of 2 Gbit/s holds.
fn path_bytes(round_trip: Duration) -> u64 {
    250 * round_trip.as_micros() as u64
}
