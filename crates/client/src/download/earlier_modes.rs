//! Finds out which files the share had executable when release 0.6 fetched them, as it recorded no modes.
//!
//! That tells the user's `chmod` from the owner's. A cached listing counts for a file that has
//! changed since it was cached, in its bytes or its mode. A later one may have the owner's change.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_content::Modified;
use countdown_model::{Hash, Refusal, Scope, SharePath};

use super::earlier::{CachedName, cached_names};
use crate::Capability;
use crate::disk_cache::DiskCache;

impl Capability {
    /// Whether each file in `folder` was executable with these bytes, where all such listings agree.
    pub(super) async fn earlier_modes(
        &self,
        folder: &Path,
        asked: &Scope,
    ) -> Result<Vec<(SharePath, Hash, bool)>, Refusal> {
        let Some(cache_dir) = self.cache_dir() else { return Ok(Vec::new()) };
        // Nothing says which paths a listing was for, and it can be read only with those.
        let mut scopes = vec![Scope::everything(), self.terms().await?.scope];
        scopes.dedup();
        let mut modes = BTreeMap::new();
        for id in DiskCache::capabilities(cache_dir) {
            for held in &scopes {
                let names = cached_names(&DiskCache::new(cache_dir, id), held, asked, folder).await;
                for CachedName { path, kind, found, cached_at } in names {
                    let changed = Modified::new(found.ctime(), found.ctime_nsec() as u32);
                    if let Some(file) = kind.file().filter(|it| it.attributes.modified.is_some())
                        && cached_at.is_some_and(|at| at <= changed.into())
                    {
                        let bit = Some(file.attributes.executable);
                        let known = modes.entry((path, file.hash)).or_insert(bit);
                        *known = bit.filter(|_| *known == bit);
                    }
                }
            }
        }
        Ok(modes.into_iter().filter_map(|((path, hash), bit)| Some((path, hash, bit?))).collect())
    }
}
