//! Child processes that die with the lab, however it ends.
//!
//! Each child starts as `countdown-lab tether`, which asks the kernel to kill it when its parent
//! dies and then becomes the real program. Doing that between fork and exec instead would copy the
//! lab's page tables at every restart, and stall the load generator.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use countdown_check::Usage;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getppid, kill_process, set_parent_process_death_signal,
    waitid,
};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::Mutex;

use super::cores::Cores;

/// Begins the line with which a child gives its parent the reason for its end.
pub const FAILED: &str = "failed: ";

/// How to start a process, as often as it is needed.
#[derive(Clone, Debug, Default)]
pub struct Launch {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(&'static str, OsString)>,
    pub cores: Option<Cores>,
    /// Its standard error is appended here. Default: the lab's own.
    pub log: Option<PathBuf>,
}

/// A running child. Dropping it kills the child.
pub struct Process {
    child: Child,
    input: Option<ChildStdin>,
    output: Output,
    log: Option<PathBuf>,
}

/// A child's standard output. It can be awaited while someone else kills the child.
#[derive(Clone)]
pub struct Output(Arc<Mutex<Lines<BufReader<ChildStdout>>>>);

impl Launch {
    /// The kernel ties the child to the calling *thread*, so never call this from a blocking pool.
    pub fn start(&self) -> Result<Process> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["tether", "--parent", &std::process::id().to_string()]);
        if let Some(cores) = &self.cores {
            command.args(["--cores", &cores.to_string()]);
        }
        command.arg("--").arg(&self.program).args(&self.arguments);
        command.envs(self.environment.iter().cloned());
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        if let Some(log) = &self.log {
            command.stderr(File::options().create(true).append(true).open(log)?);
        }
        let mut child =
            command.spawn().with_context(|| format!("cannot start {}", self.program.display()))?;
        let output = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        let output = Output(Arc::new(Mutex::new(output)));
        Ok(Process { input: child.stdin.take(), output, child, log: self.log.clone() })
    }
}

impl Process {
    /// Waits for a line of output that starts with `word`.
    pub async fn expect(&mut self, word: &str) -> Result<()> {
        if let Some(line) = self.output.first_of(&[word, FAILED]).await {
            return line.strip_prefix(FAILED).map_or(Ok(()), |why| bail!("{why}"));
        }
        let status = self.child.wait().await?;
        bail!("a process ended ({status}) before it printed `{word}`{}", self.last_words())
    }

    pub fn output(&self) -> Output {
        self.output.clone()
    }

    /// Writes one line to its standard input.
    pub async fn tell(&mut self, line: &str) -> Result<()> {
        let input = self.input.as_mut().context("the process's input is closed")?;
        Ok(input.write_all(format!("{line}\n").as_bytes()).await?)
    }

    /// Closes its standard input and waits for it to end well.
    pub async fn finish(mut self) -> Result<()> {
        self.input = None;
        let status = self.child.wait().await?;
        ensure!(status.success(), "a process ended with {status}{}", self.last_words());
        Ok(())
    }

    /// Does nothing if it has ended.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            // An unreaped child always accepts a signal.
            let _ = kill_process(pid, signal);
        }
    }

    /// Returns once it is dead, so its ports and locks are free.
    pub async fn kill(mut self) -> Result<()> {
        Ok(self.child.kill().await?)
    }

    /// How it ended, if it has.
    pub fn ending(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        Some(format!("{status}{}", self.last_words()))
    }

    /// Processor time so far; zero once it has ended.
    pub fn cpu_time(&self) -> Duration {
        self.usage().total()
    }

    pub fn usage(&self) -> Usage {
        self.child.id().map(usage_of).unwrap_or_default()
    }

    /// The most memory that it has had resident, in MiB; zero once it has ended.
    pub fn peak_memory(&self) -> u64 {
        let status =
            self.child.id().map(|id| std::fs::read_to_string(format!("/proc/{id}/status")));
        let status = status.and_then(Result::ok).unwrap_or_default();
        let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
        words.nth(1).and_then(|kib| kib.parse::<u64>().ok()).unwrap_or(0) >> 10
    }

    /// `None` once it has ended.
    pub fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.child.id()?.cast_signed())
    }

    fn last_words(&self) -> String {
        let log = self.log.as_ref().and_then(|log| std::fs::read_to_string(log).ok());
        let log = log.unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(5)..].iter().map(|line| format!("\n  {line}")).collect()
    }
}

impl Drop for Process {
    /// Waits for the child's death, or the next run could find its ports still taken.
    fn drop(&mut self) {
        if let Some(pid) = self.pid() {
            self.signal(Signal::KILL);
            // Tokio reaps it.
            let _ = waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        }
    }
}

impl Output {
    /// Whether a line that starts with `word` comes before the end.
    pub async fn prints(&self, word: &str) -> bool {
        self.first_of(&[word]).await.is_some()
    }

    async fn first_of(&self, words: &[&str]) -> Option<String> {
        let mut lines = self.0.lock().await;
        while let Ok(Some(line)) = lines.next_line().await {
            if words.iter().any(|word| line.starts_with(word)) {
                return Some(line);
            }
        }
        None
    }
}

/// User and system time of all the threads of a process.
pub fn cpu_time_of(pid: u32) -> Duration {
    usage_of(pid).total()
}

pub fn usage_of(pid: u32) -> Usage {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let after_name = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks = after_name.skip(11).filter_map(|n| n.parse::<u64>().ok());
    let mut times = ticks.map(|ticks| ticks * 1000 / rustix::param::clock_ticks_per_second());
    Usage { user_ms: times.next().unwrap_or(0), kernel_ms: times.next().unwrap_or(0) }
}

/// The `countdown` program that was built or installed with this one.
pub fn product() -> Result<PathBuf> {
    let program = std::env::current_exe()?.with_file_name("countdown");
    ensure!(program.is_file(), "{} is missing: build or install both programs", program.display());
    Ok(program)
}

/// Becomes `program`, doomed to die with `parent`. Returns only on failure.
pub fn tether(
    parent: i32,
    cores: Option<&Cores>,
    program: &Path,
    arguments: &[OsString],
) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid() == Pid::from_raw(parent.max(0)), "the lab has already ended");
    cores.map_or(Ok(()), Cores::pin)?;
    Err(std::process::Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot start {}", program.display()))
}

/// Lets this process, and those that it starts, open as many files as the system allows.
pub fn raise_file_limit() -> Result<()> {
    use rustix::process::{Resource, getrlimit, setrlimit};
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}
