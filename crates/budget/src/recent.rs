//! Counts a line's reads of the last second, which is the most that its reserve may be.

use crate::Time;

/// A second is counted in this many parts. The oldest is left out, so the count is never too high.
const PARTS: u64 = 16;

#[derive(Clone, Copy, Debug, Default)]
pub struct Recent {
    reads: [u16; PARTS as usize],
    /// The number of the part that the latest read came in.
    latest: u64,
}

impl Recent {
    pub fn on_read(&mut self, now: Time) {
        let part = part_of(now);
        for passed in (self.latest + 1..=part).take(PARTS as usize) {
            self.reads[(passed % PARTS) as usize] = 0;
        }
        self.latest = self.latest.max(part);
        let reads = &mut self.reads[(part % PARTS) as usize];
        *reads = reads.saturating_add(1);
    }

    /// Takes back the latest read. If an earlier one was meant, the count is too low for a while.
    pub fn forget_one(&mut self) {
        let mut parts = (0..PARTS).map(|age| ((self.latest + PARTS - age) % PARTS) as usize);
        if let Some(part) = parts.find(|part| self.reads[*part] > 0) {
            self.reads[part] -= 1;
        }
    }

    pub fn count(&self, now: Time) -> u16 {
        let parts = (part_of(now) + 1).saturating_sub(PARTS)..=self.latest;
        parts.fold(0, |sum, part| sum.saturating_add(self.reads[(part % PARTS) as usize]))
    }
}

fn part_of(time: Time) -> u64 {
    time.as_secs() * PARTS + u64::from(time.subsec_millis()) * PARTS / 1_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_read_counts_for_more_than_a_second() {
        let (mut recent, at) = (Recent::default(), Time::from_millis);
        (0..3_000).for_each(|millis| recent.on_read(at(millis)));
        assert_eq!(
            [2_999, 3_000, 3_499, 3_999].map(|it| recent.count(at(it))),
            [1_000, 937, 500, 0]
        );
        recent.on_read(at(60_000));
        assert_eq!(recent.count(at(60_000)), 1);
    }
}
