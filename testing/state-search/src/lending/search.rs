//! The steps of the search, and what must hold after each.

use std::sync::Arc;

use countdown_model::Hash;
use countdown_model::command::{Command, Done};
use countdown_model::dispense::GuestList;
use countdown_model::limits::WINDOW;
use countdown_model::refill::Notice;
use stateright::{Model, Property};

use super::lies::Lie;
use super::nodes::Event;
use super::{Action, Bounds, Bug, COVERED, DISPENSER, Lending, Message, State};
use crate::refill::group::{Entry, OWNER, PEERS};
use crate::refill::known::Known;
use crate::refill::{NOTHING_STRANDED, PROMISE_2, send};

impl Model for Lending {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (nodes, sent, served, revoked, is_healing) = Default::default();
        let (group, left) = (self.founded.clone(), self.bounds);
        let mut state = State { group, nodes, sent, left, served, revoked, is_healing };
        let (name, secret_hash) = ("d".parse().expect("a name"), blake3::hash(&DISPENSER.0).into());
        let invite = Command::InviteDispenser { name, secret_hash: Hash(secret_hash) };
        self.command(&mut state, OWNER, invite);
        self.command(&mut state, DISPENSER, Command::Join { secret: DISPENSER.0 });
        for key in [PEERS[0], PEERS[1], DISPENSER] {
            self.start(&mut state, key).expect("a first run starts");
        }
        self.everywhere(&mut state, [Event::Reconnect]);
        // A peer's first burst finds the home, the second enrols it, and the third stocks the home.
        let mut old = Vec::new();
        let readers = if self.bounds.cold { vec![0, 1, 0, 0, 1, 0] } else { [0, 1].repeat(3) };
        for (turn, &at) in (1..).zip(&readers) {
            for event in [Event::Burst, Event::Reply, Event::Release] {
                self.happen(&mut state, at, event);
                old.extend(self.deliver_all(&mut state));
            }
            if turn < 5 || !self.bounds.cold {
                self.happen(&mut state, 2, Event::Beat);
            }
            old.extend(self.deliver_all(&mut state));
            // Credit that the leader kept would cover up a unit that is not covered.
            (0..2).for_each(|_| _ = self.decide(&mut state, Entry::Tick, true));
        }
        let enrolled = |it: &Known<Message>| match &**it {
            Message::Notice(.., notice) => notice.guests.as_ref().map(|list| list.guests.len()),
            Message::Batch(..) => None,
        };
        assert_eq!(old.iter().filter_map(enrolled).max(), Some(2 - usize::from(self.bounds.cold)));
        // A list and a batch may arrive again after the guests have been released.
        let list = old.iter().rfind(|it| enrolled(it).is_some());
        let batch = old
            .iter()
            .rfind(|it| matches!(***it, Message::Batch(by, Some(_), _) if by == PEERS[0]));
        for message in list.into_iter().chain(batch).filter(|_| self.bounds.releases > 0) {
            let mut message = Message::clone(message);
            if let (Some(Bug::StaleList), Message::Notice(.., notice)) = (self.bug, &mut message) {
                notice.guests.iter_mut().for_each(|list| Arc::make_mut(list).as_of = u64::MAX);
            }
            send(&mut state.sent, Known::plain(message));
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::{Burst, Moment, Pause, Reply, Restart};
        for at in usize::from(self.bounds.cold)..if self.bounds.lies > 0 { 1 } else { 2 } {
            actions.extend([Burst(at), Reply(at), Pause(at), Restart(at)]);
        }
        actions.extend((2..state.nodes.len()).flat_map(|at| [Moment(at), Pause(at)]));
        for message in &state.sent {
            actions.push(Action::Deliver(message.clone()));
            if let Message::Batch(DISPENSER, None, _) = **message {
                actions.extend((state.left.elections > 0).then(|| Action::Answer(message.clone())));
                let is_planted = self.bug == Some(Bug::TellBeforeCommit);
                actions.extend(is_planted.then(|| Action::AnswerUncommitted(message.clone())));
            }
        }
        actions.extend([Action::Retire, Action::Elect, Action::Revoke]);
        actions.extend(Lie::ALL.map(Action::Lie));
        actions.extend((self.bug == Some(Bug::WriteOffGuest)).then_some(Action::WriteOff));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let spend = |left: &mut u8| left.checked_sub(1).map(|rest| *left = rest);
        match action {
            Action::Burst(at) => {
                spend(&mut state.left.bursts)?;
                self.happen(&mut state, at, Event::Burst);
            }
            Action::Reply(at) => self.happen(&mut state, at, Event::Reply),
            Action::Pause(at) => {
                spend(if at < 2 { &mut state.left.pauses } else { &mut state.left.releases })?;
                self.happen(&mut state, at, Event::Pause);
            }
            Action::Moment(at) => {
                let event = if self.bounds.cold { Event::Beat } else { Event::Moment };
                self.happen(&mut state, at, event);
                (state.sent != last.sent).then_some(())?;
            }
            Action::Restart(at) => {
                spend(&mut state.left.restarts)?;
                self.start(&mut state, PEERS[at])?;
            }
            Action::Deliver(message) => self.deliver(&mut state, &message, true),
            Action::Answer(message) => self.deliver(&mut state, &message, false),
            Action::Retire => {
                spend(&mut state.left.retirements)?;
                if self.bounds.successor {
                    self.start(&mut state, DISPENSER)?;
                } else {
                    self.command(
                        &mut state,
                        DISPENSER,
                        Command::EndRun { run: last.nodes[2].run },
                    )?;
                }
                for peer in last.nodes[..2].iter().filter(|_| self.bug == Some(Bug::ForgetGuests)) {
                    self.command(&mut state, peer.key, Command::EndRun { run: peer.run });
                }
            }
            Action::Elect => {
                spend(&mut state.left.elections)?;
                self.decide(&mut state, Entry::Elect, true);
                // This is the new leader's answer to any batch of an earlier epoch.
                let (epoch, dispenser) = (state.group.ledger.epoch(), &last.nodes[2]);
                let notice = Notice { run: dispenser.run, epoch, ..Notice::default() };
                send(&mut state.sent, Known::plain(Message::Notice(None, DISPENSER, notice)));
            }
            Action::Revoke => {
                spend(&mut state.left.revocations)?;
                let done = self.command(&mut state, OWNER, Command::Revoke { cap: self.cap })?;
                let Done::Revoked(receipt) = done else { return None };
                state.revoked = Some((receipt.outstanding, state.served));
            }
            Action::Lie(lie) => {
                spend(&mut state.left.lies)?;
                self.lie(&mut state, lie);
            }
            Action::AnswerUncommitted(message) => {
                self.deliver(&mut state, &message, true);
                state.group = last.group.clone();
            }
            Action::WriteOff => {
                let guests = Some(GuestList { as_of: u64::MAX, guests: Vec::new() }.into());
                let notice = Notice { run: last.nodes[2].run, guests, ..Notice::default() };
                self.happen(&mut state, 2, Event::Notice(None, notice));
            }
        }
        (state != *last).then_some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.batches().count() <= self.bounds.batches.into()
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISE_2, |_, state| {
                state
                    .revoked
                    .is_none_or(|(receipt, then)| state.served - then <= receipt.min(WINDOW))
            }),
            // So promises 2 and 3 hold whenever a revocation comes, or the count runs out.
            Property::<Self>::always(COVERED, |_, state| {
                let (totals, held) = (state.group.ledger.totals(), state.held());
                let charged = totals.served + totals.forfeited + totals.outstanding;
                held <= totals.outstanding && state.served + held <= charged
            }),
            Property::<Self>::always("the ledger passes its check", |_, state| state.group.sound),
            Property::<Self>::always(NOTHING_STRANDED, |model, state| {
                let (nodes, Bounds { restarts, retirements, lies, .. }) =
                    (state.nodes.iter(), state.left);
                let first = u128::from(state.served) << 16
                    | u128::from(restarts) << 8
                    | u128::from(retirements) << 4
                    | lies as u128;
                let nodes = nodes.fold(first, |all, node| all.rotate_left(7) ^ node.print);
                model.bug.is_some()
                    || model.healings.get(state.group.print, nodes, || model.heals(state))
            }),
            Property::<Self>::sometimes("units are lent", |_, state| state.has_loan()),
            Property::<Self>::sometimes(
                "a retired dispenser's line is forfeited",
                |model, state| {
                    let Bounds { retirements, lies, .. } = model.bounds;
                    retirements == 0 || lies > 0 || state.group.ledger.totals().forfeited > 0
                },
            ),
            Property::<Self>::sometimes("a guest that owes units is released", |model, state| {
                let mut released =
                    state.batches().flat_map(|it| &it.guests).flat_map(|it| &it.release);
                model.bounds.releases == 0 || released.any(|(_, owed)| !owed.is_empty())
            }),
        ]
    }
}
