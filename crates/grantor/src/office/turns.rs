//! Keeps a flood of commands from holding up refills and revocations. No clock of its own.
//!
//! Every replica applies the log in order, so whatever is logged next waits for all the work that is
//! uncommitted. A small command can be a lot of work. So the leader times each, and takes on no more
//! than it can apply in half the time of a commit. With more, its thread for consensus would always have
//! a queue. Commands that end access wait for no others, so each device has a commit's time for those.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_model::DeviceId;

use super::pace::Costs;
use crate::lanes::Kind;

/// Each kind of command may have this much uncommitted, and so may batches. None can keep another out.
pub const UNCOMMITTED_BYTES: usize = 2 << 20;
/// With less work in each commit, the commits themselves would cost more than the commands.
const MIN_WORK: Duration = Duration::from_millis(2);

/// What some commands cost.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Burden {
    pub bytes: usize,
    /// The time that the allocator took to apply them.
    pub work: Duration,
}

/// Whose room a command takes up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Payer {
    /// The sender of a command that ends access.
    Device(DeviceId),
    /// All who send another kind.
    Together(Kind),
}

impl Payer {
    pub fn new(kind: Kind, by: DeviceId) -> Self {
        if kind == Kind::EndsAccess { Self::Device(by) } else { Self::Together(kind) }
    }
}

/// What is uncommitted.
#[derive(Default)]
pub struct Burdens {
    by_payer: BTreeMap<Payer, Burden>,
    bytes: usize,
}

impl Burdens {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a command may line up with those of other devices. Waiting for this holds up none of them.
    pub fn has_room_for_own(&self, payer: Payer, costs: Costs) -> bool {
        matches!(payer, Payer::Together(_)) || self.has_room(payer, costs)
    }

    /// Whether the leader may take on the command that is first in line.
    pub fn has_room_for(&self, payer: Payer, costs: Costs) -> bool {
        let bytes_of = |kind| self.of(Payer::Together(kind)).bytes;
        match payer {
            Payer::Device(_) => {
                self.bytes - bytes_of(Kind::Ordinary) - bytes_of(Kind::Join) < UNCOMMITTED_BYTES
            }
            Payer::Together(_) => self.has_room(payer, costs),
        }
    }

    pub fn add(&mut self, payer: Payer, more: Burden) {
        let Burden { bytes, work } = self.of(payer);
        self.by_payer.insert(payer, Burden { bytes: bytes + more.bytes, work: work + more.work });
        self.bytes += more.bytes;
    }

    pub fn remove(&mut self, payer: Payer, less: Burden) {
        let Burden { bytes, work } = self.by_payer.remove(&payer).unwrap_or_default();
        let left = Burden { bytes: bytes - less.bytes, work: work - less.work };
        self.by_payer.extend((left != Burden::default()).then_some((payer, left)));
        self.bytes -= less.bytes;
    }

    fn of(&self, payer: Payer) -> Burden {
        self.by_payer.get(&payer).copied().unwrap_or_default()
    }

    fn has_room(&self, payer: Payer, costs: Costs) -> bool {
        let (Burden { bytes, work }, commit) = (self.of(payer), costs.sync + costs.round_trip);
        let most = if matches!(payer, Payer::Device(_)) { commit } else { commit / 2 };
        bytes < UNCOMMITTED_BYTES && work < MIN_WORK.max(most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_commands_that_end_access_may_fill_the_time_of_a_commit() {
        let ms = Duration::from_millis;
        let has_room = |kind, work| {
            let (mut burdens, payer) = (Burdens::default(), Payer::new(kind, DeviceId::default()));
            burdens.add(payer, Burden { bytes: 1, work: ms(work) });
            burdens.has_room(payer, Costs { sync: ms(2), round_trip: ms(18) })
        };
        for (kind, most) in [(Kind::Ordinary, 10), (Kind::Join, 10), (Kind::EndsAccess, 20)] {
            assert!(has_room(kind, most - 1) && !has_room(kind, most));
        }
    }

    #[test]
    fn a_commits_worth_of_work_holds_up_only_its_own_kind_and_only_its_senders_revocations() {
        let ms = Duration::from_millis;
        let senders =
            [(Kind::Ordinary, 1), (Kind::Join, 1), (Kind::EndsAccess, 1), (Kind::EndsAccess, 2)];
        let payers = senders.map(|(kind, key)| Payer::new(kind, DeviceId([key; 32])));
        let [near, far] = [1, 80].map(|apart| Costs { sync: ms(2), round_trip: ms(apart) });
        let (mut burdens, busy) = (Burdens::default(), Burden { bytes: 1_000, work: ms(3) });
        let passing = |it: &Burdens, costs| {
            payers.map(|payer| it.has_room_for_own(payer, costs) && it.has_room_for(payer, costs))
        };
        for (payer, (kind, _)) in payers.into_iter().zip(senders) {
            burdens.add(payer, busy);
            assert_eq!(passing(&burdens, near), payers.map(|it| it != payer));
            assert_eq!(passing(&burdens, far), [true; 4]);
            burdens.remove(payer, busy);

            let large = Burden { bytes: UNCOMMITTED_BYTES, ..busy };
            burdens.add(payer, large);
            assert_eq!(passing(&burdens, far), senders.map(|it| it.0 != kind));
            burdens.remove(payer, large);
        }
        assert!(burdens.by_payer.is_empty() && burdens.bytes() == 0);
    }
}
