//! What a replica concludes from its own digests and those of the others. No I/O.

use std::collections::BTreeMap;

use countdown_model::{DeviceId, Hash, Position};

/// A replica's latest digests, by the position that each was taken at.
pub type History = BTreeMap<Position, Hash>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Finding {
    /// No voter has a digest at a position where this replica has one.
    #[default]
    Unknown,
    /// Every voter that could be compared agrees. This is the latest position compared.
    Agreed(Position),
    /// This voter differs, and no majority shows this replica to be the wrong one.
    Differs(DeviceId, Position),
    /// A majority of the voters agree with each other, and not with this replica.
    Outvoted(Position),
}

/// Judges `own` by what `others` have answered. Those are some of the group's `voters`.
pub fn judge(own: &History, others: &BTreeMap<DeviceId, History>, voters: usize) -> Finding {
    let mut finding = Finding::Unknown;
    for (&position, own) in own {
        let theirs = || others.iter().filter_map(|(voter, it)| Some((*voter, it.get(&position)?)));
        for (voter, digest) in theirs() {
            if digest == own {
                if !matches!(finding, Finding::Differs(..)) {
                    finding = Finding::Agreed(position);
                }
            } else if 2 * theirs().filter(|(_, other)| *other == digest).count() > voters {
                return Finding::Outvoted(position);
            } else {
                finding = Finding::Differs(voter, position);
            }
        }
    }
    finding
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This replica has the digest 0 at position 7. The others are (position, digest).
    fn finding(others: &[(Position, u8)], voters: usize) -> Finding {
        let history = |(position, digest)| History::from([(position, Hash([digest; 32]))]);
        let others = (1..).zip(others).map(|(key, other)| (DeviceId([key; 32]), history(*other)));
        judge(&history((7, 0)), &others.collect(), voters)
    }

    #[test]
    fn only_a_majority_at_the_same_position_outvotes_a_replica() {
        let differs = |key| Finding::Differs(DeviceId([key; 32]), 7);
        assert_eq!(finding(&[(6, 1), (6, 1)], 3), Finding::Unknown);
        assert_eq!(finding(&[(7, 0), (6, 1)], 3), Finding::Agreed(7));
        assert_eq!(finding(&[(7, 1), (7, 0)], 3), differs(1));
        assert_eq!(finding(&[(7, 1), (7, 2)], 3), differs(2));
        assert_eq!(finding(&[(7, 1), (7, 1)], 5), differs(2));
        assert_eq!(finding(&[(7, 1), (7, 1)], 3), Finding::Outvoted(7));
        assert_eq!(finding(&[(7, 1), (7, 0), (7, 1), (7, 1)], 5), Finding::Outvoted(7));
    }
}
