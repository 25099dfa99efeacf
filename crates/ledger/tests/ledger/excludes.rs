//! A version is published only on the version and the excludes that its publisher saw.

use countdown_model::Outcome;
use countdown_model::command::Command;
use countdown_model::excludes::{Basis, ShareExcludes};
use countdown_model::query::{Answer, Query};

use crate::copies::version;
use crate::world::*;

fn basis(world: &World) -> Basis {
    let Ok(Answer::Basis(basis)) = world.query("owner", Query::Basis(name("reel"))) else {
        panic!("an owner may ask")
    };
    basis
}

fn publish(basis: &Basis, root: u8, pattern: &str) -> Command {
    let excludes = ShareExcludes { patterns: vec![pattern.into()], ignore_texts: Vec::new() };
    let (share, basis) = (name("reel"), basis.clone().into());
    Command::PublishOn { share, basis, version: version(root), excludes }
}

#[test]
fn a_publisher_that_missed_a_version_or_an_exclude_is_refused() {
    let mut world = World::new();
    for (root, pattern) in [(7, "a"), (8, "a"), (8, "b")] {
        let seen = basis(&world);
        world.ok("owner", publish(&seen, root, pattern));
        let late = world.ask("owner", publish(&seen, 9, "a")).unwrap_err();
        assert_eq!(late.outcome(), Outcome::Unavailable);
        assert_eq!(basis(&world).newest, Some(version(root).root));
        assert_eq!(basis(&world).excludes.unwrap().patterns, [pattern]);
    }
    let too_long = publish(&basis(&world), 9, &"a".repeat(20_000));
    assert_eq!(world.ask("owner", too_long).unwrap_err().outcome(), Outcome::BadInput);
    world.check();
}

#[test]
fn only_a_publisher_that_saw_the_end_of_a_share_takes_that_back() {
    let mut world = World::new();
    let before = basis(&world);
    world.ok("owner", Command::Unshare { share: name("reel"), revoke: true });
    let late = world.ask("owner", publish(&before, 7, "a")).unwrap_err();
    assert_eq!(late.outcome(), Outcome::Denied);
    let after = basis(&world);
    world.ok("owner", publish(&after, 7, "a"));
    let late = world.ask("owner", publish(&after, 8, "a")).unwrap_err();
    assert_eq!(late.outcome(), Outcome::Unavailable);
    world.check();
}

#[test]
fn only_owners_see_or_set_the_excludes() {
    let mut world = World::new();
    let asked = world.query("ann", Query::Basis(name("reel")));
    assert_eq!(asked.unwrap_err().outcome(), Outcome::Denied);
    let set = world.ask("ann", publish(&basis(&world), 7, "a"));
    assert_eq!(set.unwrap_err().outcome(), Outcome::Denied);
}
