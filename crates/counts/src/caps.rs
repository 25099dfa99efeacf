//! The ways to find a capability: by its id, its holder or its version. No count rests on these.

use std::ops::{Deref, DerefMut};

use countdown_model::fetching::ANY_LIVE;
use countdown_model::writing::Rights;
use countdown_model::{CapId, GroupId, Hash, Refusal, ShareId};
use countdown_tables::{DeviceRef, Found, Slot, Table, slot_of};
use serde::{Deserialize, Serialize};

use crate::counts::{Cap, CountedTree};
use crate::ids::Scramble;
use crate::tree::Tree;

/// A [`CountedTree`], as which it can be used, with its indexes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Caps {
    scramble: Scramble,
    tree: CountedTree,
    by_holder: imbl::OrdSet<(DeviceRef, Slot)>,
    /// Ids as big-endian numbers, so that a prefix is a range.
    by_id: imbl::OrdSet<u64>,
    /// Revoked records, next to be collected first.
    pub revoked: imbl::Vector<Slot>,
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
    /// The audit rows at which each share's live following capabilities were granted.
    following: imbl::OrdSet<(ShareId, u64)>,
}

impl Derived {
    /// `cap` has become live, or has ceased to be.
    fn note_life(&mut self, cap: &Cap, is_live: bool) {
        if cap.follows() && cap.parent.is_none() {
            match is_live {
                true => self.following.insert((cap.share, cap.audit_row)),
                false => self.following.remove(&(cap.share, cap.audit_row)),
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
        let (table, by_parent, by_holder, by_id, revoked) = Default::default();
        Self::restored(Scramble::of(group), table, by_parent, by_holder, by_id, revoked)
    }

    /// From the records and indexes of an older stored format.
    pub fn restored(
        scramble: Scramble,
        table: Table<Cap>,
        by_parent: imbl::OrdSet<(Slot, Slot)>,
        by_holder: imbl::OrdSet<(DeviceRef, Slot)>,
        by_id: imbl::OrdSet<u64>,
        revoked: imbl::Vector<Slot>,
    ) -> Self {
        let tree = CountedTree::new(Tree { table, by_parent });
        let mut caps = Self { scramble, tree, by_holder, by_id, revoked, derived: <_>::default() };
        caps.derived = caps.derive();
        caps
    }

    /// Adds a record. It is live, and has no units yet.
    pub fn insert(&mut self, cap: Cap) -> Slot {
        let Cap { holder, share, for_mirror, .. } = cap;
        self.derived.note_life(&cap, true);
        let slot = self.tree.insert_live(cap);
        self.derived.for_mirror.extend(for_mirror.then_some((holder, share, slot)));
        self.by_holder.insert((holder, slot));
        self.by_id.insert(u64::from_be_bytes(self.id(slot).0));
        slot
    }

    /// Forgets a revoked record that has an empty window and no child.
    pub fn remove(&mut self, slot: Slot) -> Cap {
        self.by_id.remove(&u64::from_be_bytes(self.id(slot).0));
        let cap = self.tree.collect(slot);
        self.by_holder.remove(&(cap.holder, slot));
        self.derived.for_mirror.remove(&(cap.holder, cap.share, slot));
        cap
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

    /// The audit row at which the share's oldest live following capability was granted.
    pub fn followed_since(&self, share: ShareId) -> Option<u64> {
        self.derived.following.range((share, 0)..=(share, u64::MAX)).next().map(|(_, row)| *row)
    }

    /// Whether a live capability that is not for copying names `root`.
    pub fn is_granted_to_holders(&self, share: ShareId, root: Hash) -> bool {
        self.derived.live_grants.contains_key(&(share, root, false))
    }

    /// Whether the share has any live capability that is not for copying.
    pub fn is_granted(&self, share: ShareId) -> bool {
        let all = (share, Hash([0; 32]), false)..=(share, Hash([0xff; 32]), true);
        self.derived.live_grants.range(all).any(|((.., for_mirror), _)| !for_mirror)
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
        roots.filter(move |(root, _)| {
            Some(*root) != after && *root != ANY_LIVE && Rights::of(*root).is_none()
        })
    }

    /// The record in `slot` has just been marked revoked.
    pub fn note_revoked(&mut self, slot: Slot) {
        self.derived.note_life(&self.tree[slot], false);
        self.revoked.push_back(slot);
    }

    pub fn revoked_count(&self) -> u64 {
        self.revoked.len() as u64
    }

    pub fn is_sound(&self) -> bool {
        self.table.is_sound() && self.revoked_count() <= self.count()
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

    /// The ids from `first` to `last`, read as big-endian numbers.
    pub fn ids_between(&self, first: u64, last: u64) -> impl Iterator<Item = CapId> {
        self.by_id.range(first..=last).map(|id| CapId(id.to_be_bytes()))
    }

    /// The records of `holder`, live or revoked, in slots from `first` on.
    pub fn held_by(&self, holder: DeviceRef, first: Slot) -> impl Iterator<Item = Slot> {
        self.by_holder.range((holder, first)..=(holder, Slot::MAX)).map(|(_, slot)| *slot)
    }
}

impl Deref for Caps {
    type Target = CountedTree;

    #[inline(always)]
    fn deref(&self) -> &CountedTree {
        &self.tree
    }
}

impl DerefMut for Caps {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut CountedTree {
        &mut self.tree
    }
}
