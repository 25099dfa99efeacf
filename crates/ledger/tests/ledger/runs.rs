use countdown_model::Refusal;
use countdown_model::command::{Command, RunLocation};
use countdown_model::refill::RunStatus::*;
use countdown_model::refill::Verdict::*;

use crate::world::*;

#[test]
fn units_leave_the_window_only_on_proof_that_the_old_run_is_dead() {
    let cases = [((0, 0, 0), true), ((0, 1, 1), true), ((0, 0, 1), false), ((1, 1, 0), false)];
    for ((machine, boot, lock), dead) in cases {
        let mut world = World::new();
        let (cap, old) = (world.grant("ann", 100), world.runs["p0"]);
        world.refill("p0", report(cap, 0, 0, 48));
        world.start("p0", place(machine, boot, lock)).unwrap();
        assert!(world.out.iter().any(|(_, it)| (it.run, it.status) == (old, Superseded)));
        let units = world.show(cap).units;
        assert_eq!((units.forfeited, units.outstanding), if dead { (48, 0) } else { (0, 48) });
        assert_eq!(world.refill("p0", report(cap, 0, 0, 48)).0, if dead { 48 } else { 14 });
    }
}

#[test]
fn the_same_boot_and_lock_are_proof_whatever_the_machine_is_now_called() {
    for (lock, forfeited) in [(0, 48), (1, 0)] {
        let mut world = World::new();
        let cap = world.grant("ann", 100);
        world.refill("p0", report(cap, 0, 0, 48));
        let renamed = RunLocation { machine: place(1, 0, 0).machine, ..place(0, 0, lock) };
        world.start("p0", renamed).unwrap();
        assert_eq!(world.show(cap).units.forfeited, forfeited);
    }
}

#[test]
fn a_superseded_run_may_settle_but_gets_no_more() {
    let mut world = World::new();
    let (cap, old) = (world.grant("ann", 100), world.runs["p0"]);
    world.refill("p0", report(cap, 0, 0, 10));
    world.start("p0", place(1, 0, 0)).unwrap();
    for status in [Superseded, Ended] {
        let answer = world.batch("p0", old, vec![report(cap, 4, 6, 20)]);
        assert_eq!((answer.status, answer.updates[0].granted), (status, 10));
        assert_eq!((world.show(cap).units.served, world.show(cap).units.free), (4, 96));
    }
}

#[test]
fn a_later_run_on_the_first_machine_proves_the_first_run_dead() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    world.refill("p0", report(cap, 0, 0, 10));
    world.start("p0", place(1, 0, 0)).unwrap();
    world.start("p0", place(0, 5, 0)).unwrap();
    assert_eq!(world.show(cap).units.forfeited, 10);
}

#[test]
fn a_start_that_names_an_older_run_evicts_nobody() {
    let mut world = World::new();
    let old = world.runs["p0"];
    let new = world.start("p0", place(0, 0, 0)).unwrap();
    world.runs.insert("p0".into(), old);
    assert_eq!(world.start("p0", place(0, 0, 0)), Err(Refusal::Superseded));
    assert_eq!(world.batch("p0", new, Vec::new()).status, Serving);
}

#[test]
fn only_its_own_device_can_use_or_end_a_run_and_ending_forfeits() {
    let mut world = World::new();
    let (cap, run) = (world.grant("ann", 5), world.runs["p0"]);
    world.refill("p0", report(cap, 0, 0, 5));
    assert_eq!(world.batch("p1", run, vec![report(cap, 0, 5, 0)]).status, Ended);
    world.ok("p1", Command::EndRun { run });
    assert_eq!(world.refill("p1", report(cap, 0, 0, 1)), (0, Parked));
    world.pushes();
    world.ok("p0", Command::EndRun { run });
    assert_eq!(world.pushes(), [("p1", 0, Exhausted)]);
    assert_eq!(world.show(cap).units.forfeited, 5);
}

#[test]
fn a_removed_peer_keeps_its_units_until_it_settles_or_is_declared_destroyed() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    world.refill("p0", report(cap, 0, 0, 10));
    world.ok("admin", remove("p0", false));
    assert_eq!(world.refill("p0", report(cap, 3, 0, 30)), (10, NotAppointed));
    assert_eq!(world.show(cap).units.outstanding, 7);
    assert!(world.start("p0", place(0, 0, 0)).is_err());
    world.ok("admin", remove("p0", true));
    let units = world.show(cap).units;
    assert_eq!((units.served, units.outstanding, units.forfeited), (3, 0, 7));
}

#[test]
fn a_mirror_may_grant_only_itself_one_leaf_of_only_what_it_is_appointed_to() {
    let mut world = World::new();
    let scope = |path| countdown_model::Scope::parse([path]).unwrap();
    let repair = |to, path, leaves, for_mirror| {
        let mut issue = issue(&[to], 9);
        (issue.scope, issue.leaves) = (Some(scope(path)), Some(leaves));
        Command::Grant { share: name("reel"), issue, for_mirror }
    };
    world
        .ok("owner", Command::Appoint { share: name("reel"), peer: name("p0"), scope: scope("a") });
    for (by, command) in [
        ("ann", repair("ann", "a", 1, true)),
        ("p0", repair("p1", "a", 1, true)),
        ("p0", repair("p0", "b", 1, true)),
        ("p0", repair("p0", "a", 2, true)),
        ("p0", repair("p0", "a", 1, false)),
    ] {
        assert!(matches!(world.ask(by, command), Err(Refusal::Denied(_))));
    }
    let parent = world.issued("p0", repair("p0", "a", 1, true))[0];
    let onward = Command::Delegate { parent, issue: issue(&["bob"], 1), pooled: false };
    assert!(world.ask("p0", onward).is_err());
    world.ok("owner", Command::Revoke { cap: parent });

    world.ok("ann", Command::RevokeHolder { holder: name("p0") });
    world.ok("p0", repair("p0", "a", 1, true));
    world.ok("owner", Command::RevokeHolder { holder: name("p0") });
    assert!(matches!(world.ask("p0", repair("p0", "a", 1, true)), Err(Refusal::Denied(_))));
}

#[test]
fn a_dismissed_peer_is_turned_away_and_loses_its_mirror_capability() {
    let mut world = World::new();
    let mirror =
        |to| Command::Grant { share: name("reel"), issue: issue(&[to], 9), for_mirror: true };
    assert!(matches!(world.ask("owner", mirror("ann")), Err(Refusal::Denied(_))));
    let (copying, cap) = (world.issued("owner", mirror("p0"))[0], world.grant("ann", 100));
    let child = world.delegate(copying, "bob", 1, false);
    assert!(!world.show(child).terms.for_mirror);
    assert_eq!(world.refill("p0", report(cap, 0, 0, 60)), (48, Parked));
    world.ok("owner", Command::Dismiss { share: name("reel"), peer: name("p0") });
    assert_eq!(world.pushes(), [("p0", 48, NotAppointed)]);
    assert_eq!(world.refill("p0", report(cap, 48, 0, 60)), (48, NotAppointed));
    assert_eq!(world.refill("p1", report(copying, 0, 0, 1)), (0, Revoked));
}

#[test]
fn an_idle_run_is_told_of_its_removal_although_an_idle_check_precedes_the_commit() {
    let mut world = World::new();
    let run = world.runs["p0"];
    world.batch("p0", run, Vec::new());
    let id = world.next_request();
    let _ = world.submit("admin", id, remove("p0", false));
    world.leader.release_idle(&mut world.out);
    assert!(world.leader.may_notify(key("p0"), run));
    world.commit();
    assert!(world.out.iter().any(|(_, it)| (it.run, it.status) == (run, Superseded)));
    world.leader.release_idle(&mut world.out);
    assert!(!world.leader.may_notify(key("p0"), run));
}

#[test]
fn a_removed_devices_batches_make_commits_only_to_settle_units() {
    let mut world = World::new();
    let (cap, run) = (world.grant("ann", 100), world.runs["p0"]);
    world.refill("p0", report(cap, 0, 0, 10));
    world.ok("admin", remove("p0", false));
    let cases = [
        (12_345, 0, false, Ended),
        (world.runs["p1"], 0, false, Ended),
        (run, 0, false, Superseded),
        (run, 4, true, Superseded),
        (run, 4, false, Superseded),
        (run, 10, true, Superseded),
        (run, 10, false, Ended),
    ];
    for (run, served, commits, status) in cases {
        world.out.clear();
        let batch = world.next_batch(run, vec![report(cap, served, 0, 20)]);
        world.leader.refill(key("p0"), &batch, &mut world.out);
        assert_eq!(world.leader.has_entry(), commits, "run {run} has served {served}");
        world.commit();
        let (_, last) = world.out.last().unwrap();
        assert_eq!(last.status, status);
        assert!(status == Ended || last.logged == batch.sequence);
        assert_eq!(world.leader.uncommitted_bytes(), 0);
        let is_taken_twice = world.leader.refill(key("p0"), &batch, &mut world.out);
        assert!(!is_taken_twice || !world.leader.knows(key("p0"), run));
    }
    assert_eq!(world.units(cap), [90, 0, 10, 0]);
}

#[test]
fn a_run_is_told_to_stop_only_once_that_is_committed() {
    for (removed, proposed) in [(true, false), (true, true), (false, true)] {
        let mut world = World::new();
        let run = if removed { world.runs["p0"] } else { 12_345 };
        if removed {
            world.submit("admin", world.next_request(), remove("p0", true)).1.unwrap();
        }
        if proposed {
            world.propose();
        }
        world.out.clear();
        let batch = world.next_batch(run, Vec::new());
        world.leader.refill(key("p0"), &batch, &mut world.out);
        // A member's run may have been started under a later leader.
        assert_eq!(world.out, []);
        world.commit();
        assert!(world.out.iter().any(|(_, it)| (it.run, it.status) == (run, Ended)));
    }
}
