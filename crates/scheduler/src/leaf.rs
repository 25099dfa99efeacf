//! One leaf's reads: its lane at each peer, and when a peer is released.

use std::collections::BTreeSet;
use std::time::Instant;

use countdown_model::Refusal;

use crate::admission::{Gate, Growth, Pacer};
use crate::peer::PeerId;
use crate::read::{ReadId, Wanted, is_passing};
use crate::speed::Wait;
use crate::timing::{MAX_QUEUED, MAX_STALL, RETRY};

/// A leaf is busy, and worth several depots, once it makes this many reads in a second.
const BUSY_READS: u32 = 24;
/// A leaf that comes back to a peer within this many reads is using several peers at once. That peer
/// is then kept for twice as many, or each read would wait for a refill.
const INTERLEAVED_READS: u64 = 4;
/// After this many hits in a row, misses are too rare to decide where a leaf reads.
const WARM_HITS: u64 = 64;

#[derive(Default)]
pub struct Leaf {
    pub lanes: Vec<Lane>,
    /// Those that have not ended.
    pub reads: usize,
    /// Units that may be spent on repeating requests that trickle.
    pub spare_units: u64,
    /// What its reads take when they wait for a unit, and for a fetch. A move risks both.
    pub refill: Wait,
    pub miss: Wait,
    /// A bit for each of its latest replies: whether that waited for a unit.
    pub waited_for_units: u128,
    /// The reads that were served since the last that waited for a fetch.
    pub hits_in_a_row: u64,
    pub growth: Growth,
    /// One of its latest reads, which shows where it would go if a peer left.
    pub usual: Option<Wanted>,
    /// Its reads that no peer can be asked for.
    pub stranded: BTreeSet<ReadId>,
    /// Its reads in the second that began then, and whether the one before was busy.
    recent: Option<(Instant, u32, bool)>,
    /// How many requests it has sent to its depots, and aside from them.
    sent: [u64; 2],
}

/// One leaf's reads at one peer.
#[derive(Default)]
pub struct Lane {
    pub peer: PeerId,
    /// For short reads, and for long ones.
    pub gates: [Gate; 2],
    pub pacer: Pacer,
    /// When the peer was last told that its replies are late.
    pub told_late_at: Option<Instant>,
    pub backlog_bytes: u64,
    /// What the peer's last reply said that the leaf has left there.
    pub units: usize,
    /// The number of depots that the peer has been told.
    pub told_depots: u8,
    /// Why the peer cannot serve the leaf just now, and when it said so.
    pub refusal: Option<(Instant, Refusal)>,
    /// When the peer last said that some file has no source, and when it was last asked for such a file.
    pub unsourced: Option<(Instant, Instant)>,
    pub sent_at: Option<Instant>,
    /// When one of its requests was last served, or came nearer to that.
    pub progress_at: Option<Instant>,
    /// The peer has had a request, and no release since.
    pub is_visited: bool,
    /// The peer has sent the leaf away, and has not prepared for it since.
    pub was_left: bool,
    /// When the peer was asked to prepare, until it answers.
    pub preparing_since: Option<Instant>,
    /// The number of its last request, and of the last for which it is kept. As in [`Leaf::sent`].
    uses: [Option<(u64, u64)>; 2],
}

impl Leaf {
    pub fn lane(&self, peer: PeerId) -> Option<&Lane> {
        self.lanes.iter().find(|it| it.peer == peer)
    }

    pub fn lane_mut(&mut self, peer: PeerId) -> &mut Lane {
        match self.lanes.iter().position(|it| it.peer == peer) {
            Some(at) => &mut self.lanes[at],
            None => self.lanes.push_mut(Lane { peer, told_depots: 1, ..Lane::default() }),
        }
    }

    pub fn count_read(&mut self, now: Instant) {
        let (began, reads, was_busy) = self.recent.get_or_insert((now, 0, false));
        if now >= *began + MAX_STALL {
            *was_busy = *reads >= BUSY_READS && now < *began + 2 * MAX_STALL;
            (*began, *reads) = (now, 0);
        }
        *reads += 1;
        self.reads += 1;
    }

    /// Forgets what is of no more use. Returns whether anything is left.
    pub fn tidy(&mut self, now: Instant) -> bool {
        let is_recent = |it: &Lane| it.sent_at.is_some_and(|at| now < at + MAX_QUEUED);
        let is_at_depot = self.lanes.iter().any(|it| it.is_visited);
        let may_move_in = |it: &Lane| is_at_depot && (it.was_left || it.preparing_since.is_some());
        self.lanes.retain(|it| it.is_visited || it.reads() > 0 || is_recent(it) || may_move_in(it));
        if self.lanes.iter().all(|it| it.waiting() == 0) {
            self.growth.on_cleared();
        }
        !self.lanes.is_empty() || self.reads > 0 || self.spare_units > 0
    }

    /// Whether every peer at which it has reads has last said that the window is on other peers.
    /// Just after one has said so, a peer that has yet to serve or refuse it counts as agreeing.
    pub fn is_window_held(&self, now: Instant) -> bool {
        let said_at = |it: &Lane| match it.refusal {
            Some((at, Refusal::WindowHeld(_))) => Some(at),
            _ => None,
        };
        let was_just_said = self.lanes.iter().filter_map(said_at).any(|at| now < at + MAX_STALL);
        let is_quiet = |it: &Lane| it.refusal.is_none() && it.progress_at.is_none();
        let mut used = self.lanes.iter().filter(|it| it.reads() > 0).peekable();
        used.peek().is_some()
            && used.all(|it| said_at(it).is_some() || was_just_said && is_quiet(it))
    }

    pub fn is_warm(&self) -> bool {
        self.hits_in_a_row >= WARM_HITS
    }

    pub fn is_busy(&self) -> bool {
        self.recent.is_some_and(|(_, reads, was_busy)| was_busy || reads >= BUSY_READS)
    }

    /// Records a request to `peer`, and gives the peers that the leaf has thereby left. A request
    /// that goes aside from the `depots` leaves only the last peer that was used so.
    pub fn visit(&mut self, peer: PeerId, depots: &[PeerId]) -> Vec<PeerId> {
        let kind = usize::from(!depots.contains(&peer));
        self.sent[kind] += 1;
        self.lane_mut(peer).is_visited = true;
        let (number, mut left) = (self.sent[kind], Vec::new());
        for lane in &mut self.lanes {
            if lane.peer == peer || (kind == 0 && depots.contains(&lane.peer)) {
                let (last, kept) = lane.uses[kind].unwrap_or((number, number));
                let is_interleaved = (2..=INTERLEAVED_READS).contains(&(number - last));
                let more = if is_interleaved { 2 * INTERLEAVED_READS } else { 0 };
                lane.uses[1] = None;
                lane.uses[kind] = Some((number, kept.max(number + more)));
            }
            let keeps = |kind: usize| lane.uses[kind].is_some_and(|it| self.sent[kind] <= it.1);
            if lane.is_visited && !keeps(0) && !keeps(1) && lane.waiting() == 0 {
                lane.release();
                left.push(lane.peer);
            }
        }
        left
    }
}

impl Lane {
    pub fn queued(&self) -> impl Iterator<Item = &BTreeSet<ReadId>> {
        self.gates.iter().flat_map(|it| [&it.prompt, &it.patient])
    }

    pub fn waiting(&self) -> usize {
        self.gates.iter().map(Gate::waiting).sum()
    }

    /// Those that are open, and those that wait.
    pub fn reads(&self) -> usize {
        self.gates.iter().map(|it| it.open + it.waiting()).sum()
    }

    pub fn open_bytes(&self) -> u64 {
        self.gates.iter().map(|it| it.open_bytes).sum()
    }

    /// A peer that is unable to serve the leaf gets one request now and then, however many reads wait.
    pub fn is_due(&self, now: Instant) -> bool {
        let unable = self.refusal.as_ref().filter(|(_, refusal)| is_passing(refusal));
        unable.is_none_or(|(at, _)| now >= self.sent_at.unwrap_or(*at).max(*at) + RETRY)
    }

    /// The same for the reads whose files have no source. They must not hold up the leaf's other files.
    pub fn takes_unsourced(&self, now: Instant) -> bool {
        self.unsourced.is_none_or(|(said_at, asked_at)| now >= said_at.max(asked_at) + RETRY)
    }

    pub fn release(&mut self) {
        (self.is_visited, self.units, self.told_depots) = (false, 0, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::TICK;

    #[test]
    fn a_peer_that_has_not_answered_yet_does_not_outweigh_word_of_a_held_window() {
        let (said, mut leaf) = (Instant::now(), Leaf::default());
        leaf.lane_mut(PeerId(0)).refusal = Some((said, Refusal::WindowHeld(Vec::new())));
        leaf.lane_mut(PeerId(1)).gates[0].open = 1;
        assert!(leaf.is_window_held(said + TICK));
        assert!(!leaf.is_window_held(said + MAX_STALL), "that word is old");

        leaf.lane_mut(PeerId(1)).progress_at = Some(said - 3 * MAX_STALL);
        assert!(!leaf.is_window_held(said + TICK), "the window may be at this peer's slow disk");
    }
}
