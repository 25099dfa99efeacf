//! One member that makes things without end, at the real limits.

use countdown_model::command::{Command, Issue, Version};
use countdown_model::query::{Answer, Query};
use countdown_model::refill::{Report, Verdict};
use countdown_model::{Hash, Refusal, Scope, limits};

use crate::floods::large_scope;
use crate::world::{World, grant, invite, issue, name, place, remove, report};

fn unchecked() -> World {
    World { checked: false, ..World::new() }
}

fn publish(share: &str) -> Command {
    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    Command::Publish { share: name(share), version }
}

#[track_caller]
fn assert_names_limit<T: std::fmt::Debug>(result: Result<T, Refusal>, limit: impl ToString) {
    let Err(Refusal::Denied(fault)) = result else { panic!("{result:?}") };
    assert!(fault.contains(&limit.to_string()), "{fault}");
}

#[test]
fn a_device_at_its_limit_of_shares_can_still_publish_new_versions() {
    let mut world = unchecked();
    for number in 0..limits::SHARES_OWNED {
        world.ok("bob", publish(&format!("s{number}")));
    }
    assert_names_limit(world.ask("bob", publish("more")), limits::SHARES_OWNED);
    world.ok("bob", publish("s0"));
    world.ok("ann", publish("more"));
    world.ledger.check().unwrap();
}

#[test]
fn appointments_past_the_limit_are_refused_until_one_is_dismissed() {
    let mut world = unchecked();
    world.open_to_all("cy");
    let appoint = |world: &mut World, by, number: usize| {
        let share = format!("{by}{number}");
        world.ok(by, publish(&share));
        let scope = large_scope(0);
        world.ask(by, Command::Appoint { share: name(&share), peer: name("cy"), scope })
    };
    let refused = (0..600).find(|number| appoint(&mut world, "bob", *number).is_err());
    let Some(refused @ 512..530) = refused else { panic!("{refused:?}") };
    assert_names_limit(appoint(&mut world, "bob", refused), "256 MiB");

    appoint(&mut world, "ann", 0).unwrap();
    appoint(&mut world, "bob", 0).expect("a replacement takes no more room");
    world.ok("bob", Command::Dismiss { share: name("bob1"), peer: name("cy") });
    appoint(&mut world, "bob", refused).unwrap();
    world.ledger.check().unwrap();
}

#[test]
fn invitations_past_the_limit_are_refused_until_one_is_used_or_cancelled() {
    let mut world = unchecked();
    for number in 0..limits::OPEN_INVITATIONS {
        world.ok("admin", invite(&format!("d{number}")));
    }
    assert_names_limit(world.ask("admin", invite("more")), limits::OPEN_INVITATIONS);
    world.admit("d0");
    world.ok("admin", invite("more"));
    world.ok("admin", remove("d1", false));
    world.ok("admin", invite("yet-more"));
}

#[test]
fn a_mirror_cannot_use_up_its_owners_capabilities_with_repairs() {
    let mut world = unchecked();
    let issue = Issue { scope: Some(Scope::everything()), leaves: Some(1), ..issue(&["p0"], 9) };
    let repair = Command::Grant { share: name("reel"), issue, for_mirror: true };
    let open: Vec<_> =
        (0..limits::OPEN_COPIES).map(|_| world.issued("p0", repair.clone())).collect();
    assert_names_limit(world.ask("p0", repair.clone()), limits::OPEN_COPIES);
    world.ok("p0", Command::Revoke { cap: open[0][0] });
    world.ok("p0", repair.clone());
    world.ok("owner", repair);
}

#[test]
fn runs_that_are_not_proven_dead_cannot_pile_up() {
    let mut world = unchecked();
    let elsewhere = |number: usize| place(number as u8, 0, 1 + (number >> 8) as u8);
    for number in 0..limits::RUNS_HOLDING {
        let cap = world.grant("ann", 1);
        world.start("p0", elsewhere(number)).unwrap();
        assert_eq!(world.refill("p0", report(cap, 0, 0, 1)), (1, Verdict::Open));
    }
    assert_names_limit(world.start("p0", elsewhere(limits::RUNS_HOLDING)), limits::RUNS_HOLDING);
    world.start("p0", elsewhere(7)).expect("it proves an earlier run dead");
    world.ledger.check().unwrap();
}

#[test]
#[ignore = "takes 3 GiB of memory"]
fn capabilities_and_lines_past_their_limits_are_refused_until_some_are_settled() {
    let mut world = unchecked();
    let mut caps = Vec::new();
    while caps.len() < limits::CAPABILITIES_OWNED {
        caps.extend(world.issued("owner", grant(issue(&["bob"; 20_000], 5))));
    }
    let one_more = || grant(issue(&["bob"], 5));
    let delegation = Command::Delegate { parent: caps[0], issue: issue(&["cy"], 1), pooled: true };
    assert_names_limit(world.ask("owner", one_more()), limits::CAPABILITIES_OWNED);
    assert_names_limit(world.ask("bob", delegation), limits::CAPABILITIES_OWNED);
    world.ok("ann", publish("own"));
    let issue = issue(&["bob"], 5);
    world.ok("ann", Command::Grant { share: name("own"), issue, for_mirror: false });

    let (filling, rest) = caps.split_at(limits::LINES_HELD);
    for caps in filling.chunks(limits::BATCH_LINES) {
        let reports: Vec<Report> = caps.iter().map(|cap| report(*cap, 0, 0, 1)).collect();
        world.batch("p0", world.runs["p0"], reports);
    }
    assert_eq!(world.refill("p0", report(rest[0], 0, 0, 1)), (0, Verdict::Parked));
    assert_eq!(world.refill("p1", report(rest[0], 0, 0, 1)), (1, Verdict::Open));

    // A revoked record that has a unit out cannot be collected, so it still counts.
    world.revoke(caps[0]);
    assert_names_limit(world.ask("owner", one_more()), limits::CAPABILITIES_OWNED);
    world.refill("p0", report(caps[0], 1, 0, 0));
    world.ok("owner", one_more());
    assert_eq!(world.refill("p0", report(rest[0], 0, 0, 1)), (1, Verdict::Open));
}

#[test]
fn a_share_that_its_publisher_no_longer_owns_cannot_use_up_the_quota_of_its_others() {
    let mut world = World::new();
    let (device, capabilities) = (name("owner"), Some(3));
    world.ok("admin", Command::SetLimits { device, capabilities, connections: None });
    let hand_over = |world: &mut World, share: &str| {
        let (share, add, remove) = (name(share), vec![name("ann")], vec![name("owner")]);
        world.ok("owner", Command::ChangeOwners { share, add, remove });
    };
    let granted = |world: &mut World, by, share: &str| {
        let command =
            Command::Grant { share: name(share), issue: issue(&["bob"], 1), for_mirror: false };
        (0..9).take_while(|_| world.ask(by, command.clone()).is_ok()).count()
    };
    ["own", "third", "fourth"].iter().for_each(|share| _ = world.ok("owner", publish(share)));
    hand_over(&mut world, "reel");
    assert!(world.ask("ann", grant(issue(&["nobody"], 1))).is_err());
    assert_eq!(granted(&mut world, "ann", "reel"), 9);
    assert_eq!(granted(&mut world, "owner", "own"), 3);
    assert_eq!(["owner", "ann"].map(|device| charged(&world, device)), [3, 9]);
    hand_over(&mut world, "own");
    assert_eq!(granted(&mut world, "owner", "third"), 0, "it has a quota for each share");
    assert_eq!(granted(&mut world, "ann", "own"), 9);
    assert_eq!(granted(&mut world, "owner", "fourth"), 3);
}

/// `owner` has a quota of three, and a second share. `ann` owns `reel` too.
fn two_owners() -> World {
    let mut world = World::new();
    let (device, capabilities) = (name("owner"), Some(3));
    world.ok("admin", Command::SetLimits { device, capabilities, connections: None });
    world.ok("owner", publish("own"));
    world.ok(
        "owner",
        Command::ChangeOwners { share: name("reel"), add: vec![name("ann")], remove: vec![] },
    );
    world
}

fn remove_publisher() -> Command {
    Command::ChangeOwners { share: name("reel"), add: vec![], remove: vec![name("owner")] }
}

fn grant_own() -> Command {
    Command::Grant { share: name("own"), issue: issue(&["bob"], 1), for_mirror: false }
}

fn accepted(world: &mut World, by: &'static str, command: Command) -> usize {
    (0..9).take_while(|_| world.ask(by, command.clone()).is_ok()).count()
}

fn charged(world: &World, device: &str) -> u64 {
    match world.query("admin", Query::Limits(name(device))) {
        Ok(Answer::Limits(limits)) => limits.capabilities_in_use,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_left_share_passes_to_the_remover_or_to_an_owner_that_has_granted_it_if_that_has_room() {
    for (granter, remover, anns_quota, charges) in [
        ("ann", "ann", 9, [3, 3, 0]),
        ("owner", "ann", 9, [3, 3, 0]),
        ("ann", "owner", 9, [3, 3, 0]),
        ("owner", "admin", 9, [3, 0, 3]),
        ("owner", "owner", 9, [3, 0, 0]),
        ("owner", "ann", 2, [3, 0, 0]),
    ] {
        let mut world = two_owners();
        let (device, capabilities) = (name("ann"), Some(anns_quota));
        world.ok("admin", Command::SetLimits { device, capabilities, connections: None });
        assert_eq!(accepted(&mut world, granter, grant(issue(&["bob"], 1))), 3);
        world.ok(remover, remove_publisher());
        accepted(&mut world, "owner", grant_own());
        assert_eq!(["owner", "ann", "admin"].map(|it| charged(&world, it)), charges, "{remover}");
    }
}

#[test]
fn a_publisher_that_still_pays_for_a_share_that_it_left_can_make_room() {
    let mut world = two_owners();
    let parent = world.grant("bob", 9);
    world.ok("owner", remove_publisher());
    assert_eq!(world.ask("owner", Command::Revoke { cap: parent }), Err(Refusal::NotYours));
    let delegation = Command::Delegate { parent, issue: issue(&["cy"], 1), pooled: true };
    assert_eq!(accepted(&mut world, "bob", delegation), 2);
    assert_names_limit(world.ask("owner", grant_own()), "a share that it has left");
    assert_eq!(
        world.ask("owner", Command::TopUp { cap: parent, reads: 1 }),
        Err(Refusal::NotYours)
    );
    (0..2).for_each(|_| _ = world.ok("owner", Command::Revoke { cap: parent }));
    assert_eq!(accepted(&mut world, "owner", grant_own()), 3);
}
