//! Kills, revocations and full disks.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::{Signal, kill_process, test_kill_process};

use super::{grant, kept, log_of, newest, published, put, receiving, served, staged_bytes};
use crate::common::{
    Cluster, MIB, Process, Ran, assert_same_folders, eventually, noise, skip, write,
};
use crate::full_disk::Disk;

/// Has `strace` do `what` to `admin`'s system calls, once it is attached. `None` if it cannot attach.
pub(super) fn inject(cluster: &Cluster, what: &str, path: Option<&str>) -> Option<Process> {
    trace(cluster, &format!("inject={what}"), path, "/dev/null")
}

/// Runs `line` as `agent-1` until `strace` has killed `admin`, and then kills that too.
pub(super) fn put_until_killed(cluster: &Cluster, mut strace: Process, line: &str) {
    let mut writer = Process::spawn(&mut cluster.agent(1).command(line));
    eventually("the receiver is killed", || (!strace.is_running()).then_some(()));
    assert!(writer.is_running() || writer.exit_code() == Some(6));
    writer.kill();
    if test_kill_process(cluster.pid("admin")).is_ok() {
        cluster.kill("admin");
    }
}

/// [`inject`], for several system calls on any path.
pub(super) fn inject_all(cluster: &Cluster, all: &[&str]) -> Option<Process> {
    attach(cluster, all.iter().map(|what| format!("inject={what}")), None, "/dev/null")
}

/// Attaches `strace` to `admin` with this `-e` expression, and has it write to the file `log`.
pub(super) fn trace(
    cluster: &Cluster,
    expression: &str,
    path: Option<&str>,
    log: &str,
) -> Option<Process> {
    attach(cluster, [expression.into()], path, log)
}

fn attach(
    cluster: &Cluster,
    expressions: impl IntoIterator<Item = String>,
    path: Option<&str>,
    log: &str,
) -> Option<Process> {
    let (reader, writer) = std::io::pipe().unwrap();
    let mut strace = Command::new("strace");
    strace.args(expressions.into_iter().flat_map(|it| ["-e".into(), it]));
    strace.args(["-f", "-o"]).arg(cluster.path(log));
    strace.args(["-p", &cluster.pid("admin").to_string()]);
    strace.args(path.into_iter().flat_map(|it| ["-P".into(), cluster.path(it)]));
    Command::new("strace").arg("-V").stdout(Stdio::null()).status().ok()?;
    let process = Process::spawn(strace.stderr(writer));
    drop(strace);
    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    let is_attached = lines.any(|line| line.contains("attached"));
    std::thread::spawn(move || lines.count());
    is_attached.then_some(process)
}

#[test]
fn a_receiver_that_is_killed_at_any_step_leaves_all_of_a_delivery_or_none() {
    let cluster = receiving(0);
    let (log, turn) = (log_of(&cluster), "homes/admin/publishing-reel.lock");
    // Each step's system call, whether the version is committed by then, and how many files have their names.
    let steps = [
        ("pwrite64", None, false, 0),
        ("fsync", None, false, 0),
        ("flock", Some(turn), false, 0),
        ("fsync", Some("reel/out"), false, 0),
        ("fdatasync", log.to_str(), false, 0),
        ("fsync", Some("homes/admin/library/bound"), false, 0),
        ("renameat2", Some("reel/out"), true, 0),
        ("renameat", Some("reel/out"), true, 1),
        ("renameat2:when=2", Some("reel/out"), true, 1),
        ("utimensat", Some("reel/out"), true, 2),
    ];
    let cap = grant(&cluster, "9999");
    for (step, (call, path, is_committed, named)) in steps.into_iter().enumerate() {
        assert_eq!(put(&cluster, &cap, &format!("old{step}"), "out/again").code, 0);
        let (paths, new) =
            (["out/again".into(), format!("out/new{step}")], noise(call, 2 * MIB + 1));
        let in_folder =
            || paths.each_ref().map(|it: &String| fs::read(cluster.path("reel").join(it)).ok());
        let (old, before) = (in_folder(), newest(&cluster));
        paths.iter().for_each(|it| write(cluster.path(format!("job{step}/{it}")), &new));
        let Some(strace) = inject(&cluster, &format!("{call}:signal=KILL"), path) else {
            return skip("strace, and leave to attach it");
        };
        let line = &format!("put {cap} job{step}");
        put_until_killed(&cluster, strace, line);
        let has_names = in_folder().iter().filter(|it| it.as_ref() == Some(&new)).count();
        assert_eq!(
            (newest(&cluster) - before, has_names),
            (is_committed.into(), named),
            "{call} of {path:?}"
        );

        cluster.restart("admin");
        let expected = if is_committed { [Some(new.clone()), Some(new.clone())] } else { old };
        eventually("the folder has what the share has", || (in_folder() == expected).then_some(()));
        assert!(
            paths.each_ref().map(|it| published(&cluster, it)) == expected,
            "{call} of {path:?}"
        );
        cluster.agent(1).ok(line);
        assert!(paths.iter().all(|it| published(&cluster, it).as_ref() == Some(&new)));
    }
    // Each take but the last was replaced, and nothing was left for the owner to mend.
    assert_eq!(kept(&cluster.path("reel"), "replaced").len(), 2 * steps.len() - 1);
    assert_eq!(staged_bytes(&cluster), 0);
    let shared = cluster.admin().run("share reel --name reel");
    assert!(shared.code == 0 && !shared.stderr.contains("behind"), "{shared:?}");
}

#[test]
fn a_failed_sync_confirms_nothing() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "text", "first").code, 0);
    for path in [None, Some("reel")] {
        let Some(mut strace) = inject(&cluster, "fsync:error=EIO", path) else {
            return skip("strace, and leave to attach it");
        };
        assert_eq!(put(&cluster, &cap, "text", "f").code, 6);
        assert_eq!(published(&cluster, "f"), None);
        strace.stop();
    }
    assert!(!cluster.path("reel/f").exists());
    assert_eq!(put(&cluster, &cap, "text", "f").code, 0);
    assert_eq!(published(&cluster, "f").unwrap(), b"text");
}

/// A put of 200 MiB that has staged some, and cannot end before it is topped up.
fn long_put(cluster: &Cluster, cap: &str) -> Process {
    write(cluster.path("long"), noise("long", 200 * MIB));
    let writer = Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} long")));
    eventually("some is staged", || (staged_bytes(cluster) > 0).then_some(()));
    writer
}

#[test]
fn a_writer_that_is_killed_resumes_for_no_extra_unit() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "200");
    long_put(&cluster, &cap).kill();
    assert!(!cluster.path("reel/long").exists());
    cluster.admin().ok(&format!("top-up {cap} --writes 1"));
    cluster.agent(1).ok(&format!("put {cap} long"));
    assert!(published(&cluster, "long") == Some(noise("long", 200 * MIB)));
    assert_eq!(served(&cluster, &cap), 201);
}

#[test]
fn a_revocation_amid_a_long_put_lets_at_most_a_window_through_and_empties_the_staging() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "1000");
    let Some(_slow) = inject(&cluster, "pwrite64:delay_exit=200ms", None) else {
        return skip("strace, and leave to attach it");
    };
    let mut writer = long_put(&cluster, &cap);
    cluster.admin().ok(&format!("revoke {cap}"));
    let reported = cluster.admin().json(&format!("show {cap}"))["served"].as_u64().unwrap();
    assert_eq!(eventually("the put ends", || writer.exit_code()), 4);
    assert!(served(&cluster, &cap) <= reported + 64);
    eventually("the staging is empty", || (staged_bytes(&cluster) == 0).then_some(()));
    assert!(!cluster.path("reel/long").exists());
}

#[test]
fn a_put_outlasts_a_restart_of_its_receiver_and_gives_up_on_one_that_stays_away() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "1000");
    let turn = fs::File::create(cluster.path("homes/admin/publishing-reel.lock")).unwrap();
    turn.lock().unwrap();
    let mut writer = long_put(&cluster, &cap);
    cluster.kill("admin");
    drop(turn);
    cluster.restart("admin");
    assert_eq!(eventually("the put ends", || writer.exit_code()), 0);
    assert!(published(&cluster, "long") == Some(noise("long", 200 * MIB)));
    cluster.kill("admin");
    let ran = put(&cluster, &cap, "text", "f");
    assert!(ran.code == 6 && ran.stderr.contains("no receiver of `f`"), "{ran:?}");
}

#[test]
fn a_receiver_that_stops_cleanly_amid_a_delivery_and_an_outage_forfeits_nothing() {
    let cluster = receiving(0);
    let (cap, grantors) = (grant(&cluster, "1000"), ["grantor-1", "grantor-2", "grantor-3"]);
    assert_eq!(put(&cluster, &cap, "frame", "out/1").code, 0);
    let Some(mut strace) = inject(&cluster, "renameat2:signal=STOP:when=1", Some("reel/out"))
    else {
        return skip("strace, and leave to attach it");
    };
    let line = format!("put {cap} local --path out/2");
    let mut writer = Process::spawn(&mut cluster.agent(1).command(&line));
    eventually("the file has its name", || cluster.path("reel/out/2").exists().then_some(()));
    grantors.into_iter().for_each(|node| cluster.pause(node));
    strace.stop();
    cluster.signal("admin", Signal::CONT);
    cluster.stop("admin");
    writer.kill();
    grantors.into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    cluster.restart("admin");
    assert_eq!(cluster.admin().settled(&cap)["forfeited"], 0);
}

#[test]
fn a_full_or_missing_disk_gives_exit_6_and_leaves_no_part_of_a_file() {
    let cluster = Cluster::with(0, 1);
    let disk = Disk::mount(&cluster, "reel");
    write(disk.outside.join("plate"), "plate");
    cluster.stop("admin");
    let mut serve = Process::start(&mut disk.command("admin", "serve"));
    for line in ["share reel --name reel", "receive reel"] {
        assert_eq!(disk.run("admin", line).code, 0);
    }
    let cap = grant(&cluster, "999");
    // Each fits by itself, so the disk fills while they are staged.
    (0..3)
        .for_each(|at| write(cluster.path(format!("out/{at}")), noise(&format!("{at}"), 8 * MIB)));
    let put_all = || cluster.agent(1).run(&format!("put {cap} out"));
    for room in [0, 12 * MIB] {
        disk.leave(room as u64);
        let Ran { code, stderr, .. } = put_all();
        assert!(code == 6 && stderr.contains("disk is full"), "{code}: {stderr}");
        for name in ["0", "1", "2"] {
            let file = fs::read(disk.outside.join(name)).ok();
            assert!(file.is_none_or(|bytes| room > 0 && bytes == noise(name, 8 * MIB)));
        }
        disk.empty();
    }
    assert_eq!(put_all().code, 0);
    assert!(published(&cluster, "2") == Some(noise("2", 8 * MIB)));
    assert!(kept(&disk.outside, "staged").is_empty());

    serve.stop();
    cluster.restart("admin");
    let ran = put(&cluster, &cap, "text", "f");
    assert!(ran.code == 6 && ran.stderr.contains("folder is missing"), "{ran:?}");
    assert_eq!(fs::read_dir(cluster.path("reel")).unwrap().count(), 0);
}

#[test]
fn a_disk_that_is_mounted_inside_the_folder_stages_and_keeps_its_own_files() {
    let cluster = receiving(0);
    let disk = Disk::mount(&cluster, "reel/sh1/renders");
    cluster.stop("admin");
    let _serve = Process::start(&mut disk.command("admin", "serve"));
    let cap = grant(&cluster, "8");
    for text in ["one", "two"] {
        assert_eq!(put(&cluster, &cap, text, "sh1/renders/v1/f").code, 0);
        assert_eq!(published(&cluster, "sh1/renders/v1/f").unwrap(), text.as_bytes());
    }
    assert_eq!(put(&cluster, &cap, &"x".repeat(3 * MIB), "sh1/renders/long").code, 5);
    let counts = || ["staged", "replaced"].map(|kind| kept(&disk.outside, kind).len());
    assert_eq!(counts(), [1, 1]);
    // Its capabilities to read go too, as they keep both versions.
    cluster.admin().ok("revoke --holder agent-1");
    assert_eq!(disk.run("admin", "prune reel --keep 1 --last-copy").code, 0);
    eventually("both are deleted", || (counts() == [0, 0]).then_some(()));
}

#[test]
fn nothing_goes_into_the_mount_point_of_a_disk_that_is_missing() {
    let cluster = receiving(0);
    let disk = Disk::mount(&cluster, "reel/renders");
    cluster.stop("admin");
    let mut serve = Process::start(&mut disk.command("admin", "serve"));
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "one", "renders/v1/f").code, 0);
    serve.stop();
    cluster.restart("admin");
    fs::create_dir(cluster.path("hollow")).unwrap();
    for line in ["local --path renders/v1/f", "local --path renders/g", "hollow --path renders"] {
        let refused = cluster.agent(1).refused(6, &format!("put {cap} {line}"));
        assert!(refused.contains("not mounted"), "{refused}");
    }
    assert_eq!(fs::read_dir(cluster.path("reel/renders")).unwrap().count(), 0);
    assert_eq!(put(&cluster, &cap, "two", "beside").code, 0);
    assert_eq!(served(&cluster, &cap), 5);

    cluster.admin().ok("share reel --name reel --allow-shrink");
    assert_eq!(put(&cluster, &cap, "three", "renders/g").code, 0, "the disk was given up");
}

#[test]
fn a_file_that_was_published_just_before_a_kill_is_never_taken_back() {
    let cluster = receiving(0);
    let (cap, log) = (grant(&cluster, "9"), log_of(&cluster));
    assert_eq!(put(&cluster, &cap, "text", "f").code, 0);
    cluster.kill("admin");
    let text = fs::read_to_string(&log).unwrap();
    write(&log, &text[..text.find("{\"published\"").unwrap()]);
    cluster.admin().ok("receive reel --stop");
    cluster.restart("admin");
    eventually("it is settled", || {
        fs::read_to_string(&log).ok().filter(|it| !it.contains("intended"))
    });
    assert_eq!(fs::read(cluster.path("reel/f")).ok(), Some(b"text".into()));
}

#[test]
fn deliveries_go_on_while_each_grantor_and_the_mirror_are_killed_in_turn() {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = grant(&cluster, "9999");
    for node in ["grantor-1", "grantor-2", "grantor-3", "peer-1"] {
        (0..300).for_each(|at| write(cluster.path(format!("out/{node}/{at}")), noise(node, at)));
        let line = format!("put {cap} out/{node} --path out/{node}");
        let mut writer = Process::spawn(&mut cluster.agent(1).command(&line));
        let has_begun =
            || staged_bytes(&cluster) > 0 || cluster.path("reel/out").join(node).exists();
        eventually("it has begun", || has_begun().then_some(()));
        cluster.kill(node);
        if eventually("the put ends", || writer.exit_code()) != 0 {
            assert_eq!(writer.exit_code(), Some(6));
            assert_eq!(cluster.agent(1).once_available(&line).code, 0);
        }
        if node == "peer-1" {
            let refused = cluster.agent(1).refused(6, &format!("{line} --wait"));
            assert!(refused.contains("not every mirror"), "{refused}");
        }
        cluster.restart(node);
    }
    let get = cluster.agent(1).once_available(&format!("get {} copy", cluster.grant(9999)));
    assert_eq!(get.code, 0, "{}", get.stderr);
    assert_same_folders(&cluster.path("out"), &cluster.path("copy/out"));
}

#[test]
fn a_wait_for_mirrors_outlasts_a_restart_of_the_receiver() {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("frame"), "frame");
    let cap = grant(&cluster, "99");
    kill_process(cluster.pid("peer-1"), Signal::STOP).unwrap();
    let mut writer =
        Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} frame --wait")));
    eventually("the frame is renamed", || cluster.path("reel/frame").exists().then_some(()));
    // Deliveries are confirmed in turn, so after this one the first writer only waits.
    assert_eq!(put(&cluster, &cap, "later", "later").code, 0);
    cluster.kill("admin");
    kill_process(cluster.pid("peer-1"), Signal::CONT).unwrap();
    cluster.restart("admin");
    eventually("the writer ends", || (!writer.is_running()).then_some(()));
    assert_eq!(writer.exit_code(), Some(0));
    cluster.kill("admin");
    assert_eq!(published(&cluster, "frame"), Some(b"frame".into()));
}

#[test]
fn a_disk_with_only_plain_renames_takes_a_take_and_its_retake() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    let Some(_plain) = inject(&cluster, "renameat2,linkat:error=EINVAL", Some("reel")) else {
        return skip("strace, and leave to attach it");
    };
    assert_eq!(["one", "one", "two"].map(|text| put(&cluster, &cap, text, "f").code), [0; 3]);
    assert_eq!(published(&cluster, "f").unwrap(), b"two");
    let replaced = kept(&cluster.path("reel"), "replaced").into_keys();
    assert_eq!(Vec::from_iter(replaced.flat_map(fs::read)), [b"one"]);
}

#[test]
fn a_damaged_record_is_the_receivers_fault_and_a_failed_rename_is_logged_with_its_path_and_repeated()
 {
    let cluster = receiving(0);
    let (cap, head) = (grant(&cluster, "99"), cluster.path("reel/.countdown/reel/head"));
    let sound = fs::read(&head).unwrap();
    write(&head, "damaged");
    assert_eq!(put(&cluster, &cap, "text", "f").code, 6);
    write(&head, sound);
    let Some(closed) = inject(&cluster, "renameat2:error=EACCES", Some("reel")) else {
        return skip("strace, and leave to attach it");
    };
    let ran = put(&cluster, &cap, "text", "g");
    assert!(ran.code == 6 && ran.stderr.contains("it is published"), "{ran:?}");
    assert_eq!(published(&cluster, "g").unwrap(), b"text");
    eventually("the log names it", || {
        fs::read_to_string(cluster.path("homes/admin/log"))
            .ok()
            .filter(|it| it.contains("`g` of `reel`"))
    });
    drop(closed);
    eventually("it gets its name", || fs::read(cluster.path("reel/g")).ok());
}

#[test]
fn a_writer_keeps_its_files_in_a_folder_that_is_moved_away_and_back() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "first", "f").code, 0);
    for (from, to) in [("reel", "away"), ("away", "reel")] {
        fs::rename(cluster.path(from), cluster.path(to)).unwrap();
        cluster.admin().ok(&format!("share {to} --name reel"));
        cluster.admin().ok(&format!("receive reel --folder {to}"));
        assert_eq!(put(&cluster, &cap, to, "f").code, 0, "in {to}");
    }
}

#[test]
fn a_kill_behind_a_commit_leaves_the_file_its_writers_own() {
    let cases = [("new/f", false), ("new/f", true), ("retake", false), ("retake", true)];
    for ((path, is_shared_meanwhile), call) in
        cases.into_iter().zip(["renameat2", "utimensat", "utimensat", "renameat2"])
    {
        let cluster = receiving(0);
        let cap = grant(&cluster, "99");
        assert_eq!(put(&cluster, &cap, "one", "retake").code, 0);
        write(cluster.path("take"), "two");
        let Some(strace) = inject(&cluster, &format!("{call}:signal=KILL"), Some("reel")) else {
            return skip("strace, and leave to attach it");
        };
        put_until_killed(&cluster, strace, &format!("put {cap} take --path {path}"));
        if is_shared_meanwhile {
            cluster.admin().ok("share reel --name reel");
        }
        cluster.restart("admin");
        let log = || fs::read_to_string(log_of(&cluster)).ok();
        eventually("it is settled", || log().filter(|it| !it.contains("intended")));
        assert_eq!(fs::read(cluster.path("reel").join(path)).unwrap(), b"two");
        assert_eq!(published(&cluster, path).unwrap(), b"two");
        assert_eq!(["two", "three"].map(|text| put(&cluster, &cap, text, path).code), [0, 0]);
    }
}
