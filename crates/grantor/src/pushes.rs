//! Lets a peer's pushes share a packet with the answer that it is owed. No I/O and no clock.
//!
//! A backlog causes more pushes than answers, just when packets are scarcest. And a near peer's
//! reply to a push would mostly wait for that answer anyway.

use std::vec::Drain;

use countdown_model::group::FromGrantor;
use countdown_model::refill::{Notice, Verdict};

const MOST_HELD: usize = 64;

/// One connection's notices, which leave in the order that they came.
#[derive(Default)]
pub struct Pushes {
    owes_answer: bool,
    held: Vec<FromGrantor>,
}

impl Pushes {
    pub fn on_batch(&mut self) {
        self.owes_answer = true;
    }

    /// Returns what to send now.
    pub fn on_notice(&mut self, message: FromGrantor) -> Drain<'_, FromGrantor> {
        let may_wait = matches!(&message, FromGrantor::Notice { notice, .. } if may_wait(notice));
        self.held.push(message);
        if may_wait && self.owes_answer && self.held.len() < MOST_HELD {
            return self.held.drain(..0);
        }
        self.release()
    }

    /// Returns all that is held, and holds nothing more until the next batch.
    pub fn release(&mut self) -> Drain<'_, FromGrantor> {
        self.owes_answer = false;
        self.held.drain(..)
    }
}

/// Whatever stops a peer from serving goes at once.
fn may_wait(notice: &Notice) -> bool {
    let moves_units =
        |verdict| matches!(verdict, Verdict::Open | Verdict::Parked | Verdict::Recall);
    notice.answers.is_none()
        && !notice.superseded
        && notice.updates.iter().all(|update| moves_units(update.verdict))
}

#[cfg(test)]
mod tests {
    use countdown_model::refill::Update;
    use countdown_model::{CapId, Position};

    use super::*;

    /// Passes one notice in, and returns the positions of those that leave.
    fn pass(
        pushes: &mut Pushes,
        position: Position,
        answers: Option<u64>,
        verdict: Verdict,
    ) -> Vec<Position> {
        let cap = CapId([1; 8]);
        let update = Update { cap, line: 1, granted: 0, share: 0, verdict, terms: None };
        let notice = Notice { run: 1, answers, superseded: false, updates: vec![update] };
        let position_of = |message| match message {
            FromGrantor::Notice { position, .. } => position,
            other => panic!("{other:?}"),
        };
        pushes.on_notice(FromGrantor::Notice { position, notice }).map(position_of).collect()
    }

    #[test]
    fn a_push_waits_only_while_an_answer_is_owed() {
        let pushes = &mut Pushes::default();
        assert_eq!(pass(pushes, 1, None, Verdict::Recall), [1]);
        pushes.on_batch();
        assert!(pass(pushes, 2, None, Verdict::Recall).is_empty());
        assert!(pass(pushes, 3, None, Verdict::Open).is_empty());
        assert_eq!(pass(pushes, 4, Some(1), Verdict::Open), [2, 3, 4]);
        assert_eq!(pass(pushes, 5, None, Verdict::Open), [5]);
    }

    #[test]
    fn a_word_to_stop_never_waits() {
        for verdict in [Verdict::Revoked, Verdict::NotAppointed] {
            let pushes = &mut Pushes::default();
            pushes.on_batch();
            assert!(pass(pushes, 1, None, Verdict::Open).is_empty());
            assert_eq!(pass(pushes, 2, None, verdict), [1, 2]);
        }
        assert!(!may_wait(&Notice { run: 1, answers: None, superseded: true, updates: vec![] }));
    }

    #[test]
    fn a_batch_that_gets_no_answer_holds_only_so_many() {
        let pushes = &mut Pushes::default();
        pushes.on_batch();
        let sent = (0..MOST_HELD).flat_map(|_| pass(pushes, 1, None, Verdict::Recall));
        assert_eq!(sent.count(), MOST_HELD);
    }
}
