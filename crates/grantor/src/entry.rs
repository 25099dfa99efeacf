//! What a log entry holds, and the rule that keeps each replica's requests in order.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use countdown_model::{DeviceId, Position, RunId, limits};
use serde::{Deserialize, Serialize};

/// The format of [`Proposal::bundles`] and of the frames inside them.
pub const FORMAT: u8 = 3;
/// Leaves room for the headers around a frame that travels alone in an entry.
pub const MOST_REQUEST_BYTES: usize = limits::FRAME_BYTES - (16 << 10);
/// More than the lanes that can be alive at once. Forgetting one costs at most a repeat.
const LANES_REMEMBERED: usize = 64;

/// One log entry: everything that reached the leader since its last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub format: u8,
    pub bundles: Vec<Bundle>,
}

/// Devices' frames, merged by the replica that they are connected to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    /// Names an ordered stream of bundles. Drawn at random by its sender.
    pub lane: u64,
    pub serial: u64,
    /// The sender has seen every bundle before this serial applied.
    pub floor: u64,
    pub at_unix_ms: u64,
    /// Written by [`push_item`].
    pub items: Bytes,
}

/// Commands travel apart from refills, and go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Traffic {
    Commands,
    Refills,
}

/// Admits each lane's bundles once and in order. Part of the replicated state.
///
/// A change of leader can lose one bundle and keep the next. Applying that one would make the ledger
/// ignore the earlier batches of the same runs when they are forwarded again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order(BTreeMap<u64, Turn>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Turn {
    next: u64,
    used_at: Position,
}

impl Order {
    /// Whether it is `bundle`'s turn. If so, the turn passes on.
    pub fn admit(&mut self, bundle: &Bundle, position: Position) -> bool {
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

/// Appends a device's frame, undecoded, to the items of a bundle.
pub fn push_item(items: &mut Vec<u8>, by: DeviceId, frame: &[u8]) {
    items.extend(by.0);
    items.extend((frame.len() as u32).to_le_bytes());
    items.extend(frame);
}

/// Each frame in `items`, with its sender.
pub fn items(mut items: &[u8]) -> impl Iterator<Item = (DeviceId, &[u8])> {
    std::iter::from_fn(move || {
        let (by, rest) = items.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (frame, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        items = rest;
        Some((DeviceId(*by), frame))
    })
}

/// The run that sent `frame`, if it is a refill. Its reports are not decoded.
pub fn refilling_run(frame: &[u8]) -> Option<RunId> {
    /// How a `ToGrantor` begins.
    #[derive(Deserialize)]
    enum Head {
        Call,
        Refill(RunId),
    }
    match postcard::take_from_bytes(frame) {
        Ok((Head::Refill(run), _)) => Some(run),
        _ => None,
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bundles", self.bundles.len())
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::group::{Call, ToGrantor};
    use countdown_model::refill::Batch;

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

    #[test]
    fn only_a_refill_names_a_run() {
        let run = |message| refilling_run(&postcard::to_stdvec(&message).unwrap());
        let batch = Batch { run: 300, sequence: 1, reports: Vec::new() };
        assert_eq!(run(ToGrantor::Refill(batch)), Some(300));
        assert_eq!(run(ToGrantor::Call { id: 1, call: Call::Status }), None);
        assert_eq!(run(ToGrantor::Ping), None);
    }

    #[test]
    fn items_end_quietly_where_they_are_cut_short() {
        let mut bytes = Vec::new();
        push_item(&mut bytes, DeviceId([1; 32]), b"one");
        push_item(&mut bytes, DeviceId([2; 32]), b"two");
        assert_eq!(items(&bytes).count(), 2);
        let cut: Vec<_> = items(&bytes[..bytes.len() - 1]).collect();
        assert_eq!(cut, [(DeviceId([1; 32]), &b"one"[..])]);
    }
}
