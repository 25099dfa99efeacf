//! Where each share's history left the groups that this one was restored from.

use countdown_model::{GroupId, ShareId};
use serde::{Deserialize, Serialize};

/// Each earlier group, oldest first, with the number of the share's newest version in its backup.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ancestors(
    #[serde(deserialize_with = "countdown_tables::map")] imbl::OrdMap<ShareId, Vec<(GroupId, u64)>>,
);

impl Ancestors {
    /// A group in which the share got no new version is no part of its history.
    pub fn leave(&mut self, share: ShareId, group: GroupId, number: u64) {
        let all = self.0.entry(share).or_default();
        if all.last().is_none_or(|(_, last)| *last < number) {
            all.push((group, number));
        }
    }

    /// The share has taken up the version at the end of `history`.
    pub fn set(&mut self, share: ShareId, history: Vec<(GroupId, u64)>) {
        self.0.insert(share, history);
    }

    pub fn of(&self, share: ShareId) -> Vec<(GroupId, u64)> {
        self.0.get(&share).cloned().unwrap_or_default()
    }
}
