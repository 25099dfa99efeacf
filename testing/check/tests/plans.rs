//! Scenario files parse, and plans are what the files ask for.

use std::collections::BTreeSet;

use countdown_check::plan::PlainRoutes;
use countdown_check::plan::{Action, Node, PlannedRead, Targets};
use countdown_check::record::{Answer, Fault, FaultKind};
use countdown_check::scenario::Plain;
use countdown_check::{Plan, SECOND, Scenario, Size};

const BASE: &str = r#"
name = "test"
duration_s = 10
sites = [{ name = "here" }]
grantors = { sites = ["here", "here", "here"] }
devices = [
  { name = "servers", count = { small = 10, full = 20 }, site = "here", per_machine = 4 },
  { name = "farm", count = 4, site = "here" },
]
files = [{ name = "reel", shots = 50, per_shot = 3, size_kib = [[300, 1]], skew = 1.0, on = "servers", copies = 2, hot_copies = 5 }]
caps = [
  { name = "job", parent = "show", count = 20, shots = 5, budget_x = 1.5 },
  { name = "show", holder = "servers", shots = 30, budget = 7 },
]
agents = [{ name = "render", count = 20, on = "farm", caps = "job", rate = [100, 300], read_kib = [[18, 1]] }]
"#;

fn try_plan(edits: &[(&str, &str)], more: &str, size: Size) -> Result<Plan, String> {
    let text = edits.iter().fold(BASE.to_string(), |text, (old, new)| {
        assert!(text.contains(old), "{old}");
        text.replace(old, new)
    });
    Scenario::parse(&(text + more), size).and_then(Plan::draw).map_err(|error| error.to_string())
}

fn plan(edits: &[(&str, &str)], more: &str) -> Plan {
    try_plan(edits, more, Size::Small).unwrap()
}

fn with_agents(keys: &str, more: &str) -> Plan {
    plan(&[("read_kib", &format!("{keys}, read_kib"))], more)
}

fn all_reads(plan: &Plan) -> Vec<PlannedRead> {
    plan.agents_on(0).flat_map(|agent| plan.reads(agent)).collect()
}

#[test]
fn every_scenario_of_the_repository_can_be_planned_at_both_sizes() {
    let mut files = 0;
    for folder in ["", "faults", "short", "speed"] {
        let folder = format!("{}/../../scenarios/{folder}", env!("CARGO_MANIFEST_DIR"));
        let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| path.extension().is_some_and(|end| end == "toml")) {
            for size in [Size::Small, Size::Full] {
                let scenario = Scenario::parse(&std::fs::read_to_string(&path).unwrap(), size);
                let plan =
                    scenario.and_then(Plan::draw).unwrap_or_else(|e| panic!("{path:?}: {e}"));
                assert_eq!([&plan.gaps[..], &plan.unplayable].concat(), [""; 0], "{path:?}");
                assert!(plan.machines.len() <= 1_000, "{path:?}");
                assert!(plan.caps.iter().all(|cap| plan.scope(&cap.shots).is_ok()), "{path:?}");
            }
            files += 1;
        }
    }
    assert!(files >= 13);
}

#[test]
fn the_ladder_fits_its_machines_at_every_step() {
    let failures = include_str!("../../../scenarios/machines/failures.faults.toml");
    for (text, faults) in [
        (include_str!("../../../scenarios/machines/cooperative.toml"), "faults = []"),
        (include_str!("../../../scenarios/machines/failures.toml"), failures),
    ] {
        let at = |scale| Scenario::parse_with(text, Size::Full, Some(scale), &[]).unwrap();
        let machines = |scale| -> u32 {
            3 + at(scale).devices.iter().map(|it| it.count.div_ceil(it.per_machine)).sum::<u32>()
        };
        assert_eq!([0.055, 0.25, 1.0].map(|scale| machines(scale) / 10), [5, 21, 84]);
        assert_eq!(at(1.0).devices.iter().map(|it| it.count).sum::<u32>() / 10, 3_000);
        assert!(at(1.0).caps.iter().map(|it| it.count).sum::<u32>() >= 1_000_000);
        let plan = Plan::draw(at(0.03)).unwrap();
        assert_eq!([&plan.gaps[..], &plan.unplayable].concat(), [""; 0]);
        Fault::parse_list(&plan, faults).unwrap();
    }
    let typo =
        include_str!("../../../scenarios/machines/cooperative.toml").replace("least", "lest");
    assert!(Scenario::parse(&typo, Size::Full).unwrap_err().to_string().contains("lest"));
}

#[test]
fn the_scenarios_beside_the_ladder_fit_its_machines() {
    for text in [
        include_str!("../../../scenarios/machines/lost-peers.toml"),
        include_str!("../../../scenarios/machines/premiere.toml"),
        include_str!("../../../scenarios/machines/small-reads.toml"),
        include_str!("../../../scenarios/machines/crowded-group.toml"),
    ] {
        for (scale, most) in [(0.055, 50), (0.25, 213)] {
            let devices = Scenario::parse_with(text, Size::Full, Some(scale), &[]).unwrap().devices;
            assert!(
                3 + devices.iter().map(|it| it.count.div_ceil(it.per_machine)).sum::<u32>() <= most
            );
        }
    }
}

#[test]
fn copies_are_drawn_from_a_range_and_the_top_shots_get_more() {
    let text = include_str!("../../../scenarios/machines/premiere.toml");
    let plan =
        Plan::draw(Scenario::parse_with(text, Size::Full, Some(0.055), &[]).unwrap()).unwrap();
    let copies = Vec::from_iter(plan.shots[..100].iter().map(|shot| shot.holders.len()));
    assert_eq!(copies[..3], [4; 3]);
    assert_eq!(BTreeSet::from_iter(&copies[3..]), [&2, &3].into());
    assert_eq!(plan.caps[plan.agents[0].caps[0] as usize].shots.len(), 40);
    assert_eq!(plan.devices.iter().filter(|device| !device.slow.is_empty()).count(), 2);

    // With every file on every server, an agent asks the freest of four, which has as many bytes to send.
    let routes = PlainRoutes::new(&plan, Plain::Everywhere);
    let mut servers = BTreeSet::new();
    for read in plan.reads(0).take(2_000) {
        let (server, file, offset) =
            routes.route(0, &read, |it| usize::from(servers.contains(&it)));
        assert!(plan.shot_of(file).holders.contains(&server));
        assert!(offset + u64::from(read.length) <= plan.files[file as usize].size);
        servers.insert(server);
    }
    assert_eq!(servers.len(), 4);
}

#[test]
fn a_mistake_is_an_error_that_names_its_place() {
    for (old, new, expected) in [
        ("skew", "skwe", "files[0].skwe: unknown field"),
        (
            "on = \"farm\"",
            "on = [\"farm\", \"x\"]",
            "agents[0].on: `x` is not one of: farm, servers",
        ),
        ("[100, 300]", "[-1, 300]", "agents[0].rate[0]: must not be negative"),
        ("duration_s = 10", "duration_s = inf", "duration_s: must be finite"),
        (", full = 20", "", "devices[0].count: write exactly"),
        ("holder = \"servers\"", "parent = \"job\"", "caps[0].parent: the parents form a circle"),
        ("name = \"farm\"", "name = \"servers\"", "devices[1].name: is taken"),
        ("name = \"reel\"", "name = \"../x\"", "files[0].name: must be usable"),
        ("[[18, 1]]", "[]", "agents[0].read_kib: needs a weight"),
        (
            "agents =",
            "events = [{ do = \"surge\", target = \"farm\" }]\nagents =",
            "events[0].value",
        ),
    ] {
        let error = try_plan(&[(old, new)], "", Size::Small).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn stretch_multiplies_seconds_but_not_settling_or_a_clock_jump() {
    let plan = plan(
        &[],
        r#"stretch = 3
        events = [{ at_s = 2, for_s = 1, do = "clock", target = "grantors", value = -5 }]
        pass = { settle_s = 1 }"#,
    );
    assert_eq!(
        (plan.duration, plan.events[0].at, plan.scenario.pass.settle_s),
        (30 * SECOND, 6 * SECOND, 1.0)
    );
    let Action::Fault { kind, lasts, .. } = &plan.events[0].action else { panic!() };
    assert_eq!((kind, *lasts), (&FaultKind::Clock { seconds: -5.0 }, Some(3 * SECOND)));
}

#[test]
fn a_setting_changes_one_key_of_pass_and_keeps_the_rest() {
    let text = format!(
        "{BASE}pass = {{ settle_s = {{ small = 2, full = 3 }}, targets = {{ wait_p99_ms = 9 }} }}"
    );
    let parse = |settings: [&str; 2]| {
        Scenario::parse_with(&text, Size::Small, None, &settings.map(Into::into))
    };
    let pass = parse(["settle_s=0", "targets.stall_ms=250"]).unwrap().pass;
    assert_eq!(pass.settle_s, 0.0);
    assert_eq!((pass.targets.wait_p99_ms, pass.targets.stall_ms), (Some(9.0), Some(250.0)));
    assert!(
        parse(["settle_s=0", "targets.stal_ms=1"]).unwrap_err().to_string().contains("stal_ms")
    );
    assert!(parse(["settle_s=0", "stall"]).unwrap_err().to_string().contains("--pass"));
}

#[test]
fn the_seed_alone_fixes_the_reads() {
    assert_eq!(all_reads(&plan(&[], "")), all_reads(&plan(&[], "")));
    assert_ne!(all_reads(&plan(&[], "")), all_reads(&plan(&[], "seed = 2")));
}

#[test]
fn counts_follow_from_the_scheduled_reads_and_scopes_only_narrow() {
    let plan = plan(&[], "");
    let (root, reads) = (&plan.caps[0], all_reads(&plan));
    for (index, cap) in (0..).zip(&plan.caps).skip(1) {
        let scheduled = reads.iter().filter(|read| read.cap == index).count();
        assert_eq!(cap.count, (scheduled as f64 * 1.5).ceil() as u64);
        assert!(cap.shots.len() == 5 && cap.shots.iter().all(|shot| root.shots.contains(shot)));
    }
    assert_eq!(root.count, 7 + plan.caps[1..].iter().map(|cap| cap.count).sum::<u64>());
    assert_eq!((root.leaves, plan.caps[1].leaves), (21, 16));
    assert!(reads.iter().all(|read| plan.covers(read.cap, read.file)));
}

#[test]
fn a_pooled_class_with_no_budget_may_use_its_parents_whole_count() {
    let plan = plan(&[("budget_x = 1.5", "pooled = true")], "");
    assert!(plan.caps.iter().all(|cap| cap.count == 7));
    assert_eq!(plan.caps[0].demand, all_reads(&plan).len() as u64);
}

#[test]
fn bursts_keep_the_mean_rate_and_a_surge_multiplies_it() {
    let surge = r#"events = [{ at_s = 6, for_s = 3, do = "surge", target = "render", value = 2 }]"#;
    let plan = with_agents("burst = 4", surge);
    let (reads, rate) = (all_reads(&plan), plan.agents.iter().map(|agent| agent.rate).sum::<f64>());
    for (from, to, factor) in [(2, 6, 1.0), (6, 9, 2.0), (9, 10, 1.0)] {
        let seen =
            reads.iter().filter(|read| (from * SECOND..to * SECOND).contains(&read.at)).count();
        let ratio = seen as f64 / (rate * factor * (to - from) as f64);
        assert!((0.9..1.1).contains(&ratio), "{from}: {ratio}");
    }
    assert!(reads.chunks(4).all(|burst| burst[0].at == burst[3].at));
}

#[test]
fn a_range_of_bursts_draws_every_length_and_keeps_the_rate() {
    let plan = with_agents("burst = [4, 16]", "");
    let reads = all_reads(&plan);
    let lengths: BTreeSet<usize> = reads.chunk_by(|a, b| a.at == b.at).map(<[_]>::len).collect();
    assert_eq!(lengths, (4..=16).collect());
    let due: f64 = plan.agents.iter().map(|agent| agent.rate * 9.5).sum();
    assert!((reads.len() as f64 / due - 1.0).abs() < 0.05, "{} of {due}", reads.len());
}

#[test]
fn a_range_of_runs_draws_every_length() {
    let edits = [("per_shot = 3", "per_shot = 2000"), ("skew = 1.0", "skew = 0")];
    let plan = plan(&[edits[0], edits[1], ("read_kib", "run = [5, 20], read_kib")], "");
    let reads: Vec<_> = plan.reads(0).collect();
    let runs = reads.chunk_by(|a, b| a.file == b.file).rev().skip(1);
    assert_eq!(runs.map(<[_]>::len).collect::<BTreeSet<_>>(), (5..=20).collect());
}

#[test]
fn a_range_that_is_empty_or_not_two_whole_numbers_is_an_error() {
    for keys in
        ["burst = [9, 4]", "burst = [0, 4]", "burst = [4]", "run = [1.5, 3]", "run = [1, 2, 3]"]
    {
        let error =
            try_plan(&[("read_kib", &format!("{keys}, read_kib"))], "", Size::Small).unwrap_err();
        assert!(
            error.contains(&format!("agents[0].{}", keys.split(' ').next().unwrap())),
            "{error}"
        );
    }
}

/// Figures compare across releases only while a seed draws the same reads.
#[test]
fn a_seed_draws_what_it_drew_in_earlier_releases() {
    let sum = |keys| {
        let reads = all_reads(&with_agents(keys, ""));
        reads.iter().map(|it| it.at ^ it.offset ^ u64::from(it.file * it.length)).sum::<u64>()
    };
    let keys = [
        "burst = 4, run = 5",
        "burst = 3, in_step_ms = 9, pattern = 'heads', run = 2.5",
        "pattern = 'stream', run = 30",
    ];
    assert_eq!(keys.map(sum), [213_465_522_349, 223_489_430_170, 214_361_327_003]);
}

#[test]
fn agents_in_step_start_together_and_share_their_arrivals() {
    let plan = with_agents("in_step_ms = 5", "");
    let hundredth = |agent: u32| {
        let times: Vec<u64> = plan.reads(agent).map(|read| read.at).collect();
        assert!(times[0] < 5_000);
        (times[100] - times[0]) as f64 * plan.agents[agent as usize].rate
    };
    assert!((hundredth(0) / hundredth(7) - 1.0).abs() < 1e-3);
}

#[test]
fn a_stream_goes_on_where_it_stopped_and_heads_start_at_zero() {
    let plan = with_agents("pattern = \"stream\", run = 1e12", "");
    for pair in plan.reads(0).collect::<Vec<_>>().windows(2) {
        let end = pair[0].offset + u64::from(pair[0].length);
        assert_eq!(pair[1].offset, end % plan.files[pair[0].file as usize].size);
        assert_eq!(plan.shot_of(pair[0].file).path, plan.shot_of(pair[1].file).path);
    }
    let plan = with_agents("pattern = \"heads\"", "");
    assert!(
        (0..).zip(plan.reads(0)).all(|(turn, read)| read.offset == 0 && read.file % 3 == turn % 3)
    );
}

#[test]
fn rotating_never_asks_the_same_holder_of_a_file_twice_running() {
    let plan = with_agents("peer = \"rotate\", run = 20", "");
    let reads: Vec<_> = plan.reads(0).collect();
    assert!(reads.iter().all(|read| plan.shot_of(read.file).holders.contains(&read.peer.unwrap())));
    assert!(
        reads.windows(2).all(|pair| pair[0].file != pair[1].file || pair[0].peer != pair[1].peer)
    );
}

#[test]
fn one_stray_read_in_a_hundred_leaves_its_scope_or_its_file() {
    let plan = with_agents("tricks = [\"stray\"]", "");
    let reads = all_reads(&plan);
    let outside = |read: &PlannedRead| {
        !plan.covers(read.cap, read.file) || read.offset > plan.files[read.file as usize].size
    };
    assert!(reads.iter().all(|read| read.stray == outside(read)));
    assert!((80..125).contains(&(reads.len() / reads.iter().filter(|read| read.stray).count())));
}

#[test]
fn a_revocation_strikes_the_job_of_its_time_and_ends_the_agents_jobs() {
    let plan = with_agents(
        "job_s = 1",
        r#"events = [{ at_s = 5, do = "revoke", target = "job", pick = "10%" }]"#,
    );
    let Action::Revoke(revoked) = &plan.events[0].action else { panic!() };
    assert_eq!(revoked.len(), 2);
    for (index, agent) in (0..).zip(&plan.agents) {
        let now = plan.cap_at(index, 5 * SECOND);
        assert_eq!(revoked.contains(&now), agent.caps.last() == Some(&now));
        assert!(
            agent
                .caps
                .windows(2)
                .all(|pair| plan.caps[pair[1] as usize].job.unwrap().replaces == pair[0])
        );
    }
    assert_eq!(plan.caps[0].count, 7 + plan.caps[1..].iter().map(|cap| cap.count).sum::<u64>());
}

#[test]
fn faults_pick_devices_under_no_other_and_offline_agents_are_silent() {
    let plan = plan(
        &[(
            "count = 4, site = \"here\"",
            "count = 4, site = \"here\", online_s = 2, offline_s = 2",
        )],
        r#"events = [{ at_s = 1, every_s = 1, until_s = 3, for_s = 5, do = "pause", target = "servers", pick = "30%" }]"#,
    );
    let picked = plan.events.iter().flat_map(|event| match &event.action {
        Action::Fault { targets: Targets::Known(nodes), .. } => nodes.clone(),
        other => panic!("{other:?}"),
    });
    assert_eq!(picked.collect::<BTreeSet<_>>().len(), 9);
    let spells = &plan.devices[plan.agents[0].device as usize].offline;
    assert!(!spells.is_empty());
    assert!(plan.reads(0).all(|read| spells.iter().all(|s| !(s.from..s.to).contains(&read.at))));
}

#[test]
fn mergers_are_a_target_of_their_own_for_crashes_and_pauses() {
    let event =
        |keys: &str| try_plan(&[], &format!("events = [{{ at_s = 1, {keys} }}]"), Size::Small);
    for (verb, target, all) in [("crash", "merger", false), ("pause", "mergers", true)] {
        let plan = event(&format!("do = '{verb}', target = '{target}'")).unwrap();
        let Action::Fault { targets, .. } = &plan.events[0].action else { panic!() };
        assert_eq!(*targets, Targets::Mergers { all });
    }
    for keys in [
        "do = 'cut', target = 'merger'",
        "do = 'crash', target = ['mergers', 'farm']",
        "do = 'crash', target = 'mergers', pick = 2",
    ] {
        assert!(event(keys).unwrap_err().contains("target"), "{keys}");
    }
}

#[test]
fn at_full_size_grantors_are_alone_and_no_machine_holds_over_7_gib() {
    let large = |kib| {
        try_plan(
            &[("[[300, 1]]", kib), ("copies = 2", "copies = 2, place_skew = 3")],
            "",
            Size::Full,
        )
    };
    let plan = large("[[100000, 1]]").unwrap();
    assert_eq!(plan.machines.len(), 3 + 5 + 4);
    assert!(plan.devices.iter().all(|device| device.machine >= 3));
    assert!(plan.machines.iter().all(|machine| machine.bytes <= 7 << 30));
    assert_eq!((plan.shots[0].holders.len(), plan.shots[1].holders.len()), (5, 2));
    assert!(large("[[200000, 1]]").unwrap_err().contains("7 GiB"));
}

#[test]
fn any_range_of_a_file_can_be_regenerated_and_one_flipped_bit_is_seen() {
    let plan = plan(&[], "");
    let mut whole = vec![0; 10_000];
    plan.fill(3, 1, 0, &mut whole);
    for (offset, length) in [(0, 0), (1, 2), (7, 1), (7, 2), (8, 8), (13, 9_000)] {
        let range = &whole[offset..offset + length];
        assert_eq!(
            plan.judge(3, 1, offset as u64, range),
            Answer::Served { bytes: length as u32, intact: true }
        );
    }
    assert!(miniz_oxide::deflate::compress_to_vec(&whole, 9).len() >= whole.len());
    assert_eq!(plan.judge(4, 1, 0, &whole), Answer::Served { bytes: 10_000, intact: false });
    whole[9_999] ^= 1;
    assert_eq!(plan.judge(3, 1, 0, &whole), Answer::Served { bytes: 10_000, intact: false });
}

#[test]
fn corrupting_every_device_leaves_each_shot_one_good_copy() {
    let plan = plan(&[], r#"events = [{ do = "corrupt", target = "servers", value = 100 }]"#);
    for shot in &plan.shots {
        let good = |holder: &&u32| plan.damage(**holder, shot.files.start, 100.0).count() == 0;
        assert_eq!(shot.holders.iter().filter(good).count(), 1);
    }
}

#[test]
fn faults_from_outside_name_machines_devices_and_grantors() {
    let plan = try_plan(&[], "", Size::Full).unwrap();
    let list = |target: &str| {
        let text = format!(
            "faults = [{{ do = 'crash', target = {target}, at_s = 2, for_s = 1, error_ms = 100 }}]"
        );
        Fault::parse_list(&plan, &text)
    };
    let fault = list("['grantor-1', 'machine-3', 'farm-0']").unwrap().remove(0);
    let devices = [0, 1, 2, 3, 20].map(Node::Device);
    assert_eq!(fault.targets, [&[Node::Grantor(1)], &devices[..]].concat());
    assert_eq!((fault.applying, fault.applied, fault.healed), (1_900_000, 2_100_000, 3_100_000));
    assert!(list("'machine-99'").unwrap_err().to_string().contains("nothing is named"));
}

#[test]
fn the_examples_in_the_manual_work() {
    let blocks = include_str!("../../docs/scenarios.md").split("```toml").skip(1);
    let blocks: Vec<&str> = blocks.map(|block| block.split("```").next().unwrap()).collect();
    let example = Plan::draw(Scenario::parse(blocks[0], Size::Small).unwrap()).unwrap();
    assert_eq!((example.caps.len(), example.events.len()), (7, 1));
    assert_eq!(
        Fault::parse_list(&try_plan(&[], "", Size::Full).unwrap(), blocks[1]).unwrap().len(),
        2
    );
}

#[test]
fn capabilities_that_are_alike_share_a_scope_with_their_team_only() {
    let edit = ("count = 20, shots = 5", "count = 20, alike = 8, shots = 5");
    let plan = try_plan(&[edit], "", Size::Small).unwrap();
    let jobs: Vec<_> = plan.caps.iter().filter(|cap| cap.parent.is_some()).collect();
    let teams = jobs.chunk_by(|one, next| one.shots == next.shots).map(<[_]>::len);
    assert_eq!(teams.collect::<Vec<_>>(), [8, 8, 4]);
}
