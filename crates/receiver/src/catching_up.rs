//! Brings the folder up to date at a delivery's paths, after a `revert` or another owner's version.
//!
//! What has left the share leaves the folder, if it is as the folder's record has it. Like any replaced file, it
//! stays under a hidden name until a prune. At a path that still differs, the share judges the delivery.

use std::fs::File;
use std::io;
use std::sync::Arc;

use countdown_host::writers::is_open_for_writing;
use countdown_model::delivery::{Action, Spelled};
use countdown_model::{Refusal, SharePath};
use countdown_publishing::Had;

use crate::hidden::replaced_name;
use crate::owner::{Hashes, Lag, Owner, Publisher, require_disks};
use crate::placing;
use crate::planning::Claims;
use crate::renames::rename_if_free;
use crate::rules::Found;
use crate::spot::Spot;
use crate::store::Store;

/// For a change's first look. It takes the folder's turn only if something may have to go. Returns [`Lag::shared`].
pub async fn at(
    store: &Arc<Store>,
    owner: &Arc<dyn Owner>,
    paths: Vec<SharePath>,
) -> Result<Hashes, Refusal> {
    let (share, top) = (&store.area.share, &store.area.top);
    let lag = owner.lag(share, top, paths.clone()).await?;
    if lag.left.is_empty() {
        return Ok(lag.shared);
    }
    let publisher = owner.take_turn(share, top).await?;
    in_turn(store, owner, &*publisher, owner.lag(share, top, paths).await?).await
}

/// The `lag` must have been found in this turn.
pub async fn in_turn(
    store: &Arc<Store>,
    owner: &Arc<dyn Owner>,
    publisher: &dyn Publisher,
    Lag { shared, left }: Lag,
) -> Result<Hashes, Refusal> {
    if !left.is_empty() {
        let (store, owner) = (store.clone(), owner.clone());
        publisher
            .note_left(store.disk().wait_for(move || take_away(&store, &*owner, left)).await?)
            .await?;
    }
    Ok(shared)
}

/// Returns those that the folder no longer has.
fn take_away(
    store: &Store,
    owner: &dyn Owner,
    mut left: Vec<(SharePath, Had)>,
) -> io::Result<Vec<(SharePath, Had)>> {
    require_disks(owner, store, left.iter().map(|it| (it.0.clone(), Action::Delete)))?;
    let unsettled = Claims::of(store.log.notes().unsettled());
    left.retain(|(path, had)| {
        !unsettled.meet(path)
            && take_one_away(store, path, had).unwrap_or_else(|error| {
                tracing::warn!("cannot set `{path}` of `{}` aside: {error}", store.area.share);
                false
            })
    });
    store.sync_folders_above(left.iter().map(|it| Spelled::from(&it.0)))?;
    Ok(left)
}

/// False if the path has any work of the owner's.
fn take_one_away(store: &Store, path: &SharePath, had: &Had) -> io::Result<bool> {
    let find = || Spot::find(&store.layout, &path.into());
    let spot = find()?;
    let Some(seen) = spot.seen() else { return Ok(true) };
    let has_a_writer = |file: &File| is_open_for_writing(file) == Some(true);
    let mut opened = None;
    let is_untouched = match spot.found(|_| !had.is_a_folder(), &mut None)? {
        _ if spot.is_ignore_file(&store.area.top) => false,
        Found::Folder if had.is_a_folder() => {
            return Ok(!spot.is_a_mount_point()?
                && spot.is_an_empty_folder()?
                && placing::remove_folder(&spot)?);
        }
        Found::File(Some(file)) => {
            had.is_file(file.hash, file.executable) && !has_a_writer(opened.insert(spot.open()?))
        }
        Found::Link(_) => had.is_link(&spot.target()?),
        _ => false,
    };
    if !is_untouched || find()?.seen() != spot.seen() {
        return Ok(false);
    }
    let kept = replaced_name(path, seen, store.group, &store.area.share);
    rename_if_free(spot.at(), spot.beside(&kept))?;
    // A save may have begun just before the rename. One that has ended by now has dated the file.
    if opened.as_ref().is_some_and(has_a_writer) || !spot.is_unchanged_as(&kept)? {
        rename_if_free(spot.beside(&kept), spot.at())?;
        return Ok(false);
    }
    Ok(true)
}
