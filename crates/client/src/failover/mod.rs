//! Sees one operation through: picks a peer, and moves to a mirror when that one fails.
//!
//! A repeat may cost a unit, so a request is repeated only when its peer has refused it, is gone, or
//! is silent while a mirror answers. The first attempt sets no timer: the connection's task wakes it
//! if anything goes wrong.

mod choice;
mod queue;
mod refusals;

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::refill::Terms;
use countdown_model::{Refusal, RoundTrip, SharePath};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use crate::Capability;
use crate::peers::{Event, Fault, Lateness, Owed, Peer, Phase, Request, Standing, Ticket};
use crate::routes::Route;
use crate::timing::{FETCHING_PATIENCE, MAX_STALL, OVERDUE, REVIEW_INTERVAL, SECOND_OPINION};
pub(crate) use choice::Preference;
use choice::{Candidate, FIRST_CANDIDATES};
pub(crate) use queue::Queues;
use queue::Searcher;
use refusals::Refused;

/// Each request that is lost with its connection may have cost a unit. From this many on, a peer
/// that loses one is not asked again.
const MAX_LOSSES: usize = 4;

/// The state of one operation.
pub(crate) struct Failover<'a> {
    capability: &'a Capability,
    path: &'a SharePath,
    request: Request,
    /// About how long the reply will be.
    bytes: u32,
    /// The read is not at the peer that its reader keeps to, which should keep its units.
    is_aside: bool,
    route: Arc<Route>,
    current: Option<Attempt>,
    /// Cancelled, but a reply that was already paid for is still welcome.
    earlier: Vec<Attempt>,
    /// The latest from each peer.
    refusals: Vec<Refused>,
    /// The on-demand mirror that could not get it. From then on only full copies are asked.
    unfetched_by: Option<Arc<Peer>>,
    /// It has reached no full copy, and has gone back to that mirror.
    has_returned: bool,
    /// When a mirror first said that it is still fetching.
    fetching_since: Option<Instant>,
    /// Until then it does not turn to a slow publisher. Set anew when its peer falls into trouble.
    spares_until: Option<Instant>,
    losses: usize,
    /// How often it has gone to another peer.
    tries: usize,
    /// When a peer's word first put the grantors in doubt.
    doubted_since: Option<Instant>,
    /// How many of the route's peers that answer are considered.
    max_candidates: usize,
    /// The client's count of served reads, and the group's last answer, at the last review.
    signs_of_life: Option<(u64, Option<Instant>)>,
    /// Since when it has had no new peer to ask, and has heard nothing new.
    stuck_since: Option<Instant>,
    waiting_place: Option<OwnedSemaphorePermit>,
    searcher: Option<Searcher<'a>>,
    /// Its process was stopped for a while, and it was given time again.
    was_paused: bool,
    refreshed_routes: bool,
    /// One peer has said that there is no such thing, or no unit. That stands from then on, unless another is answering.
    believes_at: Option<Instant>,
    pub served_by: Option<Arc<Peer>>,
    deadline: Instant,
    /// How long it goes on past its deadline, again and again, while its connection is in order.
    pub patience: Duration,
}

/// The request at one peer.
struct Attempt {
    ticket: Ticket,
    _owed: Owed,
    peer: Arc<Peer>,
    chosen_as: Standing,
    /// How long the read had left when it came to this peer.
    time_left: Duration,
    sent_at: Instant,
    /// It must leave time for another peer.
    shares_time: bool,
    late: Option<Lateness>,
    /// Its connection was silent or slow to open at some time, which may be this machine's fault.
    stalled: bool,
    /// Cancelled while its peer still answers, so the reply will say whether it cost a unit.
    withdrawn: bool,
}

impl<'a> Failover<'a> {
    pub fn new(
        capability: &'a Capability,
        path: &'a SharePath,
        (request, bytes): (Request, u32),
        route: Arc<Route>,
        deadline: Instant,
    ) -> Self {
        Self {
            capability,
            path,
            request,
            bytes,
            is_aside: false,
            route,
            current: None,
            earlier: Vec::new(),
            refusals: Vec::new(),
            unfetched_by: None,
            has_returned: false,
            fetching_since: None,
            spares_until: None,
            losses: 0,
            tries: 0,
            doubted_since: None,
            max_candidates: FIRST_CANDIDATES,
            signs_of_life: None,
            stuck_since: None,
            waiting_place: None,
            searcher: None,
            was_paused: false,
            refreshed_routes: false,
            believes_at: None,
            served_by: None,
            deadline,
            patience: Duration::ZERO,
        }
    }

    /// Returns the first reply that `verify` accepts.
    pub async fn run<T>(
        &mut self,
        verify: &impl Fn(&Terms, Bytes) -> Option<T>,
    ) -> Result<T, Refusal> {
        let (pool, mut now) = (self.capability.pool(), Instant::now());
        if self.capability.status_cache().queues.is_busy() {
            Box::pin(self.queue(now)).await?;
            now = Instant::now();
        }
        self.excuse_pause(self.deadline, now);
        // The connection reports an overdue request in time only if the routes came quickly.
        let (mut is_first, is_early) = (true, now + OVERDUE + SECOND_OPINION < self.deadline);
        loop {
            let peers = self.route.peers.iter().map(|peer| peer.endpoint.device);
            let changed = (!is_first && !self.is_in_order()).then(|| pool.changes().of(peers));
            self.review(now)?;
            let (slept_at, longest) =
                (now, if self.is_in_order() { OVERDUE } else { REVIEW_INTERVAL });
            let event = match changed {
                None if self.current.is_none() => None,
                None if is_first && is_early => Some(self.next_event().await),
                Some(changed) if !self.is_in_order() => {
                    let review_at = self.deadline.min(now + REVIEW_INTERVAL);
                    Box::pin(self.next_event_until(changed, review_at)).await
                }
                // Reviews of a backlog that only waits its turn would leave no time to work it off.
                _ => {
                    let turn_ends_at = self.current.as_ref().and_then(Attempt::turn_ends_at);
                    let until = turn_ends_at.unwrap_or(self.deadline).min(self.deadline);
                    Box::pin(self.next_event_until(pending::<()>(), until)).await
                }
            };
            match event {
                Some((attempt, _, Event::Answered(Ok(body)))) => {
                    let bytes = body.len();
                    match verify(self.route.table.terms(), body) {
                        Some(verified) => {
                            self.on_served(&attempt, bytes);
                            self.served_by = Some(attempt.peer);
                            return Ok(verified);
                        }
                        None => self.on_bad_proof(&attempt.peer),
                    }
                }
                Some((attempt, true, event)) => self.on_event(attempt, event)?,
                Some((attempt, false, Event::Stalled | Event::Late(_))) => {
                    self.earlier.push(attempt);
                }
                Some((_, false, _)) | None => {}
            }
            (now, is_first) = (Instant::now(), false);
            if let Some(attempt) = &self.current {
                self.deadline = attempt.extend(self.deadline);
            }
            let progress_at = self.current.as_ref().and_then(|it| it.ticket.progress_at());
            let due = slept_at.max(progress_at.unwrap_or(slept_at)) + longest;
            self.excuse_pause(due.min(self.deadline), now);
            self.review_search();
            if self.is_in_order() {
                self.deadline = self.deadline.max(now + self.patience);
            }
            let believes = self.believes_at.is_some_and(|at| now >= at) && !self.is_in_order();
            if now >= self.deadline || believes || self.is_overtaken(now) {
                return Err(self.verdict());
            }
            if self.route.table.is_replaced() {
                self.route = Box::pin(self.capability.route_by(self.path, self.deadline)).await?;
                self.leave_out_on_demand();
            }
            self.widen_if_grantors_work(now);
        }
    }

    /// A read that was `due` to wake long ago did not run, which says nothing of any peer. So it gets
    /// time to ask again, though only once.
    fn excuse_pause(&mut self, due: Instant, now: Instant) {
        if now > due + RoundTrip::PAUSED_AFTER && !std::mem::replace(&mut self.was_paused, true) {
            (self.deadline, self.stuck_since) = (self.deadline.max(now + OVERDUE), None);
        }
    }

    /// Whether the request is on a connection that works, which will tell of any trouble.
    fn is_in_order(&self) -> bool {
        let works = |it: &Attempt| matches!(it.ticket.phase(), Phase::Up | Phase::Dialing);
        self.current
            .as_ref()
            .is_some_and(|it| it.late.is_none() && works(it) && !it.has_had_its_turn())
    }

    /// Sends, moves or withdraws the request if that is due. Fails if no peer will serve it.
    fn review(&mut self, now: Instant) -> Result<(), Refusal> {
        self.spares_until.get_or_insert_with(|| now + MAX_STALL.min((self.deadline - now) / 2));
        if !self.is_in_order() {
            self.canvass(now);
        }
        let next = match self.current.as_ref().map(|it| (it.ticket.phase(), it.late)) {
            // A peer that is cut off from the grantors cannot tell of that.
            None if !self.refusals.is_empty() && self.capability.status_cache().is_revoked() => {
                return Err(Refusal::Revoked);
            }
            None => {
                let next = self.choose(now);
                if next.as_ref().is_none_or(|next| next.has_refused) {
                    self.give_up_if_hopeless(now)?;
                }
                let spilled =
                    next.as_ref().filter(|_| self.losses == 0).and_then(|it| self.spill(it, now));
                self.is_aside |= spilled.is_some();
                spilled.or(next)
            }
            Some((Phase::Silent { since }, _)) => self.choose_answering(since, now),
            Some((Phase::Doubtful, _) | (_, Some(Lateness::Overdue))) => self.choose(now),
            Some((_, Some(Lateness::CutOff))) => {
                self.withdraw_if_a_mirror_serves(now);
                None
            }
            Some(_) if self.current.as_ref().is_some_and(Attempt::has_had_its_turn) => {
                self.choose(now).filter(Candidate::is_promising)
            }
            // The connection is in order, or has ended and is about to say so.
            Some(_) => {
                self.spares_until = None;
                return Ok(());
            }
        };
        if next.as_ref().is_none_or(|next| !next.is_promising()) {
            self.route.peers.iter().for_each(|peer| self.capability.pool().hurry(peer, now));
        }
        next.map_or(Ok(()), |next| self.send(&next, now))
    }

    fn send(&mut self, to: &Candidate, now: Instant) -> Result<(), Refusal> {
        let request = self.capability.addressed(&self.request, &to.peer);
        let ticket = self.capability.pool().submit(&to.peer, request, now)?;
        if to.has_refused {
            to.peer.on_checked(now);
        }
        self.capability.on_read(&to.peer, self.is_aside);
        self.spares_until =
            self.spares_until.filter(|_| !self.refusals.is_empty() || self.losses > 0);
        let (peer, chosen_as) = (to.peer.clone(), to.standing);
        let time_left = self.deadline - now;
        self.tries += usize::from(!to.is_repeat);
        let attempt = Attempt {
            ticket,
            _owed: to.peer.owe(self.bytes),
            peer,
            chosen_as,
            time_left,
            sent_at: now,
            shares_time: !to.is_repeat && self.patience.is_zero(),
            late: None,
            stalled: false,
            withdrawn: false,
        };
        if let Some(old) = self.current.replace(attempt) {
            old.ticket.cancel();
            self.earlier.push(old);
        }
        Ok(())
    }

    fn on_served(&self, attempt: &Attempt, bytes: usize) {
        let pool = self.capability.pool();
        pool.on_served(&attempt.peer, attempt.chosen_as, bytes);
        self.route.on_served(pool);
        self.searcher.iter().for_each(Searcher::on_served);
        self.shown_wrong().for_each(|it| it.avoid(Fault::Lacking, Instant::now()));
    }

    /// The mirror's source is slow, and more readers there would make it slower. So the read asks the
    /// mirror again, unless it can still turn to a full copy other than the publisher.
    fn on_fetching(&mut self, attempt: &Attempt) -> Result<(), Refusal> {
        let (now, Attempt { peer, chosen_as, time_left, sent_at, .. }) = (Instant::now(), attempt);
        // No honest mirror says it so soon.
        if now < *sent_at + REVIEW_INTERVAL {
            return self.on_refusal(peer, Refusal::NotHere);
        }
        let is_patient = now < *self.fetching_since.get_or_insert(now) + FETCHING_PATIENCE;
        if is_patient {
            self.deadline = self.deadline.max(now + OVERDUE.min(*time_left));
        }
        if !is_patient || self.has_unasked_copy(peer, now) {
            // That copy may be the source that hangs, so the mirror's time is not held against the read.
            self.deadline = self.deadline.max(now + *time_left);
            return self.on_refusal(peer, Refusal::NotHere);
        }
        self.send(&Candidate::again(peer.clone(), *chosen_as), now)
    }

    fn leave_out_on_demand(&mut self) {
        if self.unfetched_by.is_some() {
            self.route = Arc::new(self.route.without_on_demand(self.path));
        }
    }

    /// The request moves only once its peer confirms that it spent no unit. That peer is then
    /// avoided, so when the grantors themselves are away the moving soon stops.
    fn withdraw_if_a_mirror_serves(&mut self, now: Instant) {
        if !self.choose(now).is_some_and(|next| self.is_worth_leaving_for(&next, now)) {
            self.probe_unable(now);
            self.doubted_since.get_or_insert(now);
            self.widen_if_grantors_work(now);
            self.canvass(now);
        } else if let Some(attempt) = &mut self.current {
            attempt.withdrawn = true;
            attempt.ticket.cancel();
        }
    }

    fn on_event(&mut self, mut attempt: Attempt, event: Event) -> Result<(), Refusal> {
        match event {
            Event::Answered(Ok(_)) => {}
            Event::Answered(Err(Refusal::Unavailable(_))) | Event::Lost | Event::Unsent
                if attempt.withdrawn =>
            {
                self.capability.pool().on_unable(&attempt.peer, Instant::now());
            }
            Event::Answered(Err(Refusal::Fetching)) => return self.on_fetching(&attempt),
            Event::Answered(Err(refusal)) => return self.on_refusal(&attempt.peer, refusal),
            Event::Stalled => self.current = Some(Attempt { stalled: true, ..attempt }),
            Event::Late(lateness) => {
                if lateness == Lateness::Overdue && !attempt.stalled {
                    self.capability.pool().on_fault(&attempt.peer, Fault::Broken, Instant::now());
                }
                attempt.late = Some(lateness);
                self.current = Some(attempt);
            }
            Event::Lost => {
                self.deadline = attempt.extend(self.deadline);
                self.losses += 1;
                if self.losses >= MAX_LOSSES {
                    self.record(&attempt.peer, Refusal::NoPeer, Instant::now()).is_final = true;
                }
            }
            Event::Unsent => {}
        }
        Ok(())
    }

    /// Takes out the next attempt that has an event, and says whether it was the current one.
    async fn next_event(&mut self) -> (Attempt, bool, Event) {
        poll_fn(|context| {
            for index in 0..self.earlier.len() {
                if let Poll::Ready(event) = self.earlier[index].ticket.poll_event(context) {
                    return Poll::Ready((self.earlier.swap_remove(index), false, event));
                }
            }
            match self.current.as_mut().map(|attempt| attempt.ticket.poll_event(context)) {
                Some(Poll::Ready(event)) => {
                    self.current.take().map_or(Poll::Pending, |one| Poll::Ready((one, true, event)))
                }
                _ => Poll::Pending,
            }
        })
        .await
    }

    async fn next_event_until(
        &mut self,
        changed: impl Future,
        until: Instant,
    ) -> Option<(Attempt, bool, Event)> {
        tokio::select! {
            biased;
            event = self.next_event() => Some(event),
            _ = changed => None,
            () = sleep_until(until) => None,
        }
    }
}

impl Attempt {
    /// Whether the peer has had its share of the time. One that would be found overdue too late gets
    /// half of what the read had left, so that there is always some for the next.
    fn has_had_its_turn(&self) -> bool {
        self.turn_ends_at().is_some_and(|at| Instant::now() >= at)
    }

    fn turn_ends_at(&self) -> Option<Instant> {
        (self.shares_time && self.time_left < OVERDUE + SECOND_OPINION).then(|| {
            self.sent_at.max(self.ticket.progress_at().unwrap_or(self.sent_at)) + self.time_left / 2
        })
    }

    /// Time spent behind replies that are arriving does not count against a read. It never gains
    /// more than that, or each move to a busy peer would start its wait anew.
    fn extend(&self, deadline: Instant) -> Instant {
        let after_progress = self.time_left.min(OVERDUE);
        self.ticket.progress_at().map_or(deadline, |at| deadline.max(at + after_progress))
    }
}
