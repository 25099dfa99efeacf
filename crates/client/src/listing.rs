//! Verified listings. A version never changes, so each is paid for once and then cached.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use countdown_content::{Entry, FileEntry, Kind, Listing, verify_page};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal, SharePath};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Capability;
use crate::cache::{Weighted, launch};
use crate::disk_cache::DiskCache;
use crate::timing::STATUS_INTERVAL;

/// Entries that one capability keeps in memory: about 100 MiB.
const MAX_ENTRIES: usize = 1 << 20;

/// What a path holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listed {
    File(FileEntry),
    Folder {
        /// Those that the capability shows, sorted by the bytes of their names.
        entries: Arc<[Entry]>,
        /// The units that the listing costs when it is not cached.
        pages: u64,
    },
}

/// One capability's cached listings.
pub(crate) struct Listings {
    memory: Mutex<Weighted<SharePath, Listed>>,
    disk_cache: Option<DiskCache>,
    seen_live_at: Mutex<Option<Instant>>,
}

impl Listed {
    /// What the path is, without its entries.
    pub fn kind(&self) -> Kind {
        match self {
            Self::File(entry) => Kind::File(*entry),
            Self::Folder { .. } => Kind::Folder,
        }
    }

    /// The entry called `name`, if this is a folder that has one.
    pub fn find(&self, name: &str) -> Option<Kind> {
        let Self::Folder { entries, .. } = self else { return None };
        let index = entries.binary_search_by(|entry| entry.name.as_str().cmp(name)).ok()?;
        Some(entries[index].kind)
    }
}

impl Listings {
    pub fn new(cap: CapId, cache_dir: Option<&Path>) -> Self {
        Self {
            memory: Mutex::new(Weighted::new(MAX_ENTRIES)),
            disk_cache: cache_dir.map(|folder| DiskCache::new(folder, cap)),
            seen_live_at: Mutex::default(),
        }
    }
}

impl Capability {
    /// Lists a folder, or gives a file's entry. The first time costs a unit a page.
    ///
    /// ```no_run
    /// # use countdown_client::{Capability, Listed};
    /// # async fn example(cap: Capability) -> Result<(), countdown_model::Refusal> {
    /// if let Listed::Folder { entries, .. } = cap.list(&"sh010".parse()?).await? {
    ///     println!("{} entries", entries.len());
    /// }
    /// # Ok(()) }
    /// ```
    pub async fn list(&self, path: &SharePath) -> Result<Listed, Refusal> {
        if let Some(Kind::File(entry)) = self.cached_kind(path).transpose()? {
            return Ok(Listed::File(entry));
        }
        let flight = {
            let mut memory = self.listings().memory.lock();
            if let Some(listed) = memory.get(path) {
                return Ok(listed);
            }
            let start = || launch(self.clone().list_and_keep(path.clone()));
            memory.fetching.get_or_insert_ref(path, start).clone()
        };
        flight.await
    }

    /// What is at `path`. Free if it was read or its folder was listed; otherwise it costs what
    /// [`Self::list`] does, which is one unit for a file, however many lie beside it.
    pub async fn stat(&self, path: &SharePath) -> Result<Kind, Refusal> {
        match self.cached_kind(path) {
            Some(kind) => kind,
            None => Ok(self.list(path).await?.kind()),
        }
    }

    /// What [`Self::stat`] would say, if that is in memory.
    pub fn cached_kind(&self, path: &SharePath) -> Option<Result<Kind, Refusal>> {
        let Some(parent) = path.parent() else { return Some(Ok(Kind::Folder)) };
        if let Some(entry) = self.known(path).entry {
            return Some(Ok(Kind::File(entry)));
        }
        let mut memory = self.listings().memory.lock();
        let by_parent = memory.get(&parent).map(|listed| listed.find(path.name()));
        let kind = memory.get(path).map(|listed| Some(listed.kind())).or(by_parent)?;
        Some(kind.ok_or_else(|| Refusal::NoSuchPath(path.clone())))
    }

    async fn list_pages(&self, path: &SharePath) -> Result<Listed, Refusal> {
        let (mut all, mut pages) = (Vec::<Entry>::new(), 0);
        let mut next_cursor = Some(0);
        while let Some(cursor) = next_cursor {
            pages += 1;
            match self.page(path, cursor, all.last()).await? {
                Listing::File(entry) => return Ok(Listed::File(entry)),
                Listing::Page { entries, next } => {
                    all.extend(entries);
                    next_cursor = next;
                }
            }
        }
        Ok(Listed::Folder { entries: all.into(), pages })
    }

    async fn list_and_keep(self, path: SharePath) -> Result<Listed, Refusal> {
        let listed = self.list_pages(&path).await;
        let mut memory = self.listings().memory.lock();
        memory.fetching.pop(&path);
        if let Ok(listed) = &listed {
            let rows = if let Listed::Folder { entries, .. } = listed { entries.len() } else { 0 };
            memory.keep(path, listed.clone(), 1 + rows);
        }
        listed
    }

    /// The page at `cursor`, whose names must all come after `previous`.
    async fn page(
        &self,
        path: &SharePath,
        cursor: u64,
        previous: Option<&Entry>,
    ) -> Result<Listing, Refusal> {
        let verify = |terms: &Terms, body: Bytes| {
            let page = verify_page(terms.root, &terms.scope, path, cursor, &body).ok()?;
            let in_order = match (&page, previous) {
                (Listing::Page { entries, .. }, Some(previous)) => {
                    entries.first().is_none_or(|first| first.name > previous.name)
                }
                _ => true,
            };
            in_order.then_some((page, body))
        };
        let disk_cache = self.listings().disk_cache.as_ref();
        if let Some(disk_cache) = disk_cache
            && let Some(body) = disk_cache.load(path, cursor).await
            && let Some((page, _)) = verify(&self.terms().await?, body)
        {
            return self.refuse_if_revoked(disk_cache).await.map(|()| page);
        }
        let operation = Operation::List { path: path.clone(), cursor };
        let (page, body) = self.fetch(path, self.known(path), operation, verify).await?;
        if let Some(disk_cache) = disk_cache {
            disk_cache.store(path, cursor, body).await;
        }
        Ok(page)
    }

    /// The names were delivered long ago, but a listing that still works after a revocation would
    /// mislead whoever checks that it took.
    async fn refuse_if_revoked(&self, disk_cache: &DiskCache) -> Result<(), Refusal> {
        let seen_live_at = *self.listings().seen_live_at.lock();
        if seen_live_at.is_some_and(|at| at.elapsed() < STATUS_INTERVAL) {
            return Ok(());
        }
        if timeout(STATUS_INTERVAL, self.is_revoked()).await == Ok(true) {
            disk_cache.clear().await;
            return Err(Refusal::Revoked);
        }
        *self.listings().seen_live_at.lock() = Some(Instant::now());
        Ok(())
    }
}
