//! The ledger's rules for reserves: what a fence, a pooled count, a debt and a liar do to them.
//!
//! It runs no production code, so that a window of two units is enough. Two leaves draw on one
//! count, and the policy may choose any amounts. The group is one ledger that commits at once. It
//! answers a check at once too, since a late answer only lets a peer serve less.
//!
//! Each line is at a peer of its own. A peer serves a read in one step. An update may arrive late or
//! never, and a newer one replaces it, since its serial makes a peer ignore one that is overtaken.

mod ledger;

use stateright::{Model, Property};

pub use ledger::Bug;
use ledger::{Leaf, Ledger, RESERVE, Totals, Update, WINDOW};

pub const PROMISE_2: &str = "a revocation leaks no more than its receipt says";
pub const PROMISE_3: &str = "no more is served than the count";
pub const WINDOW_COVERS: &str = "whatever an honest peer can spend unchecked is in the window";
pub const DEBT_LEAK: &str = "a lowered count is passed by no more than its receipt says";
pub const POOL_SPARED: &str = "reserves take no more than their share of a count";

/// The most of each in one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub grants: u8,
    pub revocations: u8,
    /// Times that a top-up is taken back.
    pub debts: u8,
    /// Times that the receipt of a debt is asked for again.
    pub repeats: u8,
    pub top_ups: u8,
    /// Units of the first leaf's window that a deposed leader may still advance.
    pub advances: u8,
    pub renunciations: u8,
    pub deaths: u8,
}

pub struct Reserves {
    pub count: u8,
    /// The leaf of each line.
    pub lines: &'static [usize],
    /// The last line's peer reports any totals at all.
    pub liar: bool,
    pub bounds: Bounds,
    pub bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    ledger: Ledger,
    peers: Vec<Peer>,
    left: Bounds,
    /// The most that honest peers may ever serve under each leaf, by its revocation's receipt.
    most_by_leaf: [Option<u8>; 2],
    /// The same under the whole count, by a debt's receipt and the top-ups since.
    most_in_all: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    totals: Totals,
    allowance: u8,
    checked: u8,
    update: Option<Update>,
    dead: bool,
}

/// The first number is a line, unless it is named.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Serve(usize),
    /// A check is sent, and the group finds the line not stopped.
    Check(usize),
    HearUpdate(usize),
    /// The peer gives back so many units, and its totals are booked.
    Report(usize, u8),
    /// The peer lowers its allowance by one.
    Narrow(usize),
    /// The ledger hears what the peer's allowance is.
    ReportAllowance(usize),
    Renounce(usize),
    Lie {
        served: u8,
        returned: u8,
    },
    Grant {
        line: usize,
        units: u8,
        allowance: u8,
    },
    Advance(usize),
    Die(usize),
    Fence {
        leaf: usize,
    },
    Sweep {
        leaf: usize,
    },
    TakeBack {
        units: u8,
    },
    RepeatReceipt,
    TopUp {
        units: u8,
    },
}

impl Peer {
    /// What it can serve without hearing anything more.
    fn spendable(&self) -> u8 {
        let allowed = (self.checked + self.allowance).saturating_sub(self.totals.served);
        if self.dead { 0 } else { allowed.min(self.totals.held()) }
    }

    fn hear(&mut self, update: Update, bug: Option<Bug>) {
        if update.granted > self.totals.granted || bug == Some(Bug::LateUpdateSetsAllowance) {
            self.allowance = update.allowance;
        }
        self.totals.granted = self.totals.granted.max(update.granted);
        self.checked = self.checked.max(update.booked);
    }

    /// Makes states equal that differ only in `returned` booked units, or in an update with no news.
    fn simplify(&mut self, returned: u8) {
        self.update.take_if(|it| it.granted <= self.totals.granted && it.booked <= self.checked);
        self.update.iter_mut().for_each(|it| it.granted = it.granted.saturating_sub(returned));
        self.totals.granted -= returned;
        self.totals.returned -= returned;
        if self.totals.held() == 0 {
            self.allowance = self.allowance.min(self.totals.served - self.checked);
        }
    }
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

impl Reserves {
    fn honest(&self) -> std::ops::Range<usize> {
        0..self.lines.len() - usize::from(self.liar)
    }

    fn served_under(&self, state: &State, leaf: usize) -> u8 {
        let lines = self.honest().filter(|line| self.lines[*line] == leaf);
        lines.map(|line| state.peers[line].totals.served).sum()
    }

    fn served(&self, state: &State) -> u8 {
        self.served_under(state, 0) + self.served_under(state, 1)
    }

    /// Fails if the action is not possible.
    fn act_at_peer(&self, state: &mut State, line: usize, action: Action) -> Option<()> {
        let State { ledger, peers, left, .. } = state;
        let peer = Some(&mut peers[line]).filter(|peer| !peer.dead)?;
        match action {
            Action::Serve(_) if peer.spendable() > 0 => peer.totals.served += 1,
            Action::Check(_) if !ledger.is_stopped(line) => peer.checked = peer.totals.served,
            Action::HearUpdate(_) => {
                peer.update.take().map(|update| peer.hear(update, self.bug))?
            }
            Action::Report(_, returned) if returned <= peer.totals.held() => {
                peer.totals.returned += returned;
                ledger.settle(line, peer.totals)?;
                peer.update = ledger.update(line);
            }
            Action::Narrow(_) if peer.allowance > 1 => peer.allowance -= 1,
            Action::ReportAllowance(_) if peer.allowance > 0 => {
                ledger.narrow(line, peer.totals.granted, peer.allowance)?;
            }
            Action::Renounce(_) if peer.totals.held() == 0 => {
                spend(&mut left.renunciations)?;
                let units = if self.bug == Some(Bug::RenouncesAWindow) { WINDOW } else { RESERVE };
                peer.totals.granted += units;
                peer.totals.returned += units;
                ledger.close_renounced(line, peer.totals);
            }
            Action::Advance(_) => {
                ledger.advance(line, peer.totals.granted)?;
                peer.totals.granted += 1;
                peer.allowance += 1;
                if self.bug == Some(Bug::AdvanceRenews) {
                    peer.checked = peer.totals.served;
                }
            }
            Action::Die(_) => {
                spend(&mut left.deaths)?;
                *peer = Peer { totals: peer.totals, dead: true, ..Peer::default() };
                ledger.forfeit(line);
            }
            Action::Grant { units, allowance, .. } => {
                spend(&mut left.grants)?;
                ledger.grant(line, units, allowance)?;
                peer.update = ledger.update(line).filter(|_| self.honest().contains(&line));
            }
            _ => return None,
        }
        if self.honest().contains(&line) {
            peer.simplify(ledger.forget_returned(line));
        }
        Some(())
    }

    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        use Action::*;
        match action {
            Serve(line)
            | Check(line)
            | HearUpdate(line)
            | Report(line, _)
            | Narrow(line)
            | ReportAllowance(line)
            | Renounce(line)
            | Advance(line)
            | Die(line)
            | Grant { line, .. } => {
                self.act_at_peer(state, line, action)?;
            }
            Lie { served, returned } => {
                state
                    .ledger
                    .settle(self.lines.len() - 1, Totals { granted: 0, served, returned })?;
            }
            Fence { leaf } => {
                spend(&mut state.left.revocations)?;
                let receipt = state.ledger.fence(leaf)?;
                state.most_by_leaf[leaf] = Some(self.served_under(state, leaf) + receipt);
            }
            Sweep { leaf } => state.ledger.sweep(leaf)?,
            TakeBack { units } => {
                spend(&mut state.left.debts)?;
                state.ledger.take_back(units)?;
                let most = state.ledger.rightful_count().max(self.served(state));
                state.most_in_all = Some(most + state.ledger.debt_receipt());
            }
            RepeatReceipt => {
                spend(&mut state.left.repeats)?;
                let unbooked = |line: usize| {
                    let peer = state.peers[line];
                    if peer.dead { 0 } else { peer.totals.served - state.ledger.booked(line) }
                };
                let most = state.ledger.rightful_count() + self.honest().map(unbooked).sum::<u8>();
                state.most_in_all =
                    Some(state.most_in_all?.min(most + state.ledger.debt_receipt()));
            }
            TopUp { units } => {
                spend(&mut state.left.top_ups)?;
                state.most_in_all = Some(state.most_in_all? + units);
                state.ledger.top_up(units);
            }
        }
        Some(())
    }
}

impl Model for Reserves {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            ledger: Ledger::new(self.count, self.lines, self.bounds.advances, self.bug),
            peers: vec![Peer::default(); self.lines.len()],
            left: self.bounds,
            most_by_leaf: [None; 2],
            most_in_all: None,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for line in self.honest() {
            let steps = [Serve, Check, HearUpdate, Narrow, ReportAllowance, Renounce, Advance, Die];
            actions.extend(steps.map(|step| step(line)));
            actions.extend((0..=RESERVE).map(|returned| Report(line, returned)));
        }
        for units in 1..=RESERVE {
            actions.push(TakeBack { units });
            for line in 0..self.lines.len() {
                actions.extend((1..=WINDOW).map(|allowance| Grant { line, units, allowance }));
            }
        }
        for served in (0..=RESERVE + 1).filter(|_| self.liar) {
            actions.extend((0..=RESERVE + 1).map(|returned| Lie { served, returned }));
        }
        actions.extend((0..2).flat_map(|leaf| [Fence { leaf }, Sweep { leaf }]));
        actions.extend([RepeatReceipt, TopUp { units: 1 }, TopUp { units: WINDOW }]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(PROMISE_2, |model, state| {
                let most = |leaf: usize| state.most_by_leaf[leaf].unwrap_or(u8::MAX);
                (0..2).all(|leaf| model.served_under(state, leaf) <= most(leaf))
            }),
            Property::<Self>::always(PROMISE_3, |model, state| {
                model.served(state) + state.ledger.free <= state.ledger.count
            }),
            Property::<Self>::always(WINDOW_COVERS, |model, State { ledger, peers, .. }| {
                model.honest().all(|line| peers[line].spendable() <= ledger.part(line))
                    && (0..2).all(|leaf| ledger.window(leaf) <= WINDOW)
            }),
            Property::<Self>::always(DEBT_LEAK, |model, state| {
                state.most_in_all.is_none_or(|most| model.served(state) <= most)
            }),
            Property::<Self>::always(POOL_SPARED, |_, state| !state.ledger.took_too_much),
            Property::<Self>::sometimes("a check lets a peer pass a window", |_, state| {
                state.peers[0].totals.served > state.ledger.booked(0) + WINDOW
            }),
        ];
        if self.bounds.revocations > 0 {
            properties.push(Property::<Self>::sometimes(
                "a leak reaches its receipt",
                |model, state| {
                    state.ledger.leaves[0] == Leaf::Fenced
                        && state.ledger.is_stopped(0)
                        && state.most_by_leaf[0] == Some(model.served_under(state, 0))
                },
            ));
        }
        if self.bounds.debts > 0 {
            properties.push(Property::<Self>::sometimes("owed units are spent", |model, state| {
                model.served(state) > state.ledger.rightful_count()
            }));
        }
        properties
    }
}
