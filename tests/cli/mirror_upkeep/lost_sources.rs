//! What becomes of mirrors and their versions when a file, a device or an appointment goes.

use std::fs;

use serde_json::json;

use super::mirrored;
use crate::common::{Cluster, noise, write};
use crate::true_copies::shell;

#[test]
fn a_leavers_mirror_stays_just_if_the_publisher_has_left_files_to_it() {
    for shares_whole_folder_again in [false, true] {
        let cluster = Cluster::with(1, 2);
        let admin = cluster.admin();
        cluster.share(&[("renders/1", 10)]);
        admin.ok("owners reel --add agent-2");
        cluster.agent(2).ok("mirror add reel --to peer-1");
        write(cluster.path("task/renders/2"), noise("renders/2", 10));
        admin.ok("share task --name reel --path renders --wait");
        shell(&cluster, "mv task/renders/2 reel/renders/; rm -r task");
        write(cluster.path("notes/note"), "note");
        admin.ok("share notes --name reel --path note");
        if shares_whole_folder_again {
            admin.ok("share reel --name reel");
        }
        let cap = cluster.grant(100);
        let receipt = admin.ok("remove agent-2");
        assert_eq!(receipt.contains("stays"), !shares_whole_folder_again, "{receipt}");
        let read = cluster.agent(1).once_available(&format!("cat {cap} renders/2"));
        assert_eq!(read.stdout, noise("renders/2", 10));
    }
}

#[test]
fn a_file_that_went_with_its_server_is_not_granted_after_a_job_has_published() {
    let cluster = Cluster::with(3, 1);
    let (admin, nas, job) = (cluster.admin(), cluster.device("peer-2"), cluster.device("peer-3"));
    write(cluster.path("reel/sh010/plate"), "one");
    write(cluster.path("reel/sh020/plate"), "two");
    nas.ok("share reel --name reel");
    nas.ok("owners reel --add admin peer-3");
    admin.ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    write(cluster.path("reel/sh010/cut"), "only on the server");
    nas.ok("share reel --name reel --allow-unmirrored");
    write(cluster.path("task/sh020/render"), "three");
    job.ok("share task --name reel --path sh020 --allow-unmirrored");
    cluster.kill("peer-2");
    let grant = "grant reel --to agent-1 --reads 100";
    job.ok(grant);

    let receipt = admin.json("remove peer-2 --destroyed --transfer-to admin");
    assert_eq!(receipt["unheld"], json!([{"share": "reel", "newest": 3, "latest_whole": 1}]));
    job.refused(6, grant);
    cluster.restart("peer-1");
    assert_eq!(job.once_available(&format!("{grant} --path sh020")).code, 0);
    job.ok(&format!("{grant} --path sh010/plate"));
    job.refused(6, &format!("{grant} --path sh010"));
    job.refused(6, grant);
    job.ok(&format!("{grant} --version 1"));
}

#[test]
fn a_version_that_a_job_and_a_failing_mirror_hold_between_them_is_granted() {
    let cluster = Cluster::with(2, 1);
    let (admin, job) = (cluster.admin(), cluster.device("peer-2"));
    cluster.share(&[("plate", 10)]);
    admin.ok("mirror allow admin --bytes 1MiB --on peer-1");
    admin.ok("mirror add reel --to peer-1");
    admin.ok("owners reel --add peer-2");
    write(cluster.path("task/take"), noise("take", 2 << 20));
    job.ok("share task --name reel --path take");
    admin.ok("mirror remove reel --to admin");
    admin.refused(6, "mirror add reel --to peer-1");
    cluster.agent(1).ok(&format!("get {} copy", cluster.grant(1000)));
}

#[test]
fn a_mirror_that_is_narrowed_and_widened_again_has_its_earlier_versions() {
    let cluster = mirrored(&[("sh010/cut", 10), ("sh020/cut", 10)]);
    let admin = cluster.admin();
    cluster.share(&[("sh010/cut", 20)]);
    for paths in ["", " --path sh020", ""] {
        admin.ok(&format!("mirror add reel --to peer-1{paths}"));
    }
    let cap = admin.ok("grant reel --version 1 --to agent-1 --reads 10");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} sh010/cut")), noise("sh010/cut", 10));
}

#[test]
fn a_narrowed_mirror_refuses_what_it_has_pruned_to_a_reader_that_still_has_the_route() {
    let cluster = mirrored(&[("a/a", 9), ("sh010/b", 9), ("sh020/c", 9)]);
    let cap = cluster.grant(1000);
    cluster.stop("admin");
    let gateway = cluster.agent(1).start(&format!("gateway {cap}"));
    let url = gateway.first_line.trim_end_matches('/');
    let gets = |path| {
        let mut curl = cluster.command("curl");
        curl.args(["-sf", "--noproxy", "*", &format!("{url}/{path}")])
            .output()
            .unwrap()
            .status
            .success()
    };
    assert!(gets("a/a"));
    cluster.admin().ok("mirror add reel --to peer-1 --path sh020");
    cluster.admin().ok("prune reel --keep 1");
    assert!(gets("sh020/c"));
    assert!(!gets("sh010/b"));
    assert_eq!(cluster.admin().json("mirror list")[0]["reason"], json!(null), "that is no damage");
}

#[test]
fn a_mirror_of_one_folder_that_has_the_last_copy_can_be_added_again() {
    let cluster = Cluster::with(2, 1);
    let (admin, nas) = (cluster.admin(), cluster.device("peer-2"));
    write(cluster.path("reel/sh010/plate"), "one");
    write(cluster.path("reel/sh020/plate"), "two");
    nas.ok("share reel --name reel");
    nas.ok("mirror add reel --to peer-1 --path sh010");
    cluster.stop("peer-2");
    admin.ok("remove peer-2 --destroyed");
    cluster.stop("peer-1");
    admin.refused(6, "mirror add reel --to peer-1 --path sh01");
    assert!(!admin.ok("mirror list reel").contains("peer-1"));
    cluster.restart("peer-1");
    assert_ne!(admin.run("mirror add reel --to peer-1 --path sh01").code, 0);
    admin.ok("mirror add reel --to peer-1 --path sh010");
    assert!(cluster.export("peer-1", "reel --path sh010").join("sh010/plate").exists());
    // No path that cannot be checked takes the place of one that is served.
    admin.refused(6, "mirror add reel --to peer-1 --path sh01");
    let cap = admin.ok("grant reel --path sh010 --to agent-1 --reads 10");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} sh010/plate")), "one");
}

#[test]
fn a_file_that_no_mirror_got_stops_only_a_prune_that_may_not_take_the_last_copy() {
    let cluster = mirrored(&[("cut", 10), ("contract", 10), ("a", 10), ("b", 10), ("c", 10)]);
    cluster.stop("peer-1");
    fs::remove_file(cluster.path("reel/contract")).unwrap();
    cluster.share_unmirrored(&[("cut", 20), ("new", 10)]);
    fs::remove_file(cluster.path("reel/new")).unwrap();
    cluster.restart("peer-1");
    let old = cluster.object("peer-1", noise("cut", 10));
    cluster.admin().refused(2, "prune reel --keep 1");
    assert!(old.exists());
    cluster.admin().ok("prune reel --keep 1 --last-copy");
    assert!(!old.exists());
    let tree = cluster.export_what_is_there("peer-1", "reel --earlier-takes");
    assert!(!tree.join("contract").exists());
    assert_eq!(fs::read(tree.join("cut")).unwrap(), noise("cut", 20));
}

#[test]
fn a_store_from_a_lost_home_fails_no_prune_and_loses_no_kept_file() {
    let cluster = Cluster::with(2, 0);
    let admin = cluster.admin();
    for size in [10, 20] {
        cluster.share(&[("cut", size)]);
        admin.ok("mirror add reel --to peer-1");
    }
    cluster.stop("peer-1");
    admin.ok("remove peer-1");
    shell(
        &cluster,
        "cd homes; mv peer-1/mirrors peer-2/; rm -r peer-2/mirrors/reel/.countdown-store/of-*",
    );
    admin.ok("mirror add reel --to peer-2");
    for (keep, stays) in [(5, true), (1, false)] {
        admin.ok(&format!("prune reel --keep {keep}"));
        assert_eq!(cluster.object("peer-2", noise("cut", 10)).exists(), stays);
    }
}

#[test]
fn a_wait_needs_a_mirror_that_has_published_for_just_the_paths_that_it_was_asked_for() {
    let cluster = Cluster::with(2, 1);
    let admin = cluster.admin();
    cluster.share(&[("sh010/plate", 10), ("sh020/plate", 10)]);
    admin.ok("mirror add reel --to peer-1 --path sh010");
    admin.ok("owners reel --add agent-1");
    cluster.agent(1).ok("mirror add reel --to peer-1 --path sh010");
    admin.ok("mirror add reel --to peer-2");
    admin.ok("owners reel --add peer-1");
    write(cluster.path("notes/note"), "note");
    cluster.device("peer-1").ok("share notes --name reel --path note --wait");
    let wait = |shot: &str, take: &str| {
        write(cluster.path(format!("reel/{shot}/take")), take);
        admin.run(&format!("share reel --name reel --path {shot} --wait")).code
    };
    assert_eq!(wait("sh010", "first"), 0);
    assert!(cluster.object("peer-1", "first").exists());
    admin.ok("remove agent-1");
    cluster.stop("peer-1");
    assert_eq!([wait("sh020", "other"), wait("sh010", "second")], [0, 6]);
    admin.ok("mirror remove reel --to peer-1");
    assert_eq!(wait("sh010", "the third"), 0);
}
