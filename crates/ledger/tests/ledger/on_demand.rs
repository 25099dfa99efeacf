//! On-demand mirrors, and every mirror's leaves for fetching.

use countdown_model::command::{Command, Version};
use countdown_model::fetching::number;
use countdown_model::limits::{APPOINTED_BYTES, WINDOW};
use countdown_model::query::{Answer, Breadth, CapState, Query, Role};
use countdown_model::{CapId, GroupId, Hash, Outcome, Refusal, Scope, SharePath};

use crate::following::told_with_terms;
use crate::world::*;

pub fn appoint(peer: &str, scope: Scope) -> Command {
    Command::AppointOnDemand { share: name("reel"), peer: name(peer), scope }
}

pub fn take_leaves(leaves: u32) -> Command {
    Command::GrantFetches { share: name("reel"), leaves }
}

fn dismiss(peer: &str) -> Command {
    Command::Dismiss { share: name("reel"), peer: name(peer) }
}

fn publish(root: u8) -> Command {
    let version = Version { root: Hash([root; 32]), files: 1, bytes: 1 };
    Command::Publish { share: name("reel"), version }
}

fn owners(add: &[&str], remove: &[&str]) -> Command {
    let names = |all: &[&str]| all.iter().map(|it| name(it)).collect();
    Command::ChangeOwners { share: name("reel"), add: names(add), remove: names(remove) }
}

/// `cache` serves all of `reel` on demand, and has a leaf for each of its five sources.
fn with_a_cache() -> (World, Vec<CapId>) {
    let mut world = World::new();
    world.admit("cache");
    world.open_to_all("cache");
    world.start("cache", place(0, 0, 0)).unwrap();
    world.ok("owner", appoint("cache", Scope::everything()));
    let leaves = world.issued("cache", take_leaves(64));
    assert_eq!(leaves.len(), 5);
    (world, leaves)
}

fn is_appointed(world: &World, peer: &str) -> bool {
    let query = Query::OnDemand { share: name("reel"), cursor: 0 };
    let Ok(Answer::OnDemand(page)) = world.query("admin", query) else { panic!() };
    page.rows.iter().any(|mirror| mirror.peer == name(peer))
}

/// Whether a source would serve `leaf` in the version `root`.
fn opens(world: &World, leaf: CapId, root: u8) -> bool {
    let query = Query::NamedRoots(vec![(leaf, number(Hash([root; 32])))]);
    let Ok(Answer::Roots(roots)) = world.query("p0", query) else { panic!() };
    roots == [Ok(Hash([root; 32]))]
}

#[test]
fn whatever_ends_a_devices_right_ends_its_appointment_and_its_leaves() {
    let endings = [
        ("owner", dismiss("cache")),
        ("owner", Command::RevokeHolder { holder: name("cache") }),
        ("owner", owners(&[], &["cache"])),
        ("owner", Command::Unshare { share: name("reel"), revoke: false }),
        ("admin", remove("cache", false)),
        ("cache", publish(2)),
    ];
    for (by, ending) in endings {
        let (mut world, leaves) = with_a_cache();
        world.ok("owner", owners(&["cache"], &[]));
        assert!(is_appointed(&world, "cache"));
        world.ok(by, ending.clone());
        assert!(!is_appointed(&world, "cache"), "{ending:?}");
        assert!(leaves.iter().all(|it| world.show(*it).state == CapState::Revoked), "{ending:?}");
        assert!(world.ask("cache", take_leaves(1)).is_err(), "{ending:?}");
        world.ledger.check().unwrap();
    }
}

#[test]
fn an_appointment_outlasts_a_change_of_publisher_and_ends_with_a_share_that_has_no_heir() {
    let (mut world, leaves) = with_a_cache();
    world.ok("owner", owners(&["ann"], &["owner"]));
    world.ok("ann", publish(2));
    assert!(is_appointed(&world, "cache") && world.show(leaves[0]).state == CapState::Live);
    let Ok(Answer::Appointees(page)) =
        world.query("admin", Query::Appointees { device: name("owner"), cursor: 0 })
    else {
        panic!()
    };
    assert!(page.rows.iter().any(|it| it.device == name("cache")));
    world.ok("admin", remove("ann", false));
    assert!(!is_appointed(&world, "cache") && world.show(leaves[0]).state == CapState::Revoked);
}

#[test]
fn a_restore_lists_the_appointment_and_keeps_it_only_for_a_trusted_device() {
    let (mut world, _) = with_a_cache();
    let rights = world.ledger.member_rights();
    assert_eq!(rights.iter().find(|it| it.name == name("cache")).unwrap().mirrors, [name("reel")]);
    let before = world.ledger.clone();
    for is_trusted in [true, false] {
        world.ledger =
            before.restored_as(GroupId([8; 16]), |it| is_trusted || *it != name("cache"));
        world.ledger.check().unwrap();
        assert_eq!(is_appointed(&world, "cache"), is_trusted);
    }
}

#[test]
fn a_fetch_opens_only_the_versions_that_a_live_capability_names() {
    let (mut world, leaves) = with_a_cache();
    let opened = |world: &World| Vec::from_iter((1..=4).filter(|it| opens(world, leaves[0], *it)));
    let follow = || crate::following::follow(issue(&["ann"], 9));
    assert_eq!(opened(&world), []);
    let pinned = world.grant("ann", 1);
    world.ok("owner", publish(2));
    assert_eq!(opened(&world), [1]);
    let early = world.issued("owner", follow())[0];
    world.ok("owner", publish(3));
    let late = world.issued("owner", follow())[0];
    world.ok("owner", publish(4));
    assert_eq!(opened(&world), [1, 2, 3, 4]);
    for (revoked, left) in [(early, &[1, 3, 4][..]), (pinned, &[3, 4]), (late, &[])] {
        world.revoke(revoked);
        assert_eq!(opened(&world), left);
    }
}

#[test]
fn the_terms_of_a_leaf_for_fetching_name_the_newest_version_if_a_live_capability_does() {
    let (mut world, leaves) = with_a_cache();
    assert_eq!(told_with_terms(&mut world, leaves[0], "cache"), [vec![], vec![]]);
    world.grant("ann", 1);
    let newest = number(Hash([1; 32]));
    assert_eq!(told_with_terms(&mut world, leaves[1], "cache"), [vec![], vec![newest]]);
}

#[test]
fn no_mirror_gets_more_than_a_window_for_each_source_or_passes_a_leaf_on() {
    let (mut world, leaves) = with_a_cache();
    let passed = Command::Delegate { parent: leaves[0], issue: issue(&["ann"], 1), pooled: true };
    assert_eq!(world.ask("cache", passed).unwrap_err().outcome(), Outcome::Denied);
    // It revokes its own leaves while their units are out, to get new ones.
    for leaf in leaves {
        world.fill_window(leaf);
        world.ok("cache", Command::Revoke { cap: leaf });
    }
    assert!(world.ask("cache", take_leaves(64)).is_err());
    assert_eq!(world.receipt("owner", dismiss("cache")).outstanding, 5 * WINDOW);
}

#[test]
fn a_dead_source_with_units_of_every_revoked_leaf_takes_only_the_room_that_those_need() {
    for (units, places) in [(8, 4), (48, 1)] {
        let (mut world, leaves) = with_a_cache();
        leaves.iter().for_each(|leaf| _ = world.refill("p0", report(*leaf, 0, 0, units)));
        world.ok("owner", appoint("cache", scope(&["a"])));
        let fresh = world.issued("cache", take_leaves(64));
        assert_eq!(fresh.len(), places);
        fresh.into_iter().for_each(|leaf| world.fill_window(leaf));
        assert!(world.receipt("owner", dismiss("cache")).outstanding <= 5 * WINDOW);
    }
}

#[test]
fn a_dead_source_that_was_dismissed_keeps_no_mirror_from_its_leaves() {
    let (mut world, leaves) = with_a_cache();
    world.refill("p0", report(leaves[0], 0, 0, 8));
    PEERS.iter().for_each(|peer| drop(world.ok("owner", dismiss(peer))));
    world.ok("owner", appoint("cache", scope(&["a"])));
    assert!(world.show(leaves[0]).units.outstanding > 0);
    // The publisher is its only source now.
    let fresh = world.issued("cache", take_leaves(64));
    assert!(fresh.len() == 1 && !leaves.contains(&fresh[0]));
}

#[test]
fn a_source_that_restarts_without_proof_keeps_no_mirror_from_its_leaves() {
    let (mut world, leaves) = with_a_cache();
    PEERS[1..].iter().for_each(|peer| drop(world.ok("owner", dismiss(peer))));
    world.refill("p0", report(leaves[0], 0, 0, 48));
    world.refill("p0", report(leaves[1], 0, 0, 48));
    world.ok("owner", appoint("cache", scope(&["a"])));
    // A run that is in office may yet give them back.
    assert!(world.ask("cache", take_leaves(64)).is_err());
    world.start("p0", place(1, 1, 0)).unwrap();
    assert_eq!(world.issued("cache", take_leaves(64)).len(), 2);
    assert_eq!(world.receipt("owner", dismiss("cache")).outstanding, 96);
}

#[test]
fn a_mirror_with_both_appointments_fetches_the_paths_of_both_until_they_change() {
    let mut world = World::new();
    world.appoint("p0", &["a"]);
    world.ok("owner", appoint("p0", scope(&["b", "c"])));
    let wide = world.issued("p0", take_leaves(1))[0];
    assert_eq!(world.show(wide).terms.scope, scope(&["a", "b", "c"]));
    world.ok("owner", appoint("p0", scope(&["b"])));
    assert_eq!(world.show(wide).state, CapState::Revoked);
    let narrow = world.issued("p0", take_leaves(1))[0];
    assert_eq!(world.show(narrow).terms.scope, scope(&["a", "b"]));
}

#[test]
fn appointments_count_against_the_publishers_quota() {
    let mut world = World::new();
    world.checked = false;
    let paths = Vec::from_iter((0..2_000).map(|it| format!("{it:0>250}")));
    let large = Scope::parse(paths).unwrap();
    let refused = (0..2 * APPOINTED_BYTES / 500_000).find_map(|number| {
        let peer = format!("cache-{number}");
        world.admit(&peer);
        world.open_to_all(&peer);
        Some((world.ask("owner", appoint(&peer, large.clone())).err()?, peer))
    });
    let (Refusal::Denied(why), peer) = refused.expect("no limit was met") else { panic!() };
    assert!(why.contains("MiB"), "{why}");
    world.ok("owner", dismiss("cache-0"));
    world.ok("owner", appoint(&peer, large));
    world.ledger.check().unwrap();
}

#[test]
fn brief_routes_name_only_a_fallback_behind_a_mirror_of_all_that_the_holder_may_read() {
    let (mut world, _) = with_a_cache();
    let cap = world.grant("ann", 10);
    let ask = |world: &World, breadth| {
        let query = Query::Routes { cap, path: SharePath::root(), breadth };
        let Ok(Answer::Routes(routes)) = world.query("ann", query) else { panic!() };
        let count = |role| routes.mirrors.iter().filter(|it| it.role == role).count();
        (count(Role::OnDemand), count(Role::Copy), routes.wider)
    };
    assert_eq!(ask(&world, Breadth::Brief), (1, 2, Some(Breadth::Usual)));
    assert_eq!(ask(&world, Breadth::Usual), (1, PEERS.len(), None));

    world.ok("owner", appoint("cache", scope(&["sq010"])));
    assert_eq!(ask(&world, Breadth::Brief), (1, PEERS.len(), None));
    world.ok("owner", dismiss("cache"));
    assert_eq!(ask(&world, Breadth::Brief), (0, PEERS.len(), None));
}
