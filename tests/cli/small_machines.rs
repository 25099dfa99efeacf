//! Readers that have little memory, or few threads.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use crate::common::{BINARY, Cluster, MIB, Ran, assert_same_folders, noise, skip, write};

#[test]
fn paused_replies_stay_within_the_gateways_cache_and_hold_up_nobody() {
    pause_400_replies("8GiB", 4_000);
}

#[test]
fn paused_replies_stay_within_the_gateways_cache_with_no_disk_too() {
    pause_400_replies("0", 1_000_000);
}

fn pause_400_replies(disk_cache: &str, reads: u64) {
    let (cluster, bytes) = (Cluster::new(), noise("clip", 2 * MIB));
    let names = Vec::from_iter((0..400).map(|number| format!("clip-{number}-a")));
    write(cluster.path("reel/clip"), &bytes);
    for name in &names {
        fs::hard_link(cluster.path("reel/clip"), cluster.path("reel").join(name)).unwrap();
    }
    cluster.share(&[("warm", 1)]);
    let cap = cluster.grant(reads);
    let gateway =
        cluster.agent(1).start(&format!("gateway {cap} --cache-mib 32 --disk-cache {disk_cache}"));
    let (host, top) = gateway.first_line["http://".len()..].split_once('/').unwrap();
    let begin = |name: &str| {
        let (mut socket, mut status) = (TcpStream::connect(host).unwrap(), [0; 12]);
        write!(socket, "GET /{top}{name} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n")
            .unwrap();
        socket.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        socket
    };
    let finish = |mut socket: TcpStream| {
        let mut rest = Vec::new();
        socket.read_to_end(&mut rest).unwrap();
        assert!(rest.ends_with(&bytes));
    };
    let peak_mib = || {
        let status = fs::read_to_string(format!("/proc/{}/status", gateway.pid())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    drop(begin("warm"));
    let before = peak_mib();
    let paused = Vec::from_iter(names.iter().map(|name| begin(name)));
    finish(begin("clip"));
    paused.into_iter().step_by(20).for_each(finish);
    let growth = peak_mib() - before;
    println!("the gateway grew by {growth} MiB from {before}");
    assert!(growth <= 32 + 400 * 32 / 1024, "each reply may take 32 KiB");
}

#[test]
fn a_get_with_few_threads_finishes_or_names_the_limit() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = Cluster::new();
    let names = Vec::from_iter((0..1_000).map(|number| format!("sh{}/tile-{number}", number % 20)));
    cluster.share(&Vec::from_iter(names.iter().map(|it| (&**it, 20_000)).chain([("a", 9 * MIB)])));
    // The limit counts all threads of a user, and does not bind root.
    let user = 100_000 + std::process::id();
    fs::set_permissions(cluster.path(""), fs::Permissions::from_mode(0o777)).unwrap();
    let get = |threads: usize, reads: u64, to: &str| {
        let mut command = cluster.command("prlimit");
        command.args([&format!("--nproc={threads}"), "setpriv", &format!("--reuid={user}")]);
        command.args(["--inh-caps=+dac_override", "--ambient-caps=+dac_override", BINARY]);
        Ran::of(command.args(["--home", "homes/agent-1", "get", &cluster.grant(reads), to]), "")
    };
    for (threads, to) in [(16, "some"), (7, "few")] {
        // This leaves a part of `a` to be resumed.
        assert_eq!(get(threads, 25, to).code, 5);
        let ran = get(threads, 2_000, to);
        assert_eq!(ran.code, 0, "{ran:?}");
        assert_same_folders(&cluster.path("reel"), &cluster.path(to));
    }
    let ran = get(2, 2_000, "none");
    assert!(ran.code == 1 && ran.stderr.contains("too few threads"), "{ran:?}");
}

#[test]
fn a_share_with_few_threads_publishes_or_names_the_limit() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = Cluster::new();
    let user = format!("--ruid={}", 20_000_000 + std::process::id());
    for threads in 3..17 {
        let (name, bytes) = (format!("{threads}.exr"), noise(&threads.to_string(), 3 * MIB));
        write(cluster.path("reel").join(&name), &bytes);
        let mut command = cluster.command("prlimit");
        // As on a machine with 32 cores. The pool of a small one can fit within the limit.
        command.env("RAYON_NUM_THREADS", "32").arg(format!("--nproc={threads}"));
        command.args(["setpriv", &user, "--bounding-set=-sys_admin,-sys_resource", BINARY]);
        let ran =
            Ran::of(command.args(["--home", "homes/admin", "share", "reel", "--name", "reel"]), "");
        if threads < 10 && ran.code == 1 && ran.stderr.contains("too few threads") {
            continue;
        }
        assert!(ran.code == 0 && !ran.stderr.contains("panicked"), "{threads} threads: {ran:?}");
        assert!(cluster.agent(1).bytes(&format!("cat {} {name}", cluster.grant(9))) == bytes);
    }
}
