//! What is known of one serving peer: how quick it is, and whether to avoid it.

use std::time::{Duration, Instant};

use countdown_model::{Backoff, DeviceId, excuse_for};

use crate::site::Site;
use crate::speed::{Pace, Wait};
use crate::timing::{
    CROWDED, MAX_AVOID, MAX_STALL, MIN_AVOID, MIN_GAIN, OVERDUE, PEER_QUEUE, PING_AFTER, RETRY,
};

/// From [`crate::Scheduler::add_peer`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PeerId(pub usize);

/// Whether a peer is worth asking. Better ones sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Ready,
    /// It answers, but until then it is asked only if no other is ready.
    Avoided(Fault, Instant),
    /// It may yet answer.
    Silent,
    /// The last connection to it failed.
    Down,
}

/// Why a peer is avoided. Milder faults sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// It still serves, but is about to stop.
    Leaving,
    /// It refused, for a reason of its own, what another peer then served.
    Lacking,
    /// It could not serve a read: it has no majority, is overloaded or is stopping.
    Unable,
    /// It sent bytes that do not verify, or never answered a read.
    Broken,
}

pub struct Peer {
    device: DeviceId,
    /// When its last connection failed, unless one has worked since.
    pub failed_at: Option<Instant>,
    pub silent_since: Option<Instant>,
    /// When a connection that was silent last spoke again.
    pub woke_at: Option<Instant>,
    /// When bytes last came, on any connection.
    pub heard_at: Option<Instant>,
    /// Until then a silence may be only TCP backing off on a crowded path.
    pub excused_until: Option<Instant>,
    /// Paces dials after a failure.
    pub redial: Backoff,
    pub avoided: Option<Avoided>,
    avoid_for: Backoff,
    /// It has said that the grantors do not answer it, and has served nothing since.
    pub is_cut_off: bool,
    /// It has said that it is about to stop, and is still connected.
    pub is_leaving: bool,
    /// When it last served a read, or said that it reaches the grantors.
    pub able_at: Option<Instant>,
    /// When it last said that it was fetching for this reader.
    pub fetching_at: Option<Instant>,
    /// When it last served a read that it had to fetch for.
    pub fetched_at: Option<Instant>,
    /// When the latest message or handshake that it has answered was sent.
    pub answered_send: Option<Instant>,
    /// The round trip with empty queues, if it was ever connected.
    pub round_trip: Option<Duration>,
    pub is_relayed: bool,
    /// It has said that random loss holds its connections back.
    pub is_lossy: bool,
    pub site: Site,
    /// What pings take, and short reads that wait for no unit or fetch.
    pub delay: Wait,
    /// What the latest of those took beyond the round trip. After a stall that is little, unlike in a queue.
    pub lag: Duration,
    /// Its longest recent silence with many requests out, and when that ended. A queue brings answers steadily.
    stall: Option<(Duration, Instant)>,
    pub pace: Pace,
    pub served: u64,
    /// When it last served a read, or a slow reply of its grew.
    pub progress_at: Option<Instant>,
    /// When it last served a short read.
    pub short_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub struct Avoided {
    pub fault: Fault,
    pub since: Instant,
    until: Instant,
}

impl Peer {
    pub fn new(device: DeviceId) -> Self {
        Self {
            device,
            failed_at: None,
            silent_since: None,
            woke_at: None,
            heard_at: None,
            excused_until: None,
            redial: Backoff::new(PING_AFTER, MAX_STALL),
            avoided: None,
            avoid_for: Backoff::new(MIN_AVOID, MAX_AVOID),
            is_cut_off: false,
            is_leaving: false,
            able_at: None,
            fetching_at: None,
            fetched_at: None,
            answered_send: None,
            round_trip: None,
            is_relayed: false,
            is_lossy: false,
            site: Site::default(),
            delay: Wait::default(),
            lag: Duration::ZERO,
            stall: None,
            pace: Pace::default(),
            served: 0,
            progress_at: None,
            short_at: None,
        }
    }

    /// The path has shown a `round_trip` that may be a full queue's.
    pub fn excuse(&mut self, round_trip: Duration, now: Instant) {
        self.excused_until = self.excused_until.max(excuse_for(round_trip).map(|it| now + it));
    }

    /// Something was answered after `took`. A quick answer has met no full queue, so it ends an excuse.
    pub fn on_round_trip(&mut self, took: Duration) {
        self.excused_until.take_if(|_| took < CROWDED);
    }

    /// It has answered the ping or request that was sent at `sent_at`.
    pub fn on_answer(&mut self, sent_at: Instant, now: Instant) {
        self.answered_send = self.answered_send.max(Some(sent_at));
        self.redial.reset();
        self.on_round_trip(now - sent_at);
    }

    /// Something has come after a wait of `quiet`.
    pub fn on_heard(&mut self, quiet: Duration, now: Instant) {
        self.heard_at = Some(now);
        let quiet = quiet.saturating_sub(self.round_trip.unwrap_or_default());
        if quiet >= self.stall(now).max(PEER_QUEUE) {
            self.stall = Some((quiet.min(MAX_STALL / 2), now));
        }
    }

    pub fn stall(&self, now: Instant) -> Duration {
        self.stall.filter(|(_, at)| now < *at + MAX_STALL).unwrap_or((Duration::ZERO, now)).0
    }

    /// Whether it does not answer, and may well do so yet.
    pub fn is_excused(&self, now: Instant) -> bool {
        self.standing(now) >= Standing::Silent && Some(now) < self.excused_until
    }

    pub fn standing(&self, now: Instant) -> Standing {
        match self.avoided {
            _ if self.failed_at.is_some() => Standing::Down,
            _ if self.silent_since.is_some() => Standing::Silent,
            Some(Avoided { fault, until, .. }) if now < until => Standing::Avoided(fault, until),
            _ if self.is_leaving => Standing::Avoided(Fault::Leaving, now),
            _ => Standing::Ready,
        }
    }

    /// Whether it cannot be reached, or has lately sent bad bytes or left a read unanswered.
    pub fn is_out_of_order(&self, now: Instant) -> bool {
        matches!(self.standing(now), Standing::Down | Standing::Avoided(Fault::Broken, _))
    }

    /// Whether its trouble is so grave, or has lasted so long, that it stops being a depot.
    pub fn is_lost(&self, now: Instant) -> bool {
        match self.standing(now) {
            Standing::Ready => false,
            Standing::Down | Standing::Avoided(Fault::Broken | Fault::Leaving, _) => true,
            Standing::Silent => self.silent_since.is_some_and(|at| now >= at + MAX_STALL),
            Standing::Avoided(..) => self.avoided.is_some_and(|it| now >= it.since + OVERDUE),
        }
    }

    /// Rendezvous hashing: a folder prefers the depots with the highest. It leaves the reader out, so
    /// that jobs with a shot in common fetch it to the same mirrors.
    pub fn weight(&self, folder: u64) -> u64 {
        let device = self.device.0.first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
        let mix = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mix(mix(mix(device) ^ folder))
    }

    /// A relay counts as a second further, so that any direct copy spares it the bytes.
    pub fn distance(&self) -> Option<Duration> {
        Some(self.round_trip? + MAX_STALL * u32::from(self.is_relayed))
    }

    /// Puts the peer behind its mirrors, for a time that doubles while the fault recurs.
    pub fn avoid(&mut self, fault: Fault, now: Instant) {
        // A mirror whose other fetches succeed lacks only one file's sources.
        if fault == Fault::Lacking && self.fetched_at.is_some_and(|at| now < at + MAX_STALL) {
            return;
        }
        match &mut self.avoided {
            Some(known) if now < known.until && fault <= known.fault => {
                known.until = known.until.max(now + MAX_STALL);
                return;
            }
            Some(known) if now >= known.until + self.avoid_for.current() => self.avoid_for.reset(),
            _ => {}
        }
        let time = if fault == Fault::Broken { MAX_AVOID } else { self.avoid_for.next_delay() };
        self.avoided = Some(Avoided { fault, since: now, until: now + time });
    }

    /// Its answer to what was sent at `sent_at` shows that it can get units. Returns whether that is news.
    pub fn on_able(&mut self, sent_at: Instant, now: Instant) -> bool {
        (self.is_cut_off, self.able_at) = (false, Some(now));
        self.avoided.take_if(|it| it.fault == Fault::Unable && it.since <= sent_at).is_some()
    }

    pub fn on_fetched(&mut self, now: Instant) {
        self.fetched_at = Some(now);
        self.avoided.take_if(|it| it.fault == Fault::Lacking);
    }

    /// Whether it is fetching for this reader, and answers pings and hits with no delay.
    pub fn only_waits_for_fetches(&self, now: Instant) -> bool {
        self.fetching_at.max(self.fetched_at).is_some_and(|at| now < at + RETRY)
            && self.delay.at(now) < self.round_trip.unwrap_or_default() + MIN_GAIN
    }

    pub fn has_served_within(&self, time: Duration, now: Instant) -> bool {
        self.progress_at.is_some_and(|at| now < at + time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_keeps_failing_is_avoided_for_longer_until_it_has_had_a_good_spell() {
        let (mut peer, start) = (Peer::new(DeviceId::default()), Instant::now());
        let fail = |second| {
            let now = start + Duration::from_secs(second);
            peer.avoid(Fault::Unable, now);
            let Standing::Avoided(_, until) = peer.standing(now) else { panic!() };
            (until - now).as_secs()
        };
        assert_eq!([0, 1, 2, 6, 14, 30, 99].map(fail), [2, 1, 4, 8, 16, 30, 2]);
    }
}
