//! A sole owner's jobs publish shots from folders of their own, beside the project's main folder.

use std::fs::{self, File};

use crate::common::{Cluster, Process, Ran, eventually, write};
use crate::folder_in_use::names;
use crate::reverts::{assert_behind, assert_conflict, question};
use crate::true_copies::shell;
use crate::watching::in_namespace;

fn share(words: &str) -> String {
    format!("share {words} --name reel")
}

/// With one owner, a file is readable as soon as `share` has ended.
#[track_caller]
fn newest(cluster: &Cluster, path: &str) -> String {
    cluster.agent(1).ok(&format!("cat {} {path}", cluster.grant(9)))
}

/// A job has added `shots/2`, and redone `shots/1/f`. `reel` has neither.
fn with_a_job() -> Cluster {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("shots/1/f", 9), ("kept", 9)]);
    for path in ["1/f", "2/f", "2/g"] {
        write(cluster.path(format!("job/shots/{path}")), "first");
    }
    cluster.admin().ok(&share("job --path shots --allow-revert"));
    cluster
}

#[track_caller]
fn assert_has_the_jobs_work(cluster: &Cluster) {
    assert_eq!(
        ["1/f", "2/f", "2/g"].map(|it| newest(cluster, &format!("shots/{it}"))),
        ["first"; 3]
    );
}

#[test]
fn tasks_that_share_a_shot_each_add_their_frames() {
    for peers in [1, 0] {
        let cluster = Cluster::with(peers, 1);
        cluster.share(&[("plates/1", 9), ("plates/2", 9)]);
        let admin = cluster.admin();
        if peers > 0 {
            admin.ok("mirror add reel --to peer-1");
        }
        // The last two use one scratch folder in turn.
        for (task, frames) in [("one", "1 2 3"), ("two", "4 5"), ("two", "6")] {
            let render =
                format!("for it in {frames}; do echo $it > {task}/renders/sh010/$it; done");
            shell(&cluster, &format!("rm -rf one two; mkdir -p {task}/renders/sh010; {render}"));
            let ran = admin.run(&share(&format!("{task} --path renders/sh010 --wait")));
            assert_eq!(ran.code, if peers > 0 { 0 } else { 6 }, "{}", ran.stderr);
        }
        admin.ok("prune reel --keep 1");
        assert_eq!(names(&cluster, "renders/sh010"), "1 2 3 4 5 6");
        for frame in if peers > 0 { 1..=6 } else { 6..=6 } {
            assert_eq!(newest(&cluster, &format!("renders/sh010/{frame}")), frame.to_string());
        }
    }
}

#[test]
fn so_do_tasks_in_a_scratch_folder_that_is_only_emptied() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plates/1", 9), ("plates/2", 9)]);
    let admin = cluster.admin();
    admin.ok("mirror add reel --to peer-1");
    for frames in ["1 2 3", "3 4", "5"] {
        let render = format!("for it in {frames}; do echo $it > job/sh/$it; done");
        shell(&cluster, &format!("rm -rf job/*; mkdir -p job/sh; {render}"));
        let ran = admin.run(&share("job --path sh --wait"));
        assert_eq!(ran.code, if frames == "1 2 3" { 0 } else { 2 }, "{ran:?}");
    }
    admin.ok(&share("job --path sh --wait --keep-deleted"));
    admin.ok(&share("job --path sh --wait"));
    admin.ok("prune reel --keep 1");
    for frame in 1..=5 {
        assert_eq!(newest(&cluster, &format!("sh/{frame}")), frame.to_string());
    }
}

/// `job` has three frames and a scene file, and has not been shared.
fn with_a_scratch_folder() -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(&["1", "2", "3", "4", "5", "6"].map(|plate| (plate, 9)));
    cluster.admin().ok("mirror add reel --to peer-1");
    shell(&cluster, "mkdir -p job/sh; for it in 1 2 3 scene; do echo $it > job/sh/$it; done");
    cluster
}

#[track_caller]
fn assert_asks(cluster: &Cluster, words: &str) {
    assert!(question(&cluster.admin(), &share(words)).contains("with --delete to delete that"));
}

#[test]
fn a_task_that_rendered_nothing_deletes_no_frames_unless_it_is_told_to() {
    for task in ["true", "mkdir job/sh", "mkdir job/sh; echo scene > job/sh/scene"] {
        let cluster = with_a_scratch_folder();
        let (admin, job) = (cluster.admin(), share("job --path sh"));
        admin.ok(&format!("{job} --wait"));
        write(cluster.path("other/sh/9"), "9");
        admin.ok(&share("other --path sh"));
        shell(&cluster, &format!("rm -r job/*; {task}"));
        for option in ["", "", " --allow-shrink"] {
            assert!(question(&admin, &format!("{job}{option}")).contains("with --delete"));
        }
        assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2 3 9 scene", "1"]);
        admin.ok(&format!("{job} --delete"));
        assert_eq!(names(&cluster, "sh"), if task.contains("scene") { "9 scene" } else { "9" });
    }
}

#[test]
fn a_scratch_folder_that_was_once_shared_whole_deletes_no_frames_either() {
    let cluster = with_a_scratch_folder();
    cluster.admin().ok(&share("job --allow-shrink --wait"));
    shell(&cluster, "rm -r job/*; mkdir job/sh; echo 4 > job/sh/4");
    assert_asks(&cluster, "job --path sh --wait");
    assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2 3 4 scene", "1"]);
}

#[test]
fn nor_does_an_emptied_job_that_leaves_out_its_path() {
    let cluster = with_a_scratch_folder();
    cluster.admin().ok(&share("job --path sh --wait"));
    shell(&cluster, "rm -r job/*");
    assert!(question(&cluster.admin(), &share("job")).contains("was emptied"));
    shell(&cluster, "mkdir job/sh; echo 4 > job/sh/4");
    assert_asks(&cluster, "job");
    assert_eq!(names(&cluster, "sh"), "1 2 3 4 scene");
    cluster.admin().ok(&share("job --delete-unseen --path sh/2"));
    assert_eq!(names(&cluster, "sh"), "1 3 4 scene");
}

#[test]
fn a_shorter_retake_does_not_empty_a_shares_only_folder() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("sh/1", 2), ("sh/2", 2), ("sh/3", 2)]);
    shell(&cluster, "rm reel/sh/*; for it in 1 2; do echo $it > reel/sh/$it; done");
    cluster.admin().ok(&share("reel --path sh"));
    assert_eq!(names(&cluster, "sh"), "1 2");
}

#[test]
fn a_jobs_exclude_is_no_loss() {
    let cluster = with_a_scratch_folder();
    shell(&cluster, "for it in a b c; do echo $it > job/sh/$it.tmp; done");
    cluster.admin().ok(&share("job --path sh"));
    shell(&cluster, "echo 4 > job/sh/3");
    cluster.admin().ok(&share("job --path sh --exclude *.tmp"));
    assert_eq!(names(&cluster, "sh"), "1 2 3 scene");
    shell(&cluster, "rm job/sh/1");
    cluster.admin().ok(&share("job --path sh/1"));
    assert_eq!(names(&cluster, "sh"), "2 3 scene");
}

#[test]
fn but_it_hides_no_loss_of_the_same_run() {
    let cluster = with_a_scratch_folder();
    shell(&cluster, "for it in a b c; do echo $it > job/sh/$it.tmp; done");
    cluster.admin().ok(&share("job --path sh --wait"));
    shell(&cluster, "rm job/sh/1");
    let line = share("job --path sh --exclude *.tmp");
    assert!(question(&cluster.admin(), &line).contains("`sh/1`"));
    assert_eq!(names(&cluster, "sh"), "1 2 3 scene");
    cluster.admin().ok(&format!("{line} --delete"));
    assert_eq!(names(&cluster, "sh"), "2 3 scene");
}

#[test]
fn nor_are_its_renames_under_a_watch() {
    let cluster = with_a_scratch_folder();
    shell(&cluster, "cd job/sh; mkdir take; mv 1 2 3 take");
    cluster.admin().ok(&share("job --path sh"));
    let watch = cluster.admin().start(&share("job --path sh --watch"));
    shell(&cluster, "mkdir next; echo 4 > next/4");
    let (pid, renames) =
        (watch.pid().as_raw_nonzero(), "mv job/sh/take job/sh/old; mv next job/sh/take");
    shell(&cluster, &format!("kill -STOP {pid}; {renames}; kill -CONT {pid}"));
    let is_renamed = || names(&cluster, "sh/take") == "4" && names(&cluster, "sh/old") == "1 2 3";
    eventually("the old names have gone", || is_renamed().then_some(()));
}

#[test]
fn a_jobs_watch_leaves_deletions_to_a_plain_share_however_slowly_its_folder_is_emptied() {
    for emptying in ["rm -r job/*; mkdir job/sh", "rm job/sh/2"] {
        let cluster = with_a_scratch_folder();
        cluster.admin().ok(&share("job --path sh --wait"));
        let mut watch = cluster.admin().command(&share("job --path sh --watch"));
        let _watch = Process::start(watch.stderr(File::create(cluster.path("told")).unwrap()));
        let delete = |frame: &str| {
            shell(&cluster, &format!("rm job/{frame}"));
            let told = || fs::read_to_string(cluster.path("told")).unwrap();
            eventually("it is named", || {
                told().contains(&format!("watch keeps `{frame}`")).then_some(())
            });
        };
        delete("sh/3");
        assert_eq!(names(&cluster, "sh"), "1 2 3 scene");
        cluster.admin().ok(&share("job --path sh --delete"));
        assert_eq!(names(&cluster, "sh"), "1 2 scene");
        eventually("the watch has seen the answer", || {
            let told = fs::read_to_string(cluster.path("told")).unwrap();
            told.contains("no longer in trouble").then_some(())
        });

        delete("sh/1");
        shell(&cluster, &format!("{emptying}; echo 4 > job/sh/4"));
        eventually("it goes on", || names(&cluster, "sh").contains('4').then_some(()));
        assert_asks(&cluster, "job --path sh --wait");
        assert_eq!(names(&cluster, "sh"), "1 2 4 scene");
    }
}

#[test]
fn a_jobs_watch_takes_no_lost_frame_for_a_rename_of_an_equal_one() {
    for (change, lost) in [("rm 1", "1"), ("mv 2 4; rm 1 3", "3")] {
        let cluster = with_a_scratch_folder();
        shell(&cluster, "cd job/sh; echo black | tee 1 2 3");
        cluster.admin().ok(&share("job --path sh --wait"));
        let mut watch = cluster.admin().command(&share("job --path sh --watch"));
        let _watch = Process::start(watch.stderr(File::create(cluster.path("told")).unwrap()));
        shell(&cluster, &format!("cd job/sh; {change}"));
        let told = eventually("it is named", || {
            let told = fs::read_to_string(cluster.path("told")).unwrap();
            told.contains(&format!("`sh/{lost}`")).then_some(told)
        });
        assert!(names(&cluster, "sh").contains(lost), "{change}: {told}");
    }
}

#[test]
fn a_jobs_watch_reports_a_lost_frame_and_publishes_the_rename_of_an_equal_one() {
    let cluster = with_a_scratch_folder();
    shell(&cluster, "cd job/sh; echo black | tee 1 2 3");
    cluster.admin().ok(&share("job --path sh --wait"));
    let _watch = cluster.admin().start(&share("job --path sh --watch"));
    shell(&cluster, "rm job/sh/1");
    let is_reported = || cluster.admin().json("shares").to_string().contains("keeps `sh/1`");
    eventually("it is reported", || is_reported().then_some(()));
    shell(&cluster, "mv job/sh/2 job/sh/4");
    eventually("it is renamed", || (names(&cluster, "sh") == "1 3 4 scene").then_some(()));
}

#[test]
fn a_jobs_watch_deletes_if_it_is_told_to() {
    let cluster = with_a_scratch_folder();
    cluster.admin().ok(&share("job --path sh --wait"));
    let _watch = cluster.admin().start(&share("job --path sh --watch --delete"));
    shell(&cluster, "rm job/sh/1");
    eventually("it has gone", || (names(&cluster, "sh") == "2 3 scene").then_some(()));
}

#[test]
fn a_watch_that_starts_in_an_emptied_folder_needs_more_than_its_standing_delete() {
    let cluster = Cluster::new();
    cluster.share(&[("sh/1", 1), ("sh/2", 2), ("sh/3", 3)]);
    shell(&cluster, "rm reel/sh/1 reel/sh/2");
    let mut watch = crate::common::Process::spawn(
        &mut cluster.admin().command(&share("reel --watch --delete")),
    );
    assert_eq!(eventually("it is refused", || watch.exit_code()), 2);
    assert_eq!(names(&cluster, "sh"), "1 2 3");
    cluster.admin().ok(&share("reel --delete"));
    assert_eq!(names(&cluster, "sh"), "3");
}

#[test]
fn a_job_may_rename_what_it_has_fetched() {
    let cluster = with_a_scratch_folder();
    let admin = cluster.admin();
    admin.ok(&share("job --path sh --wait"));
    admin.ok(&format!("get {} copy", admin.ok("grant reel --to admin --reads 99 --path sh")));
    shell(&cluster, "mv copy/sh/1 copy/sh/4");
    admin.ok(&share("copy --path sh"));
    assert_eq!(names(&cluster, "sh"), "2 3 4 scene");
}

#[test]
fn on_a_disk_without_times_of_birth_a_jobs_copy_is_no_rename() {
    let cluster = with_a_scratch_folder();
    // No peer sees the disk, so its files have bytes that the mirror holds already.
    cluster.admin().ok(&share("job --path sh --wait"));
    let script = r#"
        set -- "$@" share disk --name reel --path new --settle 0 --wait
        mkdir disk; mount -t ramfs none disk; mkdir disk/new
        for it in 1 2; do echo $it > disk/new/$it; done; "$@"
        mv disk/new/1 disk/new/renamed; "$@"
        cp -p disk/new/2 disk/new/copied; rm disk/new/2; "$@""#;
    let ran = Ran::of(&mut in_namespace(&cluster, script), "");
    assert!(ran.code == 2 && ran.stderr.contains("keeps `new/2`"), "{ran:?}");
    assert_eq!(names(&cluster, "new"), "2 copied renamed");
}

#[test]
fn a_watch_writes_a_removed_record_again_though_no_file_has_changed() {
    let cluster = with_a_scratch_folder();
    let admin = cluster.admin();
    admin.ok(&share("reel --wait"));
    let watch = admin.start(&share("reel --watch"));
    shell(&cluster, "mv reel/.countdown removed; chmod 700 reel");
    eventually("the record is back", || {
        let heads = cluster.command("find").args(["reel", "-name", "head"]).output().unwrap();
        (!heads.stdout.is_empty()).then_some(())
    });
    admin.ok(&share("job --path sh --wait"));
    drop(watch);
    shell(&cluster, "rm reel/1");
    admin.ok(&share("reel"));
    assert_eq!(cluster.agent(1).run(&format!("cat {} 1", cluster.grant(9))).code, 3);
}

#[test]
fn a_jobs_watch_publishes_a_deletion_if_there_is_no_mirror() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("plate", 9)]);
    shell(&cluster, "mkdir -p job/sh; for it in 1 2 3 scene; do echo $it > job/sh/$it; done");
    cluster.admin().ok(&share("job --path sh"));
    let _watch = cluster.admin().start(&share("job --path sh --watch"));
    shell(&cluster, "rm job/sh/3");
    eventually("it has gone", || (names(&cluster, "sh") == "1 2 scene").then_some(()));
}

#[test]
fn a_scratch_folder_that_began_the_share_deletes_no_mirrored_frame_until_it_is_told_to() {
    for options in [" --path sh --wait", " --wait"] {
        let cluster = Cluster::with(1, 1);
        let (admin, line) = (cluster.admin(), share(&format!("job{options}")));
        let render = |frames: &str| {
            let task =
                format!("cp -p scene job/sh; for it in {frames}; do echo $it > job/sh/$it; done");
            shell(&cluster, &format!("rm -rf job/*; mkdir -p job/sh; {task}"));
        };
        shell(&cluster, "echo scene > scene; touch -d yesterday scene");
        render("1 2");
        admin.ok(&share("job"));
        admin.ok("mirror add reel --to peer-1");
        render("3 4");
        let ran = admin.run(&line);
        assert!(ran.code == 2 && ran.stderr.contains("keeps `sh/1`, `sh/2`"), "{ran:?}");
        assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2 3 4 scene", "1"]);

        write(cluster.path("job/sh/1"), "retake");
        assert_eq!(admin.run(&line).code, 2);
        assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2 3 4 scene", "retake"]);
        render("5 6");
        admin.ok(&format!("{line} --delete-unseen"));
        assert_eq!(names(&cluster, "sh"), "5 6 scene");
    }
}

#[test]
fn a_backup_with_no_record_deletes_no_later_work_and_a_synced_deletion_is_asked_about() {
    let cluster = with_a_scratch_folder();
    let (admin, copy) = (cluster.admin(), "rsync -a --delete --exclude=.countdown reel/ copy");
    shell(&cluster, &format!("{copy}; echo later > reel/later"));
    admin.ok(&share("reel --wait"));
    shell(&cluster, "rsync -a --delete copy/ reel");
    assert!(question(&admin, &share("reel")).contains("`later`"));
    assert_eq!(newest(&cluster, "later"), "later");

    shell(&cluster, "echo later > copy/later; rm copy/1; rsync -a --delete -@-1 copy/ reel");
    assert!(question(&admin, &share("reel")).contains("`1`"));
    assert_eq!(names(&cluster, ""), "1 2 3 4 5 6 later");
    admin.ok(&share("reel --allow-shrink"));
    assert_eq!(names(&cluster, ""), "2 3 4 5 6 later");
}

#[test]
fn what_a_jobs_own_ignore_file_kept_out_stays_out_when_its_line_is_lost() {
    for loss in ["echo '*.tmp' >", "rm"] {
        let cluster = with_a_scratch_folder();
        let (admin, job) = (cluster.admin(), share("job --path sh"));
        shell(&cluster, "cd job; echo '*.key' > .countdownignore; echo key > sh/x.key");
        admin.ok(&job);
        shell(&cluster, &format!("{loss} job/.countdownignore; echo 4 > job/sh/4"));
        assert!(admin.refused(2, &job).contains("no longer leaves out `sh/x.key`"));
        let watch = admin.start(&format!("{job} --watch"));
        eventually("it publishes the rest", || names(&cluster, "sh").contains('4').then_some(()));
        drop(watch);
        admin.refused(2, &job);
        assert_eq!(names(&cluster, "sh"), "1 2 3 4 scene");
        admin.ok(&format!("{job} --allow-exposure"));
        write(cluster.path("job/sh/y.key"), "public");
        admin.ok(&job);
        assert_eq!(names(&cluster, "sh"), "1 2 3 4 scene x.key y.key");
    }
}

#[test]
fn a_jobs_old_ignore_file_takes_nothing_of_others_out_of_the_share() {
    let cluster = with_a_scratch_folder();
    let (admin, job) = (cluster.admin(), share("job --path sh"));
    cluster.share(&[("final.mov", 9)]);
    shell(&cluster, "echo '*.mov' > job/.countdownignore; echo test > job/sh/test.mov");
    admin.ok(&job);
    admin.ok(&format!("{job} --allow-revert"));

    // This folder is given the file after it was recorded without one.
    write(cluster.path("next/sh/4"), "4");
    admin.ok(&share("next --path sh"));
    shell(&cluster, "cp job/.countdownignore next");
    assert_conflict(&admin, &share("next --path sh --allow-revert"), "`.countdownignore`");
    assert_eq!(
        [names(&cluster, ""), names(&cluster, "sh")],
        ["1 2 3 4 5 6 final.mov sh/", "1 2 3 4 scene"]
    );
}

#[test]
fn a_folder_that_was_moved_to_another_disk_serves_all_after_it_has_shared_a_part() {
    let cluster = Cluster::with(0, 1);
    shell(&cluster, "mkdir -p reel/a reel/sh && echo plate > reel/a/plate && echo 1 > reel/sh/1");
    cluster.admin().ok(&share("reel"));
    shell(&cluster, "cp -a reel moved && rm -r reel && echo 2 > moved/sh/1");
    cluster.admin().ok(&share("moved --path sh"));
    assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "sh/1")], ["plate", "2"]);
}

#[test]
fn git_neither_commits_nor_cleans_the_record() {
    let cluster = Cluster::with(0, 1);
    let git = "git -C reel -c user.name=a -c user.email=a@example.com";
    shell(&cluster, &format!("git init -q reel && echo 1 > reel/f && {git} add f"));
    for take in [1, 2] {
        shell(&cluster, &format!("echo {take} > reel/f"));
        cluster.admin().ok(&share("reel --exclude .git"));
        shell(&cluster, &format!("{git} add -A && {git} commit -qm take && {git} clean -qfd"));
    }
    shell(&cluster, &format!("{git} checkout -q HEAD~"));
    cluster.admin().ok(&share("reel"));
    assert_eq!(newest(&cluster, "f"), "1");
}

#[test]
fn a_job_may_trim_its_shot_however_many_others_have_published() {
    let cluster = with_a_job();
    for job in 0..17 {
        write(cluster.path(format!("job{job}/r{job}/f")), "frame");
        cluster.admin().ok(&share(&format!("job{job} --path r{job}")));
    }
    shell(&cluster, "rm job/shots/2/g && echo second > job/shots/2/f");
    cluster.admin().ok(&share("job --path shots"));
    assert_eq!([names(&cluster, "shots/2"), newest(&cluster, "shots/2/f")], ["f", "second"]);
}

#[test]
fn a_job_in_a_copy_of_the_main_folder_leaves_a_later_fix() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("sh1/plate", 9), ("notes", 9)]);
    shell(&cluster, "cp -a reel job && echo fixed > reel/sh1/plate && echo new > job/sh1/frame");
    cluster.admin().ok(&share("reel"));
    assert_behind(&cluster.admin(), &share("job --path sh1"), "`sh1/plate`");
    assert_eq!([newest(&cluster, "sh1/plate"), newest(&cluster, "sh1/frame")], ["fixed", "new"]);
}

#[test]
fn a_copy_of_the_main_folder_does_not_undo_a_job() {
    let cluster = with_a_job();
    let admin = cluster.admin();
    shell(&cluster, "cp -a reel copy && echo fixed > copy/a/plate");
    for words in ["copy", "copy --path shots", "copy --path a", "copy"] {
        // All that it has in `shots` is an earlier take.
        assert_eq!(admin.run(&share(words)).code, if words.ends_with("shots") { 2 } else { 0 });
        assert_has_the_jobs_work(&cluster);
    }
    assert_eq!(newest(&cluster, "a/plate"), "fixed");
    shell(&cluster, "cp -a job/shots copy");
    admin.ok(&share("copy"));

    // The job's work is now the project's.
    shell(&cluster, "cp -a copy next && rm next/shots/2/g next/a/other");
    admin.ok(&share("next"));
    assert_eq!([names(&cluster, "shots/2"), names(&cluster, "a")], ["f", "plate"]);
}

#[test]
fn nor_does_an_older_copy_pass_for_a_new_take_with_or_without_its_dates_or_its_record() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("sh/1", 9), ("sh/cut", 9), ("kept", 9)]);
    let admin = cluster.admin();
    shell(&cluster, "touch -d yesterday reel/sh/* && cp -a reel backup");
    shell(&cluster, "echo second > reel/sh/1 && rm reel/sh/cut");
    admin.ok(&share("reel"));
    shell(&cluster, "mkdir -p job/sh && echo third | tee job/sh/1 job/sh/2");
    admin.ok(&share("job --path sh --allow-revert"));
    for dates in ["-a", "-r"] {
        shell(
            &cluster,
            &format!(
                "rm -rf old bare; mkdir bare; cp {dates} backup old; cp {dates} backup/* bare"
            ),
        );
        assert_behind(&admin, &share("old"), "`sh/1`, `sh/2`, `sh/cut`");
        assert!(question(&admin, &share("old --path sh")).contains("publish `sh/1`, `sh/cut`"));
        assert!(admin.refused(2, &share("bare --path sh")).contains("to `sh/1`"));
        assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2", "third"]);
    }
}

#[test]
fn the_main_folder_does_not_drop_the_shot_that_a_share_began_with() {
    for words in ["reel", "reel --path shots", "reel --path a --path shots"] {
        let cluster = Cluster::with(0, 1);
        let admin = cluster.admin();
        shell(
            &cluster,
            "mkdir -p job/shots/4 reel/shots/1 reel/a && touch job/shots/4/f reel/shots/1/f",
        );
        admin.ok(&share("job --path shots/4"));
        if words == "reel" {
            assert!(admin.refused(2, &share(words)).contains("--name"));
            admin.ok(&share("reel --allow-shrink"));
        }
        (0..2).for_each(|_| drop(admin.ok(&share(words))));
        assert_eq!([names(&cluster, "shots/1"), names(&cluster, "shots/4")], ["f", "f"]);

        shell(&cluster, "cp -a job/shots reel");
        admin.ok(&share(words));
        write(cluster.path("reel/shots/4/f"), "edited");
        admin.ok(&share(words));
        assert_eq!(newest(&cluster, "shots/4/f"), "edited");
    }
}

#[test]
fn a_folder_that_takes_a_jobs_name_does_not_get_its_rights() {
    let cluster = with_a_job();
    let (admin, job) = (cluster.admin(), share("job --path shots --allow-shrink"));
    shell(&cluster, "mv job done && mkdir job");
    assert!(admin.refused(2, &job).contains("this folder has no `shots`"));
    shell(&cluster, "mkdir -p job/shots/2");
    admin.ok(&job);
    write(cluster.path("job/shots/2/f"), "second");
    assert_conflict(&admin, &job, "`shots/2/f`");
    admin.ok(&share("done --path shots"));
    assert_has_the_jobs_work(&cluster);
}

#[test]
fn a_shorter_take_from_a_new_folder_needs_leave_to_replace_and_to_delete() {
    let cluster = with_a_job();
    let (admin, take) = (cluster.admin(), share("two --path shots/2"));
    write(cluster.path("two/shots/2/f"), "second");
    for options in ["", " --delete-unseen"] {
        assert_conflict(&admin, &format!("{take}{options}"), "`shots/2/f`");
    }
    assert_has_the_jobs_work(&cluster);
    admin.ok(&format!("{take} --allow-revert"));
    assert_eq!([names(&cluster, "shots/2"), newest(&cluster, "shots/2/f")], ["f g", "second"]);
    let ran = admin.run(&format!("{take} --delete-unseen"));
    assert!(ran.code == 0 && ran.stderr.contains("deleted `shots/2/g`"), "{ran:?}");
    assert_eq!([names(&cluster, "shots/2"), newest(&cluster, "shots/1/f")], ["f", "first"]);
}

#[test]
fn a_file_that_two_folders_have_changed_is_refused_whichever_is_later() {
    let cluster = with_a_job();
    let admin = cluster.admin();
    write(cluster.path("other/edit/cut"), "first");
    admin.ok(&share("other --path edit"));
    shell(&cluster, "mkdir job/edit && echo second > job/edit/cut && echo third > reel/shots/1/f");
    for date in ["yesterday", "tomorrow"] {
        shell(&cluster, &format!("touch -d {date} job/edit/cut reel/shots/1/f"));
        assert_conflict(&admin, &share("job --path edit"), "`edit/cut`");
        assert_conflict(&admin, &share("reel --path shots/1"), "`shots/1/f`");
    }
}

#[test]
fn deleting_a_shot_leaves_the_frames_that_a_job_has_added_to_it() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("sh/old/1", 9), ("kept", 9)]);
    write(cluster.path("job/sh/new/1"), "rendered");
    cluster.admin().ok(&share("job --path sh/new"));
    shell(&cluster, "rm -r reel/sh");
    cluster.admin().ok(&share("reel"));
    assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/new/1")], ["new/", "rendered"]);

    // A file cannot have the folder's name beside them.
    write(cluster.path("reel/sh"), "a file");
    assert!(cluster.admin().refused(2, &share("reel")).contains("`sh`"));
    cluster.admin().run(&share("reel --allow-revert"));
    assert_eq!(newest(&cluster, "sh/new/1"), "rendered");
}

#[test]
fn a_watch_of_the_main_folder_goes_on_beside_a_jobs_shot() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a/plate", 9), ("kept", 9)]);
    let _watch = cluster.admin().start(&share("reel --watch"));
    write(cluster.path("job/c/frame"), "rendered");
    cluster.admin().ok(&share("job --path c"));
    write(cluster.path("reel/a/new"), "");
    eventually("it goes on", || names(&cluster, "a").contains("new").then_some(()));
    assert_eq!(newest(&cluster, "c/frame"), "rendered");
}

#[test]
fn what_a_folder_has_lost_stays_only_if_another_device_holds_that() {
    let refill = "rm -r sh; mkdir sh; cp -p ../assets/* sh; echo 3 > sh/3";
    let new_take = "rm -r sh; mkdir sh; for it in 3 4 5; do echo $it > sh/$it; done";
    let in_place = format!("{new_take}; rm -r .countdown");
    // The options of the first and the second run, the change, and the result with and without a mirror.
    let stories = [
        (" --path sh", " --path sh", refill, "1 2 3 a b c", "3 a b c"),
        (" --path sh", " --path sh", "cp sh/1 sh/3; rm sh/[12abc]", "1 2 3 a b c", ""),
        (" --path sh", " --path sh", "rm sh/[12]", "1 2 a b c", "a b c"),
        (
            " --path sh",
            " --path sh",
            "cd sh; rm 1; for it in *; do mv $it x$it; done",
            "1 x2 xa xb xc",
            "",
        ),
        ("", " --path sh", new_take, "1 2 3 4 5 a b c", "3 4 5"),
        ("", "", new_take, "1 2 3 4 5 a b c", "3 4 5"),
        ("", "", &in_place, "1 2 3 4 5 a b c", "3 4 5"),
        ("", " --delete-unseen", &in_place, "3 4 5", ""),
    ];
    for (first, second, change, mirrored, alone) in stories {
        for (peers, expected) in
            [(1, mirrored), (0, alone)].into_iter().filter(|it| !it.1.is_empty())
        {
            let cluster = Cluster::with(peers, 1);
            let admin = cluster.admin();
            shell(
                &cluster,
                "mkdir -p assets job/sh; for it in a b c; do echo $it > assets/$it; done",
            );
            shell(&cluster, "cp -p assets/* job/sh; echo 1 > job/sh/1; echo 2 > job/sh/2");
            admin.ok(&share(&format!("job{first}")));
            if peers > 0 {
                admin.ok("mirror add reel --to peer-1");
            }
            shell(&cluster, &format!("cd job; {change}"));
            let ran = admin.run(&share(&format!("job{second}")));
            let is_in_doubt = peers > 0 && second != " --delete-unseen";
            assert_eq!(ran.code, if is_in_doubt { 2 } else { 0 }, "{ran:?}");
            assert_eq!(names(&cluster, "sh"), expected, "`{change}` with {peers} mirrors");
            cluster.agent(1).ok(&format!("get {} out", cluster.grant(99)));
        }
    }
}

#[test]
fn an_edit_is_published_after_a_move_off_a_disk_that_took_no_record() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("cut", 4), ("plate", 9)]);
    shell(&cluster, "mkdir reel/.countdown/reel/draft; echo two > reel/cut");
    cluster.admin().ok(&share("reel"));
    shell(&cluster, "rmdir reel/.countdown/reel/draft; cp -a reel moved; rm -r reel");
    write(cluster.path("moved/cut"), "three");
    cluster.admin().ok(&share("moved"));
    assert_eq!(newest(&cluster, "cut"), "three");
}

#[test]
fn a_folder_that_is_made_while_the_disk_above_it_is_away_deletes_nothing() {
    let cluster = Cluster::with(0, 1);
    shell(&cluster, "mkdir -p disk/reel/sh; for it in 1 2 3; do echo $it > disk/reel/sh/$it; done");
    cluster.admin().ok(&share("disk/reel"));
    shell(&cluster, "mv disk away; mkdir -p disk/reel/sh; cd disk/reel/sh; echo 4 > 4; echo 5 > 5");
    assert!(cluster.admin().refused(2, &share("disk/reel")).contains("its disk"));
    cluster.admin().ok(&share("disk/reel --allow-shrink"));
    shell(&cluster, "cp disk/reel/sh/* away/reel/sh; rm -r disk; mv away disk");
    cluster.admin().ok(&share("disk/reel"));
    assert_eq!([names(&cluster, "sh"), newest(&cluster, "sh/1")], ["1 2 3 4 5", "1"]);
}

#[test]
fn another_folder_at_the_same_path_replaces_nothing() {
    let cluster = Cluster::with(0, 1);
    shell(&cluster, "mkdir card; echo same > card/settings; echo first > card/clip");
    cluster.admin().ok(&share("card"));
    shell(&cluster, "mv card old; mkdir card; cp old/settings card; echo second > card/clip");
    assert_conflict(&cluster.admin(), &share("card"), "`clip`");
}

#[test]
fn new_modes_or_hard_links_do_not_empty_a_jobs_folder() {
    for change in ["chmod -R g+w job/sh", "cp -al job/sh backup"] {
        let cluster = with_a_scratch_folder();
        cluster.admin().ok(&share("job --path sh --wait"));
        shell(&cluster, &format!("{change}; rm job/sh/1; echo 4 > job/sh/3"));
        cluster.admin().ok(&share("job --path sh/1 --path sh/3"));
        assert_eq!(names(&cluster, "sh"), "2 3 scene", "{change}");
    }
}

#[test]
fn the_last_tasks_frames_stay_beside_an_equal_frame_or_a_texture_and_if_they_were_fetched() {
    for (first, next, is_fetched) in [
        ("true", "echo 3 > 5", false),
        ("echo sky > sky_4k", "true", false),
        ("true", "true", true),
    ] {
        let cluster = with_a_scratch_folder();
        let (admin, folder) = (cluster.admin(), if is_fetched { "copy" } else { "job" });
        shell(&cluster, &format!("cd job/sh; {first}"));
        admin.ok(&share("job --path sh --wait"));
        if is_fetched {
            let cap = admin.ok("grant reel --to admin --reads 99 --path sh");
            admin.ok(&format!("get {cap} copy"));
        }
        shell(&cluster, &format!("cd {folder}/sh; rm 1 2 3; echo 4 > 4; {next}"));
        let ran = admin.run(&share(&format!("{folder} --path sh --wait")));
        assert_eq!(ran.code, 2, "{ran:?}");
        assert!(names(&cluster, "sh").starts_with("1 2 3 4"), "{first}; {next} in {folder}");
    }
}

#[test]
fn the_advice_after_a_rebuild_deletes_no_frame_of_a_job() {
    let cluster = with_a_scratch_folder();
    let admin = cluster.admin();
    admin.ok(&share("job --path sh --wait"));
    shell(&cluster, "cd reel; rm 6; for it in *; do echo built again $it > $it; done");
    let ran = admin.run(&share("reel"));
    assert!(ran.code == 2 && ran.stderr.contains("--delete to delete"), "{ran:?}");
    admin.ok(&share("reel --delete"));
    assert_eq!([names(&cluster, ""), names(&cluster, "sh")], ["1 2 3 4 5 sh/", "1 2 3 scene"]);
}

#[test]
fn a_tasks_empty_marker_is_no_rename_of_a_deleted_one() {
    let cluster = with_a_scratch_folder();
    shell(&cluster, "touch job/sh/first.done; cp -a job/sh reel");
    cluster.admin().ok(&share("job --path sh --wait"));
    cluster.admin().ok(&share("reel"));
    shell(&cluster, "rm reel/sh/first.done job/sh/*; touch job/sh/next.done; echo 4 > job/sh/4");
    cluster.admin().ok(&share("reel"));
    cluster.admin().ok(&share("job --path sh --keep-deleted"));
    assert_eq!(names(&cluster, "sh"), "1 2 3 4 next.done scene");
}

#[test]
fn an_emptied_scratch_folder_does_not_withdraw_an_excluded_frame() {
    let cluster = with_a_scratch_folder();
    cluster.admin().ok(&share("job --path sh --wait"));
    shell(&cluster, "cp -a job/sh reel");
    cluster.admin().ok(&share("reel"));
    cluster.admin().ok(&share("reel --exclude /sh/1"));
    shell(&cluster, "rm job/sh/*; echo 4 > job/sh/4");
    assert_asks(&cluster, "job --path sh");
    cluster.admin().ok(&share("reel --unexclude /sh/1"));
    assert_eq!(names(&cluster, "sh"), "1 2 3 4 scene");
}

#[test]
fn a_shot_is_served_between_its_renaming_and_the_next_share() {
    let cluster = Cluster::with(0, 1);
    shell(&cluster, "mkdir -p reel/wip/sh reel/other/sh; echo cut > reel/wip/sh/movie");
    cluster.admin().ok(&share("reel"));
    shell(&cluster, "mv reel/wip reel/final; echo not > reel/other/sh/movie");
    assert_eq!(newest(&cluster, "wip/sh/movie"), "cut");
}
