//! A file that is fetched back from an earlier version is published, or `share` fails and names it.

use crate::common::{Cluster, Ran, eventually};
use crate::folder_in_use::names;
use crate::reverts::{assert_behind, newest};
use crate::true_copies::shell;

const SHARE: &str = "share reel --name reel";

/// Also gives a capability of `holder` for the first version's `sh`. A mirror holds that.
fn with_a_first_version(holder: &str) -> (Cluster, String) {
    let cluster = Cluster::with(1, 1);
    shell(
        &cluster,
        "mkdir -p reel/sh; cd reel; for it in a b c sh/1 sh/2; do echo $it > $it; done; seq 9 > a",
    );
    cluster.admin().ok(SHARE);
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = cluster.admin().ok(&format!("grant reel --to {holder} --path sh --reads 99"));
    (cluster, cap)
}

#[test]
fn a_shot_or_a_take_that_is_fetched_back_is_published_whoever_fetched_it() {
    for holder in ["admin", "agent-1"] {
        for (slip, repair) in [("rm -r reel/sh", "true"), ("echo bad > reel/sh/1", "rm reel/sh/1")]
        {
            for options in [" --wait", " --path sh --wait"] {
                let (cluster, cap) = with_a_first_version(holder);
                shell(&cluster, slip);
                cluster.admin().ok(&format!("{SHARE} --wait"));
                shell(&cluster, repair);
                (0..2).for_each(|_| drop(cluster.device(holder).ok(&format!("get {cap} reel"))));
                cluster.admin().ok(&format!("{SHARE}{options}"));
                assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2", "sh/1"]);
            }
        }
    }
}

#[test]
fn so_it_is_under_a_watch() {
    let (cluster, cap) = with_a_first_version("admin");
    let _watch = cluster.admin().start(&format!("{SHARE} --watch"));
    shell(&cluster, "rm -r reel/sh");
    eventually("it has gone", || (names(&cluster, "") == "a b c").then_some(()));
    cluster.admin().ok(&format!("get {cap} reel"));
    eventually("it is back", || (names(&cluster, "") == "a b c sh/").then_some(()));
    eventually("it is whole", || (names(&cluster, "sh") == "1 2").then_some(()));
}

#[test]
fn what_another_owner_took_away_comes_back_only_as_the_refusal_advises() {
    // The folder that fetches, and the options with which it is shared.
    for (folder, options) in [("new", ""), ("new", " --path sh"), ("laptop", ""), ("reel", "")] {
        for slip in ["rm other/sh/1", "echo bad > other/sh/1"] {
            let (cluster, cap) = with_a_first_version("admin");
            let admin = cluster.admin();
            shell(&cluster, &format!("cp -a reel other; {slip}"));
            admin.ok("owners reel --add peer-1");
            cluster.device("peer-1").ok("share other --name reel --wait");
            if folder != "new" {
                shell(&cluster, "rm reel/sh/1");
                let now = admin.ok("grant reel --to admin --reads 99");
                admin.ok(&format!("get {now} {folder}"));
                admin.ok(&format!("share {folder} --name reel"));
                shell(&cluster, &format!("rm -f {folder}/sh/1"));
            }
            admin.ok(&format!("get {cap} {folder}"));
            let line = format!("share {folder} --name reel");
            for _ in 0..2 {
                let Ran { code, stderr: told, .. } = admin.run(&format!("{line}{options}"));
                assert_eq!(code, 2, "{folder}{options} after `{slip}`: {told}");
                assert!(told.contains("`sh/1`") && told.contains("--allow-revert"), "{told}");
            }
            admin.ok(&format!("{line} --allow-revert --path sh/1"));
            assert_eq!(newest(&cluster, "sh/1"), "sh/1");
            admin.ok(&format!("{line}{options}"));
        }
    }
}

#[test]
fn a_job_that_was_given_an_earlier_version_is_only_behind() {
    let (cluster, cap) = with_a_first_version("admin");
    shell(&cluster, "echo fixed > reel/sh/1");
    cluster.admin().ok(SHARE);
    for frame in [3, 4] {
        shell(&cluster, "rm -rf job/sh");
        cluster.admin().ok(&format!("get {cap} job"));
        shell(&cluster, &format!("echo {frame} > job/sh/{frame}"));
        for _ in 0..2 {
            let ran = cluster.admin().run("share job --name reel --path sh --keep-deleted --wait");
            assert!(ran.code == 0 && ran.stderr.contains("behind at `sh/1`"), "{ran:?}");
        }
    }
    assert_behind(&cluster.admin(), SHARE, "`sh/3`, `sh/4`");
    assert_eq!(newest(&cluster, "sh/1"), "fixed");
}

#[test]
fn a_jobs_next_task_does_not_undo_its_last_by_fetching_the_same_version() {
    for holder in ["admin", "agent-1"] {
        for (change, left) in [("rm job/sh/1", "2 3"), ("echo retake > job/sh/1", "1 2 3")] {
            let (cluster, cap) = with_a_first_version(holder);
            let (admin, line) = (cluster.admin(), "share job --name reel --path sh");
            admin.ok(&format!("get {} job", admin.ok("grant reel --to admin --reads 99")));
            shell(&cluster, change);
            admin.ok(&format!("{line} --delete --wait"));
            shell(&cluster, "rm -r job/sh");
            cluster.device(holder).ok(&format!("get {cap} job"));
            shell(&cluster, "echo 3 > job/sh/3");
            for _ in 0..2 {
                let Ran { code, stderr: told, .. } = admin.run(&format!("{line} --keep-deleted"));
                assert!(code == 2 && told.contains("did not publish `sh/1`"), "{change}: {told}");
                assert_eq!(names(&cluster, "sh"), left);
                assert!(left == "2 3" || newest(&cluster, "sh/1") == "retake");
            }
            admin.ok("share job --name reel --path sh/1 --allow-revert");
            assert_eq!(newest(&cluster, "sh/1"), "sh/1");
            admin.ok(line);
        }
    }
}

#[test]
fn a_job_may_be_given_versions_in_any_order() {
    let (cluster, first) = with_a_first_version("admin");
    let admin = cluster.admin();
    shell(&cluster, "echo fixed > reel/sh/1");
    admin.ok(&format!("{SHARE} --wait"));
    let second = admin.ok("grant reel --to admin --path sh --reads 99");
    for (frame, cap) in [(3, second), (4, first)] {
        shell(&cluster, "rm -rf job/sh");
        admin.ok(&format!("get {cap} job"));
        shell(&cluster, &format!("echo {frame} > job/sh/{frame}"));
        admin.ok("share job --name reel --path sh --keep-deleted --wait");
    }
    assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2 3 4", "fixed"]);
}

#[test]
fn a_whole_earlier_version_brings_back_no_deleted_file_unless_that_is_named() {
    for name in ["admin", "agent-1"] {
        let (cluster, _) = with_a_first_version(name);
        let (admin, holder) = (cluster.admin(), cluster.device(name));
        let grant = |more| admin.ok(&format!("grant reel --to {name} --reads 99{more}"));
        let cap = grant("");
        shell(&cluster, "rm reel/b reel/c");
        admin.ok(&format!("{SHARE} --wait"));
        let told = holder.refused(2, &format!("get {cap} reel"));
        assert!(told.contains("2 files") && told.contains("--path"), "{told}");
        holder.ok(&format!("get {} reel", grant("")));
        admin.ok(SHARE);
        assert_eq!(names(&cluster, ""), "a sh/");
        holder.ok(&format!("get {cap} elsewhere"));
        holder.ok(&format!("get {cap} reel --path b"));
        admin.ok(SHARE);
        assert_eq!(names(&cluster, ""), "a b sh/");

        // Another folder's new file may have a deleted one's name.
        shell(&cluster, "mkdir other; echo new > other/c");
        admin.ok("share other --name reel --path c");
        holder.ok(&format!("get {} reel", grant(" --follow")));
        assert!(cluster.path("reel/c").exists());
    }
}

#[test]
fn a_copy_of_a_deleted_file_is_still_held_after_the_folder_has_caught_up() {
    let (cluster, _) = with_a_first_version("admin");
    let (admin, line) = (cluster.admin(), "share laptop --name reel");
    let fetch = || {
        admin.ok(&format!("get {} laptop --delete", admin.ok("grant reel --to admin --reads 99")))
    };
    fetch();
    shell(&cluster, "rm reel/b; cp laptop/b laptop/copy");
    admin.ok(&format!("{SHARE} --wait"));
    for catches_up in [false, true, false] {
        if catches_up {
            fetch();
        }
        let Ran { code, stderr: told, .. } = admin.run(line);
        assert!(code == 2 && told.contains("did not publish `copy`"), "{told}");
        assert_eq!(names(&cluster, ""), "a c sh/");
    }
    admin.ok(&format!("{line} --allow-revert --path copy"));
    admin.ok(line);
    assert_eq!(names(&cluster, ""), "a c copy sh/");
}

#[test]
fn the_advice_for_a_folder_under_the_wrong_name_does_not_expose_it() {
    let (cluster, _) = with_a_first_version("admin");
    shell(&cluster, "mkdir rival; echo secret > rival/bid");
    let told = cluster.admin().refused(2, "share rival --name reel");
    assert!(told.contains("--name") && !told.contains("--allow-shrink"), "{told}");
    assert_eq!(names(&cluster, ""), "a b c sh/");
    cluster.admin().ok("share rival --name reel --path bid");
    assert_eq!(names(&cluster, ""), "a b bid c sh/");
}
