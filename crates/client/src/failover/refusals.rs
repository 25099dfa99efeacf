//! What a peer's refusal means for a read: whom to ask again, when to give up, and what to report.

use std::sync::Arc;

use countdown_model::Refusal;
use countdown_model::read::{Operation, RECOUNT};
use tokio::time::Instant;

use super::{Failover, Preference, Searcher};
use crate::peers::{Fault, Lateness, Peer, Standing};
use crate::timing::{RESTART_WAIT, REVIEW_INTERVAL, SECOND_OPINION};

/// One peer's refusal of the read.
pub struct Refused {
    peer: Arc<Peer>,
    pub refusal: Refusal,
    /// The peer is not asked again.
    pub is_final: bool,
    at: Instant,
    /// How many reads the peer had decided by then.
    decided: u64,
}

/// Whether a peer may be asked, going by what it has told this read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retry {
    /// It has not refused, or it has decided other reads since.
    Freely,
    /// It could not serve a moment ago, and may be asked again as a last resort.
    Due,
    Later,
    Never,
}

impl Failover<'_> {
    pub(super) fn may_retry(&self, peer: &Arc<Peer>, now: Instant) -> Retry {
        let Some(refused) = self.refusal_by(peer) else { return Retry::Freely };
        if refused.is_final {
            Retry::Never
        } else if now < refused.at + REVIEW_INTERVAL {
            Retry::Later
        } else if peer.decided() != refused.decided {
            Retry::Freely
        } else if peer.is_check_due(now) {
            Retry::Due
        } else {
            Retry::Later
        }
    }

    /// Has `peer` not asked.
    pub fn leave_out(&mut self, peer: &Arc<Peer>) {
        self.record(peer, Refusal::NotHere, Instant::now());
    }

    pub(super) fn on_bad_proof(&mut self, peer: &Arc<Peer>) {
        tracing::warn!(peer = %peer.endpoint, path = %self.path, "a reply did not verify");
        let now = Instant::now();
        self.capability.pool().on_fault(peer, Fault::Broken, now);
        self.record(peer, Refusal::Corrupt(self.path.clone()), now);
    }

    /// Fails if no other peer could answer differently.
    pub(super) fn on_refusal(&mut self, peer: &Arc<Peer>, refusal: Refusal) -> Result<(), Refusal> {
        let now = Instant::now();
        if !is_unable(&refusal) {
            peer.on_verdict();
        }
        let is_about_the_file = matches!(refusal, Refusal::NotHere | Refusal::NoSuchPath(_))
            || refusal.concerns_one_file();
        if is_about_the_file && self.route.is_on_demand(peer) {
            (self.unfetched_by, self.is_aside) = (Some(peer.clone()), true);
            self.leave_out_on_demand();
            // Its word counts only if it has a full copy too.
            if !self.route.peers.iter().any(|it| Arc::ptr_eq(it, peer)) {
                self.record(peer, Refusal::NotHere, now);
                return Ok(());
            }
        }
        let is_recount =
            matches!(self.request.operation, Operation::List { cursor: RECOUNT.., .. });
        let refusal = match refusal {
            // With no unit left, no peer can be asked. But a liar could say that too.
            Refusal::BadInput(_) | Refusal::Exhausted if is_recount => {
                Refusal::NoSuchPath(self.path.clone())
            }
            refusal => refusal,
        };
        let refusal = match refusal {
            Refusal::NoSuchPath(_) => {
                self.weigh(Refusal::NoSuchPath(self.path.clone()), is_recount, now)?
            }
            Refusal::IsFolder(_, modified) => {
                self.weigh(Refusal::IsFolder(self.path.clone(), modified), is_recount, now)?
            }
            Refusal::IsLink(_) => self.weigh(refusal, is_recount, now)?,
            Refusal::WindowHeld(_) => {
                self.is_aside = true;
                self.second(Refusal::WindowHeld(Vec::new()), now)?
            }
            Refusal::Corrupt(_) => Refusal::Corrupt(self.path.clone()),
            Refusal::Replaced(_) => Refusal::Replaced(self.path.clone()),
            Refusal::Unreadable(_) => Refusal::Unreadable(self.path.clone()),
            Refusal::NotHere => {
                self.capability.route_cache().refresh(&self.route.table, false, now);
                refusal
            }
            _ if is_unable(&refusal) => {
                self.capability.pool().on_unable(peer, now);
                refusal
            }
            _ => return Err(refusal),
        };
        if refusal == Refusal::NotHere || refusal.concerns_one_file() {
            self.capability.demote(self.path, peer);
        }
        self.record(peer, refusal, now);
        Ok(())
    }

    /// No proof comes with a peer's `word` that there is no file here. It is the verdict once it is
    /// confirmed or seconded. Otherwise gives what to record.
    fn weigh(&mut self, word: Refusal, is_recount: bool, now: Instant) -> Result<Refusal, Refusal> {
        let is_true = self.capability.confirms(&word, self.path, self.route.table.terms());
        match is_true.filter(|_| !is_recount) {
            Some(false) => Ok(Refusal::NotHere),
            None => self.second(word, now),
            Some(true) => Err(word),
        }
    }

    /// Fails with `word` if another peer has said the same. Otherwise the next peer has a moment to answer.
    fn second(&mut self, word: Refusal, now: Instant) -> Result<Refusal, Refusal> {
        if self.refusals.iter().any(|earlier| earlier.refusal == word) {
            return Err(word);
        }
        self.believes_at = Some(now + SECOND_OPINION);
        Ok(word)
    }

    /// The peers that refused for a reason of their own, if another peer has served the read.
    pub(super) fn shown_wrong(&self) -> impl Iterator<Item = &Arc<Peer>> {
        let held = self.refusals.iter().filter(|it| matches!(it.refusal, Refusal::WindowHeld(_)));
        held.map(|it| &it.peer).chain(&self.unfetched_by)
    }

    pub(super) fn record(
        &mut self,
        peer: &Arc<Peer>,
        refusal: Refusal,
        at: Instant,
    ) -> &mut Refused {
        if self.refusal_by(peer).is_none_or(|earlier| earlier.refusal != refusal) {
            self.stuck_since = None;
        }
        self.searcher.iter().for_each(|searcher| searcher.on_refusal(at, &refusal));
        self.refusals.retain(|earlier| !Arc::ptr_eq(&earlier.peer, peer));
        // A peer rejoins the grantors, and one that is stopping starts again.
        let is_final = !refusal.is_undecided() && refusal != Refusal::NoPeer;
        let decided = peer.decided();
        self.refusals.push_mut(Refused { peer: peer.clone(), refusal, is_final, at, decided })
    }

    /// Called with no request out and no new peer to ask. Returns `Ok` if one may yet serve.
    pub(super) fn give_up_if_hopeless(&mut self, now: Instant) -> Result<(), Refusal> {
        let (best, since) = (self.best_refusal(), *self.stuck_since.get_or_insert(now));
        let (routes, table) = (self.capability.route_cache(), &self.route.table);
        if lacks_copies(&best) && table.routes.wider.is_some() {
            routes.widen(table, now);
            if routes.is_asking(table) || routes.failure(table).is_none() {
                return Ok(());
            }
        }
        // The mirror may reach a copy that this device does not, and learns that from a second request.
        let may_return = best == Refusal::NoPeer && !self.has_returned;
        if let Some(mirror) = self.unfetched_by.take_if(|_| may_return) {
            self.refusals.retain(|it| !Arc::ptr_eq(&it.peer, &mirror));
            (self.route, self.has_returned) = (Arc::new(table.clone().route(self.path)), true);
            return Ok(());
        }
        let hopeful = match best {
            Refusal::NoPeer => self.may_recover(since, now),
            // A peer speaks only for itself. While the group answers, the peer may be about to rejoin.
            Refusal::NoMajority | Refusal::Overloaded => {
                if now >= since + SECOND_OPINION {
                    self.searcher.iter().for_each(Searcher::on_hopeless);
                }
                let seen_at = self.capability.status_cache().majority_seen_at(now);
                now < seen_at.unwrap_or(since).max(since) + SECOND_OPINION
                    && self.may_recover(since, now)
                    && self.has_room_to_wait(since, now)
            }
            // Fresh routes may name another copy.
            _ if best == Refusal::NotHere || best.concerns_one_file() => {
                if !std::mem::replace(&mut self.refreshed_routes, true) {
                    routes.refresh(table, true, now);
                }
                now < since + SECOND_OPINION && (routes.is_asking(table) || table.is_replaced())
            }
            _ => false,
        };
        if hopeful { Ok(()) } else { Err(self.verdict()) }
    }

    /// Whether the file was overwritten, and a later version is a better hope than the peers that do not answer.
    pub(super) fn is_overtaken(&self, now: Instant) -> bool {
        let stands = |it: &Refused| {
            matches!(it.refusal, Refusal::Replaced(_)) && now >= it.at + SECOND_OPINION
        };
        self.refusals.iter().any(stands)
            && !self.is_in_order()
            && self.best_refusal() == Refusal::NoPeer
            && self.capability.could_start_over()
    }

    /// What to tell the caller. A peer that lacks only this file may serve the next, so a download
    /// must not take it for a lack of peers.
    pub(super) fn verdict(&self) -> Refusal {
        let is_download = matches!(self.capability.preference, Preference::Lane(_));
        let lacks_one_file = || self.refusals.iter().any(|it| it.refusal.concerns_one_file());
        let table = &self.route.table;
        match self.best_refusal() {
            // The other copies were never named, so nothing is known of them.
            best if lacks_copies(&best) && table.routes.wider.is_some() => {
                self.capability.route_cache().failure(table).unwrap_or(Refusal::NoPeer)
            }
            Refusal::NoPeer if is_download && lacks_one_file() => {
                Refusal::OtherCopiesStopped(self.path.clone(), Vec::new())
            }
            best => best,
        }
    }

    /// A copy that could not be asked may be good, so it outranks the corrupt ones.
    fn best_refusal(&self) -> Refusal {
        let unheard = self.unheard().next().map(|_| &Refusal::NoPeer);
        // Among equals the newest counts.
        let heard = self.refusals.iter().rev().map(|refused| &refused.refusal);
        let best = heard.chain(unheard).min_by_key(|refusal| match refusal {
            // Whoever goes on to list or follow it gets a proof, and absence has none.
            Refusal::IsFolder(..) | Refusal::IsLink(_) => -1,
            Refusal::NoSuchPath(_) => 0,
            Refusal::NoMajority | Refusal::Overloaded => 1,
            Refusal::NoPeer => 3,
            Refusal::Corrupt(_) => 4,
            Refusal::Replaced(_) => 5,
            Refusal::NotHere => 6,
            _ => 2,
        });
        best.cloned().unwrap_or(Refusal::NoPeer)
    }

    /// Queues behind the reads that search, and keeps enough time to search for itself.
    pub(super) async fn queue(&mut self, since: Instant) -> Result<(), Refusal> {
        let (status, route) = (self.capability.status_cache(), self.route.clone());
        let span = (since, self.deadline.checked_sub(RESTART_WAIT).unwrap_or(since));
        status.queues.wait(&route, span, |now| self.has_room_to_wait(since, now)).await?;
        if status.is_revoked() { Err(Refusal::Revoked) } else { Ok(()) }
    }

    /// Counts the read among those that search, if all that it has heard concerns the grantors.
    pub(super) fn review_search(&mut self) {
        let is_cut_off = self.current.as_ref().is_some_and(|it| it.late == Some(Lateness::CutOff));
        if self.refusals.iter().any(|refused| !refused.refusal.is_undecided()) {
            self.searcher = None;
        } else if self.searcher.is_none() && (is_cut_off || !self.refusals.is_empty()) {
            self.searcher = Some(self.capability.status_cache().queues.join(&self.route));
        }
    }

    /// Every read may wait a moment, and only a few through a lasting cut.
    fn has_room_to_wait(&mut self, stuck_since: Instant, now: Instant) -> bool {
        if now < stuck_since + SECOND_OPINION {
            return true;
        }
        let status = self.capability.status_cache();
        self.waiting_place = self.waiting_place.take().or_else(|| status.waiting_place());
        self.waiting_place.is_some()
    }

    fn may_recover(&self, stuck_since: Instant, now: Instant) -> bool {
        let pool = self.capability.pool();
        now < stuck_since + RESTART_WAIT
            || self.unheard().any(|peer| pool.standing(peer, now) != Standing::Down)
    }

    pub(super) fn refusal_by(&self, peer: &Arc<Peer>) -> Option<&Refused> {
        self.refusals.iter().find(|refused| Arc::ptr_eq(&refused.peer, peer))
    }

    fn unheard(&self) -> impl Iterator<Item = &Arc<Peer>> {
        self.route.peers.iter().filter(|peer| self.refusal_by(peer).is_none())
    }
}

/// Whether the refusal speaks of the peer's state, and not of the read.
fn is_unable(refusal: &Refusal) -> bool {
    refusal.is_undecided()
        || matches!(refusal, Refusal::NoPeer | Refusal::Unavailable(_) | Refusal::Superseded)
}

/// Whether another copy could answer otherwise.
fn lacks_copies(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::NoPeer | Refusal::NotHere) || refusal.concerns_one_file()
}
