//! Ordinary work that the guards against a missing disk must let through.

use crate::common::{BINARY, Cluster, Ran, write};
use crate::folder_in_use::names;
use crate::true_copies::shell;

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
