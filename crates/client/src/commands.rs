//! A typed method for each change to the ledger. Each takes effect at most once, and returns when
//! it is durable. After a refusal that [is undecided](Refusal::is_undecided) it may yet take effect.
//! A grant or a delegation that does is revoked again: see [`Client::revoke_abandoned`].

use std::time::Duration;

use countdown_model::command::{Command, Done, Issue, Receipt, RequestName, Version};
use countdown_model::excludes::{Basis, ShareExcludes};
use countdown_model::following::NEWEST;
use countdown_model::history::Touched;
use countdown_model::limits::{TRACES_BY_DEVICE, TRACES_PER_CALL};
use countdown_model::mirror::{CopyReport, Finding};
use countdown_model::query::Reach;
use countdown_model::writing::{Commit, Delivery, Rights};
use countdown_model::{Backoff, CapId, Hash, Name, Refusal, Scope, ShareId};
use tokio::time::{Instant, sleep_until};

use crate::drawing::with_leaf;
use crate::timing::{FIRST_RETRY, RETRY};
use crate::{Client, Invitation, unexpected};

/// What a revocation was aimed at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Revoked {
    Capability(CapId),
    /// Also for a device that was removed.
    Holder(Name),
    /// The grants of this share that cover any of these paths.
    Share(Name, Scope),
    /// The same for more paths than one scope holds. A grant counts for each scope that it meets.
    ShareInParts(Name, Vec<Scope>),
    /// What a request of this device issued.
    Request(RequestName),
}

/// A share's next version, for [`Client::announce`].
#[derive(Clone, Debug)]
pub struct Announcement {
    pub share: Name,
    pub basis: Basis,
    pub version: Version,
    pub excludes: ShareExcludes,
    /// This device lacks some of the version's files.
    pub has_only_part: bool,
    /// The traces of files that the version replaces or deletes. The group takes the first 4,096.
    pub replaced: Vec<u64>,
    /// The default is always safe, and makes a log slower.
    pub touched: Touched,
    /// The number of the version to which it puts paths back.
    pub reverts_to: Option<u64>,
}

impl Announcement {
    fn into_command(self, deliveries: Vec<Delivery>) -> Command {
        let Self {
            share,
            basis,
            version,
            excludes,
            has_only_part,
            mut replaced,
            touched,
            reverts_to,
        } = self;
        replaced.truncate(TRACES_PER_CALL);
        let commit = Commit {
            share,
            basis,
            version,
            excludes,
            has_only_part,
            replaced,
            touched,
            reverts_to,
            deliveries,
        };
        Command::Commit(commit.into())
    }
}

impl Client {
    /// Makes the invitation with which one device can join as `name`. For administrators.
    pub async fn invite(&self, name: Name, admin: bool) -> Result<Invitation, Refusal> {
        self.invite_by(|secret_hash| Command::Invite { name, secret_hash, admin }).await
    }

    /// Like [`Self::invite`], for a device that may then run a relay.
    pub async fn invite_relay(&self, name: Name) -> Result<Invitation, Refusal> {
        self.invite_by(|secret_hash| Command::InviteRelay { name, secret_hash }).await
    }

    pub(crate) async fn invite_by(
        &self,
        command: impl FnOnce(Hash) -> Command,
    ) -> Result<Invitation, Refusal> {
        let secret = self.random_secret();
        self.plain(command(Hash(blake3::hash(&secret).into()))).await?;
        Ok(Invitation { roster: self.group().roster(), secret })
    }

    pub(crate) fn random_secret(&self) -> [u8; 32] {
        let mut secret = [0; 32];
        for word in secret.chunks_mut(8) {
            word.copy_from_slice(&self.group().network().random().to_le_bytes());
        }
        secret
    }

    /// Creates a share, or makes `version` the newest of one that this device owns.
    pub async fn publish(&self, share: Name, version: Version) -> Result<ShareId, Refusal> {
        self.publishing(None, Command::Publish { share, version }).await
    }

    /// Like [`Self::publish`], and sets the share's excludes. Refused if the share has changed since
    /// [`Self::basis`] gave `basis`.
    pub async fn publish_on(
        &self,
        share: Name,
        basis: Basis,
        version: Version,
        excludes: ShareExcludes,
    ) -> Result<ShareId, Refusal> {
        let (has_only_part, replaced, touched, reverts_to) = Default::default();
        self.announce(Announcement {
            share,
            basis,
            version,
            excludes,
            has_only_part,
            replaced,
            touched,
            reverts_to,
        })
        .await
    }

    /// Like [`Self::publish_on`], also for a device that lacks some of the version's files.
    pub async fn announce(&self, announcement: Announcement) -> Result<ShareId, Refusal> {
        self.publishing(None, announcement.into_command(Vec::new())).await
    }

    /// See [`Command::TakeUp`].
    pub async fn take_up(
        &self,
        share: Name,
        later: countdown_model::lineage::Published,
        has_only_part: bool,
    ) -> Result<(), Refusal> {
        self.plain(Command::TakeUp { share, later: later.into(), has_only_part }).await
    }

    /// Like [`Self::announce`], for a receiver. [`Self::revoke_request`] of `name` stops a copy that is yet to arrive.
    pub async fn commit(
        &self,
        name: RequestName,
        announcement: Announcement,
        deliveries: Vec<Delivery>,
    ) -> Result<ShareId, Refusal> {
        self.publishing(Some(name), announcement.into_command(deliveries)).await
    }

    /// Gives the group traces of withdrawn files, each with the number of the version that withdrew it.
    /// The oldest come first, and those that the group would drop at once are not sent.
    pub async fn add_traces(&self, share: &Name, traces: &[(u64, u64)]) -> Result<(), Refusal> {
        let dropped = traces.len().saturating_sub(TRACES_BY_DEVICE as usize);
        for traces in traces[dropped..].chunks(TRACES_PER_CALL) {
            self.plain(Command::AddTraces { share: share.clone(), traces: traces.into() }).await?;
        }
        Ok(())
    }

    async fn publishing(
        &self,
        name: Option<RequestName>,
        command: Command,
    ) -> Result<ShareId, Refusal> {
        let done = match name {
            Some(name) => self.group().named_command(name, command).await,
            None => self.group().command(command).await,
        };
        match done? {
            Done::Published(id) => Ok(id),
            _ => Err(unexpected()),
        }
    }

    /// Lets `peer` serve `scope` of the share, in place of any earlier appointment.
    pub async fn appoint(&self, share: Name, peer: Name, scope: Scope) -> Result<(), Refusal> {
        self.plain(Command::Appoint { share, peer, scope }).await
    }

    /// Lets `peer` serve `scope` of the share by fetching what is read through it.
    pub async fn appoint_on_demand(
        &self,
        share: Name,
        peer: Name,
        scope: Scope,
    ) -> Result<(), Refusal> {
        self.plain(Command::AppointOnDemand { share, peer, scope }).await
    }

    /// Ends a peer's appointments to the share. The receipt says how many more reads it can make.
    pub async fn dismiss(&self, share: Name, peer: Name) -> Result<Receipt, Refusal> {
        self.revoking(Command::Dismiss { share, peer }).await
    }

    /// Issues a capability for the share's newest version to each holder, in their order.
    /// Refused if peers lack some of its paths in that version.
    pub async fn grant(&self, share: Name, issue: Issue) -> Result<Vec<CapId>, Refusal> {
        let check = Box::pin(self.require_not_lost(&share, None, issue.scope.clone()));
        self.issuing_if(Command::Grant { share: share.clone(), issue, for_mirror: false }, check)
            .await
    }

    /// Like [`Self::grant`], for one of the share's [`Self::versions`].
    pub async fn grant_version(
        &self,
        share: Name,
        root: Hash,
        issue: Issue,
    ) -> Result<Vec<CapId>, Refusal> {
        let (named, scope) = ((root != NEWEST).then_some(root), issue.scope.clone());
        let command = Command::GrantVersion { share: share.clone(), root, issue };
        match Rights::of(root) {
            Some(_) => self.issuing_by_name(command).await,
            None => {
                self.issuing_if(command, Box::pin(self.require_not_lost(&share, named, scope)))
                    .await
            }
        }
    }

    /// Like [`Self::grant`], for capabilities that follow the share's new versions.
    pub async fn grant_following(&self, share: Name, issue: Issue) -> Result<Vec<CapId>, Refusal> {
        self.grant_version(share, NEWEST, issue).await
    }

    /// Grants this device, an owner or an administrator, a capability to look up paths in a version.
    /// An owner may name [`NEWEST`], to follow the share.
    pub async fn grant_lookup(
        &self,
        share: Name,
        root: Hash,
        scope: Option<Scope>,
    ) -> Result<CapId, Refusal> {
        let issued = self.issuing_by_name(Command::GrantLookup { share, root, scope }).await;
        issued?.pop().ok_or_else(unexpected)
    }

    /// Like [`Self::grant`], for appointed peers, which may also fetch the version's manifest.
    pub async fn grant_to_mirror(&self, share: Name, issue: Issue) -> Result<Vec<CapId>, Refusal> {
        self.issuing(Command::Grant { share, issue, for_mirror: true }).await
    }

    /// Grants this device, a mirror, a capability to copy its appointment in the version `root`.
    pub async fn grant_copy(&self, share: Name, root: Hash, reads: u64) -> Result<CapId, Refusal> {
        self.issuing(Command::GrantCopy { share, root, reads }).await?.pop().ok_or_else(unexpected)
    }

    /// Tells the group how this device's copy of a share that it mirrors stands.
    pub async fn report_copy(&self, share: Name, report: CopyReport) -> Result<(), Refusal> {
        self.plain(Command::ReportCopy { share, report }).await
    }

    /// Lets the owners of a restored share find this device, which has a store from before the restore.
    pub async fn report_old_store(&self, share: Name) -> Result<(), Refusal> {
        self.plain(Command::ReportOldStore { share }).await
    }

    /// Tells the group what this mirror has found of up to a page of its [`Self::claims`].
    pub async fn report_claims(
        &self,
        share: Name,
        findings: Vec<(Hash, Finding)>,
    ) -> Result<(), Refusal> {
        self.plain(Command::ReportClaims { share, findings }).await
    }

    /// Asks a mirror to hash its whole copy, and repair it, before it next reports it complete.
    pub async fn verify_copy(&self, share: Name, peer: Name) -> Result<(), Refusal> {
        self.plain(Command::VerifyCopy { share, peer }).await
    }

    /// See [`Command::LeaveToMirrors`].
    pub async fn leave_to_mirrors(&self, share: Name, has_left: bool) -> Result<(), Refusal> {
        self.plain(Command::LeaveToMirrors { share, has_left }).await
    }

    /// Has every mirror of `share` look at all its files before it next reports its copy complete.
    pub async fn check_copies(&self, share: Name) -> Result<(), Refusal> {
        self.plain(Command::CheckCopies { share }).await
    }

    /// Says why this device's watch of `share` is in trouble, or that it no longer is.
    pub async fn report_watch(&self, share: Name, trouble: Option<String>) -> Result<(), Refusal> {
        self.plain(Command::ReportWatch { share, trouble }).await
    }

    /// Passes on a narrower capability to each holder, in their order. A `pooled` child draws on
    /// its parent's count as it reads; any other takes its count at once. A following capability's
    /// children follow. Refused if the parent writes.
    pub async fn delegate(
        &self,
        parent: CapId,
        issue: Issue,
        pooled: bool,
    ) -> Result<Vec<CapId>, Refusal> {
        let command = Command::DelegateOfKind { parent, issue, pooled, pin: false, writes: false };
        self.delegating(parent, command).await
    }

    /// Like [`Self::delegate`], but the children stay at the version that the parent names now.
    pub async fn delegate_pinned(
        &self,
        parent: CapId,
        issue: Issue,
        pooled: bool,
    ) -> Result<Vec<CapId>, Refusal> {
        let command = Command::DelegateOfKind { parent, issue, pooled, pin: true, writes: false };
        self.delegating(parent, command).await
    }

    /// Like [`Self::delegate`], for a parent that writes. [`Issue::reads`] is then a count of writes.
    pub async fn delegate_writes(
        &self,
        parent: CapId,
        issue: Issue,
        pooled: bool,
    ) -> Result<Vec<CapId>, Refusal> {
        let command = Command::DelegateOfKind { parent, issue, pooled, pin: false, writes: true };
        self.delegating(parent, command).await
    }

    pub(crate) async fn delegating(
        &self,
        parent: CapId,
        command: Command,
    ) -> Result<Vec<CapId>, Refusal> {
        with_leaf(self.group(), parent, || self.issuing_by_name(command.clone())).await
    }

    /// Adds to a count of reads, from the parent's. Refused if the capability writes.
    pub async fn top_up(&self, cap: CapId, reads: u64) -> Result<(), Refusal> {
        self.plain(Command::TopUpOfKind { cap, units: reads, leaves: None, writes: false }).await
    }

    /// Adds to any capability's limit on leaves. Unless `reads` is 0, it also does what [`Self::top_up`] does.
    pub async fn add_leaves(&self, cap: CapId, leaves: u32, reads: u64) -> Result<(), Refusal> {
        let leaves = Some(leaves);
        self.plain(Command::TopUpOfKind { cap, units: reads, leaves, writes: false }).await
    }

    /// Lets each of `caps` be read through `more` windows, within its limit on leaves. A busy reader opens
    /// them by itself, and each adds a window to what a revocation can leak.
    pub async fn add_windows(&self, caps: &[CapId], more: u32) -> Result<(), Refusal> {
        for caps in caps.chunks(countdown_model::limits::PAGE_ROWS) {
            self.plain(Command::AddWindows { caps: caps.into(), more }).await?;
        }
        Ok(())
    }

    /// Adds to a count of writes, and any `leaves` to its limit on leaves. Refused if the capability reads.
    pub async fn top_up_writes(
        &self,
        cap: CapId,
        writes: u64,
        leaves: Option<u32>,
    ) -> Result<(), Refusal> {
        self.plain(Command::TopUpOfKind { cap, units: writes, leaves, writes: true }).await
    }

    /// Revokes a capability whose window is stuck, and returns its replacement. Refused while
    /// anything delegated from it is live.
    pub async fn renew(&self, cap: CapId) -> Result<(CapId, Receipt), Refusal> {
        self.renewing(Command::RenewAlone { cap }).await
    }

    /// Like [`Self::renew`], and revokes all that was delegated from the capability.
    pub async fn renew_and_revoke_delegated(
        &self,
        cap: CapId,
    ) -> Result<(CapId, Receipt), Refusal> {
        self.renewing(Command::Renew { cap }).await
    }

    /// Revokes a capability, what has replaced it, and all that derives from those. Safe to repeat.
    pub async fn revoke(&self, cap: CapId) -> Result<Receipt, Refusal> {
        self.revoking(Command::Revoke { cap }).await
    }

    /// Revokes everything that `holder` holds and this device may revoke. Safe to repeat. Denied
    /// if that is none of what it has. [`Self::reach_over`] tells whether it keeps any.
    pub async fn revoke_holder(&self, holder: Name) -> Result<Receipt, Refusal> {
        let receipt = self.revoking(Command::RevokeHolder { holder: holder.clone() }).await?;
        if receipt.revoked == 0
            && let Reach { within: 0, beyond: 1.. } = self.reach_over(holder.clone()).await?
        {
            return Err(Refusal::Denied(format!(
                "this device may revoke none of the capabilities of `{holder}`, so it can still \
                 read; ask their issuers or an administrator"
            )));
        }
        Ok(receipt)
    }

    /// After a revocation, waits up to `limit` until no unit is outstanding, so that nothing more
    /// can be served. The receipt names whoever still holds units; its `revoked` is 0.
    ///
    /// ```no_run
    /// # use countdown_client::{Client, Revoked};
    /// # use countdown_model::{Backoff, CapId, Refusal};
    /// # async fn example(client: Client, cap: CapId) -> Result<(), Refusal> {
    /// client.revoke(cap).await?;
    /// let left = client.fence(&Revoked::Capability(cap), std::time::Duration::from_secs(5)).await?;
    /// for holding in left.held_by {
    ///     eprintln!("{} may still serve {} reads", holding.peer, holding.units);
    /// }
    /// # Ok(()) }
    /// ```
    pub async fn fence(&self, revoked: &Revoked, limit: Duration) -> Result<Receipt, Refusal> {
        let started = Instant::now();
        let mut pause = Backoff::new(FIRST_RETRY, RETRY);
        loop {
            let left = match revoked {
                Revoked::Holder(holder) => self.outstanding_for(holder.clone()).await?,
                Revoked::Share(share, scope) => {
                    self.outstanding_in(share.clone(), scope.clone()).await?
                }
                Revoked::ShareInParts(share, parts) => {
                    let mut all = Receipt::default();
                    for part in parts {
                        all += self.outstanding_in(share.clone(), part.clone()).await?;
                    }
                    all
                }
                Revoked::Capability(cap) => self.outstanding_under(*cap).await?,
                Revoked::Request(request) => self.revoke_request(*request).await?,
            };
            let remaining = limit.saturating_sub(started.elapsed());
            if left.outstanding == 0 || remaining.is_zero() {
                return Ok(left);
            }
            sleep_until(Instant::now() + pause.next_delay().min(remaining)).await;
        }
    }

    pub(crate) async fn plain(&self, command: Command) -> Result<(), Refusal> {
        self.group().command(command).await.map(drop)
    }

    async fn issuing(&self, command: Command) -> Result<Vec<CapId>, Refusal> {
        match self.group().command(command).await? {
            Done::Issued(caps) => Ok(caps),
            _ => Err(unexpected()),
        }
    }

    async fn renewing(&self, command: Command) -> Result<(CapId, Receipt), Refusal> {
        match self.group().command(command).await? {
            Done::Renewed { cap, receipt } => Ok((cap, receipt)),
            _ => Err(unexpected()),
        }
    }
}
