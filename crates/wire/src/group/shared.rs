//! What a device's handles and their driver both see.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use countdown_link::Distances;
use countdown_model::check::Checked;
use countdown_model::group::{Endpoint, Roster};
use countdown_model::refill::Notice;
use countdown_model::{CapId, DeviceId, GroupId, Position, Release};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::followed::Followed;
use super::merger::Merger;
use crate::Network;

/// Where a `Group` keeps what it learns, for the next process.
pub trait GroupStore: Send + Sync {
    /// The members as last kept, perhaps by another process.
    fn kept_roster(&self) -> Option<Roster> {
        None
    }
    /// The group's members have changed.
    fn keep_roster(&self, roster: &Roster) -> io::Result<()>;
    /// The group's log is committed up to `position`.
    fn keep_seen(&self, group: GroupId, position: Position) -> io::Result<()>;
    /// `leader` now leads. See `Group::led_by`.
    fn keep_leader(&self, _leader: DeviceId) -> io::Result<()> {
        Ok(())
    }
    /// See `Group::note_neighbour`.
    fn kept_neighbour(&self) -> Option<Endpoint> {
        None
    }
    fn keep_neighbour(&self, _peer: &Endpoint) -> io::Result<()> {
        Ok(())
    }
    /// What a link has lately kept of the grantors' distances.
    fn kept_distances(&self) -> Distances {
        Distances::default()
    }
    /// More is known of the grantors' distances.
    fn keep_distances(&self, _distances: &Distances) -> io::Result<()> {
        Ok(())
    }
}

/// What a `RefillLink` hears.
#[derive(Debug)]
pub enum RefillEvent {
    Notice(Notice),
    Checked(Checked),
    /// A capability, and the reader that is about to use it here. Only a hint.
    Expect(CapId, DeviceId),
    /// The link has moved to another connection. Earlier batches and notices may be lost: report every line.
    Moved,
}

pub(super) struct Shared {
    pub(super) network: Arc<dyn Network>,
    pub(super) roster: Mutex<Roster>,
    /// As last heard.
    pub(super) leader: Mutex<Option<DeviceId>>,
    pub(super) distances: Mutex<Distances>,
    pub(super) seen_at_start: Position,
    /// When the link was made, which may be long before its first use.
    pub(super) started: Instant,
    pub(super) store: Option<Box<dyn GroupStore>>,
    /// The link that this one was made from. It stays connected, and so hears of changes first.
    pub(super) first: Option<Arc<Shared>>,
    /// See [`countdown_link::Link::cut_off_at`].
    pub(super) cut_off_at: Mutex<Option<Instant>>,
    /// The quickest round trip to the grantor that gets the work.
    pub(super) path: Mutex<Option<Duration>>,
    pub(super) grace: Mutex<countdown_link::Grace>,
    /// This device's work for the present leader, if it was appointed.
    pub(super) merger: Mutex<Option<Merger>>,
    pub(super) followed: Followed,
    pub(super) required: watch::Sender<Option<Release>>,
    /// See [`countdown_link::Link::ends_access`].
    pub(super) ends_access: AtomicBool,
}

pub fn now() -> std::time::Instant {
    Instant::now().into_std()
}
