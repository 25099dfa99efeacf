//! The peers that a client knows, with one connection to each, opened on demand. A peer that serves
//! both short and long reads gets a second for the long ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_model::Refusal;
use countdown_model::group::Endpoint;
use countdown_wire::Network;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::changes::Changes;
use super::connection::{self, Context};
use super::link::{Link, Phase, Request, Ticket};
use super::peer::{Fault, Peer, Standing, State};
use crate::Options;
use crate::timing::{MAX_STALL, RELAYED_DISTANCE, REVIEW_INTERVAL};

/// Shared by all of a client's capabilities.
pub struct Pool {
    context: Arc<Context>,
    max_links: usize,
    peers: Mutex<BTreeMap<Endpoint, Arc<Peer>>>,
    links: Mutex<Vec<Arc<Link>>>,
    served: AtomicU64,
}

impl Pool {
    pub fn new(network: Arc<dyn Network>, options: &Options) -> Self {
        let context = Context {
            network,
            observer: options.observer.clone(),
            changes: Changes::default(),
            patience: Mutex::default(),
            starved_at: Mutex::default(),
        };
        Self {
            context: Arc::new(context),
            max_links: options.connections,
            peers: Mutex::default(),
            links: Mutex::default(),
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
        let peer = Arc::new(Peer::new(endpoint.clone()));
        peers.insert(endpoint.clone(), peer.clone());
        peer
    }

    pub fn changes(&self) -> &Changes {
        &self.context.changes
    }

    /// Whether a dial has failed for want of a descriptor since `start`.
    pub fn was_starved_since(&self, start: Instant) -> bool {
        *self.context.starved_at.lock() >= Some(start)
    }

    pub fn random(&self) -> u64 {
        self.context.network.random()
    }

    /// Judges `peer`, and redials it in the background if it does not answer and that is due.
    pub fn standing(&self, peer: &Arc<Peer>, now: Instant) -> Standing {
        let mut state = peer.state.lock();
        if let Some(Phase::Silent { since }) = state.bulk.as_ref().map(|bulk| bulk.phase()) {
            if now < since + MAX_STALL {
                return Standing::Silent;
            }
            state.bulk.take().inspect(|bulk| bulk.retire());
        }
        let (standing, redial_at) = match state.link.as_ref().map(|link| link.phase()) {
            None | Some(Phase::Closed | Phase::Dialing) => return state.standing(now),
            Some(Phase::Up) => {
                state.redial.reset();
                return state.standing(now);
            }
            Some(Phase::Doubtful) if state.redial.current().is_zero() => return Standing::Silent,
            Some(Phase::Doubtful) => return Standing::Down,
            // The fault may be the relay's, and the next dial takes another.
            Some(Phase::Silent { .. }) if state.distance >= Some(RELAYED_DISTANCE) => {
                (Standing::Silent, now)
            }
            Some(Phase::Silent { since }) => (Standing::Silent, since + MAX_STALL),
            Some(Phase::Failed { at }) => (Standing::Down, at + state.redial.current()),
        };
        if now >= redial_at {
            if standing == Standing::Down {
                state.redial.next_delay();
            }
            // With no room for a connection, the dial is put off until the next read.
            self.replace_link(peer, &mut state, Phase::Doubtful, now).ok();
        }
        standing
    }

    /// Redials `peer` ahead of its back-off if its last connection failed, for a read that has
    /// nowhere else to go.
    pub fn hurry(&self, peer: &Arc<Peer>, now: Instant) {
        let mut state = peer.state.lock();
        if let Some(Phase::Failed { at }) = state.link.as_ref().map(|link| link.phase())
            && now >= at + REVIEW_INTERVAL / 2
        {
            state.redial.next_delay();
            self.replace_link(peer, &mut state, Phase::Doubtful, now).ok();
        }
    }

    /// Whether `peer` has answered anything that was sent at `since` or later. If not it is
    /// dialed or pinged, and [`Self::changes`] tells of its answer.
    pub fn probe(&self, peer: &Arc<Peer>, since: Instant, now: Instant) -> bool {
        self.link(peer, now).is_ok_and(|link| link.probe(since))
    }

    /// Queues a request for `peer`, whatever its standing.
    pub fn submit(
        &self,
        peer: &Arc<Peer>,
        request: Request,
        now: Instant,
    ) -> Result<Ticket, Refusal> {
        let link = self.link(peer, now)?;
        let bulk = request.is_long().then(|| self.bulk_link(peer, &link, now));
        bulk.flatten().unwrap_or(link).submit(request, now)
    }

    /// Records a verified reply from a peer that was chosen with this standing.
    pub fn on_served(&self, peer: &Peer, chosen_as: Standing, bytes: usize) {
        peer.on_served(bytes);
        self.served.fetch_add(1, Relaxed);
        if matches!(chosen_as, Standing::Avoided(Fault::Unable, _)) && peer.on_able() {
            self.changes().on_peer(peer.endpoint.device);
        }
    }

    /// Records that `peer` could not serve a read.
    pub fn on_unable(&self, peer: &Peer, now: Instant) {
        self.on_fault(peer, Fault::Unable, now);
    }

    /// Records a fault that may be the peer's own, or that of all.
    pub fn on_fault(&self, peer: &Peer, fault: Fault, now: Instant) {
        let mut state = peer.state.lock();
        if state.standing(now).is_serving() {
            state.failed_after = self.served();
        }
        drop(state);
        peer.avoid(fault, now);
    }

    /// Whether other peers have served since `peer` failed, so that the fault is its own.
    pub fn fails_alone(&self, peer: &Peer, standing: Standing) -> bool {
        match standing {
            Standing::Avoided(Fault::Lacking, _) => true,
            Standing::Avoided(..) => self.served() > peer.state.lock().failed_after,
            _ => false,
        }
    }

    /// How many reads all peers have served.
    pub fn served(&self) -> u64 {
        self.served.load(Relaxed)
    }

    /// The main connection to `peer`, whatever its standing.
    pub fn link(&self, peer: &Arc<Peer>, now: Instant) -> Result<Arc<Link>, Refusal> {
        let mut state = peer.state.lock();
        match state.link.clone().filter(|link| !link.phase().has_ended()) {
            Some(link) => Ok(link),
            None => self.replace_link(peer, &mut state, Phase::Dialing, now),
        }
    }

    /// The connection for long reads beside `link`, if that is worth having and is up.
    fn bulk_link(&self, peer: &Arc<Peer>, link: &Link, now: Instant) -> Option<Arc<Link>> {
        let mut state = peer.state.lock();
        if state.bulk.as_ref().is_none_or(|bulk| bulk.phase().has_ended()) && link.is_mixed() {
            // Its pings queue behind its own replies, and say nothing of the peer's load.
            state.bulk = self.dial(peer, false, Phase::Doubtful, now).ok();
        }
        state.bulk.clone().filter(|bulk| bulk.phase() == Phase::Up)
    }

    fn replace_link(
        &self,
        peer: &Arc<Peer>,
        state: &mut State,
        phase: Phase,
        now: Instant,
    ) -> Result<Arc<Link>, Refusal> {
        let link = self.dial(peer, true, phase, now)?;
        // The old connections live on for the replies that they are still owed.
        let old = [state.link.replace(link.clone()), state.bulk.take()];
        old.into_iter().flatten().for_each(|old| old.retire());
        Ok(link)
    }

    /// Opens a peer's main connection, or its second.
    fn dial(
        &self,
        peer: &Arc<Peer>,
        is_main: bool,
        phase: Phase,
        now: Instant,
    ) -> Result<Arc<Link>, Refusal> {
        let mut links = self.links.lock();
        links.retain(|link| !link.phase().has_ended());
        if links.len() >= self.max_links {
            let idle = links.iter().filter_map(|link| Some((link.idle_since()?, link)));
            let (_, oldest) = idle.min_by_key(|(since, _)| *since).ok_or_else(|| {
                let limit = self.max_links;
                Refusal::Unavailable(format!("all {limit} connections are busy; try later"))
            })?;
            oldest.close();
        }
        let link = Arc::new(Link::new(phase, now));
        links.push(link.clone());
        let (endpoint, record) = (peer.endpoint.clone(), (Arc::downgrade(peer), is_main));
        tokio::spawn(connection::run(link.clone(), endpoint, record, self.context.clone()));
        Ok(link)
    }
}
