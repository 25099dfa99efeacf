//! `mirror export`, and what becomes of the tree that earlier releases kept.

use std::fs;

use super::mirrored;
use crate::common::{Cluster, MIB, assert_same_folders, eventually, noise, write};
use crate::true_copies::shell;

const STORE: &str = "homes/peer-1/mirrors/reel";

#[test]
fn equal_files_are_separate_in_an_export_that_needs_no_other_device() {
    let cluster = mirrored(&[("a", 10)]);
    shell(&cluster, "cp -p reel/a reel/b");
    cluster.admin().ok("share reel --name reel --wait");
    ["peer-1", "admin", "grantor-1", "grantor-2", "grantor-3"]
        .iter()
        .for_each(|it| cluster.stop(it));
    assert_eq!(cluster.device("peer-1").json("mirror export reel back")["files"], 2);
    shell(&cluster, "cp -a back copy; echo edit > copy/a; echo edit > back/a");
    shell(&cluster, "cmp copy/b reel/b; cmp back/b reel/b");
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));
    shell(
        &cluster,
        &format!("test ! -e {STORE}/newest; grep -q 'mirror export' {STORE}/where-is-newest.txt"),
    );
}

#[test]
fn the_disk_of_a_store_is_enough_for_an_export() {
    let cluster = mirrored(&[("a/cut", 10), ("b/cut", 10)]);
    cluster.share(&[("a/cut", 11)]);
    cluster.admin().ok("share reel --name reel --wait");
    cluster.admin().ok("prune reel --keep 1");
    cluster.stop("peer-1");
    shell(
        &cluster,
        "mv homes/peer-1/mirrors disk; mkdir homes/new; ln -s $PWD/disk homes/new/mirrors",
    );
    assert_same_folders(&cluster.path("reel"), &cluster.export("new", "reel"));
}

#[test]
fn a_mirror_that_has_stopped_amid_taking_a_version_exports_that() {
    let cluster = mirrored(&[("a", 10)]);
    let pointer = format!("{STORE}/.countdown-store/manifests/bound/0-newest");
    shell(&cluster, &format!("cp {pointer} pointer; echo later > reel/b"));
    cluster.admin().ok("share reel --name reel --wait");
    cluster.stop("peer-1");
    shell(&cluster, &format!("cp pointer {pointer}"));
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));
}

#[test]
fn a_home_from_a_backup_does_not_export_a_version_that_was_since_undone() {
    let cluster = mirrored(&[("cut", 10)]);
    let admin = cluster.admin();
    let first = admin.json("versions reel")[0]["version"].take();
    shell(&cluster, "cp -p reel/cut good; echo bad > reel/cut");
    admin.ok("share reel --name reel --wait");
    cluster.stop("peer-1");
    shell(&cluster, "mv homes/peer-1/mirrors disk; ln -s $PWD/disk homes/peer-1/mirrors");
    shell(&cluster, "cp -a homes/peer-1 homes/old; cp -p good reel/cut");
    cluster.restart("peer-1");
    assert_eq!(admin.json("share reel --name reel --wait --allow-revert")["version"], first);
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));

    let (first, refusal) =
        (first.as_str().unwrap(), cluster.device("old").refused(2, "mirror export reel back"));
    assert!(refusal.contains(&format!("{first} in the store")), "{refusal}");
    let exported = cluster.export("old", &format!("reel --version {first}"));
    assert_same_folders(&cluster.path("reel"), &exported);
}

#[test]
fn exports_into_one_folder_at_once_give_each_file_its_own_bytes() {
    let names = Vec::from_iter((0..200).map(|it| format!("{}/{it}", ["a", "b"][it % 2])));
    let cluster = mirrored(&Vec::from_iter(names.iter().map(|it| (it.as_str(), 50_000))));
    std::thread::scope(|threads| {
        for paths in [" --path a", " --path b", ""] {
            let mirror = cluster.device("peer-1");
            threads.spawn(move || mirror.ok(&format!("mirror export reel back{paths}")));
        }
    });
    assert_same_folders(&cluster.path("reel"), &cluster.path("back"));
    assert_eq!(shell(&cluster, "find back -name '*draft*'"), "");
}

#[test]
fn an_export_names_each_lost_file_and_writes_earlier_takes_only_if_asked() {
    let cluster = mirrored(&[("cut", 10), ("plate", 10), ("rotten", 10)]);
    let mirror = cluster.device("peer-1");
    let first = cluster.admin().json("versions reel")[0]["version"].take();
    cluster.stop("admin");
    cluster.share(&[("cut", 11), ("new", 10)]);
    eventually("it has tried", || {
        (cluster.admin().json("mirror list")[0]["state"] == "failing").then_some(())
    });
    cluster.stop("peer-1");
    let object = cluster.object("peer-1", noise("rotten", 10));
    write(&object, noise("rot", 10));
    let refusal = mirror.refused(6, "mirror export reel back");
    for said in
        ["`cut` is missing; version", "`new` is missing", "`rotten` is missing", "--earlier-takes"]
    {
        assert!(refusal.contains(said), "{refusal}");
    }
    assert_eq!(shell(&cluster, "ls back"), "plate\n");

    write(&object, noise("rotten", 10));
    assert!(mirror.refused(6, "mirror export reel back --earlier-takes").contains("1 file"));
    assert_eq!(fs::read(cluster.path("back/cut")).unwrap(), noise("cut", 10));
    let taken = mirror.json("mirror export reel back --earlier-takes --path cut");
    assert_eq!(taken["earlier_takes"][0], "cut");
    mirror.refused(2, "mirror export reel back --path cut");
    assert!(refusal.contains(&format!("--version {}", first.as_str().unwrap())));
    let whole = cluster.export("peer-1", &format!("reel --version {}", first.as_str().unwrap()));
    assert_eq!(fs::read_dir(whole).unwrap().count(), 4, "three files and a record");
}

#[test]
fn an_export_goes_on_where_it_stopped_and_replaces_and_hides_nothing() {
    let cluster = mirrored(&[("a/cut", 10), ("b/cut", 10)]);
    let (mirror, export) = (cluster.device("peer-1"), "mirror export reel back");
    mirror.ok(&format!("{export} --path a"));
    mirror.ok(export);
    assert_same_folders(&cluster.path("reel"), &cluster.path("back"));
    for (file, before) in [("back/a/cut", "true"), ("back/b/stale", "rm back/a/cut")] {
        shell(&cluster, before);
        write(cluster.path(file), "the user's");
        assert!(mirror.refused(2, export).contains(file));
        assert_eq!(fs::read(cluster.path(file)).unwrap(), b"the user's");
    }
    shell(&cluster, "rm -r back/b; mkdir elsewhere; ln -s ../elsewhere back/b");
    mirror.refused(2, export);
    assert_eq!(shell(&cluster, "ls elsewhere"), "");
    mirror.refused(2, &format!("mirror export reel {STORE}/newest"));
    mirror.refused(3, "mirror export reel typo --path c");
    mirror.refused(3, "mirror export other typo");
    assert!(!cluster.path("typo").exists());
}

/// Stops `peer-1`, and lays its store out as release 0.7 did.
fn with_an_old_tree() -> Cluster {
    let cluster = mirrored(&[("a/cut", MIB), ("a/lost", 10), ("rotten", 11), ("edited", 12)]);
    shell(&cluster, "cp reel/a/cut reel/twin; ln -s a/cut reel/link; mkdir reel/empty");
    let root = cluster.admin().json("share reel --name reel --wait")["version"].take();
    cluster.stop("peer-1");
    cluster.device("peer-1").ok("mirror export reel tree");
    for (path, size) in [("a/cut", MIB), ("a/lost", 10), ("edited", 12)] {
        let object = cluster.object("peer-1", noise(path, size));
        shell(&cluster, &format!("ln -f {} tree/{path}", object.display()));
    }
    shell(
        &cluster,
        &format!(
            "mv tree {STORE}/newest; cd {STORE}; mkdir twins; ln newest/twin twins/it; touch shows-{root}"
        ),
    );
    shell(
        &cluster,
        &format!(
            "cd {STORE}; rm -r *.txt .countdown-store/no-tree .countdown-store/manifests .countdown-store/number"
        ),
    );
    cluster
}

fn await_no_tree(cluster: &Cluster) {
    let has_gone = || shell(cluster, &format!("ls -A {STORE} | grep -e shows- || true")).is_empty();
    eventually("the tree has gone", || has_gone().then_some(()));
}

#[test]
fn the_upgrade_removes_the_tree_also_of_a_dismissed_mirror() {
    let cluster = with_an_old_tree();
    cluster.admin().ok("mirror remove reel --to peer-1");
    cluster.restart("peer-1");
    await_no_tree(&cluster);
    let left = shell(&cluster, &format!("LC_ALL=C ls -A {STORE}"));
    assert_eq!(left, ".countdown-store\ncountdown-objects\nwhere-is-newest.txt\n");
    cluster.stop("peer-1");
    shell(&cluster, "rm -r homes/peer-1/library");
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));
}

#[test]
fn the_upgrade_loses_no_file_that_only_the_tree_has() {
    let cluster = with_an_old_tree();
    cluster.stop("admin");
    fs::remove_file(cluster.object("peer-1", noise("a/lost", 10))).unwrap();
    write(cluster.object("peer-1", noise("rotten", 11)), noise("rot", 11));
    shell(&cluster, &format!("cd {STORE}/newest; echo mine > a/mine; echo edit > edited"));
    cluster.restart("peer-1");
    await_no_tree(&cluster);
    let back = cluster.export("peer-1", "reel --path a rotten");
    assert_eq!(fs::read(back.join("a/lost")).unwrap(), noise("a/lost", 10));

    cluster.restart("admin");
    cluster.admin().ok("prune reel --keep 1");
    let row = cluster.admin().json("mirror list")[0].take();
    cluster.admin().ok("unshare reel");
    let aside = format!("cd homes/peer-1/mirrors/{}", row["set_aside"][0]);
    assert_eq!(
        shell(&cluster, &format!("{aside}; find . ! -type d | sort | xargs cat")),
        "mine\nedit\n"
    );
}

#[test]
fn the_upgrade_keeps_the_names_of_a_tree_whose_library_is_lost() {
    let cluster = with_an_old_tree();
    cluster.admin().ok("mirror remove reel --to peer-1");
    shell(&cluster, "rm -r homes/peer-1/library");
    cluster.restart("peer-1");
    await_no_tree(&cluster);
    shell(&cluster, &format!("mv {STORE}/'newest set aside '* aside"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("aside"));
}
