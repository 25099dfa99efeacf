//! Where the leader decides on batches and commands, and where their answers wait for the commit.
//!
//! A connection's task calls the [`Allocator`] itself, under one lock, so an advance costs no change
//! of thread. The only queue is the allocator's open entry, which [`Office::next_entry`] empties.

mod attached;
mod gap;
mod outbox;
mod pace;
mod relay;
mod seating;
mod traffic;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use countdown_ledger::{Allocator, Ledger, Request, Steps};
use countdown_model::command::{Command, Done, RequestId};
use countdown_model::group::{FromGrantor, ToGrantor};
use countdown_model::refill::{Batch, Notice};
use countdown_model::{DeviceId, Position, Refusal, RunId};
use countdown_wire::{Network, decode};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::Instant;

use crate::discard::discard;
use crate::stats::Counters;
use attached::Attached;
pub use outbox::Outbox;
use outbox::Wakeups;
use pace::Pace;
use relay::Relay;
pub use relay::Relayed;
pub use seating::{Merging, Peer};
use traffic::Traffic;
pub use traffic::{ForMerger, Via};

/// Commands may have this much uncommitted, and so may batches. Neither can keep the other out, and
/// a revocation never has more than both to wait for.
const UNCOMMITTED_BYTES: usize = 2 << 20;

/// A command's result, and the position of its entry.
pub type Executed = (Position, Result<Done, Refusal>);

pub struct Office {
    pub attached: Attached,
    /// On their way to the leader, and to followers.
    pub batches: Relay,
    pub notices: Relay,
    holder: Mutex<Holder>,
    /// An entry may be due.
    due: Notify,
    /// An entry has committed, or the holder has changed.
    progress: Notify,
    /// What batches have uncommitted. Written under the lock, and read without it.
    batch_bytes: AtomicUsize,
    /// Its one permit goes in turn to the batches that wait for room.
    turns: Semaphore,
    clock: fn() -> u64,
    network: Arc<dyn Network>,
    merging: Merging,
    counters: Arc<Counters>,
}

#[derive(Default)]
enum Holder {
    #[default]
    Another,
    /// This replica has proposed an epoch with this token, and drawn this secret for it.
    Candidate(u64, [u8; 32]),
    This(Box<Term>),
}

/// One epoch of this replica.
struct Term {
    allocator: Allocator,
    /// That of its latest committed entry.
    position: Position,
    pace: Pace,
    /// The serial of the last entry that has gone to the log.
    sent: u64,
    /// Uncommitted commands, oldest first, and the sum of their bytes.
    commands: VecDeque<Uncommitted>,
    command_bytes: usize,
    traffic: Traffic,
    out: Vec<(DeviceId, Notice)>,
}

/// A command that has been applied, and waits for the entry `serial` to commit.
struct Uncommitted {
    serial: u64,
    bytes: usize,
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
        let (attached, batches, notices, holder, due, progress, batch_bytes) = Default::default();
        Self {
            attached,
            batches,
            notices,
            holder,
            due,
            progress,
            batch_bytes,
            turns: Semaphore::new(1),
            clock,
            network,
            merging,
            counters,
        }
    }

    /// Takes office once the epoch that is about to be proposed with `token` is applied.
    pub fn stand(&self, token: u64, secret: [u8; 32]) {
        self.hand_to(Holder::Candidate(token, secret));
    }

    /// Forgets all that is uncommitted. Those who waited for it ask again.
    pub fn resign(&self) {
        self.hand_to(Holder::Another);
    }

    /// `ledger` has just begun the epoch that was proposed with `token`.
    pub fn on_epoch(&self, token: u64, ledger: &Ledger) {
        let secret = match *self.holder.lock() {
            Holder::Candidate(own, secret) if own == token => Some(secret),
            _ => None,
        };
        if let Some(secret) = secret {
            let (allocator, position) = (Allocator::new(ledger.clone(), secret), ledger.epoch());
            let (pace, sent, commands, command_bytes, out) = Default::default();
            let traffic = Traffic::new(self.network.clone(), self.merging);
            let term =
                Term { allocator, position, pace, sent, commands, command_bytes, traffic, out };
            self.hand_to(Holder::This(Box::new(term)));
        } else if matches!(*self.holder.lock(), Holder::This(_)) {
            self.resign();
        }
        self.attached.announce(ledger.epoch());
    }

    /// `steps` have committed at `position`, and are the ledger's next.
    pub fn on_commit(&self, position: Position, steps: &Steps) {
        self.with_term(|term| {
            assert_eq!(steps.epoch, term.allocator.epoch(), "a later epoch ends a term");
            term.position = position;
            term.pace.on_commit(Instant::now());
            term.allocator.on_commit(&mut term.out);
            while let Some(command) = term.commands.pop_front_if(|it| it.serial <= steps.serial) {
                term.command_bytes -= command.bytes;
                let _ = command.reply.send((position, command.result));
            }
        });
        self.progress.notify_waiters();
    }

    /// Whether a batch may be taken in now, without waiting for [`Self::turn`]. With most of the
    /// room free it passes those that wait, or their queue would never empty.
    pub fn has_room(&self) -> bool {
        let share = if self.turns.available_permits() > 0 { 1 } else { 4 };
        self.batch_bytes.load(Relaxed) < UNCOMMITTED_BYTES / share
    }

    /// Waits until one more batch may be taken in, and holds back later ones until the drop.
    pub async fn turn(&self) -> impl Sized {
        let turn = self.turns.acquire().await;
        self.until(|| self.batch_bytes.load(Relaxed) < UNCOMMITTED_BYTES).await;
        turn
    }

    /// Answers a batch. Returns whether this replica holds office.
    pub fn refill(&self, by: DeviceId, batch: &Batch, via: Via) -> bool {
        let refill = |term: &mut Term| {
            // A follower cannot be made to wait, so its peer has to repeat the batch.
            if matches!(via, Via::Follower(_)) && term.batch_bytes() >= UNCOMMITTED_BYTES {
                return;
            }
            if term.allocator.refill(by, batch, &mut term.out) {
                let (now, ledger) = (Instant::now(), term.allocator.ledger());
                term.traffic.on_batch(now, by, batch, via, ledger);
            } else if let Some((_, notice)) = term.out.pop() {
                // A stale batch says nothing about where its run is now.
                self.send(term, via, by, notice, &mut Wakeups::default());
            }
            let advances = term.out.iter().filter_map(|(_, notice)| notice.advance.as_ref());
            self.counters.advances.add(advances.map(|advance| advance.lines.len() as u64).sum());
            self.counters.batches.add(1);
            self.counters.merged_batches.add(matches!(via, Via::Merger(_)).into());
            self.counters.reports.add(batch.reports.len() as u64);
        };
        self.with_term(refill).is_some()
    }

    /// Applies a command, and waits for its commit. `None` if that may never come. `position` must
    /// give one beyond the end of the log.
    pub async fn execute(
        &self,
        (by, id, command): (DeviceId, RequestId, Command),
        position: impl Fn() -> Position,
    ) -> Option<Executed> {
        self.until(|| match &*self.holder.lock() {
            Holder::Another => true,
            Holder::Candidate(..) => false,
            Holder::This(term) => term.command_bytes < UNCOMMITTED_BYTES,
        })
        .await;
        let (reply, replied) = oneshot::channel();
        self.with_term(|term| {
            let request =
                Request { position: position(), at_unix_ms: (self.clock)(), by, id, command };
            let before = term.allocator.uncommitted_bytes();
            let (serial, result) = term.allocator.command(request, &mut term.out);
            let bytes = term.allocator.uncommitted_bytes() - before;
            term.command_bytes += bytes;
            term.commands.push_back(Uncommitted { serial, bytes, result, reply });
            self.counters.commands.add(1);
        })?;
        replied.await.ok()
    }

    pub fn on_relayed_batches(&self, from: DeviceId, batches: &[Relayed]) {
        for Relayed { device, frame, .. } in batches {
            if let Ok((ToGrantor::Refill(batch), _)) = decode(frame) {
                self.refill(*device, &batch, Via::Follower(from));
            }
        }
    }

    pub fn on_relayed_notices(&self, notices: &[Relayed]) {
        for Relayed { device, run, frame } in notices {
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
        let is_awaited = self.with_term(|term| term.traffic.link(merger, outbox))?;
        is_awaited.then(|| MergerLink { office: self, run: merger.run, outbox })
    }

    /// See [`Allocator::release_idle`].
    pub fn release_idle(&self) {
        self.with_term(|Term { allocator, traffic, out, .. }| {
            allocator.release_idle(out);
            traffic.forget_unless(|device, run| allocator.knows(device, run));
        });
    }

    /// Waits until an entry is due for the log. `None` once this replica holds no office. Cancel-safe.
    pub async fn next_entry(&self) -> Option<Steps> {
        loop {
            let now = Instant::now();
            let due_at = match &mut *self.holder.lock() {
                Holder::This(term) => match term.due_at(now) {
                    Some(at) if at <= now => {
                        term.pace.on_send(now);
                        return term.allocator.take_entry().inspect(|it| term.sent = it.serial);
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

    /// See [`Allocator::take_copy`].
    pub fn take_copy(&self, steps: &Steps) -> Option<Ledger> {
        let Holder::This(term) = &mut *self.holder.lock() else { return None };
        term.allocator.take_copy(steps)
    }

    pub fn parked(&self) -> usize {
        self.with_term(|term| term.allocator.parked()).unwrap_or(0)
    }

    /// The mergers that are connected, and the gap that other runs must keep.
    pub fn traffic(&self) -> (Vec<DeviceId>, Duration) {
        let Holder::This(term) = &*self.holder.lock() else { return Default::default() };
        (term.traffic.mergers(), term.traffic.gap())
    }

    async fn until(&self, is_ready: impl Fn() -> bool) {
        while let progress = self.progress.notified()
            && !is_ready()
        {
            progress.await;
        }
    }

    /// Runs `action`, and then sends what it has caused. The lock keeps each run's notices in order.
    fn with_term<T>(&self, action: impl FnOnce(&mut Term) -> T) -> Option<T> {
        let mut wakeups = Wakeups::default();
        let mut holder = self.holder.lock();
        let Holder::This(term) = &mut *holder else { return None };
        let now = Instant::now();
        let was_due_at = term.due_at(now);
        let result = action(term);
        let mut out = std::mem::take(&mut term.out);
        for (device, notice) in out.drain(..) {
            self.send(term, term.traffic.way(notice.run, device), device, notice, &mut wakeups);
        }
        term.out = out;
        term.traffic.review(now, term.allocator.ledger(), &self.attached, &mut wakeups);
        self.batch_bytes.store(term.batch_bytes(), Relaxed);
        // Timers are coarse, so an arrival also sends what has fallen due.
        let due_at = term.due_at(now);
        drop(holder);
        if due_at.is_some_and(|at| at <= now || due_at != was_due_at) {
            self.due.notify_one();
        }
        Some(result)
    }

    fn send(&self, term: &Term, via: Via, to: DeviceId, notice: Notice, wakeups: &mut Wakeups) {
        let (run, position) = (notice.run, term.position);
        let notice = Notice { pace: term.traffic.pace(via), ..notice };
        match via {
            Via::Direct => {
                self.attached.deliver(to, run, FromGrantor::Notice { position, notice }, wakeups)
            }
            Via::Merger(merger) => {
                term.traffic.tell(merger, ForMerger::Notice(position, notice), wakeups)
            }
            Via::Follower(follower) => {
                let frame = postcard::to_stdvec(&FromGrantor::Notice { position, notice });
                self.notices.push(follower, to, run, frame.expect("a notice is plain data").into());
            }
        }
    }

    fn hand_to(&self, holder: Holder) {
        let mut current = self.holder.lock();
        let last = std::mem::replace(&mut *current, holder);
        self.batch_bytes.store(0, Relaxed);
        drop(current);
        self.due.notify_one();
        self.progress.notify_waiters();
        if let Holder::This(term) = last {
            discard(term.allocator);
        }
    }
}

impl Term {
    fn due_at(&self, now: Instant) -> Option<Instant> {
        let command_waits = self.commands.back().is_some_and(|last| last.serial > self.sent);
        self.allocator.has_entry().then(|| self.pace.next_at(now, command_waits))?
    }

    fn batch_bytes(&self) -> usize {
        // A command counts until its last entry commits, and its first may have committed already.
        self.allocator.uncommitted_bytes().saturating_sub(self.command_bytes)
    }
}

impl Drop for MergerLink<'_> {
    fn drop(&mut self) {
        // Not `with_term`, whose review would give orders from a runtime that is shutting down.
        if let Holder::This(term) = &mut *self.office.holder.lock() {
            term.traffic.unlink(Instant::now(), self.run, self.outbox);
        }
    }
}
