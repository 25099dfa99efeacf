//! Hashes the scanned files that are new or changed, and finished.

use std::collections::BTreeSet;

use countdown_content::store::{
    Cause, Job, Origin, Run, SameBytes, Scan, StoredVersion, Writers, blames_the_path, is_gone,
};
use countdown_content::{LibraryError, Progress, Unshareable};
use countdown_model::{Scope, SharePath};

use super::{ShareOptions, unstamped};
use crate::Withhold;

/// What [`hash`] did.
pub(super) struct Hashing {
    /// The files that had to be read, and their bytes.
    pub read: Vec<SharePath>,
    pub bytes: u64,
    /// The files that a watch will come back for.
    pub unfinished: BTreeSet<SharePath>,
    /// See [`keep_sound_hashes`].
    pub damaged: Vec<SharePath>,
}

/// Gives each file of `scan` its copy, or notes why it has none.
pub(super) fn hash(
    run: &Run,
    scan: &mut Scan,
    earlier: &[&StoredVersion],
    options: &ShareOptions,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Hashing, LibraryError> {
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
    let read = Vec::from_iter(jobs.iter().map(|job| job.item.path.clone()));
    let writers = Writers::new(options.watched.as_ref(), options.settle);
    let only = options.only.clone().unwrap_or_else(Scope::everything);
    let same = SameBytes::new(
        earlier,
        only,
        (&run.tree, &run.places),
        jobs.iter().map(|job| job.item.status),
    );
    let hasher = run.hasher(Origin::Owner, progress)?.heeding(writers, same);
    let (bytes, failures) = hasher.run(jobs, blames_the_path)?;
    let has_hashed_any = failures.len() < read.len();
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
    if options.watched.is_some() && !options.skip_unshareable {
        let unreadable = scan.unshareable.iter().filter(|it| it.is_unreadable);
        unfinished.extend(unreadable.filter_map(|it| it.path_in(&run.folder)));
    }
    // A run that is refused is stored only to spare the next its hashing.
    if !has_hashed_any {
        require_shareable(scan, options)?;
    }
    Ok(Hashing { read, bytes, unfinished, damaged: keep_sound_hashes(run, scan, earlier) })
}

/// A file that has other bytes under the same stamp has rotted, which is no edit. It gets back the hash that
/// it had, so the share keeps the sound file. Returns those files.
fn keep_sound_hashes(run: &Run, scan: &mut Scan, earlier: &[&StoredVersion]) -> Vec<SharePath> {
    let mut damaged = Vec::new();
    // Only a suspect is hashed again in spite of its stamp.
    let items = scan.folders.iter_mut().filter(|_| !run.suspects.is_empty());
    for item in items.flat_map(|folder| &mut folder.items) {
        let Some(now) = &item.copy else { continue };
        let mut copies = earlier.iter().filter_map(|it| it.copy_of(&item.path).ok()?);
        if let Some(mut sound) = copies.find(|it| it.spot.stamp == now.spot.stamp)
            && sound.entry.hash != now.entry.hash
            && unstamped::stamps_every_write(&run.tree, item)
        {
            (sound.entry.attributes, sound.spot.site) =
                (now.entry.attributes, now.spot.site.clone());
            item.copy = Some(sound.into());
            damaged.push(item.path.clone());
        }
    }
    damaged
}

/// For a watch, files whose changes are withheld count as unfinished. Returns those.
fn keep_as_published(scan: &mut Scan, options: &ShareOptions) -> BTreeSet<SharePath> {
    let mut kept = BTreeSet::new();
    let excludes = options.excludes.as_ref().filter(|_| options.watched.is_some());
    let stays = |path: &SharePath| {
        excludes.is_some_and(|it| it.withheld_as(path.as_str()) == Some(Withhold::Changes))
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
    let can_wait = |it: &Unshareable| it.is_unreadable && options.watched.is_some();
    if options.skip_unshareable || scan.unshareable.iter().all(can_wait) {
        return Ok(());
    }
    Err(LibraryError::Unshareable(std::mem::take(&mut scan.unshareable)))
}
