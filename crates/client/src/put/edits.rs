//! Narrows the `put` of a fetched folder to its user's work, so that it undoes nobody else's.

use std::collections::HashSet;

use countdown_copies::{Fetched, Standing};
use countdown_model::delivery::{Content, Replace, require_writable};
use countdown_model::{Refusal, Scope, SharePath};

use super::plan::Change;

#[derive(Default)]
pub struct Narrowed {
    pub sent: Vec<Change>,
    /// Those of the sent files that differ from what the copy last had.
    pub edits: Vec<(SharePath, Content)>,
    pub unsent: HashSet<SharePath>,
}

/// Leaves out the files that are as a download wrote them, unless `trim` would then delete them.
pub fn narrow(
    changes: Vec<Change>,
    copy: &Fetched,
    scope: &Scope,
    (trim, may_revert): (Option<&Scope>, bool),
) -> Result<Narrowed, Refusal> {
    let standing = |change: &Change| match change.action.content() {
        // Whoever states a hash has chosen what to replace.
        Some(content) if !change.replace.names_a_hash() => {
            copy.standing(change.path.path(), content, change.local())
        }
        _ => Standing::Edited,
    };
    let standings = Vec::from_iter(changes.iter().map(standing));
    // With no work in it, a put is meant to go back. It must not succeed unless the share has its files.
    let has_work = standings.iter().any(|it| matches!(it, Standing::Edited | Standing::Put));
    // A folder with no fetched file in the writer's paths, such as a job's, is no copy of anything there.
    let has_bases = !may_revert && copy.has_any_of(scope, changes.iter().map(|it| it.path.path()));
    let mut narrowed = Narrowed::default();
    for (mut change, standing) in changes.into_iter().zip(standings) {
        let (path, writable) = (change.path.path(), require_writable(&change.path, scope));
        let is_trimmed = trim.is_some_and(|frames| frames.covers(path));
        if (standing == Standing::Fetched && has_work && !is_trimmed)
            || (standing != Standing::Edited && writable.is_err())
        {
            narrowed.unsent.insert(path.clone());
            continue;
        }
        writable?;
        if let Some(content) = change.action.content() {
            if standing == Standing::Edited {
                narrowed.edits.push((path.clone(), content));
            }
            change.may_revert = copy.undoes_only_itself(path, content);
            if change.replace == Replace::Any && has_bases {
                change.replace = copy.earlier(path, content).unwrap_or(Replace::Any);
            }
        }
        narrowed.sent.push(change);
    }
    Ok(narrowed)
}
