//! The task of a connection to a peer: it dials, and moves frames between the socket and the scheduler.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;

use bytes::Bytes;
use countdown_model::Refusal;
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, ToPeer, Waits};
use countdown_scheduler::timing::OVERDUE;
use countdown_scheduler::{ConnectionId, Frame, Reply, Settled};
use countdown_wire::{Connection, FrameReader, FrameWriter, Rank};
use futures::FutureExt;
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::driver::{Call, Driver, Mail, Request, Scheduler};
use crate::{Exchange, raw};

/// However it ends, the scheduler is told.
struct Task {
    driver: Arc<Driver>,
    id: ConnectionId,
    peer: Endpoint,
    connected_at: Instant,
    is_error: bool,
}

/// A reply, and whether its peer first had to fetch, and what it waited for there.
type Answer = (Settled<Arc<Call>>, Result<Bytes, (Refusal, Bytes)>, bool, Waits);

pub fn spawn(runtime: &Handle, driver: Arc<Driver>, id: ConnectionId, signal: Arc<Notify>) {
    let (peer, connected_at) = (driver.endpoint(id.peer), Instant::now());
    let task = Task { peer, driver, id, connected_at, is_error: true };
    runtime.spawn(task.run(signal));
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

impl Task {
    async fn run(mut self, signal: Arc<Notify>) {
        let talk = async {
            let connection = self.dial().await?;
            self.connected_at = Instant::now();
            self.exchange(connection, &signal).await
        };
        match talk.await {
            Ok(()) => self.is_error = false,
            Err(error) => {
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                    *self.driver.starved_at.lock() = Some(Instant::now());
                }
                if error.kind() == io::ErrorKind::ConnectionRefused {
                    self.driver.with(|it, _| it.on_dial_refused(self.id));
                }
                tracing::debug!(peer = %self.peer, %error, "connection to a peer ended");
            }
        }
    }

    async fn dial(&self) -> io::Result<Connection> {
        let (has_socket, mut is_told) = (AtomicBool::default(), false);
        let mut dial = self.driver.network.dial_watched(&self.peer, Rank::Device, &has_socket);
        let watched = poll_fn(|context| {
            let dialed = dial.poll_unpin(context);
            if has_socket.load(Relaxed) && !std::mem::replace(&mut is_told, true) {
                self.driver.with(|it, now| it.on_socket(self.id, now));
            }
            dialed
        });
        let (mut dialing, mut overdue_at) = (pin!(watched), Instant::now() + OVERDUE);
        while let Some(check_at) = self.check() {
            tokio::select! {
                biased;
                dialed = &mut dialing => return dialed,
                () = sleep_until(overdue_at) => {
                    // On a crowded path, a new dial would only go to the end of the same queue.
                    let is_excused = self.driver.with(|it, now| it.is_excused(self.id.peer, now));
                    if !(is_excused && has_socket.load(Relaxed)) {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    overdue_at += OVERDUE;
                }
                () = sleep_until(check_at) => {}
            }
        }
        Err(io::ErrorKind::Interrupted.into())
    }

    fn on_connected(&self, connection: &Connection) {
        let distance = connection.reader.distance().filter(|_| !connection.is_relayed());
        self.driver.with(|scheduler, now| {
            if let Some(distance) = distance {
                scheduler.on_distance(self.id, distance);
            }
            scheduler.on_connected(self.id, connection.is_relayed(), now);
        });
    }

    async fn exchange(&self, mut connection: Connection, signal: &Notify) -> io::Result<()> {
        self.on_connected(&connection);
        let (mut timer, mut work) = (pin!(sleep_until(Instant::now())), pin!(signal.notified()));
        // A direct connection takes over once the relayed one is owed nothing.
        let (mut shortcut, mut direct) = (pin!(connection.shortcut().fuse()), None);
        let (mut received, mut answers) = (connection.reader.received(), Vec::new());
        let mut spread = None;
        signal.notify_one();
        loop {
            let Connection { reader, writer, .. } = &mut connection;
            let flushing = writer.pending() > 0;
            let check_at = tokio::select! {
                biased;
                flushed = writer.flush(), if flushing => flushed.map(|()| self.check())?,
                () = &mut work, if !flushing && direct.is_none() => {
                    work.set(signal.notified());
                    // Readers that are ready to run add their requests to the same write.
                    if !self.driver.is_awaited.load(Relaxed) {
                        tokio::task::yield_now().await;
                    }
                    self.send(writer, &mut spread)?
                }
                found = &mut shortcut => {
                    direct = found;
                    self.check()
                }
                frame = arrival(reader, received) => {
                    let before = std::mem::replace(&mut received, reader.received());
                    self.receive(reader, frame?, received - before, &mut answers)?
                }
                () = &mut timer => self.check(),
            };
            let is_flushed = connection.writer.pending() == 0;
            match check_at {
                Some(at) if at < timer.deadline() || timer.is_elapsed() => timer.as_mut().reset(at),
                None if is_flushed || timer.is_elapsed() => return Ok(()),
                _ => {}
            }
            let is_drained =
                || is_flushed && !self.driver.with(|it, _| it.has_requests_out(self.id));
            if let Some(direct) = direct.take_if(|_| is_drained()) {
                (received, connection, spread) = (direct.reader.received(), direct, None);
                self.on_connected(&connection);
                signal.notify_one();
            }
        }
    }

    fn check(&self) -> Option<Instant> {
        self.driver.with(|it, now| it.check(self.id, now)).map(Instant::from_std)
    }

    /// `spread` is what the peer was last told. Returns as [`Self::check`] does.
    fn send(
        &self,
        writer: &mut FrameWriter,
        spread: &mut Option<u32>,
    ) -> io::Result<Option<Instant>> {
        let mut pushed = Ok(());
        let push = |frame: Frame<'_, Arc<Call>>| {
            let result = match frame {
                Frame::Message(message) => writer.push(message),
                Frame::Request(id, call) => {
                    let wanted = call.request.spread;
                    let told = match std::mem::replace(spread, wanted) == wanted {
                        true => Ok(()),
                        false => writer.push(&ToPeer::Spread(wanted)),
                    };
                    told.and_then(|()| writer.push(&self.message(id, &call.request)))
                }
            };
            pushed = std::mem::replace(&mut pushed, Ok(())).and(result);
        };
        let check_at = self.driver.with(|scheduler, now| {
            scheduler.drain(self.id, now, push);
            scheduler.check(self.id, now)
        });
        pushed.map(|()| check_at.map(Instant::from_std))
    }

    fn message(&self, id: u64, request: &Request) -> ToPeer {
        let payer = request.payer.as_ref().and_then(Weak::upgrade);
        let cap = payer.and_then(|it| it.leaf_for(self.peer.device)).unwrap_or(request.cap);
        let operation = request.operation.clone();
        match request.version {
            None => ToPeer::Request { id, cap, operation },
            Some(version) => ToPeer::RequestIn { id, cap, operation, version },
        }
    }

    /// Handles `next` and every frame that arrived with it, or else part of a frame. Returns as [`Self::check`] does.
    fn receive(
        &self,
        reader: &mut FrameReader,
        mut next: Option<Bytes>,
        bytes: u64,
        answers: &mut Vec<Answer>,
    ) -> io::Result<Option<Instant>> {
        let check_at = self.driver.with(|scheduler, now| {
            scheduler.on_bytes(self.id, bytes, next.is_some(), now);
            while let Some(frame) = next {
                self.on_frame(scheduler, raw::split(frame)?, answers, now)?;
                next = reader.buffered()?;
            }
            Ok(scheduler.check(self.id, now).map(Instant::from_std))
        });
        answers.drain(..).for_each(|answer| self.deliver(answer));
        check_at
    }

    fn on_frame(
        &self,
        scheduler: &mut Scheduler,
        (head, body): (FromPeer, Bytes),
        answers: &mut Vec<Answer>,
        now: std::time::Instant,
    ) -> io::Result<()> {
        let was_fetched = matches!(head, FromPeer::Fetched { .. });
        match head {
            FromPeer::Served { id, units, waits } | FromPeer::Fetched { id, units, waits } => {
                let disk = std::time::Duration::from_micros(waits.disk.into());
                let reply = Reply::Served { bytes: body.len(), units, was_fetched, disk };
                let settled = scheduler.on_reply(self.id, id, reply, now);
                answers.extend(settled.map(|it| (it, Ok(body), was_fetched, waits)));
            }
            FromPeer::Refused { id, refusal } => {
                let refusal = escaped(refusal);
                let settled = scheduler.on_reply(self.id, id, Reply::Refused(&refusal), now);
                answers
                    .extend(settled.map(|it| (it, Err((refusal, body)), false, Waits::default())));
            }
            FromPeer::Pong { cut_off, is_fetching, .. } => {
                scheduler.on_pong(self.id, cut_off, is_fetching, now);
            }
            FromPeer::Pace { cap, micros } => scheduler.on_pace(
                self.id,
                cap,
                std::time::Duration::from_micros(micros.into()),
                now,
            ),
            FromPeer::Stalled { id } => scheduler.on_stalled(self.id, id, now),
            FromPeer::HeldByLoss => scheduler.on_held_by_loss(self.id, now),
            FromPeer::Leaving => scheduler.on_leaving(self.id, now),
            FromPeer::Prepared { cap, units } => scheduler.on_prepared(self.id, cap, units),
            FromPeer::Closing(refusal) => {
                // Every read is told why the peer did not take the connection.
                while let (Refusal::Unavailable(_) | Refusal::Incompatible(_), Some(id)) =
                    (&refusal, scheduler.oldest_request(self.id, now))
                {
                    let head = FromPeer::Refused { id, refusal: refusal.clone() };
                    self.on_frame(scheduler, (head, Bytes::new()), answers, now)?;
                }
                return Err(io::Error::other(escaped(refusal)));
            }
        }
        Ok(())
    }

    fn deliver(&self, (settled, result, fetched, waits): Answer) {
        if let Some(observer) = &self.driver.observer {
            let Request { cap, operation, tag, .. } = &settled.payload.request;
            observer(&Exchange {
                peer: self.peer.device,
                cap: *cap,
                operation,
                tag: *tag,
                routed_at: settled.payload.made_at,
                connected_at: self.connected_at,
                sent_at: Instant::from_std(settled.sent_at),
                answered_at: Instant::now(),
                result: result.as_ref().map(Bytes::len).map_err(|(refusal, _)| refusal),
                fetched,
                waits,
                abandoned: settled.is_abandoned,
            });
        }
        if settled.is_wanted {
            settled.payload.deliver(match result {
                Ok(body) => Mail::Served(self.id.peer, body),
                Err((refusal, proof)) => Mail::Refused(self.id.peer, refusal, proof),
            });
        }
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
    | Refusal::Incompatible(text)
    | Refusal::Unheld(text)
    | Refusal::Unavailable(text) = &mut refusal
    {
        // Backslashes stay as they are, so that text that was escaped is not escaped twice.
        *text = text.split('\\').map(countdown_model::escape).collect::<Vec<_>>().join("\\");
    }
    refusal
}

impl Drop for Task {
    fn drop(&mut self) {
        self.driver.on_closed(self.id, self.is_error);
    }
}
