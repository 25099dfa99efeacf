//! Shows one capability as a read-only folder, so that any tool that opens paths can read it.
//!
//! ```no_run
//! # async fn example(capability: countdown_client::Capability) -> std::io::Result<()> {
//! use countdown_client::BlockReader;
//! use countdown_mount::{Mount, MountPoint, Readers};
//!
//! let blocks = BlockReader::new(capability, BlockReader::DEFAULT_BYTES);
//! let point = MountPoint::prepare("/mnt/reel7".as_ref())?;
//! let mount = Mount::new(blocks, &point, Readers::Owner, "/var/lib/countdown/mounts".as_ref()).await?;
//! mount.serve(std::future::pending()).await
//! # }
//! ```

mod cached_names;
mod callers;
mod dates;
mod filesystem;
mod folders;
mod history;
mod inodes;
mod kernel;
mod mixing;
mod names;
mod outages;
mod pinned;
mod players;
mod point;
mod populating;
mod reader;
mod records;
mod refusals;
mod sequences;
mod state;
mod views;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{BlockReader, Kind};
use countdown_model::SharePath;
use fuser::{Config, INodeNo, MountOption, Session, SessionACL};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::filesystem::Filesystem;
use crate::history::History;
pub use crate::point::{MountPoint, check_one_version, unmount};
use crate::point::{Unmounter, mounted_at};
pub use crate::refusals::Refused;
use crate::state::State;
use crate::views::Views;

/// These only copy cached blocks to the kernel. Whatever has to wait goes to the tokio runtime.
const THREADS: usize = 4;
/// A mount starts without any peer too. Its top folder then has the version's date.
const TOP_TIME_WAIT: Duration = Duration::from_secs(1);

/// A mounted capability. Calls on it wait until [`Self::serve`] runs. Dropping it unmounts.
pub struct Mount {
    session: Session<Filesystem>,
    state: Arc<State>,
    unmounter: Unmounter,
    point: MountPoint,
    device: Option<Vec<u8>>,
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
    /// Mounts at `point`. It shows each new version, unless `blocks` is fixed to one. The device's
    /// mounts keep what they have shown in the folder `records`, to tell what has changed.
    /// One that is killed leaves a note there for [`unmount`].
    pub async fn new(
        blocks: BlockReader,
        point: &MountPoint,
        readers: Readers,
        records: &Path,
    ) -> io::Result<Self> {
        let mut config = Config::default();
        config.n_threads = Some(THREADS);
        config.acl = if readers == Readers::Owner { SessionACL::Owner } else { SessionACL::All };
        config.mount_options = vec![
            MountOption::RO,
            MountOption::DefaultPermissions,
            MountOption::FSName(match blocks.capability().ids()[..] {
                [only] => only.to_string(),
                _ => point::SUBTYPE.into(),
            }),
            MountOption::Subtype(point::SUBTYPE.into()),
        ];
        let terms = blocks.capability().terms().await.map_err(io::Error::other)?;
        let logs = records.join(terms.share.to_string());
        let history = Arc::new(spawn_blocking(|| History::open(logs)).await??);
        let views = Views::start(blocks.clone(), history.clone(), &terms.scope).await;
        let state =
            Arc::new(State::new(blocks, views.map_err(io::Error::other)?, history, terms.scope));
        let waiting = point.clone();
        let _turn = spawn_blocking(move || waiting.take_turn()).await??;
        let unmounter = Unmounter::spawn(point, records)?;
        let session = Session::new(Filesystem::new(state.clone()), point.path(), &config)?;
        state.kernel.get_or_init(|| session.notifier());
        let (point, device) = (point.clone(), mounted_at(point.path())?);
        Ok(Self { session, state, unmounter, point, device })
    }

    /// Has every mode allow its owner to write, for an overlay that takes the writes. Call it before
    /// [`Self::serve`].
    pub fn show_as_writable(&self) {
        self.state.inodes.lock().looks_writable = true;
    }

    /// Gives a function that says what this mount has refused so far. That gives `None` once the
    /// folder shows anything else, even another capability.
    pub fn refusals(&self) -> impl Fn() -> io::Result<Option<Refused>> + use<> {
        let (state, point, device) = (self.state.clone(), self.point.clone(), self.device.clone());
        move || Ok((mounted_at(point.path())? == device).then(|| state.refusals.so_far()))
    }

    /// Answers the kernel until the folder is unmounted, or unmounts it when `stop` completes.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> io::Result<()> {
        let Self { mut session, state, unmounter, point, device } = self;
        state.history.begin();
        let (view, top) = (state.views.newest(), SharePath::root());
        let kind = timeout(TOP_TIME_WAIT, view.names.look_up(&top, false)).await;
        let kind = kind.ok().and_then(Result::ok).unwrap_or(Kind::Folder(None));
        let dated = state.date(top, kind, &view);
        state.inodes.lock().refer(INodeNo::ROOT, &dated, Default::default(), true);
        let mut detacher = session.unmount_callable();
        // An open file keeps it running after `unmount`, when the folder may be another's.
        let detach = move || {
            if mounted_at(point.path())? == device { detacher.unmount() } else { Ok(()) }
        };
        let tasks = [
            tokio::spawn(kernel::follow(state.clone(), session.notifier())),
            tokio::spawn(kernel::keep_evicted(state.clone(), session.notifier())),
            tokio::spawn(kernel::purge_when_revoked(state.clone(), session.notifier())),
        ];
        let ended = tokio::select! {
            biased;
            () = stop => spawn_blocking(detach).await,
            ended = spawn_blocking(move || session.run()) => ended,
        };
        tasks.iter().for_each(|task| task.abort());
        state.on_end();
        ended??;
        unmounter.cancel()
    }
}
