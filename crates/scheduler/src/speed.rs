//! Running estimates of how long things take.

use std::time::{Duration, Instant};

use crate::timing::{MAX_STALL, MIN_AVOID, RETRY};

pub const MIB: u64 = 1 << 20;

/// The recent mean of a wait.
#[derive(Clone, Copy, Default)]
pub struct Wait(Option<(Duration, Instant)>);

/// How fast a peer's bytes arrive. An idle peer can still be at the end of a slow path.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    mibs: f64,
    took: Duration,
    at: Option<Instant>,
}

impl Wait {
    /// A sample weighs an eighth, and up to half after a pause.
    pub fn sample(&mut self, took: Duration, now: Instant) {
        let took = took.min(MAX_STALL);
        let (mean, at) = self.0.unwrap_or((took, now));
        let weight = (now - at).div_duration_f64(RETRY).clamp(0.125, 0.5);
        self.0 = Some((mean.mul_f64(1.0 - weight) + took.mul_f64(weight), now));
    }

    /// It fades with no samples, so that what was slow is tried again.
    pub fn at(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(mean, at)| faded(mean, now - at))
    }

    pub fn is_fresh(&self, now: Instant) -> bool {
        self.0.is_some_and(|(_, at)| now < at + MAX_STALL)
    }
}

impl Pace {
    /// These bytes of a frame took this long. Older ones count for less with each MiB and each second.
    pub fn sample(&mut self, bytes: u64, took: Duration, now: Instant) {
        let mibs = bytes as f64 / MIB as f64;
        let kept = (-mibs / 2.0 - (now - self.at.unwrap_or(now)).as_secs_f64()).exp();
        *self = Self {
            mibs: kept * self.mibs + mibs,
            took: self.took.mul_f64(kept) + took,
            at: Some(now),
        };
    }

    /// The time that a MiB last took, once enough has been seen to tell.
    pub fn per_mib(&self) -> Option<Duration> {
        (self.mibs >= 0.25 || self.took >= RETRY).then(|| self.took.div_f64(self.mibs.max(0.001)))
    }

    /// How many bytes arrive in `time`, up to a GiB.
    pub fn bytes_in(&self, time: Duration) -> Option<u64> {
        Some((time.div_duration_f64(self.per_mib()?).min(1024.0) * MIB as f64) as u64)
    }

    /// The time that `bytes` should take now. It fades like a [`Wait`].
    pub fn of(&self, bytes: u64, now: Instant) -> Option<Duration> {
        Some(faded(self.per_mib()?, now - self.at?).mul_f64(bytes as f64 / MIB as f64))
    }
}

fn faded(time: Duration, age: Duration) -> Duration {
    if age < RETRY { time } else { time.mul_f64((-age.div_duration_f64(MIN_AVOID)).exp()) }
}
