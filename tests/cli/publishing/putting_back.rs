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
fn the_advice_for_a_folder_under_the_wrong_name_does_not_expose_it() {
    let (cluster, _) = with_a_first_version("admin");
    shell(&cluster, "mkdir rival; echo secret > rival/bid");
    let told = cluster.admin().refused(2, "share rival --name reel");
    assert!(told.contains("--name") && !told.contains("--allow-shrink"), "{told}");
    assert_eq!(names(&cluster, ""), "a b c sh/");
    cluster.admin().ok("share rival --name reel --path bid");
    assert_eq!(names(&cluster, ""), "a b bid c sh/");
}
