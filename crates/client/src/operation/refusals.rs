//! What a peer's refusal means for a read: whom to ask again, when to give up, and what to report.

use std::sync::Arc;

use countdown_content::{Absence, granted_folder_above, verify_absence};
use countdown_model::query::Role;
use countdown_model::{Refusal, RoundTrip};
use countdown_scheduler::{Fault, Manner, Outlook, PeerId, Standing, is_passing, is_unable};
use tokio::time::Instant;

use super::Errand;
use crate::timing::{RESTART_WAIT, SECOND_OPINION};

/// One peer's refusal of the read.
pub struct Refused {
    peer: PeerId,
    refusal: Refusal,
    at: Instant,
}

impl Errand<'_> {
    pub(super) fn on_bad_proof(&mut self, peer: PeerId) {
        let endpoint = self.capability.pool().endpoint(peer);
        tracing::warn!(peer = %endpoint, path = %self.path, "a reply did not verify");
        self.schedule(|scheduler, _, now| scheduler.avoid(peer, Fault::Broken, now));
        self.rule_out(peer, Refusal::Corrupt(self.path.clone()));
    }

    /// Fails at once if `proof` shows the path to be absent. A peer that owes a proof and has none is
    /// lying. Where none can be had, its word is weighed.
    pub(super) fn on_absent(&mut self, peer: PeerId, proof: &[u8]) -> Result<(), Refusal> {
        let (capability, terms) = (self.capability, self.route.table.terms());
        let word = Refusal::NoSuchPath(self.path.clone());
        // A mirror's fetch and a file that was carried over are asked for in other versions.
        if matches!(capability.manner, Manner::Fetch(_))
            || capability.confirms(&word, self.path, terms).is_some()
        {
            return self.on_refusal(peer, word);
        }
        let is_owed = || {
            let granted = granted_folder_above(&terms.scope, self.path);
            granted.is_some_and(|it| capability.knows_folder(&it)) && !self.route.is_on_demand(peer)
        };
        match verify_absence(capability.root(terms), self.path, proof) {
            Ok(Absence::Proven) => {
                self.is_settled = true;
                Err(word)
            }
            Err(_) if !proof.is_empty() || is_owed() => {
                self.on_bad_proof(peer);
                Ok(())
            }
            Ok(Absence::Unprovable) | Err(_) => self.on_refusal(peer, word),
        }
    }

    /// Fails if no other peer could answer differently.
    pub(super) fn on_refusal(&mut self, peer: PeerId, refusal: Refusal) -> Result<(), Refusal> {
        let now = Instant::now();
        tracing::debug!(peer = %self.capability.pool().endpoint(peer), path = %self.path, %refusal, "a peer refused");
        let is_about_the_file = matches!(refusal, Refusal::NotHere | Refusal::NoSuchPath(_))
            || refusal.concerns_one_file();
        if is_about_the_file && self.route.is_on_demand(peer) {
            self.unfetched_by = Some(peer);
            self.reroute(self.route.clone());
            // Its word counts only if it has a full copy too.
            if !self.route.peers().any(|it| it == peer) {
                self.rule_out(peer, Refusal::NotHere);
                return Ok(());
            }
        }
        let refusal = match refusal {
            // With no unit left, no peer can be asked. But a liar could say that too.
            Refusal::BadInput(_) | Refusal::Exhausted if self.is_recount => {
                Refusal::NoSuchPath(self.path.clone())
            }
            refusal => refusal,
        };
        let refusal = match refusal {
            Refusal::NoSuchPath(_) => self.weigh(Refusal::NoSuchPath(self.path.clone()), now)?,
            Refusal::IsFolder(_, modified) => {
                self.weigh(Refusal::IsFolder(self.path.clone(), modified), now)?
            }
            Refusal::IsLink(_) => self.weigh(refusal, now)?,
            Refusal::WindowHeld(_) => self.second(Refusal::WindowHeld(Vec::new()), now)?,
            Refusal::Corrupt(_) => Refusal::Corrupt(self.path.clone()),
            Refusal::Replaced(_) => Refusal::Replaced(self.path.clone()),
            Refusal::Unreadable(_) => Refusal::Unreadable(self.path.clone()),
            Refusal::NotHere => {
                self.capability.route_cache().refresh(&self.route.table, false, now);
                refusal
            }
            // The mirror waits for what its source will not give. With several such, one would always be due again.
            Refusal::NoPeer if self.publishers_word().is_some_and(is_final_for_mirrors) => refusal,
            _ if is_passing(&refusal) => {
                self.record(peer, refusal, now);
                return Ok(());
            }
            _ if is_unable(&refusal) => refusal,
            _ => return Err(refusal),
        };
        if refusal == Refusal::NotHere || refusal.concerns_one_file() {
            self.capability.demote(self.path, peer);
        }
        self.rule_out(peer, refusal);
        Ok(())
    }

    /// No proof has come with a peer's `word` that there is no file here. It is the verdict once it is
    /// confirmed or seconded. Otherwise gives what to record.
    fn weigh(&mut self, word: Refusal, now: Instant) -> Result<Refusal, Refusal> {
        let is_true = self.capability.confirms(&word, self.path, self.route.table.terms());
        let is_true = is_true.filter(|_| !self.is_recount);
        self.is_settled = is_true == Some(true);
        match is_true {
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
    pub(super) fn shown_wrong(&self) -> impl Iterator<Item = PeerId> {
        let is_own = |it: &&Refused| matches!(it.refusal, Refusal::WindowHeld(_) | Refusal::NoPeer);
        self.refusals.iter().filter(is_own).map(|it| it.peer).chain(self.unfetched_by)
    }

    /// Records a refusal after which `peer` is not asked again.
    pub fn rule_out(&mut self, peer: PeerId, refusal: Refusal) {
        self.schedule(|scheduler, id, _| scheduler.set_ruled_out(id, peer, true));
        self.record(peer, refusal, Instant::now());
    }

    fn record(&mut self, peer: PeerId, refusal: Refusal, at: Instant) {
        if self.refusal_by(peer).is_none_or(|earlier| earlier.refusal != refusal) {
            self.stuck = None;
        }
        self.refusals.retain(|earlier| earlier.peer != peer);
        self.refusals.push(Refused { peer, refusal, at });
        self.refusals.sort_by_key(|it| it.at);
    }

    /// In an outage only a few reads get to ask. The rest take what those have been told meanwhile.
    pub(super) fn adopt_refusals(&mut self, outlook: &Outlook, is_wanted: fn(&Refusal) -> bool) {
        for it in outlook.peers.iter().filter(|it| !it.is_ruled_out) {
            let peer = it.candidate.peer;
            let known_until = self.refusal_by(peer).map_or(self.asked_at, |it| it.at);
            if let Some((at, refusal)) = &it.refusal
                && is_wanted(refusal)
                && *at > known_until.into_std()
            {
                self.record(peer, refusal.clone(), Instant::from_std(*at));
            }
        }
    }

    /// The verdict on a read that has run out of time, if its peers are refusing the leaf's other reads.
    pub(super) fn last_word(&mut self) -> Option<Refusal> {
        let outlook = self.schedule(|it, id, now| it.outlook(id, now))?;
        self.adopt_refusals(&outlook, |_| true);
        outlook.peers.iter().any(|it| it.refusal.is_some()).then(|| self.verdict())
    }

    /// Called with no request out and no new peer to ask. Returns `Ok` if one may yet serve.
    pub(super) fn give_up_if_hopeless(&mut self, now: Instant) -> Result<(), Refusal> {
        // Time in which this process was stopped does not count.
        let stuck = self.stuck.filter(|(_, seen_at)| now < *seen_at + 2 * RoundTrip::PAUSED_AFTER);
        let (best, since) = (self.best_refusal(), stuck.map_or(now, |(since, _)| since));
        self.stuck = Some((since, now));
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
            self.refusals.retain(|it| it.peer != mirror);
            self.schedule(|scheduler, id, _| scheduler.set_ruled_out(id, mirror, false));
            self.has_returned = true;
            self.reroute(Arc::new(table.clone().route(self.path)));
            return Ok(());
        }
        let hopeful = match best {
            Refusal::NoPeer => self.may_recover(since, now),
            // A peer speaks only for itself. While the group answers, the peer may be about to rejoin.
            Refusal::NoMajority | Refusal::Overloaded => {
                let seen_at = self.capability.leaf_status().majority_seen_at();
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
            && self.best_refusal() == Refusal::NoPeer
            && self.capability.could_start_over()
    }

    /// What to tell the caller. A peer that lacks only this file may serve the next, so a download
    /// must not take it for a lack of peers.
    pub(super) fn verdict(&self) -> Refusal {
        let is_download = self.capability.manner == Manner::Download;
        let lacks_it = |it: &Refused| {
            it.refusal.concerns_one_file()
                || (it.refusal == Refusal::NotHere && self.unfetched_by != Some(it.peer))
        };
        let table = &self.route.table;
        match self.best_refusal() {
            // The other copies were never named, so nothing is known of them.
            best if lacks_copies(&best) && table.routes.wider.is_some() => {
                self.capability.route_cache().failure(table).unwrap_or(Refusal::NoPeer)
            }
            Refusal::NoPeer if is_download && self.refusals.iter().any(lacks_it) => {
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
        // A mirror's "no source" leaves no hope once the source has said that the bytes are gone.
        let is_gone =
            self.losses == 0 && matches!(self.publishers_word(), Some(Refusal::Replaced(_)));
        let heard = heard.filter(|it| !is_gone || **it != Refusal::NoPeer);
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

    /// Every read may wait a moment, and only a few through a lasting cut.
    fn has_room_to_wait(&mut self, stuck_since: Instant, now: Instant) -> bool {
        if now < stuck_since + SECOND_OPINION {
            return true;
        }
        let status = self.capability.leaf_status();
        self.waiting_place = self.waiting_place.take().or_else(|| status.waiting_place());
        self.waiting_place.is_some()
    }

    fn may_recover(&self, stuck_since: Instant, now: Instant) -> bool {
        now < stuck_since + RESTART_WAIT
            || self.unheard().any(|peer| self.standing(peer) != Standing::Down)
            || self.unheard().any(|peer| self.schedule(|it, _, now| it.is_excused(peer, now)))
    }

    pub(super) fn refusal_by(&self, peer: PeerId) -> Option<&Refused> {
        self.refusals.iter().find(|refused| refused.peer == peer)
    }

    fn publishers_word(&self) -> Option<&Refusal> {
        let publisher = self.route.candidates.iter().find(|it| it.role == Role::Publisher)?;
        Some(&self.refusal_by(publisher.peer)?.refusal)
    }

    fn unheard(&self) -> impl Iterator<Item = PeerId> {
        self.route.peers().filter(|peer| self.refusal_by(*peer).is_none())
    }
}

/// Whether this `word` of the publisher's outranks a mirror's lack of a source.
fn is_final_for_mirrors(word: &Refusal) -> bool {
    use Refusal::{IsFolder, IsLink, NoSuchPath, Replaced, Unreadable};
    matches!(word, Replaced(_) | Unreadable(_) | NoSuchPath(_) | IsFolder(..) | IsLink(_))
}

/// Whether another copy could answer otherwise.
fn lacks_copies(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::NoPeer | Refusal::NotHere) || refusal.concerns_one_file()
}
