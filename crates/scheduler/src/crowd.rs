//! The serving peer's half of admission. It tells readers whether a queue is its own, and how many share it.
//!
//! A reader cannot tell an overloaded peer, at which it should keep few requests open, from a slow path
//! of its own, which needs many. Only the first makes most of the peer's readers late together. That
//! holds whether its processors or its link are the limit. See `journal/admission.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use countdown_model::{CapId, DeviceId};

use crate::timing::CROWD_SPAN;

/// With more rivals than this, each keeps only one request open anyway.
const MAX_RIVALS: usize = 64;

/// A serving peer's readers, in the last whole span and in the one that is under way.
#[derive(Default)]
pub struct Crowd {
    spans: [Readers; 2],
    ends_at: Option<Instant>,
}

#[derive(Default)]
struct Readers {
    /// Each device that has read, with those of its leaves that were late.
    devices: BTreeMap<DeviceId, BTreeSet<CapId>>,
    late_devices: usize,
    late_leaves: usize,
}

impl Crowd {
    /// Counts a device that reads. Returns when to call again, if it goes on.
    pub fn on_reading(&mut self, device: DeviceId, now: Instant) -> Instant {
        if let Some(ended_at) = self.ends_at.filter(|at| now >= *at) {
            let last = std::mem::take(&mut self.spans[1]);
            self.spans[0] = if now < ended_at + CROWD_SPAN { last } else { Readers::default() };
            self.ends_at = None;
        }
        self.spans[1].devices.entry(device).or_default();
        *self.ends_at.get_or_insert(now + CROWD_SPAN)
    }

    /// Counts a leaf that is late, and gives its answer.
    pub fn on_late(&mut self, device: DeviceId, leaf: CapId, now: Instant) -> u8 {
        self.on_reading(device, now);
        let [last, this] = &mut self.spans;
        let leaves = this.devices.entry(device).or_default();
        this.late_devices += usize::from(leaves.is_empty());
        this.late_leaves += usize::from(leaves.len() < MAX_RIVALS && leaves.insert(leaf));
        // Those that are not late yet may be so in a moment, so only a whole span can show that there is no crowd.
        let was_late = last.devices.get(&device).is_some_and(|it| !it.is_empty());
        let rivals = match was_late {
            true if 2 * last.late_devices.max(this.late_devices) <= last.devices.len() => 1,
            _ => last.late_leaves.max(this.late_leaves).max(last.devices.len()),
        };
        rivals.min(MAX_RIVALS) as u8
    }
}
