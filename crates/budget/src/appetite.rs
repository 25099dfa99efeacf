//! How much of a window a distant peer takes at once.
//!
//! A unit is out until its reply has left. A peer with a thin link and a backlog would sit on most of
//! the window for seconds, while nearer peers made do with single units. So it takes only a few more
//! than it has lately spent in a refill's round trip.

use std::time::Duration;

use crate::Time;

const HEADROOM: u64 = 8;
/// Replies that are stuck on one connection must not stop the reads of another.
const LEAST_ROOM: u64 = 2;

/// How fast one line spends, and so how many units it asks for.
#[derive(Clone, Copy, Debug)]
pub struct Appetite {
    /// What it spent in the last round trip.
    spent: u64,
    /// The start of the current one, and the served total then.
    since: Time,
    served: u64,
}

impl Appetite {
    pub fn new(now: Time, served: u64) -> Self {
        Self { spent: 0, since: now, served }
    }

    /// How many units to ask for beyond those of `unsent` replies.
    pub fn room(self, unsent: u64) -> u64 {
        (self.spent + HEADROOM).saturating_sub(unsent).max(LEAST_ROOM)
    }

    /// The same at a later time, when the line has `served` so many in all.
    pub fn at(self, now: Time, served: u64, round_trip: Duration) -> Self {
        let span = now.saturating_sub(self.since);
        if span <= round_trip {
            return self;
        }
        let spent = (served - self.served) as f64 * round_trip.div_duration_f64(span);
        Self { spent: spent.round() as u64, since: now, served }
    }
}
