//! Forgets the members of teams that were removed long ago, so that a fleet can come and go for ever.
//!
//! A device's number is never used again, and a forgotten one reads as removed. So a record that still
//! names it gives nobody a right. Its key becomes a stranger's. Its reads pass to a record named
//! `TEAM.past`, and the audit trail keeps its name for as long as a row needs it.

use countdown_catalogue::devices::Owned;
use countdown_catalogue::roles::Role;
use countdown_catalogue::teams::TeamRef;
use countdown_model::team::{first_name, key_of_forgotten};
use countdown_model::{Name, ShareId};
use countdown_tables::DeviceRef;

use crate::state::Ledger;

/// The latest removals, which peers and relays follow.
const LISTED: usize = 30_000;
/// Older ones that keep their records. Beyond this many, the team with the most loses its oldest.
const WAITING: u64 = 70_000;
/// The most rows or scopes that change hands at once. Few devices can have more.
const FEW: usize = 64;

impl Ledger {
    /// Call for each device that joins. Only joins add records, so this bounds them.
    pub(crate) fn forget_old_devices(&mut self) {
        if self.replays_format6() {
            return;
        }
        for _ in 0..4 {
            if let Some(device) = self.devices.unlist_over(LISTED) {
                self.queue_to_forget(device);
            }
            match self.turnover.waiting.pop_over(WAITING) {
                Some((_, device)) if self.is_needed(device) => self.queue_to_forget(device),
                Some((_, device)) => self.drop_device(device),
                None => {}
            }
        }
    }

    /// Its team, unless it is kept for good.
    fn team_if_passing(&self, device: DeviceRef) -> Option<TeamRef> {
        self.teams.of(device).filter(|_| self.turnover.mentions.contains_key(&device))
    }

    fn queue_to_forget(&mut self, device: DeviceRef) {
        if let Some(team) = self.team_if_passing(device) {
            self.turnover.last_ticket += 1;
            self.turnover.waiting.push(team, self.turnover.last_ticket, device, 1);
        }
    }

    /// Whether a record that may still change names it.
    fn is_needed(&self, device: DeviceRef) -> bool {
        let Self { devices, audit, scopes, .. } = self;
        !devices[device].runs.is_empty()
            || self.requests.has_results_of(device)
            || self.caps.held_by(device, 0).next().is_some()
            || self.issuers.by_issuer.get(&device).is_some_and(|grants| !grants.is_empty())
            || self.renewals.made_by(device) > 0
            || scopes.in_use.get(&device).is_some_and(|bytes| *bytes > 0)
            || devices.owned[device] != Owned::default()
            || ![&audit.recent, &audit.used].iter().all(|rows| rows.has_at_most(device, FEW))
            || !scopes.history.has_at_most(device, FEW)
            || self.standing_of(device).is_some()
    }

    fn drop_device(&mut self, device: DeviceRef) {
        let Some(team) = self.team_if_passing(device) else { return };
        let heir = self.record_of_forgotten(team);
        self.audit.recent.pass_on(device, heir);
        self.audit.used.pass_on(device, heir);
        self.scopes.pass_on(device, heir);
        self.pass_on_usage(device, heir);
        for pool in self.caps.held_by(team, 0) {
            self.teams.leaves.remove(&(pool, device));
        }
        self.teams.free_place(device);
        self.requests.forget_device(device);
        self.renewals.forget_device(device);
        self.issuers.by_issuer.remove(&device);
        self.issuers.heirs.remove(&device);
        self.quotas.connections.remove(&device);
        self.portals.0.remove(&device);
        self.forget_as_mirror(device);
        if let Some(name) = self.devices.forget(device, heir) {
            self.turnover.names.set(device.into(), &name);
        }
        self.drop_name_if_unmentioned(device);
    }

    fn forget_as_mirror(&mut self, device: DeviceRef) {
        self.drop_derived_words(device);
        let words = self.consents.words.range((device, None)..(device + 1, None));
        for key in Vec::from_iter(words.map(|(key, _)| *key)) {
            self.consents.words.remove(&key);
        }
        let sponsors = self.consents.sponsors.range((device, 0)..=(device, ShareId::MAX));
        for share in Vec::from_iter(sponsors.map(|((_, share), _)| *share)) {
            self.consents.sponsors.remove(&(device, share));
            self.forget_role((Role::OnDemand(share), device));
        }
    }

    /// The removed device that stands for all the forgotten members of `team`. Nobody has its secret key.
    fn record_of_forgotten(&mut self, team: TeamRef) -> DeviceRef {
        let team_name = self.team_name(team);
        let (key, stem) = (key_of_forgotten(&team_name), first_name(&team_name));
        if let Some(known) = self.devices.by_key(key) {
            return known;
        }
        let others = (self.devices.count()..).map(|number| format!("past-{number}"));
        let names = [format!("{stem}.past")].into_iter().chain(others);
        let mut names = names.filter_map(|text| Name::try_from(text).ok());
        let name = names.find(|it| self.devices.is_free(it)).expect("some number is free");
        let record = self.devices.admit(key, name, false, None);
        self.devices.mark_removed(record);
        self.teams.by_device.insert(record, team);
        record
    }
}
