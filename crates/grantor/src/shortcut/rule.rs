//! When a follower knows, without the leader's word, that an entry is committed. No I/O and no clock.
//!
//! Raft commits an entry once a majority has stored it in the term that it was made in. Of two or
//! three voters, the leader and one follower are a majority. So the leader says what it has stored,
//! and a follower that has stored the same applies it, a round trip before the leader could tell it to.
//!
//! That word may arrive late, after the leader has lost its disk and recovered from logs that did not
//! have the entry yet. So it counts only with the follower's ticket, which changes whenever the
//! follower describes its log to anyone: either that description had the entry, or the word is void.

use countdown_model::DeviceId;

use crate::raft::{LogId, Membership, Vote};

pub type Ticket = u64;

/// What one follower knows of its own disk and the leader's.
pub struct Evidence {
    ticket: Ticket,
    /// The latest append that this follower has accepted and stored, and the vote that it came with.
    own: Option<(Vote, LogId)>,
    /// The latest entry that a leader says it has stored.
    leaders: Option<(DeviceId, LogId)>,
    committed: Option<LogId>,
}

impl Evidence {
    /// The first ticket must be random, so that no earlier run's can match.
    pub fn new(ticket: Ticket) -> Self {
        Self { ticket, own: None, leaders: None, committed: None }
    }

    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    /// Must come before the log is read for a report.
    pub fn on_report(&mut self) {
        (self.ticket, self.leaders) = (self.ticket.wrapping_add(1), None);
    }

    pub fn on_stored(&mut self, vote: Vote, id: LogId) {
        if self.own.is_none_or(|(earlier, own)| earlier < vote || (earlier == vote && own < id)) {
            self.own = Some((vote, id));
        }
    }

    pub fn on_leader_stored(&mut self, leader: DeviceId, ticket: Ticket, id: LogId) {
        if ticket == self.ticket && self.leaders.is_none_or(|(_, earlier)| earlier < id) {
            self.leaders = Some((leader, id));
        }
    }

    /// A further entry that both have stored in its own term, and the vote of that term's leader.
    pub fn take_stored_by_both(&mut self) -> Option<(Vote, LogId)> {
        let ((vote, own), (leader, leaders)) = (self.own?, self.leaders?);
        let same_term = [own, leaders].iter().all(|id| id.leader_id.term == vote.leader_id.term);
        let both = own.min(leaders);
        (same_term && vote.leader_id.voted_for == leader && self.committed < Some(both)).then(
            || {
                self.committed = Some(both);
                (vote, both)
            },
        )
    }
}

/// Whether `pair` alone is a majority of `membership`.
pub fn is_majority(membership: &Membership, pair: [DeviceId; 2]) -> bool {
    matches!(&membership.get_joint_config()[..], [voters]
        if voters.len() <= 3 && pair[0] != pair[1] && pair.iter().all(|one| voters.contains(one)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const LEADER: DeviceId = DeviceId([1; 32]);

    fn id(term: u64, position: u64) -> LogId {
        LogId::new_term_index(term, position)
    }

    fn vote(term: u64) -> Vote {
        Vote::new_committed(term, LEADER)
    }

    #[test]
    fn only_what_both_have_stored_in_its_own_term_is_committed() {
        let both = |term, own, leader, leaders| {
            let mut evidence = Evidence::new(7);
            evidence.on_stored(vote(term), own);
            evidence.on_leader_stored(leader, 7, leaders);
            evidence.take_stored_by_both().map(|(_, id)| id)
        };
        assert_eq!(both(2, id(2, 9), LEADER, id(2, 8)), Some(id(2, 8)));
        assert_eq!(both(2, id(2, 7), LEADER, id(2, 8)), Some(id(2, 7)));
        assert_eq!(both(2, id(1, 7), LEADER, id(2, 8)), None);
        assert_eq!(both(3, id(2, 8), LEADER, id(2, 8)), None);
        assert_eq!(both(2, id(2, 8), DeviceId([2; 32]), id(2, 8)), None);
    }

    #[test]
    fn a_report_without_the_entry_voids_the_leaders_word_whichever_arrives_first() {
        for word_first in [true, false] {
            let mut evidence = Evidence::new(7);
            if word_first {
                evidence.on_leader_stored(LEADER, 7, id(2, 8));
            }
            evidence.on_report();
            evidence.on_leader_stored(LEADER, 7, id(2, 8));
            evidence.on_stored(vote(2), id(2, 8));
            assert_eq!(evidence.take_stored_by_both(), None);
            evidence.on_leader_stored(LEADER, evidence.ticket(), id(2, 8));
            assert_eq!(evidence.take_stored_by_both(), Some((vote(2), id(2, 8))));
        }
    }

    #[test]
    fn two_are_a_majority_only_as_voters_of_a_small_settled_group() {
        let device = |number: &u8| DeviceId([*number; 32]);
        let of = |halves: &[&[u8]]| {
            let halves = halves.iter().map(|half| BTreeSet::from_iter(half.iter().map(device)));
            let membership = Membership::new_with_defaults(halves.collect(), [device(&2)]);
            is_majority(&membership, [device(&1), device(&2)])
        };
        assert!(of(&[&[1, 2, 3]]) && of(&[&[1, 2]]));
        assert!(!of(&[&[1, 2, 3, 4]]) && !of(&[&[1, 3, 4]]) && !of(&[&[1, 2, 3], &[1, 2, 4]]));
    }
}
