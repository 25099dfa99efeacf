//! Downloads onto a disk whose syncs hang or fail, by way of a preloaded `fdatasync` or `fsync`.

use std::process::Command;
use std::time::Duration;

use crate::common::{Cluster, MIB, Process, Ran, eventually, write};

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

fn get_with_sync(cluster: &Cluster, body: &str) -> Command {
    get_with(cluster, "fdatasync", body)
}

/// `body` is that of `function`, in C.
fn get_with(cluster: &Cluster, function: &str, body: &str) -> Command {
    let includes = "#include <errno.h>\n#include <sys/stat.h>\n#include <unistd.h>";
    write(cluster.path("sync.c"), format!("{includes}\nint {function}(int file) {{ {body} }}"));
    let compiled = cluster.command("cc").args(["-shared", "-fPIC", "-osync.so", "sync.c"]).status();
    assert!(compiled.unwrap().success());
    let mut get = cluster.agent(1).command(&format!("get {} out", cluster.grant(300)));
    get.env("LD_PRELOAD", cluster.path("sync.so"));
    get
}
