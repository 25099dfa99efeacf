//! Carries what a following capability has listed or opened into later versions.
//!
//! A peer proves for free what has not changed. So a version that changes nothing within a
//! capability's paths costs it nothing.

use bytes::Bytes;
use countdown_content::{FileEntry, Kind, Listing, Proven, verify_page};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;

use crate::cache::Weighted;
use crate::listing::MAX_ENTRIES;
use crate::{Capability, Listed};

/// The latest that is known of each path, in whichever of a following capability's versions that was.
/// A folder comes with the fingerprint of its first page.
pub(crate) struct EarlierListings(Mutex<Weighted<SharePath, (Listed, Option<Hash>)>>);

impl Default for EarlierListings {
    fn default() -> Self {
        Self(Mutex::new(Weighted::new(MAX_ENTRIES)))
    }
}

impl EarlierListings {
    pub fn get(&self, path: &SharePath) -> Option<(Listed, Option<Hash>)> {
        self.0.lock().get(path)
    }

    pub fn keep(&self, path: &SharePath, listed: Listed, first_page: Option<Hash>) {
        let weight = listed.weight();
        self.0.lock().keep(path.clone(), (listed, first_page), weight);
    }

    /// What a listing of `path` would have begun with, by its own record or else by its folder's.
    fn first_page(&self, terms: &Terms, path: &SharePath) -> Option<Hash> {
        let kind = match self.get(path) {
            Some((Listed::Folder { .. }, first_page)) => return first_page,
            Some((listed, _)) => listed.kind(),
            None => self.get(&path.parent()?)?.0.find(path.name())?,
        };
        let listing = match kind {
            Kind::File(entry) => Listing::File(entry),
            Kind::Link(link) => Listing::Link(link),
            Kind::Folder(_) => return None,
        };
        Some(listing.fingerprint(&terms.scope, path))
    }
}

impl Capability {
    /// Whether this capability follows, and has listed `folder` in any version. Listing it again is
    /// then free unless it has changed.
    pub fn has_listed(&self, folder: &SharePath) -> bool {
        let earlier = self.feed().and_then(|feed| feed.listings.get(folder));
        matches!(earlier, Some((Listed::Folder { .. }, _)))
    }

    /// The entry of a file that was opened or listed in an earlier version, if it is the same in this
    /// fixed handle's. Free.
    pub async fn unchanged_file(&self, path: &SharePath) -> Result<Option<FileEntry>, Refusal> {
        if self.feed().is_none() || self.has_listed(path) {
            return Ok(None);
        }
        let Some(same_as) = self.earlier_first_page(path).await? else { return Ok(None) };
        let Some((Proven { listing: Listing::File(entry), .. }, _)) =
            self.unchanged_page(path, 0, same_as).await?
        else {
            return Ok(None);
        };
        self.remember_entry(path, entry);
        Ok(Some(entry))
    }

    pub(crate) async fn earlier_first_page(
        &self,
        path: &SharePath,
    ) -> Result<Option<Hash>, Refusal> {
        let Some(feed) = self.feed() else { return Ok(None) };
        Ok(feed.listings.first_page(&self.terms().await?, path))
    }

    /// A page and its body, if it has the fingerprint `same_as`. Free.
    pub(crate) async fn unchanged_page(
        &self,
        path: &SharePath,
        cursor: u64,
        same_as: Hash,
    ) -> Result<Option<(Proven, Bytes)>, Refusal> {
        let verify = |terms: &Terms, body: Bytes| {
            let page = verify_page(self.root(terms), &terms.scope, path, cursor, &body).ok()?;
            (page.listing.fingerprint(&terms.scope, path) == same_as).then_some((page, body))
        };
        let operation = Operation::List { path: path.clone(), cursor, same_as: Some(same_as) };
        match self.fetch(path, self.known(path), operation, &verify).await {
            Err(Refusal::BadInput(_)) => Ok(None),
            page => page.map(Some),
        }
    }
}
