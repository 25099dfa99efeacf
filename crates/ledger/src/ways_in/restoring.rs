//! Founding a group, afresh or from a backup.

use std::collections::BTreeSet;
use std::mem::take;

use countdown_catalogue::origins::Origins;
use countdown_catalogue::roles::Role;
use countdown_model::excludes::mark;
use countdown_model::query::{AuditAction, Confirmer};
use countdown_model::{DeviceId, GroupId, Hash, Name, Origin, Refusal, ShareId};

use crate::call::{Call, Effects};
use crate::state::Ledger;
use crate::state::parts::{FORMAT, Tag, added_by};

impl Ledger {
    /// The first ledger of a group that the administrator `by` restores from this one. It keeps what
    /// [`Self::restored_as`] does, but grants no share's newest version until that is confirmed. The
    /// shares that have no trusted owner are `by`'s.
    pub fn restore(
        &self,
        group: GroupId,
        by: DeviceId,
        trusted: impl Fn(&Name) -> bool,
    ) -> Result<Self, Refusal> {
        let is_admin = |by: &u32| self.devices[*by].admin && trusted(&self.devices[*by].name);
        let by = self.member(by).ok().filter(is_admin).ok_or_else(|| {
            Refusal::Denied("this device is no administrator in the backup".into())
        })?;
        let mut ledger = self.restored_as(group, &trusted);
        for (id, share) in self.shares.all.iter() {
            let is_alone = share.owners == [share.publisher];
            let confirmer = if is_alone { Confirmer::Publisher } else { Confirmer::AnyOwner };
            ledger.unconfirmed.0.insert(id, confirmer);
            if ledger.shares[id].owners.is_empty() {
                ledger.shares.set_owner(id, by, true);
                ledger.give_role((Role::Owner(id), by), by, false);
            }
            // Any of them may have left out more since, also one that is no longer trusted.
            if let Some(excludes) = ledger.excludes.0.get_mut(&id) {
                let names = share.owners.iter().map(|owner| self.devices[*owner].name.as_str());
                let marks = names.map(|name| mark(Hash(blake3::hash(name.as_bytes()).into())));
                let new = Vec::from_iter(marks.filter(|it| !excludes.ignore_texts.contains(it)));
                excludes.ignore_texts.extend(new);
            }
        }
        let is_untrusted =
            |it: &u32| !self.devices[*it].removed && !trusted(&self.devices[*it].name);
        for giver in self.devices.numbers(0).filter(is_untrusted) {
            ledger.take_over_unaccepted(giver, by);
        }
        let call = Call { position: 0, at_unix_ms: 0, by, effects: &mut Effects::default() };
        ledger.unlogged.undated.push(ledger.audit.next_row()..ledger.audit.next_row() + 1);
        ledger.record(call.row(AuditAction::Restored));
        Ok(ledger)
    }

    /// The ledger of a new group, whose only device is its first administrator.
    pub fn found(group: GroupId, admin: DeviceId, admin_name: Name) -> Self {
        let mut ledger = Self::empty(group);
        ledger.devices.admit(admin, admin_name, true, None);
        ledger.enter_format(FORMAT);
        ledger
    }

    /// This ledger as the start of another group. Devices, shares and the audit trail are kept. No
    /// capability, run or invitation is: the backup may predate its revocation or use. It may
    /// predate a removal or a dismissal too, so only `trusted` devices keep their [`crate::MemberRights`].
    /// In another group nobody receives, as an owner may have stopped that since.
    pub fn restored_as(&self, group: GroupId, trusted: impl Fn(&Name) -> bool) -> Self {
        let mut ledger = Self::empty(group);
        ledger.devices = self.devices.restored();
        ledger.shares = self.shares.restored();
        ledger.scopes = self.scopes.clone();
        ledger.audit = self.audit.clone();
        // Rows are dropped below, and with them the last traces of forgotten devices.
        (ledger.teams, ledger.turnover) = (self.teams.restored(), self.turnover.clone());
        ledger.trail_index = self.trail_index.clone();
        for (slot, cap) in self.caps.records() {
            ledger.close_rows(self.caps.id(slot), cap);
            if !cap.is_revoked() {
                ledger.scopes.remove_user(cap.scope, cap.may_have_served());
            }
            ledger.scopes.release(cap.scope);
        }
        ledger.scopes.trim();
        let (teams, turnover) = (take(&mut ledger.teams), take(&mut ledger.turnover));
        let trail_index = take(&mut ledger.trail_index);
        // A backup that is taken amid an upgrade must serve on the way back too.
        ledger.enter_format(self.format());
        ledger.clear_parts(*added_by(5).start()..=Tag::MAX);
        (ledger.teams, ledger.turnover) = (teams, turnover);
        match self.replays_format7() {
            true => ledger.index_trail(),
            false => ledger.trail_index = trail_index,
        }
        ledger.on_demand = self.on_demand.clone();
        ledger.excludes = self.excludes.clone();
        ledger.write_rows = self.write_rows.clone();
        ledger.portals = self.portals.clone();
        ledger.link_rows = self.link_rows_for(&ledger);
        if group == self.group {
            ledger.receivers = self.receivers.clone();
        }
        ledger.required_release = self.required_release;
        ledger.payers = self.payers.clone();
        ledger.suspended = self.suspended.clone();
        ledger.resumed = self.resumed.clone();
        ledger.replacements = self.replacements.clone();
        ledger.untraced = self.untraced.clone();
        ledger.consents = self.consents.clone();
        ledger.derived_words = self.derived_words.clone();
        ledger.quotas = self.quotas.clone();
        ledger.publications = self.publications.clone();
        ledger.authors = self.authors.clone();
        ledger.delivery_names = self.delivery_names.clone();
        ledger.origins = self.origins.clone();
        ledger.ancestors = self.ancestors.clone();
        ledger.damaged = self.damaged.clone();
        ledger.narrower = self.narrower.clone();
        ledger.before_narrowing = self.before_narrowing.clone();
        ledger.asked_parts = self.asked_parts.clone();
        ledger.left_to_mirrors = self.left_to_mirrors.clone();
        ledger.closings = self.closings.clone();
        ledger.published_in_part = self.published_in_part.clone();
        if self.replays_format5() {
            ledger.origins = Origins::inheriting(self.shares.count());
        }
        // A backup is made this way too, and stays the same group's.
        if group != self.group {
            ledger.origins.leave(self.group, self.shares.count());
            for (id, _) in self.shares.all.iter() {
                ledger.ancestors.leave(id, self.group, self.newest_number(id));
            }
        }
        let ended = self.with_windows_forfeited();
        ledger.past_usage = ended.all_usage();
        if self.replays_format4() {
            ledger.presume_consent();
        }
        ledger.unlogged = self.unlogged.clone();
        ledger.issuers.heirs = self.issuers.heirs.clone();
        match self.replays_format5() {
            true => ledger.index_roles(),
            false => ledger.roles = self.roles.clone(),
        }
        if !self.replays_format6() {
            ledger.role_chains = self.role_chains.clone();
        }
        ledger.fates.copy_forfeits(&ended.fates);
        ledger.held = self.held.clone();
        ledger.last_versions = self.last_versions.clone();
        ledger.relays = self.relays.clone();
        ledger.copies = self.copies.restored(&self.shares);
        ledger.pruning.ended = self.pruning.ended.clone();
        (ledger.changes, ledger.tags) = (self.changes.clone(), self.tags.clone());
        if self.replays_format8() {
            ledger.index_changes();
        }
        ledger.index_mirrors();
        let untrusted = self.devices.numbers(0).filter(|it| !trusted(&self.devices[*it].name));
        ledger.take_rights(&BTreeSet::from_iter(untrusted));
        ledger.root_orphans();
        ledger
    }

    /// No peer reports to a restored group what it made of the units that it had, so they count as
    /// those of a peer that has died. Only the fates and the usage of the copy are true.
    fn with_windows_forfeited(&self) -> Self {
        let mut ledger = self.clone();
        self.caps.records().for_each(|(slot, cap)| ledger.note_forfeit(slot, cap.held()));
        ledger
    }

    pub(crate) fn origin(&self, share: ShareId) -> Origin {
        self.origins.of(share, self.group)
    }
}
