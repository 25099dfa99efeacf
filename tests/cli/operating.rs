//! What operators see.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use countdown_client::Client;
use countdown_model::command::Issue;
use serde_json::Value;

use crate::common::{Cluster, Process, Ran, eventually};

#[test]
fn ls_folds_sequences_when_asked_and_prints_plain_names_in_a_pipe() {
    let cluster = Cluster::new();
    cluster.share(&[("p.0001.exr", 1), ("p.0002.exr", 1), ("p.0005.exr", 1), ("sub/f", 1)]);
    let (cap, agent) = (cluster.grant(1), cluster.agent(1));
    assert_eq!(agent.ok(&format!("ls {cap}")), "p.0001.exr\np.0002.exr\np.0005.exr\nsub/");
    let folded = agent.ok(&format!("ls {cap} --fold"));
    assert_eq!(folded, "sub/\np.%04d.exr@1-5  3 B  3 frames, missing 3-4");

    let hash = blake3::hash(&fs::read(cluster.path("reel/p.0001.exr")).unwrap());
    assert_eq!(agent.json(&format!("ls {cap}"))[0]["hash"], hash.to_string());
    cluster.admin().ok(&format!("revoke {cap}"));
    agent.refused(4, &format!("ls {cap}"));
}

#[test]
fn reports_keep_a_large_scope_once_however_many_capabilities_have_it() {
    const CHILDREN: usize = 250;
    let cluster = Cluster::with(0, 1);
    let folder = ["d".repeat(250).as_str(); 12].join("/");
    let names = Vec::from_iter((0..160).map(|at| format!("{folder}/{at}")));
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 1))));
    let (admin, agent, paths) = (cluster.admin(), cluster.agent(1), names.join("\n"));
    fs::write(cluster.path("paths"), &paths).unwrap();
    let top = admin.ok("grant reel --to agent-1 --reads 9 --leaves 999 --paths-from paths");
    (0..CHILDREN)
        .for_each(|_| _ = agent.ok(&format!("delegate {top} --to agent-1 --reads 1 --pooled")));
    for line in [format!("tree {top} --json"), "audit --json".into(), "caps --json".into()] {
        let mut child = agent.command(&line).stdout(Stdio::piped()).spawn().unwrap();
        let mut stdout = child.stdout.take().unwrap();
        // It has every row by its first byte, and cannot end before the rest is read.
        stdout.read_exact(&mut [0]).unwrap();
        let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
        let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        let copies = CHILDREN * paths.len();
        assert!(peak.parse::<usize>().unwrap() << 10 < copies, "`{line}` took {peak} KiB");
        assert!(std::io::copy(&mut stdout, &mut std::io::sink()).unwrap() > copies as u64);
        assert!(child.wait().unwrap().success());
    }
}

#[test]
fn tree_shows_budget_used_and_the_worst_leak() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let top = cluster.grant(1000);
    let first = cluster.agent(1).ok(&format!("delegate {top} --to agent-2 --reads 100"));
    let second = cluster.agent(1).ok(&format!("delegate {top} --to admin --reads 10"));
    let deep = cluster.agent(2).ok(&format!("delegate {first} --to agent-1 --reads 5"));
    cluster.agent(1).bytes(&format!("cat {deep} f"));
    cluster.agent(1).settled(&deep);

    let tree = cluster.admin().ok(&format!("tree {top}"));
    let squeeze = |line: &str| line.split_whitespace().collect::<Vec<_>>().join(" ");
    let mut rows: Vec<String> = tree.lines().skip(1).map(squeeze).collect();
    assert_eq!(rows.remove(0), format!("{top} agent-1 live 1/1,000 0 256 ."));
    assert_eq!(
        rows,
        [
            format!("├─ {first} agent-2 live 1/100 0 128 ."),
            format!("│ └─ {deep} agent-1 live 1/5 0 64 ."),
            format!("└─ {second} admin live 0/10 0 64 ."),
        ]
    );
}

#[test]
fn the_audit_trail_outlives_a_revocation_and_a_restart() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let cap = cluster.grant(10);
    cluster.agent(1).bytes(&format!("cat {cap} f"));
    cluster.admin().ok("revoke --holder agent-1 --wait");
    cluster.reopen();

    let trail = cluster.admin().json("audit --device agent-1");
    let actions: Vec<&Value> = trail.as_array().unwrap().iter().map(|r| &r["action"]).collect();
    assert_eq!(actions, ["invited", "joined", "granted", "revoked"]);
    assert_eq!([&trail[2]["by"], &trail[2]["id"]], ["admin", &cap]);
    assert_eq!([&trail[2]["units"], &trail[2]["served"]], [10, 1]);
}

#[test]
fn a_trail_of_many_pages_is_in_order_and_can_be_narrowed_to_a_share_and_a_time() {
    const LEAVES: usize = 12_000;
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let admin = cluster.admin();
    let top = admin.ok("grant reel --to agent-1 --reads 99999 --leaves 20000");
    let to = vec!["agent-2".parse().unwrap(); LEAVES];
    let issue = Issue { to, reads: 1, scope: None, leaves: None };
    let delegate =
        async { Client::open(cluster.agent(1).home)?.delegate(top.parse()?, issue, false).await };
    tokio::runtime::Runtime::new().unwrap().block_on(delegate).unwrap();
    // The grantors run on this machine, so they share its clock.
    let issued = jiff::Timestamp::now() + Duration::from_millis(1);
    while jiff::Timestamp::now() < issued {}
    admin.ok(&format!("revoke {top}"));

    let actions = |options: &str| {
        let trail = admin.json(&format!("audit {options}"));
        let runs = trail.as_array().unwrap().chunk_by(|a, b| a["action"] == b["action"]);
        let run =
            |rows: &[Value]| format!("{} {}", rows.len(), rows[0]["action"].as_str().unwrap());
        Vec::from_iter(runs.map(run)).join(", ")
    };
    assert_eq!(actions("--device agent-2"), "1 invited, 1 joined, 12000 delegated, 12000 revoked");
    assert_eq!(
        actions("--device agent-2 --share reel --since 1d"),
        "12000 delegated, 12000 revoked"
    );
    assert_eq!(actions(&format!("--device agent-2 --since {issued}")), "12000 revoked");
    assert_eq!(actions(&format!("{top} --since {issued}")), "1 revoked");
    assert_eq!(actions("--since 2999-01-01"), "");
    let table = admin.ok("audit --device agent-2 --share reel");
    assert_eq!(table.lines().count(), 2 * LEAVES + 2);
    assert!(table.ends_with("in all, under 12,000 capabilities: 0 served so far"));
    assert!(admin.refused(3, "audit --share real").contains("no share is named"));
    assert!(admin.refused(2, "audit --since soon").contains("give an age"));
}

#[test]
fn status_names_the_leader_and_silent_peers_and_works_with_no_majority() {
    let cluster = Cluster::with(2, 0);
    cluster.kill("peer-1");
    cluster.stop("peer-2");
    // On a starved machine the running peer can be cut off for a moment.
    let status = eventually("the running peer is not cut off", || {
        let status = cluster.admin().json("status");
        let is_cut_off = |it: &Value| it["name"] == "admin" && it["state"] == "cut_off";
        (!status["peers"].as_array().unwrap().iter().any(is_cut_off)).then_some(status)
    });
    let states = |rows: &Value| {
        let mut states: Vec<_> = rows.as_array().unwrap().iter().map(|row| &row["state"]).collect();
        states.sort_by_key(|state| state.as_str());
        serde_json::to_string(&states).unwrap()
    };
    assert_eq!(states(&status["grantors"]), r#"["follower","follower","leader"]"#);
    assert_eq!(states(&status["peers"]), r#"["serving","silent","stopped"]"#);
    assert_eq!(status["peers"][0]["name"], "peer-1");
    assert!((1..=3).any(|n| status["leader"] == cluster.device(&format!("grantor-{n}")).ok("id")));

    cluster.kill("grantor-1");
    cluster.kill("grantor-2");
    let ran = cluster.admin().run("status --json");
    let status: Value = serde_json::from_slice(&ran.stdout).unwrap();
    assert_eq!((ran.code, &status["majority"]), (6, &Value::Bool(false)));
    assert_eq!(states(&status["grantors"]).matches("unreachable").count(), 2);
}

#[test]
fn health_answers_a_probe_that_closes_its_sending_side() {
    let cluster = Cluster::new();
    let (_grantor, address) = monitored(&cluster, "grantor-1", "grantor run");
    for _ in 0..50 {
        let (mut probe, mut response) = (TcpStream::connect(&address).unwrap(), String::new());
        probe.write_all(b"GET /health HTTP/1.0\r\n\r\n").unwrap();
        probe.shutdown(std::net::Shutdown::Write).unwrap();
        probe.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.0 "), "{response}");
    }
}

#[test]
fn metrics_count_reads_and_health_follows_the_majority() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let (_grantor, grantor) = monitored(&cluster, "grantor-1", "grantor run");
    let (_peer, peer) = monitored(&cluster, "admin", "serve");
    cluster.agent(1).bytes(&format!("cat {} f", cluster.grant(10)));

    assert!(get(&peer, "/metrics").contains("\ncountdown_peer_served_total 1\n"));
    assert!(get(&peer, "/metrics").contains("countdown_peer_refill_wait_seconds_count 1\n"));
    assert!(get(&peer, "/metrics").contains("\ncountdown_peer_waited_for_log_total 1\n"));
    assert!(get(&peer, "/metrics").contains("countdown_peer_advance_wait_seconds_count 0\n"));
    for name in ["advances_total", "parked", "ledger_parked"] {
        assert!(get(&grantor, "/metrics").contains(&format!("\ncountdown_grantor_{name} 0\n")));
    }
    assert!(get(&grantor, "/metrics").contains("# TYPE countdown_grantor_commands_total counter"));
    let health_becomes = |status: &str| {
        for address in [&grantor, &peer] {
            eventually(status, || get(address, "/health").starts_with(status).then_some(()));
        }
    };
    health_becomes("HTTP/1.1 200");
    cluster.kill("grantor-2");
    cluster.kill("grantor-3");
    health_becomes("HTTP/1.1 503");
}

#[test]
fn a_peer_and_a_relay_that_start_without_a_majority_say_so() {
    let cluster = Cluster::with_options("--peers 0 --agents 0 --relays 1");
    ["admin", "relay-1", "grantor-2", "grantor-3"].into_iter().for_each(|node| cluster.stop(node));
    for (node, line) in [("admin", "serve"), ("relay-1", "relay")] {
        let log = cluster.path(format!("{node}.log"));
        let mut command = cluster.device(node).command(&format!("{line} --metrics 127.0.0.1:0"));
        let _process = Process::spawn(command.stderr(File::create(&log).unwrap()));
        let address = eventually("the port is bound", || {
            let log = fs::read_to_string(&log).unwrap();
            Some(log.split_once("http://")?.1.split_once('/')?.0.to_owned())
        });
        let health = get(&address, "/health");
        assert!(health.starts_with("HTTP/1.1 503") && health.contains("majority"), "{health}");
        assert!(get(&address, "/metrics").starts_with("HTTP/1.1 200"));
    }
}

#[test]
fn init_can_be_run_again_by_the_founder_with_the_same_arguments() {
    let cluster = Cluster::with(0, 1);
    let status = cluster.admin().json("status");
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let endpoint = |it: &Value| format!("{}@{}", text(&it["key"]), text(&it["address"]));
    let members = Vec::from_iter(status["grantors"].as_array().unwrap().iter().map(endpoint));
    let init = format!("grantor init {}", members.join(" "));
    assert!(cluster.admin().ok(&init).ends_with("has 3 grantors"));
    cluster.admin().refused(2, &format!("{init} --name other"));
    cluster.admin().refused(2, &format!("{init}0"));
    cluster.agent(1).refused(2, &init);
}

#[test]
fn up_finishes_admitting_a_device_that_joined_just_before_an_interruption() {
    let cluster = Cluster::with(1, 1);
    cluster.stop("peer-1");
    for device in ["peer-1", "agent-1"] {
        fs::remove_file(cluster.device(device).home.join("group.json")).unwrap();
    }
    cluster.reopen();
    cluster.share(&[("f", 1)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.agent(1).bytes(&format!("cat {} f", cluster.grant(1)));
}

#[test]
fn a_key_that_no_grantor_had_is_not_called_removed_but_a_removal_can_be_repeated() {
    let cluster = Cluster::with(0, 0);
    let [stranger, member] = ["stranger", "grantor-3"].map(|it| cluster.device(it).ok("id"));
    for _ in 0..2 {
        let why = cluster.admin().refused(3, &format!("grantor remove {stranger}"));
        assert!(why.contains("all its members stay"), "{why}");
        cluster.admin().ok(&format!("grantor remove {member}"));
    }
}

#[test]
fn a_removed_grantor_leaves_its_home_usable_for_a_device_and_stays_removed() {
    let cluster = Cluster::with(0, 0);
    let (shared, log) = (cluster.device("grantor-3"), cluster.path("homes/grantor-3/log"));
    assert_eq!(Ran::of(&mut shared.command("join"), &cluster.admin().ok("invite both")).code, 0);
    cluster.admin().ok(&format!("grantor remove {}", shared.ok("id")));
    let is_told = || fs::read_to_string(&log).unwrap().contains("it was removed").then_some(());
    eventually("the grantor is told", is_told);
    cluster.stop("grantor-3");
    shared.ok("caps");

    cluster.stop("grantor-1");
    cluster.stop("grantor-2");
    let (_grantor, address) = start_monitored(&cluster, "grantor-3", "grantor run");
    eventually("it knows", || get(&address, "/health").contains("it was removed").then_some(()));
}

#[test]
fn a_grantor_that_is_not_at_work_has_both_names_for_parked_requests() {
    let cluster = Cluster::with(0, 0);
    let line = format!("grantor run --founder {}", cluster.admin().ok("id"));
    let (_grantor, address) = start_monitored(&cluster, "spare", &line);
    for name in ["parked", "ledger_parked"] {
        assert!(get(&address, "/metrics").contains(&format!("\ncountdown_grantor_{name} 0\n")));
    }
}

#[test]
fn the_alert_rules_and_the_dashboard_name_only_metrics_that_exist() {
    let cluster = Cluster::new();
    let nodes = [("grantor-1", "grantor run"), ("admin", "serve"), ("relay-1", "relay")];
    let nodes = nodes.map(|(node, line)| monitored(&cluster, node, line));
    let shipped =
        [include_str!("../../dist/alerts.yml"), include_str!("../../dist/dashboard.json")];
    let words = shipped.iter().flat_map(|it| it.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let names = Vec::from_iter(words.filter(|word| word.starts_with("countdown_")));
    assert!(names.len() > 20);
    eventually("the grantor has its ledger", || {
        get(&nodes[0].1, "/metrics").contains("ledger_devices").then_some(())
    });
    let pages: String = nodes.iter().map(|(_, address)| get(address, "/metrics")).collect();
    for name in names {
        assert!(pages.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
    }
}

#[test]
fn a_second_up_or_serve_on_the_same_folder_is_refused() {
    let cluster = Cluster::new();
    assert!(cluster.admin().refused(2, "up homes").contains("already"));
    assert!(cluster.admin().refused(1, "serve").contains("already"));
    cluster.admin().ok("status");
}

/// Restarts a node with a monitoring port, and gives that port's address.
fn monitored(cluster: &Cluster, node: &str, line: &str) -> (Process, String) {
    cluster.stop(node);
    start_monitored(cluster, node, line)
}

pub fn start_monitored(cluster: &Cluster, node: &str, line: &str) -> (Process, String) {
    let log = cluster.path(format!("{node}.log"));
    let mut command = cluster.device(node).command(&format!("{line} --metrics 127.0.0.1:0"));
    let process = Process::start(command.stderr(File::create(&log).unwrap()));
    // Another thread writes the log, so it can be behind the line that says "ready".
    let address = eventually("the monitoring port in the log", || {
        let log = fs::read_to_string(&log).unwrap();
        Some(log.split_once("http://")?.1.split_once('/')?.0.into())
    });
    (process, address)
}

pub fn get(address: &str, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}
