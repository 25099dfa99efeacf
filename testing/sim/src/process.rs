//! A simulated process: a runtime with a clock of its own, which runs only when it is stepped.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use crate::Checked;

/// Dropping it ends every task where it stands, as a crash does.
pub struct Process {
    pub runtime: Runtime,
    name: String,
}

impl Process {
    pub fn new(name: &str, seed: u64) -> Self {
        let mut builder = Builder::new_current_thread();
        #[cfg(not(tokio_unstable))]
        let _ = seed;
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        let runtime = builder.enable_time().start_paused(true).build().expect("it opens nothing");
        Self { runtime, name: name.into() }
    }

    /// Runs every task until the clock has moved on by `time`.
    pub fn step(&self, time: Duration) {
        let _span = tracing::info_span!("in", process = self.name).entered();
        self.runtime.block_on(async { tokio::time::sleep(time).await });
    }

    /// Moves the clock in one leap, so that every timer in between fires late and at once.
    pub fn jump(&self, time: Duration) {
        let _span = tracing::info_span!("in", process = self.name).entered();
        self.runtime.block_on(tokio::time::advance(time));
    }
}

thread_local! {
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Fails if anything on this thread has panicked, since tokio swallows the panics of tasks.
pub fn no_panic() -> Checked {
    PANIC.take().map_or(Ok(()), Err)
}

/// Runs `play` with [`no_panic`] at work, and turns its own panic into a failure too.
pub fn catching_panics(play: impl FnOnce() -> Checked) -> Checked {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC.with_borrow_mut(|first| _ = first.get_or_insert(info.to_string()));
            usual(info);
        }));
    });
    PANIC.take();
    panic::catch_unwind(AssertUnwindSafe(play)).unwrap_or_else(|_| no_panic())
}
