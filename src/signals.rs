//! Passes the signals that this process gets on to a child.

use std::io;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::unistd::{getpgid, getpgrp};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use tokio::process::Child;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::daemon;

/// Those that schedulers and terminals send to stop a job. Of several, the first here counts, since
/// handlers do not run in the order in which their signals were sent.
const STOPS: [i32; 4] = [SIGTERM, SIGHUP, SIGQUIT, SIGINT];
/// Those that only warn it.
const WARNINGS: [i32; 2] = [SIGUSR1, SIGUSR2];

pub struct Signals {
    /// Each with whether a terminal's keys sent it.
    caught: UnboundedReceiver<(Signal, bool)>,
    /// Whether each of [`STOPS`] has come. The handler itself sets that, since a child that got the
    /// same signal may end before `caught` has it.
    stops: [(i32, Arc<AtomicBool>); STOPS.len()],
}

impl Signals {
    /// Catches them from now on. One that the caller ignores, as `nohup` does, stays ignored.
    pub fn catch() -> io::Result<Self> {
        let all = STOPS.into_iter().chain(WARNINGS);
        let wanted: Vec<_> = all.filter(|it| daemon::ignores(*it) != Some(true)).collect();
        let stops = STOPS.map(|stop| (stop, Arc::<AtomicBool>::default()));
        for (stop, has_come) in stops.iter().filter(|(stop, _)| wanted.contains(stop)) {
            signal_hook::flag::register(*stop, has_come.clone())?;
        }
        let mut caught = SignalsInfo::<WithRawSiginfo>::new(wanted)?;
        let (sender, receiver) = unbounded_channel();
        std::thread::Builder::new().spawn(move || {
            for info in &mut caught {
                // The code is positive if the kernel sent it.
                let is_from_keys = info.si_code > 0 && matches!(info.si_signo, SIGINT | SIGQUIT);
                if let Some(signal) = Signal::from_named_raw(info.si_signo) {
                    sender.send((signal, is_from_keys)).ok();
                }
            }
        })?;
        Ok(Self { caught: receiver, stops })
    }

    /// The signal that asked for an end.
    pub fn asked_to_stop(&self) -> Option<Signal> {
        let (stop, _) = self.stops.iter().find(|(_, has_come)| has_come.load(Ordering::SeqCst))?;
        Signal::from_named_raw(*stop)
    }

    /// With no child left: the next signal that asks for an end, and does not only warn.
    pub async fn stop(&mut self) -> Option<Signal> {
        loop {
            let (signal, _) = self.caught.recv().await?;
            if STOPS.contains(&signal.as_raw()) {
                return Some(signal);
            }
        }
    }

    /// Returns when `child` has ended.
    pub async fn pass_on_to(&mut self, child: &mut Child) -> io::Result<ExitStatus> {
        loop {
            let (signal, is_from_keys) = tokio::select! {
                status = child.wait() => return status,
                Some(caught) = self.caught.recv() => caught,
            };
            let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) else { continue };
            // Keys signal a whole group. A child may have left it, as `timeout` does.
            let has_it = is_from_keys
                && getpgid(Some(nix::unistd::Pid::from_raw(pid.as_raw_pid()))) == Ok(getpgrp());
            if !has_it {
                // It may be ending by itself.
                kill_process(pid, signal).ok();
            }
        }
    }
}
