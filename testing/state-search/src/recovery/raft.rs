//! Raft, small: a request and its reply are one step, a leader sends its whole log, and a candidate
//! or leader goes on counting a vote or an acknowledgment that its sender has since forgotten.

use countdown_grantor::recovery_rule::LogEnd;
use countdown_grantor::starts::{Ballot, Start, Starts};
use countdown_model::DeviceId;

use super::disks::Stored;
use super::homes::Home;
use super::members::{self, Set};
use super::survey::Answer;
use super::{Recovery, State, spend};

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Entry {
    pub term: u8,
    pub leader: u8,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Kind {
    Write,
    /// In force from the moment that it is logged.
    Members {
        voters: Set,
        learners: Set,
    },
    Barred(u8),
    Tombstone(u8),
}

/// A replica has voted in its `term`.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Replica {
    pub term: u8,
    pub log: Vec<Entry>,
    pub role: Role,
    pub starts: Starts,
    /// The start that it is recovering under.
    pub proposed: Option<Start>,
    /// `None` in a search with no vouching, where it would only multiply the states.
    pub home: Option<Home>,
    /// `None` if its disk has all of this.
    pub stored: Option<Stored>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Role {
    Follower,
    /// With its votes.
    Candidate(Set, Ballot),
    /// How much of its log each replica has acknowledged.
    Leader(Vec<u8>),
    /// Between two surveys.
    Recovering,
    /// Recovering, with the members that answer and their answers so far: those of an earlier
    /// round, then those of this one.
    Asking(Set, Vec<Answer>),
    /// Recovering, until the log of `from` holds `last`, committed if `committed` says so.
    Copying {
        from: usize,
        last: LogEnd,
        committed: bool,
    },
}

pub fn device(replica: usize) -> DeviceId {
    DeviceId([replica as u8; 32])
}

impl Replica {
    pub fn last(&self) -> Option<LogEnd> {
        let position = self.log.len() as u64;
        self.log.last().map(|last| LogEnd { term: last.term.into(), position })
    }

    pub fn stored_entries(&self) -> u8 {
        self.stored.as_ref().map_or(self.log.len() as u8, |it| it.entries)
    }

    pub fn is_trusted(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Candidate(..) | Role::Leader(_))
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    pub fn voters(&self) -> Set {
        members::latest(&self.log).voters
    }

    /// An entry is dropped only for one that conflicts with it.
    pub fn merge(&mut self, log: &[Entry]) {
        if !self.log.starts_with(log) {
            self.log = log.to_vec();
        }
    }

    /// What a leader knows to be committed, if that ends in its own term.
    pub fn committed(&self) -> Option<&[Entry]> {
        let Role::Leader(matched) = &self.role else { return None };
        let mut matched: Vec<_> = self.voters().iter().map(|voter| matched[voter]).collect();
        matched.sort_unstable();
        let committed = &self.log[..matched[(matched.len() - 1) / 2].into()];
        (committed.last()?.term == self.term).then_some(committed)
    }
}

impl Recovery {
    pub(super) fn replicate(&self, state: &mut State, leader: usize, to: usize) -> Option<()> {
        state.named_by(leader).contains(to).then_some(())?;
        if !state.exchange_starts(leader, to) {
            return Some(());
        }
        self.prepare_to_send(state, leader);
        let [from, follower] = state.replicas.get_disjoint_mut([leader, to]).ok()?;
        let Role::Leader(matched) = &mut from.role else { return None };
        (follower.is_trusted() && follower.term <= from.term).then_some(())?;
        if follower.term < from.term {
            follower.stored = None;
        }
        let has_them = follower.log.starts_with(&from.log);
        (follower.term, follower.role) = (from.term, Role::Follower);
        follower.merge(&from.log);
        matched[to] = from.log.len() as u8;
        if !has_them {
            self.store_entries(state, to);
        }
        state.acknowledge_commit_of(leader);
        Some(())
    }
}

impl State {
    pub(super) fn append(&mut self, leader: usize, kind: Kind) -> Option<()> {
        self.replicas[leader].is_leader().then_some(())?;
        self.run_ahead_of_disk(leader);
        let Replica { term, log, .. } = &mut self.replicas[leader];
        log.push(Entry { term: *term, leader: leader as u8, kind });
        self.count_own_entries(leader);
        Some(())
    }

    pub(super) fn campaign(&mut self, me: usize) -> Option<()> {
        spend(&mut self.left.elections)?;
        let replica = &mut self.replicas[me];
        (replica.term, replica.stored) = (replica.term + 1, None);
        replica.role = Role::Candidate(Set::default().with(me), Ballot::default());
        replica.voters().contains(me).then_some(())?;
        self.count_votes(me)
    }

    pub(super) fn ask_for_vote(&mut self, candidate: usize, of: usize) -> Option<()> {
        self.replicas[candidate].voters().contains(of).then_some(())?;
        if !self.exchange_starts(candidate, of) {
            return Some(());
        }
        let [asker, voter] = self.replicas.get_disjoint_mut([candidate, of]).ok()?;
        if !(voter.is_trusted() && voter.term < asker.term && voter.last() <= asker.last()) {
            return Some(());
        }
        (voter.term, voter.role, voter.stored) = (asker.term, Role::Follower, None);
        let Role::Candidate(votes, ballot) = &mut asker.role else { return None };
        let counts = ballot.count(asker.term.into(), device(of), &voter.starts, &asker.starts);
        if !counts {
            return Some(());
        }
        *votes = votes.with(of);
        self.count_votes(candidate)
    }

    fn count_votes(&mut self, candidate: usize) -> Option<()> {
        let size = self.replicas.len();
        let asker = &mut self.replicas[candidate];
        let Role::Candidate(votes, _) = asker.role else { return None };
        if 2 * votes.len() > asker.voters().len() {
            asker.role = Role::Leader(vec![0; size]);
            let is_later = self.acknowledged.last().is_some_and(|last| asker.term >= last.term);
            self.lost |= is_later && !asker.log.starts_with(&self.acknowledged);
            self.append(candidate, Kind::Write)?;
        }
        Some(())
    }

    /// Whether a replica that lacks an acknowledged entry would win a term higher than any so far.
    pub(super) fn could_elect_a_stale_log(&self) -> bool {
        let stale = |(_, it): &(usize, &Replica)| !it.log.starts_with(&self.acknowledged);
        self.replicas.iter().enumerate().filter(stale).any(|(me, candidate)| {
            let (voters, last) = (candidate.voters(), candidate.last());
            let grants = |voter: &usize| {
                self.replicas[*voter].is_trusted() && self.replicas[*voter].last() <= last
            };
            let granting = voters.iter().filter(grants).fold(Set::default(), Set::with);
            let wins = |votes: Set| votes.contains(me) && 2 * votes.len() > voters.len();
            wins(granting)
                && Set::all(self.replicas.len()).any(|votes| {
                    votes.or(granting) == granting && wins(votes) && self.accept_each_other(votes)
                })
        })
    }

    /// Whether none of `members` knows of a newer start of another.
    pub(super) fn accept_each_other(&self, members: Set) -> bool {
        let starts = |member: usize| &self.replicas[member].starts;
        members.iter().all(|a| members.iter().all(|b| starts(a).accepts(device(b), starts(b))))
    }

    pub(super) fn acknowledge_commit_of(&mut self, leader: usize) {
        let Some(committed) = self.replicas[leader].committed() else { return };
        if committed.starts_with(&self.acknowledged) {
            self.acknowledged = committed.to_vec();
        } else {
            self.lost |= !self.acknowledged.starts_with(committed);
        }
    }
}
