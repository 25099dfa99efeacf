//! Starts the runtime within the threads that the process may have, as in a full container.

use std::sync::RwLock;
use std::thread::{Builder as ThreadBuilder, scope};

use anyhow::{Result, bail};
use countdown_model::Refusal;
use tokio::runtime::{Builder, Runtime};

/// Beside the workers, a command needs threads for its output, its progress and the disk.
const SPARE_THREADS: usize = 4;

/// A worker for each core, or just one if that would leave too few threads for the rest.
pub fn runtime() -> Result<Runtime> {
    if !can_start(SPARE_THREADS + 1) {
        let why = "this process may start too few threads; raise `ulimit -u`, or its container's limit on processes";
        bail!(Refusal::LocalFault(why.into()));
    }
    if let Some(runtime) = Runtime::new().ok().filter(|_| can_start(SPARE_THREADS)) {
        return Ok(runtime);
    }
    Ok(Builder::new_multi_thread().worker_threads(1).enable_all().build()?)
}

fn can_start(threads: usize) -> bool {
    let gate = RwLock::new(());
    scope(|scope| {
        let closed = gate.write();
        let start = |_| ThreadBuilder::new().spawn_scoped(scope, || drop(gate.read())).ok();
        let started = Vec::from_iter((0..threads).map_while(start));
        drop(closed);
        started.into_iter().filter_map(|thread| thread.join().ok()).count() == threads
    })
}
