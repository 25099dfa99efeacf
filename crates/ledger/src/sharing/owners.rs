//! Who owns each share, and what becomes of a share when its last owner is removed.

use std::collections::{BTreeMap, BTreeSet};

use countdown_catalogue::audit::Row;
use countdown_catalogue::roles::{Role, Tie};
use countdown_catalogue::teams::TeamRef;
use countdown_counts::Cap;
use countdown_model::ShareId;
use countdown_model::query::AuditAction;
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::capabilities::reach::Reach;
use crate::state::Ledger;
use crate::state::slices::Cause;

/// Which of a former owner's grants to others stay. So do its top-ups of such capabilities.
#[derive(Clone, Copy)]
pub enum Kept {
    All,
    Pinned,
    Nothing,
}

impl Kept {
    fn ended(self) -> &'static [Tie] {
        match self {
            Self::All => &[],
            Self::Pinned => &[Tie::Follows],
            Self::Nothing => &[Tie::Follows, Tie::Pinned],
        }
    }
}

impl Ledger {
    /// Ends the role of `device`, and adds the capabilities that end with it to `lapsed`. Returns how
    /// many records it looked at.
    pub(crate) fn end_ownership(
        &mut self,
        call: &mut Call,
        share: ShareId,
        device: DeviceRef,
        kept: Kept,
        lapsed: &mut Reach,
    ) -> usize {
        let tied = |issuer, tie| self.tied_grants.0.get(&(issuer, share, tie)).cloned();
        lapsed.granted.extend(tied(device, Tie::Own));
        for issuer in self.issuers.answered_for_by(device) {
            lapsed.granted.extend(kept.ended().iter().filter_map(|tie| tied(issuer, *tie)));
        }
        // A repeat spares what other owners have given the device since, and still tells what is out.
        let is_owner = self.shares[share].is_owner(device);
        self.set_owner(call, share, device, false);
        self.on_reappointed(device, share, call.effects);
        let team = self.teams.of(device).filter(|_| !self.replays_format7());
        let ends = |cap: &Cap| {
            let is_pinned = !cap.is_open_ended() && Some(cap.holder) != team;
            let tie = if is_pinned { Tie::Pinned } else { Tie::Follows };
            cap.holder == device || kept.ended().contains(&tie)
        };
        self.doubt_unrecorded_top_ups(device, share);
        let mut looked_at = self.take_back_top_ups(call, (device, Some(share)), ends, lapsed);
        if let Some(team) = team {
            looked_at += self.end_ownership_in_team(call, (share, team), device, is_owner, lapsed);
        }
        let is_mirror = self.answers_for(share, device);
        lapsed.listed.extend(self.caps.held_by(device, 0).inspect(|_| looked_at += 1).filter(
            |it| {
                let cap = &self.caps[*it];
                // What it inherited counts as its own grant.
                let is_heir = |issuer| self.issuers.heirs.get(&issuer) == Some(&device);
                cap.share == share
                    && (cap.follows()
                        || (cap.for_mirror && !is_mirror)
                        || (!cap.for_mirror && self.issuers.of(*it).is_some_and(is_heir)))
                    && (is_owner
                        || (cap.subtree().outstanding > 0 && !self.is_live_or_renewing(*it)))
            },
        ));
        looked_at
    }

    /// A device also holds what its team does. Returns how many records it looked at.
    fn end_ownership_in_team(
        &mut self,
        call: &Call,
        (share, team): (ShareId, TeamRef),
        device: DeviceRef,
        was_owner: bool,
        lapsed: &mut Reach,
    ) -> usize {
        let mut looked_at = self.caps.held_by(team, 0).count();
        let pools = self.pools_lost_with_ownership((share, team), device);
        if pools.is_empty() {
            return looked_at;
        }
        for &pool in &pools {
            if was_owner && self.is_live_or_renewing(pool) {
                self.shut_out(call, pool, device);
            }
        }
        lapsed.listed.extend(self.caps.held_by(device, 0).inspect(|_| looked_at += 1).filter(
            |it| {
                self.caps.lineage(*it).any(|above| pools.contains(&above))
                    && self.caps[*it].in_force()
                    && (was_owner || !self.is_live_or_renewing(*it))
            },
        ));
        looked_at
    }

    /// The team's capabilities that follow, that `device` granted, or that keep a top-up of its own.
    fn pools_lost_with_ownership(
        &self,
        (share, team): (ShareId, TeamRef),
        device: DeviceRef,
    ) -> BTreeSet<Slot> {
        let topped_up = self.standing_top_ups(device, share);
        let is_its = |issuer| self.issuers.answering_for(issuer) == device;
        let lost = self.caps.held_by(team, 0).filter(|it| {
            let cap = &self.caps[*it];
            cap.share == share
                && (cap.follows()
                    || self.issuers.of(*it).is_some_and(is_its)
                    || topped_up.contains(it)
                    || self.may_hide_top_up(*it, device))
        });
        lost.flat_map(|pool| self.with_other_half(pool)).collect()
    }

    /// Format 7 left a former owner all that its team had. This ends what the present rule would have
    /// ended then. Later slices revoke the leaves, once the fallen leader's credit is set apart.
    pub(crate) fn shut_out_former_owners(&mut self) {
        for ((device, share), (number, cause)) in self.ownerships_ended_in_teams() {
            let Some(team) = self.teams.of(device) else { continue };
            for pool in self.pools_lost_with_ownership((share, team), device) {
                if self.first_issue(pool) < number && self.is_live_or_renewing(pool) {
                    let leaf = self.teams.leaves.get(&(pool, device)).copied().flatten();
                    self.overdrafts.due.extend(leaf.map(|leaf| (leaf, cause)));
                    self.shut_out(&Call::resumed(cause, &mut <_>::default()), pool, device);
                }
            }
        }
    }

    /// The row and the command by which each member lost a share, unless it was put in its team since.
    ///
    /// If that row has left the trail, its last grant to its team stands in: it was an owner until then.
    fn ownerships_ended_in_teams(&self) -> BTreeMap<(DeviceRef, ShareId), (u64, Cause)> {
        let cause = |Row { position, at_unix_ms, by, .. }| Cause { position, at_unix_ms, by };
        let mut ended = BTreeMap::new();
        let mut note = |device, share, number, cause| {
            if ended.get(&(device, share)).is_none_or(|(known, _)| *known <= number) {
                ended.insert((device, share), (number, cause));
            }
        };
        for pool in self.teams.all.keys().flat_map(|team| self.caps.held_by(*team, 0)) {
            let (cap, issue) = (&self.caps[pool], self.first_issue(pool));
            if let Some(by) = self.issuers.of(pool)
                && self.teams.of(by) == Some(cap.holder)
                && let Some((_, row)) = self.audit.rows_from(issue).next()
            {
                note(by, cap.share, issue + 1, Cause { by, ..cause(row) });
            }
        }
        for (number, row) in self.audit.rows_from(0) {
            if let (AuditAction::OwnerRemoved, Some(device), Some(share)) =
                (row.action, row.device, row.share)
            {
                note(device, share, number, cause(row));
            }
        }
        ended.retain(|&(device, share), (number, _)| {
            (!self.devices[device].removed && !self.shares[share].is_owner(device))
                && self.admitted_at.get(&device) < Some(number)
        });
        ended
    }

    /// Takes every share from `device`. Those that only it owned go to `heir`, and are returned.
    pub(crate) fn pass_on_shares(
        &mut self,
        call: &Call,
        device: DeviceRef,
        heir: Option<DeviceRef>,
    ) -> Vec<ShareId> {
        let mut passed = Vec::new();
        for share in self.shares.owned_by(device, 0).collect::<Vec<_>>() {
            self.set_owner(call, share, device, false);
            if self.shares[share].owners.is_empty() {
                heir.into_iter().for_each(|heir| self.set_owner(call, share, heir, true));
                passed.push(share);
            }
        }
        passed
    }

    /// For a restored ledger. It may leave a share with no owner.
    pub(crate) fn drop_ownerships(&mut self, device: DeviceRef) {
        for share in self.shares.owned_by(device, 0).collect::<Vec<_>>() {
            self.shares.set_owner(share, device, false);
            self.receivers.0.remove(&(share, device));
        }
    }

    /// Whether every owner is a member, and the indexes of owners and grants are right.
    pub(crate) fn owners_add_up(&self) -> bool {
        let listed = (0..self.shares.count())
            .flat_map(|share| self.shares[share].owners.iter().map(move |owner| (*owner, share)));
        let members = self.devices.numbers(0).filter(|device| !self.devices[*device].removed);
        let indexed = members
            .flat_map(|device| self.shares.owned_by(device, 0).map(move |share| (device, share)));
        let grants = self.caps.records().filter(|(_, cap)| cap.parent.is_none());
        let grants: BTreeSet<_> = grants.map(|(slot, cap)| (cap.share, slot)).collect();
        listed.collect::<BTreeSet<_>>().into_iter().eq(indexed)
            && grants.iter().eq(&self.shares.grants)
    }

    /// A device that is an owner already gets the caller as one more giver.
    pub(crate) fn add_owner(&mut self, call: &Call, share: ShareId, device: DeviceRef) {
        let post = (Role::Owner(share), device);
        if !self.shares[share].is_owner(device) {
            self.set_owner(call, share, device, true);
        } else if !self.replays_format6() && !self.roles.is_open(post, call.by) {
            self.give_role(post, call.by, true);
            let row = call.row(AuditAction::OwnerAdded);
            self.record(Row { device: Some(device), share: Some(share), ..row });
        }
    }

    pub(crate) fn set_owner(&mut self, call: &Call, share: ShareId, device: DeviceRef, owns: bool) {
        if !owns {
            self.end_receiving(call, share, device);
        }
        if self.shares.set_owner(share, device, owns) {
            if owns {
                self.give_role((Role::Owner(share), device), call.by, false);
            }
            let action = if owns { AuditAction::OwnerAdded } else { AuditAction::OwnerRemoved };
            self.record(Row { device: Some(device), share: Some(share), ..call.row(action) });
        }
    }
}
