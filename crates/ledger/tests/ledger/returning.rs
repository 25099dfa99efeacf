//! A command or a read that lacks only units which may yet come back waits for them.

use countdown_ledger::unfinished;
use countdown_model::command::{Command, Issue};
use countdown_model::query::CapState;
use countdown_model::refill::{Report, Verdict};
use countdown_model::{CapId, Refusal};

use crate::teams::to_crew;
use crate::world::*;

fn lend(parent: CapId, reads: u64, pooled: bool) -> Command {
    Command::Delegate { parent, issue: issue(&["ann"], reads), pooled }
}

#[test]
fn every_command_that_sets_units_aside_waits_for_them_wherever_they_rest() {
    let commands: [fn(CapId, CapId, u64) -> Command; 5] = [
        |parent, _, reads| lend(parent, reads, false),
        |parent, _, reads| {
            let issue = issue(&["ann"], reads);
            Command::DelegateOfKind { parent, issue, pooled: false, pin: true, writes: false }
        },
        |_, cap, reads| Command::TopUp { cap, reads },
        |_, cap, reads| Command::AddLeaves { cap, leaves: 1, reads },
        |_, cap, units| Command::TopUpOfKind { cap, units, leaves: Some(1), writes: false },
    ];
    // Whether each level down to the leaf is pooled, and whether the first is then revoked.
    let places: [(&[bool], bool); 6] = [
        (&[], false),
        (&[true], false),
        (&[true], true),
        (&[false], true),
        (&[false, false], true),
        (&[false, true], true),
    ];
    for (command, (levels, is_revoked)) in
        commands.into_iter().flat_map(|it| places.map(|place| (it, place)))
    {
        for is_teams in [false, true] {
            let mut world = World::new();
            world.add_crew();
            let holder = if is_teams { to_crew(31, 16) } else { issue(&["ann"], 31) };
            let parent = world.issued("owner", grant(holder))[0];
            let mut way = vec![if is_teams { world.leaf("ann", parent) } else { parent }];
            let issue = Issue { leaves: Some(1), ..issue(&["bob"], 1) };
            let child = world.issued("ann", Command::Delegate { parent, issue, pooled: false })[0];
            for &pooled in levels {
                way.push(world.issued("ann", lend(way[way.len() - 1], 30, pooled))[0]);
            }
            let leaf = way[way.len() - 1];
            assert_eq!(world.refill("p0", report(leaf, 0, 0, 20)).0, 20);
            is_revoked.then(|| world.revoke(way[1]));

            let too_many = world.submit("ann", world.next_request(), command(parent, child, 31)).1;
            assert_eq!(too_many, Err(Refusal::TooFewLeft { asked: 31, free: 10 }));
            let (request, command) = (world.next_request(), command(parent, child, 28));
            assert_eq!(world.submit("ann", request, command.clone()).1, Err(unfinished()));
            world.refill("p0", report(leaf, 2, 18, 0));
            world.send("ann", request, &command).unwrap();
        }
    }
}

#[test]
fn a_count_is_used_up_only_once_its_revoked_childs_units_are_gone() {
    // The child's peer gives one unit back, serves them all, or is lost.
    for (served, heard) in [
        (Some(8), ("p1", 1, Verdict::Open)),
        (Some(9), ("p1", 0, Verdict::Exhausted)),
        (None, ("p1", 0, Verdict::Exhausted)),
    ] {
        let mut world = World::new();
        let parent = world.grant("ann", 9);
        let child = world.delegate(parent, "bob", 9, false);
        world.refill("p0", report(child, 0, 0, 9));
        assert_eq!(world.refill("p1", report(parent, 0, 0, 1)), (0, Verdict::Exhausted));
        world.revoke(child);
        assert_eq!(world.refill("p1", report(parent, 0, 0, 1)), (0, Verdict::Parked));
        assert_eq!(world.show(parent).state, CapState::Live);
        world.pushes();
        match served {
            Some(served) => _ = world.refill("p0", report(child, served, 9 - served, 0)),
            None => _ = world.ok("admin", remove("p0", true)),
        }
        assert_eq!(world.pushes(), [heard]);
    }
}

fn busy(cap: CapId) -> Report {
    Report { want: 48, recent: 1_000, depots: 1, ..report(cap, 0, 0, 1) }
}

#[test]
fn a_reader_gets_no_spare_units_that_a_delegation_under_way_will_need() {
    for (count, gets_spares) in [(2_010, false), (20_000, true)] {
        let mut world = World::new();
        world.set_slice(4);
        let parent = world.grant("ann", count);
        let command = Command::Delegate { parent, issue: issue(&["bob"; 10], 200), pooled: false };
        let request = world.next_request();
        assert_eq!(world.submit("ann", request, command.clone()).1, Err(unfinished()));
        assert_eq!(world.refill("p0", busy(parent)).0 > 1, gets_spares);
        world.send("ann", request, &command).unwrap();
        assert_eq!(world.ledger.totals().revoked_records, 0);
    }
}

#[test]
fn a_later_top_up_does_not_pay_for_a_stopped_reserve_and_that_reserve_is_never_read() {
    for is_first_lost in [false, true] {
        let mut world = World::new();
        let add = vec![name("ann")];
        world.ok("owner", Command::ChangeOwners { share: name("reel"), add, remove: Vec::new() });
        let cap = world.grant("bob", 1);
        world.ok("ann", Command::TopUp { cap, reads: 100_000 });
        let jobs = ["p0", "p1"].map(|peer| {
            let job = world.delegate(cap, "cy", 100_000, true);
            (job, world.refill(peer, busy(job)).0)
        });
        assert!(jobs.iter().all(|(_, reserve)| *reserve > 500));
        world.ok("admin", remove("ann", false));
        world.ok("owner", Command::TopUp { cap, reads: 100 });
        for read in 0..60 {
            assert_eq!(world.refill("p2", report(cap, read, 0, read + 1)).0, read + 1);
        }
        world.refill("p2", report(cap, 60, 0, 0));
        match is_first_lost {
            true => _ = world.ok("admin", remove("p0", true)),
            false => _ = world.refill("p0", report(jobs[0].0, 0, jobs[0].1, 0)),
        }
        assert_eq!(world.show(cap).units.free, 40);
        world.refill("p1", report(jobs[1].0, 0, jobs[1].1, 0));
        // The job's own unit lay in those reserves.
        assert_eq!(world.show(cap).units.free, if is_first_lost { 40 } else { 41 });
    }
}
