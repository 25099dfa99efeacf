//! Narrows the `put` of a fetched folder to its user's work, so that it undoes nobody else's.

use std::collections::HashSet;

use countdown_copies::{Fetched, Standing};
use countdown_model::delivery::{Action, Base, Content, Replace, require_writable};
use countdown_model::{Refusal, Scope, SharePath};

use super::plan::Change;

/// What the caller of a `put` has chosen.
pub struct Manner<'a> {
    pub trim: Option<&'a Scope>,
    /// Whether an old file is meant: it is the only one that was named, or the caller has said so.
    pub may_go_back: bool,
}

#[derive(Default)]
pub struct Narrowed {
    pub sent: Vec<Change>,
    /// Those of the sent files that differ from what the copy last had.
    pub edits: Vec<(SharePath, Content)>,
    pub unsent: HashSet<SharePath>,
}

/// Lets a `change` that may replace anything replace only what `copy` last had at its path.
pub fn with_base(mut change: Change, copy: Option<&Fetched>) -> Change {
    if change.replace == Replace::Any
        && change.action != Action::MakeFolder
        && let Some(earlier) =
            copy.and_then(|it| it.earlier(change.path.path(), change.action.content()))
    {
        change.replace = earlier;
        // A file that was deleted and put back may be deleted again.
        change.may_revert |= change.action == Action::Delete;
    }
    change
}

/// Leaves out the files that are as a download wrote them, unless a trim would then delete them.
pub fn narrow(
    changes: Vec<Change>,
    copy: &Fetched,
    scope: &Scope,
    Manner { trim, may_go_back }: Manner,
) -> Result<Narrowed, Refusal> {
    let standing = |change: &Change| match change.action.content() {
        // Whoever states a hash has chosen what to replace.
        Some(content) if !change.replace.names_a_hash() => {
            copy.standing(change.path.path(), content, change.local())
        }
        _ => Standing::Edited,
    };
    let standings = Vec::from_iter(changes.iter().map(standing));
    // With no work in it, a put must not succeed unless the share has its files.
    let has_work = standings.iter().any(|it| matches!(it, Standing::Edited | Standing::Put));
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
            // A file that the user has not touched passes only as a repeat.
            if standing == Standing::Fetched && !may_go_back {
                change.replace = Replace::Was(Base::of(copy.as_meant(path, content)));
            }
        }
        narrowed.sent.push(change);
    }
    Ok(narrowed)
}
