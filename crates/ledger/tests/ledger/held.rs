//! A mirror keeps its versions, and its right to copy, through what is not about them.

use countdown_model::command::{Command, Issue};
use countdown_model::limits::OPEN_COPIES;
use countdown_model::mirror::{CopyState, Finding, UNNUMBERED};
use countdown_model::query::{Answer, Query};
use countdown_model::{GroupId, Scope};

use crate::copies::{appoint, grant_copy, may_copy, p0, publish, report, version};
use crate::world::{World, grant, issue, name, scope};

fn complete(world: &mut World) {
    world.ok("p0", report(p0(world).target, CopyState::Complete));
}

fn is_held(world: &mut World, root: u8, items: &[&str]) -> bool {
    let issue = Issue { scope: Some(scope(items)), ..issue(&["ann"], 1) };
    let command = Command::GrantVersion { share: name("reel"), root: version(root).root, issue };
    world.ask("owner", command).is_ok()
}

/// `p0` holds `a` of version 1, `a b` of 2, and `a b c` of 3 and 4.
fn widened() -> World {
    let mut world = World::new();
    for (root, items) in [(1, &["a"][..]), (2, &["a", "b"]), (3, &["a", "b", "c"])] {
        world.ok("owner", appoint(scope(items)));
        complete(&mut world);
        world.ok("owner", publish(root + 1));
    }
    complete(&mut world);
    world
}

#[test]
fn each_version_is_held_with_the_paths_that_it_was_copied_with() {
    let restored = World::on(widened().ledger.restored_as(GroupId([8; 16]), |_| true));
    for mut world in [widened(), restored] {
        assert!(is_held(&mut world, 1, &["a"]) && !is_held(&mut world, 1, &["b"]));
        assert!(is_held(&mut world, 2, &["a", "b"]) && !is_held(&mut world, 2, &["c"]));
        world.ok("owner", appoint(scope(&["b", "d"])));
        complete(&mut world);
        assert!(is_held(&mut world, 2, &["b"]) && is_held(&mut world, 3, &["b"]));
        assert!(!is_held(&mut world, 1, &["a"]) && !is_held(&mut world, 3, &["d"]));
    }
}

#[test]
fn a_mirror_that_gets_its_paths_back_holds_what_it_held_and_no_more() {
    let detours: [&[&[&str]]; 4] =
        [&[&["b"]], &[&["d"]], &[&["a", "b"], &["b"]], &[&["c"], &["a"], &["b", "d"]]];
    for detour in detours {
        let mut world = widened();
        for items in detour.iter().chain([&&["a", "b", "c", "d"][..]]) {
            world.ok("owner", appoint(scope(items)));
            complete(&mut world);
        }
        for (root, count) in [(1, 1), (2, 2), (3, 3)] {
            let held = ["a", "b", "c", "d"].map(|it| is_held(&mut world, root, &[it]));
            assert_eq!(held, [0, 1, 2, 3].map(|it| it < count), "{detour:?}, version {root}");
        }
    }
}

#[test]
fn the_versions_of_narrower_appointments_are_checked_and_pruned_as_any() {
    let mut world = widened();
    let claims = |world: &World| {
        let (mut all, mut after) = (Vec::new(), None);
        while let Ok(Answer::Claims(Some(page))) =
            world.query("p0", Query::Claims { share: name("reel"), after })
        {
            after = page.versions.last().map(|it| it.version.root);
            all.extend(page.versions.iter().map(|it| (it.number, page.scope.size())));
        }
        all
    };
    assert_eq!(claims(&world), [(3, 3), (2, 2), (1, 1)]);
    let findings = vec![(version(2).root, Finding::Gone)];
    world.ok("p0", Command::ReportClaims { share: name("reel"), findings });
    world.ok("owner", Command::Prune { share: name("reel"), keep: 3 });
    assert_eq!(claims(&world), [(3, 3)]);
}

#[test]
fn a_prune_leaves_the_versions_of_a_dismissed_mirror_until_that_is_appointed_again() {
    let mut world = widened();
    let prune = || Command::Prune { share: name("reel"), keep: 1 };
    world.ok("owner", Command::Dismiss { share: name("reel"), peer: name("p0") });
    world.ok("owner", prune());
    assert!(!is_held(&mut world, 1, &["a"]));
    world.ok("owner", appoint(scope(&["a", "b", "c"])));
    find(&mut world, 2, Finding::Gone);
    complete(&mut world);
    assert_eq!([1, 2, 3].map(|root| is_held(&mut world, root, &["a"])), [true, false, true]);
    world.ok("owner", Command::RevokeGrants { share: name("reel"), only: None });
    world.ok("owner", prune());
    assert!(!is_held(&mut world, 1, &["a"]));
}

#[test]
fn a_pruned_version_counts_again_only_if_the_publisher_is_lost_while_a_mirror_must_keep_it() {
    fn prune(world: &mut World) {
        world.ok("owner", Command::Prune { share: name("reel"), keep: 1 });
    }
    let counts_after = |meanwhile: fn(&mut World)| {
        let mut world = World::new();
        complete(&mut world);
        world.ok("owner", publish(2));
        prune(&mut world);
        assert!(!is_held(&mut world, 1, &["a"]));
        meanwhile(&mut world);
        let (share, heir) = (name("reel"), Some(name("bob")));
        world.ok("admin", Command::RemoveDevice { name: name("owner"), destroyed: true, heir });
        let (root, issue) = (version(1).root, issue(&["ann"], 1));
        world.ask("bob", Command::GrantVersion { share, root, issue }).is_ok()
    };
    assert!(counts_after(|_| ()) && counts_after(prune));
    assert!(counts_after(|world| {
        let backup = world.ledger.restored_as(world.ledger.group(), |_| true);
        *world = World::on(backup.restored_as(GroupId([8; 16]), |_| true));
    }));
    assert!(!counts_after(|world| {
        complete(world);
        world.ok("owner", publish(3));
    }));
    assert!(!counts_after(|world| _ = world.ok("owner", appoint(scope(&["a"])))));
}

#[test]
fn a_missed_version_outlasts_a_prune_while_a_capability_names_it() {
    let mut world = World::new();
    complete(&mut world);
    world.ok("owner", publish(2));
    let cap = world.grant("ann", 1);
    for root in 3..=4 {
        world.ok("owner", publish(root));
        world.ok("owner", Command::Prune { share: name("reel"), keep: 1 });
        assert_eq!(lacked(&world), [(UNNUMBERED, 2, false)]);
    }
    world.ok("p0", grant_copy(2));
    world.ask("p0", grant_copy(3)).unwrap_err();
    // A mirror that came later may copy its own paths of it too.
    let mut later = World::on(world.ledger.clone());
    later.ok("owner", appoint(scope(&["a"])));
    let copy = later.issued("p0", grant_copy(2))[0];
    assert_eq!(later.show(copy).terms.scope, scope(&["a"]));
    later.ask("ann", grant_copy(2)).unwrap_err();

    // Its own capability for the version does not keep that open.
    world.revoke(cap);
    assert_eq!((lacked(&world), may_copy(&world)), (vec![], vec![4]));
}

/// The number and root of each granted version that `p0` lacks, and whether it has said so.
fn lacked(world: &World) -> Vec<(u64, u8, bool)> {
    let query = Query::Lacked { share: name("reel"), peer: name("p0"), after: None };
    world.query("ann", query.clone()).unwrap_err();
    let Ok(Answer::Lacked(page)) = world.query("p0", query) else { panic!() };
    page.versions.iter().map(|it| (it.number, it.version.root.0[0], it.is_damaged)).collect()
}

fn find(world: &mut World, root: u8, finding: Finding) {
    let findings = vec![(version(root).root, finding)];
    world.ok("p0", Command::ReportClaims { share: name("reel"), findings });
}

#[test]
fn a_mirror_lacks_a_granted_version_until_it_has_all_its_paths_however_far_behind_it_is() {
    let mut world = World::new();
    world.ok("owner", appoint(scope(&["a"])));
    world.grant("ann", 1);
    assert_eq!(lacked(&world), []);
    world.ok("owner", publish(2));
    assert_eq!(lacked(&world), [(1, 1, false)]);
    (3..=40).for_each(|root| drop(world.ok("owner", publish(root))));
    complete(&mut world);

    find(&mut world, 1, Finding::Whole);
    assert_eq!(lacked(&world), [(UNNUMBERED, 1, false)], "it had no capability to copy with");
    world.ok("p0", grant_copy(1));
    find(&mut world, 1, Finding::Missed);
    assert_eq!(lacked(&world), [(UNNUMBERED, 1, true)]);
    find(&mut world, 1, Finding::Whole);
    world.ok("owner", Command::Prune { share: name("reel"), keep: 1 });
    assert_eq!(lacked(&world), []);
    let query = Query::KeptVersions { share: name("reel"), after: None };
    let Ok(Answer::KeptVersions(kept)) = world.query("owner", query) else { panic!() };
    let rows = kept.iter().map(|it| (it.view.map(|view| view.number), it.mirrors));
    assert_eq!(Vec::from_iter(rows), [(None, 1), (Some(40), 1)]);

    world.ok("owner", appoint(Scope::everything()));
    assert_eq!(lacked(&world), [(UNNUMBERED, 1, false)]);
}

#[test]
fn a_full_quota_stops_grants_and_not_copies() {
    let mut world = World::new();
    world.ok("owner", appoint(Scope::everything()));
    let (device, capabilities) = (name("owner"), Some(1));
    world.ok("admin", Command::SetLimits { device, capabilities, connections: None });
    world.grant("ann", 1);
    (0..OPEN_COPIES).for_each(|_| drop(world.ok("p0", grant_copy(1))));
    world.ask("p0", grant_copy(1)).unwrap_err();
    world.ask("owner", grant(issue(&["ann"], 1))).unwrap_err();
}

#[test]
fn a_prune_as_of_an_earlier_version_leaves_all_that_came_since() {
    let mut world = World::new();
    for root in 2..=40 {
        complete(&mut world);
        world.ok("owner", publish(root));
    }
    world.ok("owner", Command::PruneAsOf { share: name("reel"), keep: 2, newest: 5 });
    let held = [3, 4, 5, 39].map(|root| is_held(&mut world, root, &["a"]));
    assert_eq!(held, [false, true, true, true]);
}

#[test]
fn a_prune_keeps_an_old_version_that_a_mirror_holds_under_an_earlier_number() {
    for (as_of, stays) in [(3, true), (4, false)] {
        let mut world = World::new();
        complete(&mut world);
        world.ok("owner", publish(2));
        complete(&mut world);
        // Version 3 repeats version 1, and the mirror hears of it too late to report it.
        for root in [1].into_iter().chain(4..=30) {
            world.ok("owner", publish(root));
        }
        complete(&mut world);
        world.ok("owner", Command::PruneAsOf { share: name("reel"), keep: 1, newest: as_of });
        assert_eq!([1, 2].map(|root| is_held(&mut world, root, &["a"])), [stays, false]);
    }
}
