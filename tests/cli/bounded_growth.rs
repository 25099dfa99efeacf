//! Memory and disk that must level off.

use std::fs;
use std::os::unix::fs::symlink;

use crate::common::{Cluster, MIB, Process, eventually, noise, write};
use crate::full_disk::Disk;

fn kib(process: &Process, field: &str) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", process.pid())).unwrap();
    status.split_once(field).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn the_workers_that_have_one_folder_open_share_its_listing() {
    let cluster = Cluster::new();
    let stem = "frame".repeat(40);
    (0..3_000).for_each(|it| write(cluster.path(format!("reel/{stem}.{it}")), ""));
    cluster.share(&[]);
    let mount = cluster.agent(1).start(&format!("mount {} mnt --foreground", cluster.grant(999)));
    let begin = |_| {
        let mut names = fs::read_dir(cluster.path("mnt")).unwrap();
        names.next().unwrap().unwrap();
        names
    };
    let (_first, before) = (begin(0), kib(&mount, "RssAnon:"));
    // A copy for each would take about 100 MiB.
    let workers = Vec::from_iter((0..100).map(begin));
    let grown = kib(&mount, "RssAnon:").saturating_sub(before) >> 10;
    assert!(grown < 50, "{grown} MiB");
    assert!(workers.into_iter().take(2).all(|rest| rest.flatten().count() == 2_999));
}

#[test]
fn the_blocks_that_jobs_keep_open_do_not_fill_their_nodes_disk() {
    const JOBS: usize = 8;
    let cluster = Cluster::new();
    let shots = Vec::from_iter((0..JOBS).map(|it| format!("shot{it}")));
    let files = shots.iter().map(|it| (it.as_str(), 24 * MIB));
    cluster.share(&Vec::from_iter(files.chain([("slate", MIB)])));
    let disk = Disk::mount_as(&cluster, "-t tmpfs -o size=256m small", "disk");
    let (agent, cache) = (cluster.agent(1), cluster.path("homes/agent-1/cache"));
    fs::remove_dir_all(&cache).ok();
    symlink(&disk.outside, cache).unwrap();
    let start = |job| {
        let mount = agent.start(&format!("mount {} mnt{job} --foreground", cluster.grant(99)));
        fs::read(cluster.path(format!("mnt{job}/slate"))).unwrap();
        mount
    };
    let _mounts = Vec::from_iter((0..JOBS).map(start));
    for (job, shot) in shots.iter().enumerate() {
        assert!(
            fs::read(cluster.path(format!("mnt{job}/{shot}"))).unwrap() == noise(shot, 24 * MIB)
        );
    }
    let room = rustix::fs::statvfs(&disk.outside).unwrap();
    let taken = ((room.f_blocks - room.f_bfree) * room.f_frsize) as usize / MIB;
    assert!((1..110).contains(&taken), "{taken} MiB");
}

#[test]
fn a_receiver_gives_back_the_memory_of_large_deliveries() {
    let cluster = Cluster::new();
    cluster.share(&[("plate", 10)]);
    let admin = cluster.admin();
    admin.ok("receive reel");
    cluster.stop("admin");
    // Each heap keeps a little for good, and their number depends on the machine.
    let server = Process::start(admin.command("serve").env("MALLOC_ARENA_MAX", "1"));
    let kib = |field| kib(&server, field);
    // Long names take as much memory as many more files would.
    let stem = "frame".repeat(40);
    for take in 0..2 {
        for it in 0..3_000 {
            write(cluster.path(format!("out/{stem}.{it}")), format!("{take} {it}"));
        }
        let cap = admin.ok("grant reel --to agent-1 --writes 1m --overwrite");
        cluster.agent(1).ok(&format!("put {cap} out --path {stem}/{stem} --replace"));
        admin.ok(&format!("revoke {cap}"));
    }
    let peak = kib("VmHWM:") - kib("RssFile:");
    eventually("a third of the memory is back", || (kib("RssAnon:") < peak / 3 * 2).then_some(()));
}
