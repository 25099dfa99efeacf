//! The records of capabilities, and who derives from whom.
//!
//! A record's counts are a parameter here, so that nothing in this file can read or change them.

use std::iter::successors;
use std::ops::{Index, IndexMut};

use countdown_model::fetching::ANY_LIVE;
use countdown_model::following::NEWEST;
use countdown_model::writing::Rights;
use countdown_model::{Hash, ShareId};
use countdown_tables::{DeviceRef, ScopeRef, Slot, Table};
use serde::{Deserialize, Serialize};

/// One capability.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record<C> {
    pub parent: Option<Slot>,
    pub holder: DeviceRef,
    pub share: ShareId,
    /// [`NEWEST`] if it follows.
    pub root: Hash,
    /// The date of that version, or 0 if it takes its version from its parent.
    pub published_unix_ms: u64,
    pub scope: ScopeRef,
    pub for_mirror: bool,
    pub pooled: bool,
    /// The limit on leaves.
    pub leaves: u32,
    pub children: u32,
    /// The audit row of its issue.
    pub audit_row: u64,
    pub counts: C,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Tree<C> {
    pub(crate) table: Table<Record<C>>,
    pub(crate) by_parent: imbl::OrdSet<(Slot, Slot)>,
}

impl<C> Record<C> {
    pub fn follows(&self) -> bool {
        self.root == NEWEST
    }

    pub fn writes(&self) -> bool {
        Rights::of(self.root).is_some()
    }

    /// Whether it reaches versions that are yet to come, and so ends when its issuer stops being an owner.
    pub fn is_open_ended(&self) -> bool {
        self.follows() || self.writes()
    }

    /// Whether it is a mirror's leaf for fetching.
    pub fn fetches(&self) -> bool {
        self.root == ANY_LIVE
    }

    /// False for a grant, and for a child that was pinned under a following capability.
    pub fn inherits_version(&self) -> bool {
        self.parent.is_some() && self.published_unix_ms == 0
    }
}

impl<C: Clone> Tree<C> {
    /// One more than the highest slot that was ever used.
    pub fn slots(&self) -> Slot {
        self.table.slots()
    }

    pub fn count(&self) -> u64 {
        self.table.count()
    }

    pub fn has_room(&self, more: usize) -> bool {
        self.table.has_room(more)
    }

    pub fn get(&self, slot: Slot) -> Option<&Record<C>> {
        self.table.get(slot)
    }

    pub fn records(&self) -> impl Iterator<Item = (Slot, &Record<C>)> {
        self.table.iter()
    }

    /// The children of `parent` in slots from `first` on.
    pub fn children(&self, parent: Slot, first: Slot) -> impl Iterator<Item = Slot> {
        self.by_parent.range((parent, first)..=(parent, Slot::MAX)).map(|(_, slot)| *slot)
    }

    /// `slot`, then its ancestors up to the root.
    pub fn lineage(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        successors(Some(slot), |slot| self[*slot].parent)
    }

    /// `top` and the descendants reached through those that `enter` accepts, parents first.
    pub fn subtree(&self, top: Slot, enter: impl Fn(&Record<C>) -> bool) -> Vec<Slot> {
        self.search([top].into_iter(), |_| true, enter, usize::MAX).expect("there is no limit")
    }

    /// The same for each of `tops` that `start` accepts, unless that means looking at more than `most`.
    pub fn search(
        &self,
        tops: impl Iterator<Item = Slot>,
        start: impl Fn(Slot) -> bool,
        enter: impl Fn(&Record<C>) -> bool,
        mut most: usize,
    ) -> Option<Vec<Slot>> {
        let mut found = Vec::new();
        for top in tops {
            most = most.checked_sub(1)?;
            found.extend(start(top).then_some(top));
        }
        let mut visited = 0;
        while let Some(&parent) = found.get(visited) {
            most = most.checked_sub(self[parent].children as usize)?;
            if self[parent].children > 0 {
                found.extend(self.children(parent, 0).filter(|child| enter(&self[*child])));
            }
            visited += 1;
        }
        Some(found)
    }

    /// The counts that a leaf draws on: its own, and its ancestors' up to the first that is not pooled.
    pub fn drawn_on(&self, leaf: Slot) -> impl Iterator<Item = Slot> {
        successors(Some(leaf), |slot| self[*slot].parent.filter(|_| self[*slot].pooled))
    }

    /// The count whose units `slot` spends or sets aside: the last that it [draws on](Self::drawn_on).
    pub fn fund(&self, slot: Slot) -> Slot {
        self.drawn_on(slot).last().unwrap_or(slot)
    }

    /// The count from which the units of `slot` were set aside. A root or a pooled one has none.
    pub fn reserved_from(&self, slot: Slot) -> Option<Slot> {
        self[slot].parent.filter(|_| !self[slot].pooled).map(|parent| self.fund(parent))
    }

    pub(crate) fn attach(&mut self, record: Record<C>) -> Slot {
        let (parent, slot) = (record.parent, self.table.insert(record));
        if let Some(parent) = parent {
            self.by_parent.insert((parent, slot));
            self[parent].children += 1;
        }
        slot
    }

    pub(crate) fn detach(&mut self, slot: Slot) -> Record<C> {
        let record = self.table.remove(slot);
        if let Some(parent) = record.parent {
            self.by_parent.remove(&(parent, slot));
            self[parent].children -= 1;
        }
        record
    }
}

impl<C> Index<Slot> for Tree<C> {
    type Output = Record<C>;

    fn index(&self, slot: Slot) -> &Record<C> {
        &self.table[slot]
    }
}

impl<C: Clone> IndexMut<Slot> for Tree<C> {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut Record<C> {
        &mut self.table[slot]
    }
}
