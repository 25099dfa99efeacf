//! The version that the mount shows, and how it moves on to the next.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use countdown_client::{BlockReader, Capability, Kind};
use countdown_model::{Refusal, Scope, SharePath};
use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::dates::{Stamp, scope_tag};
use crate::history::{self, History};
use crate::names::Names;

/// The number that the kernel gives to all threads outside the mount's process namespace.
pub const OUTSIDER: u32 = 0;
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
    /// The mount will leave it for the next.
    pub follows: bool,
}

pub struct Views {
    /// Moves with the share, unless the mount is pinned.
    capability: Capability,
    history: Arc<History>,
    newest: watch::Sender<Arc<View>>,
    retrying: Mutex<HashMap<u32, Retry>>,
}

/// The kernel repeats an `open` only once, so its thread stays in one version for that.
struct Retry {
    since: Instant,
    view: Arc<View>,
    refused: INodeNo,
}

impl View {
    fn new(blocks: BlockReader, stamp: Stamp, follows: bool) -> Arc<Self> {
        Arc::new(Self { names: Names::new(blocks.clone()), blocks, stamp, follows })
    }
}

impl Views {
    pub async fn start(
        blocks: BlockReader,
        history: Arc<History>,
        scope: &Scope,
    ) -> Result<Self, Refusal> {
        let capability = blocks.capability().clone();
        let version = capability.fixed().await?;
        let stamp = Stamp {
            number: version.version().unwrap_or_default(),
            date: history::modified(version.published().await?),
            read_before: history.with(|dates, _| dates.last_read()),
            scope: scope_tag(scope),
        };
        let follows = version.version() != capability.version();
        let newest = watch::Sender::new(View::new(blocks.over(version), stamp, follows));
        Ok(Self { capability, history, newest, retrying: Mutex::default() })
    }

    /// The version that the mount showed last.
    pub fn newest(&self) -> Arc<View> {
        self.newest.borrow().clone()
    }

    /// Like [`Self::newest`], after moving on to any version that this device knows of.
    pub fn catch_up(&self) -> Arc<View> {
        let version = self.capability.fixed_now();
        let number = version.version().unwrap_or_default();
        self.newest.send_if_modified(|view| {
            let is_newer = number > view.stamp.number;
            if is_newer {
                self.history.take_in_others();
                let (read_before, date) = self.history.with(|dates, now| (dates.last_read(), now));
                let stamp = Stamp { number, date, read_before, ..view.stamp };
                *view = View::new(view.blocks.over(version.into_owned()), stamp, true);
                self.retrying.lock().retain(|_, retry| retry.is_live());
            }
            is_newer
        });
        self.newest()
    }

    /// The version in which `thread` looks names up.
    pub fn of(&self, thread: u32) -> Arc<View> {
        self.retry(thread, |retry| retry.view.clone()).unwrap_or_else(|| self.catch_up())
    }

    /// Whether `thread` was refused `inode`, and has now followed its path to the same again.
    pub fn is_repeat(&self, thread: u32, inode: INodeNo) -> bool {
        self.retry(thread, |retry| retry.refused) == Some(inode)
    }

    /// `thread` is told that `refused` is not in `view`, and will look its path up again.
    pub fn begin_retry(&self, thread: u32, view: Arc<View>, refused: INodeNo) {
        if thread != OUTSIDER {
            self.retrying.lock().insert(thread, Retry { since: Instant::now(), view, refused });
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
        let mut found = view.names.look_up(path, was_known).await;
        for _ in 0..MAX_SUCCESSORS {
            let Err(refusal) = &found else { break };
            let Some(later) = self.successor(view, refusal).await else { break };
            *view = later;
            found = view.names.look_up(path, was_known).await;
        }
        match found {
            // Programs take a failed `stat` for a missing file. It is there, and its read will fail.
            Err(refusal) if refusal.concerns_one_file() => {
                view.blocks.capability().stat(path).await.map_err(|_| refusal)
            }
            found => found,
        }
    }

    /// A later version than `view`, which may not meet the same refusal.
    pub async fn successor(&self, view: &View, refusal: &Refusal) -> Option<Arc<View>> {
        let wait = match refusal {
            Refusal::Corrupt(_)
            | Refusal::Replaced(_)
            | Refusal::Pruned(_)
            | Refusal::Unreadable(_)
                if view.follows =>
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

    fn retry<T>(&self, thread: u32, part: impl FnOnce(&Retry) -> T) -> Option<T> {
        self.retrying.lock().get(&thread).filter(|retry| retry.is_live()).map(part)
    }
}

impl Retry {
    fn is_live(&self) -> bool {
        self.since.elapsed() < RETRY_LIMIT
    }
}
