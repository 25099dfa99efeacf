//! A failure stops only the file, version or share that it is about.

use std::fs;

use super::mirrored;
use crate::common::{Cluster, assert_same_folders, eventually, noise, write};
use crate::true_copies::shell;

#[test]
fn the_longest_paths_are_in_the_tree_and_are_pruned() {
    let cluster = mirrored(&[("a", 1), ("z", 1)]);
    let (admin, name) = (cluster.admin(), "m".repeat(252));
    let half = [name.as_str(); 8].join("/");
    let make = format!(
        "mkdir -p lower/{half} reel/{half}; cd lower/{half}; echo deep > f; echo deep > twin; \
         touch -d 2001-01-01 twin; ln -s f link; cd -; mv lower/{name} reel/{half}"
    );
    shell(&cluster, &make);
    cluster.share(&[("a", 2), ("z", 2)]);
    admin.ok("share reel --name reel --wait");
    let list = "find . ! -type d ! -path './.countdown/*' -printf '%p %y %s\\n' | sort";
    cluster.device("peer-1").ok("mirror export reel out");
    shell(&cluster, &format!("test \"$(cd reel; {list})\" = \"$(cd out; {list})\""));

    shell(&cluster, &format!("rm -r reel/{name}"));
    admin.ok("share reel --name reel --wait --allow-shrink");
    admin.ok("prune reel --keep 1");
    shell(&cluster, &format!("test -z \"$(find homes/peer-1/mirrors -name {name})\""));
    assert!(cluster.stored("peer-1", "deep\n").is_empty());
}

#[test]
fn a_small_record_that_is_damaged_is_made_again() {
    let cluster = mirrored(&[("f", 1)]);
    for (size, name) in (2..).zip(["library/bound/0-newest", "sponsors.json", "titles/reel.json"]) {
        let record = cluster.path("homes/peer-1").join(name);
        cluster.kill("peer-1");
        fs::File::options().write(true).truncate(true).open(&record).unwrap();
        cluster.restart("peer-1");
        cluster.share(&[("f", size)]);
        cluster.admin().ok("share reel --name reel --wait");
        assert!(record.metadata().unwrap().len() > 0, "{name}");
    }
}

#[test]
fn a_mirror_carries_on_without_either_copy_of_its_own_records() {
    let cluster = Cluster::with(1, 1);
    let (admin, stored) = (cluster.admin(), "grep -rlx plate homes/peer-1/mirrors || true");
    ["reel/plate", "adopted/plate"].iter().for_each(|file| write(cluster.path(file), "plate"));
    // A wait takes equal files from the same tick of the clock for one file.
    shell(&cluster, "touch -d yesterday adopted/plate");
    cluster.share(&[("f", 1)]);
    cluster.device("peer-1").ok("mirror adopt reel adopted");
    admin.ok("mirror add reel --to peer-1");
    let first = cluster.grant(9);
    let carry_on_without = |size, records: &[&str]| {
        cluster.kill("peer-1");
        records.iter().for_each(|it| write(cluster.path("homes/peer-1").join(it), [0; 20]));
        cluster.restart("peer-1");
        cluster.share(&[("f", size)]);
        admin.ok("share reel --name reel --wait");
    };
    carry_on_without(2, &["copies.json"]);
    shell(&cluster, &format!("test -z \"$({stored})\""));
    carry_on_without(3, &["titles/reel.json", "titles/reel.copy"]);
    assert_eq!(cluster.agent(1).bytes(&format!("cat {first} f")), noise("f", 1));
    carry_on_without(4, &["copies.json", "copies.copy"]);
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));
}

#[test]
fn a_prune_that_fails_is_reported_and_stops_no_copy() {
    let cluster = mirrored(&[("f", 1)]);
    let (admin, blocker) =
        (cluster.admin(), cluster.path("homes/peer-1/library/shares/reel/9999.trees"));
    fs::create_dir(&blocker).unwrap();
    assert!(admin.refused(6, "prune reel --keep 1").contains("cannot free its disk"));
    cluster.share(&[("f", 2)]);
    admin.ok("share reel --name reel --wait");
    let row = admin.json("mirror list")[0].take();
    assert!(
        row["state"] == "complete" && row["reason"].to_string().contains("9999.trees"),
        "{row}"
    );

    fs::remove_dir(blocker).unwrap();
    admin.ok("prune reel --keep 1");
    assert!(admin.json("mirror list")[0]["reason"].is_null());
}

#[test]
fn a_mirror_that_does_not_answer_is_not_said_to_be_stopped() {
    let cluster = mirrored(&[("f", 1)]);
    cluster.kill("peer-1");
    let said = cluster.admin().refused(6, "mirror verify reel");
    assert!(said.contains("peer-1 is out of this device's reach or not serving"), "{said}");
}

#[test]
fn an_adopted_folder_is_served_in_place_through_a_link_to_its_new_disk() {
    let cluster = Cluster::with(1, 0);
    ["reel/plate", "adopted/plate"].iter().for_each(|file| write(cluster.path(file), "plate"));
    shell(&cluster, "touch -d yesterday adopted/plate");
    cluster.share(&[]);
    cluster.device("peer-1").ok("mirror adopt reel adopted");
    cluster.admin().ok("mirror add reel --to peer-1");
    shell(&cluster, "cp -r adopted larger; rm -r adopted; ln -s larger adopted");
    cluster.admin().ok("mirror verify reel");
    assert!(cluster.stored("peer-1", "plate").is_empty());
}

#[test]
fn a_new_version_does_not_wait_for_the_checks_at_a_start() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    write(cluster.path("reel/f"), "first");
    for share in (0..18).map(|number| format!("slow-{number}")).chain(["reel".into()]) {
        admin.ok(&format!("share reel --name {share}"));
        admin.ok(&format!("mirror add {share} --to peer-1 --no-wait"));
    }
    eventually("all are copied", || {
        let rows = admin.json("mirror list");
        rows.as_array()?.iter().all(|row| row["state"] == "complete").then_some(())
    });
    cluster.stop("peer-1");
    // Whoever opens a pipe waits, as on a disk that hangs.
    shell(
        &cluster,
        "for f in homes/peer-1/library/shares/slow-*/*.folders; do rm $f; mkfifo $f; done",
    );
    cluster.restart("peer-1");
    write(cluster.path("reel/f"), "second");
    let ran = admin.run("share reel --name reel --wait");
    cluster.kill("peer-1");
    assert_eq!(ran.code, 0, "{ran:?}");
}

#[test]
fn mirrors_of_single_folders_add_up_to_a_grant_of_the_share_only_if_they_have_every_file() {
    let cluster = Cluster::with(3, 1);
    let (admin, owner) = (cluster.admin(), cluster.device("peer-3"));
    ["one/cut", "two/cut"].iter().for_each(|file| write(cluster.path("reel").join(file), file));
    for share in ["reel", "half"] {
        owner.ok(&format!("share reel --name {share}"));
        owner.ok(&format!("mirror add {share} --to peer-1 --path one"));
    }
    owner.ok("mirror add reel --to peer-2 --path two");
    cluster.stop("peer-3");
    admin.ok("remove peer-3 --transfer-to admin");

    admin.refused(6, "grant half --to agent-1 --reads 100");
    admin.refused(6, "grant reel --to agent-1 --reads 100 --follow");
    let cap = admin.ok("grant reel --to agent-1 --passes 1");
    cluster.agent(1).ok(&format!("get {cap} out"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
}

#[test]
fn mirrors_of_single_folders_do_not_add_up_to_a_share_that_has_anything_else() {
    let cluster = Cluster::with(3, 1);
    let (admin, job, owner) = (cluster.admin(), cluster.device("peer-2"), cluster.device("peer-3"));
    let shares = ["file", "link", "folder"];
    shares.iter().for_each(|share| write(cluster.path(share).join("shots/one/cut"), "cut"));
    write(cluster.path("file/shots/two"), "two");
    std::os::unix::fs::symlink("one", cluster.path("link/shots/latest")).unwrap();
    std::fs::create_dir(cluster.path("folder/output")).unwrap();
    for share in shares {
        owner.ok(&format!("share {share} --name {share}"));
        owner.ok(&format!("owners {share} --add admin peer-1 peer-2"));
        owner.ok(&format!("mirror add {share} --to peer-1 --path shots/one"));
    }
    // This publisher lists all of the version, though it has only a part.
    write(cluster.path("task/shots/one/render"), "render");
    job.ok("share task --name file --path shots/one --wait");
    cluster.stop("peer-3");
    admin.ok("remove peer-3 --transfer-to admin");

    for share in shares {
        let grant = format!("grant {share} --to agent-1 --passes 1");
        admin.refused(6, &grant);
        cluster.device("peer-1").refused(6, &grant);
        admin.ok(&format!("{grant} --path shots/one"));
    }
}

#[test]
fn an_edit_of_one_adopted_file_leaves_an_equal_one_served() {
    for (edited, other) in [("a", "b"), ("b", "a")] {
        let cluster = Cluster::with(1, 1);
        for file in ["reel/a", "reel/b", "adopted/a", "adopted/b"] {
            write(cluster.path(file), "plate");
        }
        shell(&cluster, "touch -d yesterday adopted/*");
        cluster.share(&[]);
        cluster.device("peer-1").ok("mirror adopt reel adopted");
        cluster.admin().ok("mirror add reel --to peer-1");
        let cap = cluster.grant(9);
        cluster.stop("admin");
        write(cluster.path("adopted").join(edited), "edited");
        assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} {other}")), b"plate");
        assert!(cluster.stored("peer-1", "plate").is_empty());
    }
}
