//! Mirrors that fetch what they lack.

mod commands;
mod faults;
mod offers;
mod stalls;
mod thin_link;

use std::fs;

use countdown_client::RawPeer;
use countdown_model::group::Endpoint;
use countdown_wire::{Home, Tls};
use serde_json::Value;

use crate::common::{Cluster, Device, MIB, Process, Ran, assert_same_folders, eventually, noise};

const FILES: [(&str, usize); 3] = [("sh010/plate", 3 * MIB + 5), ("sh010/note", 10), ("empty", 0)];

/// What they cost.
const READS: u64 = 6;

/// A cluster whose `peer-1` is an on-demand mirror, and a capability.
fn behind_a_mirror() -> (Cluster, String) {
    let cluster = Cluster::with(1, 1);
    cluster.share(&FILES);
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let cap = cluster.grant(1_000);
    (cluster, cap)
}

fn read_all(cluster: &Cluster, cap: &str) {
    for (path, size) in FILES {
        assert!(
            cluster.agent(1).bytes(&format!("cat {cap} {path}")) == noise(path, size),
            "{path}"
        );
    }
}

/// Reads until all the files are on the disk of `peer-1`. On a busy machine, a reader whose handshake
/// with the mirror is slow goes to the publisher.
fn fill(cluster: &Cluster, cap: &str) {
    eventually("the mirror has answered every read at once", || {
        let before = cache_of(cluster, "peer-1")["hits"].as_u64().unwrap();
        read_all(cluster, cap);
        let after = cache_of(cluster, "peer-1");
        let is_stored = bytes_held(cluster) as u64 >= after["bytes"].as_u64().unwrap();
        (after["hits"].as_u64().unwrap() >= before + READS && is_stored).then_some(())
    });
}

fn bytes_held(cluster: &Cluster) -> usize {
    let files = fs::read_dir(cluster.path("homes/peer-1/fetched")).into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len() as usize)).sum()
}

/// What `mirror list` says of the cache of `peer`.
fn cache_of(cluster: &Cluster, peer: &str) -> Value {
    let rows = cluster.admin().json("mirror list reel");
    let is_it = |row: &&Value| row["peer"] == peer && row["state"] == "on_demand";
    rows.as_array().unwrap().iter().find(is_it).unwrap()["cache"].clone()
}

/// Connects to `peer` as `agent-1`.
async fn dial(cluster: &Cluster, peer: &str) -> RawPeer {
    let identity = |name| Home::new(cluster.device(name).home).identity().unwrap();
    let listening = fs::read(cluster.path(format!("homes/{peer}/peer.json"))).unwrap();
    let listening: Value = serde_json::from_slice(&listening).unwrap();
    let address = listening["listen"].as_str().unwrap().into();
    let endpoint = Endpoint { device: identity(peer).device(), address };
    RawPeer::dial(&Tls::new(&identity("agent-1")), &endpoint).await.unwrap()
}

/// A `serve` whose counters can be read.
struct Counted<'a> {
    device: Device<'a>,
    process: Process,
}

impl<'a> Counted<'a> {
    fn start(device: Device<'a>, options: &str) -> Self {
        let stats = device.home.join("stats");
        let process = device.start(&format!("serve --stats {}{options}", stats.display()));
        Self { device, process }
    }

    fn restart(cluster: &'a Cluster, node: &str) -> Self {
        cluster.stop(node);
        Self::start(cluster.device(node), "")
    }

    /// As of the last line that it has written.
    fn count(&self, pointer: &str) -> u64 {
        let lines = fs::read_to_string(self.device.home.join("stats")).unwrap();
        let last = lines.lines().rev().find_map(|line| serde_json::from_str::<Value>(line).ok());
        last.map_or(0, |line| line.pointer(pointer).unwrap().as_u64().unwrap())
    }

    /// As of a line that it begins after this call.
    fn next_count(&self, pointer: &str) -> u64 {
        let lines = || fs::read_to_string(self.device.home.join("stats")).unwrap().lines().count();
        let before = lines();
        eventually("it has written its counters", || (lines() > before + 1).then_some(()));
        self.count(pointer)
    }

    /// Stops it.
    fn last_count(mut self, pointer: &str) -> u64 {
        assert!(self.process.stop());
        self.count(pointer)
    }

    /// Stops it.
    fn bytes_sent(self) -> usize {
        self.last_count("/stats/bytes_sent") as usize
    }
}

#[test]
fn what_was_read_through_a_mirror_is_served_without_the_owner_even_after_a_restart() {
    let (cluster, cap) = behind_a_mirror();
    assert_eq!(bytes_held(&cluster), 0);
    fill(&cluster, &cap);
    cluster.agent(1).refused(3, &format!("cat {cap} sh010/absent"));
    cluster.stop("admin");
    read_all(&cluster, &cap);
    // It cannot say that a name does not exist.
    cluster.agent(1).refused(6, &format!("cat {cap} sh010/absent"));

    cluster.stop("peer-1");
    cluster.restart("peer-1");
    let again = cluster.agent(1).once_available(&format!("cat {cap} sh010/note"));
    assert_eq!(again.stdout, noise("sh010/note", 10));
    read_all(&cluster, &cap);
}

#[test]
fn get_the_mount_and_the_gateway_read_through_a_mirror() {
    let cluster = Cluster::with(1, 1);
    let files = ["got/plate", "mounted/plate", "served/plate"].map(|path| (path, 2 * MIB + 1));
    cluster.share(&files);
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let (cap, agent) = (cluster.grant(1_000), cluster.agent(1));
    let holds = |files: usize| {
        let cache = cache_of(&cluster, "peer-1");
        assert!(cache["bytes"].as_u64().unwrap() as usize > files * 2 * MIB, "{cache}");
    };

    agent.ok(&format!("get {cap} out --path got"));
    assert_same_folders(&cluster.path("reel/got"), &cluster.path("out/got"));
    holds(1);
    let _mount = agent.start(&format!("mount {cap} mnt --foreground"));
    assert_same_folders(&cluster.path("reel/mounted"), &cluster.path("mnt/mounted"));
    holds(2);
    let gateway = agent.start(&format!("gateway {cap}"));
    let url = format!("{}served/plate", gateway.first_line);
    let ran = Ran::of(cluster.command("curl").args(["-qsSf", "--noproxy", "*", &url]), "");
    assert!(ran.stdout == noise("served/plate", 2 * MIB + 1), "{}", ran.stderr);
    holds(3);
}

const CROWDS_PLATE: usize = 12 * MIB;

/// Twelve readers at once read the plate, through four new mirrors.
fn read_in_a_crowd(cluster: &Cluster) {
    const MIRRORS: [&str; 4] = ["peer-1", "peer-2", "peer-3", "peer-4"];
    let plate = noise("plate", CROWDS_PLATE);
    cluster.admin().ok(&format!("mirror add reel --to {} --on-demand", MIRRORS.join(",")));
    // Capabilities lean toward different mirrors.
    let caps = Vec::from_iter((0..12).map(|_| cluster.grant(100)));
    std::thread::scope(|threads| {
        for cap in caps {
            let (mut cat, plate) = (cluster.agent(1).command(&format!("cat {cap} plate")), &plate);
            threads.spawn(move || {
                let ran = Ran::of(&mut cat, "");
                assert!(ran.stdout == *plate, "{}", ran.stderr);
            });
        }
    });
    assert!(MIRRORS.iter().filter(|it| cache_of(cluster, it)["bytes"] != 0).count() > 1);
}

/// What the publisher sends depends on whether a mirror stalls, so testing/sim/src/publishers.rs
/// counts that, on a simulated clock.
#[test]
fn a_crowd_reads_a_file_that_only_the_publisher_has_through_many_mirrors() {
    let cluster = Cluster::with(4, 1);
    cluster.share(&[("plate", CROWDS_PLATE)]);
    read_in_a_crowd(&cluster);
}

#[test]
#[ignore = "it holds only while no mirror waits half a second for a core"]
fn the_publisher_sends_a_crowds_file_about_once() {
    let cluster = Cluster::with(4, 1);
    cluster.share(&[("plate", CROWDS_PLATE)]);
    let publisher = Counted::restart(&cluster, "admin");
    read_in_a_crowd(&cluster);
    let sent = publisher.bytes_sent();
    assert!(sent < CROWDS_PLATE * 3 / 2, "{sent}");
}
