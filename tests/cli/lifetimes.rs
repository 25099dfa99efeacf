//! What ends a command that runs until it is stopped, and what it says of itself until then.

use std::fs::{self, File};
use std::net::TcpStream;

use serde_json::Value;

use crate::common::{Cluster, Device, MIB, Process, Sandbox, copy_folder, eventually, write};
use crate::hosts::{endpoints, host, start_grantors};
use crate::operating::{get, start_monitored};
use crate::true_copies::shell;

#[test]
fn every_server_and_watch_of_a_removed_device_exits_with_4() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    write(cluster.path("own/f"), "text");
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 100 --follow");
    let get = format!("get {cap} copy --watch");
    let lines = ["serve", "portal --listen 127.0.0.1:0", "share own --name own --watch", &get];
    let running = lines.map(|line| (line, cluster.agent(1).start(line)));
    cluster.admin().ok("remove agent-1");
    for (line, mut process) in running {
        assert_eq!(eventually(line, || process.exit_code()), 4, "{line}");
    }
}

#[test]
fn a_peer_stops_though_nothing_reads_its_log() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    cluster.stop("admin");
    shell(&cluster, "mkfifo reads");
    let (admin, cap) = (cluster.admin(), cluster.grant(100));
    let reader = File::options().read(true).write(true).open(cluster.path("reads")).unwrap();
    let mut peer = admin.start("serve --read-log reads");
    cluster.agent(1).bytes(&format!("cat {cap} f"));
    drop(reader);
    cluster.agent(1).bytes(&format!("cat {cap} f"));
    peer.stop();
    assert_eq!(peer.exit_code(), Some(1), "it has lost a count");

    // It opens this file after it has caught the signals, and before the pipe.
    let mut starting = Process::spawn(&mut admin.command("serve --read-log reads --stats stats"));
    eventually("it is starting", || cluster.path("stats").exists().then_some(()));
    assert!(starting.stop());
}

#[test]
fn silent_connections_keep_no_scraper_waiting() {
    let cluster = Cluster::new();
    cluster.stop("admin");
    let (_peer, address) = start_monitored(&cluster, "admin", "serve");
    let silent = Vec::from_iter((0..140).map(|_| TcpStream::connect(&address).unwrap()));
    assert!(get(&address, "/metrics").contains("countdown_peer_served_total"));
    let is_open = |it: &TcpStream| it.set_nonblocking(true).is_ok() && it.peek(&mut [0]).is_err();
    assert!(is_open(&silent[100]), "the answer waited for the others to time out");
    assert!(!is_open(&silent[0]), "their number is not bounded");
}

#[test]
fn a_cache_is_emptied_however_its_mirror_is_dismissed() {
    let cluster = Cluster::with(3, 2);
    let admin = cluster.admin();
    cluster.share(&[("1/f", MIB), ("2/f", MIB), ("3/f", MIB)]);
    admin.ok("owners reel --add agent-2");
    admin.ok("mirror allow agent-2 --on peer-3");
    let cap = cluster.grant(100_000);
    let is_cached = |address: &str| !get(address, "/metrics").contains("peer_cache_bytes 0\n");
    let caches = [(1, "admin"), (2, "admin"), (3, "agent-2")].map(|(n, owner)| {
        cluster.stop(&format!("peer-{n}"));
        let (peer, address) = start_monitored(&cluster, &format!("peer-{n}"), "serve");
        cluster.device(owner).ok(&format!("mirror add reel --on-demand --to peer-{n} --path {n}"));
        eventually("it has the file", || {
            cluster.agent(1).bytes(&format!("cat {cap} {n}/f"));
            is_cached(&address).then_some(())
        });
        (peer, address)
    });
    for line in ["revoke --holder peer-1", "mirror deny admin --on peer-2", "remove agent-2"] {
        admin.ok(line);
    }
    let dismissed = std::time::Instant::now();
    eventually("all are empty", || caches.iter().all(|it| !is_cached(&it.1)).then_some(()));
    // The manual says about 10 s.
    assert!(dismissed.elapsed().as_secs() < 30, "a dismissed mirror keeps its cache");
}

#[test]
fn no_device_is_idle_for_a_time_whose_contacts_a_grantor_has_lost() {
    for fault in ["old disk", "crash", "removal"] {
        let sandbox = Sandbox::new();
        let admin = sandbox.device("admin");
        let mut grantors = start_grantors(&sandbox, &admin, 1..=4);
        admin.ok(&format!("grantor init {}", endpoints(&grantors[..3])));
        write(sandbox.path("invitation"), admin.ok("invite node"));
        sandbox.device("node").ok("join invitation");
        let (host, snapshot) = (host(&sandbox, 1), sandbox.path("snapshot"));
        assert!(grantors[0].stop());
        copy_folder(&host.home, &snapshot);
        grantors[0] = host.start("grantor run");
        eventually("the node is idle", || idle(&admin, 4_000).filter(|it| !it.is_empty()));

        let began = std::time::Instant::now();
        if fault == "removal" {
            admin.ok(&format!("grantor add {}", endpoints(&grantors[3..])));
            admin.ok(&format!("grantor remove {}", host.ok("id")));
        } else {
            grantors[0].kill();
            if fault == "old disk" {
                fs::remove_dir_all(&host.home).unwrap();
                fs::rename(&snapshot, &host.home).unwrap();
            }
            grantors[0] = host.start("grantor run");
        }
        // The node may have called that grantor just before the fault. A slow answer adds to the age.
        eventually(fault, || {
            idle(&admin, began.elapsed().as_millis() + 3_000).filter(Vec::is_empty)
        });
    }
}

/// `None` unless every grantor answers.
fn idle(device: &Device, millis: u128) -> Option<Vec<Value>> {
    serde_json::from_slice(&device.run(&format!("devices --idle {millis}ms --json")).stdout).ok()
}
