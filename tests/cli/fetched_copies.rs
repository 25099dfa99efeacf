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
        second.ok(&format!("{SHARE}{}", if is_all { "" } else { " --path b --delete" }));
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

#[test]
fn a_copy_that_share_calls_behind_can_fetch_what_it_lacks() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    second.ok(&get);
    publish(&cluster, "echo fixed > kept; rm a/other");
    write(cluster.path("copy/own"), "own");
    assert_behind(&second, SHARE, "`a/other`, `kept`");
    write(cluster.path("copy/draft"), "draft");
    assert_eq!(second.once_available(&format!("{get} --delete")).code, 0);
    assert_eq!(shell(&cluster, "cd copy; ls a; cat kept own draft"), "plate\nfixed\nowndraft");
    assert!(!second.run(SHARE).stderr.contains("behind"));
    assert!(second.refused(2, &format!("{get} --delete")).contains("originals"));
}

#[test]
fn catching_up_keeps_no_replaced_file_where_the_next_share_would_publish_it() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    second.ok(&get);
    let catch_up = |change| {
        publish(&cluster, change);
        second.once_available(&format!("{get} --delete"))
    };
    // The same bytes in both folders, so that `get` finds this file in place.
    shell(&cluster, "echo salaries | tee copy/brief reel/brief");
    second.ok(SHARE);
    assert_eq!(catch_up("echo fixed > kept").code, 0);
    let refused = catch_up("echo cut > brief");
    assert!(refused.code == 2 && refused.stderr.contains("`brief`"), "{refused:?}");
    assert_eq!(shell(&cluster, "cd copy; ls brief*; cat brief"), "brief\nsalaries\n");
    assert_eq!(second.once_available(&format!("{get} --delete --replace")).code, 0);
    assert_eq!(shell(&cluster, "cd copy; ls brief*; cat brief"), "brief\ncut\n");
}

#[test]
fn a_draft_from_before_a_fix_does_not_replace_it_but_a_later_edit_does() {
    for is_by_hand in [false, true] {
        let (cluster, get) = two_owners();
        let second = cluster.device("peer-1");
        second.ok(&get);
        shell(&cluster, "echo draft > draft; touch -d yesterday draft");
        publish(&cluster, "echo fixed > kept");
        match is_by_hand {
            true => shell(&cluster, "cp -a reel/kept copy"),
            false => second.ok(&format!("{get} --delete")),
        };
        second.ok(SHARE);
        shell(&cluster, "cp -a draft copy/kept");
        assert_conflict(&second, SHARE, "`kept`");
        write(cluster.path("copy/kept"), "edit");
        second.ok(SHARE);

        // What it replaces now is its own work.
        shell(&cluster, "cp -a draft copy/kept");
        second.ok(SHARE);
        assert_eq!(newest(&cluster, "kept"), "draft");
    }
}

#[test]
fn a_draft_does_not_replace_a_fix_in_the_first_share_of_a_mirrors_export() {
    let (cluster, _) = two_owners();
    let second = cluster.device("peer-1");
    shell(&cluster, "echo draft > draft; touch -d yesterday draft");
    publish(&cluster, "echo fixed > kept");
    cluster.admin().ok("mirror add reel --to peer-1");
    second.ok("mirror export reel copy");
    shell(&cluster, "cp -af draft copy/kept");
    assert_conflict(&second, SHARE, "`kept`");
    write(cluster.path("copy/kept"), "edit");
    second.ok(SHARE);
    assert_eq!(newest(&cluster, "kept"), "edit");
}

#[test]
fn an_edit_that_keeps_its_date_to_the_second_is_no_draft() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    publish(&cluster, "echo fixed > kept; touch -d @1000.5 kept");
    second.ok(&get);
    shell(&cluster, "echo draft > copy/kept; touch -d @999 copy/kept");
    assert_conflict(&second, SHARE, "`kept`");
    shell(&cluster, "echo tagged > copy/kept; touch -d @1000 copy/kept");
    second.ok(SHARE);
    assert_eq!(newest(&cluster, "kept"), "tagged");
}

#[test]
fn a_folder_that_has_lost_its_record_may_put_back_its_own_draft() {
    let (cluster, _) = two_owners();
    publish(&cluster, "rm -r .countdown; echo draft > kept; touch -d yesterday kept");
    assert_eq!(newest(&cluster, "kept"), "draft");
}

#[test]
fn a_copy_publishes_a_files_time_only_if_it_has_changed_that() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    publish(&cluster, "touch -d @1000 kept");
    second.ok(&get);
    publish(&cluster, "touch -d @2000 kept");
    for (change, time) in
        [("touch one", "2000"), ("touch two", "2000"), ("touch -d @500 kept", "500")]
    {
        shell(&cluster, &format!("rm -rf out; cd copy; {change}"));
        second.ok(SHARE);
        cluster.agent(1).ok(&format!("get {} out --path kept", cluster.grant(99)));
        assert_eq!(shell(&cluster, "stat -c %Y out/kept").trim(), time);
    }
}

#[test]
fn two_owners_unchanged_folders_make_no_versions() {
    let (cluster, get) = two_owners();
    let (first, second) = (cluster.admin(), cluster.device("peer-1"));
    second.ok(&get);
    let number = second.json(SHARE)["number"].clone();
    for _ in 0..2 {
        assert_eq!(first.json("share reel --name reel")["number"], number);
        assert_eq!(second.json(SHARE)["number"], number);
    }

    // The last to share serves the version, and can go on alone.
    first.ok("share reel --name reel");
    first.ok("mirror remove reel --to peer-1");
    cluster.kill("peer-1");
    assert_eq!(first.json("share reel --name reel")["files"], 5);
    cluster.agent(1).ok(&format!("get {} out", cluster.grant(99)));
}

#[test]
fn a_copy_of_two_partial_mirrors_takes_over_from_a_lost_publisher() {
    let cluster = Cluster::with(3, 1);
    let (lost, heir) = (cluster.device("peer-3"), cluster.admin());
    ["reel/a/plate", "reel/b/plate"].iter().for_each(|it| write(cluster.path(it), it));
    lost.ok("share reel --name reel");
    lost.ok("mirror add reel --to peer-1 --path a");
    lost.ok("mirror add reel --to peer-2 --path b");
    cluster.kill("peer-3");
    heir.ok("remove peer-3 --destroyed --transfer-to admin");
    for part in ["a", "b"] {
        let cap = heir.ok(&format!("grant reel --to admin --reads 99 --path {part}"));
        heir.ok(&format!("get {cap} copy"));
    }
    assert_eq!(heir.json(SHARE)["files"], 2);
}

#[test]
fn a_first_ignore_file_withdraws_a_file_from_a_download_or_a_folder_with_no_record() {
    for (device, folder) in [("peer-1", "copy"), ("admin", "reel")] {
        let (cluster, get) = two_owners();
        cluster.device("peer-1").ok(&get);
        shell(&cluster, &format!("rm -r reel/.countdown; echo other > {folder}/.countdownignore"));
        for _ in 0..2 {
            cluster.device(device).ok(&format!("share {folder} --name reel --path a"));
            assert_eq!(names(&cluster, "a"), "plate", "{folder}");
        }
    }
}

#[test]
fn a_new_mode_is_no_old_draft_after_another_owners_touch() {
    let (cluster, get) = two_owners();
    publish(&cluster, "touch -d '2 days ago' kept");
    cluster.device("peer-1").ok(&get);
    publish(&cluster, "touch -d yesterday kept");
    shell(&cluster, "chmod +x copy/kept");
    cluster.device("peer-1").ok(SHARE);
}

#[test]
fn a_file_that_an_owners_copy_keeps_aside_is_not_published() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    write(cluster.path("copy/kept"), "salaries");
    let done = second.json(&format!("{get} --adopt"));
    let kept = cluster.path("copy").join(done["kept"][0]["kept_as"].as_str().unwrap());
    assert_eq!(second.json(SHARE)["files"], 5);
    assert_eq!(std::fs::read(kept).unwrap(), b"salaries");
}

#[test]
fn an_owners_copy_takes_what_it_only_fetched_back_to_a_pinned_version() {
    let (cluster, get) = two_owners();
    let second = cluster.device("peer-1");
    publish(&cluster, "echo first > kept");
    cluster.admin().ok("mirror add reel --to peer-1");
    let pinned = cluster.admin().ok("grant reel --to peer-1 --reads 99");
    publish(&cluster, "echo second > kept");
    second.ok(&get);
    write(cluster.path("copy/own"), "own");
    second.ok(SHARE);
    second.ok(&format!("get {pinned} copy --replace"));
    assert_eq!(shell(&cluster, "cat copy/kept"), "first\n");
}
