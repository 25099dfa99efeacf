//! Whom `share --wait` and `put --wait` wait for, and whom a version is offered to, when several
//! devices publish.

use std::fs;

use crate::common::{Cluster, eventually, noise, write};

/// `admin` has shared `plate`, and `peer-1` is an owner too.
fn two_owners() -> Cluster {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster
}

/// Writes the file `name` in a folder of its own, and returns the command that publishes it.
fn job(cluster: &Cluster, name: &str, options: &str) -> String {
    write(cluster.path(format!("job-{name}/{name}")), name);
    format!("share job-{name} --name reel --path {name}{options}")
}

fn read(cluster: &Cluster, path: &str) -> Vec<u8> {
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 99 --follow");
    cluster.agent(1).bytes(&format!("cat {cap} {path}"))
}

#[test]
fn a_device_that_is_off_fails_a_wait_only_if_it_was_appointed_or_no_other_mirror_is() {
    let appointments = [
        (&[("admin", "peer-2")][..], 0),
        (&[("admin", "peer-1 peer-2")], 6),
        (&[("admin", "peer-2 --path plate")], 6),
        (&[("admin", "peer-2"), ("peer-1", "peer-1")], 6),
        (&[], 6),
    ];
    for (appointed, code) in appointments {
        let cluster = two_owners();
        for (owner, peers) in appointed {
            cluster.device(owner).ok(&format!("mirror add reel --to {peers}"));
        }
        let admin = cluster.admin();
        cluster.device("peer-1").ok(&job(&cluster, "note", " --wait"));
        admin.ok(&job(&cluster, "monday", " --wait"));
        cluster.stop("peer-1");
        let ran = admin.run(&job(&cluster, "tuesday", " --wait"));
        assert_eq!(ran.code, code, "{appointed:?}: {}", ran.stderr);
        if code == 0 {
            admin.ok("mirror verify reel");
            admin.ok("prune reel --keep 1");
        }
    }
}

#[test]
fn the_outgoing_publisher_serves_its_files_in_a_version_from_a_device_that_is_not_serving() {
    let cluster = two_owners();
    cluster.stop("peer-1");
    for name in ["note", "second"] {
        cluster.device("peer-1").ok(&job(&cluster, name, ""));
        assert_eq!(read(&cluster, "plate"), noise("plate", 10));
    }
}

#[test]
fn a_put_waits_for_just_its_own_files_and_fails_if_one_has_no_mirror() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("kept/plate", 10), ("scratch/plate", 10)]);
    let admin = cluster.admin();
    admin.ok("receive reel");
    let cap = admin.ok("grant reel --to agent-1 --writes 9999");
    let put =
        |path: &str| cluster.agent(1).run(&format!("put {cap} out --path {path} --wait")).code;
    write(cluster.path("out/frame"), "frame");
    assert_eq!(put("kept/1"), 6);
    admin.ok("mirror add reel --to peer-1 --path kept");
    assert_eq!(put("scratch/1"), 6);
    // More than one request can name.
    (0..300).for_each(|it| write(cluster.path(format!("out/{it}")), it.to_string()));
    assert_eq!(put("kept/2"), 0);
    assert!((0..300).all(|it| cluster.object("peer-1", it.to_string()).exists()));
}

#[test]
fn a_wait_outlasts_the_pruning_of_its_version() {
    let cluster = two_owners();
    let admin = cluster.admin();
    admin.ok("mirror add reel --to peer-2");
    admin.ok("mirror allow admin --bytes 1 --on peer-2");
    let mut wait = admin.start(&job(&cluster, "first", " --allow-unmirrored --wait"));
    crate::common::pause(wait.pid());
    admin.ok("mirror allow admin --bytes 1GiB --on peer-2");
    admin.ok(&job(&cluster, "second", " --wait"));
    admin.ok("prune reel --keep 1");
    rustix::process::kill_process(wait.pid(), rustix::process::Signal::CONT).unwrap();
    assert_eq!(eventually("the wait has ended", || wait.exit_code()), 0);
}

#[test]
fn a_wait_for_the_whole_share_mends_the_mirrors_copy() {
    let cluster = super::mirrored(&[("sh010/1", 10), ("sh020/1", 10)]);
    let shown = cluster.object("peer-1", noise("sh010/1", 10));
    fs::remove_file(&shown).unwrap();
    write(cluster.path("reel/sh020/2"), "new");
    cluster.admin().ok("share reel --name reel --wait");
    assert_eq!(fs::read(shown).unwrap(), noise("sh010/1", 10));
}
