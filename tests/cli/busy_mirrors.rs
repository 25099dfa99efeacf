//! Mirrors and following capabilities of a share whose files are overwritten faster than they can
//! be copied.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::common::{Cluster, MIB, Process, eventually, noise, write};

#[test]
fn a_mirror_copies_no_missed_version_that_nobody_can_read() {
    let cluster = mirrored();
    cluster.stop("peer-1");
    (0..5).for_each(|take| cluster.share_unmirrored(&[("status", 11 + take)]));
    cluster.restart("peer-1");
    cluster.await_copies();
    let versions = cluster.admin().json("versions reel");
    let [newest, first] = [0, 5].map(|at| versions[at]["version"].as_str().unwrap().to_owned());
    let store = fs::read_dir(cluster.path("homes/peer-1/mirrors/reel")).unwrap().flatten();
    let own = ["where-is-newest.txt", "countdown-objects", ".countdown-store"];
    let found = BTreeSet::from_iter(store.flat_map(|it| it.file_name().into_string()));
    assert_eq!(found, own.map(String::from).into());
    let marks = fs::read_dir(cluster.path("homes/peer-1/mirrors/reel/.countdown-store")).unwrap();
    let names = marks.flatten().flat_map(|it| it.file_name().into_string());
    assert_eq!(
        BTreeSet::from_iter(names.filter(|it| it.len() == newest.len())),
        [first, newest].into()
    );
}

#[test]
fn an_overwritten_file_holds_up_no_other_though_another_mirror_has_crashed() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("status", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1 peer-2");
    cluster.stop("peer-1");
    cluster.kill("peer-2");
    cluster.share_unmirrored(&[("a-cache", 400 * MIB), ("frame", 10)]);
    let cap = cluster.grant(999);
    write(cluster.path("reel/a-cache"), "overwritten");

    cluster.restart("peer-1");
    eventually("the mirror lacks only that file", || {
        let listed = cluster.admin().json("mirror list");
        (listed[0]["state"] == "failing" && listed[0]["missing_files"] == 1).then_some(())
    });
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} frame")), noise("frame", 10));
}

#[test]
fn a_following_capability_that_reads_between_an_overwrite_and_its_version_gets_that_version() {
    let read = (0..10).find_map(|_| read_before_its_version());
    assert_eq!(read.expect("the version was never published in time"), b"later");
}

/// `None` if the read waited for all of the manual's 2 s, and `share` took about as long.
fn read_before_its_version() -> Option<Vec<u8>> {
    let cluster = Cluster::new();
    cluster.share(&[("status", 10)]);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --follow");
    write(cluster.path("reel/status"), "later");
    let (began, mut cat) = (Instant::now(), agent.command(&format!("cat {cap} status")));
    let mut cat = Process::spawn(cat.stdout(fs::File::create(cluster.path("out")).unwrap()));
    let withdrawn = cluster.path("homes/admin/library/shares/reel/withdrawn");
    eventually("the read was refused", || fs::read_dir(&withdrawn).unwrap().next().map(drop));
    admin.ok("share reel --name reel");
    let was_slow = began.elapsed() > Duration::from_millis(1_500);
    let code = eventually("cat has ended", || cat.exit_code());
    if code == 7 && was_slow && began.elapsed() >= Duration::from_secs(2) {
        return None;
    }
    assert_eq!(code, 0);
    Some(fs::read(cluster.path("out")).unwrap())
}

#[test]
fn a_mirror_that_fell_behind_completes_versions_while_a_file_is_replaced_without_end() {
    let (cluster, is_done) = (mirrored(), AtomicBool::new(false));
    let admin = cluster.admin();
    let number = || admin.json("shares")[0]["number"].as_u64().unwrap();
    let _watch = admin.start("share reel --name reel --watch --allow-unmirrored");
    cluster.stop("peer-1");
    let (draft, status) = (cluster.path("draft"), cluster.path("reel/status"));
    std::thread::scope(|threads| {
        // Bounded, so that a failed test ends, but only after a wait has given up.
        threads.spawn(|| {
            for take in (0..600).take_while(|_| !is_done.load(Relaxed)) {
                write(&draft, format!("take {take}"));
                fs::rename(&draft, &status).unwrap();
                std::thread::sleep(Duration::from_millis(300));
            }
        });
        eventually("the mirror has missed 16 versions", || (number() > 17).then_some(()));
        cluster.restart("peer-1");
        for frame in ["1001", "1002", "1003"] {
            write(cluster.path("reel").join(frame), frame);
            eventually("a whole version has the frame", || {
                fs::remove_dir_all(cluster.path("whole")).ok();
                let is_whole = cluster.device("peer-1").run("mirror export reel whole").code == 0;
                (is_whole && cluster.path("whole").join(frame).exists()).then_some(())
            });
        }
        is_done.store(true, Relaxed);
    });
}

#[test]
fn a_small_file_that_is_overwritten_again_can_be_read_in_the_version_that_a_watch_published() {
    let cluster = Cluster::new();
    cluster.share(&[("status", 10)]);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let mut watch = admin.start("share reel --name reel --watch");
    write(cluster.path("reel/status"), "second");
    eventually("it is published", || (admin.json("shares")[0]["bytes"] == 6).then_some(()));
    watch.kill();
    write(cluster.path("reel/status"), "third");
    assert_eq!(agent.ok(&format!("cat {} status", cluster.grant(9))), "second");

    admin.ok("unshare reel --revoke");
    assert!(!cluster.path("homes/admin/library/shares/reel/recent").exists());
}

#[test]
fn a_prune_leaves_the_overwritten_file_that_a_watch_kept_while_its_version_is_granted() {
    let cluster = Cluster::new();
    cluster.share(&[("status", 10)]);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let mut watch = admin.start("share reel --name reel --watch");
    write(cluster.path("reel/status"), "second");
    eventually("it is published", || (admin.json("shares")[0]["bytes"] == 6).then_some(()));
    watch.kill();
    let cap = cluster.grant(9);
    cluster.share(&[("status", 11)]);
    admin.ok("prune reel --keep 1");
    assert_eq!(agent.ok(&format!("cat {cap} status")), "second");

    admin.ok(&format!("revoke {cap}"));
    admin.ok("prune reel --keep 1");
    assert!(!cluster.path("homes/admin/library/shares/reel/recent").exists());
}

#[test]
fn a_mirror_completes_a_version_whose_large_busy_file_was_overwritten_again() {
    [9 * MIB, 257 * MIB].into_iter().for_each(complete_with_a_busy_file_of);
}

fn complete_with_a_busy_file_of(size: usize) {
    let cluster = mirrored();
    cluster.share(&[("preview", 8 * MIB)]);
    cluster.stop("peer-1");
    let (admin, second) = (cluster.admin(), noise("second", size));
    let mut watch = admin.start("share reel --name reel --watch --allow-unmirrored");
    // The test may have been slow, and only a file that changes within a minute is busy.
    let first = cluster.path("reel/preview").metadata().unwrap().modified().unwrap();
    write(cluster.path("draft"), &second);
    fs::File::open(cluster.path("draft")).unwrap().set_modified(first).unwrap();
    fs::rename(cluster.path("draft"), cluster.path("reel/preview")).unwrap();
    eventually("it is published", || (admin.json("shares")[0]["bytes"] == size + 10).then_some(()));
    watch.kill();
    write(cluster.path("reel/preview"), "third");

    cluster.restart("peer-1");
    admin.ok("mirror verify reel");
    assert!(fs::read(cluster.export("peer-1", "reel").join("preview")).unwrap() == second);
}

fn mirrored() -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("status", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster
}
