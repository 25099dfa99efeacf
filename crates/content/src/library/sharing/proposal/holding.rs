//! Finds the files that a run leaves out, though its owner may have meant them.

use std::collections::BTreeSet;

use countdown_model::{Scope, SharePath};

use super::{Comparison, Hold};
use crate::base::{Merge, Sides, Standing, State};

impl Comparison<'_> {
    /// Has the held files that the folder has count as unchanged, and returns them.
    pub fn set_held_files_aside(&mut self) -> BTreeSet<SharePath> {
        let present = self.held.iter().filter(|it| *it.1 != Hold::Lost);
        let present = BTreeSet::from_iter(present.map(|it| it.0.clone()));
        for path in &present {
            self.paths.entry(path.clone()).or_default().is_unread = true;
        }
        present
    }

    /// To be behind is ordinary. But an item of `only` that has just earlier takes, or just what was fetched
    /// from an earlier version, can only have been shared to put those back.
    pub fn hold_outdated_items(&mut self, only: &Scope, merge: &Merge) {
        let is_a_file = |it: &Sides| State::content(it.folder).is_some();
        let behind = Vec::from_iter(merge.behind.iter().filter(|it| is_a_file(&self.paths[*it])));
        for item in only.apart() {
            let outdated = Vec::from_iter(behind.iter().copied().filter(|it| item.covers(it)));
            if outdated.is_empty() {
                continue;
            }
            let files = self.paths.iter().filter(|it| item.covers(it.0));
            let mut files = files.filter(|it| is_a_file(it.1) || it.1.is_unread);
            let has_no_other =
                !item.covers(&SharePath::root()) && files.clone().count() == outdated.len();
            let is_an_earlier_version =
                outdated.iter().any(|it| self.paths[*it].recorded.seen_in == 0)
                    && files.all(|(_, it)| {
                        it.recorded.standing == Standing::Fetched && it.folder == it.recorded.had
                    });
            if has_no_other || is_an_earlier_version {
                self.held.extend(outdated.into_iter().map(|it| (it.clone(), Hold::Outdated)));
            }
        }
    }
}
