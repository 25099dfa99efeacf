//! Which versions a following capability names, as its peers and its holder are told.

use countdown_ledger::Ledger;
use countdown_model::command::{Command, Done, Issue, Version};
use countdown_model::following::NEWEST;
use countdown_model::limits::FOLLOWED_VERSIONS;
use countdown_model::query::{Answer, Breadth, Query, Routes};
use countdown_model::refill::{Batch, Report, Stop, Stops};
use countdown_model::{CapId, Hash, Outcome, Refusal, SharePath};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::copies::{publish, version};
use crate::world::*;

pub fn follow(issue: Issue) -> Command {
    Command::GrantVersion { share: name("reel"), root: NEWEST, issue }
}

fn grant_following(world: &mut World) -> CapId {
    world.issued("owner", follow(Issue { leaves: Some(1_000), ..issue(&["ann"], 1_000) }))[0]
}

fn pin(world: &mut World, parent: CapId) -> CapId {
    let issue = issue(&["ann"], 1);
    world.issued("ann", Command::DelegatePinned { parent, issue, pooled: false })[0]
}

/// The versions, of the first 2,000, in which `peer` may serve `cap`.
fn served_by(world: &World, peer: &str, cap: CapId) -> Vec<u64> {
    let asked = (0..2_000).map(|number| (cap, number)).collect();
    let Ok(Answer::Roots(roots)) = world.query(peer, Query::NamedRoots(asked)) else { panic!() };
    let roots = Vec::from_iter(roots.into_iter().map(Result::ok));
    let named = (0..).zip(roots).filter_map(|(number, root)| Some((number, root?)));
    let checked = named.inspect(|(number, root)| assert_eq!(*root, version(*number as u8).root));
    checked.map(|(number, _)| number).collect()
}

pub fn named(world: &World, cap: CapId) -> Vec<u64> {
    served_by(world, "p0", cap)
}

fn routes(world: &World, cap: CapId) -> Routes {
    let query = Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Usual };
    let Ok(Answer::Routes(routes)) = world.query("ann", query) else { panic!("no routes") };
    routes
}

fn kept(world: &World) -> Vec<(u8, u64)> {
    let query = Query::KeptVersions { share: name("reel"), after: None };
    let Ok(Answer::KeptVersions(kept)) = world.query("owner", query) else { panic!("no list") };
    kept.iter().map(|it| (it.root.0[0], it.grants)).collect()
}

/// The versions that p0 is told of with the terms of `cap`, before the commit and after it.
pub fn told_with_terms(world: &mut World, cap: CapId, holder: &str) -> [Vec<u64>; 2] {
    let report = Report { reader: Some(key(holder).into()), ..report(cap, 0, 0, 1) };
    let batch = Batch { near: true, ..world.next_batch(world.runs["p0"], vec![report]) };
    let numbers = |world: &mut World| {
        let updates = world.out.drain(..).flat_map(|(_, notice)| notice.updates);
        Vec::from_iter(updates.filter_map(|update| Some(update.named?.number)))
    };
    world.out.clear();
    world.leader.refill(key("p0"), &batch, &mut world.out);
    let early = numbers(world);
    world.commit();
    [early, numbers(world)]
}

#[test]
fn terms_name_a_version_only_once_that_has_committed() {
    let (mut world, pinned, _) = crate::advances::busy();
    let [calm, amid] = [(); 2].map(|()| grant_following(&mut world));
    assert_eq!(told_with_terms(&mut world, pinned, "ann"), [vec![], vec![]]);
    assert_eq!(told_with_terms(&mut world, calm, "ann"), [vec![1], vec![]]);
    world.stops = Stops::default();
    let next = Command::Publish { share: name("reel"), version: version(2) };
    world.submit("owner", world.next_request(), next).1.unwrap();
    assert_eq!(told_with_terms(&mut world, amid, "ann"), [vec![], vec![]]);
    assert_eq!(world.stops, Stops::Lines(vec![Stop::of_publication(0)]));
}

/// Commits the command's own entry, and no slice.
fn begin(world: &mut World, command: Command) {
    world.submit("owner", world.next_request(), command).1.ok();
    world.propose();
    world.commit_one();
}

#[test]
fn a_following_capability_names_the_versions_from_its_issue_to_its_revocation() {
    let mut world = World::new();
    let (early, pinned) = (grant_following(&mut world), world.grant("ann", 1));
    world.ok("owner", publish(2));
    let late = grant_following(&mut world);
    world.ok("owner", publish(3));
    let child = world.delegate(late, "bob", 5, false);
    world.ok("owner", publish(4));
    world.ok("owner", publish(4));
    world.revoke(late);
    world.ok("owner", publish(5));

    let all = [early, late, child, pinned].map(|cap| named(&world, cap));
    assert_eq!(all, [vec![1, 2, 3, 4, 5], vec![2, 3, 4], vec![3, 4], vec![]]);
    let shown = [early, child, pinned].map(|cap| world.show(cap));
    assert_eq!(
        shown.map(|it| (it.follows, it.terms.root.0[0])),
        [(true, 5), (true, 4), (false, 1)]
    );
    assert_eq!(routes(&world, late).named.map(|it| it.number), Some(4));
    assert_eq!(world.ledger.followed(key("ann"), early).map(|it| it.number), Ok(5));
    assert_eq!(world.ledger.followed(key("ann"), late), Err(Refusal::Revoked));
    assert_eq!(world.ledger.followed(key("bob"), early), Err(Refusal::NotYours));
    assert_eq!(served_by(&world, "bob", early), [], "it is no peer of the share");
}

#[test]
fn only_an_owner_grants_following_and_only_a_following_capability_passes_it_on() {
    let mut world = World::new();
    for device in ["ann", "p0", "admin"] {
        let refusal = world.ask(device, follow(issue(&[device], 1))).unwrap_err();
        assert_eq!(refusal.outcome(), Outcome::Denied);
    }
    let (top, granted) = (grant_following(&mut world), world.grant("ann", 9));
    world.ok("owner", publish(2));
    let (pinned, date) =
        (pin(&mut world, top), routes(&world, top).named.unwrap().published_unix_ms);
    world.ok("owner", publish(3));
    let below = [world.delegate(pinned, "ann", 1, true), pin(&mut world, granted)];
    let Done::Renewed { cap: renewed, .. } = world.ok("owner", Command::Renew { cap: pinned })
    else {
        panic!("not renewed")
    };
    world.ok("owner", publish(4));
    for (cap, root) in [(below[0], 2), (below[1], 1), (renewed, 2)] {
        let Routes { terms, named, published_unix_ms, .. } = routes(&world, cap);
        assert_eq!((terms.root.0[0], named, published_unix_ms == date), (root, None, root == 2));
    }
    let version = Version { root: NEWEST, ..version(1) };
    assert!(world.ask("owner", Command::Publish { share: name("reel"), version }).is_err());
}

#[test]
fn a_revocation_that_takes_many_entries_freezes_all_at_its_first() {
    for renews in [false, true] {
        let mut world = World::new();
        world.set_slice(2);
        let cap = grant_following(&mut world);
        let mut all: Vec<_> = (0..20).map(|_| world.delegate(cap, "ann", 5, true)).collect();
        all.push(cap);
        world.ok("owner", publish(2));
        begin(&mut world, if renews { Command::Renew { cap } } else { Command::Revoke { cap } });
        for root in 3..=5 {
            begin(&mut world, publish(root));
            assert_eq!(world.ledger.sweeps(), 1);
            all.iter().for_each(|cap| assert_eq!(named(&world, *cap), [1, 2]));
        }
        world.commit();
        assert_eq!((world.ledger.sweeps(), world.ledger.newest_number(0)), (0, 5));
        all.iter().for_each(|cap| assert_eq!(named(&world, *cap), [1, 2]));
    }
}

#[test]
fn prune_keeps_what_following_capabilitys_and_their_pinned_children_name_now() {
    let mut world = World::new();
    let top = grant_following(&mut world);
    world.ok("owner", publish(2));
    let pinned = pin(&mut world, top);
    (3..=4).for_each(|root| drop(world.ok("owner", publish(root))));
    world.ok("owner", Command::Prune { share: name("reel"), keep: 1 });
    assert_eq!(kept(&world), [(2, 1), (4, 1)]);
    world.revoke(pinned);
    assert_eq!(kept(&world), [(4, 1)]);

    let unshare = |revoke| Command::Unshare { share: name("reel"), revoke };
    assert_eq!(world.ask("owner", unshare(false)).unwrap_err().outcome(), Outcome::BadInput);
    world.ok("owner", unshare(true));
    world.ok("owner", publish(5));
    assert_eq!(world.show(top).terms.root, Hash([4; 32]));
}

#[test]
fn the_ledger_remembers_a_bounded_number_of_versions() {
    let mut world = World { checked: false, ..World::new() };
    let (live, revoked) = (grant_following(&mut world), grant_following(&mut world));
    world.revoke(revoked);
    let last = FOLLOWED_VERSIONS as u64 + 10;
    (2..=last).for_each(|number| drop(world.ok("owner", publish(number as u8))));
    world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
    assert_eq!(named(&world, live), Vec::from_iter(11..=last));
    assert_eq!(named(&world, revoked), [1]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The reference touches every live following capability at each publication.
    #[test]
    fn any_history_names_what_a_plain_list_does(steps in prop::collection::vec((0..6, any::<Index>()), 1..40)) {
        let mut world = World::new();
        world.set_slice(2);
        // Each capability's parent, its versions, and whether it is live.
        let (mut caps, mut newest) = (Vec::<(CapId, Option<usize>, Vec<u64>, bool)>::new(), 1);
        for (step, index) in steps {
            let at = (!caps.is_empty()).then(|| index.index(caps.len())).filter(|at| caps[*at].3);
            match (step, at) {
                (0 | 1, _) => {
                    newest += 1;
                    begin(&mut world, publish(newest as u8));
                    caps.iter_mut().filter(|it| it.3).for_each(|it| it.2.push(newest));
                }
                (2 | 3, Some(at)) => {
                    let issue = Issue { leaves: Some(1_000), ..issue(&["ann"], 1) };
                    let command = Command::Delegate { parent: caps[at].0, issue, pooled: true };
                    if let Ok(Done::Issued(ids)) = world.ask("ann", command) {
                        caps.push((ids[0], Some(at), vec![newest], true));
                    }
                }
                (4, Some(at)) => {
                    begin(&mut world, Command::Revoke { cap: caps[at].0 });
                    caps[at].3 = false;
                    for below in at..caps.len() {
                        caps[below].3 &= caps[below].1.is_none_or(|parent| caps[parent].3);
                    }
                }
                _ => caps.push((grant_following(&mut world), None, vec![newest], true)),
            }
        }
        world.commit();
        for (cap, _, versions, is_live) in caps {
            // A share that was published while it had no live following capability has dropped its
            // list.
            let named = named(&world, cap);
            let is_last = !is_live && named == versions[versions.len() - 1..];
            prop_assert!(named == versions || is_last, "{named:?} is not {versions:?}");
        }
    }
}
