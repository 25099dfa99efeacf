//! Replays log entries of format 2, which held devices' frames as they were sent.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use countdown_model::{DeviceId, Position};
use serde::{Deserialize, Serialize};

use crate::upgradable::Upgradable;

const LANES_REMEMBERED: usize = 64;

/// The frames that one replica merged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    /// Names an ordered stream of bundles.
    lane: u64,
    serial: u64,
    /// The sender had seen every bundle before this serial applied.
    floor: u64,
    at_unix_ms: u64,
    /// For each frame: its sender's key, its length as four bytes, and the frame.
    pub items: Bytes,
}

/// Admits each lane's bundles once and in order. Part of every snapshot's head.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order(BTreeMap<u64, Turn>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Turn {
    next: u64,
    used_at: Position,
}

impl Order {
    /// Applies the bundle if it is its turn. Whoever waited for it has gone.
    pub fn replay(
        &mut self,
        bundle: &Bundle,
        at: Position,
        ledger: &mut Upgradable,
    ) -> io::Result<()> {
        let mut rest = if self.admit(bundle, at) { &bundle.items[..] } else { &[] };
        while !rest.is_empty() {
            let item = rest.split_first_chunk().and_then(|(by, rest)| {
                let (length, rest) = rest.split_first_chunk()?;
                Some((DeviceId(*by), rest.split_at_checked(u32::from_le_bytes(*length) as usize)?))
            });
            let (by, frame);
            (by, (frame, rest)) = item.ok_or(io::ErrorKind::UnexpectedEof)?;
            ledger.replay(at, bundle.at_unix_ms, by, frame)?;
        }
        Ok(())
    }

    /// Whether it is `bundle`'s turn. If so, the turn passes on.
    fn admit(&mut self, bundle: &Bundle, position: Position) -> bool {
        let next = self.0.get(&bundle.lane).map_or(0, |turn| turn.next);
        if bundle.serial != next.max(bundle.floor) {
            return false;
        }
        self.0.insert(bundle.lane, Turn { next: bundle.serial + 1, used_at: position });
        if self.0.len() > LANES_REMEMBERED {
            let oldest = self.0.iter().min_by_key(|(_, turn)| turn.used_at).map(|(lane, _)| *lane);
            self.0.retain(|lane, _| Some(*lane) != oldest);
        }
        true
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    fn bundle(lane: u64, serial: u64, floor: u64) -> Bundle {
        Bundle { lane, serial, floor, at_unix_ms: 0, items: Bytes::new() }
    }

    #[test]
    fn a_bundle_that_overtakes_a_lost_one_waits_for_the_repeat() {
        let mut order = Order::default();
        let admitted = [0, 2, 1, 2, 1].map(|serial| order.admit(&bundle(7, serial, 0), 1));
        assert_eq!(admitted, [true, false, true, true, false]);
    }

    #[test]
    fn a_forgotten_lane_carries_on_from_its_floor() {
        let mut order = Order::default();
        for lane in 0..=LANES_REMEMBERED as u64 {
            assert!(order.admit(&bundle(lane, 0, 0), lane));
        }
        assert_eq!(order.0.len(), LANES_REMEMBERED);
        assert!(!order.admit(&bundle(0, 2, 1), 100));
        assert!(order.admit(&bundle(0, 1, 1), 101));
    }
}
