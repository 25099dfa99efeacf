//! The oldest release that the group works with.
//!
//! No run of an older release is serving, and only a serving run gets units. So a command that brings
//! terms which older peers cannot enforce need only be refused until [`Ledger::required_release`] is
//! late enough.

use countdown_model::command::Done;
use countdown_model::{Refusal, Release};

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    pub fn required_release(&self) -> Option<Release> {
        self.required_release
    }

    /// The older runs may still give their units back.
    pub(crate) fn require_release(
        &mut self,
        call: &mut Call,
        release: Release,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "require a release")?;
        self.required_release = Some(release);
        let is_older = |run| self.run_releases.get(&run).is_none_or(|own| *own < release);
        let older = self
            .runs
            .iter()
            .filter(|(slot, run)| !run.superseded && is_older(self.runs.serial(*slot)));
        for device in Vec::from_iter(older.map(|(_, run)| run.device)) {
            self.stop_runs(device, |_| false, call.effects);
            self.set_address(device, None);
        }
        Ok(Done::Ok)
    }
}
