//! Describes what one revocation names, in a size that does not grow with the number of capabilities.

use countdown_model::ShareId;
use countdown_tables::{DeviceRef, Slot};
use serde::{Deserialize, Serialize};

use crate::tree::Tree;

/// Capabilities to revoke, each with all that is derived from it. Which ones those are is settled
/// when it is made: no later grant or change of owners adds any, or takes any away.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Selection {
    /// The next audit row at that time. A capability with a later row has only reused a slot.
    pub before_row: u64,
    /// Sorted.
    pub listed: Vec<Slot>,
    /// All that this device holds, within `limit`.
    pub holder: Option<DeviceRef>,
    pub limit: Option<Authority>,
    /// All grants of these shares. Sorted.
    pub shares: Vec<ShareId>,
    /// All that some devices had granted.
    pub granted: Vec<imbl::OrdSet<Slot>>,
}

/// What a device that is no administrator may revoke of another's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    /// All that is derived from a capability of this device.
    pub device: DeviceRef,
    /// All of these shares. Sorted.
    pub owned: Vec<ShareId>,
}

/// The ways in which a selection can name a capability, in the order that they are searched.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    #[default]
    Listed,
    Holder,
    Share(ShareId),
    /// A place in [`Selection::granted`].
    Granted(usize),
}

impl Selection {
    /// Whether it names `slot` or an ancestor.
    pub fn covers<C: Clone>(&self, caps: &Tree<C>, slot: Slot) -> bool {
        caps.lineage(slot).any(|above| self.names(caps, above))
    }

    pub fn names<C: Clone>(&self, caps: &Tree<C>, slot: Slot) -> bool {
        self.source(caps, slot).is_some()
    }

    /// Whether `source` is the first to name `slot`, and no ancestor is named.
    pub fn is_top<C: Clone>(&self, caps: &Tree<C>, source: Source, slot: Slot) -> bool {
        self.source(caps, slot) == Some(source)
            && !caps.lineage(slot).skip(1).any(|above| self.names(caps, above))
    }

    fn source<C: Clone>(&self, caps: &Tree<C>, slot: Slot) -> Option<Source> {
        let cap = caps.get(slot).filter(|cap| cap.audit_row < self.before_row)?;
        let allows = |Authority { device, owned }: &Authority| {
            owned.binary_search(&cap.share).is_ok()
                || caps.lineage(slot).any(|above| caps[above].holder == *device)
        };
        if self.listed.binary_search(&slot).is_ok() {
            Some(Source::Listed)
        } else if self.holder == Some(cap.holder) && self.limit.as_ref().is_none_or(allows) {
            Some(Source::Holder)
        } else if cap.parent.is_some() {
            None
        } else if self.shares.binary_search(&cap.share).is_ok() {
            Some(Source::Share(cap.share))
        } else {
            self.granted.iter().position(|grants| grants.contains(&slot)).map(Source::Granted)
        }
    }
}
