//! The seam between the store and a real or simulated disk.

use std::io;
use std::sync::Arc;

use countdown_model::Hash;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

/// One flat folder of files, a witness beside it, and somewhere to run calls that block.
///
/// Every method but `run`, `witness_place`, `random` and `sizes` may block, and is called only from a [`Job`].
pub trait Disk: Send + Sync + 'static {
    /// Runs `job` after the lane's earlier jobs. A released disk drops it instead.
    fn run(&self, lane: Lane, job: Job);
    /// The names of the files, in any order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file for reading and writing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Creates an empty file, in place of any that has the name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Renames a file atomically.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a name. The file stays readable for those who have it open.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes earlier creations, renames and removals durable.
    fn sync_folder(&self) -> io::Result<()>;
    /// What this device last gave to `set_witness` since the machine booted.
    fn witness(&self) -> io::Result<Option<[u8; 16]>>;
    /// Replaces the witness. It outlives the process, never the machine's boot.
    fn set_witness(&self, witness: Option<[u8; 16]>) -> io::Result<()>;
    /// Where the witness is kept.
    fn witness_place(&self) -> WitnessPlace;
    /// A number that nobody can guess.
    fn random(&self) -> u64;
    /// The sizes that suit this disk.
    fn sizes(&self) -> Sizes;
    /// Lets another process have the folder. No job may be running.
    fn release(&self);
}

/// Where a witness is kept. It is stored, so its fields do not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessPlace {
    /// The same after a reboot. `None` where nothing tells the machine from a clone, as in a container.
    pub machine: Option<Hash>,
    pub boot: Hash,
    /// The device and inode of the runtime folder. No other folder has them while that one exists.
    pub folder: [u64; 2],
}

/// An open file.
pub trait DiskFile: Send + Sync {
    /// The length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// The whole file.
    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        self.read_at(0, &mut bytes)?;
        Ok(bytes)
    }
    /// Writes all of `bytes`, or fails having written any part.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Shortens the file.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
}

/// Work that may block.
pub type Job = Box<dyn FnOnce() + Send>;

/// Jobs in one lane run in order, and never wait for those in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Writes to the log, which commits wait for.
    Log,
    /// Short work: reading old entries and pieces of snapshots, preparing segments.
    Short,
    /// Long work: opening, whole snapshots, removing files.
    Long,
}

impl Lane {
    pub(crate) const ALL: [Lane; 3] = [Lane::Log, Lane::Short, Lane::Long];
}

/// Thresholds in bytes. A simulation makes them tiny, to cross them often.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// How much of a log segment is written with zeros ahead of use.
    pub segment: u64,
    /// How much of the newest entries stays in memory.
    pub cache: usize,
    /// How much of a large file is written between syncs, and so can hold up a sync of the log.
    pub burst: usize,
}

/// Runs `work` on a lane and waits for its result.
pub(crate) async fn on_lane<T: Send + 'static>(
    disk: &dyn Disk,
    lane: Lane,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = oneshot::channel();
    disk.run(lane, Box::new(move || drop(sender.send(work()))));
    receiver.await.map_err(|_| closed())?
}

pub(crate) fn closed() -> io::Error {
    io::Error::other("the grantor's disk is closed")
}

/// The error for bytes that are not what was written.
pub(crate) fn damage(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}
