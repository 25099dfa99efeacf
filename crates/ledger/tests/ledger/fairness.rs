//! Consent to mirror, quotas that an administrator sets, who sees whom, and the totals to bill from.

use countdown_model::command::{Command, Issue, Version};
use countdown_model::consent::Consent;
use countdown_model::oversight::Spent;
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::{GroupId, Hash, Refusal, Scope};

use crate::world::*;

fn publish(world: &mut World, by: &str, share: &str) {
    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    world.ok(by, Command::Publish { share: name(share), version });
}

fn consent(owners: &[&str], consent: Consent) -> Command {
    let owners = (!owners.is_empty()).then(|| owners.iter().map(|it| name(it)).collect());
    Command::SetConsent { peer: name("nas"), owners, consent }
}

fn appointments(share: &str) -> [Command; 2] {
    let (share, peer, scope) = (name(share), name("nas"), Scope::everything());
    let copy = Command::Appoint { share: share.clone(), peer: peer.clone(), scope: scope.clone() };
    [copy, Command::AppointOnDemand { share, peer, scope }]
}

/// Each share that `nas` copies, with its limit in bytes.
fn copied(world: &World) -> Vec<(String, Option<u64>)> {
    let answer = world.query("nas", Query::Appointments { cursor: 0 });
    let Ok(Answer::Appointments(page)) = answer else { panic!("{answer:?}") };
    page.rows.iter().map(|it| (it.share.to_string(), it.sponsor.bytes)).collect()
}

#[test]
fn a_peer_mirrors_only_for_administrators_and_the_owners_that_it_allows() {
    let mut world = World::new();
    world.admit("nas");
    ["admin", "ann", "bob"].into_iter().for_each(|owner| publish(&mut world, owner, owner));
    let may_appoint = |world: &mut World, owner| {
        let [copy, on_demand] = appointments(owner).map(|it| world.ask(owner, it).is_ok());
        assert_eq!(copy, on_demand);
        copy
    };
    // Making an administrator a co-owner borrows none of its standing.
    let add = vec![name("admin")];
    world.ok("ann", Command::ChangeOwners { share: name("ann"), add, remove: Vec::new() });
    assert_eq!(["admin", "ann"].map(|it| may_appoint(&mut world, it)), [true, false]);
    world.ask("ann", consent(&["ann"], Consent::Allowed { bytes: None })).unwrap_err();
    world.ask("nas", consent(&["ann"], Consent::Allowed { bytes: Some(0) })).unwrap_err();
    world.ask("nas", consent(&["ann", "nobody"], Consent::Allowed { bytes: None })).unwrap_err();
    assert!(!may_appoint(&mut world, "ann"));

    world.ok("nas", consent(&["ann"], Consent::Allowed { bytes: Some(7) }));
    assert_eq!(["ann", "bob"].map(|it| may_appoint(&mut world, it)), [true, false]);
    world.ok("admin", consent(&[], Consent::Allowed { bytes: Some(3) }));
    assert!(may_appoint(&mut world, "bob"));
    let all = [("admin".into(), None), ("ann".into(), Some(7)), ("bob".into(), Some(3))];
    assert_eq!(copied(&world), all);

    let leaf = world.issued("nas", Command::GrantFetches { share: name("ann"), leaves: 1 })[0];
    assert_eq!(world.receipt("nas", consent(&["ann"], Consent::Denied)).revoked, 1);
    assert_eq!(world.show(leaf).state, CapState::Revoked);
    assert!(!may_appoint(&mut world, "ann"));
    assert_eq!(copied(&world), [all[0].clone(), all[2].clone()]);
    world.ok("nas", consent(&[], Consent::Denied));
    assert_eq!(copied(&world), all[..1]);
}

#[test]
fn an_administrator_sets_quotas_and_a_refusal_names_them() {
    let mut world = World::new();
    let limit = |capabilities, connections| Command::SetLimits {
        device: name("owner"),
        capabilities,
        connections,
    };
    world.ask("owner", limit(Some(9_000_000), None)).unwrap_err();
    world.ask("admin", limit(Some(1), Some(15))).unwrap_err();
    world.ok("admin", limit(Some(2), Some(20)));
    let root = world.grant("ann", 10);
    world.delegate(root, "bob", 1, false);
    let Err(Refusal::Denied(why)) = world.ask("owner", grant(issue(&["cy"], 1))) else { panic!() };
    assert!(why.contains("2 capabilities") && why.contains("countdown limit owner"), "{why}");
    world.ok("admin", limit(Some(3), None));
    world.grant("cy", 1);

    let asked = Query::Connections(["owner", "ann", "stranger"].map(key).into());
    assert_eq!(world.query("p0", asked), Ok(Answer::Quotas(vec![20, 1_024, 1_024])));
    world.query("ann", Query::Limits(name("owner"))).unwrap_err();
}

#[test]
fn a_member_sees_only_the_devices_that_it_deals_with_and_only_its_own_reads() {
    let mut world = World::new();
    let seen = |world: &World, by| {
        let answer = world.query(by, Query::Devices { only_peers: false, cursor: 0 });
        let Ok(Answer::Devices(page)) = answer else { panic!("{answer:?}") };
        let shown =
            page.rows.iter().map(|it| format!("{}{}", it.name, it.reads.map_or("", |_| "*")));
        shown.collect::<Vec<_>>().join(" ")
    };
    let cap = world.grant("ann", 10);
    assert_eq!(seen(&world, "admin"), "admin* owner* ann* bob* cy* p0* p1* p2* p3*");
    assert_eq!(seen(&world, "owner"), "owner* p0 p1 p2 p3");
    assert_eq!(seen(&world, "p1"), "owner p0 p1* p2 p3");
    assert_eq!(seen(&world, "ann"), "owner ann* p0 p1 p2 p3");
    assert_eq!(seen(&world, "bob"), "bob*");
    world.revoke(cap);
    assert_eq!(seen(&world, "ann"), "ann*");
}

#[test]
fn usage_counts_each_read_once_for_each_holder_above_it_and_outlasts_the_records() {
    let mut world = World { checked: false, ..World::new() };
    let root = world.grant("ann", 100);
    let child = world.delegate(root, "bob", 50, true);
    let grandchild = world.delegate(child, "ann", 20, true);
    for (cap, served) in [(root, 1), (child, 2), (grandchild, 4)] {
        world.refill("p0", report(cap, 0, 0, served));
        world.refill("p0", report(cap, served, 0, 0));
    }
    world.refill("p1", report(child, 0, 0, 8));
    world.ok("admin", remove("p1", true));
    let usage = |ledger: &countdown_ledger::Ledger| {
        let answer = ledger.query(key("admin"), &Query::Usage { cursor: 0 });
        let Ok(Answer::Usage(page)) = answer else { panic!("{answer:?}") };
        Vec::from_iter(page.rows.iter().map(|it| (it.device.to_string(), it.own, it.subtree)))
    };
    let spent = |served, forfeited| Spent { served, forfeited };
    let expected =
        [("ann".to_string(), spent(5, 0), spent(7, 8)), ("bob".into(), spent(2, 8), spent(6, 8))];
    assert_eq!(usage(&world.ledger), expected);
    assert_eq!(usage(&world.ledger.restored_as(GroupId([8; 16]), |_| true)), expected);
    world.query("owner", Query::Usage { cursor: 0 }).unwrap_err();
    // What a peer has not reported by a backup may have been served.
    world.refill("p2", report(child, 0, 0, 3));
    let backup = world.ledger.restored_as(GroupId([7; 16]), |_| true);
    let charged = [
        ("ann".to_string(), spent(5, 0), spent(7, 11)),
        ("bob".into(), spent(2, 11), spent(6, 11)),
    ];
    assert_eq!(usage(&backup.restored_as(GroupId([8; 16]), |_| true)), charged);
    assert_eq!(usage(&world.ledger), expected);
    world.refill("p2", report(child, 0, 3, 0));

    world.revoke(root);
    while world.query("admin", Query::Capability(root)).is_ok() {
        world.issued("owner", grant(Issue { leaves: Some(1), ..issue(&["cy"; 20_000], 1) }));
        world.ok("owner", Command::RevokeHolder { holder: name("cy") });
    }
    assert_eq!(usage(&world.ledger), expected);
}
