//! The scheduler's state, and its bounds on open requests.

mod calls;
mod events;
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

/// The requests that a leaf may have open however slow its replies are, as its path may be at fault.
/// Its homes divide them, and so do the rivals at a peer that is overloaded.
const OPEN_READS: usize = 64;
/// The bytes that may be open on the thinnest link: one long reply that arrives, and the next.
const MIN_OPEN_BYTES: u64 = 2 * MIB;
/// After this many reviews, news waits for the next tick. News is most frequent when reads back up.
const REVIEWS_PER_TICK: usize = 2_048;

/// All of one client's reads. `R` is a caller's payload, which comes back with the read's requests and news.
pub struct Scheduler<R> {
    pool: Pool<R>,
    leaves: BTreeMap<CapId, Leaf>,
    reads: BTreeMap<ReadId, Box<Read<R>>>,
    /// How many homes a busy leaf keeps.
    homes: usize,
    /// Of reads and of requests.
    last_id: u64,
    ticks: u64,
    ticked_at: Option<Instant>,
    /// How many reads were reviewed together since the last tick began, or an outage ended.
    reviews: usize,
    /// When any peer last served a read.
    served_at: Option<Instant>,
}

/// How many reads a path holds at 10,000 a second.
fn path_reads(round_trip: Duration) -> usize {
    10 * round_trip.as_millis() as usize
}

/// What a path of 2 Gbit/s holds.
fn path_bytes(round_trip: Duration) -> u64 {
    250 * round_trip.as_micros() as u64
}
