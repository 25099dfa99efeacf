//! What an ending reaches through teams, roles and debts, and who may ask for it.

use countdown_ledger::{Admission, Ledger, unfinished};
use countdown_model::command::Version;
use countdown_model::limits::LOOKUPS_PAST_QUOTA;
use countdown_model::team::TeamCommand;
use countdown_model::{Hash, Outcome};

use super::*;
use crate::teams::{add_team, draw, to_crew};

const LEAVE: Command = Command::Team(TeamCommand::Leave);

#[test]
fn a_former_owner_is_shut_out_of_what_it_would_have_lost_as_its_own() {
    for (has_drawn, ending) in [false, true].into_iter().flat_map(|has_drawn| {
        [remove_owner("bob", false), remove_owner("bob", true), remove("cy", false)]
            .map(|it| (has_drawn, it))
    }) {
        let mut world = World::new();
        world.add_crew();
        world.ok("owner", change_owners(&["cy"], &[]));
        world.ok("cy", change_owners(&["bob"], &[]));
        let follows =
            Command::GrantVersion { share: name("reel"), root: NEWEST, issue: to_crew(5, 1) };
        let follows = world.issued("owner", follows)[0];
        let [own, topped_up, other] =
            ["bob", "owner", "owner"].map(|by| world.issued(by, grant(to_crew(5, 1)))[0]);
        world.ok("bob", Command::TopUp { cap: topped_up, reads: 100 });
        let pools = [follows, own, topped_up, other];
        pools.iter().filter(|_| has_drawn).for_each(|pool| _ = world.ok("bob", draw(*pool)));

        let keeps = ending == remove_owner("bob", true);
        let ends_its_grants = ending == remove("cy", false);
        world.ok("admin", ending);
        assert_eq!(world.show(topped_up).units.granted, if keeps { 105 } else { 5 });
        let drawn = pools.map(|pool| world.ask("bob", draw(pool)).is_ok());
        assert_eq!(drawn, [false, false, !keeps, true]);
        assert_eq!(pools.map(|pool| world.is_live(pool)), [true, !ends_its_grants, true, true]);
        for (pool, drawn) in
            pools.into_iter().zip(drawn).filter(|it| it.0 != own || !ends_its_grants)
        {
            let pool = world.renew(pool);
            assert_eq!(world.ask("bob", draw(pool)).is_ok(), drawn);
            world.ok("ann", draw(pool));
        }
    }
}

#[test]
fn a_manager_is_refused_for_just_as_long_as_a_removal_would_reach_outside_the_team() {
    type Undo = (&'static str, Command);
    let ties: [fn(&mut World) -> Undo; 3] = [
        |world| {
            let own = world.grant("bob", 9);
            let teammates = world.delegate(own, "ann", 5, false);
            ("bob", Command::Revoke { cap: world.delegate(teammates, "cy", 1, false) })
        },
        |world| {
            let (team, device) = (|| name("farm"), || name("bob"));
            world.ok("admin", add_team("farm", None));
            let add = TeamCommand::AddManager { team: team(), device: device(), outside: true };
            world.ok("admin", Command::Team(add));
            ("admin", Command::Team(TeamCommand::DismissManager { team: team(), device: device() }))
        },
        |world| {
            let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
            world.ok("bob", Command::Publish { share: name("notes"), version });
            let (share, peer) = (name("notes"), name("p0"));
            world.ok("bob", Command::Appoint { share, peer, scope: scope(&["."]) });
            ("bob", Command::Unshare { share: name("notes"), revoke: false })
        },
    ];
    for tie in ties {
        let mut world = World::new();
        world.add_crew();
        let (by, undo) = tie(&mut world);
        assert_eq!(world.ask("ann", remove("bob", false)).unwrap_err().outcome(), Outcome::Denied);
        world.ok(by, undo);
        (0..2).for_each(|_| _ = world.ok("ann", remove("bob", false)));
    }
}

#[test]
fn a_leave_keeps_no_administrator_of_the_leavers_and_is_refused_if_none_would_remain() {
    let mut world = World::new();
    for (secret, (by, admin)) in
        (1..).zip([("admin", "chief"), ("chief", "spare"), ("admin", "staff")])
    {
        world.admit_administrator(by, admin, secret);
    }
    assert_eq!(world.ask("admin", LEAVE).unwrap_err().outcome(), Outcome::Denied);
    world.ok("staff", transfer("admin", "cy"));
    assert_eq!(world.ask("cy", LEAVE).unwrap_err().outcome(), Outcome::Denied);

    let Done::Left(left) = world.ok("chief", LEAVE) else { panic!() };
    let told = Vec::from_iter(left.roles.rows.iter().map(|it| (it.device.as_str(), it.fate)));
    assert_eq!(told, [("spare", RoleFate::Ended)]);
    let admissions = ["spare", "staff"].map(|it| world.ledger.admission(key(it)));
    assert_eq!(admissions, [Admission::Member, Admission::Admin]);
}

#[test]
fn the_group_finishes_a_large_removal_by_itself_and_one_receipt_counts_every_slice() {
    for (by, ending) in [("chief", LEAVE), ("admin", remove("chief", false))] {
        let mut world = World::new();
        world.admit_administrator("admin", "chief", 1);
        world.ok("chief", change_owners(&HOLDERS, &[]));
        for owner in HOLDERS {
            let many = Command::GrantVersion {
                share: name("reel"),
                root: NEWEST,
                issue: issue(&["p3"; 20], 9),
            };
            let cap = world.issued(owner, many)[0];
            world.refill("p0", report(cap, 0, 0, 3));
        }
        world.set_slice(1);
        let request = world.next_request();
        assert_eq!(world.submit(by, request, ending.clone()).1, Err(unfinished()));
        world.propose();
        world.commit_one();
        assert!(world.has_roles_to_end("chief"));
        world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
        world.elect();
        world.commit();
        assert_eq!(world.owners("reel"), ["owner"]);

        let mut done = world.send(by, request, &ending).unwrap();
        let receipt = done.receipt_mut().unwrap();
        assert_eq!((receipt.revoked, receipt.outstanding), (60, 9));
        assert_eq!(world.outstanding(Query::OutstandingFor(name("chief"))), 9);
        if let Done::Left(left) = done {
            assert_eq!(left.roles.rows.iter().filter(|it| it.fate.has_ended()).count(), 3);
        }
    }
}

#[test]
fn an_administrator_remains_if_the_remover_is_removed_between_two_slices() {
    let mut world = World::new();
    let admins = ["a", "b", "c", "d", "e", "f"];
    (1..).zip(admins).for_each(|(secret, it)| world.admit_administrator("admin", it, secret));
    world.set_slice(1);
    assert_eq!(
        world.submit("a", world.next_request(), remove("admin", false)).1,
        Err(unfinished())
    );
    world.ok("f", remove("a", false));
    assert!(admins.iter().any(|it| world.ledger.admission(key(it)) == Admission::Admin));
}

#[test]
fn a_wait_covers_the_revocation_for_a_top_up_that_turns_out_to_be_used() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    let cap = world.grant("bob", 10);
    let child = world.delegate(cap, "cy", 5, false);
    world.ok("ann", Command::TopUp { cap, reads: 100 });
    world.refill("p0", report(cap, 0, 0, 30));
    world.refill("p1", report(child, 0, 0, 2));
    assert_eq!(world.receipt("admin", remove("ann", false)).outstanding, 30);
    let told = |world: &World| match world
        .query_as_admin(Query::TopUps { device: name("ann"), cursor: 0 })
    {
        Answer::TopUps(page) => (page.rows[0].taken_back, page.rows[0].owed, page.rows[0].revoked),
        other => panic!("{other:?}"),
    };
    assert_eq!(told(&world), (100, 25, false));

    let batch = world.next_batch(world.runs["p0"], vec![report(cap, 8, 22, 0)]);
    world.leader.refill(key("p0"), &batch, &mut world.out);
    world.propose();
    world.commit_one();
    let wait = Query::OutstandingFor(name("ann"));
    assert_eq!(world.query("admin", wait.clone()), Err(unfinished()));
    world.commit();
    assert!(!world.is_live(cap) && !world.is_live(child));
    assert_eq!((world.outstanding(wait), told(&world)), (2, (97, 0, true)));
}

#[test]
fn a_full_quota_refuses_no_look_up_until_its_device_has_many_open() {
    let mut world = World::new();
    world.grant("ann", 9);
    let limit =
        Command::SetLimits { device: name("owner"), capabilities: Some(1), connections: None };
    world.ok("admin", limit);
    let look_up = Command::GrantLookup { share: name("reel"), root: Hash([1; 32]), scope: None };
    let open =
        Vec::from_iter((0..LOOKUPS_PAST_QUOTA).map(|_| world.issued("owner", look_up.clone())[0]));
    assert!(world.ask("owner", look_up.clone()).is_err());
    world.ok("admin", look_up.clone());
    world.revoke(open[0]);
    world.ok("owner", look_up);
}

#[test]
fn an_owner_that_has_resigned_learns_which_grants_stay_and_a_holder_does_not() {
    for resigning in ["owner", "ann"] {
        let mut world = World::new();
        world.ok("owner", change_owners(&["ann"], &[]));
        let ids =
            [grant(issue(&["bob"], 9)), following("bob")].map(|it| world.issued(resigning, it)[0]);
        world.ok(resigning, remove_owner(resigning, false));
        let query = Query::LiveGrants { share: name("reel"), ids: ids.into() };
        assert_eq!(world.query(resigning, query.clone()), Ok(Answer::Grants(vec![ids[0]])));
        assert!(world.query("bob", query).is_err());
    }
}

#[test]
fn a_wait_covers_the_earlier_ids_of_an_overdrawn_capability() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    let old = world.grant("bob", 20);
    world.refill("p1", report(old, 0, 0, 1));
    let cap = world.renew(old);
    world.ok("ann", Command::TopUp { cap, reads: 100 });
    world.refill("p0", report(cap, 0, 0, 40));
    world.ok("admin", remove("ann", false));
    world.refill("p0", report(cap, 20, 20, 0));
    assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 1);
}

#[test]
fn a_receipt_counts_a_top_up_that_peers_hold_under_a_capability_revoked_before() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    let cap = world.grant("bob", 1);
    world.ok("ann", Command::TopUp { cap, reads: 100 });
    world.refill("p0", report(cap, 0, 0, 40));
    world.ok("bob", Command::Revoke { cap });
    assert_eq!(world.receipt("admin", remove("ann", false)).outstanding, 40);
}

#[test]
fn a_former_owner_loses_its_top_ups_of_what_came_back_to_it_from_its_own_grant() {
    let mut world = World::new();
    world.add_crew();
    world.ok("owner", change_owners(&["bob"], &[]));
    let parent = world.issued("bob", grant(issue(&["cy"], 1000)))[0];
    let children = [issue(&["bob"], 1), to_crew(1, 1), issue(&["ann"], 1)].map(|issue| {
        let cap = world.issued("cy", Command::Delegate { parent, issue, pooled: false })[0];
        world.ok("bob", Command::TopUp { cap, reads: 100 });
        cap
    });
    world.ok("owner", remove_owner("bob", false));
    assert_eq!(children.map(|cap| world.show(cap).units.free), [1, 1, 101]);
}

#[test]
fn a_member_is_told_who_can_change_its_teams_grant() {
    let mut world = World::new();
    world.add_crew();
    let cap = world.grant_to_crew(9, 1);
    for command in
        [Command::Revoke { cap }, Command::RenewAlone { cap }, Command::TopUp { cap, reads: 1 }]
    {
        let refusal = world.ask("bob", command.clone()).unwrap_err();
        assert!(refusal.to_string().contains("ask its issuer"), "{refusal}");
        assert_eq!(world.ask("cy", command), Err(Refusal::NotYours));
    }
}
