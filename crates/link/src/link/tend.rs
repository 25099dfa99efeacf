//! What a link decides after each event: whom to ping, probe and dial, and where its work goes.

use std::time::{Duration, Instant};

use countdown_model::group::{Call, ToGrantor};
use countdown_model::query::Query;
use countdown_model::{Position, Refusal, RoundTrip};

use super::{IDLE, Link, Output, POSITION, PROBE};
use crate::calls::CALL_LIMIT;
use crate::grantors::Want;
use crate::liveness::CUT_OFF_AFTER;
use crate::path::{HEARTBEAT, Path, Probe, WATCHERS_HEARTBEAT};
use crate::{GIVE_UP, Rank, Step};

/// Once a commit has been owed for this long, every grantor is asked this often for its majority.
const DOUBTERS_HEARTBEAT: Duration = Duration::from_millis(200);
/// Once a command has used half of its time, its grantor is asked this often how far the log has come.
const POSITION_EVERY: Duration = Duration::from_secs(1);

impl<C> Link<C> {
    /// Does whatever is due, and returns when to look again. The log is committed up to `seen`.
    pub fn tend(&mut self, now: Instant, seen: Position) -> Option<Instant> {
        self.expire(now);
        self.grantors.is_idle = self.calls.is_empty() && now >= self.last_work + IDLE;
        self.grantors.is_joining = self.calls.is_joining();
        self.owed_since.take_if(|_| self.calls.is_empty() && self.unanswered.is_none());
        self.ping(now);
        if std::mem::take(&mut self.has_heard) || !self.calls.is_empty() || !self.is_dozing(now) {
            self.choose(now);
        }
        if self.merger_silent_at.is_some_and(|at| at <= now) {
            self.change_seat(None);
        }
        let next_send = self.send_calls(now, seen);
        let (next_probe, next_dial) = (self.probe(now), self.dial(now));
        let idle = (!self.remembers).then_some(self.last_work + IDLE);
        let timers = [idle, self.overdue_at(), self.merger_silent_at, self.calls.first_deadline()];
        let timers = timers.into_iter().chain([
            self.doubts_at(),
            self.denial_stands_at,
            next_send,
            self.ask_position(now),
            next_probe,
            next_dial,
            self.ping(now),
        ]);
        self.wake_at = timers.flatten().filter(|at| now < *at).min();
        self.wake_at
    }

    /// From when work that is late has met no majority, as against a slow one. That is at once if
    /// there is no path, or a grantor says so, and else only after a lasting silence.
    pub fn cut_off_at(&self, now: Instant) -> Option<Instant> {
        if self.grantors.paths().any(Path::works) {
            return None;
        }
        let silences = self.grantors.paths().map(|path| {
            path.liveness.silent_since().filter(|_| path.in_majority).map(|at| at + CUT_OFF_AFTER)
        });
        Some(silences.min().flatten().unwrap_or(now))
    }

    fn expire(&mut self, now: Instant) {
        if let Some(due) = self.wake_at.filter(|due| now > *due + RoundTrip::PAUSED_AFTER) {
            self.calls.on_pause(due, now);
            self.denial_stands_at = None;
        }
        if self.grantors.may_be_queued() {
            self.calls.prolong_joins(now);
        }
        let is_denied = self.calls.is_joining() && self.grantors.deny_majority();
        self.denial_stands_at =
            is_denied.then(|| self.denial_stands_at.unwrap_or(now + CALL_LIMIT));
        if self.denial_stands_at.is_some_and(|at| at <= now) {
            self.calls.cut_joins_short(now);
        }
        let is_cut_off = self.cut_off_at(now).is_some_and(|at| at <= now);
        let why_late = if is_cut_off { Refusal::NoMajority } else { Refusal::Overloaded };
        for (caller, is_undecided) in self.calls.expire(now) {
            // One grantor's refusal says nothing of a command that another has read.
            let refusal = self.turned_away.as_ref().filter(|_| !is_undecided).unwrap_or(&why_late);
            self.outputs.push_back(Output::Reply(caller, Err(refusal.clone())));
        }
    }

    /// Whether this is a peer that has served nothing lately. Thousands of those that all turned to a
    /// new leader at once would crowd out its checks and beacons. So each looks only at its own heartbeat.
    fn is_dozing(&self, now: Instant) -> bool {
        self.is_peer && self.followed.is_empty() && now >= self.last_work + IDLE
    }

    /// Since when work has waited. An idle peer's empty batch does not count.
    fn waiting_since(&self) -> Option<Instant> {
        self.owed_since.filter(|_| !self.grantors.is_idle)
    }

    /// When work has waited as long as it takes to find a path silent.
    fn overdue_at(&self) -> Option<Instant> {
        Some(self.waiting_since()? + 2 * self.path()?.patience())
    }

    /// When a commit has been owed for so long that the leader may have no majority.
    fn doubts_at(&self) -> Option<Instant> {
        Some(self.uncommitted_since? + DOUBTERS_HEARTBEAT)
    }

    /// Whether the link waits for the current grantor, and another might do better.
    fn is_in_doubt(&self, now: Instant) -> bool {
        let Some(path) = self.path().filter(|path| !path.is_sound()) else { return false };
        let waits = self.waiting_since().is_some() || !self.followed.is_empty();
        waits && !path.works() || self.overdue_at().is_some_and(|at| at <= now)
    }

    /// Sends the pings that are due, and closes dead paths. Returns when to call again.
    fn ping(&mut self, now: Instant) -> Option<Instant> {
        // A peer hears from the followers if the leader falls, so it seldom pings that.
        let is_watched = self.grantors.paths().any(|path| path.works() && !path.leads());
        let spared = self.grantors.leader.filter(|_| is_watched);
        let (watches, is_dozing) = (self.is_peer || !self.followed.is_empty(), self.is_dozing(now));
        let (waiting, mut next) = (self.waiting_since(), None::<Instant>);
        // Answers to batches keep other pings away, and what an idle path last said may be old.
        let is_denied = self.is_peer && self.path().is_some_and(|path| !path.in_majority);
        let doubts =
            is_denied && !self.grantors.is_idle || self.doubts_at().is_some_and(|at| at <= now);
        for grantor in &mut self.grantors.all {
            let Some(path) = &mut grantor.path else { continue };
            // A follower may lose a dozing peer's notices. Nothing else is news to that.
            let forwards = Some(path.device) == self.current && !path.leads();
            let is_spared = path.leads() && path.leader == spared || is_dozing && !forwards;
            path.liveness.heartbeat = match watches && !is_spared {
                _ if doubts => DOUBTERS_HEARTBEAT,
                true => WATCHERS_HEARTBEAT,
                false => HEARTBEAT,
            };
            let since = waiting.filter(|_| path.owes(self.current));
            let since = since.map(|since| since.max(path.excused_until));
            let due = loop {
                match path.liveness.poll(now, since) {
                    Step::WaitUntil(due) => break Some(due),
                    Step::Ping => {
                        self.outputs.push_back(Output::Send(path.device, ToGrantor::Ping))
                    }
                    Step::Close => break None,
                }
            };
            grantor.path.take_if(|_| due.is_none());
            next = next.into_iter().chain(due).min();
        }
        next
    }

    /// While the current path is in doubt, asks the others something that needs the leader. That
    /// costs the leader one round for all who ask. Returns when another probe is due.
    fn probe(&mut self, now: Instant) -> Option<Instant> {
        let (is_in_doubt, mut next) = (self.is_in_doubt(now), None::<Instant>);
        self.last_doubt = is_in_doubt.then_some(now).or(self.last_doubt);
        for path in self.grantors.paths_mut() {
            match path.probe {
                Probe::Answered if !is_in_doubt => path.probe = Probe::Due(now),
                _ if !is_in_doubt || Some(path.device) == self.current => {}
                Probe::Due(at) if at <= now => {
                    let probe = ToGrantor::Call { id: PROBE, call: Call::Query(Query::Myself) };
                    self.outputs.push_back(Output::Send(path.device, probe));
                    path.probe = Probe::Sent;
                }
                Probe::Due(at) => next = Some(next.map_or(at, |next| next.min(at))),
                Probe::Sent | Probe::Answered => {}
            }
        }
        next
    }

    /// Moves to the best path. All work starts over there, so nothing in flight is lost.
    fn choose(&mut self, now: Instant) {
        let must_prove = self.path().is_some_and(|path| !path.is_sound());
        // Each link has its own order, so peers that pulse spread evenly.
        let leader = self.leader().filter(|_| self.pulses && !self.is_dozing(now));
        let own = leader.and_then(|leader| self.grantors.first_beside(leader));
        let merit = |it: &&Path| {
            let is_near = self.is_peer || !self.grantors.is_far(it.device);
            let is_alone = it.leads() && self.grantors.stand_ins(it.device).next().is_none();
            let is_wanted = is_near && (it.leads() == self.is_peer || is_alone);
            let is_wanted = own.map_or(is_wanted, |own| it.device == own);
            (it.merit(is_wanted, must_prove), is_near, Some(it.device) == self.current)
        };
        let best = self.grantors.paths().max_by_key(merit).map(|path| path.device);
        if best == self.current && best.is_some() {
            return;
        }
        if let Some(left) = self.path().filter(|_| self.refilling) {
            self.outputs.push_back(Output::Send(left.device, ToGrantor::Detach));
        }
        (self.current, self.owed_since, self.unanswered) = (best, None, None);
        (self.is_seated, self.merger_silent_at) = (false, None);
        self.outputs.extend([Output::Seat(None), Output::Merge(None)]);
        // A spare has not been heard since its handshake, which may have sat out a fault. Peers
        // ping theirs all along.
        let is_spare = |it: &&mut Path| Some(it.device) == best && now > it.opened + it.patience();
        if let Some(spare) = self.grantors.paths_mut().find(is_spare).filter(|_| !self.is_peer) {
            spare.liveness.ask_again();
        }
        if let Some(best) = best {
            let follows = self.followed.iter().map(|cap| ToGrantor::Follow(*cap));
            self.outputs.extend(follows.map(|message| Output::Send(best, message)));
            if self.called_early.take() == Some(best) {
                self.on_calls_sent(now);
            } else {
                self.calls.resend_all(now);
            }
            self.report_again();
        }
    }

    /// Asks how far the log has come: for a command's floor, and to see whether a late command has
    /// hope. Returns when to ask again.
    fn ask_position(&mut self, now: Instant) -> Option<Instant> {
        let asked = self.calls.oldest_command()?;
        let first = if self.awaits_floor(now) { now } else { asked + CALL_LIMIT / 2 };
        let path = self.grantors.paths_mut().find(|it| Some(it.device) == self.current)?;
        let due = path.position_asked.map_or(first, |last| first.max(last + POSITION_EVERY));
        if now < due {
            return Some(due);
        }
        path.position_asked = Some(now);
        let question = ToGrantor::Call { id: POSITION, call: Call::Status };
        self.outputs.push_back(Output::Send(path.device, question));
        Some(now + POSITION_EVERY)
    }

    /// Returns when more are due.
    fn send_calls(&mut self, now: Instant, seen: Position) -> Option<Instant> {
        let current = self.current?;
        if self.awaits_floor(now) {
            self.owed_since.get_or_insert(now);
            return None;
        }
        if self.calls.send_at(self.owed_since)? <= now {
            let frames = self.calls.send(now, seen, &*self.random);
            self.outputs.extend(frames.map(|frame| Output::Send(current, frame)));
            self.on_calls_sent(now);
        }
        self.calls.send_at(self.owed_since)
    }

    /// A join would try no other grantor for a while, and a crowd's pings cost more than its joins.
    fn on_calls_sent(&mut self, now: Instant) {
        if self.calls.is_joining() && self.owed_since.is_none() {
            let current = self.grantors.paths_mut().filter(|it| Some(it.device) == self.current);
            current.for_each(|path| path.excused_until = now + GIVE_UP);
        }
        self.owed_since.get_or_insert(now);
    }

    /// Opens and closes paths. Returns when another dial is due.
    fn dial(&mut self, now: Instant) -> Option<Instant> {
        let want = self.want(now);
        let is_dozing = self.is_dozing(now);
        let compares = matches!(want, Want::Search(_) | Want::All) && !is_dozing;
        for path in self.grantors.paths_mut().filter(|path| compares && !path.is_watched) {
            self.outputs.push_back(Output::Send(path.device, ToGrantor::WatchLeader));
            path.is_watched = true;
        }
        // A leader that has died sends nothing, so it need not be told.
        let is_spared = |path: &&mut Path| is_dozing && path.is_watched && !path.leads();
        for path in self.grantors.paths_mut().filter(is_spared) {
            self.outputs.push_back(Output::Send(path.device, ToGrantor::UnwatchLeader));
            path.is_watched = false;
        }
        self.current.take_if(|_| want == Want::Only(None));
        let dial = |member, rank| self.outputs.push_back(Output::Dial(member, rank));
        self.grantors.provide(now, (want, self.current), &*self.random, dial)
    }

    fn want(&self, now: Instant) -> Want {
        let (has_work, may_hang_up) =
            (!self.calls.is_empty(), !self.remembers && self.followed.is_empty());
        let rank = self.calls.rank(self.ends_access);
        let has_stand_in = |leader: &Path| self.grantors.stand_ins(leader.device).next().is_some();
        match self.path() {
            _ if self.is_peer => Want::All,
            _ if self.grantors.is_idle && may_hang_up => Want::Only(None),
            None if !has_work && may_hang_up => Want::Only(None),
            None => Want::Search(rank),
            Some(_) if self.is_in_doubt(now) => Want::Search(rank),
            Some(path) if path.leads() && has_stand_in(path) && !self.calls.is_joining() => {
                Want::Search(Rank::Spare)
            }
            Some(_) if self.last_doubt.is_some_and(|at| now < at + IDLE) => Want::NoMore,
            Some(_) => Want::Only(self.current),
        }
    }
}
