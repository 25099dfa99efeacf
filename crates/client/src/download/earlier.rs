//! Recognises a copy that has no record: one that release 0.3 made, or one that was moved.
//!
//! The listings that this device has cached show which bytes the share had at each path. That
//! does not show who wrote a file, so these marks count only once the user adopts the folder.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_content::{Kind, Listing, Proven, read_own_page};
use countdown_copies::Mark;
use countdown_model::{Origin, Refusal, Scope, ShareId, SharePath};

use crate::Capability;
use crate::disk_cache::DiskCache;

impl Capability {
    /// A mark for each name in `folder` that a cached listing of this share has, whichever
    /// capability it came from. A download of `asked` may have listed nothing above those paths.
    pub(super) async fn earlier_marks(
        &self,
        folder: &Path,
        asked: &Scope,
        (share, origin): (ShareId, Origin),
    ) -> Result<Vec<(SharePath, Mark)>, Refusal> {
        let is_used = folder.read_dir().is_ok_and(|mut names| names.next().is_some());
        let Some(cache_dir) = self.cache_dir().filter(|_| is_used) else { return Ok(Vec::new()) };
        let (own, mut marks) = (self.terms().await?.scope, Vec::new());
        for id in DiskCache::capabilities(cache_dir) {
            let cache = DiskCache::new(cache_dir, id);
            let held = match self.status_of(id).await {
                Ok(view) => (view.terms.share == share).then_some(view.terms.scope),
                Err(refusal) if refusal.outcome() == countdown_model::Outcome::Unavailable => {
                    return Err(refusal);
                }
                // A restored group knows no earlier capability.
                Err(_) => match cache.label() {
                    Some(label) => ((label.0, label.1) == (share, origin.group)).then_some(label.2),
                    // Release 0.6 noted neither the share nor the scope.
                    None => {
                        for held in [&Scope::everything(), &own] {
                            let found = listed(&cache, held, asked, folder).await;
                            marks.extend(found.map(|(path, mark)| (path, mark.unlabelled())));
                        }
                        None
                    }
                },
            };
            if let Some(held) = held {
                let found = listed(&cache, &held, asked, folder).await;
                marks.extend(found.map(|(path, mark)| (path, mark.listed())));
            }
        }
        Ok(marks)
    }
}

async fn listed(
    cache: &DiskCache,
    held: &Scope,
    asked: &Scope,
    top: &Path,
) -> impl Iterator<Item = (SharePath, Mark)> + use<> {
    let names = cached_names(cache, held, asked, top).await;
    names.into_iter().map(|it| (it.path, Mark::of(&it.kind)))
}

/// A name of a cached listing that a folder has too.
pub(super) struct CachedName {
    pub path: SharePath,
    pub kind: Kind,
    /// What the folder has there.
    pub found: Metadata,
    pub cached_at: Option<SystemTime>,
}

pub(super) async fn cached_names(
    cache: &DiskCache,
    held: &Scope,
    asked: &Scope,
    top: &Path,
) -> Vec<CachedName> {
    let mut seen = BTreeSet::from([SharePath::root()]);
    for scope in [held, asked] {
        seen.extend(
            scope.paths().iter().chain(scope.frames().iter().map(|it| &it.folder)).cloned(),
        );
    }
    let (mut waiting, mut names) = (Vec::from_iter(seen.iter().map(|it| (it.clone(), 0))), vec![]);
    while let Some((path, cursor)) = waiting.pop() {
        let body = cache.load(held, &path, cursor).await;
        let page = body.and_then(|body| read_own_page(held, &path, cursor, &body));
        let Some(Proven { listing, spelled, .. }) = page else { continue };
        let cached_at = cache.stored_at(&path, cursor);
        let place: PathBuf = spelled.iter().fold(top.to_owned(), |above, it| above.join(&**it));
        let found = match listing {
            Listing::File(file) => vec![(path, place, Kind::File(file))],
            Listing::Link(link) => vec![(path, place, Kind::Link(link))],
            Listing::Page { entries, next, .. } => {
                waiting.extend(next.map(|next| (path.clone(), next)));
                let below = entries.into_iter().filter_map(|entry| {
                    Some((path.join(&entry.name).ok()?, place.join(entry.spelled()), entry.kind))
                });
                below.collect()
            }
        };
        for (path, place, kind) in found {
            let Ok(found) = place.symlink_metadata() else { continue };
            if kind.is_folder() && seen.insert(path.clone()) {
                waiting.push((path.clone(), 0));
            }
            names.push(CachedName { path, kind, found, cached_at });
        }
    }
    names
}
