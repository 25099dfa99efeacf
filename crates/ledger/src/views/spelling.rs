//! What a share's grants show of whether paths are spelled right. The ledger knows no other names.

use std::collections::BTreeSet;

use countdown_model::limits::COUNT;
use countdown_model::oversight::Spelling;
use countdown_model::writing::Rights;
use countdown_model::{Effort, Frames, Name, Refusal, Scope, SharePath};
use countdown_tables::{DeviceRef, Slot};

use crate::capabilities::access::{PAGE_WORK, STEPS_AT_ONCE};
use crate::state::Ledger;

/// One of [`Scope::apart`] that no grant has named yet.
struct Item {
    place: u32,
    /// With all that a pattern can mean.
    scope: Scope,
    /// A grant that covers this would meet the item however that is spelled.
    folder: SharePath,
}

impl Ledger {
    /// Goes through the grants from `first` on, live or revoked.
    pub(crate) fn spelling_page(
        &self,
        by: DeviceRef,
        name: &Name,
        typed: &Scope,
        counts_writers: bool,
        first: Slot,
    ) -> Result<Spelling, Refusal> {
        let share = self.overseen_share(by, name, "see who can read it")?;
        let mut items = Vec::from_iter((0..).zip(typed.apart()).filter_map(Item::new));
        let (mut page, mut seen, mut work) = (Spelling::default(), BTreeSet::new(), 0);
        for slot in self.shares.grants_of(share, first) {
            if work > PAGE_WORK {
                page.next = Some(slot.into());
                break;
            }
            let (cap, effort) = (&self.caps[slot], &Effort::new(STEPS_AT_ONCE));
            page.has_live_grants |= !cap.for_mirror && self.is_live_or_renewing(slot);
            // A device with no copy grants itself such a one to look for a path, just as it was typed.
            let is_listing =
                self.issuers.of(slot) == Some(cap.holder) && cap.units().granted == COUNT;
            let counts = (cap.for_mirror || !is_listing)
                && (counts_writers || Rights::of(cap.root).is_none());
            let is_new = |_: &_| counts && seen.insert(cap.scope);
            if let Some(own) = self.scopes.get(cap.scope).filter(is_new) {
                // What takes too long to compare counts as not named.
                let named = items.extract_if(.., |it| {
                    effort.add(1, 0);
                    own.meets_within(&it.scope, effort) == Ok(true)
                        && !own.covers_counting(&it.folder, effort)
                });
                page.named.extend(named.map(|it| it.place));
            }
            work += 1 + self.caps.fences().len() + self.sweeps() + effort.steps();
        }
        Ok(page)
    }
}

impl Item {
    fn new((place, item): (u32, Scope)) -> Option<Self> {
        let Some(path) = item.paths().first() else {
            return Some(Self {
                place,
                folder: item.frames().first()?.folder.clone(),
                scope: item,
            });
        };
        let scope =
            Scope::new(vec![path.clone()], Frames::whole_sequence(path).unwrap_or_default());
        Some(Self { place, scope: scope.ok()?, folder: path.parent()? })
    }
}
