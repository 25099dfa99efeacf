//! What became of each device's latest named deliveries.

use countdown_model::writing::DeliveryName;
use countdown_tables::DeviceRef;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// A copy asks about its last delivery before it makes another, so only the device's other copies can
/// push that one out. It then counts as unpublished, and its changes still meet their bases.
const PER_DEVICE: usize = 64;

/// Each name with whether it is published, and otherwise barred. The oldest come first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DeliveryNames(
    #[serde(deserialize_with = "countdown_tables::map")]
    OrdMap<DeviceRef, Vec<(DeliveryName, bool)>>,
);

impl DeliveryNames {
    /// `None` for a name that is unused.
    pub fn is_published(&self, writer: DeviceRef, name: DeliveryName) -> Option<bool> {
        self.0.get(&writer)?.iter().find(|it| it.0 == name).map(|it| it.1)
    }

    pub fn add(&mut self, writer: DeviceRef, name: DeliveryName, is_published: bool) {
        let names = self.0.entry(writer).or_default();
        if names.len() == PER_DEVICE {
            names.remove(0);
        }
        names.push((name, is_published));
    }
}
