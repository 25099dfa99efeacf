//! Owners, removal and names.

use countdown_model::command::{Command, Done, Issue, Version};
use countdown_model::query::{Answer, AuditAction, AuditFilter, CapState, Query, ShareView};
use countdown_model::{CapId, GroupId, Hash, Name, Outcome, Refusal, limits};
use countdown_upgrade::Upgradable;

use crate::world::*;

fn names(texts: &[&str]) -> Vec<Name> {
    texts.iter().map(|text| name(text)).collect()
}

fn change(add: &[&str], remove: &[&str]) -> Command {
    Command::ChangeOwners { share: name("reel"), add: names(add), remove: names(remove) }
}

fn publish(share: &str) -> Command {
    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    Command::Publish { share: name(share), version }
}

fn for_mirror(peer: &str, items: &[&str]) -> Command {
    let issue = Issue { scope: Some(scope(items)), leaves: Some(1), ..issue(&[peer], 9) };
    Command::Grant { share: name("reel"), issue, for_mirror: true }
}

fn share(world: &World, share: &str) -> ShareView {
    let Ok(Answer::Share(view)) = world.query("admin", Query::Share(name(share))) else { panic!() };
    view
}

fn mirrors(world: &World, of: &str) -> Vec<Name> {
    share(world, of).appointments.into_iter().map(|(peer, _)| peer).collect()
}

fn outstanding_for(world: &World, device: &str) -> u64 {
    match world.query("admin", Query::OutstandingFor(name(device))) {
        Ok(Answer::Outstanding(receipt)) => receipt.outstanding,
        other => panic!("{other:?}"),
    }
}

/// Who did `action` to whom, and to which capability.
fn rows(world: &World, action: AuditAction) -> Vec<(String, Option<CapId>)> {
    let query = Query::Audit { filter: AuditFilter::default(), cursor: 0 };
    let Ok(Answer::Audit(page)) = world.query("admin", query) else { panic!("no trail") };
    let found = page.rows.into_iter().filter(|row| row.action == action);
    found.map(|row| (format!("{} {}", row.by.unwrap(), row.device.unwrap()), row.cap)).collect()
}

#[test]
fn removing_the_only_owner_revokes_every_grant_and_the_receipt_counts_each_unit_once() {
    let mut world = World::new();
    let (anns, own) = (world.grant("ann", 50), world.grant("owner", 50));
    let bobs = world.delegate(anns, "bob", 20, false);
    world.refill("p0", report(bobs, 0, 0, 7));
    world.refill("p1", report(own, 0, 0, 3));

    let receipt = world.receipt("admin", remove("owner", false));
    assert_eq!((receipt.revoked, receipt.outstanding, receipt.held_by.len()), (3, 10, 2));
    assert_eq!(
        (share(&world, "reel").owners, mirrors(&world, "reel")),
        (names(&["admin"]), vec![])
    );
    assert!(world.ask("p0", for_mirror("p0", &["."])).is_err());
    assert_eq!(world.ask("admin", invite("owner")).unwrap_err().outcome(), Outcome::Unavailable);

    // A repeat spares what the new owner has granted since.
    world.ok("admin", publish("reel"));
    let new = world.issued("admin", grant(issue(&["ann"], 5)))[0];
    let again = world.receipt("admin", remove("owner", false));
    assert_eq!((again.revoked, again.outstanding, world.show(new).state), (0, 10, CapState::Live));
    world.refill("p1", report(own, 0, 3, 0));
    assert_eq!(outstanding_for(&world, "owner"), 7);
    world.refill("p0", report(bobs, 2, 5, 0));
    assert_eq!(outstanding_for(&world, "owner"), 0);
}

#[test]
fn a_share_with_an_heir_keeps_its_grants_and_mirrors() {
    let to = |heir| Command::RemoveDevice { name: name("owner"), destroyed: false, heir };
    for (co_owners, heir) in [(&[][..], Some("cy")), (&["cy"], Some("bob"))] {
        let mut world = World::new();
        let (anns, own) = (world.grant("ann", 9), world.grant("owner", 9));
        world.ok("owner", change(co_owners, &[]));
        assert!(world.ask("admin", to(Some(name("owner")))).is_err());
        assert_eq!(world.receipt("admin", to(heir.map(name))).revoked, 1);
        assert_eq!(world.show(own).state, CapState::Revoked);
        assert_eq!(share(&world, "reel").owners, names(&["cy"]));
        assert_eq!(world.refill("p0", report(anns, 0, 0, 1)).0, 1);
        world.ok("cy", Command::TopUp { cap: anns, reads: 1 });
        world.ok("cy", publish("reel"));
        world.ok("cy", grant(issue(&["bob"], 1)));
    }
}

#[test]
fn removing_a_co_owner_ends_what_it_granted_and_nothing_else() {
    for still_an_owner in [true, false] {
        let mut world = World::new();
        world.ok("owner", change(&["cy"], &[]));
        let renewed = |world: &mut World, by, cap| match world.ok(by, Command::Renew { cap }) {
            Done::Renewed { cap, .. } => cap,
            other => panic!("{other:?}"),
        };
        let (owners, cys) = (world.grant("ann", 9), world.issued("cy", grant(issue(&["ann"], 9))));
        let (owners, cys) =
            (renewed(&mut world, "cy", owners), renewed(&mut world, "owner", cys[0]));
        let job = world.delegate(cys, "bob", 7, false);
        world.refill("p0", report(job, 0, 0, 7));
        if !still_an_owner {
            world.ok("owner", change(&[], &["cy"]));
        }

        let receipt = world.receipt("admin", remove("cy", false));
        assert_eq!(
            (receipt.revoked, receipt.outstanding, outstanding_for(&world, "cy")),
            (2, 7, 7)
        );
        assert_eq!(world.show(job).state, CapState::Revoked);
        assert_eq!(world.refill("p1", report(owners, 0, 0, 1)).0, 1);
        assert_eq!(mirrors(&world, "reel"), names(&PEERS));
    }
}

#[test]
fn an_heir_answers_for_the_grants_that_passed_to_it() {
    let mut world = World::new();
    world.ok("owner", change(&["cy"], &[]));
    let cap = world.issued("cy", grant(issue(&["ann"], 9)))[0];
    let heir = Some(name("bob"));
    world.ok("admin", Command::RemoveDevice { name: name("cy"), destroyed: false, heir });
    assert_eq!(world.receipt("admin", remove("cy", false)).revoked, 0);
    assert_eq!(world.show(cap).state, CapState::Live);
    let heir = Some(name("p0"));
    world.ok("admin", Command::RemoveDevice { name: name("bob"), destroyed: false, heir });
    assert_eq!(world.receipt("admin", remove("p0", false)).revoked, 1);
}

#[test]
fn owners_and_administrators_change_owners_and_the_trail_says_who() {
    let mut world = World::new();
    assert_eq!(world.ask("ann", change(&["ann"], &[])).unwrap_err().outcome(), Outcome::Denied);
    for bad in [change(&[], &["owner"]), change(&["ann"], &["ann"]), change(&["ann", "x"], &[])] {
        assert!(world.ask("owner", bad).is_err());
    }
    for _ in 0..2 {
        world.ok("owner", change(&["ann"], &[]));
    }
    world.ok("admin", change(&["bob"], &["owner"]));
    assert_eq!(share(&world, "reel").owners, names(&["ann", "bob"]));
    assert!(world.ask("owner", grant(issue(&["cy"], 1))).is_err());
    let added = [("owner ann".into(), None), ("admin bob".into(), None)];
    assert_eq!(rows(&world, AuditAction::OwnerAdded), added);
    assert_eq!(rows(&world, AuditAction::OwnerRemoved), [("admin owner".into(), None)]);
}

#[test]
fn the_last_publisher_becomes_a_mirror_only_while_it_is_an_owner() {
    let mut world = World::new();
    let cap = world.grant("cy", 9);
    world.delegate(cap, "bob", 1, false);
    world.ok("owner", change(&["ann"], &[]));
    world.ok("ann", publish("reel"));
    let view = share(&world, "reel");
    assert_eq!((view.creator, view.publisher), (name("owner"), name("ann")));
    assert!(mirrors(&world, "reel").contains(&name("owner")));

    world.ok("owner", change(&[], &["ann"]));
    let copying = world.issued("ann", for_mirror("ann", &["."]))[0];
    world.ok("owner", publish("reel"));
    assert_eq!(mirrors(&world, "reel"), names(&PEERS));
    assert_eq!(world.show(copying).state, CapState::Revoked);
}

#[test]
fn a_share_counts_against_a_new_owner_only_once_that_publishes_it() {
    let mut world = World { checked: false, ..World::new() };
    for number in 0..limits::SHARES_OWNED {
        world.ok("bob", publish(&format!("s{number}")));
    }
    world.ok("owner", change(&["bob"], &[]));
    assert!(matches!(world.ask("bob", publish("reel")), Err(Refusal::Denied(_))));
    world.ok(
        "bob",
        Command::ChangeOwners { share: name("s0"), add: names(&["ann"]), remove: vec![] },
    );
    world.ok("ann", publish("s0"));
    world.ok("bob", publish("reel"));
    world.ok("admin", remove("bob", false));
    world.ok("admin", publish("new"));
    world.ledger.check().unwrap();
}

#[test]
fn a_restore_takes_a_share_from_each_untrusted_owner() {
    let mut world = World::new();
    world.grant("cy", 1);
    world.ok("owner", change(&["ann", "bob"], &[]));
    for owner in ["owner", "bob", "admin"] {
        let trusted = names(&["admin", owner]);
        let ledger =
            world.ledger.restore(GroupId([8; 16]), key("admin"), |it| trusted.contains(it));
        let mut world = World::on(ledger.unwrap());
        world.check();
        assert_eq!(share(&world, "reel").owners, names(&[owner]));
        let serves = world.query(
            "admin",
            Query::Access {
                share: name("reel"),
                scope: scope(&["."]),
                list: countdown_model::oversight::Listing::Grants,
                cursor: 0,
            },
        );
        assert!(matches!(serves, Ok(Answer::Access(it)) if it.mirrors.is_empty()));
        assert_eq!(world.ask("owner", publish("reel")).is_ok(), owner == "owner");
    }
}

#[test]
fn a_publisher_that_a_restore_left_out_serves_again_once_it_is_made_an_owner_again() {
    let mut world = World::new();
    world.ok("owner", change(&["ann"], &[]));
    let trusted = names(&["admin", "ann"]);
    let ledger = world.ledger.restore(GroupId([8; 16]), key("admin"), |it| trusted.contains(it));
    let mut world = World::on(ledger.unwrap());
    let serves = |world: &World| {
        let query = Query::Authority { share: name("reel"), device: key("owner") };
        matches!(world.query("owner", query), Ok(Answer::Authority(it)) if it.is_mirror)
    };
    world.ok("ann", change(&["bob"], &[]));
    assert!(!serves(&world));
    world.ok("ann", change(&["owner"], &[]));
    assert!(serves(&world) && mirrors(&world, "reel").is_empty());
}

#[test]
fn narrowing_a_mirror_revokes_its_capabilities_for_other_paths() {
    let mut world = World::new();
    let wide = world.issued("owner", for_mirror("p0", &["."]))[0];
    let own = world.issued("p0", for_mirror("p0", &["a", "b"]))[0];
    let narrow = world.issued("p0", for_mirror("p0", &["a/x"]))[0];
    let (plain, others) = (world.grant("p0", 1), world.issued("p1", for_mirror("p1", &["."]))[0]);
    world.ok(
        "owner",
        Command::Appoint { share: name("reel"), peer: name("p0"), scope: scope(&["a"]) },
    );
    let live =
        [wide, own, narrow, plain, others].map(|cap| world.show(cap).state == CapState::Live);
    assert_eq!(live, [false, false, true, true, true]);
    assert!(world.ask("owner", for_mirror("p0", &["."])).is_err());
}

#[test]
fn a_removed_devices_name_goes_to_a_new_key_and_nothing_else_does() {
    let mut world = World::new();
    let longest = "é".repeat(limits::NAME_BYTES / 2);
    world.admit(&longest);
    for old in ["p0", &longest] {
        for number in 1..=2 {
            world.ok("admin", remove(old, false));
            world.ok("admin", invite(old));
            let joined = world.ask(&format!("{old}{number}"), Command::Join { secret: key(old).0 });
            assert_eq!(joined, Ok(Done::Joined(name(old))));
        }
        assert_eq!(world.query(old, Query::Myself), Err(Refusal::Removed));
    }
    assert!(!mirrors(&world, "reel").contains(&name("p0")));
    let removed = rows(&world, AuditAction::Removed);
    assert_eq!([&removed[0].0, &removed[1].0], ["admin p0.removed-1", "admin p0.removed-2"]);
}

#[test]
fn new_names_may_be_in_any_script_but_may_not_pass_for_others() {
    let mut world = World::new();
    world.ok("admin", invite("copy"));
    world.ok("ann", publish("copy"));
    let bad = [
        "\u{441}\u{43e}\u{440}\u{443}", // All Cyrillic.
        "c\u{3bf}py",                   // A Greek letter.
        "\u{ff43}opy",                  // A full-width one.
        "\u{1d5bc}opy",                 // A mathematical one.
        "copy\u{3164}",                 // An invisible one.
        "p\u{430}ste",                  // Mixed scripts, before the plain name is taken.
    ];
    for text in bad {
        assert!(matches!(world.ask("admin", invite(text)), Err(Refusal::BadInput(_))), "{text}");
        assert!(matches!(world.ask("ann", publish(text)), Err(Refusal::BadInput(_))), "{text}");
    }
    assert!(
        world.ask("admin", invite("adrnin")).is_err() && world.ask("ann", publish("ree1")).is_err()
    );
    for text in ["zoë", "монтаж-2", "render-сервер", "編集室a", "サーバー01", "편집", "مونتاج"]
    {
        world.admit(text);
        world.ok(text, publish(text));
    }
    world.ok("admin", remove("copy", false));
    world.admit(bad[0]);
}

/// The snapshot is of [`World::new`] after these steps in format 2. `owner` granted to `ann`, who
/// delegated to `bob`, for whom `p0` holds 7 units, and `owner` was removed. `аdmin`, with a
/// Cyrillic letter, joined and published `rеel`, likewise, and `kept`. It granted `kept` to `cy`,
/// and to `p1` as a mirror, which it then narrowed to the folder `a`.
#[test]
fn an_upgrade_ends_the_access_that_format_2_left_alive_and_keeps_its_names() {
    let stored = include_bytes!("stored/removed-owner.ledger");
    let ledger = Upgradable::read_from(&stored[..]).unwrap().upgrade().clone();
    ledger.check().unwrap();
    let mut world = World { position: 1_000, ..World::on(ledger) };
    let issued =
        [rows(&world, AuditAction::Granted), rows(&world, AuditAction::Delegated)].concat();
    let live = issued.iter().filter(|(_, cap)| world.show(cap.unwrap()).state == CapState::Live);
    assert_eq!(issued.len(), 4);
    assert_eq!(live.map(|(who, _)| who.as_str()).collect::<Vec<_>>(), ["\u{430}dmin cy"]);
    assert_eq!(
        (share(&world, "reel").owners, mirrors(&world, "reel")),
        (names(&["admin"]), vec![])
    );
    assert_eq!((outstanding_for(&world, "owner"), mirrors(&world, "kept")), (7, names(&["p1"])));
    world.ok("admin", publish("reel"));
    world.ok("\u{430}dmin", publish("r\u{435}el"));
    world.ok("admin", grant(issue(&["\u{430}dmin"], 1)));
    assert!(world.ask("admin", invite("b\u{43e}b")).is_err());
}

#[test]
fn the_upgrades_audit_rows_have_its_own_date_and_no_author() {
    let mut stored =
        Upgradable::read_from(&include_bytes!("stored/removed-owner.ledger")[..]).unwrap();
    let ledger = stored.upgrade_here();
    ledger.begin_epoch(900);
    ledger.date_unlogged_rows(900, 77_000);
    // Only the first leader dates them, and a restore keeps them as they are.
    ledger.date_unlogged_rows(901, 78_000);
    for ledger in [&ledger.restored_as(GroupId([8; 16]), |_| true), ledger] {
        let query = Query::Audit { filter: AuditFilter::default(), cursor: 0 };
        let Ok(Answer::Audit(page)) = ledger.query(key("admin"), &query) else { panic!() };
        let (own, earlier): (Vec<_>, Vec<_>) = page.rows.iter().partition(|row| row.by.is_none());
        assert!(own.iter().all(|row| (row.position, row.at_unix_ms) == (900, 77_000)));
        assert_eq!(own.iter().filter(|row| row.action == AuditAction::Revoked).count(), 2);
        assert!(earlier.iter().all(|row| row.position < 900 && row.action != AuditAction::Revoked));
    }
}
