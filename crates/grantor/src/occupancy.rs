//! Makes room for a new device by closing the connection that has gone longest without work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// The devices' connections to one grantor. The count of arrivals serves as its clock.
pub struct Occupancy {
    limit: usize,
    arrivals: AtomicU64,
    /// By the time of the last work that is known here, and then of arrival. Work takes no lock, so
    /// an entry is brought up to date only when it is about to be evicted.
    slots: Mutex<BTreeMap<(u64, u64), Arc<SlotState>>>,
}

/// One connection's room, until it is dropped or evicted.
pub struct Slot<'a> {
    occupancy: &'a Occupancy,
    arrived: u64,
    state: Arc<SlotState>,
}

struct SlotState {
    last_work: AtomicU64,
    /// The first part of its key.
    filed_at: AtomicU64,
    evicted: Notify,
}

impl Occupancy {
    pub fn new(limit: usize) -> Self {
        Self { limit, arrivals: AtomicU64::new(0), slots: Mutex::default() }
    }

    /// Never refuses.
    pub fn admit(&self) -> Slot<'_> {
        let mut slots = self.slots.lock();
        while slots.len() >= self.limit
            && let Some(((filed_at, arrived), state)) = slots.pop_first()
        {
            let last_work = state.last_work.load(Relaxed);
            if last_work > filed_at {
                state.filed_at.store(last_work, Relaxed);
                slots.insert((last_work, arrived), state);
            } else {
                state.evicted.notify_one();
            }
        }
        let arrived = self.arrivals.fetch_add(1, Relaxed);
        let (last_work, filed_at, evicted) = (arrived.into(), arrived.into(), Notify::new());
        let state = Arc::new(SlotState { last_work, filed_at, evicted });
        slots.insert((arrived, arrived), state.clone());
        Slot { occupancy: self, arrived, state }
    }
}

impl Slot<'_> {
    /// The device has sent a call or a batch.
    pub fn on_work(&self) {
        self.state.last_work.store(self.occupancy.arrivals.load(Relaxed), Relaxed);
    }

    /// Returns once the connection must close.
    pub async fn evicted(&self) {
        self.state.evicted.notified().await;
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut slots = self.occupancy.slots.lock();
        slots.remove(&(self.state.filed_at.load(Relaxed), self.arrived));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn evicted<const N: usize>(slots: [&Slot; N]) -> [bool; N] {
        slots.map(|slot| slot.evicted().now_or_never().is_some())
    }

    #[test]
    fn the_longest_idle_makes_room_and_only_when_there_is_none() {
        let occupancy = Occupancy::new(3);
        let [busy, idle, leaving] = [(); 3].map(|()| occupancy.admit());
        busy.on_work();
        let fourth = occupancy.admit();
        assert_eq!(evicted([&busy, &idle, &leaving, &fourth]), [false, true, false, false]);
        drop((idle, busy));
        let _fifth = occupancy.admit();
        assert_eq!(evicted([&leaving, &fourth]), [false, false]);
        assert_eq!(occupancy.slots.lock().len(), 3);
    }
}
