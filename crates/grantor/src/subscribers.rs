//! Tells holders of each new version that their capabilities name, so that none has to poll.
//!
//! Every replica does so from what it has applied. It looks at intervals, which keeps the work off
//! the path of a commit, and lets a burst of versions cost a holder one message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::FromGrantor;
use countdown_model::{CapId, DeviceId, Refusal, ShareId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::office::{Outbox, Wakeups};
use crate::replica::Replica;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A capability whose share has not changed is looked up once in this many looks, for a revocation.
const LOOKS_PER_CHECK: u64 = 10;
/// The state is let go for [`REST`] after this many capabilities.
const CAPS_IN_A_VISIT: usize = 256;
const REST: Duration = Duration::from_millis(1);

/// A connection's serial, and a capability.
type Key = (u64, CapId);

/// What the connections to one replica follow. Each connection bounds its own.
#[derive(Default)]
pub struct Subscribers {
    all: Mutex<BTreeMap<Key, Subscriber>>,
    added: Notify,
}

struct Subscriber {
    device: DeviceId,
    outbox: Arc<Outbox<FromGrantor>>,
    /// It has not been looked up yet.
    is_new: bool,
    /// The share, and the number of the last version that was sent.
    told: Option<(ShareId, u64)>,
}

impl Subscribers {
    /// `outbox` gets the version that `cap` names, and then each change.
    pub fn add(&self, device: DeviceId, cap: CapId, outbox: &Arc<Outbox<FromGrantor>>) {
        let subscriber = Subscriber { device, outbox: outbox.clone(), is_new: true, told: None };
        self.all.lock().insert((outbox.serial, cap), subscriber);
        self.added.notify_one();
    }

    pub fn remove(&self, cap: CapId, outbox: &Outbox<FromGrantor>) {
        self.all.lock().remove(&(outbox.serial, cap));
    }
}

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
