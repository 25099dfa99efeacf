//! Looks for new versions, and tells the devices that have subscribed.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_model::Refusal;
use countdown_model::group::FromGrantor;
use tokio::time::sleep;

use crate::office::Wakeups;
use crate::replica::Replica;
use crate::subscribers::Key;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A capability whose share has not changed is looked up once in this many looks, for a revocation.
const LOOKS_PER_CHECK: u64 = 10;

/// The state is let go for [`REST`] after this many capabilities.
const CAPS_IN_A_VISIT: usize = 256;

const REST: Duration = Duration::from_millis(1);

impl Replica {
    /// Works for as long as the replica runs.
    pub async fn tell_subscribers(&self) {
        for look in (0..LOOKS_PER_CHECK).cycle() {
            if self.subscribers.all.lock().is_empty() {
                self.subscribers.added.notified().await;
            }
            for keys in self.due(look).chunks(CAPS_IN_A_VISIT) {
                self.tell(keys);
                sleep(REST).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn due(&self, look: u64) -> Vec<Key> {
        let mut newest = BTreeMap::new();
        let mut is_behind = |(share, number)| {
            let look_up = || self.core.state.read().ledger.newest_number(share);
            number < *newest.entry(share).or_insert_with(look_up)
        };
        let all = self.subscribers.all.lock();
        let due = all.iter().filter(|((serial, _), subscriber)| {
            serial % LOOKS_PER_CHECK == look
                || subscriber.is_new
                || subscriber.told.is_some_and(&mut is_behind)
        });
        due.map(|(key, _)| *key).collect()
    }

    fn tell(&self, keys: &[Key]) {
        let (mut wakeups, leader) = (Wakeups::default(), *self.leader.borrow());
        let mut all = self.subscribers.all.lock();
        let state = self.core.state.read();
        for key @ (_, cap) in keys {
            let Some(subscriber) = all.get_mut(key) else { continue };
            subscriber.is_new = false;
            let named = match state.ledger.followed(subscriber.device, *cap) {
                Ok(named) if subscriber.told < Some((named.share, named.number)) => Some(named),
                Err(Refusal::Revoked | Refusal::Removed) => None,
                // Nothing is new, or this replica has yet to apply the grant.
                _ => continue,
            };
            let (cap, position) = (*cap, state.position());
            subscriber
                .outbox
                .push(FromGrantor::Named { cap, named, position, leader }, &mut wakeups);
            subscriber.told = named.map(|named| (named.share, named.number));
            if named.is_none() {
                all.remove(key);
            }
        }
    }
}
