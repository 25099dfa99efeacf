//! How far each device has said that it is from this grantor, from which follows who may be near whom.

use countdown_model::DeviceId;
use countdown_model::distance::{Bounds, Millis};
use foldhash::HashMap;
use parking_lot::RwLock;

/// It leaves out those at distance 0, so it is empty on a LAN.
#[derive(Default)]
pub struct Distances(RwLock<HashMap<DeviceId, Millis>>);

impl Distances {
    /// Only for a key that the group knows, as other keys cost nothing.
    pub fn set(&self, device: DeviceId, distance: Millis) {
        if distance == self.of(device) {
            return;
        }
        let mut all = self.0.write();
        if distance == Millis(0) {
            all.remove(&device)
        } else {
            all.insert(device, distance)
        };
    }

    /// A device that has not said otherwise is as far away as the `neighbour` that it asks through.
    pub fn presume(&self, device: DeviceId, neighbour: DeviceId) {
        if self.of(device) == Millis(0) {
            self.set(device, self.of(neighbour));
        }
    }

    /// Gives the bounds on any device's distance from `asker`.
    pub fn from(&self, asker: DeviceId) -> impl Fn(DeviceId) -> Bounds {
        let (own, is_one_site) = (self.of(asker), self.0.read().is_empty());
        move |other| {
            if is_one_site { Bounds::default() } else { Bounds::between(own, self.of(other)) }
        }
    }

    fn of(&self, device: DeviceId) -> Millis {
        self.0.read().get(&device).copied().unwrap_or_default()
    }
}
