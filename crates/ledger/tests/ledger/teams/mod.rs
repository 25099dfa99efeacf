//! Teams. `crew` begins with `ann` as its manager and `bob` as a plain member. `cy` is outside.

mod admitting;
mod forgetting;
mod leaves;
mod random;
mod removing;

use countdown_model::command::{Command, Done, Issue};
use countdown_model::query::{Answer, Query};
use countdown_model::team::{InvitationView, TeamCommand, TeamReceipt, TeamView};
use countdown_model::{CapId, Hash, Name, Outcome, Refusal};

use crate::world::*;

pub fn crew() -> Name {
    name("crew")
}

pub fn to_crew(reads: u64, leaves: u32) -> Issue {
    Issue { to: vec![crew().as_team().unwrap()], reads, scope: None, leaves: Some(leaves) }
}

pub fn draw(cap: CapId) -> Command {
    Command::Team(TeamCommand::Draw { cap })
}

pub fn remove_crew() -> Command {
    Command::Team(TeamCommand::Remove { team: crew(), destroyed: false, heir: None })
}

pub fn take_out(device: &str) -> Command {
    Command::Team(TeamCommand::TakeOut { team: crew(), device: name(device) })
}

pub fn add_team(team: &str, limit: Option<u32>) -> Command {
    Command::Team(TeamCommand::Add { team: name(team), limit })
}

fn set_limit(limit: u32) -> Command {
    Command::Team(TeamCommand::SetLimit { team: crew(), limit })
}

pub fn add_member(device: &str) -> Command {
    Command::Team(TeamCommand::AddMember { team: crew(), device: name(device) })
}

pub fn add_manager(device: &str, outside: bool) -> Command {
    Command::Team(TeamCommand::AddManager { team: crew(), device: name(device), outside })
}

fn hash_of(secret: u8) -> Hash {
    Hash(blake3::hash(&[secret; 32]).into())
}

fn invite_to(team: &str, secret: u8, uses: u32) -> Command {
    Command::Team(TeamCommand::Invite { team: name(team), secret_hash: hash_of(secret), uses })
}

fn join(secret: u8) -> Command {
    Command::Join { secret: [secret; 32] }
}

fn with_crew() -> World {
    let mut world = World::new();
    world.add_crew();
    world
}

impl World {
    pub fn add_crew(&mut self) {
        for command in [add_team("crew", None), add_manager("ann", false), add_member("bob")] {
            self.ok("admin", command);
        }
    }

    pub fn grant_to_crew(&mut self, reads: u64, leaves: u32) -> CapId {
        self.issued("owner", grant(to_crew(reads, leaves)))[0]
    }

    pub fn leaf(&mut self, member: &str, pool: CapId) -> CapId {
        self.issued(member, draw(pool))[0]
    }

    fn team_receipt(&mut self, command: Command) -> TeamReceipt {
        let Done::TeamRemoved(receipt) = self.ok("admin", command) else { panic!("no receipt") };
        *receipt
    }

    #[track_caller]
    fn refusal_is(&mut self, outcome: Outcome, by: &str, command: Command) {
        assert_eq!(self.ask(by, command).map_err(|it| it.outcome()), Err(outcome));
    }

    fn invitations(&self, by: &str) -> Vec<InvitationView> {
        match self.query(by, Query::Invitations { cursor: 0 }) {
            Ok(Answer::Invitations(page)) => page.rows,
            other => panic!("{other:?}"),
        }
    }

    fn teams(&self, by: &str) -> Vec<TeamView> {
        match self.query(by, Query::Teams { cursor: 0 }) {
            Ok(Answer::Teams(page)) => page.rows,
            other => panic!("{other:?}"),
        }
    }

    pub fn admit_administrator(&mut self, by: &str, device: &str, secret: u8) {
        self.ok(
            by,
            Command::Invite { name: name(device), secret_hash: hash_of(secret), admin: true },
        );
        self.ok(device, join(secret));
    }
}

#[test]
fn a_teams_size_is_told_to_its_own_and_to_owners_alone() {
    let mut world = with_crew();
    let size = |world: &World, by| match world.query(by, Query::TeamSize(crew().as_team().unwrap()))
    {
        Ok(Answer::TeamSize(size)) => size,
        other => panic!("{other:?}"),
    };
    assert_eq!(["admin", "owner", "bob"].map(|by| size(&world, by)), [Some(2); 3]);
    world.ok("admin", take_out("bob"));
    assert_eq!(["owner", "bob"].map(|by| size(&world, by)), [Some(1), None]);
}
