//! Sees one operation through: picks a peer, and moves to a mirror when that one fails.
//!
//! A request is repeated only when its peer is silent, gone or has refused it, because a repeat costs a
//! unit. The first attempt sets no timer: the connection's driver wakes it if anything goes wrong.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::refill::Terms;
use countdown_model::{Refusal, SharePath};
use tokio::time::{Instant, timeout, timeout_at};

use crate::link::{Lateness, News, Phase, Request, Ticket};
use crate::pool::{Fitness, Peer};
use crate::routes::Route;
use crate::{Capability, PROGRESS_LIMIT};

/// How long a read waits for peers that refuse connections to start again.
const RESTART_WAIT: Duration = Duration::from_secs(3);
/// How long a refusal is held back for a second opinion or fresher routes.
const SECOND_OPINION: Duration = Duration::from_secs(1);
/// How long a read that is past its own limit outlasts the last reply ahead of it.
const QUEUED_LIMIT: Duration = Duration::from_secs(4);
const SHUN_FOR_BAD_PROOF: Duration = Duration::from_secs(60);
/// Each lost connection may have cost a unit.
const MOST_LOSSES: usize = 4;
/// Each adds a line for the grantors to serve, perhaps when they are already behind.
const MOST_RECALLS: usize = 3;
/// This many peers without a majority are taken to speak for the rest, unless others serve meanwhile.
const MOST_WITHOUT_MAJORITY: usize = 3;
/// More peers would split a leaf's window too finely.
pub(crate) const MOST_LANE_PEERS: usize = 4;
/// Of the peers that answer and have not refused a read, only this many are considered for it. When
/// the grantors are slow every peer looks bad, and each one tried is another line to slow them.
const MOST_CANDIDATES: usize = 3;
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LAST_PAUSE: Duration = Duration::from_millis(50);

/// The state of one operation.
pub(crate) struct Search<'a> {
    capability: &'a Capability,
    path: &'a SharePath,
    request: Request,
    route: Arc<Route>,
    current: Option<Attempt>,
    /// Cancelled, but a reply that was already paid for is still welcome.
    earlier: Vec<Attempt>,
    /// Peers that are not asked again.
    refusals: Vec<(Arc<Peer>, Refusal)>,
    losses: usize,
    recalls: usize,
    /// Peers that have refused for want of a majority, since the client was served its latest read.
    without_majority: usize,
    latest_served: u64,
    refreshed: bool,
    started: Instant,
    deadline: Instant,
    pause: Duration,
}

struct Attempt {
    peer: Arc<Peer>,
    ticket: Ticket,
    overdue: bool,
    /// Cancelled while its peer still answers, so the reply will say whether it cost a unit.
    recalled: bool,
}

impl Attempt {
    /// Time spent behind replies that are arriving does not count against a read.
    fn extend(&self, deadline: Instant) -> Instant {
        self.ticket.progress_at().map_or(deadline, |at| deadline.max(at + QUEUED_LIMIT))
    }
}

impl<'a> Search<'a> {
    pub fn new(
        capability: &'a Capability,
        path: &'a SharePath,
        request: Request,
        route: Arc<Route>,
        started: Instant,
    ) -> Self {
        Self {
            capability,
            path,
            request,
            route,
            current: None,
            earlier: Vec::new(),
            refusals: Vec::new(),
            losses: 0,
            recalls: 0,
            without_majority: 0,
            latest_served: 0,
            refreshed: false,
            started,
            deadline: started + PROGRESS_LIMIT,
            pause: FIRST_PAUSE,
        }
    }

    /// Returns the first reply that `verify` accepts.
    pub async fn run<T>(
        mut self,
        verify: impl Fn(&Terms, Bytes) -> Option<T>,
    ) -> Result<T, Refusal> {
        let mut now = Instant::now();
        // The driver reports an overdue request in time only if the routes came quickly.
        let mut timed = now - self.started > SECOND_OPINION;
        loop {
            let mut waiting = self.waiting_until(now);
            if waiting.is_none() && self.try_next_peer(now)? {
                waiting = Some(self.deadline);
            }
            if waiting.is_none() && self.current.is_none() {
                Box::pin(self.give_up_if_hopeless(now)).await?;
            }
            let news = if waiting.is_some() && !timed {
                Some(self.news().await)
            } else {
                self.pause = (2 * self.pause).min(LAST_PAUSE);
                let until = waiting.unwrap_or(now + self.pause);
                Box::pin(timeout_at(until, self.news())).await.ok()
            };
            match news {
                Some((attempt, _, News::Answered(Ok(body)))) => {
                    match verify(self.route.table.terms(), body) {
                        Some(verified) => {
                            self.capability.pool().on_served();
                            return Ok(verified);
                        }
                        None => self.on_bad_proof(attempt.peer),
                    }
                }
                Some((attempt, true, news)) => self.on_current_news(attempt, news)?,
                Some((attempt, false, News::Stalled | News::Late(_))) => self.earlier.push(attempt),
                Some((_, false, _)) | None => {}
            }
            (now, timed) = (Instant::now(), true);
            if let Some(attempt) = &self.current {
                self.deadline = attempt.extend(self.deadline);
            }
            if now >= self.deadline {
                return Err(self.best_refusal());
            }
            if self.route.table.is_replaced() {
                self.route = Box::pin(self.capability.route_by(self.path, self.deadline)).await?;
            }
        }
    }

    /// If the current request's peer deserves more time: when to think again.
    fn waiting_until(&self, now: Instant) -> Option<Instant> {
        match self.current.as_ref().filter(|attempt| !attempt.overdue)?.ticket.phase() {
            Phase::Dialing | Phase::Up => Some(self.deadline),
            Phase::Silent { since } => Some(since + self.capability.patience)
                .filter(|until| now < *until)
                .map(|until| until.min(self.deadline)),
            _ => None,
        }
    }

    /// Sends the request to the best peer that has not had it, if there is one.
    fn try_next_peer(&mut self, now: Instant) -> Result<bool, Refusal> {
        let Some(peer) = self.choose(now) else { return Ok(false) };
        let link = self.capability.pool().link(&peer, now)?;
        let bulk =
            self.request.is_long().then(|| self.capability.pool().bulk_link(&peer, &link, now));
        let ticket = bulk.flatten().unwrap_or(link).submit(self.request.clone(), now)?;
        let attempt = Attempt { peer, ticket, overdue: false, recalled: false };
        if let Some(old) = self.current.replace(attempt) {
            old.ticket.cancel();
            self.earlier.push(old);
        }
        Ok(true)
    }

    fn choose(&self, now: Instant) -> Option<Arc<Peer>> {
        let peers = &self.route.peers;
        let first = self.capability.lane % peers.len().clamp(1, MOST_LANE_PEERS);
        let (mut stale, mut live) = (self.route.table.is_old(now), 0);
        let (mut fit, mut shunned) = (None, None::<(Instant, _)>);
        for peer in peers[first..].iter().chain(&peers[..first]) {
            if self.was_refused_by(peer) {
                continue;
            }
            // Judged even if it has the request already, since that is what starts its probes.
            match self.capability.pool().fitness(peer, now) {
                Fitness::Silent | Fitness::Down => stale = true,
                _ if live == MOST_CANDIDATES => break,
                _ if self.is_asking(peer) => live += 1,
                Fitness::Shunned { until } => {
                    live += 1;
                    shunned = shunned.filter(|(least, _)| *least <= until).or(Some((until, peer)));
                }
                Fitness::Fit if peer.is_crowded(now) => {
                    (fit, live) = (fit.or(Some(peer)), live + 1)
                }
                Fitness::Fit => {
                    fit = Some(peer);
                    break;
                }
            }
        }
        let choice = fit.or(shunned.map(|(_, peer)| peer));
        if stale || peers.is_empty() {
            self.capability.directory().refresh(&self.route.table, choice.is_none(), now);
        }
        choice.cloned()
    }

    fn was_refused_by(&self, peer: &Arc<Peer>) -> bool {
        self.refusals.iter().any(|(other, _)| Arc::ptr_eq(other, peer))
    }

    /// Whether `peer` has the request on a connection that works.
    fn is_asking(&self, peer: &Arc<Peer>) -> bool {
        self.current.iter().chain(&self.earlier).any(|attempt| {
            Arc::ptr_eq(&attempt.peer, peer)
                && !matches!(attempt.ticket.phase(), Phase::Silent { .. })
        })
    }

    /// Takes out the next attempt that has news, and says whether it was the current one.
    async fn news(&mut self) -> (Attempt, bool, News) {
        poll_fn(|context| {
            for index in 0..self.earlier.len() {
                if let Poll::Ready(news) = self.earlier[index].ticket.poll_news(context) {
                    return Poll::Ready((self.earlier.swap_remove(index), false, news));
                }
            }
            match self.current.as_mut().map(|attempt| attempt.ticket.poll_news(context)) {
                Some(Poll::Ready(news)) => {
                    self.current.take().map_or(Poll::Pending, |one| Poll::Ready((one, true, news)))
                }
                _ => Poll::Pending,
            }
        })
        .await
    }

    fn on_current_news(&mut self, mut attempt: Attempt, news: News) -> Result<(), Refusal> {
        match news {
            News::Answered(Ok(_)) => {}
            News::Answered(Err(Refusal::Unavailable(_))) | News::Lost if attempt.recalled => {
                attempt.peer.note_trouble(Instant::now());
            }
            News::Answered(Err(refusal)) => return self.on_refusal(attempt.peer, refusal),
            News::Stalled => self.current = Some(attempt),
            News::Late(Lateness::Held) => {
                self.current = Some(attempt);
                self.recall(Instant::now());
            }
            News::Late(Lateness::Overdue) => {
                attempt.peer.shun(Instant::now() + PROGRESS_LIMIT);
                attempt.overdue = true;
                self.current = Some(attempt);
            }
            News::Lost => {
                self.deadline = attempt.extend(self.deadline);
                self.losses += 1;
                if self.losses >= MOST_LOSSES {
                    self.refusals.push((attempt.peer, Refusal::NoPeer));
                }
            }
        }
        Ok(())
    }

    /// Takes the request back if a mirror might do better. Peers that were left are shunned, so
    /// when the grantors themselves are away the moving soon stops.
    fn recall(&mut self, now: Instant) {
        let is_fit = |peer: Arc<Peer>| self.capability.pool().fitness(&peer, now) == Fitness::Fit;
        if self.recalls < MOST_RECALLS
            && self.choose(now).is_some_and(is_fit)
            && let Some(attempt) = &mut self.current
            && self.capability.pool().may_leave(&attempt.peer)
        {
            self.recalls += 1;
            attempt.recalled = true;
            attempt.ticket.cancel();
        }
    }

    fn on_bad_proof(&mut self, peer: Arc<Peer>) {
        tracing::warn!(peer = %peer.endpoint, path = %self.path, "a reply did not verify");
        peer.shun(Instant::now() + SHUN_FOR_BAD_PROOF);
        self.refusals.push((peer, Refusal::Corrupt(self.path.clone())));
    }

    /// Fails if no other peer could answer differently.
    fn on_refusal(&mut self, peer: Arc<Peer>, refusal: Refusal) -> Result<(), Refusal> {
        let now = Instant::now();
        let refusal = match refusal {
            Refusal::NoSuchPath(_) => {
                let missing = Refusal::NoSuchPath(self.path.clone());
                match self.capability.is_proven_to_exist(self.path, self.route.table.terms()) {
                    Some(true) => Refusal::NotHere,
                    None if !self.refusals.iter().any(|(_, earlier)| *earlier == missing) => {
                        self.deadline = self.deadline.min(now + SECOND_OPINION);
                        missing
                    }
                    _ => return Err(missing),
                }
            }
            Refusal::Corrupt(_) => Refusal::Corrupt(self.path.clone()),
            Refusal::Unreadable(_) => Refusal::Unreadable(self.path.clone()),
            Refusal::NotHere => {
                self.capability.directory().refresh(&self.route.table, false, now);
                refusal
            }
            Refusal::NoMajority
            | Refusal::NoPeer
            | Refusal::Unavailable(_)
            | Refusal::Superseded => {
                peer.note_trouble(now);
                refusal
            }
            _ => return Err(refusal),
        };
        if refusal == Refusal::NotHere || refusal.concerns_one_file() {
            self.capability.demote(self.path, &peer);
        }
        let served = self.capability.pool().served();
        if std::mem::replace(&mut self.latest_served, served) != served {
            self.without_majority = 0;
        }
        self.without_majority += usize::from(refusal == Refusal::NoMajority);
        self.refusals.push((peer, refusal));
        if self.without_majority >= MOST_WITHOUT_MAJORITY {
            return Err(Refusal::NoMajority);
        }
        Ok(())
    }

    /// Called with no peer left to ask. Returns `Ok` if one may yet turn up.
    async fn give_up_if_hopeless(&mut self, now: Instant) -> Result<(), Refusal> {
        let best = self.best_refusal();
        let hopeful = match best {
            Refusal::NoPeer => {
                // A peer that said it was stopping may be back after the pause.
                if self.losses < MOST_LOSSES {
                    self.refusals.retain(|(_, refusal)| *refusal != Refusal::NoPeer);
                }
                let pool = self.capability.pool();
                now < self.started + RESTART_WAIT
                    || self.unheard().any(|peer| pool.fitness(peer, now) != Fitness::Down)
            }
            Refusal::NotHere | Refusal::Corrupt(_) | Refusal::Unreadable(_) if !self.refreshed => {
                self.refreshed = true;
                let directory = self.capability.directory();
                if let Some(asking) = directory.refresh(&self.route.table, true, now) {
                    let limit = SECOND_OPINION.min(self.deadline - now);
                    timeout(limit, asking).await.ok();
                }
                self.route.table.is_replaced()
            }
            _ => false,
        };
        if hopeful { Ok(()) } else { Err(best) }
    }

    fn unheard(&self) -> impl Iterator<Item = &Arc<Peer>> {
        self.route.peers.iter().filter(|peer| !self.was_refused_by(peer))
    }

    /// What to tell the caller. A copy that could not be reached may be good, so it outranks the
    /// corrupt ones.
    fn best_refusal(&self) -> Refusal {
        let unheard = self.unheard().next().map(|_| &Refusal::NoPeer);
        let heard = self.refusals.iter().map(|(_, refusal)| refusal);
        let best = heard.chain(unheard).min_by_key(|refusal| match refusal {
            Refusal::NoSuchPath(_) => 0,
            Refusal::NoMajority => 1,
            Refusal::NoPeer => 3,
            Refusal::Corrupt(_) => 4,
            Refusal::NotHere => 5,
            _ => 2,
        });
        best.cloned().unwrap_or(Refusal::NoPeer)
    }
}
