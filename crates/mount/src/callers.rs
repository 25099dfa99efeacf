//! Lets a program that is killed leave a call that waits.
//!
//! The kernel keeps even a killed thread until its call is answered, and tells the mount of the first
//! signal alone. As on NFS, only a fatal signal ends the call: programs do not expect `EINTR` from
//! `stat`, and would take it for a missing file.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_host::process::is_killed;
use fuser::{Errno, Request, RequestId};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

/// How often a thread that has had a harmless signal is checked for a fatal one.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The calls that wait, and have had no signal.
#[derive(Clone, Default)]
pub struct Callers(Arc<Mutex<HashMap<RequestId, oneshot::Sender<()>>>>);

/// The thread that has made a call.
pub struct Caller {
    pub thread: u32,
    request: RequestId,
    all: Callers,
}

impl Callers {
    pub fn of(&self, request: &Request) -> Caller {
        Caller { thread: request.pid(), request: request.request_id(), all: self.clone() }
    }

    pub fn on_signal(&self, request: RequestId) {
        self.0.lock().remove(&request);
    }
}

impl Caller {
    pub async fn unless_killed<T>(
        &self,
        call: impl Future<Output = Result<T, Errno>>,
    ) -> Result<T, Errno> {
        let mut has_waited = false;
        let killed = async {
            let (sender, signalled) = oneshot::channel();
            self.all.0.lock().insert(self.request, sender);
            has_waited = true;
            signalled.await.ok();
            while !is_killed(self.thread) {
                sleep(CHECK_INTERVAL).await;
            }
        };
        let answer = tokio::select! {
            biased;
            answer = call => answer,
            // After any other error of a look-up, the kernel would take the name from those who use it.
            () = killed => Err(Errno::EINTR),
        };
        if has_waited {
            self.all.0.lock().remove(&self.request);
        }
        answer
    }
}
