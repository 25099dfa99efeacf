//! What a folder publishes. This crate has no network; `countdown-publisher` tells the group.
//!
//! | Where | Job |
//! |---|---|
//! | `base` | A folder's [`Record`], and the rule that compares it with the folder and the newest version |
//! | `excludes`, `patterns`, `withheld`, `behind_links` | What an owner leaves out |
//! | `disks`, `shrink`, `peaks` | Whether files are missing only because a disk is |
//! | `sharing` | One run over a folder, which applies all those and stores a version in the library |

mod base;
mod behind_links;
pub mod deleted_links;
mod disks;
mod excludes;
mod patterns;
mod peaks;
mod renamed_folders;
mod shared;
mod sharing;
mod shrink;
mod withheld;

use countdown_content::Library;

pub use self::base::{
    Allowed, Change, Deletions, LastRecord, LastShared, LaterWork, Merge, Record, RecordDir,
    identity as folder_identity, take_folders_turn,
};
pub use self::behind_links::Sightings;
pub use self::excludes::Excludes;
pub use self::shared::Shared;
pub use self::sharing::{
    FoldersRules, Had, Hold, Listed, Overlaid, Overlay, Proposal, Publishing, Reversal, Reverting,
    ShareOptions,
};
pub use self::withheld::{Withheld, Withhold};

/// Makes versions of an owner's folders in a library, and keeps the folders' records.
#[derive(Clone, Copy)]
pub struct Sharing<'a> {
    library: &'a Library,
}

impl<'a> Sharing<'a> {
    pub fn new(library: &'a Library) -> Self {
        Self { library }
    }
}
