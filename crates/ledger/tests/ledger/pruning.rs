//! Which versions the ledger keeps, and what `prune` and `unshare` ask of mirrors.

use countdown_model::command::{Command, Version};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::mirror::CopyState;
use countdown_model::query::{Answer, CapState, KeptVersion, Query};
use countdown_model::{GroupId, Hash, Outcome, Scope};

use crate::copies::{appoint, grant_copy, p0, publish, report, version};
use crate::world::{World, grant, issue, key, name};

#[test]
fn a_version_is_kept_while_it_is_recent_or_a_live_capability_names_it() {
    let mut world = World::new();
    complete(&mut world);
    let first = world.grant("ann", 10);
    for root in 2..=5 {
        world.ok("owner", publish(root));
        complete(&mut world);
    }
    assert_eq!(roots(&world), [1, 2, 3, 4, 5]);
    world.ok("owner", prune(2));
    assert_eq!(roots(&world), [1, 4, 5]);
    assert!(world.ask("owner", grant_version(3)).is_err());

    let second = world.issued("owner", grant_version(1))[0];
    world.revoke(first);
    world.ok("owner", Command::Renew { cap: second });
    world.ok("owner", prune(1));
    assert_eq!(roots(&world), [1, 5]);
    world.ok("owner", Command::RevokeHolder { holder: name("ann") });
    world.ok("owner", prune(1));
    assert_eq!(roots(&world), [5]);
    world.check();
}

#[test]
fn a_report_from_before_a_prune_brings_no_version_back_and_ends_no_request() {
    let mut world = World::new();
    let old = p0(&world).target;
    world.ok("owner", publish(2));
    let before = p0(&world).target;
    world.ok("owner", prune(1));
    for target in [old, before] {
        world.ok("p0", report(target, CopyState::Complete));
    }
    assert!(p0(&world).must_prune && world.ask("p0", grant_copy(1)).is_err());
    assert_eq!(roots(&world), [2]);
    complete(&mut world);
    assert!(!p0(&world).must_prune);
}

#[test]
fn granted_versions_are_kept_however_many_there_are() {
    let mut world = World::new();
    for number in 0..PAGE_ROWS as u32 + 10 {
        let root = Hash(blake3::hash(&number.to_le_bytes()).into());
        let version = Version { root, ..version(1) };
        world.ok("owner", Command::Publish { share: name("reel"), version });
        world.grant("ann", 1);
    }
    world.ok("owner", prune(1));
    assert_eq!(kept(&world).iter().filter(|it| it.grants == 1).count(), PAGE_ROWS + 10);
    assert_eq!(kept(&world).len(), PAGE_ROWS + 10);
}

#[test]
fn unsharing_ends_all_access_and_each_appointment_once_its_copy_is_gone() {
    for slice in [2, 2048] {
        let mut world = World::new();
        world.set_slice(slice);
        let caps = [0; 6].map(|_| world.grant("ann", 10));
        let copying = world.issued("p0", grant_copy(1))[0];
        let refused = world.ask("owner", unshare(false)).unwrap_err();
        assert_eq!((refused.outcome(), p0(&world).ended), (Outcome::BadInput, false));

        let before = p0(&world).target;
        assert_eq!(world.receipt("owner", unshare(true)).revoked, 7);
        for cap in caps.into_iter().chain([copying]) {
            assert_eq!(world.show(cap).state, CapState::Revoked);
        }
        assert_eq!(world.ask("p0", grant_copy(1)).unwrap_err().outcome(), Outcome::NotFound);
        for command in [grant(issue(&["ann"], 1)), appoint(Scope::everything()), prune(1)] {
            assert_eq!(world.ask("owner", command).unwrap_err().outcome(), Outcome::NotFound);
        }
        world.ok("p0", report(before, CopyState::Complete));
        assert!(p0(&world).ended && p0(&world).must_prune && kept(&world).is_empty());
        complete(&mut world);
        assert_eq!(mirrors(&world), 3);

        // The others have not deleted their copies, and must no longer do so.
        world.ok("owner", publish(2));
        assert_eq!((mirrors(&world), roots(&world)), (0, vec![2]));
        world.grant("ann", 1);
        world.check();
    }
}

#[test]
fn only_an_owner_may_delete() {
    let mut world = World::new();
    for by in ["admin", "p0", "ann"] {
        for command in [prune(1), unshare(true)] {
            assert_eq!(world.ask(by, command).unwrap_err().outcome(), Outcome::Denied);
        }
    }
    assert!(world.query("ann", Query::KeptVersions { share: name("reel"), after: None }).is_err());
    assert_eq!(world.ask("owner", prune(0)).unwrap_err().outcome(), Outcome::BadInput);
}

#[test]
fn a_restored_group_has_no_mirror_delete_what_may_be_newer_than_its_backup() {
    let restored = |world: &World| {
        World::on(world.ledger.restore(GroupId([8; 16]), key("admin"), |_| true).unwrap())
    };
    let mut world = World::new();
    world.ok("owner", prune(1));
    let mut after = restored(&world);
    assert!(!p0(&after).must_prune);
    assert_eq!(after.ask("owner", prune(1)).unwrap_err().outcome(), Outcome::Unavailable);

    world.ok("owner", unshare(false));
    let mut after = restored(&world);
    assert!(!p0(&after).must_prune && kept(&after).is_empty());
    after.check();
    after.ok("owner", unshare(false));
    assert!(p0(&after).must_prune);
    after.check();
}

fn complete(world: &mut World) {
    world.ok("p0", report(p0(world).target, CopyState::Complete));
}

fn kept(world: &World) -> Vec<KeptVersion> {
    let mut all: Vec<KeptVersion> = Vec::new();
    loop {
        let query =
            Query::KeptVersions { share: name("reel"), after: all.last().map(|it| it.root) };
        let Ok(Answer::KeptVersions(page)) = world.query("owner", query) else { panic!() };
        if page.is_empty() {
            return all;
        }
        all.extend(page);
    }
}

fn roots(world: &World) -> Vec<u8> {
    kept(world).iter().map(|kept| kept.root.0[0]).collect()
}

fn mirrors(world: &World) -> usize {
    let Ok(Answer::Share(share)) = world.query("owner", Query::Share(name("reel"))) else {
        panic!()
    };
    share.appointments.len()
}

fn prune(keep: u64) -> Command {
    Command::Prune { share: name("reel"), keep }
}

fn unshare(revoke: bool) -> Command {
    Command::Unshare { share: name("reel"), revoke }
}

fn grant_version(root: u8) -> Command {
    Command::GrantVersion {
        share: name("reel"),
        root: version(root).root,
        issue: issue(&["ann"], 9),
    }
}
