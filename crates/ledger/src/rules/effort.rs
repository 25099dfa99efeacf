//! What one entry may spend on comparing paths.
//!
//! Past it, a command that gives access is refused, and one that ends access takes the answer that
//! ends more. Entries of earlier formats had no such limit, and keep their results.

use countdown_model::Effort;
use countdown_model::limits::COMMAND_STEPS;

use crate::state::Ledger;

impl Ledger {
    pub(crate) fn effort(&self) -> Effort {
        self.effort_of(COMMAND_STEPS)
    }

    pub(crate) fn effort_of(&self, steps: usize) -> Effort {
        if self.replays_format5() { Effort::unlimited() } else { Effort::new(steps) }
    }
}
