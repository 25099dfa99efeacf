//! Tells a peer when a capability's reads have left it, so that its units go back to the window
//! before the next peer asks for them.
//!
//! A reader's [`Trail`] holds a [`Visit`] to the peer that it reads from. The lanes of a download are
//! readers of their own, and a peer is told when the last reader lets go.

use std::sync::{Arc, Weak};

use countdown_model::CapId;
use parking_lot::Mutex;

use crate::peers::Peer;

/// A reader that comes back to a peer within this many reads is using several peers at once. That
/// peer is then kept for twice as many, or each read would wait for a refill.
const INTERLEAVED_READS: u64 = 4;

/// One capability's use of one peer. Dropping it sends the peer a release.
struct Visit {
    cap: CapId,
    peer: Arc<Peer>,
}

/// The visits of one capability, so that all of its readers share the one to each peer.
pub(crate) struct Visits {
    cap: CapId,
    open: Mutex<Vec<Weak<Visit>>>,
}

/// The peers that one reader has used lately.
#[derive(Default)]
pub(crate) struct Trail {
    reads: u64,
    recent: Vec<Recent>,
}

struct Recent {
    peer: Arc<Peer>,
    visit: Option<Arc<Visit>>,
    /// The number of the reader's last read there.
    last_read: u64,
    /// The number of the last read for which the visit is kept.
    keep_through: u64,
}

impl Visits {
    pub fn new(cap: CapId) -> Self {
        Self { cap, open: Mutex::default() }
    }

    fn join(&self, peer: &Arc<Peer>) -> Arc<Visit> {
        let mut open = self.open.lock();
        open.retain(|visit| visit.strong_count() > 0);
        let known = open.iter().filter_map(Weak::upgrade).find(|it| Arc::ptr_eq(&it.peer, peer));
        known.unwrap_or_else(|| {
            let visit = Arc::new(Visit { cap: self.cap, peer: peer.clone() });
            open.push(Arc::downgrade(&visit));
            visit
        })
    }
}

impl Trail {
    /// Records a read at `peer`, and lets go of the peers that the reader has left.
    pub fn on_read(&mut self, peer: &Arc<Peer>, visits: &Visits) {
        self.reads += 1;
        let read = self.reads;
        let known = self.recent.iter().position(|recent| Arc::ptr_eq(&recent.peer, peer));
        let index = known.unwrap_or_else(|| {
            let peer = peer.clone();
            self.recent.push(Recent { peer, visit: None, last_read: read, keep_through: read });
            self.recent.len() - 1
        });
        let here = &mut self.recent[index];
        let interleaved = (2..=INTERLEAVED_READS).contains(&(read - here.last_read));
        let keep_for = if interleaved { 2 * INTERLEAVED_READS } else { 0 };
        (here.last_read, here.keep_through) = (read, here.keep_through.max(read + keep_for));
        here.visit.get_or_insert_with(|| visits.join(peer));
        self.recent.retain_mut(|recent| {
            recent.visit.take_if(|_| read > recent.keep_through);
            recent.visit.is_some() || read - recent.last_read < INTERLEAVED_READS
        });
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.peer.release(self.cap);
    }
}
