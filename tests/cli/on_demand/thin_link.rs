//! A farm follows a laptop whose uplink is thin, through mirrors at the studio.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};

use super::Counted;
use crate::common::internet::{Internet, Router, STUDIO};
use crate::common::{BINARY, Cluster, MIB, Process, eventually, noise, pause, write};
use crate::guides::admit;

const KINDS: [&str; 2] = [" --on-demand", ""];

/// What one new version is made of, and who reads it.
#[derive(Clone, Copy, Debug)]
struct Delivery {
    mbit_s: u32,
    mirrors: usize,
    nodes: usize,
    files: usize,
    file_bytes: usize,
    /// Each node starts at a file of its own.
    is_scattered: bool,
    /// The mirror is paused for this long, a second after the publication.
    stall: Duration,
}

/// How long a delivery took, and how many times the laptop sent it.
#[derive(Debug)]
struct Sent {
    took: Duration,
    to_mirror: f64,
    in_all: f64,
}

impl Delivery {
    /// Publishes it, and has every node read all of it through a mount.
    fn follow(self, mirror_options: &str) -> Sent {
        let (internet, Self { mbit_s, mirrors, nodes, files, file_bytes, .. }) =
            (Internet::new(), self);
        let options = format!("--peers {mirrors} --agents {nodes} --relays 0 --ip {STUDIO}");
        let cluster = Cluster::inside(&internet.studio, &options);
        let mirror = Counted::restart(&cluster, "peer-1");
        let (host, _site) = internet.host(Router::Public);
        host.sh(&format!(
            "tc qdisc add dev eth root tbf rate {mbit_s}mbit burst 64kb latency 50ms"
        ));
        admit(&cluster, "laptop");
        let laptop = || cluster.device("laptop").inside(&host);
        let publisher = Counted::start(laptop(), " --listen 198.19.0.2:7000");
        write(cluster.path("reel/notes"), "before");
        laptop().ok("share reel --name reel");
        for peer in 1..=mirrors {
            laptop().ok(&format!("mirror add reel --to peer-{peer}{mirror_options}"));
        }
        let mount = |node| {
            let cap = laptop().ok(&format!("grant reel --to agent-{node} --reads 10k --follow"));
            let line = format!("--home homes/agent-{node} mount {cap} mnt-{node} --foreground");
            Process::start(
                cluster.command("unshare").args(["--mount", BINARY]).args(line.split(' ')),
            )
        };
        let mounts = Vec::from_iter((1..=nodes).map(mount));
        // Only a mount's own namespace sees it.
        let roots =
            mounts.iter().zip(1..).map(|(it, node)| format!("/proc/{}/cwd/mnt-{node}", it.pid()));

        let name = |file: usize| format!("sh010/{file}.exr");
        let contents = Vec::from_iter((0..files).map(|file| noise(&name(file), file_bytes)));
        (0..files).for_each(|it| write(cluster.path("reel").join(name(it)), &contents[it]));
        let (started, contents) = (Instant::now(), &contents);
        std::thread::scope(|threads| {
            for (node, root) in roots.enumerate() {
                threads.spawn(move || {
                    eventually("the version shows", || fs::metadata(format!("{root}/sh010")).ok());
                    let first = if self.is_scattered { node } else { 0 };
                    for file in (first..first + files).map(|file| file % files) {
                        assert!(
                            fs::read(format!("{root}/{}", name(file))).unwrap() == contents[file]
                        );
                    }
                });
            }
            laptop().ok("share reel --name reel");
            if !self.stall.is_zero() {
                sleep(Duration::from_secs(1));
                pause(mirror.process.pid());
                sleep(self.stall);
                kill_process(mirror.process.pid(), Signal::CONT).unwrap();
            }
        });
        let took = started.elapsed();
        if mirror_options.is_empty() {
            laptop().ok("share reel --name reel --wait");
            let cache = || fs::read_dir(cluster.path("homes/peer-1/fetched")).unwrap();
            eventually("the copy has replaced the cache", || (cache().count() == 0).then_some(()));
        }
        let audit = laptop().json("audit --device peer-1");
        let copies = audit.as_array().unwrap().iter().filter(|row| row["action"] == "granted");
        // The last is for this version, and one of its reads may be the manifest.
        let copied = copies.map(|row| row["served"].as_u64().unwrap()).next_back().unwrap_or(0);
        let to_mirror = mirror.count("/cache/bytes_fetched") + copied * MIB as u64;
        let times = |bytes: usize| bytes as f64 / (files * file_bytes) as f64;
        Sent { took, to_mirror: times(to_mirror as usize), in_all: times(publisher.bytes_sent()) }
    }
}

#[test]
fn a_slow_laptop_sends_a_version_once_and_no_mount_fails() {
    // It takes longer to arrive than a read may wait without progress.
    let delivery = Delivery {
        mbit_s: 10,
        mirrors: 1,
        nodes: 6,
        files: 6,
        file_bytes: 2 * MIB,
        is_scattered: true,
        stall: Duration::ZERO,
    };
    std::thread::scope(|threads| {
        for kind in KINDS {
            threads.spawn(move || {
                let sent = delivery.follow(kind);
                assert!(sent.to_mirror < 1.5 && sent.in_all < 1.5, "mirror{kind}: {sent:?}");
            });
        }
    });
}

#[test]
fn a_short_stall_of_an_on_demand_mirror_sends_no_reader_to_the_laptop() {
    let (file_bytes, stall) = (2 * MIB, Duration::from_millis(300));
    let delivery = Delivery {
        mbit_s: 20,
        mirrors: 1,
        nodes: 12,
        files: 4,
        file_bytes,
        is_scattered: false,
        stall,
    };
    let sent = delivery.follow(KINDS[0]);
    assert!(sent.in_all < 1.5, "{sent:?}");
}

#[test]
#[ignore = "it measures; see journal/performance-before-one-pipeline.md"]
fn time_twenty_nodes() {
    let measure = |mbit_s, kind| {
        let many = (kind == KINDS[0]).then_some((6, true, 0));
        for (mirrors, is_scattered, stall_ms) in
            [(1, false, 0), (1, true, 0), (1, false, 300)].into_iter().chain(many)
        {
            let (files, file_bytes, stall) = (24, 2 * MIB, Duration::from_millis(stall_ms));
            let delivery =
                Delivery { mbit_s, mirrors, nodes: 20, files, file_bytes, is_scattered, stall };
            let Sent { took, in_all, .. } = delivery.follow(kind);
            println!("{delivery:?}, mirror{kind}: {took:.1?}, sent {in_all:.2} times");
        }
    };
    std::thread::scope(|threads| {
        for (mbit_s, kind) in [100, 20].into_iter().flat_map(|it| KINDS.map(|kind| (it, kind))) {
            threads.spawn(move || measure(mbit_s, kind));
        }
    });
}
