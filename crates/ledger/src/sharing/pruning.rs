//! Giving disk back: which versions of a share are kept, `prune` and `unshare`.
//!
//! Only a kept version can be granted, and only publishing makes one kept. So a device may delete
//! any other, however late it hears of it. It does so only when asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use countdown_catalogue::audit::Row;
use countdown_catalogue::editions::Edition;
use countdown_counts::Selection;
use countdown_model::command::{Done, Receipt};
use countdown_model::following::NEWEST;
use countdown_model::limits::{MISSED_VERSIONS, PAGE_ROWS};
use countdown_model::mirror::UNNUMBERED;
use countdown_model::query::{AuditAction, KeptVersion, VersionView};
use countdown_model::{Hash, Name, Refusal, ShareId};
use countdown_tables::DeviceRef;

use crate::call::{Call, unfinished};
use crate::state::Ledger;
use crate::state::slices::Ends;

impl Ledger {
    /// Keeps `keep` versions up to the number `as_of`, and all later ones. Safe to repeat.
    pub(crate) fn prune(
        &mut self,
        call: &Call,
        name: &Name,
        keep: u64,
        as_of: u64,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "prune it")?;
        self.require_shared(share)?;
        self.require_known_versions(share)?;
        if !(1..=MISSED_VERSIONS as u64).contains(&keep) {
            return Err(Refusal::BadInput(format!("keep from 1 to {MISSED_VERSIONS} versions")));
        }
        let newest = self.newest_edition(share).number;
        let keep = keep + newest.saturating_sub(as_of);
        // After a revert, a mirror may hold the files of a kept version under an earlier number.
        let recent = self.recent_editions(share).take(keep as usize);
        let recent = recent.filter(|_| !self.replays_format5()).map(|it| it.version.root);
        let mut staying = BTreeSet::from_iter(recent);
        if !self.replays_format8() {
            // A prune by age keeps more versions than the recent ones.
            let numbers = (share, newest.saturating_sub(keep) + 1)..=(share, u64::MAX);
            staying.extend(self.changes.versions.range(numbers).map(|(_, it)| it.root));
        }
        self.note_last_versions(share);
        self.retain_held(share, |ledger, peer, it| {
            // It is not asked to delete anything, and its versions are in no list that the owner has seen.
            let is_dismissed =
                ledger.shares.appointment(share, peer).is_none() && !ledger.devices[peer].removed;
            it.number + keep > newest
                || (is_dismissed && !ledger.replays_format7())
                || staying.contains(&it.version.root)
                || ledger.caps.live_grants(share, it.version.root) > 0
                || ledger.tags.has(share, it.version.root)
        });
        if !self.replays_format8() {
            let oldest = self.changes.pruned_before.entry(share).or_default();
            *oldest = (newest + 1).saturating_sub(keep).max(*oldest);
        }
        if !self.replays_format6() {
            self.spared.0.remove(&share);
        } else if !self.replays_format5() {
            let mut spared = self.replaced_since(share, 0);
            spared.retain(|(number, it)| number + keep < newest && self.is_pinned(share, it.root));
            self.spared.0.remove(&share);
            self.spared.0.extend((!spared.is_empty()).then_some((share, spared)));
        }
        self.copies.keep_replaced(share, keep as usize - 1);
        self.ask_mirrors_to_prune(share);
        self.record(Row { share: Some(share), ..call.row(AuditAction::Pruned) });
        Ok(Done::Ok)
    }

    /// Safe to repeat.
    pub(crate) fn unshare(
        &mut self,
        call: &mut Call,
        name: &Name,
        revoke: bool,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "unshare it")?;
        if self.is_ended(share) {
            // A restore takes back the first request, as the share may have been published since.
            if self.unconfirmed.0.contains_key(&share) && !self.replays_format7() {
                self.ask_mirrors_to_prune(share);
            }
            let grants = Selection { shares: vec![share], ..self.selection(Vec::new()) };
            return Ok(Done::Revoked(match self.replays_format5() {
                true => Receipt::default(),
                false => self.receipt(&self.busy_leaves_of(&grants)),
            }));
        }
        if !revoke && self.caps.is_granted(share) {
            return Err(Refusal::BadInput(format!(
                "live capabilities name `{name}` (see `countdown versions {name}`); revoke them \
                 first, or add --revoke"
            )));
        }
        if !revoke && self.tags.count(share) > 0 {
            return Err(Refusal::BadInput(format!(
                "`{name}` has tags (see `countdown tag {name}`); delete them first, or add --revoke"
            )));
        }
        self.tags.remove_all(share);
        self.pruning.ended.insert(share);
        // The revocation below takes their units back.
        self.end_receivers(call, share);
        self.close_shares(call, &[share], Ends::OnDemand);
        self.ask_mirrors_to_prune(share);
        self.record(Row { share: Some(share), ..call.row(AuditAction::Unshared) });
        let grants = Selection { shares: vec![share], ..self.selection(Vec::new()) };
        Ok(Done::Revoked(self.revoke_selected(call, grants)))
    }

    /// The next share of this name may be of another folder. Returns the devices that were receiving.
    fn end_receivers(&mut self, call: &Call, share: ShareId) -> Vec<DeviceRef> {
        if self.replays_format7() {
            return Vec::new();
        }
        let devices = Vec::from_iter(self.receivers.of(share).map(|it| it.0));
        devices.iter().for_each(|device| self.end_receiving(call, share, *device));
        devices
    }

    /// Has a publication wait while an ended share has more mirrors than its entry could dismiss.
    pub(crate) fn prepare_to_resume(
        &mut self,
        call: &mut Call,
        share: ShareId,
    ) -> Result<(), Refusal> {
        let mirrors = self.shares[share].appointments.len().saturating_sub(1);
        if !self.is_ended(share) || mirrors <= self.appointments_in_slice() {
            return Ok(());
        }
        self.close_shares(call, &[share], Ends::Mirrors);
        Err(unfinished())
    }

    /// For a share that has just been published. If it had ended, it starts with no mirror and no
    /// earlier version.
    pub(crate) fn resume_if_ended(&mut self, call: &mut Call, share: ShareId) {
        if self.pruning.ended.remove(&share).is_some() {
            self.mirrors_of(share).into_iter().for_each(|it| self.end_appointment(call, share, it));
            // An `unshare` by release 0.6 left them.
            for device in self.end_receivers(call, share) {
                self.on_reappointed(device, share, call.effects);
            }
            self.retain_held(share, |_, _, _| false);
            self.spared.0.remove(&share);
            self.copies.keep_replaced(share, 0);
            self.tags.remove_all(share);
        }
    }

    /// The next kept versions, in the order of their roots. Paging by root misses none that stays.
    pub(crate) fn kept_versions(
        &self,
        by: DeviceRef,
        name: &Name,
        after: Option<Hash>,
    ) -> Result<Vec<KeptVersion>, Refusal> {
        let share = self.shares.named(name)?;
        if !self.devices[by].admin && !self.answers_for(share, by) {
            self.owned_share(by, name, "list its versions")?;
        }
        if self.is_ended(share) {
            return Ok(Vec::new());
        }
        // A root can come twice.
        let granted = self.caps.granted_roots(share, after).take(2 * PAGE_ROWS + 1);
        let mut kept: BTreeMap<_, _> = granted.map(|(root, _)| (root, None)).collect();
        kept.remove(&NEWEST);
        let following = self.caps.live_grants(share, NEWEST);
        let held = self.held_after(share, after).take(PAGE_ROWS);
        let mut editions = Vec::from_iter(held.chain(self.recent_editions(share)));
        editions.extend(self.tags.of(share).map(|(_, it)| it.edition));
        editions.sort_by_key(|it| it.number);
        for Edition { number, version, .. } in editions {
            let view = (number != UNNUMBERED).then_some(VersionView { number, version });
            kept.insert(version.root, view);
        }
        let rest = kept.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let row = |(&root, &view): (_, &Option<VersionView>)| KeptVersion {
            root,
            view,
            published: view.and_then(|view| self.publication(share, view.number)),
            grants: self.caps.live_grants(share, root)
                + if root == self.shares[share].newest.root { following } else { 0 },
            has_holders: self.is_pinned(share, root),
            is_tagged: self.tags.has(share, root),
            mirrors: self.mirrors_holding(share, root),
            is_lost: self.is_lost(share, root),
        };
        Ok(rest.take(PAGE_ROWS).map(row).collect())
    }

    /// After a restore, a mirror may have the only copy of a version that the ledger has not heard of.
    fn require_known_versions(&self, share: ShareId) -> Result<(), Refusal> {
        if !self.unconfirmed.0.contains_key(&share) {
            return Ok(());
        }
        Err(Refusal::Unavailable(format!(
            "`{}` may have had later versions than the backup that this group was restored from; \
             see `countdown mirror list`, and share its latest files again first",
            self.shares[share].name
        )))
    }

    /// Each gets a new target, so that no earlier report ends the request.
    fn ask_mirrors_to_prune(&mut self, share: ShareId) {
        self.on_demand.on_pruned(share);
        for peer in self.mirrors_of(share) {
            let scope = self.shares.appointment(share, peer);
            self.copies.appointed(share, peer, scope, scope);
            self.pruning.due.insert((share, peer));
        }
    }
}
