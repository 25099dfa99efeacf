//! A mirror keeps, fetches and verifies every version that a live capability names, however old.

use std::fs;

use crate::common::{Cluster, MIB, Process, copy_folder, eventually, noise, write};
use crate::full_disk::Disk;
use crate::true_copies::shell;

/// Publishes a version, grants it, replaces its plate, and publishes more versions than the ledger
/// remembers. Returns the capability.
fn grant_and_move_on(cluster: &Cluster) -> String {
    cluster.share_unmirrored(&[("notes/comp", 2)]);
    let cap = cluster.grant(99);
    cluster.share_unmirrored(&[("plates/a", 101)]);
    (0..17).for_each(|take| cluster.share_unmirrored(&[("notes/day", take)]));
    cap
}

/// `peer-1` mirrors the plates.
fn show() -> Cluster {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("plates/a", 100), ("notes/comp", 1)]);
    cluster.admin().ok("mirror add reel --to peer-1 --path plates");
    cluster
}

fn first_plates(cluster: &Cluster) -> String {
    shell(cluster, "find homes/peer-1/mirrors -type f -size 100c ! -path '*/.countdown-store/*'")
}

fn assert_plate_is_read(cluster: &Cluster, cap: &str) {
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} plates/a")), noise("plates/a", 100));
}

#[test]
fn a_prune_leaves_a_granted_version_that_a_mirror_missed_long_ago() {
    // With a mirror of other paths, the publications need no option, and the version keeps its number.
    for has_other in [false, true] {
        let cluster = show();
        let admin = cluster.admin();
        if has_other {
            admin.ok("mirror add reel --to peer-2 --path notes");
        }
        cluster.stop("peer-1");
        let cap = grant_and_move_on(&cluster);
        cluster.restart("peer-1");
        admin.ok("mirror add reel --to peer-1 --path plates");
        admin.ok("prune reel --keep 1");
        assert_plate_is_read(&cluster, &cap);
        assert!(admin.json("versions reel")[1]["mirrors"].as_u64().unwrap() >= 1);

        admin.ok(&format!("revoke {cap}"));
        admin.ok("prune reel --keep 1");
        assert_eq!(first_plates(&cluster), "");
    }
}

#[test]
fn so_does_a_prune_that_waited_for_the_mirror_or_that_follows_its_dismissal() {
    for is_dismissed in [false, true] {
        let cluster = show();
        let admin = cluster.admin();
        if is_dismissed {
            admin.ok("mirror remove reel --to peer-1");
        }
        cluster.stop("peer-1");
        let cap = grant_and_move_on(&cluster);
        assert_eq!(admin.run("prune reel --keep 1").code, if is_dismissed { 0 } else { 6 });
        cluster.restart("peer-1");
        admin.ok("mirror add reel --to peer-1 --path plates");
        admin.ok("prune reel --keep 1");
        assert_plate_is_read(&cluster, &cap);
    }
}

#[test]
fn a_prune_that_lacks_a_manifest_deletes_nothing_and_names_only_the_capabilities_in_its_way() {
    let cluster = show();
    let admin = cluster.admin();
    cluster.stop("peer-1");
    let cap = grant_and_move_on(&cluster);
    let (root, harmless) = (admin.json("versions reel"), cluster.grant(9));
    let root = root.as_array().unwrap().last().unwrap()["version"].as_str().unwrap().to_owned();
    cluster.stop("admin");
    shell(&cluster, &format!("mkdir away; mv homes/admin/library/bound/*-{root} away"));
    ["admin", "peer-1"].iter().for_each(|peer| cluster.restart(peer));
    admin.ok("mirror add reel --to peer-1 --path plates");

    let ran = admin.run("prune reel --keep 1");
    assert!(ran.code == 6 && ran.stderr.contains(&format!("countdown revoke {cap}")), "{ran:?}");
    assert!(!ran.stderr.contains(&harmless), "{ran:?}");
    assert_ne!(first_plates(&cluster), "");
    admin.ok(&format!("revoke {cap}"));
    admin.ok("prune reel --keep 1");
    assert_eq!(first_plates(&cluster), "");
}

#[test]
fn a_mirror_that_took_over_reads_the_manifest_from_another_peer_and_prunes_the_rest() {
    let cluster = Cluster::with(1, 1);
    let (admin, server) = (cluster.admin(), cluster.device("peer-1"));
    cluster.share(&[("plates/a", 100), ("notes/comp", 1)]);
    admin.ok("mirror add reel --to peer-1");
    admin.ok("mirror remove reel --to peer-1");
    grant_and_move_on(&cluster);
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel work; echo more > work/more");
    server.ok("share work --name reel --wait");
    server.ok("prune reel --keep 1");
    assert_ne!(first_plates(&cluster), "");
    assert!(cluster.stored("peer-1", noise("notes/comp", 1)).is_empty());
}

#[test]
fn a_new_mirror_copies_a_granted_version_from_before_its_appointment_and_no_other() {
    let cluster = show();
    let admin = cluster.admin();
    let cap = cluster.grant(9);
    for size in [101, 102] {
        write(cluster.path("reel/plates/a"), noise("retake", size));
        admin.await_any_mirrors("share reel --name reel");
    }
    admin.ok("mirror add reel --to peer-2 --path plates");
    admin.ok("mirror remove reel --to peer-1");
    cluster.stop("admin");
    assert_plate_is_read(&cluster, &cap);
    assert!(cluster.stored("peer-2", noise("retake", 101)).is_empty());
}

#[test]
fn a_granted_version_that_was_overwritten_before_any_copy_fails_nothing_and_is_tried_once() {
    let cluster = Cluster::with(1, 1);
    let admin = cluster.admin();
    cluster.share(&[("plates/a", 100), ("notes/comp", 1)]);
    let cap = cluster.grant(9);
    cluster.share(&[("notes/comp", 2)]);
    admin.ok("mirror add reel --to peer-1");
    let ran = admin.run("mirror verify reel");
    assert!(ran.code == 0 && ran.stderr.contains("1 granted version"), "{ran:?}");
    let tries = || {
        let log = fs::read_to_string(cluster.path("homes/peer-1/log")).unwrap();
        log.matches("cannot get all of an earlier version").count()
    };
    let before = tries();
    for take in 101..104 {
        write(cluster.path("reel/plates/a"), noise("retake", take));
        admin.ok("share reel --name reel --wait");
    }
    assert!(before > 0 && tries() == before, "{before}, and then {}", tries());
    admin.ok("prune reel --keep 1");
    assert_plate_is_read(&cluster, &cap);
}

#[test]
fn a_verification_repairs_a_granted_version_that_the_mirror_had_without_counting_for_it() {
    let cluster = show();
    let admin = cluster.admin();
    let cap = cluster.grant(9);
    write(cluster.path("reel/plates/a"), noise("retake", 101));
    admin.await_any_mirrors("share reel --name reel");
    // That is how release 0.4 left a mirror that had copied a version late.
    cluster.stop("peer-2");
    shell(&cluster, "cp -a homes/peer-1/library homes/peer-1/mirrors homes/peer-2");
    cluster.restart("peer-2");
    admin.ok("mirror add reel --to peer-2 --path plates");
    let rot = "find homes/peer-2/mirrors -type f -size 100c ! -path '*/.countdown-store/*' -exec sh -c \
               'cp -p $0 time; printf rot | dd of=$0 conv=notrunc; touch -r time $0' {} \\; -print";
    assert_ne!(shell(&cluster, rot), "");
    admin.ok("mirror verify reel");
    cluster.stop("peer-1");
    assert_plate_is_read(&cluster, &cap);
}

#[test]
fn a_verification_fails_while_a_mirror_lacks_a_granted_version_that_only_another_has() {
    let cluster = show();
    let admin = cluster.admin();
    let cap = cluster.grant(9);
    write(cluster.path("reel/plates/a"), noise("retake", 101));
    admin.await_any_mirrors("share reel --name reel");
    cluster.stop("peer-1");
    assert!(admin.refused(6, "mirror add reel --to peer-2 --path plates").contains("version 1"));
    for _ in 0..2 {
        assert!(admin.refused(6, "mirror verify reel --on peer-2").contains(&cap));
    }
    cluster.restart("peer-1");
    eventually("it has fetched that", || {
        (admin.json("versions reel")[1]["mirrors"] == 2).then_some(())
    });
    admin.ok("mirror verify reel --on peer-2");
}

#[test]
fn a_verification_fails_while_there_is_no_room_for_a_granted_version_that_is_served_in_place() {
    let cluster = Cluster::with(1, 1);
    let (admin, other) = (cluster.admin(), cluster.device("peer-1"));
    cluster.stop("admin");
    let disk = Disk::mount(&cluster, "homes/admin/mirrors");
    let _serve = Process::start(&mut disk.command("admin", "serve"));
    disk.leave(2 * MIB as u64);
    cluster.share(&[("master", 4 * MIB), ("edit", 3)]);
    let cap = cluster.grant(9);
    shell(&cluster, "echo two > reel/note");
    admin.ok("share reel --name reel");
    admin.ok("owners reel --add peer-1");
    copy_folder(&cluster.path("reel"), &cluster.path("work"));
    other.ok("share work --name reel");
    fs::remove_file(cluster.path("work/master")).unwrap();
    other.ok("share work --name reel --allow-shrink --wait");
    admin.refused(6, "mirror verify reel");
    assert!(admin.refused(6, "mirror verify reel").contains(&cap));

    disk.empty();
    admin.ok("mirror verify reel");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    assert!(cluster.agent(1).bytes(&format!("cat {cap} master")) == noise("master", 4 * MIB));
}

#[test]
fn an_old_version_that_came_late_does_not_pass_for_a_mirrors_latest_whole_one() {
    let cluster = show();
    let admin = cluster.admin();
    cluster.grant(9);
    write(cluster.path("reel/plates/a"), noise("retake", 101));
    admin.await_any_mirrors("share reel --name reel");
    admin.ok("mirror add reel --to peer-2 --path plates");
    admin.ok("mirror remove reel --to peer-1");
    cluster.stop("peer-2");
    cluster.share_unmirrored(&[("plates/a", 102)]);
    admin.refused(6, "prune reel --keep 1");
    fs::remove_file(cluster.path("reel/plates/a")).unwrap();
    cluster.restart("peer-2");
    // It tries for some seconds, and so also prunes once it has a record of the newest version.
    admin.refused(6, "mirror add reel --to peer-2 --path plates");
    let second = "find homes/peer-2/mirrors -type f -size 101c -path '*/countdown-objects/*'";
    assert_ne!(shell(&cluster, second), "");
}
