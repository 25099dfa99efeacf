//! Links for a browser.
//!
//! A *portal* is a member that serves HTTP. A *link* is a capability that a portal holds, and reads
//! under for whoever shows the link's secret. The group has only the hash of that secret.

use serde::{Deserialize, Serialize};

use crate::{CapId, Hash, SharePath};

/// Most bytes in a portal's URL, and in a link's label.
pub const TEXT_BYTES: usize = 256;
/// Most files in one `RecordSent`.
pub const FILES_PER_CALL: usize = 256;

/// What is needed to make the URL of a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portal {
    /// Where browsers reach it. It ends in a slash.
    pub url: String,
    /// Keys the check digits of its links' secrets, by which it refuses a wrong one without asking
    /// the group. It gives no access, and never changes.
    pub check_key: Hash,
}

/// A file of which a portal has sent every byte.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentFile {
    /// Random, so that a portal can repeat its report after a crash.
    pub id: u64,
    pub link: CapId,
    pub path: SharePath,
    pub hash: Hash,
    pub bytes: u64,
    /// Whether it took several replies, as a resumed download does.
    pub in_parts: bool,
    /// When the last byte left, by the portal's clock.
    pub unix_ms: u64,
}

/// The symbolic links on one route by which a portal lets a folder be copied. Each further one
/// multiplies the routes.
pub const MAX_LINKS_TO_A_FOLDER: usize = 3;

/// What a link allows for one pass over files that take `reads`. A player fetches about 20 s ahead,
/// and may drop that at each seek. See `journal/links-for-a-browser.md`.
pub fn pass_with_seeks(reads: u64) -> u64 {
    reads.saturating_add((reads / 3).min(256))
}
