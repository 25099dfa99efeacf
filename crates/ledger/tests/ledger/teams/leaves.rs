use countdown_model::Outcome::{BadInput, Denied};
use countdown_model::SharePath;
use countdown_model::limits::DRAWS_PAST_QUOTA;
use countdown_model::query::{Breadth, CapState};
use countdown_model::refill::{Report, Verdict};
use proptest::prelude::*;
use proptest::sample::Index;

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
    for (by, command) in [("cy", draw(pool)), ("bob", draw(own))] {
        assert_eq!(world.ask(by, command), Err(Refusal::NotYours));
    }
    let advice = "the capability is your team's, and a member cannot change it; ask its issuer";
    assert_eq!(
        world.ask("ann", Command::Revoke { cap: pool }),
        Err(Refusal::Denied(advice.into()))
    );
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

impl World {
    /// Takes all that four peers can get of the leaf's window, and returns how many units that is.
    fn take_window(&mut self, leaf: CapId) -> u64 {
        PEERS.iter().map(|peer| self.refill(peer, report(leaf, 0, 0, 64)).0).sum()
    }

    fn replace_member(&mut self, leaver: &str, successor: &str, secret: u8) {
        self.ok("admin", remove(leaver, false));
        self.ok("admin", invite_to("crew", secret, 1));
        self.ok(successor, join(secret));
    }
}

#[test]
fn devices_that_come_and_go_cannot_raise_the_worst_leak() {
    let mut world = with_crew();
    world.ok("admin", set_limit(2));
    let pool = world.grant_to_crew(5_000, 1);
    let (anns, bobs) = (world.leaf("ann", pool), world.leaf("bob", pool));
    world.fill_window(anns);
    world.refill("p0", report(bobs, 0, 0, 9));
    world.replace_member("bob", "a", 1);
    let successors = world.leaf("a", pool);
    assert_eq!(world.take_window(successors), 64 - 9);
    assert_eq!(world.show(pool).subtree_outstanding, 2 * 64);

    world.replace_member("crew-1", "b", 2);
    world.refusal_is(Outcome::Unavailable, "b", draw(pool));
    world.refill("p0", report(bobs, 0, 9, 0));
    let last = world.leaf("b", pool);
    assert_eq!(world.take_window(last), 9);
}

#[test]
fn each_successor_reads_beside_a_dead_peer_and_has_a_whole_window_once_that_is_written_off() {
    let mut world = with_crew();
    world.admit("dee");
    for command in [add_member("cy"), add_member("dee"), set_limit(4)] {
        world.ok("admin", command);
    }
    let pool = world.grant_to_crew(5_000, 1);
    let places = [("ann", "a"), ("bob", "b"), ("cy", "c"), ("dee", "d")];
    for (leaver, _) in places {
        let leaf = world.leaf(leaver, pool);
        assert_eq!(world.refill("p0", report(leaf, 0, 0, 48)).0, 48);
    }
    (1..).zip(places).for_each(|(secret, it)| world.replace_member(it.0, it.1, secret));
    for (_, successor) in places {
        let leaf = world.leaf(successor, pool);
        assert_eq!(world.refill("p1", report(leaf, 0, 0, 48)), (14, Verdict::Parked));
    }
    world.pushes();
    world.ok("admin", remove("p0", true));
    assert_eq!(world.pushes(), [("p1", 48, Verdict::Open); 4]);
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

#[test]
fn a_members_delegation_sets_its_count_aside_until_it_is_revoked() {
    let mut world = with_crew();
    let parent = world.grant_to_crew(10, 4);
    let leaf = world.leaf("ann", parent);
    let lend = |reads, pooled| Command::Delegate { parent, issue: issue(&["bob"], reads), pooled };
    assert_eq!(world.ask("ann", lend(11, false)), Err(Refusal::TooFewLeft { asked: 11, free: 10 }));
    world.ok("ann", lend(11, true));
    let job = world.issued("ann", lend(5, false))[0];
    world.ok("ann", Command::TopUp { cap: job, reads: 1 });
    world.refusal_is(Outcome::Exhausted, "ann", Command::TopUp { cap: job, reads: 5 });
    let job = world.renew(job);

    world.refill("p0", report(leaf, 0, 0, 4));
    assert_eq!(world.refill("p0", report(leaf, 4, 0, 5)), (4, Verdict::Exhausted));
    assert_eq!(world.refill("p1", report(job, 0, 0, 4)), (4, Verdict::Open));
    world.revoke(leaf);
    world.refill("p1", report(job, 1, 3, 0));
    let units = world.show(parent).units;
    assert_eq!((units.free, units.delegated, units.served), (5, 1, 4));
}

#[test]
fn under_a_teams_pooled_capability_every_child_is_pooled() {
    let mut world = with_crew();
    let parent = world.grant("cy", 10);
    let parent =
        world.issued("cy", Command::Delegate { parent, issue: to_crew(10, 2), pooled: true })[0];
    world.leaf("ann", parent);
    let job = world.issued("ann", pass(parent, "bob"))[0];
    assert!(world.show(job).pooled);
}

#[test]
fn any_id_that_a_members_leaf_has_had_ends_its_access_and_waits_for_all_its_units() {
    for (slice, draws_again, named) in
        [(2_048, true, 0), (1, true, 1), (2_048, false, 0), (1, false, 2)]
    {
        let mut world = with_crew();
        world.set_slice(slice);
        let first_pool = world.grant_to_crew(500, 3);
        let first = world.leaf("bob", first_pool);
        let renewed = world.renew(first);
        world.refill("p0", report(renewed, 0, 0, 3));
        let second_pool = world.renew(first_pool);
        let old = [first, renewed, world.leaf("bob", second_pool)][named];
        let pool = world.renew(second_pool);
        let last = draws_again.then(|| world.leaf("bob", pool));
        last.into_iter().for_each(|leaf| _ = world.refill("p0", report(leaf, 0, 0, 4)));

        assert_eq!(world.ask("ann", Command::Revoke { cap: old }), Err(Refusal::NotYours));
        let (receipt, out) = (world.revoke(old), if draws_again { 7 } else { 3 });
        assert_eq!((receipt.revoked, receipt.outstanding), (1, out));
        for id in last.into_iter().chain([old]) {
            assert_eq!(world.outstanding(Query::OutstandingUnder(id)), out);
        }
        assert_eq!(world.ask("bob", draw(pool)), Err(Refusal::Revoked));
        assert_eq!(world.revoke(old).revoked, 0);
        world.leaf("ann", pool);
    }
}

#[test]
fn a_delegation_to_a_team_needs_a_leaf_for_each_present_member() {
    let mut world = with_crew();
    let parent = world.issued("owner", grant(Issue { leaves: Some(3), ..issue(&["cy"], 10) }))[0];
    let lend = Command::Delegate { parent, issue: to_crew(10, 1), pooled: false };
    world.refusal_is(Denied, "cy", lend.clone());
    world.ok("owner", Command::AddLeaves { cap: parent, leaves: 1, reads: 0 });
    let pool = world.issued("cy", lend)[0];
    assert_ne!(world.leaf("ann", pool), world.leaf("bob", pool));
}

#[test]
fn a_full_quota_refuses_no_renewal_and_no_first_read_within_the_members_own_bound() {
    let mut world = World { checked: false, ..with_crew() };
    let to = vec![crew().as_team().unwrap(); DRAWS_PAST_QUOTA + 1];
    let pools = world.issued("owner", grant(Issue { to, ..to_crew(99, 2) }));
    let (device, capabilities) = (name("owner"), Some(1));
    world.ok("admin", Command::SetLimits { device, capabilities, connections: None });
    world.refusal_is(Denied, "owner", grant(to_crew(9, 1)));
    pools[1..].iter().for_each(|pool| _ = world.leaf("bob", *pool));
    world.refusal_is(Denied, "bob", draw(pools[0]));

    let mut pool = pools[0];
    for slice in [2_048, 1] {
        world.set_slice(slice);
        let leaf = world.leaf("ann", pool);
        world.refusal_is(Denied, "ann", pass(pool, "bob"));
        world.refill("p0", report(leaf, 0, 0, 9));
        pool = world.renew(pool);
    }
    world.ledger.check().unwrap();
}

proptest! {
    /// Members of a full team ask for units, settle some and are replaced.
    #[test]
    fn no_history_of_a_full_team_puts_out_more_than_a_window_for_each_place(
        leaves in 1..3u32,
        events in prop::collection::vec((0..8u8, any::<Index>(), 0..4usize, 0..65u64), 1..80),
    ) {
        let mut world = with_crew();
        world.ok("admin", set_limit(2));
        let pool = world.grant_to_crew(50_000, leaves);
        // Each place's key and name, and all leaves so far.
        let (mut members, mut drawn) = (["ann", "bob"].map(|it| [it; 2].map(String::from)), Vec::new());
        let mut joined = 0;
        for (kind, at, peer, units) in events {
            let [member, name] = &members[peer % 2].clone();
            match (kind, (!drawn.is_empty()).then(|| *at.get(&drawn))) {
                (0, _) => {
                    joined += 1;
                    members[peer % 2] = [format!("node-{joined}"), format!("crew-{joined}")];
                    world.replace_member(name, &members[peer % 2][0], joined);
                }
                (1..=3, _) | (_, None) => {
                    let command = if kind == 1 { pass(pool, name) } else { draw(pool) };
                    if let Ok(Done::Issued(ids)) = world.ask(member, command) {
                        drawn.extend(ids);
                    }
                }
                (4, Some(leaf)) => {
                    let held = world.refill(PEERS[peer], report(leaf, 0, 0, 0)).0;
                    world.refill(PEERS[peer], report(leaf, 0, held, 0));
                }
                (kind, Some(leaf)) => {
                    let recent = if kind == 5 { 1_000 } else { 0 };
                    world.refill(PEERS[peer], Report { want: 64, recent, ..report(leaf, 0, 0, units) });
                }
            }
            prop_assert!(world.show(pool).subtree_outstanding <= 2 * 64 * u64::from(leaves));
        }
    }
}
