//! A retake names the frames of its sequences that it leaves, and deletes them if it is told to.

use std::fs;

use super::{grant, put, receiving};
use crate::common::{Cluster, Ran, write};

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
