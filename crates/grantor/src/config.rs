//! What a grantor is started with.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use countdown_model::DeviceId;
use countdown_model::group::{Endpoint, Roster};
use countdown_model::limits::GRANTOR_CONNECTIONS;
use countdown_storage::{Disk, FileDisk};
use countdown_wire::{Home, Identity, Network, file_limit};

use crate::office::Merging;

/// The roster with no members that marks a grantor as removed. It is not the home's own roster, which
/// a device in the same home still needs.
const REMOVED_FILE: &str = "grantor-removed.json";

/// Opens a grantor's data folder.
pub type OpenDisk = Box<dyn Fn() -> io::Result<Arc<dyn Disk>> + Send + Sync>;
/// Stores a grantor's roster durably.
pub type SaveRoster = Box<dyn Fn(&Roster) -> io::Result<()> + Send + Sync>;
/// Has the grantor's network look for a member at this address too.
pub type SaveHint = Box<dyn Fn(Endpoint) -> io::Result<()> + Send + Sync>;

/// What a [`Grantor`](crate::Grantor) needs.
pub struct GrantorConfig {
    pub network: Arc<dyn Network>,
    /// The key that `network` proves. Without it, this grantor signs no introduction of a newcomer.
    pub identity: Option<Identity>,
    /// The address to listen on.
    pub listen: String,
    /// Called at the start, and again after each failure of the disk.
    pub open_disk: OpenDisk,
    /// What `save_roster` was last given. With a roster and no data, the grantor recovers.
    pub roster: Option<Roster>,
    /// Must store outside the data folder.
    pub save_roster: SaveRoster,
    pub save_hint: SaveHint,
    /// The one device that may make this grantor a member of a group.
    pub founder: Option<DeviceId>,
    /// An operator's word, for this start, that the data folder is as the grantor last left it. If
    /// that is wrong, an acknowledged revocation may be undone. It counts only if the folder's last
    /// witness is [gone](crate::vouching).
    pub vouch: bool,
    /// An operator's word for that too, where there is no proof.
    pub witness_gone: bool,
    /// A snapshot is taken after this much log, or half the last snapshot's size if that is more.
    /// It is taken sooner if that log would be slow to replay.
    pub snapshot_bytes: u64,
    /// How often the replicas compare digests of their ledgers, while the log grows.
    pub digest_every: Duration,
    /// Milliseconds since 1970, for the audit trail only.
    pub clock: fn() -> u64,
    /// Gives beacons, consensus, queries and queued batches a thread each, however few the cores.
    /// Otherwise everything runs on the caller's runtime, as a simulation needs.
    pub own_thread: bool,
    pub merging: Merging,
    /// With this many connections from devices, a new one evicts the longest idle.
    pub connections: usize,
}

impl GrantorConfig {
    /// A grantor that keeps its data and its roster in `home`.
    pub fn for_home(
        home: &Home,
        network: Arc<dyn Network>,
        listen: impl Into<String>,
    ) -> io::Result<Self> {
        let (folder, device, owned) = (home.grantor_dir(), network.device(), home.clone());
        let hinted = home.clone();
        let open_disk: OpenDisk = Box::new(move || Ok(FileDisk::open(&folder, device)?));
        Ok(Self {
            identity: Some(home.identity()?),
            // A little less than the files at which the listener turns devices away.
            connections: (file_limit() / 6 * 5).min(GRANTOR_CONNECTIONS as u64) as usize,
            roster: stored_roster(home)?,
            save_roster: Box::new(move |roster| match roster.members.is_empty() {
                true => owned.save(REMOVED_FILE, roster),
                false => owned.save_roster(roster),
            }),
            save_hint: Box::new(move |member| hinted.save_hints(&[member])),
            own_thread: true,
            ..Self::new(network, listen, open_disk)
        })
    }

    /// A grantor with no founder, which stores no roster.
    pub fn new(network: Arc<dyn Network>, listen: impl Into<String>, open_disk: OpenDisk) -> Self {
        Self {
            network,
            identity: None,
            listen: listen.into(),
            open_disk,
            roster: None,
            save_roster: Box::new(|_| Ok(())),
            save_hint: Box::new(|_| Ok(())),
            founder: None,
            vouch: false,
            witness_gone: false,
            own_thread: false,
            merging: Merging::default(),
            connections: GRANTOR_CONNECTIONS,
            snapshot_bytes: 32 << 20,
            digest_every: Duration::from_secs(60),
            clock: || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64),
        }
    }
}

/// Release 0.4 left the mark of a removal in the home's own roster.
fn stored_roster(home: &Home) -> io::Result<Option<Roster>> {
    home.load(REMOVED_FILE)?.map_or_else(|| home.roster(), |removed| Ok(Some(removed)))
}
