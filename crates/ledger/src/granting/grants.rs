//! The ways to be granted a share. Each finds its version, and checks who asks.

use countdown_catalogue::editions::Edition;
use countdown_catalogue::following::Publication;
use countdown_counts::Cap;
use countdown_model::command::{Done, Issue, Version};
use countdown_model::fetching::ANY_LIVE;
use countdown_model::following::NEWEST;
use countdown_model::limits::{COUNT, HOLDERS_PER_CALL, WINDOW};
use countdown_model::mirror::Appointment;
use countdown_model::query::AuditAction;
use countdown_model::writing::{CREATES, OVERWRITES};
use countdown_model::{FrameKind, Hash, Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::granting::issue::with_kind;
use crate::state::Ledger;

/// The most leaves that one command makes, which keeps it short.
const LEAVES_AT_ONCE: usize = 512;

impl Ledger {
    pub(crate) fn grant(
        &mut self,
        call: &Call,
        name: &Name,
        issue: &Issue,
        for_mirror: bool,
    ) -> Result<Done, Refusal> {
        let share = self.shares.named(name)?;
        if !for_mirror && self.shares[share].is_owner(call.by) {
            self.require_confirmed(share)?;
        }
        self.grant_version(call, name, self.newest_edition(share), issue, for_mirror)
    }

    /// Grants the version `root`, which need not be the newest.
    pub(crate) fn grant_held(
        &mut self,
        call: &Call,
        name: &Name,
        root: Hash,
        issue: &Issue,
    ) -> Result<Done, Refusal> {
        if root == NEWEST {
            return self.grant_following(call, name, issue);
        }
        let share = self.owned_share(call.by, name, "grant it")?;
        self.grant_version(call, name, self.edition_to_grant(share, root)?, issue, false)
    }

    /// An administrator could make itself an owner, so this gives it no power that it lacked.
    pub(crate) fn grant_lookup(
        &mut self,
        call: &Call,
        name: &Name,
        root: Hash,
        scope: &Option<Scope>,
    ) -> Result<Done, Refusal> {
        let share = self.overseen_share(call.by, name, "look up its paths")?;
        self.require_shared(share)?;
        let to = vec![self.devices[call.by].name.clone()];
        let mut issue = Issue { to, reads: COUNT, scope: scope.clone(), leaves: Some(1) };
        if !self.replays_format8() {
            issue = with_kind(&issue, FrameKind::Folders)?;
        }
        if root == NEWEST && !self.replays_format7() {
            return self.grant_following(call, name, &issue);
        }
        let edition = match self.edition_to_grant(share, root) {
            Err(_) if self.is_pinned_earlier(share, root) => self.edition_of_root(share, root),
            held => held?,
        };
        let holders = match self.holders(call.by, share, &issue, false) {
            Err(_) if self.has_room_for_lookup(call.by) => vec![call.by],
            within_quotas => within_quotas?,
        };
        match self.is_pinned_earlier(share, root) {
            true => Ok(self.issue_grants(call, (share, edition), &issue, holders, false)),
            false => self.grant_to(call, (share, edition), &issue, holders, false),
        }
    }

    /// A publisher serves the earlier versions that holders pin, though the ledger knows of no copy.
    fn is_pinned_earlier(&self, share: ShareId, root: Hash) -> bool {
        let others = [self.shares[share].newest.root, NEWEST, ANY_LIVE, CREATES, OVERWRITES];
        (!others.contains(&root) && !self.replays_format7()) && self.is_pinned(share, root)
    }

    /// For a capability that takes only `root` from its edition, and makes no use of the date.
    fn edition_of_root(&self, share: ShareId, root: Hash) -> Edition {
        let newest = self.newest_edition(share);
        Edition { version: Version { root, ..newest.version }, ..newest }
    }

    fn edition_to_grant(&self, share: ShareId, root: Hash) -> Result<Edition, Refusal> {
        let name = &self.shares[share].name;
        self.held_edition(share, root).ok_or_else(|| {
            self.unheld(format!("no peer holds that version of `{name}`; grant another"))
        })
    }

    pub(crate) fn grant_following(
        &mut self,
        call: &Call,
        name: &Name,
        issue: &Issue,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "grant it, though a holder may delegate")?;
        self.require_confirmed(share)?;
        let edition = self.edition_of_root(share, NEWEST);
        let done = self.grant_version(call, name, edition, issue, false)?;
        let first = Publication { row: 0, version: self.newest_named(share) };
        self.following.histories.entry(share).or_insert_with(|| imbl::Vector::unit(first));
        Ok(done)
    }

    /// Grants a mirror one leaf for copying a version.
    pub(crate) fn grant_copy(
        &mut self,
        call: &Call,
        share: &Name,
        root: Hash,
        reads: u64,
    ) -> Result<Done, Refusal> {
        let granted = self.granted_to_copy(call.by, share, root);
        let (share_id, scope) = match granted.or_else(|| self.awaited_to_copy(call.by, share, root))
        {
            Some(granted) => granted,
            None => self.due_to_copy(call.by, share, root)?,
        };
        let edition = self.edition_of_root(share_id, root);
        let to = vec![self.devices[call.by].name.clone()];
        let issue = Issue { to, reads, scope: Some(scope), leaves: Some(1) };
        self.grant_version(call, share, edition, &issue, true)
    }

    /// A mirror may copy its paths of any version that a holder reads, as it may fetch those for that
    /// holder anyway. A publisher needs the manifests of such versions before it prunes.
    fn granted_to_copy(&self, by: DeviceRef, name: &Name, root: Hash) -> Option<(ShareId, Scope)> {
        let share = self.shares.named(name).ok().filter(|_| !self.replays_format6())?;
        let scope = self.shares.appointment(share, by)?;
        (root != NEWEST && self.is_pinned(share, root)).then(|| (share, scope.clone()))
    }

    /// A publisher fetches the files that another owner waits for, from a recent version. As an owner it
    /// could grant itself those anyway.
    fn awaited_to_copy(&self, by: DeviceRef, name: &Name, root: Hash) -> Option<(ShareId, Scope)> {
        let id = self.shares.named(name).ok().filter(|_| !self.replays_format7())?;
        let share = Some(&self.shares[id]).filter(|it| it.publisher == by && it.is_owner(by))?;
        let scope = self.shares.appointment(id, by).filter(|_| !self.is_ended(id))?;
        let was_newest = || self.replaced_since(id, 0).iter().any(|(_, it)| it.root == root);
        (share.newest.root == root || was_newest()).then(|| (id, scope.clone()))
    }

    /// A mirror may also copy the newest version and those that it has just missed, since one can be replaced
    /// as the mirror asks. And it may repair what it has held and reported damaged.
    fn due_to_copy(
        &self,
        by: DeviceRef,
        name: &Name,
        root: Hash,
    ) -> Result<(ShareId, Scope), Refusal> {
        let Appointment { share_id: share, scope, newest, .. } = self.own_appointment(by, name)?;
        let next = self.copies.progress.get(&(share, by)).map_or(0, |it| it.next_version);
        let missed = self.replaced_since(share, next);
        if newest.root == root || missed.iter().any(|(_, it)| it.root == root) {
            return Ok((share, scope));
        }
        let held = self.claim(share, by, root).filter(|_| self.is_damaged(share, by, root));
        held.map(|scope| (share, scope.clone())).ok_or_else(|| {
            Refusal::Denied(format!(
                "a mirror of `{name}` may copy only the newest version, and those that it missed"
            ))
        })
    }

    /// Gives the caller `total` leaves for fetching, but no more than the share has other peers.
    pub(crate) fn grant_fetches(
        &mut self,
        call: &Call,
        name: &Name,
        total: u32,
    ) -> Result<Done, Refusal> {
        let share = self.shares.named(name)?;
        self.require_shared(share)?;
        let scope = self.fetch_scope(share, call.by).ok_or_else(|| {
            Refusal::Denied(format!("this device is no mirror of `{name}`; ask an owner to add it"))
        })?;
        let peers =
            self.shares[share].appointments.len() + self.on_demand.of(share).appointments.len();
        let sources = peers.saturating_sub(1).clamp(1, HOLDERS_PER_CALL);
        // A revoked leaf keeps room for the units that are out, so no receipt passes 64 for each source.
        let is_in_force = |slot: &Slot| self.caps[*slot].fetches() && self.caps[*slot].in_force();
        let in_force = Vec::from_iter(self.held_for_mirroring(share, call.by).filter(is_in_force));
        let live = in_force.iter().filter(|slot| !self.caps.is_revoked(**slot));
        let mut ids = Vec::from_iter(live.map(|slot| self.caps.id(*slot)));
        let wanted = (total.max(1) as usize).saturating_sub(ids.len());
        let placed = in_force.iter().filter(|slot| !self.is_left_at_former_sources(**slot));
        let room = |slot: &Slot| match self.caps.is_revoked(*slot) && !self.replays_format5() {
            true => self.caps[*slot].window() - self.left_at_superseded_runs(*slot),
            false => WINDOW,
        };
        let taken = placed.map(room).sum::<u64>().div_ceil(WINDOW) as usize;
        let more = wanted.min(sources.saturating_sub(taken)).min(LEAVES_AT_ONCE);
        if more + ids.len() == 0 {
            let fault = "this mirror's earlier fetches still have units out; try later";
            return Err(Refusal::Unavailable(fault.into()));
        }
        if more > 0 {
            self.require_room_for_capabilities(share, more)?;
            self.scopes.require_room(call.by, &scope)?;
            let model = Cap {
                share,
                root: ANY_LIVE,
                published_unix_ms: self.shares[share].published_unix_ms,
                scope: self.scopes.intern(call.by, &scope),
                for_mirror: true,
                leaves: 1,
                ..Cap::default()
            };
            let holders = vec![call.by; more];
            ids.extend(self.issue(call, AuditAction::GrantedFetches, &model, COUNT, &holders));
        }
        Ok(Done::Issued(ids))
    }

    /// Such a run is no source any more, and one that was killed never gives its units back.
    fn left_at_superseded_runs(&self, leaf: Slot) -> u64 {
        let lines = self.caps[leaf].lines().iter().filter(|line| self.runs[line.run].superseded);
        lines.map(|line| line.part()).sum()
    }

    /// Whether a revoked leaf has units only at peers that are no longer appointed. Their places went
    /// with them, and a dead one never gives its units back.
    fn is_left_at_former_sources(&self, leaf: Slot) -> bool {
        if self.replays_format5() || !self.caps.is_revoked(leaf) {
            return false;
        }
        let (share, mut holders) = (self.caps[leaf].share, self.receipt(&[leaf]).held_by);
        let on_demand = self.on_demand.of(share).appointments;
        let is_source =
            |peer| self.shares.appointment(share, peer).is_some() || on_demand.contains_key(&peer);
        holders.retain(|it| it.units > 0);
        !holders.is_empty() && !holders.iter().any(|it| self.member(it.device).is_ok_and(is_source))
    }
}
