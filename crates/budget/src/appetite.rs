//! How much of a window a distant peer takes at once.
//!
//! A unit is out until its reply has left. A peer with a thin link and a backlog would sit on most of
//! the window for seconds, while nearer peers made do with single units. So it starts small, and
//! takes more only while its replies keep up.

use countdown_model::limits::WINDOW;

const LEAST: u64 = 8;

/// The most units that one line asks to have out.
#[derive(Clone, Copy, Debug)]
pub struct Appetite(u64);

impl Default for Appetite {
    fn default() -> Self {
        Self(LEAST)
    }
}

impl Appetite {
    pub fn units(self) -> u64 {
        self.0
    }

    /// `new` units have come for waiting reads, while `unsent` replies have yet to leave. It settles at
    /// twice what the link sends in a refill's round trip.
    pub fn on_refill(&mut self, new: u64, unsent: u64) {
        let keeps_up = 2 * unsent < self.0;
        let units = if keeps_up { self.0 + new } else { self.0.saturating_sub(new) };
        self.0 = units.clamp(LEAST, WINDOW);
    }
}
