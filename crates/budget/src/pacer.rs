//! Numbers a run's batches and spaces them, so that load makes them larger rather than more.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::LineId;

use crate::Time;

pub const BATCHES_IN_FLIGHT: usize = 16;
/// This many may be in flight with no gap between them, if the gap is too short for a timer.
const UNSPACED: usize = 2;
const TIMER_STEP: Duration = Duration::from_millis(1);
/// A queue stands if this many round trips in a row were all slow. One stall is not a queue.
const RECENT: usize = 4;
/// Delay above the least round trip that is no sign of a queue: healthy commits vary this much.
const JITTER: Duration = Duration::from_millis(3);
/// The most that a queue at the grantors spaces batches.
const WIDEST_GAP: Duration = Duration::from_millis(16);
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
    /// Smoothed, and the least seen on this connection.
    round_trip: Option<(Duration, Duration)>,
    recent: [Duration; RECENT],
    /// The least on any connection.
    quickest: Option<Duration>,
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
        self.round_trip.map_or(Duration::ZERO, |(smoothed, _)| smoothed)
    }

    /// The grantors have committed something in this time.
    pub fn on_commit(&mut self, took: Duration) {
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
    }

    /// Whether even its quickest commit was slow.
    pub fn is_distant(&self) -> bool {
        self.quickest > Some(DISTANT)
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
    pub fn ready_at(&self, urgent: bool) -> Option<Time> {
        if crate::knob(3) > 0 {
            let (smoothed, least) = self.round_trip.unwrap_or_default();
            let path = least.min(smoothed);
            let streams = (path.as_micros() / 5000).clamp(1, 8) as usize;
            let standing = self.recent.into_iter().min().unwrap_or_default().saturating_sub(least + Duration::from_micros(crate::knob(5)));
            let relief = if crate::knob(4) > 0 { (crate::knob(4) as u32 * standing).min(WIDEST_GAP) } else { Duration::ZERO };
            let extra = urgent && match crate::knob(3) { 1 => false, 2 => true, _ => standing.is_zero() };
            let gap = match self.in_flight.len() { 0 => Duration::ZERO, _ if extra => TIMER_STEP.min(path / 2), _ => path / streams as u32 };
            return (self.in_flight.len() < streams + usize::from(extra)).then_some(self.last_sent + gap.max(relief));
        }
        let (smoothed, least) = self.round_trip.unwrap_or_default();
        // A long, empty path gets a stream of batches.
        let stream = Some(smoothed / 8).filter(|gap| match self.in_flight.len() {
            0 => false,
            count => count >= UNSPACED || *gap >= TIMER_STEP,
        });
        // Waiting here merges batches, which waiting in the grantors' queue does not.
        let standing = self.recent.into_iter().min().unwrap_or_default();
        let relief = (2 * standing.saturating_sub(least + JITTER)).min(WIDEST_GAP);
        let gap = relief.max(stream.unwrap_or_default());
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
            let (smoothed, least) = self.round_trip.unwrap_or((sample, sample));
            // It rises slowly, or a queue that lasts would pass for distance.
            let least = sample.min(least + least / 8_192);
            self.on_commit(sample);
            self.recent.rotate_left(1);
            self.recent[RECENT - 1] = sample;
            self.round_trip = Some(((7 * smoothed + sample) / 8, least));
        }
        self.unheard_since = self.in_flight.front().map(|_| now);
        overtaken
    }

    /// What follows may take another path.
    pub fn forget_in_flight(&mut self) {
        self.in_flight.clear();
        self.recent = Default::default();
        self.round_trip = self.round_trip.map(|(smoothed, _)| (smoothed, LONGEST_SAMPLE));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gap after batches that took these round trips, one after another.
    fn gap_after(round_trips_ms: &[u64]) -> Duration {
        let (mut pacer, mut now) = (Pacer::default(), Time::ZERO);
        for round_trip in round_trips_ms {
            pacer.on_send(now, Vec::new());
            now += Duration::from_millis(*round_trip);
            pacer.on_answer(now, pacer.sequence);
        }
        pacer.ready_at(false).unwrap() - pacer.last_sent
    }

    #[test]
    fn neither_jitter_nor_distance_nor_one_stall_holds_a_batch_back() {
        for round_trips in [[1, 3, 4, 3, 4], [40, 41, 42, 41, 40], [1, 1, 1, 1, 300]] {
            assert_eq!(gap_after(&round_trips), Duration::ZERO);
        }
    }

    #[test]
    fn a_standing_queue_spaces_batches_until_it_is_gone() {
        assert_eq!(gap_after(&[1, 9, 9, 9, 9]).as_millis(), 9);
        assert_eq!(gap_after(&[1, 90, 90, 90, 90]), WIDEST_GAP);
        assert_eq!(gap_after(&[1, 90, 90, 90, 90, 1]), Duration::ZERO);
    }
}
