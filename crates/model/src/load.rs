//! How much work a peer has done lately. Readers compare this to choose among mirrors.

use std::time::Duration;

/// Older work counts for less by a factor of e after this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A reply costs a peer about as much as sending this many more KiB.
const KIB_FOR_A_REPLY: u64 = 8;

/// Turns running totals into a recent rate, in KiB a second. The caller supplies the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    at: Duration,
    work: u64,
    rate: f64,
}

impl Load {
    /// The rate at `now`, given all the replies and their bytes since the time zero.
    pub fn observe(&mut self, now: Duration, replies: u64, bytes: u64) -> u32 {
        let work = bytes / 1024 + KIB_FOR_A_REPLY * replies;
        let span = now.saturating_sub(self.at);
        if !span.is_zero() {
            let latest = work.saturating_sub(self.work) as f64 / span.as_secs_f64();
            self.rate += (latest - self.rate) * -(-span.div_duration_f64(MEMORY)).exp_m1();
            (self.at, self.work) = (now, work);
        }
        self.rate as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_rate_reads_the_same_however_often_it_is_observed() {
        let after_ten_seconds = |step_ms: usize| {
            let mut load = Load::default();
            let times = (0..=10_000).step_by(step_ms);
            times.map(|ms| load.observe(Duration::from_millis(ms), ms, ms << 11)).last().unwrap()
        };
        assert_eq!([1, 200, 10_000].map(after_ten_seconds), [9_999; 3]);
    }
}
