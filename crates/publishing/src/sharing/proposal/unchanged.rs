//! Keeps a folder from publishing what it has not changed: an outdated time, or a whole version.

use countdown_content::store::{Item, Run, Scan, StoredVersion};
use rayon::prelude::*;

use super::Comparison;

impl Comparison<'_> {
    /// A file that the folder has not touched keeps the time that the `newest` version has for it. The record
    /// has no times, so for a file that was never shared from here the later time wins.
    pub fn keep_shared_dates(&self, run: &Run, scan: &mut Scan, newest: Option<&StoredVersion>) {
        let Some(newest) = newest.filter(|_| !self.is_fresh && !self.publishing.allowed.revert)
        else {
            return;
        };
        let last = self.head.last.and_then(|root| run.version(root));
        scan.folders.par_iter_mut().flat_map(|it| &mut it.items).for_each(|item| {
            let Some(own) = item.copy.as_ref().map(|it| it.entry) else { return };
            let Ok(Some(shared)) = newest.entry_of(&item.path) else { return };
            let date = shared.attributes.modified;
            if shared.hash != own.hash || date.is_none() || date == own.attributes.modified {
                return;
            }
            let is_outdated = last.as_ref().and_then(|it| is_as_in(it, run, item));
            if is_outdated.unwrap_or(!self.is_in_step && own.attributes.modified < date) {
                item.copy.iter_mut().for_each(|it| it.entry.attributes.modified = date);
            }
        });
    }
}

/// Whether `version` already serves every file of `scan` from the run's folder.
pub(super) fn serves_all(version: &StoredVersion, run: &Run, scan: &Scan) -> bool {
    run.suspects.is_empty() && scan.files().all(|it| is_as_in(version, run, it) == Some(true))
}

/// Whether the file is untouched since `version` was made. `None` if that has no copy of it in this folder.
fn is_as_in(version: &StoredVersion, run: &Run, file: &Item) -> Option<bool> {
    let copy = version.copy_of(&file.path).ok()?.filter(|it| it.spot.site.folder == run.folder)?;
    Some(copy.spot.stamp == file.status.stamp && run.trusts(&file.path, &copy))
}
