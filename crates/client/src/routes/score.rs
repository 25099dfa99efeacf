//! The one score by which a reader ranks its peers, and when it moves. Pure: figures and dice go in.
//!
//! A score is a cost, on a scale where 1 stands for e times the load, or about 30 ms more wait. A reader
//! keeps to one peer, its *home*, which therefore has its units and its bytes. It leaves by chance,
//! with odds that grow with what it would gain, so that a busy peer's readers do not all go at once.

use std::time::Duration;

use countdown_model::Backoff;
use tokio::time::Instant;

use crate::peers::Figures;
use crate::timing::{MAX_AVOID, MAX_STALL};

/// Waits in a queue and for a MiB count by their ratio, once this much is added to each. So where all
/// peers are slow, their differences move nobody.
const USUAL_WAIT: Duration = Duration::from_millis(30);
const WAIT_WEIGHT: f64 = 1.5;
/// What each step down in rank adds, such as from a mirror to the publisher: 130 ms in a queue.
const RANK_STEP: f64 = 2.5;
/// Loads below this, in KiB a second, are all alike.
const IDLE_LOAD: f64 = 4_096.0;
/// Figures count for less by a factor of e after this long.
const FADING: Duration = Duration::from_secs(10);
/// The same for the speed of a path, which changes less.
const PATH_FADING: Duration = Duration::from_secs(60);
/// The width of a reader's own leaning. Of two peers, one with twice the load gets one reader in 17.
const LEANING: f64 = 0.25;
/// A reader stays for any gain below the first, and leaves at once for one above the second. Twice
/// the load moves one reader in 40 at each review. A move is dear: the new home must fetch the job's files.
const GAINS: [f64; 2] = [0.5, 1.7];

/// What a reader knows of one peer.
#[derive(Clone, Copy)]
pub struct Known {
    /// Peers of a lower rank come first, unless they have a long queue.
    pub rank: u8,
    /// From [`leaning`].
    pub leaning: f64,
    pub figures: Option<Figures>,
    /// The time that a MiB takes from it, and when that was last seen.
    pub per_mib: Option<(Duration, Instant)>,
}

/// Where a reader stays. `P` names a peer.
pub struct Home<P> {
    /// The home, and the peer that stands in while that fails. The reader goes back as soon as it
    /// can, as the home still has its bytes.
    pub peers: [Option<P>; 2],
    /// No move is made by choice before this. A queue on the reader's own link follows it everywhere.
    stays_until: Option<Instant>,
    stay: Backoff,
}

/// Turns 64 random bits into a reader's leaning toward a peer. If each reader takes the peer whose
/// cost less that leaning is lowest, the readers divide smoothly by cost.
pub fn leaning(bits: u64) -> f64 {
    let uniform = ((bits >> 11) as f64 + 0.5) / (1u64 << 53) as f64;
    -LEANING * (-uniform.ln()).ln()
}

/// The cost of each peer, for a reader that brings `own` load to whichever it takes.
pub fn costs(peers: &[Known], own: u32, now: Instant) -> Vec<f64> {
    let fading = |at: Instant, time| (-(now - at).div_duration_f64(time)).exp();
    let weight = |it: &Figures| fading(it.at, FADING);
    let load = |it: &Figures| (f64::from(it.others) + f64::from(own) + IDLE_LOAD).ln();
    let mut totals = [(0.0, f64::MIN_POSITIVE); 3];
    for (rank, figures) in peers.iter().filter_map(|it| Some((it.rank, it.figures?))) {
        let (sum, weights) = &mut totals[usize::from(rank)];
        (*sum, *weights) = (*sum + weight(&figures) * load(&figures), *weights + weight(&figures));
    }
    // A peer that has not been heard counts as the mean of its rank, with no queue.
    // No path counts as better than the best just now, as the reader's own link may be the limit.
    let recent = peers.iter().filter_map(|it| it.per_mib).filter(|(_, at)| now < *at + MAX_STALL);
    let best_path = recent.map(|(per_mib, _)| per_mib).min().unwrap_or_default();
    let cost = |peer: &Known| {
        let (sum, weights) = totals[usize::from(peer.rank)];
        let excess = peer.figures.map_or(0.0, |it| weight(&it) * (load(&it) - sum / weights));
        let queue = peer.figures.map_or(Duration::ZERO, |it| it.queue.mul_f64(weight(&it)));
        let path = peer.per_mib.map(|(seen, at)| seen.mul_f64(fading(at, PATH_FADING)));
        let wait = (queue + path.unwrap_or_default().max(best_path)).div_duration_f64(USUAL_WAIT);
        RANK_STEP * f64::from(peer.rank) + excess + WAIT_WEIGHT * wait.ln_1p()
    };
    peers.iter().map(cost).collect()
}

/// Whether a peer that costs `other` is worth keeping ready beside one that costs `home`.
pub fn is_worth_asking(home: f64, other: f64) -> bool {
    other < home + RANK_STEP / 2.0
}

impl<P> Default for Home<P> {
    fn default() -> Self {
        let stay = Backoff::new(MAX_STALL / 2, MAX_AVOID);
        Self { peers: [None, None], stays_until: None, stay }
    }
}

impl<P> Home<P> {
    /// Whether to move from a home that costs `home_cost` to `other`.
    pub fn moves(
        &mut self,
        home_cost: f64,
        (other, other_cost): (&Known, f64),
        now: Instant,
        dice: impl FnOnce() -> u64,
    ) -> bool {
        let is_heard = other.figures.is_some_and(|it| now < it.at + MAX_STALL);
        if !is_heard || self.stays_until.is_some_and(|until| now < until) {
            return false;
        }
        let gain = ((home_cost - other_cost - GAINS[0]) / (GAINS[1] - GAINS[0])).max(0.0);
        if gain == 0.0 || dice() as f64 / u64::MAX as f64 >= gain * gain {
            return false;
        }
        if self.stays_until.is_some_and(|until| now >= until + self.stay.current()) {
            self.stay.reset();
        }
        self.stays_until = Some(now + self.stay.next_delay());
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn peer(rank: u8, others: u32, queue: Duration, at: Instant) -> Known {
        let figures = Some(Figures { at, others, own: 0, queue });
        Known { rank, leaning: 0.0, figures, per_mib: None }
    }

    /// How many of 1,000 readers, each with a load of 10,000, leave the first peer for the second.
    fn leavers(peers: [Known; 2], now: Instant) -> usize {
        let costs = costs(&peers, 10_000, now);
        let (home, other) = (costs[0], (&peers[1], costs[1]));
        let leaves =
            |it: &u64| Home::<()>::default().moves(home, other, now, || u64::MAX / 1_000 * it);
        (0..1_000).filter(leaves).count()
    }

    #[test]
    fn few_leave_a_busier_peer_at_a_time_and_all_leave_one_with_a_long_queue() {
        let now = Instant::now();
        let from =
            |others, queue| leavers([peer(0, others, queue, now), peer(0, 36_000, MS, now)], now);
        assert_eq!(from(50_000, MS), 0);
        assert!((20..32).contains(&from(86_000, MS)));
        assert_eq!(from(36_000, 70 * MS), 1_000);
    }

    #[test]
    fn nobody_leaves_for_a_queue_that_both_peers_show_or_for_a_peer_that_was_not_heard() {
        let now = Instant::now();
        assert_eq!(leavers([peer(0, 0, 300 * MS, now), peer(0, 0, 300 * MS, now)], now), 0);
        let unheard = Known { figures: None, ..peer(0, 0, MS, now) };
        assert_eq!(leavers([peer(0, 0, 300 * MS, now), unheard], now), 0);
    }

    #[test]
    fn a_reader_leaves_an_idle_peer_at_the_end_of_a_slower_path_than_it_has_seen() {
        let now = Instant::now();
        let later = now + 2 * MAX_STALL;
        let path = |ms: u32, at| Known { per_mib: Some((ms * MS, at)), ..peer(0, 0, MS, later) };
        assert_eq!(leavers([path(90, later), path(5, later)], later), 1_000);
        // Its own link may have slowed since.
        assert_eq!(leavers([path(90, later), path(5, now)], later), 0);
        assert_eq!(leavers([path(90, later), peer(0, 0, MS, later)], later), 0);
    }

    #[test]
    fn only_a_long_queue_sends_a_mirrors_readers_to_the_publisher() {
        let now = Instant::now();
        let from = |queue| leavers([peer(1, 900_000, queue, now), peer(2, 0, MS, now)], now);
        assert_eq!([from(60 * MS), from(500 * MS)], [0, 1_000]);
    }

    #[test]
    fn a_reader_whose_queue_follows_it_moves_ever_less() {
        let (start, mut home) = (Instant::now(), Home::<()>::default());
        let moves = |now: &Instant| home.moves(5.0, (&peer(0, 0, MS, *now), 0.0), *now, || 0);
        assert_eq!((0..300).map(|step| start + 200 * MS * step).filter(moves).count(), 7);
    }
}
