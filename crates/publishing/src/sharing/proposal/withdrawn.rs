//! Finds the withdrawn files that neither a path's three sides nor the group's traces would show.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::os::unix::fs::MetadataExt;

use countdown_content::Modified;
use countdown_content::store::{Run, Scan, StoredVersion};
use countdown_model::{Refusal, Scope, SharePath};

use super::old_fetches::may_be_fetched;
use super::{Comparison, Hold, date_in, state_in, unreadable};
use crate::base::{Others, Recorded, Sides, State, trace_of};

impl Comparison<'_> {
    /// Finds the new names of files that the folder had, and that the share has since deleted or replaced.
    /// If a deleted file still has its old name too, the new one is only held, as many frames have the same bytes.
    pub fn add_renames(
        &mut self,
        (run, scan): (&Run, &Scan),
        only: &Scope,
        newest: Option<&StoredVersion>,
    ) -> Result<(), Refusal> {
        let is_added = Sides::is_added;
        let added = self.paths.values().filter(|it| is_added(it));
        let mut added = HashSet::<_>::from_iter(added.filter_map(|it| State::content(it.folder)));
        let is_current = self.is_in_step && !self.is_fresh && self.ahead.is_none();
        if added.is_empty() || (is_current && self.former.is_empty()) {
            return Ok(());
        }
        // A lost version may have withdrawn what this one still has.
        let newest = newest.filter(|_| self.ahead.is_none());
        let staying = self.paths.values().filter(|it| self.ahead.is_none() || it.folder.is_some());
        for shared in staying.filter_map(|it| State::content(it.newest)) {
            added.remove(&shared);
        }
        added.retain(|it| !State::Leaf(*it).is_empty_file());
        // From what a row may have, to what the folder has now.
        let mut added = HashMap::<_, _>::from_iter(added.into_iter().map(|it| (it, it)));
        for entry in scan.items().filter_map(|it| Some(it.copy.as_ref()?.entry)) {
            let with_mode = |it| State::content(Some(State::of_file(entry.hash, it)));
            let own = with_mode(entry.attributes.executable).filter(|it| added.get(it) == Some(it));
            if let Some((other, own)) = with_mode(!entry.attributes.executable).zip(own) {
                added.entry(other).or_insert(own);
            }
        }
        // A file that was written since the last run is no new name of one that went with a task, or before then.
        let recorded_at = self.record.written_at();
        let older = scan.items().filter(|item| {
            let date = || run.folder.join(item.on_disk()).symlink_metadata()?.modified();
            self.paths.get(&item.path).is_some_and(is_added)
                && recorded_at.is_none_or(|at| date().ok() <= Some(at))
        });
        let older = older.filter_map(|it| State::content(self.paths[&it.path].folder));
        let older = LazyCell::new(|| HashSet::<_>::from_iter(older));
        let (mut withdrawn, mut copied, mut traces) =
            (HashSet::new(), HashSet::new(), HashMap::new());
        let mut look_at = |path: &SharePath, recorded: &Recorded| {
            let Some(content) = State::content(recorded.had).and_then(|it| added.get(&it)) else {
                return;
            };
            let (is_listed, newest) = (newest.is_some(), newest.and_then(|it| state_in(it, path)?));
            let sides = Sides { recorded: *recorded, newest, ..Sides::default() };
            let was_given_up =
                recorded.is_former() || self.paths.get(path).is_some_and(|it| it.is_cleared);
            if recorded.had == newest || (was_given_up && !older.contains(content)) {
                return;
            }
            if run.has(path) {
                let is_deleted = is_listed && newest.is_none() && recorded.is_settled();
                copied.extend(is_deleted.then_some(*content));
                return;
            }
            // The share may lack the old name without having deleted it. Then only a trace tells.
            if let Some(lapsed) = sides.lapsed().or(recorded.had.filter(|_| !is_listed)) {
                traces.insert(*content, trace_of(path, lapsed));
            } else if sides.base() == recorded.had {
                withdrawn.insert(*content);
            }
        };
        self.paths.iter().for_each(|(path, sides)| look_at(path, &sides.recorded));
        self.former.iter().for_each(|(path, row)| look_at(path, row));
        if !only.covers(&SharePath::root()) && self.others != Others::Dropped {
            let others = self.record.any(|path, recorded| {
                if !only.covers(path) {
                    look_at(path, recorded);
                }
                false
            });
            others.map_err(|cause| unreadable(&self.record, &cause))?;
        }
        drop(older);
        for (path, sides) in self.paths.iter_mut().filter(|it| is_added(it.1)) {
            let Some(content) = State::content(sides.folder) else { continue };
            // The question outlasts the deleted file, which the folder loses when it catches up.
            let was_held = added.contains_key(&content)
                && self.former.get(path) == Some(&Recorded::of_held_copy(sides.folder));
            if (was_held || copied.contains(&content)) && !self.publishing.allowed.revert {
                self.held.insert(path.clone(), Hold::CopyOfDeleted);
            }
            sides.is_withdrawn |= withdrawn.contains(&content);
            sides.former_trace = traces.get(&content).copied().flatten();
        }
        Ok(())
    }

    /// Marks each file that would replace another folder's work, and was written before that work and put
    /// here after it. A file that was saved here is dated as it was changed, whatever the clocks say.
    pub fn add_superseded_files(
        &mut self,
        (run, scan): (&Run, &Scan),
        newest: Option<&StoredVersion>,
    ) -> Result<(), Refusal> {
        let mut drafts = Vec::new();
        for item in scan.files() {
            let Some(sides) = self.paths.get_mut(&item.path) else { continue };
            let entry = item.copy.as_ref().map(|it| it.entry);
            let with_other_mode =
                entry.map(|it| State::of_file(it.hash, !it.attributes.executable));
            if !may_be_fetched(&sides.recorded, &self.head)
                || with_other_mode.is_some_and(|it| Some(it) == sides.newest)
                || sides.folder == sides.newest
                || sides.base() != sides.newest
            {
                continue;
            }
            let theirs = newest.and_then(|it| date_in(it, &item.path));
            let found = run.folder.join(item.on_disk()).symlink_metadata().ok();
            let put_here = found.map(|it| Modified::new(it.ctime(), it.ctime_nsec() as u32));
            // Some tools keep a file's date through an edit, but drop its fraction.
            let keeps_date =
                theirs.is_some_and(|it| item.status.modified.parts() == (it.parts().0, 0));
            if Some(item.status.modified) < theirs && theirs < put_here && !keeps_date {
                drafts.push((&item.path, sides.folder));
            }
        }
        // A published file that is moved over another is no draft.
        let mut unknown =
            HashSet::<_>::from_iter(drafts.iter().filter_map(|it| State::content(it.1)));
        if !unknown.is_empty() {
            let searched = self.record.any(|_, row| {
                State::content(row.had).is_some_and(|it| unknown.remove(&it)) && unknown.is_empty()
            });
            searched.map_err(|cause| unreadable(&self.record, &cause))?;
        }
        for (path, state) in drafts {
            let is_a_draft = State::content(state).is_some_and(|it| unknown.contains(&it));
            self.paths.entry(path.clone()).and_modify(|it| it.is_withdrawn |= is_a_draft);
        }
        Ok(())
    }
}
