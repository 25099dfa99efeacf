//! Carries batches from a follower's peers to the leader, and notices back.
//!
//! All that arrives while the last frame is being sent leaves in one. Whatever is lost here, the peer
//! finds out from the numbers on its batches and notices.

use std::collections::BTreeMap;

use bytes::Bytes;
use countdown_model::{DeviceId, RunId, limits};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// What waits for one grantor must fit a frame.
const WAITING_BYTES: usize = limits::FRAME_BYTES - (16 << 10);
const HEADER_BYTES: usize = 48;

/// One frame from or for a run of `device`.
#[derive(Serialize, Deserialize)]
pub struct Forwarded {
    pub device: DeviceId,
    pub run: RunId,
    pub frame: Bytes,
}

#[derive(Default)]
pub struct Forwarder {
    /// The frames for each grantor, and their size.
    waiting: Mutex<BTreeMap<DeviceId, (Vec<Forwarded>, usize)>>,
    wake: Notify,
}

/// Batches that reach a leader before it has applied its own epoch, which a follower may apply and
/// announce first.
#[derive(Default)]
pub struct Early {
    by_follower: Vec<(DeviceId, Vec<Forwarded>)>,
    bytes: usize,
}

impl Early {
    pub fn keep(&mut self, from: DeviceId, batches: Vec<Forwarded>) {
        if self.bytes < WAITING_BYTES {
            self.bytes += batches.iter().map(|it| HEADER_BYTES + it.frame.len()).sum::<usize>();
            self.by_follower.push((from, batches));
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = (DeviceId, Vec<Forwarded>)> + use<> {
        std::mem::take(self).by_follower.into_iter()
    }
}

impl Forwarder {
    pub fn push(&self, to: DeviceId, device: DeviceId, run: RunId, frame: Bytes) {
        let mut waiting = self.waiting.lock();
        let (frames, bytes) = waiting.entry(to).or_default();
        if *bytes + HEADER_BYTES + frame.len() <= WAITING_BYTES {
            *bytes += HEADER_BYTES + frame.len();
            frames.push(Forwarded { device, run, frame });
            self.wake.notify_one();
        }
    }

    /// Waits for frames, and returns them by the grantor that they are for. Cancel-safe.
    pub async fn take(&self) -> impl Iterator<Item = (DeviceId, Vec<Forwarded>)> + use<> {
        self.wake.notified().await;
        std::mem::take(&mut *self.waiting.lock()).into_iter().map(|(to, (frames, _))| (to, frames))
    }
}
