//! Several windows for one reader.

use countdown_model::command::{Command, Done, Issue};
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::{CapId, Name, Outcome, Refusal};

use crate::copies::publish;
use crate::following::{follow, named};
use crate::oversight::meters;
use crate::world::*;

fn add(cap: CapId, more: u32) -> Command {
    Command::AddWindows { caps: vec![cap], more }
}

fn open(world: &mut World, by: &str, cap: CapId) -> Vec<CapId> {
    world.issued(by, Command::OpenWindows { cap })
}

#[test]
fn only_the_issuer_adds_windows_and_one_revocation_ends_them_all() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    assert_eq!(open(&mut world, "ann", cap), []);
    assert_eq!(world.ask("ann", add(cap, 2)).unwrap_err().outcome(), Outcome::Denied);
    world.ok("owner", add(cap, 2));
    assert_eq!(world.ask("bob", Command::OpenWindows { cap }), Err(Refusal::NotYours));

    let further = open(&mut world, "ann", cap);
    assert_eq!((further.len(), open(&mut world, "ann", cap)), (2, further.clone()));
    assert_eq!(world.show(cap).worst_leak, 3 * 64);
    let Ok(Answer::Capabilities(held)) = world.query("ann", Query::Holdings { cursor: 0 }) else {
        panic!("no holdings")
    };
    assert_eq!(held.rows.len(), 1);

    further.iter().chain([&cap]).for_each(|it| world.fill_window(*it));
    assert_eq!(world.show(cap).units.free, 1_000 - 3 * 64);
    let receipt = world.revoke(cap);
    assert_eq!((receipt.revoked, receipt.outstanding), (3, 3 * 64));
    assert!(further.iter().all(|it| world.show(*it).state == CapState::Revoked));
    assert_eq!(world.ask("ann", Command::OpenWindows { cap }), Err(Refusal::Revoked));
}

#[test]
fn windows_stay_within_the_limit_on_leaves() {
    let mut world = World::new();
    let cap = world.issued("owner", grant(Issue { leaves: Some(3), ..issue(&["ann"], 100) }))[0];
    assert_eq!(world.ask("owner", add(cap, 3)).unwrap_err().outcome(), Outcome::Denied);
    world.ok("owner", add(cap, 2));
    let child = world.delegate(cap, "bob", 1, true);
    assert_eq!(open(&mut world, "ann", cap).len(), 1);
    world.revoke(child);
    assert_eq!(open(&mut world, "ann", cap).len(), 2);
    assert_eq!(world.show(cap).worst_leak, 3 * 64);
}

#[test]
fn a_renewal_keeps_the_number_of_windows_and_is_not_refused_for_them() {
    let mut world = World::new();
    let old = world.grant("ann", 100);
    world.ok("owner", add(old, 1));
    let window = open(&mut world, "ann", old)[0];
    assert!(world.ask("owner", Command::Renew { cap: window }).is_err());
    let Done::Renewed { cap, .. } = world.ok("owner", Command::RenewAlone { cap: old }) else {
        panic!("not renewed")
    };
    assert_eq!(world.show(window).state, CapState::Revoked);
    assert_eq!(open(&mut world, "ann", cap).len(), 1);
}

#[test]
fn each_member_of_a_team_gets_the_windows_of_its_grant() {
    let mut world = World::new();
    world.add_crew();
    let pool = world.grant_to_crew(500, 2);
    world.ok("owner", add(pool, 1));
    let leaf = world.leaf("bob", pool);
    let further = open(&mut world, "bob", leaf);
    assert_eq!(Vec::from_iter(further.iter().map(|it| world.show(*it).parent)), [Some(leaf)]);
    assert_eq!(world.revoke(pool).revoked, 3);
}

#[test]
fn a_late_window_reads_in_the_versions_of_its_parent_and_in_no_other() {
    let mut world = World::new();
    world.ok("owner", publish(2));
    let cap = world.issued("owner", follow(issue(&["ann"], 100)))[0];
    world.ok("owner", add(cap, 1));
    world.ok("owner", publish(3));
    let window = open(&mut world, "ann", cap)[0];
    assert_eq!([cap, window].map(|it| named(&world, it)), [[2, 3]; 2]);
}

#[test]
fn the_meters_name_the_job_and_count_all_its_windows() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    world.ok("owner", add(cap, 2));
    for window in open(&mut world, "ann", cap) {
        world.refill("p0", report(window, 0, 0, 8));
        world.refill("p0", report(window, 5, 0, 0));
    }
    let mut shown = meters(&world, "owner");
    shown.retain(|(_, cap, _)| cap.is_some());
    assert_eq!(shown, [("ann".into(), Some(cap), 10)]);
}

#[test]
fn a_command_that_would_change_only_one_window_is_refused_and_names_the_job() {
    let mut world = World::new();
    let job = world.grant("ann", 1_000);
    world.ok("owner", add(job, 1));
    let cap = open(&mut world, "ann", job)[0];
    let top_up = |units, leaves| Command::TopUpOfKind { cap, units, leaves, writes: false };
    for command in [Command::Revoke { cap }, top_up(5, None), top_up(0, Some(5)), add(cap, 1)] {
        let told = world.ask("owner", command).unwrap_err().to_string();
        assert!(told.contains(&format!("this is a window of {job}")), "{told}");
    }
    world.revoke(job);
    assert_eq!(world.revoke(cap).revoked, 0);
}

#[test]
fn a_window_is_no_way_to_revoke_a_job_that_was_renewed() {
    for is_a_teams in [false, true] {
        let mut world = World::new();
        world.add_crew();
        let grant = if is_a_teams { world.grant_to_crew(500, 2) } else { world.grant("bob", 500) };
        world.ok("owner", add(grant, 1));
        let job = if is_a_teams { world.leaf("bob", grant) } else { grant };
        let cap = open(&mut world, "bob", job)[0];
        world.ok("owner", Command::Renew { cap: grant });

        let told = world.ask("owner", Command::Revoke { cap }).unwrap_err().to_string();
        assert!(told.contains(&format!("this is a window of {job}")), "{told}");
        assert_eq!(world.revoke(job).revoked, 1);
        assert_eq!(world.revoke(cap).revoked, 0);
    }
}

#[test]
fn the_windows_that_an_owner_added_go_with_it_and_the_others_stay() {
    let owners = |add, remove| Command::ChangeOwners { share: name("reel"), add, remove };
    let endings = [remove("cy", false), owners(vec![], vec![name("cy")])];
    for (ending, case) in endings.iter().flat_map(|it| (0..8).map(move |case| (it, case))) {
        let [is_a_teams, is_renewed, is_upgraded] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut world = World::new();
        world.add_crew();
        world.ok("owner", owners(vec![name("cy")], vec![]));
        let to = if is_a_teams { "team:crew" } else { "bob" };
        let issue = Issue { to: vec![Name::of_holder(to).unwrap()], ..issue(&[], 1_000) };
        let mut cap = world.issued("owner", follow(issue))[0];
        world.ok("owner", add(cap, 1));
        world.ok("cy", add(cap, 3));
        if is_renewed {
            let Done::Renewed { cap: new, .. } = world.ok("owner", Command::Renew { cap }) else {
                panic!("not renewed")
            };
            cap = new;
        }
        if is_upgraded {
            world = World { runs: world.runs, ..World::on(world.ledger.rolled_back_to(9)) };
            world.position = 1_000;
        }
        let job = if is_a_teams { world.leaf("bob", cap) } else { cap };
        let windows = open(&mut world, "bob", job);
        windows.iter().for_each(|it| _ = world.refill("p0", report(*it, 0, 0, 8)));

        let receipt = world.receipt("admin", ending.clone());
        assert_eq!((receipt.revoked, receipt.outstanding), (3, 3 * 8), "{ending:?}, {case}");
        assert_eq!(world.receipt("admin", ending.clone()).outstanding, 3 * 8);
        assert_eq!((world.show(job).windows, open(&mut world, "bob", job)), (2, vec![windows[0]]));
        let told = world.query("admin", Query::TopUps { device: name("cy"), cursor: 0 });
        let Ok(Answer::TopUps(told)) = told else { panic!("{told:?}") };
        assert_eq!(Vec::from_iter(told.rows.iter().map(|it| it.id)), [cap]);
    }
}
