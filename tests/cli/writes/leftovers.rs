//! Deliveries that a killed receiver has left, in a folder that is then moved, copied or handed on.

use std::fs;

use rustix::process::test_kill_process;

use super::faults::inject;
use super::{kept, put};
use crate::common::{Cluster, Process, copy_folder, eventually, skip, write};

const STRACE: &str = "strace, and leave to attach it";
const SHARE: &str = "share reel --name reel";

/// `admin` has confirmed `one` at `out/f`, and is killed when it has renamed `two` to `path`. `peer-1` is
/// an owner too, and `peer-2` may be a mirror. Returns the writer's capability.
fn killed_amid(path: &str, is_mirrored: bool) -> Option<(Cluster, String)> {
    let cluster = super::receiving(2);
    cluster.admin().ok("owners reel --add peer-1");
    let cap = cluster.device("peer-1").ok("grant reel --to agent-1 --writes 99");
    assert_eq!(put(&cluster, &cap, "one", "out/f").code, 0);
    if is_mirrored {
        cluster.device("peer-1").ok("mirror add reel --to peer-2");
    }
    let mut strace = inject(&cluster, "fsync:signal=KILL", Some("homes/admin/library/bound"))?;
    write(cluster.path("take"), "two");
    let mut writer =
        Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} take --path {path}")));
    eventually("the receiver is killed", || (!strace.is_running()).then_some(()));
    writer.kill();
    if test_kill_process(cluster.pid("admin")).is_ok() {
        cluster.kill("admin");
    }
    Some((cluster, cap))
}

fn published(cluster: &Cluster, path: &str) -> Option<String> {
    let cap = cluster.device("peer-1").ok("grant reel --to agent-1 --reads 99");
    let ran = cluster.agent(1).once_available(&format!("cat {cap} {path}"));
    assert!(matches!(ran.code, 0 | 3), "{}", ran.stderr);
    (ran.code == 0).then(|| String::from_utf8(ran.stdout).unwrap())
}

#[test]
fn an_unconfirmed_retake_is_withheld_and_taken_back_wherever_the_owner_has_moved_it() {
    for (change, place) in [
        ("mv reel/out reel/final", "final/f"),
        ("mv reel/out/f reel/g", "g"),
        ("mv reel old && cp -r old reel", "out/f"),
    ] {
        let Some((cluster, _)) = killed_amid("out/f", true) else { return skip(STRACE) };
        assert!(cluster.command("sh").args(["-c", change]).status().unwrap().success());
        let shared = cluster.admin().run(SHARE);
        assert!(
            shared.code == 0 && shared.stderr.contains("never confirmed"),
            "{change}: {shared:?}"
        );
        cluster.restart("admin");
        let place_on_disk = cluster.path("reel").join(place);
        eventually("it is taken back", || fs::read(&place_on_disk).ok().filter(|it| it == b"one"));
        cluster.admin().ok(SHARE);
        assert_eq!(published(&cluster, place).unwrap(), "one", "{change}");
    }
}

#[test]
fn an_heir_settles_the_deliveries_of_a_receiver_only_once_that_is_no_owner() {
    for (path, before, line) in [("out/f", Some("one"), SHARE), ("new/f", None, "receive reel")] {
        let Some((cluster, cap)) = killed_amid(path, true) else { return skip(STRACE) };
        let (heir, on_disk) =
            (cluster.device("peer-1"), || fs::read_to_string(cluster.path("reel").join(path)).ok());
        heir.ok(SHARE);
        assert_eq!(on_disk().unwrap(), "two");
        cluster.admin().ok("owners reel --remove admin");
        heir.ok(line);
        assert_eq!(on_disk().as_deref(), before);
        assert!(!heir.run(SHARE).stderr.contains("left out"));
        assert_eq!(published(&cluster, path).as_deref(), before);
        let replaced = kept(&cluster.path("reel"), "replaced").into_keys();
        assert_eq!(Vec::from_iter(replaced.flat_map(fs::read)), [b"two"]);
        heir.ok("receive reel");
        assert_eq!(put(&cluster, &cap, "three", path).code, 0);
    }
}

#[test]
fn a_backup_that_replaces_a_lost_version_keeps_a_new_file_and_the_take_that_is_certain() {
    for (path, expected) in [("out/f", "one"), ("new/f", "two")] {
        let Some((cluster, _)) = killed_amid(path, false) else { return skip(STRACE) };
        copy_folder(&cluster.path("reel"), &cluster.path("backup"));
        cluster.device("peer-1").ok("share backup --name reel --allow-revert --delete-unseen");
        assert_eq!(published(&cluster, path).unwrap(), expected);
    }
}
