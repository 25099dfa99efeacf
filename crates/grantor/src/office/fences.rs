//! Keeps a command that gives a role from undoing a later one that ends it.
//!
//! A command can arrive long after its sender has ended: from a closed socket, or from a grantor that
//! was paused. Its [floor](countdown_model::command::RequestId::floor) shows that it may be the older
//! one. The leader then has it sent again, which only a sender that still waits can do.

use std::collections::BTreeMap;

use countdown_model::command::Command;
use countdown_model::team::TeamCommand::{AddManager, AddMember, DismissManager, TakeOut};
use countdown_model::{Name, Position, Refusal};

/// With more roles than this, one fence stands for all.
const MAX_FENCES: usize = 4_096;

/// A team or a share, and a device. A device's name for both stands for all its roles, and its consent.
type Role = (Name, Name);

/// The least floor that a command needs to give each role, under one leader.
pub struct Fences {
    /// For any role, since the leader does not know which ones were ended before this position.
    for_all: Position,
    by_role: BTreeMap<Role, Position>,
}

/// The roles that one command gives and ends.
#[derive(Default)]
pub struct RoleChanges {
    given: Vec<Role>,
    ended: Vec<Role>,
}

/// The leader's result for a command behind a fence. It is not logged, and no caller sees it.
pub fn overtaken() -> Refusal {
    Refusal::Unavailable("a later command may have overtaken this one".into())
}

impl Fences {
    pub fn new(epoch: Position) -> Self {
        Self { for_all: epoch, by_role: BTreeMap::new() }
    }

    pub fn least_floor(&self, changes: &RoleChanges) -> Position {
        let fence = |role: &Role| self.by_role.get(role).copied().unwrap_or(self.for_all);
        let floor = |role: &Role| fence(role).max(fence(&(role.1.clone(), role.1.clone())));
        changes.given.iter().map(floor).max().unwrap_or(0)
    }

    /// The command will be logged at `position` or later, which no sender has seen yet.
    pub fn raise(&mut self, changes: RoleChanges, position: Position) {
        self.by_role.extend(changes.ended.into_iter().map(|role| (role, position)));
        if self.by_role.len() > MAX_FENCES {
            *self = Self::new(position);
        }
    }
}

impl RoleChanges {
    pub fn of(command: &Command) -> Self {
        let roles = |place: &Name, devices: &[Name]| {
            Vec::from_iter(devices.iter().map(|device| (place.clone(), device.clone())))
        };
        match command {
            Command::ChangeOwners { share, add, remove }
            | Command::ChangeOwnersKeepingGrants { share, add, remove } => {
                Self { given: roles(share, add), ended: roles(share, remove) }
            }
            Command::Appoint { share: place, peer: device, .. }
            | Command::AppointOnDemand { share: place, peer: device, .. }
            | Command::Dismiss { share: place, peer: device }
            | Command::SetConsent { peer: place @ device, .. }
            | Command::Team(
                AddMember { team: place, device }
                | TakeOut { team: place, device }
                | AddManager { team: place, device, .. }
                | DismissManager { team: place, device },
            ) => {
                let role = vec![(place.clone(), device.clone())];
                match command.ends_access() {
                    true => Self { ended: role, ..Self::default() },
                    false => Self { given: role, ..Self::default() },
                }
            }
            Command::RevokeHolder { holder } => {
                Self { ended: vec![(holder.clone(), holder.clone())], ..Self::default() }
            }
            _ => Self::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_holds_back_only_its_own_role_until_there_are_too_many() {
        let names = |n: usize| ("farm".parse().unwrap(), format!("node-{n}").parse().unwrap());
        let add = |(team, device)| RoleChanges::of(&Command::Team(AddMember { team, device }));
        let end = |(team, device)| RoleChanges::of(&Command::Team(TakeOut { team, device }));
        let mut fences = Fences::new(5);
        fences.raise(end(names(0)), 10);
        assert_eq!([0, 1].map(|n| fences.least_floor(&add(names(n)))), [10, 5]);
        assert_eq!(fences.least_floor(&end(names(0))), 0);

        (1..=MAX_FENCES).for_each(|n| fences.raise(end(names(n)), 20));
        assert_eq!((fences.least_floor(&add(names(0))), fences.by_role.len()), (20, 0));
    }
}
