//! Questions to the ledger. They are free and change nothing.

use serde::{Deserialize, Serialize};

use crate::command::{Holding, Receipt, Version};
use crate::excludes::Basis;
use crate::fetching::{Fetchable, OnDemandMirror};
use crate::group::Endpoint;
pub use crate::history::Publication;
use crate::mirror::{Appointment, Claims, Lacked};
use crate::oversight::{Access, Limits, Listing, Meter, Spelling, TopUpView, Usage};
use crate::portal::{Portal, SentFile};
use crate::refill::Terms;
use crate::relay::RelayView;
pub use crate::routes::{Breadth, Mirror, Role, Routes, affinity};
use crate::team::{InvitationView, TeamView};
use crate::upkeep::Authority;
use crate::{CapId, DeviceId, Hash, Name, Origin, Position, RunId, Scope, ShareId, SharePath};

/// A question from a device. The comment on each names its [`Answer`]. A paged question starts at
/// cursor 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// `Receiving`: the caller's shares for which it takes deliveries.
    Receiving { cursor: u64 },
    /// `Resolved`: the one capability that the caller may see whose id starts with this text.
    Resolve(String),
    /// `Capability`. For whoever may revoke it.
    Capability(CapId),
    /// `Capabilities`: the live ones that the caller or its team holds, but for drawn leaves.
    Holdings { cursor: u64 },
    /// `Capabilities`: the subtree, each parent before its children.
    Tree { cap: CapId, cursor: u64 },
    /// `Outstanding`: what is still out under revoked capabilities of this holder, and under all
    /// that its removal revoked.
    OutstandingFor(Name),
    /// `Outstanding`: what is out under this capability, and under the revoked ones of its other ids.
    OutstandingUnder(CapId),
    /// `Reach`: how much of what this holder has the caller may revoke. The rows add up.
    ReachOver { holder: Name, cursor: u64 },
    /// `Routes`. For the holder, even once revoked, and for the share's mirrors. Any replica answers from what it has applied,
    /// and asks the leader only before it refuses.
    Routes { cap: CapId, path: SharePath, breadth: Breadth },
    /// `Names`: some of the peers that are appointed to `path` and not running. For the holder.
    StoppedPeers { cap: CapId, path: SharePath },
    /// `Share`.
    Share(Name),
    /// `Versions`: the newest, and the earlier ones that a peer holds, newest first. For owners.
    Versions(Name),
    /// `KeptVersions`: the next of the versions that a device must not delete, in the order of their roots.
    /// None for a share that has ended. For its owners and peers, and administrators.
    KeptVersions { share: Name, after: Option<Hash> },
    /// `Unheld`: the shares that `device` published or mirrored, and whose newest version no peer
    /// holds whole. For administrators.
    Unheld { device: Name, cursor: u64 },
    /// `Appointees`: the roles that `device` gave, and what its removal made of them. For administrators.
    Appointees { device: Name, cursor: u64 },
    /// `Shares`: those that the caller owns or is appointed to.
    Shares { cursor: u64 },
    /// `Shares`: all for an administrator, and otherwise as the last.
    VisibleShares { cursor: u64 },
    /// `Appointments`: all of a share's for its owners and administrators; otherwise the caller's.
    Mirrors { share: Name, with_publisher: bool, cursor: u64 },
    /// `Appointments`: the caller's own, in every share.
    Appointments { cursor: u64 },
    /// `Device`: the caller.
    Myself,
    /// `Devices`: all for an administrator or a relay. Others see themselves, and the owners and peers
    /// of the shares that they own, serve or can read.
    Devices { only_peers: bool, cursor: u64 },
    /// `KeyList`: the latest removed devices, in the order of removal. The cursor is how many to skip.
    RemovedKeys { cursor: u64 },
    /// `KeyList`: the members, in the order of joining. Empty except for an administrator or a relay.
    MemberKeys { cursor: u64 },
    /// `Audit`: only what concerns the caller unless it is an administrator. Oldest first, except
    /// that a record with `revoked_with` follows its capability's issue.
    Audit { filter: AuditFilter, cursor: u64 },
    /// `Roots`: for each following capability and number, that version's root if the following
    /// capability has named it. For the peers of its share, and up to a page.
    NamedRoots(Vec<(CapId, u64)>),
    /// `Relays`.
    Relays,
    /// `Keys`: those of these, up to a page, that are members'.
    Members(Vec<DeviceId>),
    /// `Basis`: what the share's next version must build on. For its owners.
    Basis(Name),
    /// `Replacements`: those of these traces that a version of the share has replaced. For its owners.
    Replacements { share: Name, traces: Vec<u64> },
    /// `Authors`: the deliveries that made the version with this number, unless they are forgotten. For owners.
    Authors { share: Name, number: u64 },
    /// `Fetchable`: what the caller may fetch as a mirror, in every share.
    Fetchable { cursor: u64 },
    /// `OnDemand`: a share's on-demand mirrors. Only owners and administrators see other devices'.
    OnDemand { share: Name, cursor: u64 },
    /// `Authority`: what the device with this key may ask of the share's mirrors.
    Authority { share: Name, device: DeviceId },
    /// `Access`: who can read any of `scope`. For the share's owners and administrators.
    Access { share: Name, scope: Scope, list: Listing, cursor: u64 },
    /// `Outstanding`: what is still out under the revoked grants that cover any of `scope`. For the same.
    OutstandingIn { share: Name, scope: Scope },
    /// `Meters`: the capabilities that may be reading and that the caller may revoke, and for an
    /// administrator every device.
    Meters { cursor: u64 },
    /// `Limits`. For that device and administrators.
    Limits(Name),
    /// `Quotas`: how many connections to one peer each of these keys may have, up to a page.
    Connections(Vec<DeviceId>),
    /// `Capabilities`: the caller's live ones for copying this share.
    CopyHoldings { share: ShareId, cursor: u64 },
    /// `Usage`, for administrators. Each page [reads every record](Query::reads_every_record).
    Usage { cursor: u64 },
    /// `Origin`: where the share with this number has it from.
    Origin(ShareId),
    /// `Claims`: the next of the earlier versions that the caller has held, by root. For its mirrors.
    Claims { share: Name, after: Option<Hash> },
    /// `Lacked`: the next of the granted versions that `peer` lacks, by root. For that mirror, the
    /// share's owners and administrators.
    Lacked { share: Name, peer: Name, after: Option<Hash> },
    /// `Endpoints`: a few running mirrors that have reported the newest version's manifest. For its mirrors.
    ManifestHolders(Name),
    /// What a device added, as an owner, to capabilities that others had issued.
    TopUps { device: Name, cursor: u64 },
    /// Which items of `scope` a grant of the share names. For its owners and administrators.
    Spelling { share: Name, scope: Scope, counts_writers: bool, cursor: u64 },
    /// `Portal`: that of this device.
    Portal(Name),
    /// `Capability`: the link whose secret has this hash. For whoever may revoke it.
    Link(Hash),
    /// `Capability`: as the caller reads under it. For its team's, the id and any revocation are
    /// those of its own leaf.
    OwnLeaf(CapId),
    /// `Device`. For administrators, and the managers of its team.
    Device(Name),
    /// `Teams`: all for an administrator, and otherwise those that the caller is in or manages.
    Teams { cursor: u64 },
    /// `Invitations`: the open ones that the caller may cancel.
    Invitations { cursor: u64 },
    /// `Grants`: those of `ids` that are live. For administrators, and the share's present and former owners.
    LiveGrants { share: Name, ids: Vec<CapId> },
    /// `TeamSize`: how many devices the holder `team:NAME` has. `None` unless the caller is in it,
    /// manages it or owns a share.
    TeamSize(Name),
    /// `Suspects`: the latest versions that may have changed `path`, newest first, as far as a following
    /// capability can read back. Each has the root of the version before it, and who made it. For owners.
    Suspects { share: Name, path: SharePath },
    /// `Tags`. For the share's owners and administrators.
    Tags(Name),
    /// `Chosen`. For an owner, and for a full copy on behalf of an owner or a holder.
    Choose { share: Name, asker: crate::history::Asker, name: crate::history::VersionName },
    /// `History`. For the same.
    History(Box<crate::history::Search>),
}

impl Query {
    /// Whether it is about one record, or a few that it names. A read or a revocation may wait for it.
    pub fn reads_one_record(&self) -> bool {
        matches!(
            self,
            Self::Resolve(_)
                | Self::Capability(_)
                | Self::OwnLeaf(_)
                | Self::Myself
                | Self::NamedRoots(_)
                | Self::Members(_)
                | Self::Connections(_)
                | Self::Authority { .. }
                | Self::Origin(_)
        )
    }

    /// Whether it takes so long that a grantor must answer it from a copy of the ledger.
    pub fn reads_every_record(&self) -> bool {
        use Query::{Access, OutstandingIn, Spelling, TopUps, Usage};
        matches!(
            self,
            Access { .. } | OutstandingIn { .. } | Usage { .. } | TopUps { .. } | Spelling { .. }
        )
    }
}

/// The reply to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Receiving(Page<crate::writing::Receiving>),
    Resolved(CapId),
    Capability(Box<CapView>),
    Capabilities(Page<CapView>),
    Outstanding(Receipt),
    Reach(Page<Reach>),
    Routes(Routes),
    Names(Vec<Name>),
    Share(ShareView),
    Versions(Vec<VersionView>),
    KeptVersions(Vec<KeptVersion>),
    Unheld(Page<UnheldShare>),
    Appointees(Page<Appointee>),
    Shares(Page<ShareView>),
    Appointments(Page<Appointment>),
    Device(DeviceView),
    Devices(Page<DeviceView>),
    Audit(Page<AuditRecord>),
    Keys(Page<DeviceId>),
    KeyList(KeyList),
    Roots(Vec<Result<Hash, NoRoot>>),
    Relays(Vec<RelayView>),
    Basis(Basis),
    Replacements(Vec<Replacement>),
    Authors(Vec<(Name, crate::writing::Delivery)>),
    Fetchable(Page<Fetchable>),
    OnDemand(Page<OnDemandMirror>),
    Authority(Authority),
    Access(Access),
    Meters(Page<Meter>),
    Limits(Limits),
    Quotas(Vec<u32>),
    Usage(Page<Usage>),
    Origin(Origin),
    Claims(Option<Claims>),
    Lacked(Lacked),
    Endpoints(Vec<Endpoint>),
    TopUps(Page<TopUpView>),
    Spelling(Spelling),
    Portal(Portal),
    Teams(Page<TeamView>),
    Invitations(Page<InvitationView>),
    Grants(Vec<CapId>),
    TeamSize(Option<u32>),
    Suspects(Vec<(Hash, Vec<Name>)>),
    Tags(Vec<crate::history::Tag>),
    Chosen(crate::history::Chosen),
    History(Page<crate::history::Found>),
}

/// Part of a long answer. Always fits one frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub rows: Vec<T>,
    /// The cursor of the next page, if there is one.
    pub next: Option<u64>,
}

/// Part of a list that grows at its end, and may be cut at its start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyList {
    pub page: Page<DeviceId>,
    /// The cursors that the list has now.
    pub kept: std::ops::Range<u64>,
}

impl KeyList {
    /// The cursor of what follows this page, now or later.
    pub fn rest(&self) -> u64 {
        self.page.next.unwrap_or(self.kept.end)
    }
}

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
    /// what it may waste. Only [`Query::OwnLeaf`] tells.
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

/// What an [`Appointee`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceRole {
    Administrator,
    Owner,
    Mirror,
    Manager,
}

/// A device as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceView {
    pub name: Name,
    pub id: DeviceId,
    pub admin: bool,
    pub removed: bool,
    /// The team that it is in, or was in when it was removed.
    pub team: Option<Name>,
    /// Whether it has none of that team's rights, as a restore did not trust it.
    pub suspended: bool,
    /// Its latest run as a serving peer, ended or not.
    pub run: Option<RunId>,
    /// Where that run listens, unless it has ended.
    pub address: Option<String>,
    /// All the [`crate::ways::Ways`] to it, of which `address` is the first.
    pub ways: Option<String>,
    /// Units that its runs hold.
    pub holding: u64,
    /// Operations reported served under capabilities that it holds or held. Only the device itself
    /// and administrators are told.
    pub reads: Option<u64>,
}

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
