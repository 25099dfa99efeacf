//! No entry or query may take long, whatever paths it names or the ledger holds.
//!
//! Work is counted, in steps of comparing and records touched. `work.rs` does the same for the number
//! of capabilities.

mod combined;
mod scopes;

use countdown_allocator::Allocator;
use countdown_ledger::{Ledger, Request, records_touched, unfinished};
use countdown_model::command::{Command, Done, Issue, RequestId};
use countdown_model::consent::Consent;
use countdown_model::limits::{COMMAND_STEPS, HOLDERS_PER_CALL, MIRROR_CAPABILITIES};
use countdown_model::mirror::{CopyReport, CopyState};
use countdown_model::oversight::Listing;
use countdown_model::query::{Answer, Breadth, CapState, Query};
use countdown_model::{CapId, Refusal, Scope, steps_taken};

use crate::copies::{appoint, version};
use crate::world::*;
use scopes::{of, stepped, tangled};

/// An appointment has two limits, and also changes the index.
const ENTRY: usize = 3 * COMMAND_STEPS;

/// The result of `work`, and what it took.
fn counted<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let count = || steps_taken() + records_touched() as usize;
    let (before, result) = (count(), work());
    (result, count() - before)
}

fn unchecked_world() -> World {
    World { checked: false, ..World::new() }
}

impl World {
    /// Like `ask`. Also gives the most that the leader or the replica did without a break.
    fn ask_counting(&mut self, by: &str, command: Command) -> (Result<Done, Refusal>, usize) {
        let (id, mut most) = (self.next_request(), 0);
        loop {
            let ((_, result), work) = counted(|| self.submit(by, id, command.clone()));
            most = most.max(work);
            while self.leader.has_entry() {
                self.propose();
                // The leader takes its next slice as the replica replays the last.
                most = most.max(counted(|| self.commit_one()).1 / 2);
            }
            if result != Err(unfinished()) {
                return (result, most);
            }
        }
    }

    fn grant_scope(&mut self, scope: &Scope) -> CapId {
        self.issued("owner", grant(within(scope, &["ann"])))[0]
    }
}

fn within(scope: &Scope, to: &[&str]) -> Issue {
    Issue { scope: Some(scope.clone()), leaves: Some(1 << 20), ..issue(to, 1_000) }
}

fn delegate(parent: CapId, scope: &Scope) -> Command {
    Command::Delegate { parent, issue: within(scope, &["ann"]), pooled: true }
}

fn for_mirrors(scope: &Scope, to: &[&str]) -> Command {
    Command::Grant { share: name("reel"), issue: within(scope, to), for_mirror: true }
}

#[test]
fn the_largest_ordinary_delegations_are_made_within_the_limit() {
    let folder = "projects/fernhollow/reel07/sequences/sq0100/shots/sh0010/renders/lighting/v012";
    let files = of(4_096, |at| format!("{folder}/beauty.{}.exr", 1_001 + 2 * at));
    let frames = |padding| of(1, |_| format!("{folder}/beauty.{padding}.exr@1001-9191x2"));
    let shots = |last| of(4_096, |at| format!("{folder}/sh{at:04}.####.exr@1001-{last}"));
    let cases = [
        [frames("####"), frames("%d")],
        [frames("####"), files.clone()],
        [files, frames("####")],
        [shots(1_100), shots(1_050)],
        [shots(1_100), of(4_096, |at| format!("{folder}/sh{at:04}.1001.exr"))],
    ];
    for [parent, child] in cases {
        let mut world = unchecked_world();
        let parent = world.grant_scope(&parent);
        let (result, work) = world.ask_counting("ann", delegate(parent, &child));
        assert!(result.is_ok() && work < COMMAND_STEPS / 4, "{result:?} after {work}");
    }
}

#[test]
fn a_delegation_past_the_limit_is_refused_by_name() {
    let (mut world, [parent, child]) = (unchecked_world(), tangled());
    assert_eq!(parent.first_outside(&child), None);
    let parent = world.grant_scope(&parent);
    let (result, work) = world.ask_counting("ann", delegate(parent, &child));
    assert!(result.unwrap_err().to_string().contains(&format!("the limit is {COMMAND_STEPS}")));
    assert!(work < COMMAND_STEPS * 11 / 10, "{work}");
}

#[test]
fn a_grant_for_copying_compares_each_mirror_once_and_all_within_one_limit() {
    let mut world = unchecked_world();
    world.ok("owner", appoint(stepped("####")));
    let (result, work) =
        world.ask_counting("owner", for_mirrors(&stepped("%d"), &["p0"; HOLDERS_PER_CALL]));
    assert!(result.is_ok() && work < COMMAND_STEPS, "{work}");

    let peers = Vec::from_iter((0..20).map(|at| format!("m{at}")));
    peers.iter().for_each(|peer| world.add_peer(peer, stepped("####")));
    let peers = Vec::from_iter(peers.iter().map(String::as_str));
    let (result, work) = world.ask_counting("owner", for_mirrors(&stepped("%d"), &peers));
    assert!(result.unwrap_err().to_string().contains("too many steps"));
    assert!(work < COMMAND_STEPS * 11 / 10, "{work}");
}

#[test]
fn a_mirror_gets_only_so_many_capabilities_for_one_share() {
    let (mut world, scope) = (unchecked_world(), scope(&["a"]));
    for count in [MIRROR_CAPABILITIES / 2, MIRROR_CAPABILITIES / 2 - 1, 1] {
        world.ok("owner", for_mirrors(&scope, &vec!["p0"; count]));
    }
    let refusal = world.ask("owner", for_mirrors(&scope, &["p1", "p0"])).unwrap_err();
    assert!(refusal.to_string().contains(&format!("the limit is {MIRROR_CAPABILITIES}")));
    world.ok("owner", for_mirrors(&scope, &["p1"]));
    world.ok("owner", appoint(stepped("%d")));
    world.ok("p0", crate::copies::grant_copy(1));
}

#[test]
fn a_mirror_cannot_keep_its_appointment_from_being_narrowed() {
    let (mut world, [parent, child]) = (unchecked_world(), tangled());
    let copies = [child, of(1, |_| "f/1".into())].map(|scope| {
        let issue = Issue { leaves: Some(1), ..within(&scope, &["p0"]) };
        world.issued("p0", Command::Grant { share: name("reel"), issue, for_mirror: true })[0]
    });
    let (result, work) = world.ask_counting("owner", appoint(parent));
    assert!(result.is_ok() && work < ENTRY, "{result:?} after {work}");
    assert_eq!(copies.map(|cap| world.show(cap).state), [CapState::Revoked; 2]);
}

#[test]
fn a_peer_starts_stops_and_loses_its_appointments_with_no_work_for_their_paths() {
    let deny = Command::SetConsent { peer: name("p0"), owners: None, consent: Consent::Denied };
    let revoke = Command::RevokeHolder { holder: name("p0") };
    for ending in [deny, revoke, remove("p0", false), remove("owner", false)] {
        let mut world = unchecked_world();
        for share in (0..10).map(|at| name(&format!("s{}", 2_000 + at))) {
            let (peer, scope) = (name("p0"), stepped("####"));
            world.ok("owner", Command::Publish { share: share.clone(), version: version(1) });
            let (on_demand, other_peer, other) = (share.clone(), peer.clone(), scope.clone());
            world.ok("owner", Command::Appoint { share, peer, scope });
            world.ok(
                "owner",
                Command::AppointOnDemand { share: on_demand, peer: other_peer, scope: other },
            );
        }
        let run = world.runs["p0"];
        for command in [Command::EndRun { run }, start("p0", Some(run), place(0, 0, 0))] {
            let (result, work) = world.ask_counting("p0", command);
            assert!(result.is_ok() && work < 100, "{result:?} after {work}");
        }
        // One appointment leaves the index with each command.
        let (result, work) = world.ask_counting("admin", ending);
        assert!(result.is_ok() && work < COMMAND_STEPS / 4, "{result:?} after {work}");
        world.ledger.check().unwrap();
    }
}

#[test]
fn routes_follow_appointments_that_ended_together_and_a_ledger_that_was_read_back() {
    let mut world = unchecked_world();
    let (early, late) = (stepped("####"), of(1, |_| "g".into()));
    ["m1", "m2", "m3"].iter().for_each(|peer| world.add_peer(peer, early.clone()));
    world.ok("admin", remove("owner", false));
    world.ok("admin", crate::copies::publish(2));
    let (share, peer) = (name("reel"), name("m3"));
    world.ok("admin", Command::Appoint { share, peer, scope: late });
    let cap = world.issued("admin", grant(issue(&["ann"], 1)))[0];
    for ledger in [&world.ledger, &Ledger::read_from(&bytes(&world.ledger)[..]).unwrap()] {
        for (path, peers) in [("f/plate.1001.exr", &[][..]), ("g/x", &[name("m3")])] {
            let routes = ledger.route_table(key("ann"), cap).unwrap();
            let routes = routes.routes(&path.parse().unwrap(), Breadth::Usual).mirrors;
            assert_eq!(Vec::from_iter(routes.into_iter().map(|it| it.name)), peers);
        }
    }
}

#[test]
fn access_and_routes_find_the_same_file_under_another_pattern_and_nothing_else() {
    let mut world = unchecked_world();
    let (tiles, frames) = (scope(&["s.%04d.0001.tx@1001-9999"]), scope(&["s.1001.%04d.tx@1-3"]));
    let [granted, _] = [tiles, stepped("####")].map(|scope| world.grant_scope(&scope));
    world.ok("owner", appoint(frames.clone()));
    for (scope, found) in [(frames, &[granted][..]), (of(1, |_| "g/p.#@1-8191x2".into()), &[])] {
        let query = Query::Access { share: name("reel"), scope, list: Listing::Grants, cursor: 0 };
        let Ok(Answer::Access(access)) = world.query("owner", query) else { panic!("refused") };
        assert_eq!(Vec::from_iter(access.capabilities.iter().map(|it| it.id)), found);
    }
    let routes = world.ledger.route_table(key("ann"), granted).unwrap();
    let routes = routes.routes(&Default::default(), Breadth::Usual).mirrors;
    let mirror = routes.iter().find(|it| it.name == name("p0")).unwrap();
    assert_eq!(mirror.scope, crate::world::granted_scope(&["s.%04d.0001.tx@1001"]));
}

#[test]
fn a_new_leader_finds_the_claimants_of_large_scopes_within_a_limit() {
    let mut world = unchecked_world();
    let files = |folder: usize| of(1_000, |at| format!("{folder}/{at}"));
    let peers = ["p0", "p1", "p2"];
    let caps = Vec::from_iter((0..30).map(|folder| world.grant_scope(&files(folder))));
    for (at, peer) in peers.into_iter().enumerate() {
        let (share, scope) = (name("reel"), files(100 + at));
        world.ok("owner", Command::Appoint { share, peer: name(peer), scope });
        world.warm_up(peer, caps[0]);
    }
    let mut holder = caps.iter().map(|cap| world.warm_up("p3", *cap)).last().unwrap();
    let work = counted(|| world.elect()).1;
    assert!(work < 30 * 10_000 + 100_000, "{work}");
    world.claim(&mut holder, caps[0]);
    peers.iter().for_each(|peer| _ = world.start(peer, place(0, 1, 0)).unwrap());
    assert!(caps.iter().all(|cap| world.units(*cap)[1] == 0));
}

/// A ledger of format 5, whose commands are judged by that format's rules.
struct Earlier(Ledger, u64);

impl Earlier {
    fn new() -> Self {
        Self(unchecked_world().ledger.rolled_back_to(5), 1 << 20)
    }

    fn ask(&mut self, by: &str, command: Command) -> Result<Done, Refusal> {
        self.1 += 1;
        let (position, id) = (self.1, RequestId { floor: self.1, nonce: self.1 });
        self.0.command(&Request { position, at_unix_ms: 0, by: key(by), id, command })
    }
}

#[test]
fn an_entry_of_format_5_keeps_its_result_past_the_limit() {
    let (mut earlier, [parent, child]) = (Earlier::new(), tangled());
    let Ok(Done::Issued(ids)) = earlier.ask("owner", grant(within(&parent, &["ann"]))) else {
        panic!("nothing was granted")
    };
    earlier.ask("ann", delegate(ids[0], &child)).unwrap();
}

#[test]
fn a_grant_that_stopped_every_leader_of_format_5_is_finished_or_given_up() {
    for ([appointed, granted], left) in [([stepped("####"), stepped("%d")], 1_024), (tangled(), 0)]
    {
        let (mut earlier, to) = (Earlier::new(), [["owner"; 512], ["p0"; 512]].concat());
        assert_eq!(earlier.ask("owner", for_mirrors(&granted, &to)), Err(unfinished()));
        earlier.ask("owner", appoint(appointed)).unwrap();
        let mut ledger = Ledger::read_from(&bytes(&earlier.0)[..]).unwrap();
        ledger.begin_epoch(1 << 30);
        let (mut leader, work) = counted(|| Allocator::new(ledger.clone(), [0; 32]));
        assert!(work < COMMAND_STEPS * 11 / 10, "{work}");
        while let Some((_, steps)) = leader.take_entry() {
            ledger.replay(&steps).unwrap();
            leader.on_commit(&mut Vec::new());
        }
        assert_eq!((ledger.has_slice(), ledger.check()), (false, Ok(())));
        assert_eq!(ledger.totals().live_capabilities, left);
    }
}

/// Compares the work of `ending` among 200 and among 800 appointments that `appoint` makes.
fn is_linear(appoint: impl Fn(&mut World, &str), ending: Command) {
    let [small, large] = [200, 800].map(|count| {
        let mut world = unchecked_world();
        world.ok("owner", change_owners(&["ann", "bob"], &[]));
        (0..count).for_each(|at| appoint(&mut world, &format!("m{at}")));
        let (result, work) = world.ask_counting("admin", ending.clone());
        result.unwrap();
        work / count
    });
    assert!(small > 0 && large <= small * 3 / 2, "the work for each grew from {small} to {large}");
}

fn change_owners(add: &[&str], remove: &[&str]) -> Command {
    let [add, remove] = [add, remove].map(|all| all.iter().map(|it| name(it)).collect());
    Command::ChangeOwners { share: name("reel"), add, remove }
}

#[test]
fn ending_an_ownership_takes_the_same_work_for_each_of_its_mirrors() {
    let appoint = |world: &mut World, peer: &str| {
        world.admit(peer);
        world.open_to_all(peer);
        world.ok(
            "ann",
            Command::Appoint { share: name("reel"), peer: name(peer), scope: scope(&[peer]) },
        );
        let Ok(Answer::Appointments(own)) = world.query(peer, Query::Appointments { cursor: 0 })
        else {
            panic!()
        };
        let report =
            CopyReport { target: own.rows[0].target, state: CopyState::Complete, missing: None };
        world.ok(peer, Command::ReportCopy { share: name("reel"), report });
    };
    // Without the publisher, each mirror may have the only copy.
    for leavers in [&["ann"][..], &["ann", "owner"]] {
        is_linear(appoint, change_owners(&[], leavers));
    }
}

#[test]
fn a_denial_takes_the_same_work_for_each_of_its_shares() {
    let appoint = |world: &mut World, share: &str| {
        world.ok("ann", Command::Publish { share: name(share), version: version(1) });
        world.ok(
            "ann",
            Command::Appoint { share: name(share), peer: name("p0"), scope: scope(&["."]) },
        );
    };
    is_linear(
        appoint,
        Command::SetConsent { peer: name("p0"), owners: None, consent: Consent::Denied },
    );
}
