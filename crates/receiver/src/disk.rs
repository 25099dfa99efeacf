//! Runs what waits for the disk, and says what its failures mean to a writer.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use countdown_host::blocking::Places;
use countdown_host::probes;
use countdown_model::Refusal;

use crate::fitness::UNFIT_DISK;

static THREADS: LazyLock<Places<Disk>> = LazyLock::new(|| Places::new(8, 64));
/// Syncs leave some of those to the short steps, which hold units and admit writers.
static SYNCS: LazyLock<Places<Disk>> = LazyLock::new(|| Places::new(4, 48));

/// The kind of error that stands for a disk that is not mounted.
pub const MISSING_DISK: ErrorKind = ErrorKind::NotConnected;

/// The disk under a shared folder, or the home. One that hangs leaves each of the others some threads.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Disk(PathBuf);

impl Disk {
    pub fn of(folder: &Path) -> Self {
        Self(folder.into())
    }

    /// `work` runs to its end even if the caller is dropped, so a permit in it outlasts its effect.
    pub async fn wait_for<T: Send + 'static>(
        self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let thread = THREADS.take(self.clone()).await;
        let work = move || (work(), thread).0;
        let done = probes::beside(&self.0, || (), tokio::task::spawn_blocking(work)).await;
        done.map_err(|_| Refusal::NoPeer)?.map_err(refusal)
    }

    /// [`Self::wait_for`], for `work` that syncs a file.
    pub async fn wait_for_sync<T: Send + 'static>(
        self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let sync = SYNCS.take(self.clone()).await;
        self.wait_for(move || (work(), sync).0).await
    }
}

/// A writer is told no path of the receiver's.
pub fn refusal(error: io::Error) -> Refusal {
    tracing::warn!("cannot store a delivery: {error}");
    Refusal::Unavailable(match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            "the receiver's disk is full; put it again once there is room".into()
        }
        MISSING_DISK => "the receiver's folder is missing, or its disk is not mounted; ask its owner to see the log".into(),
        UNFIT_DISK => "the receiver's disk cannot take deliveries there; ask its owner to see the log".into(),
        kind => format!("the receiver cannot store it ({kind}); ask its owner to see the log"),
    })
}
