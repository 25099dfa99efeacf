//! A receiver whose disk drops all that was not synced. A kill alone would leave that in the page cache.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, skip, write};

/// `peer-1`, serving, with its home and the folder `reel` each on an XFS image. So neither's syncs cover
/// the other.
struct Machine<'a> {
    cluster: &'a Cluster,
    /// Keeps the namespace of the mounts.
    holder: Process,
    serve: Option<Process>,
}

impl<'a> Machine<'a> {
    fn receiving(cluster: &'a Cluster) -> Option<Self> {
        cluster.stop("peer-1");
        let holder = ["-m", "sh", "-c", "echo && exec sleep 600"];
        let holder = Process::start(cluster.command("unshare").args(holder));
        let mut machine = Self { cluster, holder, serve: None };
        let make = "truncate -s 320M $it.xfs && mkfs.xfs -q $it.xfs && mkdir $it && mount -o loop $it.xfs $it";
        if !machine.on_each_disk(make) {
            return None;
        }
        assert!(machine.shell(
            "cp -a homes/peer-1 system/home && echo plate > reel/plate && sync -f system reel"
        ));
        machine.serve();
        machine.ok("share reel --name reel");
        machine.ok("receive reel");
        Some(machine)
    }

    fn serve(&mut self) {
        self.serve = Some(Process::start(&mut self.command("serve")));
    }

    /// The disks stop first, and write neither their data nor their journals.
    fn cut_power(&mut self) {
        write(self.path("unsynced"), "lost");
        assert!(self.on_each_disk("xfs_io -x -c shutdown $it"));
        self.serve.take().unwrap().kill();
    }

    fn boot(&mut self) {
        assert!(self.on_each_disk("umount $it && mount -o loop $it.xfs $it"));
        self.serve();
    }

    /// Where a path of the folder is from outside.
    fn path(&self, path: &str) -> PathBuf {
        format!("/proc/{}/cwd/reel/{path}", self.holder.pid()).into()
    }

    #[track_caller]
    fn ok(&self, line: &str) -> String {
        let ran = Ran::of(&mut self.command(line), "");
        assert_eq!(ran.code, 0, "`{line}`: {}", ran.stderr);
        String::from_utf8(ran.stdout).unwrap().trim().into()
    }

    fn published(&self, path: &str) -> Vec<u8> {
        let cap = self.ok("grant reel --to agent-1 --reads 99");
        let ran = self.cluster.agent(1).once_available(&format!("cat {cap} {path}"));
        assert_eq!(ran.code, 0, "{path}: {}", ran.stderr);
        ran.stdout
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.inside(BINARY);
        command.args(["--home", "system/home"]).args(line.split(' '));
        command
    }

    fn on_each_disk(&self, script: &str) -> bool {
        self.shell(&format!("for it in reel system; do {script} || exit; done"))
    }

    fn shell(&self, script: &str) -> bool {
        let script = format!("PATH=$PATH:/usr/sbin; {script}");
        self.inside("sh").args(["-c", &script]).status().unwrap().success()
    }

    fn inside(&self, program: &str) -> Command {
        let mut command = self.cluster.command("nsenter");
        command.args(["--target", &self.holder.pid().to_string(), "--mount", "--wd", program]);
        command
    }
}

fn with_machine(test: impl FnOnce(&Cluster, Machine, &str)) {
    let cluster = Cluster::with(1, 1);
    let has_loops = fs::File::options().write(true).open("/dev/loop-control").is_ok();
    let Some(machine) = has_loops.then(|| Machine::receiving(&cluster)).flatten() else {
        return skip("root, loop devices and xfsprogs");
    };
    let cap = machine.ok("grant reel --to agent-1 --writes 99999");
    test(&cluster, machine, &cap);
}

fn take(path: &str, number: usize) -> Vec<u8> {
    noise(&format!("{path} {number}"), [MIB + 1, 1000][number % 2])
}

fn putting(cluster: &Cluster, cap: &str, path: &str, number: usize) -> Command {
    write(cluster.path("job").join(path), take(path, number));
    cluster.agent(1).command(&format!("put {cap} job/{path} --path {path}"))
}

fn put(cluster: &Cluster, cap: &str, path: &str, number: usize) -> Ran {
    Ran::of(&mut putting(cluster, cap, path, number), "")
}

#[test]
fn a_take_and_its_retakes_outlast_a_power_cut_just_after_each_is_confirmed() {
    with_machine(|cluster, mut machine, cap| {
        for number in 0..3 {
            let ran = put(cluster, cap, "sh1/v1/f", number);
            assert_eq!(ran.code, 0, "take {number}: {}", ran.stderr);
            machine.cut_power();
            machine.boot();
            assert_ne!(fs::read(machine.path("unsynced")).unwrap_or_default(), b"lost");
            assert!(machine.published("sh1/v1/f") == take("sh1/v1/f", number), "take {number}");
        }
        assert_eq!(super::kept(&machine.path(""), "replaced").len(), 2);
        machine.ok("share reel --name reel");
    });
}

#[test]
fn a_power_cut_amid_retakes_leaves_each_job_its_confirmed_take_or_the_next() {
    with_machine(|cluster, mut machine, cap| {
        let paths = ["a/f", "a/g", "b/f", "c/d/f"];
        // Each job has the number of the take that it is putting.
        let mut jobs = paths.map(|path| (0, Process::spawn(&mut putting(cluster, cap, path, 0))));
        eventually("each job has retaken its frame", || {
            for (path, (number, job)) in paths.iter().zip(&mut jobs) {
                if let Some(code) = job.exit_code() {
                    assert_eq!(code, 0, "{path}");
                    *number += 1;
                    *job = Process::spawn(&mut putting(cluster, cap, path, *number));
                }
            }
            let is_renamed = |(path, (number, _)): (&&str, &(usize, _))| {
                fs::read(machine.path(path)).is_ok_and(|it| it == take(path, *number))
            };
            let is_due = jobs.iter().all(|(number, _)| *number >= 2);
            (is_due && paths.iter().zip(&jobs).any(is_renamed)).then_some(())
        });
        machine.cut_power();
        let ends =
            jobs.map(|(number, mut job)| (number, eventually("it ends", || job.exit_code())));
        machine.boot();
        let reads = machine.ok("grant reel --to agent-1 --reads 9999 --follow");
        for (path, (number, code)) in paths.into_iter().zip(ends) {
            let shared = eventually("the share has what the folder has", || {
                let read = cluster.agent(1).run(&format!("cat {reads} {path}"));
                fs::read(machine.path(path)).ok().filter(|it| read.code == 0 && *it == read.stdout)
            });
            let confirmed = if code == 0 { number } else { number - 1 };
            assert!([confirmed, number].iter().any(|it| take(path, *it) == shared), "{path}");
            let ran = put(cluster, cap, path, number + 1);
            assert_eq!(ran.code, 0, "{path}: {}", ran.stderr);
            assert!(machine.published(path) == take(path, number + 1), "{path}");
        }
        machine.ok("share reel --name reel");
    });
}
