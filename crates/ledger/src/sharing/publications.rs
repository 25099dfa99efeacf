//! Records each publication, and lets old versions expire.

use countdown_catalogue::changes::Changed;
use countdown_model::ShareId;
use countdown_model::mirror::UNNUMBERED;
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
        if !self.replays_format8() {
            let changed = Changed::new(self.shares[share].newest.root, self.audit.next_row());
            self.changes.versions.entry((share, newest)).or_insert(changed);
            let expired = self.publications.expired(share);
            (0..2).for_each(|_| self.changes.expire_oldest(share, expired));
        }
    }

    /// Records the versions that earlier formats left a root of. Nothing says which paths they changed.
    pub(crate) fn index_changes(&mut self) {
        for share in 0..self.shares.count() {
            let held = self.all_copies(share).flat_map(|(_, copy)| copy.versions.iter());
            let known = held.chain(self.recent_editions(share));
            let known = known.map(|it| (it.number, Changed::new(it.version.root, 0)));
            let followed = self.following.histories.get(&share).into_iter().flatten();
            let followed =
                followed.map(|it| (it.version.number, Changed::new(it.version.root, it.row)));
            let expired = self.publications.expired(share);
            let all = known.chain(followed).filter(|it| it.0 != UNNUMBERED && it.0 > expired);
            let all = Vec::from_iter(all.map(|(number, it)| ((share, number), it)));
            self.changes.versions.extend(all);
        }
    }

    pub(crate) fn date_of(&self, share: ShareId, number: u64) -> Option<u64> {
        self.publications.records.get(&(share, number)).map(|it| it.0)
    }

    pub(crate) fn publication(&self, share: ShareId, number: u64) -> Option<Publication> {
        let &(unix_ms, by) = self.publications.records.get(&(share, number))?;
        Some(Publication { unix_ms, by: self.devices[by].name.clone() })
    }

    pub(crate) fn publishers_exist(&self) -> bool {
        self.publications.records.values().all(|(_, by)| *by < self.devices.count())
    }
}
