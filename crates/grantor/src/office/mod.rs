//! Where the leader decides on batches and commands, and where their answers wait for the commit.
//!
//! The [`Allocator`] is under one lock. Batches reach it through [`intake`], and its decisions leave
//! through [`Office::next_entry`].

mod attached;
mod floors;
mod forwarding;
mod intake;
mod interval;
mod outbox;
mod pace;
mod queue;
mod seating;
mod traffic;
mod turns;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use countdown_allocator::Allocator;
use countdown_host::stalls::Stopwatch;
use countdown_ledger::{Ledger, Request, Steps};
use countdown_model::command::{Command, Done, RequestId};
use countdown_model::group::{FromGrantor, ToGrantor};
use countdown_model::refill::{Notice, Stops, Update};
use countdown_model::{DeviceId, Outcome, Position, Refusal, RunId, limits};
use countdown_wire::{Network, decode};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use self::queue::Intake;
use crate::discard::discard;
use crate::lanes::{KINDS, Kind, Lanes, OPEN_COMMANDS};
use crate::stats::Counters;
use attached::Attached;
pub use floors::overtaken;
use floors::{Changes, Floors};
pub use forwarding::Forwarded;
use forwarding::{Early, Forwarder};
pub use outbox::{Outbox, Wakeups};
pub use pace::Costs;
use pace::{EntryPacer, Waiting};
pub use queue::{Delivery, Queued};
pub use seating::{Merging, Peer};
use traffic::Traffic;
pub use traffic::{ForMerger, Via};
use turns::{Burden, Burdens, Payer, UNCOMMITTED_BYTES};

/// What batches may have uncommitted: the updates for thirteen of the largest.
const BATCH_ROOM: usize = 13 * limits::BATCH_LINES * size_of::<Update>();

/// Forwarded batches for which the lock is taken once.
const DECIDED_TOGETHER: usize = 8;

/// A command's result, and the position of its entry.
pub type Executed = (Position, Result<Done, Refusal>);

pub struct Office {
    pub attached: Attached,
    /// On their way to the leader, and to followers.
    pub batches: Forwarder,
    pub notices: Forwarder,
    /// Locked before `leadership`.
    early: Mutex<Early>,
    leadership: Mutex<Leadership>,
    /// An entry may be due.
    due: Notify,
    /// An entry has committed, or the leadership has changed.
    progress: Notify,
    /// What batches have uncommitted. Written under the lock, and read without it.
    batch_bytes: AtomicUsize,
    /// See [`Self::hold`]. Written and read in the same way.
    hold_us: AtomicUsize,
    /// The position that the latest command will have, unless the members change first.
    pub last_command: Arc<AtomicU64>,
    intake: Intake,
    /// Where commands line up for room, by their kind.
    turns: [(Lanes, tokio::sync::Mutex<()>); KINDS],
    clock: fn() -> u64,
    network: Arc<dyn Network>,
    merging: Merging,
    counters: Arc<Counters>,
}

#[derive(Default)]
enum Leadership {
    #[default]
    Other,
    /// This replica has proposed an epoch with this token, and drawn this secret for it.
    Candidate(u64, [u8; 32]),
    Own(Box<Tenure>),
}

/// One epoch of this replica.
struct Tenure {
    allocator: Allocator,
    /// That of its latest committed entry.
    position: Position,
    pace: EntryPacer,
    /// The serial of the last entry that has gone to the log.
    sent: u64,
    /// Uncommitted commands, oldest first, and what they cost together.
    commands: VecDeque<Uncommitted>,
    burdens: Burdens,
    floors: Floors,
    traffic: Traffic,
    out: Vec<(DeviceId, Notice)>,
}

/// A command that has been applied, and waits for the entry `serial` to commit.
struct Uncommitted {
    serial: u64,
    payer: Payer,
    burden: Burden,
    result: Result<Done, Refusal>,
    reply: oneshot::Sender<Executed>,
}

/// A merger's place in the office, until it is dropped.
pub struct MergerLink<'a> {
    office: &'a Office,
    run: RunId,
    outbox: &'a Arc<Outbox<ForMerger>>,
}

impl Office {
    pub fn new(
        clock: fn() -> u64,
        network: Arc<dyn Network>,
        merging: Merging,
        counters: Arc<Counters>,
    ) -> Self {
        let (attached, batches, notices, leadership, due, progress, batch_bytes) =
            Default::default();
        Self {
            attached,
            batches,
            notices,
            early: Mutex::default(),
            leadership,
            due,
            progress,
            batch_bytes,
            hold_us: AtomicUsize::new(0),
            last_command: Arc::default(),
            intake: Intake::default(),
            turns: Default::default(),
            clock,
            network,
            merging,
            counters,
        }
    }

    /// Takes office once the epoch that is about to be proposed with `token` is applied.
    pub fn stand(&self, token: u64, secret: [u8; 32]) {
        self.hand_to(Leadership::Candidate(token, secret));
    }

    /// Forgets all that is uncommitted. Those who waited for it ask again.
    pub fn resign(&self) {
        self.hand_to(Leadership::Other);
    }

    /// `ledger` has just begun the epoch that was proposed with `token`.
    pub fn on_epoch(&self, token: u64, ledger: &Ledger) {
        let mut early = self.early.lock();
        let secret = match *self.leadership.lock() {
            Leadership::Candidate(own, secret) if own == token => Some(secret),
            _ => None,
        };
        if let Some(secret) = secret {
            let (allocator, position) = (Allocator::new(ledger.clone(), secret), ledger.epoch());
            let (pace, sent, commands, burdens, out) = Default::default();
            let traffic = Traffic::new(self.network.clone(), self.merging);
            let floors = Floors::new(position);
            let tenure =
                Tenure { allocator, position, pace, sent, commands, burdens, floors, traffic, out };
            self.hand_to(Leadership::Own(Box::new(tenure)));
        } else if matches!(*self.leadership.lock(), Leadership::Own(_)) {
            self.resign();
        }
        self.attached.announce(ledger.epoch());
        early.take().for_each(|(from, batches)| self.decide_forwarded(from, &batches));
    }

    /// `steps` have committed at `position`, and are the ledger's next. Returns what
    /// [`Allocator::take_copy`] does.
    pub fn on_commit(&self, position: Position, steps: &Steps) -> Option<Ledger> {
        let copy = self.with_tenure("answering a commit", |tenure| {
            assert_eq!(steps.epoch, tenure.allocator.epoch(), "a later epoch ends a tenure");
            tenure.position = position;
            tenure.pace.on_commit(Instant::now());
            tenure.pace.lines_wait = tenure.allocator.parked() > 0;
            tenure.allocator.set_sync_time(tenure.pace.sync_time());
            tenure.allocator.on_commit(&mut tenure.out);
            while let Some(command) = tenure.commands.pop_front_if(|it| it.serial <= steps.serial) {
                tenure.burdens.remove(command.payer, command.burden);
                let _ = command.reply.send((position, command.result));
            }
            tenure.allocator.take_copy(steps)
        });
        self.progress.notify_waiters();
        copy?
    }

    /// Applies a command, and waits for its commit. `None` if that may never come, or if the device
    /// has too many waiting. `position` must give one beyond the end of the log.
    pub async fn execute(
        &self,
        (by, id, command): (DeviceId, RequestId, Command),
        position: impl Fn() -> Position,
    ) -> Option<Executed> {
        let kind = Kind::of(&command);
        let (payer, (lanes, queue)) = (Payer::new(kind, by), &self.turns[kind as usize]);
        // A follower cannot withdraw a command that it has given up, so those could fill its link.
        let place = lanes.first(by, OPEN_COMMANDS).await?;
        self.until_room(|it| it.burdens.has_room_for_own(payer, it.pace.costs)).await;
        let turn = (place, queue.lock().await);
        self.until_room(|it| it.burdens.has_room_for(payer, it.pace.costs)).await;
        let (reply, replied) = oneshot::channel();
        self.with_tenure("a command", |tenure| {
            let starts_anew = tenure.allocator.ledger().starts_anew(&command);
            let (position, changes) = (position(), Changes::of(by, &command, starts_anew));
            let least = tenure.floors.floor_for(&changes, id);
            if id.floor < least && tenure.allocator.ledger().first_sent_by(by, id).is_some() {
                // No floor will do until that position is committed, so until then the grantor asks again.
                if least <= tenure.position {
                    let _ = reply.send((tenure.position, Err(overtaken())));
                }
                return;
            }
            let request = Request { position, at_unix_ms: (self.clock)(), by, id, command };
            let (started, before) = (Instant::now(), tenure.allocator.uncommitted_bytes());
            let (serial, result) = tenure.allocator.command(request, &mut tenure.out);
            // A removal that finds nothing to remove also counts, but not one that is denied.
            if !result.as_ref().is_err_and(|it| it.outcome() == Outcome::Denied) {
                tenure.floors.raise(changes, position);
            }
            let bytes = tenure.allocator.uncommitted_bytes() - before;
            let burden = Burden { bytes, work: started.elapsed() };
            tenure.burdens.add(payer, burden);
            let ahead = serial - (tenure.sent - tenure.pace.in_flight());
            self.last_command.store(tenure.position + ahead, Relaxed);
            tenure.commands.push_back(Uncommitted { serial, payer, burden, result, reply });
            self.counters.commands.add(1);
        })?;
        drop(turn);
        replied.await.ok()
    }

    pub fn on_forwarded_batches(&self, from: DeviceId, batches: Vec<Forwarded>) {
        let mut early = self.early.lock();
        if matches!(*self.leadership.lock(), Leadership::Candidate(..)) {
            early.keep(from, batches);
        } else {
            drop(early);
            self.decide_forwarded(from, &batches);
        }
    }

    fn decide_forwarded(&self, from: DeviceId, batches: &[Forwarded]) {
        let batch = |forwarded: &Forwarded| match decode(&forwarded.frame) {
            Ok((ToGrantor::Refill(batch), _)) => Some((forwarded.device, batch)),
            _ => None,
        };
        // A follower cannot be made to wait, so without room its peers have to repeat their batches.
        for few in batches.chunks(DECIDED_TOGETHER).take_while(|_| self.has_room()) {
            let batches = few.iter().filter_map(batch).collect();
            self.decide(&Delivery { via: Via::Follower(from), batches });
        }
    }

    pub fn on_forwarded_notices(&self, notices: &[Forwarded]) {
        for Forwarded { device, run, frame } in notices {
            if let Ok((notice, _)) = decode(frame) {
                self.attached.deliver(*device, *run, notice, &mut Wakeups::default());
            }
        }
    }

    /// Sends a merger's messages to `outbox`. `None` unless this leader awaits that merger.
    pub fn link_merger<'a>(
        &'a self,
        merger: Peer,
        outbox: &'a Arc<Outbox<ForMerger>>,
    ) -> Option<MergerLink<'a>> {
        let is_awaited =
            self.with_tenure("linking a merger", |tenure| tenure.traffic.link(merger, outbox))?;
        is_awaited.then(|| MergerLink { office: self, run: merger.run, outbox })
    }

    /// See [`Allocator::release_idle`].
    pub fn release_idle(&self) {
        self.with_tenure("ending idle credit", |Tenure { allocator, traffic, out, .. }| {
            allocator.release_idle(out);
            traffic.forget_unless(|device, run| allocator.may_notify(device, run));
        });
    }

    /// See [`Allocator::offer_leftovers`].
    pub fn offer_leftovers(&self) {
        if matches!(&*self.leadership.lock(), Leadership::Own(it) if it.allocator.has_leftovers()) {
            self.with_tenure("offering leftovers", |it| it.allocator.offer_leftovers(&mut it.out));
        }
    }

    /// Waits until an entry is due for the log. `None` once this replica holds no office. Cancel-safe.
    pub async fn next_entry(&self, costs: Costs) -> Option<(Stops, Steps)> {
        if let Leadership::Own(tenure) = &mut *self.leadership.lock() {
            tenure.pace.set_costs(costs);
        }
        loop {
            let now = Instant::now();
            let due_at = match &mut *self.leadership.lock() {
                Leadership::Own(tenure) => match tenure.due_at(now) {
                    Some(at) if at <= now => {
                        tenure.pace.on_send(now);
                        let (stops, steps) = tenure.allocator.take_entry()?;
                        tenure.sent = steps.serial;
                        return Some((stops, steps));
                    }
                    due_at => due_at,
                },
                _ => return None,
            };
            tokio::select! {
                biased;
                () = self.due.notified() => {}
                () = tokio::time::sleep_until(due_at.unwrap_or(now)), if due_at.is_some() => {}
            }
        }
    }

    pub fn parked(&self) -> usize {
        self.with_tenure("counting parked lines", |tenure| tenure.allocator.parked()).unwrap_or(0)
    }

    /// The mergers that are connected, and the gap that other runs must keep.
    pub fn traffic(&self) -> (Vec<DeviceId>, Duration) {
        let Leadership::Own(tenure) = &*self.leadership.lock() else { return Default::default() };
        (tenure.traffic.mergers(), tenure.traffic.gap())
    }

    /// How long a notice that answers no batch waits for the next packet.
    pub fn hold(&self) -> Duration {
        Duration::from_micros(self.hold_us.load(Relaxed) as u64)
    }

    fn has_room(&self) -> bool {
        self.batch_bytes.load(Relaxed) < BATCH_ROOM
    }

    /// Answers batches, if this replica holds office.
    fn decide(&self, &Delivery { via, ref batches }: &Delivery) {
        self.with_tenure("batches", |tenure| {
            let now = Instant::now();
            tenure.allocator.expect(batches.iter().map(|(_, batch)| batch));
            for (by, batch) in batches {
                let earlier = tenure.out.len();
                if tenure.allocator.refill(*by, batch, &mut tenure.out) {
                    tenure.traffic.on_batch(now, *by, batch, via, tenure.allocator.ledger());
                } else if let Some((_, notice)) = tenure.out.split_off(earlier).pop() {
                    // A stale batch says nothing about where its run is now.
                    self.send(tenure, via, *by, notice, &mut Wakeups::default());
                }
            }
            let advances = tenure.out.iter().filter_map(|(_, notice)| notice.advance.as_ref());
            let (counters, count) = (&self.counters, batches.len() as u64);
            counters.advances.add(advances.map(|advance| advance.lines.len() as u64).sum());
            counters.batches.add(count);
            counters.merged_batches.add(if matches!(via, Via::Merger(_)) { count } else { 0 });
            counters.reports.add(batches.iter().map(|(_, it)| it.reports.len() as u64).sum());
        });
    }

    /// Also returns if this replica will not hold office.
    async fn until_room(&self, has_room: impl Fn(&Tenure) -> bool) {
        self.until(|| match &*self.leadership.lock() {
            Leadership::Other => true,
            Leadership::Candidate(..) => false,
            Leadership::Own(tenure) => has_room(tenure),
        })
        .await;
    }

    async fn until(&self, is_ready: impl Fn() -> bool) {
        while let progress = self.progress.notified()
            && !is_ready()
        {
            progress.await;
        }
    }

    /// Runs `action`, and then sends what it has caused. The lock keeps each run's notices in order.
    fn with_tenure<T>(
        &self,
        work: &'static str,
        action: impl FnOnce(&mut Tenure) -> T,
    ) -> Option<T> {
        let mut wakeups = Wakeups::default();
        let mut leadership = self.leadership.lock();
        let Leadership::Own(tenure) = &mut *leadership else { return None };
        let (_stopwatch, now) = (Stopwatch::start(work), Instant::now());
        let was_due_at = tenure.due_at(now);
        let result = action(tenure);
        let mut out = std::mem::take(&mut tenure.out);
        for (device, notice) in out.drain(..) {
            self.send(tenure, tenure.traffic.way(notice.run, device), device, notice, &mut wakeups);
        }
        tenure.out = out;
        tenure.traffic.review(now, tenure.allocator.ledger(), &self.attached, &mut wakeups);
        self.batch_bytes.store(tenure.batch_bytes(), Relaxed);
        self.hold_us.store(tenure.traffic.hold().as_micros() as usize, Relaxed);
        // Timers are coarse, so an arrival also sends what has fallen due.
        let due_at = tenure.due_at(now);
        drop(leadership);
        if due_at.is_some_and(|at| at <= now || due_at != was_due_at) {
            self.due.notify_one();
        }
        Some(result)
    }

    fn send(&self, tenure: &Tenure, via: Via, to: DeviceId, notice: Notice, wakeups: &mut Wakeups) {
        let (run, position) = (notice.run, tenure.position);
        let notice = Notice { pace: tenure.traffic.pace(via), ..notice };
        match via {
            Via::Direct => {
                self.attached.deliver(to, run, FromGrantor::Notice { position, notice }, wakeups)
            }
            Via::Merger(merger) => {
                tenure.traffic.tell(merger, ForMerger::Notice(position, notice), wakeups)
            }
            Via::Follower(follower) => {
                let frame = postcard::to_stdvec(&FromGrantor::Notice { position, notice });
                self.notices.push(follower, to, run, frame.expect("a notice is plain data").into());
            }
        }
    }

    fn hand_to(&self, leadership: Leadership) {
        let mut current = self.leadership.lock();
        let last = std::mem::replace(&mut *current, leadership);
        self.batch_bytes.store(0, Relaxed);
        self.hold_us.store(0, Relaxed);
        drop(current);
        self.due.notify_one();
        self.progress.notify_waiters();
        if let Leadership::Own(tenure) = last {
            discard(tenure.allocator);
        }
    }
}

impl Tenure {
    fn due_at(&self, now: Instant) -> Option<Instant> {
        let waiting = match self.commands.back() {
            Some(last) if last.serial > self.sent => Waiting::Command,
            _ if self.batch_bytes() > UNCOMMITTED_BYTES / 8 => Waiting::Backlog,
            _ if self.allocator.is_entry_awaited() => Waiting::Refills,
            _ => Waiting::Nobody,
        };
        let is_crowded = self.traffic.has_mergers();
        self.allocator.has_entry().then(|| self.pace.next_at(now, waiting, is_crowded))?
    }

    fn batch_bytes(&self) -> usize {
        // A command counts until its last entry commits, and its first may have committed already.
        self.allocator.uncommitted_bytes().saturating_sub(self.burdens.bytes())
    }
}

impl Drop for MergerLink<'_> {
    fn drop(&mut self) {
        // Not `with_tenure`, whose review would give orders from a runtime that is shutting down.
        if let Leadership::Own(tenure) = &mut *self.office.leadership.lock() {
            tenure.traffic.unlink(Instant::now(), self.run, self.outbox);
        }
    }
}
