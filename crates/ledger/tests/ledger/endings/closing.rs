//! A share's appointments end a slice at a time, and those that are left get nothing meanwhile.

use countdown_ledger::{Ledger, unfinished};
use countdown_model::command::Version;
use countdown_model::query::AuditAction;
use countdown_model::{GroupId, Hash};

use super::*;

const VERSION: Version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };

/// Each of the four peers is a mirror of both kinds, and an entry ends one appointment.
fn mirrored() -> World {
    let mut world = World::new();
    for peer in PEERS.map(name) {
        let (share, scope) = (name("reel"), scope(&["."]));
        world.ok("owner", Command::AppointOnDemand { share, peer, scope });
    }
    world.set_slice(8);
    world
}

fn dismissals(ledger: &Ledger) -> usize {
    ledger.trail().rows_from(0).filter(|(_, row)| row.action == AuditAction::Dismissed).count()
}

/// Commits entry by entry, and returns how many appointments have ended after each.
fn progress(world: &mut World) -> Vec<usize> {
    let mut counts = Vec::new();
    while world.leader.has_entry() {
        world.propose();
        world.commit_one();
        counts.push(dismissals(&world.ledger));
    }
    counts
}

fn fetches() -> Command {
    Command::GrantFetches { share: name("reel"), leaves: 1 }
}

#[test]
fn a_removal_ends_its_shares_appointments_in_slices_across_an_election_and_a_restore() {
    let mut world = mirrored();
    let leaf = world.issued("p3", fetches())[0];
    assert_eq!(
        world.submit("admin", world.next_request(), remove("owner", false)).1,
        Err(unfinished())
    );
    let copy = Command::GrantCopy { share: name("reel"), root: VERSION.root, reads: 9 };
    for (by, command) in [("p3", fetches()), ("p3", copy), ("admin", appoint("p0"))] {
        assert_eq!(world.submit(by, world.next_request(), command).1, Err(unfinished()));
    }
    world.propose();
    world.commit_one();
    assert!(!world.is_live(leaf) && dismissals(&world.ledger) == 1);

    let mut restored = world.ledger.restored_as(GroupId([8; 16]), |_| true);
    restored.set_slice(8);
    let mut restored = World::on(restored);
    world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
    world.elect();
    // Judging the leaver's roles takes further entries.
    for (world, entries) in [(&mut world, 8), (&mut restored, 8)] {
        let counts = progress(world);
        assert_eq!(counts.len(), entries);
        assert_eq!((&counts[..8], counts.last()), (&[2, 3, 4, 5, 6, 7, 8, 9][..], Some(&9)));
        assert!(world.ask("p3", fetches()).is_err());
        world.ok("admin", appoint("p0"));
    }
}

#[test]
fn unsharing_and_sharing_again_end_appointments_in_slices() {
    let mut world = mirrored();
    let unshare = Command::Unshare { share: name("reel"), revoke: true };
    world.submit("owner", world.next_request(), unshare).1.unwrap();
    assert_eq!(progress(&mut world), [1, 2, 3, 4]);
    let (id, publish) =
        (world.next_request(), Command::Publish { share: name("reel"), version: VERSION });
    assert_eq!(world.submit("owner", id, publish.clone()).1, Err(unfinished()));
    assert_eq!(progress(&mut world), [5, 6, 7, 8]);
    world.send("owner", id, &publish).unwrap();
    world.grant("ann", 9);
}
