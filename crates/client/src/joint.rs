//! One handle over several capabilities that follow the same share.
//!
//! A *joint* handle has a fixed handle of each *part* in its own version. All that concerns a path within
//! a part's scope is that part's: its unit, its route and its caches. The joint handle itself keeps only the
//! merged listings of the folders above.

use std::sync::Arc;

use countdown_content::Entry;
use countdown_model::{Refusal, Scope, SharePath};
use futures::future::{BoxFuture, join_all};
use tokio::task::JoinSet;

use crate::listing::Spelled;
use crate::status::LeafStatus;
use crate::{Capability, Listed};

/// What all the handles of one joint capability have in common.
pub(crate) struct Joint {
    /// Moving handles. The first that covers a path pays for it.
    pub parts: Vec<(Scope, Capability)>,
    pub scope: Scope,
    _watchers: JoinSet<()>,
}

impl Joint {
    /// `status` ends with any of the parts, since a cache cannot tell whose bytes it has.
    pub fn new(parts: Vec<(Scope, Capability)>, status: &LeafStatus) -> Result<Self, Refusal> {
        let paths = parts.iter().flat_map(|it| it.0.paths()).cloned().collect();
        let frames = parts.iter().flat_map(|it| it.0.frames()).cloned().collect();
        let mut _watchers = JoinSet::new();
        for (_, part) in &parts {
            let (part, whole) = (part.clone(), status.clone());
            _watchers.spawn(async move {
                let announced = async { part.feed()?.versions.after(u64::MAX).await.err() };
                tokio::select! {
                    () = part.leaf_status().revoked() => {}
                    Some(_) = announced => {}
                }
                whole.learn_ended();
            });
        }
        Ok(Self { scope: Scope::new(paths, frames)?, parts, _watchers })
    }
}

impl Capability {
    /// The part that has all of `path`, as the view holds it. `None` for an ordinary handle.
    pub(crate) fn covering(&self, path: &SharePath) -> Option<&Self> {
        let parts = || self.parts().filter(|it| it.0.covers(path));
        parts().find(|it| it.0.covers_all(path)).or_else(|| parts().next()).map(|it| it.1)
    }

    /// The part that asks peers about `path`.
    pub(crate) fn part_for(&self, path: &SharePath) -> Option<&Self> {
        self.covering(path).or_else(|| self.parts().find(|it| it.0.reveals(path)).map(|it| it.1))
    }

    /// What any part shows of `path`. Each pays for its own listing.
    pub(crate) fn list_parts<'a>(
        &'a self,
        path: &'a SharePath,
        most_pages: u64,
    ) -> BoxFuture<'a, Result<Option<Spelled>, Refusal>> {
        Box::pin(async move {
            let showing = match self.parts().find(|it| it.0.covers_all(path)) {
                Some(whole) => vec![whole],
                None => self.parts().filter(|it| it.0.reveals(path)).collect(),
            };
            let list = async |part: Self| part.list_within(path, most_pages).await;
            let listings = join_all(showing.iter().map(|it| list(it.1.in_manner_of(self)))).await;
            let mut merged: Option<Spelled> = None;
            for listing in listings {
                merged = match (merged, listing) {
                    (merged, Err(Refusal::NoSuchPath(_))) => merged,
                    (_, Err(refusal)) => return Err(refusal),
                    (_, Ok(None)) => return Ok(None),
                    (None, Ok(first)) => first,
                    (Some((one, spelled)), Ok(Some((other, _)))) => {
                        Some((merge(one, other), spelled))
                    }
                };
            }
            merged.map(Some).ok_or_else(|| Refusal::NoSuchPath(path.clone()))
        })
    }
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
