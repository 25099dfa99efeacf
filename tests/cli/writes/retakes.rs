//! A retake names the frames of its sequences that it leaves, and deletes them if it is told to.

use std::fs;

use super::{grant, put, receiving};
use crate::common::{Cluster, Ran, write};
use crate::folder_in_use::names;

/// Renders the frames up to `last` of `r/b`, and the movie `r/daily_vLAST.mov`.
fn render(cluster: &Cluster, cap: &str, last: u32, options: &str) -> Ran {
    let line = format!("run {} --output {cap} {options}", cluster.grant(9));
    let mut run = cluster.agent(1).command(line.trim_end());
    run.args(["--", "sh", "-c"]).arg(format!(
        "cd $COUNTDOWN_OUTPUT; mkdir r; touch r/daily_v{last}.mov
        for f in $(seq 1001 {last}); do echo {last} > r/b.$f.exr; done"
    ));
    Ran::of(run.env("TMPDIR", cluster.path("")), "")
}

fn frames(cluster: &Cluster) -> Vec<u32> {
    (1001..1020).filter(|it| cluster.path(format!("reel/r/b.{it}.exr")).exists()).collect()
}

#[test]
fn a_shorter_retake_names_the_old_tail_and_trims_only_what_it_is_told() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "999");
    assert!(!render(&cluster, &cap, 1006, "").stderr.contains("left"));
    let ran = render(&cluster, &cap, 1003, "");
    assert!(ran.code == 0 && ran.stderr.contains("`r/b.%04d.exr@1004-1006`"), "{ran:?}");

    let ran = render(&cluster, &cap, 1002, "--trim b.####.exr");
    assert!(ran.code == 2 && ran.stderr.contains("is kept"), "{ran:?}");
    let ran = render(&cluster, &cap, 1002, "--trim r/b.####.exr@1001-1004");
    assert!(ran.stderr.contains("@1005-1006`") && ran.stderr.contains("deleted 2"), "{ran:?}");
    assert_eq!(frames(&cluster), [1001, 1002, 1005, 1006]);
    assert_eq!(render(&cluster, &cap, 1002, "--trim r/b.####.exr").code, 0);
    assert_eq!(frames(&cluster), [1001, 1002]);
    assert!(cluster.path("reel/r/daily_v1006.mov").exists());
}

#[test]
fn a_trim_spares_the_unchanged_frames_of_a_copy_and_anothers_need_replace() {
    let cluster = receiving(0);
    assert_eq!(render(&cluster, &grant(&cluster, "999"), 1004, "").code, 0);
    let (cap, agent) = (grant(&cluster, "999 --overwrite"), cluster.agent(1));
    assert_eq!(agent.once_available(&format!("get {} copy", cluster.grant(99))).code, 0);
    fs::remove_file(cluster.path("copy/r/b.1004.exr")).unwrap();
    write(cluster.path("copy/notes"), "one frame less");
    agent.refused(2, &format!("put {cap} copy --trim r/b.####.exr"));
    agent.ok(&format!("put {cap} copy --trim r/b.####.exr --replace"));
    assert_eq!(frames(&cluster), [1001, 1002, 1003]);

    write(cluster.path("copy/r/b.1002.exr"), "mended");
    let ran = agent.run(&format!("put {cap} copy --replace"));
    assert!(ran.code == 0 && !ran.stderr.contains("left"), "{ran:?}");

    write(cluster.path("copy/r/b.1004.exr"), "longer again");
    agent.ok(&format!("put {cap} copy --replace"));
    assert_eq!(frames(&cluster), [1001, 1002, 1003, 1004]);
}

#[test]
fn a_message_is_kept_with_the_version_and_a_bad_one_starts_no_job() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "999");
    assert_eq!(put(&cluster, &cap, "x", "f -m less-grain").code, 0);
    assert_eq!(render(&cluster, &cap, 1001, "--message more-light").code, 0);
    let versions = cluster.admin().ok("versions reel --deliveries");
    assert!(
        ["agent-1", "less-grain", "more-light"].iter().all(|it| versions.contains(it)),
        "{versions}"
    );

    let ran = render(&cluster, &cap, 1002, &format!("--message {}", "x".repeat(5000)));
    assert!(ran.code == 2 && !ran.stderr.contains("is kept"), "{ran:?}");
    cluster.agent(1).refused(2, &format!("run {} --message lost -- true", cluster.grant(9)));
}

#[test]
fn a_refused_replace_advises_the_grant_that_it_lacks() {
    let cluster = receiving(0);
    let ran = put(&cluster, &grant(&cluster, "9"), "x", "plate --replace");
    assert!(ran.stderr.contains("--overwrite") && !ran.stderr.contains("put --replace"), "{ran:?}");
}

#[test]
fn a_trim_that_cannot_delete_anothers_frame_publishes_nothing() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "999");
    assert_eq!(render(&cluster, &cap, 1002, "").code, 0);
    assert_eq!(put(&cluster, &grant(&cluster, "9"), "theirs", "r/b.1003.exr").code, 0);
    let ran = render(&cluster, &cap, 1001, "--trim r/b.####.exr");
    assert!(ran.code == 2 && ran.stderr.contains("r/b.1003.exr"), "{ran:?}");
    assert_eq!(frames(&cluster), [1001, 1002, 1003]);
    let ran = render(&cluster, &cap, 1001, "--trim r/b.####.exr@1001-1002");
    assert!(ran.code == 0 && !ran.stderr.contains("1003"), "{ran:?}");
    assert_eq!(frames(&cluster), [1001, 1003]);
}

#[test]
fn a_trim_takes_any_sequence_and_stays_in_the_capabilitys_paths() {
    let cluster = receiving(0);
    cluster.share(&[("r/f.1002", 1), ("r/f.1003", 1), ("r/g.1002.eye2.exr", 1)]);
    let cap = grant(&cluster, "99 --overwrite --path r/f.####@1001-1002 r/g.####.eye2.exr@1-2000");
    for name in ["take/f.1001", "take/g.1001.eye2.exr"] {
        write(cluster.path(name), "new");
    }
    let trims = "--trim r/f.#### --trim r/g.####.eye2.exr";
    cluster.agent(1).ok(&format!("put {cap} take --path r --replace {trims}"));
    let is_there = |name| cluster.path("reel/r").join(name).exists();
    assert_eq!(["f.1002", "f.1003", "g.1002.eye2.exr"].map(is_there), [false, true, false]);
}

#[test]
fn a_trim_is_refused_if_it_cannot_reach_another_receivers_frames() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("r/b.1001.exr", 1), ("r/b.1002.exr", 1)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.admin().ok("receive reel --path r/b.####.exr@1001-1002");
    for name in ["theirs/r/b.1003.exr", "theirs/r/b.1004.exr", "take/b.1001.exr"] {
        write(cluster.path(name), "frame");
    }
    cluster.device("peer-1").ok("share theirs --name reel --path r/b.1003.exr --path r/b.1004.exr");
    cluster.device("peer-1").ok("receive reel --path r/b.####.exr@1003-1004");
    let cap = grant(&cluster, "99 --overwrite");
    let trim = format!("put {cap} take --path r --replace --trim r/b.####.exr@1001-1004");
    cluster.agent(1).refused(2, &trim);
    assert_eq!(frames(&cluster), [1001, 1002]);

    write(cluster.path("take/b.1003.exr"), "new");
    cluster.agent(1).ok(&trim);
    assert!(frames(&cluster) == [1001] && !cluster.path("theirs/r/b.1004.exr").exists());
}

#[test]
fn a_trim_finds_frames_in_either_unicode_form() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    let frame = |top, number| cluster.path(format!("{top}/e\u{301}/e\u{301}.{number}.exr"));
    (1..=2).for_each(|number| write(frame("take", number), "frame"));
    cluster.agent(1).ok(&format!("put {cap} take"));
    fs::remove_file(frame("take", 2)).unwrap();
    cluster.agent(1).ok(&format!("put {cap} take --trim \u{e9}/\u{e9}.%d.exr"));
    assert_eq!([1, 2].map(|number| frame("reel", number).exists()), [true, false]);
}

#[test]
fn a_trim_deletes_a_frame_that_the_receivers_folder_lacks_or_fails() {
    for is_newest_its_own in [false, true] {
        let cluster = receiving(1);
        cluster.admin().ok("owners reel --add peer-1");
        write(cluster.path("theirs/r/b.1002.exr"), "theirs");
        cluster.device("peer-1").ok("share theirs --name reel --path r");
        let (cap, plain) = (grant(&cluster, "99 --overwrite"), grant(&cluster, "99"));
        if is_newest_its_own {
            assert_eq!(put(&cluster, &cap, "log", "log").code, 0);
        }
        write(cluster.path("take/b.1001.exr"), "new");
        let trim = |cap: &str| format!("put {cap} take --path r --replace --trim r/b.####.exr");
        let told = cluster.agent(1).refused(2, &trim(&plain));
        assert!(told.contains("r/b.1002.exr"), "{told}");
        assert_eq!(names(&cluster, "r"), "b.1002.exr");
        cluster.agent(1).ok(&format!("{}@1001-1001", trim(&cap)));
        assert_eq!(names(&cluster, "r"), "b.1001.exr b.1002.exr");
        cluster.agent(1).ok(&trim(&cap));
        assert_eq!(names(&cluster, "r"), "b.1001.exr");
    }
}
