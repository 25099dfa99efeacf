//! The devices that the group has lately removed. A peer keeps no connection to any of them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};
use countdown_wire::Group;
use tokio::sync::{Notify, watch};

/// This run's copy of the ledger's list of removed keys.
#[derive(Default)]
pub struct Removals {
    keys: watch::Sender<BTreeSet<DeviceId>>,
    /// How far the list has been read.
    cursor: AtomicU64,
    outdated: Notify,
}

impl Removals {
    /// Every notice says how many devices have been removed.
    pub fn on_count(&self, removed: u64) {
        if removed > self.cursor.load(Relaxed) {
            self.refresh();
        }
    }

    fn refresh(&self) {
        self.outdated.notify_one();
    }

    /// Fetches the rest of the list whenever it is outdated.
    pub async fn follow(&self, group: &Group) {
        let mut oldest_first = VecDeque::new();
        loop {
            self.outdated.notified().await;
            let cursor = self.cursor.load(Relaxed);
            match group.query(Query::RemovedKeys { cursor }).await {
                Ok(Answer::KeyList(list)) if !list.page.rows.is_empty() => {
                    oldest_first.extend(&list.page.rows);
                    let listed = (list.rest() - list.kept.start) as usize;
                    let unlisted = oldest_first.drain(..oldest_first.len().saturating_sub(listed));
                    self.keys.send_modify(|keys| {
                        unlisted.for_each(|key| _ = keys.remove(&key));
                        keys.extend(&list.page.rows);
                    });
                    self.cursor.store(list.rest(), Relaxed);
                    list.page.next.into_iter().for_each(|_| self.refresh());
                }
                // The link has already waited for seconds before it says so.
                Err(Refusal::NoMajority | Refusal::Overloaded) => self.refresh(),
                _ => {}
            }
        }
    }

    /// The keys that are known so far, and word of each change.
    pub fn keys(&self) -> watch::Receiver<BTreeSet<DeviceId>> {
        self.keys.subscribe()
    }
}
