use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::{COUNT, DEPTH};
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::refill::Verdict::*;
use countdown_model::{CapId, Outcome, Refusal};

use crate::world::*;

fn reserved(parent: CapId, issue: Issue) -> Command {
    Command::Delegate { parent, issue, pooled: false }
}

#[test]
fn delegation_can_neither_widen_nor_overdraw_and_is_all_or_nothing() {
    let mut world = World::new();
    let within = |path, to, reads| Issue { scope: Some(scope(&[path])), ..issue(to, reads) };
    let cap = world.issued("owner", grant(within("a", &["ann"], 10)))[0];
    for (by, issue, outcome) in [
        ("ann", within("b", &["bob"], 1), Outcome::Denied),
        ("ann", issue(&["bob", "cy"], 6), Outcome::Exhausted),
        ("ann", issue(&["bob", "nobody"], 1), Outcome::NotFound),
        ("ann", issue(&["bob"], 0), Outcome::BadInput),
        ("ann", issue(&["bob"], COUNT + 1), Outcome::BadInput),
        ("ann", issue(&[], 1), Outcome::BadInput),
        ("ann", Issue { leaves: Some(17), ..issue(&["bob"], 1) }, Outcome::Denied),
        ("owner", issue(&["bob"], 1), Outcome::Denied),
    ] {
        assert_eq!(world.ask(by, reserved(cap, issue)).unwrap_err().outcome(), outcome);
    }
    assert_eq!(world.ledger.totals().live_capabilities, 1);
    let children = world.issued("ann", reserved(cap, within("a/x", &["bob", "cy"], 5)));
    assert_eq!(world.show(children[1]).holder, name("cy"));
    assert_eq!(world.show(cap).units.delegated, 10);
}

#[test]
fn a_chain_stops_at_the_stated_depth() {
    let mut world = World::new();
    let roomy = || Issue { leaves: Some(100), ..issue(&["ann"], 1) };
    let mut cap = world.issued("owner", grant(roomy()))[0];
    for _ in 1..DEPTH {
        cap = world.issued("ann", reserved(cap, roomy()))[0];
    }
    assert!(matches!(world.ask("ann", reserved(cap, roomy())), Err(Refusal::BadInput(_))));
}

#[test]
fn the_limit_on_leaves_binds_every_ancestor_and_counts_units_under_revoked_ones() {
    let mut world = World::new();
    let root = world.issued("owner", grant(Issue { leaves: Some(3), ..issue(&["ann"], 99) }))[0];
    let child = world.delegate(root, "bob", 50, false);
    let sibling = world.delegate(root, "cy", 10, false);
    let another = || reserved(child, issue(&["cy"], 1));
    assert!(matches!(world.ask("bob", another()), Err(Refusal::Denied(_))));
    world.refill("p0", report(sibling, 0, 0, 1));
    world.revoke(sibling);
    assert_eq!(world.show(root).worst_leak, 129);
    assert!(matches!(world.ask("bob", another()), Err(Refusal::Denied(_))));
    world.refill("p0", report(sibling, 0, 1, 0));
    world.ok("bob", another());
}

#[test]
fn a_revocation_tells_every_line_and_late_units_climb_to_the_nearest_live_ancestor() {
    let mut world = World::new();
    let root = world.grant("ann", 100);
    let child = world.delegate(root, "bob", 60, false);
    let leaf = world.delegate(child, "cy", 20, false);
    world.refill("p0", report(child, 0, 0, 3));
    world.refill("p1", report(leaf, 0, 0, 7));
    let receipt = world.revoke(child);
    assert_eq!((receipt.revoked, receipt.outstanding), (2, 10));
    assert_eq!((receipt.held_by[0].peer.as_str(), receipt.held_by[0].units), ("p1", 7));
    assert_eq!(world.pushes(), [("p0", 3, Revoked), ("p1", 7, Revoked)]);
    assert_eq!(world.show(root).units.free, 90);
    assert_eq!(world.refill("p1", report(leaf, 2, 5, 99)), (7, Revoked));
    assert_eq!((world.show(root).units.free, world.show(root).subtree_served), (95, 2));
    let again = world.revoke(child);
    assert_eq!((again.revoked, again.outstanding), (0, 3));
    assert_eq!(world.ask("ann", Command::TopUp { cap: child, reads: 1 }), Err(Refusal::Revoked));
    assert_eq!(world.ask("cy", reserved(leaf, issue(&["cy"], 1))), Err(Refusal::Revoked));
}

#[test]
fn the_holder_its_ancestors_the_owner_and_administrators_may_revoke() {
    for (by, may) in [("bob", true), ("ann", true), ("owner", true), ("admin", true), ("cy", false)]
    {
        let mut world = World::new();
        let root = world.grant("ann", 9);
        let cap = world.delegate(root, "bob", 9, false);
        world.delegate(cap, "cy", 1, false);
        assert_eq!(world.query(by, Query::Capability(cap)).is_ok(), may);
        assert_eq!(world.ask(by, Command::Revoke { cap }).is_ok(), may);
        assert_eq!(world.show(cap).state == CapState::Revoked, may);
    }
}

#[test]
fn revoking_a_holder_takes_only_what_the_caller_may_and_counts_nothing_twice() {
    let mut world = World::new();
    let (root, unrelated) = (world.grant("ann", 50), world.grant("bob", 50));
    let outer = world.delegate(root, "bob", 20, false);
    let inner = world.delegate(outer, "bob", 10, false);
    world.refill("p0", report(inner, 0, 0, 4));
    let receipt = world.receipt("ann", Command::RevokeHolder { holder: name("bob") });
    assert_eq!((receipt.revoked, receipt.outstanding), (2, 4));
    assert_eq!(world.show(unrelated).state, CapState::Live);
    let fence = world.query("ann", Query::OutstandingFor(name("bob")));
    assert!(matches!(fence, Ok(Answer::Outstanding(receipt)) if receipt.outstanding == 4));
}

#[test]
fn a_top_up_comes_from_the_parent_and_never_from_the_holder() {
    let mut world = World::new();
    let root = world.grant("ann", 10);
    let cap = world.delegate(root, "bob", 1, false);
    world.refill("p0", report(cap, 0, 0, 1));
    assert_eq!(world.refill("p0", report(cap, 1, 0, 2)), (1, Exhausted));
    assert_eq!(world.show(cap).state, CapState::Exhausted);
    let top_up = |reads| Command::TopUp { cap, reads };
    assert!(matches!(world.ask("bob", top_up(1)), Err(Refusal::Denied(_))));
    assert_eq!(world.ask("ann", top_up(10)), Err(Refusal::TooFewLeft { asked: 10, free: 9 }));
    world.ok("ann", top_up(9));
    assert_eq!(world.refill("p0", report(cap, 1, 0, 2)), (2, Open));
}

#[test]
fn renewing_gives_a_fresh_window_and_only_the_units_that_were_free() {
    for pooled in [false, true] {
        let mut world = World::new();
        let root = world.grant("ann", 500);
        let cap = world.delegate(root, "bob", 100, pooled);
        world.fill_window(cap);
        assert!(matches!(world.ask("bob", Command::Renew { cap }), Err(Refusal::Denied(_))));
        let Done::Renewed { cap: new, receipt } = world.ok("ann", Command::Renew { cap }) else {
            panic!("not renewed")
        };
        assert_eq!((receipt.outstanding, world.show(new).units.granted), (64, 36));
        assert_eq!(world.show(new).terms, world.show(cap).terms);
        assert_eq!(world.refill("p3", report(new, 0, 0, 9)), (9, Open));
        assert!(
            matches!(world.ask("ann", Command::Renew { cap }), Err(Refusal::Denied(why)) if why.contains("renewed already"))
        );
    }
}

#[test]
fn renewing_cannot_pass_the_limit_on_leaves() {
    let mut world = World::new();
    let root = world.issued("owner", grant(Issue { leaves: Some(2), ..issue(&["ann"], 99) }))[0];
    let cap = world.delegate(root, "bob", 50, false);
    world.refill("p0", report(cap, 0, 0, 1));
    assert!(matches!(world.ask("ann", Command::Renew { cap }), Err(Refusal::Denied(_))));
    assert_eq!(world.show(cap).state, CapState::Live);
}

#[test]
fn a_prefix_resolves_among_what_the_caller_may_see() {
    let mut world = World::new();
    world.issued("owner", grant(issue(&["bob"; 200], 1)));
    let cap = world.grant("ann", 1);
    let resolve = |by, text: &str| world.query(by, Query::Resolve(text.into()));
    let text = cap.to_string();
    for digits in [1, 5, 16] {
        assert_eq!(resolve("ann", &text[..digits]), Ok(Answer::Resolved(cap)));
    }
    assert_eq!(resolve("cy", &text[..8]), Err(Refusal::UnknownCapability));
    for bad in [&text[..1], "", "xyz", "\u{e9}", "00000000000000000"] {
        assert!(matches!(resolve("owner", bad), Err(Refusal::BadInput(_))), "{bad}");
    }
}

#[test]
fn long_trees_and_holdings_come_in_pages_with_parents_first() {
    let mut world = World::new();
    let roomy = |to, reads| Issue { leaves: Some(9_000), ..issue(to, reads) };
    let root = world.issued("owner", grant(roomy(&["ann"], 9_000)))[0];
    for branch in world.issued("ann", reserved(root, roomy(&["bob"; 3], 2_000))) {
        world.issued("bob", reserved(branch, issue(&["cy"; 1_500], 1)));
    }
    let all = |by, query: &dyn Fn(u64) -> Query| {
        let (mut rows, mut next) = (Vec::new(), Some(0));
        while let Some(cursor) = next {
            let Ok(Answer::Capabilities(page)) = world.query(by, query(cursor)) else { panic!() };
            rows.extend(page.rows);
            next = page.next;
        }
        rows
    };
    let mut seen = std::collections::BTreeSet::new();
    for view in all("ann", &|cursor| Query::Tree { cap: root, cursor }) {
        assert!(view.parent.is_none_or(|parent| seen.contains(&parent)) && seen.insert(view.id));
    }
    assert_eq!(seen.len(), 4_504);
    assert_eq!(all("cy", &|cursor| Query::Holdings { cursor }).len(), 4_500);
}

#[test]
fn a_count_is_as_low_after_a_renewal_or_a_lost_top_up_as_it_would_be_without() {
    let mut world = World::new();
    let cap = world.grant("ann", 20);
    world.refill("p0", report(cap, 0, 0, 19));
    world.refill("p0", report(cap, 19, 0, 0));
    let Done::Renewed { cap, .. } = world.ok("owner", Command::Renew { cap }) else {
        panic!("not renewed")
    };
    assert_eq!((world.show(cap).reads_left, world.show(cap).is_low), (1, true));

    let (cap, add) = (world.grant("ann", 1_000), vec![name("cy")]);
    world.ok("owner", Command::ChangeOwners { share: name("reel"), add, remove: Vec::new() });
    world.ok("cy", Command::TopUp { cap, reads: 100_000 });
    world.ok("admin", remove("cy", false));
    assert_eq!((world.show(cap).reads_left, world.show(cap).is_low), (1_000, false));
}

#[test]
fn a_team_gets_no_delegation_at_a_level_that_leaves_none_for_its_members() {
    let mut world = World::new();
    world.add_crew();
    let mut chain =
        vec![world.issued("owner", grant(Issue { leaves: Some(99), ..issue(&["cy"], 9) }))[0]];
    let delegate = |parent, to: &str| {
        let to = vec![countdown_model::Name::of_holder(to).unwrap()];
        Command::Delegate {
            parent,
            issue: Issue { to, leaves: Some(99), ..issue(&[], 9) },
            pooled: true,
        }
    };
    while let Ok(Done::Issued(ids)) = world.ask("cy", delegate(chain[chain.len() - 1], "cy")) {
        chain.extend(ids);
    }
    let [.., last_for_a_team, last_for_a_device, _] = chain[..] else { panic!("{chain:?}") };
    let refused = world.ask("cy", delegate(last_for_a_device, "team:crew")).unwrap_err();
    assert!(refused.to_string().contains("a team takes two"), "{refused}");
    let pool = world.issued("cy", delegate(last_for_a_team, "team:crew"))[0];
    world.leaf("bob", pool);
}
