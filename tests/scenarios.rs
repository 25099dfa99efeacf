//! Plays the short scenarios against the real programs, and tries the lab's own promises.
//!
//! No test here depends on speed: on a busy machine the checker calls a timing check void, and only
//! a failed check or a run that proved nothing fails the test.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::Value;
use tempfile::TempDir;

/// `.config/nextest.toml` has the same number.
const CORES_PER_RUN: usize = 4;

/// Cargo builds it beside `countdown`, unless `-p` leaves out its package.
fn lab_program() -> Command {
    let program = Path::new(env!("CARGO_BIN_EXE_countdown")).with_file_name("countdown-lab");
    assert!(program.is_file(), "the lab was not built; run `cargo test --test scenarios`");
    Command::new(program)
}

/// A folder for one run's scratch files and reports.
struct Bench {
    folder: TempDir,
    _turn: File,
}

/// Waits for one of the locks that limit how many runs play at once, even from separate test
/// processes. A run can keep two cores busy, and other tests need some too.
fn take_turn() -> File {
    let turns = std::thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_RUN);
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR"));
    loop {
        let mut locks = (0..turns).map(|it| File::create(folder.join(format!("lab-{it}.lock"))));
        if let Some(lock) = locks.find(|it| it.as_ref().unwrap().try_lock().is_ok()) {
            return lock.unwrap();
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Loopback addresses for three hosts, outside the blocks that labs claim for their devices.
fn three_hosts() -> [String; 3] {
    let (block, site) = (rand::random_range(1..64), rand::random::<u8>());
    let first = rand::random_range(1..250);
    [0, 1, 2].map(|host| format!("127.{block}.{site}.{}", first + host))
}

impl Bench {
    fn new() -> Self {
        let turn = take_turn();
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("scratch")).unwrap();
        Self { folder, _turn: turn }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn lab(&self, verb: &str, scenario: &Path) -> Command {
        let mut command = lab_program();
        command.arg(verb).arg(scenario).arg("--out").arg(self.path("out"));
        command.env("TMPDIR", self.path("scratch"));
        command
    }

    /// Returns the report of a run in which no check failed.
    fn sound_report(&self, output: &Output) -> Value {
        let told =
            String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned();
        assert!(!told.contains("error: "), "{told}");
        let report: Value =
            serde_json::from_slice(&fs::read(self.path("out/report.json")).unwrap()).unwrap();
        let verdicts: Vec<_> = report["checks"].as_object().unwrap().values().collect();
        assert!(!verdicts.is_empty() && verdicts.iter().all(|it| *it != "fail"), "{told}");
        assert_eq!(report["void_because"], Value::Array(Vec::new()), "{told}");
        assert_eq!(output.status.success(), verdicts.iter().all(|it| *it == "pass"), "{told}");
        assert!(self.path("out/report.html").is_file());
        assert!(self.is_clean());
        report
    }

    fn is_clean(&self) -> bool {
        self.processes() == 0 && fs::read_dir(self.path("scratch")).unwrap().next().is_none()
    }

    /// Every process of a run names its scratch folder.
    fn processes(&self) -> usize {
        let scratch = self.path("scratch").display().to_string();
        let all = fs::read_dir("/proc").unwrap().flatten();
        let commands = all.filter_map(|entry| fs::read(entry.path().join("cmdline")).ok());
        commands.filter(|command| String::from_utf8_lossy(command).contains(&scratch)).count()
    }
}

fn short(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("scenarios/short/{name}.toml"))
}

fn play(name: &str) {
    let bench = Bench::new();
    bench.sound_report(&bench.lab("run", &short(name)).output().unwrap());
}

#[test]
fn a_studio_reads_while_jobs_are_revoked() {
    play("studio");
}

#[test]
fn a_refill_storm_breaks_no_promise() {
    play("refill-storm");
}

#[test]
fn a_deep_tree_spends_nothing_twice() {
    play("deep-tree");
}

#[test]
fn a_wide_revocation_outlives_every_grantor() {
    play("fan-out");
}

#[test]
fn followers_read_only_the_versions_that_they_have_named() {
    play("living-show");
}

#[test]
fn hostile_holders_and_peers_gain_nothing() {
    play("hostile");
}

#[test]
fn laptops_sleep_while_grantors_lose_their_disks() {
    play("laptops");
}

#[test]
fn laptops_behind_routers_outlast_relays_that_die_stall_and_alter_bytes() {
    play("routers");
}

#[test]
fn peers_that_refill_through_mergers_refuse_without_a_majority() {
    play("mergers-cut-off");
}

#[test]
fn devices_join_and_capabilities_are_made_beside_a_slow_server() {
    let bench = Bench::new();
    let scenario = bench.path("late.toml");
    let text = r#"
        name = "late"
        duration_s = 6
        sites = [{ name = "a" }]
        grantors = { sites = ["a", "a", "a"] }
        devices = [
          { name = "servers", count = 3, site = "a" },
          { name = "farm", count = 3, site = "a" },
          { name = "guests", count = 20, site = "a", join_s = 1 },
        ]
        files = [{ name = "reel", shots = 8, size_kib = [[64, 1]], on = "servers", copies = [1, 2] }]
        caps = [{ name = "job", count = 3, budget_x = 2.0 }, { name = "pass", count = 40, holder = "guests", made_s = 1 }]
        agents = [{ name = "jobs", count = 3, on = "farm", caps = "job", rate = [80, 80], read_kib = [[4, 1]] }]
        events = [{ at_s = 2, do = "slow", target = "servers", pick = 1, value = 0.2 }]
        phases = [{ name = "end", from_s = 4 }]
        [pass]
        checks = ["count_bound", "bytes_match"]
        plain = ["everywhere", "own_copies"]
    "#;
    fs::write(&scenario, text).unwrap();
    // The second run takes its files and hashes from the shelf.
    for _ in 0..2 {
        let mut run = bench.lab("run", &scenario);
        run.args(["--control", "--control-from=2", "--shelf"]).arg(bench.path("shelf"));
        let report = bench.sound_report(&run.output().unwrap());
        let errands = report["group"]["errands"].as_array().unwrap();
        assert!(errands.len() == 2 && errands.iter().all(|it| it["until_s"].is_number()));
        assert!(report["servers"][0]["mb_per_s"].as_f64() > Some(0.0));
        let phase = &report["phases"][0];
        for plain in ["everywhere", "own_copies"] {
            assert_eq!(phase["plain"][plain]["reads"], phase["reads"]);
            assert!(phase["plain"][plain]["wait_ms"]["p50"].is_number());
        }
    }
}

#[test]
fn agents_and_servers_get_processes_and_cores_of_their_own() {
    let bench = Bench::new();
    let scenario = bench.path("apart.toml");
    let text = r#"
        name = "apart"
        duration_s = 3
        sites = [{ name = "a" }]
        grantors = { sites = ["a"] }
        devices = [{ name = "servers", count = 2, site = "a", own_cores = 1 }, { name = "farm", count = 3, site = "a" }]
        files = [{ name = "reel", shots = 4, size_kib = [[64, 1]], on = "servers" }]
        caps = [
          { name = "show", holder = "farm" },
          { name = "job", parent = "show", count = 2, budget_x = 2.0 },
          { name = "rogue", budget_x = 2.0 },
        ]
        agents = [
          { name = "jobs", count = 2, on = "farm", caps = "job", rate = [40, 40], read_kib = [[4, 1]], job_s = 1, confirms = true, processes = 2 },
          { name = "rogue", on = "farm", caps = "rogue", rate = [40, 40], read_kib = [[4, 1]], tricks = ["stray"] },
        ]
        [pass]
        checks = ["count_bound", "bytes_match", "scope_holds"]
    "#;
    fs::write(&scenario, text).unwrap();
    let output = bench.lab("run", &scenario).output().unwrap();
    bench.sound_report(&output);
    assert!(String::from_utf8_lossy(&output.stderr).contains("in 4 lab processes"), "{output:?}");

    fs::write(&scenario, text.replace("own_cores = 1", "own_cores = 5000")).unwrap();
    let report = bench.sound_report(&bench.lab("run", &scenario).output().unwrap());
    assert!(report["gaps"].to_string().contains("own_cores was not imposed"), "{report}");
}

#[test]
fn on_demand_mirrors_start_empty_and_outlast_a_crash() {
    let bench = Bench::new();
    let scenario = bench.path("mirrors.toml");
    // With `online_s`, the second group runs inside the lab.
    let text = r#"
        name = "mirrors"
        duration_s = 7
        sites = [{ name = "a" }]
        grantors = { sites = ["a", "a", "a"] }
        devices = [
          { name = "servers", count = 3, site = "a", on_demand_gib = 0.1 },
          { name = "inside", count = 2, site = "a", on_demand_gib = 0.1, online_s = 1e9, offline_s = 1 },
          { name = "farm", count = 6, site = "a" },
        ]
        files = [{ name = "reel", shots = 30, size_kib = [[200, 1]], on = ["servers", "inside"], copies = 2 }]
        caps = [{ name = "job", count = 6, budget_x = 2.0 }]
        agents = [{ name = "jobs", count = 6, on = "farm", caps = "job", rate = [80, 80], read_kib = [[4, 1]] }]
        events = [
          { at_s = 3, for_s = 1, do = "crash", target = "servers", pick = 1 },
          { at_s = 5, do = "revoke", target = "job", pick = 2 },
        ]
        phases = [{ name = "all" }]
        [pass]
        checks = ["leak_bound", "count_bound", "no_reuse", "bytes_match", "not_stranded"]
        must_see = ["reads_after_revoke"]
    "#;
    fs::write(&scenario, text).unwrap();
    for (options, fetches) in [(&[][..], true), (&["--no-on-demand"], false)] {
        let report =
            bench.sound_report(&bench.lab("run", &scenario).args(options).output().unwrap());
        for figure in ["cache_miss_pct", "fetches_per_100_reads"] {
            assert_eq!(report["phases"][0][figure].as_f64() > Some(0.0), fetches, "{figure}");
        }
    }
}

#[test]
fn mergers_are_killed_and_paused_while_they_merge() {
    let bench = Bench::new();
    let scenario = bench.path("mergers.toml");
    let text = r#"
        name = "mergers"
        duration_s = 9
        sites = [{ name = "a" }]
        grantors = { sites = ["a", "a", "a"] }
        devices = [{ name = "servers", count = 8, site = "a" }, { name = "farm", count = 4, site = "a" }]
        files = [{ name = "reel", shots = 16, size_kib = [[64, 1]], on = "servers", copies = 3 }]
        caps = [{ name = "job", count = 4, holder = "farm", budget_x = 2.0 }]
        agents = [{ name = "jobs", count = 4, on = "farm", caps = "job", rate = [80, 80], peer = "rotate", read_kib = [[4, 1]] }]
        events = [
          { at_s = 2, for_s = 1, do = "pause", target = "merger" },
          { at_s = 4, every_s = 1.5, for_s = 0.5, do = "crash", target = "mergers" },
        ]
        [pass]
        checks = ["count_bound", "bytes_match", "no_reuse", "not_stranded"]
        must_see = ["crash_after_serving"]
    "#;
    fs::write(&scenario, text).unwrap();
    let output = bench.lab("run", &scenario).env("COUNTDOWN_MERGERS", "always").output().unwrap();
    bench.sound_report(&output);
    // On a busy machine the leader may name no merger in time for some of the faults.
    assert!(String::from_utf8_lossy(&output.stderr).contains("striking "));
}

#[test]
fn the_summaries_of_three_hosts_merge_into_one_report() {
    let bench = Bench::new();
    let start = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 15).to_string();
    play_on_three_hosts(&bench, &["--start", &start]);
}

#[test]
fn the_hosts_of_a_queued_run_need_no_start_time() {
    play_on_three_hosts(&Bench::new(), &["--queued=1", "--control", "--control-for=2"]);
}

fn play_on_three_hosts(bench: &Bench, timing: &[&str]) {
    let scenario = bench.path("hosts.toml");
    let text = r#"
        name = "hosts"
        duration_s = 6
        sites = [{ name = "a" }]
        grantors = { sites = ["a", "a", "a"] }
        devices = [{ name = "servers", count = 2, site = "a" }, { name = "farm", count = 3, site = "a" }]
        files = [{ name = "reel", shots = 4, size_kib = [[64, 1]], on = "servers", copies = 2 }]
        caps = [
          { name = "show", holder = "servers" },
          { name = "twin", parent = "show", count = 2, holder = "servers", budget = 9000 },
          { name = "shared", parent = "show", shots = 2, budget_x = 2.0 },
        ]
        agents = [
          { name = "twins", count = 4, on = "farm", caps = "twin", rate = [80, 80], read_kib = [[4, 1]] },
          { name = "jobs", count = 3, on = "farm", caps = "shared", rate = [40, 40], read_kib = [[4, 1]], job_s = 2 },
        ]
        events = [{ at_s = 2, do = "revoke", target = "twin", pick = 1 }]
        [pass]
        checks = ["revocation_stays", "leak_bound", "count_bound", "bytes_match", "scope_holds", "entitled_served"]
        must_see = ["reads_after_revoke"]
    "#;
    fs::write(&scenario, text).unwrap();
    let hosts = three_hosts();
    let runs = ["0", "1", "2"].map(|index| {
        let mut run = bench.lab("run", &scenario);
        run.args(["--size", "full", "--hosts", &hosts.join(","), "--index", index]).args(timing);
        run.arg("--warm-paths").spawn().unwrap()
    });
    assert_eq!(runs.map(|mut run| run.wait().unwrap().code()), [Some(0); 3]);

    let summaries = [0, 1, 2].map(|index| bench.path(&format!("out/summary-{index}.bin")));
    let merge =
        |some| bench.lab("merge", &scenario).arg("--size=full").args(some).output().unwrap();
    bench.sound_report(&merge(&summaries[..]));
    assert!(!merge(&summaries[1..]).status.success(), "a missing host voids the run");
}

#[test]
fn a_host_that_fails_its_set_up_ends_the_others_with_its_reason() {
    let bench = Bench::new();
    let start = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 300).to_string();
    let hosts = three_hosts();
    let files = [short("studio"), bench.path("missing.toml"), short("studio")];
    let runs = [0, 1, 2].map(|index| {
        let mut run = bench.lab("run", &files[index]);
        run.args(["--size=full", "--hosts", &hosts.join(","), "--start", &start]);
        run.arg(format!("--index={index}")).stderr(Stdio::piped()).spawn().unwrap()
    });
    for output in runs.map(|run| run.wait_with_output().unwrap()) {
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains("missing.toml"), "{output:?}");
    }
}

#[test]
fn every_hosts_last_line_says_why_a_step_of_the_set_up_failed() {
    let (bench, hosts) = (Bench::new(), three_hosts());
    let _grantors_port = std::net::TcpListener::bind((hosts[1].as_str(), 4001)).unwrap();
    let runs = [0, 1, 2].map(|index| {
        let mut run = bench.lab("run", &short("studio"));
        run.args(["--size=full", "--hosts", &hosts.join(","), "--queued=1"]);
        run.arg(format!("--index={index}")).stderr(Stdio::piped()).spawn().unwrap()
    });
    for output in runs.map(|run| run.wait_with_output().unwrap()) {
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2));
        assert!(said.lines().last().unwrap().contains("grantor.1 did not start"), "{said}");
    }
}

#[test]
fn a_killed_lab_leaves_no_process_and_no_file() {
    let bench = Bench::new();
    let mut run = bench.lab("run", &short("studio")).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("set up")));
    assert!(bench.processes() > 3);
    run.kill().unwrap();
    run.wait().unwrap();
    let cleaned = (0..1200).any(|_| {
        std::thread::sleep(Duration::from_millis(50));
        bench.is_clean()
    });
    assert!(cleaned);
}

#[test]
fn a_run_measures_its_round_trip_its_syncs_and_the_plain_server() {
    let bench = Bench::new();
    let mut run = bench.lab("run", &short("studio"));
    let output = run.args(["--fsync-ms=7", "--control", "--control-for=4"]).output().unwrap();
    let report = bench.sound_report(&output);
    assert!(report["round_trip_ms"]["count"].as_u64() > Some(0));
    assert!(report["sync_ms"]["p50"].as_f64() >= Some(7.0));
    assert!(report["refills"]["logged"]["wait_ms"]["p50"].as_f64() >= Some(7.0));
    assert!(report["times_control"].is_object());
}

/// Returns the refills a second, and how many of them were advances. The benchmark itself fails
/// unless every refill comes, and the ledger's count equals the peers'.
fn bench_refills(options: &str) -> (u64, u64) {
    let bench = Bench::new();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let cores =
        status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap().trim();
    let mut command = lab_program();
    command.args(["bench", "refill", "--grantor-cores", cores, "--cores", cores]);
    command.args(["--rate", "2000", "--seconds", "3"]).env("TMPDIR", bench.path("scratch"));
    let output =
        command.args(options.split_whitespace()).stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success());
    let text = String::from_utf8(output.stdout).unwrap();
    let last = text.lines().last().unwrap();
    assert!(last.contains(" p99_ms=") && bench.is_clean());
    let advances = last.rsplit_once(" advances_per_s=").unwrap().1;
    (last.split(' ').next().unwrap().parse().unwrap(), advances.parse().unwrap())
}

#[test]
fn the_refill_benchmark_ends_with_its_figure() {
    let (refills, advances) = bench_refills("--logged");
    assert!(refills > 0 && advances == 0);
}

#[test]
fn the_refill_benchmark_accounts_for_advances_across_a_change_of_leader() {
    let (refills, advances) = bench_refills("--advances --leaves 1250 --peers 40 --fault kill");
    assert!(refills >= advances && advances > 0);
}
