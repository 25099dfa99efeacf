//! What an operator asks in order to find a reader, stop it, or bill it.

use serde::{Deserialize, Serialize};

use crate::query::caps::CapState;
use crate::{CapId, DeviceId, Name};

/// Most grants that one command names, which keeps its entry short.
pub const GRANTS_PER_CALL: usize = 4_096;

/// Which of the capabilities that can read are listed. The others are only counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listing {
    None,
    /// Those that have no parent, and are live or being renewed. Every other live one derives from these.
    /// One that an earlier release renewed may come more than once.
    Grants,
    All,
}

/// Who can read some paths of a share. The pages add up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// They may grant themselves anything.
    pub owners: Vec<Name>,
    /// They may fetch the paths without a grant. The publisher is among them if it is no owner.
    pub mirrors: Vec<Name>,
    /// The capabilities that are live, or still have units out, and cover any of the paths.
    pub count: u64,
    pub capabilities: Vec<Reader>,
    /// The cursor of the next page, if there is one.
    pub next: Option<u64>,
}

/// One capability that can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    pub id: CapId,
    pub parent: Option<CapId>,
    pub holder: Name,
    /// The team that the holder is, or is in.
    pub team: Option<Name>,
    /// If it has no parent: the device that answers for it.
    pub granted_by: Option<Name>,
    pub state: CapState,
    pub follows: bool,
    /// What it may write. It then reads nothing, and its count is of writes.
    pub writes: Option<crate::writing::Rights>,
    /// The version that it keeps from `prune`, unless it follows, has that from its parent, is a
    /// mirror's own or was revoked.
    pub keeps: Option<crate::Hash>,
    /// The most that can still be served under it without a top-up, apart from its children.
    pub reads_left: u64,
    /// See [`crate::query::CapView::is_low`].
    pub is_low: bool,
    /// Operations reported served under it, apart from its children.
    pub served: u64,
    /// Only a [link](crate::portal) has one, which may be empty.
    pub label: Option<String>,
}

/// What a share's grants show of some typed paths. The pages add up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spelling {
    /// The places in [`crate::Scope::apart`] of the items that a grant names, or names a part of.
    pub named: Vec<u32>,
    /// Whether any grant is live, apart from those for mirrors.
    pub has_live_grants: bool,
    /// The cursor of the next page, if there is one.
    pub next: Option<u64>,
}

/// What one owner added to a capability that another had issued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopUpView {
    pub id: CapId,
    pub holder: Name,
    pub share: Name,
    /// The reads that were not taken back.
    pub reads: u64,
    pub taken_back: u64,
    /// Of those, the reads that peers have yet to give back. They may turn out to have been served.
    pub owed: u64,
    /// What is left and what was taken back of its limit on leaves.
    pub leaves: u32,
    pub leaves_taken_back: u32,
    /// The capability was revoked when that owner's role ended, as it had used or passed on some.
    pub revoked: bool,
}

/// A running total of reads. Two of them, taken some time apart, give a rate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meter {
    pub device: Name,
    pub team: Option<Name>,
    /// The capability and its share. Without them the total is for all that the device ever held.
    pub cap: Option<(CapId, Name)>,
    pub served: u64,
}

/// A device's quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Most capabilities for the shares that it publishes.
    pub capabilities: u64,
    pub capabilities_in_use: u64,
    /// Most connections to any one peer.
    pub connections: u32,
}

/// What one device has read of one share since the group began to keep these totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub device: Name,
    /// The team that it is, or is in.
    pub team: Option<Name>,
    pub key: DeviceId,
    pub share: Name,
    /// Under the capabilities that it holds or held.
    pub own: Spent,
    /// Under those and all that was derived from them.
    pub subtree: Spent,
}

/// Units that are gone for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    pub served: u64,
    /// Lost with a peer. Each may have been served.
    pub forfeited: u64,
}

impl std::ops::AddAssign for Spent {
    fn add_assign(&mut self, more: Self) {
        self.served += more.served;
        self.forfeited += more.forfeited;
    }
}
