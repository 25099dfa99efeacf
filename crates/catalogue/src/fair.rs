//! Chooses what history to drop, so that no device can push out another's by making more.

use countdown_tables::{DeviceRef, Slot};
use serde::{Deserialize, Serialize};

/// Weighed items in one queue for each device. The next to go is the oldest of the heaviest queue,
/// so a device loses an item only while no other device has more.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound(deserialize = "T: Deserialize<'de> + Clone"))]
pub struct FairQueue<T = Slot> {
    /// By device and a number that rises with time.
    #[serde(deserialize_with = "countdown_tables::map")]
    items: imbl::OrdMap<(DeviceRef, u64), (T, u32)>,
    #[serde(deserialize_with = "countdown_tables::map")]
    weights: imbl::OrdMap<DeviceRef, u64>,
    by_weight: imbl::OrdSet<(u64, DeviceRef)>,
    total: u64,
}

impl<T: Copy> FairQueue<T> {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn push(&mut self, device: DeviceRef, number: u64, item: T, weight: u32) {
        self.items.insert((device, number), (item, weight));
        self.reweigh(device, weight.into(), 0);
    }

    pub fn remove(&mut self, device: DeviceRef, number: u64) {
        if let Some((_, weight)) = self.items.remove(&(device, number)) {
            self.reweigh(device, 0, weight.into());
        }
    }

    /// Takes out an item, with its number, if all together weigh more than `limit`.
    pub fn pop_over(&mut self, limit: u64) -> Option<(u64, T)> {
        let &(_, device) = self.by_weight.get_max().filter(|_| self.total > limit)?;
        let (&(_, number), &(item, _)) = self.items.range((device, 0)..).next()?;
        self.remove(device, number);
        Some((number, item))
    }

    /// Whether `device` has at most `count` items.
    pub fn has_at_most(&self, device: DeviceRef, count: usize) -> bool {
        self.items.range((device, 0)..=(device, u64::MAX)).nth(count).is_none()
    }

    /// Moves the items of `device` to the queue of `heir`, and returns them. No trace of `device` is left.
    pub fn pass_on(&mut self, device: DeviceRef, heir: DeviceRef) -> Vec<T> {
        let own = self.items.range((device, 0)..=(device, u64::MAX));
        let own =
            Vec::from_iter(own.map(|((_, number), (item, weight))| (*number, *item, *weight)));
        for &(number, item, weight) in &own {
            self.remove(device, number);
            self.push(heir, number, item, weight);
        }
        self.weights.remove(&device);
        self.by_weight.remove(&(0, device));
        own.into_iter().map(|(_, item, _)| item).collect()
    }

    pub fn without_items(self) -> FairQueue<()> {
        let Self { items, weights, by_weight, total } = self;
        let items = items.iter().map(|(key, (_, weight))| (*key, ((), *weight))).collect();
        FairQueue { items, weights, by_weight, total }
    }

    fn reweigh(&mut self, device: DeviceRef, added: u64, removed: u64) {
        let weight = self.weights.entry(device).or_default();
        self.by_weight.remove(&(*weight, device));
        *weight = *weight + added - removed;
        self.by_weight.insert((*weight, device));
        self.total = self.total + added - removed;
    }
}
