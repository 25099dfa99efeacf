//! What a mirror does to keep its copies whole, and what it says of them.

mod adopted_sources;
mod carrying_on;
mod earlier_versions;
mod exports;
mod farms;
mod granted_versions;
mod limits;
mod lost_sources;
mod own_stores;
mod thin_links;
mod waits;

use std::fs;
use std::path::PathBuf;

use serde_json::json;

use crate::common::{Cluster, MIB, eventually, noise, write};
use crate::true_copies::shell;

#[test]
fn a_mirror_whose_copies_were_deleted_while_it_was_stopped_says_so_and_fetches_them_again() {
    let cluster = mirrored(&[("a/f", 10), ("empty", 0)]);
    cluster.stop("peer-1");
    cluster.stop("admin");
    fs::remove_dir_all(cluster.path("homes/peer-1/mirrors")).unwrap();
    cluster.restart("peer-1");
    let row = eventually("it has looked at its disk", || {
        Some(cluster.admin().json("mirror list")[0].take()).filter(|row| row["state"] == "failing")
    });
    assert!(row["missing_files"].as_u64().unwrap() >= 1, "{row}");

    cluster.restart("admin");
    cluster.await_copies();
    let cap = cluster.grant(10);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} a/f")), noise("a/f", 10));
}

#[test]
fn a_mirror_finds_damage_that_changes_no_size_or_time_though_nobody_reads() {
    let cluster = mirrored(&[("f", 3 * MIB)]);
    cluster.stop("peer-1");
    let pack = damage_trees(&cluster);
    cluster.restart("peer-1");
    eventually("it has hashed the file anew", || {
        pack.with_file_name("1.trees").exists().then_some(())
    });
    cluster.await_copies();
    let cap = cluster.grant(10);
    cluster.stop("admin");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} f")) == noise("f", 3 * MIB));
}

#[test]
fn verify_succeeds_only_once_the_damage_that_it_finds_is_repaired() {
    let cluster = mirrored(&[("a/f", 3 * MIB), ("small", 10), ("empty", 0)]);
    let admin = cluster.admin();
    assert_eq!(admin.json("mirror verify reel")["whole"], json!(["peer-1"]));

    // Nothing but hashing shows either damage. Only the file cannot be had again without the owner.
    cluster.share(&[("newer", 10)]);
    cluster.await_copies();
    let pack = damage_trees(&cluster);
    let (damaged, trees) =
        (fs::read(&pack).unwrap(), || fs::read_dir(pack.with_file_name("")).unwrap());
    cluster.stop("admin");
    assert_eq!(admin.ok("mirror verify reel"), "peer-1 holds reel whole");
    let is_repair = |it: Vec<u8>| it.len() == damaged.len() && it != damaged;
    assert!(trees().filter_map(|it| fs::read(it.unwrap().path()).ok()).any(is_repair));
    let rot = "touch -r $f time; echo rot | dd of=$f conv=notrunc status=none; touch -r time $f";
    let object = cluster.object("peer-1", noise("a/f", 3 * MIB));
    shell(&cluster, &format!("f={}; {rot}", object.display()));
    let refusal = admin.refused(6, "mirror verify reel --on peer-1");
    assert!(refusal.contains("peer-1 keeps trying"), "{refusal}");
    assert_eq!(admin.json("mirror list")[0]["missing_files"], 1);

    cluster.restart("admin");
    assert_eq!(admin.ok("mirror verify reel"), "peer-1 holds reel whole");
    let cap = cluster.grant(10);
    cluster.stop("admin");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} a/f")) == noise("a/f", 3 * MIB));
}

#[test]
fn verify_never_succeeds_without_a_mirror_that_answers() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("f", 10)]);
    let admin = cluster.admin();
    admin.refused(3, "mirror verify reel");
    admin.refused(3, "mirror verify real");
    admin.ok("mirror add reel --to peer-1 peer-2");
    admin.refused(3, "mirror verify reel --on agent-1");
    cluster.agent(1).refused(4, "mirror verify reel");
    cluster.device("peer-2").refused(4, "mirror verify reel --on peer-1");

    cluster.stop("peer-1");
    assert!(admin.refused(6, "mirror verify reel").contains("peer-1 is not serving"));
    admin.ok("mirror verify reel --on peer-2");
    assert_eq!(cluster.device("peer-2").json("mirror verify reel")["whole"], json!(["peer-2"]));
}

#[test]
fn a_copy_that_does_not_end_holds_up_no_other_share() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    write(cluster.path("notes/note"), "text");
    let admin = cluster.admin();
    admin.ok("share notes --name notes");
    // The mirror waits for this lock as it would for hours of hashing.
    let lock = cluster.path("homes/peer-1/library/shares/reel/lock");
    write(&lock, "");
    let lock = fs::File::open(lock).unwrap();
    lock.lock().unwrap();
    admin.ok("mirror add reel --to peer-1 --no-wait");
    admin.ok("mirror add notes --to peer-1");
    assert_ne!(admin.json("mirror list reel")[0]["state"], "complete");

    cluster.share(&[("g", 10)]);
    drop(lock);
    cluster.await_copies();
}

#[test]
fn an_administrator_lists_the_mirrors_of_every_share_and_others_only_their_own() {
    let cluster = Cluster::with(2, 1);
    write(cluster.path("reel/f"), "text");
    cluster.device("peer-1").ok("share reel --name reel");
    cluster.device("peer-1").ok("mirror add reel --to peer-2");
    let listed = cluster.admin().json("mirror list");
    assert_eq!([&listed[0]["share"], &listed[0]["peer"]], ["reel", "peer-2"]);
    assert_eq!(cluster.agent(1).json("mirror list"), json!([]));
}

#[test]
fn a_refused_add_names_the_peers_that_it_has_appointed() {
    let cluster = Cluster::with(1, 0);
    cluster.share(&[("f", 10)]);
    let ran = cluster.admin().run("mirror add reel --to peer-1 typo");
    assert!(ran.code == 3 && ran.stderr.contains("peer-1 will mirror reel"), "{}", ran.stderr);
}

#[test]
fn a_mirror_that_has_published_keeps_to_its_limit() {
    for paths in ["", " --path sh010"] {
        let cluster = Cluster::with(1, 0);
        let (admin, nas) = (cluster.admin(), cluster.device("peer-1"));
        cluster.share(&[("sh010/plate", 10)]);
        nas.ok("mirror allow admin --bytes 1MiB");
        admin.ok(&format!("mirror add reel --to peer-1{paths}"));
        admin.ok("owners reel --add peer-1");
        write(cluster.path("notes/note"), "note");
        nas.ok("share notes --name reel --path note --wait");
        cluster.share(&[("sh010/take", 2 * MIB)]);
        let row = eventually("it has tried", || {
            let row = admin.json("mirror list")[0].take();
            (row["state"] == "failing" || row["state"] == "complete").then_some(row)
        });
        assert!(row["reason"].to_string().contains("mirror allow"), "{row}");
        assert!(!cluster.object("peer-1", noise("sh010/take", 2 * MIB)).exists());
    }
}

fn mirrored(files: &[(&str, usize)]) -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(files);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster
}

/// Rot in the hashes that the mirror keeps for its files. Returns their file.
fn damage_trees(cluster: &Cluster) -> PathBuf {
    let pack = cluster.path("homes/peer-1/library/shares/reel/0.trees");
    let mut bytes = fs::read(&pack).unwrap();
    bytes[100..].iter_mut().for_each(|byte| *byte ^= 1);
    fs::write(&pack, bytes).unwrap();
    pack
}
