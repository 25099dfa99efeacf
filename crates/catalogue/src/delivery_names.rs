//! What became of each device's latest named deliveries.

use countdown_model::writing::{DeliveryName, Fate};
use countdown_tables::DeviceRef;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// A copy asks about its last delivery before it makes another, so only the device's other copies can
/// push that one out.
const PER_DEVICE: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DeliveryNames(
    #[serde(deserialize_with = "countdown_tables::map")] OrdMap<DeviceRef, OfDevice>,
);

#[derive(Clone, Default, Serialize, Deserialize)]
struct OfDevice {
    /// The oldest come first.
    latest: Vec<(DeliveryName, Fate)>,
    /// The greatest published name that has been pushed out.
    forgotten: Option<DeliveryName>,
}

impl DeliveryNames {
    /// `None` for a name that is not among the latest.
    pub fn fate(&self, writer: DeviceRef, name: DeliveryName) -> Option<Fate> {
        self.0.get(&writer)?.latest.iter().find(|it| it.0 == name).map(|it| it.1)
    }

    /// Gives the fate of `name`, which can no longer be published afterwards.
    pub fn settle(&mut self, writer: DeviceRef, name: DeliveryName) -> Fate {
        if let Some(fate) = self.fate(writer, name) {
            return fate;
        }
        let forgotten = self.0.get(&writer).and_then(|it| it.forgotten);
        let fate = if Some(name) <= forgotten { Fate::Forgotten } else { Fate::Unpublished };
        self.add(writer, name, fate);
        fate
    }

    pub fn add(&mut self, writer: DeviceRef, name: DeliveryName, fate: Fate) {
        let OfDevice { latest, forgotten } = self.0.entry(writer).or_default();
        if latest.len() == PER_DEVICE {
            let (oldest, fate) = latest.remove(0);
            if fate.is_published() {
                *forgotten = Some(oldest).max(*forgotten);
            }
        }
        latest.push((name, fate));
    }
}
