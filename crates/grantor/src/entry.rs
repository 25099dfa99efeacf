//! What a log entry holds, and the rule that keeps each replica's requests in order.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use countdown_model::group::ToGrantor;
use countdown_model::{DeviceId, Position, Refusal, limits};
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

/// Each frame in `items`, with its sender. Ends with `None` if they are cut short.
pub fn items(mut items: &[u8]) -> impl Iterator<Item = Option<(DeviceId, &[u8])>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut items)).filter(|rest| !rest.is_empty())?;
        Some(rest.split_first_chunk().and_then(|(by, rest)| {
            let (length, rest) = rest.split_first_chunk()?;
            let frame;
            (frame, items) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            Some((DeviceId(*by), frame))
        }))
    })
}

/// Decodes a whole frame. One that fails here must never enter the log, since every replica would
/// stop at it.
pub fn decode_frame(frame: &[u8]) -> Result<ToGrantor, Refusal> {
    match postcard::take_from_bytes(frame) {
        Ok((ToGrantor::Refill(batch), _)) if batch.reports.len() > limits::BATCH_LINES => {
            Err(Refusal::over_limit("lines in a refill batch", limits::BATCH_LINES))
        }
        Ok((message, [])) => Ok(message),
        _ => Err(Refusal::BadInput("a request is malformed".into())),
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bundles", self.bundles.len())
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

    #[test]
    fn items_that_are_cut_short_say_so() {
        let mut bytes = Vec::new();
        push_item(&mut bytes, DeviceId([1; 32]), b"one");
        push_item(&mut bytes, DeviceId([2; 32]), b"two");
        assert_eq!(items(&bytes).count(), 2);
        let cut: Vec<_> = items(&bytes[..bytes.len() - 1]).collect();
        assert_eq!(cut, [Some((DeviceId([1; 32]), &b"one"[..])), None]);
    }
}
