//! The advances that a run has taken, and must show to a later leader. The promises rest on this.

use std::collections::VecDeque;

use countdown_model::limits;
use countdown_model::refill::{Advance, Epoch};

#[derive(Clone, Debug, Default)]
pub struct Claims {
    /// The run's last batch that is known to be committed.
    logged: u64,
    /// Advances that were taken and are not known to be logged, and the lines in them all.
    advances: VecDeque<(Epoch, Advance)>,
    lines: usize,
    /// The last batch that renounced. Until it is logged, it may yet arrive at a later
    /// leader, which would take its claims for complete.
    renounced: u64,
}

impl Claims {
    pub fn logged(&self) -> u64 {
        self.logged
    }

    pub fn takes_advances(&self) -> bool {
        self.renounced <= self.logged
    }

    /// Keeps `advance` for a later leader. Without room for that, or just after a renunciation,
    /// none of it may be taken.
    #[must_use]
    pub fn keep(&mut self, epoch: Epoch, advance: &Advance) -> bool {
        let fits = self.lines + advance.lines.len() <= limits::BATCH_LINES && self.takes_advances();
        if fits {
            self.lines += advance.lines.len();
            self.advances.push_back((epoch, advance.clone()));
        }
        fits
    }

    /// What an ordinary batch claims from the leader of `epoch`.
    pub fn before(&self, epoch: Epoch) -> Vec<Advance> {
        self.advances.iter().filter(|it| it.0 < epoch).map(|it| it.1.clone()).collect()
    }

    /// What the batch `sequence` claims if it renounces: all, as any later leader may receive it.
    pub fn renounce(&mut self, sequence: u64) -> Vec<Advance> {
        self.renounced = sequence;
        self.advances.iter().map(|it| it.1.clone()).collect()
    }

    /// The batches up to `logged` are committed, and their advances with them.
    pub fn on_logged(&mut self, logged: u64) {
        self.logged = self.logged.max(logged);
        self.advances.retain(|(_, advance)| {
            self.lines -= if advance.sequence <= logged { advance.lines.len() } else { 0 };
            advance.sequence > logged
        });
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::refill::LineAdvance;

    use super::*;

    fn advance(sequence: u64, lines: usize) -> Advance {
        let (cap, before) = Default::default();
        let lines = vec![LineAdvance { cap, line: 1, before, units: 1 }; lines];
        Advance { sequence, part: 0, lines, seal: [0; 16] }
    }

    #[test]
    fn a_run_keeps_no_more_advances_than_one_batch_can_claim() {
        let mut claims = Claims::default();
        assert!(claims.keep(1, &advance(1, 3)));
        assert!(claims.keep(1, &advance(2, limits::BATCH_LINES - 3)));
        assert!(!claims.keep(1, &advance(3, 1)));
        claims.on_logged(1);
        assert!(!claims.keep(1, &advance(3, 4)) && claims.keep(1, &advance(3, 3)));
    }

    #[test]
    fn an_ordinary_batch_claims_only_from_earlier_leaders() {
        let mut claims = Claims::default();
        assert!(claims.keep(1, &advance(1, 1)) && claims.keep(2, &advance(2, 1)));
        assert_eq!(claims.before(2), [advance(1, 1)]);
    }
}
