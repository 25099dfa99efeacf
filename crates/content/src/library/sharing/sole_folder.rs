//! Gives a base to a share's only folder after a tool has taken its record, as `rsync --delete` or a build does.

use std::path::Path;

use countdown_model::Hash;
use rustix::fs::CWD;

use super::old_bases::{is_an_older_copy, rows_of};
use crate::base::{Edits, Head, Origin, identity};
use crate::library::disk::Status;
use crate::library::layout::ShareDir;
use crate::library::run::Run;

/// A file among the library's records, with the [`identity`] and the disk of the last folder that had all of
/// a version.
const FILE: &str = "sole-folder";

/// What was made again of a folder that has no record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Remade {
    /// Some file is untouched.
    Record,
    /// No file is untouched, but the directory is the same.
    Files,
    /// The directory was deleted, and another has its path. That may be a rebuild, or the next task's.
    Folder,
    /// The directory was only set aside, or is on another disk. So the one at its path is no rebuild.
    Elsewhere,
}

/// The version `root` as a base, if all of it is served from the run's folder. A folder with no untouched file
/// gets that only in a run that `is_whole`, and a new directory only if it does not look like an older copy.
pub(super) fn base(
    run: &Run,
    root: Hash,
    is_whole: bool,
    head: &mut Head,
) -> Option<(Edits, Remade)> {
    let (newest, mut has_untouched) = (run.version(root)?, false);
    for file in newest.files(0, |_, _| true) {
        let (path, _, copy) = file.ok()?;
        let copy = copy.filter(|it| it.spot.site.folder == run.folder)?;
        has_untouched = has_untouched || copy.is_untouched(&path);
    }
    let noted = std::fs::read_to_string(run.share_dir.records().join(FILE)).unwrap_or_default();
    let remade = match noted.split_once(' ') {
        _ if has_untouched => Remade::Record,
        _ if !is_whole => return None,
        Some((known, _)) if known == identity(&run.folder) => Remade::Files,
        _ if is_an_older_copy(&run.folder, &newest) => return None,
        Some((known, disk)) if disk != disk_of(&run.folder) || lies_beside(&run.folder, known) => {
            Remade::Elsewhere
        }
        // Nothing tells one camera card from the next, and those have such coarse times.
        _ if Status::within(CWD, &*run.folder).is_ok_and(|it| it.has_one_time()) => {
            Remade::Elsewhere
        }
        _ => Remade::Folder,
    };
    let rows = rows_of(&newest, None)?;
    (head.is_main, head.origin) = (true, Origin::Recorded);
    Some((rows, remade))
}

/// If this is lost, a folder with no untouched file counts as [`Remade::Folder`].
pub(super) fn note(share_dir: &ShareDir, folder: &Path) {
    let text = format!("{} {}", identity(folder), disk_of(folder));
    std::fs::write(share_dir.records().join(FILE), text).ok();
}

fn disk_of(folder: &Path) -> String {
    rustix::fs::statvfs(folder).map_or(0, |it| it.f_fsid).to_string()
}

fn lies_beside(folder: &Path, known: &str) -> bool {
    let beside = folder.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
    let mut folders = beside.filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    folders.any(|it| identity(&it.path()) == known)
}
