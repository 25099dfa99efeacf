//! Finds the changes that may put back what a version withdrew without a trace. It does no I/O.
//!
//! The group has no traces from release 0.5, and keeps only so many. A folder whose record goes back
//! that far is merely behind at such a file. Any other cannot tell it from new work.

use std::collections::{HashMap, HashSet};

use countdown_model::{Scope, SharePath};

use super::{Change, Merge, Origin, Sides, State};

/// Which of a folder's changes may have come from an old version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    NewFiles,
    AllChanges,
}

impl Origin {
    /// The folder may have unrecorded fetches from the versions after this one.
    pub fn fetched_after(self) -> Option<u64> {
        let Self::Release05 { folders_last, devices_last } = self else { return None };
        Some(folders_last.unwrap_or(devices_last))
    }

    /// `untraced` is the last version whose traces may be missing. `is_stored` tells whether the folder
    /// can be compared with the version of some number.
    pub fn doubt(self, untraced: u64, is_stored: impl Fn(u64) -> bool) -> Option<Doubt> {
        let has_all_after = |number: u64| (number + 1..untraced).all(&is_stored);
        match self {
            // The first version withdraws nothing.
            _ if untraced <= 1 => None,
            Self::Recorded => None,
            Self::Release05 { folders_last: Some(last), .. } if has_all_after(last) => None,
            Self::Release05 { devices_last, .. } if !has_all_after(devices_last) => {
                Some(Doubt::AllChanges)
            }
            _ => Some(Doubt::NewFiles),
        }
    }

    /// Whether the folder can hold nothing unrecorded from before the version `untraced`.
    pub fn is_recorded_since(self, untraced: u64) -> bool {
        matches!(self, Self::Release05 { folders_last: Some(last), .. } if last >= untraced)
    }
}

impl Doubt {
    /// The sorted paths of the doubtful changes. There are none in an item of `only` where the folder
    /// has nothing of the share but its own work, as a job's has not.
    pub fn among(
        self,
        merge: &Merge,
        paths: &HashMap<SharePath, Sides>,
        only: &Scope,
    ) -> Vec<SharePath> {
        let is_copied = |it: &Sides| {
            it.folder == it.newest
                && it.recorded.seen_in == 0
                && State::content(it.folder).is_some()
        };
        let copied = Vec::from_iter(paths.iter().filter(|it| is_copied(it.1)).map(|it| it.0));
        let is_a_copy = |item: &Scope| copied.iter().any(|path| item.covers(path));
        let copies = match only.covers(&SharePath::root()) {
            true => vec![only.clone()],
            false => only.apart().filter(is_a_copy).collect(),
        };
        let deleted = merge.changes.iter().filter(|it| it.is_a_deletion());
        let renamed = HashSet::<_>::from_iter(deleted.filter_map(|it| State::content(it.from)));
        let is_doubtful = |it: &&Change| match (self, State::content(it.to)) {
            (Self::AllChanges, to) => to.or(State::content(it.from)).is_some(),
            (Self::NewFiles, to) => {
                it.is_an_addition() && to.is_some_and(|to| !renamed.contains(&to))
            }
        };
        let doubtful = merge.changes.iter().filter(is_doubtful).map(|it| it.path.clone());
        doubtful.filter(|path| copies.iter().any(|item| item.covers(path))).collect()
    }
}
