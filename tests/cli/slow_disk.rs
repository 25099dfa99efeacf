//! Downloads onto a disk whose syncs hang or fail, by way of a preloaded `fdatasync`.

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

/// `body` is that of `fdatasync`, in C.
fn get_with_sync(cluster: &Cluster, body: &str) -> Command {
    let includes = "#include <errno.h>\n#include <unistd.h>";
    write(cluster.path("sync.c"), format!("{includes}\nint fdatasync(int file) {{ {body} }}"));
    let compiled = cluster.command("cc").args(["-shared", "-fPIC", "-osync.so", "sync.c"]).status();
    assert!(compiled.unwrap().success());
    let mut get = cluster.agent(1).command(&format!("get {} out", cluster.grant(100)));
    get.env("LD_PRELOAD", cluster.path("sync.so"));
    get
}
