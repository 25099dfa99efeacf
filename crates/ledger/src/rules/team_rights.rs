//! What a device may do as a team's member or manager. Nothing here changes the ledger.
//!
//! A *pool* is a capability that a team holds, and a *drawn* leaf is a member's child of it.

use countdown_catalogue::teams::TeamRef;
use countdown_model::limits::WINDOW;
use countdown_model::{CapId, Name, Refusal};
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

impl Ledger {
    /// The team of that name, removed or not.
    pub(crate) fn team_named(&self, name: &Name) -> Result<TeamRef, Refusal> {
        self.devices.holder_named(&name.as_team()?)
    }

    pub(crate) fn live_team(&self, name: &Name) -> Result<TeamRef, Refusal> {
        self.devices.holder(&name.as_team()?)
    }

    /// Without `team:`.
    pub(crate) fn team_name(&self, team: TeamRef) -> Name {
        self.devices[team].name.without_team()
    }

    /// The team that `holder` is, or belongs to.
    pub(crate) fn team_of_holder(&self, holder: DeviceRef) -> Option<TeamRef> {
        self.teams.of(holder).or(self.teams.is_team(holder).then_some(holder))
    }

    /// The team whose rights `device` has. A suspended member only counts for its team, and goes with it.
    pub(crate) fn active_team(&self, device: DeviceRef) -> Option<TeamRef> {
        self.teams.of(device).filter(|_| !self.suspended.contains(&device))
    }

    pub(crate) fn team_name_of(&self, holder: DeviceRef) -> Option<Name> {
        self.team_of_holder(holder).map(|team| self.team_name(team))
    }

    pub(crate) fn may_manage(&self, by: DeviceRef, team: TeamRef) -> bool {
        self.devices[by].admin || self.teams.is_manager(team, by)
    }

    /// Whether `by` is a manager of the team of `device`.
    pub(crate) fn manages(&self, by: DeviceRef, device: DeviceRef) -> bool {
        self.teams.of(device).is_some_and(|team| self.teams.is_manager(team, by))
    }

    pub(crate) fn is_pool(&self, slot: Slot) -> bool {
        self.teams.is_team(self.caps[slot].holder)
    }

    /// Whether the team of `device` holds `slot`.
    pub(crate) fn is_pool_of(&self, device: DeviceRef, slot: Slot) -> bool {
        self.active_team(device) == Some(self.caps[slot].holder)
    }

    /// Also true of a device that had a leaf of the pool `slot`, and has been taken out of the team.
    pub(crate) fn is_or_was_pool_of(&self, device: DeviceRef, slot: Slot) -> bool {
        self.is_pool_of(device, slot) || self.teams.leaves.contains_key(&(slot, device))
    }

    /// The pool that `slot` was drawn from.
    pub(crate) fn drawn_from(&self, slot: Slot) -> Option<Slot> {
        self.caps[slot].parent.filter(|parent| self.is_pool(*parent))
    }

    /// What `by` uses when it names `id`: its own leaf if that is its team's pool, and otherwise `id`.
    /// A running program takes `Revoked` as final, so a leaf that is being renewed is not called that.
    pub(crate) fn own_leaf(&self, by: DeviceRef, id: CapId) -> Result<CapId, Refusal> {
        let slot = self.caps.slot(id)?;
        if !self.is_or_was_pool_of(by, slot) {
            return Ok(id);
        }
        let is_renewing = |leaf| self.caps.is_revoked(leaf) && self.is_live_or_renewing(leaf);
        match self.teams.leaves.get(&(slot, by)) {
            Some(Some(leaf)) if self.caps.slot(*leaf).is_ok_and(is_renewing) => {
                Err(Refusal::Unavailable("this device's leaf is being renewed; try again".into()))
            }
            Some(leaf) => leaf.ok_or(Refusal::Revoked),
            None if self.caps.is_revoked(slot) => Err(Refusal::Revoked),
            None => Err(Refusal::NoLeafYet),
        }
    }

    /// Whether `member` has a live leaf of its team's `pool`, or will get one.
    pub(crate) fn may_draw_on(&self, member: DeviceRef, pool: Slot) -> bool {
        match self.own_leaf(member, self.caps.id(pool)) {
            Ok(leaf) => self.caps.slot(leaf).is_ok_and(|leaf| !self.caps.is_revoked(leaf)),
            Err(refusal) => matches!(refusal, Refusal::NoLeafYet | Refusal::Unavailable(_)),
        }
    }

    /// The team whose pool `slot` derives from.
    pub(crate) fn team_above(&self, slot: Slot) -> Option<TeamRef> {
        self.caps.lineage(slot).find(|it| self.is_pool(*it)).map(|it| self.caps[it].holder)
    }

    /// What derives from a team's pool stays with its members.
    pub(crate) fn require_within_team(
        &self,
        parent: Slot,
        holders: &[DeviceRef],
    ) -> Result<(), Refusal> {
        let Some(team) = self.team_above(parent) else { return Ok(()) };
        let outsider = holders.iter().find(|it| self.active_team(**it) != Some(team));
        outsider.map_or(Ok(()), |outsider| {
            Err(Refusal::Denied(format!(
                "this capability is for the team `{}`, and `{}` is no member; name only members",
                self.team_name(team),
                self.devices[*outsider].name
            )))
        })
    }

    /// The limit on leaves as it was granted. A pool's counts for each member, so it is each drawn leaf's too.
    pub(crate) fn stated_leaves(&self, slot: Slot) -> u32 {
        self.caps[self.drawn_from(slot).unwrap_or(slot)].leaves
    }

    /// The most leaves that the whole subtree of `slot` may have, with `slot` itself.
    pub(crate) fn most_leaves(&self, slot: Slot) -> u64 {
        let stated = u64::from(self.stated_leaves(slot));
        let team = self.teams.all.get(&self.caps[slot].holder);
        team.map_or(stated, |team| stated * u64::from(team.limit) + 1)
    }

    /// How much of [`Self::stated_leaves`] is in use.
    pub(crate) fn leaves_in_use(&self, slot: Slot) -> u64 {
        let of = |slot: Slot| self.caps[slot].subtree().worst_leak().div_ceil(WINDOW);
        match self.is_pool(slot) {
            true => self.caps.children(slot, 0).map(of).max().unwrap_or(0),
            false => of(slot),
        }
    }
}
