//! Deliveries that a killed receiver has left, in a folder that is then edited, moved, copied or handed on.

use std::fs;

use super::faults::{inject, put_until_killed};
use super::{kept, put};
use crate::common::{Cluster, Process, copy_folder, eventually, skip, write};
use crate::random_show::faults::Grantors;

const STRACE: &str = "strace, and leave to attach it";
const SHARE: &str = "share reel --name reel";
const BEFORE_THE_COMMIT: (&str, &str) = ("fsync", "homes/admin/library/bound");
const BEHIND_THE_COMMIT: (&str, &str) = ("renameat2", "reel/out");
const AMID_THE_RENAMES: (&str, &str) = ("renameat2:when=2", "reel/out");
const FILES: [&str; 2] = ["out/f", "out/g"];

/// `admin` has confirmed `one` at `out/f`, and is killed at a system call of a delivery of `two` to both
/// [`FILES`]. `peer-1` is an owner too, and `peer-2` may be a mirror. Returns the writer's capability.
fn killed_at(moment: (&str, &str), is_mirrored: bool) -> Option<(Cluster, String)> {
    killed_after(|_| (), moment, is_mirrored)
}

/// The same, with something that is done `first`, before any delivery.
fn killed_after(
    first: fn(&Cluster),
    (call, path): (&str, &str),
    is_mirrored: bool,
) -> Option<(Cluster, String)> {
    let cluster = super::receiving(2);
    cluster.admin().ok("owners reel --add peer-1");
    first(&cluster);
    let cap = cluster.device("peer-1").ok("grant reel --to agent-1 --writes 99");
    assert_eq!(put(&cluster, &cap, "one", "out/f").code, 0);
    if is_mirrored {
        cluster.device("peer-1").ok("mirror add reel --to peer-2");
    }
    FILES.iter().for_each(|it| write(cluster.path("job").join(it), "two"));
    let strace = inject(&cluster, &format!("{call}:signal=KILL"), Some(path))?;
    put_until_killed(&cluster, strace, &format!("put {cap} job"));
    Some((cluster, cap))
}

fn published(cluster: &Cluster, path: &str) -> String {
    let cap = cluster.device("peer-1").ok("grant reel --to agent-1 --reads 99");
    let ran = cluster.agent(1).once_available(&format!("cat {cap} {path}"));
    assert!(matches!(ran.code, 0 | 3), "{}", ran.stderr);
    String::from_utf8(ran.stdout).unwrap()
}

fn on_disk(cluster: &Cluster, path: &str) -> String {
    fs::read_to_string(cluster.path("reel").join(path)).unwrap_or_default()
}

fn shell(cluster: &Cluster, script: &str) {
    assert!(cluster.command("sh").args(["-c", script]).status().unwrap().success());
}

#[test]
fn no_move_or_copy_publishes_a_file_that_was_never_committed() {
    for (change, folder) in [
        ("mv reel/out reel/final", "final"),
        ("cp -r reel/out reel/final && rm -r reel/out", "final"),
        ("mv reel old && cp -r old reel", "out"),
    ] {
        let Some((cluster, cap)) = killed_at(BEFORE_THE_COMMIT, true) else { return skip(STRACE) };
        shell(&cluster, change);
        cluster.admin().ok(SHARE);
        cluster.restart("admin");
        cluster.admin().ok(&format!("revoke {cap} --wait"));
        cluster.admin().ok(SHARE);
        let in_share = ["f", "g"].map(|name| published(&cluster, &format!("{folder}/{name}")));
        assert_eq!(in_share, ["one", ""], "{change}");
        assert_eq!(cluster.admin().json("shares")[0]["files"], 2, "{change}");
    }
}

#[test]
fn committed_files_get_their_names_although_their_folder_has_moved_and_their_writer_is_revoked() {
    let Some((cluster, cap)) = killed_at(BEHIND_THE_COMMIT, false) else { return skip(STRACE) };
    shell(&cluster, "mv reel/out reel/final");
    cluster.admin().ok(&format!("revoke {cap}"));
    cluster.restart("admin");
    eventually("they have them", || {
        (FILES.map(|it| on_disk(&cluster, it)) == ["two"; 2]).then_some(())
    });
    cluster.admin().ok(SHARE);
    assert_eq!(
        ["out/f", "out/g", "final/f"].map(|it| published(&cluster, it)),
        ["two", "two", "one"]
    );
}

#[test]
fn an_owners_save_behind_the_commit_stays_and_the_share_keeps_the_delivery_until_the_owner_decides()
{
    let Some((cluster, cap)) = killed_at(BEHIND_THE_COMMIT, false) else { return skip(STRACE) };
    write(cluster.path("reel/out/f"), "a paint fix");
    cluster.restart("admin");
    eventually("the other has its name", || (on_disk(&cluster, "out/g") == "two").then_some(()));
    cluster.admin().ok(&format!("revoke {cap} --wait"));
    // Once this one's file is swept, the first writer has had its turn too.
    let later = cluster.admin().ok("grant reel --to agent-1 --writes 1");
    assert_eq!(put(&cluster, &later, "cut", "cut").code, 5);
    cluster.admin().ok(&format!("revoke {later}"));
    let staged = || kept(&cluster.path("reel"), "staged").len();
    eventually("the sweep has run", || (staged() == 1).then_some(()));
    assert_eq!(FILES.map(|it| published(&cluster, it)), ["two"; 2]);
    assert_eq!(on_disk(&cluster, "out/f"), "a paint fix");

    assert!(cluster.admin().refused(2, SHARE).contains("out/f"));
    cluster.admin().ok(&format!("{SHARE} --path out/f --allow-revert"));
    assert_eq!(published(&cluster, "out/f"), "a paint fix");
    cluster.admin().ok("prune reel --keep 1");
    assert_eq!(staged(), 1, "a reader's capability names the delivery's version");
    cluster.admin().ok("revoke --holder agent-1");
    eventually("the staged file goes", || {
        cluster.admin().ok("prune reel --keep 1");
        (staged() == 0).then_some(())
    });
}

#[test]
fn an_heir_finds_all_of_a_lost_receivers_last_delivery_or_none() {
    for (moment, expected) in [(BEFORE_THE_COMMIT, ["one", ""]), (AMID_THE_RENAMES, ["two"; 2])] {
        let Some((cluster, cap)) = killed_at(moment, true) else { return skip(STRACE) };
        let heir = cluster.device("peer-1");
        cluster.admin().ok("owners reel --remove admin");
        heir.ok(SHARE);
        assert_eq!(FILES.map(|it| on_disk(&cluster, it)), expected);
        assert_eq!(FILES.map(|it| published(&cluster, it)), expected);
        heir.ok("receive reel");
        assert_eq!(FILES.map(|path| put(&cluster, &cap, "three", path).code), [0, 0]);
    }
}

#[test]
fn a_backup_that_replaces_a_lost_version_has_all_of_a_delivery_or_none() {
    for (moment, expected) in [(BEFORE_THE_COMMIT, ["one", ""]), (AMID_THE_RENAMES, ["two"; 2])] {
        let Some((cluster, _)) = killed_at(moment, false) else { return skip(STRACE) };
        copy_folder(&cluster.path("reel"), &cluster.path("backup"));
        cluster.device("peer-1").ok("share backup --name reel --allow-revert --delete-unseen");
        assert_eq!(FILES.map(|it| published(&cluster, it)), expected);
    }
}

#[test]
fn a_restored_group_finds_all_of_a_killed_receivers_last_delivery_or_none() {
    for (moment, expected) in [(BEFORE_THE_COMMIT, ["one", ""]), (BEHIND_THE_COMMIT, ["two"; 2])] {
        let Some((cluster, _)) = killed_after(Grantors::back_up, moment, false) else {
            return skip(STRACE);
        };
        let mut grantors = Grantors::default();
        grantors.restore(&cluster, &["peer-1", "peer-2"]);
        let log = fs::File::create(cluster.path("log")).unwrap();
        let _serving = Process::start(cluster.admin().command("serve").stderr(log));
        eventually("the receiver waits", || {
            let log = fs::read_to_string(cluster.path("log")).ok()?;
            log.contains("until an owner has shared again").then_some(())
        });
        let staged = || kept(&cluster.path("reel"), "staged").len();
        assert_eq!(staged(), 2);

        let ran = cluster.admin().once_available(SHARE);
        assert_eq!(ran.code, 0, "{ran:?}");
        eventually("the delivery is settled", || (staged() == 0).then_some(()));
        assert_eq!(FILES.map(|it| on_disk(&cluster, it)), expected);
        assert_eq!(FILES.map(|it| published(&cluster, it)), expected);
        assert!(!cluster.admin().run(SHARE).stderr.contains("behind"));
    }
}
