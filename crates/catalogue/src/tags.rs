//! The names that owners have given to versions.

use std::ops::Bound;

use countdown_model::{Hash, Name, ShareId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::editions::Edition;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tags {
    by_name: OrdMap<ShareId, OrdMap<Name, Tagged>>,
    /// How many tags name each root.
    roots: OrdMap<(ShareId, Hash), u32>,
}

/// It outlasts every other record of its version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tagged {
    pub edition: Edition,
    /// When the version was published, by the leader's clock.
    pub unix_ms: Option<u64>,
    pub by: Name,
}

impl Tags {
    pub fn of(&self, share: ShareId) -> impl Iterator<Item = (&Name, &Tagged)> {
        self.by_name.get(&share).into_iter().flatten()
    }

    pub fn count(&self, share: ShareId) -> usize {
        self.by_name.get(&share).map_or(0, OrdMap::len)
    }

    pub fn get(&self, share: ShareId, name: &Name) -> Option<&Tagged> {
        self.by_name.get(&share)?.get(name)
    }

    pub fn has(&self, share: ShareId, root: Hash) -> bool {
        self.roots.contains_key(&(share, root))
    }

    /// The tagged roots past `after`, in order.
    pub fn roots(&self, share: ShareId, after: Option<Hash>) -> impl Iterator<Item = Hash> {
        let first = match after {
            Some(root) => Bound::Excluded((share, root)),
            None => Bound::Included((share, Hash([0; 32]))),
        };
        let all = self.roots.range((first, Bound::Included((share, Hash([0xff; 32])))));
        all.map(|((_, root), _)| *root)
    }

    /// `name` must be free.
    pub fn add(&mut self, share: ShareId, name: Name, tagged: Tagged) {
        *self.roots.entry((share, tagged.edition.version.root)).or_default() += 1;
        self.by_name.entry(share).or_default().insert(name, tagged);
    }

    pub fn remove(&mut self, share: ShareId, name: &Name) -> Option<Tagged> {
        let tagged = self.by_name.get_mut(&share)?.remove(name)?;
        let key = (share, tagged.edition.version.root);
        if let Some(count @ 2..) = self.roots.remove(&key) {
            self.roots.insert(key, count - 1);
        }
        Some(tagged)
    }

    pub fn remove_all(&mut self, share: ShareId) {
        for tagged in self.by_name.remove(&share).iter().flat_map(OrdMap::values) {
            self.roots.remove(&(share, tagged.edition.version.root));
        }
    }
}
