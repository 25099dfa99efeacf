//! Keeps a command that arrives late from undoing a later one.
//!
//! A command can arrive long after its sender has ended: from a closed socket, or from a grantor that
//! was paused. Its [floor](countdown_model::command::RequestId::floor) shows that it may be the older
//! one. The leader then has it sent again, which only a sender that still waits can do.
//!
//! A command that gives a role yields to any later one that ends it, and a setting to any later value.
//! An ending yields to its own device's later gift. It yields to other devices' gifts only once, so that
//! none of them can hold it off.

use std::collections::BTreeMap;

use countdown_model::command::{Command, RequestId};
use countdown_model::team::TeamCommand::{self, AddManager, AddMember, DismissManager, TakeOut};
use countdown_model::{DeviceId, Name, Position, Refusal};

/// The most floors of either kind.
const MAX_FLOORS: usize = 4_096;

/// What a command gives, ends or sets.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    /// A device's place in a team or a share.
    Role {
        place: Name,
        device: Name,
    },
    /// All of a device's roles, and its consent to mirror.
    AllRoles(Name),
    /// Which key has this name, or may join under it.
    Device(Name),
    Team(Name),
    Quotas(Name),
    TeamLimit(Name),
    /// What a device receives of a share.
    Deliveries(Name, DeviceId),
    /// That a share is shared at all.
    Share(Name),
    Tag {
        share: Name,
        tag: Name,
    },
    /// Whether a device has left files of a share to its mirrors.
    LeftToMirrors(Name, DeviceId),
    RequiredRelease,
}

/// The least floor that each command needs, under one leader.
#[derive(Default)]
pub struct Floors {
    /// The leader does not know what was done before this position.
    epoch: Position,
    /// When each subject was last ended or set.
    ended: BTreeMap<Subject, Position>,
    /// Stands for all that were dropped from `ended`.
    all_ended: Position,
    /// When each device last gave each subject. Dropping one can only let a late command end access.
    given: BTreeMap<(DeviceId, Subject), Position>,
    /// When any device last did.
    last_given: BTreeMap<Subject, Position>,
    /// The endings that have yielded to another device, by sender and nonce, with the floor that they need.
    yielded: BTreeMap<(DeviceId, u64), Position>,
}

/// What one command does.
#[derive(Default)]
pub struct Changes {
    by: DeviceId,
    given: Vec<Subject>,
    ended: Vec<Subject>,
    /// It also ends the earlier value of what it gives.
    replaces: bool,
}

/// The leader's result for a command whose floor is too low. It is not logged, and no caller sees it.
pub fn overtaken() -> Refusal {
    Refusal::Overtaken
}

impl Floors {
    pub fn new(epoch: Position) -> Self {
        Self { epoch, all_ended: epoch, ..Self::default() }
    }

    /// The floor that the request `id` needs.
    pub fn floor_for(&mut self, changes: &Changes, id: RequestId) -> Position {
        let request = (changes.by, id.nonce);
        let gifts = changes.ended.iter().filter_map(|it| self.last_given.get(it));
        if let Some(gift) = gifts.max().filter(|it| id.floor < **it)
            && self.yielded.len() < MAX_FLOORS
        {
            self.yielded.entry(request).or_insert(*gift);
        }
        let least = self.least_floor(changes).max(self.yielded.get(&request).copied().unwrap_or(0));
        if id.floor >= least {
            self.yielded.remove(&request);
        }
        least
    }

    fn least_floor(&self, changes: &Changes) -> Position {
        let ended = |it: &Subject| self.ended.get(it).copied().unwrap_or(self.all_ended);
        let to_give = |it: &Subject| match it {
            Subject::Role { device, .. } => {
                ended(it).max(ended(&Subject::AllRoles(device.clone())))
            }
            // Nobody knows the secret of a late invitation, so it admits nobody.
            Subject::Device(_) => 0,
            _ => ended(it),
        };
        let to_end =
            |it: &Subject| *self.given.get(&(changes.by, it.clone())).unwrap_or(&self.epoch);
        changes.given.iter().map(to_give).chain(changes.ended.iter().map(to_end)).max().unwrap_or(0)
    }

    /// The command will be logged at `position` or later, which no sender has seen yet.
    pub fn raise(&mut self, Changes { by, given, ended, replaces }: Changes, position: Position) {
        let replaced = given.iter().filter(|_| replaces).cloned();
        let ended = ended.into_iter().filter(|it| !matches!(it, Subject::Device(_)));
        self.ended.extend(ended.chain(replaced).map(|it| (it, position)));
        self.last_given.extend(given.iter().map(|it| (it.clone(), position)));
        self.given.extend(given.into_iter().map(|it| ((by, it), position)));
        if self.ended.len() > MAX_FLOORS {
            (self.ended, self.all_ended) = (BTreeMap::new(), position);
        }
        if self.given.len() > MAX_FLOORS {
            self.given.clear();
            self.last_given.clear();
        }
    }
}

impl Changes {
    /// See `Ledger::starts_anew`. No arm takes the rest, so each new command must be judged here.
    pub fn of(by: DeviceId, command: &Command, starts_anew: bool) -> Self {
        let none = || Self { by, ..Self::default() };
        let role = |place: &Name, device: &Name| Subject::Role {
            place: place.clone(),
            device: device.clone(),
        };
        let gives_or_ends = |subject| match command.ends_access() {
            true => Self { ended: vec![subject], ..none() },
            false => Self { given: vec![subject], ..none() },
        };
        let sets = |subject| Self { given: vec![subject], replaces: true, ..none() };
        let publishes = |share: &Name| match starts_anew {
            true => gives_or_ends(Subject::Share(share.clone())),
            false => none(),
        };
        match command {
            Command::ChangeOwners { share, add, remove }
            | Command::ChangeOwnersKeepingGrants { share, add, remove } => {
                let [given, ended] =
                    [add, remove].map(|all| all.iter().map(|it| role(share, it)).collect());
                Self { given, ended, ..none() }
            }
            Command::Appoint { share, peer, .. } | Command::AppointOnDemand { share, peer, .. } => {
                sets(role(share, peer))
            }
            Command::Dismiss { share: place, peer: device }
            | Command::Team(
                AddMember { team: place, device }
                | TakeOut { team: place, device }
                | AddManager { team: place, device, .. }
                | DismissManager { team: place, device },
            ) => gives_or_ends(role(place, device)),
            Command::SetConsent { peer: device, .. } | Command::RevokeHolder { holder: device } => {
                gives_or_ends(Subject::AllRoles(device.clone()))
            }
            Command::RemoveDevice { name, .. } => gives_or_ends(Subject::Device(name.clone())),
            Command::Team(TeamCommand::Add { team, .. } | TeamCommand::Remove { team, .. }) => {
                gives_or_ends(Subject::Team(team.clone()))
            }
            Command::Invite { name, .. } | Command::InviteRelay { name, .. } => {
                let given = vec![Subject::Device(name.clone())];
                let ended = if starts_anew { given.clone() } else { Vec::new() };
                Self { given, ended, ..none() }
            }
            Command::SetLimits { device, .. } => sets(Subject::Quotas(device.clone())),
            Command::Team(TeamCommand::SetLimit { team, .. }) => {
                sets(Subject::TeamLimit(team.clone()))
            }
            Command::Receive { share, .. } => sets(Subject::Deliveries(share.clone(), by)),
            Command::Unshare { share, .. } => gives_or_ends(Subject::Share(share.clone())),
            Command::Publish { share, .. }
            | Command::PublishOn { share, .. }
            | Command::PublishPart { share, .. }
            | Command::PublishChanges { share, .. } => publishes(share),
            Command::Commit(commit) => publishes(&commit.share),
            Command::Tag { share, tag, .. } | Command::Untag { share, tag } => {
                sets(Subject::Tag { share: share.clone(), tag: tag.clone() })
            }
            Command::LeaveToMirrors { share, .. } => {
                sets(Subject::LeftToMirrors(share.clone(), by))
            }
            Command::RequireRelease(_) => sets(Subject::RequiredRelease),
            // These only add, and undo nothing.
            Command::Join { .. }
            | Command::Grant { .. }
            | Command::GrantVersion { .. }
            | Command::GrantEdit { .. }
            | Command::GrantCopy { .. }
            | Command::GrantFetches { .. }
            | Command::GrantLookup { .. }
            | Command::Delegate { .. }
            | Command::DelegatePinned { .. }
            | Command::DelegateOfKind { .. }
            | Command::DelegateEdit { .. }
            | Command::TopUp { .. }
            | Command::TopUpOfKind { .. }
            | Command::AddLeaves { .. }
            | Command::AddWindows { .. }
            | Command::OpenWindows { .. }
            | Command::MakeLink { .. }
            | Command::RecordSent(_)
            | Command::RecordUnconfirmed(_)
            | Command::AddTraces { .. }
            | Command::VerifyCopy { .. }
            | Command::CheckCopies { .. }
            | Command::ReportOldStore { .. }
            | Command::Team(TeamCommand::Invite { .. } | TeamCommand::Draw { .. })
            // These name what they are about by an id or a number that is not used again.
            | Command::Renew { .. }
            | Command::RenewAlone { .. }
            | Command::Revoke { .. }
            | Command::RevokeRequest { .. }
            | Command::ConfirmRequest { .. }
            | Command::SettleDelivery(_)
            | Command::StartRun { .. }
            | Command::StartRunOf { .. }
            | Command::EndRun { .. }
            | Command::ReportCopy { .. }
            | Command::PruneAsOf { .. }
            | Command::TakeUp { .. }
            | Command::Team(TeamCommand::Cancel { .. } | TeamCommand::Leave)
            // It can only end more access than its sender knew of.
            | Command::RevokeGrants { .. }
            // The command line sends `PruneAsOf`.
            | Command::Prune { .. }
            // A late one says something stale, but ends and gives nothing.
            | Command::StartRelay { .. }
            | Command::StartPortal(_)
            | Command::ReportWatch { .. }
            | Command::ReportClaims { .. } => none(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_floor_holds_back_only_its_own_role_until_there_are_too_many() {
        let names = |n: usize| ("farm".parse().unwrap(), format!("node-{n}").parse().unwrap());
        let of = |by, command| Changes::of(DeviceId([by; 32]), &Command::Team(command), false);
        let add = |(team, device)| of(1, AddMember { team, device });
        let end = |by, (team, device)| of(by, TakeOut { team, device });
        let mut floors = Floors::new(5);
        floors.raise(end(2, names(0)), 10);
        assert_eq!([0, 1].map(|n| floors.least_floor(&add(names(n)))), [10, 5]);
        floors.raise(add(names(0)), 15);
        assert_eq!([1, 2].map(|by| floors.least_floor(&end(by, names(0)))), [15, 5]);

        (1..=MAX_FLOORS).for_each(|n| floors.raise(end(1, names(n)), 20));
        assert_eq!((floors.least_floor(&add(names(0))), floors.ended.len()), (20, 0));
        assert_eq!(floors.least_floor(&end(2, names(0))), 5, "no flood holds off an ending");
    }

    #[test]
    fn an_ending_yields_once_to_a_device_that_keeps_adding() {
        let (team, device): (Name, Name) = ("farm".parse().unwrap(), "node".parse().unwrap());
        let of = |by, command| Changes::of(DeviceId([by; 32]), &Command::Team(command), false);
        let add = || of(1, AddMember { team: team.clone(), device: device.clone() });
        let end = of(2, TakeOut { team: team.clone(), device: device.clone() });
        let mut floors = Floors::new(5);
        // The first copy comes twice, and then the sender's answer to being overtaken.
        for (added, floor, least) in [(10, 7, 10), (20, 7, 10), (30, 10, 10)] {
            floors.raise(add(), added);
            assert_eq!(floors.floor_for(&end, RequestId { floor, nonce: 1 }), least);
        }
        assert!(floors.yielded.is_empty());
        let flood = (0..=MAX_FLOORS as u64).map(|nonce| RequestId { floor: 7, nonce });
        assert_eq!(flood.map(|id| floors.floor_for(&end, id)).last(), Some(5));
    }
}
