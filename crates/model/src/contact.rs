//! When each device was last connected to a grantor. It is for people only: no promise rests on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Release;

/// What one grantor, or several together, know of some devices. Times are ages, so no two clocks
/// need agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contacts {
    /// Earlier contacts may be missing.
    pub recorded_for: Duration,
    /// In the order of the question.
    pub devices: Vec<Option<Contact>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Zero while it is connected.
    pub ago: Duration,
    pub release: Release,
}

impl Contacts {
    /// Adds another grantor's answer to the same question.
    pub fn merge(&mut self, other: Self) {
        self.recorded_for = self.recorded_for.min(other.recorded_for);
        for (own, other) in self.devices.iter_mut().zip(other.devices) {
            *own = own.iter().copied().chain(other).min_by_key(|it| it.ago);
        }
    }

    /// For how long the device in this place is known to have been silent.
    pub fn idle_for(&self, place: usize) -> Duration {
        self.devices[place].map_or(self.recorded_for, |it| it.ago.min(self.recorded_for))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_idle_only_for_as_long_as_every_grantor_can_tell() {
        let answer = |recorded_for, devices: [Option<u64>; 3]| Contacts {
            recorded_for: Duration::from_secs(recorded_for),
            devices: Vec::from(devices.map(|ago| {
                Some(Contact { ago: Duration::from_secs(ago?), release: Release::THIS })
            })),
        };
        let mut all = answer(900, [Some(500), Some(500), None]);
        all.merge(answer(60, [Some(5), None, None]));
        assert_eq!([0, 1, 2].map(|place| all.idle_for(place).as_secs()), [5, 60, 60]);
    }
}
