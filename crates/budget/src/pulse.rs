//! Whether a run has only one packet each way for each check. It can cost only time.
//!
//! A run with busy readers makes checks all the time. So once the grantors are crowded, the run
//! *pulses*: it keeps to one grantor of its own, its batches leave with its checks, and its notices come
//! with their answers. See `journal/one-packet-each-way.md`.

use std::time::Duration;

use crate::Time;
use crate::stock::PAUSE;

/// A run pulses for this long after the last sign of a crowd, as its return may bring the crowd back.
const STAY: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Pulse {
    busy_until: Time,
    until: Time,
}

impl Pulse {
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    /// The run has made a check, or has a reader that will soon need them.
    pub fn on_busy(&mut self, now: Time) {
        self.busy_until = now + PAUSE;
    }

    /// A run that is near the leader has heard of a crowd.
    pub fn on_crowd(&mut self, now: Time) {
        if now < self.busy_until {
            self.until = now + STAY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_run_pulses_and_only_while_it_hears_of_a_crowd() {
        let (mut pulse, at) = (Pulse::default(), Time::from_secs);
        pulse.on_crowd(at(1));
        pulse.on_busy(at(2));
        assert!(!pulse.is_on(at(2)));
        pulse.on_crowd(at(2));
        pulse.on_crowd(at(10));
        assert!(pulse.is_on(at(31)) && !pulse.is_on(at(32)));
    }
}
