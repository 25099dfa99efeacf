//! The library's inner parts, from which `countdown-publishing` makes and stores a version.
//!
//! A copy that is submitted reads its disk with [`Tree`] and [`Writers`] too. The others change with the stored format.

pub use crate::codec::{Format, Reader};
pub use crate::cores::ensure_a_pool;
pub use crate::fault::Fault;
pub use crate::folder::{Folder, Totals};
pub use crate::folder_ref::FolderRef;
pub use crate::library::choice::{Choice, Chooser, has_a_reserved_name};
pub use crate::library::copy::{FileCopy, Spot, is_gone};
pub use crate::library::disk::{Status, Tree, blames_the_path};
pub use crate::library::error::shown;
pub use crate::library::finished::Writers;
pub use crate::library::hashing::{Cause, Job};
pub use crate::library::layout::ShareDir;
pub use crate::library::run::Run;
pub use crate::library::same_bytes::SameBytes;
pub use crate::library::scan::{Item, Scan, ScannedFolder};
pub use crate::library::stored_folder::{Address, Below, FolderWriter, Held, StoredFolder};
pub use crate::library::stored_version::StoredVersion;
pub use crate::library::{Origin, old_bases, recent, small_files};
pub use crate::row::{Row, Target, canonical};
pub use crate::survey::has_any;
pub use crate::tree::{At, Node};
