//! The way from the office to one connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A peer that is this far behind has stopped reading.
pub const UNSENT_MESSAGES: usize = 2_048;

pub struct Outbox<T> {
    /// Rises with each connection.
    pub serial: u64,
    unsent: Mutex<Unsent<T>>,
    /// The connection has missed a message. It must close, so that its peers report every line anew.
    pub broken: Notify,
}

struct Unsent<T> {
    messages: VecDeque<T>,
    waker: Option<Waker>,
}

/// Wakes its tasks when it is dropped. A thread that is woken under a lock may take the core from
/// the lock's holder, only to wait for that lock.
#[derive(Default)]
pub struct Wakeups(Vec<Waker>);

impl Drop for Wakeups {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Waker::wake);
    }
}

impl<T> Outbox<T> {
    pub fn new(serial: u64) -> Arc<Self> {
        let unsent = Mutex::new(Unsent { messages: VecDeque::new(), waker: None });
        Arc::new(Self { serial, unsent, broken: Notify::new() })
    }

    /// Waits for the next message. Cancel-safe.
    pub async fn next(&self) -> T {
        poll_fn(|context| {
            let mut unsent = self.unsent.lock();
            unsent.messages.pop_front().map(Poll::Ready).unwrap_or_else(|| {
                unsent.waker.get_or_insert_with(|| context.waker().clone());
                Poll::Pending
            })
        })
        .await
    }

    /// The connection's task is about to cause a message, and will then call [`Self::next`]. A task
    /// that wakes itself would be run once more, and would rouse another thread to do that.
    pub fn expect_message(&self) {
        self.unsent.lock().waker = None;
    }

    /// For a hint, which must not take the room of other messages.
    pub fn offer(&self, message: T, wakeups: &mut Wakeups) {
        if self.unsent.lock().messages.len() < UNSENT_MESSAGES / 16 {
            self.push(message, wakeups);
        }
    }

    /// Returns whether there was room. If not, the connection is broken.
    pub fn push(&self, message: T, wakeups: &mut Wakeups) -> bool {
        let mut unsent = self.unsent.lock();
        if unsent.messages.len() >= UNSENT_MESSAGES {
            self.broken.notify_one();
            return false;
        }
        unsent.messages.push_back(message);
        wakeups.0.extend(unsent.waker.take());
        true
    }
}
