//! Finds the withdrawn files that neither a path's three sides nor the group's traces would show.

use std::collections::HashSet;

use countdown_model::{Hash, Refusal, Scope, SharePath};

use super::{Comparison, state_in, unreadable};
use crate::base::{Others, Recorded, Sides, State, trace_of};
use crate::library::run::Run;
use crate::library::stored_version::StoredVersion;

impl Comparison<'_> {
    /// Finds the new names of files that the folder had, and that the share has since deleted or replaced.
    /// The old name must have gone, since many frames may have the same bytes.
    pub fn add_renames(
        &mut self,
        run: &Run,
        only: &Scope,
        newest: Option<&StoredVersion>,
    ) -> Result<(), Refusal> {
        let is_added = |it: &Sides| it.newest.is_none() && it.base().is_none() && !it.is_unread;
        let added = self.paths.values().filter(|it| is_added(it));
        let mut added = HashSet::<_>::from_iter(added.filter_map(|it| State::content(it.folder)));
        let Some(newest) = newest.filter(|_| !self.is_in_step && !added.is_empty()) else {
            return Ok(());
        };
        for shared in self.paths.values().filter_map(|it| State::content(it.newest)) {
            added.remove(&shared);
        }
        // An empty file, such as each task's marker, brings nothing back.
        let empty = [false, true].map(|it| State::of_file(Hash(blake3::hash(&[]).into()), it));
        added.retain(|it| !empty.contains(&State::Leaf(*it)));
        let mut withdrawn = HashSet::new();
        let mut look_at = |path: &SharePath, recorded: &Recorded| {
            if let Some(content) = State::content(recorded.had).filter(|it| added.contains(it)) {
                let newest = state_in(newest, path).flatten();
                let base = Sides { recorded: *recorded, newest, ..Sides::default() }.base();
                if base == recorded.had && base != newest && !run.has(path) {
                    withdrawn.insert(content);
                }
            }
        };
        self.paths.iter().for_each(|(path, sides)| look_at(path, &sides.recorded));
        if !only.covers(&SharePath::root()) && self.others != Others::Dropped {
            let others = self.record.any(|path, recorded| {
                if !only.covers(path) {
                    look_at(path, recorded);
                }
                false
            });
            others.map_err(|cause| unreadable(&self.record, &cause))?;
        }
        for sides in self.paths.values_mut().filter(|it| is_added(it)) {
            sides.is_withdrawn |=
                State::content(sides.folder).is_some_and(|it| withdrawn.contains(&it));
        }
        Ok(())
    }

    /// Marks the files of the folder, or else of the backup, that a lost version withdrew. A folder that has
    /// seen that version may have put the file back.
    pub(super) fn add_withdrawals_since_backup(&mut self) {
        let withdrawn = &self.publishing.withdrawn_since_backup;
        for (path, sides) in self.paths.iter_mut().filter(|_| !withdrawn.is_empty()) {
            let unseen = sides.newest.filter(|_| sides.base() != sides.newest);
            let trace = sides.folder.or(unseen).and_then(|it| trace_of(path, it));
            let seen_in = if sides.folder.is_some() { sides.recorded.seen_in } else { 0 };
            sides.is_withdrawn |=
                trace.and_then(|it| withdrawn.get(&it)).is_some_and(|it| *it > seen_in);
        }
    }
}
