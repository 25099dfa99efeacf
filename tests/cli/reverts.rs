//! An owner cannot undo another's version unawares.

use std::fs::{self, File};
use std::io::Write;

use countdown_model::Scope;

use crate::common::{BINARY, Cluster, Process, eventually, noise, skip, write};
use crate::folder_in_use::names;
use crate::true_copies::shell;

const FIRST: &str = "share reel --name reel";
const SECOND: &str = "share copy --name reel";

/// `peer-1` is a second owner, with a copy of the folder.
fn two_owners() -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("b/plate", 9), ("kept", 9)]);
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy");
    cluster
}

pub fn newest(cluster: &Cluster, path: &str) -> String {
    cluster.agent(1).ok(&format!("cat {} {path}", cluster.grant(9)))
}

#[test]
fn a_stale_folder_is_refused_whether_or_not_its_owner_has_published_before() {
    for has_published in [false, true] {
        let cluster = two_owners();
        let (first, second) = (cluster.admin(), cluster.device("peer-1"));
        if has_published {
            second.ok(SECOND);
        }
        shell(&cluster, "cd reel && echo fixed > a/plate && rm b/plate && touch added");
        first.ok(FIRST);
        write(cluster.path("copy/a/own"), "own");
        let told = second.refused(2, SECOND);
        assert!(told.contains("to `a/plate`, `added`, `b/plate` in"), "{told}");
        assert_eq!(newest(&cluster, "a/plate"), "fixed");

        shell(&cluster, "cp -a reel/. copy && rm copy/b/plate");
        second.ok(SECOND);
        assert_eq!(names(&cluster, "a"), "other own plate");
        assert!(first.refused(2, FIRST).contains("to `a/own` in"));
        first.ok(&format!("{FIRST} --allow-revert"));
        assert_eq!(names(&cluster, "a"), "other plate");
    }
}

#[test]
fn old_bytes_are_known_under_a_new_date() {
    let cluster = two_owners();
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().ok(&format!("{FIRST} --wait"));
    shell(&cluster, "touch copy/a/plate");
    assert!(cluster.device("peer-1").refused(2, SECOND).contains("`a/plate`"));
}

#[test]
fn sharing_ones_own_paths_is_no_licence_for_the_rest() {
    let cluster = two_owners();
    let second = cluster.device("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().ok(&format!("{FIRST} --wait"));
    second.ok(&format!("{SECOND} --path b"));
    for take in ["one", "two"] {
        write(cluster.path("copy/b/plate"), take);
        second.ok(&format!("{SECOND} --path b"));
        assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "b/plate")], ["fixed", take]);
    }
    assert!(second.refused(2, SECOND).contains("to `a/plate` in"));
}

#[test]
fn a_version_that_cannot_be_listed_is_not_replaced_unasked() {
    let cluster = two_owners();
    cluster.stop("admin");
    assert!(cluster.device("peer-1").refused(6, SECOND).contains("--allow-revert"));
    cluster.device("peer-1").ok(&format!("{SECOND} --allow-revert"));
}

#[test]
fn a_first_share_changes_no_file_whatever_its_date() {
    let cluster = two_owners();
    shell(&cluster, "echo fixed > reel/a/plate");
    cluster.admin().ok(FIRST);
    shell(&cluster, "touch -d tomorrow copy/a/plate");
    assert!(cluster.device("peer-1").refused(2, SECOND).contains("to `a/plate` in"));
}

#[test]
fn modes_and_empty_folders_are_work_too() {
    let cluster = two_owners();
    cluster.device("peer-1").ok(SECOND);
    shell(&cluster, "chmod +x copy/kept && mkdir copy/out");
    cluster.device("peer-1").ok(&format!("{SECOND} --wait"));
    assert!(cluster.admin().refused(2, FIRST).contains("to `kept`, `out` in"));

    // The mirror's record has the other owner's modes, and this folder's files.
    cluster.admin().ok(&format!("{FIRST} --allow-revert"));
    cluster.agent(1).ok(&format!("get {} got", cluster.grant(99)));
    assert_eq!(shell(&cluster, "find got/kept -perm /100"), "");
}

#[test]
fn a_path_leaves_alone_the_folders_that_its_owner_lacks() {
    let cluster = two_owners();
    shell(&cluster, "touch reel/b/scrap.tmp && mkdir -p own/a/shot && touch own/a/shot/f");
    cluster.admin().ok(FIRST);
    cluster.admin().ok("mirror add reel --to peer-1");
    let share = "share own --name reel --path a/shot";
    cluster.device("peer-1").ok(&format!("{share} --exclude *.tmp"));
    assert_eq!([names(&cluster, "a"), names(&cluster, "b")], ["other plate shot/", "plate"]);
    for change in ["rm -r own/a", "rm -r own/a && touch own/a"] {
        shell(&cluster, "rm -rf own/a && mkdir -p own/a/shot && touch own/a/shot/f");
        cluster.device("peer-1").ok(share);
        shell(&cluster, change);
        cluster.device("peer-1").ok(share);
        assert_eq!(names(&cluster, "a"), "other plate");
    }
}

#[test]
fn a_path_does_not_take_the_place_of_another_owners_file() {
    let cluster = two_owners();
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("own/kept/f"), "own");
    let told = cluster.device("peer-1").refused(2, "share own --name reel --path kept/f");
    assert!(told.contains("to `kept` in"), "{told}");
}

#[test]
fn a_slow_save_under_a_watch_does_not_count_as_having_seen_the_other_owners() {
    let cluster = two_owners();
    let mut watch = cluster.admin().command(&format!("{FIRST} --watch"));
    let _watch = Process::start(watch.stderr(File::create(cluster.path("told")).unwrap()));
    cluster.device("peer-1").ok(SECOND);
    write(cluster.path("copy/kept"), "a day's work");
    cluster.device("peer-1").ok(&format!("{SECOND} --wait"));

    let mut save = File::create(cluster.path("reel/kept")).unwrap();
    save.write_all(b"stale").unwrap();
    write(cluster.path("reel/b/new"), "");
    eventually("the rest is published", || names(&cluster, "b").contains("new").then_some(()));
    drop(save);
    let is_refused = || fs::read_to_string(cluster.path("told")).unwrap().contains("to `kept` in");
    eventually("the watch refuses", || is_refused().then_some(()));
    assert_eq!(newest(&cluster, "kept"), "a day's work");
}

#[test]
fn a_watch_of_the_old_folder_ends_rather_than_undo_the_new_one() {
    let cluster = two_owners();
    let (admin, line) = (cluster.admin(), format!("{FIRST} --watch"));
    let mut watch = admin.start(&line);
    write(cluster.path("copy/kept"), "final");
    admin.ok(SECOND);
    write(cluster.path("reel/.DS_Store"), "");
    assert_eq!(eventually("the watch ends", || watch.exit_code()), 2);
    assert!(admin.refused(2, &line).contains("from another folder"), "also if it is restarted");
    assert_eq!(newest(&cluster, "kept"), "final");

    admin.ok(FIRST);
    admin.start(&line);
}

#[test]
fn two_folders_of_one_device_may_each_watch_their_own_paths() {
    let cluster = two_owners();
    let parts = [("reel", "a"), ("copy", "b")];
    let watch = |(folder, part)| format!("share {folder} --name reel --watch --path {part}");
    let _watches = parts.map(|it| cluster.admin().start(&watch(it)));
    for take in ["one", "two"] {
        for (folder, part) in parts {
            write(cluster.path(format!("{folder}/{part}/{take}")), "");
            eventually(take, || names(&cluster, part).contains(take).then_some(()));
        }
    }
}

/// Each owner has published its own folder of the share, and `peer-1` was the last.
fn each_with_its_own_path() -> Cluster {
    let cluster = two_owners();
    cluster.admin().ok("mirror add reel --to peer-1");
    shell(&cluster, "touch reel/a/own copy/b/own");
    cluster.admin().ok(&format!("{FIRST} --path a --wait"));
    cluster.device("peer-1").ok(&format!("{SECOND} --path b --wait"));
    cluster
}

#[test]
fn a_base_outlasts_a_prune() {
    let cluster = each_with_its_own_path();
    cluster.device("peer-1").ok("prune reel --keep 1");
    shell(&cluster, "rm reel/a/own");
    cluster.admin().ok(&format!("{FIRST} --path a"));
    assert_eq!([names(&cluster, "a"), names(&cluster, "b")], ["other plate", "own plate"]);
}

#[test]
fn the_bases_of_release_0_4_still_hold() {
    let cluster = each_with_its_own_path();
    let root = &cluster.admin().json("versions reel")[0]["version"];
    let part = serde_json::json!([Scope::parse(["b"]).unwrap(), root]);
    let record = format!(r#"{{"format": 1, "parts": [{part}], "is_behind": true}}"#);
    write(cluster.path("homes/peer-1/published-reel.json"), record);
    shell(&cluster, "rm homes/peer-1/library/shares/reel/bases copy/b/own");
    assert!(cluster.device("peer-1").refused(2, SECOND).contains("to `a/own` in"));
    cluster.device("peer-1").ok(&format!("{SECOND} --path b"));
}

#[test]
fn a_failure_just_after_publishing_costs_no_base() {
    let cluster = each_with_its_own_path();
    let (admin, share) = (cluster.admin(), format!("{FIRST} --path a --wait"));
    // A new pattern is saved in the home just after the publication. Here that fails.
    write(cluster.path("reel/a/own"), "first");
    let remembered = "homes/admin/excludes-reel.json";
    let run = format!("{BINARY} --home homes/admin {share} --exclude x");
    let script = format!("mount --bind {remembered} {remembered}; {run} || echo $?");
    assert_eq!(shell(&cluster, &format!("unshare -Urm sh -ec '{script}'")), "1\n");
    assert_eq!(newest(&cluster, "a/own"), "first");

    write(cluster.path("reel/a/own"), "second");
    admin.ok(&share);
}

#[test]
fn a_path_waits_for_the_devices_own_mirror() {
    let cluster = two_owners();
    let (second, share) = (cluster.device("peer-1"), format!("{SECOND} --path b"));
    assert!(second.refused(2, &share).contains("mirror add reel --to peer-1"));
    cluster.admin().ok("mirror add reel --to peer-1 --path b");
    cluster.stop("peer-1");
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().run(FIRST);
    second.refused(6, &share);
    cluster.restart("peer-1");
    assert_eq!(second.once_available(&share).code, 0);
}

/// `peer-1` has changed `a/plate`, and `reel` lacks that.
fn with_a_stale_folder() -> Cluster {
    let cluster = two_owners();
    cluster.device("peer-1").ok(SECOND);
    write(cluster.path("copy/a/plate"), "fixed");
    cluster.device("peer-1").ok(&format!("{SECOND} --wait"));
    cluster
}

#[test]
fn a_path_through_a_link_deletes_nothing() {
    let cluster = two_owners();
    shell(&cluster, "mv reel/b disk && ln -s $PWD/disk reel/b");
    let told = cluster.admin().refused(2, &format!("{FIRST} --path b/plate"));
    assert!(told.contains("through the link `b`"), "{told}");
    assert_eq!(names(&cluster, "b"), "plate");
    cluster.admin().ok(&format!("{FIRST} --path a"));
}

#[test]
fn an_exact_copy_is_no_licence_for_a_stale_folder() {
    let cluster = with_a_stale_folder();
    let (admin, never_published) = (cluster.admin(), "share stick --name reel");
    shell(&cluster, "cp -a reel stick && cp -a copy exact");
    admin.refused(2, never_published);
    admin.ok("share exact --name reel");
    for stale in [FIRST, never_published] {
        assert!(admin.refused(2, stale).contains("to `a/plate` in"));
    }

    shell(&cluster, "mv exact moved && echo own > moved/kept");
    admin.ok("share moved --name reel");
    shell(&cluster, "cp -a moved/. reel");
    admin.ok(FIRST);
    assert_eq!(newest(&cluster, "a/plate"), "fixed");
}

#[test]
fn a_home_that_was_put_back_does_not_undo_what_came_since() {
    let cluster = two_owners();
    let (admin, bases) = (cluster.admin(), "homes/admin/library/shares/reel/bases");
    shell(&cluster, &format!("mkdir snapshot && cp -a reel {bases} snapshot"));
    cluster.device("peer-1").ok(SECOND);
    write(cluster.path("copy/a/plate"), "fixed");
    cluster.device("peer-1").ok(SECOND);
    shell(&cluster, "cp -a copy/. reel");
    admin.ok(FIRST);
    shell(&cluster, &format!("cp -a snapshot/reel . && cp snapshot/bases {bases}"));
    for options in ["", " --path a", " --watch"] {
        assert!(admin.refused(2, &format!("{FIRST}{options}")).contains("to `a/plate` in"));
    }
}

#[test]
fn what_another_owner_took_back_does_not_return_from_a_folder_that_fetched_it() {
    for is_a_mirror in [true, false] {
        let cluster = Cluster::with(2, 1);
        let (first, second) = (cluster.admin(), cluster.device("peer-1"));
        cluster.share(&[("a/plate", 9), ("a/other", 9), ("b/plate", 9), ("kept", 9)]);
        first.ok("owners reel --add peer-1");
        first.ok("mirror add reel --to peer-2");
        shell(&cluster, "cp -a reel copy && cp -a reel good");
        second.ok(&format!("{SECOND} --wait"));
        first.ok(&format!("{FIRST} --wait"));
        if !is_a_mirror {
            first.ok("mirror remove reel --to peer-1");
        }
        let bad = "echo bad > a/plate && mkdir bids && touch bids/bid && rm b/plate";
        shell(&cluster, &format!("for it in reel copy; do (cd $it && {bad}); done"));
        first.ok(&format!("{FIRST} --wait"));
        shell(&cluster, "cp -a good/. reel && rm -r reel/bids");
        first.ok(&format!("{FIRST} --wait"));
        let told = second.refused(2, SECOND);
        assert!(told.contains("to `a/plate`, `b/plate`, `bids/bid` in"), "{told}");

        // An owner may take back its own change, whoever has published since.
        shell(&cluster, "cp -a good/. copy && rm -r copy/bids && touch copy/own");
        second.ok(&format!("{SECOND} --wait"));
        shell(&cluster, "touch reel/own");
        first.ok(&format!("{FIRST} --wait"));
        shell(&cluster, "rm copy/own");
        second.ok(SECOND);
    }
}

#[test]
fn a_stale_file_does_not_get_in_by_being_excluded_for_a_while() {
    let cluster = with_a_stale_folder();
    let admin = cluster.admin();
    admin.ok(&format!("{FIRST} --exclude /a/plate --exclude kept --allow-shrink"));
    write(cluster.path("reel/kept"), "changed meanwhile");
    admin.ok(&format!("{FIRST} --unexclude kept"));
    let end = format!("{FIRST} --unexclude /a/plate");
    assert!(admin.refused(2, &end).contains("changed `a/plate` before"));
    shell(&cluster, "cp copy/a/plate reel/a");
    admin.ok(&end);
}

#[test]
fn an_owner_may_delete_its_file_after_the_version_that_added_it_was_pruned() {
    let cluster = each_with_its_own_path();
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    // This keeps a version without the file.
    cluster.grant(9);
    shell(&cluster, "touch reel/a/new copy/b/new");
    admin.ok(&format!("{FIRST} --path a --wait"));
    second.ok(&format!("{SECOND} --path b --wait"));
    second.ok("prune reel --keep 1");
    shell(&cluster, "rm reel/a/new");
    admin.ok(&format!("{FIRST} --path a"));
}

/// `reel` has taken over the fix of `a/plate`, and `stick` is older.
fn with_a_fix_taken_over() -> Cluster {
    let cluster = with_a_stale_folder();
    shell(&cluster, "cp -a reel stick && cp copy/a/plate reel/a && echo own > reel/kept");
    cluster.admin().ok(FIRST);
    cluster
}

#[test]
fn a_folder_that_share_has_never_seen_changes_only_the_devices_own_work() {
    let cluster = with_a_fix_taken_over();
    let (admin, stick) = (cluster.admin(), "share stick --name reel");
    for options in ["", " --path a", " --watch"] {
        assert!(admin.refused(2, &format!("{stick}{options}")).contains("to `a/plate`"));
    }
    // Neither a part of it nor the device's own later change makes it pass.
    admin.ok(&format!("{stick} --path b"));
    assert!(admin.refused(2, stick).contains("to `a/plate` in"));
    shell(&cluster, "echo more >> reel/a/plate && cp -a stick laptop");
    admin.ok(FIRST);
    assert!(admin.refused(2, "share laptop --name reel").contains("to `a/plate` in"));
    assert_eq!(newest(&cluster, "a/plate"), "fixedmore");

    for take in ["one", "two"] {
        let edit = format!("echo {take} | tee kept a/other b/new && rm -f b/plate");
        shell(&cluster, &format!("cp -a reel {take} && cd {take} && {edit}"));
        admin.ok(&format!("share {take} --name reel"));
        assert_eq!([newest(&cluster, "kept"), newest(&cluster, "b/new")], [take; 2]);
    }
}

#[test]
fn a_folder_that_was_renamed_keeps_its_base() {
    let cluster = with_a_fix_taken_over();
    shell(&cluster, "mv reel renamed && echo again > renamed/a/plate");
    // A disk that keeps no times of birth cannot tell a rename from a copy.
    let is_known = fs::metadata(cluster.path("renamed")).unwrap().created().is_ok();
    let ran = cluster.admin().run("share renamed --name reel");
    assert_eq!(ran.code, if is_known { 0 } else { 2 }, "{ran:?}");
}

#[test]
fn work_that_is_taken_over_from_the_devices_own_version_is_no_licence_either() {
    let cluster = with_a_stale_folder();
    let admin = cluster.admin();
    shell(&cluster, "touch reel/b/own && cp -a copy exact && cp -a reel/b exact");
    admin.ok(&format!("{FIRST} --path b"));
    admin.ok("share exact --name reel");
    assert!(admin.refused(2, FIRST).contains("to `a/plate` in"));
}

#[test]
fn an_owner_may_share_its_own_path_from_a_new_folder_each_time() {
    let cluster = each_with_its_own_path();
    for take in ["one", "two", "three"] {
        write(cluster.path(format!("{take}/b/render/frame")), take);
        cluster.device("peer-1").ok(&format!("share {take} --name reel --path b/render --wait"));
        assert_eq!(newest(&cluster, "b/render/frame"), take);
    }
}

/// More than are searched for every file.
fn publish_many_versions(cluster: &Cluster) {
    for take in 0..18 {
        write(cluster.path("reel/log"), take.to_string());
        cluster.admin().ok(&format!("{FIRST} --path log --wait"));
    }
}

#[test]
fn a_file_that_was_taken_back_long_ago_does_not_return() {
    let cluster = each_with_its_own_path();
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    shell(&cluster, "echo secret > reel/b/bid && cp reel/b/bid copy/b && cp -a reel/b/bid copy/a");
    shell(&cluster, "cp -a reel/b/bid reel/a");
    admin.ok(&format!("{FIRST} --path a/bid --path b/bid --wait"));
    shell(&cluster, "rm reel/a/bid reel/b/bid");
    admin.ok(&format!("{FIRST} --path a/bid --path b/bid --wait"));
    publish_many_versions(&cluster);
    assert!(second.refused(2, &format!("{SECOND} --path b")).contains("to `b/bid` in"));

    // Nor once the device has published something else.
    second.ok(&format!("{SECOND} --path kept"));
    assert!(second.refused(2, &format!("{SECOND} --path a/bid")).contains("to `a/bid` in"));
    shell(&cluster, "echo other | tee copy/a/bid copy/b/bid");
    second.ok(&format!("{SECOND} --path a/bid --path b"));
}

#[test]
fn a_new_owners_old_copy_does_not_bring_back_a_deleted_shot() {
    let cluster = two_owners();
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("mirror add reel --to peer-1");
    shell(&cluster, "rm -r reel/b");
    admin.ok(&format!("{FIRST} --wait"));
    publish_many_versions(&cluster);
    shell(&cluster, "touch copy/b/plate && mkdir copy/c && touch -d yesterday copy/c/own");
    let (own, deleted) = (format!("{SECOND} --path c"), format!("{SECOND} --path b"));
    assert!(second.refused(2, &deleted).contains("to `b/plate` in"));
    second.ok(&own);
    assert!(second.refused(2, &deleted).contains("to `b/plate` in"));

    // Its own shot it may delete and bring back.
    for change in ["mv copy/c c", "mv c copy/c"] {
        shell(&cluster, change);
        second.ok(&own);
    }
    assert_eq!(names(&cluster, "c"), "own");
}

#[test]
fn a_stale_file_does_not_get_in_by_being_excluded_for_long() {
    let cluster = with_a_stale_folder();
    let admin = cluster.admin();
    admin.ok(&format!("{FIRST} --exclude /a/plate"));
    publish_many_versions(&cluster);
    let told = admin.refused(2, &format!("{FIRST} --unexclude /a/plate"));
    assert!(told.contains("changed `a/plate` before"), "{told}");
}

#[test]
fn an_old_copy_is_a_stranger_though_it_is_the_first_to_be_shared_after_release_0_4() {
    let cluster = with_a_fix_taken_over();
    shell(&cluster, "rm homes/*/library/shares/reel/bases");
    assert!(cluster.admin().refused(2, "share stick --name reel").contains("`a/plate`"));
    write(cluster.path("reel/a/plate"), "again");
    cluster.admin().ok(FIRST);
    assert_eq!(newest(&cluster, "a/plate"), "again");
}

#[test]
fn no_copy_gets_the_base_of_release_0_4_because_the_real_folder_is_gone() {
    let swaps = ["mv reel moved && mv stick reel", "mv reel moved && cp -r stick reel"];
    for (change, stale) in [("mv reel moved", "stick"), (swaps[0], "reel"), (swaps[1], "reel")] {
        let cluster = with_a_stale_folder();
        shell(&cluster, "cp -a reel stick && cp copy/a/plate reel/a");
        cluster.admin().ok(FIRST);
        shell(&cluster, &format!("rm homes/*/library/shares/reel/bases && {change}"));
        let told = cluster.admin().refused(2, &format!("share {stale} --name reel"));
        assert!(told.contains("`a/plate`"), "{told}");
        for take in ["true", "echo again > moved/a/plate"] {
            shell(&cluster, take);
            cluster.admin().ok("share moved --name reel");
        }
    }
}

#[test]
fn a_sole_owner_goes_on_from_any_folder_after_release_0_4() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("kept", 9)]);
    shell(&cluster, "rm homes/admin/library/shares/reel/bases && cp -r reel copy && rm -r reel");
    write(cluster.path("copy/a/plate"), "again");
    cluster.admin().ok(SECOND);
    assert_eq!(newest(&cluster, "a/plate"), "again");
}

#[test]
fn the_paths_of_release_0_4_stay_with_their_folder_when_the_mirror_has_stored_them() {
    ["a", "."].into_iter().for_each(upgrade_as_a_mirror);
}

/// Under release 0.4, `reel` last published `path`, and then the other owner published.
fn upgrade_as_a_mirror(path: &str) {
    let cluster = with_a_fix_taken_over();
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    let root = admin.json(&format!("{FIRST} --path {path} --wait"))["version"].take();
    cluster.stop("admin");
    write(cluster.path("copy/b/plate"), "later");
    second.ok(&format!("{SECOND} --path b"));
    let part = serde_json::json!([Scope::parse([path]).unwrap(), root]);
    let record = format!(r#"{{"format": 1, "parts": [{part}], "is_behind": true}}"#);
    write(cluster.path("homes/admin/published-reel.json"), record);
    shell(&cluster, "rm homes/admin/library/shares/reel/bases");
    cluster.restart("admin");
    assert_eq!(second.once_available("mirror verify reel").code, 0);

    assert!(admin.refused(2, "share stick --name reel --path a").contains("`a/plate`"));
    write(cluster.path("reel/a/plate"), "again");
    admin.ok(&format!("{FIRST} --path a"));
}

#[test]
fn a_sole_owner_that_began_with_a_path_may_go_on_in_a_copy() {
    let cluster = Cluster::with(0, 1);
    shell(&cluster, "mkdir -p reel/a reel/b && touch -d yesterday reel/a/plate reel/b/plate");
    cluster.admin().ok(&format!("{FIRST} --path a"));
    shell(&cluster, "cp -a reel copy");
    cluster.admin().ok(SECOND);
    assert_eq!(names(&cluster, "b"), "plate");
}

#[test]
fn a_first_path_does_not_count_as_having_seen_the_rest() {
    let cluster = Cluster::with(1, 1);
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    shell(&cluster, "mkdir -p reel/a reel/b && touch reel/a/1 reel/a/2 reel/b/kept reel/b/secret");
    admin.ok(&format!("{FIRST} --path a"));
    admin.ok("owners reel --add peer-1");
    admin.ok("mirror add reel --to peer-1");
    for step in ["cp -a reel copy", "rm copy/b/secret"] {
        shell(&cluster, step);
        second.ok(&format!("{SECOND} --path b --wait"));
    }
    second.ok("prune reel --keep 1");
    assert!(admin.refused(2, FIRST).contains("to `b/secret` in"));
}

#[test]
fn a_copy_of_what_may_have_been_taken_back_in_pruned_versions_is_withheld() {
    for cure in ["touch copy/b/bid copy/b/plate", "true"] {
        let cluster = two_owners();
        let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
        second.ok(SECOND);
        shell(&cluster, "cp -a reel/b good && echo secret | tee reel/b/bid reel/b/plate");
        admin.ok(&format!("{FIRST} --wait"));
        shell(&cluster, "rm -r copy/b && cp -a reel/b copy && rm -r reel/b && cp -a good reel/b");
        write(cluster.path("copy/b/own"), "made here");
        admin.ok(&format!("{FIRST} --wait"));
        admin.ok("prune reel --keep 1");
        let told = second.refused(2, SECOND);
        assert!(told.contains("may have taken `b/bid`, `b/plate` back"), "{told}");

        shell(&cluster, cure);
        let named = if cure == "true" { " --path b/bid --path b/plate" } else { "" };
        second.ok(&format!("{SECOND}{named}"));
    }
}

#[test]
fn a_mirror_knows_a_file_of_a_pruned_version_though_it_was_copied_without_its_date() {
    let cluster = two_owners();
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    second.ok(SECOND);
    shell(&cluster, "cp reel/b/plate good && echo secret | tee reel/b/bid reel/b/plate");
    admin.ok(&format!("{FIRST} --wait"));
    shell(&cluster, "cp reel/b/* copy/b && rm reel/b/bid && cp good reel/b/plate");
    write(cluster.path("copy/b/own"), "made here");
    admin.ok(&format!("{FIRST} --wait"));
    // The version that this leaves in the library is pruned too, and must not put `b/own` in doubt.
    assert!(second.refused(2, SECOND).contains("to `b/bid`, `b/plate` in"));
    for take in ["one", "two"] {
        write(cluster.path("reel/a/plate"), take);
        admin.ok(&format!("{FIRST} --wait"));
        admin.ok("prune reel --keep 1");
    }
    let share = format!("{SECOND} --path b");
    let told = second.refused(2, &share);
    assert!(told.contains("may have taken `b/bid`, `b/plate` back"), "{told}");
    shell(&cluster, "touch copy/b/bid && cp good copy/b/plate");
    second.ok(&share);
    assert_eq!(names(&cluster, "b"), "bid own plate");
}

#[test]
fn a_path_from_a_renamed_folder_leaves_the_rest_readable() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("b/deep/plate", 200_000), ("kept", 9)]);
    let admin = cluster.admin();
    write(cluster.path("job/c/frame"), "rendered");
    admin.ok("share job --name reel --path c");
    shell(&cluster, "mv reel renamed && cd renamed && mkdir c && echo new | tee a/plate c/frame");
    // A disk that keeps no times of birth cannot tell a rename from a copy.
    if fs::metadata(cluster.path("renamed")).unwrap().created().is_err() {
        return skip("a disk that keeps times of birth");
    }
    admin.refused(2, "share renamed --name reel --path c");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {} kept", cluster.grant(9))), noise("kept", 9));
    admin.ok("share renamed --name reel --path a");
    admin.ok("prune reel --keep 1");
    assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "c/frame")], ["new", "rendered"]);
    for (path, size) in [("b/deep/plate", 200_000), ("kept", 9)] {
        let read = cluster.agent(1).bytes(&format!("cat {} {path}", cluster.grant(9)));
        assert_eq!(read, noise(path, size));
    }
}

#[test]
fn a_prune_does_not_put_in_doubt_what_is_copied_into_an_owners_own_folder() {
    let cluster = each_with_its_own_path();
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    shell(&cluster, "touch -d yesterday copy/b/delivered");
    for take in ["one", "two"] {
        write(cluster.path("reel/a/own"), take);
        admin.ok(&format!("{FIRST} --path a --wait"));
    }
    admin.ok("prune reel --keep 1");
    second.ok(&format!("{SECOND} --path b"));
}

#[test]
fn a_path_that_stands_for_nothing_does_not_publish_everything() {
    let cluster = two_owners();
    for path in ["", "/"] {
        let told = cluster.admin().refused(2, &format!("{FIRST} --path={path}"));
        assert!(told.contains("type `.` for everything"), "{told}");
    }
    cluster.admin().ok(&format!("{FIRST} --path ."));
}

#[test]
fn a_path_is_not_deleted_because_the_wrong_folder_lacks_it() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("b/plate", 9), ("kept", 9)]);
    let admin = cluster.admin();
    write(cluster.path("job/c/frame"), "rendered");
    admin.ok("share job --name reel --path c");
    write(cluster.path("job/c/f.1.exr"), "rendered");
    admin.ok("share job --name reel --path c");
    let frames = "job/c --path c/f.%d.exr@1-3";
    for wrong in ["reel/b --path b", "job --path b", "reel --path c", frames] {
        let told = admin.refused(2, &format!("share {wrong} --name reel"));
        assert!(told.contains("this folder has no"), "{told}");
    }
    shell(&cluster, "rm -r job/c reel/b && mv reel renamed");
    admin.ok("share job --name reel --path c");
    admin.ok("share renamed --name reel --path b");
    assert_eq!(names(&cluster, "."), "a/ kept");
}

#[test]
fn the_main_folder_does_not_drop_what_a_job_has_added() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("kept", 9)]);
    let admin = cluster.admin();
    for job in ["one", "two", "one"] {
        write(cluster.path(format!("{job}/c/frame")), job);
        admin.ok(&format!("share {job} --name reel --path c"));
    }
    write(cluster.path("reel/a/plate"), "fixed");
    assert!(admin.refused(2, FIRST).contains("to `c/frame` in"));
    admin.ok(&format!("{FIRST} --path a"));
    for step in ["cp -a one/c reel", "rm -r reel/c"] {
        shell(&cluster, step);
        admin.ok(FIRST);
    }
}

#[test]
fn a_watch_outlasts_a_swap_that_it_may_not_publish() {
    let cluster = with_a_fix_taken_over();
    if fs::metadata(cluster.path("reel")).unwrap().created().is_err() {
        return skip("a disk that keeps times of birth");
    }
    let mut watch = cluster.admin().command(&format!("{FIRST} --watch"));
    let mut watch = Process::start(watch.stderr(File::create(cluster.path("told")).unwrap()));
    shell(&cluster, "cp -a reel next && echo next > next/a/plate && mv reel old && mv next reel");
    let told = || fs::read_to_string(cluster.path("told")).unwrap();
    eventually("the watch refuses", || told().contains("to `a/plate` in").then_some(()));
    cluster.admin().ok(&format!("{FIRST} --allow-revert"));
    write(cluster.path("reel/b/later"), "");
    eventually("it goes on", || {
        assert!(watch.is_running(), "{}", told());
        names(&cluster, "b").contains("later").then_some(())
    });
}

#[test]
fn an_earlier_version_is_not_left_with_an_old_copy_that_was_refused() {
    let cluster = two_owners();
    let (admin, pinned) = (cluster.admin(), cluster.grant(9));
    shell(&cluster, "cp -a reel stick && cp -a reel laptop && touch reel/more copy/more");
    admin.ok(FIRST);
    cluster.device("peer-1").ok(SECOND);
    write(cluster.path("copy/kept"), "fixed");
    cluster.device("peer-1").ok(&format!("{SECOND} --wait"));
    for old in ["stick", "laptop"] {
        admin.refused(2, &format!("share {old} --name reel"));
    }
    shell(&cluster, "rm -r stick laptop");
    admin.ok("prune reel --keep 1");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {pinned} kept")), noise("kept", 9));
}

#[test]
fn a_jobs_work_also_outlasts_a_main_folder_that_began_with_paths_or_with_release_0_4() {
    let parts = format!("{FIRST} --path a --path shots");
    for (main, is_upgraded) in [(&*parts, false), (FIRST, true)] {
        let cluster = Cluster::with(0, 1);
        shell(
            &cluster,
            "mkdir -p reel/a reel/shots job/shots && touch reel/a/f reel/shots/1 job/shots/2",
        );
        cluster.admin().ok(main);
        if is_upgraded {
            shell(&cluster, "rm homes/admin/library/shares/reel/bases");
        }
        cluster.admin().ok("share job --name reel --path shots/2");
        assert!(cluster.admin().refused(2, main).contains("to `shots/2` in"));
    }
}

#[test]
fn a_jobs_folder_of_release_0_4_is_still_a_jobs_afterwards() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("kept", 9)]);
    let admin = cluster.admin();
    shell(&cluster, "mkdir -p job/c job/d && touch job/c/1 job/d/1");
    admin.ok("share job --name reel --path c");
    shell(&cluster, "rm homes/admin/library/shares/reel/bases && cp -a job/c reel");
    admin.ok("share job --name reel --path d");
    assert!(admin.refused(2, FIRST).contains("to `d/1` in"));
    shell(&cluster, "cp -a job/d reel");
    admin.ok(FIRST);
}

#[test]
fn each_folder_of_release_0_4_keeps_the_files_that_were_read_from_it() {
    for frames in [1, 9] {
        let cluster = two_owners();
        let (admin, job) = (cluster.admin(), "share job --name reel --path c");
        (0..frames).for_each(|it| write(cluster.path(format!("job/c/{it}")), "frame"));
        admin.ok(job);
        shell(
            &cluster,
            "rm homes/admin/library/shares/reel/bases && echo 2 | tee reel/a/plate job/c/0",
        );
        assert!(admin.refused(2, &format!("{FIRST} --allow-shrink")).contains("to `c/0`"));
        admin.ok(&format!("{FIRST} --path a"));
        admin.ok(job);
    }
}

#[test]
fn the_folders_of_many_jobs_do_not_cost_the_main_one_its_base() {
    let cluster = with_a_fix_taken_over();
    for job in 0..17 {
        write(cluster.path(format!("job{job}/r{job}/f")), "frame");
        cluster.admin().ok(&format!("share job{job} --name reel --path r{job}"));
    }
    write(cluster.path("reel/a/plate"), "again");
    cluster.admin().ok(&format!("{FIRST} --path a"));
    assert_eq!(newest(&cluster, "a/plate"), "again");
}

#[test]
fn an_old_copy_does_not_get_the_base_of_the_folder_whose_name_it_takes() {
    let cluster = with_a_fix_taken_over();
    // A disk that keeps no times of birth cannot tell them apart.
    if fs::metadata(cluster.path("reel")).unwrap().created().is_err() {
        return skip("a disk that keeps times of birth");
    }
    shell(&cluster, "mv reel aside && mv stick reel");
    assert!(cluster.admin().refused(2, FIRST).contains("to `a/plate` in"));
    shell(&cluster, "rm -r reel && cp -a aside reel && echo new > reel/kept");
    cluster.admin().ok(FIRST);
    assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "kept")], ["fixed", "new"]);
}
