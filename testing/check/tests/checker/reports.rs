//! Summaries travel and merge safely, and reports have the promised shape.

use countdown_check::plan::Node;
use countdown_check::record::{Answer, Delegation, Errand, FaultKind, Office, Work};
use countdown_check::report::Verdict;
use countdown_check::scenario::Check;
use countdown_check::{NEVER, Report, SECOND, SetUp, Size, Stage, Step, Strain, Summary};

use crate::perfect::*;

#[test]
fn the_json_has_the_keys_that_tools_read_and_the_page_escapes_names() {
    let report = Run::perfect().report();
    let json: serde_json::Value = serde_json::from_str(&report.json()).unwrap();
    assert_eq!(json["checks"]["leak_bound"], "pass");
    let numbers = "reads_per_s misses wait_ms/p50 wait_ms/p99 wait_ms/p999 refills/per_s refills/p99_ms \
                   leak/max_per_leaf leak/total";
    for path in numbers.split(' ') {
        assert!(json.pointer(&format!("/{path}")).unwrap().is_number(), "{path}");
    }
    assert_eq!(json["refills"]["per_s"], 100.0);
    let page = report.html();
    assert_eq!(page.matches("<svg").count(), 4);
    assert!(
        page.contains("&lt;b&gt;planted") && !page.contains("<b>planted") && !page.contains("NaN")
    );
}

#[test]
fn refills_are_told_apart_and_set_beside_the_gauges_and_the_plain_server() {
    let mut run = Run::perfect();
    run.record.round_trips.add(63, 1);
    run.record.syncs.add(2_047, 1);
    run.record.control.of_length(1).add(511, 1);
    let report = run.report_on(MACHINES);
    let (figures, refills) = (&report.figures, report.figures.refills);
    assert_eq!((figures.round_trip_ms.p50, figures.sync_ms.p99), (0.063, 2.047));
    assert_eq!(figures.times_control.unwrap().p99, figures.wait_ms.p99 / 0.511);
    assert_eq!((refills.advances.per_s, refills.logged.per_s), (80.0, 20.0));
    assert_eq!((refills.advances.wait_ms.p99, refills.logged.wait_ms.p50), (0.503, 2.015));
    assert!((refills.logged.share_of_reads * figures.reads_per_s - 40.0).abs() < 1e-6);
    for line in ["round trip r: p50 0.06", "durable write f: p50 2.05", "plain server: p50 0.51"] {
        assert!(report.to_string().contains(line), "{report}");
    }
}

#[test]
fn small_reads_are_set_beside_the_plain_servers_small_reads() {
    let mut run = Run::perfect();
    run.record.control.of_length(64 << 10).add(511, 1);
    run.record.control.of_length((64 << 10) + 1).add(2_047, 1);
    let figures = run.report().figures;
    assert_eq!(figures.control_wait_ms.unwrap().p99, 2.047);
    let times = figures.times_control_up_to_64_kib.unwrap().p99;
    assert_eq!(times, figures.wait_ms_up_to_64_kib.p99 / 0.511);

    run.plan.scenario.pass.checks.push(Check::Targets);
    run.plan.scenario.pass.targets.times_plain_p99 = Some(times);
    run.fails(&[]);
    run.plan.scenario.pass.targets.times_plain_p99 = Some(times - 0.01);
    run.fails(&[Check::Targets]);
}

#[test]
fn a_new_jobs_first_burst_is_timed_from_when_its_capability_was_made() {
    let mut run = Run::of(&SCENARIO.replace("peer = ", "burst = 4, peer = "), Size::Small);
    run.record.reads.retain(|read| read.cap != KEPT || read.scheduled > 2 * SECOND);
    let first = *run.reads(KEPT, 0).next().unwrap();
    run.record.reads.retain(|read| read.cap != KEPT || read.agent == first.agent);
    let (sent, made) = (first.scheduled, first.scheduled + 9_000);
    run.reads(KEPT, 0).take(4).for_each(|read| read.ended = made + 2_047);
    run.record.delegations.push(Delegation { cap: KEPT, parent: Some(0), count: 1, sent, made });
    let waits = run.report_on(1).figures.new_job_ms;
    assert_eq!((waits.count, waits.longest), (4, 2.047));
}

#[test]
fn a_phase_has_the_figures_of_its_own_time_and_agents() {
    let phase = "phases = [{ name = 'p', from_s = 2, until_s = 4, agents = 'staff', \
                 targets = { late_pct = 0 } }]\n[pass]";
    let mut run = Run::of(&SCENARIO.replace("[pass]", phase), Size::Small);
    for (server, at, bytes) in [(0, 2, 4_000_000), (1, 3, 2_000_000), (2, 5, 9_000_000)] {
        run.record.work.push((server, at * SECOND, Work { reads: 1, bytes, ..Work::default() }));
    }
    let delay = |run: &mut Run, cap, from| run.reads(cap, from).nth(5).unwrap().ended += 200_000;
    delay(&mut run, KEPT, 4 * SECOND);
    delay(&mut run, REVOKED, 3 * SECOND);
    run.record.reads.iter_mut().for_each(|read| read.peer = Some(0));
    run.reads(KEPT, 3 * SECOND).nth(9).unwrap().peer = Some(1);
    let figures = run.fails(&[]).figures;
    let (phase, served) =
        (&figures.phases[0], figures.phases[0].groups.values().map(|it| it.reads));
    let percent = |count: f64| 100.0 * count / served.clone().sum::<u64>() as f64;
    assert_eq!((phase.server_mb_per_s.mean, phase.server_mb_per_s.busiest_over_mean), (1.0, 2.0));
    assert_eq!(phase.moves_per_100_reads, percent(2.0));
    assert_eq!(
        (phase.refills_per_100_reads, phase.waited_for_units_pct),
        (percent(200.0), percent(400.0))
    );
    assert!(phase.groups["vendor"].late_pct > 0.0 && figures.seconds[4].readers.late_pct > 0.0);
    delay(&mut run, KEPT, 3 * SECOND);
    run.fails(&[Check::Targets]);
}

#[test]
fn the_waits_of_hits_leave_out_the_reads_that_a_mirror_lacked() {
    let mut run = Run::perfect();
    for read in run.reads(KEPT, 3 * SECOND + 1_000).take(40) {
        (read.cache_miss, read.ended) = (true, read.ended + 50_000);
    }
    let second = run.report().figures.seconds[3].readers;
    assert_eq!(second.cache_miss_pct, 100.0 * 40.0 / second.reads as f64);
    assert!(second.hit_wait_ms.longest < 2.0 && second.cache_miss_wait_ms.p50 > 50.0);
    assert!(second.wait_ms.p99 > 50.0);
}

#[test]
fn elections_and_errands_that_fail_or_never_end_miss_their_targets() {
    let marks = "targets = { elections = 0, failed_commands = 0 }";
    let mut run = Run::of(&(SCENARIO.to_owned() + marks), Size::Small);
    let office = |at, term| Office { at, grantor: 0, term, mergers: 0 };
    run.record.offices.push(office(0, 2));
    for (until, failed, fails) in [(9, 1, true), (NEVER, 0, true), (9, 0, false)] {
        let errand = Errand { from: 0, until, failed, first_failure: None };
        run.record.errands.insert("join".into(), errand);
        assert_eq!(run.report().failed(), fails);
    }
    run.record.offices.push(office(SECOND, 5));
    assert_eq!(run.fails(&[Check::Targets]).figures.group.elections, 3);
}

#[test]
fn misses_in_the_warm_up_are_counted_apart() {
    let mut run = Run::perfect();
    run.reads(KEPT, 0).take(3).for_each(|read| read.answer = Answer::NoMajority);
    let figures = run.fails(&[]).figures;
    assert_eq!((figures.warmup_misses, figures.misses), (3, 0));
}

#[test]
fn the_first_second_in_step_counts_though_it_is_warm_up() {
    assert!(Run::perfect().report().figures.first_second_ms.is_none());
    let in_step = SCENARIO.replace("peer = ", "in_step_ms = 0, peer = ");
    let mut run = Run::of(&(in_step + "targets = { first_second_p99_ms = 200 }"), Size::Small);
    run.reads(KEPT, SECOND + 50).for_each(|read| read.ended += 300_000);
    run.fails(&[]);
    run.reads(KEPT, 0).take(50).for_each(|read| read.ended += 300_000);
    run.fails(&[Check::Targets]);
}

#[test]
fn a_missing_summary_voids_the_run_and_a_foreign_or_repeated_one_is_refused() {
    let mut run = Run::perfect();
    let summaries = run.summaries(MACHINES);
    let report = Report::new(&run.plan, &summaries[..2], &[]).unwrap();
    assert!(report.void_because[0].contains("the record holds only"));
    let twice = [summaries.clone(), summaries.clone()].concat();
    assert!(Report::new(&run.plan, &twice, &[]).unwrap_err().to_string().contains("twice"));
    run.fault(FaultKind::Pause, &[Node::Device(0)], (1, 2));
    assert!(Report::new(&run.plan, &summaries, &run.record.faults).is_err());
}

#[test]
fn a_damaged_summary_or_a_record_of_another_plan_is_an_error() {
    let mut run = Run::perfect();
    let mut bytes = run.summaries(1)[0].encode();
    let middle = bytes.len() / 2;
    assert!(Summary::decode(&bytes[..middle]).is_err());
    bytes[middle] ^= 1;
    assert!(Summary::decode(&bytes).is_err());
    run.record.reads[0].file = 1_000;
    assert!(Summary::reduce(&run.plan, &run.record, &[]).is_err());
}

#[test]
fn a_summary_trimmed_to_50_kib_still_shows_a_leak() {
    let scenario = include_str!("../../../../scenarios/studio.toml");
    let mut run = Run::of(scenario, Size::Small);
    run.record.reads.iter_mut().filter(|read| read.answer == Answer::Revoked).for_each(serve);
    let summaries = run.summaries(2);
    assert!(summaries.iter().all(|summary| summary.encode().len() < 50 << 10));
    let report = Report::new(&run.plan, &summaries, &[]).unwrap();
    assert!(report.figures.leak.lower_bounds);
    assert_eq!(report.checks[&Check::LeakBound], Verdict::Fail);
}

#[test]
fn a_phase_is_also_given_without_the_readers_on_starved_machines() {
    let phase = "phases = [{ name = 'p', from_s = 2, until_s = 4 }]\n[pass]";
    let run = Run::of(&SCENARIO.replace("[pass]", phase), Size::Small);
    let mut parts = run.split(MACHINES);
    parts[1].reads.iter_mut().for_each(|read| read.ended += 200_000);
    let mut phase_with = |load, control| {
        let seconds = |stolen| vec![Strain { all: 100, stolen, ..Strain::default() }; 10];
        (parts[1].strains.load, parts[1].strains.control) = (seconds(load), seconds(control));
        let summaries = parts.iter().map(|part| Summary::reduce(&run.plan, part, &[]).unwrap());
        Report::new(&run.plan, &Vec::from_iter(summaries), &[]).unwrap().figures.phases.remove(0)
    };
    assert!(phase_with(15, 15).unstarved.is_none());
    for phase in [phase_with(16, 0), phase_with(0, 16)] {
        let (all, rest) = (phase.readers, phase.unstarved.unwrap().readers);
        let late = (all.late_pct / 100.0 * all.reads as f64).round() as u64;
        assert!(late > 0);
        assert_eq!((rest.reads, rest.late_pct), (all.reads - late, 0.0));
    }
}

#[test]
fn merged_summaries_show_what_the_slowest_reads_waited_for_and_who_was_last() {
    let run = Run::perfect();
    let mut parts = run.split(MACHINES);
    for part in &mut parts {
        part.reads.iter_mut().for_each(|read| read.stages[Stage::Network] = 400);
        let (ended, strain) = (-9_000_000, Strain { elapsed_ms: 1_000, ..Strain::default() });
        part.strains.set_up.insert(SetUp::HashFiles, Step { ended, work: 1, strain });
    }
    for read in &mut parts[1].reads {
        read.stages[Stage::Units] = u32::from(read.offset % 4 == 0) * 30_000;
    }
    let strain = Strain { elapsed_ms: 4_000, all: 100, stolen: 60, ..Strain::default() };
    parts[1].strains.set_up.insert(SetUp::HashFiles, Step { ended: -6_000_000, work: 1, strain });
    let summaries = parts.iter().map(|part| Summary::reduce(&run.plan, part, &[]).unwrap());
    let summaries = summaries.map(|it| Summary::decode(&it.encode()).unwrap());
    let report = Report::new(&run.plan, &Vec::from_iter(summaries), &[]).unwrap();

    let [hashing, load] = &report.figures.time[..] else { panic!("{}", report.time_tables()) };
    let (finished, last) = (hashing.finished.unwrap(), &hashing.last[0]);
    assert_eq!((finished.half_s, finished.all_s), (1.0, 4.0));
    assert_eq!((last.machine, last.work_over_mean, last.used.stolen_pct), (1, 1.0, 60.0));
    let reads = load.reads.as_ref().unwrap();
    let micros = |ms: f64| (ms * 1e3).round();
    assert_eq!([Stage::Network, Stage::Units].map(|it| micros(reads.typical[&it])), [400.0, 0.0]);
    assert_eq!(micros(reads.slowest_1_pct[&Stage::Units]), 30_000.0);
    assert!(!report.time_tables().contains("NaN"));
}
