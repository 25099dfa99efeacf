//! What the client knows of one serving peer: its connections, and whether to avoid it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::{Backoff, CapId, Load};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::link::Link;
use super::pace::Pace;
use crate::timing::{FIRST_RETRY, MAX_AVOID, MAX_STALL, MIN_AVOID, OVERDUE, REVIEW_INTERVAL};

/// One serving peer.
pub struct Peer {
    pub endpoint: Endpoint,
    pub(super) state: Mutex<State>,
    served: AtomicU64,
    /// Its refusals that did not say that it is unable to serve.
    verdicts: AtomicU64,
    bytes_served: AtomicU64,
    /// About how many bytes its unanswered requests will bring.
    owed: AtomicU64,
}

/// Counts a request's bytes as owed by its peer, until it is dropped.
pub struct Owed(Arc<Peer>, u64);

/// What a peer's pongs have shown.
#[derive(Clone, Copy, Debug)]
pub struct Figures {
    pub at: Instant,
    /// Its load from other clients, and from this one.
    pub others: u32,
    pub own: u32,
    /// The shorter wait of its last two pings, as one alone may have met a passing stall.
    pub queue: Duration,
}

/// Whether a peer is worth asking. Better ones sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Ready,
    /// It answers, but is asked only if no mirror is ready.
    Avoided(Fault, Instant),
    /// It may yet answer.
    Silent,
    /// The last connection to it failed.
    Down,
}

/// Why a peer is avoided. Milder faults sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// It is an on-demand mirror, and could not fetch what a full copy then served.
    Lacking,
    /// It could not serve a read: it has no majority, is overloaded or is stopping.
    Unable,
    /// It sent bytes that do not verify, or never answered a read.
    Broken,
}

pub(super) struct State {
    pub link: Option<Arc<Link>>,
    /// A second connection, for long reads.
    pub bulk: Option<Arc<Link>>,
    /// Paces dials after a failure. Reset when a connection works.
    pub redial: Backoff,
    avoid_until: Option<(Fault, Instant)>,
    avoid_for: Backoff,
    /// The shortest round trip of its latest main connection.
    pub distance: Option<Duration>,
    /// How many reads all peers had served when it failed one.
    pub failed_after: u64,
    /// When its last pong came, and whether that said that it reaches the grantors.
    word: Option<(Instant, bool)>,
    /// When a pong last said that it was fetching for this client.
    fetching_at: Option<Instant>,
    /// When a waiting read last checked whether it can serve again.
    checked_at: Option<Instant>,
    figures: Option<Figures>,
    last_queue: Duration,
    pub pace: Pace,
    /// This client's load on it, and the start of that estimate's time.
    own_load: (Load, Instant),
}

impl Peer {
    pub(super) fn new(endpoint: Endpoint) -> Self {
        let state = State {
            link: None,
            bulk: None,
            redial: Backoff::new(4 * FIRST_RETRY, MAX_STALL),
            avoid_until: None,
            avoid_for: Backoff::new(MIN_AVOID, MAX_AVOID),
            distance: None,
            failed_after: 0,
            word: None,
            fetching_at: None,
            checked_at: None,
            figures: None,
            pace: Pace::default(),
            last_queue: Duration::ZERO,
            own_load: (Load::default(), Instant::now()),
        };
        Self {
            endpoint,
            state: Mutex::new(state),
            served: 0.into(),
            verdicts: 0.into(),
            bytes_served: 0.into(),
            owed: 0.into(),
        }
    }

    /// Puts the peer behind its mirrors. For one that is unable, the time doubles while that recurs.
    pub fn avoid(&self, fault: Fault, now: Instant) {
        let state = &mut *self.state.lock();
        match state.avoid_until {
            Some((known, until)) if now < until && fault <= known => return,
            Some((_, until)) if now >= until + state.avoid_for.current() => state.avoid_for.reset(),
            _ => {}
        }
        let time = match fault {
            Fault::Lacking | Fault::Unable => state.avoid_for.next_delay(),
            Fault::Broken => MAX_AVOID,
        };
        state.avoid_until = Some((fault, now + time));
    }

    pub(super) fn on_served(&self, bytes: usize) {
        self.served.fetch_add(1, Relaxed);
        self.bytes_served.fetch_add(bytes as u64, Relaxed);
    }

    pub(super) fn on_pong(&self, load: u32, queue: Duration, now: Instant) {
        let state = &mut *self.state.lock();
        let (own_load, since) = &mut state.own_load;
        let own = own_load.observe(now - *since, self.served(), self.bytes_served.load(Relaxed));
        let queue = queue.min(std::mem::replace(&mut state.last_queue, queue));
        state.figures = Some(Figures { at: now, others: load.saturating_sub(own), own, queue });
    }

    /// The time that a MiB takes from it, once it has sent enough, and when that was last seen.
    pub fn per_mib(&self) -> Option<(Duration, Instant)> {
        self.state.lock().pace.per_mib()
    }

    pub fn owe(self: &Arc<Self>, bytes: u32) -> Owed {
        self.owed.fetch_add(bytes.into(), Relaxed);
        Owed(self.clone(), bytes.into())
    }

    pub fn owed(&self) -> u64 {
        self.owed.load(Relaxed)
    }

    pub fn figures(&self) -> Option<Figures> {
        self.state.lock().figures
    }

    /// The peer has shown, or says, that it can get units. Returns whether that is news.
    pub(super) fn on_able(&self) -> bool {
        let mut state = self.state.lock();
        state.word.take_if(|(_, is_able)| !*is_able);
        state.avoid_until.take_if(|(fault, _)| *fault == Fault::Unable).is_some()
    }

    pub(super) fn on_word(&self, is_able: bool, now: Instant) {
        self.state.lock().word = Some((now, is_able));
    }

    /// Whether it reaches the grantors, if it has said lately.
    pub fn says_able(&self, now: Instant) -> Option<bool> {
        self.state.lock().word.filter(|(at, _)| now < *at + MAX_STALL).map(|(_, is_able)| is_able)
    }

    pub(super) fn on_fetching(&self, now: Instant) {
        self.state.lock().fetching_at = Some(now);
    }

    /// Whether it has lately lacked what this client asked for, and so depends on its own sources.
    pub fn is_fetching(&self, now: Instant) -> bool {
        self.state.lock().fetching_at.is_some_and(|at| now < at + OVERDUE)
    }

    /// Whether a waiting read may check on the peer now. One does it for all, by a request or a
    /// ping, so a peer in trouble gets no more of those however many reads wait.
    pub fn is_check_due(&self, now: Instant) -> bool {
        self.state.lock().checked_at.is_none_or(|at| now >= at + REVIEW_INTERVAL)
    }

    pub fn on_checked(&self, now: Instant) {
        self.state.lock().checked_at = Some(now);
    }

    /// The round trip to it with empty queues, if it was ever connected.
    pub fn distance(&self) -> Option<Duration> {
        self.state.lock().distance
    }

    /// How many reads it has served this client.
    pub fn served(&self) -> u64 {
        self.served.load(Relaxed)
    }

    /// It has refused a read for a reason that asking again would not change.
    pub fn on_verdict(&self) {
        self.verdicts.fetch_add(1, Relaxed);
    }

    /// How many of this client's reads it has served or given a verdict on.
    pub fn decided(&self) -> u64 {
        self.served() + self.verdicts.load(Relaxed)
    }

    /// Tells the peer that the reads of `cap` have left. It is never dialed for that.
    pub fn release(&self, cap: CapId) {
        self.state.lock().link.iter().for_each(|link| link.release(cap));
    }

    pub(super) fn is_connected(&self) -> bool {
        self.state.lock().link.as_ref().is_some_and(|link| !link.phase().has_ended())
    }
}

impl State {
    /// The standing of a peer whose connection is in order.
    pub fn standing(&self, now: Instant) -> Standing {
        match self.avoid_until {
            Some((fault, until)) if now < until => Standing::Avoided(fault, until),
            _ => Standing::Ready,
        }
    }
}

impl Standing {
    /// Whether nothing suggests that the peer would fail a read.
    pub fn is_serving(self) -> bool {
        self == Self::Ready
    }
}

impl Drop for Owed {
    fn drop(&mut self) {
        self.0.owed.fetch_sub(self.1, Relaxed);
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        let State { link, bulk, .. } = self.state.get_mut();
        link.iter().chain(&*bulk).for_each(|link| link.retire());
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::DeviceId;

    use super::*;

    fn peer() -> Peer {
        Peer::new(Endpoint { device: DeviceId::default(), address: String::new() })
    }

    /// Returns for how many seconds the peer is then avoided.
    fn fail(peer: &Peer, fault: Fault, now: Instant) -> u64 {
        peer.avoid(fault, now);
        let Standing::Avoided(_, until) = peer.state.lock().standing(now) else { panic!() };
        (until - now).as_secs()
    }

    #[test]
    fn a_peer_that_keeps_failing_is_avoided_for_longer_until_it_has_had_a_good_spell() {
        let (peer, start) = (peer(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let times = [0, 1, 2, 6, 14, 30, 99].map(|s| fail(&peer, Fault::Unable, at(s)));
        assert_eq!(times, [2, 1, 4, 8, 16, 30, 2]);
    }
}
