//! The reads that an owner added to capabilities of others, so that they can end with its role.

use countdown_model::ShareId;
use countdown_tables::{DeviceRef, Slot};
use serde::{Deserialize, Serialize};

/// What one device added to one capability.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TopUp {
    /// Those that are still in the count.
    pub reads: u64,
    pub taken_back: u64,
    /// The capability was revoked for them.
    pub has_revoked: bool,
}

/// An entry lasts as long as its capability's record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TopUps {
    #[serde(deserialize_with = "countdown_tables::map")]
    by_giver: imbl::OrdMap<(DeviceRef, ShareId, Slot), TopUp>,
    givers: imbl::OrdSet<(Slot, DeviceRef)>,
}

impl TopUps {
    pub fn entry(&mut self, giver: DeviceRef, share: ShareId, cap: Slot) -> &mut TopUp {
        self.givers.insert((cap, giver));
        self.by_giver.entry((giver, share, cap)).or_default()
    }

    /// Those of `giver`, in one share or in all.
    pub fn of(
        &self,
        giver: DeviceRef,
        share: Option<ShareId>,
    ) -> impl Iterator<Item = (Slot, TopUp)> {
        let (first, last) = share.map_or((0, ShareId::MAX), |share| (share, share));
        let all = self.by_giver.range((giver, first, 0)..=(giver, last, Slot::MAX));
        all.map(|((.., cap), top_up)| (*cap, *top_up))
    }

    /// Forgets those of `cap`, and returns each with its giver.
    pub fn take(&mut self, share: ShareId, cap: Slot) -> Vec<(DeviceRef, TopUp)> {
        let givers = Vec::from_iter(self.givers.range((cap, 0)..=(cap, DeviceRef::MAX)).copied());
        let take = |(_, giver)| {
            self.givers.remove(&(cap, giver));
            Some((giver, self.by_giver.remove(&(giver, share, cap))?))
        };
        givers.into_iter().filter_map(take).collect()
    }

    /// Each capability that has one, with its share.
    pub fn capabilities(&self) -> impl Iterator<Item = (ShareId, Slot)> {
        self.by_giver.keys().map(|(_, share, cap)| (*share, *cap))
    }
}
