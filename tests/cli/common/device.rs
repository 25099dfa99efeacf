//! Running the binary.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use super::internet::Host;

pub const BINARY: &str = env!("CARGO_BIN_EXE_countdown");

/// A test's own folder: the working folder of its commands, and the home of its devices.
pub struct Sandbox(TempDir, Namespace);

/// A process in the network namespace that commands are to run in, unless that is the test's own.
type Namespace = Option<u32>;

/// One device's home.
pub struct Device<'a> {
    sandbox: &'a Sandbox,
    namespace: Namespace,
    pub home: PathBuf,
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

/// A command that is still running. Stopped when dropped.
pub struct Process {
    child: Child,
    /// What it printed when it was ready.
    pub first_line: String,
}

impl Sandbox {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap(), None)
    }

    /// Its commands run on `host`.
    pub fn inside(host: &Host) -> Self {
        Self(TempDir::new().unwrap(), Some(host.pid()))
    }

    pub fn path(&self, relative: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(relative)
    }

    pub fn device(&self, name: &str) -> Device<'_> {
        Device { sandbox: self, namespace: self.1, home: self.path("homes").join(name) }
    }

    /// Any program, cut off from the user's own Countdown files.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        self.command_in(self.1, program.as_ref())
    }

    fn command_in(&self, namespace: Namespace, program: &OsStr) -> Command {
        let mut command = namespace.map_or(Command::new(program), |pid| Host::enter(pid, program));
        command.current_dir(self.0.path()).stdin(Stdio::null());
        command.env("COUNTDOWN_RUNTIME_DIR", self.path("runtime"));
        command.env("COUNTDOWN_HOME", self.path("homes/default"));
        command.env("COUNTDOWN_END_WITH_PARENT", "1");
        command
    }
}

impl Device<'_> {
    /// The same home, on `host`.
    pub fn inside(self, host: &Host) -> Self {
        Self { namespace: Some(host.pid()), ..self }
    }

    /// `line` is split at spaces.
    pub fn command(&self, line: &str) -> Command {
        let mut command = self.sandbox.command_in(self.namespace, BINARY.as_ref());
        command.arg("--home").arg(&self.home).args(line.split(' '));
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        Ran::of(&mut self.command(line), "")
    }

    /// The trimmed output of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        String::from_utf8(self.bytes(line)).unwrap().trim_end().into()
    }

    #[track_caller]
    pub fn bytes(&self, line: &str) -> Vec<u8> {
        let ran = self.run(line);
        assert_eq!(ran.code, 0, "`{line}`: {}", ran.stderr);
        ran.stdout
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_slice(&self.bytes(&format!("{line} --json"))).unwrap()
    }

    /// Runs a `share` with `--wait`, where some files may have no mirror. That is the only failure
    /// allowed, and it comes after every mirror has confirmed its own files.
    #[track_caller]
    pub fn await_any_mirrors(&self, share: &str) -> String {
        let ran = self.run(&format!("{share} --wait"));
        let is_unmirrored = ran.code == 6 && ran.stderr.contains("but no mirror copies");
        assert!(ran.code == 0 || is_unmirrored, "`{share} --wait`: {}", ran.stderr);
        String::from_utf8(ran.stdout).unwrap()
    }

    /// The message of a command that must exit with `code` and print no result.
    #[track_caller]
    pub fn refused(&self, code: i32, line: &str) -> String {
        let ran = self.run(line);
        assert_eq!((ran.code, ran.stdout.len()), (code, 0), "`{line}`: {}", ran.stderr);
        ran.stderr
    }

    /// The result of a command that may first be refused as unavailable.
    #[track_caller]
    pub fn once_available(&self, line: &str) -> Ran {
        super::eventually(line, || Some(self.run(line)).filter(|ran| ran.code != 6))
    }

    /// `show`, once every unit is back from the peers.
    #[track_caller]
    pub fn settled(&self, cap: &str) -> Value {
        super::eventually("no unit is outstanding", || {
            Some(self.json(&format!("show {cap}"))).filter(|view| view["outstanding"] == 0)
        })
    }

    #[track_caller]
    pub fn start(&self, line: &str) -> Process {
        Process::start(&mut self.command(line))
    }
}

impl Ran {
    pub fn of(command: &mut Command, stdin: &str) -> Self {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(stdin.as_bytes()).unwrap();
        let output = child.wait_with_output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        Self { code: output.status.code().expect("it was killed"), stdout: output.stdout, stderr }
    }
}

impl Process {
    /// Starts a command, and waits for its first line.
    #[track_caller]
    pub fn start(command: &mut Command) -> Self {
        let mut process = Self::spawn(command.stdout(Stdio::piped()));
        let stdout = process.child.stdout.as_mut().unwrap();
        let line = BufReader::new(stdout).lines().next();
        process.first_line = line.unwrap_or_else(|| panic!("{command:?} ended early")).unwrap();
        process
    }

    pub fn spawn(command: &mut Command) -> Self {
        Self { child: command.spawn().unwrap(), first_line: String::new() }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// A download's size on disk would not do, as room for the whole file is reserved first.
    pub fn bytes_written(&self) -> usize {
        let counters = std::fs::read_to_string(format!("/proc/{}/io", self.pid()));
        let written = |line: &str| line.strip_prefix("wchar: ")?.parse().ok();
        counters.unwrap_or_default().lines().find_map(written).unwrap_or(0)
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    /// `None` while it runs.
    pub fn exit_code(&mut self) -> Option<i32> {
        self.child.try_wait().unwrap().map(|status| status.code().expect("it was killed"))
    }

    /// Asks it to stop, and gives whether it ended well.
    pub fn stop(&mut self) -> bool {
        self.end(Signal::TERM)
    }

    /// Sends `signal`, and gives whether it then ended well.
    pub fn end(&mut self, signal: Signal) -> bool {
        if self.is_running() {
            kill_process(self.pid(), signal).unwrap();
            kill_process(self.pid(), Signal::CONT).unwrap();
        }
        self.child.wait().unwrap().success()
    }

    pub fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop();
    }
}
