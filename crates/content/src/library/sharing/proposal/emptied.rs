//! Gathers the facts that decide which of the files that a folder has lost stay in the share.

use countdown_model::{Refusal, Scope, SharePath};

use super::{Comparison, unreadable};
use crate::base::{self, Deletions, Fate, Losses, Recorded, Sides, Standing, State, Tally};
use crate::library::run::Run;
use crate::library::scan::Scan;
use crate::library::stored_version::StoredVersion;

impl Comparison<'_> {
    pub fn review_losses(
        &mut self,
        (run, scan): (&Run, &Scan),
        only: &Scope,
        newest: Option<&StoredVersion>,
    ) -> Result<(), Refusal> {
        let (publishing, is_a_jobs) = (self.publishing, self.is_a_jobs());
        if is_a_jobs && !publishing.deletions.are_trusted() {
            self.spare_lapsed_files((run, scan))?;
        }
        let is_held = |path: &SharePath| {
            let copy = || newest.and_then(|it| it.copy_of(path).ok()?);
            !publishing.held_nowhere.contains(path)
                && (publishing.held_elsewhere.iter().any(|it| it.covers(path))
                    || copy().is_none_or(|it| !it.is_gone(path)))
        };
        for (item, fate) in self.sparing_fates((run, scan), only)? {
            // The file or link that has taken a folder's name wins over a doubt, or if it is named.
            let may_revert = publishing.allowed.revert && publishing.deletions != Deletions::Kept;
            let may_replace = |path: &SharePath| {
                fate == Fate::InDoubt || (may_revert && item.paths().contains(path))
            };
            let is_replaced = |it: &Sides| {
                it.base() == Some(State::Folder) && State::content(it.folder).is_some()
            };
            let replaced = self.paths.iter().filter(|it| is_replaced(it.1) && may_replace(it.0));
            let replaced = Vec::from_iter(replaced.map(|it| it.0.clone()));
            // A file that no other device holds is not spared, as nobody could read it.
            let spared = base::spare(&mut self.paths, |path, sides| {
                item.covers(path)
                    && !replaced.iter().any(|it| path.is_within(it))
                    && (sides.base() != sides.newest || is_held(path))
            });
            // Where the share has another folder's file by now, the lost one is not served anyway.
            let served =
                spared.into_iter().filter(|it| self.paths[it].base() == self.paths[it].newest);
            self.in_doubt.extend(served.filter(|_| fate == Fate::InDoubt));
        }
        self.note_reset((run, scan), only)?;
        self.add_earlier_doubts();
        if let Deletions::OnlyDue(due) = &publishing.deletions
            && self.paths.values().any(Sides::is_lost)
        {
            if is_a_jobs {
                self.undecided = base::put_off(&mut self.paths, |path| !is_held(path));
            }
            self.put_off = base::put_off(&mut self.paths, |path| due.contains(path));
        }
        self.head.is_main |= only.covers(&SharePath::root());
        Ok(())
    }

    /// The items of `only` whose lost files are not to be deleted.
    fn sparing_fates(
        &self,
        (run, scan): (&Run, &Scan),
        only: &Scope,
    ) -> Result<Vec<(Scope, Fate)>, Refusal> {
        let (deletions, is_whole) = (&self.publishing.deletions, only.covers(&SharePath::root()));
        // A job may begin by fetching its shot.
        let is_a_jobs = self.is_a_jobs() || !(self.head.is_main || is_whole);
        if (deletions.are_trusted() && !is_a_jobs) || !self.paths.values().any(Sides::is_lost) {
            return Ok(Vec::new());
        }
        let is_untouched = self.untouched_test((run, scan));
        let tally_of = |scope: &Scope| {
            Tally::of(&self.paths, scope, |path| is_untouched(path, &self.paths[path].recorded))
        };
        let all = tally_of(only);
        let mut excess = all.excess_of_lost(is_a_jobs);
        if excess > 0 && !is_whole {
            self.any_row(|path, row| {
                let is_a_file = State::content(row.had).is_some() && !row.is_former();
                excess -= usize::from(is_a_file && !only.covers(path) && run.has(path));
                excess == 0
            })?;
        }
        let losses = Losses {
            is_a_jobs,
            is_whole,
            was_reset: self.has_lost_record
                || self
                    .paths
                    .values()
                    .any(|it| it.is_lost() && Some(it.recorded.seen_in) <= self.head.reset_at),
            has_untouched_file: self.any_row(&is_untouched)?,
            has_lost_most: excess > 0,
        };
        // A job's watch deletes no such file anyway, and the next task's first frame may end the doubt.
        let can_wait = self.is_a_jobs() && matches!(deletions, Deletions::OnlyDue(_));
        let fates = only.apart().filter_map(|item| {
            let tally = if item == *only { all } else { tally_of(&item) };
            match losses.fate(tally, deletions) {
                Fate::Deleted => None,
                Fate::InDoubt if can_wait && !tally.has_addition => None,
                fate => Some((item, fate)),
            }
        });
        Ok(fates.collect())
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

    /// Shows the rule the paths that an earlier run has left in doubt, and that the share still has.
    fn add_earlier_doubts(&mut self) {
        let deletions = &self.publishing.deletions;
        let mut open = self.former.clone();
        open.retain(|path, row| {
            let is_open = |it: &Sides| it.newest == row.had && it.folder.is_none() && !it.is_unread;
            row.standing == Standing::InDoubt && self.paths.get(path).is_some_and(is_open)
        });
        if open.is_empty() || *deletions == Deletions::Published {
            return;
        }
        for (path, row) in &open {
            let recorded = Recorded { standing: Standing::Sure, ..*row };
            self.paths.entry(path.clone()).and_modify(|it| it.recorded = recorded);
        }
        if *deletions != Deletions::Confirmed {
            let spared = base::spare(&mut self.paths, |path, _| {
                open.contains_key(path) && !self.publishing.held_nowhere.contains(path)
            });
            self.in_doubt.extend(spared.into_iter().filter(|_| *deletions != Deletions::Kept));
        }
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
