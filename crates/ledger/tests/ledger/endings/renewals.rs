//! A renewal does not carry a capability past a revocation.

use countdown_ledger::unfinished;
use countdown_model::command::Issue;
use countdown_model::{Refusal, limits};

use super::*;
use crate::teams::{add_member, take_out};

#[test]
fn an_old_id_revokes_each_later_replacement_and_counts_what_is_out_under_them() {
    let mut world = World::new();
    let parent = world.grant("ann", 500);
    let first = world.delegate(parent, "bob", 100, false);
    world.refill("p0", report(first, 0, 0, 5));
    let second = world.renew(first);
    world.refill("p1", report(second, 0, 0, 7));
    let third = world.renew(second);
    world.refill("p2", report(third, 0, 0, 11));
    assert_eq!(
        world.outstanding(Query::OutstandingUnder(first)),
        12,
        "the live one is not awaited"
    );

    assert_eq!(world.ask("cy", Command::Revoke { cap: first }), Err(Refusal::NotYours));
    let receipt = world.receipt("ann", Command::Revoke { cap: first });
    assert_eq!((receipt.revoked, receipt.outstanding), (1, 23));
    assert!(!world.is_live(third) && world.is_live(parent));
    assert_eq!(world.outstanding(Query::OutstandingUnder(first)), 23);
    for id in [second, third] {
        assert_eq!(world.revoke(id).outstanding, 23);
        assert_eq!(world.outstanding(Query::OutstandingUnder(id)), 23);
    }
}

#[test]
fn a_grant_that_is_renewed_after_the_search_is_revoked() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    let found = world.grants_of("a");
    let renewed = world.renew(cap);
    assert_eq!(world.receipt("owner", revoke_grants(Some(found))).revoked, 1);
    assert!(!world.is_live(renewed));
}

#[test]
fn a_search_finds_a_grant_in_the_middle_of_its_renewal() {
    let mut world = World::new();
    world.set_slice(1);
    let cap = world.grant("ann", 100);
    (0..4).for_each(|_| _ = world.delegate(cap, "bob", 1, false));
    let request = world.next_request();
    assert_eq!(world.submit("admin", request, Command::Renew { cap }).1, Err(unfinished()));
    world.propose();
    world.commit_one();
    assert!(!world.is_live(cap) && world.ledger.sweeps() == 1);

    let found = world.grants_of("a");
    world.ok("owner", revoke_grants(Some(found)));
    assert_eq!(world.send("admin", request, &Command::Renew { cap }), Err(Refusal::Revoked));
    assert_eq!(world.ledger.totals().live_capabilities, 0);
}

#[test]
fn an_old_id_still_reaches_its_replacement_once_revoked_records_are_collected() {
    let mut world = World::new();
    world.checked = false;
    let first = world.grant("ann", 100);
    let second = world.renew(first);
    let third = world.renew(second);
    let many = Issue { to: vec![name("bob"); 15_000], ..issue(&[], 1) };
    for _ in 0..8 {
        world.ok("owner", grant(many.clone()));
        world.ok("owner", Command::RevokeHolder { holder: name("bob") });
    }
    assert_eq!(world.query("admin", Query::Capability(second)), Err(Refusal::Revoked));
    assert_eq!(world.grants_of("a"), [third]);
    assert_eq!(world.revoke(second).revoked, 1);
    assert!(!world.is_live(third));
    world.ledger.check().unwrap();
}

#[test]
fn a_chain_of_renewals_has_a_limit() {
    let mut world = World::new();
    world.checked = false;
    let first = world.grant("ann", 100);
    let last = (0..limits::RENEWALS).fold(first, |cap, _| world.renew(cap));
    let refusal = world.ask("admin", Command::Renew { cap: last }).unwrap_err();
    assert!(refusal.to_string().contains("renewed at most"), "{refusal}");
    assert!(world.is_live(last));
    assert_eq!(world.revoke(first).revoked, 1);
}

#[test]
fn a_members_old_leaf_stands_for_none_that_it_drew_after_it_was_admitted_again() {
    // The team's grant is renewed before each of the steps in turn, and after the last.
    for renewed_at in 0..4 {
        let mut world = World::new();
        world.add_crew();
        let mut pool = world.grant_to_crew(100, 1);
        let old = world.leaf("bob", pool);
        let mut steps =
            [Command::Revoke { cap: old }, take_out("bob"), add_member("bob")].into_iter();
        steps.by_ref().take(renewed_at).for_each(|step| _ = world.ok("admin", step));
        pool = world.renew(pool);
        steps.for_each(|step| _ = world.ok("admin", step));

        assert_eq!(world.revoke(old).revoked, 0);
        let new = world.leaf("bob", pool);
        assert!(world.revoke(old).revoked == 0 && world.is_live(new));
    }
}
