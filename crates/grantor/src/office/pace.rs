//! Spreads the entries that are in flight over the time of a commit. No clock of its own.
//!
//! Each entry costs packets and a sync, so only a few are in flight. With a limit alone, the first
//! arrivals would take every slot at once, and all that follow would wait for a whole commit.
//!
//! A slow disk is paced the other way. It writes one sync at a time, and peers report a commit's
//! units just after it. Had the next sync begun by then, each unit would cost two. So entries leave
//! together, a little after the last commit.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::RoundTrip;
use tokio::time::Instant;

const SLOTS: usize = 16;
/// The least that a commit is expected to take before one has been timed.
const GUESS: Duration = Duration::from_millis(1);
/// Entries that follow each other more closely than this save little and cost much, so only a
/// commit of less than four times as long has them.
const CLOSE: Duration = Duration::from_micros(500);
/// Entries are this far apart while the leader needs mergers, and so has no time to spare.
const CROWDED: Duration = Duration::from_millis(1);
/// An entry that nobody waits for follows the last one after this long. See `journal/hops-of-a-start.md`.
const UNHURRIED: Duration = Duration::from_millis(3);
/// Commands may use these further slots, and are not spaced.
const SPARE_SLOTS: usize = 2;
/// Beyond those they are spaced too. Else a flood of them would fill every slot just after a sync, and
/// the rest would wait for the next to end. A follower has room for 32 appends.
const MOST_SLOTS: usize = 30;
/// The disk rests for one part in this many of a sync, if a report can arrive in that time.
const REST: u32 = 8;
/// While lines wait for units to come back, it rests for up to one part in this many.
const REST_WHILE_LINES_WAIT: u32 = 4;
/// Even on one machine, a report takes this long to follow a commit.
const MIN_TURNAROUND: Duration = Duration::from_millis(2);

/// What a commit's time is made of.
#[derive(Clone, Copy, Default)]
pub struct Costs {
    /// At this replica's disk.
    pub sync: Duration,
    pub round_trip: Duration,
}

/// What the next entry holds.
#[derive(Clone, Copy)]
pub enum Waiting {
    /// Only advances and reports, whose senders have had their answers.
    Nobody,
    Refills,
    /// So many that one entry for each sync would not keep up.
    Backlog,
    Command,
}

pub struct EntryPacer {
    /// When each uncommitted entry was sent.
    in_flight: VecDeque<Instant>,
    last_sent: Option<Instant>,
    commit: RoundTrip,
    committed_at: Option<Instant>,
    pub costs: Costs,
    /// Some line waits for units to come back.
    pub lines_wait: bool,
}

impl EntryPacer {
    /// When the next entry may leave, unless that takes a commit.
    pub fn next_at(&self, now: Instant, waiting: Waiting, is_crowded: bool) -> Option<Instant> {
        let after_last = |spacing| self.last_sent.map_or(now, |last| last + spacing);
        let least = if is_crowded { CROWDED } else { Duration::ZERO };
        match (waiting, self.rested_at(), self.in_flight.len()) {
            (Waiting::Nobody, ..) => {
                let due = self.next_at(now, Waiting::Refills, is_crowded)?;
                Some(due.max(after_last(UNHURRIED)))
            }
            (Waiting::Command, _, count) if count < SLOTS + SPARE_SLOTS => Some(now),
            (Waiting::Command, _, count) => {
                (count < MOST_SLOTS).then(|| after_last(self.spacing()))
            }
            (Waiting::Refills, Some(rested), count) => (count == 0).then_some(rested),
            (.., 0) if !is_crowded => Some(now),
            (.., count) => (count < SLOTS).then(|| after_last(self.spacing().max(least))),
        }
    }

    /// They are also the first guess at a commit's time, since a new leader has a backlog to pace.
    pub fn set_costs(&mut self, costs: Costs) {
        self.costs = costs;
        if self.last_sent.is_none() {
            self.commit = RoundTrip::new(GUESS.max(costs.sync + costs.round_trip), GUESS);
        }
    }

    pub fn in_flight(&self) -> u64 {
        self.in_flight.len() as u64
    }

    pub fn on_send(&mut self, now: Instant) {
        self.in_flight.push_back(now);
        self.last_sent = Some(now);
    }

    pub fn on_commit(&mut self, now: Instant) {
        self.committed_at = Some(now);
        self.in_flight.pop_front().into_iter().for_each(|sent| self.commit.sample(now - sent));
    }

    /// What a sync costs a commit. If only this replica's disk is slow, commits are not.
    pub fn sync_time(&self) -> Duration {
        self.costs.sync.min(self.commit.smoothed())
    }

    /// When a slow disk has rested.
    fn rested_at(&self) -> Option<Instant> {
        let (sync, turnaround) = (self.sync_time(), self.costs.round_trip.max(MIN_TURNAROUND));
        let longest = sync / if self.lines_wait { REST_WHILE_LINES_WAIT } else { REST };
        (longest >= turnaround).then_some(self.committed_at? + turnaround.max(sync / REST))
    }

    fn spacing(&self) -> Duration {
        let commit = self.commit.smoothed();
        (commit / SLOTS as u32).max(CLOSE.min(commit / 4))
    }
}

impl Default for EntryPacer {
    fn default() -> Self {
        let (in_flight, last_sent, committed_at, costs, lines_wait) = Default::default();
        Self {
            in_flight,
            last_sent,
            commit: RoundTrip::new(GUESS, GUESS),
            committed_at,
            costs,
            lines_wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_pass_refills_that_wait_for_a_slot() {
        let (mut pace, now) = (EntryPacer::default(), Instant::now());
        assert_eq!(pace.next_at(now, Waiting::Refills, false), Some(now));
        pace.on_send(now);
        assert!(pace.next_at(now, Waiting::Refills, false) > Some(now));
        (1..SLOTS).for_each(|_| pace.on_send(now));
        assert_eq!(pace.next_at(now, Waiting::Refills, false), None);
        assert_eq!(pace.next_at(now, Waiting::Command, false), Some(now));
    }

    #[test]
    fn an_entry_that_nobody_waits_for_leaves_at_once_only_after_a_lull() {
        let (mut pace, now) = (EntryPacer::default(), Instant::now());
        pace.on_send(now);
        pace.on_commit(now);
        assert_eq!(pace.next_at(now, Waiting::Nobody, false), Some(now + UNHURRIED));
        assert_eq!(pace.next_at(now + UNHURRIED, Waiting::Nobody, false), Some(now + UNHURRIED));
    }

    #[test]
    fn a_crowded_leader_spaces_its_entries_however_soon_they_commit() {
        let (mut pace, now) = (EntryPacer::default(), Instant::now());
        pace.on_send(now);
        pace.on_commit(now);
        assert_eq!(pace.next_at(now, Waiting::Refills, false), Some(now));
        assert_eq!(pace.next_at(now, Waiting::Refills, true), Some(now + CROWDED));
        assert_eq!(pace.next_at(now, Waiting::Command, true), Some(now));
    }

    #[test]
    fn a_disk_of_10_ms_rests_only_while_lines_wait() {
        let ms = Duration::from_millis;
        let costs = Costs { sync: ms(10), round_trip: ms(1) };
        let (mut pace, mut now) = (EntryPacer { costs, ..EntryPacer::default() }, Instant::now());
        for _ in 0..50 {
            pace.on_send(now);
            now += ms(11);
            pace.on_commit(now);
        }
        assert_eq!(pace.next_at(now, Waiting::Refills, false), Some(now));
        pace.lines_wait = true;
        assert_eq!(pace.next_at(now, Waiting::Refills, false), Some(now + MIN_TURNAROUND));
    }

    #[test]
    fn a_disk_rests_only_if_it_takes_most_of_a_slow_commit() {
        let ms = Duration::from_millis;
        let rests = |sync, round_trip, commit, waiting| {
            let costs = Costs { sync: ms(sync), round_trip: ms(round_trip) };
            let (mut pace, mut now) =
                (EntryPacer { costs, ..EntryPacer::default() }, Instant::now());
            for _ in 0..50 {
                pace.on_send(now);
                now += ms(commit);
                pace.on_commit(now);
            }
            pace.next_at(now, waiting, false) > Some(now)
        };
        assert!(rests(50, 2, 52, Waiting::Refills));
        for (sync, round_trip, commit) in [(5, 0, 5), (1, 50, 51), (50, 40, 90), (900, 0, 1)] {
            assert!(!rests(sync, round_trip, commit, Waiting::Refills), "{sync} {round_trip}");
        }
        assert!(!rests(50, 2, 52, Waiting::Backlog) && !rests(50, 2, 52, Waiting::Command));
    }
}
