//! Why a folder could not be shared, or the library not be used.

use std::path::{Path, PathBuf};
use std::{fmt, io};

use countdown_model::{Refusal, SharePath, escape};

use super::disk;
use crate::fault::Fault;

/// Something in a shared folder that its owner has to mend or leave out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unshareable {
    pub path: PathBuf,
    /// Safe to print.
    pub why: String,
    /// Whether this device may not read it. That can pass, as when another user's `rsync` ends.
    pub is_unreadable: bool,
}

/// Why a folder could not be shared or the library could not be used. Safe to print.
#[derive(Debug, thiserror::Error)]
pub enum LibraryError {
    #[error("cannot read `{}`: {cause}", shown(.path))]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("cannot share {}", listed(.0))]
    Unshareable(Vec<Unshareable>),
    #[error("the folder has lost so much that a disk may be missing")]
    Shrunk(Loss),
    #[error("the folder is new to the share, and does not look like it")]
    Stranger,
    #[error("the folder and the share's newest version have changed the same paths")]
    Conflicts(Vec<SharePath>),
    #[error("this device cannot build on the share's newest version")]
    NoBase,
    #[error("`{}` holds this device's own data, which must stay private; choose another folder", shown(.0))]
    HoldsLibrary(PathBuf),
    #[error("cannot use `{}` in the library: {cause}", shown(.path))]
    Store { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Unshareable {
    pub fn new(path: PathBuf, why: impl Into<String>) -> Self {
        Self { path, why: why.into(), is_unreadable: false }
    }

    pub fn unreadable(path: PathBuf, cause: &io::Error) -> Self {
        Self { is_unreadable: true, ..Self::new(path, format!("it cannot be read: {cause}")) }
    }

    /// Its path in a share of `folder`, if it can have one.
    pub fn path_in(&self, folder: &Path) -> Option<SharePath> {
        let spelled = self.path.strip_prefix(folder).ok()?.to_str()?;
        SharePath::canonical(&crate::row::canonical(spelled)).ok()
    }
}

impl fmt::Display for Unshareable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}`: {}", shown(&self.path), self.why)
    }
}

impl LibraryError {
    pub fn unusable(path: &Path, fault: Fault) -> Self {
        Self::store(path)(io::Error::other(fault))
    }

    pub fn store<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        move |cause| Self::Store { path: path.into(), cause: cause.into() }
    }

    pub fn unreadable<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        move |cause| Self::Unreadable { path: path.into(), cause: cause.into() }
    }
}

impl From<LibraryError> for Refusal {
    fn from(error: LibraryError) -> Self {
        match error {
            LibraryError::Refused(refusal) => refusal,
            LibraryError::Store { .. } => Self::LocalFault(error.to_string()),
            LibraryError::Unreadable { ref cause, .. } if !disk::blames_the_path(cause) => {
                Self::LocalFault(error.to_string())
            }
            _ => Self::BadInput(error.to_string()),
        }
    }
}

pub fn shown(path: &Path) -> String {
    let chunks = path.as_os_str().as_encoded_bytes().utf8_chunks();
    chunks.map(|it| format!("{}{}", escape(it.valid()), it.invalid().escape_ascii())).collect()
}

pub(crate) fn listed(all: &[Unshareable]) -> String {
    all.iter().map(Unshareable::to_string).collect::<Vec<_>>().join("; ")
}

/// What a folder has lost since the newest version, or since a larger one of the last week.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    Files {
        before: u64,
        now: u64,
    },
    Bytes {
        before: u64,
        now: u64,
    },
    /// A folder that was a disk of its own, and is one no more.
    Disk(SharePath),
    /// A disk that is mounted here hides files that the folder had.
    Hidden(SharePath),
}
