//! Finds the files that another user has published from this very folder, and that it has lost since.
//!
//! That user's notes go when the folder that holds them is deleted. So the group also keeps a trace of each
//! new file, hashed with the folder's identity. A copy of the folder can have the same record, so a trace only
//! raises a question.

use std::collections::HashMap;
use std::iter::successors;

use countdown_model::SharePath;
use countdown_model::query::Replacement;

use super::{Comparison, Hold, Proposal, Unseen};
use crate::base::{Merge, State, fact, identity};

impl Comparison<'_> {
    pub(super) fn unseen(&self, merge: &Merge) -> Vec<Unseen> {
        let unseen = |path: &SharePath| {
            let sides = &self.paths[path];
            let is_unseen = sides.folder.or(sides.base()).is_none() && !sides.is_unread;
            let content = State::content(sides.newest).filter(|_| is_unseen)?;
            let seen_in = self.former.get(path).unwrap_or(&sides.recorded).seen_in;
            let known_until = seen_in.max(self.publishing.resumed.saturating_sub(1));
            Some(Unseen { path: path.clone(), content, known_until })
        };
        merge.behind.iter().filter_map(unseen).collect()
    }
}

impl Proposal {
    /// For the group to keep, once the proposal is [noted](crate::Sharing::note). Empty unless only other
    /// users can write the folder's record.
    pub fn traces_for_other_users(&self) -> Vec<u64> {
        let Some(folder) = self.record.identity_for_others() else { return Vec::new() };
        let new = self.merge.changes.iter().filter(|it| it.is_an_addition());
        let new = new.filter_map(|it| Some(of_file(&folder, &it.path, State::content(it.to)?)));
        let mut traces = Vec::from_iter(new);
        if !traces.is_empty() {
            traces.push(of_folder(&folder));
        }
        traces
    }

    /// If the group lacks this trace, it has none of [`Self::traces_of_unseen_files`].
    pub fn trace_of_other_users(&self) -> Option<u64> {
        (!self.unseen.is_empty()).then(|| of_folder(&identity(&self.folder.0)))
    }

    pub fn traces_of_unseen_files(&self) -> Vec<u64> {
        let folder = identity(&self.folder.0);
        self.unseen.iter().map(|it| of_file(&folder, &it.path, it.content)).collect()
    }

    /// `found` is what the group has of [`Self::traces_of_unseen_files`].
    pub fn hold_other_users_files(&mut self, found: &[Replacement]) {
        let numbers = HashMap::<_, _>::from_iter(found.iter().map(|it| (it.trace, it.number)));
        for (file, trace) in self.unseen.iter().zip(self.traces_of_unseen_files()) {
            if numbers.get(&trace).is_some_and(|it| *it > file.known_until) {
                let lineage = successors(Some(file.path.clone()), SharePath::parent);
                for path in lineage.take_while(|it| self.merge.behind.contains(it)) {
                    self.held.entry(path).or_insert(Hold::AnotherUsers);
                }
            }
        }
    }
}

fn of_folder(folder: &str) -> u64 {
    fact("countdown folder with other users", &[folder.as_bytes()])
}

fn of_file(folder: &str, path: &SharePath, content: [u8; 16]) -> u64 {
    fact("countdown file of another user", &[folder.as_bytes(), &content, path.as_str().as_bytes()])
}
