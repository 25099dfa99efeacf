//! Under which keys a record has a path's marks.

use countdown_model::{Hash, SharePath};

use crate::folding::fold;
use crate::marks::{Key, Mark};

/// Where the marks of a path are: under the first key, and those of earlier releases under the second.
#[derive(Clone, Copy)]
pub(crate) struct Place([Key; 2]);

impl Place {
    pub fn of(path: &SharePath, ignores_case: bool) -> Self {
        let exact = key(path.as_str());
        Self([if ignores_case { key(&fold(path.as_str())) } else { exact }, exact])
    }

    pub fn from_key(key: Key) -> Self {
        Self([key; 2])
    }

    /// Where the marks about this file's mode are.
    pub fn of_mode(self) -> Self {
        Self::from_key(Mark::file(Hash(blake3::derive_key("countdown copy mode", &self.key()))).0)
    }

    /// Where the record says whether a download has covered `path`.
    pub(super) fn of_coverage(path: &str) -> Self {
        let hash = blake3::derive_key("countdown copy coverage", path.as_bytes());
        Self::from_key(Mark::file(Hash(hash)).0)
    }

    /// Where the record lists the disks that are mounted inside the copy.
    pub fn of_disks() -> Self {
        Self::from_key(Mark::file(Hash(blake3::derive_key("countdown copy disks", &[]))).0)
    }

    /// Where the record has the contents that the copy has itself taken from this path in the share.
    pub fn of_own_past(self) -> Self {
        Self::from_key(Mark::file(Hash(blake3::derive_key("countdown copy past", &self.key()))).0)
    }

    /// Where the record says how safe the copy's last submission at this path is.
    pub fn of_submissions(self) -> Self {
        let hash = blake3::derive_key("countdown copy submissions", &self.key());
        Self::from_key(Mark::file(Hash(hash)).0)
    }

    /// Where the record says that its marks here may not describe this folder.
    pub(super) fn of_doubts(self) -> Self {
        let derive = |key: Key| Hash(blake3::derive_key("countdown copy doubts", &key));
        Self(self.0.map(|key| Mark::file(derive(key)).0))
    }

    pub fn key(self) -> Key {
        self.0[0]
    }

    pub(super) fn keys(self) -> impl Iterator<Item = Key> {
        self.0.into_iter().take(if self.0[0] == self.0[1] { 1 } else { 2 })
    }
}

fn key(path: &str) -> Key {
    Mark::file(Hash(blake3::hash(path.as_bytes()).into())).0
}
