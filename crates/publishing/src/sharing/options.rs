//! What a caller can ask of a run that shares a folder.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use countdown_content::Watched;
use countdown_model::Scope;
use countdown_model::command::Version;

use super::delivered::Overlay;
use super::proposal::Publishing;
use crate::Excludes;

/// How [`crate::Sharing::share_with`] treats a folder.
#[derive(Clone, Debug, Default)]
pub struct ShareOptions {
    /// The share's newest version, if it has one.
    pub newest: Option<Version>,
    /// With this the version has only the folder's own changes, laid over `newest`. Without, it has
    /// the folder as it is.
    pub publishing: Option<Publishing>,
    /// Versions before `newest` that other devices may have published, oldest first. Each has the
    /// time at which it was replaced, in milliseconds since 1970.
    pub replaced: Vec<(u64, Version)>,
    /// Looks only at this. All else stays as it is in `newest`.
    pub only: Option<Scope>,
    /// Default: the patterns in the folder's [`Excludes::FILE`].
    pub excludes: Option<Arc<Excludes>>,
    /// Whether `newest` was made with other excludes. These then apply outside `only` too.
    pub has_new_excludes: bool,
    /// Passes over what cannot be shared, rather than fail.
    pub skip_unshareable: bool,
    /// Goes on even if the folder has lost so much of `newest` that a disk may be missing.
    pub allow_shrink: bool,
    /// The same, unless the folder is new, or has lost a disk that is known.
    pub may_lose_half: bool,
    /// For a caller that will come back for the files that are being written. They then stay as
    /// they were. Without this they cannot be shared.
    pub watched: Option<Watched>,
    /// How long a file must stay the same where the kernel cannot say that it is finished. A run
    /// without a watch waits for that. Default: [`countdown_content::DEFAULT_SETTLE`].
    pub settle: Option<Duration>,
    /// Folders and files of this device that no version may hold, under any name.
    pub private: Vec<PathBuf>,
    /// What writers have delivered, whose scope `only` must be. They state each change, so none is in doubt.
    pub overlay: Option<Arc<Overlay>>,
}
