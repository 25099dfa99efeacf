//! Tells the paths and frames that the owner has cut from those that were mistyped: the copy has them.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use countdown_model::{Frames, Refusal, Scope, SharePath};

use super::guard::child_of;
use super::shortfall::Scopes;
use crate::{Folder, Remote};

/// `scope` without the paths and sequences that the folder `copy` has and `version` lacks.
/// `None` if that is all of them, or none.
pub async fn without_cut(
    version: &impl Remote,
    scope: &Scope,
    copy: &Path,
) -> Result<Option<Scope>, Refusal> {
    // What the capability does not cover looks absent too, but no update would name it.
    let scopes = Scopes { asked: scope.clone(), held: version.terms().await?.scope };
    if scopes.require_frames().is_err() {
        return Ok(None);
    }
    let (mut paths, mut frames) = (Vec::new(), Vec::new());
    for path in scope.paths() {
        let is_cut = scopes.held.covers(path)
            && place_of(path, copy).is_some()
            && matches!(version.stat(path).await, Err(Refusal::NoSuchPath(_)));
        paths.extend((!is_cut).then(|| path.clone()));
    }
    for ranges in scope.sequences() {
        if !has_a_frame(copy, &ranges) || !lacks_all(version, &ranges).await {
            frames.extend(ranges.into_iter().cloned());
        }
    }
    let left = paths.len() + frames.len();
    let is_part = (1..scope.paths().len() + scope.frames().len()).contains(&left);
    is_part.then(|| Scope::new(paths, frames)).transpose()
}

async fn lacks_all(version: &impl Remote, ranges: &[&Frames]) -> bool {
    match version.folder(&ranges[0].folder).await {
        Ok(Some(Folder { entries, .. })) => !entries.iter().any(|it| is_frame(&it.name, ranges)),
        listed => matches!(listed, Err(Refusal::NoSuchPath(_))),
    }
}

fn is_frame(name: &str, ranges: &[&Frames]) -> bool {
    ranges.iter().any(|range| range.number_of(name).is_some())
}

fn has_a_frame(copy: &Path, ranges: &[&Frames]) -> bool {
    let folder = place_of(&ranges[0].folder, copy);
    folder.is_some_and(|it| find(&it, |name| is_frame(name, ranges)).is_some())
}

/// Where `copy` has `path`, in whichever Unicode form its owner spells it.
fn place_of(path: &SharePath, copy: &Path) -> Option<PathBuf> {
    path.parts().try_fold(copy.to_owned(), |folder, name| {
        let exact = Some(folder.join(name)).filter(|it| it.symlink_metadata().is_ok());
        exact.or_else(|| find(&folder, |other| other == name))
    })
}

/// Something in `folder` whose name, in the form that a share uses, is `wanted`.
fn find(folder: &Path, wanted: impl Fn(&str) -> bool) -> Option<PathBuf> {
    let is_wanted =
        |name: &OsStr| child_of(&SharePath::root(), name).is_some_and(|it| wanted(it.name()));
    folder.read_dir().ok()?.flatten().find(|it| is_wanted(&it.file_name())).map(|it| it.path())
}
