//! The version that the mount shows, and how it moves on to the next.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use countdown_client::{BlockReader, Kind};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Dates;
use crate::names::Names;

/// An owner serves in place, so a file that it rewrites cannot be read until it is published.
const SUCCESSOR_WAIT: Duration = Duration::from_secs(1);
/// How many versions one look-up may go through.
const MAX_SUCCESSORS: usize = 4;
/// A retry that has not come by now was cut off.
const RETRY_LIMIT: Duration = Duration::from_secs(10);

/// One version.
pub struct View {
    /// Fixed to it.
    pub blocks: BlockReader,
    pub names: Names,
    pub stamp: Stamp,
}

/// What a node keeps of the version in which it was last seen.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Rises with each version.
    pub number: u64,
    /// The date of what is new in it, where the owner's is not shown.
    pub date: SystemTime,
    pub dates: Dates,
}

pub struct Views {
    newest: watch::Sender<Arc<View>>,
    /// The kernel repeats an `open` only once, so its thread stays in one version for that.
    retrying: Mutex<HashMap<u32, (Instant, Arc<View>)>>,
}

impl View {
    /// The version that `blocks` is fixed to.
    pub fn new(blocks: BlockReader, date: SystemTime, dates: Dates) -> Self {
        let number = blocks.capability().version().unwrap_or_default();
        Self { names: Names::new(blocks.clone()), blocks, stamp: Stamp { number, date, dates } }
    }

    pub fn follows(&self) -> bool {
        self.blocks.capability().version().is_some()
    }
}

impl Views {
    /// Nothing may be asked of it before [`Self::show`].
    pub fn new(blocks: BlockReader) -> Self {
        let view = View::new(blocks, SystemTime::UNIX_EPOCH, Dates::Owner);
        let newest = watch::Sender::new(Arc::new(view));
        Self { newest, retrying: Mutex::default() }
    }

    pub fn show(&self, view: View) {
        self.newest.send_replace(Arc::new(view));
        self.retrying.lock().retain(|_, (since, _)| since.elapsed() < RETRY_LIMIT);
    }

    pub fn newest(&self) -> Arc<View> {
        self.newest.borrow().clone()
    }

    /// The version in which `thread` looks names up.
    pub fn of(&self, thread: u32) -> Arc<View> {
        let retrying = self.retrying.lock();
        let retry = retrying.get(&thread).filter(|(since, _)| since.elapsed() < RETRY_LIMIT);
        retry.map_or_else(|| self.newest(), |(_, view)| view.clone())
    }

    /// `thread` is told that what it opens is not in `view`, and will look its path up again.
    pub fn begin_retry(&self, thread: u32, view: Arc<View>) {
        // All threads outside the mount's namespace have this number.
        if thread != 0 {
            self.retrying.lock().insert(thread, (Instant::now(), view));
        }
    }

    pub fn end_retry(&self, thread: u32) {
        self.retrying.lock().remove(&thread);
    }

    /// What is at `path` in `view`, or in a later one if no peer can say that any more.
    /// `was_known` if the kernel has the name from an earlier version.
    pub async fn look_up(
        &self,
        view: &mut Arc<View>,
        path: &SharePath,
        was_known: bool,
    ) -> Result<Kind, Refusal> {
        for _ in 0..MAX_SUCCESSORS {
            match view.names.look_up(path, was_known).await {
                Err(refusal) => *view = self.successor(view, &refusal).await.ok_or(refusal)?,
                found => return found,
            }
        }
        view.names.look_up(path, was_known).await
    }

    /// A later version than `view`, which may not meet the same refusal.
    pub async fn successor(&self, view: &View, refusal: &Refusal) -> Option<Arc<View>> {
        let wait = match refusal {
            Refusal::Corrupt(_) | Refusal::Replaced(_) | Refusal::Unreadable(_)
                if view.follows() =>
            {
                SUCCESSOR_WAIT
            }
            Refusal::NotHere => Duration::ZERO,
            _ => return None,
        };
        let mut newest = self.newest.subscribe();
        let later = newest.wait_for(|it| it.stamp.number > view.stamp.number);
        Some(timeout(wait, later).await.ok()?.ok()?.clone())
    }
}
