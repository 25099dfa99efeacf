//! Making a team, changing its members and managers, and drawing a member's leaf.

use countdown_catalogue::audit::Row;
use countdown_catalogue::roles::Role;
use countdown_catalogue::teams::{Team, TeamRef};
use countdown_counts::Cap;
use countdown_model::command::Done;
use countdown_model::limits::{COUNT, DEPTH, MANAGERS, TEAM_NAME_BYTES, WINDOW};
use countdown_model::query::AuditAction;
use countdown_model::team::TeamCommand;
use countdown_model::{CapId, Name, Refusal};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::membership::team_invitations::require_number_of_devices;
use crate::rules::quotas::within;
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn team_command(
        &mut self,
        call: &mut Call,
        command: &TeamCommand,
    ) -> Result<Done, Refusal> {
        match command {
            TeamCommand::Add { team, limit } => self.add_team(call, team, *limit)?,
            TeamCommand::SetLimit { team, limit } => self.limit_team(call, team, *limit)?,
            TeamCommand::AddMember { team, device } => {
                let (team, device) = self.team_and_device(call, team, device)?;
                self.add_member(call, team, device)?;
            }
            TeamCommand::TakeOut { team, device } => {
                let (team, device) = self.team_and_device(call, team, device)?;
                return self.take_out(call, team, device);
            }
            TeamCommand::AddManager { team, device, outside } => {
                let (team, device) = self.team_and_device(call, team, device)?;
                self.add_manager(call, team, device, *outside)?;
            }
            TeamCommand::DismissManager { team, device } => {
                let (team, device) = self.team_and_device(call, team, device)?;
                self.dismiss_manager(call, team, device);
            }
            TeamCommand::Invite { team, secret_hash, uses } => {
                self.invite_to_team(call, team, *secret_hash, *uses)?;
            }
            TeamCommand::Cancel { invitation } => self.cancel_by_id(call, *invitation)?,
            TeamCommand::Draw { cap } => return Ok(Done::Issued(vec![self.draw(call, *cap)?])),
            TeamCommand::Remove { team, destroyed, heir } => {
                return self.remove_team(call, team, *destroyed, heir.as_ref());
            }
            TeamCommand::Leave => return self.leave(call),
        }
        Ok(Done::Ok)
    }

    fn add_team(&mut self, call: &Call, name: &Name, limit: Option<u32>) -> Result<(), Refusal> {
        self.require_admin(call.by, "add a team")?;
        limit.into_iter().try_for_each(require_number_of_devices)?;
        if name.as_str().len() > TEAM_NAME_BYTES {
            return Err(Refusal::over_limit("bytes in a team's name", TEAM_NAME_BYTES));
        }
        let holder = name.as_team()?;
        let namesake = self.team_named(name).ok();
        if let Some(old) = namesake {
            if !self.devices[old].removed {
                let fault = format!("a team is named `{name}` already; choose another name");
                return Err(Refusal::BadInput(fault));
            } else if self.outstanding_for(old, |_| true).outstanding > 0 {
                return Err(Refusal::Unavailable(format!(
                    "units are still out for the removed team `{name}`; run `countdown remove \
                     --team {name} --wait` first, or choose another name"
                )));
            }
        }
        self.require_room_for_device()?;
        namesake.into_iter().for_each(|old| self.free_name(old));
        let last_number = namesake.map_or(0, |old| self.teams.all[&old].last_number);
        let (team, record) =
            (self.devices.add_team(holder), Team { last_number, ..Team::new(limit) });
        let units = record.limit.into();
        self.teams.all.insert(team, record);
        self.record(Row { device: Some(team), units, ..call.row(AuditAction::TeamAdded) });
        Ok(())
    }

    fn limit_team(&mut self, call: &Call, name: &Name, limit: u32) -> Result<(), Refusal> {
        self.require_admin(call.by, "set a team's limit")?;
        require_number_of_devices(limit)?;
        let team = self.live_team(name)?;
        let record = &mut self.teams.all[&team];
        if record.size() > limit {
            let fault = format!("`{name}` has {} devices; remove some first", record.size());
            return Err(Refusal::BadInput(fault));
        }
        (record.limit, record.is_limit_set) = (limit, true);
        let row = call.row(AuditAction::LimitedDevices);
        self.record(Row { device: Some(team), units: limit.into(), ..row });
        Ok(())
    }

    fn team_and_device(
        &self,
        call: &Call,
        team: &Name,
        device: &Name,
    ) -> Result<(TeamRef, DeviceRef), Refusal> {
        self.require_admin(call.by, "change a team's members or managers")?;
        Ok((self.live_team(team)?, self.devices.member(device)?))
    }

    fn add_member(&mut self, call: &Call, team: TeamRef, device: DeviceRef) -> Result<(), Refusal> {
        match self.teams.of(device) {
            Some(own) if own == team && self.suspended.contains(&device) => {}
            Some(own) if own == team => return Ok(()),
            Some(other) => return Err(self.in_team(device, other)),
            None if self.teams.all[&team].is_limit_set => self.require_room_in(team)?,
            None => self.teams.all[&team].make_room(1),
        }
        self.teams.put_in(team, device);
        self.suspended.remove(&device);
        for pool in Vec::from_iter(self.pools_of(device)) {
            self.teams.leaves.remove(&(pool, device));
        }
        if !self.replays_format7() {
            self.admitted_at.insert(device, self.audit.next_row());
        }
        self.record_in_team(call, AuditAction::MemberAdded, team, device);
        Ok(())
    }

    fn in_team(&self, device: DeviceRef, team: TeamRef) -> Refusal {
        let (name, team) = (&self.devices[device].name, self.team_name(team));
        Refusal::BadInput(format!(
            "`{name}` is in the team `{team}`; take it out with `countdown team member {team} \
             {name} --remove`"
        ))
    }

    /// Safe to repeat. A device that is put back later draws new leaves.
    fn take_out(
        &mut self,
        call: &mut Call,
        team: TeamRef,
        device: DeviceRef,
    ) -> Result<Done, Refusal> {
        match self.teams.of(device) {
            Some(other) if other != team => return Err(self.in_team(device, other)),
            Some(_) => {
                for pool in Vec::from_iter(self.pools_of(device)) {
                    _ = self.teams.leaves.entry((pool, device)).and_modify(|leaf| *leaf = None);
                }
                self.teams.take_out(device);
                self.suspended.remove(&device);
                self.record_in_team(call, AuditAction::MemberRemoved, team, device);
            }
            None => {}
        }
        self.dismiss_manager(call, team, device);
        let held = self.caps.held_by(device, 0).filter(|it| self.team_above(*it) == Some(team));
        Ok(Done::Revoked(self.revoke_all(call, held.collect())))
    }

    fn add_manager(
        &mut self,
        call: &Call,
        team: TeamRef,
        device: DeviceRef,
        outside: bool,
    ) -> Result<(), Refusal> {
        if outside && self.teams.of(device) == Some(team) && !self.replays_format7() {
            return Err(self.in_team(device, team));
        }
        let is_repeat = self.teams.is_manager(team, device);
        let known = self.teams.all[&team].managers.iter().copied();
        let managers: imbl::OrdSet<_> =
            known.filter(|it| !self.devices[*it].removed).chain([device]).collect();
        within(managers.len() as u64, MANAGERS, || {
            format!("a team has at most {MANAGERS} managers; dismiss one first")
        })?;
        if !outside {
            self.add_member(call, team, device)?;
        }
        self.teams.all[&team].managers = managers;
        self.give_role((Role::Manager(team), device), call.by, is_repeat);
        self.record_in_team(call, AuditAction::ManagerAdded, team, device);
        Ok(())
    }

    /// The leaf's own count is only a ceiling, and the highest, so that a top-up of the pool reaches it.
    fn draw(&mut self, call: &Call, id: CapId) -> Result<CapId, Refusal> {
        let pool = self.live(id, |slot| self.is_pool_of(call.by, slot))?;
        self.require_not_provisional(pool)?;
        match self.own_leaf(call.by, id) {
            Err(Refusal::NoLeafYet) => {}
            known => return known.and_then(|leaf| self.live(leaf, |_| true).map(|_| leaf)),
        }
        let inherited = self.allow_draw(call.by, pool)?;
        let other = self.other_half(pool).map(|it| Ok((it, self.allow_draw(call.by, it)?)));
        let other = other.transpose()?;
        let leaf = self.make_leaf(call, pool, inherited);
        if let Some((pool, inherited)) = other {
            let other = self.make_leaf(call, pool, inherited);
            self.pair(leaf, other);
        }
        Ok(leaf)
    }

    /// Gives the part of its window that the new leaf inherits.
    fn allow_draw(&self, member: DeviceRef, pool: Slot) -> Result<u64, Refusal> {
        if self.caps.lineage(pool).count() >= DEPTH {
            return Err(Refusal::over_limit("levels of delegation", DEPTH));
        }
        self.require_room_for_draw(member, self.caps[pool].share)?;
        let id = self.caps.id(pool);
        // The present members fit, so only units under the leaves of earlier ones can be in the way.
        let Some(inherited) = self.next_inheritance(pool) else {
            return Err(Refusal::Unavailable(format!(
                "peers still hold units of the team's former members; try later, or ask the issuer \
                 for `countdown top-up {id} --leaves 1`"
            )));
        };
        self.require_leaves(pool, WINDOW - inherited, 0)?;
        // The limits further up count every window as whole.
        self.caps[pool].parent.map_or(Ok(()), |parent| self.require_leaves(parent, WINDOW, 0))?;
        Ok(inherited)
    }

    fn make_leaf(&mut self, call: &Call, pool: Slot, inherited: u64) -> CapId {
        let Cap { share, root, scope, leaves, .. } = self.caps[pool];
        let parent = Some(pool);
        let model = Cap { parent, share, root, scope, leaves, pooled: true, ..Cap::default() };
        let ids = self.make_records(call, AuditAction::Drew, &model, 0, &[call.by]);
        self.give_units(&ids, COUNT);
        let leaf = self.caps.likely_slot(ids[0]);
        self.inherited_windows.0.extend((inherited > 0).then_some(((pool, leaf), inherited)));
        ids[0]
    }
}
