//! What the kernel's page cache may give to a reader, and what it saves.

use std::fs::File;
use std::io::Read;
use std::os::unix::process::ExitStatusExt;

use rustix::process::Signal;

use crate::common::{BINARY, Cluster, MIB, Process, Ran, noise};

/// It takes frame 3 for missing. Each time that it has opened another, a second process reads that.
const PLAYER: &str = r#"
import ctypes, mmap, os, subprocess, sys
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, int(sys.argv[2] == "true"))
frames = [f"{sys.argv[1]}/{it}/a" for it in (1, 2, 3)]
found = [it for it in frames if os.path.exists(it)]
def read(): os.read(file, 9)
def middle(): os.pread(file, 9, 20_000)
def send(): os.sendfile(os.pipe()[1], file, 0, 9)
def mapped(): os.write(os.pipe()[1], pages)
for way in (read, middle, send, mapped):
    for frame in found:
        number = os.stat(frame).st_ino
        file = os.open(frame, os.O_RDONLY)
        assert os.fstat(file).st_ino == number
        pages = mmap.mmap(file, 9, prot=mmap.PROT_READ)
        subprocess.run(["cmp", frame, frame.replace(sys.argv[1], "reel")], check=True)
        try:
            way()
            print(way.__name__, "got", frame)
        except OSError:
            pass
print(len(found), "frames")"#;

#[test]
fn a_misled_player_gets_no_frame_that_another_process_reads_meanwhile() {
    let cluster = Cluster::new();
    cluster.share(&["1/a", "2/a", "3/a"].map(|it| (it, 30_000)));
    // A mount that may not trace the player cannot tell its `open` from its `stat`.
    for (at, may_trace) in [("seeing", true), ("blind", false)] {
        let mut mount = cluster.command("setpriv");
        if !may_trace && rustix::process::geteuid().is_root() {
            mount.arg("--bounding-set=-sys_ptrace");
        }
        mount.args([BINARY, "--home", "homes/agent-1", "mount", &cluster.grant(2), at]);
        let _mount = Process::start(mount.arg("--foreground"));
        let mut player = cluster.command("python3");
        let ran = Ran::of(player.args(["-c", PLAYER, at, &may_trace.to_string()]), "");
        assert_eq!(String::from_utf8_lossy(&ran.stdout), "2 frames\n", "{}", ran.stderr);
    }
}

#[test]
fn one_pass_is_enough_for_more_slow_readers_than_the_memory_has_blocks() {
    const SIP: usize = 64 << 10;
    let cluster = Cluster::new();
    let names = Vec::from_iter((0..24).map(|it| format!("{it}-clip")));
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 8 * MIB))));
    let clips = Vec::from_iter(names.iter().map(|name| noise(name, 8 * MIB)));
    for (at, follow) in [("pinned", ""), ("following", " --follow")] {
        let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --passes 1{follow}"));
        let line = format!("mount {cap} {at} --foreground --cache-mib 8 --disk-cache 0");
        let _mount = cluster.agent(1).start(&line);
        let open = |name| File::open(cluster.path(at).join(name)).unwrap();
        let (files, mut sip) = (Vec::from_iter(names.iter().map(open)), vec![0; SIP]);
        for start in (0..8 * MIB).step_by(SIP) {
            for (mut file, clip) in files.iter().zip(&clips) {
                file.read_exact(&mut sip).unwrap_or_else(|it| panic!("{at}, at {start}: {it}"));
                assert!(sip == clip[start..start + SIP]);
            }
        }
    }
}

/// It fills a mapping of a file, or else fails to read it a thousand times.
const MAPPER: &str = r#"
import contextlib, ctypes, mmap, os, signal, sys
signal.alarm(100)
file = os.open("mnt/weights", os.O_RDONLY)
if sys.argv[1] == "populate":
    mmap.mmap(file, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ).read()
if sys.argv[1] == "lock":
    pages = mmap.mmap(file, 4096, mmap.MAP_PRIVATE, offset=2 << 20)
    ctypes.CDLL(None).mlock(ctypes.byref(ctypes.c_char.from_buffer(pages)), 4096)
    pages.read()
for _ in range(1000):
    with contextlib.suppress(OSError):
        sys.exit(len(os.pread(file, 9, 2 << 20)))"#;

#[test]
fn a_refusal_ends_a_program_that_fills_a_mapping_and_none_that_only_tries_again() {
    let cluster = Cluster::new();
    cluster.share(&[("weights", 3 * MIB)]);
    let _mount = cluster.agent(1).start(&format!("mount {} mnt --foreground", cluster.grant(1)));
    let run = |way| cluster.command("python3").args(["-c", MAPPER, way]).status().unwrap();
    for way in ["populate", "lock"] {
        // A kernel that gives up by itself sends SIGBUS.
        let (ended, signals) = (run(way), [Signal::KILL, Signal::BUS].map(|it| Some(it.as_raw())));
        assert!(signals.contains(&ended.signal()), "{way}: {ended}");
    }
    assert!(run("read").success());
}
