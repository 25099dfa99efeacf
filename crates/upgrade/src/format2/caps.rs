//! The forest of capabilities, and its counts.

use std::iter::successors;
use std::ops::{Index, IndexMut};

use countdown_counts::Scramble;
use countdown_model::{CapId, Hash, ShareId};
use countdown_tables::{Found, Slot, Table};
use serde::Deserialize;

use super::devices::DeviceRef;
use super::lines::Line;
use super::messages::{Refusal, WINDOW};
use super::ring::Ring;
use super::scopes::ScopeRef;

/// One capability. A revoked one has only revoked descendants, and no free unit.
#[derive(Clone, Default, Deserialize)]
pub struct Cap {
    pub parent: Option<Slot>,
    pub holder: DeviceRef,
    pub share: ShareId,
    pub root: Hash,
    pub scope: ScopeRef,
    pub for_mirror: bool,
    pub pooled: bool,
    pub revoked: bool,
    /// The limit on leaves.
    pub leaves: u32,
    pub units: Units,
    /// The part of `units.delegated` that collected children spent.
    pub delegated_to_collected: u64,
    pub own_served: u64,
    /// The sum of what `lines` hold, and of what is on its way between them.
    pub window: u64,
    /// Its directory as a leaf.
    pub lines: Vec<Line>,
    /// How many of `lines` are parked.
    pub parked: u32,
    /// Lines, here or under pooled descendants, that wait because this count is dry.
    pub queued: u32,
    pub children: u32,
    pub subtree: Subtree,
    /// The audit row of its issue.
    pub audit_row: u64,
    /// A snapshot stores it apart.
    #[serde(skip)]
    pub ring: Option<Box<Ring>>,
}

#[derive(Clone, Copy, Default, Deserialize)]
pub struct Units {
    pub granted: u64,
    pub free: u64,
    pub delegated: u64,
    pub outstanding: u64,
    pub served: u64,
    pub forfeited: u64,
    pub returned: u64,
}

/// Sums over a capability and everything derived from it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub struct Subtree {
    pub live: u64,
    pub served: u64,
    pub outstanding: u64,
    /// The part of `outstanding` that is under revoked capabilities.
    pub revoked_outstanding: u64,
}

/// Units that leave a leaf's window, by where they go.
#[derive(Clone, Copy, Default)]
pub struct Settlement {
    pub served: u64,
    pub returned: u64,
    pub forfeited: u64,
}

/// What the counts that a leaf draws on allow: its own, and its ancestors' up to the first that is
/// not pooled.
#[derive(Clone, Copy)]
pub struct Supply {
    /// The least that any of them has free.
    pub free: u64,
    /// The least by which any of them has more free than outstanding.
    pub surplus: u64,
    /// The nearest with nothing free.
    pub dry: Option<Slot>,
    /// One of them has nothing free and nothing outstanding.
    pub exhausted: bool,
    /// A line is parked on the leaf's window or on one of the counts.
    pub contended: bool,
    /// A line is parked on one of the counts.
    pub queued: bool,
}

#[derive(Clone, Deserialize)]
pub struct Caps {
    pub scramble: Scramble,
    pub table: Table<Cap>,
    pub by_parent: imbl::OrdSet<(Slot, Slot)>,
    pub by_holder: imbl::OrdSet<(DeviceRef, Slot)>,
    /// Ids as big-endian numbers, so that a prefix is a range.
    pub by_id: imbl::OrdSet<u64>,
    /// Revoked records, next to be collected first.
    pub revoked: imbl::Vector<Slot>,
}

impl Cap {
    /// Whether it is live, or units are still out under it.
    pub fn in_force(&self) -> bool {
        !self.revoked || self.subtree.outstanding > 0
    }
}

impl Subtree {
    /// The most operations that could be served after revoking all of it.
    pub fn worst_leak(&self) -> u64 {
        WINDOW * self.live + self.revoked_outstanding
    }
}

impl Settlement {
    pub fn total(&self) -> u64 {
        self.served + self.returned + self.forfeited
    }

    /// As much of it as `most` allows, served units first.
    pub fn within(self, most: u64) -> Self {
        let served = self.served.min(most);
        let forfeited = self.forfeited.min(most - served);
        Self { served, forfeited, returned: self.returned.min(most - served - forfeited) }
    }
}

impl Caps {
    pub fn revoked_count(&self) -> u64 {
        self.revoked.len() as u64
    }

    pub fn has_room(&self, more: usize) -> bool {
        self.table.has_room(more)
    }

    /// Adds a record. The caller moves its units and counts it in its ancestors' sums.
    pub fn insert(&mut self, cap: Cap) -> Slot {
        let (parent, holder) = (cap.parent, cap.holder);
        let slot = self.table.insert(cap);
        if let Some(parent) = parent {
            self.by_parent.insert((parent, slot));
            self[parent].children += 1;
        }
        self.by_holder.insert((holder, slot));
        self.by_id.insert(u64::from_be_bytes(self.id(slot).0));
        slot
    }

    /// Forgets a revoked record that has no line and no child.
    pub fn remove(&mut self, slot: Slot) -> Cap {
        self.by_id.remove(&u64::from_be_bytes(self.id(slot).0));
        let cap = self.table.remove(slot);
        self.by_holder.remove(&(cap.holder, slot));
        if let Some(parent) = cap.parent {
            self.by_parent.remove(&(parent, slot));
            self[parent].children -= 1;
            if !cap.pooled {
                self[parent].delegated_to_collected += cap.units.granted - cap.units.returned;
            }
        }
        cap
    }

    pub fn id(&self, slot: Slot) -> CapId {
        self.scramble.id(self.table.serial(slot))
    }

    pub fn find(&self, id: CapId) -> Found {
        self.scramble.serial(id).map_or(Found::NeverIssued, |serial| self.table.find(serial))
    }

    /// The record of `id`, live or revoked.
    pub fn slot(&self, id: CapId) -> Result<Slot, Refusal> {
        match self.find(id) {
            Found::At(slot) => Ok(slot),
            Found::Removed => Err(Refusal::Revoked),
            Found::NeverIssued => Err(Refusal::UnknownCapability),
        }
    }

    pub fn get(&self, slot: Slot) -> Option<&Cap> {
        self.table.get(slot)
    }

    pub fn records(&self) -> impl Iterator<Item = (Slot, &Cap)> {
        self.table.iter()
    }

    /// The records of `holder`, live or revoked, in slots from `first` on.
    pub fn held_by(&self, holder: DeviceRef, first: Slot) -> impl Iterator<Item = Slot> {
        self.by_holder.range((holder, first)..=(holder, Slot::MAX)).map(|(_, slot)| *slot)
    }

    /// The children of `parent` in slots from `first` on.
    pub fn children(&self, parent: Slot, first: Slot) -> impl Iterator<Item = Slot> {
        self.by_parent.range((parent, first)..=(parent, Slot::MAX)).map(|(_, slot)| *slot)
    }

    /// `slot`, then its ancestors up to the root.
    pub fn lineage(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        successors(Some(slot), |slot| self[*slot].parent)
    }

    /// Changes `first` and each of its ancestors.
    pub fn change_lineage(&mut self, first: Option<Slot>, mut change: impl FnMut(&mut Cap)) {
        let mut next = first;
        while let Some(slot) = next {
            let cap = &mut self[slot];
            change(cap);
            next = cap.parent;
        }
    }

    /// `top` and the descendants reached through those that `enter` accepts, parents first.
    pub fn subtree(&self, top: Slot, enter: impl Fn(&Cap) -> bool) -> Vec<Slot> {
        let mut found = vec![top];
        let mut visited = 0;
        while let Some(&parent) = found.get(visited) {
            if self[parent].children > 0 {
                found.extend(self.children(parent, 0).filter(|child| enter(&self[*child])));
            }
            visited += 1;
        }
        found
    }

    pub fn supply(&self, leaf: Slot) -> Supply {
        let (mut slot, mut cap) = (leaf, &self[leaf]);
        let mut supply = Supply {
            free: u64::MAX,
            surplus: u64::MAX,
            dry: None,
            exhausted: false,
            contended: cap.parked > 0,
            queued: false,
        };
        loop {
            let Units { free, outstanding, .. } = cap.units;
            supply.free = supply.free.min(free);
            supply.surplus = supply.surplus.min(free.saturating_sub(outstanding));
            supply.queued |= cap.queued > 0;
            supply.contended |= supply.queued;
            if free == 0 {
                supply.dry.get_or_insert(slot);
                supply.exhausted |= outstanding == 0;
            }
            match cap.parent {
                Some(parent) if cap.pooled => (slot, cap) = (parent, &self[parent]),
                _ => return supply,
            }
        }
    }

    /// Moves `units` from free to outstanding in every count that `leaf` draws on.
    pub fn draw(&mut self, leaf: Slot, units: u64) {
        let mut drawing = true;
        self.change_lineage(Some(leaf), |cap| {
            cap.subtree.outstanding += units;
            if drawing {
                cap.units.free = cap.units.free.checked_sub(units).expect("no count is overdrawn");
                cap.units.outstanding += units;
                drawing = cap.pooled;
            }
        });
    }

    /// Books units that have left the window of `leaf`. Returned ones pass through revoked
    /// capabilities to the nearest live one. Says whether any line may be waiting for this.
    pub fn settle(&mut self, leaf: Slot, settlement: Settlement) -> bool {
        let total = settlement.total();
        let under_revoked = if self[leaf].revoked { total } else { 0 };
        let (mut drawing, mut climbing, mut awaited) = (true, 0, self[leaf].parked > 0);
        self.change_lineage(Some(leaf), |cap| {
            cap.subtree.outstanding -= total;
            cap.subtree.revoked_outstanding -= under_revoked;
            cap.subtree.served += settlement.served;
            awaited |= cap.queued > 0;
            if drawing {
                cap.units.outstanding -= total;
                cap.units.served += settlement.served;
                cap.units.forfeited += settlement.forfeited;
                climbing = settlement.returned;
                drawing = cap.pooled;
            } else {
                cap.units.delegated -= climbing;
            }
            if cap.revoked {
                cap.units.returned += climbing;
            } else {
                cap.units.free += std::mem::take(&mut climbing);
            }
        });
        awaited
    }
}

impl Index<Slot> for Caps {
    type Output = Cap;

    fn index(&self, slot: Slot) -> &Cap {
        &self.table[slot]
    }
}

impl IndexMut<Slot> for Caps {
    fn index_mut(&mut self, slot: Slot) -> &mut Cap {
        &mut self.table[slot]
    }
}
