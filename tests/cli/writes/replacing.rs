//! A retake replaces only its writer's own file, and keeps what it replaces, on any disk.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;

use rustix::process::Signal;

use super::faults::{inject, inject_all, put_until_killed};
use super::{grant, kept, log_of, published, put, receiving};
use crate::common::{Cluster, Process, eventually, skip, write};

const STRACE: &str = "strace, and leave to attach it";
const SHARE: &str = "share reel --name reel";
/// As NFS and exFAT answer.
const NO_EXCHANGE: &str = "renameat2:error=EINVAL";

fn shell(cluster: &Cluster, script: &str) {
    assert!(cluster.command("sh").args(["-c", script]).status().unwrap().success());
}

#[test]
fn a_take_that_its_owner_puts_back_with_its_exact_time_is_no_longer_the_writers() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    for path in ["moved", "copied", "overwritten", "untouched"] {
        assert_eq!(put(&cluster, &cap, "take", path).code, 0);
    }
    shell(&cluster, "mv reel/moved . && cp -p reel/copied . && chmod g+w reel/untouched");
    ["reel/moved", "reel/copied"].iter().for_each(|it| write(cluster.path(it), "a paint fix"));
    cluster.admin().ok(SHARE);
    shell(&cluster, "mv moved reel && cp -p copied reel");
    let strong = grant(&cluster, "99 --overwrite");
    assert_eq!(put(&cluster, &strong, "a retake", "overwritten --replace").code, 0);
    shell(&cluster, "mv reel/.countdown-replaced-overwritten-* reel/overwritten");
    cluster.admin().ok(&format!("{SHARE} --allow-revert"));

    let late = ["moved", "copied", "overwritten", "untouched"];
    assert_eq!(late.map(|path| put(&cluster, &cap, "late", path).code), [2, 2, 2, 0]);
    cluster.admin().ok(&format!("revoke {cap}"));
    cluster.admin().ok(&format!("revoke {strong}"));
    let marks = log_of(&cluster).with_file_name("disowned");
    eventually("the marks go", || fs::read_dir(&marks).unwrap().next().is_none().then_some(()));
}

#[test]
fn a_disk_with_no_exchange_and_no_links_keeps_a_save_that_a_retake_overtakes() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "one", "f").code, 0);
    let Some(_exfat) = inject_all(&cluster, &[NO_EXCHANGE, "linkat:error=EPERM"]) else {
        return skip(STRACE);
    };
    // As a writer on another machine, which the receiver cannot see.
    let editor = File::open(cluster.path("reel/f")).unwrap();
    assert_eq!(put(&cluster, &cap, "two", "f").code, 0);
    fs::write(format!("/proc/self/fd/{}", editor.as_raw_fd()), b"fix").unwrap();
    let replaced = kept(&cluster.path("reel"), "replaced").into_keys();
    assert_eq!(Vec::from_iter(replaced.flat_map(fs::read)), [b"fix"]);
    assert_eq!(published(&cluster, "f").unwrap(), b"two");
}

#[test]
fn a_reverted_file_that_is_opened_as_it_is_set_aside_gets_its_name_back() {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "one", "f --wait").code, 0);
    cluster.admin().ok("revert reel --to 1 --delete");
    // The receiver stops as soon as the rename returns.
    let Some(mut strace) = inject(&cluster, "renameat2:signal=STOP", Some("reel")) else {
        return skip(STRACE);
    };
    write(cluster.path("retake"), "two");
    let line = format!("put {cap} retake --path f/below");
    let mut job = Process::spawn(&mut cluster.agent(1).command(&line));
    let hidden = || kept(&cluster.path("reel"), "replaced").into_keys().next();
    let mut editor = File::options().write(true).open(eventually("it is renamed", hidden)).unwrap();
    strace.kill();
    cluster.signal("admin", Signal::CONT);
    assert_eq!(eventually("the job ends", || job.exit_code()), 2);
    editor.write_all(b"fix").unwrap();
    assert_eq!(fs::read(cluster.path("reel/f")).unwrap(), b"fix");
}

#[test]
fn a_kill_while_a_retake_has_emptied_its_name_loses_neither_take() {
    for is_shared_first in [true, false] {
        let cluster = receiving(0);
        let (cap, place) = (grant(&cluster, "999"), cluster.path("reel/f"));
        assert_eq!(put(&cluster, &cap, "one", "f").code, 0);
        let Some(strace) = inject_all(&cluster, &[NO_EXCHANGE, "linkat:signal=KILL"]) else {
            return skip(STRACE);
        };
        write(cluster.path("f"), "two");
        put_until_killed(&cluster, strace, &format!("put {cap} f"));
        assert!(!place.exists());
        if is_shared_first {
            cluster.admin().ok(SHARE);
        }
        cluster.restart("admin");
        eventually("the retake has the name", || fs::read(&place).ok().filter(|it| it == b"two"));
        assert_eq!(published(&cluster, "f").unwrap(), b"two");
        let replaced = kept(&cluster.path("reel"), "replaced").into_keys();
        assert_eq!(Vec::from_iter(replaced.flat_map(fs::read)), [b"one"]);
        assert_eq!(put(&cluster, &cap, "three", "f").code, 0);
    }
}
