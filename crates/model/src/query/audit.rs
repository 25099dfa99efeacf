//! The audit trail, and how to filter it.

use serde::{Deserialize, Serialize};

use crate::portal::SentFile;
use crate::{CapId, Name, Position, Scope};

/// One change of permissions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// Its place in the trail.
    pub number: u64,
    pub position: Position,
    /// By the clock of the grantor that took the request. For people only.
    pub at_unix_ms: u64,
    /// `None` for what the upgrade from format 2 did.
    pub by: Option<Name>,
    pub action: AuditAction,
    /// The holder, or the device that was admitted, removed, appointed, dismissed, or made or
    /// unmade an owner.
    pub device: Option<Name>,
    /// The team that the record is about, or else the one that `device` is in.
    pub team: Option<Name>,
    /// The peer that allowed or denied `device`.
    pub peer: Option<Name>,
    pub share: Option<Name>,
    pub cap: Option<CapId>,
    pub parent: Option<CapId>,
    /// The ancestor whose revocation ended `cap`, if that one's own record is not shown.
    pub revoked_with: Option<CapId>,
    pub scope: Option<Scope>,
    /// What `cap` may write. `None` if it reads.
    pub writes: Option<crate::writing::Rights>,
    /// Reads granted or added; for a revocation, the units outstanding.
    pub units: u64,
    /// Operations reported served under `cap` itself so far.
    pub served: u64,
    /// Units of `cap` itself that were lost with a peer. Each may have been served.
    pub forfeited: u64,
    /// Units of `cap` itself that are not yet reported served or returned.
    pub outstanding: u64,
    /// That of `cap`, if it is a [link](crate::portal).
    pub label: Option<String>,
    /// The file that was delivered, unless the trail has had to drop that.
    pub sent: Option<Box<SentFile>>,
}

/// Which records of the audit trail to show. Each field that is set narrows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditFilter {
    /// Those about this capability, its replacements, and all that derives from them.
    pub cap: Option<CapId>,
    /// Those about this device or by it, and about all that derives from what it held or granted.
    pub device: Option<Name>,
    pub share: Option<Name>,
    /// The earliest [`AuditRecord::at_unix_ms`].
    pub since_unix_ms: u64,
    /// Leaves out what mirrors have done with their grants to themselves.
    pub hides_mirrors: bool,
}

impl AuditFilter {
    /// Of any share and time.
    pub fn about(cap: Option<CapId>, device: Option<Name>) -> Self {
        Self { cap, device, ..Self::default() }
    }
}

/// The kinds of [`AuditRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    Invited,
    Joined,
    Removed,
    Destroyed,
    Published,
    Appointed,
    Dismissed,
    Granted,
    Delegated,
    ToppedUp,
    Renewed,
    Revoked,
    OwnerAdded,
    OwnerRemoved,
    /// The group was made from a backup, which ended every capability and invitation above.
    Restored,
    Pruned,
    Unshared,
    AppointedOnDemand,
    /// A mirror took one of its leaves for [fetching](crate::fetching).
    GrantedFetches,
    /// The limit on leaves rose by `units`.
    LeavesAdded,
    /// `peer` will mirror for `device`, or without one for everyone. `units` are its limit in bytes, or 0.
    Allowed,
    Denied,
    /// The device's quota is now `units`.
    LimitedCapabilities,
    LimitedConnections,
    /// The device stopped being an administrator, as that role rested on one that was removed.
    Demoted,
    /// The count fell by `units`, as the owner that had added them lost its role.
    TakenBack,
    /// The same for the limit on leaves.
    LeavesTakenBack,
    /// The device takes deliveries for these paths.
    Receives,
    StoppedReceiving,
    /// The capability became a [link](crate::portal).
    Linked,
    /// A portal has sent a whole file under it.
    Delivered,
    /// `units` are the team's limit on devices.
    TeamAdded,
    LimitedDevices,
    /// An administrator put the device in the team.
    MemberAdded,
    MemberRemoved,
    ManagerAdded,
    ManagerRemoved,
    /// An invitation to the team ended with `units` uses left.
    InvitationCancelled,
    /// A member took its leaf of a capability that its team holds.
    Drew,
    /// A member lost the use of a capability that its team holds, and had no live leaf of it.
    ShutOut,
    /// Like `Delivered`, but some bytes were on their way when a reply was cut off.
    Unconfirmed,
    /// `units` are how many more windows the holder may read through.
    WindowsAdded,
    /// The holder made a child of its capability into one of those.
    WindowOpened,
    /// `units` are the version's number.
    Tagged,
    Untagged,
    /// A mirror's grant to itself, for copying. It is only stored, and a record shows it as `Granted`.
    GrantedCopy,
}
