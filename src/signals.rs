//! Passes the signals that this process gets on to a child.

use std::io;
use std::process::ExitStatus;

use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use tokio::process::Child;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::daemon;

/// Those that terminals and schedulers send to stop or warn a job.
const PASSED_ON: [i32; 6] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2];

/// The signals that were caught, each with whether a terminal's keys sent it.
pub struct Signals(UnboundedReceiver<(Signal, bool)>);

impl Signals {
    /// Catches them from now on. One that the caller ignores, as `nohup` does, stays ignored.
    pub fn catch() -> io::Result<Self> {
        let wanted = PASSED_ON.into_iter().filter(|it| daemon::ignores(*it) != Some(true));
        let mut caught = SignalsInfo::<WithRawSiginfo>::new(wanted)?;
        let (sender, receiver) = unbounded_channel();
        std::thread::Builder::new().spawn(move || {
            for info in &mut caught {
                // The code is positive if the kernel sent it. A terminal's keys reach the child too.
                let is_from_keys = info.si_code > 0 && matches!(info.si_signo, SIGINT | SIGQUIT);
                if let Some(signal) = Signal::from_named_raw(info.si_signo) {
                    sender.send((signal, is_from_keys)).ok();
                }
            }
        })?;
        Ok(Self(receiver))
    }

    /// With no child left: the next signal that asks for an end, and does not only warn.
    pub async fn stop(&mut self) -> Option<Signal> {
        loop {
            let (signal, _) = self.0.recv().await?;
            if ![Signal::USR1, Signal::USR2].contains(&signal) {
                return Some(signal);
            }
        }
    }

    /// Returns when `child` has ended.
    pub async fn pass_on_to(&mut self, child: &mut Child) -> io::Result<ExitStatus> {
        loop {
            let signal = tokio::select! {
                status = child.wait() => return status,
                Some((signal, is_from_keys)) = self.0.recv() => Some(signal).filter(|_| !is_from_keys),
            };
            if let Some((pid, signal)) =
                child.id().and_then(|id| Pid::from_raw(id as i32)).zip(signal)
            {
                // It may be ending by itself.
                kill_process(pid, signal).ok();
            }
        }
    }
}
