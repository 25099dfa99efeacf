//! The version that a mirror keeps against a prune, because it is the last that it has whole.
//!
//! A mirror deletes that version only once it has a later one, or has found the newest elsewhere. So
//! the ledger remembers it until the mirror has pruned, and counts it again if the publisher is lost first.

use countdown_catalogue::held::MirrorCopy;
use countdown_model::{Scope, ShareId};
use countdown_tables::DeviceRef;

use crate::state::Ledger;

impl Ledger {
    /// Call it before a prune drops any version. A repeat leaves what the first has noted.
    pub(crate) fn note_last_versions(&mut self, share: ShareId) {
        if self.replays_format7() {
            return;
        }
        for peer in self.mirrors_of(share) {
            if let Some((edition, scope)) = self.latest_on(share, peer)
                && self.is_sound(share, peer, edition.version.root)
                && self.last_version(share, peer) <= Some(edition.number)
            {
                let copy = MirrorCopy { scope, versions: [edition].into_iter().collect() };
                self.last_versions.0.insert((share, peer), copy);
            }
        }
    }

    /// For a device that has just been removed.
    pub(crate) fn fall_back_on_last_versions(&mut self, publisher: DeviceRef) {
        for share in Vec::from_iter(self.shares.served_by(publisher, 0)) {
            let (record, peers) = (&self.shares[share], (share, 0)..=(share, DeviceRef::MAX));
            let mut noted = self.last_versions.0.range(peers).peekable();
            if record.publisher != publisher
                || noted.peek().is_none()
                || self.is_ended(share)
                || self.is_held(share, record.newest.root, &Scope::everything(), &self.effort())
                    == Ok(true)
            {
                continue;
            }
            for (peer, copy) in Vec::from_iter(noted.map(|((_, peer), copy)| (*peer, copy.clone())))
            {
                let latest = self.latest_on(share, peer).map(|(it, _)| it.number);
                if latest < self.last_version(share, peer)
                    && self.shares.appointment(share, peer) == Some(&copy.scope)
                {
                    copy.versions.iter().for_each(|it| self.hold(share, peer, &copy.scope, it));
                }
            }
        }
    }

    fn last_version(&self, share: ShareId, peer: DeviceRef) -> Option<u64> {
        Some(self.last_versions.0.get(&(share, peer))?.versions.iter().next()?.number)
    }
}
