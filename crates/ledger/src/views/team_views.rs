//! Answers questions about teams and invitations, and checks their records.

use countdown_catalogue::devices::Invitation;
use countdown_catalogue::pages::page;
use countdown_catalogue::teams::{Team, TeamInvitation, TeamRef};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::Page;
use countdown_model::team::{InvitationView, TeamView};
use countdown_model::{Hash, InvitationId, Name};
use countdown_tables::{DeviceRef, ensure};

use crate::state::Ledger;

impl Ledger {
    /// All teams for an administrator. Others see their own, and those that they manage.
    pub(crate) fn teams_page(&self, by: DeviceRef, first: TeamRef) -> Page<TeamView> {
        let is_shown = |team| self.may_manage(by, team) || self.active_team(by) == Some(team);
        let shown = self.teams.all.range(first..).filter(|(id, _)| is_shown(**id));
        page(shown.map(|(&id, team)| {
            let removed = self.devices[id].removed;
            let managers = team.managers.iter().map(|it| &self.devices[*it]);
            let view = TeamView {
                name: self.team_name(id),
                removed,
                devices: if removed { 0 } else { team.size() },
                limit: team.limit,
                managers: managers.filter(|it| !it.removed).map(|it| it.name.clone()).collect(),
            };
            (id.into(), view)
        }))
    }

    /// An owner needs it to size a grant.
    pub(crate) fn team_size(&self, by: DeviceRef, holder: &Name) -> Option<u32> {
        let team = self.devices.holder(holder).ok()?;
        let is_owner = self.shares.owned_by(by, 0).next().is_some();
        let is_told = is_owner || self.may_manage(by, team) || self.active_team(by) == Some(team);
        self.teams.all.get(&team).filter(|_| is_told).map(|it| it.size())
    }

    /// The open invitations that `by` may cancel. A cursor is an id.
    pub(crate) fn invitations_page(&self, by: DeviceRef, cursor: u64) -> Page<InvitationView> {
        let first = *InvitationId(cursor.to_be_bytes()).hashes().start();
        let name = |device: DeviceRef| self.devices[device].name.clone();
        let single = |(hash, it): (&Hash, &Invitation)| InvitationView {
            id: InvitationId::of(*hash),
            name: Some(it.name.clone()),
            team: None,
            admin: it.admin,
            by: name(it.by),
            uses_left: 1,
            used: 0,
        };
        let counted = |(hash, it): (&Hash, &TeamInvitation)| InvitationView {
            id: InvitationId::of(*hash),
            name: None,
            team: Some(self.team_name(it.team)),
            admin: false,
            by: name(it.by),
            uses_left: it.uses_left,
            used: it.used,
        };
        // One more than a page of each, so that the page knows where the next starts.
        let of_devices = self.devices.invitations.range(first..);
        let of_devices = of_devices.take_while(|_| self.devices[by].admin).take(PAGE_ROWS + 1);
        let of_teams = self.teams.invitations.range(first..);
        let of_teams = of_teams.filter(|(_, it)| self.may_manage(by, it.team)).take(PAGE_ROWS + 1);
        let mut all = Vec::from_iter(of_devices.map(single).chain(of_teams.map(counted)));
        all.sort_by_key(|it| it.id);
        page(all.into_iter().map(|it| (u64::from_be_bytes(it.id.0), it)))
    }

    /// More than a page of the members of each team that `by` is in or manages, from `first` on.
    pub(crate) fn team_mates(&self, by: DeviceRef, first: DeviceRef) -> Vec<DeviceRef> {
        let own = self.active_team(by);
        let teams = self.teams.all.iter();
        let teams = teams.filter(|(id, team)| Some(**id) == own || team.managers.contains(&by));
        teams.flat_map(|(_, it)| it.members.range(first..).take(PAGE_ROWS + 1).copied()).collect()
    }

    /// What the rest of the ledger takes for granted of teams.
    pub(crate) fn check_teams(&self) -> Result<(), &'static str> {
        let (teams, count) = (&self.teams, self.devices.count());
        let named = self.devices.numbers(0).filter(|it| self.devices[*it].name.is_team());
        ensure!(named.eq(teams.all.keys().copied()), "a team lacks one of its records");
        let live = teams.all.keys().filter(|it| !self.devices[**it].removed).count();
        ensure!(live as u64 <= self.devices.members(), "the members are miscounted");
        for (&device, id) in &teams.by_device {
            let team = teams.all.get(id).filter(|_| device < count).ok_or("a team is missing")?;
            let is_listed = team.members.contains(&device) || self.devices[device].removed;
            ensure!(is_listed, "a member is unknown to its team");
        }
        for (&id, team @ Team { members, managers, invitations, .. }) in &teams.all {
            let is_own = |it: &DeviceRef| {
                teams.of(*it) == Some(id) && self.devices[*it].removed == self.devices[id].removed
            };
            ensure!(members.iter().all(is_own), "a member has outlived its team, or left it");
            ensure!(managers.iter().all(|it| *it < count), "a manager is no device");
            ensure!(team.size() <= team.limit, "a team is over its limit");
            let is_open = |hash| teams.invitations.get(hash).is_some_and(|it| it.team == id);
            ensure!(invitations.iter().all(is_open), "a team's invitation is missing");
        }
        for (hash, &TeamInvitation { team, by, uses_left, .. }) in &teams.invitations {
            let is_listed = teams.all.get(&team).is_some_and(|it| it.invitations.contains(hash));
            ensure!(is_listed && by < count && uses_left > 0, "an invitation is not indexed");
            let stands = !self.devices[team].removed && !self.devices[by].removed;
            ensure!(stands && self.may_manage(by, team), "an invitation has outlived its maker");
        }
        let is_pool = |slot| self.caps.get(slot).is_some() && self.is_pool(slot);
        ensure!(teams.leaves.keys().all(|it| is_pool(it.0)), "a leaf was drawn from nothing");
        Ok(())
    }
}
