//! The records of other shares' downloads in and around a copy.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use super::Record;

/// By the folders that have been looked at.
#[derive(Default)]
pub(crate) struct Neighbours(pub Mutex<HashMap<PathBuf, Option<Arc<Neighbour>>>>);

/// The other shares that were downloaded to one path.
pub(crate) struct Neighbour {
    pub marks: Record,
    /// Whether one of them went into the very folder that is there now.
    pub is_this_folder: bool,
}
