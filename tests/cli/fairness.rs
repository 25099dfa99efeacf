//! One member that takes too much, beside others that must not notice.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;

use countdown_model::group::Endpoint;
use countdown_model::limits::{DEVICE_CONNECTIONS, FEWEST_CONNECTIONS};
use countdown_model::read::{FromPeer, ToPeer};
use countdown_wire::{Connection, Home, Network, Tls};
use serde_json::{Value, json};

use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, write};
use crate::guides::admit;

#[test]
fn a_peer_copies_only_for_an_owner_that_it_allows_and_only_up_to_the_size() {
    let cluster = Cluster::with(1, 0);
    admit(&cluster, "nas");
    let (nas, owner) = (cluster.device("nas"), cluster.device("peer-1"));
    let _serving = nas.start("serve");
    for share in ["one", "two"] {
        write(cluster.path(share).join("f"), noise(share, 600 << 10));
        owner.ok(&format!("share {share} --name {share}"));
    }
    for kind in ["--no-wait", "--on-demand"] {
        let told = owner.refused(4, &format!("mirror add one --to nas {kind}"));
        assert!(told.contains("countdown mirror allow peer-1"), "{told}");
    }
    owner.refused(4, "mirror allow peer-1 --on nas");
    nas.ok("mirror allow peer-1 --bytes 1MiB");
    owner.ok("mirror add one --to nas");
    // The copy stays on the disk, so it still counts.
    owner.ok("mirror remove one --to nas");
    owner.ok("mirror add two --to nas --no-wait");
    eventually("the mirror says why it does not copy", || {
        owner.ok("mirror list two").contains("mirror allow peer-1 --bytes").then_some(())
    });
    assert!(!cluster.export_what_is_there("nas", "two").join("f").exists());

    cluster.admin().ok("mirror allow peer-1 --bytes 2MiB --on nas");
    owner.ok("mirror add two --to nas");
    assert!(cluster.export_what_is_there("nas", "two").join("f").exists());
    nas.ok("mirror deny peer-1");
    assert_eq!(owner.json("mirror list"), json!([]));
    owner.refused(4, "mirror add two --to nas");
    let trail = cluster.admin().ok("audit --device nas");
    assert!(trail.contains("up to 1,048,576 bytes; on nas") && trail.contains("denied"), "{trail}");
}

/// A new connection that has been answered, or why the peer closed it.
async fn connect(tls: &Tls, peer: &Endpoint) -> Result<Connection, String> {
    let mut connection = tls.dial(peer).await.unwrap();
    let _ = connection.writer.send(&ToPeer::Ping).await;
    match connection.reader.message().await {
        Ok(FromPeer::Pong { .. }) => Ok(connection),
        Ok(FromPeer::Closing(refusal)) => Err(refusal.to_string()),
        other => Err(format!("{other:?}")),
    }
}

#[tokio::test]
async fn a_device_that_leaks_connections_stops_at_its_quota_and_is_told_so() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let admin = cluster.admin();
    let [own, other] = [1, 2].map(|it| admin.ok(&format!("grant reel --to agent-{it} --reads 99")));
    assert_eq!(cluster.agent(1).json("limit agent-1")["connections"], DEVICE_CONNECTIONS);
    cluster.agent(1).refused(4, "limit agent-1 --connections 2k");
    admin.refused(2, "limit agent-1 --connections 1");
    admin.ok(&format!("limit agent-1 --connections {FEWEST_CONNECTIONS}"));

    let address = admin.json("status")["peers"][0]["address"].as_str().unwrap().into();
    let peer = Endpoint { device: Home::new(&admin.home).identity().unwrap().device(), address };
    let tls = Tls::new(&Home::new(cluster.agent(1).home).identity().unwrap());
    let mut leaked = Vec::new();
    while let Ok(connection) = connect(&tls, &peer).await {
        leaked.push(connection);
    }
    assert!(leaked.len() < DEVICE_CONNECTIONS as usize, "the peer never learned the quota");
    let told = cluster.agent(1).refused(6, &format!("cat {own} f"));
    assert!(told.contains("16 connections to the peer, its quota"), "{told}");
    cluster.agent(2).bytes(&format!("cat {other} f"));

    admin.ok("limit agent-1 --connections 64");
    assert_eq!(cluster.agent(1).once_available(&format!("cat {own} f")).code, 0);
}

#[test]
fn a_peer_logs_who_read_which_file_and_who_was_refused() {
    let cluster = Cluster::with(0, 1);
    admit(&cluster, "nas");
    let (nas, agent) = (cluster.device("nas"), cluster.agent(1));
    write(cluster.path("reel/a\nb"), "frame");
    write(cluster.path("reel/f"), "frame");
    nas.ok("share reel --name reel");
    nas.refused(1, "serve --read-log no/such/folder");
    let mut serve = nas.command("serve --read-log reads");
    serve.stderr(fs::File::create(cluster.path("log")).unwrap());
    let mut serving = Process::start(&mut serve);
    let cap = nas.ok("grant reel --to agent-1 --reads 3");
    agent.bytes(&format!("cat {cap} f"));
    agent.bytes(&format!("cat {cap} f"));
    assert!(agent.command(&format!("cat {cap}")).arg("a\nb").output().unwrap().status.success());
    agent.refused(5, &format!("cat {cap} f"));
    eventually("the refusal is in the log", || {
        let log = fs::read_to_string(cluster.path("log")).unwrap();
        log.lines().any(|line| line.contains("is exhausted") && line.contains(&cap)).then_some(())
    });
    assert!(serving.stop());

    let log = fs::read_to_string(cluster.path("reads")).unwrap();
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let key = agent.ok("id");
    assert!(lines.iter().all(|it| it["id"] == cap && it["device"] == key), "{log}");
    let reads = |path: &str| -> u64 {
        lines.iter().filter(|it| it["path"] == path).map(|it| it["reads"].as_u64().unwrap()).sum()
    };
    assert_eq!([reads("f"), reads("a\nb")], [2, 1]);
}

#[test]
fn the_read_log_has_the_replies_that_were_leaving_when_their_reader_died() {
    let cluster = Cluster::with(0, 1);
    admit(&cluster, "nas");
    let (nas, agent) = (cluster.device("nas"), cluster.agent(1));
    (0..100).for_each(|name| write(cluster.path(format!("reel/{name}")), noise("f", MIB + name)));
    nas.ok("share reel --name reel");
    let mut serving = nas.start("serve --read-log reads");
    let cap = nas.ok("grant reel --to agent-1 --reads 100k");
    for copy in 0..4 {
        let mut get = Process::spawn(&mut agent.command(&format!("get {cap} copy-{copy}")));
        eventually("a file arrives", || (get.bytes_written() > MIB).then_some(()));
        get.kill();
    }
    let served = nas.settled(&cap)["served"].as_u64().unwrap();
    assert!(serving.stop());
    let log = fs::read_to_string(cluster.path("reads")).unwrap();
    let reads = |line| serde_json::from_str::<Value>(line).unwrap()["reads"].as_u64().unwrap_or(0);
    assert_eq!(log.lines().map(reads).sum::<u64>(), served);
}

#[test]
fn the_read_log_names_a_file_before_its_reader_has_it_and_no_file_that_was_refused() {
    let cluster = Cluster::with(0, 1);
    admit(&cluster, "nas");
    let (nas, agent) = (cluster.device("nas"), cluster.agent(1));
    ["a", "b", "c"].iter().for_each(|name| write(cluster.path(format!("reel/{name}")), "frame"));
    nas.ok("share reel --name reel");
    let mut serving = nas.start("serve --read-log reads");
    let cap = nas.ok("grant reel --to agent-1 --reads 100");
    agent.refused(3, &format!("cat {cap} absent"));
    ["a", "a", "b"].iter().for_each(|name| drop(agent.bytes(&format!("cat {cap} {name}"))));
    let log = fs::read_to_string(cluster.path("reads")).unwrap();
    let lines = log.lines().map_while(|line| serde_json::from_str::<Value>(line).ok());
    let first = lines.filter(|it| it["action"] == "read" && it["reads"] == 0 && it["id"] == cap);
    assert_eq!(Vec::from_iter(first.map(|it| it["path"].clone())), ["a", "b"]);

    // One write may come between the two steps.
    while fs::remove_file(cluster.path("reads")).and(fs::create_dir(cluster.path("reads"))).is_err()
    {
    }
    assert_eq!(agent.run(&format!("cat {cap} c")).code, 6);
    assert_eq!(eventually("the peer stops", || serving.exit_code()), 1);
}

#[test]
fn a_read_log_on_a_named_pipe_loses_no_line_and_no_read_to_a_reader_that_opens_it_for_each() {
    const FILES: usize = 300;
    let cluster = Cluster::with(0, 1);
    admit(&cluster, "nas");
    let (nas, pipe) = (cluster.device("nas"), cluster.path("reads"));
    (0..FILES).for_each(|number| write(cluster.path(format!("reel/{number}")), number.to_string()));
    nas.ok("share reel --name reel");
    assert!(cluster.command("mkfifo").arg(&pipe).status().unwrap().success());
    let (lines, logged) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        while let Ok(mut pipe) = fs::File::open(&pipe) {
            let (mut line, mut byte) = (Vec::new(), [0]);
            while pipe.read_exact(&mut byte).is_ok() && byte != *b"\n" {
                line.extend(byte);
            }
            lines.send(line).ok();
        }
    });
    let _serving = nas.start("serve --read-log reads");
    let cap = nas.ok("grant reel --to agent-1 --reads 1000");
    cluster.agent(1).ok(&format!("get {cap} copy"));
    let mut paths = [BTreeSet::new(), BTreeSet::new()];
    eventually("each file is named and counted", || {
        for line in logged.try_iter().filter(|line| !line.is_empty()) {
            let line: Value = serde_json::from_slice(&line).unwrap();
            if line["action"] == "read" {
                paths[usize::from(line["reads"] != 0)].insert(line["path"].to_string());
            }
        }
        paths.iter().all(|it| it.len() == FILES).then_some(())
    });
}

#[test]
fn a_peer_stops_if_its_read_log_is_a_pipe_with_no_name_and_no_reader() {
    let cluster = Cluster::with(0, 0);
    admit(&cluster, "nas");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut serve = cluster.command(BINARY);
    serve.args(["--home", "homes/nas", "serve", "--read-log", "/dev/stdout"]);
    let ran = serve.stdout(writer).output().unwrap();
    assert!(String::from_utf8_lossy(&ran.stderr).contains("cannot write the read log"), "{ran:?}");
}

#[test]
fn a_peer_does_not_start_with_its_read_log_on_a_full_disk() {
    let cluster = Cluster::with(0, 0);
    admit(&cluster, "nas");
    fs::create_dir(cluster.path("logs")).unwrap();
    let script = "mount -t tmpfs -o size=1m small logs; head -c 1M /dev/zero > logs/filler; \
                  exec timeout 20 \"$0\" --home homes/nas serve --read-log logs/reads";
    let ran = Ran::of(cluster.command("unshare").args(["-rm", "sh", "-c", script, BINARY]), "");
    assert!(ran.code == 1 && ran.stderr.contains("cannot write the read log"), "{ran:?}");
}

#[test]
fn usage_is_exported_for_a_period_and_status_shows_versions() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let (admin, parent) = (cluster.admin(), cluster.grant(100));
    let child = cluster.agent(1).ok(&format!("delegate {parent} --to agent-2 --reads 10"));
    let read = |agent, cap: &str, times| {
        (0..times).for_each(|_| drop(cluster.agent(agent).bytes(&format!("cat {cap} f"))));
        admin.settled(cap);
    };
    read(1, &parent, 1);
    write(cluster.path("january.json"), admin.ok("usage --json"));
    read(2, &child, 2);
    let heading = "device,share,served,forfeited,subtree_served,subtree_forfeited";
    assert_eq!(
        admin.ok("usage --csv"),
        format!("{heading}\nagent-1,reel,1,0,3,0\nagent-2,reel,2,0,2,0")
    );
    let period = admin.ok("usage --csv --since january.json");
    assert_eq!(period, format!("{heading}\nagent-1,reel,0,0,2,0\nagent-2,reel,2,0,2,0"));
    write(cluster.path("period.json"), admin.ok("usage --json --since january.json"));
    for bad in ["period.json", "reel/f", "missing"] {
        admin.refused(2, &format!("usage --since {bad}"));
    }
    cluster.agent(1).refused(4, "usage");

    let status = cluster.agent(1).json("status");
    for node in [&status["grantors"][0], &status["peers"][0]] {
        assert_eq!(node["version"], env!("CARGO_PKG_VERSION"));
    }
}
