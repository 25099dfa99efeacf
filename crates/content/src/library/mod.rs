//! The shares that one device holds. Their files stay where they are; the library keeps what it
//! takes to find and prove them.

mod catalog;
mod check;
mod copies;
mod disk;
mod hashing;
mod ingest;
mod layout;
mod paged;
mod problems;
mod scan;
mod serve;
mod served_file;
mod shrink;
mod stored_version;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use countdown_model::command::Version;
use countdown_model::{Hash, Name, Refusal, ShareId, SharePath, escape};

pub use self::catalog::Catalog;
pub use self::check::Pass;
use self::layout::Layout;
pub use self::problems::Problem;
pub use self::shrink::Loss;
use crate::FileEntry;

/// A [`crate::Source`] that serves files in place, and hashes whatever it is about to send.
///
/// Any number of processes may open one library. What one of them shares, adopts or withdraws, the
/// others see without a restart. All methods wait for the disk.
pub struct Library {
    layout: Layout,
    key: [u8; 32],
    /// Tells this library's entries in the process-wide caches from those of others.
    serial: u64,
}

/// How far hashing has come. Files that need none are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub files: u64,
    pub total_files: u64,
    pub bytes: u64,
    pub total_bytes: u64,
}

/// The result of [`Library::share`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shared {
    pub version: Version,
    /// Show these to the owner.
    pub left_out: Vec<LeftOut>,
    /// The bytes that were new or changed.
    pub hashed_bytes: u64,
}

/// Something in a shared folder that is neither a file nor a folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeftOut {
    pub path: SharePath,
    /// Such as "a symbolic link".
    pub what: &'static str,
}

/// The result of [`Library::adopt`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Adopted {
    /// The files that are now served.
    pub files: u64,
    pub bytes: u64,
    /// Files in scope that are absent or differ.
    pub missing: Vec<(SharePath, FileEntry)>,
}

/// Who wrote the files that are hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    /// The originals, which nobody takes for a saved copy.
    Owner,
    /// They may not be on disk yet, or their disk may have refused them.
    Unknown,
    /// A download, which names only files that are on disk.
    Download,
}

/// Why a folder could not be shared or the library could not be used. Safe to print.
#[derive(Debug, thiserror::Error)]
pub enum LibraryError {
    #[error("cannot read `{}`: {cause}", shown(.path))]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("the name {0:?} is not valid UTF-8; rename it, or move it out of the folder")]
    NotUtf8(PathBuf),
    #[error(
        "`{}` and `{}` in `{}` differ only in Unicode form; rename one of them",
        .first.escape_default(), .second.escape_default(), shown(.folder)
    )]
    SameName { folder: PathBuf, first: String, second: String },
    #[error("`{}` changed while it was being hashed; try again when nothing writes to it", shown(.0))]
    Changed(PathBuf),
    #[error("`{}` holds this device's own data, which must stay private; choose another folder", shown(.0))]
    HoldsLibrary(PathBuf),
    #[error("cannot use `{}` in the library: {cause}", shown(.path))]
    Store { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Library {
    /// Opens the library in `dir`, creating it if need be. Reads no version until it is asked for.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self, LibraryError> {
        static OPENED: AtomicU64 = AtomicU64::new(0);
        let layout = Layout::create(dir.as_ref())?;
        Ok(Self { key: layout.key()?, layout, serial: OPENED.fetch_add(1, Ordering::Relaxed) })
    }

    /// Starts serving the version `root` of `name` to capabilities for `share`, the id that the
    /// group gave it when it was published.
    ///
    /// Nothing is served unbound. Anyone may publish any root, so a root alone must open nothing.
    pub fn bind(&self, name: &Name, root: Hash, share: ShareId) -> Result<(), LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let version = share_dir.version(root);
        version.metadata().map_err(LibraryError::store(&version))?;
        self.layout.bind(share, root, name)?;
        problems::clear(&share_dir)
    }
}

impl LibraryError {
    fn store<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        move |cause| Self::Store { path: path.into(), cause: cause.into() }
    }

    fn unreadable<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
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

/// Runs parallel `work` outside the process's common threads, which finish one job before they
/// take the next. A peer works on several shares at once. 0 stands for a thread a core.
fn on_own_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    match rayon::ThreadPoolBuilder::new().num_threads(threads).build() {
        Ok(pool) => pool.install(work),
        Err(_) => work(),
    }
}

fn shown(path: &Path) -> String {
    escape(&path.to_string_lossy()).into_owned()
}
