//! What a following capability has listed or opened in earlier versions.
//!
//! A peer proves for free what has not changed since. So a version that changes nothing within a
//! capability's paths costs it nothing.

use countdown_content::{Kind, Listing};
use countdown_host::room::within_memory;
use countdown_model::refill::Terms;
use countdown_model::{Hash, SharePath};
use parking_lot::Mutex;

use crate::cache::Weighted;
use crate::listed::{Listed, MAX_ENTRIES};

/// The latest that is known of each path, in whichever of a following capability's versions that was.
/// A folder comes with the fingerprint of its first page.
pub(crate) struct EarlierListings(Mutex<Weighted<SharePath, (Listed, Option<Hash>)>>);

impl Default for EarlierListings {
    fn default() -> Self {
        Self(Mutex::new(Weighted::new(within_memory(MAX_ENTRIES as u64) as usize)))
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
    pub fn first_page(&self, terms: &Terms, path: &SharePath) -> Option<Hash> {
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
