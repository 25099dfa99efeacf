//! The serving peer's half of admission. It tells readers whether a queue is its own, and their share of it.
//!
//! A reader cannot tell an overloaded peer, which it should ask less, from a slow path of its own,
//! which needs many requests open. Only the first makes most of the peer's readers late together. That
//! holds whether its processors or its link are the limit. See `journal/pacing-a-crowd.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use countdown_model::{CapId, DeviceId};

use crate::admission::OPEN_READS;
use crate::timing::{MAX_STALL, PEER_QUEUE};

/// A serving peer's readers, in the last whole span of [`MAX_STALL`] and in the one that is under way.
#[derive(Default)]
pub struct Crowd([Span; 2]);

#[derive(Default)]
struct Span {
    /// When it began, and how many reads the peer had served by then.
    start: Option<(Instant, u64)>,
    /// Each device that has read, with those of its leaves that were late.
    devices: BTreeMap<DeviceId, BTreeSet<CapId>>,
    late_devices: usize,
}

impl Crowd {
    /// Counts a device that reads. `served` is the peer's total. Returns when to call again, if it goes on.
    pub fn on_reading(&mut self, device: DeviceId, served: u64, now: Instant) -> Instant {
        let [last, this] = &mut self.0;
        if let Some((began, _)) = this.start.filter(|(began, _)| now >= *began + MAX_STALL) {
            let ended = std::mem::take(this);
            *last = if now < began + 2 * MAX_STALL { ended } else { Span::default() };
        }
        this.devices.entry(device).or_default();
        this.start.get_or_insert((now, served)).0 + MAX_STALL
    }

    /// Counts a leaf that is late. If it has rivals, and most are late too, gives the time between
    /// its reads at a fair share. Devices share alike, however many leaves they have.
    pub fn on_late(
        &mut self,
        device: DeviceId,
        leaf: CapId,
        served: u64,
        now: Instant,
    ) -> Option<Duration> {
        self.on_reading(device, served, now);
        let [last, this] = &mut self.0;
        let leaves = this.devices.entry(device).or_default();
        this.late_devices += usize::from(leaves.is_empty());
        leaves.insert(leaf);
        let leaves = leaves.len().max(last.devices.get(&device).map_or(0, BTreeSet::len));
        let devices = last.devices.len().max(this.devices.len());
        // Those that are not late yet may be so in a moment, so only a whole span can show that there is no crowd.
        let was_late = last.devices.get(&device).is_some_and(|it| !it.is_empty());
        let is_crowd = !was_late || 2 * last.late_devices.max(this.late_devices) > devices;
        let (since, served_then) = last.start.or(this.start)?;
        let each = (now - since).div_f64(served.saturating_sub(served_then).max(1) as f64);
        // Readers that are all late for another cause slow down, and must not be told to slow further.
        let each = each.clamp(Duration::from_micros(1), PEER_QUEUE / OPEN_READS as u32);
        let rivals = (devices * leaves) as u32;
        (is_crowd && rivals > 1).then(|| each * rivals)
    }
}
