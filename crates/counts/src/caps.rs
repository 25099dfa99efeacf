//! The forest of capabilities, and the ways to find one in it.

use std::iter::successors;
use std::ops::{Index, IndexMut};

use countdown_model::fetching::ANY_LIVE;
use countdown_model::following::NEWEST;
use countdown_model::{CapId, GroupId, Hash, Refusal, ShareId};
use countdown_tables::{DeviceRef, Found, ScopeRef, Slot, Table, slot_of};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use crate::counts::Counts;
use crate::ids::Scramble;
use crate::selection::Selection;

/// One capability.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cap {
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
    pub counts: Counts,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Caps {
    pub scramble: Scramble,
    pub table: Table<Cap>,
    pub by_parent: imbl::OrdSet<(Slot, Slot)>,
    pub by_holder: imbl::OrdSet<(DeviceRef, Slot)>,
    /// Ids as big-endian numbers, so that a prefix is a range.
    pub by_id: imbl::OrdSet<u64>,
    /// Revoked records, next to be collected first.
    pub revoked: imbl::Vector<Slot>,
    /// What is revoked and not yet all marked so. Stored with the sweeps that mark it.
    #[serde(skip)]
    pub fences: Vec<Arc<Selection>>,
    #[serde(skip)]
    pub derived: Derived,
}

/// Indexes that are not stored. [`Caps::derive`] works them out from the records.
#[derive(Clone, Default, PartialEq)]
pub struct Derived {
    /// The records of capabilities for copying, by their holder and share.
    pub for_mirror: imbl::OrdSet<(DeviceRef, ShareId, Slot)>,
    /// How many of each share's are [`Cap::in_force`]. Never 0.
    pub in_force: imbl::OrdMap<ShareId, u64>,
    /// How many live records name each version by themselves, by whether they are for copying. Never 0.
    live_grants: imbl::OrdMap<(ShareId, Hash, bool), u64>,
    /// The audit rows at which each share's live followers were granted.
    followers: imbl::OrdSet<(ShareId, u64)>,
}

impl Cap {
    pub fn follows(&self) -> bool {
        self.root == NEWEST
    }

    /// Whether it is a mirror's leaf for fetching.
    pub fn fetches(&self) -> bool {
        self.root == ANY_LIVE
    }

    /// False for a grant, and for a child that was pinned under a follower.
    pub fn inherits_version(&self) -> bool {
        self.parent.is_some() && self.published_unix_ms == 0
    }
}

impl Derived {
    /// `cap` has become live, or has ceased to be.
    fn note_life(&mut self, cap: &Cap, is_live: bool) {
        if cap.follows() && cap.parent.is_none() {
            match is_live {
                true => self.followers.insert((cap.share, cap.audit_row)),
                false => self.followers.remove(&(cap.share, cap.audit_row)),
            };
        }
        let key = (cap.share, cap.root, cap.for_mirror);
        match self.live_grants.get(&key) {
            _ if cap.inherits_version() => {}
            _ if is_live => *self.live_grants.entry(key).or_default() += 1,
            Some(2..) => self.live_grants[&key] -= 1,
            _ => drop(self.live_grants.remove(&key)),
        }
    }
}

impl Caps {
    pub fn new(group: GroupId) -> Self {
        Self {
            scramble: Scramble::of(group),
            table: Default::default(),
            by_parent: Default::default(),
            by_holder: Default::default(),
            by_id: Default::default(),
            revoked: Default::default(),
            fences: Vec::new(),
            derived: Derived::default(),
        }
    }

    pub fn derive(&self) -> Derived {
        let mut derived = Derived::default();
        for (slot, cap) in self.records() {
            derived.for_mirror.extend(cap.for_mirror.then_some((cap.holder, cap.share, slot)));
            if !cap.is_revoked() {
                derived.note_life(cap, true);
            }
            if cap.in_force() {
                *derived.in_force.entry(cap.share).or_default() += 1;
            }
        }
        derived
    }

    /// How many live capabilities name this version, and do not take it from a parent.
    pub fn live_grants(&self, share: ShareId, root: Hash) -> u64 {
        let grants = self.derived.live_grants.range((share, root, false)..=(share, root, true));
        grants.map(|(_, count)| count).sum()
    }

    /// The audit row at which the share's oldest live follower was granted.
    pub fn followed_since(&self, share: ShareId) -> Option<u64> {
        self.derived.followers.range((share, 0)..=(share, u64::MAX)).next().map(|(_, row)| *row)
    }

    /// Whether a live capability that is not for copying names `root`.
    pub fn is_granted_to_holders(&self, share: ShareId, root: Hash) -> bool {
        self.derived.live_grants.contains_key(&(share, root, false))
    }

    /// The roots past `after` that live capabilities name, each with whether those are for copying.
    pub fn granted_roots(
        &self,
        share: ShareId,
        after: Option<Hash>,
    ) -> impl Iterator<Item = (Hash, bool)> {
        let first = (share, after.unwrap_or(Hash([0; 32])), false);
        let grants = self.derived.live_grants.range(first..=(share, Hash([0xff; 32]), true));
        let roots = grants.map(|((_, root, for_mirror), _)| (*root, *for_mirror));
        roots.filter(move |(root, _)| Some(*root) != after && *root != ANY_LIVE)
    }

    /// The record in `slot` has just been marked revoked.
    pub fn note_revoked(&mut self, slot: Slot) {
        self.derived.note_life(&self.table[slot], false);
        self.revoked.push_back(slot);
    }

    pub fn count(&self) -> u64 {
        self.table.count()
    }

    pub fn revoked_count(&self) -> u64 {
        self.revoked.len() as u64
    }

    pub fn is_sound(&self) -> bool {
        self.table.is_sound() && self.revoked_count() <= self.count()
    }

    pub fn has_room(&self, more: usize) -> bool {
        self.table.has_room(more)
    }

    /// Adds a record. It is live, and has no units yet.
    pub fn insert(&mut self, cap: Cap) -> Slot {
        let Cap { parent, holder, share, for_mirror, .. } = cap;
        self.derived.note_life(&cap, true);
        let slot = self.table.insert(cap);
        self.derived.for_mirror.extend(for_mirror.then_some((holder, share, slot)));
        if let Some(parent) = parent {
            self.by_parent.insert((parent, slot));
            self[parent].children += 1;
        }
        self.count_as_live(slot);
        self.by_holder.insert((holder, slot));
        self.by_id.insert(u64::from_be_bytes(self.id(slot).0));
        slot
    }

    /// Forgets a revoked record that has an empty window and no child.
    pub fn remove(&mut self, slot: Slot) -> Cap {
        self.by_id.remove(&u64::from_be_bytes(self.id(slot).0));
        self.count_as_collected(slot);
        let cap = self.table.remove(slot);
        self.by_holder.remove(&(cap.holder, slot));
        self.derived.for_mirror.remove(&(cap.holder, cap.share, slot));
        if let Some(parent) = cap.parent {
            self.by_parent.remove(&(parent, slot));
            self[parent].children -= 1;
        }
        cap
    }

    pub fn id(&self, slot: Slot) -> CapId {
        self.scramble.id(self.table.serial(slot))
    }

    pub fn find(&self, id: CapId) -> Found {
        self.scramble.serial(id).map_or(Found::NeverIssued, |serial| self.table.find(serial))
    }

    /// The slot of `id` if it has a record, and otherwise any. It looks at no record.
    pub fn likely_slot(&self, id: CapId) -> Slot {
        slot_of(self.scramble.serial(id).unwrap_or(0))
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

    /// The ids from `first` to `last`, read as big-endian numbers.
    pub fn ids_between(&self, first: u64, last: u64) -> impl Iterator<Item = CapId> {
        self.by_id.range(first..=last).map(|id| CapId(id.to_be_bytes()))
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

    /// `top` and the descendants reached through those that `enter` accepts, parents first.
    pub fn subtree(&self, top: Slot, enter: impl Fn(&Cap) -> bool) -> Vec<Slot> {
        self.search([top].into_iter(), |_| true, enter, usize::MAX).expect("there is no limit")
    }

    /// The same for each of `tops` that `start` accepts, unless that means looking at more than `most`.
    pub fn search(
        &self,
        tops: impl Iterator<Item = Slot>,
        start: impl Fn(Slot) -> bool,
        enter: impl Fn(&Cap) -> bool,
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

    /// Whether a count that the leaf draws on has nothing free and nothing outstanding.
    pub fn is_exhausted(&self, leaf: Slot) -> bool {
        self.drawn_on(leaf).map(|slot| self[slot].units()).any(|it| it.free + it.outstanding == 0)
    }
}

impl Index<Slot> for Caps {
    type Output = Cap;

    fn index(&self, slot: Slot) -> &Cap {
        &self.table[slot]
    }
}

impl IndexMut<Slot> for Caps {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut Cap {
        &mut self.table[slot]
    }
}
