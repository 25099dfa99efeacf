//! How fast a peer's bytes reach this client. An idle peer can still be at the end of a slow path.
//! Pure: the times of long frames go in.

use std::time::Duration;

use tokio::time::Instant;

const MIB: f64 = (1 << 20) as f64;
/// Older bytes count for less by a factor of e after this many more.
const MEMORY_BYTES: f64 = 4.0 * MIB;
/// Fewer bytes than this say little.
const MIN_BYTES: f64 = MIB / 2.0;

#[derive(Clone, Copy, Default)]
pub struct Pace {
    bytes: f64,
    seconds: f64,
    at: Option<Instant>,
}

impl Pace {
    /// The rest of a frame took this long after its first bytes had come.
    pub fn sample(&mut self, bytes: u64, took: Duration, now: Instant) {
        self.at = Some(now);
        let kept = (-(bytes as f64) / MEMORY_BYTES).exp();
        self.bytes = kept * self.bytes + bytes as f64;
        self.seconds = kept * self.seconds + took.as_secs_f64();
    }

    /// The time that a MiB takes, and when that was last seen.
    pub fn per_mib(&self) -> Option<(Duration, Instant)> {
        let at = self.at.filter(|_| self.bytes >= MIN_BYTES)?;
        Some((Duration::from_secs_f64(self.seconds * MIB / self.bytes), at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_says_nothing_at_first_and_then_follows_the_latest_few_mib() {
        let mut pace = Pace::default();
        let mut send = |frames, ms| {
            (0..frames)
                .for_each(|_| pace.sample(1 << 17, Duration::from_millis(ms), Instant::now()));
            pace.per_mib().map(|it| it.0.as_secs_f64() * 1e3).map(f64::round)
        };
        assert_eq!([send(2, 1), send(8, 1), send(200, 5)], [None, Some(8.0), Some(40.0)]);
    }
}
