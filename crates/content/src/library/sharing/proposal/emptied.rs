//! Decides which of the files that a folder has lost stay in the share, because the folder was emptied.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use countdown_model::{Refusal, Scope, SharePath};

use super::{Comparison, Remade, copies, date_in, unreadable};
use crate::base::{self, Deletions, Recorded, Sides, State};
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
        let is_whole = only.covers(&SharePath::root());
        let is_a_jobs = self.is_a_jobs();
        self.head.is_main |= is_whole;
        if is_a_jobs && self.publishing.deletions != Deletions::Published {
            self.spare_lapsed_files((run, scan))?;
        }
        if !self.paths.values().any(Sides::is_lost) {
            return Ok(());
        }
        let is_emptied = match self.remade {
            _ if self.publishing.deletions == Deletions::Published => false,
            Some(Remade::Record) => newest.is_some_and(|it| self.has_gone_back(scan, it)),
            Some(Remade::Files | Remade::Folder | Remade::Elsewhere) => true,
            None => !self.has_untouched_file((run, scan), is_a_jobs)?,
        };
        self.may_be_a_rebuild = is_whole && !is_a_jobs;
        let is_held = |path: &SharePath| {
            let copy = || newest.and_then(|it| it.copy_of(path).ok()?);
            self.publishing.held_elsewhere.iter().any(|it| it.covers(path))
                || copy().is_none_or(|it| !it.is_gone(path))
        };
        if is_emptied {
            base::spare(&mut self.paths, only, is_held);
        }
        for item in only.apart().filter(|_| !self.head.is_main) {
            if base::is_next_task(&self.paths, &item) {
                base::spare(&mut self.paths, &item, is_held);
            }
        }
        if let Deletions::OnlyDue(due) = &self.publishing.deletions {
            if is_a_jobs {
                self.undecided = base::put_off(&mut self.paths, |path| !is_held(path));
            }
            self.put_off = base::put_off(&mut self.paths, |path| due.contains(path));
        }
        Ok(())
    }

    /// Whether a directory that has lost a name is dated earlier than in the `newest` version. Deleting a name
    /// dates its directory later, so this one was put back from a backup.
    fn has_gone_back(&self, scan: &Scan, newest: &StoredVersion) -> bool {
        let lost = self.paths.iter().filter(|(_, sides)| sides.is_lost());
        let losers = HashSet::<_>::from_iter(lost.filter_map(|(path, _)| path.parent()));
        let mut folders = scan.folders.iter().filter(|it| losers.contains(&it.path));
        folders.any(|it| Some(it.modified) < date_in(newest, &it.path))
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
            && !self.has_untouched_file((run, scan), true)?
        {
            self.paths.values_mut().for_each(|it| it.is_cleared |= has_gone(it));
        }
        Ok(())
    }

    /// Whether a folder that had all of the newest version can count as emptied.
    pub fn may_keep_losses(&self) -> bool {
        let may_be_emptied = self.is_a_jobs() || self.publishing.deletions != Deletions::Published;
        may_be_emptied && !self.publishing.held_elsewhere.is_empty()
    }

    fn is_a_jobs(&self) -> bool {
        self.head.last.is_some() && !self.head.is_main
    }

    /// Whether some recorded file is still there, under any name, with no sign of having been written again.
    /// In a folder that is in use, one of the first files ends the search.
    fn has_untouched_file(
        &self,
        (run, scan): (&Run, &Scan),
        is_a_jobs: bool,
    ) -> Result<bool, Refusal> {
        let is_in_place = !self.has_moved(run) && !copies::is_a_copy(run, &self.head);
        let last = self.head.last.filter(|_| is_in_place).and_then(|it| run.version(it));
        let is_new = |path| self.paths.get(path).is_some_and(|it| it.folder != it.base());
        let new = Vec::from_iter(scan.files().filter(|it| is_new(&it.path)));
        let state = |path| State::content(self.paths[path].folder);
        let dated =
            HashSet::<_>::from_iter(new.iter().map(|it| (state(&it.path), it.status.modified.0)));
        let undated = HashSet::<_>::from_iter(dated.iter().map(|it| it.0));
        let recorded_at = self.record.written_at();
        let is_untouched = |path: &SharePath, row: &Recorded| {
            let (content, sides) = (State::content(row.had), self.paths.get(path));
            if content.is_none() || row.is_former() || sides.is_some_and(|it| it.is_excluded) {
                return false;
            }
            let copy = last.as_ref().and_then(|it| it.copy_of(path).ok()?);
            let Some(copy) = copy.filter(|it| it.spot.site.folder == run.folder) else {
                // It was fetched, or came with a move, so only its bytes are known.
                return sides.map_or_else(|| run.has(path), |it| it.folder == row.had)
                    || undated.contains(&content);
            };
            let date = copy.entry.attributes.modified;
            // Stamps change with every `chown`, or backup by hard links. But the date is not enough,
            // as each task may copy its scene file in with the same one.
            let is_as_it_was = copy.status(path).is_ok_and(|it| {
                it.is_stamped(copy.spot.stamp)
                    || (Some(it.modified) == date
                        && is_no_later_copy(&run.folder, path, recorded_at).unwrap_or(!is_a_jobs))
            });
            is_as_it_was || date.is_some_and(|date| dated.contains(&(content, date.0)))
        };
        match self.imported.is_empty() {
            true => self.record.any(is_untouched).map_err(|it| unreadable(&self.record, &it)),
            false => Ok(self.imported.iter().any(|(path, row)| is_untouched(path, row))),
        }
    }
}

/// Whether the file's time of birth shows that it was not copied in again with its date: it was there before
/// the record was last written, or got its date by being written. `None` on a disk that keeps no such time.
fn is_no_later_copy(
    folder: &Path,
    path: &SharePath,
    recorded_at: Option<SystemTime>,
) -> Option<bool> {
    let file = folder.join(path.as_str()).symlink_metadata().ok()?;
    let (born, date) = (file.created().ok()?, file.modified().ok()?);
    let is_postdated = (file.mtime(), file.mtime_nsec()) > (file.ctime(), file.ctime_nsec());
    Some((born <= date && !is_postdated) || Some(born) < recorded_at)
}
