//! How far a peer's site is: first as the routes have it, and then as a connection shows.

use std::time::Duration;

use countdown_model::distance::{SITE, is_further};
use countdown_model::query::Mirror;

#[derive(Clone, Copy, Default)]
pub struct Site {
    at_least: Duration,
    likely: Duration,
    pub measured: Option<Duration>,
}

impl Site {
    pub fn distance(self) -> Duration {
        self.measured.unwrap_or(self.likely)
    }

    /// Whether it is at a further site than `nearest`. If a dial has found that one nearer than routes
    /// allowed, the reader's own handshake was slow, and they are as wrong about all that were not dialed.
    pub fn is_beyond(self, nearest: Self) -> bool {
        match self.measured {
            Some(measured) => is_further(measured, nearest.distance()),
            None => is_further(self.likely, nearest.distance().max(nearest.at_least)),
        }
    }

    /// Whether a dial might find it at a nearer site than one at `distance`.
    pub fn may_beat(self, distance: Duration) -> bool {
        self.measured.is_none() && is_further(distance, self.at_least)
    }

    /// If routes put the peer somewhere else now, one of the two has moved. Only a connection that
    /// `is_up` outweighs that.
    pub fn on_named(&mut self, named: &Mirror, is_up: bool) {
        let at_least = named.distance.at_least.into();
        if !is_up && self.at_least.abs_diff(at_least) > SITE {
            self.measured = None;
        }
        (self.at_least, self.likely) = (at_least, named.likely_distance());
    }
}
