//! What a scan asks about each name that it finds.

use std::path::Path;

use countdown_model::delivery::is_a_hidden_name;

/// Whether a path goes into a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Shared,
    Excluded,
    /// The ignore file leaves it out, against an exception among the given patterns.
    Disputed,
    /// Only an earlier text of the ignore file leaves it out, or it is withheld.
    Withheld,
    /// Only the folder's outdated ignore file lists it. It is not read, and stays as the share has it.
    PassedOver,
}

/// Decides which paths a scan takes.
pub trait Chooser: Sync {
    /// For the canonical `path`, given that the folder above it is taken.
    fn choose(&self, path: &Path, is_folder: bool) -> Choice;
}

/// Takes all but Countdown's own working files and records.
pub(super) struct AllOrdinaryNames;

impl Chooser for AllOrdinaryNames {
    fn choose(&self, path: &Path, _: bool) -> Choice {
        if has_a_reserved_name(path) { Choice::Excluded } else { Choice::Shared }
    }
}

impl Choice {
    /// Whether the version lacks the path.
    pub fn leaves_out(self) -> bool {
        !matches!(self, Self::Shared | Self::PassedOver)
    }
}

/// No version has such a name.
pub fn has_a_reserved_name(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name == crate::RECORD_FOLDER || is_a_hidden_name(name))
}
