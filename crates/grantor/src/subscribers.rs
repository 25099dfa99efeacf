//! Tells holders of each new version that their capabilities name, so that none has to poll.
//!
//! Every replica does so from what it has applied. It looks at intervals, which keeps the work off
//! the path of a commit, and lets a burst of versions cost a holder one message.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::group::FromGrantor;
use countdown_model::{CapId, DeviceId, ShareId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::office::Outbox;

/// A connection's serial, and a capability.
pub type Key = (u64, CapId);

/// What the connections to one replica follow. Each connection bounds its own.
#[derive(Default)]
pub struct Subscribers {
    pub all: Mutex<BTreeMap<Key, Subscriber>>,
    pub added: Notify,
}

pub struct Subscriber {
    pub device: DeviceId,
    pub outbox: Arc<Outbox<FromGrantor>>,
    /// It has not been looked up yet.
    pub is_new: bool,
    /// The share, and the number of the last version that was sent.
    pub told: Option<(ShareId, u64)>,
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
