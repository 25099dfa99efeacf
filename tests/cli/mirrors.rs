//! Peers that serve another device's share.

use std::fs;

use serde_json::json;

use crate::common::{Cluster, MIB, copy_folder, eventually, noise, write};

#[test]
fn a_changed_or_damaged_file_delivers_no_wrong_byte_and_a_mirror_is_used_instead() {
    let cluster = Cluster::with(1, 1);
    let files = [("changed", 1000), ("rotten", 3 * MIB), ("cut", 1000)];
    cluster.share(&files);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    cluster.stop("admin");

    write(cluster.path("reel/changed"), noise("other", 1000));
    write(cluster.path("reel/cut"), noise("cut", 999));
    let rotten = cluster.path("reel/rotten");
    let modified = fs::metadata(&rotten).unwrap().modified().unwrap();
    let mut bytes = noise("rotten", 3 * MIB);
    bytes[2 * MIB] ^= 1;
    write(&rotten, bytes);
    fs::File::open(&rotten).unwrap().set_modified(modified).unwrap();
    cluster.restart("admin");

    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    for (path, size) in files {
        let read = agent.run(&format!("cat {cap} {path}"));
        assert!(read.code == 6 && read.stderr.contains("start peer-1"), "{path}: {read:?}");
        assert!(read.stdout.len() < size && noise(path, size).starts_with(&read.stdout));
    }
    assert_eq!(cluster.admin().json("status")["withdrawn"].as_array().unwrap().len(), 3);
    cluster.restart("peer-1");
    for (path, size) in files {
        assert!(agent.bytes(&format!("cat {cap} {path}")) == noise(path, size));
    }
}

#[test]
fn a_mirror_fetches_only_what_changed_and_keeps_serving_older_versions() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("big", 20 * MIB), ("note", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let old = cluster.grant(100);
    let first_copy = reads_of_peer(&cluster);
    assert!(first_copy > 20);

    write(cluster.path("reel/note"), "second version");
    cluster.admin().ok("share reel --name reel --wait");
    assert!(reads_of_peer(&cluster) - first_copy < 10);

    let new = cluster.grant(100);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {old} note")), noise("note", 10));
    assert_eq!(cluster.agent(1).ok(&format!("cat {new} note")), "second version");
    assert!(cluster.agent(1).bytes(&format!("cat {new} big")) == noise("big", 20 * MIB));
}

#[test]
fn a_peer_adopts_the_copies_it_has_and_fetches_the_rest() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("big", 20 * MIB), ("stale", 10), ("absent", 10)]);
    copy_folder(&cluster.path("reel"), &cluster.path("copy"));
    write(cluster.path("copy/stale"), "not this");
    fs::remove_file(cluster.path("copy/absent")).unwrap();

    cluster.stop("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1 --no-wait");
    let adopted = cluster.device("peer-1").json("mirror adopt reel copy");
    assert_eq!([&adopted["held"], &adopted["missing"]], [1, 2]);
    cluster.restart("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1");
    assert!(reads_of_peer(&cluster) < 10);

    let cap = cluster.grant(100);
    cluster.stop("admin");
    for (path, size) in [("big", 20 * MIB), ("stale", 10), ("absent", 10)] {
        assert!(cluster.agent(1).bytes(&format!("cat {cap} {path}")) == noise(path, size));
    }
    assert_eq!(fs::read(cluster.path("copy/stale")).unwrap(), b"not this");
}

#[test]
fn a_dismissed_mirror_serves_no_more() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/f", 10), ("b/f", 10)]);
    cluster.admin().refused(3, "mirror add reel --to peer-1 --path c");
    cluster.admin().ok("mirror add reel --to peer-1 --path a");
    let listed = cluster.admin().json("mirror list");
    assert_eq!([&listed[0]["peer"], &listed[0]["paths"]], [&json!("peer-1"), &json!(["a"])]);

    let cap = cluster.grant(10);
    cluster.admin().ok("mirror remove reel --to peer-1");
    assert_eq!(cluster.admin().json("mirror list reel"), json!([]));
    cluster.stop("admin");
    cluster.agent(1).refused(6, &format!("cat {cap} a/f"));
}

#[test]
fn a_mirror_that_was_away_for_two_versions_catches_up_and_keeps_no_capability() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("note", 10)]);
    cluster.stop("peer-1");
    assert!(cluster.admin().refused(6, "mirror add reel --to peer-1").contains("not serving"));
    write(cluster.path("reel/note"), "second version");
    assert!(cluster.admin().run("share reel --name reel").stderr.contains("peer-1"));

    cluster.restart("peer-1");
    let idle = || (cluster.device("peer-1").json("caps") == json!([])).then_some(());
    eventually("the peer has no order left", idle);
    let cap = cluster.grant(1);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} note")), "second version");
}

#[test]
fn adding_a_mirror_again_repairs_its_copy() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    copy_folder(&cluster.path("reel"), &cluster.path("copy"));
    cluster.device("peer-1").refused(3, "mirror adopt real copy");
    cluster.device("peer-1").ok("mirror adopt reel copy");
    cluster.admin().ok("mirror add reel --to peer-1");
    assert_eq!(reads_of_peer(&cluster), 1, "only the manifest is fetched");

    fs::remove_dir_all(cluster.path("copy")).unwrap();
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = cluster.grant(1);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} f")), noise("f", 10));
}

#[test]
fn a_mirror_repairs_a_damaged_file_by_itself_and_fetches_nothing_else() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("big", 20 * MIB), ("f", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let (cap, first_copy) = (cluster.grant(10), reads_of_peer(&cluster));
    let version = fs::read_dir(cluster.path("homes/peer-1/mirrors/reel")).unwrap().next();
    let copy = version.unwrap().unwrap().path().join("f");
    write(&copy, noise("rot", 10));
    cluster.stop("admin");
    cluster.agent(1).refused(6, &format!("cat {cap} f"));

    cluster.restart("admin");
    eventually("the copy is repaired", || (fs::read(&copy).ok()? == noise("f", 10)).then_some(()));
    let idle = || (cluster.device("peer-1").json("caps") == json!([])).then_some(());
    eventually("the peer has no order left", idle);
    assert_eq!(reads_of_peer(&cluster) - first_copy, 1);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} f")), noise("f", 10));
}

/// The reads that `peer-1` has made as a holder, once all are reported.
fn reads_of_peer(cluster: &Cluster) -> u64 {
    eventually("no peer holds a unit", || {
        let devices = cluster.admin().json("devices");
        let devices = devices.as_array().unwrap();
        let peer = devices.iter().find(|device| device["name"] == "peer-1").unwrap();
        peer["reads"].as_u64().filter(|_| devices.iter().all(|device| device["holding"] == 0))
    })
}
