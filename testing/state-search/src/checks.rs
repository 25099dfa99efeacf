//! A check from end to end: one line with a reserve, and three grantors that elect, truncate, compact and
//! restart while its leaf is revoked. Voters reply from the grantor's own index of stops.
//!
//! An append and its acknowledgment are one step, and so is an election. Each reply in a round is a step
//! of its own. A round that names the stop or fails renews nothing, so it is left out, as is a lost check.
//!
//! Old disks, moved homes and changes of members are in [`crate::recovery::rounds`]. Grants and updates
//! are in [`crate::reserves`].

mod voter;

use stateright::{Model, Property};

use voter::{Entry, Voter};

pub const PROMISE_2: &str = "at most the allowance ends after the revocation is acknowledged";

const VOTERS: usize = 3;
const RESERVE: u8 = 2;
const ALLOWANCE: u8 = 1;

/// The most of each in one history.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Bounds {
    pub revocations: u8,
    pub elections: u8,
    pub restarts: u8,
    pub compactions: u8,
}

/// A planted bug.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// The peer renews from what it has served when the answer comes.
    TakesTotalAtAnswer,
    /// The peer counts replies that are still in a socket as served.
    CountsOpenReplies,
    /// A check joins a round that is under way.
    JoinsEarlierRound,
    /// The asker goes by the replies alone.
    IgnoresAppliedStops,
    IndexesAtApply,
    ForgetsIndexAtRestart,
    /// A voter replies although it has compacted entries beyond the base.
    RepliesAfterCompaction,
    /// Before a snapshot, a voter drops all that it has not applied, as openraft does by itself.
    ClearsLogForSnapshot,
}

pub struct Checks {
    pub bounds: Bounds,
    pub bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    voters: [Voter; VOTERS],
    committed: Vec<Entry>,
    peer: Peer,
    round: Option<Round>,
    /// Replies that have ended since the revocation committed.
    leaked: u8,
    left: Bounds,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Peer {
    served: u8,
    /// Replies that have begun and not left.
    taken: u8,
    checked: u8,
    /// The total that it remembers for the check that is out.
    check: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Round {
    base: u8,
    heard: [bool; VOTERS],
}

/// A number is a grantor.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    BeginReply,
    EndReply,
    SendCheck,
    BeginRound(usize),
    ReplyInRound(usize),
    HearAnswer,
    Group(usize, GroupAction),
}

/// What a grantor does in Raft.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GroupAction {
    Revoke,
    /// The next entry, or else the snapshot.
    SendTo(usize),
    /// Before it sends a snapshot whose last entry conflicts with that grantor's log.
    DropConflictOf(usize),
    WinVoteOf(usize),
    Apply,
    Compact,
    Restart,
}

impl Checks {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        let (is_revoked, peer) = (state.is_revoked(), &mut state.peer);
        match action {
            Action::BeginReply => {
                require(peer.served + peer.taken < RESERVE.min(peer.checked + ALLOWANCE))?;
                peer.taken += 1;
            }
            Action::EndReply => {
                spend(&mut peer.taken)?;
                peer.served += 1;
                state.leaked += u8::from(is_revoked);
            }
            Action::SendCheck => {
                require(peer.check.is_none())?;
                let open = if self.has(Bug::CountsOpenReplies) { peer.taken } else { 0 };
                peer.check = Some(peer.served + open);
            }
            Action::BeginRound(asker) => {
                let asker = &state.voters[asker];
                require(peer.check.is_some() || self.has(Bug::JoinsEarlierRound))?;
                require(!asker.has_applied_stop() || self.has(Bug::IgnoresAppliedStops))?;
                state.round = Some(Round { base: asker.applied, heard: [false; VOTERS] });
            }
            Action::ReplyInRound(number) => {
                let (round, voter) = (state.round.as_mut()?, &state.voters[number]);
                let indexed =
                    if self.has(Bug::IndexesAtApply) { voter.applied.into() } else { usize::MAX };
                require(!voter.objects(round.base, indexed))?;
                round.heard[number] = true;
            }
            Action::HearAnswer => {
                let (round, remembered) = (state.round.take()?, peer.check.take()?);
                require(is_majority(round.heard))?;
                peer.checked =
                    if self.has(Bug::TakesTotalAtAnswer) { peer.served } else { remembered };
            }
            Action::Group(me, action) => self.act_in_group(state, me, action)?,
        }
        Some(())
    }

    fn act_in_group(&self, state: &mut State, me: usize, action: GroupAction) -> Option<()> {
        let (left, own) = (&mut state.left, &mut state.voters[me]);
        match action {
            GroupAction::Revoke => {
                require(own.leads).and(spend(&mut left.revocations))?;
                own.log.push(Entry { term: own.term, revokes: true });
            }
            GroupAction::SendTo(to) => {
                let [leader, follower] = state.leader_and_follower(me, to)?;
                let shared = follower.shared_with(&leader.log);
                follower.log = leader.log.get(..leader.compacted.max(shared + 1).into())?.to_vec();
                if shared < leader.compacted {
                    follower.applied = leader.compacted;
                    self.compact(follower);
                }
            }
            GroupAction::DropConflictOf(to) => {
                let [leader, follower] = state.leader_and_follower(me, to)?;
                let conflicts = follower.shared_with(&leader.log) + 1..=follower.log.len() as u8;
                require(conflicts.contains(&leader.compacted))?;
                let clears = self.has(Bug::ClearsLogForSnapshot);
                let kept = if clears { follower.applied } else { leader.compacted - 1 };
                follower.log.truncate(kept.into());
            }
            GroupAction::WinVoteOf(other) => {
                spend(&mut left.elections)?;
                let term = self.bounds.elections - left.elections;
                let [winner, voter] = state.voters.get_disjoint_mut([me, other]).ok()?;
                require(voter.end() <= winner.end())?;
                (winner.term, winner.leads, voter.term, voter.leads) = (term, true, term, false);
                winner.log.push(Entry { term, revokes: false });
            }
            GroupAction::Apply => {
                require(own.applied < own.shared_with(&state.committed))?;
                own.applied += 1;
            }
            GroupAction::Compact => {
                require(own.compacted < own.applied).and(spend(&mut left.compactions))?;
                self.compact(own);
            }
            GroupAction::Restart => {
                spend(&mut left.restarts)?;
                (own.leads, own.applied) = (false, own.compacted);
                self.compact(own);
                if self.has(Bug::ForgetsIndexAtRestart) {
                    own.unindexed = own.log.len() as u8;
                }
            }
        }
        state.commit(me);
        Some(())
    }

    fn compact(&self, voter: &mut Voter) {
        voter.compacted = voter.applied;
        match self.has(Bug::RepliesAfterCompaction) {
            true => voter.unindexed = voter.applied,
            false => voter.forgotten = voter.applied,
        }
    }
}

impl State {
    fn is_revoked(&self) -> bool {
        self.committed.iter().any(|entry| entry.revokes)
    }

    fn leader_and_follower(&mut self, leader: usize, follower: usize) -> Option<[&mut Voter; 2]> {
        let [leader, follower] = self.voters.get_disjoint_mut([leader, follower]).ok()?;
        require(leader.leads && follower.term <= leader.term)?;
        (follower.term, follower.leads) = (leader.term, false);
        Some([leader, follower])
    }

    /// Commits up to the last entry of a leader's own term that a majority has acknowledged.
    fn commit(&mut self, leader: usize) {
        let Voter { log, term, leads: true, .. } = &self.voters[leader] else { return };
        let is_stored = |length: usize| {
            let has = |it: &Voter| usize::from(it.shared_with(log)) >= length;
            log[length - 1].term == *term && is_majority(self.voters.each_ref().map(has))
        };
        if let Some(length) = (self.committed.len() + 1..=log.len()).rfind(|it| is_stored(*it)) {
            assert!(log.starts_with(&self.committed), "promise 1 is broken");
            self.committed = log[..length].to_vec();
        }
    }
}

impl Model for Checks {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mut voters, committed, peer): ([Voter; VOTERS], _, _) = Default::default();
        voters[0].leads = true;
        vec![State { voters, committed, peer, round: None, leaked: 0, left: self.bounds }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        use GroupAction::*;
        actions.extend([BeginReply, EndReply, SendCheck, HearAnswer]);
        for me in 0..VOTERS {
            actions.extend([BeginRound(me), ReplyInRound(me)]);
            actions.extend([Revoke, Apply, Compact, Restart].map(|it| Group(me, it)));
            for other in (0..VOTERS).filter(|other| *other != me) {
                actions.extend([SendTo, DropConflictOf, WinVoteOf].map(|it| Group(me, it(other))));
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        self.act(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISE_2, |_, state| {
                !state.is_revoked() || state.leaked + state.peer.taken <= ALLOWANCE
            }),
            Property::<Self>::sometimes("the allowance leaks", |_, it| it.leaked == ALLOWANCE),
            Property::<Self>::sometimes("the reserve is used up", |_, it| {
                it.peer.served == RESERVE
            }),
        ]
    }
}

fn is_majority(voters: [bool; VOTERS]) -> bool {
    2 * voters.iter().filter(|is_in| **is_in).count() > VOTERS
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}
