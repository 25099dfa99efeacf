//! A sparse histogram of waits that can be merged and that counts a miss as infinite.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Micros;

/// Buckets to a doubling, as a power of two. A quantile is at most 3.2% too high, never too low.
const FINE_BITS: u32 = 5;
/// The same for plots: at most 25% too high.
const COARSE_BITS: u32 = 2;

/// Waits in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    buckets: BTreeMap<u16, u64>,
    misses: u64,
}

impl Histogram {
    /// Counts `count` waits of this length.
    pub fn add(&mut self, wait: Micros, count: u64) {
        let shift = wait.max(1).ilog2().saturating_sub(FINE_BITS);
        self.add_to(((u64::from(shift) << FINE_BITS) + (wait >> shift)) as u16, count);
    }

    /// Counts waits that never ended well.
    pub fn add_misses(&mut self, count: u64) {
        self.misses += count;
    }

    /// Adds everything in `other`.
    pub fn merge(&mut self, other: &Self) {
        other.buckets.iter().for_each(|(bucket, count)| self.add_to(*bucket, *count));
        self.misses += other.misses;
    }

    /// All waits, misses included.
    pub fn count(&self) -> u64 {
        self.buckets.values().sum::<u64>() + self.misses
    }

    /// The infinite waits.
    pub fn misses(&self) -> u64 {
        self.misses
    }

    /// The wait in milliseconds that this share of all is within: infinite if it falls on a miss,
    /// and 0 if nothing was counted.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let mut left = (self.count() as f64 * share).ceil() as u64;
        for (bucket, count) in &self.buckets {
            if left <= *count {
                let shift = (bucket >> FINE_BITS).saturating_sub(1);
                let first = f64::from(bucket - (shift << FINE_BITS));
                return ((first + 1.0) * f64::from(shift).exp2() - 1.0) / 1e3;
            }
            left -= count;
        }
        if self.misses == 0 { 0.0 } else { f64::INFINITY }
    }

    /// A smaller copy with wider buckets, each wait rounded up.
    pub fn coarse(&self) -> Self {
        let mut coarse = Self { misses: self.misses, ..Self::default() };
        for (bucket, count) in &self.buckets {
            coarse.add_to(bucket | ((1 << (FINE_BITS - COARSE_BITS)) - 1), *count);
        }
        coarse
    }

    fn add_to(&mut self, bucket: u16, count: u64) {
        if count > 0 {
            *self.buckets.entry(bucket).or_default() += count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_never_too_low_and_only_slightly_too_high() {
        for wait in [0, 1, 31, 32, 63, 64, 65, 1_000, 199_999, 200_001, 1 << 40] {
            let mut histogram = Histogram::default();
            histogram.add(wait, 1);
            let exact = wait as f64 / 1e3;
            assert!((exact..=exact * 1.032).contains(&histogram.quantile_ms(0.5)), "{wait}");
            assert!((exact..=exact * 1.25 + 0.008).contains(&histogram.coarse().quantile_ms(0.5)));
        }
    }

    #[test]
    fn misses_are_infinite() {
        let mut histogram = Histogram::default();
        histogram.add(10, 99);
        histogram.add_misses(1);
        assert_eq!(histogram.quantile_ms(0.99), 0.01);
        assert_eq!(histogram.quantile_ms(0.999), f64::INFINITY);
    }
}
