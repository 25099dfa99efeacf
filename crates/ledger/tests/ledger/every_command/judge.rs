//! What must hold of a command's result, by the manual.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use countdown_model::command::Command::{self, *};
use countdown_model::command::Done;
use countdown_model::query::{Answer, Query};
use countdown_model::team::TeamCommand::{AddManager, AddMember, Draw, Remove, TakeOut};
use countdown_model::{CapId, Refusal, Scope};

use crate::world::{World, key, name};

#[derive(Default)]
pub struct Judge {
    /// Each old id's replacement.
    renewed: BTreeMap<CapId, CapId>,
    /// The members whose leaf of a team's capability was revoked, under each id of that capability.
    barred: BTreeSet<(CapId, &'static str)>,
}

impl Judge {
    /// Neither a renewal nor a new draw gets round a revocation.
    pub fn on_command(
        &mut self,
        world: &World,
        by: &'static str,
        command: &Command,
        result: &Result<Done, Refusal>,
        live: &BTreeSet<CapId>,
    ) {
        match (command, result) {
            (Renew { cap } | RenewAlone { cap }, Ok(Done::Renewed { cap: new, .. })) => {
                self.renewed.insert(*cap, *new);
                let barred = self.barred.iter().filter(|it| it.0 == *cap);
                self.barred.extend(Vec::from_iter(barred.map(|it| (*new, it.1))));
            }
            (Revoke { cap }, Ok(_)) => {
                let mut ids = successors(Some(cap), |it| self.renewed.get(it));
                assert!(ids.all(|it| !live.contains(it)), "a renewal outlasts a revocation");
            }
            (Team(AddMember { device, .. } | AddManager { device, .. }), Ok(_)) => {
                self.barred.retain(|it| name(it.1) != *device);
            }
            (Team(Draw { cap }), Ok(_)) => {
                assert!(!self.barred.contains(&(*cap, by)), "a barred member draws");
            }
            _ => {}
        }
        let ledger = world.leader.ledger();
        let is_teams = |it: &&CapId| ledger.is_held_by_a_team(ledger.caps().slot(**it).unwrap());
        for pool in live.iter().filter(is_teams) {
            let is_barred =
                |it: &&str| ledger.query(key(it), &Query::OwnLeaf(*pool)) == Err(Refusal::Revoked);
            self.barred.extend(["ann", "bob"].into_iter().filter(is_barred).map(|it| (*pool, it)));
        }
    }
}

/// A receipt, and the wait that follows it, cover all that peers can still spend of what has ended.
pub fn check_receipt(world: &World, by: &str, command: &Command, mut done: Done, spendable: u64) {
    let Some(receipt) = done.receipt_mut() else { return };
    assert!(spendable <= receipt.outstanding, "a receipt is too low");
    let wait = match command {
        Revoke { cap } => Query::OutstandingUnder(*cap),
        RevokeHolder { holder: it }
        | RemoveDevice { name: it, .. }
        | Team(TakeOut { device: it, .. }) => Query::OutstandingFor(it.clone()),
        Team(Remove { team, .. }) => Query::OutstandingFor(team.as_team().unwrap()),
        RevokeGrants { share, only: None } => {
            Query::OutstandingIn { share: share.clone(), scope: Scope::everything() }
        }
        _ => return,
    };
    if let Ok(Answer::Outstanding(left)) = world.query(by, wait) {
        assert!(spendable <= left.outstanding, "a wait ends too soon");
    }
}
