//! Downloads onto a disk whose syncs hang or fail, by way of a preloaded `fdatasync` or `fsync`.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;

use crate::common::{Cluster, MIB, Process, Ran, assert_same_folders, eventually, write};

#[test]
fn a_download_writes_no_more_than_8_mib_ahead_of_its_syncs() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 5 * MIB), ("b", 64 * MIB)]);
    let mut get = Process::spawn(&mut get_with_sync(&cluster, "for (;;) pause();"));
    eventually("it has written", || (get.bytes_written() >= 8 * MIB).then_some(()));
    std::thread::sleep(Duration::from_millis(500));
    let written = get.bytes_written();
    get.kill();
    assert!(written < 9 * MIB, "{written}");
}

#[test]
fn a_file_gets_no_name_after_a_failed_sync_even_if_the_next_succeeds() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 3 * MIB)]);
    let once = "static int n; if (n++) return 0; usleep(300000); errno = EIO; return -1;";
    let ran = Ran::of(&mut get_with_sync(&cluster, once), "");
    assert!(ran.code == 1 && ran.stderr.contains("cannot be written"), "{ran:?}");
    assert!(!cluster.path("out/f").exists());
}

#[test]
fn no_small_file_gets_a_name_before_its_own_sync() {
    let cluster = Cluster::new();
    let names: Vec<String> = (0..200).map(|number| format!("{number}")).collect();
    cluster
        .share(&Vec::from_iter(names.iter().map(|name| (&**name, 1 + usize::from(name == "150")))));
    let fail_one = "if (lseek(file, 0, SEEK_END) == 1) return 0; errno = EIO; return -1;";
    let ran = Ran::of(&mut get_with_sync(&cluster, fail_one), "");
    assert!(ran.code == 1 && ran.stderr.contains("out/150"), "{ran:?}");
    assert!(cluster.path("out/0").exists() && !cluster.path("out/150").exists());
}

#[test]
fn a_download_succeeds_only_once_every_folder_on_the_way_is_synced() {
    let cluster = Cluster::new();
    cluster.share(&[("a/b/f", 1)]);
    for folder in [".", "out", "out/a", "out/a/b"] {
        let fail_it = format!(
            r#"struct stat it, bad; fstat(file, &it);
            if (stat("{folder}", &bad) || it.st_ino != bad.st_ino) return 0; errno = EIO; return -1;"#
        );
        let ran = Ran::of(&mut get_with(&cluster, "fsync", &fail_it), "");
        assert!(ran.code == 1 && ran.stderr.contains("cannot be written"), "{folder}: {ran:?}");
    }
}

#[test]
fn a_download_that_is_run_again_syncs_the_folders_that_the_first_run_made() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let fail_top = r#"struct stat it, bad; fstat(file, &it); stat(".", &bad);
        if (it.st_ino != bad.st_ino) return 0; errno = EIO; return -1;"#;
    for _ in 0..2 {
        assert_eq!(Ran::of(&mut get_with(&cluster, "fsync", fail_top), "").code, 1);
    }
}

#[test]
fn downloads_side_by_side_into_one_folder_all_succeed_and_pay_once_between_them() {
    let cluster = Cluster::new();
    let names: Vec<String> = (0..300).map(|number| format!("{number}")).collect();
    let small = names.iter().map(|name| (&**name, 100));
    cluster.share(&Vec::from_iter(small.chain([("large", 20 * MIB)])));
    // Slow syncs make them overlap.
    let mut get = get_with_sync(&cluster, "usleep(100000); return 0;");
    let gets = [(); 4].map(|()| get.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    let fetched = gets.map(|get| {
        let output = get.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let done: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!([&done["files_done"], &done["bytes_done"]], [&done["files"], &done["bytes"]]);
        done["bytes_fetched"].as_u64().unwrap() as usize
    });
    assert_eq!(fetched.iter().sum::<usize>(), 300 * 100 + 20 * MIB);
    assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
}

#[test]
fn downloads_of_two_versions_into_one_folder_agree_on_a_file_that_both_have() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let held =
        r#"close(creat("syncing", 0600)); while (access("go", F_OK)) usleep(1000); return 0;"#;
    let mut first = Process::spawn(&mut get_with_sync(&cluster, held));
    eventually("it has fetched the file", || cluster.path("syncing").exists().then_some(()));
    cluster.share(&[("g", 10)]);
    cluster.agent(1).ok(&format!("get {} out", cluster.grant(10)));
    write(cluster.path("go"), "");
    assert_eq!(eventually("it has ended", || first.exit_code()), 0);
    assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
}

#[test]
fn a_mirror_of_many_equal_files_with_their_own_times_is_waited_for() {
    let cluster = Cluster::with(1, 1);
    // Each needs a copy of its own in the tree. One after the other, their syncs take 75 s.
    for number in 0..1500 {
        let path = cluster.path(format!("reel/{number}"));
        write(&path, "black frame");
        File::open(path).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(number)).unwrap();
    }
    cluster.share(&[]);
    cluster.stop("peer-1");
    let slow = preloaded(&cluster, "fsync", "usleep(50000); return 0;");
    let _peer = Process::start(cluster.device("peer-1").command("serve").env("LD_PRELOAD", slow));
    cluster.admin().ok("mirror add reel --to peer-1");
    let tree = cluster.export("peer-1", "reel");
    assert_same_folders(&cluster.path("reel"), &tree);
    let modified = tree.join("1499").metadata().unwrap().modified().unwrap();
    assert_eq!(modified, UNIX_EPOCH + Duration::from_secs(1499));
}

#[test]
fn a_mirrors_first_copy_of_100_000_files_takes_under_220_mib() {
    let cluster = Cluster::with(1, 1);
    (0..100_000).for_each(|n| write(cluster.path(format!("reel/{}/{n}", n / 1000)), n.to_string()));
    cluster.share(&[]);
    cluster.stop("peer-1");
    // Syncs would only make the test long.
    let quick = preloaded(&cluster, "fdatasync", "return 0;");
    let peer = Process::start(cluster.device("peer-1").command("serve").env("LD_PRELOAD", quick));
    cluster.admin().ok("mirror add reel --to peer-1");
    let status = std::fs::read_to_string(format!("/proc/{}/status", peer.pid())).unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    assert!(peak.parse::<usize>().unwrap() * 1024 < 220 * MIB, "{peak} KiB");
}

fn get_with_sync(cluster: &Cluster, body: &str) -> Command {
    get_with(cluster, "fdatasync", body)
}

fn get_with(cluster: &Cluster, function: &str, body: &str) -> Command {
    let mut get = cluster.agent(1).command(&format!("get {} out --json", cluster.grant(400)));
    get.env("LD_PRELOAD", preloaded(cluster, function, body));
    get
}

/// A library in which `body`, in C, is that of `function`.
pub fn preloaded(cluster: &Cluster, function: &str, body: &str) -> PathBuf {
    let includes =
        "#include <errno.h>\n#include <fcntl.h>\n#include <sys/stat.h>\n#include <unistd.h>";
    compiled(cluster, &format!("{includes}\nint {function}(int file) {{ {body} }}"))
}

/// A library with this `source`, in C.
pub fn compiled(cluster: &Cluster, source: &str) -> PathBuf {
    write(cluster.path("sync.c"), source);
    let compiled = cluster.command("cc").args(["-shared", "-fPIC", "-osync.so", "sync.c"]).status();
    assert!(compiled.unwrap().success());
    cluster.path("sync.so")
}
