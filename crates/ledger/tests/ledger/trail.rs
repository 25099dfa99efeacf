//! What the audit trail says of capabilities that were delegated further.

use std::collections::BTreeMap;

use countdown_model::command::{Command, Done};
use countdown_model::query::{Answer, AuditAction, AuditFilter, AuditRecord, Query};
use countdown_model::{CapId, GroupId, Refusal};

use crate::teams::{add_manager, add_team, remove_crew};
use crate::world::*;

fn trail(world: &World, by: &str, cap: Option<CapId>, device: Option<&str>) -> Vec<AuditRecord> {
    let (mut records, mut next) = (Vec::new(), Some(0));
    while let Some(cursor) = next {
        let query = Query::Audit { filter: AuditFilter::about(cap, device.map(name)), cursor };
        let Ok(Answer::Audit(page)) = world.query(by, query) else { panic!("no trail") };
        records.extend(page.rows);
        next = page.next;
    }
    records
}

/// Served and forfeited, with each capability counted once.
fn total(records: &[AuditRecord]) -> (u64, u64) {
    let caps: BTreeMap<_, _> = records.iter().map(|record| (record.cap, record)).collect();
    caps.values().fold((0, 0), |sum, it| (sum.0 + it.served, sum.1 + it.forfeited))
}

#[test]
fn a_trail_has_its_descendants_reads_and_its_ancestors_revocation_even_once_they_are_collected() {
    for pooled in [false, true] {
        let mut world = World::new();
        world.admit("dee");
        let root = world.grant("ann", 100);
        let middle = world.delegate(root, "bob", 50, pooled);
        let leaf = world.delegate(middle, "cy", 30, pooled);
        world.refill("p0", report(leaf, 0, 0, 24));
        world.refill("p0", report(leaf, 20, 0, 4));
        assert_eq!(trail(&world, "cy", Some(leaf), None)[0].outstanding, 4);
        world.ok("p0", Command::EndRun { run: world.runs["p0"] });
        world.revoke(root);

        assert_whole(&world, root, leaf);
        world.checked = false;
        for _ in 0..7 {
            world.issued("owner", grant(issue(&["p3"; 20_000], 1)));
            world.ok("p3", Command::RevokeHolder { holder: name("p3") });
            if world.query("owner", Query::Capability(root)).is_err() {
                break;
            }
        }
        assert!(world.query("owner", Query::Capability(root)).is_err(), "it was not collected");
        assert_whole(&world, root, leaf);
    }
}

fn assert_whole(world: &World, root: CapId, leaf: CapId) {
    for by in ["admin", "ann"] {
        assert_eq!(total(&trail(world, by, Some(root), None)), (20, 4));
        assert_eq!(total(&trail(world, by, None, Some("ann"))), (20, 4));
    }
    assert_eq!(trail(world, "dee", Some(root), None), []);
    for (by, cap, device) in
        [("admin", Some(leaf), None), ("admin", None, Some("cy")), ("cy", None, None)]
    {
        let mut ends = trail(world, by, cap, device);
        ends.retain(|record| record.action == AuditAction::Revoked);
        let [end] = &ends[..] else { panic!("{ends:?}") };
        assert_eq!(
            (end.cap, end.revoked_with, &end.by),
            (Some(leaf), Some(root), &Some(name("owner")))
        );
    }
}

#[test]
fn a_trail_follows_renewals_even_after_a_restore_has_forgotten_them() {
    for slice in [1, 2_048] {
        let mut world = World::new();
        world.set_slice(slice);
        let mut chain = vec![world.grant("ann", 100)];
        for served in [1, 2, 4] {
            let cap = *chain.last().unwrap();
            let (child, other) = (world.delegate(cap, "bob", 9, false), world.grant("ann", 9));
            for cap in [child, other] {
                world.refill("p0", report(cap, 0, 0, served));
                world.refill("p0", report(cap, served, 0, 0));
            }
            let Done::Renewed { cap, .. } = world.ok("admin", Command::Renew { cap }) else {
                panic!()
            };
            chain.push(cap);
        }
        let restored = World::on(world.ledger.restored_as(GroupId([8; 16]), |_| true));
        for world in [&world, &restored] {
            let served = chain.iter().map(|cap| total(&trail(world, "admin", Some(*cap), None)).0);
            assert_eq!(Vec::from_iter(served), [7, 6, 4, 0]);
        }
    }
}

#[test]
fn the_trail_of_a_capability_is_searched_from_its_issue() {
    let mut world = World { checked: false, ..World::new() };
    (0..2).for_each(|_| drop(world.issued("owner", grant(issue(&["cy"; 15_000], 1)))));
    let cap = world.grant("ann", 9);
    let trail =
        world.query("ann", Query::Audit { filter: AuditFilter::about(Some(cap), None), cursor: 0 });
    assert!(
        matches!(trail, Ok(Answer::Audit(page)) if page.rows.len() == 1 && page.next.is_none())
    );
}

/// The same trail after a restore, after an upgrade from format 7, and after a restore of that format.
fn with_its_heirs(world: World) -> [World; 4] {
    let old = world.ledger.clone().rolled_back_to(7);
    let [restored, old_restored] =
        [&world.ledger, &old].map(|it| World::on(it.restored_as(GroupId([8; 16]), |_| true)));
    [restored, old_restored, World::on(old), world]
}

#[test]
fn a_trail_follows_a_renewal_however_many_rows_came_while_it_was_under_way() {
    let mut world = World { checked: false, ..World::new() };
    let old = world.grant("ann", 100);
    world.ok("owner", Command::AddLeaves { cap: old, leaves: 99_999, reads: 99_999 });
    for _ in 0..3 {
        world.ok(
            "ann",
            Command::Delegate { parent: old, issue: issue(&["bob"; 1_000], 1), pooled: false },
        );
    }
    let (request, renewal) = (world.next_request(), Command::Renew { cap: old });
    world.submit("admin", request, renewal.clone()).1.unwrap_err();
    for _ in 0..50 {
        world.submit("owner", world.next_request(), grant(issue(&["cy"; 500], 1))).1.unwrap();
    }
    let Ok(Done::Renewed { cap, .. }) = world.send("admin", request, &renewal) else { panic!() };
    world.refill("p0", report(cap, 0, 0, 7));
    world.refill("p0", report(cap, 7, 0, 0));
    for world in with_its_heirs(world) {
        assert_eq!(total(&trail(&world, "admin", Some(old), None)).0, 7);
    }
}

#[test]
fn a_name_that_is_used_again_brings_no_rows_along() {
    let mut world = World::new();
    for command in [
        add_team("crew", None),
        add_manager("cy", true),
        remove_crew(),
        add_team("crew", None),
        remove("p3", true),
        invite("p3"),
    ] {
        world.ok("admin", command);
    }
    for world in with_its_heirs(world) {
        let actions = |holder: &str| {
            let device = Some(countdown_model::Name::of_holder(holder).unwrap());
            let query = Query::Audit { filter: AuditFilter::about(None, device), cursor: 0 };
            let Ok(Answer::Audit(page)) = world.query("admin", query) else { panic!() };
            Vec::from_iter(page.rows.iter().map(|it| it.action))
        };
        assert_eq!(actions("team:crew"), [AuditAction::TeamAdded]);
        assert_eq!(actions("p3"), [AuditAction::Invited]);
        assert!(actions("team:crew.removed-1").contains(&AuditAction::ManagerAdded));
        assert!(actions("p3.removed-1").contains(&AuditAction::Allowed));
    }
}

#[test]
fn shutting_a_member_out_of_a_grant_that_it_never_used_is_counted_and_recorded_once() {
    for slice in [1, 2_048] {
        let mut world = World::new();
        world.set_slice(slice);
        world.add_crew();
        let [unused, used] = [9, 9].map(|reads| world.grant_to_crew(reads, 1));
        _ = (world.leaf("bob", used), world.grant("bob", 9));
        let shut_out = || Command::RevokeHolder { holder: name("bob") };
        assert_eq!([(); 2].map(|()| world.receipt("owner", shut_out()).revoked), [3, 0]);
        let rows = trail(&world, "owner", None, Some("bob")).into_iter();
        let rows = rows.filter(|it| it.action == AuditAction::ShutOut);
        assert_eq!(Vec::from_iter(rows.map(|it| it.cap)), [Some(unused)]);
    }
}

#[test]
fn an_id_that_was_never_issued_has_no_trail() {
    let query = Query::Audit { filter: AuditFilter::about(Some(CapId([3; 8])), None), cursor: 0 };
    assert_eq!(World::new().query("admin", query), Err(Refusal::UnknownCapability));
}
