//! What the commands that run until they are stopped have in common.

use std::io;
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::Result;
use futures::future::select_all;
use nix::sys::signal::SigSet;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use tokio::signal::unix::{SignalKind, signal};

use crate::outlet::IS_STOPPING;

/// The file in a home that holds its grantor's [`Listening`].
pub const GRANTOR_FILE: &str = "grantor.json";
/// The file in a home that holds its serving peer's [`Listening`].
pub const PEER_FILE: &str = "peer.json";
/// The file in a home that holds its relay's [`Listening`].
pub const RELAY_FILE: &str = "relay.json";
/// Set in the environment of a process that must not outlive the one that started it.
/// With the value `stdin`, that parent holds the other end of stdin open.
pub const END_WITH_PARENT: &str = "COUNTDOWN_END_WITH_PARENT";
/// The hidden command that outlasts a reader, to delete its blocks.
pub const PURGE_COMMAND: &str = "purge-cache";
/// Where a process listens unless it is given an address.
pub const LOOPBACK: &str = "127.0.0.1:0";
/// All that a background process gets of its caller's environment, which may hold a job's secrets.
const KEPT_VARIABLES: [&str; 4] = ["PATH", "LD_LIBRARY_PATH", "COUNTDOWN_LOG", "RUST_BACKTRACE"];

/// Where a process listened last, and will again unless it is told otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listening {
    pub listen: String,
    /// Where others reach it, if that differs.
    pub advertise: Option<String>,
}

/// Sets up the process's signals, and ties it to its parent if asked to. Call it before any thread
/// is started.
pub fn prepare_process() -> io::Result<()> {
    // No child is to be deaf to signals that the caller had blocked.
    SigSet::empty().thread_set_mask()?;
    // While SIGCHLD is ignored, no child's exit code can be had. Any handler ends that.
    signal_hook::flag::register(SIGCHLD, Arc::default())?;
    let Some(tie) = std::env::var_os(END_WITH_PARENT) else { return Ok(()) };
    rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?;
    // The signal misses a parent that has died already, and one behind a wrapper script.
    if tie == "stdin" {
        std::thread::Builder::new().spawn(|| {
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
            signal_hook::low_level::exit(1)
        })?;
    }
    Ok(())
}

/// So that no child holds the caller's pipes and locks. Call it before any thread is started.
pub fn keep_descriptors_from_children() {
    close_fds::set_fds_cloexec(3, &[]);
}

/// Lets the process open as many files as it may.
pub fn allow_all_files() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // If this is refused, the lower limit still serves all but the largest loads.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// This program, to be run as a process that outlives its caller and keeps nothing of it.
pub fn background_command() -> io::Result<Command> {
    let kept = KEPT_VARIABLES.iter().filter_map(|name| Some((name, std::env::var_os(name)?)));
    let mut command = Command::new(std::env::current_exe()?);
    command.env_clear().envs(kept).current_dir("/").stdin(Stdio::null());
    Ok(command)
}

/// Completes at SIGTERM, Ctrl-C or a hang-up that the caller does not ignore, as `nohup` does.
/// Signals are caught from this call on, not from the first poll.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    let mut signals = Vec::new();
    for number in
        [SIGTERM, SIGINT].into_iter().chain((ignores(SIGHUP) == Some(false)).then_some(SIGHUP))
    {
        signal_hook::flag::register(number, IS_STOPPING.clone())?;
        signals.push(signal(SignalKind::from_raw(number))?);
    }
    Ok(async move { _ = select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))).await })
}

/// Whether the process ignores `signal`. Read from `/proc`, since asking the kernel takes unsafe
/// code. A sandbox may have none.
pub fn ignores(signal: i32) -> Option<bool> {
    let status = String::from_utf8_lossy(&std::fs::read("/proc/self/status").ok()?).into_owned();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"))?;
    Some(u64::from_str_radix(mask.trim(), 16).ok()? & (1 << (signal - 1)) != 0)
}

/// Whether only this machine can dial `address`.
pub fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<SocketAddr>().is_ok_and(|at| at.ip().is_loopback())
}

/// Checks the form of `HOST:PORT`.
pub fn address(text: &str) -> Result<String, &'static str> {
    let is_host = |host: &str| !host.is_empty() && !host.contains([' ', '@']);
    match text.rsplit_once(':') {
        Some((host, _)) if host.contains('%') && text.parse::<SocketAddr>().is_err() => {
            Err("after `%`, an IPv6 address takes its interface's number; `ip link` shows that")
        }
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err("type HOST:PORT, such as 10.0.0.5:7400"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_local_address_is_never_taken_for_a_host_name() {
        assert!(address("[fe80::1%lan0]:7401").unwrap_err().contains("interface's number"));
        assert!(address("[fe80::1%2]:7401").is_ok());
    }
}
