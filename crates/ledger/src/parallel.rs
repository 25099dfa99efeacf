//! Spreads the loading of a large ledger over threads. The result does not depend on their timing.

use std::panic::resume_unwind;
use std::sync::Mutex;
use std::thread;

/// Going through more records than this is worth a thread.
pub const MANY_RECORDS: u64 = 100_000;

/// Runs all `jobs`, and returns the first error in their order. Each comes with whether it is long.
/// A long one gets a thread, if one can be had.
pub fn side_by_side<E: Send>(
    jobs: impl IntoIterator<Item = (bool, impl FnOnce() -> Result<(), E> + Send)>,
) -> Result<(), E> {
    let jobs =
        Vec::from_iter(jobs.into_iter().map(|(is_long, job)| (is_long, Mutex::new(Some(job)))));
    thread::scope(|scope| {
        let started = Vec::from_iter(jobs.iter().map(|(is_long, job)| {
            let run = || job.lock().expect("it is locked once").take().expect("it runs once")();
            (run, is_long.then(|| thread::Builder::new().spawn_scoped(scope, run)))
        }));
        started.into_iter().try_for_each(|(run, thread)| match thread {
            Some(Ok(thread)) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            _ => run(),
        })
    })
}
