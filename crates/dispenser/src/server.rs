//! A dispenser's connections. One task serves them all, so no message changes threads.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::command::{Command, RunLocation};
use countdown_model::dispense::{Visit, Visitor};
use countdown_model::refill::Batch;
use countdown_model::{Backoff, DeviceId, Refusal, RunId, limits};
use countdown_wire::{
    Connection, FrameReader, FrameWriter, Group, Listener, RefillEvent, RefillLink, decode,
};
use futures::future::{AbortHandle, Abortable, BoxFuture, FutureExt, poll_fn};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Lender;

/// How long a stopping dispenser waits for its loans, and then for the group. What is left is forfeited.
const STOP_LIMIT: Duration = Duration::from_millis(1_500);
/// Each retirement forfeits units, so a dispenser that is retired again and again stays away longer.
const AFTER_RETIREMENT: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));
/// A connection that is idle, or not a guest's, is closed after one to two times this long. That is
/// before a guest is released, so its next reads go to the leader and do not wait for an enrolment.
const IDLE: Duration = Duration::from_secs(1);

/// What a [`Dispenser`] needs to start.
pub struct DispenserConfig {
    pub group: Group,
    pub listen: String,
    /// The address that peers are told, if it is not the one that was bound.
    pub advertise: Option<String>,
    pub location: RunLocation,
}

/// A dispenser that has registered. Dropping it is a crash.
pub struct Dispenser {
    group: Group,
    listener: Listener,
    advertised: String,
    location: RunLocation,
    run: Run,
}

/// One incarnation.
struct Run {
    id: RunId,
    began: Instant,
    lender: Lender,
    link: RefillLink,
    /// By their numbers, which rise.
    callers: BTreeMap<u64, Caller>,
    last_number: u64,
    /// Each visitor's latest connection.
    visitors: BTreeMap<Visitor, u64>,
    reads: FuturesUnordered<Abortable<BoxFuture<'static, Read>>>,
    /// Connections whose notices have not all left.
    unsent: Vec<u64>,
}

struct Caller {
    device: DeviceId,
    /// The one run that it speaks for.
    run: Option<RunId>,
    writer: FrameWriter,
    reading: AbortHandle,
    is_idle: bool,
}

impl Caller {
    fn is_guest(&self, lender: &Lender) -> bool {
        self.run.is_some_and(|run| lender.is_enrolled((run, self.device)))
    }
}

type Read = (u64, FrameReader, io::Result<Bytes>);

impl Dispenser {
    /// Listens, and registers a run. Waits for as long as the group has no majority.
    pub async fn start(config: DispenserConfig) -> Result<Self, Refusal> {
        let DispenserConfig { group, listen, advertise, location } = config;
        let (listener, advertised) = group.listen(&listen, advertise, None).await?;
        let run = Run::start(&group, location, &advertised, None).await?;
        Ok(Self { group, listener, advertised, location, run })
    }

    /// The address that was bound.
    pub fn address(&self) -> &str {
        self.listener.address()
    }

    /// Dispenses, and starts a new run whenever the leader has retired the last. Returns when the
    /// device was removed, or another process has taken its place. Cancel-safe.
    pub async fn serve(&mut self) -> Refusal {
        let mut rest = AFTER_RETIREMENT;
        loop {
            let is_retired = |lender: &Lender| lender.budget().closed().is_some();
            self.run.serve_until(&mut self.listener, is_retired).await;
            tracing::warn!("the leader has retired this dispenser; it will start again");
            if self.run.began.elapsed() > 60 * AFTER_RETIREMENT.current() {
                rest.reset();
            }
            self.stop_run().await;
            sleep(rest.next_delay()).await;
            match Run::start(&self.group, self.location, &self.advertised, Some(self.run.id)).await
            {
                Ok(run) => self.run = run,
                Err(refusal) => return refusal,
            }
        }
    }

    /// Calls in its loans, gives back every unit, and tells the group that the run is over.
    pub async fn stop(mut self) {
        self.stop_run().await;
    }

    async fn stop_run(&mut self) {
        let run = &mut self.run;
        run.lender.drain(run.began.elapsed());
        let settled = run.serve_until(&mut self.listener, |lender| lender.budget().is_settled());
        let _ = timeout(STOP_LIMIT, settled).await;
        let _ = timeout(STOP_LIMIT, self.group.command(Command::EndRun { run: run.id })).await;
    }
}

impl Run {
    async fn start(
        group: &Group,
        location: RunLocation,
        address: &str,
        mut own: Option<RunId>,
    ) -> Result<Self, Refusal> {
        let link = group.refills();
        // Only the first attempt can tell another process from an attempt that got no answer.
        let start = |latest: Option<RunId>| Command::StartDispenser {
            previous: own.take().or(latest),
            location,
            address: address.into(),
        };
        let (id, took) = group.register(start).await?;
        let (callers, last_number, visitors, reads, unsent) = Default::default();
        let (began, mut lender) = (Instant::now(), Lender::new(id, took));
        lender.resynchronise(Duration::ZERO, link.path());
        Ok(Self { id, began, lender, link, callers, last_number, visitors, reads, unsent })
    }

    async fn serve_until(&mut self, listener: &mut Listener, is_done: impl Fn(&Lender) -> bool) {
        let (mut timer, mut sweep) = (pin!(sleep(Duration::ZERO)), pin!(sleep(IDLE)));
        while !is_done(&self.lender) {
            while let Some(batch) = self.lender.poll_batch(self.began.elapsed()) {
                self.link.send(batch);
            }
            self.queue_notices();
            let wake = self.began + self.lender.poll_timeout();
            if timer.is_elapsed() || wake < timer.deadline() {
                timer.as_mut().reset(wake);
            }
            let Self { callers, unsent, .. } = self;
            let flush = poll_fn(|context| {
                unsent.retain(|number| {
                    let Some(Caller { writer, .. }) = callers.get_mut(number) else { return false };
                    pin!(writer.flush()).poll(context).is_pending()
                });
                std::task::Poll::<()>::Pending
            });
            tokio::select! {
                biased;
                () = flush => {}
                event = self.link.next() => match event {
                    RefillEvent::Notice(notice) => {
                        self.lender.handle_notice(self.began.elapsed(), notice);
                    }
                    RefillEvent::Moved => {
                        self.lender.resynchronise(self.began.elapsed(), self.link.path());
                    }
                },
                Some(connection) = listener.accept() => self.admit(connection),
                () = &mut sweep => {
                    sweep.set(sleep_until(Instant::now() + IDLE));
                    let callers = self.callers.iter_mut();
                    let idle = callers.filter_map(|(number, caller)| {
                        std::mem::replace(&mut caller.is_idle, true).then_some(*number)
                    });
                    idle.collect::<Vec<_>>().into_iter().for_each(|number| self.hang_up(number));
                }
                Some(read) = self.reads.next() => read.into_iter().for_each(|it| self.on_read(it)),
                () = &mut timer => {}
            }
        }
    }

    fn admit(&mut self, Connection { remote: device, reader, writer, .. }: Connection) {
        if self.callers.len() < limits::CONNECTIONS {
            self.last_number += 1;
            let reading = self.read(self.last_number, reader);
            let caller = Caller { device, run: None, writer, reading, is_idle: false };
            self.callers.insert(self.last_number, caller);
        }
    }

    /// Waits for a connection's next frame.
    fn read(&mut self, number: u64, mut reader: FrameReader) -> AbortHandle {
        let is_guest = self.callers.get(&number).is_some_and(|it| it.is_guest(&self.lender));
        reader.set_limit(if is_guest { limits::BATCH_BYTES } else { limits::STRANGER_FRAME_BYTES });
        let read = async move {
            let frame = reader.frame().await;
            (number, reader, frame)
        };
        let (read, handle) = futures::future::abortable(read.boxed());
        self.reads.push(read);
        handle
    }

    fn on_read(&mut self, (number, reader, frame): Read) {
        if frame.ok().and_then(|frame| self.on_frame(number, &frame)).is_none() {
            return self.hang_up(number);
        }
        let reading = self.read(number, reader);
        self.callers.entry(number).and_modify(|caller| caller.reading = reading);
    }

    /// `None` if the connection must close.
    fn on_frame(&mut self, number: u64, frame: &[u8]) -> Option<()> {
        let caller = self.callers.get_mut(&number)?;
        let (device, run) = (caller.device, caller.run);
        caller.is_idle &= !caller.is_guest(&self.lender);
        if let Some(run) = run {
            let is_sound = |it: &Batch| it.run == run && it.reports.len() <= limits::BATCH_LINES;
            let batch = decode(frame).ok().map(|(batch, _)| batch).filter(is_sound)?;
            self.lender.handle_batch(self.began.elapsed(), device, &batch);
            return Some(());
        }
        let (Visit { home, guest }, _) = decode(frame).ok()?;
        let earlier = self.visitors.get(&(guest, device)).copied();
        (home == self.id && earlier < Some(number)).then_some(())?;
        caller.run = Some(guest);
        earlier.into_iter().for_each(|earlier| self.hang_up(earlier));
        self.visitors.insert((guest, device), number);
        self.lender.handle_visit(self.began.elapsed(), (guest, device));
        Some(())
    }

    /// A guest that misses a notice loses its connection, and so reports every line again.
    fn queue_notices(&mut self) {
        let mut broken = Vec::new();
        for (visitor, notice) in self.lender.drain_notices() {
            let Some(&number) = self.visitors.get(&visitor) else { continue };
            let writer = &mut self.callers.get_mut(&number).expect("a visitor has called").writer;
            self.unsent.extend((writer.pending() == 0).then_some(number));
            if writer.pending() > limits::FRAME_BYTES || writer.push(&notice).is_err() {
                broken.push(number);
            }
        }
        broken.into_iter().for_each(|number| self.hang_up(number));
    }

    fn hang_up(&mut self, number: u64) {
        let Some(Caller { device, run, reading, .. }) = self.callers.remove(&number) else {
            return;
        };
        reading.abort();
        if let Some(run) = run.filter(|run| self.visitors.get(&(*run, device)) == Some(&number)) {
            self.visitors.remove(&(run, device));
        }
    }
}
