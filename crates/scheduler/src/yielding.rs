//! The rate of a mirror's copy over a long link, which gives way to the checks of its site.
//!
//! TCP fills a router's queue, and every check then waits in it, so each leaf at the site gets fewer
//! reads from its window. The copy therefore times a question to the grantors now and then, and asks
//! for blocks no faster than leaves the answers prompt. See `journal/sites-long-links.md`.

use std::time::{Duration, Instant};

/// Bytes a second.
const FIRST_RATE: f64 = 4e6;
/// The queue that is tolerated at first.
const SHORT_QUEUE: Duration = Duration::from_millis(10);
/// By what each prompt answer multiplies the rate: until a queue has been met, and afterwards.
const GROWTH: [f64; 2] = [1.2, 1.02];
const CUT: f64 = 0.85;

pub struct Yielding {
    rate: f64,
    /// The highest rate under the present tolerance.
    peak: f64,
    has_met_queue: bool,
    tolerated: Duration,
    quickest: Duration,
    /// What the last answer took.
    last: Duration,
    /// A question that was asked before this cannot show what the last cut has done.
    settles_at: Option<Instant>,
}

impl Default for Yielding {
    fn default() -> Self {
        Self {
            rate: FIRST_RATE,
            peak: FIRST_RATE,
            has_met_queue: false,
            tolerated: SHORT_QUEUE,
            quickest: Duration::MAX,
            last: Duration::ZERO,
            settles_at: None,
        }
    }
}

impl Yielding {
    /// Bytes a second.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The question that was `asked` then is answered `now`. The rate grows only if it `is_binding`.
    pub fn on_answer(&mut self, asked: Instant, now: Instant, is_binding: bool) {
        let (took, last) = (now - asked, std::mem::replace(&mut self.last, now - asked));
        self.quickest = self.quickest.min(took);
        let late = self.quickest + self.tolerated;
        self.has_met_queue |= took > late;
        if took <= late && is_binding {
            self.rate *= GROWTH[usize::from(self.has_met_queue)];
            self.peak = self.peak.max(self.rate);
        }
        // One late answer may be chance, and a queue that drains needs no further cut.
        if late < last && last <= took && Some(asked) >= self.settles_at {
            (self.rate, self.settles_at) = (self.rate * CUT, Some(now + self.quickest));
        }
        // Slowing down has not helped, so the delay is another's. The copy must not starve for it.
        if self.rate < self.peak / 5.0 {
            (self.rate, self.peak) = (self.peak / 2.0, self.peak / 2.0);
            (self.tolerated, self.has_met_queue) = (2 * self.tolerated, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies for 30 s over 40 ms and 25 MB/s, while others add `noise` milliseconds to each answer.
    /// Gives the part of the link that it used, and the longest queue of its own after the first 3 s.
    fn copy(noise: impl Fn(u32) -> u32) -> (f64, f64) {
        const LINK: f64 = 25e6;
        let (mut yielding, start) = (Yielding::default(), Instant::now());
        let (mut now, mut queued, mut carried, mut longest) = (start, 0.0f64, 0.0, 0.0f64);
        for turn in 0.. {
            let took = 0.04 + queued / LINK + f64::from(noise(turn)) / 1e3;
            let offered = (queued + yielding.rate() * took).min(LINK * (took + 0.1));
            carried += offered.min(LINK * took);
            queued = (offered - LINK * took).max(0.0);
            let asked = now;
            now += Duration::from_secs_f64(took);
            yielding.on_answer(asked, now, true);
            match (now - start).as_secs() {
                0..3 => {}
                3..30 => longest = longest.max(queued / LINK),
                _ => break,
            }
        }
        (carried / LINK / 30.0, longest)
    }

    #[test]
    fn a_copy_takes_most_of_a_link_and_keeps_its_queue_short() {
        let (part, queue) = copy(|_| 0);
        assert!(part > 0.8 && queue < 0.04, "{part} {queue}");
    }

    #[test]
    fn delays_that_are_not_its_own_do_not_starve_it() {
        let lasting = copy(|turn| if turn > 20 { 60 } else { 0 }).0;
        let uneven = copy(|turn| turn * 37 % 50).0;
        assert!(lasting > 0.6 && uneven > 0.6, "{lasting} {uneven}");
    }
}
