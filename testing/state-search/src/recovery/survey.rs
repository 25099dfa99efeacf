//! A recovering replica's questions, and what it does with the rule's step.
//!
//! Any set of replicas may answer, whether or not the asker has heard of them. A leader
//! either says that it leads, and is followed, or has not heard from a majority lately, and answers
//! like any other.

use countdown_grantor::recovery_rule::{
    self as rule, LogEnd, Obstacle, Report, Round, Step, Trust,
};
use countdown_grantor::starts::Starts;
use countdown_model::group::Endpoint;

use super::members::{self, Set};
use super::raft::{Kind, Role, device};
use super::{Action, Bug, Recovery, State, Survey};

/// A [`Report`], small.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Answer {
    trusted: bool,
    term: u8,
    last: Option<LogEnd>,
    voters: Set,
    named: Set,
    tombstones: Set,
    starts: Starts,
}

impl Recovery {
    /// A round with fewer answers than any membership has voters is of use only if a leader is in it.
    pub(super) fn surveys(&self, state: &State, me: usize, actions: &mut Vec<Action>) {
        let size = state.replicas.len();
        let leaders = (0..size).filter(|other| state.replicas[*other].is_leader());
        actions.extend(leaders.map(|leader| Action::HearLeader(me, leader)));
        if !self.may_lack_majority() {
            return;
        }
        for heard in Set::all(size).filter(|it| it.contains(me) && it.len() >= self.fewest_voters())
        {
            match self.survey {
                Survey::OneByOne => actions.push(Action::BeginAsking(me, heard)),
                Survey::AtOnce => actions.push(Action::HearAtOnce(me, heard)),
            }
        }
    }

    pub(super) fn hear_leader(&self, state: &mut State, me: usize, leader: usize) -> Option<()> {
        let mut round = state.round_of(Set::default().with(me).with(leader));
        round.get_mut(&device(leader))?.leads = true;
        state.tell_starts(leader, me);
        self.obey(state, me, (self.next_step)(None, &round))
    }

    pub(super) fn hear_at_once(&self, state: &mut State, me: usize, heard: Set) -> Option<()> {
        heard.iter().for_each(|member| state.tell_starts(member, me));
        let earlier = state.round_of(heard);
        if (self.next_step)(None, &earlier) != Step::AskAgain {
            return Some(());
        }
        self.propose(state, me);
        heard.iter().for_each(|member| self.announce(state, me, member));
        self.obey(state, me, (self.next_step)(Some(&earlier), &state.round_of(heard)))
    }

    pub(super) fn ask_next(&self, state: &mut State, me: usize) -> Option<()> {
        let Role::Asking(heard, mut answers) = state.replicas[me].role.clone() else { return None };
        let next = heard.iter().nth(answers.len() % heard.len())?;
        if answers.len() >= heard.len() {
            self.announce(state, me, next);
        }
        state.tell_starts(next, me);
        answers.push(state.answer(next));
        if answers.len() % heard.len() == 0 {
            let (earlier, latest) = answers.split_at(answers.len() - heard.len());
            let round = |answers: &[Answer]| round(heard.iter().zip(answers.iter().cloned()));
            let earlier = (!earlier.is_empty()).then(|| round(earlier));
            match (self.next_step)(earlier.as_ref(), &round(latest)) {
                Step::AskAgain => {
                    self.propose(state, me);
                    answers = latest.to_vec();
                }
                step => return self.obey(state, me, step),
            }
        }
        state.replicas[me].role = Role::Asking(heard, answers);
        Some(())
    }

    /// A replica that does not know `me` stores only the start of `me`.
    fn announce(&self, state: &mut State, me: usize, to: usize) {
        if state.named_by(to).contains(me) {
            state.tell_starts(me, to);
            return state.store(to);
        }
        let Ok([stranger, hearer]) = state.replicas.get_disjoint_mut([me, to]) else { return };
        let ignores = Bug::IgnoresStrangersStart { if_trusted: hearer.is_trusted() };
        if self.bug != Some(ignores)
            && let Some(word) = hearer.starts.word_of(device(me), &stranger.starts)
        {
            hearer.starts.merge(&word);
            state.store(to);
        }
    }

    /// Does what the grantor does with a step.
    fn obey(&self, state: &mut State, me: usize, step: Step) -> Option<()> {
        state.replicas[me].role = match step {
            Step::AskAgain | Step::Wait(_) => Role::Recovering,
            Step::Follow { leader } => {
                let from = leader.0[0].into();
                self.propose(state, me);
                state.tell_starts(me, from);
                let barrier =
                    state.append(from, Kind::Write).and_then(|()| state.replicas[from].last());
                barrier.map_or(Role::Recovering, |last| Role::Copying {
                    from,
                    last,
                    committed: true,
                })
            }
            Step::Adopt { term, from, last } => {
                state.replicas[me].term = state.replicas[me].term.max(term as u8);
                Role::Copying { from: from.0[0].into(), last, committed: false }
            }
        };
        Some(())
    }

    pub(super) fn copy(&self, state: &mut State, me: usize) -> Option<()> {
        let Role::Copying { from, last, committed } = state.replicas[me].role else { return None };
        if committed {
            state.tell_starts(from, me);
        }
        self.prepare_to_send(state, from);
        state.store(me);
        let from = &state.replicas[from];
        let source = if committed { from.committed()? } else { &from.log };
        let copied = source.get(..last.position as usize)?.to_vec();
        (u64::from(copied.last()?.term) == last.term).then_some(())?;
        let replica = &mut state.replicas[me];
        replica.merge(&copied);
        (replica.term, replica.role) = (replica.term.max(last.term as u8), Role::Follower);
        match replica.proposed.take() {
            Some(start) if replica.starts.is_newest(device(me), start) => {
                replica.starts.take(start)
            }
            Some(_) => replica.role = Role::Recovering,
            None => {}
        }
        Some(())
    }
}

impl State {
    /// Whether the rule would miss anyone if all answered but those with a committed tombstone.
    pub(super) fn waits_for_tombstone(&self) -> bool {
        let gone = members::tombstones(&self.acknowledged);
        if gone == Set::default() {
            return false;
        }
        let mut round =
            self.round_of(gone.iter().fold(Set::first(self.replicas.len()), Set::without));
        // As after a power cut.
        round.values_mut().for_each(|it| it.trust = Trust::Recovering);
        matches!(rule::next_step(None, &round), Step::Wait(Obstacle::Silent(_)))
    }

    fn answer(&self, of: usize) -> Answer {
        let replica = &self.replicas[of];
        Answer {
            trusted: replica.is_trusted(),
            term: replica.term,
            last: replica.last(),
            voters: replica.voters(),
            named: self.named_by(of),
            tombstones: members::tombstones(&replica.log),
            starts: replica.starts.clone(),
        }
    }

    fn round_of(&self, heard: Set) -> Round {
        round(heard.iter().map(|member| (member, self.answer(member))))
    }
}

fn round(answers: impl Iterator<Item = (usize, Answer)>) -> Round {
    let endpoint = |replica| Endpoint { device: device(replica), address: String::new() };
    let report = |answer: Answer| Report {
        trust: if answer.trusted { Trust::Proven } else { Trust::Recovering },
        leads: false,
        term: answer.term.into(),
        last: answer.last,
        voters: answer.voters.iter().map(device).collect(),
        named: answer.named.iter().map(endpoint).collect(),
        tombstones: answer.tombstones.iter().map(device).collect(),
        starts: answer.starts,
    };
    answers.map(|(replica, answer)| (device(replica), report(answer))).collect()
}
