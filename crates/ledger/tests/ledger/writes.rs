//! Capabilities that write, and the owners that receive for them.

use countdown_model::command::{Command, Issue, Version};
use countdown_model::query::{Answer, AuditFilter, Breadth, Query};
use countdown_model::refill::Verdict::*;
use countdown_model::writing::{CREATES, Commit, Delivery, DeliveryName, Fate, OVERWRITES, Rights};
use countdown_model::{CapId, GroupId, Hash, Refusal, SharePath};

use crate::world::*;

fn receive(paths: &[&str]) -> Command {
    Command::Receive { share: name("reel"), scope: (!paths.is_empty()).then(|| scope(paths)) }
}

fn owners(add: &[&str], remove: &[&str]) -> Command {
    let names = |all: &[&str]| all.iter().map(|it| name(it)).collect();
    Command::ChangeOwners { share: name("reel"), add: names(add), remove: names(remove) }
}

fn grant_writes(world: &mut World, by: &str, root: Hash, units: u64) -> CapId {
    let issue = Issue { scope: Some(scope(&["a/out", "b"])), ..issue(&["ann"], units) };
    world.issued(by, Command::GrantVersion { share: name("reel"), root, issue })[0]
}

/// `cy` is an owner and no mirror. It serves, and receives `a`.
fn with_receiver() -> World {
    let mut world = World::new();
    world.ok("owner", owners(&["cy"], &[]));
    world.start("cy", place(1, 1, 1)).unwrap();
    world.ok("cy", receive(&["a"]));
    world
}

fn received(world: &World, by: &str) -> usize {
    match world.query(by, Query::Receiving { cursor: 0 }) {
        Ok(Answer::Receiving(page)) => page.rows.len(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_a_receiver_gets_units_that_write_and_it_gets_none_that_read() {
    let mut world = with_receiver();
    let (writes, reads) = (grant_writes(&mut world, "owner", CREATES, 9), world.grant("ann", 9));
    let child = world.delegate(writes, "bob", 4, false);
    let both = || vec![report(child, 0, 0, 9), report(reads, 0, 0, 1)];
    let mut answers = |peer: &str| {
        let updates = world.batch(peer, world.runs[peer], both()).updates;
        Vec::from_iter(updates.into_iter().map(|it| (it.granted, it.verdict == NotAppointed)))
    };
    assert_eq!(answers("p0"), [(0, true), (1, false)]);
    assert_eq!(answers("cy"), [(4, false), (0, true)]);
    assert_eq!(world.show(child).terms.root, CREATES);
    assert_eq!(world.revoke(writes).outstanding, 4);
}

#[test]
fn a_revocation_stops_a_receivers_reserve() {
    let mut world = with_receiver();
    let cap = grant_writes(&mut world, "owner", CREATES, 100_000);
    assert_eq!(world.refill("cy", crate::reserves::busy(cap, 0, 0, 500)), (500, Open));
    assert_eq!(world.revoke(cap).outstanding, 48);
    assert!(world.stops.covers(world.runs["cy"], 1));
}

#[test]
fn routes_name_each_receiver_with_its_part_of_the_paths() {
    let mut world = with_receiver();
    world.start("owner", place(2, 2, 2)).unwrap();
    assert!(matches!(world.ask("owner", receive(&["a/out/x"])), Err(Refusal::Denied(_))));
    assert!(matches!(world.ask("p0", receive(&["c"])), Err(Refusal::Denied(_))));
    world.ok("owner", receive(&["b/x", "c"]));
    let cap = grant_writes(&mut world, "owner", OVERWRITES, 9);
    let query = Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Usual };
    let Ok(Answer::Routes(routes)) = world.query("ann", query) else { panic!("no routes") };
    let named = Vec::from_iter(routes.mirrors.into_iter().map(|it| (it.name, it.scope)));
    assert_eq!(named, [(name("owner"), scope(&["b/x"])), (name("cy"), scope(&["a/out"]))]);
}

#[test]
fn a_receiver_that_stops_or_loses_its_role_gets_no_more_units() {
    for (by, ending) in [("cy", receive(&[])), ("owner", owners(&[], &["cy"]))] {
        let mut world = with_receiver();
        let cap = grant_writes(&mut world, "owner", CREATES, 500);
        assert_eq!(world.refill("cy", report(cap, 0, 0, 200)), (48, Parked));
        world.ok(by, ending);
        assert!(world.out.iter().flat_map(|it| &it.1.updates).any(|it| it.verdict == NotAppointed));
        assert_eq!(world.refill("cy", report(cap, 48, 0, 200)), (48, NotAppointed));
        world.ok("owner", owners(&["cy"], &[]));
        assert_eq!(received(&world, "cy"), 0);
    }
}

#[test]
fn a_former_owners_write_grants_end_with_its_role() {
    let mut world = with_receiver();
    let [its, others] = ["cy", "owner"].map(|by| grant_writes(&mut world, by, CREATES, 9));
    assert_eq!(world.receipt("owner", owners(&[], &["cy"])).revoked, 1);
    assert_eq!([its, others].map(|cap| world.revoke(cap).revoked), [0, 1]);
}

#[test]
fn a_write_grant_keeps_no_version_and_stands_in_the_way_of_an_unshare() {
    let mut world = with_receiver();
    let kept = |world: &World| {
        format!(
            "{:?}",
            world.query("owner", Query::KeptVersions { share: name("reel"), after: None })
        )
    };
    let before = kept(&world);
    let cap = grant_writes(&mut world, "owner", CREATES, 9);
    assert_eq!(kept(&world), before);
    let unshare = |revoke| Command::Unshare { share: name("reel"), revoke };
    assert!(matches!(world.ask("owner", unshare(false)), Err(Refusal::BadInput(_))));
    world.ok("owner", unshare(true));
    assert_eq!(world.revoke(cap).revoked, 0);
}

#[test]
fn the_trail_says_which_capabilities_wrote_also_when_their_records_have_gone() {
    let mut world = with_receiver();
    let caps = [grant_writes(&mut world, "owner", OVERWRITES, 9), world.grant("ann", 9)];
    caps.into_iter().for_each(|cap| drop(world.revoke(cap)));
    let restored = World::on(world.ledger.restored_as(GroupId([8; 16]), |_| true));
    let trail = restored.query("admin", Query::Audit { filter: AuditFilter::default(), cursor: 0 });
    let Ok(Answer::Audit(page)) = trail else { panic!("no trail") };
    let rows = page.rows.iter().filter(|row| row.cap.is_some()).map(|row| row.writes);
    assert_eq!(Vec::from_iter(rows), [Some(Rights::Overwrite), None].repeat(2));
}

#[test]
fn a_backup_lists_the_receivers_but_a_restore_keeps_none() {
    let world = with_receiver();
    let backup = World::on(world.ledger.restored_as(world.ledger.group(), |_| true));
    assert_eq!(received(&backup, "cy"), 1);
    for is_trusted in [true, false] {
        let trusted = |it: &_| is_trusted || *it != name("cy");
        let restored = World::on(world.ledger.restored_as(GroupId([8; 16]), trusted));
        assert_eq!((received(&restored, "cy"), restored.ledger.check()), (0, Ok(())));
    }
}

#[test]
fn a_commit_names_its_authors_and_is_refused_once_one_of_them_is_revoked() {
    let mut world = with_receiver();
    let parent = grant_writes(&mut world, "owner", CREATES, 9);
    let (child, other) =
        (world.delegate(parent, "bob", 4, false), grant_writes(&mut world, "owner", CREATES, 9));
    let reads = world.grant("ann", 9);
    let commit = |world: &mut World, by: &str, root: u8, caps: &[CapId]| {
        let Ok(Answer::Basis(basis)) = world.query(by, Query::Basis(name("reel"))) else {
            panic!()
        };
        let delivery = |&cap| Delivery {
            has_repeats: false,
            cap,
            within: SharePath::root(),
            marks: Vec::new(),
            message: "a retake".into(),
            name: None,
        };
        let commit = Commit {
            touched: Default::default(),
            reverts_to: None,
            share: name("reel"),
            basis,
            version: Version { root: Hash([root; 32]), files: 1, bytes: 1 },
            excludes: Default::default(),
            has_only_part: false,
            replaced: Vec::new(),
            deliveries: caps.iter().map(delivery).collect(),
        };
        world.ask(by, Command::Commit(commit.into())).map(drop)
    };
    assert_eq!(commit(&mut world, "owner", 70, &[child]), Err(Refusal::NotHere));
    assert_eq!(commit(&mut world, "cy", 70, &[reads]), Err(Refusal::NotYours));
    assert_eq!(commit(&mut world, "cy", 70, &[child, other]), Ok(()));
    let number = world.ledger.newest_number(0);
    let query = || Query::Authors { share: name("reel"), number };
    assert!(world.query("ann", query()).is_err());
    let Ok(Answer::Authors(authors)) = world.query("owner", query()) else { panic!() };
    let authors =
        Vec::from_iter(authors.iter().map(|(author, it)| (author.as_str(), &*it.message)));
    assert_eq!(authors, [("bob", "a retake"), ("ann", "a retake")]);

    world.revoke(parent);
    assert_eq!(commit(&mut world, "cy", 71, &[other, child]), Err(Refusal::Revoked));
    assert_eq!(world.ledger.newest_number(0), number);
    assert_eq!(commit(&mut world, "cy", 71, &[other]), Ok(()));
}

#[test]
fn a_named_delivery_is_published_once_and_never_after_its_writer_has_asked() {
    let mut world = with_receiver();
    let cap = grant_writes(&mut world, "owner", CREATES, 9);
    let commit = |world: &mut World, root: u8, nonce| {
        let Ok(Answer::Basis(basis)) = world.query("cy", Query::Basis(name("reel"))) else {
            panic!()
        };
        let (within, message) = Default::default();
        let commit = Commit {
            touched: Default::default(),
            reverts_to: None,
            share: name("reel"),
            basis,
            version: Version { root: Hash([root; 32]), files: 1, bytes: 1 },
            excludes: Default::default(),
            has_only_part: false,
            replaced: Vec::new(),
            deliveries: vec![Delivery {
                marks: Vec::new(),
                cap,
                within,
                message,
                name: Some(DeliveryName(nonce)),
                has_repeats: nonce == 3,
            }],
        };
        world.ask("cy", Command::Commit(commit.into())).is_ok()
    };
    let fate = |world: &mut World, by, nonce| match world
        .ask(by, Command::SettleDelivery(DeliveryName(nonce)))
        .unwrap()
    {
        countdown_model::command::Done::Settled(fate) => fate,
        other => panic!("{other:?}"),
    };
    let is_published = |world: &mut World, by, nonce| fate(world, by, nonce).is_published();
    // Another device bars nothing.
    assert!(!is_published(&mut world, "bob", 1));
    assert!(commit(&mut world, 70, 1) && !commit(&mut world, 71, 1));
    assert!(!is_published(&mut world, "ann", 2) && !commit(&mut world, 71, 2));
    assert!(commit(&mut world, 72, 3));
    world.revoke(cap);
    assert!(is_published(&mut world, "ann", 1) && !is_published(&mut world, "ann", 2));
    assert_eq!(fate(&mut world, "ann", 3), Fate::Published { has_repeats: true });

    // Later names push those out. A name is then called unpublished only if it is greater than all that were.
    (100..164).for_each(|nonce| assert_eq!(fate(&mut world, "ann", nonce), Fate::Unpublished));
    let fates = [1, 3, 4].map(|nonce| fate(&mut world, "ann", nonce));
    assert_eq!(fates, [Fate::Forgotten, Fate::Forgotten, Fate::Unpublished]);
}
