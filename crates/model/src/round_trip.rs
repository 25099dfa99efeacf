//! The round-trip estimator that every connection uses to tell a silent remote from a slow one.

use std::time::Duration;

/// A healthy machine can be this late, so a device gives every remote this long to answer a ping.
/// Twice as long is about an election, so a peer whose leader is paused usually moves only once.
pub const MIN_SILENCE: Duration = Duration::from_millis(50);
/// A longer round trip is seldom distance, but a full queue.
pub const CROWDED: Duration = Duration::from_millis(250);
/// The longest silence that a crowded path is excused.
const MAX_EXCUSE: Duration = Duration::from_secs(30);

/// How long a path may be silent once it has answered after `round_trip`. A crowded path loses packets,
/// and TCP doubles its wait at each loss in a row. Five take 30 s at a round trip of half a second.
pub fn excuse_for(round_trip: Duration) -> Option<Duration> {
    let excess = round_trip.checked_sub(CROWDED)?;
    Some(MAX_EXCUSE.mul_f64(excess.div_duration_f64(CROWDED).min(1.0)))
}
/// No remote is waited for longer than this, however slow it has been.
const MAX_SILENCE: Duration = Duration::from_secs(3);

/// A smoothed round trip and its variation, with TCP's weights. The caller measures the samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundTrip {
    smoothed: Duration,
    variation: Duration,
    min: Duration,
    min_silence: Duration,
    /// No sample has been taken yet.
    is_guess: bool,
}

impl RoundTrip {
    /// A process that wakes this late was not running. That time is no evidence against any remote.
    pub const PAUSED_AFTER: Duration = Duration::from_secs(1);

    /// Starts from a `guess`, such as half of a handshake. [`Self::silent_after`] is never less
    /// than `min_silence`, which should cover the scheduling delays of a healthy machine.
    pub const fn new(guess: Duration, min_silence: Duration) -> Self {
        let variation = Duration::from_nanos(guess.as_nanos() as u64 / 2);
        Self { smoothed: guess, variation, min: guess, min_silence, is_guess: true }
    }

    /// Records the time from a message to an answer that the remote gives at once.
    ///
    /// A sample counts as twice [`Self::silent_after`] at most, so that one which sat out a pause
    /// or a cut does not hide the next failure. A first sample below the guess replaces it.
    pub fn sample(&mut self, took: Duration) {
        let took = took.min(2 * self.silent_after());
        if std::mem::take(&mut self.is_guess) && took < self.smoothed {
            (self.smoothed, self.variation) = (took, took / 2);
        }
        self.variation = (3 * self.variation + self.smoothed.abs_diff(took)) / 4;
        self.smoothed = (7 * self.smoothed + took) / 8;
        self.min = self.min.min(took);
    }

    /// Records an answer that may have waited for something else, so it can only lower the estimate.
    pub fn sample_at_most(&mut self, took: Duration) {
        if took < self.smoothed {
            self.sample(took);
        }
    }

    /// The usual round trip.
    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    /// The mean distance of a sample from [`Self::smoothed`].
    pub fn variation(&self) -> Duration {
        self.variation
    }

    /// The shortest round trip so far, which is the path with empty queues.
    pub fn min(&self) -> Duration {
        self.min
    }

    /// How long a remote that owes an answer may send nothing before it counts as silent.
    pub fn silent_after(&self) -> Duration {
        (2 * self.smoothed + 4 * self.variation).min(MAX_SILENCE).max(self.min_silence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn settled(at: Duration) -> RoundTrip {
        let mut round_trip = RoundTrip::new(MS, 25 * MS);
        (0..100).for_each(|_| round_trip.sample(at));
        round_trip
    }

    #[test]
    fn silence_follows_the_distance_between_a_floor_and_a_ceiling() {
        assert_eq!(settled(MS).silent_after(), 25 * MS);
        assert!((199 * MS..201 * MS).contains(&settled(100 * MS).silent_after()));
        assert_eq!(settled(Duration::MAX).silent_after(), MAX_SILENCE);
    }

    #[test]
    fn an_uneven_path_gets_more_time_than_an_even_one() {
        let mut uneven = settled(100 * MS);
        (0..100).for_each(|step| uneven.sample(50 * MS + 100 * MS * (step % 2)));
        assert!(uneven.silent_after() > 400 * MS);
    }

    #[test]
    fn a_sample_that_sat_out_a_cut_does_not_hide_the_next_failure() {
        let mut round_trip = settled(MS);
        round_trip.sample(60_000 * MS);
        assert!((50 * MS..75 * MS).contains(&round_trip.silent_after()));
        (0..10).for_each(|_| round_trip.sample_at_most(MS));
        assert_eq!(round_trip.silent_after(), 25 * MS);
    }

    #[test]
    fn one_quick_sample_corrects_a_slow_guess() {
        let mut round_trip = RoundTrip::new(300 * MS, 25 * MS);
        round_trip.sample(MS);
        assert_eq!((round_trip.smoothed(), round_trip.min()), (MS, MS));
    }

    #[test]
    fn an_answer_that_waited_does_not_raise_the_estimate() {
        let mut round_trip = settled(MS);
        round_trip.sample_at_most(900 * MS);
        assert_eq!(round_trip, settled(MS));
    }
}
