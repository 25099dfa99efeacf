//! What answers say of a capability.

use serde::{Deserialize, Serialize};

use crate::command::Holding;
use crate::refill::Terms;
use crate::{CapId, Name};

/// A capability as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapView {
    pub id: CapId,
    pub parent: Option<CapId>,
    pub state: CapState,
    pub holder: Name,
    pub share: Name,
    /// With the root that it names now.
    pub terms: Terms,
    pub follows: bool,
    pub pooled: bool,
    /// It is a member's leaf of its parent, which a team holds.
    pub drawn: bool,
    /// The limit on leaves. For a team it is that of each member.
    pub leaves: u32,
    /// How many windows its holder may read through, its own included.
    pub windows: u32,
    /// It is a further window of its parent.
    pub is_window: bool,
    pub units: Units,
    /// The most that can still be served under it without a top-up, apart from its children.
    pub reads_left: u64,
    /// Whether that is down to a [small part](crate::limits::LOW_PART) of what it had.
    pub is_low: bool,
    /// Only a half of an [edit capability](crate::writing) has one.
    pub other_half: Option<CapId>,
    /// If others draw on the same count: the units, spent or not, by which the asking device sizes
    /// what it may waste. Only [`super::Query::OwnLeaf`] tells.
    pub portion: Option<u64>,
    /// Operations reported served under it and everything derived from it.
    pub subtree_served: u64,
    /// Units out on peers under it and everything derived from it.
    pub subtree_outstanding: u64,
    /// The most that a revocation could leak: 64 for each live capability of the subtree, plus the
    /// units outstanding under its revoked ones.
    pub worst_leak: u64,
    /// Who holds `subtree_outstanding`, most first. Empty in pages.
    pub held_by: Vec<Holding>,
    /// If it draws on another's count that has no unit free, who holds those that are out. Empty in pages.
    pub pool_held_by: Vec<Name>,
    /// Only a [link](crate::portal) has one, which may be empty.
    pub label: Option<String>,
}

/// One holder's capabilities, by whether the caller may revoke them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Those that it may revoke, or that are revoked already.
    pub within: u64,
    /// Those that it may not, and under which reads can still be served.
    pub beyond: u64,
}

/// Whether a capability can be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CapState {
    Live,
    /// No unit is free, or may yet come back.
    Exhausted,
    Revoked,
    /// It gives nothing until the command that issues it has finished.
    Unconfirmed,
}

/// Where a count has gone: `granted` is the sum of the rest. What pooled descendants draw counts as
/// `outstanding`, `served` and `forfeited` here. For a pooled capability `granted` is its ceiling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Units {
    pub granted: u64,
    pub free: u64,
    pub delegated: u64,
    pub outstanding: u64,
    pub served: u64,
    pub forfeited: u64,
    pub returned: u64,
}

/// Why a peer is not told the root of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoRoot {
    /// The capability has not named it.
    Unnamed,
    /// The peer does not serve the share, though it may still hold units.
    NotAppointed,
    /// The capability has not named it and never will, as it is revoked or forgotten.
    Ended,
}
