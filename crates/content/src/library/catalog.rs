//! Questions about a stored version that cost what their scope does, however large the share is.

use std::io;

use countdown_model::command::Version;
use countdown_model::{Hash, Refusal, Scope, ShareId};

use super::layout::ShareDir;
use super::stored_version::StoredVersion;
use super::{Library, LibraryError};
use crate::index::Image;
use crate::source::Fault;
use crate::{Manifest, Measure, Wait};

/// A version's manifest, read from the library as it is needed. All methods wait for the disk.
pub struct Catalog(StoredVersion);

impl Library {
    /// The catalog of a bound version. Refused as [`Refusal::NotHere`] if there is none.
    pub fn catalog(&self, share: ShareId, root: Hash) -> Result<Catalog, LibraryError> {
        self.bound_version(share, root).map(Catalog)
    }

    pub(super) fn bound_version(
        &self,
        share: ShareId,
        root: Hash,
    ) -> Result<StoredVersion, LibraryError> {
        let share_dir = self.layout.bound(share, root)?.ok_or(Refusal::NotHere)?;
        StoredVersion::open(share_dir.clone(), root).map_err(|f| unusable(&share_dir, root, f))
    }

    /// The version that was last bound to `share`, if any was.
    pub fn newest(&self, share: ShareId) -> Result<Option<Version>, LibraryError> {
        self.layout.newest(share)?.map(|root| Ok(self.manifest(share, root)?.version())).transpose()
    }

    /// The whole manifest of a bound version. Refused as [`Refusal::NotHere`] if there is none.
    pub fn manifest(&self, share: ShareId, root: Hash) -> Result<Manifest, LibraryError> {
        let catalog = self.catalog(share, root)?;
        let index = catalog.0.index(Wait::Yes);
        let encoded = index.image.at(0, catalog.encoded_bytes() as usize);
        catalog.told(encoded.and_then(|encoded| Ok(Manifest::decode(root, &encoded)?)))
    }
}

impl Catalog {
    /// See [`Manifest::first_unmatched`].
    pub fn first_unmatched(&self, scope: &Scope) -> Result<Option<String>, LibraryError> {
        self.told(self.0.index(Wait::Yes).first_unmatched(scope))
    }

    /// See [`Manifest::measure`].
    pub fn measure(&self, scope: &Scope) -> Result<Measure, LibraryError> {
        self.told(self.0.index(Wait::Yes).measure(scope))
    }

    /// The length of [`Manifest::encoded`].
    pub fn encoded_bytes(&self) -> u64 {
        self.0.index(Wait::Yes).header.encoded_bytes()
    }

    fn told<T>(&self, result: Result<T, Fault>) -> Result<T, LibraryError> {
        result.map_err(|fault| unusable(&self.0.share_dir, self.0.root, fault))
    }
}

fn unusable(share_dir: &ShareDir, root: Hash, fault: Fault) -> LibraryError {
    LibraryError::store(&share_dir.version(root))(io::Error::other(fault))
}
