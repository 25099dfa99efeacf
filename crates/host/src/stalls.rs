//! Logs work that took far longer than it should, and what its thread did meanwhile.
//!
//! A stall on somebody else's machine can seldom be repeated, so its one line must name the cause:
//! computing, page faults, waiting for a lock or the disk, or having no core.

use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, ThreadId};
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use tokio::time::{Instant, sleep};

/// Work that takes this much longer than it should has stalled.
const STALL: Duration = Duration::from_millis(25);

static STALLS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// Reading the usage takes a system call, so a recent reading serves many stopwatches.
    static RECENT: Cell<Option<(Instant, Usage)>> = const { Cell::new(None) };
}

/// Logs a stall if it is dropped too late. It costs two readings of the clock.
pub struct Stopwatch {
    work: &'static str,
    due: Instant,
    before: Usage,
}

/// What one thread has used so far.
#[derive(Clone, Copy)]
struct Usage {
    thread: ThreadId,
    /// Milliseconds in the program and in the kernel, page faults, waits, and preemptions.
    counts: [i64; 5],
}

/// How many stalls this process has logged.
pub fn count() -> u64 {
    STALLS.load(Relaxed)
}

/// Logs each time that the current runtime is too late to run a task. Never returns.
pub async fn watch_runtime(work: &'static str) {
    loop {
        let mut stopwatch = Stopwatch::start(work);
        stopwatch.due += STALL;
        sleep(STALL).await;
    }
}

impl Stopwatch {
    /// Times `work` that should be over at once, such as "applying an entry".
    pub fn start(work: &'static str) -> Self {
        let now = Instant::now();
        let recent = RECENT.get().filter(|(at, _)| now - *at < STALL / 4);
        let (at, before) = recent.unwrap_or_else(|| (now, Usage::of_this_thread()));
        RECENT.set(Some((at, before)));
        Self { work, due: now, before }
    }

    /// The time since it was started.
    pub fn elapsed(&self) -> Duration {
        self.due.elapsed()
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        let late = self.elapsed();
        if late >= STALL {
            STALLS.fetch_add(1, Relaxed);
            let used = Usage::of_this_thread().since(self.before);
            let used = used.map(|used| format!("; {used}")).unwrap_or_default();
            tracing::info!("a stall of {} ms in {}{used}", late.as_millis(), self.work);
        }
    }
}

impl Usage {
    fn of_this_thread() -> Self {
        let counts = getrusage(UsageWho::RUSAGE_THREAD).map_or([0; 5], |usage| {
            [
                usage.user_time().num_milliseconds(),
                usage.system_time().num_milliseconds(),
                usage.minor_page_faults() + usage.major_page_faults(),
                usage.voluntary_context_switches(),
                usage.involuntary_context_switches(),
            ]
        });
        Self { thread: thread::current().id(), counts }
    }

    /// `None` if the task has moved to another thread.
    fn since(self, before: Self) -> Option<Self> {
        let counts = std::array::from_fn(|index| self.counts[index] - before.counts[index]);
        (self.thread == before.thread).then_some(Self { counts, ..self })
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [user, kernel, faults, waits, preemptions] = self.counts;
        write!(
            f,
            "the thread `{}` ran {user} ms and {kernel} in the kernel, had {faults} page faults, \
             waited {waits} times and was preempted {preemptions} times",
            thread::current().name().unwrap_or_default()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_work_that_is_late_counts_as_a_stall() {
        for (took, stalls) in [(STALL / 2, 0), (STALL, 1)] {
            let stopwatch = Stopwatch::start("a test");
            sleep(took).await;
            drop(stopwatch);
            assert_eq!(count(), stalls);
        }
    }

    #[test]
    fn touching_new_memory_shows_as_page_faults() {
        let before = Usage::of_this_thread();
        std::hint::black_box(vec![1_u8; 64 << 20]);
        let [_, _, faults, ..] = Usage::of_this_thread().since(before).unwrap().counts;
        assert!(faults >= 16, "{faults}");
    }
}
