//! A thread that consensus, or a peer's refills, have to themselves, and threads that give way.
//!
//! A refill passes through a dozen tasks. On a shared runtime each of them would queue behind every
//! connection that is ready, and beacons behind a crowd's handshakes.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// Work on this many bytes keeps every core busy for long enough that reads notice.
pub const BULK_BYTES: u64 = 64 << 20;
/// Such a thread gets a tenth of what another does, so a busy machine still gets the work done.
const NICENESS_OF_BULK: i32 = 10;

/// Lets all other threads go before this one, for the rest of its life. Linux keeps a priority for each.
pub fn give_way() {
    // It fails if the priority is lower already.
    let _ = rustix::process::setpriority_process(None, NICENESS_OF_BULK);
}

/// Dropping it ends its tasks.
pub struct OwnThread(Option<Runtime>);

impl OwnThread {
    /// Starts a thread called `name`.
    pub fn start(name: &str) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        Ok(Self(Some(builder.worker_threads(1).thread_name(name).enable_all().build()?)))
    }

    /// Where to spawn its tasks.
    pub fn handle(&self) -> Handle {
        self.0.as_ref().expect("it is there until the drop").handle().clone()
    }
}

impl Drop for OwnThread {
    fn drop(&mut self) {
        // A plain drop would block, which a task may not.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
