//! A folder cannot undo work that it has not seen.

use std::fs::{self, File};
use std::io::Write;

use crate::common::{BINARY, Cluster, Device, Process, eventually, noise, write};
use crate::folder_in_use::names;
use crate::slow_disk::compiled;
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

/// An owner that published earlier serves a later version only once it has that version's list.
#[track_caller]
pub fn newest(cluster: &Cluster, path: &str) -> String {
    let ran = cluster.agent(1).once_available(&format!("cat {} {path}", cluster.grant(9)));
    assert_eq!(ran.code, 0, "`{path}`: {}", ran.stderr);
    String::from_utf8(ran.stdout).unwrap().trim_end().into()
}

/// Runs a `share` that must change nothing at the `paths`, and say that its folder is behind there.
#[track_caller]
pub fn assert_behind(device: &Device, line: &str, paths: &str) {
    let ran = device.run(line);
    assert!(ran.code == 0 && ran.stderr.contains(&format!("behind at {paths};")), "{ran:?}");
}

/// Runs a `share` that must hold something back, and publish the rest. Returns what it says.
#[track_caller]
pub fn question(device: &Device, line: &str) -> String {
    let ran = device.run(line);
    assert!(ran.code == 2 && ran.stderr.contains("Any other change was published"), "{ran:?}");
    ran.stderr
}

/// Runs a `share` that must be refused for just these `paths`.
#[track_caller]
pub fn assert_conflict(device: &Device, line: &str, paths: &str) {
    let told = device.refused(2, line);
    assert!(told.contains(&format!("to {paths} in")) && told.contains("--allow-revert"), "{told}");
}

#[test]
fn a_stale_folder_publishes_only_its_own_work_whether_or_not_its_owner_has_published_before() {
    for has_published in [false, true] {
        let cluster = two_owners();
        let (first, second) = (cluster.admin(), cluster.device("peer-1"));
        if has_published {
            second.ok(SECOND);
        }
        shell(&cluster, "cd reel && echo fixed > a/plate && rm b/plate && touch added");
        first.ok(FIRST);
        write(cluster.path("copy/a/own"), "own");
        assert_behind(&second, SECOND, "`a/plate`, `added`, `b/plate`");
        assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "a/own")], ["fixed", "own"]);
        assert_eq!([names(&cluster, "."), names(&cluster, "b")], ["a/ added b/ kept", ""]);

        shell(&cluster, "echo mine | tee copy/a/plate copy/b/plate copy/added copy/kept");
        assert_conflict(&second, SECOND, "`a/plate`, `added`, `b/plate`");
        assert_eq!(newest(&cluster, "added"), "");
        second.ok(&format!("{SECOND} --allow-revert --path a"));
        assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "added")], ["mine", ""]);
    }
}

#[test]
fn deleting_what_a_folder_never_had_takes_an_option_of_its_own() {
    let cluster = with_a_stale_folder();
    let admin = cluster.admin();
    shell(&cluster, "echo own | tee copy/a/own copy/b/own");
    cluster.device("peer-1").ok(&format!("{SECOND} --wait"));
    let ran = admin.run(&format!("{FIRST} --delete-unseen --path b"));
    assert!(ran.code == 0 && ran.stderr.contains("deleted `b/own`"), "{ran:?}");
    assert_eq!([names(&cluster, "b"), newest(&cluster, "a/plate")], ["plate", "fixed"]);

    admin.ok(&format!("{FIRST} --allow-revert"));
    assert_ne!(cluster.agent(1).bytes(&format!("cat {} a/plate", cluster.grant(9))), b"fixed");
    assert_eq!(newest(&cluster, "a/own"), "own");
}

#[test]
fn a_folder_with_no_record_adds_names_replaces_only_when_asked_and_never_deletes() {
    let cluster = two_owners();
    let (admin, bare) = (cluster.admin(), "share bare --name reel");
    shell(&cluster, "mkdir bare && cp -a reel/* bare && rm bare/b/plate && echo new > bare/new");
    shell(&cluster, "cp -a bare edited && echo edit > edited/kept");
    admin.ok(bare);
    assert_conflict(&admin, "share edited --name reel", "`kept`");
    admin.ok("share edited --name reel --allow-revert");
    assert_eq!([newest(&cluster, "kept"), newest(&cluster, "new")], ["edit", "new"]);
    assert_eq!([names(&cluster, "."), names(&cluster, "b")], ["a/ b/ kept new", "plate"]);
}

#[test]
fn an_old_copy_leaves_the_later_work_of_the_same_owner() {
    for copy in ["cp -a", "cp -r"] {
        let cluster = Cluster::with(0, 1);
        cluster.share(&[("a/plate", 9), ("b/plate", 9), ("gone", 9), ("kept", 9)]);
        shell(
            &cluster,
            &format!(
                "{copy} reel copy && echo note > copy/note && cd reel
            rm gone && mkdir c && echo later | tee a/plate c/plate"
            ),
        );
        cluster.admin().ok(FIRST);
        cluster.admin().ok(SECOND);
        let read = ["a/plate", "c/plate", "note"].map(|path| newest(&cluster, path));
        assert_eq!(read, ["later", "later", "note"]);
        assert_eq!(names(&cluster, "."), "a/ b/ c/ kept note");
    }
}

#[test]
fn a_folder_that_is_put_back_from_a_backup_leaves_what_it_had_taken_over() {
    for restore in
        ["rsync -a --delete backup/ reel", "rsync -a backup/ reel", "cp -r backup/. reel"]
    {
        let cluster = with_a_stale_folder();
        let admin = cluster.admin();
        write(cluster.path("copy/c/plate"), "a new shot");
        cluster.device("peer-1").ok(&format!("{SECOND} --wait"));
        shell(&cluster, "cp -a reel backup && rsync -a copy/ reel");
        admin.ok(&format!("{FIRST} --wait"));
        shell(&cluster, &format!("{restore} && echo note > reel/note"));
        admin.ok(FIRST);
        let read = ["a/plate", "c/plate", "note"].map(|path| newest(&cluster, path));
        assert_eq!(read, ["fixed", "a new shot", "note"], "after `{restore}`");
    }
}

#[test]
fn what_a_sole_owner_deleted_does_not_return_from_a_copy_that_never_published_it() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("b/plate", 9), ("kept", 9)]);
    let admin = cluster.admin();
    shell(&cluster, "echo secret > reel/bid && cp -a reel copy && mkdir bare && cp -a reel/* bare");
    for step in ["true", "mv reel/bid trash"] {
        shell(&cluster, step);
        admin.ok(FIRST);
    }
    for folder in ["copy", "bare"] {
        assert_conflict(&admin, &format!("share {folder} --name reel"), "`bid`");
    }
    // The folder that deleted it has seen that.
    shell(&cluster, "mv trash reel/bid");
    admin.ok(FIRST);
    assert_eq!(newest(&cluster, "bid"), "secret");
}

#[test]
fn a_folder_that_was_made_again_may_delete_with_a_path() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("sh1/a", 9), ("sh1/b", 9), ("sh1/c", 9), ("sh1/d", 9)]);
    shell(&cluster, "mv reel old && cp -a old reel && rm reel/sh1/b");
    cluster.admin().ok(&format!("{FIRST} --path sh1/b"));
    assert_eq!(names(&cluster, "sh1"), "a c d");
}

#[test]
fn owners_publish_separate_paths_at_once() {
    let cluster = Cluster::with(8, 1);
    cluster.share(&[("plates/1", 9)]);
    let nodes = Vec::from_iter((1..=8).map(|number| format!("peer-{number}")));
    cluster.admin().ok(&format!("owners reel --add {}", nodes.join(" ")));
    cluster.admin().ok(&format!("mirror add reel --to {} --path plates", nodes.join(" ")));
    let start = |node: &String| {
        write(cluster.path(format!("{node}/renders/{node}/1")), node);
        let line = format!("share {node} --name reel --path renders/{node}");
        Process::spawn(&mut cluster.device(node).command(&line))
    };
    for mut run in Vec::from_iter(nodes.iter().map(start)) {
        assert_eq!(eventually("it ends", || run.exit_code()), 0);
    }
    for node in nodes {
        assert_eq!(newest(&cluster, &format!("renders/{node}/1")), node);
    }
}

#[test]
fn old_bytes_are_known_whatever_their_date() {
    let cluster = two_owners();
    let second = cluster.device("peer-1");
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().ok(FIRST);
    shell(&cluster, "touch -d tomorrow copy/a/plate && mkdir bare && cp -a copy/* bare");
    assert_behind(&second, SECOND, "`a/plate`");
    assert_conflict(&second, "share bare --name reel", "`a/plate`");
    assert_eq!(newest(&cluster, "a/plate"), "fixed");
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
    assert_behind(&second, SECOND, "`a/plate`");
    write(cluster.path("copy/a/plate"), "mine");
    assert_conflict(&second, SECOND, "`a/plate`");
}

#[test]
fn a_version_that_cannot_be_listed_is_not_replaced_unasked() {
    let cluster = two_owners();
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().ok(FIRST);
    cluster.stop("admin");
    assert!(cluster.device("peer-1").refused(6, SECOND).contains("--allow-revert"));
    cluster.device("peer-1").refused(6, &format!("{SECOND} --allow-revert"));
    cluster.device("peer-1").ok(&format!("{SECOND} --allow-revert --delete-unseen"));
}

#[test]
fn modes_and_empty_folders_are_work_too() {
    let cluster = two_owners();
    cluster.device("peer-1").ok(SECOND);
    shell(&cluster, "chmod +x copy/kept && mkdir copy/out");
    cluster.device("peer-1").ok(&format!("{SECOND} --wait"));
    assert_behind(&cluster.admin(), FIRST, "`kept`, `out`");
    cluster.agent(1).ok(&format!("get {} first", cluster.grant(99)));
    shell(&cluster, "test -x first/kept && test -d first/out");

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
        assert!(question(&cluster.device("peer-1"), share).contains("was emptied"));
        assert_eq!(names(&cluster, "a"), "other plate shot/");
        cluster.device("peer-1").ok(&format!("{share} --delete"));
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
fn a_watch_of_the_old_folder_does_not_undo_the_new_one() {
    let cluster = two_owners();
    let (admin, line) = (cluster.admin(), format!("{FIRST} --watch"));
    let mut watch = admin.start(&line);
    write(cluster.path("copy/kept"), "final");
    admin.ok(SECOND);
    write(cluster.path("reel/b/.DS_Store"), "");
    eventually("it is published", || names(&cluster, "b").contains(".DS_Store").then_some(()));
    assert_eq!(newest(&cluster, "kept"), "final");

    watch.kill();
    admin.start(&line);
    assert_eq!(newest(&cluster, "kept"), "final", "also if it is restarted");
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
fn a_path_does_not_depend_on_the_devices_own_mirror() {
    let cluster = two_owners();
    let (second, share) = (cluster.device("peer-1"), format!("{SECOND} --path b"));
    write(cluster.path("copy/b/plate"), "as no mirror");
    second.ok(&format!("{share} --wait"));
    cluster.admin().ok(&format!("{FIRST} --wait"));
    cluster.stop("peer-1");
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().run(FIRST);
    write(cluster.path("copy/b/plate"), "as a mirror that is behind");
    second.ok(&format!("{share} --allow-unmirrored"));
    cluster.restart("peer-1");
    assert_eq!(
        [newest(&cluster, "a/plate"), newest(&cluster, "b/plate")],
        ["fixed", "as a mirror that is behind"]
    );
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
    admin.ok("share exact --name reel");
    for stale in [FIRST, never_published] {
        assert_behind(&admin, stale, "`a/plate`");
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
    let (admin, library) = (cluster.admin(), "homes/admin/library");
    shell(&cluster, &format!("mkdir snapshot && cp -a reel {library} snapshot"));
    cluster.device("peer-1").ok(SECOND);
    write(cluster.path("copy/a/plate"), "fixed");
    cluster.device("peer-1").ok(SECOND);
    shell(&cluster, "cp -a copy/. reel");
    admin.ok(&format!("{FIRST} --wait"));
    cluster.stop("admin");
    shell(
        &cluster,
        &format!("rm -r reel {library} && mv snapshot/reel . && mv snapshot/library {library}"),
    );
    cluster.restart("admin");
    for options in ["", " --path a"] {
        assert_eq!(admin.once_available(&format!("{FIRST}{options}")).code, 0);
    }
    admin.start(&format!("{FIRST} --watch"));
    assert_eq!(newest(&cluster, "a/plate"), "fixed");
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
        shell(&cluster, "cp -a good/* reel && rm -r reel/bids");
        first.ok(&format!("{FIRST} --wait"));
        let told = second.refused(2, SECOND);
        assert!(told.contains("to `a/plate`, `b/plate`, `bids/bid` in"), "{told}");

        // An owner may take back its own change, whoever has published since.
        shell(&cluster, "cp -a good/* copy && rm -r copy/bids && touch copy/own");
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
    assert!(admin.refused(2, &end).contains("`a/plate`"));
    shell(&cluster, "cp copy/a/plate reel/a");
    admin.ok(&end);
    assert_eq!(
        [newest(&cluster, "a/plate"), newest(&cluster, "kept")],
        ["fixed", "changed meanwhile"]
    );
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
fn a_copy_changes_only_what_it_has_seen() {
    let cluster = with_a_fix_taken_over();
    let (admin, stick) = (cluster.admin(), "share stick --name reel");
    // Sharing it, or a part, does not make it pass for current.
    for options in [" --path b", "", " --path a"] {
        admin.ok(&format!("{stick}{options}"));
    }
    write(cluster.path("stick/a/plate"), "an edit of the old plate");
    for options in ["", " --path a", " --watch"] {
        assert_conflict(&admin, &format!("{stick}{options}"), "`a/plate`");
    }
    assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "kept")], ["fixed", "own"]);

    for (from, take) in [("reel", "one"), ("one", "two")] {
        let edit = format!("echo {take} | tee kept a/plate b/new && rm -f b/plate");
        shell(&cluster, &format!("cp -a {from} {take} && cd {take} && {edit}"));
        admin.ok(&format!("share {take} --name reel"));
        assert_eq!(["kept", "a/plate", "b/new"].map(|it| newest(&cluster, it)), [take; 3]);
    }
    assert_eq!(names(&cluster, "b"), "new");
}

#[test]
fn a_folder_that_was_renamed_keeps_its_base() {
    let cluster = with_a_fix_taken_over();
    shell(&cluster, "mv reel renamed && echo again > renamed/a/plate");
    cluster.admin().ok("share renamed --name reel");
    assert_eq!(newest(&cluster, "a/plate"), "again");
}

#[test]
fn work_that_is_taken_over_from_the_devices_own_version_is_no_licence_either() {
    let cluster = with_a_stale_folder();
    let admin = cluster.admin();
    shell(&cluster, "touch reel/b/own && cp -a copy exact && cp -a reel/b exact");
    admin.ok(&format!("{FIRST} --path b"));
    admin.ok("share exact --name reel");
    assert_behind(&admin, FIRST, "`a/plate`");
    assert_eq!(newest(&cluster, "a/plate"), "fixed");
}

#[test]
fn a_retake_from_a_new_folder_replaces_a_frame_only_when_asked() {
    let cluster = each_with_its_own_path();
    for take in ["one", "two", "three"] {
        write(cluster.path(format!("{take}/b/render/frame")), take);
        let mut line = format!("share {take} --name reel --path b/render --wait");
        if take != "one" {
            assert_conflict(&cluster.device("peer-1"), &line, "`b/render/frame`");
            line += " --allow-revert";
        }
        cluster.device("peer-1").ok(&line);
        assert_eq!(newest(&cluster, "b/render/frame"), take);
    }
}

/// More than the group lists.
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
    shell(&cluster, "mkdir bare && cp -a copy/* bare");
    let own = format!("{SECOND} --path c");
    for _ in ["as a new owner", "once it has published"] {
        assert_conflict(&second, "share bare --name reel --path b", "`b/plate`");
        assert!(question(&second, &format!("{SECOND} --path b")).contains("publish `b/plate`"));
        second.ok(&own);
    }
    assert_eq!(names(&cluster, "."), "a/ c/ kept log");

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
    assert!(told.contains("`a/plate`"), "{told}");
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
        second.ok(&format!("{SECOND} --path b --wait --delete"));
    }
    second.ok("prune reel --keep 1");
    assert!(admin.refused(2, FIRST).contains("to `b/secret` in"));
}

#[test]
fn what_was_taken_back_in_pruned_versions_does_not_return_from_a_copy_by_hand() {
    for (copy, is_a_mirror) in [("cp -a", true), ("cp", true), ("cp", false)] {
        let cluster = two_owners();
        let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
        second.ok(&format!("{SECOND} --wait"));
        admin.ok(&format!("{FIRST} --wait"));
        if !is_a_mirror {
            admin.ok("mirror remove reel --to peer-1");
        }
        shell(&cluster, "cp reel/b/plate good && echo secret | tee reel/b/bid reel/b/plate");
        admin.await_any_mirrors(FIRST);
        shell(
            &cluster,
            &format!("{copy} reel/b/* copy/b && rm reel/b/bid && cp good reel/b/plate"),
        );
        write(cluster.path("copy/b/own"), "made here");
        for take in ["one", "two"] {
            write(cluster.path("reel/a/plate"), take);
            admin.await_any_mirrors(FIRST);
            admin.ok("prune reel --keep 1");
        }
        shell(&cluster, "touch copy/b/bid");
        for options in ["", " --path b", " --path b/bid --path b/plate"] {
            assert_conflict(&second, &format!("{SECOND}{options}"), "`b/bid`, `b/plate`");
        }
        second.ok(&format!("{SECOND} --path b/own"));
        second.ok(&format!("{SECOND} --path b/bid --allow-revert"));
        assert_eq!(names(&cluster, "b"), "bid own plate");
    }
}

#[test]
fn a_path_from_a_renamed_folder_leaves_the_rest_readable() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("b/deep/plate", 200_000), ("kept", 9)]);
    let admin = cluster.admin();
    write(cluster.path("job/c/frame"), "rendered");
    admin.ok("share job --name reel --path c");
    shell(&cluster, "mv reel renamed && cd renamed && mkdir c && echo new | tee a/plate c/frame");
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
    let ran = admin.run("share job --name reel --path c");
    assert!(ran.code == 0 && ran.stderr.contains("deleted `c/f.1.exr`, `c/frame`"), "{ran:?}");
    admin.ok("share renamed --name reel --path b");
    assert_eq!(names(&cluster, "."), "a/ kept");
}

#[test]
fn the_main_folder_does_not_drop_what_a_job_has_added() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("kept", 9)]);
    let admin = cluster.admin();
    write(cluster.path("job/c/frame"), "rendered");
    admin.ok("share job --name reel --path c");
    write(cluster.path("reel/a/plate"), "fixed");
    admin.ok(FIRST);
    assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "c/frame")], ["fixed", "rendered"]);
    for step in ["cp -a job/c reel", "rm -r reel/c"] {
        shell(&cluster, step);
        admin.ok(FIRST);
    }
    assert_eq!(names(&cluster, "."), "a/ kept");
}

#[test]
fn a_watch_outlasts_a_swap_that_it_may_not_publish() {
    let cluster = with_a_fix_taken_over();
    let mut watch = cluster.admin().command(&format!("{FIRST} --watch"));
    let mut watch = Process::start(watch.stderr(File::create(cluster.path("told")).unwrap()));
    shell(&cluster, "cp -a stick next && echo next > next/a/plate && mv reel old && mv next reel");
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
        write(cluster.path(old).join("more"), old);
        admin.refused(2, &format!("share {old} --name reel"));
    }
    shell(&cluster, "rm -r stick laptop");
    admin.ok("prune reel --keep 1");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {pinned} kept")), noise("kept", 9));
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
    cluster.admin().ok(&format!("{FIRST} --wait"));
    shell(&cluster, "mv reel aside && mkdir reel && cp -a stick/* reel");
    assert_conflict(&cluster.admin(), FIRST, "`a/plate`, `kept`");
    shell(&cluster, "rm -r reel && mv stick reel");
    assert_behind(&cluster.admin(), FIRST, "`a/plate`, `kept`");
    shell(&cluster, "rm -r reel && cp -a aside reel && echo new > reel/kept");
    cluster.admin().ok(FIRST);
    assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "kept")], ["fixed", "new"]);
}

#[test]
fn a_kill_at_any_sync_hides_no_later_edit_or_deletion() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("kept", 9)]);
    let source = r#"#include <signal.h>
        #include <stdlib.h>
        static int count;
        int fsync(int file) {
            return __sync_add_and_fetch(&count, 1) == atoi(getenv("LAST_SYNC")) ? raise(SIGKILL) : 0;
        }
        int fdatasync(int file) { return fsync(file); }"#;
    let (admin, library, mut outcomes) = (cluster.admin(), compiled(&cluster, source), Vec::new());
    for sync in 1.. {
        shell(&cluster, &format!("mv reel/a/other . && echo {sync} | tee reel/a/plate reel/a/new"));
        let mut run = admin.command(FIRST);
        run.env("LD_PRELOAD", &library).env("LAST_SYNC", sync.to_string());
        if run.output().unwrap().status.success() {
            break;
        }
        outcomes.push(names(&cluster, "a"));
        shell(
            &cluster,
            &format!("mv other reel/a && rm reel/a/new && echo {sync}b > reel/a/plate"),
        );
        admin.ok(FIRST);
        let now = [names(&cluster, "a"), newest(&cluster, "a/plate")];
        assert_eq!(now, ["other plate", &format!("{sync}b")], "after a kill at sync {sync}");
    }
    outcomes.dedup();
    assert_eq!(outcomes, ["other plate", "new plate"], "kills fell before and after it published");
}

#[test]
fn a_copy_with_no_record_brings_back_no_file_of_a_withdrawal_too_large_to_trace() {
    let cluster = Cluster::with(0, 1);
    let admin = cluster.admin();
    let secrets = 0..=countdown_model::limits::TRACES_PER_CALL;
    let last = format!("sh/secret/{}", secrets.end());
    secrets.for_each(|it| write(cluster.path(format!("reel/sh/secret/{it:04}")), "secret"));
    write(cluster.path("reel/sh/a"), "kept");
    admin.ok("share reel --name reel");
    shell(&cluster, &format!("mkdir copy; cd reel; cp --parents sh/a {last} ../copy"));
    shell(&cluster, "rm -r reel/sh/secret; echo new > copy/sh/b");
    admin.ok("share reel --name reel --allow-shrink");
    for _ in 0..2 {
        for part in ["", " --path sh"] {
            let told = admin.refused(2, &format!("share copy --name reel{part}"));
            assert!(told.contains(&last) && told.contains("--path"), "{told}");
        }
        admin.ok("share copy --name reel --path sh/b");
    }

    // A job, a fetched copy and the moved main folder add files as ever.
    admin.ok(&format!("get {} got", admin.ok("grant reel --to admin --reads 99")));
    shell(&cluster, "mkdir -p job/sh; cp -r reel moved; rm -r reel");
    for (folder, part) in [("job", " --path sh"), ("got", ""), ("moved", "")] {
        for take in [1, 2] {
            write(cluster.path(format!("{folder}/sh/{folder}{take}")), format!("{folder}{take}"));
            admin.ok(&format!("share {folder} --name reel{part}"));
        }
    }
    assert_eq!(names(&cluster, "sh"), "a b got1 got2 job1 job2 moved1 moved2");
}

#[test]
fn no_owner_brings_back_a_file_of_a_large_withdrawal_by_hand_or_by_naming_it() {
    let cluster = two_owners();
    let (first, second) = (cluster.admin(), cluster.device("peer-1"));
    second.ok(SECOND);
    let secrets = 0..=countdown_model::limits::TRACES_PER_CALL;
    let last = format!("secret/{}", secrets.end());
    secrets.for_each(|it| write(cluster.path(format!("reel/secret/{it:04}")), "secret"));
    first.ok(FIRST);
    shell(&cluster, "rm -r reel/secret");
    first.ok(&format!("{FIRST} --allow-shrink"));
    for folder in ["copy", "old", "reel"] {
        write(cluster.path(folder).join(&last), "secret");
    }
    for owner in [&first, &second] {
        for line in [SECOND, "share old --name reel --path secret"] {
            assert_conflict(owner, &format!("{line} --allow-shrink"), &format!("`{last}`"));
        }
    }
    first.ok(FIRST);
    assert_eq!(newest(&cluster, &last), "secret", "a folder may undo its own withdrawal");
}

#[test]
fn an_old_copy_is_known_by_its_files_outside_the_path_and_a_job_by_its_new_work() {
    let cluster = two_owners();
    let second = cluster.device("peer-1");
    shell(
        &cluster,
        "cd copy; rm -r .countdown; mkdir bids; echo bid > bids/1; touch -d yesterday bids/1",
    );
    write(cluster.path("reel/later"), "later");
    cluster.admin().ok(FIRST);
    pass_the_bound_on_traces(&cluster.admin());
    assert!(
        second.refused(2, &format!("{SECOND} --path bids")).contains("`bids/1` is new work or")
    );
    shell(
        &cluster,
        "mkdir -p job/sh; cp -a reel/a job; echo frame > job/sh/1; touch -d tomorrow job/sh/1",
    );
    second.ok("share job --name reel --path sh");
    second.ok(&format!("{SECOND} --path bids/1"));
}

/// Has the group drop every trace that `owner` has left so far.
pub fn pass_the_bound_on_traces(owner: &Device) {
    use countdown_model::limits::{TRACES_BY_DEVICE, TRACES_PER_CALL};

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = countdown_client::Client::open(&owner.home).unwrap();
        let share: countdown_model::Name = "reel".parse().unwrap();
        let version = client.share(share.clone()).await.unwrap().newest;
        let basis = client.basis(share.clone()).await.unwrap();
        for first in (0..TRACES_BY_DEVICE).step_by(TRACES_PER_CALL) {
            let announcement = countdown_client::Announcement {
                touched: Default::default(),
                reverts_to: None,
                share: share.clone(),
                basis: basis.clone(),
                version,
                excludes: basis.excludes.clone().unwrap(),
                has_only_part: false,
                replaced: (first..).take(TRACES_PER_CALL).collect(),
            };
            client.announce(announcement).await.unwrap();
        }
    });
}

#[test]
fn a_device_knows_what_it_withdrew_after_the_group_has_dropped_the_trace() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 9), ("b", 9), ("bid", 9)]);
    let admin = cluster.admin();
    shell(&cluster, "mkdir old && mv reel/bid old");
    admin.ok(FIRST);
    pass_the_bound_on_traces(&admin);
    assert_conflict(&admin, "share old --name reel --path bid", "`bid`");
    shell(&cluster, "mv old/bid reel");
    admin.ok(FIRST);
    assert_eq!(names(&cluster, "."), "a b bid");
}

#[test]
fn another_owner_knows_what_was_withdrawn_after_the_group_has_dropped_the_trace() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 9), ("b", 9), ("bid", 9)]);
    let (admin, other) = (cluster.admin(), cluster.agent(1));
    shell(&cluster, "mkdir old && mv reel/bid old && echo new > old/new");
    admin.ok(FIRST);
    pass_the_bound_on_traces(&admin);
    admin.ok("owners reel --add agent-1");
    assert_conflict(&other, "share old --name reel --path bid", "`bid`");
    assert_eq!(other.json("share old --name reel --path new")["files"], 3);
}

#[test]
fn a_folder_may_undo_its_own_edit_after_a_holders_get() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 9), ("b", 900)]);
    shell(&cluster, "cp reel/a first && echo second > reel/a");
    cluster.admin().ok(FIRST);
    cluster.agent(1).ok(&format!("get {} reel --replace", cluster.grant(99)));
    shell(&cluster, "cp first reel/a");
    assert_eq!(cluster.admin().json(FIRST)["number"], 3);
}
