//! A grantor: one replica of the ledger, kept in step with the others by Raft.
//!
//! ```text
//! peers ──batches──▶ the leader's office ──amounts──▶ Raft ──▶ every replica's ledger
//!       ◀──notices──  (a follower only relays)
//! ```
//!
//! A [`Grantor`] with no group waits for [`found`], [`restore`] or [`add`]. One whose disk may be old
//! follows [`recovery_rule`] before it takes any part.

mod calls;
mod detector;
mod devices;
mod digest;
mod election;
mod entry;
mod format2;
mod founding;
mod leading;
mod members;
mod node;
mod office;
mod queries;
mod raft;
mod reads;
mod recovery;
mod removals;
mod replica;
mod state;
mod stats;

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use countdown_ledger::Ledger;
use countdown_model::group::{Endpoint, ReplicaStatus, Roster};
use countdown_model::{DeviceId, Position};
use countdown_storage::{Disk, FileDisk};
use countdown_wire::{Home, Network};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use countdown_ledger::Powers;
use countdown_wire::OwnThread;
pub use founding::{add, found, read_backup, remove, restore};
use node::Node;
pub use recovery::rule as recovery_rule;
pub use stats::GrantorStats;

/// Opens a grantor's data folder.
pub type OpenDisk = Box<dyn Fn() -> io::Result<Arc<dyn Disk>> + Send + Sync>;
/// Stores a grantor's roster durably.
pub type SaveRoster = Box<dyn Fn(&Roster) -> io::Result<()> + Send + Sync>;

/// What a [`Grantor`] needs.
pub struct GrantorConfig {
    pub network: Arc<dyn Network>,
    /// The address to listen on.
    pub listen: String,
    /// Called at the start, and again after each failure of the disk.
    pub open_disk: OpenDisk,
    /// What `save_roster` was last given. With a roster and no data, the grantor recovers.
    pub roster: Option<Roster>,
    /// Must store outside the data folder.
    pub save_roster: SaveRoster,
    /// The one device that may make this grantor a member of a group.
    pub founder: Option<DeviceId>,
    /// An operator's word, for this start, that the data folder is as the grantor last left it. If
    /// that is wrong, an acknowledged revocation may be undone.
    pub vouch: bool,
    /// A snapshot is taken after this much log, or half the last snapshot's size if that is more.
    pub snapshot_bytes: u64,
    /// How often the replicas compare digests of their ledgers, while the log grows.
    pub digest_every: Duration,
    /// Milliseconds since 1970, for the audit trail only.
    pub clock: fn() -> u64,
    /// Gives consensus a thread of its own, where it never queues behind devices' connections, and
    /// queries another.
    /// Otherwise everything runs on the caller's runtime, as a simulation needs.
    pub own_thread: bool,
}

impl GrantorConfig {
    /// A grantor that keeps its data and its roster in `home`.
    pub fn for_home(
        home: &Home,
        network: Arc<dyn Network>,
        listen: impl Into<String>,
    ) -> io::Result<Self> {
        let (folder, device, owned) = (home.grantor_dir(), network.device(), home.clone());
        let open_disk: OpenDisk = Box::new(move || Ok(FileDisk::open(&folder, device)?));
        Ok(Self {
            roster: home.roster()?,
            save_roster: Box::new(move |roster| owned.save_roster(roster)),
            own_thread: std::thread::available_parallelism().is_ok_and(|cores| cores.get() > 1),
            ..Self::new(network, listen, open_disk)
        })
    }

    /// A grantor with no founder, which stores no roster.
    pub fn new(network: Arc<dyn Network>, listen: impl Into<String>, open_disk: OpenDisk) -> Self {
        Self {
            network,
            listen: listen.into(),
            open_disk,
            roster: None,
            save_roster: Box::new(|_| Ok(())),
            founder: None,
            vouch: false,
            own_thread: false,
            snapshot_bytes: 32 << 20,
            digest_every: Duration::from_secs(60),
            clock: || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64),
        }
    }
}

/// A running grantor. Dropping it is like a crash of its process.
pub struct Grantor {
    node: Arc<Node>,
    address: String,
    tasks: JoinSet<()>,
    failure: watch::Receiver<Option<Arc<io::Error>>>,
    _threads: [Option<OwnThread>; 2],
}

impl Grantor {
    /// Locks the data folder and listens. Reading the disk and recovering go on in the background.
    pub async fn start(config: GrantorConfig) -> io::Result<Self> {
        let disk = (config.open_disk)()?;
        let listener = config.network.listen(&config.listen).await?;
        let address = listener.address().to_owned();
        let thread = |name| config.own_thread.then(|| OwnThread::start(name)).transpose();
        let threads = [thread("consensus")?, thread("queries")?];
        let [consensus, queries] = threads
            .each_ref()
            .map(|own| own.as_ref().map_or_else(Handle::current, OwnThread::handle));
        let node = Arc::new(Node::new(config, consensus, queries));
        let (failed, failure) = watch::channel(None);
        let mut tasks = JoinSet::new();
        tasks.spawn(node.clone().accept(listener));
        let living = node.clone();
        let life = async move {
            let error = living.live(disk).await;
            living.set_trouble(error.to_string());
            living.shut_down().await;
            failed.send_replace(Some(Arc::new(error)));
        };
        tasks.spawn_on(life, &node.consensus);
        Ok(Self { node, address, tasks, failure, _threads: threads })
    }

    /// The address that was bound.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Its key and the address that was bound.
    pub fn endpoint(&self) -> Endpoint {
        Endpoint { device: self.node.config.network.device(), address: self.address.clone() }
    }

    /// What it answers to `Call::Status`.
    pub fn status(&self) -> ReplicaStatus {
        self.node.status()
    }

    /// Its figures for monitoring.
    pub fn stats(&self) -> GrantorStats {
        self.node.stats()
    }

    /// A copy of its ledger and the position that it stands at, for checkers. `None` while it is
    /// held back.
    pub fn ledger(&self) -> Option<(Position, Ledger)> {
        let state = self.node.replica()?.core.state.read().clone();
        Some((state.position(), Ledger::clone(&state.ledger)))
    }

    /// Waits for an error that the grantor cannot outlive, such as data from a newer release.
    pub async fn ended(&self) -> io::Error {
        match self.failure.clone().wait_for(Option::is_some).await.as_deref() {
            Ok(Some(error)) => io::Error::new(error.kind(), error.clone()),
            _ => io::Error::other("the grantor has crashed"),
        }
    }

    /// Stops, and lets another process have the data folder.
    pub async fn stop(mut self) {
        self.tasks.shutdown().await;
        self.node.shut_down().await;
    }
}
