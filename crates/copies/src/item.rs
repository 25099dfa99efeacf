//! What a survey finds.

use std::path::PathBuf;

use countdown_model::delivery::Spelled;

use super::index::Stamp;

/// A name in a copy.
#[derive(Clone)]
pub struct Item {
    pub path: Spelled,
    pub local: PathBuf,
    pub kind: ItemKind,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ItemKind {
    /// With its stamp from before anyone reads it.
    File(Option<Stamp>),
    EmptyFolder,
    /// A link or a special file.
    Other,
}
