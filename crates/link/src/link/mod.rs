//! The link's state, and what goes into it. [`tend`] has what it decides.

mod tend;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use countdown_model::check::{Check, Checked};
use countdown_model::group::{Call, Endpoint, FromGrantor, Leader, Reply, ToGrantor};
use countdown_model::merge::Seat;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{CapId, DeviceId, Outcome, Position, Refusal, RunId};

use crate::calls::Calls;
use crate::checking::Checking;
pub use crate::grantors::Failure;
use crate::grantors::Grantors;
use crate::liveness::CUT_OFF_AFTER;
use crate::path::{Path, Probe, WATCHERS_HEARTBEAT};
use crate::{Distances, GIVE_UP, Grace, Rank};

/// A link is idle after this long without work. One that has nowhere to keep a roster then hangs up.
/// Spare paths are kept as long, so that a grantor which is slow now and then causes one dial.
const IDLE: Duration = Duration::from_secs(15);
/// The id of the call that a [`Probe`] makes.
const PROBE: u64 = u64::MAX;
/// The id of the call that only asks how far the log has come.
const POSITION: u64 = u64::MAX - 1;

/// One device's link. After any event, call [`Self::tend`] and then [`Self::poll_output`].
pub struct Link<C> {
    /// It serves, so it wants the leader and a path to every grantor.
    pub is_peer: bool,
    /// Its questions lead up to a command that ends access, so they are as urgent as that.
    pub ends_access: bool,
    /// It keeps what it learns, so it stays connected to hear when grantors move.
    remembers: bool,
    random: Box<dyn Fn() -> u64 + Send>,
    outputs: VecDeque<Output<C>>,
    grantors: Grantors,
    /// The grantor that gets the work.
    current: Option<DeviceId>,
    /// The grantor that has had the calls behind its hello, while there is no current one.
    called_early: Option<DeviceId>,
    /// Since when the current grantor has owed an answer, and has given none.
    owed_since: Option<Instant>,
    last_work: Instant,
    /// When a grantor last said how far the log has come.
    position_heard: Instant,
    /// A pong or a welcome has come since the link last chose its path.
    has_heard: bool,
    /// When the current path was last in doubt.
    last_doubt: Option<Instant>,
    /// Why a grantor last turned this device away.
    turned_away: Option<Refusal>,
    /// When a join gives up, if the grantors that answer go on denying their majority.
    denial_stands_at: Option<Instant>,
    calls: Calls<C>,
    checking: Checking,
    followed: BTreeSet<CapId>,
    /// The run has sent a batch, so it must hear of every move.
    refilling: bool,
    /// Its latest batch said that it keeps to one grantor of its own.
    pulses: bool,
    /// The latest batch and when it left, until it is answered.
    unanswered: Option<(u64, Instant)>,
    /// When the last notice came, or the lack of one was last acted on.
    noticed: Instant,
    /// The run's last batch that is known to be committed.
    logged: (RunId, u64),
    /// The last one whose commit the leader has promised to tell of.
    awaited: (RunId, u64),
    /// Since when the leader has owed word of a commit, and has given none.
    uncommitted_since: Option<Instant>,
    /// When [`Self::tend`] is next due.
    wake_at: Option<Instant>,
    /// Batches go through a merger.
    is_seated: bool,
    /// When to give the merger up, if the leader has answered a ping first.
    merger_silent_at: Option<Instant>,
}

/// What the link asks of whoever holds its sockets.
pub enum Output<C> {
    /// In place of any earlier dial to that grantor.
    Dial(Endpoint, Rank),
    Send(DeviceId, ToGrantor),
    /// Through the merger if the run is seated, and else to this grantor.
    Batch(DeviceId, Batch),
    /// Ends a call.
    Reply(C, Result<Reply, Refusal>),
    Notice(Notice),
    Checked(Checked),
    /// A capability, and the reader that is about to use it here.
    Expect(CapId, DeviceId),
    /// The run's batches and notices may be lost, so it must report every line.
    Moved,
    /// Leaves the present merger, and perhaps sets out for another.
    Seat(Option<Seat>),
    /// Ends this peer's work as a merger, and perhaps begins it for a leader and a run.
    Merge(Option<(Endpoint, RunId)>),
}

impl<C> Link<C> {
    /// A link with no members yet. `leader` led when the device last heard.
    pub fn new(
        now: Instant,
        leader: Option<DeviceId>,
        remembers: bool,
        random: Box<dyn Fn() -> u64 + Send>,
    ) -> Self {
        let mut grantors = Grantors::default();
        grantors.leader = leader.map(|device| Leader { device, term: 0 });
        Self {
            is_peer: false,
            ends_access: false,
            remembers,
            random,
            outputs: VecDeque::new(),
            grantors,
            current: None,
            called_early: None,
            owed_since: None,
            last_work: now,
            position_heard: now,
            has_heard: false,
            last_doubt: None,
            turned_away: None,
            denial_stands_at: None,
            calls: Calls::new(),
            checking: Checking::default(),
            followed: BTreeSet::new(),
            refilling: false,
            pulses: false,
            unanswered: None,
            noticed: now,
            logged: (0, 0),
            awaited: (0, 0),
            uncommitted_since: None,
            wake_at: None,
            is_seated: false,
            merger_silent_at: None,
        }
    }

    pub fn poll_output(&mut self) -> Option<Output<C>> {
        self.outputs.pop_front()
    }

    /// Whether the link still wants its dial to `device`, and its connection. Drop what it does not.
    pub fn holds(&mut self, device: DeviceId) -> (bool, bool) {
        let grantor = self.grantors.get(device);
        grantor.map_or((false, false), |it| (it.dial.is_some(), it.path.is_some()))
    }

    /// The leader, as last heard.
    pub fn leader(&self) -> Option<DeviceId> {
        self.grantors.leader.map(|leader| leader.device)
    }

    /// The quickest round trip to the grantor that gets the work, if there is one.
    pub fn round_trip(&self) -> Option<Duration> {
        self.path().map(|path| path.liveness.round_trip.min())
    }

    /// What is known of the grantors' distances.
    pub fn distances(&self) -> &Distances {
        &self.grantors.distances
    }

    /// The position that the link starts from was the device's latest `at` that time.
    pub fn set_position_heard(&mut self, at: Instant) {
        self.position_heard = at;
    }

    /// Starts from what an earlier link knew.
    pub fn set_distances(&mut self, distances: Distances) {
        self.grantors.distances = distances;
    }

    /// The connection to `device`, or the dial that has just shaken hands there, has this `distance`.
    pub fn on_distance(&mut self, device: DeviceId, distance: Duration) {
        self.grantors.on_reached(device, distance);
    }

    /// The further time that work gets for now.
    pub fn grace(&self) -> Grace {
        self.calls.grace
    }

    pub fn set_members(&mut self, members: &[Endpoint]) {
        self.grantors.set(members, (self.random)());
    }

    /// Makes a call that `caller` first `asked` for then. A command's id is filled in.
    pub fn call(&mut self, now: Instant, call: Call, asked: Instant, caller: C) {
        // A peer's questions do not keep it busy beyond their answers.
        self.on_work(if self.refilling { self.last_work } else { now });
        self.calls.add(call, asked, caller);
        // It is due at once, so any long delay from here on is a pause of this process.
        self.wake_at = Some(self.wake_at.map_or(now, |at| at.min(now)));
    }

    /// Ends the call `id`, which cannot be sent.
    pub fn refuse(&mut self, id: u64, refusal: Refusal) {
        self.outputs
            .extend(self.calls.remove(id).map(|caller| Output::Reply(caller, Err(refusal))));
    }

    /// Forgets the calls whose callers have left.
    pub fn forget(&mut self, has_left: impl Fn(&C) -> bool) {
        self.calls.end(has_left).for_each(drop);
    }

    /// Sends `batch`, or drops it if there is no path: [`Output::Moved`] then follows once there is.
    pub fn refill(&mut self, now: Instant, batch: Batch) {
        // An idle peer answers each move with an empty batch.
        if !batch.reports.is_empty() {
            self.on_work(now);
        }
        self.refilling = true;
        if batch.pulses && !self.pulses {
            self.change_seat(None);
        }
        self.pulses = batch.pulses;
        let Some(current) = self.current else { return };
        self.unanswered = Some((batch.sequence, now));
        self.owed_since.get_or_insert(now);
        self.outputs.push_back(Output::Batch(current, batch));
    }

    /// Sends `check`, or drops it if there is no path.
    pub fn check(&mut self, now: Instant, check: Check) {
        let own = self.current.filter(|_| self.pulses);
        let chosen = self.checking.choose(now, &mut self.grantors, own, check.number);
        self.outputs.extend(chosen.map(|device| Output::Send(device, ToGrantor::Check(check))));
    }

    /// Begins or ends hearing of the versions that `cap` names, on whichever path is current.
    pub fn follow(&mut self, now: Instant, cap: CapId, follows: bool) {
        self.on_work(now);
        let _ = if follows { self.followed.insert(cap) } else { self.followed.remove(&cap) };
        let message = if follows { ToGrantor::Follow(cap) } else { ToGrantor::Unfollow(cap) };
        self.outputs.extend(self.current.map(|current| Output::Send(current, message)));
    }

    /// A dial has shaken hands. Gives the calls to send behind its hello, which spares them a round
    /// trip. The log is committed up to `seen`.
    pub fn on_handshake(
        &mut self,
        now: Instant,
        device: DeviceId,
        seen: Position,
    ) -> Vec<ToGrantor> {
        self.end_dial_step(now, device);
        self.called_early.take_if(|earlier| *earlier == device);
        let is_first = self.called_early.is_none() && self.grantors.paths().next().is_none();
        let lacks_floor = seen == 0 && self.calls.needs_floor() || self.awaits_floor(now);
        if !is_first || self.calls.is_empty() || lacks_floor {
            return Vec::new();
        }
        self.called_early = Some(device);
        self.calls.resend_all(now);
        self.calls.send(now, seen, &*self.random).collect()
    }

    /// A dial has made a connection, in place of any earlier one.
    pub fn on_welcome(
        &mut self,
        now: Instant,
        device: DeviceId,
        round_trip: Duration,
        leader: Option<Leader>,
    ) {
        if self.current.is_none() {
            self.calls.on_first_path(now);
        }
        self.current.take_if(|current| *current == device);
        self.grantors.on_welcome(now, Path::new(device, now, round_trip));
        self.grantors.on_leader(device, leader);
        (self.turned_away, self.has_heard) = (None, true);
        self.position_heard = now;
        self.outputs.extend(self.is_peer.then_some(Output::Send(device, ToGrantor::Serving)));
    }

    /// The machine of `device` has taken the dial that is under way, which may now be in a queue.
    pub fn on_socket(&mut self, now: Instant, device: DeviceId) {
        self.grantors.get(device).into_iter().for_each(|grantor| grantor.has_socket = true);
        if let Some(took) = self.end_dial_step(now, device) {
            self.calls.grace.on_socket(now, took);
        }
    }

    pub fn on_dial_failed(&mut self, now: Instant, device: DeviceId, failure: Failure) {
        // A hang-up may come right behind a slow handshake, so only a refused socket times the path.
        if self.grantors.get(device).is_some_and(|grantor| !grantor.has_socket) {
            self.end_dial_step(now, device);
        }
        self.grantors.get(device).into_iter().for_each(|grantor| grantor.dial = None);
        if self.called_early == Some(device)
            && matches!(failure, Failure::Refused(_) | Failure::NoRoom(_))
        {
            self.calls.on_hello_refused();
        }
        self.on_failure(now, device, failure);
    }

    pub fn on_closed(&mut self, now: Instant, device: DeviceId, failure: Failure) {
        let path = self.grantors.get(device).and_then(|grantor| grantor.path.take());
        // A grantor hangs up on a stranger whose join it has had no time for.
        if path.is_some_and(|path| path.in_majority && now > path.opened + GIVE_UP) {
            self.calls.on_crowd();
        }
        self.on_failure(now, device, failure);
    }

    /// Part of a frame has arrived, or more.
    pub fn on_bytes(&mut self, now: Instant, device: DeviceId) {
        let path = self.grantors.paths_mut().find(|path| path.device == device);
        path.into_iter().for_each(|path| path.liveness.on_bytes(now));
    }

    /// The merger has admitted the run, or the way through it has failed.
    pub fn on_seated(&mut self, is_seated: bool) {
        if is_seated { self.is_seated = true } else { self.change_seat(None) }
    }

    /// A notice has come through the merger.
    pub fn on_merged(&mut self, now: Instant, notice: Notice) {
        self.merger_silent_at.take_if(|_| notice.answers.is_some());
        if let Some(current) = self.current {
            self.on_message(now, current, FromGrantor::Notice { position: 0, notice });
        }
    }

    pub fn on_message(&mut self, now: Instant, device: DeviceId, message: FromGrantor) {
        let is_current = self.current == Some(device);
        match &message {
            FromGrantor::Reply { result, .. } if is_undecided(result) => {}
            FromGrantor::Reply { .. } | FromGrantor::Notice { .. } => self.position_heard = now,
            _ => {}
        }
        let Some(grantor) = self.grantors.get(device) else { return };
        match message {
            FromGrantor::Closing(refusal) => {
                return self.on_closed(now, device, Failure::Refused(refusal));
            }
            FromGrantor::Evicted => {
                grantor.evicted = self.calls.is_empty().then_some(now);
                let full = "the grantor is at its limit of connections; try later".into();
                return self.on_closed(now, device, Failure::Refused(Refusal::Unavailable(full)));
            }
            FromGrantor::Leader(_) => {}
            _ => grantor.on_answer(),
        }
        let Some(path) = &mut grantor.path else { return };
        match message {
            FromGrantor::Pong { in_majority, in_step, leader } => {
                let since = self.owed_since.filter(|_| path.owes(self.current));
                self.has_heard = true;
                let has_lost_majority = path.in_majority && !in_majority;
                let waited = now - since.unwrap_or(now);
                path.on_pong(
                    now,
                    waited,
                    in_majority,
                    in_step && waited < self.calls.trust_limit(),
                );
                if is_current && has_lost_majority {
                    self.grantors.doubt_all_but(device);
                }
                self.grantors.on_leader(device, leader);
                if is_current && self.refilling {
                    self.on_pong_while_refilling(now);
                }
            }
            FromGrantor::Leader(leader) => {
                if leader.is_some() && leader != path.leader {
                    (path.in_majority, path.in_step) = (true, true);
                }
                self.grantors.on_leader(device, leader);
            }
            FromGrantor::Named { leader, .. } => self.grantors.on_leader(device, leader),
            FromGrantor::Reply { id: POSITION, position, .. } => {
                let earlier = path.position.replace(position);
                if earlier.is_some_and(|earlier| earlier < position) {
                    self.calls.on_log_grown(now);
                }
            }
            FromGrantor::Reply { id: PROBE, result, .. } if is_undecided(&result) => {
                path.probe = Probe::Due(now + path.patience());
            }
            FromGrantor::Reply { id: PROBE, .. } => {
                path.on_answer(now);
                (path.in_majority, path.probe) = (true, Probe::Answered);
            }
            // A grantor that was left may still be the first to answer.
            FromGrantor::Reply { id, result, .. } if !is_undecided(&result) => {
                let least = path.liveness.round_trip.min();
                // Routes and some other answers come with no majority too, so only a pong can tell.
                let is_commit = matches!(result, Ok(Reply::Done(_)));
                if !is_commit && !path.in_majority {
                    path.liveness.ask_again();
                }
                let (caller, took) = self.calls.on_reply(id, &result, now, least).unzip();
                self.outputs.extend(caller.map(|caller| Output::Reply(caller, result)));
                if is_current {
                    self.on_answer(now, took);
                    is_commit.then(|| self.on_majority());
                }
            }
            FromGrantor::Reply { id, result, .. } if is_current => {
                let is_overloaded = result == Err(Refusal::Overloaded);
                self.calls.retry(id, now, path.patience(), is_overloaded);
                if self.calls.is_joining() {
                    path.excused_until = now;
                }
                // It has only asked for time, which is no reason to ping it or try another.
                if is_overloaded && self.unanswered.is_none() {
                    self.owed_since = self.calls.is_any_out().then_some(now);
                }
            }
            FromGrantor::Checked(answer) => {
                if answer.stopped.is_some() {
                    path.on_checked(now, answer.number);
                }
                self.outputs.push_back(Output::Checked(answer));
                // These answers keep pings away, so no pong would ever expose a silent merger.
                if is_current && self.owed_since.is_some_and(|at| now >= at + CUT_OFF_AFTER / 2) {
                    self.doubt_merger(now);
                }
            }
            FromGrantor::MajorityDistance(distance) => path.majority_distance = distance.into(),
            FromGrantor::Expect { cap, reader } => {
                self.outputs.push_back(Output::Expect(cap, reader))
            }
            FromGrantor::Notice { notice, .. } if is_current => self.on_notice(now, notice),
            FromGrantor::Merge { run } if is_current => {
                self.outputs.push_back(Output::Merge(Some((grantor.endpoint.clone(), run))));
            }
            FromGrantor::Seat(seat) if is_current && !self.pulses => self.change_seat(Some(seat)),
            // The rest comes from a grantor that was left, and the move has made up for it.
            _ => {}
        }
    }

    fn path(&self) -> Option<&Path> {
        self.grantors.paths().find(|path| Some(path.device) == self.current)
    }

    /// Whether a new command has to wait for a later position. Since the last, the ledger may have forgotten
    /// results that the device got over other links. It could then not tell a second copy from a repeat.
    fn awaits_floor(&self, now: Instant) -> bool {
        now >= self.position_heard + IDLE && self.calls.needs_floor()
    }

    /// Returns how long the step took.
    fn end_dial_step(&mut self, now: Instant, device: DeviceId) -> Option<Duration> {
        let took = now - self.grantors.get(device)?.step_began.replace(now)?;
        self.calls.on_dial_step(now, took);
        Some(took)
    }

    fn on_work(&mut self, at: Instant) {
        self.last_work = at;
        self.grantors.on_work();
    }

    fn on_failure(&mut self, now: Instant, device: DeviceId, failure: Failure) {
        self.called_early.take_if(|called| *called == device);
        self.grantors.on_failure(device, now, &failure, (self.random)());
        if matches!(failure, Failure::NoRoom(_) | Failure::TimedOut) {
            self.calls.on_crowd();
        }
        if self.path().is_some() {
            return;
        }
        self.current = None;
        match failure {
            Failure::Refused(refusal) if refusal.outcome() != Outcome::Unavailable => {
                let callers = self.calls.end(|_| true);
                self.outputs.extend(callers.map(|it| Output::Reply(it, Err(refusal.clone()))));
            }
            Failure::Refused(refusal) | Failure::NoRoom(refusal) => {
                self.turned_away = Some(refusal)
            }
            Failure::Lost | Failure::Unanswered | Failure::TimedOut => {}
        }
    }

    fn on_notice(&mut self, now: Instant, notice: Notice) {
        if notice.answers.is_some() {
            let latest = self.unanswered.take_if(|(latest, _)| Some(*latest) == notice.answers);
            self.on_answer(now, latest.map(|(_, sent)| now - sent));
        }
        // A leader answers a batch before it commits, so only a commit shows a majority.
        if (notice.run, notice.logged) > self.logged {
            (self.logged, self.uncommitted_since) = ((notice.run, notice.logged), None);
            self.on_majority();
        }
        if let Some(batch) = notice.answers.filter(|_| notice.follows) {
            self.awaited = (notice.run, batch);
        }
        if self.awaited > self.logged {
            self.uncommitted_since.get_or_insert(now);
        }
        self.noticed = now;
        self.outputs.push_back(Output::Notice(notice));
    }

    /// The current grantor has done something that needs a majority.
    fn on_majority(&mut self) {
        let current = self.grantors.paths_mut().filter(|it| Some(it.device) == self.current);
        current.for_each(|path| path.in_majority = true);
    }

    /// The current grantor has answered some work, which `took` so long if that is known.
    fn on_answer(&mut self, now: Instant, took: Option<Duration>) {
        self.owed_since = Some(now);
        for path in self.grantors.paths_mut().filter(|it| Some(it.device) == self.current) {
            path.on_answer(now);
            // A busy grantor is seldom pinged, so its answers have to undo one slow pong.
            took.inspect(|took| path.liveness.round_trip.sample_at_most(*took));
        }
    }

    /// The grantor is well, so whatever stands between it and the run's notices may not be.
    fn doubt_merger(&mut self, now: Instant) {
        if self.is_seated && self.unanswered.is_some() && self.merger_silent_at.is_none() {
            // A ping for another reason must not hurry a merger that is not yet late.
            let owed = self.owed_since.unwrap_or(now);
            let due = |path: &Path| now.max(owed + path.patience()) + path.patience() / 4;
            self.merger_silent_at = self.path().map(due);
        }
    }

    fn on_pong_while_refilling(&mut self, now: Instant) {
        self.doubt_merger(now);
        if now >= self.noticed + WATCHERS_HEARTBEAT
            && self.path().is_some_and(|path| path.leader.is_some() && !path.leads())
        {
            // A follower may drop a notice, and only the next one shows that.
            self.noticed = now;
            self.report_again();
        }
    }

    fn change_seat(&mut self, seat: Option<Seat>) {
        self.outputs.push_back(Output::Seat(seat));
        self.merger_silent_at = None;
        if std::mem::take(&mut self.is_seated) {
            self.report_again();
        }
    }

    fn report_again(&mut self) {
        self.unanswered = None;
        self.outputs.extend(self.refilling.then_some(Output::Moved));
    }
}

fn is_undecided(result: &Result<Reply, Refusal>) -> bool {
    result.as_ref().is_err_and(Refusal::is_undecided)
}
