//! What a job on a farm relies on: a refusal fails it, and its mount keeps nothing of it.

use std::fs::{self, File};

use rustix::process::{Pid, Signal, kill_process};

use crate::common::{BINARY, Cluster, Process, Ran, eventually, write};
use crate::mount::{Unmounts, janitor_of, make_frames};

const FRAMES: usize = 48;

#[test]
fn ffmpeg_makes_the_whole_clip_or_fails_whatever_the_count() {
    let cluster = Cluster::with(0, 1);
    make_frames(&cluster, "sh010", FRAMES);
    cluster.share(&[]);
    let (agent, enough) = (cluster.agent(1), FRAMES + 1);
    for reads in [1, 2, 3, 4, enough] {
        let expected = (reads == enough).then_some(FRAMES);
        let _mount =
            agent.start(&format!("mount {} mnt --foreground", cluster.grant(reads as u64)));
        for run in ["first", "cached"] {
            assert_eq!(transcode(&cluster, "mnt/"), expected, "{run} run, {reads} reads");
        }
        let gateway = agent.start(&format!("gateway {}", cluster.grant(reads as u64)));
        assert_eq!(transcode(&cluster, &gateway.first_line), expected, "gateway, {reads} reads");
    }
}

#[test]
fn a_job_that_failed_for_want_of_units_works_after_a_top_up_and_its_mount_remembers() {
    let cluster = Cluster::with(0, 1);
    make_frames(&cluster, "sh010", FRAMES);
    cluster.share(&[]);
    let (agent, cap, _background) = (cluster.agent(1), cluster.grant(2), Unmounts(&cluster, "mnt"));
    agent.ok(&format!("mount {cap} mnt"));
    assert_eq!(transcode(&cluster, "mnt/"), None);
    cluster.admin().ok(&format!("top-up {cap} --reads 100"));
    assert_eq!(eventually("the top-up works", || transcode(&cluster, "mnt/")), FRAMES);
    assert!(agent.refused(5, "unmount mnt --check").contains("count is used up"));

    agent.ok(&format!("mount {cap} mnt"));
    assert!(!cluster.path("mnt/sh010/typo").exists());
    assert_eq!(transcode(&cluster, "mnt/"), Some(FRAMES));
    assert_eq!(agent.json("unmount mnt --check")["refused"], 0);
}

#[test]
fn unmount_tells_of_refusals_and_of_a_mount_that_cannot_say() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 1), ("b", 1)]);
    let agent = cluster.agent(1);
    let mount = || agent.start(&format!("mount {} mnt --foreground", cluster.grant(1)));
    let first = mount();
    fs::read(cluster.path("mnt/a")).unwrap();
    fs::read(cluster.path("mnt/b")).unwrap_err();
    let ran = agent.run("unmount mnt");
    assert!(ran.code == 0 && ran.stderr.contains("refused 1 call: "), "{ran:?}");
    drop(first);

    let mut second = mount();
    kill_process(janitor_of(second.pid()), Signal::KILL).unwrap();
    second.kill();
    assert!(agent.refused(1, "unmount mnt --check").contains("had died"));
    assert_eq!(fs::read_dir(cluster.path("mnt")).unwrap().count(), 0);
}

#[test]
fn the_check_names_what_was_sought_outside_the_grant() {
    let cluster = Cluster::with(0, 1);
    make_frames(&cluster, "sh010", 24);
    cluster.share(&[("sh020/scene", 1), ("tex/wood", 1)]);
    let paths = "sh010/plate.####.exr@1001-1023 tex";
    let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --passes 2 --path {paths}"));
    let agent = cluster.agent(1);
    let _mount = agent.start(&format!("mount {cap} mnt --foreground"));
    assert_eq!(transcode(&cluster, "mnt/"), Some(23));
    assert!(!cluster.path("mnt/sh020/scene").exists() && !cluster.path("mnt/tex/typo").exists());
    let ran = agent.run("unmount mnt --check");
    let named = |name| ran.stderr.lines().any(|line| line.trim() == name);
    assert!(ran.code == 0 && named("sh010/plate.1024.exr") && named("sh020"), "{ran:?}");
    assert!(!named("tex/typo") && !named("sh010"), "{ran:?}");

    // However many there are, the record still fits its attribute.
    let _mount = agent.start(&format!("mount {cap} mnt --foreground"));
    for number in 0..1_000 {
        assert!(!cluster.path(format!("mnt/{number:\u{1}>200}")).exists());
    }
    let ran = agent.run("--json unmount mnt --check");
    assert!(ran.code == 0 && ran.stderr.contains("and more"), "{ran:?}");
}

#[test]
fn a_gateway_whose_peer_returns_while_ffmpeg_probes_loses_no_frame() {
    let cluster = Cluster::with(0, 1);
    make_frames(&cluster, "sh010", FRAMES);
    cluster.share(&[]);
    let gateway = cluster.agent(1).start(&format!("gateway {}", cluster.grant(1_000)));
    cluster.stop("admin");

    let mut ffmpeg = ffmpeg(&cluster, &gateway.first_line);
    // At this level it logs each probe that fails.
    ffmpeg.args(["-v", "warning"]).stderr(File::create(cluster.path("errors")).unwrap());
    let mut ffmpeg = Process::spawn(&mut ffmpeg);
    let has_complained = || fs::metadata(cluster.path("errors")).unwrap().len() > 0;
    eventually("a probe was refused", || has_complained().then_some(()));
    cluster.restart("admin");
    let code = eventually("ffmpeg ends", || ffmpeg.exit_code());
    assert!(code != 0 || frames_made(&cluster) == FRAMES, "{} frames", frames_made(&cluster));
    assert_eq!(eventually("it works again", || transcode(&cluster, &gateway.first_line)), FRAMES);
}

#[test]
fn a_mount_in_the_background_keeps_nothing_of_its_caller() {
    const JOB: &str = r#"
import fcntl, os, signal, sys
os.chdir("job")
lock = os.open("../lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
os.set_inheritable(lock, True)
os.environ["TOKEN"] = "the job's secret"
os.umask(0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.execv(sys.argv[1], sys.argv[1:])"#;
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 1)]);
    write(cluster.path("job/scratch"), "");
    let (cap, _background) = (cluster.grant(1), Unmounts(&cluster, "mnt"));
    let mut job = cluster.command("python3");
    job.args(["-c", JOB, BINARY, "--json", "--home", "../homes/agent-1", "mount", &cap, "../mnt"]);
    let ran = Ran::of(&mut job, "");
    let result: serde_json::Value = serde_json::from_slice(&ran.stdout).expect(&ran.stderr);
    let mount = Pid::from_raw(result["pid"].as_i64().unwrap() as i32).unwrap();

    File::open(cluster.path("lock")).unwrap().try_lock().expect("the job's lock is free");
    for pid in [mount, janitor_of(mount)] {
        let text = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
        assert_eq!(fs::read_link(format!("/proc/{pid}/cwd")).unwrap().to_str(), Some("/"));
        assert_eq!(rustix::process::getsid(Some(pid)), Ok(mount));
        assert!(!text("environ").contains("TOKEN"));
        assert!(text("status").contains("Umask:\t0077"));
    }
    fs::remove_dir_all(cluster.path("job")).unwrap();
    fs::read(cluster.path("mnt/f")).unwrap();
    kill_process(mount, Signal::TERM).unwrap();
    eventually("it has unmounted", || {
        fs::read_dir(cluster.path("mnt")).ok()?.next().is_none().then_some(())
    });
}

/// The guide's line, but with a line of text for each frame as its output.
fn ffmpeg(cluster: &Cluster, folder: &str) -> std::process::Command {
    let mut ffmpeg = cluster.command("ffmpeg");
    ffmpeg.env_remove("http_proxy").args("-v error -xerror -start_number 1001 -i".split(' '));
    ffmpeg.arg(format!("{folder}sh010/plate.%04d.exr")).args(["-y", "-f", "framecrc", "clip"]);
    ffmpeg
}

/// How many frames ffmpeg made, if it reported success.
fn transcode(cluster: &Cluster, folder: &str) -> Option<usize> {
    (Ran::of(&mut ffmpeg(cluster, folder), "").code == 0).then(|| frames_made(cluster))
}

fn frames_made(cluster: &Cluster) -> usize {
    let clip = fs::read_to_string(cluster.path("clip")).unwrap_or_default();
    clip.lines().filter(|line| !line.starts_with('#')).count()
}
