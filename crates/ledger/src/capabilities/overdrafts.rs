//! Revokes a capability that turns out to have used a top-up which an ending had taken back.
//!
//! The ledger learns that from a peer's report, in the middle of a batch. So the revocation takes the
//! next [`Step::Slice`](crate::Step::Slice), and the ending's wait gets no answer until then.

use crate::call::{Call, Effects};
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn overdraft_slice(&mut self, effects: &mut Effects) {
        let Some(&(id, cause)) = self.overdrafts.due.get_min() else { return };
        self.overdrafts.due.remove(&id);
        self.revoke_all(
            &mut Call::resumed(cause, effects),
            Vec::from_iter(self.last_replacement(id)),
        );
    }
}
