//! Keeps capabilities' routes and listings between the uses that a caller makes of them.

use countdown_model::CapId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cache::{Lru, lru, trim};
use crate::timing::PROGRESS_LIMIT;

/// This many are kept however long ago they were asked for.
const MAX_IDLE: usize = 256;
/// Up to this many are kept while they are in use. A caller that takes turns among more than are
/// kept asks the grantors for routes before every read.
const MAX_IN_USE: usize = 16_384;

/// A handle of each capability, and when it was last asked for.
pub(crate) struct Handles<H>(Mutex<Lru<CapId, (H, Instant)>>);

impl<H: Clone> Handles<H> {
    pub fn new() -> Self {
        Self(Mutex::new(lru()))
    }

    pub fn get_or_make(&self, id: CapId, make: impl FnOnce() -> H) -> H {
        let (mut kept, now) = (self.0.lock(), Instant::now());
        let (handle, asked_at) = kept.get_or_insert_mut(id, || (make(), now));
        *asked_at = now;
        let handle = handle.clone();
        trim(&mut kept, MAX_IN_USE);
        while kept.len() > MAX_IDLE
            && kept.peek_lru().is_some_and(|(_, (_, asked_at))| now >= *asked_at + PROGRESS_LIMIT)
        {
            kept.pop_lru();
        }
        handle
    }

    /// Of those that `may_go`, drops the one that was asked for longest ago. Returns whether there was one.
    pub fn drop_oldest(&self, may_go: impl Fn(&H) -> bool) -> bool {
        let mut kept = self.0.lock();
        let oldest = kept.iter().rfind(|(_, (it, _))| may_go(it)).map(|(id, _)| *id);
        oldest.and_then(|id| kept.pop(&id)).is_some()
    }
}
