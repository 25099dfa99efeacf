//! Lets an answer that has nothing to tell share a packet with the next notice.
//!
//! A run that takes no advances gets its units only after the commit. If word of an earlier commit is
//! already on its way, a packet for the answer alone would double what the run costs the leader.

use countdown_model::RunId;
use countdown_model::refill::{Epoch, Notice, RunStatus};

/// One connection's notices, in the order in which they are written.
#[derive(Default)]
pub struct Coalescer {
    /// The latest batch for which a further notice was promised.
    promised: Option<(RunId, Epoch, u64)>,
}

impl Coalescer {
    /// Whether `notice` may wait for the next one. `near` is what the run said in its last batch.
    pub fn may_wait(&mut self, notice: &Notice, near: bool) -> bool {
        let Notice { run, epoch, logged, .. } = *notice;
        self.promised.take_if(|it| (it.0, it.1) != (run, epoch) || it.2 <= logged);
        let another_is_coming = self.promised.is_some();
        let Some(sequence) = notice.answers.filter(|_| notice.follows) else { return false };
        self.promised = Some((run, epoch, sequence));
        let is_bare = notice.advance.is_none() && notice.updates.is_empty();
        another_is_coming && is_bare && notice.status == RunStatus::Serving && !near
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(sequence: u64, logged: u64) -> Notice {
        Notice { answers: Some(sequence), follows: true, logged, ..Notice::default() }
    }

    #[test]
    fn an_answer_waits_only_for_a_notice_that_was_promised_earlier() {
        let mut coalescer = Coalescer::default();
        assert!(!coalescer.may_wait(&answer(1, 0), false));
        assert!(coalescer.may_wait(&answer(2, 0), false));
        assert!(!coalescer.may_wait(&Notice { logged: 1, ..Notice::default() }, false));
        assert!(coalescer.may_wait(&answer(3, 1), false));
        assert!(!coalescer.may_wait(&answer(4, 3), false));
        assert!(!coalescer.may_wait(&Notice { epoch: 9, ..answer(5, 3) }, false));
    }

    #[test]
    fn a_near_run_is_answered_at_once() {
        let mut coalescer = Coalescer::default();
        assert!((1..4).all(|sequence| !coalescer.may_wait(&answer(sequence, 0), true)));
    }
}
