//! The peers that a client knows, with one connection to each, opened on demand. A peer that serves
//! both short and long reads gets a second for the long ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::{DeviceId, Refusal};
use countdown_wire::Network;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::crowding::Crowding;
use crate::link::{Link, Phase};
use crate::{Observer, Options, driver};

/// After this much silence a fresh connection is tried, as TCP backs off far longer after a cut.
const REDIAL_SILENT: Duration = Duration::from_secs(2);
/// With this many peers cut off and no read served in between, the fault is with the grantors.
const MOST_LEFT: usize = 3;
const FIRST_SPELL: Duration = Duration::from_secs(2);
const LAST_SPELL: Duration = Duration::from_secs(16);
const FIRST_RETRY: Duration = Duration::from_millis(20);
const LAST_RETRY: Duration = Duration::from_secs(1);

/// Shared by all of a client's capabilities.
pub(crate) struct Pool {
    network: Arc<dyn Network>,
    observer: Option<Observer>,
    most_links: usize,
    crowding: Arc<Mutex<Crowding>>,
    peers: Mutex<BTreeMap<Endpoint, Arc<Peer>>>,
    links: Mutex<Vec<Arc<Link>>>,
    /// Peers that reads have left as cut off, since one was last served.
    left: Mutex<Vec<DeviceId>>,
    served: AtomicU64,
}

/// One serving peer.
pub(crate) struct Peer {
    pub endpoint: Endpoint,
    state: Mutex<PeerState>,
}

/// Whether a peer is worth asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fitness {
    Fit,
    /// It answers, but lately with nothing of use. Asked only if no other is fit.
    Shunned {
        until: Instant,
    },
    /// It may yet answer.
    Silent,
    /// The last connection to it failed.
    Down,
}

#[derive(Default)]
struct PeerState {
    link: Option<Arc<Link>>,
    bulk: Option<Arc<Link>>,
    /// Connections that failed since one last worked.
    failures: u32,
    shunned_until: Option<Instant>,
    /// The length of the latest spell that trouble earned it.
    spell: Duration,
}

impl Pool {
    pub fn new(network: Arc<dyn Network>, options: &Options) -> Self {
        Self {
            network,
            observer: options.observer.clone(),
            most_links: options.connections,
            crowding: Arc::default(),
            peers: Mutex::default(),
            links: Mutex::default(),
            left: Mutex::default(),
            served: AtomicU64::new(0),
        }
    }

    pub fn peer(&self, endpoint: &Endpoint) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(endpoint) {
            return peer.clone();
        }
        if peers.len().is_power_of_two() {
            peers.retain(|_, peer| Arc::strong_count(peer) > 1 || peer.is_connected());
        }
        let peer = Arc::new(Peer { endpoint: endpoint.clone(), state: Mutex::default() });
        peers.insert(endpoint.clone(), peer.clone());
        peer
    }

    /// Judges `peer`, and probes it in the background if it is bad and a probe is due.
    pub fn fitness(&self, peer: &Peer, now: Instant) -> Fitness {
        let mut state = peer.state.lock();
        if let Some(Phase::Silent { since }) = state.bulk.as_ref().map(|bulk| bulk.phase()) {
            if now < since + REDIAL_SILENT {
                return Fitness::Silent;
            }
            state.bulk.take().inspect(|bulk| bulk.retire());
        }
        let (fitness, probe_at) = match state.link.as_ref().map(|link| link.phase()) {
            None | Some(Phase::Closed | Phase::Dialing | Phase::Up) => {
                let until = state.shunned_until.filter(|until| now < *until);
                return until.map_or(Fitness::Fit, |until| Fitness::Shunned { until });
            }
            Some(Phase::Probing) if state.failures > 0 => return Fitness::Down,
            Some(Phase::Probing) => return Fitness::Silent,
            Some(Phase::Silent { since }) => (Fitness::Silent, since + REDIAL_SILENT),
            Some(Phase::Failed { at }) => {
                (Fitness::Down, at + (FIRST_RETRY * (1 << state.failures.min(8))).min(LAST_RETRY))
            }
        };
        if now >= probe_at {
            state.failures = if fitness == Fitness::Down { state.failures + 1 } else { 0 };
            // With no room for a connection, the probe is put off until the next read.
            self.open(peer, &mut state, Phase::Probing, now).ok();
        }
        fitness
    }

    /// Whether a read may leave `peer`, which is cut off, for a mirror.
    pub fn may_leave(&self, peer: &Peer) -> bool {
        let (mut left, device) = (self.left.lock(), peer.endpoint.device);
        if left.len() < MOST_LEFT && !left.contains(&device) {
            left.push(device);
        }
        left.contains(&device)
    }

    pub fn on_served(&self) {
        self.left.lock().clear();
        self.served.fetch_add(1, Relaxed);
    }

    /// How many reads any peer has served.
    pub fn served(&self) -> u64 {
        self.served.load(Relaxed)
    }

    /// The connection to `peer`, whatever its fitness.
    pub fn link(&self, peer: &Peer, now: Instant) -> Result<Arc<Link>, Refusal> {
        let mut state = peer.state.lock();
        match state.link.clone().map(|link| (link.phase(), link)) {
            None | Some((Phase::Closed | Phase::Failed { .. }, _)) => {
                self.open(peer, &mut state, Phase::Dialing, now)
            }
            Some((phase, link)) => {
                if phase == Phase::Up {
                    state.failures = 0;
                }
                Ok(link)
            }
        }
    }

    /// The connection for long reads beside `link`, if that is worth having and is up.
    pub fn bulk_link(&self, peer: &Peer, link: &Link, now: Instant) -> Option<Arc<Link>> {
        let mut state = peer.state.lock();
        if state.bulk.as_ref().is_none_or(|bulk| bulk.phase().has_ended()) && link.is_mixed() {
            // Its pings queue behind its own replies, and say nothing of a crowd.
            state.bulk = self.dial(peer, Phase::Probing, Arc::default(), now).ok();
        }
        state.bulk.clone().filter(|bulk| bulk.phase() == Phase::Up)
    }

    fn open(
        &self,
        peer: &Peer,
        state: &mut PeerState,
        phase: Phase,
        now: Instant,
    ) -> Result<Arc<Link>, Refusal> {
        let link = self.dial(peer, phase, self.crowding.clone(), now)?;
        // The old connections live on for the replies that they are still owed.
        let old = [state.link.replace(link.clone()), state.bulk.take()];
        old.into_iter().flatten().for_each(|old| old.retire());
        Ok(link)
    }

    fn dial(
        &self,
        peer: &Peer,
        phase: Phase,
        crowding: Arc<Mutex<Crowding>>,
        now: Instant,
    ) -> Result<Arc<Link>, Refusal> {
        let mut links = self.links.lock();
        links.retain(|link| !link.phase().has_ended());
        if links.len() >= self.most_links {
            let idle = links.iter().filter_map(|link| Some((link.idle_since()?, link)));
            let (_, oldest) = idle.min_by_key(|(since, _)| *since).ok_or_else(|| {
                let limit = self.most_links;
                Refusal::Unavailable(format!("all {limit} connections are busy; try later"))
            })?;
            oldest.close();
        }
        let link = Arc::new(Link::new(phase, now));
        links.push(link.clone());
        let (network, observer) = (self.network.clone(), self.observer.clone());
        tokio::spawn(driver::run(link.clone(), network, peer.endpoint.clone(), observer, crowding));
        Ok(link)
    }
}

impl Peer {
    /// Whether a fit mirror is to be preferred, though this peer is fit too.
    pub fn is_crowded(&self, now: Instant) -> bool {
        let until = self.state.lock().link.as_ref().and_then(|link| *link.crowded_until.lock());
        until.is_some_and(|until| now < until)
    }

    fn is_connected(&self) -> bool {
        self.state.lock().link.as_ref().is_some_and(|link| !link.phase().has_ended())
    }

    /// Puts the peer behind the others for a spell, which doubles while the trouble comes back.
    pub fn note_trouble(&self, now: Instant) {
        let mut state = self.state.lock();
        state.spell = match state.shunned_until {
            Some(until) if now < until => return,
            Some(until) if now < until + state.spell => (2 * state.spell).min(LAST_SPELL),
            _ => FIRST_SPELL,
        };
        state.shunned_until = Some(now + state.spell);
    }

    /// Puts the peer behind the others until `until`.
    pub fn shun(&self, until: Instant) {
        let mut state = self.state.lock();
        state.shunned_until = state.shunned_until.max(Some(until));
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        let PeerState { link, bulk, .. } = self.state.get_mut();
        link.iter().chain(&*bulk).for_each(|link| link.retire());
    }
}
