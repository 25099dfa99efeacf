//! Finding who reads, revoking by share and path, and raising a limit on leaves.

use countdown_model::command::{Command, Issue};
use countdown_model::oversight::{Access, Listing, Meter};
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::{CapId, Refusal};

use crate::world::*;

fn access_page(world: &World, by: &str, path: &str, list: Listing) -> Result<Access, Refusal> {
    let query = Query::Access { share: name("reel"), scope: scope(&[path]), list, cursor: 0 };
    world.query(by, query).map(|answer| match answer {
        Answer::Access(page) => page,
        other => panic!("{other:?}"),
    })
}

fn readers(world: &World, path: &str, list: Listing) -> Vec<(CapId, u64)> {
    let page = access_page(world, "owner", path, list).unwrap();
    page.capabilities.iter().map(|it| (it.id, it.reads_left)).collect()
}

fn within(to: &str, path: &str, reads: u64) -> Issue {
    Issue { scope: Some(scope(&[path])), ..issue(&[to], reads) }
}

fn revoke_grants(only: Option<Vec<CapId>>) -> Command {
    Command::RevokeGrants { share: name("reel"), only }
}

pub fn meters(world: &World, by: &str) -> Vec<(String, Option<CapId>, u64)> {
    let (mut all, mut next) = (Vec::new(), Some(0));
    while let Some(cursor) = next {
        let Ok(Answer::Meters(page)) = world.query(by, Query::Meters { cursor }) else { panic!() };
        let plain = |it: Meter| (it.device.to_string(), it.cap.map(|(id, _)| id), it.served);
        all.extend(page.rows.into_iter().map(plain));
        next = page.next;
    }
    all.sort();
    all.dedup();
    all
}

#[test]
fn access_names_all_that_can_still_read_a_path() {
    let mut world = World::new();
    let a = world.issued("owner", grant(within("ann", "a", 100)))[0];
    let b = world.issued("owner", grant(within("bob", "b", 50)))[0];
    let child = Command::Delegate { parent: a, issue: within("cy", "a/x", 900), pooled: true };
    let child = world.issued("ann", child)[0];
    world.refill("p0", report(child, 0, 0, 10));
    world.refill("p0", report(child, 4, 0, 0));

    assert_eq!(readers(&world, "a/x/f", Listing::All), [(a, 96), (child, 96)]);
    assert_eq!(readers(&world, "a/y", Listing::All), [(a, 96)]);
    assert_eq!(readers(&world, ".", Listing::Grants), [(a, 96), (b, 50)]);
    let counted = access_page(&world, "admin", "a", Listing::None).unwrap();
    assert_eq!((counted.count, counted.capabilities.len()), (2, 0));
    assert_eq!((counted.owners, counted.mirrors), (vec![name("owner")], PEERS.map(name).into()));
    assert!(matches!(access_page(&world, "ann", "a", Listing::All), Err(Refusal::Denied(_))));

    world.revoke(a);
    assert_eq!(readers(&world, "a", Listing::All), [(child, 6)]);
    world.refill("p0", report(child, 4, 6, 0));
    assert_eq!(readers(&world, "a", Listing::All), []);
}

#[test]
fn a_shares_grants_are_revoked_together_and_its_units_are_accounted_for() {
    for slice in [1, 2_048] {
        let mut world = World::new();
        world.set_slice(slice);
        let [a, b] = ["a", "b"].map(|it| world.issued("owner", grant(within("ann", it, 100)))[0]);
        let child = world.delegate(a, "bob", 20, false);
        world.refill("p0", report(child, 0, 0, 10));
        world.refill("p1", report(b, 0, 0, 3));
        let outstanding = |world: &World, path| {
            let query = Query::OutstandingIn { share: name("reel"), scope: scope(&[path]) };
            let Ok(Answer::Outstanding(receipt)) = world.query("owner", query) else { panic!() };
            receipt.outstanding
        };

        assert!(matches!(world.ask("ann", revoke_grants(None)), Err(Refusal::Denied(_))));
        let receipt = world.receipt("owner", revoke_grants(Some(vec![a])));
        assert_eq!((receipt.revoked, receipt.outstanding), (2, 10));
        assert_eq!((world.show(b).state, outstanding(&world, ".")), (CapState::Live, 10));
        let receipt = world.receipt("admin", revoke_grants(None));
        assert_eq!((receipt.revoked, receipt.outstanding), (1, 13));
        assert_eq!([".", "a", "b", "c"].map(|path| outstanding(&world, path)), [13, 10, 3, 0]);
    }
}

#[test]
fn an_owner_cannot_revoke_another_shares_grant_by_listing_it() {
    let mut world = World::new();
    let cap = world.grant("ann", 10);
    let Command::Publish { version, .. } = crate::copies::publish(2) else { panic!() };
    world.ok("cy", Command::Publish { share: name("own"), version });
    let command = Command::RevokeGrants { share: name("own"), only: Some(vec![cap]) };
    assert_eq!(world.ask("cy", command), Err(Refusal::NotYours));
    assert_eq!(world.show(cap).state, CapState::Live);
}

#[test]
fn meters_show_open_and_closed_lines_to_those_who_may_revoke() {
    let mut world = World::new();
    let (open, closed, _idle) =
        (world.grant("ann", 99), world.grant("bob", 99), world.grant("cy", 9));
    world.refill("p0", report(open, 0, 0, 10));
    world.refill("p1", report(closed, 0, 0, 5));
    world.refill("p1", report(closed, 5, 0, 0));
    let (ann, bob) = (("ann".into(), Some(open), 0), ("bob".into(), Some(closed), 5));
    assert_eq!(meters(&world, "admin"), [ann.clone(), ("bob".into(), None, 5), bob.clone()]);
    assert_eq!(meters(&world, "owner"), [ann.clone(), bob]);
    assert_eq!(meters(&world, "ann"), [ann]);
    assert_eq!(meters(&world, "cy"), []);
}

#[test]
fn only_the_issuers_side_raises_a_limit_on_leaves_and_only_to_the_parents() {
    let mut world = World::new();
    let root = world.issued("owner", grant(Issue { leaves: Some(3), ..issue(&["ann"], 100) }))[0];
    let one = Issue { leaves: Some(1), ..issue(&["bob"], 10) };
    let child =
        world.issued("ann", Command::Delegate { parent: root, issue: one, pooled: false })[0];
    let pass_on = Command::Delegate { parent: child, issue: issue(&["cy"], 1), pooled: false };
    let add = |leaves, reads| Command::AddLeaves { cap: child, leaves, reads };
    world.ask("bob", pass_on.clone()).unwrap_err();

    for (by, command) in
        [("bob", add(1, 0)), ("ann", add(3, 5)), ("ann", add(1, 91)), ("ann", add(0, 0))]
    {
        world.ask(by, command).unwrap_err();
        assert_eq!((world.show(child).leaves, world.show(child).units.granted), (1, 10));
    }
    world.ok("ann", add(2, 5));
    assert_eq!((world.show(child).leaves, world.show(child).units.granted), (3, 15));
    world.ok("bob", pass_on);
    world.ask("owner", Command::AddLeaves { cap: root, leaves: u32::MAX, reads: 0 }).unwrap_err();
}
