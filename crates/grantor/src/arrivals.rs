//! Tells a mirror of a reader that is on its way, so that the first refill overlaps the reader's dial.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::DeviceId;
use countdown_model::group::FromGrantor;
use countdown_model::query::Routes;
use parking_lot::Mutex;

use crate::office::{Outbox, Wakeups};

/// The latest connection of each serving peer to this replica.
#[derive(Default)]
pub struct Arrivals(Mutex<BTreeMap<DeviceId, Arc<Outbox<FromGrantor>>>>);

impl Arrivals {
    pub fn add(&self, peer: DeviceId, outbox: &Arc<Outbox<FromGrantor>>) {
        self.0.lock().insert(peer, outbox.clone());
    }

    pub fn remove(&self, peer: DeviceId, outbox: &Outbox<FromGrantor>) {
        self.0.lock().extract_if(peer..=peer, |_, it| it.serial == outbox.serial).for_each(drop);
    }

    /// The holder is being sent these `routes` for a read.
    pub fn expect(&self, routes: &Routes) {
        if let Some(outbox) = routes.first_depot().and_then(|it| self.0.lock().get(&it).cloned()) {
            let (cap, reader) = (routes.leaf, routes.terms.holder);
            outbox.offer(FromGrantor::Expect { cap, reader }, &mut Wakeups::default());
        }
    }
}
