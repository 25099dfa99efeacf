//! When a replica whose disk may be old may vote again. No I/O and no clock.
//!
//! 1. A disk that its witness proves, or that an operator vouches for, is trusted at once, and for as
//!    long as nobody knows of a newer [start](super::starts) of that member.
//!    Vouching counts only once the disk's last witness is [gone](super::vouching). A witness of an
//!    earlier release is not [believed](super::vouching::LastWitness::is_believed).
//! 2. Otherwise the replica tells the leader of a new start, and copies an entry that a majority then
//!    commits without it.
//! 3. If there is no such majority, it asks twice every voter and learner that any answer names,
//!    takes the highest term as voted in, and copies the newest log. Each stores the new start before
//!    its second answer.
//! 4. If one of those does not answer, it waits. Only a tombstone in an answer's log excuses one.
//! 5. If the newest log has one voter, it waits too. That voter commits alone, so no answer can show
//!    that the log is whole. Someone must vouch for it, or name the members that it has missed.
//!    It stores a change of members before it sends one, so no log has two voters while it commits alone.
//!
//! Until it is trusted the replica runs no Raft at all, so it cannot vote, lead or acknowledge.

use std::collections::BTreeMap;

use countdown_model::group::Endpoint;
use countdown_model::{DeviceId, Position};
use serde::{Deserialize, Serialize};

use super::starts::Starts;

/// The end of a log. A greater one is newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub position: Position,
}

/// What a member says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub trust: Trust,
    /// It is the leader, and a majority has answered it lately.
    pub leads: bool,
    /// The highest term that it has stored.
    pub term: u64,
    /// Unflushed entries included. `None` if its disk is empty.
    pub last: Option<LogEnd>,
    /// By the latest membership in its log, or by its roster if its disk is empty.
    pub voters: Vec<DeviceId>,
    /// Everyone in its roster, and the voters and learners of its [`memberships_in_force`].
    pub named: Vec<Endpoint>,
    /// Those in its log or snapshot. A log with a tombstone also holds all that the removed member
    /// helped to commit, which is why word of a removal from anywhere else excuses nobody.
    pub tombstones: Vec<DeviceId>,
    pub starts: Starts,
}

/// Whether a replica takes part in the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trust {
    Recovering,
    Proven,
    /// An operator has said that no member had a newer disk than this one.
    Vouched,
}

/// One round of answers, the asker's own included.
pub type Round = BTreeMap<DeviceId, Report>;

/// What a recovering replica does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Have `leader` commit a new entry, and copy its log up to that entry.
    Follow { leader: DeviceId },
    /// Ask everyone to store the new start and answer again, and pass this round as the earlier one.
    AskAgain,
    /// Take `term` as voted in, and copy the log of `from` up to `last`.
    Adopt { term: u64, from: DeviceId, last: LogEnd },
    /// Start over after a while.
    Wait(Obstacle),
}

/// Why a replica cannot recover yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The trusted members can elect a leader, but have none yet.
    NoLeader,
    /// These members may hold something that no other does.
    Silent(Vec<Endpoint>),
    /// A whole majority has lost its disks, and with them perhaps an acknowledged entry.
    TooManyEmpty,
    /// The newest log has only this voter, which may have gone on without anyone that answers.
    SoleVoter(DeviceId),
}

/// Step 1: how far to trust a disk at the start. An empty one is never trusted. `current` is
/// [`Starts::is_current`].
pub fn at_start(empty: bool, witnessed: bool, current: bool, vouched: bool) -> Trust {
    match (empty, vouched, witnessed && current) {
        (false, true, _) => Trust::Vouched,
        (false, false, true) => Trust::Proven,
        _ => Trust::Recovering,
    }
}

/// Those of a log's `memberships`, oldest first, under which something may have been committed that
/// the log lacks. The latest may never commit, and then the one before it still holds.
pub fn memberships_in_force<M>(memberships: &[M], latest_is_committed: bool) -> &[M] {
    &memberships[memberships.len().saturating_sub(if latest_is_committed { 1 } else { 2 })..]
}

/// Who must answer before a log is adopted, each at the address that the newest log gives.
pub fn awaited<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Vec<Endpoint> {
    let mut reports: Vec<_> = reports.into_iter().collect();
    reports.sort_by_key(|report| report.last);
    let mut named = BTreeMap::new();
    named.extend(reports.iter().flat_map(|report| &report.named).map(|it| (it.device, it)));
    for removed in reports.iter().flat_map(|report| &report.tombstones) {
        named.remove(removed);
    }
    named.into_values().cloned().collect()
}

/// Steps 2 to 5. `earlier` is the round just before, if that one led to [`Step::AskAgain`].
pub fn next_step(earlier: Option<&Round>, round: &Round) -> Step {
    let leaders = round.iter().filter(|(member, it)| it.leads && is_accepted(member, round));
    let leaders = leaders.filter(|(_, it)| may_have_majority(&it.voters, round));
    if let Some((&leader, _)) = leaders.max_by_key(|(_, report)| report.term) {
        return Step::Follow { leader };
    }
    if round.keys().any(|candidate| can_be_elected(candidate, round)) {
        return Step::Wait(Obstacle::NoLeader);
    }
    let reports = || earlier.into_iter().flatten().chain(round);
    let awaited = awaited(reports().map(|(_, report)| report));
    let silent_in = |round: &Round| -> Vec<_> {
        awaited.iter().filter(|member| !round.contains_key(&member.device)).cloned().collect()
    };
    let silent = silent_in(round);
    if !silent.is_empty() {
        return Step::Wait(Obstacle::Silent(silent));
    }
    let mostly_empty =
        |report: &Report| is_majority(&report.voters, round, |_, it| it.last.is_none());
    let vouched = round.values().any(|report| report.trust == Trust::Vouched);
    let logs = reports().filter_map(|(&from, it)| Some((it.last?, from, &it.voters)));
    let newest = logs.max().filter(|_| vouched || !round.values().any(mostly_empty));
    let Some((last, from, voters)) = newest else {
        return Step::Wait(Obstacle::TooManyEmpty);
    };
    if let [only] = voters[..] {
        return Step::Wait(Obstacle::SoleVoter(only));
    }
    if earlier.is_none_or(|earlier| !silent_in(earlier).is_empty()) {
        return Step::AskAgain;
    }
    let term = reports().map(|(_, report)| report.term).fold(last.term, u64::max);
    Step::Adopt { term, from, last }
}

/// Whether those of `voters` that are not known to be recovering are a majority. A leader is slow to
/// notice that they are not, and commits nothing meanwhile.
fn may_have_majority(voters: &[DeviceId], round: &Round) -> bool {
    let may_vote =
        |voter: &&DeviceId| round.get(voter).is_none_or(|it| it.trust != Trust::Recovering);
    2 * voters.iter().filter(may_vote).count() > voters.len()
}

/// Whether trusted members alone would make `candidate` their leader. Its own log says who votes.
fn can_be_elected(candidate: &DeviceId, round: &Round) -> bool {
    let own = &round[candidate];
    let supports = |voter: &DeviceId, report: &Report| {
        report.trust != Trust::Recovering && report.last <= own.last && is_accepted(voter, round)
    };
    supports(candidate, own)
        && own.voters.contains(candidate)
        && is_majority(&own.voters, round, supports)
}

/// Whether no answer shows that of `member` to come from a home that it has left behind.
fn is_accepted(member: &DeviceId, round: &Round) -> bool {
    round.values().all(|report| report.starts.accepts(*member, &round[member].starts))
}

/// Whether a majority of `voters` have given an answer that passes `test`.
fn is_majority(
    voters: &[DeviceId],
    round: &Round,
    test: impl Fn(&DeviceId, &Report) -> bool,
) -> bool {
    let passes = |voter: &&DeviceId| round.get(voter).is_some_and(|report| test(voter, report));
    2 * voters.iter().filter(passes).count() > voters.len()
}

#[cfg(test)]
mod tests {
    use Trust::{Proven, Recovering, Vouched};

    use super::*;

    fn member(number: u8) -> Endpoint {
        Endpoint { device: DeviceId([number; 32]), address: String::new() }
    }

    /// Trust, term, and the term and position at which the log ends.
    type Answer = (Trust, u64, Option<(u64, Position)>);

    /// Answers from the first members of a group of three.
    fn round(answers: &[Answer]) -> Round {
        let report = |&(trust, term, last): &Answer| Report {
            trust,
            leads: false,
            term,
            last: last.map(|(term, position)| LogEnd { term, position }),
            voters: (0..3).map(|number| member(number).device).collect(),
            named: (0..3).map(member).collect(),
            tombstones: Vec::new(),
            starts: Starts::of_founder(),
        };
        (0..).map(|number| member(number).device).zip(answers.iter().map(report)).collect()
    }

    #[test]
    fn nothing_makes_an_empty_disk_trusted() {
        assert_eq!(at_start(true, true, true, true), Recovering);
    }

    #[test]
    fn a_disk_is_proven_by_its_witness_and_its_start_together() {
        assert_eq!(at_start(false, false, true, false), Recovering);
        assert_eq!(at_start(false, true, false, false), Recovering);
        assert_eq!(at_start(false, true, true, false), Proven);
    }

    #[test]
    fn a_home_that_was_left_behind_is_neither_followed_nor_counted_on() {
        let trusted = (Proven, 1, Some((1, 4)));
        let mut round = round(&[(Recovering, 1, Some((1, 4))), trusted, trusted]);
        round.get_mut(&member(1).device).unwrap().leads = true;
        round.get_mut(&member(0).device).unwrap().starts.propose(member(1).device, 7);
        assert_eq!(next_step(None, &round), Step::AskAgain);
    }

    #[test]
    fn a_trusted_majority_is_followed_and_never_bypassed() {
        let mut round =
            round(&[(Recovering, 0, None), (Proven, 2, Some((2, 9))), (Proven, 2, Some((2, 9)))]);
        assert_eq!(next_step(Some(&round), &round), Step::Wait(Obstacle::NoLeader));
        let leader = member(2).device;
        round.get_mut(&leader).unwrap().leads = true;
        assert_eq!(next_step(None, &round), Step::Follow { leader });
    }

    #[test]
    fn with_no_majority_every_member_must_answer() {
        let round = round(&[(Recovering, 1, Some((1, 4))), (Proven, 1, Some((1, 4)))]);
        let silent = Obstacle::Silent(vec![member(2)]);
        assert_eq!(next_step(Some(&round), &round), Step::Wait(silent));
    }

    #[test]
    fn after_a_power_cut_the_highest_term_and_the_newest_log_are_adopted() {
        let round = round(&[
            (Recovering, 0, None),
            (Recovering, 7, Some((2, 90))),
            (Recovering, 3, Some((3, 40))),
        ]);
        assert_eq!(next_step(None, &round), Step::AskAgain);
        let (from, last) = (member(2).device, LogEnd { term: 3, position: 40 });
        assert_eq!(next_step(Some(&round), &round), Step::Adopt { term: 7, from, last });
    }

    #[test]
    fn a_member_that_any_answer_names_is_awaited_unless_it_has_a_tombstone() {
        let (old, new) = ((Recovering, 1, Some((1, 4))), (Recovering, 1, Some((1, 9))));
        let mut round = round(&[old, new, new]);
        round.get_mut(&member(0).device).unwrap().named.push(member(3));
        assert_eq!(next_step(Some(&round), &round), Step::Wait(Obstacle::Silent(vec![member(3)])));
        round.get_mut(&member(1).device).unwrap().tombstones.push(member(3).device);
        assert!(matches!(next_step(Some(&round), &round), Step::Adopt { .. }));
    }

    #[test]
    fn nobody_waits_for_an_election_that_only_an_untrusted_log_would_allow() {
        let trusted = (Proven, 1, Some((1, 4)));
        let recovering = (Recovering, 1, Some((1, 5)));
        let mut round = round(&[recovering, trusted, trusted, recovering]);
        for behind in [1, 2] {
            round.get_mut(&member(behind).device).unwrap().voters.push(member(3).device);
        }
        assert!(matches!(next_step(Some(&round), &round), Step::Adopt { .. }));
    }

    #[test]
    fn no_learner_can_show_that_a_sole_voters_log_is_whole() {
        let old = (Recovering, 1, Some((1, 4)));
        let mut round = round(&[old, old, (Proven, 1, Some((1, 3)))]);
        round.values_mut().for_each(|report| report.voters.truncate(1));
        let sole = Obstacle::SoleVoter(member(0).device);
        assert_eq!(next_step(Some(&round), &round), Step::Wait(sole));
    }

    #[test]
    fn a_majority_of_empty_disks_needs_an_operator() {
        let with = |trust| {
            let empty = (Recovering, 0, None);
            let round = round(&[empty, empty, (trust, 1, Some((1, 4)))]);
            next_step(Some(&round), &round)
        };
        assert_eq!(with(Proven), Step::Wait(Obstacle::TooManyEmpty));
        assert!(matches!(with(Vouched), Step::Adopt { .. }));
    }
}
