//! The versions that are *pinned*. No prune takes one, it never expires, and each full mirror copies it.

use std::collections::BTreeSet;

use countdown_model::{Hash, ShareId};

use crate::state::Ledger;

impl Ledger {
    /// Whether a tag, or a live capability that is not for copying, names `root`.
    pub(crate) fn is_pinned(&self, share: ShareId, root: Hash) -> bool {
        self.caps.is_granted_to_holders(share, root) || self.tags.has(share, root)
    }

    /// The first `count` such roots past `after`, in order.
    pub(crate) fn pinned_roots(
        &self,
        share: ShareId,
        after: Option<Hash>,
        count: usize,
    ) -> Vec<Hash> {
        let granted = self.caps.granted_roots(share, after).filter(|(_, for_mirror)| !for_mirror);
        let all = granted.map(|(root, _)| root).take(count);
        let all = BTreeSet::from_iter(all.chain(self.tags.roots(share, after).take(count)));
        all.into_iter().take(count).collect()
    }
}
