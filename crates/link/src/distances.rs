//! Which grantors are far from this device. One of which nothing is known counts as near, and so gets tried.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::distance::{Millis, SITE, is_further};

/// It is empty on a LAN. The next process in the home starts from it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Distances {
    pub measured: BTreeMap<DeviceId, Millis>,
    /// A later dial to another grantor was welcomed first, so theirs was never measured.
    pub outrun: BTreeSet<DeviceId>,
}

impl Distances {
    pub fn of(&self, grantor: DeviceId) -> Duration {
        self.measured.get(&grantor).copied().unwrap_or_default().into()
    }

    pub(crate) fn measure(&mut self, grantor: DeviceId, distance: Duration) {
        let change = self.of(grantor).abs_diff(distance);
        // The device has moved, so its other distances have changed too.
        if change > SITE && self.measured.contains_key(&grantor) {
            *self = Self::default();
        }
        self.outrun.remove(&grantor);
        if change > SITE / 4 {
            self.measured.insert(grantor, distance.into());
        }
    }

    /// Whether `grantor` is at a further site than the nearest of `all`, or seems so.
    pub(crate) fn is_far(&self, grantor: DeviceId, all: impl Iterator<Item = DeviceId>) -> bool {
        let nearest = all.filter(|it| !self.outrun.contains(it)).map(|it| self.of(it)).min();
        self.outrun.contains(&grantor) || is_further(self.of(grantor), nearest.unwrap_or_default())
    }

    /// Whether `follower` is too far to stand in for `leader`. A crowd on a LAN outruns dials too,
    /// and must not send devices to the leader, so that alone is no reason.
    pub(crate) fn is_beyond(&self, follower: DeviceId, leader: DeviceId) -> bool {
        let is_beyond = |grantor: &DeviceId| is_further(self.of(*grantor), self.of(leader));
        is_beyond(&follower)
            || self.outrun.contains(&follower) && self.measured.keys().any(is_beyond)
    }
}
