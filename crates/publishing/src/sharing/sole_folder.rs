//! Gives a base to a share's only folder after a tool has taken its record, as `rsync --delete` or a build does.

use std::path::Path;

use countdown_content::store::{Run, ShareDir};
use countdown_model::Hash;

use super::old_bases::rows_of;
use crate::base::{Edits, Head, Origin, identity_by_birth};

/// A file among the library's records, with the identity of the last folder that had all of a version.
const FILE: &str = "sole-folder";

/// The version `root` as a base, if all of it is served from the run's folder. A folder with no untouched file
/// gets that only if it is the very same directory, in a run that `is_whole`. Nothing tells whether another
/// directory at its path is a rebuild, a backup or the next camera card.
pub(super) fn base(run: &Run, root: Hash, is_whole: bool, head: &mut Head) -> Option<Edits> {
    let (newest, mut has_untouched) = (run.version(root)?, false);
    for file in newest.files(0, |_, _| true) {
        let (path, _, copy) = file.ok()?;
        let copy = copy.filter(|it| it.spot.site.folder == run.folder)?;
        has_untouched = has_untouched || copy.is_untouched(&path);
    }
    let noted = std::fs::read_to_string(run.share_dir.records().join(FILE));
    let is_the_same = noted.is_ok_and(|it| Some(it) == identity_by_birth(&run.folder));
    let rows = rows_of((has_untouched || (is_whole && is_the_same)).then_some(&newest)?, None)?;
    (head.is_main, head.origin) = (true, Origin::Recorded);
    Some(rows)
}

/// If this is lost, a folder with no record and no untouched file counts as new.
pub(super) fn note(share_dir: &ShareDir, folder: &Path) {
    let text = identity_by_birth(folder).unwrap_or_default();
    std::fs::write(share_dir.records().join(FILE), text).ok();
}
