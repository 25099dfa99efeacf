//! What becomes of the reads that an owner added to capabilities of others.

use countdown_model::Hash;
use countdown_model::command::Version;

use super::roles::before_the_upgrade;
use super::*;

fn with_co_owner() -> World {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    world
}

fn top_up(cap: CapId) -> Command {
    Command::TopUp { cap, reads: 1_000 }
}

/// `None` if it is revoked.
fn count(world: &World, cap: CapId) -> Option<u64> {
    world.is_live(cap).then(|| world.show(cap).units.granted)
}

#[test]
fn a_removal_takes_back_what_is_free_and_revokes_what_has_used_some() {
    let mut world = with_co_owner();
    let [idle, within, spent, passed, others] = [5, 100, 5, 5, 5].map(|it| world.grant("bob", it));
    [idle, within, spent, passed].iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
    world.ok("owner", top_up(others));
    world.refill("p0", report(within, 0, 0, 9));
    world.refill("p0", report(spent, 0, 0, 9));
    let child = world.delegate(passed, "cy", 500, false);
    let idle = world.renew(idle);

    let Done::Removed { receipt, .. } = world.ok("admin", remove("ann", false)) else { panic!() };
    assert_eq!((receipt.revoked, receipt.outstanding), (3, 9));
    assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 9);
    world.ok("admin", remove("ann", false));
    let counts = [idle, within, spent, passed, child, others].map(|cap| count(&world, cap));
    assert_eq!(counts, [Some(5), Some(100), None, None, None, Some(1_005)]);

    let told = |by| match world.query(by, Query::TopUps { device: name("ann"), cursor: 0 }) {
        Ok(Answer::TopUps(it)) => Vec::from_iter(it.rows.iter().map(|it| (it.id, it.revoked))),
        other => panic!("{other:?}"),
    };
    assert_eq!(told("admin"), [(within, false), (spent, true), (passed, true), (idle, false)]);
    assert_eq!(told("cy"), []);
}

#[test]
fn reads_that_were_moved_to_a_child_go_back_before_its_parent_is_judged() {
    let mut world = with_co_owner();
    let parent = world.grant("bob", 50);
    let [reserved, pooled] = [false, true].map(|pooled| world.delegate(parent, "cy", 5, pooled));
    [parent, reserved, pooled].iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
    world.ok("admin", remove("ann", false));
    assert_eq!([parent, reserved, pooled].map(|cap| count(&world, cap)), [50, 5, 5].map(Some));
    assert_eq!(world.show(parent).units.free, 45);
}

#[test]
fn top_ups_pass_to_an_heir_and_end_with_it() {
    let mut world = with_co_owner();
    let cap = world.grant("bob", 5);
    world.ok("ann", top_up(cap));
    world.ok("admin", transfer("ann", "cy"));
    assert_eq!(count(&world, cap), Some(1_005));
    world.ok("admin", remove("cy", false));
    assert_eq!(count(&world, cap), Some(5));
}

#[test]
fn a_former_owners_top_ups_end_as_its_grants_do() {
    for keeps in [false, true] {
        let mut world = with_co_owner();
        let follows = world.issued("owner", following("bob"))[0];
        let caps = [world.grant("ann", 100), follows, world.grant("bob", 100)];
        caps.iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
        let (share, add, remove) = (name("reel"), Vec::new(), names(&["ann"]));
        let command = match keeps {
            true => Command::ChangeOwnersKeepingGrants { share, add, remove },
            false => Command::ChangeOwners { share, add, remove },
        };
        world.ok("owner", command);
        let expected = [100, if keeps { 1_100 } else { 100 }, 1_100];
        assert_eq!(caps.map(|cap| count(&world, cap)), expected.map(Some));
    }
}

#[test]
fn counts_that_one_entry_has_no_time_to_lower_are_revoked() {
    let mut world = with_co_owner();
    let caps = world.issued("owner", grant(issue(&["bob"; 20], 5)));
    caps.iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
    world.set_slice(1);
    world.ok("admin", remove("ann", false));
    let counts = Vec::from_iter(caps.iter().map(|cap| count(&world, *cap)));
    assert_eq!(counts, [[None; 4].as_slice(), &[Some(5); 16]].concat());
}

#[test]
fn a_top_up_that_release_0_4_recorded_ends_too() {
    let join =
        |device| [("admin", invite(device)), (device, Command::Join { secret: key(device).0 })];
    let mut history = ["ann", "bob"].map(join).concat();
    let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
    history.extend([
        ("admin", Command::Publish { share: name("reel"), version }),
        ("admin", change_owners(&["ann"], &[])),
        ("admin", grant(issue(&["bob"], 5))),
    ]);
    let Some(Done::Issued(first)) = before_the_upgrade(&history).1.pop() else { panic!() };
    history.extend([("ann", top_up(first[0])), ("admin", Command::Renew { cap: first[0] })]);
    let (ledger, results) = before_the_upgrade(&history);
    let [.., Done::Renewed { cap, .. }] = results[..] else { panic!() };
    let mut world = World::on(ledger);
    world.ok("admin", remove("ann", false));
    assert_eq!(count(&world, cap), Some(5));
}
