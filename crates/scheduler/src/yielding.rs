//! The rate of a mirror's copy over a long link, which gives way to the checks of its site.
//!
//! TCP fills a router's queue, and every check then waits in it, so each leaf at the site gets fewer
//! reads from its window. The copy therefore times a question to the grantors now and then. It slows
//! down while both the answers and its own blocks are late, as either alone has other causes.
//! See `journal/sites-long-links.md`.

use std::time::{Duration, Instant};

use crate::timing::MAX_STALL;

/// Bytes a second.
const FIRST_RATE: f64 = 4e6;
/// The queue that is tolerated at first.
const SHORT_QUEUE: Duration = Duration::from_millis(10);
/// By what each prompt answer multiplies the rate: until the first cut, and afterwards.
const GROWTH: [f64; 2] = [1.15, 1.01];
const CUT: f64 = 0.9;

pub struct Yielding {
    /// Bytes a second.
    pub rate: f64,
    /// No request should leave before this, so that the queue drains.
    pub paused_until: Option<Instant>,
    /// The highest rate under the present tolerance.
    peak: f64,
    was_cut: bool,
    tolerated: Duration,
    answers: Delay,
    blocks: Delay,
}

#[derive(Clone, Copy)]
struct Delay {
    least: Duration,
    last: Duration,
}

impl Delay {
    const UNKNOWN: Self = Self { least: Duration::MAX, last: Duration::MAX };

    fn sample(&mut self, took: Duration) {
        *self = Self { least: self.least.min(took), last: took };
    }

    fn queued(self) -> Duration {
        self.last - self.least
    }
}

impl Default for Yielding {
    fn default() -> Self {
        Self {
            rate: FIRST_RATE,
            paused_until: None,
            peak: FIRST_RATE,
            was_cut: false,
            tolerated: SHORT_QUEUE,
            answers: Delay::UNKNOWN,
            blocks: Delay::UNKNOWN,
        }
    }
}

impl Yielding {
    /// A block `took` so long from its request. Among blocks of uneven size the long ones seem late,
    /// and the answers then decide alone.
    pub fn on_block(&mut self, took: Duration) {
        self.blocks.sample(took);
    }

    /// The question that was `asked` then is answered `now`. The rate grows only if it `is_binding`.
    pub fn on_answer(&mut self, asked: Instant, now: Instant, is_binding: bool) {
        self.answers.sample(now - asked);
        let queued = self.answers.queued();
        let shows_last_cut = self.paused_until.is_none_or(|at| asked >= at + self.answers.least);
        if queued.min(self.blocks.queued()) <= self.tolerated {
            self.rate *= if is_binding { GROWTH[usize::from(self.was_cut)] } else { 1.0 };
            self.peak = self.peak.max(self.rate);
        } else if shows_last_cut {
            (self.rate, self.was_cut) = (self.rate * CUT, true);
            self.paused_until = Some(now + (queued * 3 / 2).min(MAX_STALL));
        }
        // Slowing down has not helped, so the delay is another's. The copy must not starve for it.
        if self.rate < self.peak / 5.0 {
            (self.rate, self.peak) = (self.peak / 2.0, self.peak / 2.0);
            (self.tolerated, self.was_cut) = (queued.max(self.tolerated) + SHORT_QUEUE, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies blocks of 1 MB for 30 s, over 40 ms and 25 MB/s. For each block's number, `noise` gives the
    /// milliseconds that others add to an answer and to that block. Returns the part of the link that
    /// the copy used, and the part of its blocks that met a queue of over 40 ms.
    fn copy(noise: impl Fn(u32) -> [u32; 2]) -> (f64, f64) {
        const MS: Duration = Duration::from_millis(1);
        let (mut yielding, start) = (Yielding::default(), Instant::now());
        let (mut now, mut busy_until, mut blocks, mut queued) = (start, start, 0, 0);
        // Each arrival, its request, and whether it is an answer.
        let mut coming = std::collections::BTreeSet::<(Instant, Instant, bool)>::new();
        while now < start + 30_000 * MS {
            for (at, asked, is_answer) in coming.extract_if(.., |it| it.0 <= now) {
                if is_answer {
                    yielding.on_answer(asked, at, true)
                } else {
                    yielding.on_block(at - asked)
                }
            }
            now = now.max(yielding.paused_until.unwrap_or(now));
            let ([on_answer, on_block], queue) = (noise(blocks), busy_until - now);
            if !coming.iter().any(|it| it.2) {
                coming.insert((now + queue + (40 + on_answer) * MS, now, true));
            }
            busy_until = busy_until.max(now) + 40 * MS;
            coming.insert((busy_until + (40 + on_block) * MS, now, false));
            (blocks, queued) = (blocks + 1, queued + u32::from(queue > 40 * MS));
            now += Duration::from_secs_f64(1e6 / yielding.rate);
        }
        (f64::from(blocks) / 750.0, f64::from(queued) / f64::from(blocks))
    }

    #[test]
    fn a_copy_takes_most_of_a_link_and_keeps_its_queue_short() {
        let (part, queued) = copy(|_| [0, 0]);
        assert!(part > 0.8 && queued < 0.03, "{part} {queued}");
    }

    #[test]
    fn delays_that_are_not_its_own_do_not_starve_it() {
        let lasting = copy(|turn| [if turn > 20 { 60 } else { 0 }; 2]).0;
        let at_grantors = copy(|turn| [turn * 37 % 50, 0]).0;
        let at_source = copy(|turn| [0, turn * 37 % 50]).0;
        let parts = [lasting, at_grantors, at_source];
        assert!(parts.iter().all(|it| *it > 0.6), "{parts:?}");
    }
}
