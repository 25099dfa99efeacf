//! What a restore leaves to the devices that it trusts, and to the others.

use countdown_ledger::Ledger;
use countdown_model::command::Command;
use countdown_model::consent::Consent;
use countdown_model::mirror::CopyState;
use countdown_model::query::{Answer, Query};
use countdown_model::{GroupId, Hash, Outcome, Scope};

use crate::copies::{p0, report, version};
use crate::world::*;

fn rights(world: &World, device: &str) -> Vec<String> {
    let all = world.ledger.member_rights();
    all.iter().find(|it| it.name == name(device)).unwrap().described()
}

fn restored(world: &World, untrusted: &str) -> World {
    let backup = world.ledger.restored_as(world.ledger.group(), |_| true);
    let backup = Ledger::read_from(&bytes(&backup)[..]).unwrap();
    assert_eq!(backup.member_rights(), world.ledger.member_rights());
    let ledger = backup.restore(GroupId([8; 16]), key("admin"), |it| *it != name(untrusted));
    World::on(ledger.unwrap())
}

fn allow_ann() -> Command {
    let consent = Consent::Allowed { bytes: Some(9) };
    Command::SetConsent { peer: name("nas"), owners: Some(vec![name("ann")]), consent }
}

fn appoint(share: &str, peer: &str) -> Command {
    Command::Appoint { share: name(share), peer: name(peer), scope: Scope::everything() }
}

fn publish(share: &str) -> Command {
    Command::Publish { share: name(share), version: version(1) }
}

/// `ann` has every right but an administrator's.
fn with_every_right() -> World {
    let mut world = World::on(Ledger::found(GroupId([7; 16]), key("admin"), name("admin")));
    let secret_hash = Hash(blake3::hash(&key("ann").0).into());
    world.ok("admin", Command::InviteRelay { name: name("ann"), secret_hash });
    world.ok("ann", Command::Join { secret: key("ann").0 });
    ["bob", "nas"].iter().for_each(|device| world.admit(device));
    world.add_crew();
    let add = vec![name("ann")];
    for (by, command) in [
        ("nas", allow_ann()),
        ("ann", publish("own")),
        ("ann", appoint("own", "nas")),
        ("ann", Command::Receive { share: name("own"), scope: Some(Scope::everything()) }),
        ("admin", publish("reel")),
        ("admin", appoint("reel", "ann")),
        ("admin", Command::ChangeOwners { share: name("reel"), add, remove: Vec::new() }),
    ] {
        world.ok(by, command);
    }
    world
}

#[test]
fn a_trusted_device_keeps_every_right_but_receiving() {
    let world = with_every_right();
    let mut all = vec![
        "relay",
        "publisher of own",
        "owner of reel",
        "receiver of own",
        "mirror of reel",
        "member of crew",
        "manager of crew",
        "may appoint nas",
    ];
    assert_eq!(rights(&world, "ann"), all);
    all.retain(|it| *it != "receiver of own");
    assert_eq!(rights(&restored(&world, "bob"), "ann"), all);
}

#[test]
fn only_a_trusted_device_can_relay_or_appoint_a_peer_that_had_allowed_it() {
    for (untrusted, expected) in [("bob", None), ("ann", Some(Outcome::Denied))] {
        let mut world = restored(&with_every_right(), untrusted);
        assert_eq!(rights(&world, "ann").is_empty(), expected.is_some());
        world.ok("ann", publish("new"));
        for command in [Command::StartRelay { address: "a:1".into() }, appoint("new", "nas")] {
            assert_eq!(world.ask("ann", command).err().map(|it| it.outcome()), expected);
        }
    }
}

#[test]
fn a_trusted_mirror_outlasts_the_consent_under_which_it_was_appointed() {
    let mut world = restored(&with_every_right(), "ann");
    let (peer, owners) = (name("nas"), Some(vec![name("ann")]));
    world.ok("nas", Command::SetConsent { peer, owners, consent: Consent::Denied });
    assert_eq!(rights(&world, "nas"), ["mirror of own"]);
}

#[test]
fn what_a_peer_allows_everyone_is_listed_and_lifts_no_limit_of_an_untrusted_owner() {
    let mut world = with_every_right();
    world.open_to_all("nas");
    assert_eq!(rights(&restored(&world, "ann"), "bob"), ["member of crew", "may appoint nas"]);
    assert!(rights(&restored(&world, "bob"), "bob").is_empty(), "it may have been denied since");
    assert!(rights(&restored(&world, "ann"), "ann").is_empty());
}

#[test]
fn a_mirror_outlasts_its_giver_while_it_may_have_later_work() {
    let owners = |add, remove| Command::ChangeOwners { share: name("reel"), add, remove };
    let mirrored = || {
        let mut world = World::new();
        world.ok("admin", owners(vec![name("admin")], Vec::new()));
        world.ok("p0", report(p0(&world).target, CopyState::Complete));
        world
    };
    for ending in [remove("owner", true), owners(Vec::new(), vec![name("owner")])] {
        for (mut world, stays) in [(mirrored(), false), (restored(&mirrored(), "bob"), true)] {
            world.ok("admin", ending.clone());
            assert_eq!(
                rights(&world, "p1").contains(&"mirror of reel".into()),
                stays,
                "{ending:?}"
            );
        }
    }
}

#[test]
fn after_restores_a_word_on_everyone_still_binds_each_member_that_the_peer_has_not_named() {
    let mut world = with_every_right();
    ["cy", "dee"].iter().for_each(|device| world.admit(device));
    world.open_to_all("nas");
    let mut world = restored(&restored(&world, "dee"), "dee");
    let word = |owners, consent| Command::SetConsent { peer: name("nas"), owners, consent };
    world.ok("nas", word(Some(vec![name("cy")]), Consent::Allowed { bytes: None }));
    let may_appoint = |world: &World| {
        ["ann", "bob", "cy", "dee"].map(|it| rights(world, it).contains(&"may appoint nas".into()))
    };
    assert_eq!(may_appoint(&world), [true, true, true, false]);
    world.ok("nas", word(None, Consent::Denied));
    assert_eq!(may_appoint(&world), [true, false, true, false]);
}

#[test]
fn a_device_with_an_old_store_shows_only_to_the_owners_of_that_restored_share() {
    use countdown_model::query::{Answer, Query};
    let sees_bob = |world: &World, by| {
        let answer = world.query(by, Query::Devices { only_peers: false, cursor: 0 });
        let Ok(Answer::Devices(page)) = answer else { panic!("{answer:?}") };
        page.rows.iter().any(|it| it.name == name("bob"))
    };
    let mut world = World::on(Ledger::found(GroupId([7; 16]), key("admin"), name("admin")));
    ["ann", "bob", "nas"].iter().for_each(|device| world.admit(device));
    world.ok("nas", allow_ann());
    world.ok("ann", publish("own"));
    world.ok("ann", appoint("own", "nas"));
    let report = Command::ReportOldStore { share: name("own") };
    world.ok("bob", report.clone());
    assert!(!sees_bob(&world, "ann"));

    let mut world = restored(&world, "bob");
    assert!(!sees_bob(&world, "ann"));
    world.ok("bob", report);
    assert!(sees_bob(&world, "ann") && !sees_bob(&world, "nas"));
}

#[test]
fn the_removal_of_an_untrusted_owner_names_the_mirror_that_it_appointed() {
    let mut world = restored(&with_every_right(), "ann");
    world.ok("admin", remove("ann", false));
    let told = world.query("admin", Query::Appointees { device: name("ann"), cursor: 0 });
    let Ok(Answer::Appointees(told)) = told else { panic!("{told:?}") };
    assert_eq!(Vec::from_iter(told.rows.iter().map(|it| it.device.as_str())), ["nas"]);
}
