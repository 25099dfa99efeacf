//! Calls that await their replies.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use countdown_model::command::{Command, PROVISIONAL, RequestId};
use countdown_model::group::{Call, Reply, ToGrantor};
use countdown_model::{CROWDED, Position, Refusal};

use crate::{GIVE_UP, Grace, Rank};

/// Leaves a caller time to say "try later" within 10 s.
pub const CALL_LIMIT: Duration = Duration::from_secs(6);
/// A new grantor has to copy the ledger first, and any command may have a crowd ahead of it.
const MEMBERSHIP_LIMIT: Duration = Duration::from_secs(120);
/// How often a join that is past [`CALL_LIMIT`] looks whether it still has hope.
const JOIN_REVIEW: Duration = Duration::from_millis(500);

/// The open calls, by id. Each has a caller of type `C`.
pub struct Calls<C> {
    open: BTreeMap<u64, Open<C>>,
    next_id: u64,
    /// When the group last decided a call. One that only queued behind others meanwhile is not late.
    answered: Option<Instant>,
    /// How long that call took beyond the path's round trip.
    delay: Duration,
    last_sent: Option<Instant>,
    /// When a command last took effect.
    changed: Option<Instant>,
    pub grace: Grace,
}

struct Open<C> {
    call: Call,
    caller: C,
    asked: Instant,
    deadline: Instant,
    /// When it is due, or since when it `is_out` at the current grantor.
    at: Instant,
    is_out: bool,
    sends: u32,
    /// How many of those went behind a hello that was refused, so that no grantor read them.
    unread_sends: u32,
    /// Its command gets a floor when it is next sent.
    needs_floor: bool,
}

impl<C> Calls<C> {
    pub fn new() -> Self {
        let (open, next_id, answered, delay, last_sent, changed, grace) = Default::default();
        Self { open, next_id, answered, delay, last_sent, changed, grace }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_any_out(&self) -> bool {
        self.open.values().any(|open| open.is_out)
    }

    /// Whether a command is about to take its floor. A join's does not matter, as the device has no
    /// earlier commands.
    pub fn needs_floor(&self) -> bool {
        self.open.values().any(|open| open.needs_floor && open.is_members_command())
    }

    /// How long a follower is believed when it says that the calls wait only for the leader. It may be
    /// stuck unawares. A join may have a crowd ahead of it, and waits for the follower's own limit.
    pub fn trust_limit(&self) -> Duration {
        if self.is_joining() { CALL_LIMIT } else { GIVE_UP }
    }

    pub fn is_joining(&self) -> bool {
        self.open.values().any(Open::is_join)
    }

    /// A grantor had no room or time for this device. Nothing else can be done before a join, and a repeat
    /// would go to the end of the queue, so a join sits the crowd out.
    pub fn on_crowd(&mut self) {
        let joins = self.open.values_mut().filter(|open| open.is_join());
        joins.for_each(|open| open.deadline = open.asked + MEMBERSHIP_LIMIT);
    }

    /// Joins that have run out of time may have a place in some queue, and get a moment more.
    pub fn prolong_joins(&mut self, now: Instant) {
        for open in self.open.values_mut().filter(|open| open.is_join() && open.deadline <= now) {
            open.deadline = (now + JOIN_REVIEW).min(open.asked + MEMBERSHIP_LIMIT);
        }
    }

    /// The group is getting work done, so commands only wait their turn.
    pub fn on_log_grown(&mut self, now: Instant) {
        self.prolong_commands(now + CALL_LIMIT, MEMBERSHIP_LIMIT);
    }

    /// Commands whose dial took most of their time still get to see whether the log grows.
    pub fn on_first_path(&mut self, now: Instant) {
        self.prolong_commands(now + GIVE_UP, CALL_LIMIT + GIVE_UP);
    }

    fn prolong_commands(&mut self, until: Instant, most: Duration) {
        for open in self.open.values_mut().filter(|open| open.is_members_command()) {
            open.deadline = open.deadline.max(until.min(open.asked + most));
        }
    }

    /// When the oldest command was asked for, other than a join.
    pub fn oldest_command(&self) -> Option<Instant> {
        self.open.values().find(|open| open.is_members_command()).map(|open| open.asked)
    }

    /// There is no crowd to sit out after all.
    pub fn cut_joins_short(&mut self, now: Instant) {
        self.open.values_mut().filter(|open| open.is_join()).for_each(|open| open.deadline = now);
    }

    /// A step of a dial has taken `took`. If that ends the grace, calls that lived on it still get
    /// the time to finish on the path that is now quick.
    pub fn on_dial_step(&mut self, now: Instant, took: Duration) {
        let before = self.grace;
        self.grace.on_round_trip(took);
        for open in self.open.values_mut().filter(|_| took < CROWDED) {
            open.deadline = open.deadline.max(open.ends_at(before).min(now + 4 * CROWDED));
        }
    }

    /// This process did not run `from` then until `now`, which says nothing of the grantors.
    pub fn on_pause(&mut self, from: Instant, now: Instant) {
        self.open.values_mut().for_each(|open| open.deadline += now - from.max(open.asked));
    }

    /// How keenly to dial for them. Devices ask questions in crowds, which would only
    /// grow with each further socket. Only one that `ends_access` asks its questions ahead of them.
    pub fn rank(&self, ends_access: bool) -> Rank {
        let rank = |open: &Open<C>| match open.call {
            _ if open.is_join() => Rank::Join,
            Call::Command(..) => Rank::Command,
            _ if ends_access => Rank::Command,
            _ => Rank::Device,
        };
        self.open.values().map(rank).min().unwrap_or(Rank::Spare)
    }

    pub fn add(&mut self, call: Call, asked: Instant, caller: C) {
        let limit = match call {
            Call::AddGrantor(_) | Call::RemoveGrantor(_) | Call::FinishUpgrade => MEMBERSHIP_LIMIT,
            _ => CALL_LIMIT,
        };
        let deadline = asked.max(self.answered.unwrap_or(asked)) + limit;
        let open = Open {
            call,
            caller,
            asked,
            deadline,
            at: asked,
            is_out: false,
            sends: 0,
            unread_sends: 0,
            needs_floor: true,
        };
        self.open.insert(self.next_id, open);
        self.next_id += 1;
    }

    /// When calls may next leave. While one is out, questions gather for half as long as answers are
    /// late, so a slow grantor gets fewer packets. A command leaves at once, and takes them along.
    pub fn send_at(&self, owed_since: Option<Instant>) -> Option<Instant> {
        let last = self.last_sent.filter(|_| self.is_any_out());
        let gathered =
            last.map(|last| last + (self.delay / 2).max(last - owed_since.unwrap_or(last)));
        let due = |open: &Open<C>| {
            gathered.filter(|_| !open.is_command()).map_or(open.at, |end| open.at.max(end))
        };
        self.open.values().filter(|open| !open.is_out).map(due).min()
    }

    /// The frames of all calls that are due. A new command's id gets the floor `seen`, and a nonce
    /// if its caller left that 0.
    pub fn send(
        &mut self,
        now: Instant,
        seen: Position,
        random: &dyn Fn() -> u64,
    ) -> impl Iterator<Item = ToGrantor> {
        self.last_sent = Some(now);
        let due = self.open.iter_mut().filter(move |(_, open)| !open.is_out && open.at <= now);
        due.map(move |(&id, open)| {
            if let Call::Command(request, _) = &mut open.call
                && std::mem::take(&mut open.needs_floor)
            {
                let nonce =
                    if request.nonce == 0 { random() & !PROVISIONAL } else { request.nonce };
                *request = RequestId { floor: seen, nonce };
            }
            (open.at, open.is_out, open.sends) = (now, true, open.sends + 1);
            ToGrantor::Call { id, call: open.call.clone() }
        })
    }

    /// The grantor has left the call undecided, so it is sent again after `pause`. An overloaded one
    /// is also left alone for as long as the call has waited, except by a join, whose wait costs nothing.
    pub fn retry(&mut self, id: u64, now: Instant, pause: Duration, is_overloaded: bool) {
        let Some(open) = self.open.get_mut(&id) else { return };
        let waited =
            if is_overloaded && !open.is_join() { now - open.asked } else { Duration::ZERO };
        (open.at, open.is_out) = (now + pause + waited, false);
    }

    /// Gives the caller and how long the reply took, unless the call goes on. `round_trip` is the
    /// quickest on the reply's path.
    pub fn on_reply(
        &mut self,
        id: u64,
        result: &Result<Reply, Refusal>,
        now: Instant,
        round_trip: Duration,
    ) -> Option<(C, Duration)> {
        let open = self.open.get_mut(&id)?;
        // Its only copy was refused, so it can safely start over with a newer floor.
        if *result == Err(Refusal::StaleRequest) && open.sends == 1 {
            (open.at, open.is_out, open.sends, open.unread_sends) = (now, false, 0, 0);
            open.needs_floor = true;
            return None;
        }
        if *result == Ok(Reply::Overtaken) {
            (open.at, open.is_out, open.needs_floor) = (now, false, true);
            return None;
        }
        if *result == Ok(Reply::UnderWay) {
            (open.at, open.is_out, open.deadline) = (now, false, now + CALL_LIMIT);
            return None;
        }
        let took = now - open.at;
        self.grace.on_round_trip(now - open.asked);
        if matches!(result, Ok(Reply::Done(_))) {
            self.changed = Some(now);
        }
        if open.is_command() {
            // Later commands have queued behind this one, and their queue moves.
            for (_, later) in self.open.range_mut(id..).filter(|(_, it)| it.is_command()) {
                later.deadline = later.deadline.max(now + CALL_LIMIT);
            }
        }
        (self.answered, self.delay) = (Some(now), took.saturating_sub(round_trip));
        self.remove(id).map(|caller| (caller, took))
    }

    pub fn remove(&mut self, id: u64) -> Option<C> {
        self.open.remove(&id).map(|open| open.caller)
    }

    /// Makes every call due again, for another connection.
    pub fn resend_all(&mut self, now: Instant) {
        self.open.values_mut().for_each(|open| (open.at, open.is_out) = (now, false));
    }

    /// The calls that are out went behind a hello, and the grantor has refused that.
    pub fn on_hello_refused(&mut self) {
        for open in self.open.values_mut().filter(|open| open.is_out) {
            open.unread_sends += 1;
        }
    }

    /// Ends the calls that are late. Gives each caller, and whether its command may yet take effect.
    /// A join is safe to repeat, so it never counts as one. A call that was made just after a command
    /// took effect does, as its failure must not pass for a refusal of that command.
    pub fn expire(&mut self, now: Instant) -> impl Iterator<Item = (C, bool)> {
        let (grace, changed) = (self.grace, self.changed);
        self.open.extract_if(.., move |_, open| open.ends_at(grace) <= now).map(move |(_, open)| {
            let is_undecided =
                open.is_command() && !open.is_join() && open.sends > open.unread_sends;
            let follows_change = changed.is_some_and(|at| open.asked < at + GIVE_UP);
            (open.caller, is_undecided || follows_change)
        })
    }

    /// Ends the calls whose callers say that they are over.
    pub fn end(&mut self, is_over: impl Fn(&C) -> bool) -> impl Iterator<Item = C> {
        let over = self.open.extract_if(.., move |_, open| is_over(&open.caller));
        over.map(|(_, open)| open.caller)
    }

    pub fn first_deadline(&self) -> Option<Instant> {
        self.open.values().map(|open| open.ends_at(self.grace)).min()
    }
}

impl<C> Open<C> {
    /// A join has its own rules for a slow way.
    fn ends_at(&self, grace: Grace) -> Instant {
        if self.is_join() { self.deadline } else { grace.extend(self.deadline) }
    }

    fn is_join(&self) -> bool {
        matches!(self.call, Call::Command(_, Command::Join { .. }))
    }

    fn is_members_command(&self) -> bool {
        matches!(self.call, Call::Command(..)) && !self.is_join()
    }

    fn is_command(&self) -> bool {
        !matches!(
            self.call,
            Call::Query(_)
                | Call::Status
                | Call::Contacts(_)
                | Call::RoutesFor(_)
                | Call::Witness { .. }
        )
    }
}
