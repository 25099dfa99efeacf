use countdown_ledger::Admission;
use countdown_model::InvitationId;
use countdown_model::Outcome::{BadInput, Denied, Unavailable};
use countdown_model::portal::Portal;
use countdown_model::query::CapState;

use super::*;

const LEAVE: Command = Command::Team(TeamCommand::Leave);

fn add_owner(device: &str) -> Command {
    Command::ChangeOwners { share: name("reel"), add: vec![name(device)], remove: Vec::new() }
}

fn owners(world: &World) -> Vec<Name> {
    match world.query("admin", Query::Share(name("reel"))) {
        Ok(Answer::Share(share)) => share.owners,
        other => panic!("{other:?}"),
    }
}

#[test]
fn one_entry_ends_a_team_and_its_receipt_counts_every_members_window() {
    for slice in [1, 2_048] {
        let mut world = with_crew();
        world.set_slice(slice);
        let (pool, own, others) =
            (world.grant_to_crew(500, 1), world.grant("bob", 500), world.grant("cy", 500));
        let passed_on = world.delegate(own, "cy", 100, false);
        let leaves = [world.leaf("ann", pool), world.leaf("bob", pool), own, passed_on, others];
        leaves.iter().for_each(|leaf| world.fill_window(*leaf));
        world.ok("ann", invite_to("crew", 1, 5));

        let request = world.next_request();
        world.submit("admin", request, remove_crew()).1.ok();
        world.propose();
        world.commit_one();
        let is_revoked = leaves.map(|leaf| world.show(leaf).state == CapState::Revoked);
        assert_eq!(is_revoked, [true, true, true, true, false]);
        assert_eq!(
            ["ann", "bob"].map(|it| world.ledger.admission(key(it))),
            [Admission::Removed; 2]
        );
        assert!(world.ledger.may_join(key("a"), &[1; 32]).is_err());

        let Ok(Done::TeamRemoved(ended)) = world.send("admin", request, &remove_crew()) else {
            panic!("no receipt")
        };
        assert_eq!((ended.devices, ended.receipt.revoked, ended.receipt.outstanding), (2, 5, 256));
        assert_eq!(ended.invitations, [InvitationId::of(hash_of(1))]);
        let repeat = world.team_receipt(remove_crew());
        assert_eq!(
            (repeat.devices, repeat.receipt.revoked, repeat.receipt.outstanding),
            (0, 0, 256)
        );
        let waited_for = world.query("admin", Query::OutstandingFor(crew().as_team().unwrap()));
        assert_eq!(waited_for, Ok(Answer::Outstanding(repeat.receipt)));
        world.refusal_is(Denied, "owner", grant(to_crew(1, 1)));
        world.refusal_is(Unavailable, "admin", add_team("crew", None));
    }
}

#[test]
fn a_join_that_races_the_removal_never_survives_it() {
    for joins_first in [true, false] {
        let mut world = with_crew();
        world.ok("admin", invite_to("crew", 1, 5));
        let mut race = [("a", join(1)), ("admin", remove_crew())];
        race.rotate_left(usize::from(!joins_first));
        for (by, command) in race {
            world.submit(by, world.next_request(), command).1.ok();
        }
        world.commit();
        let fate = if joins_first { Admission::Removed } else { Admission::Stranger };
        assert_eq!(world.ledger.admission(key("a")), fate);

        world.ok("admin", add_team("crew", None));
        world.refusal_is(Denied, "b", join(1));
    }
}

#[test]
fn a_lost_device_ends_only_its_own_leaves() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(500, 1);
    let (anns, bobs) = (world.leaf("ann", pool), world.leaf("bob", pool));
    [anns, bobs].into_iter().for_each(|leaf| world.fill_window(leaf));
    let receipt = world.receipt("admin", remove("ann", false));
    assert_eq!((receipt.revoked, receipt.outstanding), (1, 64));
    assert_eq!(world.show(bobs).state, CapState::Live);
}

#[test]
fn no_share_or_role_passes_from_one_member_of_a_removed_team_to_another() {
    for heir in [None, Some(name("p3"))] {
        let mut world = with_crew();
        world.admit_administrator("admin", "chief", 8);
        world.admit_administrator("chief", "friend", 9);
        world.ok("owner", add_owner("bob"));
        ["owner", "chief"].into_iter().for_each(|it| _ = world.ok("admin", add_member(it)));
        let granted = world.grant("cy", 9);
        world.refusal_is(Denied, "chief", remove_crew());
        let removal =
            |heir| Command::Team(TeamCommand::Remove { team: crew(), destroyed: false, heir });
        world.refusal_is(BadInput, "admin", removal(Some(name("bob"))));

        let ended = world.team_receipt(removal(heir.clone()));
        assert_eq!(ended.shares, [name("reel")]);
        assert_eq!(ended.with_roles, ["owner", "bob", "chief"].map(name));
        assert_eq!(world.show(granted).state == CapState::Live, heir.is_some());
        assert_eq!(world.ledger.admission(key("friend")) == Admission::Admin, heir.is_some());
        assert_eq!(owners(&world), [heir.unwrap_or(name("admin"))]);
    }
}

#[test]
fn a_manager_removes_no_device_that_matters_outside_the_team() {
    let mut world = with_crew();
    world.admit_administrator("admin", "chief", 8);
    world.ok("admin", Command::InviteRelay { name: name("relay"), secret_hash: hash_of(9) });
    world.ok("relay", join(9));
    world.ok("owner", add_owner("cy"));
    world.ok("cy", grant(issue(&["p1"], 1)));
    let (add, remove_cy) = (Vec::new(), vec![name("cy")]);
    world.ok("owner", Command::ChangeOwners { share: name("reel"), add, remove: remove_cy });
    for device in ["chief", "owner", "p0", "relay", "cy"] {
        world.ok("admin", add_member(device));
        world.refusal_is(Denied, "ann", remove(device, false));
    }
    let heir = Some(name("ann"));
    world.refusal_is(
        Denied,
        "ann",
        Command::RemoveDevice { name: name("bob"), destroyed: false, heir },
    );
    world.refusal_is(Denied, "bob", remove("ann", false));
    world.ok("owner", Command::Dismiss { share: name("reel"), peer: name("p0") });
    world.refusal_is(Denied, "ann", remove("p0", true));
    (0..2).for_each(|_| _ = world.ok("ann", remove("bob", true)));
}

#[test]
fn a_manager_ends_no_owners_link_but_a_member_cannot_hide_behind_its_own() {
    let mut world = with_crew();
    let link =
        |cap, secret| Command::MakeLink { cap, secret_hash: hash_of(secret), label: "".into() };
    let portal = Portal { url: "https://a/".into(), check_key: hash_of(0) };
    world.ok("bob", Command::StartPortal(portal));
    let pool = world.grant_to_crew(500, 2);
    world.leaf("bob", pool);
    for (parent, secret) in [(pool, 1), (world.grant("bob", 500), 2)] {
        let delegate = Command::Delegate { parent, issue: issue(&["bob"], 5), pooled: true };
        let own = world.issued("bob", delegate)[0];
        world.ok("bob", link(own, secret));
    }
    let cap = world.grant("bob", 9);
    world.ok("owner", link(cap, 3));
    world.refusal_is(Denied, "ann", remove("bob", false));
    world.ok("owner", Command::Renew { cap });
    world.refusal_is(Denied, "ann", remove("bob", false));
    world.revoke(cap);
    let plain = world.grant("bob", 9);
    world.refusal_is(Denied, "bob", link(plain, 4));
    world.ok("ann", remove("bob", false));
}

#[test]
fn any_device_may_leave_but_the_last_administrator_or_owner() {
    let mut world = World::new();
    let (cap, granted) = (world.grant("ann", 9), world.grant("bob", 9));
    assert_eq!(world.receipt("ann", LEAVE).revoked, 1);
    assert_eq!(world.show(cap).state, CapState::Revoked);
    assert_eq!(world.ledger.admission(key("ann")), Admission::Removed);
    world.refusal_is(Denied, "admin", LEAVE);
    world.refusal_is(Denied, "owner", LEAVE);
    world.ok("owner", add_owner("cy"));
    world.ok("owner", LEAVE);
    assert_eq!((owners(&world), world.show(granted).state), (vec![name("cy")], CapState::Revoked));
}

#[test]
fn an_administrator_that_leaves_takes_all_the_roles_that_it_gave() {
    let mut world = World::new();
    world.set_slice(1);
    world.admit_administrator("admin", "chief", 1);
    let puppets = ["x", "y", "z"];
    (2..).zip(puppets).for_each(|(secret, it)| world.admit_administrator("chief", it, secret));
    world.ok("chief", LEAVE);
    assert_eq!(puppets.map(|it| world.ledger.admission(key(it))), [Admission::Member; 3]);
}
