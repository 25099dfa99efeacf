//! `run`: a job on a mount that comes and goes with it.

use std::fs;
use std::process::Command;

use rustix::process::{Signal, kill_process};

use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, skip, write};
use crate::true_copies::shell;

/// `agent-1` runs a shell script, with the temporary folder `tmp`.
fn job(cluster: &Cluster, options: &str, script: &str) -> Command {
    fs::create_dir_all(cluster.path("tmp")).unwrap();
    let mut run = cluster.agent(1).command(&format!("run {options} -- bash -c"));
    run.arg(script).env("TMPDIR", cluster.path("tmp"));
    run
}

/// Runs a [`job`] to its end, which must leave nothing behind.
fn run(cluster: &Cluster, options: &str, script: &str) -> Ran {
    let ran = Ran::of(&mut job(cluster, options, script), "typed");
    assert!(is_clean(cluster), "{ran:?}");
    ran
}

fn is_clean(cluster: &Cluster) -> bool {
    !is_mounted(cluster) && fs::read_dir(cluster.path("tmp")).unwrap().next().is_none()
}

fn is_mounted(cluster: &Cluster) -> bool {
    let table = fs::read("/proc/self/mountinfo").unwrap();
    String::from_utf8_lossy(&table).contains(cluster.path("").to_str().unwrap())
}

fn wait_for(cluster: &Cluster, file: &str) {
    eventually(file, || cluster.path(file).metadata().ok());
}

#[test]
fn the_command_gets_the_mount_and_its_callers_streams_and_gives_its_exit_code() {
    let cluster = Cluster::with(0, 1);
    write(cluster.path("reel/f"), " frame");
    shell(&cluster, "printf '#!/bin/sh\\nexit 42' > reel/tool; chmod +x reel/tool");
    cluster.share(&[]);
    let (agent, cap) = (cluster.agent(1), cluster.grant(99));
    let ran = run(&cluster, &cap, "cat - $COUNTDOWN_INPUT/f; ! test -e $COUNTDOWN_INPUT/typo");
    assert_eq!((ran.code, &ran.stdout[..], &*ran.stderr), (0, &b"typed frame"[..], ""));
    assert_eq!(run(&cluster, &cap, "exit 9").code, 9);
    assert_eq!(run(&cluster, &cap, "kill -KILL $$").code, 137);
    assert_eq!(agent.run(&format!("run {cap} --at in -- in/tool")).code, 42);
    assert!(agent.refused(2, &format!("run {cap} --at in -- no-such-tool")).contains("cannot run"));
    assert!(agent.refused(2, &format!("run {cap} --at reel -- true")).contains("empty folder"));
    assert!(is_clean(&cluster));

    let inner = "cat <&7; ulimit -Sn; kill -HUP $$; echo lives";
    let run = format!("{BINARY} --home homes/agent-1 run {cap} -- bash -c '{inner}'");
    let outer = format!("trap '' HUP; ulimit -Sn 777; {run} 7< reel/f");
    let ran = Ran::of(cluster.command("bash").args(["-c", &outer]), "");
    assert_eq!(String::from_utf8_lossy(&ran.stdout), " frame777\nlives\n", "{ran:?}");
}

#[test]
fn a_job_that_is_mounted_on_its_working_folder_starts_in_the_mount() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 9)]);
    let run = format!("{BINARY} --home ../homes/agent-1 run {} --at . -- ls", cluster.grant(9));
    let ran = Ran::of(cluster.command("sh").args(["-c", &format!("mkdir in; cd in; {run}")]), "");
    assert_eq!((ran.code, &ran.stdout[..]), (0, &b"f\n"[..]), "{ran:?}");
}

#[test]
fn a_refusal_fails_the_job_however_its_command_hides_it() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 9), ("b", 9), ("big", 3 * MIB), ("d/f", 9)]);
    let mapped = "import mmap; f = open('big'); m = mmap.mmap(f.fileno(), 0, prot=1); \
                  m.madvise(mmap.MADV_RANDOM); m[-1]";
    for reading in [
        "cat a b",
        "cat a; test -e b",
        "cat a; ls d",
        "cat big",
        "tail -c 1 big",
        "dd if=big iflag=direct bs=1M",
        &format!("python3 -c \"{mapped}\""),
    ] {
        for (reads, code) in [(1, 5), (99, 0)] {
            let script = format!("cd $COUNTDOWN_INPUT; ({reading}) > /dev/null 2>&1; true");
            let ran = run(&cluster, &cluster.grant(reads), &script);
            assert_eq!(ran.code, code, "{reading}: {ran:?}");
        }
    }
    let cap = cluster.grant(99);
    let revoke = format!("{BINARY} --home homes/admin revoke {cap} --wait");
    let ran = run(&cluster, &cap, &format!("{revoke}; cat $COUNTDOWN_INPUT/a; exit 9"));
    assert_eq!(ran.code, 4, "{ran:?}");
    assert_eq!(run(&cluster, &cap, "touch started").code, 4);
    assert!(!cluster.path("started").exists());
}

#[test]
fn a_segment_that_ffmpeg_skips_fails_the_job() {
    let cluster = Cluster::with(0, 1);
    let hls = "d=2 -c:v mpeg2video -g 5 -hls_time 0.2 -hls_list_size 0 reel/clip.m3u8";
    shell(&cluster, &format!("mkdir reel; ffmpeg -v error -f lavfi -i testsrc=s=64x64:{hls}"));
    cluster.share(&[]);
    let play = "ffmpeg -nostdin -v error -xerror -i $COUNTDOWN_INPUT/clip.m3u8 -f null -";
    assert_eq!([5, 99].map(|reads| run(&cluster, &cluster.grant(reads), play).code), [5, 0]);
}

#[test]
fn a_refused_read_ahead_does_not_fail_the_job() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("big", 3 * MIB)]);
    // It reads all that one unit pays for, and waits until the mount has refused what comes next.
    let script = r#"dd if=in/big of=head bs=4k count=256 status=none
        until python3 -c 'import json, os
assert json.loads(os.getxattr("in", "user.countdown.refused"))["calls"]' 2> /dev/null
        do sleep 0.1; done"#;
    let options = format!("{} --at in", cluster.grant(1));
    let mut job = Process::spawn(&mut job(&cluster, &options, script));
    assert_eq!(eventually("a read-ahead is refused", || job.exit_code()), 0);
    assert!(fs::read(cluster.path("head")).unwrap() == noise("big", 3 * MIB)[..MIB]);
}

#[test]
fn a_job_starts_only_if_all_that_it_expects_is_there() {
    let cluster = Cluster::with(0, 1);
    shell(&cluster, "mkdir reel; ln -s sh1 reel/latest; ln -s sh2 reel/other");
    let files = ["sh1/p.01.exr", "sh1/p.02.exr", "sh1/p.03.exr", "sh2/scene", "tex/a", "tex/b"];
    cluster.share(&files.map(|it| (it, 9)));
    let paths = "sh1/p.##.exr@1-2 tex latest other";
    let grant =
        || cluster.admin().ok(&format!("grant reel --to agent-1 --passes 1 --path {paths}"));
    let expecting = |list: &str, script: &str| {
        write(cluster.path("list"), list);
        run(&cluster, &format!("{} --expect list", grant()), script)
    };
    // The check leaves enough of one pass to read it all.
    let all = "sh1/p.##.exr@1-2\n sh1/p.%02d.exr \nlatest/p.01.exr\ntex\ntex/a\ntex/b\n";
    let ran = expecting(all, "cd $COUNTDOWN_INPUT; cat sh1/* tex/* > /dev/null; test ! -e sh2");
    assert!(ran.code == 0 && ran.stderr.ends_with(":\n  sh2\n"), "{ran:?}");
    for (list, code, said) in [
        ("sh1/p.##.exr@1-3", 3, "`sh1/p.03.exr` is expected, but it is outside"),
        ("sh2/scene", 3, "is outside"),
        ("other/scene", 3, "is outside"),
        ("sh1", 3, "only a part"),
        ("tex\ntex/c", 3, "`tex/c` is expected, but the capability's version"),
        ("tex/t.<UDIM>.tx", 3, "does not have it"),
        ("tex/a/b", 3, "does not have it"),
        ("tex\n../up", 2, "line 2"),
        ("\n", 2, "lists nothing"),
    ] {
        let ran = expecting(list, "touch started");
        assert!(ran.code == code && ran.stderr.contains(said), "{list}: {ran:?}");
    }
    assert!(!cluster.path("started").exists());
}

#[test]
fn every_link_that_an_expected_path_stands_for_must_lead_to_granted_files() {
    let cluster = Cluster::with(0, 1);
    shell(
        &cluster,
        "mkdir -p reel/good reel/out/deep reel/via reel/cut; cd reel; ln -s ../lib/a good/a
        ln -s ../good good/ring; ln -s ../../lib/b out/deep/b; ln -s ../out via/out
        ln -s ../lib/a cut/f.1.exr; ln -s ../lib/b cut/f.2.exr",
    );
    cluster.share(&[("lib/a", 9), ("lib/b", 9)]);
    let cap =
        cluster.admin().ok("grant reel --to agent-1 --reads 999 --path good out via cut lib/a");
    for (line, code) in
        [("good", 0), ("cut/f.#.exr@1-1", 0), ("out", 3), ("via", 3), ("cut/f.#.exr", 3)]
    {
        write(cluster.path("list"), line);
        let ran = run(&cluster, &format!("{cap} --expect list"), "true");
        assert_eq!(ran.code, code, "{line}: {ran:?}");
    }
}

#[test]
fn a_job_stays_in_one_version() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("old", 9)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 9999 --follow");
    let script = format!(
        "touch reel/new; {BINARY} --home homes/admin share reel --name reel > /dev/null
        until {BINARY} --home homes/agent-1 cat {cap} new; do sleep 0.1; done
        sleep 1; ls $COUNTDOWN_INPUT"
    );
    assert_eq!(run(&cluster, &cap, &script).stdout, b"old\n");
    assert_eq!(run(&cluster, &cap, "ls $COUNTDOWN_INPUT").stdout, b"new\nold\n");
}

#[test]
fn signals_reach_the_command_which_can_still_read_as_it_ends() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 9)]);
    let cap = cluster.grant(99);
    let script = "trap 'touch warned' USR1; trap 'cp $COUNTDOWN_INPUT/f saved; exit 17' TERM
        touch ready; while :; do sleep 0.1; done";
    let mut running = Process::spawn(&mut job(&cluster, &cap, script));
    wait_for(&cluster, "ready");
    kill_process(running.pid(), Signal::USR1).unwrap();
    wait_for(&cluster, "warned");
    kill_process(running.pid(), Signal::TERM).unwrap();
    assert_eq!(eventually("it ends", || running.exit_code()), 17);
    assert_eq!(fs::read(cluster.path("saved")).unwrap(), noise("f", 9));
    assert!(is_clean(&cluster));
}

#[test]
fn the_exit_code_of_a_stopped_run_does_not_depend_on_the_order_of_its_signals() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 9)]);
    let cap = cluster.grant(99);
    let (term, int) = ((Signal::TERM, "term"), (Signal::INT, "int"));
    let script = "trap 'touch term' TERM; trap 'touch int' INT
        touch ready; until test -e done; do sleep 0.1; done";
    for order in [[term, int], [int, term]] {
        let mut running = Process::spawn(&mut job(&cluster, &cap, script));
        wait_for(&cluster, "ready");
        for (signal, mark) in order {
            kill_process(running.pid(), signal).unwrap();
            wait_for(&cluster, mark);
        }
        write(cluster.path("done"), "");
        assert_eq!(eventually("it ends", || running.exit_code()), 143, "{order:?}");
        shell(&cluster, "rm ready term int done");
    }
}

#[test]
fn no_mount_outlasts_its_job() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 9)]);
    let cap = cluster.grant(99);
    // It ends when the test's folder is deleted.
    let stay = format!("while test -e {}; do sleep 0.1; done", cluster.path("reel").display());
    let straggler = format!("cd $COUNTDOWN_INPUT; exec 3< f; ({stay}) > /dev/null 2>&1 &");
    assert_eq!(run(&cluster, &cap, &straggler).code, 0);

    let ran = run(&cluster, &cap, &format!("{BINARY} unmount $COUNTDOWN_INPUT"));
    assert!(ran.code == 1 && ran.stderr.contains("taken away"), "{ran:?}");

    let script = format!("touch ready; exec > /dev/null 2>&1; {stay}");
    let mut running = Process::spawn(&mut job(&cluster, &cap, &script));
    wait_for(&cluster, "ready");
    assert!(is_mounted(&cluster));
    running.kill();
    eventually("it is unmounted", || (!is_mounted(&cluster)).then_some(()));
}

#[test]
fn ctrl_c_at_a_terminal_reaches_the_command_once() {
    const TERMINAL: &str = r#"
import os, pty, signal, sys
pid, terminal = pty.fork()
if not pid:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.execv(sys.argv[1], sys.argv[1:])
def read_until(word, text=b""):
    while word not in text:
        text += os.read(terminal, 99)
    return text
read_until(b"ready")
os.write(terminal, b"\x03")
text = read_until(b"SIGINT")
os.kill(pid, signal.SIGTERM)
print(read_until(b"SIGTERM", text).count(b"SIGINT"), os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))"#;
    const COMMAND: &str = r#"
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, both := {signal.SIGINT, signal.SIGTERM})
print("ready", flush=True)
while (got := signal.sigwait(both)) == signal.SIGINT:
    print(got.name, flush=True)
print(got.name)"#;
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 9)]);
    let mut terminal = cluster.command("python3");
    terminal.args(["-c", TERMINAL, BINARY, "--home", "homes/agent-1", "run", &cluster.grant(9)]);
    let ran = Ran::of(terminal.args(["--", "python3", "-c", COMMAND]), "");
    assert_eq!(ran.stdout, b"1 143\n", "{ran:?}");
}

#[test]
fn ctrl_c_ends_a_loop_of_jobs_also_if_the_command_has_left_the_terminals_group() {
    const TERMINAL: &str = r#"
import os, pty, signal, sys
pid, terminal = pty.fork()
if not pid:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.execvp("bash", ["bash", "-c", sys.argv[1]])
text = b""
while b"ready" not in text:
    text += os.read(terminal, 99)
os.write(terminal, b"\x03")
print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))"#;
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 9)]);
    let run = format!("{BINARY} --home homes/agent-1 run {} --", cluster.grant(99));
    let job = r#"python3 -c 'import time; print("ready", flush=True); time.sleep(60); open("ended", "w")'"#;
    for wrapper in ["", "timeout 99"] {
        let script = format!("{run} {wrapper} {job}; touch next");
        let ran = Ran::of(cluster.command("python3").args(["-c", TERMINAL, &script]), "");
        assert_eq!(ran.stdout, b"-2\n", "{ran:?}");
        assert!(!cluster.path("ended").exists() && !cluster.path("next").exists());
    }
}

#[test]
fn a_job_whose_folder_has_become_another_mount_fails_and_leaves_that_alone() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 9)]);
    let (own, agent) = (cluster.grant(99), format!("{BINARY} --home homes/agent-1"));
    for other in [cluster.grant(99), own.clone()] {
        let script = format!(
            "unset COUNTDOWN_END_WITH_PARENT; {agent} unmount at && {agent} mount {other} at"
        );
        let ran = Ran::of(&mut job(&cluster, &format!("{own} --at at"), &script), "");
        let unmounted = cluster.agent(1).run("unmount at");
        assert!(ran.code == 1 && ran.stderr.contains("taken away"), "{ran:?}");
        assert_eq!(unmounted.code, 0, "{unmounted:?}");
    }
}

/// Whether this user may have mounts of its own.
pub fn has_namespaces() -> bool {
    let words = if rustix::process::geteuid().is_root() { "-m" } else { "-rm" };
    let has = Command::new("unshare").args([words, "true"]).status().is_ok_and(|it| it.success());
    if !has {
        skip("mount namespaces");
    }
    has
}

#[test]
fn private_jobs_at_one_path_each_see_their_own_capability_and_nobody_else_sees_either() {
    if !has_namespaces() {
        return;
    }
    let cluster = Cluster::new();
    cluster.share(&[("a/f", 9), ("b/f", 9)]);
    let jobs = ["a", "b"].map(|shot| {
        let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --reads 9 --path {shot}"));
        let script = format!(
            r#"touch {shot}.began; until [ -e go ]; do sleep 0.05; done
            [ "$COUNTDOWN_INPUT" -ef show ] && [ "$(ls show)" = {shot} ] && cmp {{show,reel}}/{shot}/f"#
        );
        let job = job(&cluster, &format!("{cap} --at show --private"), &script).spawn().unwrap();
        wait_for(&cluster, &format!("{shot}.began"));
        job
    });
    let outside = fs::read_dir(cluster.path("show")).unwrap().count();
    write(cluster.path("go"), "");
    assert_eq!((jobs.map(|mut it| it.wait().unwrap().code()), outside), ([Some(0); 2], 0));
    assert!(is_clean(&cluster));
    cluster
        .agent(1)
        .refused(2, &format!("run {} --at show --private -- nonesuch", cluster.grant(9)));
}

#[test]
fn a_job_pays_for_what_an_earlier_job_has_cached_and_a_revoked_one_gets_none_of_it() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 5 * MIB), ("g", 5 * MIB)]);
    let cached = || fs::read_dir(cluster.path("homes/agent-1/cache/blocks")).unwrap().count();
    let first = cluster.agent(1).start(&format!("mount {} first --foreground", cluster.grant(99)));
    shell(&cluster, "cmp first/f reel/f; cmp first/g reel/g");
    eventually("the blocks are cached beside their tally", || (cached() == 11).then_some(()));
    drop(first);

    let cap = cluster.grant(99);
    let script = format!(
        r#"cmp "$COUNTDOWN_INPUT/f" reel/f && {BINARY} --home homes/admin revoke {cap} --wait &&
        cat "$COUNTDOWN_INPUT/g" > leaked"#
    );
    assert_eq!(Ran::of(&mut job(&cluster, &cap, &script), "").code, 4);
    assert_eq!(fs::read(cluster.path("leaked")).unwrap(), b"");
    assert_eq!(cluster.admin().settled(&cap)["served"], 5);
}

#[test]
fn a_job_leaves_a_process_behind_that_holds_nothing_of_it_and_purges_its_blocks() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 2 * MIB)]);
    let cache = cluster.path("homes/agent-1/cache");
    let first = cluster.agent(1).start(&format!("mount {} first --foreground", cluster.grant(99)));
    shell(&cluster, "cmp first/f reel/f");
    let cached = || fs::read_dir(cache.join("blocks")).unwrap().count() - 1;
    eventually("the blocks are cached", || (cached() == 2).then_some(()));
    let words = format!("purge-cache\0--detached\0{}\0", cache.canonicalize().unwrap().display());
    let purge = eventually("a purge runs", || {
        let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
        processes
            .find(|it| fs::read(it.join("cmdline")).is_ok_and(|it| it.ends_with(words.as_bytes())))
    });
    drop(first);
    eventually("it has taken its turn, and has no file open", || {
        let open = fs::read_dir(purge.join("fd")).unwrap().flatten();
        let open = Vec::from_iter(open.flat_map(|it| it.path().read_link()));
        let has_turn = open.iter().any(|it| it.to_string_lossy().starts_with("socket:"));
        (has_turn && open.iter().all(|it| !it.starts_with(cluster.path("")))).then_some(())
    });

    // As if that had been ten minutes ago, and it woke now.
    eventually("the blocks are purged", || {
        shell(&cluster, "find homes/agent-1/cache -type f -exec touch -c -d '10 minutes ago' {} +");
        let mut again = cluster.command(BINARY);
        assert!(again.arg("purge-cache").arg(&cache).status().unwrap().success());
        (cached() == 0).then_some(())
    });
}
