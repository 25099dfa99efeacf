//! The versions that one mirror holds. Under `share --watch` a week can bring a million, so what a
//! report or a grant needs takes no scan.

use countdown_model::Hash;
use countdown_model::command::Version;
use countdown_model::limits::MISSED_VERSIONS;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A version, with its place in its share's history.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Edition {
    /// Counts from 1.
    pub number: u64,
    pub version: Version,
    pub published_unix_ms: u64,
}

/// Stored as a list, in the order in which they were added.
#[derive(Clone, Default)]
pub struct Editions {
    /// Only the order of the turns means anything.
    by_turn: imbl::OrdMap<u64, Edition>,
    turns: imbl::OrdSet<(Hash, u64)>,
}

impl Editions {
    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Edition> {
        self.by_turn.values().copied()
    }

    /// The latest with this root.
    pub fn get(&self, root: Hash) -> Option<Edition> {
        let recent = self.turns_of(root).rev().take(MISSED_VERSIONS);
        recent.map(|turn| self.by_turn[&turn]).max_by_key(|it| it.number)
    }

    /// The first root that is greater than `after`.
    pub fn next_root(&self, after: Option<Hash>) -> Option<Hash> {
        let next = match after {
            Some(after) => self.turns.get_next(&(after, u64::MAX)),
            None => self.turns.get_min(),
        };
        next.map(|(root, _)| *root)
    }

    /// Adds `edition`, or makes it the latest if it is there. Only a recent one is ever added again.
    pub fn add(&mut self, edition: Edition) {
        let root = edition.version.root;
        let mut recent = self.turns_of(root).rev().take(MISSED_VERSIONS + 1);
        let earlier = recent.find(|turn| self.by_turn[turn].number == edition.number);
        drop(recent);
        earlier.into_iter().for_each(|turn| self.take(turn));
        self.push(edition);
    }

    /// Drops a few of the oldest, as long as they have `expired` and are not among the latest few.
    /// One that `is_needed` goes to the end of the line instead, so that it holds up no other.
    pub fn drop_oldest(
        &mut self,
        expired: impl Fn(&Edition) -> bool,
        is_needed: impl Fn(&Edition) -> bool,
    ) {
        for _ in 0..MISSED_VERSIONS {
            match self.by_turn.get_min() {
                Some(&(turn, it)) if self.by_turn.len() > MISSED_VERSIONS && expired(&it) => {
                    self.take(turn);
                    if is_needed(&it) {
                        self.push(it);
                    }
                }
                _ => return,
            }
        }
    }

    pub fn remove(&mut self, root: Hash) {
        self.turns_of(root).collect::<Vec<_>>().into_iter().for_each(|turn| self.take(turn));
    }

    fn turns_of(&self, root: Hash) -> impl DoubleEndedIterator<Item = u64> {
        self.turns.range((root, 0)..=(root, u64::MAX)).map(|(_, turn)| *turn)
    }

    fn push(&mut self, edition: Edition) {
        let turn = self.by_turn.get_max().map_or(0, |(last, _)| last + 1);
        self.by_turn.insert(turn, edition);
        self.turns.insert((edition.version.root, turn));
    }

    fn take(&mut self, turn: u64) {
        if let Some(edition) = self.by_turn.remove(&turn) {
            self.turns.remove(&(edition.version.root, turn));
        }
    }
}

impl FromIterator<Edition> for Editions {
    fn from_iter<I: IntoIterator<Item = Edition>>(all: I) -> Self {
        let mut editions = Self::default();
        all.into_iter().for_each(|edition| editions.push(edition));
        editions
    }
}

impl Serialize for Editions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Editions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}
