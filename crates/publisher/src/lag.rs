//! Finds where a receiver's folder is behind the newest version.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use countdown_client::Client;
use countdown_content::{Library, Places};
use countdown_model::{Name, Scope, SharePath};
use countdown_publishing::{Had, Sharing};
use countdown_receiver::{Found, Lag};

use crate::context::Context;
use crate::hashes::{found_of, newest_kinds};

/// Looks at `paths`, below them, and on the way to them. It blocks between its awaits.
pub(super) async fn lag_at(
    (context, client, library): (&Context, &Client, &Library),
    (name, folder): (&Name, &Path),
    paths: Vec<SharePath>,
) -> Result<Lag> {
    let Some(scope) = Scope::of_any_size(paths.clone()) else { return Ok(Lag::default()) };
    let share = client.share(name.clone()).await?;
    // After a restore the folder may be ahead.
    if share.ended || share.unconfirmed.is_some() {
        return Ok(Lag::default());
    }
    let place = (name, folder, client.group().roster().group);
    let (ancestors, newest) = (share.ancestors.clone(), share.newest.root);
    let Some(mut had) = Sharing::new(library).had_unless_current(place, ancestors, &scope, newest)
    else {
        return Ok(Lag::default());
    };
    had.retain(|path, it| scope.covers(path) || !it.is_a_folder());
    let all = BTreeSet::from_iter(had.keys().chain(&paths).cloned());
    let Some(kinds) = newest_kinds(context, client, share, &Vec::from_iter(all)).await? else {
        return Ok(Lag::default());
    };

    let mut lag = Lag::default();
    for path in paths {
        let shared = kinds.get(&path);
        if had.get(&path).copied().unwrap_or_default().is_behind(shared) {
            lag.shared.insert(path, shared.cloned().map_or(Found::Nothing, found_of));
        }
    }
    let places = Places::of(folder);
    had.retain(|path, it| it.has_left(kinds.get(path), || places.find(path).is_symlink()));
    // A file also leaves the share by an exclude or an `unshare`, and the folder may then have its only copy.
    let traces = Vec::from_iter(had.iter().filter_map(|(path, it)| it.trace(path)));
    let found = client.replacements(name, &traces).await?;
    let numbers = HashMap::<_, _>::from_iter(found.iter().map(|it| (it.trace, it.number)));
    let was_taken = |(path, it): &(SharePath, Had)| match it.trace(path) {
        Some(trace) => numbers.get(&trace).is_some_and(|number| it.predates(*number)),
        None => true,
    };
    lag.left = had.into_iter().rev().filter(was_taken).collect();
    Ok(lag)
}
