//! What a record is worth in a copy of its folder.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use countdown_content::store::{Run, StoredVersion};
use countdown_model::{GroupId, Refusal, Scope, SharePath};

use super::{Comparison, identity, unreadable};
use crate::Excludes;
use crate::base::{Doubt, Head, Merge, Origin, Record, Recorded, Sides, State};

/// Whether the record with this `head` was made in another directory, even one that had the same path.
pub(super) fn is_a_copy(run: &Run, head: &Head) -> bool {
    match &head.identity {
        Some(known) => *known != identity(&run.folder),
        None => head.place != run.folder.as_os_str().as_bytes(),
    }
}

/// The paths that the record's own folder has deleted, and that this copy of it has. A copy by `rsync` with
/// no `--delete` keeps such files, which is not the same as putting them back. A file that was written after
/// the folder was moved is not among them.
pub(super) fn left_over(
    run: &Run,
    record: &Record,
    head: &Head,
) -> Result<HashSet<SharePath>, Refusal> {
    let mut found = HashSet::new();
    if is_a_copy(run, head) {
        let place = Path::new(OsStr::from_bytes(&head.place));
        let moved_at = record.copied_at().filter(|_| !place.exists());
        let is_put_back = |path: &SharePath| {
            let date = run.places.status(path).and_then(|it| it.modified());
            moved_at.is_some() && date.ok() >= moved_at
        };
        let searched = record.any(|path, row| {
            if row.had.is_none() && row.noted.is_none() && run.has(path) && !is_put_back(path) {
                found.insert(path.clone());
            }
            false
        });
        searched.map_err(|cause| unreadable(record, &cause))?;
    }
    Ok(found)
}

/// For a folder that was moved off a full or read-only disk: the later record that the home kept for it there.
pub(super) fn rows_left_in_home(
    run: &Run,
    head: &Head,
    group: GroupId,
    only: &Scope,
) -> Vec<(SharePath, Recorded)> {
    let place = Path::new(OsStr::from_bytes(&head.place));
    let has_gone = |known: &&String| {
        ![place, &run.folder].iter().any(|it| it.exists() && identity(it) == **known)
    };
    let spare = head.identity.as_ref().filter(has_gone).map(|it| run.share_dir.records().join(it));
    let Some(spare) = spare.filter(|it| it.exists()) else { return Vec::new() };
    Record::in_folder(place, &run.share_dir.name, group).or(spare).read(only).unwrap_or_default().1
}

impl Comparison<'_> {
    /// See [`super::Proposal::doubtful_if_old`]. A file that `only` names is meant.
    pub(super) fn new_files_of_an_old_copy(
        &self,
        run: &Run,
        merge: &Merge,
        only: &Scope,
        newest: Option<&StoredVersion>,
    ) -> Vec<SharePath> {
        let Some(newest) =
            newest.filter(|_| self.doubt.is_some() && self.head.origin == Origin::Unknown)
        else {
            return Vec::new();
        };
        let mut new = Doubt::NewFiles.among(merge, &self.paths, &Scope::everything());
        new.retain(|path| !only.paths().contains(path));
        let mut shared = newest.files(0, |folder, _| run.has(folder)).flatten();
        let is_a_copy =
            !new.is_empty() && shared.any(|(path, ..)| !only.covers(&path) && run.has(&path));
        if is_a_copy { new } else { Vec::new() }
    }

    /// Whether a new folder lacks most of the share's files, so that `--name` may be a slip. Unless it is
    /// another share's, it may fill an empty share or be told to replace this one.
    pub fn is_a_stranger(&self, run: &Run, excludes: &Excludes) -> bool {
        let files = self.paths.iter().filter(|it| State::content(it.1.newest).is_some());
        let mut files = Vec::from_iter(files.map(|it| it.0));
        let allowed = &self.publishing.allowed;
        let joins_files = !files.is_empty() && !allowed.delete_unseen;
        if self.is_fresh || !(joins_files || self.record.has_other_shares()) {
            return false;
        }
        // Every show of a studio has the same hidden files, and a few others from its template.
        let tells = |path: &&SharePath| {
            !path.parts().any(|it| it.starts_with('.')) && !excludes.hide(path, false)
        };
        if files.iter().any(tells) {
            files.retain(tells);
        }
        // An `unshare` has ended these, and the name may since have been given to another show.
        let would_bring_back = |(path, it): (&SharePath, &Sides)| {
            State::content(it.lapsed()).is_some()
                && it.newest.is_none()
                && tells(&path)
                && run.has(path)
        };
        let is_anothers = self.record.has_other_shares() || self.paths.iter().any(would_bring_back);
        let enough = match allowed.revert {
            true => 1,
            false if is_anothers => files.len().max(1),
            false => files.len().div_ceil(2).max(1),
        };
        files.iter().filter(|it| run.has(it)).take(enough).count() < enough
    }

    /// Only where the folder differs from its own record, as it may be a copy from before those rows.
    pub(super) fn add_superseding_rows(&mut self) {
        for (path, row) in std::mem::take(&mut self.superseding) {
            if let Some(sides) = self.paths.get_mut(&path).filter(|it| it.folder != it.recorded.had)
            {
                sides.recorded = row;
                self.corrected.insert(path, row);
            }
        }
    }
}
