//! What a share holds, and how a holder knows that it got exactly that.
//!
//! A file's hash is its plain BLAKE3. A version of a share is a [`Manifest`]: a salted Merkle tree
//! of folders whose root a capability names. A [`Source`] answers an operation with bytes and their
//! proof, and [`verify_read`] and [`verify_page`] check such a reply against the root alone.
//!
//! ```
//! use countdown_content::{MemorySource, Source, Wait, verify_read};
//! use countdown_model::{DeviceId, Scope, SharePath, read::Operation, refill::Terms};
//!
//! let path: SharePath = "notes/today.txt".parse()?;
//! let source = MemorySource::new();
//! let root = source.add(1, [(path.clone(), "hello, world".into())])?.root;
//!
//! let (holder, scope) = (DeviceId::default(), Scope::everything());
//! let terms = Terms { holder, share: 1, root, scope, for_mirror: false };
//! let read = Operation::Read { path: path.clone(), offset: 7, length: 99, known_entry: false };
//! let mut reply = Vec::new();
//! source.answer(&terms, &read, Wait::No, &mut reply)?;
//!
//! assert_eq!(verify_read(root, &path, 7, 99, None, reply.into())?.bytes, "world");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod absence;
mod block_mac;
mod cache;
mod codec;
mod cores;
mod entry;
mod fault;
mod file_tree;
mod fingerprint;
mod folder;
mod folder_ref;
mod gaps;
mod lanes;
mod library;
mod listing;
mod manifest;
mod manifest_copy;
#[cfg(feature = "test-doubles")]
mod memory;
mod name_index;
mod old_page;
mod path_proof;
mod piece_tree;
mod pieces;
mod places;
mod range;
mod row;
mod sectors;
mod shape;
mod source;
pub mod store;
mod survey;
mod syncing;
mod tree;
mod verified_tree;
mod verify;

pub use absence::{Absence, granted_folder_above, verify_absence};
pub use cache::{Arrived, PIECE_BYTES, PieceCache, Unpaid};
pub use codec::BadProof;
pub use cores::map_on_all_cores;
pub use entry::{Attributes, Entry, FileEntry, Kind, Link, Modified, find_entry};
pub use fault::{Fetched, Fetching, Unserved};
pub use gaps::{check_gaps, count_lacking};
pub use library::{
    Adopted, Catalog, DEFAULT_SETTLE, Difference, Files, Hashes, LeftOut, Library, LibraryError,
    Loss, Mirrored, Next, OBJECTS, OldFiles, Pass, Problem, Progress, STORES, STORES_MARK, Survey,
    Unshareable, Watched, Whence, Written, has_stores, mark_of_path, object_path, originals_in,
};
pub use listing::{Listing, Proven};
pub use manifest::Manifest;
pub use manifest_copy::{Earlier, ManifestCopy};
#[cfg(feature = "test-doubles")]
pub use memory::MemorySource;
pub use old_page::upgrade_page;
pub use piece_tree::PieceTree;
pub use pieces::{FEWEST_PIECES, PieceHash, PieceSearch, Probe, ProvenRuns};
pub use places::Places;
pub use shape::BLOCK_BYTES;
pub use source::{Need, Partial, Source, Wait};
pub use survey::Measure;
pub use verify::{Verified, read_own_page, verify_page, verify_read};

/// The folder, at the top of a shared folder or a copy, that holds its records. No version has this name.
pub const RECORD_FOLDER: &str = ".countdown";
/// Starts the name of a file that gave way to a download in an owner's copy. No version has it.
pub const KEPT_PREFIX: &str = ".countdown-kept-";
