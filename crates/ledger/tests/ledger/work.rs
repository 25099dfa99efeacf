//! No command, entry or query may do work in proportion to the number of idle capabilities.
//!
//! Each case runs on two ledgers, one four times the other, and counts the records that it touches.

use countdown_ledger::{records_touched, unfinished};
use countdown_model::command::{Command, Issue, Version};
use countdown_model::query::Query;
use countdown_model::{CapId, Hash, Scope};

use crate::world::*;

/// `leaves` pooled leaves under `root` and as many grants, all held by bob. One of each has a line.
struct Big {
    world: World,
    root: CapId,
    leaves: Vec<CapId>,
    /// The most that the leader or the replica has done without a break.
    most: u64,
}

impl Big {
    fn new(leaves: usize) -> Self {
        let mut world = World { checked: false, ..World::new() };
        world.set_slice(64);
        let root = Issue { leaves: Some(1 << 20), ..issue(&["ann"], 10) };
        let root = world.issued("owner", grant(root))[0];
        let issue = issue(&vec!["bob"; leaves], 1_000);
        let grants = world.issued("owner", grant(issue.clone()));
        let leaves = world.issued("ann", Command::Delegate { parent: root, issue, pooled: true });
        for cap in [grants[grants.len() / 2], leaves[leaves.len() / 2]] {
            world.refill("p0", report(cap, 0, 0, 10));
        }
        Self { world, root, leaves, most: 0 }
    }

    fn count<T>(&mut self, work: impl FnOnce(&mut World) -> T) -> T {
        let before = records_touched();
        let result = work(&mut self.world);
        self.most = self.most.max(records_touched() - before);
        result
    }

    fn run(&mut self, by: &str, command: Command) {
        let id = self.world.next_request();
        loop {
            let result = self.count(|world| world.submit(by, id, command.clone()).1);
            self.commit();
            if result != Err(unfinished()) {
                return drop(result.unwrap());
            }
        }
    }

    fn commit(&mut self) {
        while self.world.leader.has_entry() {
            self.world.propose();
            self.count(World::commit_one);
        }
    }

    fn ask(&mut self, by: &str, query: Query) {
        self.count(|world| world.query(by, query)).unwrap();
    }
}

fn is_bounded(case: impl Fn(&mut Big)) {
    let [small, large] = [4_000, 16_000].map(|leaves| {
        let mut big = Big::new(leaves);
        case(&mut big);
        big.world.ledger.check().unwrap();
        big.most
    });
    assert!(small > 0 && large <= small * 5 / 4, "the work grew from {small} to {large}");
}

#[test]
fn revoking_a_subtree() {
    is_bounded(|big| {
        big.run("owner", Command::Revoke { cap: big.root });
        big.run("owner", Command::Revoke { cap: big.root });
        big.ask("owner", Query::Capability(big.root));
    });
}

#[test]
fn renewing_a_subtree() {
    is_bounded(|big| big.run("owner", Command::Renew { cap: big.root }));
}

#[test]
fn revoking_a_holder_and_waiting_for_its_units() {
    for by in ["ann", "owner", "admin"] {
        is_bounded(|big| {
            big.run(by, Command::RevokeHolder { holder: name("bob") });
            big.ask(by, Query::OutstandingFor(name("bob")));
        });
    }
}

#[test]
fn removing_a_holder_or_an_owner() {
    for device in ["bob", "owner"] {
        is_bounded(|big| big.run("admin", remove(device, true)));
    }
}

#[test]
fn removing_a_co_owner() {
    is_bounded(|big| {
        let (share, add) = (name("reel"), vec![name("cy")]);
        big.run("owner", Command::ChangeOwners { share, add, remove: Vec::new() });
        big.run("admin", remove("owner", true));
        assert_eq!(big.world.ledger.totals().live_capabilities, 0);
    });
}

#[test]
fn a_change_of_leader_and_the_death_of_a_run() {
    is_bounded(|big| {
        big.count(World::elect);
        let previous = Some(big.world.runs["p0"]);
        big.run("p0", start("p0", previous, place(0, 1, 0)));
    });
}

#[test]
fn recalling_the_units_of_a_dry_pool() {
    is_bounded(|big| {
        let leaf = big.leaves[0];
        big.count(|world| world.refill("p1", report(leaf, 0, 0, 1)));
        assert_eq!(big.world.leader.parked(), 1);
    });
}

#[test]
fn a_new_publisher_taking_over_a_share() {
    is_bounded(|big| {
        let (share, add) = (name("reel"), vec![name("cy")]);
        big.run("owner", Command::ChangeOwners { share: share.clone(), add, remove: Vec::new() });
        let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
        big.run("cy", Command::Publish { share, version });
    });
}

#[test]
fn appointing_and_dismissing_a_peer_that_holds_much() {
    is_bounded(|big| {
        big.world.open_to_all("bob");
        let (share, peer, scope) = (name("reel"), name("bob"), Scope::everything());
        big.run("owner", Command::Appoint { share: share.clone(), peer: peer.clone(), scope });
        big.run("owner", Command::Dismiss { share, peer });
    });
}

#[test]
fn a_grant_to_many_holders_makes_few_records_in_each_entry() {
    let Big { mut world, .. } = Big::new(4);
    let live = |world: &World| world.leader.ledger().totals().live_capabilities;
    let mut seen = vec![live(&world)];
    world.submit("owner", world.next_request(), grant(issue(&["cy"; 1_000], 1))).1.unwrap_err();
    while world.leader.has_entry() {
        seen.push(live(&world));
        world.propose();
        world.commit_one();
    }
    assert!(seen.windows(2).all(|pair| pair[1] - pair[0] <= 16));
    assert_eq!(live(&world) - seen[0], 1_000);
}

#[test]
fn publishing_to_following_capabilitys_and_revoking_them() {
    is_bounded(|big| {
        let issue = issue(&vec!["cy"; big.leaves.len()], 1_000);
        big.world.issued("owner", crate::following::follow(issue));
        big.run("owner", crate::copies::publish(2));
        big.run("owner", Command::Prune { share: name("reel"), keep: 1 });
        big.run("owner", Command::RevokeHolder { holder: name("cy") });
    });
}

#[test]
fn revoking_a_share_and_watching_its_readers() {
    is_bounded(|big| {
        big.ask("admin", Query::Meters { cursor: 0 });
        big.run("owner", Command::RevokeGrants { share: name("reel"), only: None });
        big.ask("owner", Query::OutstandingIn { share: name("reel"), scope: Scope::everything() });
    });
}
