//! Finds the missing files that a backup may have taken away, and not the user.
//!
//! A backup lacks what later downloads have brought, and leaves its folder as it was before those. It also dates
//! that folder back or writes all its files again, and deleting a file does neither. These signs only raise a
//! question.

use std::collections::{HashMap, HashSet};
use std::iter::successors;
use std::os::unix::fs::MetadataExt;

use countdown_model::SharePath;

use super::fetched::Fetched;
use super::index::{Moment, State};

/// The fetched or submitted files below one folder that are still there, and unchanged.
#[derive(Default)]
struct Remains {
    files: usize,
    /// When the last of them came. See [`Row::since`](super::index::Row::since).
    latest: Option<Moment>,
    /// How many are no longer the files that a download wrote, and when the first of those came to its place.
    rewritten: usize,
    first_rewritten: Option<Moment>,
}

impl Fetched {
    /// Those of the `deleted` files. The `differing` paths are all that are changed or missing. The `equal` ones
    /// have [their bytes, in another file](super::Standing::Equal).
    pub fn lost_to_a_backup<'a>(
        &self,
        deleted: impl Iterator<Item = &'a SharePath>,
        differing: &HashSet<&SharePath>,
        equal: &HashSet<SharePath>,
    ) -> Vec<&'a SharePath> {
        let status = |path: &SharePath| self.places.status(path).ok();
        let suspect = |path: &'a SharePath| {
            let since = self.indexed().get(path)?.since?;
            let mut above = successors(path.parent(), SharePath::parent);
            let folder = above.find_map(|it| Some((status(&it).filter(|it| it.is_dir())?, it)))?;
            Some((path, since, folder))
        };
        let mut suspects = Vec::from_iter(deleted.filter_map(suspect));
        if suspects.is_empty() {
            return Vec::new();
        }
        let folders = suspects.iter().map(|(.., (_, folder))| folder.as_str().to_owned());
        let mut remains = HashMap::<_, _>::from_iter(folders.map(|it| (it, Remains::default())));
        let files = self.indexed().iter().filter(|it| matches!(it.1.state, State::File(_)));
        for (path, row) in files.filter(|it| !differing.contains(it.0)) {
            for folder in path.lineage() {
                let Some(remains) = remains.get_mut(folder).filter(|_| self.had_a_file_at(path))
                else {
                    continue;
                };
                remains.files += 1;
                remains.latest = remains.latest.max(row.since);
                if let Some(status) = equal.get(path).and_then(status) {
                    let placed = Moment::new(status.ctime(), status.ctime_nsec());
                    remains.rewritten += 1;
                    remains.first_rewritten =
                        Some(placed.min(remains.first_rewritten.unwrap_or(placed)));
                }
            }
        }
        suspects.retain(|(_, since, (status, folder))| {
            let Remains { files, latest, rewritten, first_rewritten } = &remains[folder.as_str()];
            let dated = Moment::new(status.mtime(), status.mtime_nsec());
            // The second time is by the disk's own clock, which may be behind this machine's.
            let is_dated_back = self.keeps_modes
                && dated < *since
                && dated < Moment::new(status.ctime(), status.ctime_nsec())
                && (*files > 0 || self.is_same_folder(folder, &self.places.find(folder)));
            let is_rewritten = rewritten == files && *first_rewritten > Some(*since);
            *latest < Some(*since) && (is_dated_back || is_rewritten)
        });
        suspects.into_iter().map(|it| it.0).collect()
    }
}
