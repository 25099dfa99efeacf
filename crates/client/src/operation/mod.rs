//! Sees one operation through. The scheduler decides where its requests go. This verifies the replies,
//! weighs the refusals, asks for more routes, and decides when to give up.

mod refusals;

use std::sync::Arc;

use bytes::Bytes;
use countdown_model::limits::WINDOW;
use countdown_model::query::Role;
use countdown_model::read::{Operation, RECOUNT};
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal, RoundTrip, SharePath};
use countdown_scheduler::{Event, Fault, Manner, Outlook, PeerId, ReadId, Standing, Wanted};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::Capability;
use crate::peers::{Mail, Request, Scheduler, Ticket};
use crate::routes::Route;
use crate::timing::{FETCHING_PATIENCE, OVERDUE, PROGRESS_LIMIT, RETRY, SECOND_OPINION};
use refusals::Refused;

/// Each request that is lost with its connection may have cost a unit. From this many on, a peer
/// that loses one is not asked again.
const MAX_LOSSES: usize = 4;
/// A longer reply holds up the short ones behind it for milliseconds.
const MAX_SHORT_BYTES: u32 = 256 << 10;

/// The state of one operation.
pub(crate) struct Errand<'a> {
    capability: &'a Capability,
    path: &'a SharePath,
    /// The capability's leaf, or a further window of it.
    window: CapId,
    route: Arc<Route>,
    ticket: Ticket<'a>,
    is_recount: bool,
    /// When it was submitted, or last resumed.
    asked_at: Instant,
    /// Its first. The scheduler puts its own off while the read makes progress.
    deadline: Instant,
    /// The latest from each peer.
    refusals: Vec<Refused>,
    /// The on-demand mirror that could not get it. From then on only full copies are asked.
    unfetched_by: Option<PeerId>,
    /// It has reached no full copy, and has gone back to that mirror.
    has_returned: bool,
    /// When a mirror first said that it is still fetching.
    fetching_since: Option<Instant>,
    losses: usize,
    /// Since when it has had no peer to ask and has heard nothing new, and when that was last seen.
    stuck: Option<(Instant, Instant)>,
    waiting_place: Option<OwnedSemaphorePermit>,
    refreshed_routes: bool,
    /// One peer has said that there is no such thing, or no unit. That stands from then on, unless another is answering.
    believes_at: Option<Instant>,
    /// A peer's word that there is no such file has been proven, or agrees with what was.
    pub is_settled: bool,
}

impl<'a> Errand<'a> {
    /// Submits the request. `bytes` is about how long its reply will be, if that is known.
    pub fn start(
        capability: &'a Capability,
        path: &'a SharePath,
        (request, bytes): (Request, Option<u32>),
        route: Arc<Route>,
        deadline: Instant,
    ) -> Self {
        let asked_at = Instant::now();
        // This process was stopped, which says nothing of any peer.
        let was_paused = asked_at > deadline + RoundTrip::PAUSED_AFTER;
        let deadline = if was_paused { asked_at + OVERDUE } else { deadline };
        let is_long = match request.operation {
            Operation::Read { offset: 0, length, .. } => bytes.unwrap_or(length) > MAX_SHORT_BYTES,
            // A file's last block belongs to its stream, however little is left for it.
            Operation::Read { length, .. } => length > MAX_SHORT_BYTES,
            _ => false,
        };
        let wanted = Wanted {
            leaf: request.cap,
            candidates: route.starting_at(capability.first_peer),
            folder: route.folder,
            bytes: bytes.unwrap_or(0),
            is_long,
            manner: capability.manner,
            deadline: deadline.into_std(),
        };
        Self {
            capability,
            path,
            route,
            window: request.cap,
            is_recount: matches!(request.operation, Operation::List { cursor: RECOUNT.., .. }),
            ticket: capability.pool().submit(wanted, request),
            asked_at,
            deadline,
            refusals: Vec::new(),
            unfetched_by: None,
            has_returned: false,
            fetching_since: None,
            losses: 0,
            stuck: None,
            waiting_place: None,
            refreshed_routes: false,
            believes_at: None,
            is_settled: false,
        }
    }

    pub fn id(&self) -> ReadId {
        self.ticket.id
    }

    /// Returns the first reply that `verify` accepts, and who sent it.
    pub async fn run<T>(
        &mut self,
        verify: &impl Fn(&Terms, Bytes) -> Option<T>,
    ) -> Result<(T, PeerId), Refusal> {
        loop {
            let mail = self.ticket.next().await;
            let is_reminder = matches!(mail, Mail::Event(Event::Troubled));
            match mail {
                Mail::Served(peer, body) => match verify(self.route.table.terms(), body) {
                    Some(verified) => {
                        self.on_served();
                        return Ok((verified, peer));
                    }
                    None => self.on_bad_proof(peer),
                },
                Mail::Refused(peer, Refusal::Fetching, _) => self.on_fetching(peer)?,
                Mail::Refused(peer, Refusal::NoSuchPath(_), proof) => {
                    self.on_absent(peer, &proof)?
                }
                Mail::Refused(peer, refusal, _) => self.on_refusal(peer, refusal)?,
                Mail::Event(Event::Exhausted(peer)) => self.on_refusal(peer, Refusal::Exhausted)?,
                Mail::Event(Event::Lost(peer)) => self.on_lost(peer),
                Mail::Event(Event::Troubled) if self.route.table.is_replaced() => {}
                Mail::Event(Event::Troubled) => self.on_trouble()?,
                Mail::Event(Event::Expired) => {
                    return Err(self.last_word().unwrap_or_else(|| self.verdict()));
                }
                Mail::Event(Event::Shed) => {
                    return Err(self.last_word().unwrap_or_else(|| self.why_shed()));
                }
            }
            if self.route.table.is_replaced() {
                let deadline = self.deadline.max(Instant::now() + SECOND_OPINION);
                let route = Box::pin(self.capability.route_by(self.path, deadline)).await?;
                self.reroute(route);
            }
            // A peer that is cut off from the grantors cannot tell of that.
            if !self.refusals.is_empty() && self.capability.leaf_status().has_ended() {
                return Err(Refusal::Revoked);
            }
            if !is_reminder {
                self.asked_at = Instant::now();
                self.schedule(|scheduler, id, now| scheduler.resume(id, now));
            }
        }
    }

    fn schedule<T>(&self, call: impl FnOnce(&mut Scheduler, ReadId, std::time::Instant) -> T) -> T {
        self.capability.pool().with(|scheduler, now| call(scheduler, self.ticket.id, now))
    }

    fn on_served(&self) {
        for peer in self.shown_wrong() {
            self.schedule(|scheduler, _, now| scheduler.avoid(peer, Fault::Lacking, now));
        }
        if self.route.table.is_old(self.asked_at) {
            self.capability.route_cache().refresh(&self.route.table, false, self.asked_at);
        }
    }

    fn on_lost(&mut self, peer: PeerId) {
        self.losses += 1;
        if self.losses >= MAX_LOSSES {
            self.rule_out(peer, Refusal::NoPeer);
        }
    }

    /// The mirror's source is slow, and more readers there would make it slower. So the read asks the
    /// mirror again, unless it can still turn to a full copy other than the publisher.
    fn on_fetching(&mut self, peer: PeerId) -> Result<(), Refusal> {
        let now = Instant::now();
        // No honest mirror says it so soon.
        if now < self.asked_at + RETRY {
            return self.on_refusal(peer, Refusal::NotHere);
        }
        let is_patient = now < *self.fetching_since.get_or_insert(now) + FETCHING_PATIENCE;
        let stays = is_patient && !self.has_unasked_copy(peer);
        // The next copy may be the source that hangs, so the mirror's time is not held against the read.
        let time = match self.capability.manner {
            Manner::Fetch(limit) => limit,
            _ if stays => OVERDUE,
            _ => PROGRESS_LIMIT,
        };
        self.schedule(|scheduler, id, now| {
            scheduler.extend(id, now + time);
            stays.then(|| scheduler.repeat(id, peer, now));
        });
        if stays { Ok(()) } else { self.on_refusal(peer, Refusal::NotHere) }
    }

    /// Whether a full copy besides `asked` and the publisher is serving, and has not refused the read.
    fn has_unasked_copy(&self, asked: PeerId) -> bool {
        self.route.candidates.iter().any(|it| {
            (it.role == Role::Copy && it.peer != asked && self.refusal_by(it.peer).is_none())
                && self.standing(it.peer) == Standing::Ready
        })
    }

    fn standing(&self, peer: PeerId) -> Standing {
        self.schedule(|scheduler, _, now| scheduler.standing(peer, now))
    }

    /// Fails if no peer will serve the read.
    fn on_trouble(&mut self) -> Result<(), Refusal> {
        let now = Instant::now();
        let Some(outlook) = self.schedule(|it, id, now| it.outlook(id, now)) else { return Ok(()) };
        self.adopt_refusals(&outlook, countdown_scheduler::is_passing);
        if outlook.peers.iter().any(|it| matches!(it.standing, Standing::Avoided(Fault::Unable, _)))
        {
            // Its answer tells the scheduler that the fault is with these peers, and not with the grantors.
            self.capability.leaf_status().majority_seen_at();
        }
        self.seek_routes(&outlook, now);
        let believes = self.believes_at.is_some_and(|at| now >= at);
        if !outlook.is_in_order && (believes || self.is_overtaken(now)) {
            return Err(self.verdict());
        }
        if outlook.is_stranded { self.give_up_if_hopeless(now) } else { Ok(()) }
    }

    /// Asks for routes in the background, if some peer does not answer and no mirror serves. A silent
    /// peer alone is no reason: all its readers would ask together, and hear nothing new.
    fn seek_routes(&self, outlook: &Outlook, now: Instant) {
        let (cache, table) = (self.capability.route_cache(), &self.route.table);
        let open = outlook.peers.iter().filter(|it| !it.is_ruled_out);
        let any_missing =
            outlook.peers.is_empty() || open.clone().any(|it| it.standing >= Standing::Silent);
        let mut serving = open.filter(|it| it.standing == Standing::Ready).peekable();
        let any_serving = serving.peek().is_some();
        let has_no_mirror = serving.all(|it| it.candidate.role == Role::Publisher);
        if (any_missing || !any_serving) && has_no_mirror && table.routes.wider.is_some() {
            cache.widen(table, now);
        } else if !any_serving && any_missing {
            cache.refresh(table, true, now);
        }
    }

    fn reroute(&mut self, route: Arc<Route>) {
        self.route = match self.unfetched_by {
            Some(_) => Arc::new(route.without_on_demand(self.path)),
            None => route,
        };
        let candidates = self.route.starting_at(self.capability.first_peer);
        self.schedule(|scheduler, id, now| scheduler.reroute(id, candidates, now));
    }

    fn why_shed(&self) -> Refusal {
        if !self.schedule(|it, _, _| it.is_held_by_window(self.window)) {
            let cause = "the serving peers are overloaded; read more slowly, or add mirrors";
            return Refusal::Unavailable(cause.into());
        }
        // The issuer may have done as it says.
        self.capability.route_cache().refresh(&self.route.table, false, Instant::now());
        Refusal::Unavailable(format!(
            "each window of the capability gets at most {WINDOW} reads for each round trip to the \
             grantors; read in larger pieces, or ask its issuer for `countdown top-up {} --windows N`",
            self.capability.id()
        ))
    }
}
