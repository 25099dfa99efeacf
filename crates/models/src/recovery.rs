//! Replicas that come back with an old or empty disk, over the grantor's own [`rule`].
//!
//! Raft is written out here, small: a request and its reply are one step, a leader sends its whole
//! log, and a candidate or leader goes on counting a vote or an acknowledgment that its sender has
//! since forgotten. Members are asked one at a time, with anything happening in between.
//!
//! With the shortcut, one append and the leader's word that it has stored the same may arrive at
//! any later time, and the follower then acknowledges by itself.
//!
//! An old disk is empty, as founded, or short of its last entry. Left out: snapshots, changes of
//! members, vouching, and the witness, whose restart changes nothing that is modelled.

use countdown_grantor::recovery_rule::{self as rule, LogEnd, Report, Round, Step, Trust};
use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "no acknowledged entry is lost";

/// The most of each in one history.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Bounds {
    pub writes: u8,
    pub elections: u8,
    pub old_disks: u8,
    /// Reboots that keep the disk and lose its witness.
    pub reboots: u8,
}

pub struct Recovery {
    pub replicas: usize,
    pub bounds: Bounds,
    /// The planted bug: a disk is trusted without a witness, as in plain Raft.
    pub trusts_old_disks: bool,
    pub shortcut: Shortcut,
}

/// Whether a follower of three may see a commit for itself.
#[derive(Clone, Copy, PartialEq)]
pub enum Shortcut {
    Off,
    On,
    /// The planted bug: the leader's word holds whatever the follower has reported since.
    WithoutTickets,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    left: Bounds,
    acknowledged: Vec<Entry>,
    lost: bool,
    late: Late,
}

/// The one append that is delayed.
#[derive(Clone, Debug, PartialEq, Hash)]
enum Late {
    Unsent,
    Sent { to: usize, log: Vec<Entry>, ticket_holds: bool },
    Arrived,
}

/// The term and the leader that made an entry.
type Entry = (u8, u8);
const FOUNDING: Entry = (1, 0);

/// A replica has voted in its `term`.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Replica {
    term: u8,
    log: Vec<Entry>,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Role {
    Follower,
    /// One bit for each voter.
    Candidate(u8),
    /// How much of its log each replica has acknowledged.
    Leader(Vec<u8>),
    /// Recovering, with the answers so far: those of an earlier round, then those of this one.
    Asking(Vec<Answer>),
    /// Recovering, until the log of `from` holds `last`, committed if `committed` says so.
    Copying {
        from: usize,
        last: LogEnd,
        committed: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Answer {
    trusted: bool,
    leads: bool,
    term: u8,
    last: Option<LogEnd>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Empty,
    AsFounded,
    OneShort,
    Current,
}

/// The first number is the replica that acts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write(usize),
    Replicate(usize, usize),
    SendLate(usize, usize),
    ReceiveLate,
    Campaign(usize),
    AskForVote(usize, usize),
    ComeBack(usize, Disk),
    /// A round in which only this member answers.
    HearOnly(usize, usize),
    /// The next answer of a round in which all do.
    AskNext(usize),
    Copy(usize),
}

impl Replica {
    fn last(&self) -> Option<LogEnd> {
        self.log
            .last()
            .map(|(term, _)| LogEnd { term: (*term).into(), position: self.log.len() as u64 })
    }

    fn is_trusted(&self) -> bool {
        !matches!(self.role, Role::Asking(_) | Role::Copying { .. })
    }

    fn answer(&self) -> Answer {
        let leads = matches!(self.role, Role::Leader(_));
        Answer { trusted: self.is_trusted(), leads, term: self.term, last: self.last() }
    }

    /// An entry is dropped only for one that conflicts with it.
    fn merge(&mut self, log: &[Entry]) {
        if !self.log.starts_with(log) {
            self.log = log.to_vec();
        }
    }
}

impl State {
    fn majority(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    fn append(&mut self, leader: usize) -> Option<()> {
        let Replica { term, log, role: Role::Leader(matched) } = &mut self.replicas[leader] else {
            return None;
        };
        log.push((*term, leader as u8));
        matched[leader] = log.len() as u8;
        Some(())
    }

    /// What `leader` knows to be committed, if that ends in its own term.
    fn committed(&self, leader: usize) -> Option<&[Entry]> {
        let Replica { term, log, role: Role::Leader(matched) } = &self.replicas[leader] else {
            return None;
        };
        let mut matched = matched.clone();
        matched.sort_unstable();
        let committed = &log[..matched[matched.len() - self.majority()].into()];
        (committed.last()?.0 == *term).then_some(committed)
    }

    fn replicate(&mut self, leader: usize, to: usize) -> Option<()> {
        let [from, follower] = self.replicas.get_disjoint_mut([leader, to]).ok()?;
        let Role::Leader(matched) = &mut from.role else { return None };
        (follower.is_trusted() && follower.term <= from.term).then_some(())?;
        (follower.term, follower.role) = (from.term, Role::Follower);
        follower.merge(&from.log);
        matched[to] = from.log.len() as u8;
        if let Some(committed) = self.committed(leader).map(<[Entry]>::to_vec) {
            self.acknowledge(committed);
        }
        Some(())
    }

    fn acknowledge(&mut self, committed: Vec<Entry>) {
        if committed.starts_with(&self.acknowledged) {
            self.acknowledged = committed;
        } else {
            self.lost |= !self.acknowledged.starts_with(&committed);
        }
    }

    fn receive_late(&mut self, shortcut: Shortcut) -> Option<()> {
        let Late::Sent { to, log, ticket_holds } = std::mem::replace(&mut self.late, Late::Arrived)
        else {
            return None;
        };
        // A leader's log ends in its own term.
        let (follower, term) = (&mut self.replicas[to], log.last()?.0);
        (follower.is_trusted() && follower.term <= term).then_some(())?;
        (follower.term, follower.role) = (term, Role::Follower);
        follower.merge(&log);
        if ticket_holds || shortcut == Shortcut::WithoutTickets {
            self.acknowledge(log);
        }
        Some(())
    }

    fn change_ticket(&mut self, of: usize) {
        if let Late::Sent { to, ticket_holds, .. } = &mut self.late {
            *ticket_holds &= *to != of;
        }
    }

    fn ask_for_vote(&mut self, candidate: usize, of: usize) -> Option<()> {
        let (majority, size) = (self.majority(), self.replicas.len());
        let [asker, voter] = self.replicas.get_disjoint_mut([candidate, of]).ok()?;
        let Role::Candidate(votes) = asker.role else { return None };
        (voter.is_trusted() && voter.term < asker.term && voter.last() <= asker.last())
            .then_some(())?;
        (voter.term, voter.role) = (asker.term, Role::Follower);
        let votes = votes | 1 << of;
        asker.role = Role::Candidate(votes);
        if votes.count_ones() as usize >= majority {
            asker.role = Role::Leader(vec![0; size]);
            let is_later = self.acknowledged.last().is_some_and(|(term, _)| asker.term >= *term);
            self.lost |= is_later && !asker.log.starts_with(&self.acknowledged);
            self.append(candidate)?;
        }
        Some(())
    }

    fn round(&self, answers: impl IntoIterator<Item = (usize, Answer)>) -> Round {
        let device = |replica: usize| DeviceId([replica as u8; 32]);
        let voter = |replica| Endpoint { device: device(replica), address: String::new() };
        let report = |Answer { trusted, leads, term, last }| Report {
            trust: if trusted { Trust::Proven } else { Trust::Recovering },
            leads,
            term: term.into(),
            last,
            voters: (0..self.replicas.len()).map(device).collect(),
            named: (0..self.replicas.len()).map(voter).collect(),
            tombstones: Vec::new(),
        };
        answers.into_iter().map(|(replica, answer)| (device(replica), report(answer))).collect()
    }

    /// Does what the grantor does with a step. `latest` is the round that led to it.
    fn obey(&mut self, me: usize, step: Step, latest: &[Answer]) {
        let start_over = Role::Asking(Vec::new());
        self.replicas[me].role = match step {
            Step::AskAgain => Role::Asking(latest.to_vec()),
            Step::Wait(_) => start_over,
            Step::Follow { leader } => {
                let from = leader.0[0].into();
                let barrier = self.append(from).and_then(|()| self.replicas[from].last());
                barrier.map_or(start_over, |last| Role::Copying { from, last, committed: true })
            }
            Step::Adopt { term, from, last } => {
                self.replicas[me].term = self.replicas[me].term.max(term as u8);
                Role::Copying { from: from.0[0].into(), last, committed: false }
            }
        };
    }

    fn ask_next(&mut self, me: usize) -> Option<()> {
        let size = self.replicas.len();
        let Role::Asking(mut answers) = self.replicas[me].role.clone() else { return None };
        self.change_ticket(answers.len() % size);
        answers.push(self.replicas[answers.len() % size].answer());
        if answers.len() % size != 0 {
            self.replicas[me].role = Role::Asking(answers);
            return Some(());
        }
        let (earlier, latest) = answers.split_at(answers.len() - size);
        let round = |answers: &[Answer]| self.round(answers.iter().copied().enumerate());
        let earlier = (!earlier.is_empty()).then(|| round(earlier));
        self.obey(me, rule::next_step(earlier.as_ref(), &round(latest)), latest);
        Some(())
    }

    fn copy(&mut self, me: usize) -> Option<()> {
        let Role::Copying { from, last, committed } = self.replicas[me].role else { return None };
        let source = if committed { self.committed(from)? } else { &self.replicas[from].log };
        let copied = source.get(..last.position as usize)?.to_vec();
        (u64::from(copied.last()?.0) == last.term).then_some(())?;
        let replica = &mut self.replicas[me];
        replica.merge(&copied);
        (replica.term, replica.role) = (replica.term.max(last.term as u8), Role::Follower);
        Some(())
    }
}

impl Recovery {
    /// Otherwise a full round of questions can only end as a short one does, and is left out.
    fn may_lack_majority(&self) -> bool {
        usize::from(self.bounds.old_disks + self.bounds.reboots) > self.replicas / 2
    }
}

impl Model for Recovery {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founded = Replica { term: 1, log: vec![FOUNDING], role: Role::Follower };
        let mut replicas = vec![founded; self.replicas];
        replicas[0].role = Role::Leader(vec![1; self.replicas]);
        let (left, acknowledged) = (self.bounds, vec![FOUNDING]);
        vec![State { replicas, left, acknowledged, lost: false, late: Late::Unsent }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::ReceiveLate);
        for (me, replica) in state.replicas.iter().enumerate() {
            let others = (0..self.replicas).filter(|other| *other != me);
            match replica.role {
                Role::Follower => actions.push(Action::Campaign(me)),
                Role::Candidate(_) => {
                    actions.push(Action::Campaign(me));
                    actions.extend(others.map(|of| Action::AskForVote(me, of)));
                }
                Role::Leader(_) => {
                    actions.push(Action::Write(me));
                    if self.shortcut != Shortcut::Off && state.late == Late::Unsent {
                        actions.extend(others.clone().map(|to| Action::SendLate(me, to)));
                    }
                    actions.extend(others.map(|to| Action::Replicate(me, to)));
                }
                Role::Asking(_) => {
                    actions.extend(others.map(|other| Action::HearOnly(me, other)));
                    actions.extend(self.may_lack_majority().then_some(Action::AskNext(me)));
                }
                Role::Copying { .. } => actions.push(Action::Copy(me)),
            }
            let disks = [Disk::Empty, Disk::AsFounded, Disk::OneShort, Disk::Current];
            actions.extend(disks.map(|disk| Action::ComeBack(me, disk)));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let spend = |left: &mut u8| left.checked_sub(1).map(|rest| *left = rest);
        match action {
            Action::Write(me) => spend(&mut state.left.writes).and_then(|()| state.append(me))?,
            Action::Replicate(me, to) => state.replicate(me, to)?,
            Action::SendLate(me, to) => {
                let log = state.replicas[me].log.clone();
                state.late = Late::Sent { to, log, ticket_holds: true };
            }
            Action::ReceiveLate => state.receive_late(self.shortcut)?,
            Action::Campaign(me) => {
                spend(&mut state.left.elections)?;
                state.replicas[me].term += 1;
                state.replicas[me].role = Role::Candidate(1 << me);
            }
            Action::AskForVote(me, of) => state.ask_for_vote(me, of)?,
            Action::ComeBack(me, disk) => {
                state.change_ticket(me);
                let (left, replica) = (&mut state.left, &mut state.replicas[me]);
                spend(if disk == Disk::Current { &mut left.reboots } else { &mut left.old_disks })?;
                match disk {
                    Disk::Empty => (replica.term, replica.log) = (0, Vec::new()),
                    Disk::AsFounded => (replica.term, replica.log) = (1, vec![FOUNDING]),
                    Disk::OneShort => drop(replica.log.pop()),
                    Disk::Current => {}
                }
                let trust = rule::at_start(replica.log.is_empty(), self.trusts_old_disks, false);
                let recovers = trust == Trust::Recovering;
                replica.role = if recovers { Role::Asking(Vec::new()) } else { Role::Follower };
            }
            Action::HearOnly(me, other) => {
                state.change_ticket(other);
                let round = state.round([me, other].map(|at| (at, state.replicas[at].answer())));
                state.obey(me, rule::next_step(None, &round), &[]);
            }
            Action::AskNext(me) => state.ask_next(me)?,
            Action::Copy(me) => state.copy(me)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_LOST, |_, state| !state.lost),
            Property::<Self>::sometimes("the newest log is adopted", |model, state| {
                let adopts = |r: &Replica| matches!(r.role, Role::Copying { committed: false, .. });
                !model.may_lack_majority() || state.replicas.iter().any(adopts)
            }),
            Property::<Self>::sometimes("all recover, and a write is acknowledged", |_, state| {
                let Bounds { old_disks, reboots, .. } = state.left;
                (old_disks, reboots) == (0, 0)
                    && state.acknowledged.len() > 1
                    && state.replicas.iter().all(Replica::is_trusted)
            }),
        ]
    }
}
