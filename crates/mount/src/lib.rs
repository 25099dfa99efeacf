//! Shows one capability as a read-only folder, so that any tool that opens paths can read it.
//!
//! ```no_run
//! # async fn example(capability: countdown_client::Capability) -> std::io::Result<()> {
//! use countdown_client::BlockReader;
//! use countdown_mount::{Mount, MountPoint, Readers};
//!
//! let blocks = BlockReader::new(capability, BlockReader::DEFAULT_BYTES);
//! let point = MountPoint::prepare("/mnt/reel7".as_ref())?;
//! let mount = Mount::new(blocks, &point, Readers::Owner)?;
//! mount.serve(std::future::pending()).await
//! # }
//! ```

mod filesystem;
mod inodes;
mod names;
mod point;
mod probes;
mod process;
mod reader;
mod refusals;
mod sequences;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{BlockReader, Kind, Modified};
use countdown_model::{Refusal, SharePath};
use fuser::{Config, INodeNo, MountOption, Notifier, Session, SessionACL};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::filesystem::{Filesystem, State};
use crate::point::Unmounter;
pub use crate::point::{MountPoint, unmount};
pub use crate::refusals::Refused;

/// These only copy cached blocks to the kernel. Whatever has to wait goes to the tokio runtime.
const THREADS: usize = 4;
/// A mount starts without any peer too. Its top folder then has the version's date.
const TOP_TIME_WAIT: Duration = Duration::from_secs(1);

/// A mounted capability. Calls on it wait until [`Self::serve`] runs. Dropping it unmounts.
pub struct Mount {
    session: Session<Filesystem>,
    state: Arc<State>,
    unmounter: Unmounter,
}

/// Who may read a mount, and so spend its capability.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    /// The user who mounted it.
    Owner,
    /// Every user of the machine.
    Everyone,
}

impl Mount {
    /// Mounts at `point`. Needs a tokio runtime.
    pub fn new(blocks: BlockReader, point: &MountPoint, readers: Readers) -> io::Result<Self> {
        let mut config = Config::default();
        config.n_threads = Some(THREADS);
        config.acl = if readers == Readers::Owner { SessionACL::Owner } else { SessionACL::All };
        config.mount_options = vec![
            MountOption::RO,
            MountOption::DefaultPermissions,
            MountOption::FSName(blocks.capability().id().to_string()),
            MountOption::Subtype(point::SUBTYPE.into()),
        ];
        let unmounter = Unmounter::spawn(point)?;
        let state = Arc::new(State::new(blocks));
        let session = Session::new(Filesystem::new(state.clone()), point.path(), &config)?;
        Ok(Self { session, state, unmounter })
    }

    /// Answers the kernel until the folder is unmounted, or unmounts it when `stop` completes.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> io::Result<()> {
        let Self { mut session, state, unmounter } = self;
        // For a version that keeps no times. Its own date makes a changed file look newer to `cp -u`.
        let date = state.blocks.capability().published().await.map_err(io::Error::other)?;
        state.inodes.lock().date = date;
        // A read of a folder is refused with its time, and costs nothing.
        let top = SharePath::root();
        let read = timeout(TOP_TIME_WAIT, state.blocks.capability().read(&top, 0, 0)).await;
        if let Ok(Err(Refusal::IsFolder(_, modified))) = read {
            state.inodes.lock().refer(INodeNo::ROOT, top, Kind::Folder(modified.map(Modified)));
        }
        let mut detacher = session.unmount_callable();
        let purging = tokio::spawn(purge_when_revoked(state, session.notifier()));
        let ended = tokio::select! {
            biased;
            () = stop => spawn_blocking(move || detacher.unmount()).await,
            ended = spawn_blocking(move || session.run()) => ended,
        };
        purging.abort();
        ended??;
        unmounter.cancel()
    }
}

/// Empties the page cache and unmaps its pages, so that the next read comes here and is refused.
async fn purge_when_revoked(state: Arc<State>, kernel: Notifier) {
    state.blocks.revoked().await;
    // The kernel waits for reads in flight, so no page that they fill is left behind.
    let purge = move || {
        let opened = state.inodes.lock().opened();
        for inode in opened {
            if let Err(error) = kernel.inval_inode(inode, 0, 0) {
                tracing::error!("a file's cached pages could not be dropped: {error}");
            }
        }
        tracing::warn!("the capability was revoked; its cached bytes are dropped");
    };
    spawn_blocking(purge).await.ok();
}
