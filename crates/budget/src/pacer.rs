//! Numbers a run's batches and spaces them, so that load makes them larger rather than more.
//!
//! Near the grantors a batch leaves when the last one is answered. So busy grantors slow their peers
//! with no queue standing, and each packet carries the acknowledgment of the one before.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::LineId;

use crate::Time;

pub const BATCHES_IN_FLIGHT: usize = 16;
/// A long path has a batch in flight for each this much of its round trip, up to the limit.
const STRIDE: Duration = Duration::from_millis(5);
const MOST_STREAMS: u32 = 8;
/// A batch waits no longer than this for a late answer, in case the path has become long.
const LONGEST_HOLD: Duration = Duration::from_millis(16);
/// The link sees a batch through, so repeating one is only a last resort.
const LEAST_RETRY: Duration = Duration::from_secs(1);
const LEAST_SILENCE: Duration = Duration::from_millis(75);
/// A longer wait is an outage, and says nothing about the next round trip.
const LONGEST_SAMPLE: Duration = Duration::from_millis(400);
const DISTANT: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub struct Pacer {
    sequence: u64,
    in_flight: VecDeque<Sent>,
    /// Smoothed.
    round_trip: Option<Duration>,
    /// The quickest commit. It never rises, or a queue that lasts would pass for a long path, and
    /// earn more batches.
    path: Option<Duration>,
    last_sent: Time,
    unheard_since: Option<Time>,
}

#[derive(Clone, Debug)]
struct Sent {
    sequence: u64,
    at: Time,
    lines: Vec<LineId>,
}

impl Pacer {
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// The grantors have committed something in this time.
    pub fn on_commit(&mut self, took: Duration) {
        self.path = Some(self.path.map_or(took, |path| path.min(took)));
    }

    /// Whether even its quickest commit was slow.
    pub fn is_distant(&self) -> bool {
        self.path > Some(DISTANT)
    }

    /// Since when an answer has been owed and none has come.
    pub fn unheard_since(&self) -> Option<Time> {
        self.unheard_since
    }

    /// Whether an answer has been owed for much longer than usual.
    pub fn is_cut_off(&self, now: Time) -> bool {
        let limit = LEAST_SILENCE.max(3 * self.round_trip());
        self.unheard_since.is_some_and(|since| now.saturating_sub(since) >= limit)
    }

    /// The earliest time for another batch, unless an answer has to come first.
    pub fn ready_at(&self) -> Option<Time> {
        let path = self.path.unwrap_or_default();
        let streams = (path.div_duration_f32(STRIDE) as u32).clamp(1, MOST_STREAMS);
        let gap = match self.in_flight.len() as u32 {
            0 => Duration::ZERO,
            count if count < streams => path / streams,
            _ => LONGEST_HOLD.max(path / streams),
        };
        (self.in_flight.len() < BATCHES_IN_FLIGHT).then_some(self.last_sent + gap)
    }

    /// When to stop waiting for the oldest batch.
    pub fn retry_at(&self) -> Option<Time> {
        Some(self.in_flight.front()?.at + LEAST_RETRY.max(8 * self.round_trip()))
    }

    pub fn next_sequence(&self) -> u64 {
        self.sequence + 1
    }

    pub fn on_send(&mut self, now: Time, lines: Vec<LineId>) {
        self.sequence += 1;
        self.last_sent = now;
        self.unheard_since.get_or_insert(now);
        self.in_flight.push_back(Sent { sequence: self.sequence, at: now, lines });
    }

    /// Returns the lines of earlier batches, which the ledger will now ignore if they ever arrive.
    pub fn on_answer(&mut self, now: Time, sequence: u64) -> Vec<LineId> {
        let mut overtaken = Vec::new();
        while let Some(sent) = self.in_flight.pop_front_if(|sent| sent.sequence <= sequence) {
            if sent.sequence < sequence {
                overtaken.extend(sent.lines);
                continue;
            }
            let sample = now.saturating_sub(sent.at).min(LONGEST_SAMPLE);
            self.on_commit(sample);
            self.round_trip = Some((7 * self.round_trip.unwrap_or(sample) + sample) / 8);
        }
        self.unheard_since = self.in_flight.front().map(|_| now);
        overtaken
    }

    /// No answer is expected any more.
    pub fn forget_in_flight(&mut self) {
        self.in_flight.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A pacer whose batches took these round trips, one after another.
    fn after(round_trips_ms: impl IntoIterator<Item = u32>) -> (Pacer, Time) {
        let (mut pacer, mut now) = (Pacer::default(), Time::ZERO);
        for round_trip in round_trips_ms {
            pacer.on_send(now, Vec::new());
            now += round_trip * MS;
            pacer.on_answer(now, pacer.sequence);
        }
        (pacer, now)
    }

    /// When the next batches leave if none is answered, in ms from now.
    fn departures((mut pacer, now): (Pacer, Time)) -> Vec<u128> {
        let leave = || {
            let at = pacer.ready_at()?.max(now);
            pacer.on_send(at, Vec::new());
            Some((at - now).as_millis())
        };
        std::iter::from_fn(leave).collect()
    }

    #[test]
    fn near_the_grantors_a_batch_waits_for_the_last_answer_but_not_for_long() {
        let times = departures(after([1, 3, 4]));
        assert_eq!((&times[..3], times.len()), (&[0, 16, 32][..], BATCHES_IN_FLIGHT));
    }

    #[test]
    fn a_long_path_gets_a_stream() {
        assert_eq!(departures(after([41, 40]))[..10], [0, 5, 10, 15, 20, 25, 30, 35, 51, 67]);
    }

    #[test]
    fn a_queue_earns_no_more_batches_however_long_it_lasts() {
        let queued = [2].into_iter().chain([90; 100_000]);
        assert_eq!(departures(after(queued)), departures(after([2])));
    }

    #[test]
    fn a_run_is_distant_only_if_it_never_was_near() {
        assert!(after([200, 150]).0.is_distant());
        assert!(!after([200, 2]).0.is_distant());
        assert!(!after([2].into_iter().chain([200; 10_000])).0.is_distant());
    }
}
