use countdown_ledger::Request;
use countdown_model::command::{Command, Done, Issue, Version};
use countdown_model::distance::{Bounds, Millis};
use countdown_model::mirror::CopyState;
use countdown_model::query::{Answer, Breadth, Query, Role, Routes};
use countdown_model::{CapId, Hash, Refusal, Scope};

use crate::copies::{p0, publish, report};
use crate::world::*;

/// A world in which only the peers that a test adds are running.
fn quiet_world() -> World {
    let mut world = World { checked: false, ..World::new() };
    for peer in PEERS {
        world.ok(peer, Command::EndRun { run: world.runs[peer] });
    }
    world
}

fn routes(world: &World, cap: CapId, path: &str) -> Routes {
    routes_by(world, cap, path, Breadth::Usual)
}

fn routes_by(world: &World, cap: CapId, path: &str, breadth: Breadth) -> Routes {
    match world.query("ann", Query::Routes { cap, path: path.parse().unwrap(), breadth }) {
        Ok(Answer::Routes(routes)) => routes,
        other => panic!("{other:?}"),
    }
}

fn named(routes: &Routes) -> Vec<(&str, Scope)> {
    routes.mirrors.iter().map(|mirror| (mirror.name.as_str(), mirror.scope.clone())).collect()
}

#[test]
fn routes_name_running_peers_at_above_and_below_a_path_and_nothing_out_of_scope() {
    let mut world = quiet_world();
    world.add_peer("above", scope(&["a", "secret"]));
    world.add_peer("below", scope(&["a/b/c"]));
    world.add_peer("alike", scope(&["a/b.2", "a/b2"]));
    world.add_peer("hidden", scope(&["secret"]));
    let allowed = scope(&["a/b", "a/b2"]);
    let cap = world
        .issued("owner", grant(Issue { scope: Some(allowed.clone()), ..issue(&["ann"], 1) }))[0];
    let found = routes(&world, cap, "a/b");
    assert_eq!(named(&found), [("above", allowed.clone()), ("below", scope(&["a/b/c"]))]);
    assert_eq!((routes(&world, cap, "").mirrors.len(), found.complete), (3, true));
    assert_eq!(named(&routes(&world, cap, "secret")), []);
    world.start("owner", place(1, 0, 0)).unwrap();
    world.ok("admin", remove("above", false));
    world.revoke(cap);
    assert_eq!(named(&routes(&world, cap, "a/b/x")), [("owner", allowed)]);
    let path = Default::default();
    assert_eq!(
        world.query("bob", Query::Routes { cap, path, breadth: Breadth::Usual }),
        Err(Refusal::NotYours)
    );
}

#[test]
fn frame_ranges_are_routed_and_clipped() {
    let mut world = quiet_world();
    world.add_peer("early", scope(&["s/p.%04d.exr@990-1010"]));
    world.add_peer("late", scope(&["s/p.%d.exr@900-1100"]));
    let frames = |range: &str| granted_scope(&[&format!("s/p.%04d.exr@{range}")]);
    let issue = Issue { scope: Some(frames("995-1020")), ..issue(&["ann"], 1) };
    let cap = world.issued("owner", grant(issue))[0];
    let both = [("late", frames("1000-1020")), ("early", frames("995-1010"))];
    assert_eq!(named(&routes(&world, cap, "s")), both);
    assert_eq!(named(&routes(&world, cap, "s/p.0996.exr")), both[1..]);
}

#[test]
fn a_crowd_of_mirrors_is_cut_short_and_spread_over_capabilities() {
    let mut world = quiet_world();
    for peer in 0..1_000 {
        world.add_peer(&format!("m{peer}"), scope(&["hot", &format!("shots/{peer}")]));
    }
    let (one, other) = (world.grant("ann", 1), world.grant("ann", 1));
    let hot = routes(&world, one, "hot/x");
    assert_eq!((hot.mirrors.len(), hot.complete), (32, true));
    assert_ne!(hot.mirrors, routes(&world, other, "hot/x").mirrors);
    assert!(!routes(&world, one, "shots").complete);
    assert_eq!(named(&routes(&world, one, "shots/999/x"))[0].0, "m999");
}

#[test]
fn the_publisher_is_always_named_and_wider_answers_name_every_copy() {
    let mut world = quiet_world();
    world.start("owner", place(1, 0, 0)).unwrap();
    (0..300).for_each(|peer| world.add_peer(&format!("m{peer}"), Scope::everything()));
    for _ in 0..10 {
        let (cap, mut breadth, mut counts) = (world.grant("ann", 1), Some(Breadth::Brief), vec![]);
        while let Some(found) = breadth.map(|it| routes_by(&world, cap, "", it)) {
            assert_eq!(named(&found)[0].0, "owner");
            counts.push(found.mirrors.len());
            breadth = found.wider;
        }
        assert_eq!(counts, [33, 257, 301]);
    }
}

#[test]
fn behind_an_on_demand_mirror_answers_begin_narrower_and_end_as_wide() {
    let mut world = quiet_world();
    (0..300).for_each(|peer| world.add_peer(&format!("m{peer}"), Scope::everything()));
    world.ok("owner", crate::on_demand::appoint("m0", Scope::everything()));
    let (cap, mut breadth, mut counts) = (world.grant("ann", 1), Some(Breadth::First), vec![]);
    while let Some(found) = breadth.map(|it| routes_by(&world, cap, "", it)) {
        counts.push(found.mirrors.iter().filter(|it| it.role == Role::Copy).count());
        breadth = found.wider;
    }
    assert_eq!(counts, [2, 8, 256, 300]);
}

#[test]
fn a_mirror_is_told_of_the_same_few_sources_for_all_its_readers_and_another_mirror_of_others() {
    let mut world = quiet_world();
    (0..300).for_each(|peer| world.add_peer(&format!("m{peer}"), Scope::everything()));
    for mirror in ["m0", "m1"] {
        world.ok("owner", crate::on_demand::appoint(mirror, Scope::everything()));
    }
    let caps = [(); 2].map(|()| world.grant("ann", 1));
    let sources = |mirror, cap, breadth| {
        let query = Query::Routes { cap, path: Default::default(), breadth };
        let Ok(Answer::Routes(routes)) = world.query(mirror, query) else { panic!() };
        let copies = routes.mirrors.into_iter().filter(|it| it.role == Role::Copy);
        (Vec::from_iter(copies.map(|it| it.name)), routes.wider)
    };
    let (own, wider) = sources("m0", caps[0], Breadth::Usual);
    assert_eq!((own.len(), wider), (8, Some(Breadth::Wide)));
    assert_eq!(sources("m0", caps[1], Breadth::Usual).0, own);
    assert_ne!(sources("m1", caps[0], Breadth::Usual).0, own);
    assert_eq!(sources("m0", caps[0], Breadth::Wide).0.len(), 256);
}

#[test]
fn the_peer_that_holds_an_earlier_version_is_named_among_many_that_do_not() {
    let mut world = quiet_world();
    let caps = Vec::from_iter((0..10).map(|_| world.grant("ann", 1)));
    world.start("p0", place(1, 0, 0)).unwrap();
    world.ok("p0", report(p0(&world).target, CopyState::Complete));
    world.ok("owner", publish(2));
    (0..100).for_each(|peer| world.add_peer(&format!("m{peer}"), Scope::everything()));
    for cap in caps {
        let found = routes(&world, cap, "");
        assert_eq!((named(&found)[0].0, found.mirrors.len()), ("p0", 1));
        assert_eq!(routes_by(&world, cap, "", found.wider.unwrap()).mirrors.len(), 101);
    }
}

#[test]
fn a_long_scope_is_sent_once_and_a_deeper_answer_is_shorter() {
    let files = |range: std::ops::Range<u32>| {
        Scope::parse(range.map(|n| format!("f/{n:04}{}", "x".repeat(110)))).unwrap()
    };
    let (mut world, allowed) = (quiet_world(), files(0..4_096));
    let issue = Issue { scope: Some(allowed.clone()), ..issue(&["ann"], 1) };
    let cap = world.issued("owner", grant(issue))[0];
    (0..6).for_each(|peer| world.add_peer(&format!("whole{peer}"), Scope::everything()));
    (0..6).for_each(|peer| world.add_peer(&format!("same{peer}"), files(0..4_000)));
    let sent = |routes: &Routes| {
        let bytes = postcard::to_stdvec(routes).unwrap();
        assert!(postcard::from_bytes::<Routes>(&bytes).unwrap() == *routes);
        (routes.mirrors.len(), routes.complete, bytes.len() / allowed.encoded_bytes())
    };
    assert_eq!(sent(&routes(&world, cap, "")), (12, true, 1));

    // No answer has room for all of these, but one about a file names each that has it.
    (1..7).for_each(|peer| world.add_peer(&format!("other{peer}"), files(0..4_000 - peer)));
    assert!(!routes(&world, cap, "").complete);
    assert_eq!(sent(&routes(&world, cap, allowed.paths()[0].as_str())), (18, true, 1));
}

#[test]
fn a_narrow_capability_gets_all_its_routes_at_once_however_large_the_share() {
    let mut world = quiet_world();
    for part in 0..5 {
        let folders = (0..1_000).map(|shot| format!("shots/{part}-{shot}"));
        world.add_peer(&format!("part{part}"), Scope::parse(folders).unwrap());
    }
    let allowed = scope(&["shots/0-7", "shots/4-999/a.exr"]);
    let cap = world.issued("owner", grant(Issue { scope: Some(allowed), ..issue(&["ann"], 1) }))[0];
    let found = routes(&world, cap, "");
    let expected = [("part0", scope(&["shots/0-7"])), ("part4", scope(&["shots/4-999/a.exr"]))];
    assert_eq!((named(&found), found.complete), (expected.to_vec(), true));
}

#[test]
fn mirrors_are_clipped_alike_whether_few_items_or_many_meet_the_scope() {
    for others in [0, 200] {
        let mut world = quiet_world();
        world.add_peer("both", scope(&["a", "b/1", "c"]));
        world.add_peer("one", scope(&["a/x/1", "a/y", "b/p.%d@5-20"]));
        (0..others).for_each(|n| world.add_peer(&format!("m{n}"), scope(&[&format!("z/{n}")])));
        let wanted = Some(scope(&["a/x", "b/1", "b/p.%d@1-9", "z"]));
        let cap = world.issued("owner", grant(Issue { scope: wanted, ..issue(&["ann"], 1) }))[0];
        let expected =
            [("both", scope(&["a/x", "b/1"])), ("one", granted_scope(&["a/x/1", "b/p.%d@5-9"]))];
        assert_eq!(named(&routes(&world, cap, "a/x")), expected);
    }
}

#[test]
fn a_route_table_answers_as_of_its_making_while_the_ledger_moves_on() {
    let mut world = quiet_world();
    world.add_peer("early", scope(&["a/b", "a/c", "a2", "d"]));
    let cap =
        world.issued("owner", grant(Issue { scope: Some(scope(&["a"])), ..issue(&["ann"], 1) }))[0];
    let table = world.ledger.route_table(key("ann"), cap).unwrap();
    world.ok("admin", remove("early", false));
    assert_eq!(
        named(&table.routes(&Default::default(), Breadth::Usual)),
        [("early", scope(&["a/b", "a/c"]))]
    );
    assert_eq!(named(&routes(&world, cap, "")), []);
}

/// Questions are answered one at a time, so no owner may make one take long.
#[test]
fn a_question_about_many_paths_among_many_ranges_stops_early_but_still_routes_each_file() {
    let mut world = quiet_world();
    let many = |item: &dyn Fn(u32) -> String| Scope::parse((0..4_096).map(item)).unwrap();
    for peer in 0..8 {
        world.add_peer(&format!("m{peer}"), many(&|n| format!("f/p{peer}-{n}.%04d.exr@1-9")));
    }
    world.add_peer("keeper", scope(&["f/wanted7"]));
    let wanted = Some(many(&|n| format!("f/wanted{n}")));
    let cap = world.issued("owner", grant(Issue { scope: wanted, ..issue(&["ann"], 1) }))[0];
    assert!(!routes(&world, cap, "").complete);
    assert_eq!(named(&routes(&world, cap, "f/wanted7")), [("keeper", scope(&["f/wanted7"]))]);
}

#[test]
fn each_version_is_dated_after_the_last_whatever_the_clock_says() {
    const NOW: u64 = 1_800_000_000_000;
    let mut world = World::new();
    let date = |world: &World, cap| routes(world, cap, "").published_unix_ms;
    let first = world.grant("ann", 10);
    let mut dates = vec![date(&world, first)];
    for (root, clock) in [(2, NOW), (3, NOW), (2, 0), (4, NOW + 60_000)] {
        let version = Version { root: Hash([root; 32]), files: 1, bytes: 1 };
        let command = Command::Publish { share: name("reel"), version };
        let (id, by) = (world.next_request(), key("owner"));
        world.position += 1;
        let request = Request { position: world.position, at_unix_ms: clock, by, id, command };
        world.leader.command(request, &mut world.out).1.unwrap();
        let cap = world.grant("ann", 10);
        dates.push(date(&world, cap));
    }
    assert_eq!(dates[1..], [NOW, NOW + 2_000, NOW + 4_000, NOW + 60_000]);

    let child = world.delegate(first, "ann", 1, false);
    assert_eq!(date(&world, child), dates[0]);
    let Done::Renewed { cap, .. } = world.ok("owner", Command::Renew { cap: first }) else {
        panic!("nothing was renewed")
    };
    assert_eq!(date(&world, cap), dates[0]);
}

#[test]
fn the_few_mirrors_at_the_askers_site_are_named_among_many_elsewhere() {
    let mut world = quiet_world();
    for peer in (0..60).map(|it| format!("m{it}")) {
        world.add_peer(&peer, Scope::everything());
        world.ok("owner", crate::on_demand::appoint(&peer, Scope::everything()));
    }
    // Two are beside the asker, ten at a site that is about as far from the grantor, and the rest beside that.
    let from_grantor = |device| match (0..12).position(|it| key(&format!("m{it}")) == device) {
        Some(0 | 1) => 41,
        Some(_) => 45,
        None => 0,
    };
    for _ in 0..10 {
        let cap = world.grant("ann", 1);
        let ask = |own| {
            let distance = |device| Bounds::between(Millis(own), Millis(from_grantor(device)));
            let table = world.ledger.route_table(key("ann"), cap).unwrap();
            table.routes_by(&Default::default(), Breadth::First, &distance)
        };
        let (far, near) = (ask(40), ask(0));
        for role in [Role::OnDemand, Role::Copy] {
            let is_named =
                |name| far.mirrors.iter().any(|it| it.name.as_str() == name && it.role == role);
            assert!(is_named("m0") && is_named("m1"));
        }
        assert_ne!(from_grantor(far.first_depot().unwrap()), 0);
        assert!(near.mirrors.iter().all(|it| from_grantor(it.endpoint.device) == 0));
    }
}

/// See `journal/where-the-time-goes.md`.
#[test]
fn noise_in_the_distances_at_the_grantors_site_does_not_change_who_is_named() {
    let mut world = quiet_world();
    for peer in (0..60).map(|it| format!("m{it}")) {
        world.add_peer(&peer, Scope::everything());
        world.ok("owner", crate::on_demand::appoint(&peer, Scope::everything()));
    }
    let cap = world.grant("ann", 1);
    let named = |own, readings| {
        let reading = |device: countdown_model::DeviceId| u16::from(device.0[0]) % readings;
        let distance = |device| Bounds::between(Millis(own), Millis(reading(device)));
        let table = world.ledger.route_table(key("ann"), cap).unwrap();
        let routes = table.routes_by(&Default::default(), Breadth::First, &distance);
        Vec::from_iter(routes.mirrors.into_iter().map(|it| it.name))
    };
    for own in [0, 5, 12, 40] {
        assert_eq!(named(own, 9), named(0, 1), "after a handshake of {own} ms");
    }
}
