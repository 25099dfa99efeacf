//! The shares that one device holds. Their files stay where they are; the library keeps what it
//! takes to find and prove them.

mod adopting;
mod borrowed;
mod catalog;
mod check;
pub(crate) mod choice;
mod copies;
pub(crate) mod copy;
mod differences;
pub(crate) mod disk;
pub(crate) mod error;
pub(crate) mod finished;
mod forgetting;
mod format1;
pub(crate) mod hashing;
mod inode;
mod inventory;
mod lacking;
pub(crate) mod layout;
mod loaded_folders;
mod manifests;
mod marks;
pub mod old_bases;
mod old_stores;
mod open_versions;
mod originals;
mod problems;
mod quick_open;
pub mod recent;
mod renamed;
mod replaced;
mod rereading;
mod reused;
pub(crate) mod run;
pub(crate) mod same_bytes;
pub(crate) mod scan;
mod serve;
mod served_file;
pub mod small_files;
pub(crate) mod stored_folder;
pub(crate) mod stored_version;
mod suspects;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use countdown_model::{Hash, Name, ShareId};

pub use self::adopting::Whence;
pub use self::catalog::Catalog;
pub use self::differences::{Difference, Next};
pub use self::error::{LibraryError, Loss, Unshareable};
pub use self::finished::{DEFAULT_SETTLE, Watched, Written};
pub use self::inventory::{Hashes, OBJECTS, object_path};
pub use self::lacking::{Files, Mirrored, Survey};
use self::layout::Layout;
pub use self::layout::{STORES, STORES_MARK, has_stores};
pub use self::marks::of_path as mark_of_path;
pub use self::old_stores::OldFiles;
pub use self::originals::originals_in;
pub use self::problems::Problem;
pub use self::rereading::Pass;
pub use self::scan::LeftOut;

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
    /// Whether this call tells of a file that must rest, as the kernel cannot say who is writing it.
    pub awaits_rest: bool,
}

impl Progress {
    /// This part of some work, counted on from what was done `before`.
    pub fn after(self, before: Self) -> Self {
        let (files, total_files) = (before.files + self.files, before.files + self.total_files);
        let (bytes, total_bytes) = (before.bytes + self.bytes, before.bytes + self.total_bytes);
        Self { files, total_files, bytes, total_bytes, ..self }
    }
}

/// The result of [`Library::adopt`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Adopted {
    /// The files that are now served.
    pub files: u64,
    /// Files in scope that are absent or differ.
    pub missing: Files,
}

/// Who wrote the files that are hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The originals, which nobody takes for a saved copy.
    Owner,
    /// They may not be on disk yet, or their disk may have refused them.
    Unknown,
    /// The same, for a mirror's objects, which its tree gives further names.
    Store,
    /// A download, which names only files that are on disk.
    Download,
}

impl Library {
    /// Opens the library in `dir`, creating it if need be. Reads no version until it is asked for.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self, LibraryError> {
        static OPENED: AtomicU64 = AtomicU64::new(0);
        let layout = Layout::create(dir.as_ref())?;
        let serial = OPENED.fetch_add(1, Ordering::Relaxed);
        Ok(Self { key: layout.key()?, layout, serial })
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

    /// The secret from which its folders get their salts.
    pub fn key(&self) -> &[u8; 32] {
        &self.key
    }

    /// Where it keeps what.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The store that `home` uses for the share `name`. It need not exist.
    pub fn store_in(home: &Path, name: &Name) -> PathBuf {
        layout::store_in(home, name)
    }

    /// The file that names that store, if it is a folder inside `mirrors/NAME`.
    pub fn store_choice(home: &Path, name: &Name) -> PathBuf {
        layout::store_choice(home, name)
    }
}

/// Runs parallel `work` outside the process's common threads, which finish one job before they
/// take the next. A peer works on several shares at once. 0 stands for a thread a core.
fn on_own_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    on_threads_for(0, threads, work)
}

/// The same, for work on so many `bytes`. If they are many, reads get a core first.
fn on_threads_for<T: Send>(bytes: u64, threads: usize, work: impl FnOnce() -> T + Send) -> T {
    use countdown_host::{BULK_BYTES, give_way};
    let on_start = move |_| {
        if bytes >= BULK_BYTES {
            give_way();
        }
    };
    match rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(on_start).build() {
        Ok(pool) => pool.install(work),
        Err(_) => {
            crate::cores::ensure_a_pool();
            work()
        }
    }
}
