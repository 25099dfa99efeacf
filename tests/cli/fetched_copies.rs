//! An owner edits and shares a copy that `get` made.

use crate::common::{Cluster, eventually, write};
use crate::folder_in_use::names;
use crate::living::publish;
use crate::reverts::{assert_behind, assert_conflict, newest};
use crate::true_copies::shell;

const SHARE: &str = "share copy --name reel";

/// `peer-1` is a second owner. Also gives its `get`, which has not run.
fn two_owners() -> (Cluster, String) {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("b/plate", 9), ("b/old/1", 9), ("kept", 9)]);
    cluster.admin().ok("owners reel --add peer-1");
    let cap = cluster.admin().ok("grant reel --to peer-1 --reads 999 --follow");
    (cluster, format!("get {cap} copy"))
}

#[test]
fn every_kind_of_name_in_a_fetched_copy_may_be_changed_and_deleted() {
    for (options, is_all) in [("", true), (" --delete", true), (" --path b", false)] {
        let (cluster, get) = two_owners();
        let second = cluster.device("peer-1");
        publish(
            &cluster,
            "cd b; mkdir empty; ln -s plate link; echo 1 > one; ln one two; chmod +x plate",
        );
        second.ok(&format!("{get}{options}"));
        publish(&cluster, "echo fixed > kept");
        shell(&cluster, "cd copy/b; rm -r empty link old two; echo edited > plate");
        second.ok(&format!("{SHARE}{}", if is_all { "" } else { " --path b" }));
        assert_eq!([names(&cluster, "a"), names(&cluster, "b")], ["other plate", "one plate"]);
        assert_eq!([newest(&cluster, "b/plate"), newest(&cluster, "kept")], ["edited", "fixed"]);
    }
}

#[test]
fn a_fetched_copy_may_delete_a_file_that_was_put_back_only_if_it_fetched_that() {
    for follow in ["", " --follow"] {
        let cluster = Cluster::with(0, 1);
        cluster.share(&[("a", 9), ("b", 9), ("c", 9)]);
        let admin = cluster.admin();
        let get = |folder| {
            let cap = admin.ok(&format!("grant reel --to admin --reads 99{follow}"));
            admin.ok(&format!("get {cap} {folder}"));
            shell(&cluster, &format!("rm {folder}/a"));
        };
        get("copy");
        shell(&cluster, "cp -a copy backup");
        admin.ok("share copy --name reel");
        admin.ok("share reel --name reel --allow-revert");
        assert_conflict(&admin, "share backup --name reel", "`a`");
        assert_eq!(names(&cluster, "."), "a b c");
        get("later");
        admin.ok("share later --name reel");
        assert_eq!(names(&cluster, "."), "b c");
    }
}

#[test]
fn a_holders_copy_gets_no_record() {
    let (cluster, _) = two_owners();
    cluster.agent(1).ok(&format!("get {} out", cluster.grant(99)));
    assert_eq!(shell(&cluster, "ls -A out"), "a\nb\nkept\n");
}

#[test]
fn what_get_changed_or_left_is_not_taken_for_an_edit() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    second.ok(&get);
    publish(&cluster, "mv b/old ../aside; echo second > a/plate; echo secret > a/bid");
    second.ok(&format!("{get} --delete"));
    publish(&cluster, "rm a/other");
    second.ok(&format!("{get} --replace"));
    publish(&cluster, "mv ../aside b/old; echo third > a/plate; rm a/bid");
    assert_behind(&second, SHARE, "`a/bid`, `a/other`, `a/plate`, `b/old/1`");
    assert_eq!([names(&cluster, "a"), names(&cluster, "b/old")], ["plate", "1"]);
    assert_eq!(newest(&cluster, "a/plate"), "third");
}

#[test]
fn an_edit_that_was_in_the_way_stays_a_conflict_and_the_rest_counts_as_fetched() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    second.ok(&get);
    write(cluster.path("copy/a/plate"), "mine");
    publish(&cluster, "echo theirs | tee a/plate b/plate");
    second.refused(2, &format!("{get} --delete"));
    write(cluster.path("copy/b/plate"), "an edit of theirs");
    assert_conflict(&second, SHARE, "`a/plate`");
    second.ok(&format!("{SHARE} --path b"));
    assert_eq!(newest(&cluster, "a/plate"), "theirs");
}

#[test]
fn what_arrived_before_a_failure_counts_as_fetched_and_the_rest_not_as_deleted() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    shell(&cluster, "mv reel/b/plate aside");
    assert_ne!(second.run(&get).code, 0);
    shell(&cluster, "mv aside reel/b/plate; test -f copy/a/plate; echo edited > copy/a/plate");
    second.ok(SHARE);
    assert_eq!([newest(&cluster, "a/plate"), names(&cluster, "b")], ["edited", "old/ plate"]);
}

#[test]
fn a_mode_that_get_left_as_it_was_is_not_published() {
    let (cluster, get) = two_owners();
    shell(&cluster, "mkdir copy; cp -r reel/* copy");
    publish(&cluster, "chmod +x kept");
    cluster.device("peer-1").ok(&get);
    write(cluster.path("copy/a/plate"), "edited");
    assert_behind(&cluster.device("peer-1"), SHARE, "`kept`");
}

#[test]
fn a_watch_keeps_the_record_current_even_as_a_holder() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    second.ok(&get);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 999 --follow");
    let mut watch = cluster.agent(1).start(&format!("get {cap} copy --watch"));
    publish(&cluster, "echo theirs > a/new");
    eventually("it arrives", || cluster.path("copy/a/new").exists().then_some(()));
    assert!(watch.stop());
    write(cluster.path("copy/a/new"), "edited");
    second.ok(SHARE);
    assert_eq!(newest(&cluster, "a/new"), "edited");
}
