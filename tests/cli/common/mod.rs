//! The harness: devices that run commands, and local clusters. Every process ends with its test.

mod cluster;
mod device;
pub mod internet;
mod store;

use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

pub use cluster::Cluster;
pub use device::{BINARY, Device, Process, Ran, Sandbox};

pub const MIB: usize = 1 << 20;

/// How long a test waits before it calls something hung. Not a bound on speed.
const PATIENCE: Duration = Duration::from_secs(120);

/// Polls until `probe` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Call this before returning from a test that cannot run on this machine. Rust's test runner would
/// count that as a pass, so the test fails, unless `scripts/test` is there to list it as skipped.
#[track_caller]
pub fn skip(need: &str) {
    let Some(list) = std::env::var_os("COUNTDOWN_SKIPPED_TESTS") else {
        panic!("this test needs {need}; `scripts/test` lists it as skipped");
    };
    // With one test at a time, the thread is not named after the test.
    let thread = std::thread::current();
    let test = thread.name().filter(|&name| name != "main").map(str::to_owned);
    let test = test.unwrap_or(std::panic::Location::caller().to_string());
    let mut list = fs::File::options().create(true).append(true).open(list).unwrap();
    list.write_all(format!("{test} needs {need}\n").as_bytes()).unwrap();
}

/// Stops a process. The signal goes to one thread, and the others work on until that one gets a
/// processor, so this waits for them all.
#[track_caller]
pub fn pause(pid: Pid) {
    kill_process(pid, Signal::STOP).unwrap();
    eventually("every thread has stopped", || {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let mut states = threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
        states.all(|status| status.contains("\nState:\tT")).then_some(())
    });
}

/// `length` bytes that depend on `seed` and never repeat.
pub fn noise(seed: &str, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// Writes a file, and the folders above it.
pub fn write(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) {
    fs::create_dir_all(path.as_ref().parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

/// Copies a folder with everything in it.
pub fn copy_folder(from: &Path, to: &Path) {
    let status = std::process::Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap();
    assert!(status.success());
}

/// Asserts that two folders hold the same names and bytes, apart from their records.
#[track_caller]
pub fn assert_same_folders(one: &Path, other: &Path) {
    let diff = std::process::Command::new("diff")
        .args(["-r", "-x", ".countdown", "-x", ".countdown-replaced-*"])
        .arg(one)
        .arg(other)
        .output()
        .unwrap();
    assert!(diff.status.success(), "{}", String::from_utf8_lossy(&diff.stdout));
}
