//! Starts the runtime within the threads that the process may have, as in a full container.

use std::sync::RwLock;
use std::thread::{Builder as ThreadBuilder, available_parallelism, scope};

use anyhow::{Result, bail};
use countdown_host::blocking::POOL_THREADS;
use countdown_model::Refusal;
use tokio::runtime::{Builder, Runtime};

/// Beside the workers, a command needs threads for its output, its progress and the disk.
const SPARE_THREADS: usize = 4;
/// One capability's reads keep no more busy. Further workers only wake each other.
const READERS_WORKERS: usize = 8;

/// A worker for each core, or just one if that would leave too few threads for the rest.
pub fn runtime(is_one_reader: bool, serves_shares: bool) -> Result<Runtime> {
    if !can_start(SPARE_THREADS + 1) {
        let why = "this process may start too few threads; raise `ulimit -u`, or its container's limit on processes";
        bail!(Refusal::LocalFault(why.into()));
    }
    let mut builder = Builder::new_multi_thread();
    builder.enable_all();
    if serves_shares {
        builder.max_blocking_threads(POOL_THREADS);
    }
    let has_many_cores = available_parallelism().is_ok_and(|it| it.get() > READERS_WORKERS);
    if is_one_reader && has_many_cores && std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
        builder.worker_threads(READERS_WORKERS);
    }
    let runtime = match builder.build().ok().filter(|_| can_start(SPARE_THREADS)) {
        Some(runtime) => runtime,
        None => builder.worker_threads(1).build()?,
    };
    // The pool panics if it has no thread and can start none, so it gets one before others take them all.
    runtime.spawn_blocking(|| ());
    Ok(runtime)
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
