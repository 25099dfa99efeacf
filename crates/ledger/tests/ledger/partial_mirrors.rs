//! A peer that fails along with the leader concerns only the leaves that it could have served.

use countdown_model::CapId;
use countdown_model::command::{Command, Issue, Version};

use crate::advances::{busy, holdings};
use crate::peer::Peer;
use crate::world::*;

impl World {
    pub fn appoint(&mut self, peer: &str, paths: &[&str]) {
        let (share, peer, scope) = (name("reel"), name(peer), scope(paths));
        self.ok("owner", Command::Appoint { share, peer, scope });
    }

    fn grant_paths(&mut self, paths: &[&str]) -> CapId {
        let issue = Issue { scope: Some(scope(paths)), ..issue(&["ann"], 1_000) };
        self.issued("owner", grant(issue))[0]
    }

    fn kill(&mut self, peer: &str) {
        self.start(peer, place(0, 1, 0)).unwrap();
    }
}

/// Busy leaves for `a`, `b` and both. p0 mirrors `a`, p1 `b`, and p2 both.
fn mirrored() -> (World, [CapId; 3], [Peer; 3]) {
    let (mut world, paths) = (World::new(), [&["a"][..], &["b"], &["a", "b"]]);
    PEERS.iter().zip(paths).for_each(|(peer, paths)| world.appoint(peer, paths));
    let caps = paths.map(|paths| world.grant_paths(paths));
    let peers = [0, 1, 2].map(|at| world.warm_up(PEERS[at], caps[at]));
    assert_eq!(caps.map(|cap| world.units(cap)), [[952, 48, 0, 0]; 3]);
    (world, caps, peers)
}

#[test]
fn a_leaf_waits_only_for_the_runs_that_mirror_some_of_its_paths() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut world, caps, mut peers) = mirrored();
        let mut silent = [true; 3];
        world.elect();
        for at in order {
            world.claim(&mut peers[at], caps[at]);
            silent[at] = false;
            let waits = [silent[0] || silent[2], silent[1] || silent[2], silent.contains(&true)];
            assert_eq!(caps.map(|cap| world.units(cap)[1]), waits.map(|it| 48 * u64::from(it)));
            world.elect();
        }
        assert_eq!(caps.map(|cap| world.units(cap)), [[1_000, 0, 0, 0]; 3]);
    }
}

#[test]
fn a_dead_run_costs_only_the_leaves_whose_paths_it_mirrored() {
    for dies_first in [true, false] {
        let (mut world, caps, [_, mut second, mut third]) = mirrored();
        world.elect();
        // What counts is the appointment that it had under the fallen leader.
        world.appoint("p0", &["b"]);
        if dies_first {
            world.kill("p0");
        }
        world.claim(&mut second, caps[1]);
        world.claim(&mut third, caps[2]);
        world.kill("p0");
        assert_eq!(
            caps.map(|cap| world.units(cap)),
            [[952, 0, 0, 48], [1_000, 0, 0, 0], [952, 0, 0, 48]]
        );
    }
}

#[test]
fn a_dead_run_of_the_whole_share_costs_a_leaf_that_others_then_stop_holding_up() {
    let (mut world, caps, [mut first, _, mut third]) = mirrored();
    world.warm_up("p3", caps[0]);
    world.elect();
    world.kill("p3");
    world.claim(&mut first, caps[0]);
    world.claim(&mut third, caps[2]);
    assert_eq!([caps[0], caps[1]].map(|cap| world.units(cap)), [[952, 0, 0, 48], [952, 48, 0, 0]]);
}

#[test]
fn credit_that_no_enrolled_run_could_have_is_freed_as_the_next_leader_begins() {
    let (mut world, caps, _) = mirrored();
    for peer in ["p1", "p2"] {
        world.ok("owner", Command::Dismiss { share: name("reel"), peer: name(peer) });
    }
    world.elect();
    assert_eq!(caps.map(|cap| world.units(cap)[1]), [48, 0, 48]);
}

#[test]
fn a_receipt_names_only_the_runs_that_could_have_the_credit() {
    let (mut world, caps, _) = mirrored();
    world.elect();
    assert_eq!(holdings(&world.revoke(caps[1])), [("p1", 48), ("p2", 48)]);
    let all = world.receipt("owner", Command::RevokeHolder { holder: name("ann") });
    assert_eq!(holdings(&all), [("p2", 144), ("p0", 96), ("p1", 96)]);
}

#[test]
fn a_run_gets_advances_only_of_leaves_whose_paths_it_mirrors() {
    let (mut world, caps, [mut peer, ..]) = mirrored();
    let advanced = |world: &mut World, peer: &mut Peer| {
        world.refill_near(peer, caps[2], 1);
        [0, 1, 0, 1].map(|at| world.refill_near(peer, caps[at], 1))
    };
    assert_eq!(advanced(&mut world, &mut peer), [1, 0, 1, 0]);
    assert_eq!(peer.unspent(caps[1]), 2, "the log still grants it units");
    world.appoint("p0", &["b"]);
    assert_eq!(advanced(&mut world, &mut peer), [0, 1, 0, 1]);

    world.ok(
        "owner",
        Command::ChangeOwners { share: name("reel"), add: vec![name("p0")], remove: Vec::new() },
    );
    let version = Version { root: Default::default(), files: 1, bytes: 1 };
    world.ok("p0", Command::Publish { share: name("reel"), version });
    assert_eq!(advanced(&mut world, &mut peer), [1; 4]);
}

#[test]
fn a_run_that_also_serves_on_demand_gets_advances_beyond_its_copy_and_must_claim_them() {
    let mut world = World::new();
    world.appoint("p0", &["a"]);
    world.ok("owner", crate::on_demand::appoint("p0", countdown_model::Scope::everything()));
    let cap = world.grant_paths(&["b"]);
    let mut peer = world.warm_up("p0", cap);
    assert_eq!(world.ask_for(&mut peer, cap, 5), 5);
    world.elect();
    assert_eq!(world.units(cap), [952, 48, 0, 0]);
    world.claim(&mut peer, cap);
    assert_eq!(world.units(cap), [995, 5, 0, 0]);
}

#[test]
fn the_present_key_books_no_claim_for_other_paths() {
    let (mut world, caps, [mut honest, mut liar, _]) = mirrored();
    let epoch = world.leader.epoch();
    assert_eq!(world.ask_for(&mut honest, caps[0], 40), 40);
    world.elect();
    world.forge(&mut liar, caps[0], epoch, &bytes(&world.ledger));
    assert_eq!(world.revoke(caps[0]).outstanding, 48);
}

#[test]
fn a_dismissed_mirror_that_serves_another_share_costs_this_one_nothing() {
    let (mut world, cap, [mut honest, mut former]) = busy();
    let own = world.own_share("p1");
    world.ok("owner", Command::Dismiss { share: name("reel"), peer: name("p1") });
    world.out.clear();
    let early = [1; 4].map(|more| world.refill_near(&mut former, own, more));
    assert_eq!(early[3], 1);
    world.elect();
    world.claim(&mut honest, cap);
    world.kill("p1");
    assert_eq!(world.units(cap), [1_000, 0, 0, 0]);
}
