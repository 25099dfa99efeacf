//! The files that a download has yet to write.

use countdown_content::FileEntry;
use countdown_model::SharePath;

use super::destination::Found;

/// A file to fetch, and what had its name when that was last looked at.
pub(crate) struct Wanted {
    pub(crate) path: SharePath,
    pub(crate) entry: FileEntry,
    pub(crate) found: Found,
}

pub(crate) type Files = Vec<Wanted>;
