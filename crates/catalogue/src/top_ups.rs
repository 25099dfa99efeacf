//! The reads and leaves that an owner added to capabilities of others, so that they can end with its role.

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

/// What one device added to one capability's limit on leaves.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Leaves {
    /// Those that are still in the limit.
    pub added: u32,
    pub taken_back: u32,
}

/// By capability and giver. Each also has an entry in [`TopUps`], if only of no reads.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AddedLeaves(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<(Slot, DeviceRef), Leaves>,
);

impl AddedLeaves {
    pub fn of(&self, cap: Slot, giver: DeviceRef) -> Leaves {
        self.0.get(&(cap, giver)).copied().unwrap_or_default()
    }

    pub fn add(&mut self, cap: Slot, giver: DeviceRef, more: u32) {
        if more > 0 {
            let known = self.0.entry((cap, giver)).or_default();
            known.added = known.added.saturating_add(more);
        }
    }

    /// Returns how many those were.
    pub fn take_back(&mut self, cap: Slot, giver: DeviceRef) -> u32 {
        let Some(known) = self.0.get_mut(&(cap, giver)) else { return 0 };
        known.taken_back = known.taken_back.saturating_add(known.added);
        std::mem::take(&mut known.added)
    }

    /// Forgets what `giver` added to `cap`, or hands it on to a `replacement`.
    pub fn hand_on(&mut self, cap: Slot, giver: DeviceRef, replacement: Option<Slot>) {
        let known = self.0.remove(&(cap, giver));
        self.0.extend(replacement.map(|new| (new, giver)).zip(known));
    }
}

/// What was taken back from a count while it was on peers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Debt {
    pub units: u64,
    /// Whose top-ups it is from.
    pub givers: Vec<DeviceRef>,
}

/// No entry is 0.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Debts {
    #[serde(deserialize_with = "countdown_tables::map")]
    by_cap: imbl::OrdMap<Slot, Debt>,
    /// The sum of the debts of each count's reserved children.
    #[serde(deserialize_with = "countdown_tables::map")]
    to_parent: imbl::OrdMap<Slot, u64>,
}

impl Debts {
    pub fn is_empty(&self) -> bool {
        self.by_cap.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = (Slot, &Debt)> {
        self.by_cap.iter().map(|(cap, debt)| (*cap, debt))
    }

    pub fn of(&self, cap: Slot) -> u64 {
        self.by_cap.get(&cap).map_or(0, |debt| debt.units)
    }

    pub fn givers(&self, cap: Slot) -> &[DeviceRef] {
        self.by_cap.get(&cap).map_or(&[], |debt| &debt.givers)
    }

    pub fn owed_to(&self, parent: Slot) -> u64 {
        self.to_parent.get(&parent).copied().unwrap_or(0)
    }

    /// `parent` is the count that `cap` has its units from, if any.
    pub fn add(&mut self, cap: Slot, parent: Option<Slot>, giver: DeviceRef, units: u64) {
        let debt = self.by_cap.entry(cap).or_default();
        debt.units += units;
        if !debt.givers.contains(&giver) {
            debt.givers.push(giver);
        }
        parent.into_iter().for_each(|it| *self.to_parent.entry(it).or_default() += units);
    }

    /// Lowers the debt of `cap`, which must have one, to `left`.
    pub fn lower(&mut self, cap: Slot, parent: Option<Slot>, left: u64) {
        let less = std::mem::replace(&mut self.by_cap[&cap].units, left) - left;
        if left == 0 {
            self.by_cap.remove(&cap);
        }
        match parent.map(|parent| (parent, self.owed_to(parent) - less)) {
            Some((parent, 0)) => _ = self.to_parent.remove(&parent),
            Some((parent, owed)) => _ = self.to_parent.insert(parent, owed),
            None => {}
        }
    }
}
