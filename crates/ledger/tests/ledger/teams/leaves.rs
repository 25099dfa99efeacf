use countdown_model::Outcome::{BadInput, Denied};
use countdown_model::SharePath;
use countdown_model::query::{Breadth, CapState};
use countdown_model::refill::Verdict;

use super::*;

/// The leaf that `member` is told to read under, and the key that peers will ask of it.
fn routed(world: &World, member: &str, cap: CapId) -> Result<CapId, Refusal> {
    let query = Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Usual };
    let Answer::Routes(routes) = world.query(member, query)? else { panic!("no routes") };
    assert_eq!(routes.terms.holder, key(member));
    Ok(routes.leaf)
}

fn holdings(world: &World, member: &str) -> Vec<CapId> {
    match world.query(member, Query::Holdings { cursor: 0 }) {
        Ok(Answer::Capabilities(page)) => page.rows.iter().map(|it| it.id).collect(),
        other => panic!("{other:?}"),
    }
}

fn pass(parent: CapId, to: &str) -> Command {
    Command::Delegate { parent, issue: Issue { leaves: Some(1), ..issue(&[to], 5) }, pooled: false }
}

#[test]
fn a_member_has_one_leaf_and_finds_it_by_the_grants_id() {
    let mut world = with_crew();
    let (own, pool) = (world.grant("bob", 1), world.grant_to_crew(500, 1));
    assert_eq!(routed(&world, "bob", pool), Err(Refusal::NoLeafYet));
    let leaf = world.leaf("bob", pool);
    assert_eq!((world.leaf("bob", pool), routed(&world, "bob", pool)), (leaf, Ok(leaf)));
    assert_ne!(world.leaf("ann", pool), leaf);
    assert_eq!(holdings(&world, "bob"), [own, pool]);
    assert_eq!(routed(&world, "cy", pool), Err(Refusal::NotYours));
    for (by, command) in
        [("cy", draw(pool)), ("bob", draw(own)), ("ann", Command::Revoke { cap: pool })]
    {
        assert_eq!(world.ask(by, command), Err(Refusal::NotYours));
    }
}

#[test]
fn members_have_a_window_each_and_one_count_between_them() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(70, 1);
    let (anns, bobs) = (world.leaf("ann", pool), world.leaf("bob", pool));
    assert_eq!(world.refill("p0", report(anns, 0, 0, 40)).0, 40);
    assert_eq!(world.refill("p1", report(bobs, 0, 0, 30)).0, 30);
    world.refill("p0", report(anns, 40, 0, 40));
    assert_eq!(world.refill("p1", report(bobs, 30, 0, 31)), (30, Verdict::Exhausted));
    world.refusal_is(BadInput, "owner", Command::TopUp { cap: bobs, reads: 1 });
    world.ok("owner", Command::TopUp { cap: pool, reads: 1 });
    assert_eq!(world.refill("p1", report(bobs, 30, 0, 31)), (31, Verdict::Open));
}

#[test]
fn a_member_delegates_only_within_the_team_and_its_own_limit_on_leaves() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(500, 2);
    assert_eq!(world.ask("bob", pass(pool, "ann")), Err(Refusal::NoLeafYet));
    for member in ["ann", "bob"] {
        world.leaf(member, pool);
        world.refusal_is(Denied, member, pass(pool, "cy"));
        let child = world.issued(member, pass(pool, "ann"))[0];
        world.refusal_is(Denied, "ann", pass(child, "cy"));
        world.refusal_is(Denied, member, pass(pool, "ann"));
    }
    world.ok("owner", Command::AddLeaves { cap: pool, leaves: 1, reads: 0 });
    world.ok("bob", pass(pool, "ann"));
}

#[test]
fn devices_that_come_and_go_cannot_raise_the_worst_leak() {
    let mut world = with_crew();
    world.ok("admin", set_limit(2));
    let pool = world.grant_to_crew(5_000, 1);
    let (_, bobs) = (world.leaf("ann", pool), world.leaf("bob", pool));
    world.refill("p0", report(bobs, 0, 0, 9));
    world.ok("ann", remove("bob", false));
    world.ok("ann", invite_to("crew", 1, 1));
    world.ok("a", join(1));
    world.refusal_is(Outcome::Unavailable, "a", draw(pool));
    world.refill("p0", report(bobs, 0, 9, 0));
    world.leaf("a", pool);
}

#[test]
fn a_member_whose_access_was_revoked_draws_no_other_leaf_even_after_a_renewal() {
    for (slice, has_drawn, by_id) in [(2_048, false, false), (1, true, false), (1, true, true)] {
        let mut world = with_crew();
        world.set_slice(slice);
        let pool = world.grant_to_crew(500, 1);
        world.leaf("ann", pool);
        let leaf = has_drawn.then(|| world.leaf("bob", pool)).filter(|_| by_id);
        let all = Command::RevokeHolder { holder: name("bob") };
        world.ok("owner", leaf.map_or(all, |cap| Command::Revoke { cap }));
        assert_eq!(world.ask("bob", draw(pool)), Err(Refusal::Revoked));
        assert_eq!(holdings(&world, "bob"), []);

        let Done::Renewed { cap, .. } = world.ok("owner", Command::Renew { cap: pool }) else {
            panic!("it was not renewed")
        };
        assert_eq!(world.ask("bob", draw(cap)), Err(Refusal::Revoked));
        world.leaf("ann", cap);
        let later = world.grant_to_crew(5, 1);
        world.leaf("bob", later);
    }
}

#[test]
fn nobody_bars_a_member_from_what_it_may_not_revoke() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(500, 1);
    world.ok("cy", Command::RevokeHolder { holder: name("bob") });
    world.leaf("bob", pool);
}

#[test]
fn a_renewed_leaf_takes_the_old_ones_place() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(500, 1);
    let old = world.leaf("bob", pool);
    world.fill_window(old);
    let Done::Renewed { cap, .. } = world.ok("owner", Command::RenewAlone { cap: old }) else {
        panic!("it was not renewed")
    };
    assert_eq!(routed(&world, "bob", pool), Ok(cap));
    world.fill_window(cap);
}

#[test]
fn a_member_is_never_told_of_a_revocation_while_its_leaf_is_renewed() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(500, 3);
    let old = world.leaf("bob", pool);
    (0..2).for_each(|_| _ = world.issued("bob", pass(pool, "ann")));
    world.set_slice(1);
    let (request, renewal) = (world.next_request(), Command::Renew { cap: old });
    world.submit("owner", request, renewal.clone()).1.unwrap_err();
    world.propose();
    world.commit_one();
    assert_eq!(routed(&world, "bob", pool).map_err(|it| it.outcome()), Err(Outcome::Unavailable));
    assert_eq!(holdings(&world, "bob"), [pool]);
    let Ok(Done::Renewed { cap, .. }) = world.send("owner", request, &renewal) else {
        panic!("it was not renewed")
    };
    assert_eq!(routed(&world, "bob", pool), Ok(cap));
}

#[test]
fn a_device_that_is_taken_out_loses_what_it_had_of_the_team_and_no_more() {
    let mut world = with_crew();
    let (own, pool) = (world.grant("bob", 1), world.grant_to_crew(500, 2));
    let (anns, bobs) = (world.leaf("ann", pool), world.leaf("bob", pool));
    let given = world.issued("ann", pass(pool, "bob"))[0];
    assert_eq!(world.receipt("admin", take_out("bob")).revoked, 2);
    let is_live = [own, anns, bobs, given].map(|cap| world.show(cap).state == CapState::Live);
    assert_eq!(is_live, [true, true, false, false]);
    assert_eq!(world.ask("bob", draw(pool)), Err(Refusal::NotYours));
    world.ok("admin", add_member("bob"));
    assert_ne!(world.leaf("bob", pool), bobs);
}

#[test]
fn a_renewal_gives_no_leaf_back_that_its_member_gave_up_or_that_was_revoked_meanwhile() {
    let mut world = with_crew();
    world.set_slice(1);
    let pool = world.grant_to_crew(500, 1);
    let (_, bobs) = (world.leaf("ann", pool), world.leaf("bob", pool));
    world.ok("ann", Command::RevokeHolder { holder: name("ann") });
    let (request, renewal) = (world.next_request(), Command::Renew { cap: pool });
    world.submit("owner", request, renewal.clone()).1.unwrap_err();
    world.revoke(bobs);
    let Ok(Done::Renewed { cap, .. }) = world.send("owner", request, &renewal) else {
        panic!("it was not renewed")
    };
    for member in ["ann", "bob"] {
        assert_eq!(world.ask(member, draw(cap)), Err(Refusal::Revoked), "{member}");
    }
}

#[test]
fn a_delegation_under_way_gives_nothing_to_a_device_that_is_taken_out() {
    let mut world = with_crew();
    world.set_slice(1);
    let parent = world.grant_to_crew(500, 9);
    world.leaf("ann", parent);
    let command =
        Command::Delegate { parent, issue: issue(&["ann", "ann", "bob"], 5), pooled: true };
    let request = world.next_request();
    world.submit("ann", request, command.clone()).1.unwrap_err();
    world.ok("admin", take_out("bob"));
    assert!(world.send("ann", request, &command).is_err());
    assert_eq!(holdings(&world, "bob"), []);
}

/// An open bug: see `journal/bugs/members-delegation-takes-nothing.md`.
#[test]
#[should_panic = "nothing was set aside"]
fn a_members_delegation_that_is_not_pooled_takes_its_count_or_is_refused() {
    let mut world = with_crew();
    let parent = world.grant_to_crew(10, 2);
    world.leaf("ann", parent);
    let lent =
        world.ask("ann", Command::Delegate { parent, issue: issue(&["bob"], 5), pooled: false });
    assert!(lent.is_err() || world.show(parent).units.free == 5, "nothing was set aside");
}
