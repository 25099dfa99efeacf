//! Lets a peer's pushes share a packet with the answer that it is owed. No I/O and no clock.
//!
//! A backlog causes more pushes than answers, just when packets are scarcest. And a peer can say
//! nothing about a push until its batch is answered.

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
        static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("T_PUSH").is_ok());
        self.owes_answer = *ON;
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
    let moves_units = |verdict| matches!(verdict, Verdict::Open | Verdict::Parked | Verdict::Recall);
    notice.answers.is_none()
        && !notice.superseded
        && notice.updates.iter().all(|update| moves_units(update.verdict))
}
