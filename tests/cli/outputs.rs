//! What a command's caller does with its output and its signals changes no outcome.

use std::fs::{self, File};
use std::io::{PipeReader, Read, Write, pipe};
use std::process::{Command, Stdio};

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{BINARY, Cluster, MIB, Process, Ran, Sandbox, copy_folder, eventually, write};
use crate::hosts::{endpoints, host, start_grantors};
use crate::mount::Unmounts;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sink {
    /// Its reader has left.
    Closed,
    /// Its disk has no room.
    Full,
    /// Its reader stays, and has stopped reading.
    Blocked,
}

const SINKS: [Sink; 3] = [Sink::Closed, Sink::Full, Sink::Blocked];

impl Sink {
    /// Also gives the reader, which must be kept.
    fn open(self) -> (Stdio, Option<PipeReader>) {
        let (reader, mut writer) = pipe().unwrap();
        match self {
            Self::Closed => (writer.into(), None),
            Self::Full => (File::options().write(true).open("/dev/full").unwrap().into(), None),
            Self::Blocked => {
                fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
                while writer.write(b"\n").is_ok() {}
                fcntl_setfl(&writer, OFlags::empty()).unwrap();
                (writer.into(), Some(reader))
            }
        }
    }

    /// Starts `command` with both of its outputs going to sinks of this kind.
    fn spawn(self, command: &mut Command) -> (Process, [Option<PipeReader>; 2]) {
        let [(stdout, results), (stderr, notes)] = [self.open(), self.open()];
        let process = Process::spawn(command.stdout(stdout).stderr(stderr));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        (process, [results, notes])
    }

    /// A blocked result is read in the end. Blocked notes never are.
    fn exit_code(self, command: &mut Command) -> i32 {
        let (mut process, [results, _notes]) = self.spawn(command);
        results.map(|mut results| results.read_to_end(&mut Vec::new()).unwrap());
        eventually("it ends", || process.exit_code())
    }
}

#[test]
fn no_failure_becomes_a_success_and_a_lost_result_is_a_failure() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a", 9)]);
    let (admin, cap) = (cluster.admin(), cluster.grant(1000));
    let own = admin.ok("grant reel --to admin --reads 1000");
    let lists = format!(
        "devices; shares; versions reel; mirror list; caps; show {cap}; tree {cap}; status; \
         access reel; usage; audit; completions bash; ls {own}; cat {own} a; top --interval 1"
    );
    let changes = format!(
        "id; invite guest#; share reel --name reel; grant reel --to agent-1 --reads 1; \
         delegate {own} --to agent-1 --reads 1 --leaves 1; top-up {own} --reads 1; \
         get {own} copy#; owners reel; limit agent-1; prune reel --keep 1; grantor backup saved#; \
         mirror add reel --to peer-1; mirror verify reel; mirror remove reel --to peer-1; \
         revoke {cap} --wait; share reel --name other#; unshare other#; mirror allow peer-1; \
         mirror deny peer-1; renew SPARE; remove LEAVER"
    );
    for (number, sink) in SINKS.into_iter().enumerate() {
        let (spare, leaver) = (cluster.grant(9), format!("leaver{number}"));
        write(cluster.path("invitation"), admin.ok(&format!("invite {leaver}")));
        let joined = sink.exit_code(&mut cluster.device(&leaver).command("join invitation"));
        assert_eq!(joined, i32::from(sink != Sink::Blocked), "{sink:?}: join");
        let code = |line: &str| {
            let line = line.trim().replace('#', &number.to_string());
            let line = line.replace("SPARE", &spare).replace("LEAVER", &leaver);
            (sink.exit_code(&mut admin.command(&line)), format!("{sink:?}: {line}"))
        };
        for (got, what) in lists.split(';').map(code) {
            assert_eq!(got, i32::from(sink == Sink::Full), "{what}");
        }
        for (got, what) in changes.split(';').map(code) {
            assert_eq!(got, i32::from(sink != Sink::Blocked), "{what}");
        }
        assert_eq!(code(&format!("cat {own} absent")).0, 3);
    }
}

#[test]
fn so_it_is_with_the_commands_of_grantors() {
    for (first, sink) in (151..).step_by(4).zip(SINKS) {
        let sandbox = Sandbox::new();
        let admin = sandbox.device("admin");
        let code = |line: &str| sink.exit_code(&mut admin.command(line));
        let changed = i32::from(sink != Sink::Blocked);
        let grantors = start_grantors(&sandbox, &admin, first..=first + 3);
        let (three, fourth) = (endpoints(&grantors[..3]), endpoints(&grantors[3..]));
        for (line, members) in [
            (format!("grantor init {three}"), 3),
            (format!("grantor add {fourth}"), 4),
            (format!("grantor remove {fourth}"), 3),
            (format!("grantor locate {three}"), 3),
        ] {
            assert_eq!(code(&line), changed, "{sink:?}: {line}");
            let status = admin.once_available("status --json").stdout;
            let status: Value = serde_json::from_slice(&status).unwrap();
            assert_eq!(status["grantors"].as_array().unwrap().len(), members, "{sink:?}: {line}");
        }
        assert_eq!(code("grantor remove absent"), 3);
        let keys = format!("grantor keys {}", host(&sandbox, first).home.display());
        assert_eq!(code(&keys), i32::from(sink == Sink::Full), "{sink:?}");

        admin.ok("grantor backup saved");
        drop(grantors);
        let new = start_grantors(&sandbox, &admin, first + 20..=first + 22);
        assert_eq!(code(&format!("grantor restore saved {}", endpoints(&new))), changed);
        assert_eq!(admin.once_available("devices").code, 0, "{sink:?}");
    }
}

#[test]
fn so_it_is_with_mounts_adoption_and_the_demo() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a", 9)]);
    let (agent, _background) = (cluster.agent(1), Unmounts(&cluster, "mnt"));
    copy_folder(&cluster.path("reel"), &cluster.path("seed"));
    for sink in SINKS {
        let changed = i32::from(sink != Sink::Blocked);
        for (is_revoked, expected) in [(false, changed), (true, 4)] {
            let cap = cluster.grant(9);
            assert_eq!(sink.exit_code(&mut agent.command(&format!("mount {cap} mnt"))), changed);
            if is_revoked {
                cluster.admin().ok(&format!("revoke {cap} --wait"));
            }
            assert_eq!(fs::read(cluster.path("mnt/a")).is_err(), is_revoked);
            let code = sink.exit_code(&mut agent.command("unmount mnt --check"));
            assert_eq!(code, expected, "{sink:?}");
            assert!(!cluster.path("mnt/a").exists());
        }
        let mut adopt = cluster.device("peer-1").command("mirror adopt reel seed");
        assert_eq!(sink.exit_code(&mut adopt), changed, "{sink:?}");
        assert_eq!(sink.exit_code(&mut agent.command("demo")), changed, "{sink:?}");
    }
}

#[test]
fn a_local_cluster_and_a_relay_work_whatever_becomes_of_their_output() {
    for sink in SINKS {
        let sandbox = Sandbox::new();
        let (admin, relay) = (sandbox.device("admin"), sandbox.device("relay"));
        let mut up = sandbox.device("default").command("up homes --peers 0 --agents 0 --relays 0");
        let (mut up, _readers) = sink.spawn(&mut up);
        eventually("it is up", || sandbox.path("homes/cluster.json").exists().then_some(()));
        assert_eq!(Ran::of(&mut relay.command("join"), &admin.ok("invite relay --relay")).code, 0);
        let mut command = relay.command("relay --listen 127.0.0.1:0");
        let (mut relay, _readers) = sink.spawn(command.env("COUNTDOWN_LOG", "countdown=debug"));
        let laptop = sandbox.device("laptop");
        assert_eq!(Ran::of(&mut laptop.command("join"), &admin.ok("invite laptop")).code, 0);
        let is_known = || admin.json("status")["relays"][0]["address"].is_string().then_some(());
        eventually("the relay is known", is_known);
        let _peer = laptop.start("serve");
        write(sandbox.path("reel/a"), "relayed");
        laptop.ok("share reel --name reel");
        let cap = laptop.ok("grant reel --to admin --reads 9");
        assert_eq!(admin.once_available(&format!("cat {cap} a")).stdout, b"relayed");
        assert!(!relay.stop() && !up.stop(), "{sink:?}: their results were lost");
    }
}

#[test]
fn a_command_that_prints_before_its_verdict_still_gives_it() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a", 9)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    write(cluster.path("reel/a"), "changed");
    for sink in SINKS {
        let mut share = cluster.admin().command("share reel --name reel --wait");
        assert_eq!(sink.exit_code(&mut share), 6, "{sink:?}");
    }
}

#[test]
fn a_watch_goes_on_publishing_whatever_becomes_of_its_output() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 9)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 9k --follow");
    for sink in SINKS {
        let (mut watch, _readers) =
            sink.spawn(&mut cluster.admin().command("share reel --name reel --watch"));
        for take in 0..3 {
            let text = format!("{sink:?} {take}");
            write(cluster.path("reel/a"), &text);
            let read = || cluster.agent(1).run(&format!("cat {cap} a")).stdout;
            eventually("it is published", || (read() == text.as_bytes()).then_some(()));
        }
        assert!(!watch.stop(), "{sink:?}: its results were lost");
    }
}

#[test]
fn servers_work_and_stop_while_nothing_takes_their_log() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 9)]);
    let names = ["grantor-1", "grantor-2", "grantor-3", "admin"];
    names.into_iter().rev().for_each(|name| cluster.stop(name));
    for sink in SINKS {
        let mut servers = names.map(|name| {
            let line = if name == "admin" { "serve" } else { "grantor run" };
            sink.spawn(cluster.device(name).command(line).env("COUNTDOWN_LOG", "countdown=debug"))
        });
        let cap = eventually("the group works", || {
            let ran = cluster.admin().run("grant reel --to agent-1 --reads 9");
            (ran.code == 0).then(|| String::from_utf8(ran.stdout).unwrap())
        });
        assert_eq!(cluster.agent(1).once_available(&format!("cat {} a", cap.trim())).code, 0);
        assert_eq!(cluster.admin().once_available(&format!("revoke {}", cap.trim())).code, 0);
        servers.iter_mut().rev().for_each(|(server, _)| _ = server.stop());
    }
}

#[test]
fn readers_go_on_while_nothing_takes_their_log() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 9), ("b", 9)]);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    for (number, sink) in SINKS.into_iter().enumerate() {
        let start = |line: String| {
            let (log, reader) = sink.open();
            let result = cluster.path("result");
            let mut command = agent.command(&line);
            command.env("COUNTDOWN_LOG", "countdown=debug");
            let process =
                Process::spawn(command.stdout(File::create(&result).unwrap()).stderr(log));
            let read = || fs::read_to_string(&result).ok().filter(|it| it.ends_with('\n'));
            let first = eventually("it has started", read);
            fs::remove_file(result).unwrap();
            (process, first, reader)
        };
        let cap = admin.ok("grant reel --to agent-1 --reads 9k --follow");
        let gateway = start(format!("gateway {cap}"));
        let mount = start(format!("mount {cap} mnt --foreground"));
        let watch = start(format!("get {cap} copy{number} --watch"));
        let (text, url) = (format!("{sink:?}"), format!("{}a", gateway.1.trim()));
        write(cluster.path("reel/a"), &text);
        admin.ok("share reel --name reel");
        for path in ["mnt/a".into(), format!("copy{number}/a")] {
            let read = || fs::read(cluster.path(&path)).ok().filter(|it| it == text.as_bytes());
            eventually("it has the version", read);
        }
        let curl = Ran::of(cluster.command("curl").args(["-qsf", "--noproxy", "*", &url]), "");
        assert_eq!(curl.stdout, text.as_bytes());
        [gateway, mount, watch].iter_mut().for_each(|(process, ..)| _ = process.stop());
    }
}

#[test]
fn a_hang_up_gives_units_back_unless_it_is_ignored() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("a", 40 * MIB)]);
    let cap = cluster.grant(1000);
    cluster.stop("admin");
    let mut peer = cluster.admin().start("serve");
    let gateway = cluster.agent(1).start(&format!("gateway {cap}"));
    let url = format!("{}a", gateway.first_line);
    let curl = ["-qsf", "--noproxy", "*", "-o", "/dev/null", &url];
    assert_eq!(Ran::of(cluster.command("curl").args(curl), "").code, 0);
    assert!(peer.end(Signal::HUP));
    let view = cluster.admin().json(&format!("show {cap}"));
    assert_eq!([&view["forfeited"], &view["outstanding"]], [0, 0]);

    let mut nohup = cluster.command("nohup");
    let peer = Process::start(nohup.args([BINARY, "--home", "homes/admin", "serve"]));
    let status = fs::read_to_string(format!("/proc/{}/status", peer.pid())).unwrap();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:")).unwrap();
    assert_eq!(u64::from_str_radix(ignored.trim(), 16).unwrap() & 1, 1);
}

#[test]
fn a_caller_that_ignores_its_children_gets_the_true_exit_codes() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 9)]);
    let (cap, _background) = (cluster.grant(9), Unmounts(&cluster, "mnt"));
    let code = |line: &str| {
        let mut env = cluster.command("env");
        env.args(["--ignore-signal=CHLD", BINARY, "--home", "homes/agent-1"]);
        Ran::of(env.args(line.split(' ')), "").code
    };
    assert_eq!(code(&format!("mount {cap} mnt")), 0);
    assert_eq!(code("unmount mnt --check"), 0);
    cluster.admin().ok(&format!("revoke {cap}"));
    assert_eq!(code(&format!("mount {cap} mnt")), 4);
}

#[test]
fn get_works_in_a_sandbox_that_has_no_proc_and_mount_says_that_it_needs_one() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 9)]);
    let cap = cluster.grant(9);
    let run = |line: String| {
        let script = format!("mount -t tmpfs none /proc; {BINARY} --home homes/agent-1 {line}");
        let mut unshare = cluster.command("unshare");
        Ran::of(unshare.args(["--map-root-user", "--mount", "sh", "-ec", &script]), "")
    };
    let ran = run(format!("get {cap} copy"));
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_eq!(fs::read(cluster.path("copy/a")).unwrap().len(), 9);
    for option in ["", "--foreground"] {
        let ran = run(format!("mount {cap} mnt {option}"));
        assert!(ran.code == 1 && ran.stderr.contains("/proc"), "{ran:?}");
    }
}
