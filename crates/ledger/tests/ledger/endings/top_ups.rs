//! What becomes of the reads that an owner added to capabilities of others.

use countdown_ledger::Ledger;
use countdown_model::command::Issue;
use countdown_model::refill::Verdict;
use proptest::prelude::*;

use super::roles::{before_the_upgrade, join, publish, under_format};
use super::*;

fn with_co_owner() -> World {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    world
}

fn top_up(cap: CapId) -> Command {
    Command::TopUp { cap, reads: 1_000 }
}

/// `None` if it is revoked.
fn count(world: &World, cap: CapId) -> Option<u64> {
    world.is_live(cap).then(|| world.show(cap).units.granted)
}

#[test]
fn a_removal_takes_back_what_is_free_and_revokes_what_has_used_some() {
    let mut world = with_co_owner();
    let [idle, within, spent, passed, others] = [5, 100, 5, 5, 5].map(|it| world.grant("bob", it));
    [idle, within, spent, passed].iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
    world.ok("owner", top_up(others));
    world.refill("p0", report(within, 0, 0, 9));
    world.refill("p0", report(spent, 0, 0, 9));
    world.refill("p0", report(spent, 6, 0, 15));
    let child = world.delegate(passed, "cy", 500, false);
    let idle = world.renew(idle);

    let Done::Removed { receipt, .. } = world.ok("admin", remove("ann", false)) else { panic!() };
    assert_eq!((receipt.revoked, receipt.outstanding), (3, 9));
    assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 9);
    world.ok("admin", remove("ann", false));
    let counts = [idle, within, spent, passed, child, others].map(|cap| count(&world, cap));
    assert_eq!(counts, [Some(5), Some(100), None, None, None, Some(1_005)]);

    let told = |by| match world.query(by, Query::TopUps { device: name("ann"), cursor: 0 }) {
        Ok(Answer::TopUps(it)) => Vec::from_iter(it.rows.iter().map(|it| (it.id, it.revoked))),
        other => panic!("{other:?}"),
    };
    assert_eq!(told("admin"), [(within, false), (spent, true), (passed, true), (idle, false)]);
    assert_eq!(told("cy"), []);
}

#[test]
fn reads_that_rest_on_a_peer_are_recalled_and_the_job_keeps_its_own() {
    for (by, ending) in [("admin", remove("ann", false)), ("owner", change_owners(&[], &["ann"]))] {
        // The peer spends none, some or all of its 48 units before it gives the rest back.
        for (served, granted) in
            [(0, Some(100)), (20, Some(100)), (30, Some(100)), (31, None), (48, None)]
        {
            let mut world = with_co_owner();
            let cap = world.issued("owner", following("bob"))[0];
            world.ok("ann", top_up(cap));
            world.refill("p0", report(cap, 0, 0, 40));
            world.refill("p0", report(cap, 40, 0, 70));
            world.refill("p0", report(cap, 70, 0, 118));
            world.pushes();

            let receipt = world.receipt(by, ending.clone());
            assert_eq!((receipt.revoked, receipt.outstanding), (0, 48));
            assert_eq!(world.pushes(), [("p0", 0, Verdict::Recall)]);
            world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
            world.elect();
            assert_eq!(world.receipt(by, ending.clone()).outstanding, 48);
            assert_eq!(world.refill("p1", report(cap, 0, 0, 1)), (0, Verdict::Parked));

            world.refill("p0", report(cap, 70 + served, 48 - served, 0));
            assert_eq!(world.receipt(by, ending.clone()).outstanding, 0);
            assert_eq!(count(&world, cap), granted);
            let Some(granted) = granted else { continue };
            world.ok("owner", top_up(cap));
            world.refill("p2", report(cap, 0, 0, 1));
            world.refill("p2", report(cap, 1, 0, 0));
            assert_eq!(count(&world, cap), Some(granted + 1_000));
        }
    }
}

#[test]
fn a_peer_is_recalled_until_the_debt_is_paid_and_no_longer() {
    let mut world = with_co_owner();
    let cap = world.grant("bob", 20);
    world.ok("ann", top_up(cap));
    world.refill("p0", report(cap, 0, 0, 48));
    world.ok("admin", remove("ann", false));
    assert_eq!(world.refill("p0", report(cap, 0, 24, 0)).1, Verdict::Recall);
    assert_eq!(world.refill("p0", report(cap, 0, 36, 0)).1, Verdict::Open);
}

#[test]
fn a_debt_that_is_forfeited_takes_nothing_from_a_later_top_up() {
    let mut world = with_co_owner();
    let cap = world.grant("bob", 12);
    world.ok("ann", top_up(cap));
    world.refill("p0", report(cap, 0, 0, 48));
    world.ok("admin", remove("ann", false));
    world.ok("owner", top_up(cap));
    world.ok("admin", remove("p0", true));
    assert_eq!(world.show(cap).units.free, 1_000);
}

#[test]
fn what_a_child_owes_counts_for_its_parent() {
    for pooled in [false, true] {
        let mut world = with_co_owner();
        let parent = world.grant("bob", 5);
        let child = world.delegate(parent, "cy", 5, pooled);
        [parent, child].iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
        world.refill("p0", report(child, 0, 0, 30));
        assert_eq!(world.receipt("admin", remove("ann", false)).outstanding, 30);
        world.refill("p0", report(child, 2, 28, 0));
        assert_eq!([parent, child].map(|cap| count(&world, cap)), [Some(5); 2]);
        assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 0);
    }
}

#[test]
fn a_renewal_hides_no_owed_read_from_the_wait() {
    let mut world = with_co_owner();
    let cap = world.grant("bob", 5);
    world.ok("ann", top_up(cap));
    world.refill("p0", report(cap, 0, 0, 30));
    world.ok("admin", remove("ann", false));
    let renewed = world.renew(cap);
    assert_eq!(count(&world, renewed), Some(0));
    assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 30);
    world.refill("p0", report(cap, 0, 30, 0));
    assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 0);
}

proptest! {
    /// A tree of four whose own count is 60, with units on a peer for each.
    #[test]
    fn a_count_stays_above_its_own_only_by_reads_that_a_wait_was_told_of(
        shape in any::<[(bool, bool); 3]>(),
        added in prop::array::uniform4(0..40u64),
        held in prop::array::uniform4(0..48u64),
        reports in prop::collection::vec((0..4usize, 0..9u64, 0..9u64, 0..20u64), 0..40),
    ) {
        let mut world = with_co_owner();
        let mut caps = vec![world.grant("bob", 60)];
        for (is_sibling, pooled) in shape {
            let parent = caps[if is_sibling { 0 } else { caps.len() - 1 }];
            let issue = Issue { leaves: Some(4 - caps.len() as u32), ..issue(&["bob"], 20 - 4 * caps.len() as u64) };
            if let Ok(Done::Issued(ids)) = world.ask("bob", Command::Delegate { parent, issue, pooled }) {
                caps.push(ids[0]);
            }
        }
        for (cap, reads) in caps.iter().zip(added) {
            let _ = world.ask("ann", Command::TopUp { cap: *cap, reads });
        }
        // Served, returned and granted.
        let mut lines = Vec::from_iter(caps.iter().zip(held).map(|(cap, units)| {
            [0, 0, world.refill("p0", report(*cap, 0, 0, units)).0]
        }));
        let (mut out, mut leaked) = (world.receipt("admin", remove("ann", false)).outstanding, 0);
        let drain = (0..caps.len()).map(|at| (at, 0, 64, 0));
        for (at, served, returned, more) in reports.into_iter().chain(drain) {
            let (cap, line) = (caps[at % caps.len()], &mut lines[at % caps.len()]);
            let served = served.saturating_sub(6).min(line[2] - line[0] - line[1]);
            (line[0], leaked) = (line[0] + served, leaked + served.min(out));
            line[1] += returned.min(line[2] - line[0] - line[1]);
            let report = report(cap, line[0], line[1], line[2] + more);
            line[2] = world.refill("p0", report).0.max(line[2]);
            out = world.outstanding(Query::OutstandingFor(name("ann")));
            let granted = count(&world, caps[0]).unwrap_or(60);
            prop_assert!((60..=60 + leaked + out).contains(&granted));
        }
        prop_assert_eq!(out, 0);
    }
}

#[test]
fn reads_that_were_moved_to_a_child_go_back_before_its_parent_is_judged() {
    let mut world = with_co_owner();
    let parent = world.grant("bob", 50);
    let [reserved, pooled] = [false, true].map(|pooled| world.delegate(parent, "cy", 5, pooled));
    [parent, reserved, pooled].iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
    world.ok("admin", remove("ann", false));
    assert_eq!([parent, reserved, pooled].map(|cap| count(&world, cap)), [50, 5, 5].map(Some));
    assert_eq!(world.show(parent).units.free, 45);
}

#[test]
fn top_ups_pass_to_an_heir_and_end_with_it() {
    let mut world = with_co_owner();
    let cap = world.grant("bob", 5);
    world.ok("ann", top_up(cap));
    world.ok("admin", transfer("ann", "cy"));
    assert_eq!(count(&world, cap), Some(1_005));
    world.ok("admin", remove("cy", false));
    assert_eq!(count(&world, cap), Some(5));
}

#[test]
fn a_former_owners_top_ups_end_as_its_grants_do() {
    for keeps in [false, true] {
        let mut world = with_co_owner();
        let follows = world.issued("owner", following("bob"))[0];
        let caps = [world.grant("ann", 100), follows, world.grant("bob", 100)];
        caps.iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
        world.ok("owner", remove_owner("ann", keeps));
        let expected = [100, if keeps { 1_100 } else { 100 }, 1_100];
        assert_eq!(caps.map(|cap| count(&world, cap)), expected.map(Some));
    }
}

#[test]
fn counts_that_one_entry_has_no_time_to_lower_are_revoked() {
    let mut world = with_co_owner();
    let caps = world.issued("owner", grant(issue(&["bob"; 20], 5)));
    caps.iter().for_each(|cap| _ = world.ok("ann", top_up(*cap)));
    world.set_slice(1);
    world.ok("admin", remove("ann", false));
    let counts = Vec::from_iter(caps.iter().map(|cap| count(&world, *cap)));
    assert_eq!(counts, [[None; 4].as_slice(), &[Some(5); 16]].concat());
}

#[test]
fn a_top_up_that_release_0_4_recorded_ends_too() {
    let mut history = ["ann", "bob"].map(join).concat();
    history.extend([
        ("admin", publish(1)),
        ("admin", change_owners(&["ann"], &[])),
        ("admin", grant(issue(&["bob"], 5))),
    ]);
    let Some(Done::Issued(first)) = before_the_upgrade(&history).1.pop() else { panic!() };
    history.extend([("ann", top_up(first[0])), ("admin", Command::Renew { cap: first[0] })]);
    let (ledger, results) = before_the_upgrade(&history);
    let [.., Done::Renewed { cap, .. }] = results[..] else { panic!() };
    let mut world = World::on(ledger);
    world.ok("admin", remove("ann", false));
    assert_eq!(count(&world, cap), Some(5));
}

#[test]
fn a_later_top_up_pays_only_for_owed_reads_that_were_served() {
    // The silent peer has 48 units, of which 36 are owed. It is lost, or reports what it served.
    for (served, left) in [(None, 30), (Some(0), 42), (Some(10), 32), (Some(40), 2)] {
        let mut world = with_co_owner();
        let cap = world.grant("bob", 12);
        world.ok("ann", top_up(cap));
        world.refill("p0", report(cap, 0, 0, 48));
        world.ok("admin", remove("ann", false));
        world.ok("owner", Command::TopUp { cap, reads: 40 });
        for read in 0..10 {
            assert!(world.refill("p1", report(cap, read, 0, read + 1)).0 > read);
        }
        let granted = world.refill("p1", report(cap, 10, 0, 0)).0;
        world.refill("p1", report(cap, 10, granted - 10, 0));
        assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 48);
        match served {
            None => _ = world.ok("admin", remove("p0", true)),
            Some(served) => _ = world.refill("p0", report(cap, served, 48 - served, 0)),
        }
        assert_eq!(world.show(cap).units.free, left);
        assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 0);
    }
}

proptest! {
    /// The leaver topped up a grant and its child. Then the grant is topped up again.
    #[test]
    fn after_a_later_top_up_a_count_keeps_what_the_others_gave_and_at_most_what_was_lost(
        pooled in any::<bool>(),
        held in prop::array::uniform2(1..48u64),
        is_lost in any::<bool>(),
        reports in prop::collection::vec((0..4usize, 0..3u64, 0..9u64, 0..9u64), 0..40),
    ) {
        let mut world = with_co_owner();
        let parent = world.grant("bob", 10);
        let caps = [parent, world.delegate(parent, "cy", 5, pooled)];
        world.ok("ann", top_up(parent));
        world.ok("ann", Command::TopUp { cap: caps[1], reads: 100 });
        // Served, returned and granted, of each capability at `p0` and then at `p1`.
        let mut lines = [[0; 3]; 4];
        for at in 0..2 {
            lines[at][2] = world.refill("p0", report(caps[at], 0, 0, held[at])).0;
        }
        world.ok("admin", remove("ann", false));
        world.ok("owner", Command::TopUp { cap: parent, reads: 500 });
        let drain = (0..4).map(|at| (at, 0, 64, 0));
        for (at, served, returned, more) in reports.into_iter().chain(drain.clone()).chain(drain) {
            if is_lost && at < 2 {
                continue;
            }
            let (cap, peer, line) = (caps[at % 2], ["p0", "p1"][at / 2], &mut lines[at]);
            line[0] += served.min(line[2] - line[0] - line[1]);
            line[1] += returned.min(line[2] - line[0] - line[1]);
            line[2] = world.refill(peer, report(cap, line[0], line[1], line[2] + more)).0.max(line[2]);
        }
        world.ok("admin", remove("p0", true));
        world.ok("admin", remove("p1", true));
        prop_assert_eq!(world.outstanding(Query::OutstandingFor(name("ann"))), 0);
        let (units, lost) = (world.show(parent).units, world.ledger.totals().forfeited);
        prop_assert!((510..=510 + lost).contains(&units.granted), "{units:?}");
        // Only the job's own ten can have gone with the lost peer.
        let served = world.ledger.totals().served;
        let drained = lines[2..].iter().all(|line| line[0] + line[1] == line[2]);
        prop_assert!(!drained || units.free + served >= 500, "{units:?}");
    }
}

fn add_leaves(cap: CapId, leaves: u32) -> Command {
    Command::AddLeaves { cap, leaves, reads: 0 }
}

#[test]
fn added_leaves_end_too_and_a_capability_that_needs_them_is_revoked() {
    let mut world = with_co_owner();
    let two = grant(Issue { leaves: Some(2), ..issue(&["bob"; 3], 100) });
    let [idle, within, beyond] = world.issued("owner", two)[..] else { panic!() };
    [idle, within, beyond].iter().for_each(|cap| _ = world.ok("ann", add_leaves(*cap, 1_000)));
    world.ok("owner", add_leaves(idle, 3));
    let idle = world.renew(idle);
    let [child, ..] = [within, beyond, beyond].map(|cap| world.delegate(cap, "cy", 9, false));
    world.ok("admin", remove("ann", false));

    assert_eq!([idle, within].map(|cap| world.show(cap).leaves), [5, 2]);
    assert_eq!([idle, within, beyond].map(|cap| world.is_live(cap)), [true, true, false]);
    let lend = Command::Delegate { parent: child, issue: issue(&["bob"], 1), pooled: false };
    assert!(world.ask("cy", lend).is_err() && world.ask("bob", add_leaves(child, 1)).is_err());
}

#[test]
fn leaves_that_release_0_5_recorded_end_too() {
    let mut history = ["ann", "bob"].map(join).concat();
    history.extend([
        ("admin", publish(1)),
        ("admin", change_owners(&["ann"], &[])),
        ("admin", grant(issue(&["bob"], 5))),
    ]);
    let Some(Done::Issued(caps)) = under_format(6, &history).1.pop() else { panic!() };
    history.push(("ann", Command::AddLeaves { cap: caps[0], leaves: 1_000, reads: 7 }));
    let mut world = World::on(under_format(6, &history).0);
    world.ok("admin", remove("ann", false));
    assert_eq!((count(&world, caps[0]), world.show(caps[0]).leaves), (Some(5), 16));
}
