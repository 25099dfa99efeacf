//! One handle over several capabilities that follow the same share.
//!
//! A *joint* handle has a fixed handle of each *part* in its own version. All that concerns a path within
//! a part's scope is that part's: its unit, its route and its caches. The joint handle itself keeps only the
//! merged listings of the folders above.

use std::sync::Arc;

use countdown_content::Entry;
use countdown_model::{Refusal, Scope, SharePath};
use tokio::task::JoinSet;

use crate::Listed;

/// What all the handles of one joint capability have in common.
pub(crate) struct Joint<Part> {
    /// Moving handles. The first that covers a path pays for it.
    pub parts: Vec<(Scope, Part)>,
    pub scope: Scope,
    _watchers: JoinSet<()>,
}

impl<Part> Joint<Part> {
    /// The `_watchers` run for as long as it lives.
    pub fn new(parts: Vec<(Scope, Part)>, _watchers: JoinSet<()>) -> Result<Self, Refusal> {
        let paths = parts.iter().flat_map(|it| it.0.paths()).cloned().collect();
        let frames = parts.iter().flat_map(|it| it.0.frames()).cloned().collect();
        Ok(Self { scope: Scope::new(paths, frames)?, parts, _watchers })
    }
}

/// The part that pays for `path`. One that has all of it comes first.
pub(crate) fn covering<'a, Part>(
    parts: impl Iterator<Item = (&'a Scope, Part)>,
    path: &SharePath,
) -> Option<Part> {
    parts.filter(|it| it.0.covers(path)).min_by_key(|it| !it.0.covers_all(path)).map(|it| it.1)
}

/// One listing from those of the parts, with the first one's spelling. `None` if any was too long.
pub(crate) fn merge_all<Spelling>(
    listings: Vec<Result<Option<(Listed, Spelling)>, Refusal>>,
    path: &SharePath,
) -> Result<Option<(Listed, Spelling)>, Refusal> {
    let mut merged = None;
    for listing in listings {
        merged = match (merged, listing) {
            (merged, Err(Refusal::NoSuchPath(_))) => merged,
            (_, Err(refusal)) => return Err(refusal),
            (_, Ok(None)) => return Ok(None),
            (None, Ok(first)) => first,
            (Some((one, spelled)), Ok(Some((other, _)))) => Some((merge(one, other), spelled)),
        };
    }
    merged.map(Some).ok_or_else(|| Refusal::NoSuchPath(path.clone()))
}

fn merge(mut one: Listed, other: Listed) -> Listed {
    if let (
        Listed::Folder { entries, pages, .. },
        Listed::Folder { entries: more, pages: its, .. },
    ) = (&mut one, other)
    {
        let mut all: Vec<Entry> = [&entries[..], &more[..]].concat();
        all.sort_by(|one, other| one.name.cmp(&other.name));
        all.dedup_by(|one, other| one.name == other.name);
        (*entries, *pages) = (Arc::from(all), *pages + its);
    }
    one
}
