use countdown_ledger::{Ledger, Request};
use countdown_model::Outcome::{BadInput, Denied, NotFound};
use countdown_model::command::{RequestId, Version};
use countdown_model::query::{DeviceRole, RoleFate};
use countdown_model::{GroupId, InvitationId, Scope};

use super::*;

#[test]
fn an_invitation_admits_as_many_as_it_counts_and_names_them() {
    let mut world = with_crew();
    world.admit("crew-2");
    world.ok("ann", invite_to("crew", 1, 2));
    for (key, given) in [("a", "crew-1"), ("a", "crew-1"), ("b", "crew-3"), ("b", "crew-3")] {
        assert_eq!(world.ok(key, join(1)), Done::Joined(name(given)));
    }
    world.refusal_is(Denied, "c", join(1));
    assert!(world.ledger.may_join(key("c"), &[1; 32]).is_err());
    assert_eq!((world.teams("a")[0].devices, world.invitations("admin")), (4, Vec::new()));
    assert_eq!(world.teams("cy"), []);
}

#[test]
fn a_full_team_admits_nobody_and_spends_no_use_until_a_place_is_free() {
    let mut world = with_crew();
    world.refusal_is(Denied, "ann", set_limit(9));
    world.refusal_is(BadInput, "admin", set_limit(1));
    world.ok("admin", set_limit(2));
    world.ok("admin", invite_to("crew", 1, 50));
    world.refusal_is(Denied, "a", join(1));
    world.refusal_is(Denied, "admin", add_member("cy"));
    assert_eq!(world.invitations("ann")[0].uses_left, 50);
    world.ok("bob", Command::Team(TeamCommand::Leave));
    assert_eq!(world.ask("bob", join(1)), Err(Refusal::Removed));
    world.ok("a", join(1));
}

#[test]
fn a_team_whose_devices_come_and_go_admits_more_than_a_million() {
    let mut world = with_crew();
    world.checked = false;
    for secret in 0..11 {
        world.ok("ann", invite_to("crew", secret, 100_000));
        for number in 0..100_000 {
            let device = format!("{secret}-{number}");
            world.ok(&device, join(secret));
            world.ok(&device, Command::Team(TeamCommand::Leave));
        }
        assert_eq!(world.teams("ann")[0].devices, 2);
        assert!(world.ledger.devices().kept() < 140_000);
    }
    world.ledger.check().unwrap();
}

#[test]
fn a_limit_that_nobody_set_grows_only_for_what_an_administrator_admits() {
    let mut world = with_crew();
    world.ok("ann", invite_to("crew", 1, 500));
    assert_eq!(world.teams("ann")[0].limit, 16);
    (2..4).for_each(|secret| _ = world.ok("admin", invite_to("crew", secret, 100)));
    assert_eq!(world.teams("ann")[0].limit, 202);
}

#[test]
fn a_manager_has_rights_only_in_its_team() {
    let mut world = with_crew();
    world.ok("admin", add_team("other", None));
    world.ok("admin", invite_to("other", 1, 1));
    world.ok("admin", invite("dee"));
    let others = Vec::from_iter(world.invitations("admin").iter().map(|it| it.id));
    let cancel = |invitation| Command::Team(TeamCommand::Cancel { invitation });
    let forbidden = [
        invite("eve"),
        invite_to("other", 2, 1),
        add_team("third", None),
        add_member("cy"),
        add_manager("bob", false),
        take_out("bob"),
        remove("cy", false),
        remove("dee", false),
        remove_crew(),
        cancel(others[0]),
        cancel(others[1]),
    ];
    forbidden.into_iter().for_each(|command| world.refusal_is(Denied, "ann", command));
    world.refusal_is(Denied, "bob", invite_to("crew", 2, 1));
    world.refusal_is(BadInput, "ann", invite_to("crew", 1, 1));
    assert_eq!(world.invitations("ann"), []);

    world.ok("admin", invite_to("crew", 3, 5));
    world.ok("ann", cancel(InvitationId::of(hash_of(3))));
    others.iter().for_each(|id| _ = world.ok("admin", cancel(*id)));
    world.refusal_is(NotFound, "admin", cancel(others[0]));
    for secret in [[1; 32], [3; 32], key("dee").0] {
        world.refusal_is(Denied, "dee", Command::Join { secret });
    }
}

#[test]
fn a_managers_invitations_end_with_it_and_those_that_it_admitted_stay() {
    let dismiss = TeamCommand::DismissManager { team: crew(), device: name("ann") };
    let endings = [
        ("admin", remove("ann", false)),
        ("admin", take_out("ann")),
        ("admin", Command::Team(dismiss)),
        ("ann", Command::Team(TeamCommand::Leave)),
    ];
    for (by, ending) in endings {
        let mut world = with_crew();
        let pool = world.grant_to_crew(9, 1);
        world.ok("ann", invite_to("crew", 1, 5));
        world.ok("admin", invite_to("crew", 2, 5));
        world.ok("a", join(1));
        world.ok(by, ending);
        world.refusal_is(Denied, "b", join(1));
        world.refusal_is(Denied, "ann", invite_to("crew", 3, 1));
        world.ok("b", join(2));
        world.leaf("a", pool);
    }
}

#[test]
fn a_manager_that_rests_only_on_a_removed_administrator_ends_with_it() {
    let mut world = with_crew();
    world.admit_administrator("admin", "second", 8);
    world.admit_administrator("second", "third", 9);
    world.ok("second", add_manager("ann", false));
    world.ok("third", add_manager("cy", true));
    world.ok("cy", invite_to("crew", 1, 1));
    world.ok("admin", remove("second", false));
    assert_eq!(world.teams("admin")[0].managers, [name("ann")]);
    world.refusal_is(Denied, "a", join(1));
    let asked = world.query("admin", Query::Appointees { device: name("second"), cursor: 0 });
    let Ok(Answer::Appointees(page)) = asked else { panic!("{asked:?}") };
    let managers = page.rows.iter().filter(|it| it.role == DeviceRole::Manager);
    let fates = Vec::from_iter(managers.map(|it| (it.device.as_str(), it.fate)));
    assert_eq!(fates, [("ann", RoleFate::OtherGiver), ("cy", RoleFate::Ended)]);
}

#[test]
fn a_team_is_a_holder_and_nothing_else() {
    let mut world = with_crew();
    let (share, team) = (name("reel"), crew().as_team().unwrap());
    let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
    let (add, remove) = (vec![team.clone()], Vec::new());
    for (by, command) in [
        ("owner", Command::ChangeOwners { share: share.clone(), add, remove }),
        ("owner", Command::Appoint { share, peer: team.clone(), scope: Scope::everything() }),
        ("owner", Command::Publish { share: team.clone(), version }),
        ("admin", Command::Invite { name: team.clone(), secret_hash: hash_of(1), admin: false }),
        ("admin", Command::RemoveDevice { name: team.clone(), destroyed: false, heir: None }),
        ("admin", Command::Team(TeamCommand::Add { team, limit: None })),
        ("admin", add_team("crew", None)),
        ("admin", add_team("\u{441}rew", None)),
        ("admin", add_team(&"x".repeat(57), None)),
        ("admin", add_team("empty", Some(0))),
    ] {
        world.refusal_is(BadInput, by, command);
    }
    world.ok("admin", add_team("монтаж", None));
    let asked = world.query("admin", Query::Devices { only_peers: false, cursor: 0 });
    let Ok(Answer::Devices(page)) = asked else { panic!("{asked:?}") };
    assert_eq!((page.rows.len(), world.ledger.totals().devices), (9, 9));
}

#[test]
fn a_restore_keeps_teams_with_their_trusted_members_and_no_invitation() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(9, 1);
    world.leaf("bob", pool);
    world.ok("admin", invite_to("crew", 1, 5));
    world.ok("a", join(1));
    let backup = world.ledger.restored_as(world.ledger.group(), |_| true);
    let backup = Ledger::read_from(&bytes(&backup)[..]).unwrap();
    let ann = backup.member_rights().into_iter().find(|it| it.name == name("ann")).unwrap();
    assert_eq!((ann.team, ann.manages), (Some(crew()), vec![crew()]));

    let restored = backup.restore(GroupId([8; 16]), key("admin"), |it| *it != name("ann"));
    let mut world = World::on(restored.unwrap());
    world.refusal_is(Denied, "b", join(1));
    world.refusal_is(Denied, "ann", invite_to("crew", 2, 1));
    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    world.ok("owner", Command::Publish { share: name("reel"), version });
    let pool = world.grant_to_crew(9, 1);
    world.refusal_is(Denied, "ann", draw(pool));
    world.leaf("bob", pool);
    world.ok("admin", invite_to("crew", 2, 1));
    assert_eq!(world.ok("b", join(2)), Done::Joined(name("crew-2")));
}

#[test]
fn a_member_that_a_restore_does_not_trust_goes_with_its_team_and_draws_only_once_added_again() {
    let restore = |world: &World, group, untrusted: &str| {
        let trusted = |it: &_| *it != name(untrusted);
        World::on(world.ledger.restore(GroupId([group; 16]), key("admin"), trusted).unwrap())
    };
    // The second restore trusts it, but gives nobody a right that it lacked.
    let mut world = restore(&restore(&with_crew(), 8, "bob"), 9, "cy");
    let mut removed = World::on(world.ledger.clone());
    assert_eq!(removed.team_receipt(remove_crew()).devices, 2);
    assert_eq!(removed.query("bob", Query::Myself), Err(Refusal::Removed));

    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    world.ok("owner", Command::Publish { share: name("reel"), version });
    let pool = world.grant_to_crew(9, 2);
    world.refusal_is(Denied, "bob", draw(pool));
    let (parent, issue) = (world.leaf("ann", pool), issue(&["bob"], 1));
    world.refusal_is(Denied, "ann", Command::Delegate { parent, issue, pooled: true });
    world.ok("admin", add_member("bob"));
    world.leaf("bob", pool);
}

#[test]
fn a_team_cannot_use_up_the_room_that_administrators_need_for_inviting() {
    let mut world = with_crew();
    world.ok("admin", invite_to("crew", 1, 1_000_000));
    let id = world.next_request();
    let mut send = |by: &str, command| {
        let id = RequestId { nonce: u64::MAX, ..id };
        world.ledger.command(&Request {
            position: id.floor,
            at_unix_ms: 0,
            by: key(by),
            id,
            command,
        })
    };
    let joined = (0u32..).take_while(|node| send(&node.to_string(), join(1)).is_ok()).count();
    assert_eq!((joined, send("admin", invite("dee"))), (899_990, Ok(Done::Ok)));
}

#[test]
fn a_team_with_no_set_limit_admits_all_that_an_administrator_invited() {
    let mut world = with_crew();
    world.ok("admin", invite_to("crew", 1, 20));
    world.ok("admin", add_member("cy"));
    world.ok("ann", invite_to("crew", 2, 2));
    world.ok("guest", join(2));
    (0..20).for_each(|node| _ = world.ok(&format!("node-{node}"), join(1)));
    assert_eq!(world.teams("admin")[0].limit, 24);
    world.refusal_is(Outcome::Denied, "late guest", join(2));
}

#[test]
fn no_name_looks_like_one_that_a_team_will_give() {
    let mut world = with_crew();
    for alike in ["crew-l", "crew-1O"] {
        world.refusal_is(Outcome::BadInput, "admin", invite(alike));
    }
    for distinct in ["crew-1", "crew-01", "crew-lead", "crew-O", "farm-l", "lab-7"] {
        world.ok("admin", invite(distinct));
    }
    world.refusal_is(Outcome::BadInput, "admin", add_team("farm", None));
    world.ok("admin", add_team("lab", None));
}
