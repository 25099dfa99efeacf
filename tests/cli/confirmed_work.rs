//! No file leaves a share or is replaced unless a command asked for that, and each that leaves is named.

use std::fs::File;
use std::io::Write;

use crate::common::{BINARY, Cluster, Process, Ran, eventually, write};
use crate::folder_in_use::names;
use crate::reverts::newest;
use crate::slow_disk::compiled;
use crate::true_copies::shell;

const SHARE: &str = "share reel --name reel";

/// Each file holds its own path.
fn shared(peers: usize, paths: &str) -> Cluster {
    let cluster = Cluster::with(peers, 1);
    paths.split(' ').for_each(|path| write(cluster.path("reel").join(path), path));
    cluster.admin().ok(SHARE);
    cluster
}

/// The command line of a `share` that file modes bind, even if the tests run as root.
fn unprivileged(options: &str) -> String {
    format!("unshare -U {BINARY} --home homes/admin {SHARE} --settle 0 {options}")
}

#[test]
fn the_version_of_a_publisher_that_was_lost_and_removed_is_replaced_only_when_asked() {
    let cluster = shared(2, "cut plate");
    let (admin, lost) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("mirror add reel --to peer-2");
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy; echo final > copy/cut");
    lost.ok("share copy --name reel --wait");
    eventually("the group has heard of the copy", || {
        let mirrors = admin.json("mirror list reel");
        mirrors.as_array()?.iter().all(|it| it["state"] == "complete").then_some(())
    });
    ["admin", "peer-2"].into_iter().for_each(|it| cluster.stop(it));
    write(cluster.path("copy/note"), "late");
    lost.ok("share copy --name reel --allow-unmirrored");
    cluster.kill("peer-1");
    ["admin", "peer-2"].into_iter().for_each(|it| cluster.restart(it));
    admin.ok("remove peer-1");
    let told = admin.refused(6, SHARE);
    assert!(told.contains("version 2, which a mirror holds"), "{told}");
    admin.ok(&format!("{SHARE} --allow-revert --delete-unseen"));
}

#[test]
fn what_is_skipped_stays_in_the_share() {
    let cluster = shared(0, "a/cut a/locked b/in/frame kept");
    let mut saving = File::options().append(true).open(cluster.path("reel/a/cut")).unwrap();
    saving.write_all(b", longer").unwrap();
    shell(&cluster, "chmod 0 reel/a/locked reel/b");
    for (take, paths) in ["", "--path a --path b", "--path a --path b/in"].iter().enumerate() {
        write(cluster.path("reel/a/new"), take.to_string());
        shell(&cluster, &unprivileged(&format!("--skip-unshareable {paths}")));
        assert_eq!([names(&cluster, "a"), names(&cluster, "b/in")], ["cut locked new", "frame"]);
        assert_eq!(newest(&cluster, "a/new"), take.to_string());
    }
    drop(saving);
    shell(&cluster, "chmod 755 reel/b; rm -f reel/a/locked reel/b/in/frame");
    cluster.admin().ok(SHARE);
    assert_eq!([names(&cluster, "a"), names(&cluster, "b/in")], ["cut new", ""]);
    assert_eq!(newest(&cluster, "a/cut"), "a/cut, longer");
}

#[test]
fn a_watch_publishes_the_rest_beside_a_file_that_it_cannot_read_yet() {
    let cluster = shared(0, "kept plate");
    let line = format!("exec {}", unprivileged("--watch"));
    let _watch = Process::start(cluster.command("sh").args(["-c", &line]));
    shell(&cluster, "echo card > card; chmod 0 card reel/plate; mv card reel; echo new > reel/new");
    let becomes = |all: &str| eventually(all, || (names(&cluster, "") == all).then_some(()));
    becomes("kept new plate");
    shell(&cluster, "chmod 644 reel/card");
    becomes("card kept new plate");
}

#[test]
fn rot_is_not_published_as_an_edit() {
    let cluster = shared(0, "sh/rots plate");
    if shell(&cluster, "stat -f -c %T reel") == "tmpfs\n" {
        return crate::common::skip("a disk whose times can be trusted");
    }
    // A failed read has the next run hash the file again, and that run reads other bytes.
    shell(&cluster, "mv reel/sh away");
    cluster.agent(1).refused(6, &format!("cat {} sh/rots", cluster.grant(9)));
    shell(&cluster, "mv away reel/sh");
    let rot = r#"#include <string.h>
        #include <sys/syscall.h>
        long syscall(long, ...);
        long pread64(int file, char *bytes, unsigned long length, long offset) {
            long read = syscall(SYS_pread64, file, bytes, length, offset);
            if (read == 7 && !memcmp(bytes, "sh/rots", 7)) bytes[0] ^= 1;
            return read;
        }"#;
    let ran =
        Ran::of(cluster.admin().command(SHARE).env("LD_PRELOAD", compiled(&cluster, rot)), "");
    assert!(ran.code == 0 && ran.stderr.contains("`sh/rots` is damaged"), "{ran:?}");
    assert_eq!(newest(&cluster, "sh/rots"), "sh/rots");
}

#[test]
fn changes_are_on_disk_before_the_record_names_them() {
    let cluster = shared(0, "a/gone b/same kept plate");
    shell(&cluster, "cd reel; rm a/gone; printf b/same > b/same; mkdir c; echo new > c/new");
    let log = r#"#include <stdio.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[64], path[4096] = {0};
            sprintf(link, "/proc/self/fd/%d", file);
            return readlink(link, path, 4095) < 0 || dprintf(2, "%s\n", path) < 0;
        }"#;
    let ran =
        Ran::of(cluster.admin().command(SHARE).env("LD_PRELOAD", compiled(&cluster, log)), "");
    let (before, _) = ran.stderr.split_once("/.countdown/").expect("the record is synced");
    for path in ["reel", "reel/a", "reel/b/same", "reel/c", "reel/c/new"] {
        let path = cluster.path(path).canonicalize().unwrap();
        assert!(before.lines().any(|it| path == *it), "{path:?}: {before}");
    }
}

#[test]
fn every_file_that_leaves_is_counted_and_named() {
    let cluster = shared(0, "1 2 3 4 bids/a bids/in/b gone link");
    shell(&cluster, "cd reel; rm gone; ln -sf /outside link");
    let ran = cluster.admin().run(&format!("{SHARE} --exclude bids --allow-shrink --json"));
    for words in ["deleted `gone`, `link`, which", "deleted `bids/a`, `bids/in/b`, which"] {
        assert!(ran.stderr.contains(words), "{ran:?}");
    }
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&ran.stdout).unwrap()["deleted"], 4);
}
