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
mod kernel;
mod names;
mod point;
mod probes;
mod process;
mod reader;
mod refusals;
mod sequences;
mod state;
mod views;

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use countdown_client::{BlockReader, Kind};
use countdown_model::SharePath;
use fuser::{Config, INodeNo, MountOption, Session, SessionACL};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::filesystem::Filesystem;
pub use crate::point::{MountPoint, unmount};
use crate::point::{Unmounter, mounted_at};
pub use crate::refusals::Refused;
use crate::state::State;
use crate::views::View;

/// These only copy cached blocks to the kernel. Whatever has to wait goes to the tokio runtime.
const THREADS: usize = 4;
/// A mount starts without any peer too. Its top folder then has the version's date.
const TOP_TIME_WAIT: Duration = Duration::from_secs(1);

/// A mounted capability. Calls on it wait until [`Self::serve`] runs. Dropping it unmounts.
pub struct Mount {
    session: Session<Filesystem>,
    state: Arc<State>,
    unmounter: Unmounter,
    dates: Dates,
    point: MountPoint,
    device: Option<Vec<u8>>,
}

/// Which modification times a mount shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dates {
    /// Those at the owner's, which make a true copy.
    #[default]
    Owner,
    /// When this mount got the file. So it is newer than all that was made from its earlier bytes,
    /// even if that was after the owner changed it. `make` and `cp -u` rely on that.
    Arrival,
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
        let (point, device) = (point.clone(), mounted_at(point.path())?);
        Ok(Self { session, state, unmounter, dates: Dates::default(), point, device })
    }

    /// Chooses the times that it shows.
    pub fn with_dates(self, dates: Dates) -> Self {
        Self { dates, ..self }
    }

    /// Answers the kernel until the folder is unmounted, or unmounts it when `stop` completes.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> io::Result<()> {
        let Self { mut session, state, unmounter, dates, point, device } = self;
        let version = state.blocks.capability().fixed().await.map_err(io::Error::other)?;
        let date = match dates {
            // For a version that keeps no times.
            Dates::Owner => version.published().await.map_err(io::Error::other)?,
            Dates::Arrival => SystemTime::now(),
        };
        let view = View::new(state.blocks.over(version), date, dates);
        let top = SharePath::root();
        let kind = timeout(TOP_TIME_WAIT, view.names.look_up(&top, false)).await;
        let kind = kind.ok().and_then(Result::ok).unwrap_or(Kind::Folder(None));
        state.inodes.lock().refer(INodeNo::ROOT, top, kind, view.stamp);
        state.views.show(view);
        let mut detacher = session.unmount_callable();
        // An open file keeps it running after `unmount`, when the folder may be another's.
        let detach = move || {
            if mounted_at(point.path())? == device { detacher.unmount() } else { Ok(()) }
        };
        let tasks = [
            tokio::spawn(kernel::follow(state.clone(), session.notifier())),
            tokio::spawn(kernel::purge_when_revoked(state, session.notifier())),
        ];
        let ended = tokio::select! {
            biased;
            () = stop => spawn_blocking(detach).await,
            ended = spawn_blocking(move || session.run()) => ended,
        };
        tasks.iter().for_each(|task| task.abort());
        ended??;
        unmounter.cancel()
    }
}
