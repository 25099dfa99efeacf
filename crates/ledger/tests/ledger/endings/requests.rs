//! A grant or a delegation is revoked by its request's name, whenever it arrives.

use countdown_ledger::{Ledger, unfinished};
use countdown_model::Refusal;
use countdown_model::command::{Issue, RequestId, RequestName};

use super::*;

const NONCE: u64 = 1 << 40;

fn named(world: &World) -> RequestId {
    RequestId { nonce: NONCE, ..world.next_request() }
}

fn revoke_request() -> Command {
    Command::RevokeRequest { request: RequestName(NONCE.try_into().unwrap()) }
}

#[test]
fn a_request_that_took_effect_is_revoked_with_its_replacement_by_its_sender_alone() {
    let mut world = World::new();
    let parent = world.grant("ann", 100);
    let lend = Command::Delegate { parent, issue: issue(&["bob", "cy"], 9), pooled: false };
    let Ok(Done::Issued(lent)) = world.send("ann", named(&world), &lend) else { panic!() };
    let (renewed, other) = (world.renew(lent[1]), world.delegate(parent, "bob", 9, false));
    world.refill("p0", report(lent[0], 0, 0, 4));
    assert_eq!(world.receipt("admin", revoke_request()).revoked, 0);

    for revoked in [2, 0] {
        let receipt = world.receipt("ann", revoke_request());
        assert_eq!((receipt.revoked, receipt.outstanding), (revoked, 4));
    }
    assert_eq!([lent[0], renewed, other].map(|cap| world.is_live(cap)), [false, false, true]);
}

#[test]
fn a_request_that_comes_after_its_revocation_is_refused() {
    let mut world = World::new();
    let (request, late) = (named(&world), grant(issue(&["bob"], 9)));
    assert_eq!(world.receipt("owner", revoke_request()).revoked, 0);
    world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
    world.elect();
    assert_eq!(world.send("owner", request, &late), Err(Refusal::Revoked));
    assert_eq!(world.ledger.totals().live_capabilities, 0);
}

#[test]
fn a_large_request_is_revoked_at_any_of_its_slices() {
    for entries in 0..12 {
        let mut world = World::new();
        world.set_slice(4);
        let large = grant(Issue { leaves: Some(1), ..issue(&["bob"; 9], 9) });
        let request = named(&world);
        assert_eq!(world.submit("owner", request, large.clone()).1, Err(unfinished()));
        for _ in 0..entries {
            world.propose();
            world.commit_one();
        }
        world.ok("owner", revoke_request());
        let _ = world.send("owner", request, &large);
        assert_eq!(world.ledger.totals().live_capabilities, 0, "after {entries} entries");
    }
}

#[test]
fn a_request_is_revoked_or_refused_even_after_its_result_is_forgotten() {
    let mut world = World::new();
    world.checked = false;
    let (request, lent) = (named(&world), grant(issue(&["bob"], 9)));
    let Ok(Done::Issued(caps)) = world.send("owner", request, &lent) else { panic!() };
    let parent = world.grant("ann", 9);
    let late = Command::Delegate { parent, issue: issue(&["bob"], 1), pooled: false };
    world.ok("ann", revoke_request());
    for _ in 0..140_000 {
        world.submit("cy", world.next_request(), Command::Revoke { cap: parent }).1.unwrap_err();
    }
    assert_eq!(world.send("owner", request, &lent), Err(Refusal::StaleRequest));
    assert_eq!(world.send("ann", request, &late), Err(Refusal::StaleRequest));
    assert_eq!(world.receipt("owner", revoke_request()).revoked, 1);
    assert!(!world.is_live(caps[0]));
}
