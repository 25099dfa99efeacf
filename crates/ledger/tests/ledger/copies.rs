//! What the ledger says that a mirror should hold, and what it makes of the mirror's reports.

use countdown_model::command::{Command, Issue, Version};
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::mirror::{Appointment, CopyReport, CopyState, Target};
use countdown_model::query::{Answer, Breadth, Query, VersionView};
use countdown_model::{GroupId, Hash, Outcome, Scope, SharePath};

use crate::world::{World, grant, issue, key, name, remove, scope};

#[test]
fn a_report_counts_only_for_the_target_that_the_mirror_had_read() {
    let mut world = World::new();
    let requests = [publish(2), publish(2), appoint(Scope::everything()), appoint(scope(&["a"]))];
    for request in requests {
        let before = p0(&world).target;
        world.ok("p0", report(before, CopyState::Complete));
        assert!(p0(&world).is_complete());
        world.ok("owner", request);
        assert!(!p0(&world).is_complete());
        world.ok("p0", report(before, CopyState::Complete));
        assert!(!p0(&world).is_complete());
    }

    let old = p0(&world).target;
    world.ok("owner", Command::Dismiss { share: name("reel"), peer: name("p0") });
    world.ok("owner", appoint(scope(&["a"])));
    world.ok("p0", report(old, CopyState::Complete));
    assert_eq!(p0(&world).report, None);
}

#[test]
fn a_request_to_verify_lasts_until_a_later_report_says_complete() {
    let mut world = World::new();
    let before = p0(&world).target;
    world.ok("p0", report(before, CopyState::Complete));
    world.ok("owner", Command::VerifyCopy { share: name("reel"), peer: name("p0") });
    world.ok("p0", report(before, CopyState::Complete));
    assert!(p0(&world).must_verify && !p0(&world).is_complete());

    world.ok("p0", report(p0(&world).target, CopyState::Failed("no disk".into())));
    world.ok("owner", publish(2));
    assert!(p0(&world).must_verify);
    world.ok("p0", report(p0(&world).target, CopyState::Complete));
    assert!(!p0(&world).must_verify && p0(&world).is_complete());
}

#[test]
fn a_mirror_is_asked_to_look_at_every_file_by_a_check_and_not_by_a_version() {
    let mut world = World::new();
    let before = p0(&world).target;
    world.ok("p0", report(before, CopyState::Complete));
    world.ok("owner", publish(2));
    let published = p0(&world);
    assert!(published.asked <= before.revision);

    world.ok("owner", Command::CheckCopies { share: name("reel") });
    world.ok("p0", report(published.target, CopyState::Complete));
    assert!(p0(&world).asked > published.target.revision && !p0(&world).is_complete());
}

#[test]
fn a_late_report_does_not_replace_one_about_a_later_target() {
    let mut world = World::new();
    let old = p0(&world).target;
    world.ok("owner", publish(2));
    world.ok("p0", report(p0(&world).target, CopyState::Complete));
    world.ok("p0", report(old, CopyState::Failed("late".into())));
    assert!(p0(&world).is_complete());
}

#[test]
fn a_mirror_may_copy_the_versions_that_it_missed_and_no_others() {
    let mut world = World::new();
    world.ok("p0", report(p0(&world).target, CopyState::Complete));
    (2..=4).for_each(|root| drop(world.ok("owner", publish(root))));
    assert_eq!((p0(&world).versions_behind, may_copy(&world)), (3, vec![2, 3, 4]));
    for root in 2..=4 {
        let cap = world.issued("p0", grant_copy(root))[0];
        let cap = world.show(cap);
        assert_eq!(
            (cap.terms.root, cap.terms.for_mirror, cap.leaves),
            (version(root).root, true, 1)
        );
    }
    for (by, root) in [("p0", 1), ("p0", 5), ("ann", 4)] {
        assert_eq!(world.ask(by, grant_copy(root)).unwrap_err().outcome(), Outcome::Denied);
    }

    world.ok("owner", appoint(scope(&["a"])));
    assert_eq!(world.ask("p0", grant_copy(3)).unwrap_err().outcome(), Outcome::Denied);
    let cap = world.issued("p0", grant_copy(4))[0];
    assert_eq!(world.show(cap).terms.scope, scope(&["a"]));

    (5..=40).for_each(|root| drop(world.ok("owner", publish(root))));
    let behind = p0(&world);
    assert_eq!(behind.versions_behind, 37);
    assert_eq!(may_copy(&world), Vec::from_iter(40 - MISSED_VERSIONS as u8..=40));
    world.ok("p0", report(behind.target, CopyState::Complete));
    assert_eq!((p0(&world).versions_behind, may_copy(&world)), (0, vec![40]));
}

#[test]
fn no_report_opens_a_version_that_the_mirror_could_not_read_before() {
    let mut world = World::new();
    (2..=4).for_each(|root| drop(world.ok("owner", publish(root))));
    world.ok("owner", appoint(scope(&["a"])));
    let target = p0(&world).target;
    for version_number in (0..=target.version_number).chain([0]) {
        world.ok("p0", report(Target { version_number, ..target }, CopyState::Complete));
        assert_eq!(may_copy(&world), [4]);
        for root in 1..4 {
            assert_eq!(world.ask("p0", grant_copy(root)).unwrap_err().outcome(), Outcome::Denied);
        }
    }
}

#[test]
fn a_damaged_version_is_no_copy_but_may_be_repaired_by_the_mirror_that_held_it() {
    use countdown_model::mirror::Finding;
    let mut world = World::new();
    let found = |root, finding| Command::ReportClaims {
        share: name("reel"),
        findings: vec![(version(root).root, finding)],
    };
    let holders = |world: &World| {
        let query = Query::KeptVersions { share: name("reel"), after: None };
        let Ok(Answer::KeptVersions(kept)) = world.query("owner", query) else { panic!() };
        kept.iter().find(|it| it.root == version(2).root).unwrap().mirrors
    };
    world.ok("owner", publish(2));
    world.ok("owner", appoint(scope(&["a"])));
    let target = p0(&world).target;
    for version_number in [1, 0] {
        world.ok("p0", report(Target { version_number, ..target }, CopyState::Complete));
    }
    world.ok("owner", publish(3));
    [1, 2].into_iter().for_each(|root| drop(world.ok("p0", found(root, Finding::Damaged))));
    assert_eq!(world.ask("p0", grant_copy(1)).unwrap_err().outcome(), Outcome::Denied);
    world.issued("p0", grant_copy(2));
    assert_eq!(holders(&world), 0);
    world.ok("p0", found(2, Finding::Whole));
    assert_eq!(holders(&world), 1);
    world.ok("p0", found(2, Finding::Gone));
    world.ok("p0", found(2, Finding::Whole));
    assert_eq!(holders(&world), 0);
}

#[test]
fn a_missed_version_stays_open_only_to_a_mirror_that_was_copying_it() {
    use countdown_model::mirror::Finding;
    let mut world = World::new();
    let missed = |root| Command::ReportClaims {
        share: name("reel"),
        findings: vec![(version(root).root, Finding::Missed)],
    };
    world.ok("owner", appoint(scope(&["a"])));
    [2, 3].into_iter().for_each(|root| drop(world.ok("owner", publish(root))));
    let cap = world.issued("p0", grant_copy(2));
    [1, 2, 2].into_iter().for_each(|root| drop(world.ok("p0", missed(root))));
    world.ok("p0", Command::Revoke { cap: cap[0] });
    world.ok("p0", report(p0(&world).target, CopyState::Complete));
    let query = Query::KeptVersions { share: name("reel"), after: None };
    let Ok(Answer::KeptVersions(kept)) = world.query("owner", query) else { panic!() };
    assert!(kept.iter().all(|it| (it.mirrors > 0) == (it.root == version(3).root)));
    assert_eq!(world.ask("p0", grant_copy(1)).unwrap_err().outcome(), Outcome::Denied);
    let cap = world.issued("p0", grant_copy(2));
    world.ok("p0", Command::Revoke { cap: cap[0] });
    world.ok("owner", Command::Prune { share: name("reel"), keep: 1 });
    assert_eq!(world.ask("p0", grant_copy(2)).unwrap_err().outcome(), Outcome::Denied);
}

#[test]
fn only_what_a_peer_holds_is_granted() {
    let mut world = World::new();
    world.ok("owner", appoint(scope(&["a"])));
    world.ok(
        "owner",
        Command::Appoint { share: name("reel"), peer: name("p1"), scope: scope(&["b"]) },
    );
    let first = p0(&world).target;
    world.ok("p0", report(first, CopyState::Complete));
    let p1 = ask(&world, "p1", Query::Appointments { cursor: 0 })[0].target;
    world.ok("owner", publish(2));
    world.ok("p1", report(p1, CopyState::Complete));
    world.ok("p0", report(p0(&world).target, CopyState::Failed("no peer".into())));
    let newest = world.grant("ann", 1);
    let heir = Some(name("cy"));
    world.ok("admin", Command::RemoveDevice { name: name("owner"), destroyed: true, heir });

    let of = |root, items: &[&str]| {
        let issue = Issue { scope: Some(scope(items)), ..issue(&["ann"], 1) };
        Command::GrantVersion { share: name("reel"), root: version(root).root, issue }
    };
    let unheld = [
        grant(issue(&["ann"], 1)),
        of(2, &["a"]),
        of(1, &["."]),
        of(1, &["a", "c"]),
        of(9, &["a"]),
    ];
    for command in unheld {
        assert_eq!(world.ask("cy", command).unwrap_err().outcome(), Outcome::Unavailable);
    }
    assert_eq!(world.ask("ann", of(1, &["a"])).unwrap_err().outcome(), Outcome::Denied);
    let old = world.issued("cy", of(1, &["a/x", "b"]))[0];
    assert_eq!(world.show(old).terms.root, version(1).root);
    let date = |cap| match world
        .query("ann", Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Usual })
    {
        Ok(Answer::Routes(routes)) => routes.published_unix_ms,
        other => panic!("{other:?}"),
    };
    assert!(date(old) < date(newest));

    // A wider appointment adds nothing to what is held, and a narrower one takes away.
    world.ok("cy", appoint(Scope::everything()));
    world.ok("cy", of(1, &["a"]));
    assert!(world.ask("cy", of(1, &["c"])).is_err());
    world.ok("cy", appoint(scope(&["a/x"])));
    assert!(world.ask("cy", of(1, &["a"])).is_err());

    world.ok("p0", report(p0(&world).target, CopyState::Complete));
    world.ok("cy", of(2, &["a/x"]));
    world.ok("p0", report(p0(&world).target, CopyState::Failed("its disk is gone".into())));
    assert!(world.ask("cy", of(2, &["a/x"])).is_err());
    world.ok("admin", remove("p1", false));
    assert!(world.ask("cy", of(1, &["b"])).is_err());
}

#[test]
fn versions_keep_their_numbers_through_a_restore() {
    let mut world = World::new();
    world.ok("p0", report(p0(&world).target, CopyState::Complete));
    (2..=3).for_each(|root| drop(world.ok("owner", publish(root))));
    let world = World::on(world.ledger.restored_as(GroupId([8; 16]), |_| true));
    let numbered = |number| VersionView { number, version: version(number as u8) };
    let versions = world.query("owner", Query::Versions(name("reel")));
    assert_eq!(versions, Ok(Answer::Versions(vec![numbered(3), numbered(1)])));
    assert_eq!((p0(&world).versions_behind, may_copy(&world).len()), (1, 1));
}

#[test]
fn only_a_mirror_reports_and_its_reason_is_kept_short_and_safe_to_print() {
    let mut world = World::new();
    let target = p0(&world).target;
    let stranger = world.ask("ann", report(target, CopyState::Complete));
    assert_eq!(stranger.unwrap_err().outcome(), Outcome::Denied);
    let ahead = Target { version_number: 1, ..target };
    let early = world.ask("p0", report(ahead, CopyState::Complete));
    assert_eq!(early.unwrap_err().outcome(), Outcome::BadInput);

    world.ok("p0", report(target, CopyState::Failed("\x1b[2J\n".repeat(10_000))));
    let CopyState::Failed(reason) = p0(&world).report.unwrap().state else { panic!() };
    assert!(reason.len() < 1000 && !reason.chars().any(char::is_control), "{reason}");
}

#[test]
fn only_owners_and_administrators_see_other_devices_copies() {
    let world = World::new();
    let seen = |by| {
        ask(&world, by, Query::Mirrors { share: name("reel"), with_publisher: false, cursor: 0 })
            .len()
    };
    assert_eq!(["owner", "admin", "p1", "ann"].map(seen), [4, 4, 1, 0]);
    assert_eq!(ask(&world, "owner", Query::Appointments { cursor: 0 }), []);
}

#[test]
fn a_publisher_may_copy_its_recent_versions_only_while_it_is_an_owner() {
    let mut world = World::new();
    world.ok("owner", publish(2));
    assert_eq!(
        [1, 2, 3].map(|root| world.ask("owner", grant_copy(root)).is_ok()),
        [true, true, false]
    );
    let (add, remove) = (vec![name("ann")], vec![name("owner")]);
    world.ok("owner", Command::ChangeOwners { share: name("reel"), add, remove });
    assert!([1, 2].iter().all(|root| world.ask("owner", grant_copy(*root)).is_err()));
}

pub fn p0(world: &World) -> Appointment {
    ask(world, "p0", Query::Appointments { cursor: 0 }).remove(0)
}

fn ask(world: &World, by: &str, query: Query) -> Vec<Appointment> {
    let Ok(Answer::Appointments(page)) = world.ledger.query(key(by), &query) else { panic!() };
    page.rows
}

pub fn version(root: u8) -> Version {
    Version { root: Hash([root; 32]), files: 1, bytes: 1 }
}

pub fn publish(root: u8) -> Command {
    Command::Publish { share: name("reel"), version: version(root) }
}

pub fn appoint(scope: Scope) -> Command {
    Command::Appoint { share: name("reel"), peer: name("p0"), scope }
}

pub fn grant_copy(root: u8) -> Command {
    Command::GrantCopy { share: name("reel"), root: version(root).root, reads: 10 }
}

pub fn report(target: Target, state: CopyState) -> Command {
    Command::ReportCopy { share: name("reel"), report: CopyReport { target, state, missing: None } }
}

/// The roots for which `p0` could grant itself a capability now.
pub fn may_copy(world: &World) -> Vec<u8> {
    let is_granted =
        |root: &u8| World::on(world.ledger.clone()).ask("p0", grant_copy(*root)).is_ok();
    (1..=64).filter(is_granted).collect()
}
