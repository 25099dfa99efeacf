//! Tells which of a record's files are still in the folder, with no sign of having been written again.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use countdown_content::store::{Run, Scan, StoredVersion};
use countdown_model::SharePath;

use super::{Comparison, copies, date_in, state_in};
use crate::base::{Recorded, State};

impl Comparison<'_> {
    pub(super) fn is_a_jobs(&self) -> bool {
        self.head.last.is_some() && !self.head.is_main
    }

    /// The lost files that were renamed within the scan: a changed name has a file with the same bytes and date,
    /// which is no later copy. Equal files count only if all were renamed, as nothing tells which was.
    pub(super) fn old_names(
        &self,
        (run, scan): (&Run, &Scan),
        newest: Option<&StoredVersion>,
    ) -> HashSet<SharePath> {
        let last = self.head.last.and_then(|it| run.version(it));
        let mut lost = HashMap::<_, Vec<_>>::new();
        for (path, sides) in self.paths.iter().filter(|it| it.1.is_lost()) {
            let Some(content) = State::content(sides.base()) else { continue };
            // A file that was fetched since the last run has the newest version's date.
            let mut versions = last.iter().chain(newest);
            let version = versions.find(|it| state_in(it, path) == Some(sides.base()));
            if !self.former.contains_key(path) {
                lost.entry((content, version.and_then(|it| date_in(it, path))))
                    .or_default()
                    .push(path);
            }
        }
        // On a disk that keeps no time of birth, only the inode tells a renamed file from a copy.
        let inodes = LazyCell::new(|| {
            let copies =
                lost.values().flatten().filter_map(|it| last.as_ref()?.copy_of(it).ok()?);
            HashSet::<_>::from_iter(copies.filter_map(|it| Some(it.spot.inode?.file())))
        });
        let (recorded_at, mut new_names) = (self.record.written_at(), HashMap::<_, usize>::new());
        for item in scan.items() {
            let sides = self.paths.get(&item.path).filter(|it| it.folder != it.base());
            let Some(content) = sides.and_then(|it| State::content(it.folder)) else { continue };
            let file = (content, Some(item.status.modified));
            if lost.contains_key(&file)
                && is_no_later_copy(&run.folder, item.on_disk(), recorded_at)
                    .unwrap_or_else(|| inodes.contains(&item.status.inode.file()))
            {
                *new_names.entry(file).or_default() += 1;
            }
        }
        drop(inodes);
        lost.retain(|file, paths| new_names.get(file).is_some_and(|it| *it >= paths.len()));
        lost.into_values().flatten().cloned().collect()
    }

    /// The test for a row. A file that was renamed within the scan passes it.
    pub(super) fn untouched_test(
        &self,
        (run, scan): (&Run, &Scan),
    ) -> impl Fn(&SharePath, &Recorded) -> bool {
        let is_in_place = !self.has_moved(run) && !copies::is_a_copy(run, &self.head);
        let last = self.head.last.filter(|_| is_in_place).and_then(|it| run.version(it));
        let is_new = |path| self.paths.get(path).is_some_and(|it| it.folder != it.base());
        let new = Vec::from_iter(scan.files().filter(|it| is_new(&it.path)));
        let state = |path| State::content(self.paths[path].folder);
        let dated =
            HashSet::<_>::from_iter(new.iter().map(|it| (state(&it.path), it.status.modified.0)));
        let undated = HashSet::<_>::from_iter(dated.iter().map(|it| it.0));
        let recorded_at = self.record.written_at();
        move |path: &SharePath, row: &Recorded| {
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
                        && is_no_later_copy(&run.folder, copy.on_disk(path), recorded_at)
                            .unwrap_or(!self.is_a_jobs()))
            });
            is_as_it_was || date.is_some_and(|date| dated.contains(&(content, date.0)))
        }
    }
}

/// Whether the file's time of birth shows that it was not copied in again with its date: it was there before
/// the record was last written, or got its date by being written. `None` on a disk that keeps no such time.
fn is_no_later_copy(folder: &Path, path: &str, recorded_at: Option<SystemTime>) -> Option<bool> {
    let file = folder.join(path).symlink_metadata().ok()?;
    let (born, date) = (file.created().ok()?, file.modified().ok()?);
    let is_postdated = (file.mtime(), file.mtime_nsec()) > (file.ctime(), file.ctime_nsec());
    Some((born <= date && !is_postdated) || Some(born) < recorded_at)
}
