//! Staged and replaced files lie among the owner's, where other people and programs meet them.

use std::fs;

use super::faults::{inject, put_until_killed};
use super::{grant, kept, log_of, names, newest, published, put, receiving};
use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, skip, write};

const STRACE: &str = "strace, and leave to attach it";
const SHARE: &str = "share reel --name reel";
const PRUNE: &str = "prune reel --keep 1 --last-copy";

fn staged(cluster: &Cluster) -> usize {
    kept(&cluster.path("reel"), "staged").len()
}

#[test]
fn a_file_that_is_deleted_between_the_commit_and_its_rename_is_not_confirmed() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "first", "out/first").code, 0);
    write(cluster.path("job/short"), "a");
    write(cluster.path("job/long"), "bb");
    let Some(stall) = inject(&cluster, "renameat2:delay_enter=600s", Some("reel/out")) else {
        return skip(STRACE);
    };
    let (before, line) = (newest(&cluster), &format!("put {cap} job --path out"));
    let mut writer = Process::spawn(&mut cluster.agent(1).command(line));
    eventually("it is committed", || (newest(&cluster) > before).then_some(()));
    let short = kept(&cluster.path("reel"), "staged").into_iter().find(|it| it.1 == 1).unwrap();
    fs::remove_file(short.0).unwrap();
    drop(stall);
    assert_eq!(eventually("the put ends", || writer.exit_code()), 6);
    cluster.agent(1).ok(line);
    assert_eq!(published(&cluster, "out/short").unwrap(), b"a");
}

#[test]
fn an_owner_that_shares_one_file_of_an_uncommitted_delivery_brings_in_no_other() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "first", "out/first").code, 0);
    ["same", "other"].iter().for_each(|it| write(cluster.path("job").join(it), it));
    let Some(strace) = inject(&cluster, "fsync:signal=KILL", Some("homes/admin/library/bound"))
    else {
        return skip(STRACE);
    };
    put_until_killed(&cluster, strace, &format!("put {cap} job --path out"));
    cluster.admin().ok(&format!("revoke {cap}"));
    write(cluster.path("reel/out/same"), "same");
    (0..3).for_each(|_| _ = cluster.admin().ok(SHARE));
    cluster.restart("admin");
    eventually("nothing is staged", || (staged(&cluster) == 0).then_some(()));
    cluster.admin().ok(SHARE);
    assert_eq!(names(&cluster, "reel/out"), ["first", "same"]);
    assert_eq!(published(&cluster, "out/other"), None);
}

#[test]
fn no_sweep_or_prune_deletes_what_another_receiver_of_the_folder_has_committed() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 10)]);
    let (admin, peer) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("receive reel --path a");
    let log = log_of(&cluster);
    admin.ok("owners reel --add peer-1");
    peer.ok(SHARE);
    peer.ok("receive reel --path b");
    let cap = grant(&cluster, "99");
    // Both stage in the top folder, as neither `a` nor `b` is there.
    assert_eq!(put(&cluster, &cap, "frame", "b/f").code, 0);
    let Some(strace) = inject(&cluster, "mkdirat:signal=KILL", Some("reel")) else {
        return skip(STRACE);
    };
    put_until_killed(&cluster, strace, &format!("put {cap} local --path a/f"));
    assert!(fs::read_to_string(log).unwrap().contains("intended"));
    admin.ok(&format!("revoke {cap}"));
    // Each sweep begins with those that have never committed, so the first writer's turn lies between these two.
    for _ in 0..2 {
        let later = grant(&cluster, "1");
        assert_eq!(put(&cluster, &later, "cut", "b/cut").code, 5);
        admin.ok(&format!("revoke {later}"));
        eventually("it is swept", || {
            kept(&cluster.path("reel/b"), "staged").is_empty().then_some(())
        });
    }
    peer.ok("prune reel --keep 9 --last-copy");
    assert_eq!(staged(&cluster), 1);
    cluster.restart("admin");
    assert_eq!(published(&cluster, "a/f").unwrap(), b"frame");
}

#[test]
fn a_prune_deletes_a_revoked_writers_staged_files_in_a_folder_that_has_moved() {
    let cluster = receiving(0);
    cluster.share(&[("out/f", 1)]);
    write(cluster.path("long"), noise("long", 3 * MIB));
    let [revoked, live] = ["2", "2"].map(|it| grant(&cluster, it));
    for cap in [&revoked, &live] {
        cluster.agent(1).refused(5, &format!("put {cap} long --path out/"));
    }
    fs::rename(cluster.path("reel/out"), cluster.path("reel/final")).unwrap();
    cluster.admin().ok(&format!("revoke {revoked} --wait"));
    cluster.admin().ok(PRUNE);
    let left = Vec::from_iter(kept(&cluster.path("reel"), "staged").into_keys());
    assert!(left.len() == 1 && left[0].to_string_lossy().ends_with(&live), "{left:?}");
}

#[test]
fn a_folder_that_has_taken_a_retake_can_be_put_elsewhere() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    assert_eq!(["one", "two"].map(|text| put(&cluster, &cap, text, "out/f").code), [0, 0]);
    assert_eq!(cluster.agent(1).json(&format!("put {cap} reel/out --path final"))["files"], 1);
    assert_eq!(fs::read_dir(cluster.path("reel/final")).unwrap().count(), 1);
}

#[test]
fn new_names_that_differ_only_in_case_are_refused_where_the_disk_takes_them_for_one() {
    let cluster = receiving(0);
    for path in ["files/Grade", "files/grade", "folders/Cut/a", "folders/cut/b", "plain/Cut/a"] {
        write(cluster.path("job").join(path), path);
    }
    let cap = grant(&cluster, "99");
    assert_eq!(cluster.agent(1).json(&format!("put {cap} job --path here"))["files"], 5);
    if !rustix::process::geteuid().is_root() || !fs::exists("/dev/loop-control").unwrap() {
        return skip("root and loop devices");
    }
    cluster.stop("admin");
    let script = format!(
        r#"truncate -s 32M image; mkfs.exfat image >&2; mkdir reel/out
        device=$(losetup --find --show image); mount.exfat-fuse $device reel/out >&2
        "$0" --home homes/admin serve >serving &
        trap 'kill $!; wait; umount reel/out; losetup --detach $device' EXIT
        until [ -s serving ]; do sleep 0.1; done
        for it in files folders plain; do "$0" --home homes/agent-1 put {cap} job/$it --path out/ >&2 || echo $?; done
        ls reel/out"#
    );
    let ran = Ran::of(cluster.command("unshare").args(["-m", "sh", "-ec", &script, BINARY]), "");
    assert_eq!(ran.stdout, b"2\n2\nCut\n", "{ran:?}");
    assert_eq!(ran.stderr.matches("for one name").count(), 2, "{ran:?}");
}

#[test]
fn a_file_that_waited_above_its_folder_leaves_a_repeat_nothing_to_publish() {
    let cluster = receiving(0);
    let [slow, fast] = ["2", "9"].map(|it| grant(&cluster, it));
    assert_eq!(put(&cluster, &slow, "frame", "new/a").code, 5);
    assert_eq!(put(&cluster, &fast, "frame", "new/b").code, 0);
    cluster.admin().ok(&format!("top-up {slow} --writes 9"));
    assert_eq!(put(&cluster, &slow, "frame", "new/a").code, 0);
    let before = newest(&cluster);
    assert_eq!(put(&cluster, &fast, "frame", "new/b").code, 0);
    cluster.admin().ok(SHARE);
    assert_eq!(newest(&cluster), before);
}
