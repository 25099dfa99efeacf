//! Tells the log of reads under capabilities that have ended, at a bounded rate.
//!
//! A peer refuses those by itself, so the grantors never hear of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::{CapId, DeviceId, Refusal};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_secs(10);
/// Most lines in one interval. Other refusals are only counted.
const LINES: usize = 32;

#[derive(Default)]
pub struct Refusals {
    total: AtomicU64,
    unlogged: Mutex<BTreeMap<(DeviceId, CapId, &'static str), u64>>,
    noted: Notify,
}

impl Refusals {
    pub fn note(&self, reader: DeviceId, cap: CapId, refusal: &Refusal) {
        let key = match refusal {
            Refusal::Revoked => (reader, cap, "revoked"),
            Refusal::Exhausted => (reader, cap, "exhausted"),
            _ => return,
        };
        self.total.fetch_add(1, Relaxed);
        let mut unlogged = self.unlogged.lock();
        if unlogged.len() < LINES || unlogged.contains_key(&key) {
            *unlogged.entry(key).or_default() += 1;
            self.noted.notify_one();
        }
    }

    pub fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    /// Logs the first at once, and then once in each interval, for ever.
    pub async fn log(&self) {
        loop {
            self.noted.notified().await;
            let unlogged = std::mem::take(&mut *self.unlogged.lock());
            for ((device, cap, state), reads) in unlogged {
                tracing::info!(%device, %cap, reads, "refused reads: the capability is {state}");
            }
            sleep(INTERVAL).await;
        }
    }
}
