//! Decides which of the files that a folder has lost stay in the share.
//!
//! A job's folder is emptied for each task, so it deletes only what it is told to. A main folder's losses
//! are deletions, unless it looks emptied or put back.

use std::collections::{BTreeSet, HashSet};

use countdown_content::store::{Run, Scan, StoredVersion};
use countdown_model::{Refusal, Scope, SharePath};

use super::{Comparison, Hold, unreadable};
use crate::base;
use crate::base::{Deletions, Recorded, Sides, Standing, State, Tally};

impl Comparison<'_> {
    pub fn review_losses(
        &mut self,
        (run, scan): (&Run, &Scan),
        only: &Scope,
        newest: Option<&StoredVersion>,
    ) -> Result<(), Refusal> {
        let (publishing, is_whole) = (self.publishing, only.covers(&SharePath::root()));
        let deletions = &publishing.deletions;
        if self.is_a_jobs() && !deletions.are_trusted() {
            self.spare_lapsed_files((run, scan))?;
        }
        // A job may begin by fetching its shot.
        let is_a_jobs = self.is_a_jobs() || !(self.head.is_main || is_whole);
        // A main folder's new losses are judged by themselves.
        let mut doubts = if is_a_jobs { self.reopen_doubts() } else { HashSet::new() };
        let sparing = self.sparing_items((run, scan), only, is_a_jobs)?;
        self.note_reset((run, scan), only)?;
        if !is_a_jobs {
            doubts = self.reopen_doubts();
        }
        if is_a_jobs || matches!(deletions, Deletions::Confirmed | Deletions::Stated) {
            doubts.clear();
        }
        if !(sparing.is_empty() && doubts.is_empty()) {
            let stays = |path: &SharePath| {
                doubts.contains(path) || sparing.iter().any(|item| item.covers(path))
            };
            self.spare((run, scan), only, newest, stays);
        }
        if let Deletions::OnlyDue(due) = deletions
            && self.paths.values().any(Sides::is_lost)
        {
            self.put_off = base::put_off(&mut self.paths, |path| due.contains(path));
        }
        self.head.is_main |= is_whole;
        Ok(())
    }

    /// Keeps in the share the lost files that may stay, and holds them unless that was asked for.
    fn spare(
        &mut self,
        (run, scan): (&Run, &Scan),
        only: &Scope,
        newest: Option<&StoredVersion>,
        may_stay: impl Fn(&SharePath) -> bool,
    ) {
        let publishing = self.publishing;
        let is_held = |path: &SharePath| {
            let copy = || newest.and_then(|it| it.copy_of(path).ok()?);
            !publishing.held_nowhere.contains(path)
                && (publishing.held_elsewhere.iter().any(|it| it.covers(path))
                    || copy().is_none_or(|it| !it.is_gone(path)))
        };
        let is_asked_for = publishing.deletions == Deletions::Kept;
        let replaces_a_folder =
            |it: &Sides| it.base() == Some(State::Folder) && State::content(it.folder).is_some();
        let replacing = self.paths.iter().filter(|it| replaces_a_folder(it.1) && !is_asked_for);
        let (winning, replacing): (BTreeSet<_>, BTreeSet<_>) = replacing
            .map(|it| it.0.clone())
            .partition(|it| publishing.allowed.revert && only.paths().contains(it));
        let renamed =
            if is_asked_for { HashSet::new() } else { self.old_names((run, scan), newest) };
        // A file that no other device holds is not spared, as nobody could read it.
        let spared = base::spare(&mut self.paths, |path, sides| {
            may_stay(path)
                && !renamed.contains(path)
                && !path.lineage().any(|it| winning.contains(it))
                && (sides.base() != sides.newest || is_held(path))
        });
        if is_asked_for || publishing.allowed.delete_unseen {
            return;
        }
        // Where the share has another folder's file by now, the lost one is not served anyway.
        for path in spared.iter().filter(|it| self.paths[*it].base() == self.paths[*it].newest) {
            let above = path.lineage().find_map(|it| replacing.get(it));
            self.held.extend(above.map(|it| (it.clone(), Hold::InPlaceOfLost)));
            self.held.insert(path.clone(), Hold::Lost);
        }
    }

    /// The items of `only` whose lost files are not to be deleted.
    fn sparing_items(
        &self,
        (run, scan): (&Run, &Scan),
        only: &Scope,
        is_a_jobs: bool,
    ) -> Result<Vec<Scope>, Refusal> {
        let deletions = &self.publishing.deletions;
        if *deletions == Deletions::Stated || !self.paths.values().any(Sides::is_lost) {
            return Ok(Vec::new());
        }
        // The paths of a watch's later runs are not its owner's words.
        let names_a_file = |item: &Scope| {
            let is_a_file = |it: &Sides| State::content(it.base()).is_some();
            !matches!(deletions, Deletions::OnlyDue(_))
                && item.paths().iter().any(|it| self.paths.get(it).is_some_and(is_a_file))
        };
        let (mut sparing, mut others): (Vec<_>, Vec<_>) = only
            .apart()
            .partition(|it| *deletions == Deletions::Kept || (is_a_jobs && !names_a_file(it)));
        if others.is_empty() || deletions.are_trusted() {
            return Ok(sparing);
        }
        let is_untouched = self.untouched_test((run, scan));
        let tally_of = |scope: &Scope| {
            Tally::of(&self.paths, scope, |path| is_untouched(path, &self.paths[path].recorded))
        };
        let all = tally_of(only);
        let was_reset = self.has_lost_record
            || (self.paths.values())
                .any(|it| it.is_lost() && Some(it.recorded.seen_in) <= self.head.reset_at);
        if was_reset || self.has_lost_most(run, only, all)? || !self.any_row(&is_untouched)? {
            others.retain(|item| if item == only { all } else { tally_of(item) }.has_deletion);
            sparing.append(&mut others);
        }
        Ok(sparing)
    }

    /// Whether a run with this `tally` would delete more files than the whole folder has kept.
    fn has_lost_most(&self, run: &Run, only: &Scope, tally: Tally) -> Result<bool, Refusal> {
        let mut excess = tally.excess_of_lost();
        if excess > 0 && !only.covers(&SharePath::root()) {
            self.any_row(|path, row| {
                let is_a_file = State::content(row.had).is_some() && !row.is_former();
                excess -= usize::from(is_a_file && !only.covers(path) && run.has(path));
                excess == 0
            })?;
        }
        Ok(excess > 0)
    }

    /// After this run the folder has a record and untouched files again, which must not vouch for what it has
    /// lost outside `only`.
    fn note_reset(&mut self, (run, scan): (&Run, &Scan), only: &Scope) -> Result<(), Refusal> {
        let is_missing = |path: &SharePath, row: &Recorded| {
            row.had.is_some() && !row.is_former() && !only.covers(path) && !run.has(path)
        };
        if !only.covers(&SharePath::root())
            && (self.has_lost_record || !self.any_row(self.untouched_test((run, scan)))?)
            && self.any_row(is_missing)?
        {
            self.head.reset_at = Some(self.publishing.number);
        }
        Ok(())
    }

    /// Shows the rule the paths that an earlier run has left in doubt, and that the share still has. Returns them.
    fn reopen_doubts(&mut self) -> HashSet<SharePath> {
        let mut open = HashSet::new();
        for (path, row) in self.former.iter().filter(|it| it.1.standing == Standing::InDoubt) {
            let Some(sides) = self.paths.get_mut(path) else { continue };
            if sides.newest == row.had && sides.folder.is_none() && !sides.is_unread {
                sides.recorded = Recorded { standing: Standing::Sure, ..*row };
                open.insert(path.clone());
            }
        }
        open
    }

    /// A job's next task does not withdraw the files that were excluded or unshared when its folder was emptied.
    fn spare_lapsed_files(&mut self, (run, scan): (&Run, &Scan)) -> Result<(), Refusal> {
        let has_gone = |it: &Sides| {
            it.lapsed().is_some() && it.folder.or(it.newest).is_none() && !it.is_unread
        };
        let is_left = |it: &Sides| it.is_excluded && State::content(it.recorded.had).is_some();
        if self.paths.values().any(has_gone)
            && !self.paths.values().any(is_left)
            && self.has_new_work()
            && !self.any_row(self.untouched_test((run, scan)))?
        {
            self.paths.values_mut().for_each(|it| it.is_cleared |= has_gone(it));
        }
        Ok(())
    }

    /// Whether a folder that had all of the newest version can count as emptied.
    pub fn may_keep_losses(&self) -> bool {
        let may_be_emptied = self.is_a_jobs() || !self.publishing.deletions.are_trusted();
        may_be_emptied && !self.publishing.held_elsewhere.is_empty()
    }

    /// Whether some row of the whole base `matches`. It reads no further than the first.
    fn any_row(
        &self,
        mut matches: impl FnMut(&SharePath, &Recorded) -> bool,
    ) -> Result<bool, Refusal> {
        match self.imported.is_empty() {
            true => self.record.any(matches).map_err(|it| unreadable(&self.record, &it)),
            false => Ok(self.imported.iter().any(|(path, row)| matches(path, row))),
        }
    }
}
