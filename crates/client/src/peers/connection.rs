//! The one task of a connection to a peer: it dials, moves frames both ways and watches the clock,
//! so that a read needs no task or timer of its own.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;

use bytes::Bytes;
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, ToPeer};
use countdown_model::{DeviceId, Refusal};
use countdown_wire::{Connection, FrameReader, Network};
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::changes::Changes;
use super::link::{Lateness, Link, Phase};
use super::peer::Peer;
use super::silence::{NextStep, Patience, SilenceTimer};
use crate::timing::{IDLE, MIN_SILENCE, OVERDUE, PING_AFTER, RELAYED_DISTANCE};
use crate::{Exchange, Observer, raw};

/// What all of a client's connections share.
pub struct Context {
    pub network: Arc<dyn Network>,
    pub observer: Option<Observer>,
    pub changes: Changes,
    pub patience: Mutex<Patience>,
    /// When a dial last failed because this machine had no descriptor for it.
    pub starved_at: Mutex<Option<Instant>>,
}

/// Runs `link` until it fails or is of no more use. Only the pings of a peer's main link tell of that peer.
pub async fn run(
    link: Arc<Link>,
    endpoint: Endpoint,
    (record, is_main): (Weak<Peer>, bool),
    context: Arc<Context>,
) {
    let started = Instant::now();
    let (error, failed) = match dial(&link, &context, &endpoint).await {
        Err(error) => {
            if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                *context.starved_at.lock() = Some(Instant::now());
            }
            (error, true)
        }
        Ok(connection) => {
            let now = Instant::now();
            let mut driver = Driver {
                link: &link,
                peer: endpoint.device,
                blamed: if is_main { record.clone() } else { Weak::new() },
                record,
                partial: None,
                context: &context,
                received: connection.reader.received(),
                connection,
                shortcut: None,
                liveness: SilenceTimer::new(now - started, now),
                answered: false,
                watching: false,
                silent_since: None,
                cut_off: false,
                check_at: now + IDLE,
            };
            link.on_answer(started);
            driver.note_distance();
            driver.enter_up();
            if now - started > MIN_SILENCE {
                // The handshake may have sat out a pause. A ping corrects the guess that it gave.
                link.probe(now);
            }
            let Err(error) = driver.exchange().await else { return link.enter(Phase::Closed) };
            // A peer may close a connection that it has served on. One that hangs up on every new
            // connection must not be redialed in a loop.
            (error, link.is_owed() || !driver.answered)
        }
    };
    tracing::debug!(peer = %endpoint, %error, "connection to a peer ended");
    link.enter(if failed { Phase::Failed { at: Instant::now() } } else { Phase::Closed });
    context.changes.on_peer(endpoint.device);
}

async fn dial(link: &Link, context: &Context, endpoint: &Endpoint) -> io::Result<Connection> {
    let mut dialing = pin!(timeout(OVERDUE, context.network.dial(endpoint)));
    let patience = context.patience.lock().at(Instant::now());
    // Nothing has been sent yet, so readers can try a mirror meanwhile for free.
    tokio::select! {
        biased;
        dialed = &mut dialing => return dialed?,
        () = sleep(patience) => link.enter(Phase::Doubtful),
    }
    let called_at = Instant::now();
    dialing.await?.inspect(|_| context.patience.lock().on_spoke(called_at, Instant::now()))
}

/// The next frame, or `None` as soon as part of one takes the reader's count past `received`.
async fn arrival(reader: &mut FrameReader, received: u64) -> io::Result<Option<Bytes>> {
    poll_fn(|context| {
        let frame = pin!(reader.frame()).poll(context);
        match frame {
            Poll::Pending if reader.received() != received => Poll::Ready(Ok(None)),
            frame => frame.map_ok(Some),
        }
    })
    .await
}

struct Driver<'a> {
    link: &'a Link,
    peer: DeviceId,
    record: Weak<Peer>,
    /// The same, if this is its main link.
    blamed: Weak<Peer>,
    /// When part of the next frame was first seen, and the count of bytes then.
    partial: Option<(Instant, u64)>,
    context: &'a Context,
    connection: Connection,
    /// A direct connection. It takes over once the relayed one is owed nothing.
    shortcut: Option<Connection>,
    liveness: SilenceTimer,
    /// The reader's count of bytes when we last looked.
    received: u64,
    /// The peer has sent a whole frame.
    answered: bool,
    /// Whether `check_at` follows the liveness verdicts rather than the idle limit.
    watching: bool,
    silent_since: Option<Instant>,
    /// The peer has said that it cannot reach the grantors, and served nothing since.
    cut_off: bool,
    check_at: Instant,
}

impl Driver<'_> {
    async fn exchange(&mut self) -> io::Result<()> {
        let mut timer = pin!(sleep_until(self.check_at));
        let mut work = pin!(self.link.work.notified());
        let mut shortcut = pin!(self.connection.shortcut().fuse());
        loop {
            let Connection { reader, writer, .. } = &mut self.connection;
            let flushing = writer.pending() > 0;
            tokio::select! {
                biased;
                flushed = writer.flush(), if flushing => flushed?,
                () = &mut work, if !flushing => {
                    work.set(self.link.work.notified());
                    // Readers that are ready to run add their requests to the same write.
                    tokio::task::yield_now().await;
                    self.send()?;
                }
                direct = &mut shortcut => self.shortcut = direct,
                arrived = arrival(reader, self.received) => self.receive(arrived?)?,
                () = &mut timer => {
                    if !self.check(Instant::now())? {
                        return Ok(());
                    }
                }
            }
            self.take_shortcut()?;
            if self.connection.writer.pending() == 0 && self.link.is_spent() {
                return Ok(());
            }
            if timer.deadline() != self.check_at {
                timer.as_mut().reset(self.check_at);
            }
        }
    }

    fn take_shortcut(&mut self) -> io::Result<()> {
        let is_drained =
            |_: &mut _| self.connection.writer.pending() == 0 && !self.link.has_requests_out();
        let Some(direct) = self.shortcut.take_if(is_drained) else { return Ok(()) };
        (self.received, self.connection) = (direct.reader.received(), direct);
        self.liveness = SilenceTimer::new(2 * self.liveness.round_trip().min(), Instant::now());
        self.note_distance();
        self.send()
    }

    fn send(&mut self) -> io::Result<()> {
        if self.shortcut.is_some() {
            return Ok(());
        }
        let now = Instant::now();
        if !self.link.has_requests_out() {
            self.liveness.restart_quiet(now);
        }
        self.ping_if_wanted(now)?;
        let mut pushed = Ok(());
        self.link.drain(now, |message| {
            if let Err(error) = self.connection.writer.push(message) {
                pushed = Err(error);
            }
        });
        if !self.watching {
            self.check(now)?;
        }
        pushed
    }

    fn ping_if_wanted(&mut self, now: Instant) -> io::Result<()> {
        if self.liveness.wants_ping(self.link.is_probed(), now) {
            self.connection.writer.push(&ToPeer::Ping)?;
        }
        Ok(())
    }

    /// Handles `next` and every frame that arrived with it, or else part of a frame.
    fn receive(&mut self, mut next: Option<Bytes>) -> io::Result<()> {
        let now = Instant::now();
        self.received = self.connection.reader.received();
        if let Some(called_at) = self.silent_since.take() {
            self.context.patience.lock().on_spoke(called_at, now);
            self.enter_up();
            self.check_at = now;
        }
        if next.is_some() {
            self.answered = true;
            self.liveness.on_frame(now);
            if let Some((since, before)) = self.partial.take()
                && let Some(peer) = self.record.upgrade()
            {
                peer.state.lock().pace.sample(
                    self.received.saturating_sub(before),
                    now - since,
                    now,
                );
            }
        } else {
            self.partial.get_or_insert((now, self.received));
            self.liveness.on_bytes(now);
            self.link.note_progress(now);
        }
        while let Some(frame) = next {
            match raw::split(frame)? {
                (FromPeer::Served { id, .. }, body) => self.answer(id, Ok(body), false, now),
                (FromPeer::Fetched { id, .. }, body) => self.answer(id, Ok(body), true, now),
                (FromPeer::Refused { id, refusal }, _) => self.answer(id, Err(refusal), false, now),
                (FromPeer::Pong { cut_off, is_fetching, load, .. }, _) => {
                    if is_fetching {
                        self.blamed.upgrade().inspect(|peer| peer.on_fetching(now));
                    }
                    self.on_pong(cut_off, load, now)?;
                }
                (FromPeer::Closing(refusal), _) => {
                    let refusal = escaped(refusal);
                    if matches!(refusal, Refusal::Unavailable(_)) {
                        self.link.refuse_all(&refusal);
                    }
                    self.link.enter(Phase::Failed { at: now });
                    return Err(io::Error::other(refusal));
                }
            }
            next = self.connection.reader.buffered()?;
        }
        // A peer that talks without pause would keep the timer from its turn.
        if self.watching && now >= self.check_at {
            self.check(now)?;
        }
        Ok(())
    }

    fn note_distance(&self) {
        let detour = RELAYED_DISTANCE * u32::from(self.connection.is_relayed());
        let distance = Some(self.liveness.round_trip().min() + detour);
        self.blamed.upgrade().inspect(|peer| peer.state.lock().distance = distance);
    }

    fn enter_up(&self) {
        self.link.enter(Phase::Up);
        self.context.changes.on_peer(self.peer);
    }

    fn on_pong(&mut self, cut_off: bool, load: u32, now: Instant) -> io::Result<()> {
        (self.cut_off, self.check_at) = (cut_off, now);
        let Some((sent_at, queue)) = self.liveness.on_pong(now) else { return Ok(()) };
        self.note_distance();
        self.blamed.upgrade().inspect(|peer| peer.on_word(!cut_off, now));
        let is_back = !cut_off && self.blamed.upgrade().is_some_and(|peer| peer.on_able());
        if self.link.on_answer(sent_at) || is_back {
            self.context.changes.on_peer(self.peer);
        }
        // The pong on a connection that was given up tells of a pause, not of a queue.
        if let Some(peer) = self.blamed.upgrade().filter(|_| !self.link.is_retired()) {
            peer.on_pong(load, queue, now);
        }
        // A probe that came while this ping was out needs a later one.
        self.ping_if_wanted(now)
    }

    fn answer(&mut self, id: u64, result: Result<Bytes, Refusal>, fetched: bool, now: Instant) {
        let Some(pending) = self.link.settle(id, result.is_ok(), now) else { return };
        self.cut_off &= result.is_err();
        self.liveness.on_reply(now - pending.since, result.as_ref().map_or(0, Bytes::len));
        let result = result.map_err(escaped);
        if let Some(observer) = &self.context.observer {
            observer(&Exchange {
                peer: self.peer,
                cap: pending.request.cap,
                operation: &pending.request.operation,
                tag: pending.request.tag,
                sent_at: pending.since,
                answered_at: now,
                result: result.as_ref().map(Bytes::len),
                fetched,
                abandoned: pending.cancelled,
            });
        }
        pending.answer(result);
    }

    /// Acts on the time and sets the next check. Returns whether to keep the connection.
    fn check(&mut self, now: Instant) -> io::Result<bool> {
        let close_at = self.link.idle_since().unwrap_or(now) + IDLE;
        self.watching = self.link.is_owed();
        self.check_at = if self.watching { self.watch(now)?.min(close_at) } else { close_at };
        Ok(now < close_at)
    }

    /// Pings, and warns the readers of what is late. Returns when to look again.
    fn watch(&mut self, now: Instant) -> io::Result<Instant> {
        let mut next =
            self.link.warn_late(Lateness::Overdue, OVERDUE, now).unwrap_or(now + OVERDUE);
        // A peer that the grantors answer waits for units, which a mirror would wait for too.
        if self.cut_off {
            let limit = self.liveness.round_trip().smoothed() + PING_AFTER;
            next = next.min(self.link.warn_late(Lateness::CutOff, limit, now).unwrap_or(next));
        }
        let patience = self.context.patience.lock().at(now);
        while self.silent_since.is_none() {
            match self.liveness.judge(patience, now) {
                NextStep::AskAgainAt(due) => return Ok(due.min(next)),
                NextStep::Ping => self.connection.writer.push(&ToPeer::Ping)?,
                NextStep::Silent => {
                    self.silent_since = Some(now);
                    self.link.enter(Phase::Silent { since: now });
                    self.context.changes.on_peer(self.peer);
                }
            }
        }
        Ok(next)
    }
}

/// A peer is not trusted to have made its text safe to print.
pub fn escaped(mut refusal: Refusal) -> Refusal {
    // A fault of the peer's machine is none of this one's.
    if let Refusal::LocalFault(text) = refusal {
        refusal = Refusal::Unavailable(text);
    }
    if let Refusal::BadInput(text)
    | Refusal::NoSuchName(text)
    | Refusal::Denied(text)
    | Refusal::Unavailable(text) = &mut refusal
    {
        // Backslashes stay as they are, so that text that was escaped is not escaped twice.
        *text = text.split('\\').map(countdown_model::escape).collect::<Vec<_>>().join("\\");
    }
    refusal
}
