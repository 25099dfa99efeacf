//! Ordinary work on mounted disks, and work that the guards against a missing disk must let through.

use crate::common::{BINARY, Cluster, Ran, write};
use crate::folder_in_use::names;
use crate::true_copies::shell;
use crate::watching::in_namespace;

const SHARE: &str = "share reel --name reel";

#[test]
fn a_file_may_be_renamed_and_then_made_smaller() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("cut", 9_000), ("1", 9), ("2", 9), ("todo", 9)]);
    for change in ["mv reel/cut reel/final; rm reel/todo", "echo small > reel/final"] {
        shell(&cluster, change);
        cluster.admin().ok(SHARE);
    }
}

#[test]
fn a_folder_that_a_sandbox_binds_onto_itself_is_no_disk() {
    for folder in ["reel", "reel/out"] {
        let cluster = Cluster::with(0, 1);
        cluster.share(&[("out/1", 9), ("out/2", 9), ("out/3", 9)]);
        let admin = cluster.admin();
        admin.ok("receive reel");
        let script = format!("mount --bind {folder} {folder}; {BINARY} --home homes/admin {SHARE}");
        let ran = Ran::of(cluster.command("unshare").args(["-Urm", "sh", "-ec", &script]), "");
        assert_eq!(ran.code, 0, "{ran:?}");

        write(cluster.path("frame"), "frame");
        let cap = admin.ok("grant reel --to agent-1 --writes 9");
        cluster.agent(1).ok(&format!("put {cap} frame --path out/4"));
        shell(&cluster, "rm reel/out/1");
        admin.ok(SHARE);
        assert_eq!(names(&cluster, "out"), "2 3 4");
    }
}

/// Shares `reel`, which is a caching FUSE mount of `disk`, before and after a `change`.
fn shared_on_fuse(change: &str) -> Cluster {
    let (cluster, share) = (Cluster::with(0, 1), format!(r#""$@" {SHARE} --settle 0"#));
    let script = format!(
        "mkdir disk reel; for it in a b c; do echo $it > disk/$it; done
        bindfs --no-allow-other -o attr_timeout=999,entry_timeout=999 disk reel
        trap 'umount -l reel' EXIT; {share}; {change}; {share}"
    );
    let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
    assert_eq!(ran.code, 0, "{ran:?}");
    cluster
}

#[test]
fn a_file_that_is_deleted_while_it_is_open_is_not_published_under_a_hidden_name() {
    let cluster = shared_on_fuse(
        "exec 7<reel/c; rm reel/c; touch reel/.nfsrc reel/.nfs0000000000a1b2c300000001",
    );
    assert_eq!(names(&cluster, ""), ".nfsrc a b");
}

#[test]
fn another_machines_save_is_published_while_its_old_size_is_cached() {
    let cluster = shared_on_fuse("echo later > disk/c");
    assert_eq!(cluster.admin().json("shares")[0]["bytes"], 10);
}
