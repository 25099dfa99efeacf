//! Keeps a flood of commands from holding up refills and revocations. No clock of its own.
//!
//! Every replica applies the log in order, so whatever is logged next waits for all the work that is
//! uncommitted. A small command can be a lot of work. So the leader times each, and takes on no more
//! than it can apply in about the time of a commit.

use std::time::Duration;

use countdown_model::command::Command;

use super::pace::Costs;

/// Commands may have this much uncommitted, and so may batches. Neither can keep the other out.
pub const UNCOMMITTED_BYTES: usize = 2 << 20;
/// With less work in each commit, the commits themselves would cost more than the commands.
const MIN_WORK: Duration = Duration::from_millis(2);

/// What some commands cost.
#[derive(Clone, Copy, Default)]
pub struct Burden {
    pub bytes: usize,
    /// The time that the allocator took to apply them.
    pub work: Duration,
}

impl Burden {
    /// Whether a leader that has this much uncommitted may take on `command`.
    pub fn has_room_for(self, command: &Command, costs: Costs) -> bool {
        let has_time = self.work < MIN_WORK.max(costs.sync + costs.round_trip);
        self.bytes < UNCOMMITTED_BYTES && (has_time || command.ends_access())
    }
}

impl std::ops::AddAssign for Burden {
    fn add_assign(&mut self, other: Self) {
        *self = Self { bytes: self.bytes + other.bytes, work: self.work + other.work };
    }
}

impl std::ops::SubAssign for Burden {
    fn sub_assign(&mut self, other: Self) {
        *self = Self { bytes: self.bytes - other.bytes, work: self.work - other.work };
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::CapId;

    use super::*;

    #[test]
    fn only_a_revocation_passes_a_commits_worth_of_work() {
        let ms = Duration::from_millis;
        let (join, revoke) =
            (Command::Join { secret: [0; 32] }, Command::Revoke { cap: CapId([1; 8]) });
        let [near, far] = [1, 80].map(|apart| Costs { sync: ms(2), round_trip: ms(apart) });
        let busy = Burden { bytes: 1_000, work: ms(3) };
        assert!(!busy.has_room_for(&join, near) && busy.has_room_for(&join, far));
        assert!(busy.has_room_for(&revoke, near));
        assert!(!Burden { bytes: UNCOMMITTED_BYTES, ..busy }.has_room_for(&revoke, near));
    }
}
