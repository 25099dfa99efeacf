//! Records each publication, and lets old versions expire.

use countdown_model::ShareId;
use countdown_model::query::Publication;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// For a share that has just been published. Publishing the same version again changes nothing.
    pub(crate) fn note_publication(&mut self, call: &Call, share: ShareId) {
        if self.replays_format4() {
            return;
        }
        let (newest, publications) = (self.newest_number(share), &mut self.publications);
        publications.records.entry((share, newest)).or_insert((call.at_unix_ms, call.by));
        // Two for each that is added, so that a busy week is forgotten in time.
        (0..2).for_each(|_| publications.expire_oldest(share, newest, call.at_unix_ms));
    }

    pub(crate) fn publication(&self, share: ShareId, number: u64) -> Option<Publication> {
        let &(unix_ms, by) = self.publications.records.get(&(share, number))?;
        Some(Publication { unix_ms, by: self.devices[by].name.clone() })
    }

    pub(crate) fn publishers_exist(&self) -> bool {
        self.publications.records.values().all(|(_, by)| *by < self.devices.count())
    }
}
