//! A grantor's disk, as bytes. It knows nothing of Raft.
//!
//! A [`Store`] keeps numbered entries, a few small [`Register`]s and one [`Snapshot`]. Every change
//! goes through one log, in the order of the calls, so one hash chain covers them all. The
//! *witness*, kept in memory outside the folder, holds the end of that chain, and lets
//! [`Store::open`] tell the newest disk from an older copy: see [`Condition`].
//!
//! Below the store is the [`Disk`] seam: [`FileDisk`] in production. The feature `test-doubles` adds
//! `SimDrive`, a drive in memory.
//!
//! ```
//! use countdown_storage::{Condition, Register, SimDrive, Store};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> std::io::Result<()> {
//! let drive = SimDrive::new(7);
//! let (store, condition) = Store::open(drive.mount()).await?;
//! assert_eq!(condition, Condition::Empty);
//! store.caught_up().await?;
//! store.append([(0, "first".into())], |flushed| assert!(flushed.is_ok()));
//! store.save(Register::Vote, b"term 1".to_vec()).await?;
//!
//! drive.crash();
//! let (store, condition) = Store::open(drive.mount()).await?;
//! assert_eq!(condition, Condition::Current);
//! assert_eq!(store.read(0..1, usize::MAX).await?, ["first"]);
//! # Ok(())
//! # }
//! ```

mod disk;
mod entries;
mod file_disk;
mod flushing;
mod format;
mod previews;
mod recovery;
#[cfg(feature = "test-doubles")]
mod sim_disk;
mod snapshot;
mod store;
mod writer;

pub use disk::{Disk, DiskFile, Job, Lane, Sizes, WitnessPlace};
pub use file_disk::FileDisk;
pub use format::SnapshotInfo;
pub use format::{Register, is_log_or_snapshot};
pub use previews::has_previews;
pub use recovery::{Condition, LogEnding, log_ending};
#[cfg(feature = "test-doubles")]
pub use sim_disk::{Image, SimDrive};
pub use snapshot::{Chunks, Incoming, Snapshot};
pub use store::{Inspected, Store};
