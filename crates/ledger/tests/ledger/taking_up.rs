//! A restored group takes up the versions that its owners published after the backup.

use countdown_model::command::Command;
use countdown_model::excludes::{ShareExcludes, is_mark};
use countdown_model::lineage::Published;
use countdown_model::query::{Answer, Query, ShareView};
use countdown_model::{GroupId, Outcome};

use crate::copies::{publish, version};
use crate::world::*;

const BACKED_UP: GroupId = GroupId([7; 16]);

/// `owner` and `ann` own version 1.
fn restored() -> World {
    let mut world = World::new();
    let (add, remove) = (vec![name("ann")], Vec::new());
    world.ok("owner", Command::ChangeOwners { share: name("reel"), add, remove });
    let Ok(Answer::Basis(basis)) = world.query("owner", Query::Basis(name("reel"))) else {
        panic!("an owner may ask")
    };
    let command = Command::PublishChanges {
        share: name("reel"),
        basis: basis.into(),
        version: version(1),
        excludes: Default::default(),
        has_only_part: false,
        replaced: [].into(),
    };
    world.ok("owner", command);
    World::on(world.ledger.restore(GroupId([8; 16]), key("admin"), |_| true).unwrap())
}

fn take_up(root: u8, history: &[(GroupId, u64)]) -> Command {
    let excludes = ShareExcludes { patterns: vec![format!("*.{root}")], ignore_texts: Vec::new() };
    let later = Published { history: history.into(), version: version(root), excludes, resumed: 0 };
    Command::TakeUp { share: name("reel"), later: later.into(), has_only_part: false }
}

fn share(world: &World) -> ShareView {
    match world.query("owner", Query::Share(name("reel"))) {
        Ok(Answer::Share(view)) => view,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_share_goes_on_from_the_latest_with_its_number_and_excludes() {
    let mut world = restored();
    for (owner, root, number) in [("owner", 2, 2), ("ann", 3, 40), ("owner", 2, 2)] {
        world.ok(owner, take_up(root, &[(BACKED_UP, number)]));
        world.check();
    }
    let view = share(&world);
    assert_eq!((view.newest, view.number, view.publisher), (version(3), 40, name("ann")));
    assert!(view.unconfirmed.is_some() && view.ancestors == [(BACKED_UP, 40)]);
    assert!(view.appointments.iter().any(|it| it.0 == name("owner")));
    let Ok(Answer::Basis(basis)) = world.query("owner", Query::Basis(name("reel"))) else {
        panic!("an owner may ask")
    };
    let excludes = basis.excludes.unwrap();
    assert_eq!(excludes.patterns, ["*.3"]);
    assert_eq!(excludes.ignore_texts.iter().filter(|it| is_mark(it)).count(), 2);

    world.ok("owner", publish(4));
    assert_eq!(share(&world).number, 41);
    world.check();
}

#[test]
fn only_an_owner_hands_in_only_what_follows_and_only_until_the_share_is_published() {
    let mut world = restored();
    let other = GroupId([9; 16]);
    for (by, history, outcome) in [
        ("bob", &[(BACKED_UP, 2)][..], Outcome::Denied),
        ("owner", &[], Outcome::Unavailable),
        ("owner", &[(other, 9)], Outcome::Unavailable),
        ("owner", &[(BACKED_UP, 1), (other, 1)], Outcome::Unavailable),
        ("owner", &[(BACKED_UP, u64::MAX)], Outcome::BadInput),
    ] {
        assert_eq!(world.ask(by, take_up(2, history)).unwrap_err().outcome(), outcome);
    }
    world.ok("owner", publish(3));
    let late = world.ask("ann", take_up(2, &[(BACKED_UP, 9)]));
    assert_eq!(late.unwrap_err().outcome(), Outcome::Unavailable);
    assert_eq!(share(&world).newest, version(3));
    world.check();
}
