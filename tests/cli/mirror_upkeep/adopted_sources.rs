//! A wait beside a mirror that has adopted the shared folder itself, or a true copy of it.

use std::fs;

use crate::common::{Cluster, MIB, Process, noise, write};
use crate::full_disk::Disk;
use crate::true_copies::shell;

/// Its name is spelled otherwise on disk than in the share.
const FRAME: &str = "shot/cafe\u{301}";
const WAITS: [&str; 2] =
    ["share reel --name reel --path shot --wait", "share reel --name reel --wait"];

fn adopt(cluster: &Cluster, folder: &str) {
    cluster.device("peer-1").ok(&format!("mirror adopt reel {folder} --in-place"));
    cluster.admin().ok("mirror add reel --to peer-1");
}

fn assert_outlives_its_folder(cluster: &Cluster) {
    let cap = cluster.grant(100);
    fs::remove_dir_all(cluster.path("reel/shot")).unwrap();
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} {FRAME}")), "frame");
}

#[test]
fn mirror_add_fails_for_a_peer_that_has_adopted_the_shared_folder_unless_it_has_said_so() {
    let cluster = Cluster::with(2, 1);
    let (admin, add) = (cluster.admin(), "mirror add reel --to peer-1");
    cluster.share(&[("plate", 10), ("shot/cut", 10)]);
    admin.ok("owners reel --add peer-2");
    cluster.device("peer-1").ok("mirror adopt reel reel");
    for owner in ["admin", "peer-2"] {
        let refusal = cluster.device(owner).refused(6, add);
        assert!(refusal.contains("has adopted the shared files") && refusal.contains("--in-place"));
    }
    assert!(!cluster.object("peer-1", noise("plate", 10)).exists());
    adopt(&cluster, "reel");

    cluster.device("peer-1").ok("mirror adopt reel reel");
    admin.ok("share reel --name reel --path shot --wait");
    admin.refused(6, add);
    admin.ok(&format!("{add} --path shot"));
}

#[test]
fn mirror_add_takes_an_adopted_true_copy_and_stores_nothing() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 10)]);
    shell(&cluster, "cp -a reel copy");
    cluster.device("peer-1").ok("mirror adopt reel copy");
    cluster.admin().ok("mirror add reel --to peer-1");
    assert!(!cluster.object("peer-1", noise("plate", 10)).exists());
}

#[test]
fn the_only_mirror_stores_awaited_files_that_it_had_adopted_from_their_own_folder() {
    for wait in WAITS {
        let cluster = Cluster::with(1, 1);
        cluster.share(&[("plate", 10)]);
        adopt(&cluster, "reel");
        write(cluster.path("reel").join(FRAME), "frame");
        cluster.admin().ok(wait);
        assert_outlives_its_folder(&cluster);
        assert_eq!(cluster.object("peer-1", noise("plate", 10)).exists(), !wait.contains("--path"));
    }
}

#[test]
fn a_former_publisher_that_adopts_the_folder_of_both_owners_stores_the_others_awaited_files() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    write(cluster.path("reel/note"), "note");
    cluster.device("peer-1").ok("share reel --name reel");
    cluster.admin().ok("mirror adopt reel reel");
    write(cluster.path("reel").join(FRAME), "frame");
    cluster.device("peer-1").ok(WAITS[0]);
    assert_outlives_its_folder(&cluster);
}

#[test]
fn an_adopter_stores_nothing_if_another_mirror_has_a_copy() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("plate", 10)]);
    adopt(&cluster, "reel");
    cluster.admin().ok("mirror add reel --to peer-2");
    write(cluster.path("reel").join(FRAME), "frame");
    WAITS.iter().for_each(|wait| drop(cluster.admin().ok(wait)));
    assert!(!cluster.object("peer-1", "frame").exists());
    assert_outlives_its_folder(&cluster);
}

#[test]
fn an_adopter_of_a_true_copy_stores_nothing() {
    let cluster = Cluster::with(1, 1);
    write(cluster.path("reel").join(FRAME), "frame");
    cluster.share(&[("plate", 10)]);
    shell(&cluster, "cp -a reel copy");
    adopt(&cluster, "copy");
    WAITS.iter().for_each(|wait| drop(cluster.admin().ok(wait)));
    assert!(!cluster.object("peer-1", "frame").exists());
    assert_outlives_its_folder(&cluster);
}

#[test]
fn a_wait_fails_rather_than_fill_an_adopters_home() {
    let cluster = Cluster::with(1, 0);
    cluster.stop("peer-1");
    let disk = Disk::mount_as(&cluster, "-t tmpfs -o size=8m small", "homes/peer-1/mirrors");
    let _server = Process::start(&mut disk.command("peer-1", "serve"));
    cluster.share(&[("plate", 6 * MIB)]);
    adopt(&cluster, "reel");
    let ran = cluster.admin().run(WAITS[1]);
    assert!(ran.code == 6 && ran.stderr.contains("adopted the shared files themselves"), "{ran:?}");
}
