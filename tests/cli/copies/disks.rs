//! Copies on disks that are small or ignore case, and what happens in the middle of a download.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use super::shared;
use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, skip, write};
use crate::full_disk::Disk;
use crate::living::{grant_following, publish};
use crate::slow_disk::preloaded;
use crate::true_copies::shell;

/// `line` on `agent-1`. When it first syncs a file that is arriving, `script` runs.
pub(crate) fn interrupted(cluster: &Cluster, line: &str, script: &str) -> Command {
    let body = format!(
        r#"int system(const char *), sprintf(char *, const char *, ...);
        char *strstr(const char *, const char *), link[64], name[4096] = {{0}};
        sprintf(link, "/proc/self/fd/%d", file);
        readlink(link, name, sizeof name - 1);
        if (strstr(name, ".part") && !mkdir("once", 0700)) system("{script}");
        return fsync(file);"#
    );
    let mut command = cluster.agent(1).command(line);
    command.env("LD_PRELOAD", preloaded(cluster, "fdatasync", &body));
    command
}

/// Runs `script` with an exFAT disk on `out`. `"$@"` is the `countdown` of `agent-1`, and `share`
/// publishes `reel`.
fn on_exfat(cluster: &Cluster, script: &str) -> Option<String> {
    if !rustix::process::geteuid().is_root() || !fs::exists("/dev/loop-control").unwrap() {
        skip("root and loop devices");
        return None;
    }
    let script = format!(
        r#"share() {{ "{BINARY}" --home homes/admin share reel --name reel >&2; }}
        truncate -s 32M image; mkfs.exfat image >&2; mkdir out
        device=$(losetup --find --show image); trap 'umount out; losetup --detach $device' EXIT
        mount.exfat-fuse $device out >&2; {script}"#
    );
    let mut command = cluster.command("unshare");
    command.args(["-m", "sh", "-ec", &script, "sh", BINARY, "--home", "homes/agent-1"]);
    let ran = Ran::of(&mut command, "");
    assert_eq!(ran.code, 0, "{ran:?}");
    Some(String::from_utf8(ran.stdout).unwrap())
}

#[test]
fn a_submit_from_exfat_splits_no_folder_by_case_and_changes_no_mode() {
    let cluster = Cluster::new();
    crate::true_copies::shell(
        &cluster,
        "mkdir -p reel/Tex; cd reel; seq 1 > Tex/wood; seq 2 > tool; seq 3 > plate; chmod +x tool",
    );
    for line in [
        "share reel --name reel",
        "receive reel",
        "grant reel --to agent-1 --edit --reads 99 --writes 99",
    ] {
        cluster.admin().ok(line);
    }
    let script = r#""$@" get reel out/copy --delete >&2
        (cd out/copy; mv Tex between; mv between tex; seq 4 > tex/stone; seq 5 > tex/wood; mv tool tool2; mv plate plate2)
        "$@" submit out/copy --delete >&2; seq 6 > out/copy/tool2; "$@" submit out/copy >&2
        "$@" get reel out/copy --delete >&2; "$@" submit out/copy >&2
        (cd reel; find * -type f ! -name '.*' -printf '%p %M\n' | sed -E 's/ ...(.).*/ \1/' | LC_ALL=C sort; wc -l < Tex/wood)"#;
    let expected = "Tex/stone -\nTex/wood -\nplate2 -\ntool2 x\n5\n";
    on_exfat(&cluster, script).inspect(|said| assert_eq!(said, expected));
}

#[test]
fn a_mirror_gives_no_share_the_store_of_one_whose_name_differs_only_in_case() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("cut", 9)]);
    write(cluster.path("other/f"), "other");
    cluster.admin().ok("share other --name Reel");
    cluster.stop("peer-1");
    let script = r#"program=$1; ln -s "$PWD/out" homes/peer-1/mirrors
        admin() { "$program" --home homes/admin "$@"; }
        "$program" --home homes/peer-1 serve >serving & until [ -s serving ]; do sleep 0.1; done
        mkdir out/LONE; admin share other --name lone >&2; admin mirror add lone --to peer-1 2>&1 || true
        admin mirror add reel --to peer-1 >&2 || true
        admin mirror add Reel --to peer-1 2>&1 || true
        admin unshare Reel >&2 || true
        "$program" --home homes/peer-1 mirror export reel exported >&2 || true
        ls exported || true; kill $!; wait"#;
    let is_right = |said: String| {
        said.contains("peer-1 mirrors lone")
            && said.contains("only in case")
            && said.ends_with("cut\n")
    };
    assert!(on_exfat(&cluster, script).is_none_or(is_right));
}

#[test]
fn a_name_that_changed_only_in_case_stays_on_a_disk_that_ignores_it() {
    let (cluster, get) = shared("echo cut > Final.MOV");
    let get = format!(r#""$@" {get} --delete >&2"#);
    let script =
        format!("{get}; mv reel/Final.MOV reel/final.mov; share; {get}; cat out/final.mov");
    assert!(on_exfat(&cluster, &script).is_none_or(|said| said == "cut\n"));
}

#[test]
fn two_names_that_such_a_disk_takes_for_one_fail_the_copy() {
    let (cluster, get) = shared("echo 1 > Grade; echo 2 > grade");
    let script = format!(r#""$@" {get} --replace >&2 || echo $?; ls out"#);
    assert!(on_exfat(&cluster, &script).is_none_or(|said| said == "2\nkeep\n"));
}

#[test]
fn the_part_of_a_replaced_file_makes_room_for_the_next() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("cut", 40 * MIB)]);
    let disk = Disk::mount(&cluster, "out");
    let get = |reads| {
        let cap = grant_following(&cluster, &format!("--reads {reads}"));
        Ran::of(&mut disk.command("agent-1", &format!("get {cap} out --delete")), "")
    };
    assert_eq!(get(35).code, 5);
    write(cluster.path("reel/cut"), noise("recut", 40 * MIB));
    cluster.share(&[]);
    let done = get(99);
    assert_eq!(done.code, 0, "{done:?}");
    assert!(fs::read(disk.outside.join("cut")).unwrap() == noise("recut", 40 * MIB));
}

#[test]
fn a_mode_that_a_kept_file_gets_is_synced() {
    let (cluster, get) = shared("true");
    cluster.agent(1).ok(&get);
    publish(&cluster, "chmod +x keep");
    let body = r#"struct stat it; fstat(file, &it);
        if (S_ISREG(it.st_mode) && it.st_mode & 0100) mkdir("synced", 0700);
        return fdatasync(file);"#;
    let mut get = cluster.agent(1).command(&format!("{get} --delete"));
    assert_eq!(Ran::of(get.env("LD_PRELOAD", preloaded(&cluster, "fsync", body)), "").code, 0);
    shell(&cluster, "test -x out/keep; test -d synced");
}

#[test]
fn a_further_name_is_not_linked_to_what_the_user_has_just_saved() {
    let (cluster, get) = shared("echo theirs > a");
    cluster.agent(1).ok(&get);
    publish(&cluster, "ln a b; echo new > movie");
    let mut get = interrupted(&cluster, &get, "echo mine > saved; mv saved out/a");
    assert_eq!(Ran::of(&mut get, "").code, 0);
    assert_eq!(shell(&cluster, "cat out/a out/b"), "mine\ntheirs\n");
}

#[test]
fn a_watch_outlasts_the_deletion_of_a_folder_in_which_a_file_arrives() {
    let (cluster, get) = shared("rm keep; mkdir cache; echo new > cache/f");
    let mut get = interrupted(&cluster, &format!("{get} --watch"), "rm -r out/cache");
    let mut watching = Process::spawn(&mut get);
    eventually("it is fetched again", || {
        assert!(watching.is_running());
        cluster.path("out/cache/f").exists().then_some(())
    });
    assert!(cluster.path("once").exists());
}

#[test]
fn what_another_user_saves_in_a_file_that_they_had_open_is_kept() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let (cluster, get) = shared("echo 1 > shot");
    cluster.agent(1).ok(&get);
    publish(&cluster, "echo 2 > shot; chown nobody ../out/shot");
    let mut open = File::options().write(true).open(cluster.path("out/shot")).unwrap();
    // Without these capabilities, the kernel says nothing of another user's writers.
    let mut command = cluster.command("setpriv");
    command.args(["--bounding-set", "-lease,-setuid", BINARY, "--home", "homes/agent-1"]);
    assert_eq!(Ran::of(command.args(get.split(' ')).arg("--delete"), "").code, 0);
    open.write_all(b"my work\n").unwrap();
    assert_eq!(shell(&cluster, "cat out/shot out/shot.kept-1"), "2\nmy work\n");
}

#[test]
fn share_notices_files_that_swapped_names_on_a_disk_that_numbers_them_anew() {
    let (cluster, _) = shared("true");
    let script = format!(
        r#"replug() {{ umount out; mount.exfat-fuse $device out >&2; ls -l out >&2; }}
        share() {{ "{BINARY}" --home homes/admin --json share out --name stick --settle 0; }}
        echo A > out/left; echo B > out/right; touch -d 2020-01-01 out/*; replug; share; share
        mv out/left out/x; mv out/right out/left; mv out/x out/right; replug; share"#
    );
    let Some(said) = on_exfat(&cluster, &script) else { return };
    let parse = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
    let shares = Vec::from_iter(said.lines().map(parse));
    assert_eq!(Vec::from_iter(shares.iter().map(|it| it["number"].clone())), [1, 1, 2]);
}

#[test]
fn share_and_a_watch_notice_an_overwrite_that_keeps_the_size_and_the_only_time() {
    let (cluster, _) = shared("true");
    let share =
        format!(r#""{BINARY}" --home homes/admin --json share out --name stick --settle 0"#);
    let script = format!(
        r#"overwrite() {{ echo $1 > take; touch -d 2020-01-01 take; cp -p take out/left; }}
        lines() {{ timeout 100 sh -c "until [ \$(wc -l < said) -ge $1 ]; do sleep 0.1; done"; }}
        overwrite A; {share}; {share}; overwrite B; {share}; overwrite C
        touch said; {share} --watch >> said & lines 1 && overwrite D && lines 2 || true
        kill $!; wait; cat said"#
    );
    let Some(said) = on_exfat(&cluster, &script) else { return };
    let number = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["number"].take();
    assert_eq!(Vec::from_iter(said.lines().map(number).take(5)), [1, 1, 2, 3, 4]);
}

#[test]
fn a_folder_that_the_disk_cannot_name_stops_no_other_name() {
    let (cluster, get) =
        shared("mkdir 10:45; echo 1 > 10:45/take; echo 2 > z; touch -d @1000000000 z");
    let script = format!(r#""$@" {get} 2> why || echo $?; cat out/z; stat -c %Y out/z"#);
    assert!(on_exfat(&cluster, &script).is_none_or(|said| said == "2\n2\n1000000000\n"));
}

#[test]
fn a_copy_on_a_fuse_disk_has_its_times_and_links_that_lead_nowhere() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let (cluster, get) = shared("mkdir old; ln -s nothing old/next; touch -d @9 keep");
    let get = format!("{BINARY} --home homes/agent-1 {get} --delete >&2");
    let script = format!(
        "mkdir real out; bindfs real out; trap 'umount out' EXIT; {get}; readlink real/old/next
        rm -r reel/old; {BINARY} --home homes/admin share reel --name reel >&2
        {get}; stat -c '%n %Y' real/*"
    );
    let ran = Ran::of(cluster.command("unshare").args(["-m", "sh", "-ec", &script]), "");
    assert_eq!(ran.stdout, b"nothing\nreal/keep 9\n", "{ran:?}");
}

#[test]
fn a_users_equal_file_stays_on_a_disk_that_numbers_its_files_anew() {
    let (cluster, get) = shared("echo 1 | tee mine theirs redated; touch -d @1000000001.5 *");
    let script = format!(
        r#"get() {{ "$@" {get} --delete >&2; }}; get "$@"
        rm out/mine; echo 1 > out/mine; touch -d @1100000000 out/mine reel/redated; share; get "$@"
        umount out; TZ=UTC-3 mount.exfat-fuse $device out >&2
        mkdir reel/old; mv reel/mine reel/theirs reel/redated reel/old; share; get "$@"; ls out"#
    );
    on_exfat(&cluster, &script).inspect(|left| assert_eq!(*left, "keep\nmine\nold\n"));
}

#[test]
fn a_copy_knows_its_files_on_a_fuse_disk_that_was_once_mounted_without_extended_attributes() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let (cluster, get) = shared("echo 1 | tee same recut redated; touch -d @1000 *");
    let script = format!(
        r#"get() {{ {BINARY} --home homes/agent-1 {get} --delete >&2; }}
        share() {{ {BINARY} --home homes/admin share reel --name reel >&2; }}
        mkdir real out; bindfs real out; trap 'umount out' EXIT; get
        echo 22 > reel/recut; touch -d @2000 reel/redated; share; get
        umount out; bindfs --xattr-none real out; get; umount out; bindfs real out
        mkdir reel/old; mv reel/same reel/re* reel/old; share; get; ls out"#
    );
    let ran = Ran::of(cluster.command("unshare").args(["-m", "sh", "-ec", &script]), "");
    assert_eq!(ran.stdout, b"keep\nold\n", "{ran:?}");
}
