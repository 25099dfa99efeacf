//! Which capability replaced which, so that a revocation by an old id reaches the replacement.

use countdown_model::CapId;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

/// A *chain* is a capability and its replacements. It is known by the id of the first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Renewals {
    /// Each replacement and who made it, by its chain and its place there, from 1.
    #[serde(deserialize_with = "countdown_tables::map")]
    replacements: imbl::OrdMap<(CapId, u32), (CapId, DeviceRef)>,
    /// The other way round.
    #[serde(deserialize_with = "countdown_tables::map")]
    places: imbl::OrdMap<CapId, (CapId, u32)>,
    #[serde(deserialize_with = "countdown_tables::map")]
    made_by: imbl::OrdMap<DeviceRef, u64>,
}

impl Renewals {
    pub fn add(&mut self, old: CapId, new: CapId, by: DeviceRef) {
        let (first, place) = self.place(old);
        self.replacements.insert((first, place + 1), (new, by));
        self.places.insert(new, (first, place + 1));
        *self.made_by.entry(by).or_default() += 1;
    }

    /// The first of the chain of `id`, and how many renewals lie between the two.
    pub fn place(&self, id: CapId) -> (CapId, u32) {
        self.places.get(&id).copied().unwrap_or((id, 0))
    }

    /// `id`, and then all that replaced it.
    pub fn onward(&self, id: CapId) -> impl DoubleEndedIterator<Item = CapId> {
        let (first, place) = self.place(id);
        let later = self.replacements.range((first, place + 1)..=(first, u32::MAX));
        [id].into_iter().chain(later.map(|(_, (id, _))| *id))
    }

    /// The only one of the chain that can be live.
    pub fn last(&self, id: CapId) -> CapId {
        self.onward(id).next_back().unwrap_or(id)
    }

    pub fn firsts(&self) -> Vec<CapId> {
        self.replacements.keys().filter(|(_, place)| *place == 1).map(|(id, _)| *id).collect()
    }

    pub fn made_by(&self, device: DeviceRef) -> u64 {
        self.made_by.get(&device).copied().unwrap_or(0)
    }

    /// For a device that has no renewal left.
    pub fn forget_device(&mut self, device: DeviceRef) {
        self.made_by.remove(&device);
    }

    /// Forgets the chain that begins with `first`.
    pub fn forget(&mut self, first: CapId) {
        for place in 1.. {
            let Some((id, by)) = self.replacements.remove(&(first, place)) else { return };
            self.places.remove(&id);
            self.made_by[&by] -= 1;
        }
    }
}
