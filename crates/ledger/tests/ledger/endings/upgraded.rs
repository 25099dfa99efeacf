//! The upgrade ends what release 0.6 left: a former owner's access through its team, and the receivers
//! of an unshared share.

use countdown_ledger::Request;
use countdown_model::command::{Issue, RequestId};

use super::roles::{apply, join, publish, under_format};
use super::*;
use crate::teams::{add_member, add_team, draw, to_crew};

#[test]
fn a_former_owner_of_release_0_6_loses_what_it_gave_its_team_and_no_more() {
    let follows = Command::GrantVersion { share: name("reel"), root: NEWEST, issue: to_crew(9, 1) };
    // Whether it had drawn its leaves, and whether it joined the team only after it lost the share.
    for (has_drawn, joins_later) in [(false, false), (true, false), (false, true)] {
        let mut history = ["ann", "bob"].map(join).concat();
        let start =
            [publish(1), change_owners(&["ann"], &[]), add_team("crew", None), add_member("bob")];
        history.extend(start.map(|it| ("admin", it)));
        history.extend((!joins_later).then(|| ("admin", add_member("ann"))));
        let issue = |history: &mut Vec<_>, by, command| {
            history.push((by, command));
            let Some(Done::Issued(ids)) = under_format(7, history).1.pop() else { panic!() };
            ids[0]
        };
        let own = issue(&mut history, "ann", grant(to_crew(9, 1)));
        let following = issue(&mut history, "admin", follows.clone());
        let pinned = issue(&mut history, "admin", grant(to_crew(9, 1)));
        let leaf = has_drawn.then(|| issue(&mut history, "ann", draw(own)));
        history.push(("admin", remove_owner("ann", true)));
        history.extend(joins_later.then(|| ("admin", add_member("ann"))));
        let later = issue(&mut history, "admin", follows.clone());

        let mut world = World::on(under_format(7, &history).0);
        world.commit();
        assert!(leaf.is_none_or(|leaf| !world.is_live(leaf)));
        let pools = [own, following, pinned, later];
        assert_eq!(
            pools.map(|it| world.ask("ann", draw(it)).is_ok()),
            [joins_later, joins_later, true, true]
        );
        assert_eq!(pools.map(|it| world.ask("bob", draw(it)).is_ok()), [true; 4]);
    }
}

#[test]
fn so_it_does_if_its_removal_has_left_the_audit_trail() {
    let mut history = ["ann", "bob"].map(join).concat();
    let start = [publish(1), change_owners(&["ann"], &[]), add_team("crew", None)];
    history.extend(start.into_iter().chain(["ann", "bob"].map(add_member)).map(|it| ("admin", it)));
    history.extend([("ann", grant(to_crew(9, 1))), ("admin", remove_owner("ann", false))]);
    let (mut ledger, done) = under_format(7, &history);
    let [.., Done::Issued(own), _] = &done[..] else { panic!() };
    // Each adds two rows, and the trail keeps two million.
    let limit =
        Command::SetLimits { device: name("bob"), capabilities: Some(9), connections: Some(99) };
    (100..1_000_100).for_each(|at| _ = apply(&mut ledger, at, "admin", limit.clone()));

    ledger.begin_epoch(2_000_000);
    let draws = |by| {
        let (position, id) = (2_000_001, RequestId { floor: 2_000_000, nonce: 0 });
        ledger
            .command(&Request { position, at_unix_ms: 0, by: key(by), id, command: draw(own[0]) })
            .is_ok()
    };
    assert_eq!(["ann", "bob"].map(draws), [false, true]);
}

#[test]
fn a_receiver_that_outlasted_an_unshare_by_release_0_6_ends_when_the_name_is_shared_again() {
    let receive = || Command::Receive { share: name("reel"), scope: Some(scope(&["."])) };
    for was_unshared in [false, true] {
        let mut history = ["ann"].map(join).concat();
        let start = [publish(1), change_owners(&["ann"], &[]), receive()];
        let unshare = was_unshared.then(|| Command::Unshare { share: name("reel"), revoke: true });
        history.extend(start.into_iter().chain(unshare).map(|it| ("admin", it)));
        let mut world = World::on(under_format(7, &history).0);
        world.ok("admin", publish(2));
        assert_eq!(world.ask("ann", receive()).is_ok(), was_unshared);
    }
}

#[test]
fn a_former_owner_loses_what_it_added_under_its_own_grant_in_release_0_6_and_no_more() {
    let mut history = ["ann", "bob", "cy"].map(join).concat();
    let start =
        [publish(1), change_owners(&["ann"], &[]), add_team("crew", None), add_member("ann")];
    history.extend(start.map(|it| ("admin", it)));
    let mut issued = |by, command| {
        history.push((by, command));
        let Some(Done::Issued(ids)) = under_format(7, &history).1.pop() else { panic!() };
        ids[0]
    };
    let [own, others] = ["ann", "admin"]
        .map(|by| issued(by, grant(Issue { leaves: Some(99), ..issue(&["cy"], 1000) })));
    let to = |holder| issue(&[holder], 1);
    let children = [(own, to("ann")), (own, to_crew(1, 1)), (own, to("bob")), (others, to("ann"))]
        .map(|(parent, to)| {
            let issue = Issue { leaves: Some(1), ..to };
            issued("cy", Command::Delegate { parent, issue, pooled: false })
        });
    for cap in children {
        let more = Command::TopUpOfKind { cap, units: 100, leaves: Some(5), writes: false };
        history.extend([("ann", more), ("cy", Command::TopUp { cap, reads: 10 })]);
    }

    let mut world = World::on(under_format(7, &history).0);
    let left =
        |world: &World| children.map(|it| (world.show(it).units.free, world.show(it).leaves));
    assert_eq!(left(&world), [(111, 6); 4]);
    world.ok("admin", remove_owner("ann", false));
    assert_eq!(left(&world), [(11, 1), (11, 1), (111, 6), (11, 1)]);
}

#[test]
fn so_it_does_if_the_row_of_its_top_up_has_left_the_audit_trail() {
    let mut history = ["ann", "bob", "cy"].map(join).concat();
    let start = [publish(1), change_owners(&["ann"], &[]), add_team("crew", None)];
    history.extend(start.into_iter().chain(["ann", "bob"].map(add_member)).map(|it| ("admin", it)));
    let mut issued = |by, command| {
        history.push((by, command));
        let Some(Done::Issued(ids)) = under_format(7, &history).1.pop() else { panic!() };
        ids[0]
    };
    let [own, others] = ["ann", "admin"]
        .map(|by| issued(by, grant(Issue { leaves: Some(99), ..issue(&["cy"], 1000) })));
    let to = |holder| issue(&[holder], 1);
    let children = [(own, to("ann")), (own, to("bob")), (others, to("ann")), (own, to_crew(1, 1))]
        .map(|(parent, issue)| issued("cy", Command::Delegate { parent, issue, pooled: false }));
    let [its, bobs, granted_by_another, pool] = children;
    history.extend([its, pool].map(|cap| ("ann", Command::TopUp { cap, reads: 100 })));
    let (mut ledger, _) = under_format(7, &history);
    // The device that has made the most rows loses its oldest, and the trail keeps two million.
    let flood = Command::TopUp { cap: own, reads: 1 };
    (100..2_000_100).for_each(|at| _ = apply(&mut ledger, at, "ann", flood.clone()));

    ledger.begin_epoch(3_000_000);
    let mut position = 3_000_000;
    let mut is_done = |by, command| {
        let id = RequestId { floor: position, nonce: position };
        position += 1;
        ledger.command(&Request { position, at_unix_ms: 0, by: key(by), id, command }).is_ok()
    };
    assert!(is_done("admin", remove_owner("ann", false)));
    let is_live =
        [its, bobs, granted_by_another].map(|cap| is_done("cy", Command::TopUp { cap, reads: 1 }));
    assert_eq!(is_live, [false, true, true]);
    assert_eq!(["ann", "bob"].map(|by| is_done(by, draw(pool))), [false, true]);
}
