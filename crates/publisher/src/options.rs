//! What an owner asks of a publication.

use std::path::PathBuf;

use countdown_model::Name;

/// A folder to publish, with the options of `countdown share`. Its `--help` explains each.
pub struct Share {
    pub folder: PathBuf,
    pub name: Name,
    pub paths: Vec<String>,
    pub wait: bool,
    pub watch: bool,
    pub excludes: Vec<String>,
    pub unexcludes: Vec<String>,
    pub settle: Option<u64>,
    pub delete: bool,
    pub keep_deleted: bool,
    pub delete_unseen: bool,
    pub allow_revert: bool,
    pub allow_shrink: bool,
    pub allow_exposure: bool,
    pub allow_unmirrored: bool,
    pub skip_unshareable: bool,
    pub without: Vec<Name>,
    /// Whether a receiver is publishing writers' files. That changes none of the share's rules.
    pub is_delivery: bool,
}
