//! The further time that calls get on a path whose queue is full, as behind the device's own download.

use std::time::{Duration, Instant};

use countdown_model::{CROWDED, excuse_for};

/// A dial that was answered slowly earns it, and any quick answer ends it.
#[derive(Clone, Copy, Default)]
pub struct Grace {
    /// The most that one call gets, however many dials are slow.
    each_call: Duration,
    /// By then the slow answer says nothing about the path any more.
    until: Option<Instant>,
}

impl Grace {
    /// When work ends that would otherwise end at `deadline`.
    pub fn extend(self, deadline: Instant) -> Instant {
        self.until.map_or(deadline, |until| until.clamp(deadline, deadline + self.each_call))
    }

    /// A grantor's machine has answered a dial after `took`. No busy or frozen process explains a delay.
    pub(crate) fn on_socket(&mut self, now: Instant, took: Duration) {
        if let Some(excuse) = excuse_for(took).filter(|it| Some(now + *it) > self.until) {
            *self = Self { each_call: excuse.max(self.each_call), until: Some(now + excuse) };
        }
    }

    /// Anything was answered after `took`.
    pub(crate) fn on_round_trip(&mut self, took: Duration) {
        if took < CROWDED {
            *self = Self::default();
        }
    }
}
