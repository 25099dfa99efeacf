//! Each slip that makes a folder lose files, beside the ordinary work that looks most like it.

use crate::common::{Cluster, eventually};
use crate::reverts::question;
use crate::true_copies::shell;

/// What becomes of the file `sh/1`, which every change loses or replaces.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    /// It is deleted or replaced, with exit code 0.
    Goes,
    /// It stays, with exit code 0.
    Stays,
    /// It stays, and `share` exits with 2 however often it is repeated.
    Asks,
}
use Outcome::{Asks, Goes, Stays};

/// The name, what `sh` has at first beside `1`, the change to `sh`, and the outcome.
type Story = (&'static str, &'static str, &'static str, Outcome);

/// `w` writes each file's usual bytes, and `e` others. All `*.done-mark` are equal.
/// `anew` makes the whole folder again.
const VERBS: &str = r#"
    w() { for it; do mkdir -p $(dirname $it); echo ${it##*.done-} > $it; done; }
    e() { for it; do echo other $it > $it; done; }
    anew() { top=$(dirname $PWD); cd /; rm -rf $top; mkdir -p $top/sh; cd $top/sh; }"#;

/// Each story has a mirrored share of its own. Its folder is shared with the `first` options, changed, and
/// shared twice with the `later` ones. The option that a question names must then do what it says.
fn play(first: &str, later: &str, stories: &[Story]) {
    let cluster = Cluster::with(1, 1);
    let (admin, mut wrong) = (cluster.admin(), Vec::new());
    for (number, (story, files, change, expected)) in stories.iter().enumerate() {
        let name = format!("s{number}");
        let share = |options: &str| admin.run(&format!("share {name} --name {name}{options}"));
        let work = |script: &str| {
            shell(&cluster, &format!("{VERBS}\nmkdir -p {name}/sh; cd {name}/sh; {script}"));
        };
        work(&format!("w 1 {files}"));
        assert_eq!(share(first).code, 0);
        admin.ok(&format!("mirror add {name} --to peer-1"));
        let cap = admin.ok(&format!("grant {name} --to agent-1 --reads 99 --follow"));
        let is_served = || {
            // The mirror may not have the new version yet, which says nothing of the file.
            eventually(&format!("{story}: the file, or its absence"), || {
                let read = cluster.agent(1).run(&format!("cat {cap} sh/1"));
                (![6, 7].contains(&read.code)).then(|| read.stdout == b"1\n")
            })
        };

        work(change);
        let runs = [share(later), share(later)];
        let outcome = match (runs[0].code, runs[1].code, is_served()) {
            // A `--path` that has gone matches nothing.
            (0, 0 | 3, false) => Some(Goes),
            (0, 0, true) => Some(Stays),
            (2, 2, true) => Some(Asks),
            _ => None,
        };
        if outcome != Some(*expected) {
            wrong.push(format!("{story}: {outcome:?}, not {expected:?}: {}", runs[0].stderr));
        } else if runs[1].stderr.contains("--keep-deleted") {
            let keeps = number % 2 == 0;
            let answer = if keeps { " --keep-deleted" } else { " --delete" };
            let runs = [share(&format!("{later}{answer}")), share(later)];
            let repeated = if !keeps && later.ends_with("sh/1") { 3 } else { 0 };
            assert_eq!(
                (runs[0].code, runs[1].code, is_served()),
                (0, repeated, keeps),
                "{story}: {runs:?}"
            );
            assert!(keeps || !runs[1].stderr.contains("behind"), "{story}: {runs:?}");
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn in_a_jobs_folder_that_adds_files() {
    let stories = [
        ("the next task", "2", "rm *; w 3", Asks),
        ("the next task, with its log", "log", "rm 1; w 2; e log", Asks),
        (
            "one of many equal marks stays",
            "2 3 0.done-mark 1.done-mark 2.done-mark 3.done-mark",
            "rm [1-3]*; w 4",
            Asks,
        ),
        ("each task has its marks", "2 1.done-mark 2.done-mark", "rm *; w 3 3.done-mark", Asks),
        (
            "a mark stays, and more frames go",
            "2 3 4 0.done-mark 1.done-mark 2.done-mark",
            "rm [1-4]*; w 5",
            Asks,
        ),
        ("a scene stays", "2 scene", "rm 1 2; w 3", Asks),
        ("frames in numbered folders", "7/f.exr 8/f.exr scene2", "rm -r 1 7 8; w cut.mov", Asks),
        ("a texture stays", "2 3 sky_4k scene", "rm 1 2 3; w 4", Asks),
        ("a frame has an old one's bytes", "2 3 4 scene", "cp 2 5; rm 1 2 3 4; w 6", Asks),
        ("a frame is rendered again", "2 3 4 scene", "rm 1 2 3 4; w 4 5", Asks),
        ("the same, in a short task", "2 scene", "rm 1 2; w 2 3", Asks),
        ("many assets stay", "2 a b c", "rm 1 2; w 3 4", Asks),
        ("many assets are copied in again", "2 a b c", "rm *; w 3 4 a b c", Asks),
        ("a lone frame beside a texture", "sky_4k", "rm 1; w 2", Asks),
        ("a lone black frame follows another", "scene", "cp 1 2; rm 1", Asks),
        ("a deletion beside a new frame", "f.1.exr f.2.exr", "rm 1; w f.3.exr", Asks),
        ("one slate follows three", "s; cp -p s t; cp -p s u", "cp -p s v; rm 1 s t u; w 2", Asks),
        ("four of five equal files go", "; tee a b c d < 1", "rm 1 a b c; w 2", Asks),
        ("a copy has the date too", "2", "cp -p 1 3; rm 1", Asks),
        ("one of two twins is renamed", "; cp -p 1 2", "mv 2 3; rm 1", Asks),
        ("both are", "; cp -p 1 2", "mv 2 3; mv 1 4", Goes),
        ("a rename beside a new frame", "2", "mv 1 3; w 4", Goes),
        ("a rename of a file that was copied in", "; touch -d yesterday 1", "mv 1 3", Goes),
        ("the frames are numbered anew", "2", "mv 2 3; mv 1 2", Goes),
    ];
    play(" --path sh", " --path sh", &stories);
}

#[test]
fn in_a_jobs_folder_that_adds_none() {
    let stories = [
        ("a task fails", "2", "rm *", Asks),
        ("a task fails, and its scene stays", "2 scene", "rm 1 2", Asks),
        ("a task fails, with its assets copied in", "a b c", "rm *; w a b c", Asks),
        ("all that is kept is written again", "2 3 log", "rm 1; w 2 3; e log", Asks),
        ("a trim", "2 3", "rm 1", Asks),
        ("a trim and a retake", "2 3", "rm 1; e 2", Asks),
        ("a trim after a chmod", "2 3", "chmod g+w *; rm 1", Asks),
        ("a trim and renames", "2 3", "rm 1; mv 2 4; mv 3 5", Asks),
    ];
    play(" --path sh", " --path sh", &stories);
    let answered = stories.map(|(name, files, change, _)| (name, files, change, Goes));
    play(" --path sh", " --path sh --delete", &answered);
    let by_name =
        [("a deletion", "2", "rm 1; w 3", Goes), ("a frame's task fails", "", "rm 1", Asks)];
    play(" --path sh", " --path sh/1", &by_name);
}

#[test]
fn in_a_main_folder() {
    let mut stories = vec![
        ("the next task, and a scene stays", "2 scene", "rm 1 2; w 3 4", Asks),
        ("the next task, with its assets", "a b", "rm *; w 2 a b", Asks),
        ("a rebuild drops a file", "2 3", "rm 1; e 2 3", Asks),
        ("a rebuild drops a folder", "old/4 2 3", "rm -r 1 old; e 2 3", Asks),
        ("most files are edited", "2 3 4", "rm 1; e 2 3", Goes),
        ("a new take", "2 a b", "rm 1 2; w 3 4", Goes),
        ("all is renamed", "2 3", "mkdir new; mv 1 2 3 new", Goes),
    ];
    stories.push(("the next task, or a rebuild", "2", "rm *; w 3 4", Asks));
    play("", " --path sh", &stories);
    play("", "", &stories);
}

#[test]
fn in_a_folder_that_has_lost_its_record() {
    let stories = [
        ("a backup, or a synced deletion", "2 3", "rm -r 1 ../.countdown", Asks),
        ("a backup with its dates", "2 3", "rm -r 1 ../.countdown; touch -d yesterday .", Asks),
        ("a synced edit", "2 3", "rm -r ../.countdown; e 1", Goes),
        ("a synced rename", "2 3", "rm -r ../.countdown; mv 1 4", Goes),
        ("a rebuild in the same directory", "2", "rm -r * ../.countdown; e 1 2", Goes),
        ("the next card, with the same names", "2", "anew; e 1 2", Asks),
        ("the next card, with one equal file", "2 settings", "anew; e 1; w settings", Asks),
        ("the disk above is away", "2", "anew; w 3 4", Asks),
        ("the same, with one equal file", "scene", "anew; w 3 scene", Stays),
    ];
    play("", "", &stories);
}

/// Has a mirror, and `a/1`, `a/2`, `b/1` and `b/2`.
fn shared_with(options: &str) -> Cluster {
    let cluster = Cluster::with(1, 1);
    shell(&cluster, &format!("{VERBS}\nmkdir reel; cd reel; w a/1 a/2 b/1 b/2"));
    cluster.admin().ok(&format!("share reel --name reel{options}"));
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster
}

#[test]
fn a_run_of_one_path_does_not_vouch_for_the_losses_of_another() {
    for (first, change) in [(" --path a --path b", "rm a/* b/*"), ("", "rm -r .countdown b/1")] {
        let cluster = shared_with(first);
        shell(&cluster, &format!("{VERBS}\ncd reel; {change}; w a/3 a/4"));
        cluster.admin().ok("share reel --name reel --path a --keep-deleted");
        assert!(question(&cluster.admin(), "share reel --name reel --path b").contains("`b/1`"));
        shell(&cluster, "rm reel/a/3");
        cluster.admin().ok("share reel --name reel --path a/3");
    }
}

#[test]
fn a_job_may_put_a_link_in_the_place_of_its_folder() {
    let cluster = shared_with(" --path a --path b");
    let line = "share reel --name reel --path a";
    for change in ["w a/latest/1", "mv a/latest a/v1; w a/v2/1; ln -s v2 a/latest"] {
        shell(&cluster, &format!("{VERBS}\ncd reel; {change}"));
        cluster.admin().ok(line);
    }
}

#[test]
fn a_link_over_a_jobs_lost_files_waits_for_its_answer_and_holds_back_nothing_else() {
    for answer in [" --delete", "/latest --allow-revert"] {
        let cluster = shared_with(" --path a --path b");
        let (admin, line) = (cluster.admin(), "share reel --name reel --path a");
        let read = |path| cluster.agent(1).ok(&format!("cat {} {path}", cluster.grant(9)));
        shell(&cluster, &format!("{VERBS}\ncd reel/a; w latest/3 latest/4 ../b/a-long-name"));
        admin.ok(&format!("{line} --path b --wait"));
        shell(&cluster, &format!("{VERBS}\ncd reel/a; rm -r latest; w v2/6; ln -s v2 latest"));
        for _ in 0..2 {
            let told = question(&admin, line);
            assert!(told.contains("did not publish `a/latest`") && told.contains("--delete"));
            assert_eq!([read("a/v2/6"), read("a/latest/3")], ["v2/6", "latest/3"]);
        }
        admin.refused(2, &format!("{line}/latest --allow-revert --keep-deleted"));
        admin.ok(&format!("{line}{answer}"));
        admin.ok(line);
        assert_eq!(read("a/latest/6"), "v2/6");
    }
}

#[test]
fn a_jobs_marked_frames_outlast_a_link_and_its_standing_options() {
    let cluster = shared_with(" --path a --path b");
    let (admin, line) = (cluster.admin(), "share reel --name reel --path sh");
    let work =
        |script| shell(&cluster, &format!("{VERBS}\nmkdir -p reel/sh; cd reel/sh; {script}"));
    work("w 0.done-mark; for it in 1 2 3 4; do w latest/$it latest/$it.done-mark; done");
    admin.ok(&format!("{line} --wait"));
    let cap = admin.ok("grant reel --to agent-1 --reads 99 --follow");
    let frame = || cluster.agent(1).ok(&format!("cat {cap} sh/latest/1"));

    work("rm -r latest; w v2/5; ln -s v2 latest");
    for option in ["", " --allow-shrink", " --allow-revert"] {
        question(&admin, &format!("{line}{option}"));
        assert_eq!(frame(), "latest/1", "{option}");
    }
    work("rm latest");
    question(&admin, &format!("{line} --allow-shrink"));
    assert_eq!(frame(), "latest/1");
}

#[test]
fn a_plain_copy_of_a_backup_undoes_no_fix() {
    for removal in ["rm -r reel", "rm -r reel/* reel/.countdown"] {
        let cluster = Cluster::with(0, 1);
        let (admin, line) = (cluster.admin(), "share reel --name reel");
        shell(&cluster, "mkdir reel; echo password | tee reel/config reel/a; cp -r reel backup");
        admin.ok(line);
        shell(&cluster, "echo redacted > reel/config");
        admin.ok(line);
        shell(&cluster, &format!("{removal}; cp -r backup/. reel"));
        assert!(admin.refused(2, line).contains("`config`"));
        admin.ok(&format!("{line} --allow-revert"));
    }
}

#[test]
fn a_later_tasks_black_frame_is_no_rename_of_one_that_was_retaken() {
    for tasks_between in [0, 1] {
        let cluster = Cluster::with(1, 0);
        let admin = cluster.admin();
        cluster.share(&[("plate", 9)]);
        admin.ok("mirror add reel --to peer-1");
        let task = |folder: &str, script: &str, option: &str| {
            let sh = format!("{folder}/sh");
            shell(&cluster, &format!("rm -rf {sh}; mkdir -p {sh}; cd {sh}; {script}"));
            admin.ok(&format!("share {folder} --name reel --path sh --wait{option}"));
        };
        task("job", "echo black > 1; echo 0 > 0; echo 9 > 9", "");
        task("retake", "echo good > 1", " --allow-revert");
        (0..tasks_between).for_each(|_| task("job", "echo 2 > 2", " --keep-deleted"));
        task("job", "echo 3 > 3; echo black > 4", " --keep-deleted");
    }
}

#[test]
fn a_lost_file_goes_once_every_mirror_says_that_it_never_got_it() {
    let cluster = Cluster::with(1, 1);
    let (admin, share) = (cluster.admin(), "share job --name show --path sh");
    let work = |script| shell(&cluster, &format!("{VERBS}\nmkdir -p job/sh; cd job/sh; {script}"));
    work("w a b c d");
    admin.ok(share);
    admin.ok("mirror add show --to peer-1");
    cluster.stop("peer-1");
    work("w 1.tmp 2.tmp");
    admin.ok(&format!("{share} --allow-unmirrored"));
    work("rm 1.tmp; w 1");
    let ran = admin.run(&format!("{share} --allow-unmirrored"));
    assert!(ran.code == 2 && ran.stderr.contains("keeps `sh/1.tmp`"), "{ran:?}");

    work("rm 2.tmp a; w 2");
    cluster.restart("peer-1");
    admin.ok(&format!("{share} --keep-deleted --wait"));
    let cap = admin.ok("grant show --to agent-1 --reads 99");
    cluster.agent(1).ok(&format!("get {cap} copy"));
    shell(&cluster, r#"cd copy/sh; test "$(echo *)" = "1 2 a b c d""#);
}
