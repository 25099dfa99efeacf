//! The task behind a [`super::Group`]. It sends all work to the best grantor that it is connected to.

use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use countdown_model::group::{Call, FromGrantor, Leader, Reply, ToGrantor};
use countdown_model::refill::Batch;
use countdown_model::{DeviceId, Outcome, Refusal};
use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::calls::{Calls, Replier};
use super::detour::Detour;
use super::dial::{self, Welcomed};
use super::grantors::{Event, Grantors, PROBE, Want};
use super::health::{Health, Progress, WATCHERS_HEARTBEAT};
use super::memory::Memory;
use super::merger::Merger;
use super::{RefillEvent, Shared};
use crate::Rank;

/// A link is idle after this long without work. One that has nowhere to keep a roster then hangs up.
const IDLE: Duration = Duration::from_secs(15);

/// What the handles ask of the driver.
pub enum Work {
    Call {
        call: Call,
        asked: Instant,
        reply: Replier,
    },
    Refill(Batch),
    Subscribe(mpsc::UnboundedSender<RefillEvent>),
    /// A change in what is followed. It is dropped if there is no connection, as the next gets all.
    Tell(ToGrantor),
}

pub struct Driver {
    shared: Arc<Shared>,
    grantors: Grantors,
    /// The grantor that gets the work.
    current: Option<DeviceId>,
    progress: Progress,
    /// Why a grantor last turned this device away.
    turned_away: Option<Refusal>,
    calls: Calls,
    subscriber: Option<mpsc::UnboundedSender<RefillEvent>>,
    /// The run has sent a batch, so it must hear of every move.
    refilling: bool,
    /// The latest batch, until it is answered.
    unanswered: Option<u64>,
    /// When the last notice came.
    noticed: Instant,
    /// The way to the current grantor, if as the leader it has seated this run at a merger.
    detour: Detour,
    memory: Memory,
    last_work: Instant,
}

impl Driver {
    pub fn new(shared: Arc<Shared>) -> Self {
        let mut grantors = Grantors::default();
        grantors.leader = shared.leader.lock().map(|device| Leader { device, term: 0 });
        Self {
            memory: Memory::new(shared.clone()),
            shared,
            grantors,
            current: None,
            progress: Progress::new(),
            turned_away: None,
            calls: Calls::default(),
            subscriber: None,
            refilling: false,
            unanswered: None,
            noticed: Instant::now(),
            detour: Detour::default(),
            last_work: Instant::now(),
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Work>) {
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut wake = None;
        loop {
            tokio::select! {
                biased;
                work = inbox.recv() => {
                    let Some(work) = work else { return };
                    self.on_work(work);
                    while let Ok(work) = inbox.try_recv() {
                        self.on_work(work);
                    }
                }
                () = poll_fn(|context| self.poll_grantors(context)) => {}
                () = &mut timer, if wake.is_some() => {}
            }
            wake = self.tend(Instant::now());
            // Waking early is harmless, and cheaper than moving the timer for every message.
            if let Some(wake) = wake.filter(|wake| timer.is_elapsed() || *wake < timer.deadline()) {
                timer.as_mut().reset(wake);
            }
        }
    }

    fn on_work(&mut self, work: Work) {
        let now = Instant::now();
        // An idle peer answers each move with an empty batch.
        if !matches!(&work, Work::Refill(batch) if batch.reports.is_empty()) {
            // Nor do its questions keep it busy beyond their answers.
            if !(self.refilling && matches!(work, Work::Call { .. })) {
                self.last_work = now;
            }
            self.grantors.on_work();
        }
        match work {
            Work::Call { call, asked, reply } => self.calls.add(call, asked, reply),
            Work::Subscribe(subscriber) => self.subscriber = Some(subscriber),
            Work::Tell(message) => {
                self.grantors.open(self.current).into_iter().for_each(|open| open.send(&message));
            }
            Work::Refill(batch) => {
                self.refilling = true;
                let Some(open) = self.grantors.open(self.current) else { return };
                self.unanswered = Some(batch.sequence);
                self.progress.on_request(now);
                if !self.detour.send(&batch) {
                    open.send(&ToGrantor::Refill(batch));
                }
            }
        }
    }

    /// Ready once it has handled some event.
    fn poll_grantors(&mut self, context: &mut Context) -> Poll<()> {
        let mut handled = Poll::Pending;
        for at in 0..self.grantors.all.len() {
            let Poll::Ready(first) = self.grantors.all[at].poll(context) else { continue };
            let (now, mut next) = (Instant::now(), Some(first));
            while let Some(event) = next {
                self.on_event(at, event, now);
                next = self.grantors.all[at].buffered();
            }
            handled = Poll::Ready(());
        }
        while let Poll::Ready(heard) = self.detour.poll(context) {
            let current =
                self.grantors.all.iter().position(|it| Some(it.endpoint.device) == self.current);
            match heard.ok().zip(current) {
                Some(((position, notice), at)) => {
                    self.on_message(at, FromGrantor::Notice { position, notice }, Instant::now());
                }
                None => self.change_detour(Detour::default()),
            }
            handled = Poll::Ready(());
        }
        handled
    }

    fn change_detour(&mut self, detour: Detour) {
        if std::mem::replace(&mut self.detour, detour).is_open() {
            self.report_again();
        }
    }

    /// Tells the run that what it has in flight may be lost.
    fn report_again(&mut self) {
        self.unanswered = None;
        let path = self.grantors.open(self.current).map(|it| it.health.liveness.round_trip.min());
        *self.shared.path.lock() = path;
        if self.refilling {
            self.tell(RefillEvent::Moved);
        }
    }

    fn on_event(&mut self, at: usize, event: Event, now: Instant) {
        let (refusal, error) = match event {
            Event::Dialed(Ok(Ok(welcomed))) => {
                let Welcomed { connection, roster, position, leader, round_trip } = welcomed;
                let health = Health::new(connection.remote, now, round_trip, leader);
                self.current.take_if(|current| *current == connection.remote);
                self.grantors.on_welcome(at, connection, health);
                self.on_leader(at, leader);
                self.turned_away = None;
                return self.memory.learn(roster, position);
            }
            Event::Dialed(Ok(Err(refusal))) | Event::Message(FromGrantor::Closing(refusal)) => {
                (Some(refusal), None)
            }
            Event::Message(FromGrantor::Evicted) => {
                self.grantors.all[at].evicted = self.calls.is_empty().then_some(now);
                (None, None)
            }
            Event::Message(message) => return self.on_message(at, message, now),
            Event::Dialed(Err(error)) | Event::Lost(error) => {
                let grantor = &self.grantors.all[at].endpoint;
                tracing::debug!(%grantor, %error, "no connection to a grantor");
                let no_room = error.kind() == ErrorKind::ResourceBusy;
                (no_room.then(|| dial::unreachable(grantor, &error)), Some(error.kind()))
            }
        };
        self.grantors.on_failure(at, now, error, self.shared.network.random());
        if self.grantors.open(self.current).is_none() {
            self.current = None;
            self.memory.add_kept_members();
            match refusal {
                Some(refusal) if refusal.outcome() != Outcome::Unavailable => {
                    self.calls.refuse_all(&refusal);
                }
                refusal => self.turned_away = refusal.or(self.turned_away.take()),
            }
        }
    }

    fn on_message(&mut self, at: usize, message: FromGrantor, now: Instant) {
        let grantor = &mut self.grantors.all[at];
        let device = grantor.endpoint.device;
        let is_current = self.current == Some(device);
        if !matches!(message, FromGrantor::Leader(_)) {
            grantor.on_answer();
        }
        let Some(health) = grantor.open.as_mut().map(|open| &mut open.health) else { return };
        match message {
            FromGrantor::Named { cap, named, position, leader } => {
                self.on_leader(at, leader);
                // Kept first, so that no later process in this home starts at an earlier version.
                self.memory.saw(position, true, now);
                self.shared.followed.on_named(cap, named);
            }
            FromGrantor::Pong { in_majority, in_step, leader } => {
                health.on_pong(now, self.progress.waiting_since.filter(|_| is_current));
                // The follower's word does not cover batches, and a peer moves without a handshake.
                (health.in_majority, health.in_step) = (in_majority, in_step && !self.refilling);
                let is_relayed = self.refilling && leader.is_some_and(|it| it.device != device);
                self.on_leader(at, leader);
                if is_current && self.unanswered.is_some() {
                    self.detour.suspect(now, &self.progress.waits);
                } else if is_current && is_relayed && now >= self.noticed + WATCHERS_HEARTBEAT {
                    // A follower may drop a notice, and only the next one shows that.
                    self.report_again();
                }
            }
            FromGrantor::Merge { run } if is_current => {
                let (network, leader) = (self.shared.network.clone(), grantor.endpoint.clone());
                *self.shared.merger.lock() = Some(Merger::start(network, leader, run));
            }
            FromGrantor::Seat(seat) if is_current => {
                self.change_detour(Detour::to(self.shared.network.clone(), seat));
            }
            FromGrantor::Leader(leader) => {
                health.in_majority |= leader.is_some();
                self.on_leader(at, leader);
            }
            FromGrantor::Welcome { roster, position, .. } => self.memory.learn(roster, position),
            FromGrantor::Reply { id: PROBE, result, .. } if is_decided(&result) => {
                self.grantors.on_probed(now);
            }
            FromGrantor::Reply { id, result, .. } if is_current && !is_decided(&result) => {
                self.calls.retry(id, now + health.liveness.round_trip.silent_after());
            }
            // A grantor that was left may still be the first to answer.
            FromGrantor::Reply { id, position, result } if is_decided(&result) => {
                if is_current {
                    self.progress.on_answer(now, health);
                }
                // Kept before the caller hears, since it may exit at once.
                self.memory.saw(position, true, now);
                self.calls.on_reply(id, result, now);
            }
            FromGrantor::Notice { position, notice } if is_current => {
                if notice.answers.is_some() {
                    self.unanswered.take_if(|latest| Some(*latest) == notice.answers);
                    self.progress.on_answer(now, health);
                }
                self.memory.saw(position, false, now);
                self.noticed = now;
                self.tell(RefillEvent::Notice(notice));
            }
            // The rest comes from a grantor that was left, and the move has made up for it.
            _ => {}
        }
    }

    fn on_leader(&mut self, at: usize, leader: Option<Leader>) {
        self.grantors.on_leader(at, leader);
        self.grantors.leader.inspect(|leader| self.memory.on_leader(leader.device));
    }

    /// Does whatever is due, and returns when to look again.
    fn tend(&mut self, now: Instant) -> Option<Instant> {
        let Shared { network, roster, cut_off, .. } = &*self.shared;
        if std::mem::take(&mut self.memory.roster_is_new) {
            self.grantors.set(&roster.lock().members, network.random());
        }
        self.calls.expire(now, || self.turned_away.clone().unwrap_or(self.shared.why_late()));
        if self.calls.is_empty() && self.unanswered.is_none() {
            self.progress.on_idle();
        }
        self.grantors.is_idle = self.calls.is_empty() && now >= self.last_work + IDLE;
        let watches = self.is_peer() || !self.shared.followed.is_empty();
        self.grantors.check(now, self.current.zip(self.progress.waiting_since), watches);
        let works = self.grantors.any_works();
        let since = cut_off.lock().unwrap_or(now);
        *cut_off.lock() = (!works).then_some(since);

        self.choose(now);
        let has_majority = self.grantors.open(self.current).is_some_and(|it| it.health.works());
        self.shared.has_majority.store(has_majority, Relaxed);
        if self.detour.silent_at().is_some_and(|at| at <= now) {
            self.change_detour(Detour::default());
        }
        if let Some(open) = self.grantors.open(self.current)
            && self.calls.send_due(
                now,
                self.memory.seen,
                &*self.shared.network,
                &mut open.connection.writer,
            )
        {
            self.progress.on_request(now);
        }
        let (want, shared, seen) = (self.want(), &self.shared, self.memory.seen);
        let random = || shared.network.random();
        let next_dial = self.grantors.provide(now, want, random, |member, rank| {
            dial::dial(shared.network.clone(), member, rank, shared.roster.lock().group, seen)
                .boxed()
        });
        self.current.take_if(|_| want == Want::Only(None));
        let next_check =
            self.grantors.check(now, self.current.zip(self.progress.waiting_since), watches);
        let next_call = self.calls.next_due(self.current.is_some());
        let overdue = [self.progress.overdue_at(), self.detour.silent_at()];
        let idle =
            Some(self.last_work + IDLE).filter(|at| now < *at && self.shared.store.is_none());
        [next_dial, next_check, next_call, idle].into_iter().chain(overdue).flatten().min()
    }

    /// Moves to the best connection. All work starts over there, so nothing in flight is lost.
    fn choose(&mut self, now: Instant) {
        let mut start_over = false;
        if self.progress.overdue_at().is_some_and(|due| due <= now) {
            let health = self.grantors.open(self.current).map(|open| &mut open.health);
            start_over = self.progress.on_overdue(now, health);
        }
        // A command is the leader's work anyway, and a move would repeat it.
        let current = self.grantors.open(self.current).map(|open| &open.health);
        let at_leader = current.is_some_and(|it| it.leads() && it.stalled_at.is_none());
        let wants_leader = self.is_peer() || at_leader && self.calls.has_command();
        let stays = self.is_peer() && self.grantors.bears_with(self.current, now);
        let best =
            if stays { self.current } else { self.grantors.best(self.current, wants_leader) };
        if best != self.current {
            tracing::debug!(from = ?self.current, to = ?best, "moving to another grantor");
            if let Some(left) = self.grantors.open(self.current).filter(|_| self.refilling) {
                left.send(&ToGrantor::Detach);
            }
            (self.current, start_over) = (best, true);
        }
        if start_over || best.is_none() {
            (self.unanswered, self.detour) = (None, Detour::default());
            *self.shared.merger.lock() = None;
            self.progress.on_idle();
        }
        if start_over && best.is_some() {
            if let Some(open) = self.grantors.open(best) {
                self.shared.followed.requests().iter().for_each(|request| open.send(request));
            }
            self.calls.resend_all(now);
            self.report_again();
        }
    }

    fn is_peer(&self) -> bool {
        self.subscriber.as_ref().is_some_and(|run| !run.is_closed())
    }

    fn want(&mut self) -> Want {
        if self.is_peer() {
            return Want::All;
        }
        let (has_work, is_idle) = (!self.calls.is_empty(), self.grantors.is_idle);
        let follows = !self.shared.followed.is_empty();
        let may_hang_up = self.shared.store.is_none() && !follows;
        // One call costs the leader less than it would cost a follower to be dialled as well.
        let stays = self.calls.made() > 1 || !has_work && !may_hang_up;
        match self.grantors.open(self.current).map(|open| &open.health) {
            _ if is_idle && may_hang_up => Want::Only(None),
            None if !has_work && may_hang_up => Want::Only(None),
            None => Want::Search(self.calls.rank()),
            Some(health) if health.liveness.is_silent() && (has_work || follows) => {
                Want::Search(self.calls.rank())
            }
            Some(health) if !health.in_majority || self.progress.is_stalled() => {
                Want::Search(Rank::Spare)
            }
            Some(health) if health.leads() && stays => Want::Search(Rank::Spare),
            Some(_) => Want::Only(self.current),
        }
    }

    fn tell(&self, event: RefillEvent) {
        if let Some(subscriber) = &self.subscriber {
            let _ = subscriber.send(event);
        }
    }
}

fn is_decided(result: &Result<Reply, Refusal>) -> bool {
    !result.as_ref().is_err_and(Refusal::is_undecided)
}
