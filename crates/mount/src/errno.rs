//! The outcomes as error numbers.

use countdown_model::{Outcome, Refusal};
use fuser::Errno;
use parking_lot::Mutex;

/// A program sees only a number, so the cause and the next step go to the log.
#[derive(Default)]
pub struct Refusals {
    latest: Mutex<Option<Refusal>>,
}

impl Refusals {
    /// The number for `refusal`, which is logged unless it is a missing name or a repeat.
    pub fn report(&self, refusal: Refusal) -> Errno {
        let errno = errno(refusal.outcome());
        if errno != Errno::ENOENT {
            let mut latest = self.latest.lock();
            if latest.as_ref() != Some(&refusal) {
                tracing::warn!("{refusal}");
                *latest = Some(refusal);
            }
        }
        errno
    }
}

fn errno(outcome: Outcome) -> Errno {
    match outcome {
        Outcome::BadInput => Errno::EINVAL,
        Outcome::NotFound => Errno::ENOENT,
        Outcome::Denied => Errno::EACCES,
        Outcome::Exhausted => Errno::EDQUOT,
        Outcome::LocalFault | Outcome::Unavailable | Outcome::Corrupt => Errno::EIO,
    }
}
