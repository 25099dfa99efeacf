//! Teams: devices that are admitted, granted to and removed together.
//!
//! A team holds capabilities under the name `team:NAME`. Nothing is read under those directly. Each
//! member *draws* one pooled leaf from each, so it has a window of its own and shares the count.

use serde::{Deserialize, Serialize};

use crate::receipt::Receipt;
use crate::{CapId, Hash, InvitationId, Name};

/// A change that concerns a team. Each `team` is without `team:`. The comment on each names its
/// [`Done`](crate::command::Done).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TeamCommand {
    /// `Ok`. For administrators. With no `limit` on devices, the team has room for
    /// [`crate::limits::DEFAULT_TEAM_DEVICES`], and for any more that an administrator admits.
    Add { team: Name, limit: Option<u32> },
    /// `Ok`. For administrators. Refused if the team has more devices.
    SetLimit { team: Name, limit: u32 },
    /// `Ok`. An administrator puts a device that has no team in this one.
    AddMember { team: Name, device: Name },
    /// `Revoked`. An administrator takes a device out, which ends all that it has of the team's.
    TakeOut { team: Name, device: Name },
    /// `Ok`. For administrators. The device also becomes a member, unless it stays `outside`.
    AddManager { team: Name, device: Name, outside: bool },
    /// `Ok`. For administrators. The device's invitations to the team end.
    DismissManager { team: Name, device: Name },
    /// `Ok`. For administrators and the team's managers. `secret_hash` is as for a single device.
    Invite { team: Name, secret_hash: Hash, uses: u32 },
    /// `Ok`. Ends an invitation of either kind. For those who could have made it.
    Cancel { invitation: InvitationId },
    /// `Issued`: the caller's leaf of a capability that its team holds. A repeat gives the same leaf.
    Draw { cap: CapId },
    /// `TeamRemoved`. Like `RemoveDevice` for every member at once, and ends the team. For
    /// administrators outside it.
    Remove { team: Name, destroyed: bool, heir: Option<Name> },
    /// `Left`. The caller removes itself, unless no administrator would remain or it is a share's last owner.
    Leave,
}

impl TeamCommand {
    /// Whether it takes access away.
    pub fn ends_access(&self) -> bool {
        use TeamCommand::{Cancel, DismissManager, Remove, TakeOut};
        matches!(self, Remove { .. } | TakeOut { .. } | DismissManager { .. } | Cancel { .. })
    }
}

/// What the removal of a team has ended. It is stored. Each list has up to [`crate::limits::PAGE_ROWS`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TeamReceipt {
    pub receipt: Receipt,
    /// The devices that this call removed. 0 on a repeat.
    pub devices: u64,
    /// The open invitations that it cancelled.
    pub invitations: Vec<InvitationId>,
    /// The shares that it passed on.
    pub shares: Vec<Name>,
    /// The members that had or gave a role, so that there is more to ask about them.
    pub with_roles: Vec<Name>,
}

/// A team as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TeamView {
    pub name: Name,
    pub removed: bool,
    /// Its members that were not removed.
    pub devices: u32,
    /// The most that it may have.
    pub limit: u32,
    pub managers: Vec<Name>,
}

/// An invitation that can still be used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationView {
    pub id: InvitationId,
    /// The device that it admits, unless it is a team's.
    pub name: Option<Name>,
    pub team: Option<Name>,
    pub admin: bool,
    pub by: Name,
    /// How many more devices it admits.
    pub uses_left: u32,
    pub used: u32,
}

/// A team's name as it was given, without the ending that it gets when a newer team takes that name.
pub fn first_name(team: &Name) -> String {
    team.without_team().as_str().split(".removed-").next().unwrap_or_default().into()
}

/// The key under which the reads of a team's forgotten members are added up.
pub fn key_of_forgotten(team: &Name) -> crate::DeviceId {
    crate::DeviceId(blake3::derive_key("countdown forgotten members", first_name(team).as_bytes()))
}
