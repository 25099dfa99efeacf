//! The one task of a connection to a peer: it dials, moves frames both ways and watches the clock,
//! so that a read needs no task or timer of its own.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, ToPeer};
use countdown_model::{DeviceId, Refusal};
use countdown_wire::{Connection, Network};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::crowding::Crowding;
use crate::health::{Health, LEAST_PATIENCE, Verdict};
use crate::link::{Lateness, Link, Phase};
use crate::{Exchange, Observer, raw};

const DIAL_LIMIT: Duration = Duration::from_secs(6);
/// Beyond a few round trips. Long enough for most elections to end.
const HELD: Duration = Duration::from_millis(100);
const OVERDUE: Duration = Duration::from_secs(5);
/// A connection on which no reader has waited for this long is closed.
const IDLE: Duration = Duration::from_secs(60);
/// How often a silent connection is checked for parts of frames.
const SILENT_CHECK: Duration = Duration::from_millis(100);

/// Runs `link` until it fails or is of no more use.
pub(crate) async fn run(
    link: Arc<Link>,
    network: Arc<dyn Network>,
    endpoint: Endpoint,
    observer: Option<Observer>,
    crowding: Arc<Mutex<Crowding>>,
) {
    let started = Instant::now();
    let (error, failed) = match dial(&link, &*network, &endpoint).await {
        Err(error) => (error, true),
        Ok(connection) => {
            let now = Instant::now();
            let mut driver = Driver {
                link: &link,
                peer: endpoint.device,
                observer,
                network: &*network,
                crowding: &crowding,
                connection,
                health: Health::new(now - started, now),
                received: 0,
                watching: false,
                silent: false,
                cut_off: false,
                check_at: now + IDLE,
            };
            link.enter(Phase::Up);
            let Err(error) = driver.exchange().await else { return link.enter(Phase::Closed) };
            // A peer may close a connection that it has served on. One that hangs up on every new
            // connection must not be redialed in a loop.
            (error, link.is_owed() || driver.received == 0)
        }
    };
    tracing::debug!(peer = %endpoint, %error, "connection to a peer ended");
    link.enter(if failed { Phase::Failed { at: Instant::now() } } else { Phase::Closed });
}

async fn dial(link: &Link, network: &dyn Network, endpoint: &Endpoint) -> io::Result<Connection> {
    let mut dialing = pin!(timeout(DIAL_LIMIT, network.dial(endpoint)));
    // Nothing has been sent yet, so readers can try a mirror meanwhile for free.
    tokio::select! {
        biased;
        dialed = &mut dialing => return dialed?,
        () = sleep(LEAST_PATIENCE) => link.enter(Phase::Probing),
    }
    dialing.await?
}

struct Driver<'a> {
    link: &'a Link,
    peer: DeviceId,
    observer: Option<Observer>,
    network: &'a dyn Network,
    crowding: &'a Mutex<Crowding>,
    connection: Connection,
    health: Health,
    /// The reader's count of bytes when we last looked.
    received: u64,
    /// Whether `check_at` follows the health's verdicts rather than the idle limit.
    watching: bool,
    silent: bool,
    /// The peer has said that it cannot reach the grantors, and served nothing since.
    cut_off: bool,
    check_at: Instant,
}

impl Driver<'_> {
    async fn exchange(&mut self) -> io::Result<()> {
        let mut timer = pin!(sleep_until(self.check_at));
        let mut work = pin!(self.link.work.notified());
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
                frame = reader.frame() => self.receive(frame?)?,
                () = &mut timer => {
                    if !self.check(Instant::now())? {
                        return Ok(());
                    }
                }
            }
            if self.connection.writer.pending() == 0 && self.link.is_spent() {
                return Ok(());
            }
            if timer.deadline() != self.check_at {
                timer.as_mut().reset(self.check_at);
            }
        }
    }

    fn send(&mut self) -> io::Result<()> {
        let now = Instant::now();
        if !self.link.is_owed() {
            self.health.on_activity(now);
        }
        if self.health.wants_sample(now) {
            self.connection.writer.push(&ToPeer::Ping)?;
        }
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

    /// Handles `first` and every frame that arrived with it.
    fn receive(&mut self, first: Bytes) -> io::Result<()> {
        let now = Instant::now();
        self.note_arrivals(now);
        let mut next = Some(first);
        while let Some(frame) = next {
            match raw::split(frame)? {
                (FromPeer::Served { id }, body) => self.answer(id, Ok(body), now),
                (FromPeer::Refused { id, refusal }, _) => self.answer(id, Err(refusal), now),
                (FromPeer::Pong { cut_off }, _) => self.on_pong(cut_off, now),
                (FromPeer::Closing(refusal), _) => {
                    self.link.enter(Phase::Failed { at: now });
                    return Err(io::Error::other(defused(refusal)));
                }
                #[allow(unreachable_patterns)]
                _ => {}
            }
            next = self.connection.reader.buffered()?;
        }
        // A peer that talks without pause would keep the timer from its turn.
        if self.watching && now >= self.check_at {
            self.check(now)?;
        }
        Ok(())
    }

    fn on_pong(&mut self, cut_off: bool, now: Instant) {
        self.cut_off = cut_off;
        if cut_off {
            self.check_at = now;
        }
        let Some(queueing) = self.health.on_pong(now) else { return };
        let dice = || self.network.random();
        if let Some(until) = self.crowding.lock().on_sample(self.peer, queueing, now, dice) {
            *self.link.crowded_until.lock() = Some(until);
        }
    }

    fn answer(&mut self, id: u64, result: Result<Bytes, Refusal>, now: Instant) {
        let Some(pending) = self.link.settle(id, result.is_ok(), now) else { return };
        self.cut_off &= result.is_err();
        self.health.on_reply(now - pending.since, result.as_ref().map_or(0, Bytes::len));
        let result = result.map_err(defused);
        if let Some(observer) = &self.observer {
            observer(&Exchange {
                peer: self.peer,
                cap: pending.request.cap,
                operation: &pending.request.operation,
                tag: pending.request.tag,
                sent_at: pending.since,
                answered_at: now,
                result: result.as_ref().map(Bytes::len),
                abandoned: pending.cancelled,
            });
        }
        pending.answer(result);
    }

    /// Returns whether any byte has arrived since the last call.
    fn note_arrivals(&mut self, now: Instant) -> bool {
        let received = self.connection.reader.received();
        if std::mem::replace(&mut self.received, received) == received {
            return false;
        }
        self.health.on_activity(now);
        if std::mem::take(&mut self.silent) {
            self.link.enter(Phase::Up);
            self.check_at = now;
        }
        true
    }

    /// Acts on the time and sets the next check. Returns whether to keep the connection.
    fn check(&mut self, now: Instant) -> io::Result<bool> {
        if self.note_arrivals(now) {
            self.link.note_progress(now);
        }
        let close_at = self.link.idle_since().unwrap_or(now) + IDLE;
        self.watching = self.link.is_owed();
        self.check_at = if self.watching { self.watch(now)? } else { close_at };
        Ok(now < close_at)
    }

    fn watch(&mut self, now: Instant) -> io::Result<Instant> {
        self.link.warn_late(Lateness::Overdue, OVERDUE, now);
        // A peer that the grantors answer waits for units, which a mirror would wait for too.
        let limit = HELD + 4 * self.health.round_trip();
        let held_at = self.cut_off.then(|| self.link.warn_late(Lateness::Held, limit, now));
        let latest = held_at.flatten().into_iter().fold(now + SILENT_CHECK, Instant::min);
        while !self.silent {
            match self.health.judge(now) {
                Verdict::AskAgainAt(due) => return Ok(due.min(latest)),
                Verdict::Ping => self.connection.writer.push(&ToPeer::Ping)?,
                Verdict::Silent => {
                    self.silent = true;
                    self.link.enter(Phase::Silent { since: now });
                }
            }
        }
        Ok(latest)
    }
}

/// A peer is not trusted to have made its text safe to print.
fn defused(mut refusal: Refusal) -> Refusal {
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
