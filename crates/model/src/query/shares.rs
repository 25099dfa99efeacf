//! What answers say of a share, its versions and its appointments.

use serde::{Deserialize, Serialize};

use crate::command::Version;
use crate::history::Publication;
use crate::{Hash, Name, Scope, ShareId};

use super::devices::DeviceRole;

/// A share as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareView {
    pub id: ShareId,
    pub name: Name,
    /// The name that the device had which made the share. It never changes.
    pub creator: Name,
    /// The device that published the newest version. It serves that in place, and is no mirror.
    pub publisher: Name,
    /// Whether that device lacks some files of the newest version, as after `share --path`.
    pub publisher_has_part: bool,
    /// See [`crate::command::Command::LeaveToMirrors`].
    pub is_left_to_mirrors: bool,
    /// Whether files of the newest version may have gone with a peer that was removed or dismissed.
    pub has_lost_a_source: bool,
    /// The number and paths of the latest version that it holds from its time as a mirror. That is a
    /// damaged one only if it has no other. Only owners and administrators are told.
    pub publisher_holds: Option<(u64, Scope)>,
    /// Who may publish, grant, top up and appoint, in the order of joining.
    pub owners: Vec<Name>,
    pub newest: Version,
    /// The number of `newest`.
    pub number: u64,
    /// Whether it was unshared, and not published since.
    pub ended: bool,
    /// The number of the first version after its last `unshare`, or 0.
    pub resumed: u64,
    /// The number of the last version that may have replaced files of which the group has no trace.
    pub untraced: u64,
    /// The groups that it was restored from, oldest first, each with the number of its backup's newest
    /// version. Later numbers of those groups stand for lost versions. Release 0.6 recorded none.
    pub ancestors: Vec<(crate::GroupId, u64)>,
    /// Set from a restore until the share is published again. `newest` may have been replaced.
    pub unconfirmed: Option<Confirmer>,
    /// All of them for owners and administrators, up to a page; otherwise the caller's own.
    pub appointments: Vec<(Name, Scope)>,
    /// How many of those there are, also beyond the page.
    pub mirrors: u64,
    /// How many on-demand mirrors it has.
    pub on_demand: u64,
    /// Only for owners and administrators.
    pub watch_troubles: Vec<WatchTrouble>,
}

/// Why a device's `share --watch` has fallen behind its folder, as it last reported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchTrouble {
    pub device: Name,
    pub since_unix_ms: u64,
    /// Safe to print.
    pub why: String,
}

/// The last version that replaced or deleted a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// A hash of the file's path and content.
    pub trace: u64,
    pub number: u64,
    /// Whether the device that asks published it.
    pub is_own: bool,
}

/// Who owned a restored share in the backup. Any owner's next publication confirms the share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Confirmer {
    /// Only its publisher.
    Publisher,
    AnyOwner,
}

/// One version of a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionView {
    /// Counts the share's versions from 1.
    pub number: u64,
    pub version: Version,
}

/// A version that is recent, that a mirror holds, or that a tag or a live capability names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptVersion {
    pub root: Hash,
    /// `None` if only a capability remembers it.
    pub view: Option<VersionView>,
    /// `None` also if it has expired, or a release before 0.4 published it.
    pub published: Option<Publication>,
    /// The live capabilities that name it and do not take it from a parent, mirrors' own included.
    pub grants: u64,
    /// Whether it has a tag, or one of those pins it for a holder and is not a mirror's own.
    pub has_holders: bool,
    pub is_tagged: bool,
    /// The mirrors that hold their paths of it.
    pub mirrors: u64,
    /// Whether there are none, and a mirror that should hold it has reported that it lacks a part.
    pub is_lost: bool,
}

/// A share whose newest version no peer holds whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnheldShare {
    pub share: Name,
    /// The number of that version.
    pub newest: u64,
    /// The number of the latest version that a peer does hold whole.
    pub latest_whole: Option<u64>,
}

/// A member that can reach a share, or any, without being granted it. It is stored.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Appointee {
    pub device: Name,
    pub role: DeviceRole,
    /// An administrator has none. For a manager it is `team:NAME`.
    pub share: Option<Name>,
    /// It is the role of an on-demand mirror, which a device may have beside that of a full one.
    pub on_demand: bool,
    /// Who gave it: the device that was asked about, or one whose own role rested on that device.
    pub by: Name,
    pub fate: RoleFate,
}

/// What the removal of the device that gave a role makes of it. It is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoleFate {
    /// That device is a member, or has an heir.
    Stays,
    /// The removal has yet to judge it. One that release 0.6 left unfinished must be repeated.
    Ending,
    Ended,
    /// Kept: the remover has it.
    Remover,
    /// Kept: the share would have no owner otherwise.
    LastOwner,
    /// Kept: no other peer serves all of the newest version.
    OnlyCopy,
    /// Kept: a device that remains gave it too.
    OtherGiver,
    /// Ended, though no other mirror holds as much of the earlier version of this number.
    EndedWithVersion(u64),
}

impl RoleFate {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Ended | Self::EndedWithVersion(_))
    }
}
