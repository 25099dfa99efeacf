//! A mount whose peer is slow, but alive.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use super::Mount;
use crate::common::{Cluster, MIB, Process, eventually, noise};
use crate::slow_disk::compiled;

/// `admin`, behind a proxy that can be narrowed to 10 kB a second towards each reader.
struct Uplink {
    _serve: Process,
    narrow: Arc<Narrow>,
}

#[derive(Default)]
struct Narrow {
    is_on: AtomicBool,
    /// The bytes that have passed while it was on.
    carried: AtomicUsize,
}

impl Uplink {
    fn of(cluster: &Cluster) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let front = listener.local_addr().unwrap();
        let back = TcpListener::bind("127.0.0.79:0").unwrap().local_addr().unwrap();
        let narrow = Arc::<Narrow>::default();
        let shared = narrow.clone();
        std::thread::spawn(move || {
            for reader in listener.incoming().flatten() {
                let Ok(peer) = TcpStream::connect(back) else { continue };
                let (from, to) = (peer.try_clone().unwrap(), reader.try_clone().unwrap());
                let narrow = shared.clone();
                std::thread::spawn(move || pump(from, to, &narrow));
                std::thread::spawn(move || pump(reader, peer, &Narrow::default()));
            }
        });
        cluster.stop("admin");
        let line = format!("serve --listen {back} --advertise {front}");
        Self { _serve: cluster.admin().start(&line), narrow }
    }

    fn set_narrow(&self, is_narrow: bool) {
        self.narrow.is_on.store(is_narrow, Relaxed);
    }

    fn carried(&self) -> usize {
        self.narrow.carried.load(Relaxed)
    }

    fn await_more(&self) {
        let before = self.carried();
        eventually("a reply trickles", || (self.carried() > before + 10_000).then_some(()));
    }
}

fn pump(mut from: TcpStream, mut to: TcpStream, narrow: &Narrow) {
    let mut bytes = [0; 1000];
    while let Ok(length @ 1..) = from.read(&mut bytes)
        && to.write_all(&bytes[..length]).is_ok()
    {
        if narrow.is_on.load(Relaxed) {
            narrow.carried.fetch_add(length, Relaxed);
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    to.shutdown(Shutdown::Both).ok();
}

/// Lowers any limit that the mount asks the kernel to put on a call to 15 s, the least there is.
const HASTY_KERNEL: &str = "
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
ssize_t writev(int file, const struct iovec *parts, int count) {
    unsigned short *init = count == 2 && parts[1].iov_len == 64 ? parts[1].iov_base : 0;
    if (init && parts[0].iov_len == 16 && init[0] == 7 && init[20]) init[20] = 15;
    return syscall(SYS_writev, file, parts, count);
}";

#[test]
fn a_block_that_takes_100_seconds_is_cut_off_by_neither_the_peer_nor_the_kernel() {
    let cluster = Cluster::new();
    let link = Uplink::of(&cluster);
    cluster.share(&[("frame", MIB)]);
    let cap = cluster.grant(1);
    let mut command = cluster.agent(1).command(&format!("mount {cap} mnt --foreground"));
    let process = Process::start(command.env("LD_PRELOAD", compiled(&cluster, HASTY_KERNEL)));
    let mount = Mount { cluster: &cluster, cap, process };
    link.set_narrow(true);
    assert!(mount.read("frame").unwrap() == noise("frame", MIB));
}

#[test]
fn a_cached_block_is_read_beside_80_reads_that_wait() {
    let cluster = Cluster::new();
    let link = Uplink::of(&cluster);
    cluster.share(&[("movie", 81 * MIB), ("grade", 50_000)]);
    let mount = Mount::start(&cluster, 1_000);
    // The first look-up in a folder fetches its file's first block, and leaves it out of the page cache.
    let [mut grade, movie] = ["grade", "movie"].map(|it| File::open(mount.path(it)).unwrap());
    link.set_narrow(true);
    let (sender, threads) = std::sync::mpsc::channel();
    let carried = std::thread::scope(|scope| {
        for block in 1..=80 {
            let (movie, sender) = (&movie, &sender);
            scope.spawn(move || {
                let mut bytes = vec![0; MIB];
                sender.send(fs::canonicalize("/proc/thread-self/status").unwrap()).unwrap();
                movie.read_exact_at(&mut bytes, (block * MIB) as u64).unwrap();
            });
            // A read this long fetches its whole block, so none ends before a MiB has passed.
            let status = threads.recv().unwrap();
            let waits = || fs::read_to_string(&status).unwrap().contains("\nState:\tD");
            eventually("it waits", || waits().then_some(()));
        }
        let mut bytes = Vec::new();
        grade.read_to_end(&mut bytes).unwrap();
        assert!(bytes == noise("grade", 50_000));
        link.set_narrow(false);
        link.carried()
    });
    assert!(carried < MIB, "it has waited for another's block");
}

#[test]
fn a_call_that_waits_outlasts_a_harmless_signal_and_ends_at_a_fatal_one() {
    const STAT: &str = "import os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
os.stat(sys.argv[1])";
    let cluster = Cluster::new();
    let link = Uplink::of(&cluster);
    cluster.share(&[("a/frame", MIB), ("b/frame", MIB)]);
    let mount = Mount::start(&cluster, 2);
    let signalled = |path| {
        link.set_narrow(true);
        let program = Process::spawn(cluster.command("python3").args(["-c", STAT, path]));
        link.await_more();
        kill_process(program.pid(), Signal::USR1).unwrap();
        link.await_more();
        program
    };

    let mut patient = signalled("mnt/a/frame");
    link.set_narrow(false);
    assert_eq!(eventually("it has its answer", || patient.exit_code()), 0);

    let before = link.carried();
    assert!(!signalled("mnt/b/frame").end(Signal::TERM));
    assert!(link.carried() - before < MIB, "it has waited for its block");
    link.set_narrow(false);
    assert!(mount.read("b/frame").unwrap() == noise("b/frame", MIB));
    cluster.agent(1).ok("unmount mnt --check");
}
