use countdown_model::CapId;
use countdown_model::command::Command;
use countdown_model::refill::Verdict::*;
use countdown_model::refill::{Batch, Report};

use crate::world::*;

fn greedy(cap: CapId) -> Report {
    Report { want: 64, ..report(cap, 0, 0, 1) }
}

#[test]
fn a_lone_peer_can_spend_exactly_the_count() {
    for count in [1, 2, 47, 48, 49, 63, 64, 65, 200] {
        let mut world = World::new();
        let cap = world.grant("ann", count);
        let mut served = 0;
        loop {
            let (granted, verdict) = world.refill("p0", report(cap, served, 0, 1_000));
            if verdict == Exhausted {
                break;
            }
            assert_eq!(granted - served, (count - served).min(48));
            served = granted;
        }
        assert_eq!((served, world.show(cap).units.served), (count, count));
    }
}

#[test]
fn a_full_window_parks_a_line_and_recalls_the_others_once() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    world.fill_window(cap);
    assert_eq!(world.refill("p3", report(cap, 0, 0, 5)), (1, Parked));
    assert_eq!(world.pushes(), [("p0", 0, Recall), ("p1", 0, Recall), ("p2", 0, Recall)]);
    assert_eq!(world.refill("p3", report(cap, 0, 0, 5)), (1, Parked));
    assert_eq!(world.pushes(), []);
    world.refill("p0", report(cap, 8, 40, 0));
    assert_eq!(world.pushes(), [("p3", 5, Open)]);
}

#[test]
fn a_second_peer_stocks_three_quarters_of_the_rest_and_its_waiting_reads_get_all_but_two() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    assert_eq!(world.refill("p0", greedy(cap)), (48, Open));
    assert_eq!(world.refill("p1", greedy(cap)), (1, Open));
    assert_eq!(world.refill("p1", report(cap, 1, 0, 17)), (15, Parked));
    assert_eq!(world.refill("p1", report(cap, 15, 0, 17)), (17, Open));
    // It has now served so much more than the first that it is the leaf's depot.
    assert_eq!(world.refill("p1", Report { want: 200, ..report(cap, 17, 0, 17) }), (17 + 12, Open));
}

#[test]
fn a_hopping_leafs_spare_units_are_shared_and_never_come_from_the_last_sixteen() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    world.hop(cap);
    assert_eq!(world.refill("p0", greedy(cap)), (48, Open));
    assert_eq!(world.refill("p1", greedy(cap)), (1, Open));
    let second = world.update("p0", Report { want: 200, ..report(cap, 48, 0, 49) });
    assert_eq!(second.granted, 48 + 24);
}

#[test]
fn spare_units_taper_near_the_end_of_a_count() {
    let mut world = World::new();
    let cap = world.grant("ann", 10);
    assert_eq!(world.refill("p0", greedy(cap)), (5, Open));
    assert_eq!(world.refill("p1", greedy(cap)), (1, Open));
}

#[test]
fn lines_parked_on_a_dry_pool_are_served_in_order_then_told_it_is_exhausted() {
    let mut world = World::new();
    let pool = world.grant("ann", 2);
    let [a, b, c] = [(); 3].map(|()| world.delegate(pool, "bob", 100, true));
    world.refill("p0", report(a, 0, 0, 2));
    assert_eq!(world.refill("p2", report(b, 0, 0, 1)), (0, Parked));
    assert_eq!(world.refill("p1", report(c, 0, 0, 1)), (0, Parked));
    assert_eq!(world.pushes(), [("p0", 0, Recall)]);
    // p0 cannot take back what it returns: it is last in the queue.
    assert_eq!(world.refill("p0", report(a, 1, 1, 3)), (2, Parked));
    assert_eq!(world.pushes(), [("p2", 1, Recall)]);
    world.refill("p2", report(b, 1, 0, 1));
    assert_eq!(world.pushes(), [("p0", 0, Exhausted), ("p1", 0, Exhausted)]);
    assert_eq!(world.ledger.totals().lines, 0);
}

#[test]
fn a_leaf_whose_window_is_stuck_holds_up_no_other_leaf_of_its_pool() {
    let mut world = World::new();
    let pool = world.grant("ann", 1_000);
    let [stuck, other] = [(); 2].map(|()| world.delegate(pool, "bob", 500, true));
    world.fill_window(stuck);
    assert_eq!(world.refill("p3", report(stuck, 0, 0, 9)), (1, Parked));
    assert_eq!(world.refill("p3", Report { line: 2, ..greedy(other) }), (48, Open));
}

#[test]
fn a_pooled_ceiling_binds_its_whole_subtree_and_a_top_up_wakes_it() {
    let mut world = World::new();
    let pool = world.grant("ann", 1_000);
    let team = world.delegate(pool, "bob", 5, true);
    let member = world.delegate(team, "cy", 100, false);
    assert!(world.show(member).pooled);
    assert_eq!(world.refill("p0", report(member, 0, 0, 9)), (5, Parked));
    world.ok("ann", Command::TopUp { cap: team, reads: 10 });
    assert_eq!(world.pushes(), [("p0", 9, Open)]);
    assert_eq!((world.show(pool).units.free, world.show(team).units.free), (991, 6));
}

#[test]
fn a_repeated_or_overtaken_batch_changes_nothing() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    let empty = world.next_batch(world.runs["p0"], Vec::new());
    let batch = |sequence, report| Batch { sequence, reports: vec![report], ..empty.clone() };
    world.apply("p0", &batch(1, report(cap, 0, 0, 4)));
    world.apply("p0", &batch(3, report(cap, 4, 0, 4)));
    let before = bytes(&world.ledger);
    world.out.clear();
    world.apply("p0", &batch(1, report(cap, 0, 0, 4)));
    world.apply("p0", &batch(2, report(cap, 0, 0, 9)));
    assert!(before == bytes(&world.ledger) && world.out.is_empty());
}

#[test]
fn a_lost_grant_is_found_again_and_a_closed_line_reopens_at_its_totals() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    world.refill("p0", report(cap, 0, 0, 6));
    assert_eq!(world.refill("p0", report(cap, 0, 0, 0)), (6, Open));
    world.refill("p0", report(cap, 4, 2, 0));
    assert_eq!(world.ledger.totals().lines, 0);
    assert_eq!(world.refill("p0", report(cap, 4, 2, 7)), (7, Open));
    let units = world.show(cap).units;
    assert_eq!((units.served, units.outstanding, units.free), (4, 1, 95));
}

#[test]
fn impossible_totals_move_no_unit() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    world.refill("p0", report(cap, 0, 0, 6));
    world.refill("p0", report(cap, 2, 1, 6));
    let before = world.show(cap);
    for (served, returned) in [(6, 1), (1, 1), (2, 0), (u64::MAX, 1), (u64::MAX, 0)] {
        assert_eq!(world.refill("p0", report(cap, served, returned, u64::MAX)).1, Parked);
        assert_eq!(world.refill("p0", report(cap, 2, 1, 6)), (6, Open));
    }
    world.refill("p1", report(cap, u64::MAX - 1, 0, u64::MAX));
    assert_eq!(world.show(cap), before);
}

#[test]
fn several_lines_of_one_run_share_its_three_quarters() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    let reports = (0..100).map(|line| Report { line, ..report(cap, 0, 0, 30) });
    world.batch("p0", world.runs["p0"], reports.collect());
    assert_eq!(world.show(cap).units.outstanding, 48);
    // The second line is both open and parked.
    assert_eq!((world.ledger.totals().lines, world.leader.parked()), (2, 7));
}

#[test]
fn terms_and_units_go_only_to_an_appointed_peer_that_names_the_holder() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    let claim = |by| Report { reader: Some(Box::new(key(by))), ..report(cap, 0, 0, 1) };
    let wrong = world.update("p0", claim("bob"));
    assert_eq!((wrong.granted, wrong.verdict, wrong.terms), (0, NotYours, None));
    assert_eq!(world.update("p0", claim("ann")).terms.unwrap().holder, key("ann"));
    world.start("cy", place(9, 0, 0)).unwrap();
    let outsider = world.update("cy", claim("ann"));
    assert_eq!((outsider.granted, outsider.verdict, outsider.terms), (0, NotAppointed, None));
    assert_eq!(world.refill("p0", report(CapId([3; 8]), 0, 0, 1)), (0, Unknown));
}

#[test]
fn a_push_never_contradicts_a_later_answer_in_the_same_batch() {
    let mut world = World::new();
    let pool = world.grant("ann", 3);
    let [a, b] = [(); 2].map(|()| world.delegate(pool, "bob", 100, true));
    let second = |need| Report { line: 2, ..report(b, 0, 0, need) };
    world.batch("p0", world.runs["p0"], vec![report(a, 0, 0, 3), second(2)]);
    world.pushes();
    let answer = world.batch("p0", world.runs["p0"], vec![report(a, 0, 1, 0), second(1)]);
    assert_eq!((answer.updates[1].granted, answer.updates[1].verdict), (1, Open));
    assert_eq!(world.pushes(), []);
}

#[test]
fn a_pooled_child_is_shown_who_holds_the_rest_of_a_count_that_has_run_dry() {
    for (reads, holders) in [(8, vec!["p0"]), (1_000, Vec::new())] {
        let mut world = World::new();
        let pool = world.grant("ann", reads);
        let [first, second] = [(); 2].map(|()| world.delegate(pool, "bob", reads, true));
        assert!(world.refill("p0", report(first, 0, 0, 8)).0 >= 8);
        let view = world.show(second);
        assert!(view.held_by.is_empty());
        assert_eq!(Vec::from_iter(view.pool_held_by.iter().map(|it| it.as_str())), holders);
    }
}
