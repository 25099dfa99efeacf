//! The relay's copy of who is in the group, and of its relays.
//!
//! It asks the grantors at a pace of its own, so no crowd at the relay, of members or strangers,
//! adds to their load. While they have no majority, the last copy holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::query::{Answer, KeyList, Query};
use countdown_model::{DeviceId, Outcome, Refusal};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::circuit::Turns;
use crate::desk::Desk;
use crate::stats::Count;

/// A removed device is dropped within about this time.
const REFRESH_EVERY: Duration = Duration::from_secs(2);
/// A key that is not known, and may have just joined, brings the next refresh this much closer.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// How long such a key waits for it, and how many may.
const UNKNOWN_WAIT: Duration = Duration::from_secs(1);
const MAX_UNKNOWN: u64 = 256;

#[derive(Default)]
pub struct Members {
    known: Mutex<Known>,
    pub relays: Mutex<Vec<Endpoint>>,
    /// How many refreshes have ended.
    refreshes: watch::Sender<u64>,
    is_wanted: Notify,
    unknown: Count,
    refusal: watch::Sender<Option<Refusal>>,
}

#[derive(Default)]
struct Known {
    members: BTreeMap<DeviceId, Arc<Member>>,
    /// How far the group's two lists have been read.
    joined: u64,
    removed: u64,
}

/// What the relay keeps for one member.
#[derive(Default)]
pub struct Member {
    pub desk: Desk,
    /// Its legs, except one that has been handed to a caller.
    pub legs: Count,
    /// For the bytes of its calls, in each direction.
    pub turns: [Turns; 2],
    removed: watch::Sender<bool>,
}

impl Members {
    pub fn get(&self, key: DeviceId) -> Option<Arc<Member>> {
        self.known.lock().members.get(&key).cloned()
    }

    /// Like [`Self::get`], but gives a key that has just joined the time to become known.
    pub async fn admit(&self, key: DeviceId) -> Option<Arc<Member>> {
        if let Some(member) = self.get(key) {
            return Some(member);
        }
        let _place = self.unknown.hold(MAX_UNKNOWN)?;
        let mut refreshes = self.refreshes.subscribe();
        let wait = async {
            // The first may have begun before the key joined.
            for _ in 0..2 {
                self.is_wanted.notify_one();
                refreshes.changed().await.ok()?;
                if let Some(member) = self.get(key) {
                    return Some(member);
                }
            }
            None
        };
        timeout(UNKNOWN_WAIT, wait).await.ok()?
    }

    /// Returns when the group will no longer answer this relay.
    pub async fn refusal(&self) -> Refusal {
        let mut refusal = self.refusal.subscribe();
        let refusal = refusal.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        refusal.expect("the sender lives, and has a refusal")
    }

    pub async fn follow(&self, group: &Group) {
        loop {
            sleep(MIN_REFRESH_INTERVAL).await;
            let _ = timeout(REFRESH_EVERY - MIN_REFRESH_INTERVAL, self.is_wanted.notified()).await;
            match self.refresh(group).await {
                Err(refusal) if refusal.outcome() != Outcome::Unavailable => {
                    return drop(self.refusal.send_replace(Some(refusal)));
                }
                _ => self.refreshes.send_modify(|count| *count += 1),
            }
        }
    }

    /// Reads what is new. Only one may run at a time.
    pub async fn refresh(&self, group: &Group) -> Result<(), Refusal> {
        loop {
            let (cursor, removed) = {
                let known = self.known.lock();
                (known.joined, known.removed)
            };
            // Removals are asked for first. So a device that they name either is known by then, or
            // is left out of the members.
            let gone = group.query(Query::RemovedKeys { cursor: removed }).await?;
            let joined = group.query(Query::MemberKeys { cursor });
            let (Answer::KeyList(gone), (Answer::KeyList(joined), Answer::Relays(relays))) =
                (gone, tokio::try_join!(joined, group.query(Query::Relays))?)
            else {
                return Err(Refusal::NoMajority);
            };
            *self.relays.lock() = relays.into_iter().map(|relay| relay.endpoint).collect();
            if self.known.lock().take_in(&gone, &joined) {
                return Ok(());
            }
        }
    }
}

impl Known {
    /// Returns whether both lists have been read to their ends.
    fn take_in(&mut self, gone: &KeyList, joined: &KeyList) -> bool {
        // Removals were missed, which may have been of any member.
        if self.removed < gone.kept.start {
            let old = std::mem::replace(self, Self { removed: gone.kept.end, ..Self::default() });
            old.members.values().for_each(|member| _ = member.removed.send_replace(true));
            return false;
        }
        (self.joined, self.removed) = (joined.rest(), gone.rest());
        self.members.extend(joined.page.rows.iter().map(|key| (*key, Arc::default())));
        for member in gone.page.rows.iter().filter_map(|key| self.members.remove(key)) {
            member.removed.send_replace(true);
        }
        joined.page.next.or(gone.page.next).is_none()
    }
}

impl Member {
    /// Returns once the member has been removed.
    pub async fn removal(&self) {
        let _ = self.removed.subscribe().wait_for(|removed| *removed).await;
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::query::Page;

    use super::*;

    #[test]
    fn a_relay_that_has_missed_removals_drops_everyone_and_reads_the_members_again() {
        let list = |keys: &[u8], kept| {
            let rows = keys.iter().map(|key| DeviceId([*key; 32])).collect();
            KeyList { page: Page { rows, next: None }, kept }
        };
        let mut known = Known::default();
        assert!(known.take_in(&list(&[], 0..0), &list(&[1, 2], 0..5)));
        let first = known.members[&DeviceId([1; 32])].clone();
        assert_eq!(known.joined, 5);
        assert!(!known.take_in(&list(&[9], 1..2), &list(&[], 0..6)));
        assert!(*first.removed.borrow() && known.members.is_empty());
        assert_eq!((known.joined, known.removed), (0, 2));
    }
}
