use countdown_ledger::Admission;
use countdown_model::command::{Command, Done, Version};
use countdown_model::query::{Answer, AuditAction, AuditFilter, Query};
use countdown_model::{Hash, Outcome, Refusal, Scope};

use crate::world::*;

#[test]
fn an_invitation_admits_one_key_once() {
    let mut world = World::new();
    let join = || Command::Join { secret: key("dee").0 };
    assert!(world.ask("dee", join()).is_err() && world.ask("ann", invite("dee")).is_err());
    world.ok("admin", invite("dee"));
    assert!(world.ask("ann", join()).is_err());
    for _ in 0..2 {
        assert_eq!(world.ask("dee", join()), Ok(Done::Joined(name("dee"))));
    }
    assert!(world.ask("thief", join()).is_err() && world.query("thief", Query::Myself).is_err());
    assert_eq!(world.ledger.admission(key("dee")), Admission::Member);
    assert_eq!(world.ledger.admission(key("thief")), Admission::Stranger);
}

#[test]
fn removing_an_invited_name_cancels_its_invitation() {
    let mut world = World::new();
    world.ok("admin", invite("dee"));
    world.ok("admin", remove("dee", false));
    assert!(world.ask("dee", Command::Join { secret: key("dee").0 }).is_err());
}

#[test]
fn removal_revokes_all_that_a_device_holds_and_shuts_it_out() {
    let mut world = World::new();
    let cap = world.grant("ann", 9);
    world.delegate(cap, "bob", 1, false);
    assert!(world.ask("owner", remove("ann", false)).is_err());
    assert_eq!(world.receipt("admin", remove("ann", false)).revoked, 2);
    assert_eq!(world.ledger.admission(key("ann")), Admission::Removed);
    assert!(world.query("ann", Query::Myself).is_err());
    assert!(world.ask("owner", grant(issue(&["ann"], 1))).is_err());
    assert!(world.ask("admin", remove("admin", false)).is_err());
}

#[test]
fn only_the_owner_publishes_appoints_and_grants_and_old_capabilities_keep_their_version() {
    let mut world = World::new();
    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    let publish = Command::Publish { share: name("reel"), version };
    let (share, peer) = (name("reel"), name("ann"));
    let appoint = Command::Appoint { share, peer, scope: Scope::everything() };
    for command in [publish.clone(), appoint, grant(issue(&["ann"], 1))] {
        assert_eq!(world.ask("ann", command).unwrap_err().outcome(), Outcome::Denied);
    }
    let old = world.grant("ann", 9);
    world.ok("owner", publish);
    let (child, new) = (world.delegate(old, "bob", 1, false), world.grant("ann", 9));
    assert_eq!(world.show(child).terms.root, Hash([1; 32]));
    assert_eq!(world.show(new).terms.root, version.root);
}

#[test]
fn a_retry_gets_the_first_result_even_if_that_was_a_refusal() {
    let mut world = World::new();
    let cap = world.grant("ann", 1);
    let delegate = Command::Delegate { parent: cap, issue: issue(&["bob"], 5), pooled: false };
    let refused = world.next_request();
    let refusal = world.send("ann", refused, &delegate).unwrap_err();
    let top_up = world.next_request();
    for _ in 0..2 {
        world.send("owner", top_up, &Command::TopUp { cap, reads: 9 }).unwrap();
    }
    assert_eq!(world.send("ann", refused, &delegate), Err(refusal));
    assert_eq!(world.show(cap).units.free, 10);
}

#[test]
fn a_retry_whose_result_is_forgotten_is_refused_and_troubles_no_other_device() {
    let mut world = World { checked: false, ..World::new() };
    let cap = world.grant("ann", 9);
    let (request, top_up) = (world.next_request(), Command::TopUp { cap, reads: 1 });
    world.send("owner", request, &top_up).unwrap();
    for _ in 0..140_000 {
        world.ok("bob", Command::EndRun { run: 0 });
    }
    assert_eq!(world.send("owner", request, &top_up), Err(Refusal::StaleRequest));
    assert_eq!(world.show(cap).units.granted, 10);
    assert!(world.send("ann", request, &Command::Revoke { cap }).is_ok());
}

#[test]
fn the_audit_trail_says_who_did_what_to_those_whom_it_concerns() {
    use AuditAction::*;
    let mut world = World::new();
    let root = world.grant("ann", 50);
    let cap = world.delegate(root, "bob", 20, false);
    world.refill("p0", report(cap, 0, 0, 7));
    world.refill("p0", report(cap, 4, 0, 7));
    world.revoke(cap);
    let trail = |by, cap, device: Option<&str>| {
        let query = Query::Audit { filter: AuditFilter::about(cap, device.map(name)), cursor: 0 };
        let Ok(Answer::Audit(page)) = world.query(by, query) else { panic!("no trail") };
        page.rows.iter().map(|row| (row.action, row.units, row.served)).collect::<Vec<_>>()
    };
    let about_cap = [(Delegated, 20, 4), (Revoked, 3, 4)];
    assert_eq!(trail("ann", Some(cap), None), about_cap);
    assert_eq!(trail("cy", Some(cap), None), []);
    assert_eq!(trail("admin", None, Some("bob"))[..2], [(Invited, 0, 0), (Joined, 0, 0)]);
    assert_eq!(trail("admin", None, Some("bob"))[2..], about_cap);
    assert!(
        matches!(world.query("bob", Query::Myself), Ok(Answer::Device(me)) if me.reads == Some(4))
    );
}

#[test]
fn a_removed_administrator_cannot_return_by_an_invitation_that_it_kept() {
    let mut world = World::new();
    let as_admin = |device| match invite(device) {
        Command::Invite { name, secret_hash, .. } => {
            Command::Invite { name, secret_hash, admin: true }
        }
        _ => unreachable!(),
    };
    let join = |device| Command::Join { secret: key(device).0 };
    world.ok("admin", as_admin("leaver"));
    world.ok("leaver", join("leaver"));
    world.ok("leaver", as_admin("spare"));
    world.ok("admin", invite("dee"));
    world.ok("admin", remove("leaver", false));
    assert!(matches!(world.ask("spare", join("spare")), Err(Refusal::Denied(_))));
    world.ok("dee", join("dee"));
}
