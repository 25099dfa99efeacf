//! The upgrade ends the access that release 0.6 left to a former owner through its team.

use super::roles::{join, publish, under_format};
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
