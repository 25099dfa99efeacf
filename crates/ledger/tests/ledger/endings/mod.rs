//! After a command that ends access, those whom it named get no more than its receipt says.

mod closing;
mod model;
mod random;
mod renewals;
mod reports;
mod roles;
mod top_ups;

use countdown_model::command::{Command, Done};
use countdown_model::following::NEWEST;
use countdown_model::oversight::Listing;
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::{CapId, Name};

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

    fn renew(&mut self, cap: CapId) -> CapId {
        let Done::Renewed { cap, .. } = self.ok("admin", Command::Renew { cap }) else { panic!() };
        cap
    }

    /// The first half of a revocation by path.
    fn grants_of(&self, path: &str) -> Vec<CapId> {
        let (share, scope) = (name("reel"), scope(&[path]));
        let query = Query::Access { share, scope, list: Listing::Grants, cursor: 0 };
        let Ok(Answer::Access(access)) = self.query("admin", query) else { panic!() };
        access.capabilities.iter().map(|it| it.id).collect()
    }

    fn outstanding(&self, query: Query) -> u64 {
        let Ok(Answer::Outstanding(receipt)) = self.query("admin", query) else { panic!() };
        receipt.outstanding
    }
}
