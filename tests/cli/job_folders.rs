//! A sole owner's jobs publish shots from folders of their own, beside the project's main folder.

use std::fs::{self, File};

use crate::common::{Cluster, Process, eventually, skip, write};
use crate::folder_in_use::names;
use crate::reverts::newest;
use crate::true_copies::shell;

const FORGET_BASES: &str = "rm homes/admin/library/shares/reel/bases";

fn share(words: &str) -> String {
    format!("share {words} --name reel")
}

/// A job has added `shots/2`, and redone `shots/1/f`. `reel` has neither.
fn with_a_job() -> Cluster {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("shots/1/f", 9), ("kept", 9)]);
    for path in ["1/f", "2/f", "2/g"] {
        write(cluster.path(format!("job/shots/{path}")), "first");
    }
    cluster.admin().ok(&share("job --path shots"));
    cluster
}

#[test]
fn a_copy_of_the_main_folder_does_not_undo_a_job() {
    let cluster = with_a_job();
    let admin = cluster.admin();
    shell(&cluster, "cp -a reel copy && echo fixed > copy/a/plate");
    for _ in ["as a stranger", "once a path of it was shared"] {
        for words in ["copy", "copy --path shots", "copy --watch"] {
            let told = admin.refused(2, &share(words));
            assert!(told.contains("to `shots/1/f`, `shots/2/f`, `shots/2/g` in"), "{told}");
        }
        admin.ok(&share("copy --path a"));
    }
    shell(&cluster, "cp -a job/shots copy");
    admin.ok(&share("copy"));

    // The job's work is now the project's.
    shell(&cluster, "cp -a copy next && rm next/shots/2/g");
    admin.ok(&share("next"));
    assert_eq!(names(&cluster, "shots/2"), "f");
}

#[test]
fn nor_does_an_older_copy_pass_for_a_new_take() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("sh/1", 9), ("sh/cut", 9), ("kept", 9)]);
    let admin = cluster.admin();
    shell(&cluster, "touch -d yesterday reel/sh/* && cp -a reel old");
    shell(&cluster, "echo second > reel/sh/1 && rm reel/sh/cut");
    admin.ok(&share("reel"));
    shell(&cluster, "mkdir -p job/sh && echo third | tee job/sh/1 job/sh/2");
    admin.ok(&share("job --path sh"));
    assert!(admin.refused(2, &share("old --path sh")).contains("to `sh/1`, `sh/2` in"));
}

#[test]
fn the_main_folder_does_not_drop_the_shot_that_a_share_began_with() {
    let cluster = Cluster::with(0, 1);
    let admin = cluster.admin();
    shell(&cluster, "mkdir -p job/shots/4 reel/shots/1 && touch job/shots/4/f reel/shots/1/f");
    admin.ok(&share("job --path shots/4"));
    for words in ["reel", "reel --path shots"] {
        assert!(admin.refused(2, &share(words)).contains("to `shots/4/f` in"));
    }
    shell(&cluster, "cp -a job/shots reel && echo edited > reel/shots/4/f");
    admin.ok(&share("reel"));
}

#[test]
fn a_folder_that_takes_a_jobs_name_needs_a_take_to_replace_its_shot() {
    let cluster = with_a_job();
    // A disk that keeps no times of birth cannot tell them apart.
    if fs::metadata(cluster.path("job")).unwrap().created().is_err() {
        return skip("a disk that keeps times of birth");
    }
    let (admin, job) = (cluster.admin(), share("job --path shots --allow-shrink"));
    shell(&cluster, "mv job done && mkdir job");
    assert!(admin.refused(2, &job).contains("this folder has no `shots`"));
    shell(&cluster, "mkdir -p job/shots/2");
    assert!(admin.refused(2, &job).contains("`shots/2/f`"));
    write(cluster.path("job/shots/2/f"), "second");
    admin.ok(&job);
}

#[test]
fn a_copy_that_has_the_jobs_work_may_change_the_rest() {
    let cluster = with_a_job();
    shell(&cluster, "cp -a reel copy && cp -a job/shots copy && rm copy/a/other");
    cluster.admin().ok(&share("copy"));
    assert_eq!(names(&cluster, "a"), "plate");
}

#[test]
fn a_new_folder_may_bring_a_new_take_and_a_shorter_one_for_the_jobs_very_paths() {
    let cluster = with_a_job();
    let admin = cluster.admin();
    for path in ["two/shots/1/f", "two/shots/2/f", "three/shots/2/f"] {
        write(cluster.path(path), path);
    }
    assert!(admin.refused(2, &share("two --path shots/2")).contains("to `shots/2/g` in"));
    admin.ok(&share("two --path shots"));
    admin.ok(&share("three --path shots/2"));
    assert_eq!(
        [names(&cluster, "shots/2"), newest(&cluster, "shots/2/f")],
        ["f", "three/shots/2/f"]
    );
}

#[test]
fn a_jobs_folder_may_redo_a_shot_that_it_never_had_but_only_with_a_later_file() {
    let cluster = with_a_job();
    let admin = cluster.admin();
    write(cluster.path("other/edit/cut"), "first");
    admin.ok(&share("other --path edit"));
    shell(&cluster, "mkdir job/edit && echo second > job/edit/cut");
    shell(&cluster, "touch -d yesterday job/edit/cut");
    assert!(admin.refused(2, &share("job --path edit")).contains("to `edit/cut` in"));
    shell(&cluster, "touch job/edit/cut");
    admin.ok(&share("job --path edit"));
    assert_eq!(newest(&cluster, "edit/cut"), "second");

    // The main folder has had this file, so two folders have changed it.
    shell(&cluster, "echo third > reel/shots/1/f");
    assert!(admin.refused(2, &share("reel --path shots/1")).contains("to `shots/1/f` in"));
}

#[test]
fn what_a_job_published_with_release_0_4_is_not_undone() {
    let changes = [("true", "reel"), ("mv reel moved", "moved"), ("cp -a reel copy", "copy")];
    for (change, main) in changes {
        let cluster = with_a_job();
        let admin = cluster.admin();
        shell(&cluster, &format!("{FORGET_BASES} && {change}"));
        let told = admin.refused(2, &share(main));
        assert!(told.contains("to `shots/1/f`, `shots/2/f`, `shots/2/g` in"), "{told}");
        shell(&cluster, &format!("cp -a job/shots {main}"));
        for step in ["true", &format!("rm {main}/a/other {main}/shots/2/g")] {
            shell(&cluster, step);
            admin.ok(&share(main));
        }
    }
}

#[test]
fn each_folder_of_release_0_4_goes_on_with_its_own_files() {
    let cluster = with_a_job();
    let admin = cluster.admin();
    shell(&cluster, &format!("{FORGET_BASES} && rm job/shots/2/g reel/a/other"));
    shell(&cluster, "echo later > reel/shots/1/f");
    assert!(admin.refused(2, &share("reel --path shots/1")).contains("to `shots/1/f` in"));
    admin.ok(&share("job --path shots"));
    shell(&cluster, "cp -a job/shots reel && touch -d yesterday reel/delivered");
    admin.ok(&share("reel"));
    assert_eq!([names(&cluster, "a"), names(&cluster, "shots/2")], ["plate", "f"]);
}

#[test]
fn a_watch_of_the_main_folder_waits_for_a_jobs_shot() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("kept", 9)]);
    let mut watch = cluster.admin().command(&share("reel --watch"));
    let mut watch = Process::start(watch.stderr(File::create(cluster.path("told")).unwrap()));
    write(cluster.path("job/c/frame"), "rendered");
    cluster.admin().ok(&share("job --path c"));
    write(cluster.path("reel/a/new"), "");
    let told = || fs::read_to_string(cluster.path("told")).unwrap();
    eventually("the watch refuses", || told().contains("to `c/frame` in").then_some(()));
    shell(&cluster, "cp -a job/c reel");
    eventually("it goes on", || {
        assert!(watch.is_running(), "{}", told());
        names(&cluster, "a").contains("new").then_some(())
    });
    assert_eq!(newest(&cluster, "c/frame"), "rendered");
}
