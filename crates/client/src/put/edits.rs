//! Narrows the `put` of a fetched folder to what its user has changed, so that it undoes nobody's work.

use std::collections::HashSet;

use countdown_model::delivery::{Replace, require_writable};
use countdown_model::{Refusal, Scope, SharePath};

use super::plan::Change;
use super::task::Put;
use crate::download::Fetched;

/// Gives the changes to send, and the files that are left out since they are as they were fetched.
pub fn narrow(
    changes: Vec<Change>,
    copy: &Fetched,
    scope: &Scope,
    options: &Put,
) -> Result<(Vec<Change>, HashSet<SharePath>), Refusal> {
    let is_unchanged = |change: &Change| {
        change.action.content().is_some_and(|it| copy.has_file(change.path.path(), it))
    };
    // Whoever states a hash has chosen what to replace.
    let (unchanged, mut sent): (Vec<_>, Vec<_>) =
        changes.into_iter().partition(|it| is_unchanged(it) && !it.replace.names_a_hash());
    for change in &mut sent {
        require_writable(&change.path, scope)?;
        if change.replace == Replace::Any
            && let Some(edited) = change.action.content()
        {
            change.replace = copy.earlier(change.path.path(), edited).unwrap_or(Replace::Any);
        }
    }
    // A put with no edit is a repeat, or is meant to go back. It succeeds only if the share has its
    // files. So does one that trims their sequence, which would otherwise delete them.
    let (has_edits, mut unsent) = (!sent.is_empty(), HashSet::new());
    for mut change in unchanged {
        let is_trimmed = options.deletes_left.is_some_and(|picks| picks(change.path.path()));
        if (is_trimmed || !has_edits) && require_writable(&change.path, scope).is_ok() {
            let hash = change.action.content().expect("it is a file").hash;
            change.replace = Replace::If(hash);
            sent.push(change);
        } else {
            unsent.insert(change.path.path().clone());
        }
    }
    Ok((sent, unsent))
}
