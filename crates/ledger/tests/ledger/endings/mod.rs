//! After a command that ends access, those whom it named get no more than its receipt says.

mod chains;
mod closing;
mod confirming;
mod model;
mod random;
mod random_roles;
mod random_waits;
mod reach;
mod renewals;
mod reports;
mod requests;
mod roles;
mod top_ups;
mod upgraded;

use countdown_model::command::{Command, Done};
use countdown_model::following::NEWEST;
use countdown_model::oversight::Listing;
use countdown_model::query::{Answer, Appointee, CapState, Query, RoleFate};
use countdown_model::{CapId, Name, Refusal};

use crate::world::*;

fn names(texts: &[&str]) -> Vec<Name> {
    texts.iter().map(|text| name(text)).collect()
}

fn change_owners(add: &[&str], remove: &[&str]) -> Command {
    Command::ChangeOwners { share: name("reel"), add: names(add), remove: names(remove) }
}

fn remove_owner(device: &str, keeps_grants: bool) -> Command {
    let (share, add, remove) = (name("reel"), Vec::new(), names(&[device]));
    match keeps_grants {
        true => Command::ChangeOwnersKeepingGrants { share, add, remove },
        false => Command::ChangeOwners { share, add, remove },
    }
}

fn transfer(device: &str, heir: &str) -> Command {
    Command::RemoveDevice { name: name(device), destroyed: false, heir: Some(name(heir)) }
}

fn following(to: &str) -> Command {
    Command::GrantVersion { share: name("reel"), root: NEWEST, issue: issue(&[to], 100) }
}

fn appoint(peer: &str) -> Command {
    Command::Appoint { share: name("reel"), peer: name(peer), scope: scope(&["."]) }
}

fn revoke_grants(only: Option<Vec<CapId>>) -> Command {
    Command::RevokeGrants { share: name("reel"), only }
}

impl World {
    fn is_live(&self, cap: CapId) -> bool {
        self.show(cap).state != CapState::Revoked
    }

    pub fn renew(&mut self, cap: CapId) -> CapId {
        let Done::Renewed { cap, .. } = self.ok("admin", Command::Renew { cap }) else { panic!() };
        cap
    }

    fn query_as_admin(&self, query: Query) -> Answer {
        let members = self.ledger.member_rights();
        self.query(members.iter().find(|it| it.admin).unwrap().name.as_str(), query).unwrap()
    }

    fn owners(&self, share: &str) -> Vec<String> {
        let Answer::Share(view) = self.query_as_admin(Query::Share(name(share))) else { panic!() };
        let mut owners = Vec::from_iter(view.owners.iter().map(Name::to_string));
        owners.sort();
        owners
    }

    fn appointees(&self, device: &str) -> Vec<Appointee> {
        let query = Query::Appointees { device: name(device), cursor: 0 };
        let Answer::Appointees(page) = self.query_as_admin(query) else { panic!() };
        page.rows
    }

    fn has_roles_to_end(&self, device: &str) -> bool {
        self.appointees(device).iter().any(|it| it.fate == RoleFate::Ending)
    }

    fn remove_wholly(&mut self, by: &str, device: &str) -> Result<(), Refusal> {
        self.ask(by, remove(device, false))?;
        assert!(!self.has_roles_to_end(device));
        Ok(())
    }

    /// The first half of a revocation by path.
    fn grants_of(&self, path: &str) -> Vec<CapId> {
        let (share, scope) = (name("reel"), scope(&[path]));
        let query = Query::Access { share, scope, list: Listing::Grants, cursor: 0 };
        let Ok(Answer::Access(access)) = self.query("admin", query) else { panic!() };
        access.capabilities.iter().map(|it| it.id).collect()
    }

    pub fn outstanding(&self, query: Query) -> u64 {
        let Ok(Answer::Outstanding(receipt)) = self.query("admin", query) else { panic!() };
        receipt.outstanding
    }
}
