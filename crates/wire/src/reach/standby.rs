//! The called device's side: one idle leg to each of its first working relays, and the calls that come on them.
//!
//! It cannot tell a relay that rings from one that only answers pings, so it relies on none alone. It
//! asks the group for relays at its start, and while one is missing or it has no second.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::query::{Answer, Query};
use countdown_model::relay::{ANSWER_LIMIT, FromRelay, HEARTBEAT, Reason, ToRelay, Whereabouts};
use countdown_model::ways::own_relays;
use countdown_model::{Backoff, DeviceId};
use futures::future::{BoxFuture, OptionFuture, ready};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Leg;
use super::interfaces::{self, Changes};
use super::meeting::Meeting;
use crate::frame::Call;
use crate::tls::HANDSHAKE_LIMIT;
use crate::{Connection, Group, Network, Tls};

/// At how many relays a device stands by. Its others are spares for those that fail.
const POSTS_MANNED: usize = 3;
const REDIAL: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(5));
/// The first delay lets a dead relay's devices reach their next one without asking the grantors.
const ASK_AGAIN: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(60));
/// The longest delay while the group has relays and none has the device. One may have moved.
const ASK_WHILE_LOST: Duration = Duration::from_secs(10);
/// The time between pings while it has readers. They give up seconds after a router has silently
/// changed its address, and only a ping finds that out. It is also the longest pause between dials
/// while it has had readers lately.
const BUSY_HEARTBEAT: Duration = Duration::from_secs(1);
/// For this long after its last reader, another may be trying to call.
const READ_LATELY: Duration = Duration::from_secs(60);
/// Most legs that are opened together for a crowd of callers.
const MAX_LEGS: usize = 32;
/// Most calls from one relay that are being answered at once. Each takes about a dozen sockets.
const MAX_CALLS: usize = 2 * MAX_LEGS;

/// Keeps a device within reach of callers that cannot dial it.
pub struct Standby(Arc<Shared>);

struct Shared {
    tls: Tls,
    calls: mpsc::Sender<Connection>,
    /// How many relays have the device now.
    standing: AtomicUsize,
    network_changed: Notify,
    /// Each caller's connection holds a copy.
    in_use: Arc<()>,
    /// When it was last rung, or seen to have a reader.
    read_at: Mutex<Option<Instant>>,
}

/// One of the device's own relays.
struct Post {
    relay: Endpoint,
    room: Arc<Room>,
    kept: Option<Kept>,
    redial: Backoff,
    redial_at: Instant,
    has_failed: bool,
}

/// The task that keeps legs at a relay. Dropping this ends it.
struct Kept {
    task: AbortHandle,
    presence: Arc<Presence>,
}

/// Whether a relay has confirmed a leg.
struct Presence {
    shared: Arc<Shared>,
    stands: AtomicBool,
}

/// Bounds the calls from one relay. It outlasts the legs, as the calls do.
struct Room {
    places: Arc<Semaphore>,
    /// Ends the oldest call that has its connection, and only waits for a more direct one.
    crowded: Notify,
}

struct Ring {
    leg: Leg,
    caller: DeviceId,
    at: Whereabouts,
    waiting: u32,
}

impl Standby {
    /// Will hand the connections of callers to `calls`.
    pub fn new(tls: Tls, calls: mpsc::Sender<Connection>) -> Self {
        let (standing, network_changed, in_use, read_at) = Default::default();
        Self(Arc::new(Shared { tls, calls, standing, network_changed, in_use, read_at }))
    }

    /// How many relays can ring this device now.
    pub fn relays(&self) -> usize {
        self.0.standing.load(Relaxed)
    }

    /// Stands by for ever.
    pub async fn run(&self, group: &Group) {
        let shared = &self.0;
        let (mut posts, mut tasks) = (Vec::<Post>::new(), JoinSet::new());
        let (changes, mut addresses) = (Changes::watch(), interfaces::addresses());
        let (mut asking, mut ask_again) = (Some(ask(group)), ASK_AGAIN);
        let mut ask_at = None;
        loop {
            let redial_at = self.man(&mut posts, &mut tasks);
            let until = |at: Option<Instant>| OptionFuture::from(at.map(sleep_until));
            let mut is_in_doubt = false;
            tokio::select! {
                biased;
                Some(ended) = tasks.join_next_with_id() => if let Ok((task, error)) = ended {
                    if posts.iter_mut().any(|post| post.on_end(task, &error, shared.tls.random())) {
                        ask_again.reset();
                        ask_at = ask_at.filter(|at| *at < Instant::now() + ANSWER_LIMIT);
                    }
                    is_in_doubt = true;
                },
                Some(relays) = OptionFuture::from(asking.as_mut()) => {
                    if let Some(relays) = relays {
                        posts = relays.into_iter().map(|it| Post::among(&mut posts, it)).collect();
                    }
                    (asking, is_in_doubt) = (None, true);
                }
                () = changes.next() => {
                    // A leg from an old address is dead, and tells callers of the wrong LAN.
                    let has_moved = std::mem::replace(&mut addresses, interfaces::addresses()) != addresses;
                    for post in &mut posts {
                        if has_moved { post.kept = None; }
                        post.redial_at = Instant::now();
                    }
                    shared.network_changed.notify_waiters();
                }
                Some(()) = until(ask_at) => {
                    ask_at = None;
                    if self.relays() < needed(&posts).max(2) {
                        asking = Some(ask(group));
                    }
                }
                Some(()) = until(redial_at) => {}
            }
            if is_in_doubt && ask_at.is_none() {
                let is_lost = !posts.is_empty() && self.relays() == 0;
                let delay = next_ask(&mut ask_again, is_lost, shared.tls.random());
                ask_at = Some(Instant::now() + delay);
            }
        }
    }

    /// Keeps legs at the posts that are [`needed`]. Returns when to look again.
    fn man(&self, posts: &mut [Post], tasks: &mut JoinSet<io::Error>) -> Option<Instant> {
        let (now, (posts, spares)) = (Instant::now(), posts.split_at_mut(needed(posts)));
        spares.iter_mut().for_each(|it| it.kept = None);
        for post in posts.iter_mut().filter(|it| it.kept.is_none() && it.redial_at <= now) {
            let presence = Arc::new(Presence { shared: self.0.clone(), stands: false.into() });
            let task = tasks.spawn(keep(post.relay.clone(), post.room.clone(), presence.clone()));
            post.kept = Some(Kept { task, presence });
        }
        posts.iter().filter(|post| post.kept.is_none()).map(|post| post.redial_at).min()
    }
}

/// How many of the first `posts` it takes to have [`POSTS_MANNED`] that work, or else all.
fn needed(posts: &[Post]) -> usize {
    let mut working = posts.iter().enumerate().filter(|(_, it)| it.is_working());
    working.nth(POSTS_MANNED - 1).map_or(posts.len(), |(place, _)| place + 1)
}

/// How long to wait before the group is asked for its relays again.
fn next_ask(ask_again: &mut Backoff, is_lost: bool, random: u64) -> Duration {
    let longest = Backoff::new(ASK_WHILE_LOST, ASK_WHILE_LOST).next_jittered(random);
    let delay = ask_again.next_jittered(random);
    if is_lost { delay.min(longest) } else { delay }
}

fn ask(group: &Group) -> BoxFuture<'_, Option<Vec<Endpoint>>> {
    async move {
        let Ok(Answer::Relays(all)) = group.query(Query::Relays).await else { return None };
        let all: Vec<_> = all.into_iter().map(|relay| relay.endpoint).collect();
        Some(own_relays(group.network().device(), &all))
    }
    .boxed()
}

impl Shared {
    fn is_read(&self) -> bool {
        let is_read = Arc::strong_count(&self.in_use) > 1;
        if is_read {
            self.note_reader();
        }
        is_read
    }

    fn note_reader(&self) {
        *self.read_at.lock() = Some(Instant::now());
    }

    fn was_read_lately(&self) -> bool {
        self.read_at.lock().is_some_and(|at| at.elapsed() < READ_LATELY)
    }
}

impl Post {
    /// The post for `relay`, taken out of `known` if it is there.
    fn among(known: &mut Vec<Self>, relay: Endpoint) -> Self {
        match known.iter().position(|post| post.relay == relay) {
            Some(place) => known.swap_remove(place),
            None => {
                let room = Arc::new(Room::new());
                Self {
                    relay,
                    room,
                    kept: None,
                    redial: REDIAL,
                    redial_at: Instant::now(),
                    has_failed: false,
                }
            }
        }
    }

    /// A relay that has once failed counts only while it has the device.
    fn is_working(&self) -> bool {
        !self.has_failed || self.kept.as_ref().is_some_and(|it| it.presence.stands.load(Relaxed))
    }

    /// Says whether the device stood by here until now.
    fn on_end(&mut self, task: tokio::task::Id, error: &io::Error, random: u64) -> bool {
        let Some(kept) = self.kept.take_if(|kept| kept.task.id() == task) else { return false };
        self.has_failed = true;
        let stood_by = kept.presence.stands.load(Relaxed);
        if stood_by {
            self.redial.reset();
        }
        if self.redial.current().is_zero() {
            tracing::warn!(relay = %self.relay, %error, "no connection to a relay");
        }
        let mut pause = self.redial.next_jittered(random);
        // Idle devices are many, and would flood a relay that returns.
        if kept.presence.shared.was_read_lately() && error.kind() != io::ErrorKind::ResourceBusy {
            pause = pause.min(Backoff::new(BUSY_HEARTBEAT, BUSY_HEARTBEAT).next_jittered(random));
        }
        self.redial_at = Instant::now() + pause;
        stood_by
    }
}

impl Room {
    fn new() -> Self {
        Self { places: Arc::new(Semaphore::new(MAX_CALLS)), crowded: Notify::new() }
    }

    async fn enter(&self) -> OwnedSemaphorePermit {
        if self.places.available_permits() == 0 {
            self.crowded.notify_one();
        }
        self.places.clone().acquire_owned().await.expect("it is never closed")
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Presence {
    fn confirm(&self) {
        if !self.stands.swap(true, Relaxed) {
            self.shared.standing.fetch_add(1, Relaxed);
        }
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        self.shared.standing.fetch_sub(self.stands.load(Relaxed).into(), Relaxed);
    }
}

/// Replaces each leg that a call uses up, until the relay fails.
async fn keep(relay: Endpoint, room: Arc<Room>, presence: Arc<Presence>) -> io::Error {
    let (shared, mut legs, mut wanted) = (&presence.shared, stream::FuturesUnordered::new(), 1);
    loop {
        while legs.len() < wanted {
            legs.push(wait_for_ring(&relay, &presence));
        }
        wanted = 1;
        match legs.next().await.expect("a leg is open") {
            Ok(Some(ring)) => {
                wanted = (ring.waiting as usize).saturating_add(1).min(MAX_LEGS);
                let place = room.enter().await;
                let call = timeout(HANDSHAKE_LIMIT, answer(ring, shared.clone(), room.clone()));
                tokio::spawn(call.map(|_| drop(place)));
            }
            _ if !legs.is_empty() => {}
            // Two copies of a home would otherwise replace each other's leg without pause.
            Ok(None) => sleep(REDIAL.clone().next_delay()).await,
            Err(error) => return error,
        }
    }
}

/// Opens one leg, and pings on it. Gives `None` if a newer leg takes its place.
async fn wait_for_ring(relay: &Endpoint, presence: &Presence) -> io::Result<Option<Ring>> {
    let Shared { tls, network_changed, .. } = &*presence.shared;
    let mut leg = timeout(HANDSHAKE_LIMIT, tls.dial_leg(relay)).await??;
    leg.send(&ToRelay::StandBy(tls.local(&leg)?)).await?;
    let (mut is_owed, mut is_new) = (true, true);
    loop {
        let limit = match is_owed {
            true => ANSWER_LIMIT,
            // The leg may be here before the connection of the call that used up the last one.
            false if std::mem::take(&mut is_new) || presence.shared.is_read() => BUSY_HEARTBEAT,
            false => HEARTBEAT,
        };
        let heard = tokio::select! {
            biased;
            heard = leg.message(limit) => heard,
            () = network_changed.notified(), if !is_owed => Err(io::ErrorKind::TimedOut.into()),
        };
        match heard {
            Ok(FromRelay::StandingBy) => {
                presence.confirm();
                is_owed = false;
            }
            Ok(FromRelay::Ring { caller, at, waiting }) => {
                presence.confirm();
                presence.shared.note_reader();
                return Ok(Some(Ring { leg, caller, at, waiting }));
            }
            Ok(FromRelay::Closing(Reason::Replaced)) => return Ok(None),
            Ok(FromRelay::Closing(reason)) => return Err(io::Error::other(reason)),
            Ok(FromRelay::Calling(_) | FromRelay::Busy) => {
                return Err(io::Error::other("the relay answered no call"));
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut && !is_owed => {
                leg.send(&ToRelay::Ping).await?;
                is_owed = true;
            }
            Err(error) => return Err(error),
        }
    }
}

/// Shakes hands on every socket of the call. The caller chooses, and closes the rest.
async fn answer(ring: Ring, shared: Arc<Shared>, room: Arc<Room>) -> io::Result<()> {
    let Ring { mut leg, caller, at, .. } = ring;
    let meeting = Meeting::open(&shared.tls, &leg)?;
    leg.send(&ToRelay::Accept).await?;
    let tls = shared.tls.clone();
    let handshake = move |tcp| {
        let tls = tls.clone();
        async move { tls.accept_over(tcp).await }
    };
    let relayed = stream::once(handshake(leg.into_socket())).filter_map(|it| ready(it.ok()));
    let direct = meeting.connections(&at, handshake).map(|connection| (connection, false));
    let mut all = stream::select(direct, relayed.map(|connection| (connection, true)).boxed());
    let (mut crowded, mut is_through) = (pin!(room.crowded.notified()), false);
    loop {
        let (mut connection, is_relayed) = tokio::select! {
            biased;
            next = all.next() => match next {
                Some(next) => next,
                None => return Ok(()),
            },
            () = &mut crowded, if is_through => return Ok(()),
        };
        if connection.remote == caller {
            is_through = true;
            let _in_use = Some(shared.in_use.clone());
            connection.call = Call { is_relayed, shortcut: None, _in_use };
            let _ = shared.calls.send(connection).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;

    #[tokio::test(start_paused = true)]
    async fn only_dials_that_a_relay_never_confirmed_add_to_the_pause() {
        let tls = Tls::new(&Identity::generate());
        let relay = Endpoint { device: tls.device(), address: String::new() };
        let Standby(shared) = Standby::new(tls, mpsc::channel(1).0);
        let mut post = Post::among(&mut Vec::new(), relay);
        let mut pause_after = |stood: bool| {
            let task = tokio::spawn(async {}).abort_handle();
            let presence = Arc::new(Presence { shared: shared.clone(), stands: stood.into() });
            post.kept = Some(Kept { task: task.clone(), presence });
            post.on_end(task.id(), &io::ErrorKind::ConnectionReset.into(), 0);
            (post.redial_at - Instant::now()).as_millis()
        };
        assert_eq!(
            [false, false, false, true, false].map(&mut pause_after),
            [100, 200, 400, 100, 200]
        );

        shared.note_reader();
        assert_eq!([false; 6].map(&mut pause_after), [400, 800, 1_000, 1_000, 1_000, 1_000]);
        sleep(READ_LATELY).await;
        assert_eq!(pause_after(false), 5_000);
    }

    #[test]
    fn only_a_device_that_has_lost_all_its_relays_keeps_asking_often() {
        let delays = |is_lost| {
            let mut ask_again = ASK_AGAIN;
            [(); 7].map(|()| next_ask(&mut ask_again, is_lost, 0).as_secs())
        };
        assert_eq!(delays(false), [2, 4, 8, 16, 32, 60, 60]);
        assert_eq!(delays(true), [2, 4, 8, 10, 10, 10, 10]);
    }
}
