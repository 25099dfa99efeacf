//! Receipts and reports agree with the ledger.

use countdown_ledger::unfinished;
use countdown_model::consent::Consent;
use countdown_model::query::{AuditAction, AuditFilter, AuditRecord};
use countdown_model::{Scope, limits};

use super::*;

fn audit(world: &World, by: &str, device: &str) -> Vec<AuditRecord> {
    let query = Query::Audit { filter: AuditFilter::about(None, Some(name(device))), cursor: 0 };
    let Ok(Answer::Audit(page)) = world.query(by, query) else { panic!() };
    page.rows
}

#[test]
fn a_devices_trail_has_its_grant_after_another_has_renewed_it() {
    let mut world = World::new();
    let first = world.grant("ann", 100);
    let second = world.renew(first);
    assert!(audit(&world, "admin", "owner").iter().any(|row| row.cap == Some(second)));
    assert!(audit(&world, "admin", "bob").iter().all(|row| row.cap.is_none()));
}

#[test]
fn a_peer_sees_what_an_administrator_allowed_on_it() {
    let mut world = World::new();
    let (owners, consent) = (Some(names(&["ann"])), Consent::Allowed { bytes: None });
    world.ok("admin", Command::SetConsent { peer: name("p0"), owners, consent });
    let is_shown = |by| {
        let rows = audit(&world, by, "p0");
        rows.iter().any(|row| row.action == AuditAction::Allowed && row.device == Some(name("ann")))
    };
    assert!(is_shown("p0") && !is_shown("p1"));
}

#[test]
fn a_repeated_unshare_tells_what_is_still_out() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    world.refill("p0", report(cap, 0, 0, 5));
    for _ in 0..2 {
        let unshare = Command::Unshare { share: name("reel"), revoke: true };
        assert_eq!(world.receipt("owner", unshare).outstanding, 5);
    }
}

#[test]
fn an_unshare_waits_for_a_revocation_that_is_being_swept() {
    let mut world = World::new();
    world.ok("owner", grant(issue(&["ann"; 6], 1)));
    world.set_slice(1);
    world.submit("owner", world.next_request(), revoke_grants(None)).1.unwrap();
    let (request, unshare) =
        (world.next_request(), Command::Unshare { share: name("reel"), revoke: false });
    assert_eq!(world.submit("owner", request, unshare.clone()).1, Err(unfinished()));
    world.send("owner", request, &unshare).unwrap();
}

#[test]
fn a_pooled_capability_has_no_more_left_than_its_pool() {
    let mut world = World::new();
    let pool = world.grant("ann", 3);
    let child = world.delegate(pool, "bob", 1_000, true);
    assert_eq!(world.show(child).reads_left, 3);
}

#[test]
fn a_share_counts_the_mirrors_that_its_row_has_no_room_for() {
    let mut world = World::new();
    world.checked = false;
    let paths = (0..limits::SCOPE_ITEMS).map(|number| format!("{number:0120}"));
    let scope = Scope::parse(paths).unwrap();
    ["m0", "m1", "m2", "m3", "m4", "m5"].iter().for_each(|it| world.add_peer(it, scope.clone()));
    let Ok(Answer::Share(view)) = world.query("owner", Query::Share(name("reel"))) else {
        panic!()
    };
    assert!(view.mirrors == 10 && view.appointments.len() < 10);
}
