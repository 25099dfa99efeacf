//! Questions to the ledger. They are free and change nothing.

mod audit;
pub(crate) mod caps;
mod devices;
mod shares;

use serde::{Deserialize, Serialize};

pub use self::audit::{AuditAction, AuditFilter, AuditRecord};
pub use self::caps::{CapState, CapView, NoRoot, Reach, Units};
pub use self::devices::{DeviceRole, DeviceView};
pub use self::shares::{
    Appointee, Confirmer, KeptVersion, Replacement, RoleFate, ShareView, UnheldShare, VersionView,
    WatchTrouble,
};
use crate::command::Receipt;
use crate::excludes::Basis;
use crate::fetching::{Fetchable, OnDemandMirror};
use crate::group::Endpoint;
pub use crate::history::Publication;
use crate::mirror::{Appointment, Claims, Lacked};
use crate::oversight::{Access, Limits, Listing, Meter, Spelling, TopUpView, Usage};
use crate::portal::Portal;
use crate::relay::RelayView;
pub use crate::routes::{Breadth, Mirror, Role, Routes, affinity};
use crate::team::{InvitationView, TeamView};
use crate::upkeep::Authority;
use crate::{CapId, DeviceId, Hash, Name, Origin, Scope, ShareId, SharePath};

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
