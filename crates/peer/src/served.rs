//! The count of replies that operators see.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A reply counts before it leaves, and a slow socket may then withdraw it. Monitors take a total
/// that falls for a restart, so the total stands still until later replies have made up for those.
#[derive(Default)]
pub struct ServedCount {
    replies: AtomicU64,
    highest_shown: AtomicU64,
}

impl ServedCount {
    pub fn add(&self, replies: usize) {
        self.replies.fetch_add(replies as u64, Relaxed);
    }

    pub fn withdraw(&self) {
        self.replies.fetch_sub(1, Relaxed);
    }

    pub fn total(&self) -> u64 {
        let replies = self.replies.load(Relaxed);
        self.highest_shown.fetch_max(replies, Relaxed).max(replies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_total_never_falls_and_counts_a_withdrawn_reply_once() {
        let served = ServedCount::default();
        served.add(3);
        assert_eq!(served.total(), 3);
        served.withdraw();
        assert_eq!(served.total(), 3);
        served.add(2);
        assert_eq!(served.total(), 4);
    }
}
