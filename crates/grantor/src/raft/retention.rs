//! How much of the log to keep behind the newest snapshot. No I/O and no clock.
//!
//! A member that needs an entry which is gone must copy a snapshot. If the entries after that one are gone
//! too by the time that it has, it never catches up. So the log is kept for every member that answers.

use std::collections::{BTreeMap, VecDeque};

use countdown_model::{DeviceId, Position};

/// A member that never catches up holds back at most this much log, or twice the snapshot if that is more.
const HELD_BYTES: u64 = 256 << 20;

/// The last entry of each member that has answered. It is 0 for an empty disk.
pub type LogEnds = BTreeMap<DeviceId, Position>;

#[derive(Default)]
pub struct Retention {
    /// The positions of the snapshots that the log reaches back to, each with the bytes logged by then.
    snapshots: VecDeque<(Position, u64)>,
    /// From the previous call, so that one lost answer does not undo a long copy.
    earlier: LogEnds,
    /// The bytes logged by that call.
    logged: u64,
}

impl Retention {
    /// Call as the snapshot at `position`, which is `length` bytes long, is replaced. `logged` counts all
    /// bytes ever applied. Returns the last entry that may go.
    pub fn last_needless(
        &mut self,
        (position, length): (Position, u64),
        logged: u64,
        ends: LogEnds,
    ) -> Position {
        self.snapshots.push_back((position, std::mem::replace(&mut self.logged, logged)));
        self.snapshots.retain(|(_, then)| logged - then <= HELD_BYTES.max(2 * length));
        let mut known = std::mem::replace(&mut self.earlier, ends.clone());
        known.extend(ends);
        let slowest = known.into_values().min().unwrap_or(position);
        slowest.max(self.snapshots.front().map_or(position, |(oldest, _)| *oldest)).min(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What may go at snapshots 100 entries and 100 MiB apart, given one member's answers.
    fn needless<const N: usize>(answers: [Option<Position>; N]) -> [Position; N] {
        let (mut retention, mut turn) = (Retention::default(), 0);
        answers.map(|end| {
            turn += 1;
            let ends = LogEnds::from_iter(end.map(|end| (DeviceId::default(), end)));
            retention.last_needless((100 * turn, 1), (100 * turn) << 20, ends)
        })
    }

    #[test]
    fn the_log_since_the_replaced_snapshot_is_always_kept() {
        assert_eq!(needless([Some(199), Some(299), None, None]), [100, 200, 299, 400]);
    }

    #[test]
    fn a_member_that_is_stuck_holds_back_a_bounded_log() {
        assert_eq!(needless([Some(150); 4]), [100, 150, 200, 300]);
    }

    #[test]
    fn a_member_holds_back_nothing_after_two_silences() {
        assert_eq!(needless([Some(150), None, None]), [100, 150, 300]);
    }
}
