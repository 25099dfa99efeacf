//! The devices that the group has removed. A peer keeps no connection to any of them.

use std::collections::BTreeSet;

use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};
use countdown_wire::Group;
use tokio::sync::{Notify, watch};

/// This run's copy of the ledger's list of removed keys.
#[derive(Default)]
pub struct Removals {
    keys: watch::Sender<BTreeSet<DeviceId>>,
    outdated: Notify,
}

impl Removals {
    /// Every notice says how many devices have been removed.
    pub fn on_count(&self, removed: u64) {
        if removed > self.keys.borrow().len() as u64 {
            self.refresh();
        }
    }

    fn refresh(&self) {
        self.outdated.notify_one();
    }

    /// Fetches the rest of the list whenever it is outdated.
    pub async fn follow(&self, group: &Group) {
        loop {
            self.outdated.notified().await;
            let cursor = self.keys.borrow().len() as u64;
            match group.query(Query::RemovedKeys { cursor }).await {
                Ok(Answer::Keys(page)) if !page.rows.is_empty() => {
                    self.keys.send_modify(|keys| keys.extend(page.rows));
                    page.next.into_iter().for_each(|_| self.refresh());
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
