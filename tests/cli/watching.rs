//! `share` and `share --watch` publish only what is true of the folder.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::{Duration, SystemTime};

use crate::common::{BINARY, Cluster, MIB, Process, Ran, assert_same_folders, eventually, write};
use crate::operating::{get, start_monitored};
use crate::random_show::faults::Grantors;
use crate::true_copies::shell;

pub const WATCH: &str = "share reel --name reel --watch";

pub fn show(cluster: &Cluster) {
    cluster.share(&[("a", 1), ("b", 1), ("c", 1)]);
}

/// The bytes of `path` in the newest version, if it is there.
pub fn published(cluster: &Cluster, path: &str) -> Option<String> {
    let ran = cluster.agent(1).run(&format!("cat {} {path}", cluster.grant(9)));
    (ran.code != 3).then(|| String::from_utf8(ran.stdout).unwrap())
}

#[track_caller]
pub fn await_bytes(cluster: &Cluster, path: &str, bytes: &str) {
    eventually(path, || published(cluster, path).filter(|it| it == bytes));
}

/// Returns when the watch has published something that happened after all that went before.
#[track_caller]
pub fn catch_up(cluster: &Cluster) {
    let mark = rand::random::<u64>().to_string();
    write(cluster.path("reel/a"), &mark);
    await_bytes(cluster, "a", &mark);
}

pub fn half_written(cluster: &Cluster, path: &str) -> File {
    fs::create_dir_all(cluster.path(path).parent().unwrap()).unwrap();
    let mut file = File::create(cluster.path(path)).unwrap();
    file.write_all(b"half").unwrap();
    file
}

pub fn finish(mut file: File) {
    file.write_all(b" and half").unwrap();
}

/// Runs `script` as root of new user and mount namespaces. `"$@"` is the admin's `countdown`.
pub fn in_namespace(cluster: &Cluster, script: &str) -> Command {
    let mut command = cluster.command("unshare");
    command.args(["-Urm", "sh", "-ec", script, "sh", BINARY, "--home", "homes/admin"]);
    command
}

fn watches(watch: &Process) -> usize {
    let descriptors = fs::read_dir(format!("/proc/{}/fdinfo", watch.pid())).unwrap().flatten();
    let all = descriptors.flat_map(|it| fs::read_to_string(it.path()));
    all.map(|it| it.matches("inotify wd:").count()).sum()
}

#[test]
fn a_plain_share_names_a_file_that_is_open_for_writing() {
    let cluster = Cluster::new();
    show(&cluster);
    let frame = half_written(&cluster, "reel/frame");
    let refusal = cluster.admin().refused(2, "share reel --name reel");
    assert!(refusal.contains("frame`: it is still being written"), "{refusal}");
    cluster.admin().ok("share reel --name reel --skip-unshareable");
    assert_eq!(published(&cluster, "frame"), None);
    finish(frame);
    cluster.admin().ok("share reel --name reel");
    assert_eq!(published(&cluster, "frame").unwrap(), "half and half");
}

#[test]
fn no_frame_is_published_half_written_wherever_its_folder_comes_from() {
    let cluster = Cluster::new();
    show(&cluster);
    let mut frames = vec![half_written(&cluster, "reel/before/f")];
    let _watch = cluster.admin().start(WATCH);
    frames.push(half_written(&cluster, "outside/f"));
    fs::create_dir(cluster.path("reel/old")).unwrap();
    catch_up(&cluster);
    frames.push(half_written(&cluster, "reel/old/f"));
    shell(&cluster, "mv outside reel/moved-in; mv reel/old reel/renamed");
    let new: Vec<_> = (0..20).map(|shot| format!("new/sh{shot}/v1")).collect();
    frames.extend(new.iter().map(|folder| half_written(&cluster, &format!("reel/{folder}/f"))));
    let folders = ["before", "moved-in", "renamed"].into_iter().chain(new.iter().map(|it| &**it));
    let paths: Vec<_> = folders.map(|folder| format!("{folder}/f")).collect();

    catch_up(&cluster);
    paths.iter().for_each(|path| assert_eq!(published(&cluster, path), None, "{path}"));
    frames.into_iter().for_each(finish);
    paths.iter().for_each(|path| await_bytes(&cluster, path, "half and half"));
}

#[test]
fn a_writer_may_pause_for_as_long_as_it_likes() {
    let cluster = Cluster::new();
    show(&cluster);
    let _watch = cluster.admin().start(WATCH);
    let frame = half_written(&cluster, "reel/frame");
    std::thread::sleep(Duration::from_secs(32));
    catch_up(&cluster);
    assert_eq!(published(&cluster, "frame"), None);
    finish(frame);
    await_bytes(&cluster, "frame", "half and half");
}

#[test]
fn a_top_folder_that_is_swapped_or_made_again_is_watched_in_its_turn() {
    let cluster = Cluster::new();
    show(&cluster);
    let _watch = cluster.admin().start(WATCH);
    let swaps = [
        "mv reel first; mv next reel",
        "rm -r reel; mkdir reel; cp next/* reel; rm -r next",
        "mv next linked; rm -r reel; ln -s linked reel",
        "mv next relinked; ln -sfn relinked reel",
    ];
    for swap in swaps {
        shell(&cluster, &format!("cp -rL reel next; echo -n '{swap}' > next/b; {swap}"));
        await_bytes(&cluster, "b", swap);
        catch_up(&cluster);
    }
}

#[test]
fn a_disk_that_is_mounted_again_is_watched_again() {
    let cluster = Cluster::new();
    show(&cluster);
    let script = format!("mkdir reel/disk; mount -t tmpfs first reel/disk; exec \"$@\" {WATCH}");
    let watch = Process::start(&mut in_namespace(&cluster, &script));
    let inside = |script: &str| {
        let enter = format!("nsenter -t {} -U -m --wd --preserve-credentials", watch.pid());
        shell(&cluster, &format!("{enter} sh -ec '{script}'"));
    };
    // The peer is outside the namespace, so it can list these files but not read them.
    let await_names = |names: &str| {
        let listed = || cluster.agent(1).ok(&format!("ls {} disk", cluster.grant(9)));
        eventually(names, || (listed() == names).then_some(()));
    };
    inside("umount -l reel/disk; sleep 1; mount -t tmpfs second reel/disk; touch reel/disk/f");
    await_names("f");
    inside("touch reel/disk/g");
    await_names("f\ng");
    inside("mount -t tmpfs over reel/disk; touch reel/disk/h");
    await_names("h");
}

#[test]
fn a_folder_that_is_moved_out_gives_back_its_watches() {
    let cluster = Cluster::new();
    show(&cluster);
    (0..50).for_each(|shot| fs::create_dir_all(cluster.path(format!("reel/sq/{shot}"))).unwrap());
    let watch = cluster.admin().start(WATCH);
    assert_eq!(watches(&watch), 52);
    shell(&cluster, "mv reel/sq archive");
    eventually("only the top is watched", || (watches(&watch) == 1).then_some(()));
}

#[test]
fn a_change_that_has_no_event_is_found() {
    let cluster = Cluster::new();
    show(&cluster);
    fs::hard_link(cluster.path("reel/b"), cluster.path("other-name")).unwrap();
    let _watch = cluster.admin().start(WATCH);
    write(cluster.path("other-name"), "retake");
    await_bytes(&cluster, "b", "retake");
}

#[test]
fn a_watch_that_cannot_publish_says_so_where_the_studio_looks_until_it_can() {
    let cluster = Cluster::new();
    show(&cluster);
    cluster.stop("grantor-1");
    let (_grantor, metrics) = start_monitored(&cluster, "grantor-1", "grantor run");
    let await_metric = |count: u8| {
        let line = format!("\ncountdown_grantor_troubled_watches {count}\n");
        eventually(&line, || get(&metrics, "/metrics").contains(&line).then_some(()));
    };
    cluster.admin().once_available("shares");
    let mut watch = cluster.admin().start(WATCH);
    shell(&cluster, "mv reel away");
    await_metric(1);
    for command in ["status", "shares"] {
        let told = cluster.admin().ok(command);
        assert!(told.contains("the watch of reel on admin cannot publish: cannot read"), "{told}");
    }
    assert_eq!(cluster.admin().json("status")["troubled_watches"][0]["share"], "reel");
    assert!(!cluster.agent(1).ok("status").contains("reel"));
    shell(&cluster, "mv away reel");
    await_metric(0);

    // The report outlasts its watch, since the share is still behind its folder.
    shell(&cluster, "mv reel away");
    await_metric(1);
    assert!(watch.stop());
    shell(&cluster, "mv away reel");
    assert!(cluster.admin().ok("shares").contains("the watch of reel"));
    cluster.admin().ok("share reel --name reel");
    assert!(!cluster.admin().ok("shares").contains("the watch of reel"));
}

#[test]
fn a_watch_that_the_kernel_refuses_says_so_and_still_publishes() {
    let cluster = Cluster::new();
    show(&cluster);
    // The limit is that of the new user namespace alone.
    let script = format!("echo 1 > /proc/sys/user/max_inotify_watches; exec \"$@\" {WATCH}");
    let _watch = Process::start(&mut in_namespace(&cluster, &script));
    fs::create_dir(cluster.path("reel/shot")).unwrap();
    let is_told = || cluster.admin().ok("shares").contains("shot`; raise the limits");
    eventually("it is reported", || is_told().then_some(()));
    catch_up(&cluster);
    write(cluster.path("reel/shot/f"), "found by a walk");
    await_bytes(&cluster, "shot/f", "found by a walk");
}

#[test]
fn a_show_that_was_replaced_shot_by_shot_can_still_be_granted_whole() {
    let cluster = Cluster::with(1, 1);
    let shots: Vec<_> = (0..20).map(|shot| format!("sh{shot}")).collect();
    cluster.share(&shots.iter().map(|shot| (&**shot, 10)).collect::<Vec<_>>());
    shell(&cluster, "cp -a reel whole");
    let admin = cluster.admin();
    admin.ok("mirror add reel --to peer-1");
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let before = now();
    for shot in &shots {
        fs::remove_file(cluster.path("reel").join(shot)).unwrap();
        admin.ok("share reel --name reel --wait --allow-shrink");
    }
    let cap = admin.ok("grant reel --to agent-1 --reads 99 --version 1");
    cluster.agent(1).ok(&format!("get {cap} out"));
    assert_same_folders(&cluster.path("whole"), &cluster.path("out"));

    let versions = admin.json("versions reel");
    let versions = versions.as_array().unwrap();
    assert!(versions.len() == 21 && versions.iter().all(|it| it["publisher"] == "admin"));
    let times = versions.iter().rev().map(|it| it["published_unix_ms"].as_u64().unwrap());
    assert!([before].into_iter().chain(times.skip(1)).chain([now()]).is_sorted());
}

/// A watch that runs after `setup`, in a mount namespace of its own, with its notes in `told`.
fn watch_in_namespace(cluster: &Cluster, setup: &str, options: &str) -> Process {
    let script = format!("{setup}; exec \"$@\" {WATCH} {options} 2> told");
    Process::start(&mut in_namespace(cluster, &script))
}

fn beside(watch: &Process, cluster: &Cluster, script: &str) {
    let enter = format!("nsenter -t {} -U -m --wd --preserve-credentials", watch.pid());
    shell(cluster, &format!("{enter} sh -ec '{script}'"));
}

#[track_caller]
pub fn await_note(cluster: &Cluster, note: &str) {
    eventually(note, || {
        fs::read_to_string(cluster.path("told")).ok().filter(|it| it.contains(note))
    });
}

fn files(cluster: &Cluster) -> u64 {
    cluster.admin().json("shares")[0]["files"].as_u64().unwrap()
}

#[test]
fn a_file_that_a_plain_share_refused_stays_as_it_was_under_a_watch() {
    let cluster = Cluster::new();
    show(&cluster);
    write(cluster.path("reel/new"), "");
    let _render = half_written(&cluster, "reel/b");
    cluster.admin().refused(2, "share reel --name reel");
    let _watch = cluster.admin().start(WATCH);
    assert_eq!(files(&cluster), 4);
}

#[test]
fn a_watch_of_one_path_notices_that_the_whole_disk_has_gone() {
    let cluster = Cluster::new();
    show(&cluster);
    let setup = "mv reel disk; mkdir reel; mount --bind disk reel";
    let watch = watch_in_namespace(&cluster, setup, "--path a");
    beside(&watch, &cluster, "umount -l reel");
    await_note(&cluster, "a disk was mounted");
    assert_eq!(files(&cluster), 3);
}

#[test]
fn a_disk_that_was_filled_under_a_watch_is_missed() {
    let cluster = Cluster::new();
    show(&cluster);
    let setup = "mkdir -p reel/renders disk/shot; mount --bind disk reel/renders";
    let watch = watch_in_namespace(&cluster, setup, "");
    beside(&watch, &cluster, "touch reel/renders/shot/f");
    eventually("the frame is published", || (files(&cluster) == 4).then_some(()));
    beside(&watch, &cluster, "umount -l reel/renders");
    await_note(&cluster, "a disk was mounted");
    assert_eq!(files(&cluster), 4);
}

#[test]
fn a_disk_that_leaves_in_the_middle_of_a_share_is_missed() {
    let cluster = Cluster::new();
    show(&cluster);
    // One thread waits for `a` before it comes to the disk's file. The wait ends after the unmount.
    let script = r#"mkdir reel/renders disk; mount --bind disk reel/renders; echo 1 > disk/f
        "$@" share reel --name reel; echo 2 > disk/f; exec 3> reel/a
        RAYON_NUM_THREADS=1 "$@" share reel --name reel 3>&- &
        timeout 100 sh -c "until ls -l /proc/$!/fd | grep -q reel/a || [ ! -e /proc/$!/fd/1 ]; do :; done"
        umount -l reel/renders; exec 3>&-; wait $!"#;
    let ran = Ran::of(&mut in_namespace(&cluster, script), "");
    assert_eq!((ran.code, files(&cluster)), (2, 4), "{ran:?}");
}

#[test]
fn allow_shrink_counts_for_the_first_version_of_a_watch() {
    let cluster = Cluster::new();
    show(&cluster);
    let _watch = watch_in_namespace(&cluster, "rm reel/b reel/c", "--allow-shrink");
    shell(&cluster, "rm reel/a");
    await_note(&cluster, "--allow-shrink");
    assert_eq!(files(&cluster), 1);
}

#[test]
fn a_watch_outlasts_an_ignore_file_that_is_away() {
    let cluster = Cluster::new();
    show(&cluster);
    let _watch =
        watch_in_namespace(&cluster, "touch list; ln -s ../list reel/.countdownignore", "");
    shell(&cluster, "mv list away; touch reel/b");
    await_note(&cluster, "a file that is missing");
    cluster.admin().refused(2, "share reel --name reel");
    shell(&cluster, "mv away list");
    catch_up(&cluster);
}

#[test]
fn a_watch_whose_output_is_gone_goes_on() {
    let cluster = Cluster::new();
    show(&cluster);
    let full = File::options().write(true).open("/dev/full").unwrap();
    let _watch = Process::spawn(cluster.admin().command(WATCH).stdout(full));
    (0..3).for_each(|_| catch_up(&cluster));
}

#[test]
fn a_watch_that_starts_in_an_outage_waits() {
    let cluster = Cluster::new();
    show(&cluster);
    let (away, told) = (["grantor-1", "grantor-2"], File::create(cluster.path("told")).unwrap());
    away.iter().for_each(|grantor| cluster.stop(grantor));
    let _watch = Process::spawn(cluster.admin().command(WATCH).stderr(told));
    await_note(&cluster, "not published yet");
    away.iter().for_each(|grantor| cluster.restart(grantor));
    cluster.admin().once_available("shares");
    catch_up(&cluster);
}

#[test]
fn a_watch_of_the_working_folder_sees_it_swapped() {
    let cluster = Cluster::new();
    show(&cluster);
    let mut watch = cluster.admin().command("share . --name reel --watch");
    let _watch = Process::start(watch.current_dir(cluster.path("reel")));
    shell(&cluster, "cp -r reel next; echo -n next > next/b; mv reel retired; mv next reel");
    await_bytes(&cluster, "b", "next");
}

#[test]
fn a_file_that_is_published_and_deleted_between_two_walks_leaves_the_share() {
    let cluster = Cluster::new();
    show(&cluster);
    // What is done behind the mount has no event, as with another NFS client.
    let script = r#"mv reel disk; mkdir reel; bindfs --no-allow-other disk reel
        "$@" share reel --name reel --watch --settle 0 > said & trap 'kill $!; wait; umount -l reel' EXIT
        timeout 100 sh -c 'until [ -s said ]; do sleep 0.1; done'
        touch disk/scrap; "$@" share reel --name reel --settle 0; rm disk/scrap
        timeout 100 sh -c 'until "$@" --json shares | grep -q files.:3; do sleep 0.5; done' - "$@""#;
    let ran = Ran::of(&mut in_namespace(&cluster, script), "");
    assert!(ran.code == 0 && ran.stdout.starts_with(b"shared reel: 4 files"), "{ran:?}");
}

#[test]
fn on_overlayfs_a_mapped_file_is_refused_and_a_finished_one_is_taken_at_once() {
    let cluster = Cluster::new();
    // Python's own `mmap` would keep a descriptor.
    let writer = "import ctypes, os, subprocess, sys
libc, file = ctypes.CDLL(None), os.open('reel/frame', os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 8192)
libc.mmap.restype = ctypes.c_void_p
memory = libc.mmap(None, 8192, 3, 1, file, 0)
os.close(file)
ctypes.memset(memory, 1, 4096)
print(subprocess.run(sys.argv[1:]).returncode)";
    write(cluster.path("writer.py"), writer);
    let script = "mkdir disk reel; mount -t tmpfs none disk; cd disk; mkdir lower upper work
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none ../reel; cd ..
        python3 writer.py \"$@\" share reel --name reel; \"$@\" share reel --name reel";
    let ran = Ran::of(&mut in_namespace(&cluster, script), "");
    assert!(ran.stdout.starts_with(b"2\nshared reel: 1 file"), "{ran:?}");
}

#[test]
fn on_tmpfs_a_change_through_a_mapping_is_published_although_it_leaves_the_times() {
    let cluster = Cluster::new();
    let writer = "import mmap
with open('reel/grade', 'r+b') as file, mmap.mmap(file.fileno(), 0) as pages:
    pages[:] = pages[:].upper()";
    write(cluster.path("writer.py"), writer);
    let script = r#"mkdir reel; mount -t tmpfs none reel; echo old > reel/grade
        for step in true true "python3 writer.py"; do $step; "$@" share reel --name reel; done"#;
    let said = String::from_utf8(Ran::of(&mut in_namespace(&cluster, script), "").stdout).unwrap();
    let numbers = said.lines().filter_map(|it| it.split_once("version ")?.1.split(',').next());
    assert_eq!(Vec::from_iter(numbers), ["1", "1", "2"], "{said}");
}

#[test]
fn the_working_files_of_a_download_are_left_out_and_named() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 3 * MIB)]);
    assert_eq!(cluster.agent(1).run(&format!("get {} show", cluster.grant(2))).code, 5);
    write(cluster.path("show/.countdown-notes"), "");
    let shared = cluster.admin().json("share show --name show");
    assert!(shared["files"] == 1 && shared["left_out"][0].is_string(), "{shared}");
}

fn troubles(cluster: &Cluster) -> String {
    cluster.admin().json("status")["troubled_watches"].to_string()
}

#[test]
fn a_watch_that_is_killed_is_reported_and_one_that_is_stopped_is_not() {
    let cluster = Cluster::new();
    show(&cluster);
    for cure in [WATCH, "share reel --name reel"] {
        let mut watch = cluster.admin().start(WATCH);
        assert_eq!(troubles(&cluster), "[]");
        watch.kill();
        eventually("it is reported", || troubles(&cluster).contains("was killed").then_some(()));
        assert!(cluster.admin().ok("shares").contains("the watch of reel on admin was killed"));
        let mut cure = cluster.admin().start(cure);
        assert_eq!(troubles(&cluster), "[]");
        cure.stop();
    }
    assert_eq!(fs::read_dir(cluster.path("homes/admin/watches")).unwrap().count(), 0);
    cluster.stop("admin");
    assert_eq!(troubles(&cluster), "[]", "a device that is off has no watch to miss");
}

#[test]
fn a_restored_group_is_told_again_of_a_watch_that_was_killed() {
    let (cluster, mut grantors) = (Cluster::with(0, 1), Grantors::default());
    show(&cluster);
    Grantors::back_up(&cluster);
    cluster.admin().start(WATCH).kill();
    eventually("it is reported", || troubles(&cluster).contains("was killed").then_some(()));
    grantors.restore(&cluster, &["admin"]);
    eventually("it is reported again", || troubles(&cluster).contains("was killed").then_some(()));
    cluster.admin().ok("share reel --name reel");
    cluster.stop("admin");
    cluster.restart("admin");
    assert_eq!(troubles(&cluster), "[]");
    assert_eq!(fs::read_dir(cluster.path("homes/admin/watches")).unwrap().count(), 0);
}

#[test]
fn a_watch_whose_device_is_gone_is_named_by_status() {
    let cluster = Cluster::with(1, 1);
    show(&cluster);
    cluster.admin().ok("owners reel --add peer-1");
    let mut watch = cluster.device("peer-1").start(WATCH);
    cluster.device("peer-1").ok("share reel --name reel");
    assert_eq!(troubles(&cluster), "[]");
    cluster.kill("peer-1");
    watch.kill();
    assert!(troubles(&cluster).contains("off, cut off or not serving"));
    cluster.restart("peer-1");
    eventually("it is reported", || troubles(&cluster).contains("was killed").then_some(()));
}

#[test]
fn a_watch_waits_for_another_owners_new_ignore_file_and_says_so() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a", 1), ("b", 1), ("c", 1), ("shot/d", 1)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.admin().ok("mirror add reel --to peer-1");
    shell(&cluster, "cp -a reel copy");
    let _watch = cluster.device("peer-1").start("share copy --name reel --watch --path shot");
    write(cluster.path("reel/.countdownignore"), "*.key\n");
    cluster.admin().ok("share reel --name reel --path a");
    shell(&cluster, "echo secret > copy/shot/e.key; printf new > copy/shot/e");
    eventually("it is told", || troubles(&cluster).contains("copy that file here").then_some(()));
    shell(&cluster, "cp reel/.countdownignore copy");
    await_bytes(&cluster, "shot/e", "new");
    assert_eq!(published(&cluster, "shot/e.key"), None);
}

#[test]
fn a_watch_that_was_idle_through_an_unshare_stays_out_of_the_next_share() {
    let cluster = Cluster::with(0, 1);
    let admin = cluster.admin();
    write(cluster.path("reel/bid"), "private");
    let mut watch = admin.start("share reel --name reel --watch");
    write(cluster.path("reel/cut"), "private too");
    eventually("the watch has published again", || published(&cluster, "cut"));
    admin.ok("unshare reel --revoke");
    write(cluster.path("next/cut"), "another show");
    admin.ok("share next --name reel");
    write(cluster.path("reel/notes"), "private notes");
    assert_eq!(eventually("the watch ends", || watch.exit_code()), 4);
    assert_eq!(published(&cluster, "notes"), None);
}
