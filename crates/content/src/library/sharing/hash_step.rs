//! Hashes the scanned files that are new or changed, and finished.

use std::collections::BTreeSet;

use countdown_model::{Scope, SharePath};

use super::{ShareOptions, unstamped};
use crate::library::copy::is_gone;
use crate::library::disk::blames_the_path;
use crate::library::finished::Writers;
use crate::library::hashing::{Cause, Job};
use crate::library::run::Run;
use crate::library::same_bytes::SameBytes;
use crate::library::scan::Scan;
use crate::library::stored_version::StoredVersion;
use crate::library::{LibraryError, Origin, Progress, Unshareable, Withhold};

/// Gives each file of `scan` its copy, or notes why it has none. Returns the bytes that took, and
/// the files that a watch will come back for.
pub(super) fn hash(
    run: &Run,
    scan: &mut Scan,
    earlier: &[&StoredVersion],
    options: &ShareOptions,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<(u64, BTreeSet<SharePath>), LibraryError> {
    let items = scan.folders.iter_mut().flat_map(|folder| &mut folder.items);
    let mut files: Vec<_> = items.filter(|it| it.is_file()).collect();
    for earlier in earlier {
        run.recognise(&mut files, earlier);
        files.retain(|item| item.copy.is_none());
    }
    unstamped::forget_changed(&run.tree, scan, options.only.as_ref(), options.watched.as_ref());
    let mut unfinished = keep_as_published(scan, options);
    let items = scan.folders.iter_mut().flat_map(|folder| &mut folder.items);
    let jobs: Vec<_> = items
        .filter(|item| item.is_file() && item.copy.is_none() && !unfinished.contains(&item.path))
        .map(|item| Job { site: &run.site, tree: Some(&run.tree), item })
        .collect();
    let count = jobs.len();
    let writers = Writers::new(options.watched.as_ref(), options.settle);
    let only = options.only.clone().unwrap_or_else(Scope::everything);
    let same = SameBytes::new(earlier, only, &run.tree, jobs.iter().map(|job| job.item.status));
    let hasher = run.hasher(Origin::Owner, progress)?.heeding(writers, same);
    let (bytes, failures) = hasher.run(jobs, blames_the_path)?;
    let has_hashed_any = failures.len() < count;
    for failure in failures {
        if options.watched.is_some() && !matches!(failure.cause, Cause::Unreadable(_)) {
            unfinished.insert(failure.path);
            continue;
        }
        let has_gone = failure.place.symlink_metadata().is_err_and(|error| is_gone(&error));
        scan.unshareable.extend(match failure.cause {
            _ if has_gone => None,
            Cause::Unfinished => Some(Unshareable::new(failure.place, "it is still being written")),
            Cause::Unreadable(error) => Some(Unshareable::unreadable(failure.place, &error)),
            Cause::Changed => {
                Some(Unshareable::new(failure.place, "it changed while it was being hashed"))
            }
        });
    }
    // A run that is refused is stored only to spare the next its hashing.
    if !has_hashed_any {
        require_shareable(scan, options)?;
    }
    Ok((bytes, unfinished))
}

/// Unconfirmed deliveries count as unfinished, and for a watch so do files whose changes are withheld.
/// Returns those.
fn keep_as_published(scan: &mut Scan, options: &ShareOptions) -> BTreeSet<SharePath> {
    let mut kept = BTreeSet::new();
    let excludes = options.excludes.as_ref().filter(|_| options.watched.is_some());
    let stays = |path: &SharePath| {
        options.unconfirmed.contains(path)
            || excludes.is_some_and(|it| it.withheld_as(path.as_str()) == Some(Withhold::Changes))
    };
    for item in scan.folders.iter_mut().flat_map(|folder| &mut folder.items) {
        if item.is_file() && stays(&item.path) {
            item.copy = None;
            kept.insert(item.path.clone());
        }
    }
    kept
}

pub(super) fn require_shareable(
    scan: &mut Scan,
    options: &ShareOptions,
) -> Result<(), LibraryError> {
    scan.unshareable.sort();
    if scan.unshareable.is_empty() || options.skip_unshareable {
        return Ok(());
    }
    Err(LibraryError::Unshareable(std::mem::take(&mut scan.unshareable)))
}
