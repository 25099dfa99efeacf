//! What counts as near.
//!
//! A *distance* is the round trip of a path with empty queues, as the kernel has timed it. So it does
//! not grow when either machine is busy. Distances steer choices, and a wrong one costs only time.
//! See `journal/sites.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Devices within this distance of each other are at one *site*. A cloud's zones are up to 2 ms apart.
pub const SITE: Duration = Duration::from_millis(8);

/// Whether `distance` is so much more than `nearest` that it leads to another site.
pub fn is_further(distance: Duration, nearest: Duration) -> bool {
    distance > nearest + SITE
}

/// A distance as it is sent, in whole milliseconds. So that of a LAN is 0, and does not change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Millis(pub u16);

/// What follows for the distance between two devices, from the distance of each to a third.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub at_least: Millis,
    pub at_most: Millis,
}

impl Bounds {
    /// By the triangle inequality, to which real routes keep only roughly.
    pub fn between(Millis(one): Millis, Millis(other): Millis) -> Self {
        Self { at_least: Millis(one.abs_diff(other)), at_most: Millis(one.saturating_add(other)) }
    }

    /// The lower bound, with all of the third's own site taken as one place. Readings there differ mostly
    /// by noise, and would put a device whose handshake was slow beside the few that read highest.
    pub fn between_sites(self) -> Millis {
        let nearer = self.at_most.0.saturating_sub(self.at_least.0) / 2;
        let place = |millis| if Millis(millis) > SITE.into() { millis } else { 0 };
        Millis(place(nearer + self.at_least.0) - place(nearer))
    }

    /// Whether the two are surely at different sites.
    pub fn is_far(self) -> bool {
        Duration::from(self.at_least) > SITE
    }
}

impl From<Duration> for Millis {
    fn from(distance: Duration) -> Self {
        Self(distance.as_millis().try_into().unwrap_or(u16::MAX))
    }
}

impl From<Millis> for Duration {
    fn from(Millis(millis): Millis) -> Self {
        Self::from_millis(millis.into())
    }
}
