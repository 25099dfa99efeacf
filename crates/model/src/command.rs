//! Requests that change the ledger.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::consent::Consent;
use crate::excludes::{Basis, ShareExcludes};
use crate::mirror::{CopyReport, Finding};
use crate::portal::{Portal, SentFile};
use crate::query::{Appointee, Page};
pub use crate::receipt::{Holding, Receipt};
use crate::team::{TeamCommand, TeamReceipt};
pub use crate::version::Version;
use crate::{CapId, Hash, Name, Position, Refusal, RunId, Scope, ShareId};

/// Makes a retried command take effect once. The ledger remembers each issuer's latest results by
/// `nonce`, and refuses an unknown nonce whose `floor` lies before the results it has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// A committed position that the issuer saw before it first sent the command.
    pub floor: Position,
    pub nonce: u64,
}

/// A [`RequestId::nonce`] that the sender chose and kept before it sent the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestName(pub NonZeroU64);

/// This bit of a nonce makes a request *provisional*: what it issues to others works only after
/// [`Command::ConfirmRequest`]. The log stores requests, so they can gain no field for that.
pub const PROVISIONAL: u64 = 1 << 63;

impl RequestName {
    /// The name of a [provisional](PROVISIONAL) request.
    pub fn from_random(bits: u64) -> Self {
        Self(NonZeroU64::new(bits | PROVISIONAL).expect("a bit is set"))
    }
}

impl fmt::Display for RequestName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for RequestName {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let mut bytes = [0; 8];
        let nonce = hex::decode_to_slice(text, &mut bytes).ok().map(|()| u64::from_be_bytes(bytes));
        nonce.and_then(NonZeroU64::new).map(Self).ok_or_else(|| {
            Refusal::BadInput("a request has 16 hex digits; copy them all from the error".into())
        })
    }
}

/// A change that a device asks for. The comment on each names its [`Done`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// `Ok`. `secret_hash` is the BLAKE3 hash of the invitation's secret.
    Invite { name: Name, secret_hash: Hash, admin: bool },
    /// `Joined`. The only command open to a key that the group does not know.
    Join { secret: [u8; 32] },
    /// `Removed`. With `destroyed`, what the device held as a peer is forfeited. The shares that
    /// only it owns pass to `heir` as they are, or else to the caller with no grant or mirror left.
    /// What it granted of any share passes to `heir` too, or else is revoked. So do the roles that rest
    /// only on it: see [`crate::query::RoleFate`]. A repeat may name no other heir.
    RemoveDevice { name: Name, destroyed: bool, heir: Option<Name> },
    /// `Published`. Creates a share, or makes `version` the newest of one that the caller owns.
    /// The caller becomes its publisher.
    Publish { share: Name, version: Version },
    /// `Ok`, or `Revoked` if it removes any. For the share's owners and administrators. At least one
    /// owner must be left. A former owner stops mirroring the share. What it granted to itself is
    /// revoked, and so are the following capabilities of the share that it holds or granted.
    ChangeOwners { share: Name, add: Vec<Name>, remove: Vec<Name> },
    /// `Ok`. Lets `peer` serve `scope` of the share, in place of any earlier appointment. Revokes
    /// the capabilities that it has for copying anything else.
    Appoint { share: Name, peer: Name, scope: Scope },
    /// `Revoked`. Ends a peer's appointments of both kinds, and revokes the capabilities issued for them.
    Dismiss { share: Name, peer: Name },
    /// `Issued`. Root capabilities for the share's newest version. Only an owner may, except that
    /// a mirror may grant itself one leaf `for_mirror`, within its appointment. Any other grant is
    /// refused unless peers hold all its paths in that version.
    Grant { share: Name, issue: Issue, for_mirror: bool },
    /// `Issued`. Children of a pooled parent are pooled whatever `pooled` says, and those of a
    /// following capability follow. A member's leaf counts as pooled only if its team's capability is.
    Delegate { parent: CapId, issue: Issue, pooled: bool },
    /// `Ok`.
    TopUp { cap: CapId, reads: u64 },
    /// `Renewed`. Only for the issuer's side: a holder could otherwise dodge a revocation. All that
    /// was delegated from the capability is revoked with it.
    Renew { cap: CapId },
    /// `Revoked`. If the capability was renewed, its replacement is revoked too.
    Revoke { cap: CapId },
    /// `Revoked`. Everything that `holder` holds and the caller may revoke. An owner or an
    /// administrator also ends its appointments.
    RevokeHolder { holder: Name },
    /// `Started`. Refused as superseded unless `previous` is the device's latest run.
    StartRun { previous: Option<RunId>, location: RunLocation, address: String },
    /// `Ok`. The run has stopped serving: what it still holds is forfeited and leaves the window.
    EndRun { run: RunId },
    /// `Issued`. A mirror grants itself one leaf `for_mirror`, for its whole appointment in the
    /// newest version, in one that it missed, or in one that a live capability names.
    GrantCopy { share: Name, root: Hash, reads: u64 },
    /// `Ok`. A mirror says how its copy stands.
    ReportCopy { share: Name, report: CopyReport },
    /// `Renewed`. Like `Renew`, but refused while anything delegated from the capability is live.
    RenewAlone { cap: CapId },
    /// `Ok`. Gives a mirror a new target, which it completes only by hashing its whole copy. For the
    /// share's owners, administrators and the mirror itself.
    VerifyCopy { share: Name, peer: Name },
    /// `Issued`. Like `Grant`, for the version `root`. With [`crate::following::NEWEST`] they follow.
    GrantVersion { share: Name, root: Hash, issue: Issue },
    /// `Ok`. Keeps only the newest `keep` versions and those that a live capability names, and has
    /// the mirrors delete the rest. For the share's owners.
    Prune { share: Name, keep: u64 },
    /// `Revoked`. Ends a share until it is published again, and has the mirrors delete their copies.
    /// Without `revoke` it is refused while a grant is live. For the share's owners.
    Unshare { share: Name, revoke: bool },
    /// `Ok`. Gives each mirror a new target, which it completes only by looking at every file's size
    /// and times. For the share's owners.
    CheckCopies { share: Name },
    /// `Issued`. Like `Delegate`, but the children stay at the version that the parent names now.
    DelegatePinned { parent: CapId, issue: Issue, pooled: bool },
    /// `Ok`. Like `Invite`, for a device that may then run a relay.
    InviteRelay { name: Name, secret_hash: Hash },
    /// `Ok`. A relay says where it listens. It stays listed until it is removed.
    StartRelay { address: String },
    /// `Published`. Like `Publish`, and sets the share's excludes. Refused if the share has changed
    /// since its publisher saw `basis`.
    PublishOn { share: Name, basis: Box<Basis>, version: Version, excludes: ShareExcludes },
    /// `Ok`. Lets `peer` serve `scope` of the share by fetching what is read through it, in place of any
    /// earlier such appointment. An appointment to keep a copy stays as it is.
    AppointOnDemand { share: Name, peer: Name, scope: Scope },
    /// `Issued`: all of the caller's live leaves for [fetching](crate::fetching). A mirror first grants
    /// itself more, until it has `leaves` or one for each other peer of the share.
    GrantFetches { share: Name, leaves: u32 },
    /// `Ok`. An owner says why its watch of a share is in trouble. An empty reason says that it runs
    /// without trouble, and none that there is no watch.
    ReportWatch { share: Name, trouble: Option<String> },
    /// `Revoked`. Every grant of the share, or `only` these, up to [`crate::oversight::GRANTS_PER_CALL`].
    /// For its owners and administrators. Appointments stay.
    RevokeGrants { share: Name, only: Option<Vec<CapId>> },
    /// `Ok`. Like `TopUp`, and adds to the limit on leaves. `reads` may be 0.
    AddLeaves { cap: CapId, leaves: u32, reads: u64 },
    /// `Revoked`. A peer's word on up to [`crate::limits::OWNERS`] owners, or without them on everyone.
    /// It ends the appointments that the peer no longer accepts. For that peer and administrators.
    SetConsent { peer: Name, owners: Option<Vec<Name>>, consent: Consent },
    /// `Ok`. Changes the quotas that are given. For administrators.
    SetLimits { device: Name, capabilities: Option<u64>, connections: Option<u64> },
    /// Like `ChangeOwners`, but all that a former owner granted to others stays.
    ChangeOwnersKeepingGrants { share: Name, add: Vec<Name>, remove: Vec<Name> },
    /// `Ok`. A mirror says what it has found of up to a page of the earlier versions that it has held.
    ReportClaims { share: Name, findings: Vec<(Hash, Finding)> },
    /// Like `PublishOn`, by a device that lacks some of the version's files, as after `share --path`.
    PublishPart { share: Name, basis: Box<Basis>, version: Version, excludes: ShareExcludes },
    /// Like `PublishOn` or `PublishPart`. It also records the traces of up to
    /// [`TRACES_PER_CALL`](crate::limits::TRACES_PER_CALL) files that the version replaces or deletes.
    PublishChanges {
        share: Name,
        basis: Box<Basis>,
        version: Version,
        excludes: Box<ShareExcludes>,
        has_only_part: bool,
        replaced: Box<[u64]>,
    },
    /// `Revoked`. What the caller's own grant or delegation `request` issued. If that has not taken
    /// effect yet, it never will.
    RevokeRequest { request: RequestName },
    /// `Issued`. An owner or an administrator grants itself one leaf, to look up paths in a version.
    GrantLookup { share: Name, root: Hash, scope: Option<Scope> },
    /// `Ok`. An owner takes [deliveries](crate::writing) for `scope`, in place of what it took before,
    /// or with none stops. Refused if another owner receives any of those paths.
    Receive { share: Name, scope: Option<Scope> },
    /// `Ok`. Like `Prune` at the time when the version numbered `newest` was the newest. All later
    /// ones stay too.
    PruneAsOf { share: Name, keep: u64, newest: u64 },
    /// `Ok`. An owner adds up to [`TRACES_PER_CALL`](crate::limits::TRACES_PER_CALL) traces that no
    /// `PublishChanges` gave to this group, each with the number of the version that withdrew the file.
    AddTraces { share: Name, traces: Box<[(u64, u64)]> },
    /// `Ok`. A member says where browsers reach its [portal](crate::portal). Its first check key stays.
    StartPortal(Portal),
    /// `Ok`. The portal that holds `cap` is to read under it for whoever shows the secret with this
    /// hash. For the issuer's side, and only once.
    MakeLink { cap: CapId, secret_hash: Hash, label: String },
    /// `Ok`. A portal adds up to [`crate::portal::FILES_PER_CALL`] deliveries to the audit trail.
    RecordSent(Vec<SentFile>),
    /// See each [`TeamCommand`].
    Team(TeamCommand),
    /// `Ok`. The caller has the ids that its [provisional](PROVISIONAL) `request` issued, so those
    /// capabilities may work.
    ConfirmRequest { request: RequestName },
    /// `Ok`. An owner says whether the publisher may lack files that it has published, because it has
    /// left them to the mirrors. No removal then counts it as a whole copy.
    LeaveToMirrors { share: Name, has_left: bool },
    /// Like `Delegate`, or with `pin` like `DelegatePinned`. Refused unless `writes` says truly what
    /// the parent counts.
    DelegateOfKind { parent: CapId, issue: Issue, pooled: bool, pin: bool, writes: bool },
    /// Like `TopUp`, or with `leaves` like `AddLeaves`. Any `units` must be of the capability's kind.
    TopUpOfKind { cap: CapId, units: u64, leaves: Option<u32>, writes: bool },
    /// Like `RecordSent`, for files of which the portal cannot tell whether some bytes have left.
    RecordUnconfirmed(Vec<SentFile>),
    /// `Ok`. An owner tells a restored group of a version that it published after the backup, which
    /// becomes the newest. Only until the share is published again.
    TakeUp { share: Name, later: Box<crate::lineage::Published>, has_only_part: bool },
    /// `Published`. Like `PublishChanges`, and records what made the version. Only a receiver may name
    /// deliveries, and is refused once the capability of any is revoked.
    Commit(Box<crate::writing::Commit>),
    /// `Ok`. The caller has a store of this share from before a restore. The share's owners then see it
    /// among the devices, and can ask it. It gains no right.
    ReportOldStore { share: Name },
    /// `Issued`: the halves that read. Grants [edit capabilities](crate::writing), which have `writes` beside
    /// the reads of `issue`. For up to [`crate::limits::EDITS_PER_CALL`] holders.
    GrantEdit { share: Name, issue: Issue, writes: u64 },
    /// `Issued`. Likewise, from either half of an edit capability.
    DelegateEdit { parent: CapId, issue: Issue, writes: u64, pooled: bool },
    /// `Started`. Like `StartRun`, from a program that states its release.
    StartRunOf {
        previous: Option<RunId>,
        location: RunLocation,
        address: String,
        release: crate::Release,
    },
    /// `Ok`. Turns older programs away, in place of any earlier requirement. For administrators.
    RequireRelease(crate::Release),
    /// `Ok`. Lets each holder read through `more` windows, within its limit on leaves. For those who may
    /// top up, and up to [`crate::limits::PAGE_ROWS`] capabilities.
    AddWindows { caps: Vec<CapId>, more: u32 },
    /// `Issued`: the pooled children that are the holder's further windows. It first makes any that are
    /// allowed and missing.
    OpenWindows { cap: CapId },
    /// `Settled`. Tells what has become of the caller's delivery with this name, and bars it if it is on its way.
    SettleDelivery(crate::writing::DeliveryName),
    /// `Ok`. An owner names the version with this number and root, which then stays until the tag goes.
    Tag { share: Name, tag: Name, number: u64, root: Hash },
    /// `Ok`. For the share's owners.
    Untag { share: Name, tag: Name },
}

impl Command {
    /// If it is a delegation: its parent, what it issues, and whether it asks for pooled children.
    pub fn delegation(&self) -> Option<(CapId, &Issue, bool)> {
        match self {
            Self::Delegate { parent, issue, pooled }
            | Self::DelegatePinned { parent, issue, pooled }
            | Self::DelegateEdit { parent, issue, pooled, .. }
            | Self::DelegateOfKind { parent, issue, pooled, .. } => Some((*parent, issue, *pooled)),
            _ => None,
        }
    }

    /// If it adds to a count: the capability, and how many units.
    pub fn top_up(&self) -> Option<(CapId, u64)> {
        match *self {
            Self::TopUp { cap, reads: units }
            | Self::AddLeaves { cap, reads: units, .. }
            | Self::TopUpOfKind { cap, units, .. } => Some((cap, units)),
            _ => None,
        }
    }

    /// Whether it takes access away. Such a command goes ahead of all others.
    pub fn ends_access(&self) -> bool {
        if let Self::Team(command) = self {
            return command.ends_access();
        }
        if let Self::ChangeOwners { remove, .. } | Self::ChangeOwnersKeepingGrants { remove, .. } =
            self
        {
            return !remove.is_empty();
        }
        matches!(
            self,
            Self::Revoke { .. }
                | Self::RevokeHolder { .. }
                | Self::RevokeRequest { .. }
                | Self::SetConsent { consent: Consent::Denied, .. }
                | Self::RevokeGrants { .. }
                | Self::RemoveDevice { .. }
                | Self::Dismiss { .. }
                | Self::Unshare { .. }
        )
    }
}

/// New capabilities: one for each holder, all alike. All are made or none is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issue {
    pub to: Vec<Name>,
    /// The count of each.
    pub reads: u64,
    /// Default: all that the issuer has.
    pub scope: Option<Scope>,
    /// Default: [`crate::limits::DEFAULT_LEAVES`].
    pub leaves: Option<u32>,
}

/// Where a run lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunLocation {
    /// Equal across boots only if hardware tells the machine from its clones.
    pub machine: Hash,
    pub boot: Hash,
    /// Names the machine-wide lock that the run holds for as long as it lives.
    pub lock: Hash,
}

impl RunLocation {
    /// Whether a run that starts at `newer` shows that the run here has ended: the same kernel has
    /// freed its lock, whatever the machine is now called, or the same machine has booted again.
    pub fn is_proven_dead_by(&self, newer: &Self) -> bool {
        if self.boot == newer.boot {
            self.lock == newer.lock
        } else {
            self.machine == newer.machine
        }
    }
}

/// The result of a command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Done {
    Ok,
    Joined(Name),
    Published(ShareId),
    /// In the order of [`Issue::to`].
    Issued(Vec<CapId>),
    Revoked(Receipt),
    Removed {
        receipt: Receipt,
        /// The shares that this call passed on, up to [`crate::limits::PAGE_ROWS`].
        shares: Vec<Name>,
    },
    Renewed {
        cap: CapId,
        receipt: Receipt,
    },
    Started(RunId),
    TeamRemoved(Box<TeamReceipt>),
    Left(Box<LeaveReceipt>),
    Settled(crate::writing::Fate),
}

/// What a device has ended by leaving. It is stored, since that device can ask nothing afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaveReceipt {
    pub receipt: Receipt,
    /// What became of the first page of the roles that rested on it.
    pub roles: Page<Appointee>,
}

impl Done {
    /// The receipt, if the command revokes.
    pub fn receipt_mut(&mut self) -> Option<&mut Receipt> {
        match self {
            Self::Revoked(receipt)
            | Self::Removed { receipt, .. }
            | Self::Renewed { receipt, .. } => Some(receipt),
            Self::TeamRemoved(team) => Some(&mut team.receipt),
            Self::Left(left) => Some(&mut left.receipt),
            _ => None,
        }
    }
}
