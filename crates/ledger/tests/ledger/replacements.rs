//! The group keeps a bounded list of the files that versions have replaced.

use countdown_model::Outcome;
use countdown_model::command::Command;
use countdown_model::limits::{TRACES_BY_DEVICE, TRACES_PER_CALL};
use countdown_model::query::{Answer, Query};

use crate::copies::version;
use crate::world::*;

fn publish(world: &World, root: u8, replaced: impl Iterator<Item = u64>) -> Command {
    let Ok(Answer::Basis(basis)) = world.query("owner", Query::Basis(name("reel"))) else {
        panic!("an owner may ask")
    };
    Command::PublishChanges {
        share: name("reel"),
        basis: basis.into(),
        version: version(root),
        excludes: Default::default(),
        has_only_part: false,
        replaced: replaced.collect(),
    }
}

fn asking(traces: &[u64]) -> Query {
    Query::Replacements { share: name("reel"), traces: traces.into() }
}

/// The traces that are known, each with whether `owner` replaced it last.
fn known(world: &World, traces: &[u64]) -> Vec<(u64, bool)> {
    let Ok(Answer::Replacements(found)) = world.query("owner", asking(traces)) else {
        panic!("an owner may ask")
    };
    found.iter().map(|it| (it.trace, it.is_own)).collect()
}

#[test]
fn only_a_version_that_is_published_leaves_traces_and_only_owners_see_them() {
    let mut world = World::new();
    let late = publish(&world, 8, 3..4);
    world.ok("owner", publish(&world, 7, 1..3));
    assert_eq!(world.ask("owner", late).unwrap_err().outcome(), Outcome::Unavailable);
    let too_many = publish(&world, 8, 0..=TRACES_PER_CALL as u64);
    assert_eq!(world.ask("owner", too_many).unwrap_err().outcome(), Outcome::BadInput);
    assert_eq!(known(&world, &[0, 1, 2, 3]), [(1, true), (2, true)]);
    assert_eq!(world.query("ann", asking(&[1])).unwrap_err().outcome(), Outcome::Denied);
    assert!(world.query("admin", asking(&[1])).is_ok());
    world.check();
}

#[test]
fn a_share_says_with_which_version_it_began_again() {
    let mut world = World::new();
    let numbers = |world: &World| match world.query("owner", Query::Share(name("reel"))) {
        Ok(Answer::Share(share)) => (share.resumed, share.number),
        other => panic!("{other:?}"),
    };
    let (_, last) = numbers(&world);
    assert_eq!(numbers(&world), (0, last));
    world.ok("owner", Command::Unshare { share: name("reel"), revoke: true });
    for root in [7, 8] {
        world.ok("owner", publish(&world, root, 0..0));
    }
    assert_eq!(numbers(&world), (last + 1, last + 2));
}

#[test]
fn a_busy_device_loses_its_own_oldest_traces_and_nobody_elses() {
    let mut world = World::new();
    let (add, remove) = (vec![name("ann")], Vec::new());
    world.ok("owner", Command::ChangeOwners { share: name("reel"), add, remove });
    world.ok("owner", publish(&world, 7, 0..3));
    world.ok("ann", publish(&world, 8, 1..2));
    for first in (0..TRACES_BY_DEVICE).step_by(TRACES_PER_CALL).map(|it| it + 10) {
        assert_eq!(known(&world, &[0, 1]), [(0, true), (1, false)]);
        world.ok("owner", publish(&world, 9, first..first + TRACES_PER_CALL as u64));
    }
    assert_eq!(known(&world, &[0, 1, 2, 10]), [(1, false), (10, true)]);
    world.check();
}

#[test]
fn a_share_says_up_to_which_version_traces_may_be_missing() {
    let mut world = World::new();
    let numbers = |world: &World| match world.query("owner", Query::Share(name("reel"))) {
        Ok(Answer::Share(share)) => (share.untraced, share.number),
        other => panic!("{other:?}"),
    };
    world.ok("owner", publish(&world, 6, 0..0));
    world.ok("owner", Command::Publish { share: name("reel"), version: version(7) });
    let (old, newest) = numbers(&world);
    assert_eq!(old, newest);

    let most = TRACES_PER_CALL as u64 - 1;
    for round in 0..=TRACES_BY_DEVICE / most {
        assert_eq!(numbers(&world).0, old);
        world.ok("owner", publish(&world, 8 + round as u8, round * most..(round + 1) * most));
    }
    assert_eq!(numbers(&world).0, old + 1, "the oldest traces were dropped");

    world.ok("owner", publish(&world, 6, 0..=most));
    let (untraced, newest) = numbers(&world);
    assert_eq!(untraced, newest);
    world.check();
}

#[test]
fn an_owner_adds_traces_which_displace_only_earlier_ones() {
    let mut world = World::new();
    let adding =
        |traces: &[(u64, u64)]| Command::AddTraces { share: name("reel"), traces: traces.into() };
    assert_eq!(world.ask("ann", adding(&[(9, 1)])).unwrap_err().outcome(), Outcome::Denied);
    let too_many = adding(&[(9, 1); TRACES_PER_CALL + 1]);
    assert_eq!(world.ask("owner", too_many).unwrap_err().outcome(), Outcome::BadInput);
    let (add, remove) = (vec![name("ann")], Vec::new());
    world.ok("owner", Command::ChangeOwners { share: name("reel"), add, remove });
    world.ok("ann", publish(&world, 7, 1..3));
    world.ok("owner", adding(&[(1, 1), (2, u64::MAX - 1), (3, 1)]));
    // No number is later than the next version's.
    world.ok("ann", adding(&[(2, u64::MAX)]));
    assert_eq!(known(&world, &[1, 2, 3, 9]), [(1, false), (2, true), (3, true)]);
    world.check();
}
