//! The rules by which a leader advances units before they are logged, and by which its successor
//! finds out where they went.
//!
//! Unlike the other models this one runs no production code, so that a window of two units is
//! enough. One leaf has two peers, the second of which may lie. The policy may choose any amounts.
//! A deposed leader carries on for ever, and any notice may arrive late or never.
//!
//! To keep the search small, a peer spends only as it reports, and the properties count what it
//! holds as good as served. A notice that is repeated or overtaken is left out, since its serial
//! makes a peer ignore it.

mod leader;
mod ledger;
mod renouncing;

use stateright::{Model, Property};

use leader::{Entry, Leader};
use ledger::{Advance, COUNT, Ledger, Totals, WINDOW};
use renouncing::Renunciation;

pub const PROMISE_2: &str = "a revocation leaks no more than its receipt says";
pub const PROMISE_3: &str = "no more is served than the count";
pub const WINDOW_COVERS: &str = "whatever an honest peer can spend is in the window";
pub const EXACT: &str = "the ledger charges no unit twice";
pub const PROVABLE: &str = "a leader believes every honest report";

/// The most of each in one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub batches: u8,
    pub elections: u8,
    pub revocations: u8,
    /// Peers that are proven dead.
    pub deaths: u8,
    /// Times that a leader returns idle credit, or ends an idle run's enrolment.
    pub idlings: u8,
    pub renunciations: u8,
    /// Times that a leader replaces its key.
    pub rotations: u8,
    /// The second peer is appointed for none of the leaf's paths.
    pub elsewhere: bool,
    /// The second peer tells any [`Lie`].
    pub liar: bool,
}

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// Credit is advanced before it has committed.
    UncommittedCredit,
    /// A run gets an advance before its enrolment has committed.
    UncommittedEnrolment,
    /// A run gets an advance of a leaf whose paths it is not enrolled for.
    OtherPaths,
    /// An advance is sealed with a key that has not committed.
    UncommittedKey,
    /// A leader logs a key before the last has committed.
    HastyKey,
    /// A successor believes claims that have no seal.
    NoSeal,
    /// A successor books a claim that its predecessor had logged.
    ClaimTwice,
    /// A peer takes advances from a leader after it has reported to a later one.
    OldLeader,
    /// A peer takes an advance although it missed the grant before.
    Gap,
    /// Credit that a dead run may have spent goes back to the count.
    NoForfeit,
    /// A revocation's receipt leaves out an earlier leader's credit.
    ReceiptOfLines,
    /// An advance that waits for a top-up leaves with the next commit, whichever that is.
    AnyCommit,
    /// A successor books only one advance of each batch.
    OnePart,
    /// A peer gives its final totals, and would still take a late grant.
    LineLeftOpen,
    /// A peer takes advances before its renunciation is logged.
    AdvanceAfterRenouncing,
    /// A renunciation leaves out the advances of the last leader that the peer knew.
    OldClaimsOnly,
    /// A leader takes a renunciation after a later batch.
    LateRenunciation,
    /// A leader takes another device's word for a renunciation.
    ForgedRenunciation,
    /// A successor overlooks that a claim comes after a renunciation which was never committed.
    ClaimOnOldLine,
}

pub struct Advances {
    pub bounds: Bounds,
    pub bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    committed: Ledger,
    /// By epoch. Only the last can commit, and one that can affect no peer is forgotten.
    leaders: Vec<Option<Leader>>,
    peers: [Peer; 2],
    left: Bounds,
    /// The receipt's figure, and what honest peers had served by then.
    revoked: Option<(u8, u8)>,
    /// An honest peer's report was turned down.
    disbelieved: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    totals: Totals,
    epoch: u8,
    sequence: u8,
    claims: Vec<Advance>,
    /// Notices on their way, oldest first.
    inbox: Vec<Notice>,
    /// The sequence of its renunciation, until it hears that this is logged.
    renounced: Option<u8>,
    renunciation: Option<Renunciation>,
    dead: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Notice {
    Advance(Advance),
    Committed { epoch: u8, logged: u8, granted: u8 },
}

/// Numbers are peers.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Batch(Batch),
    /// The notice at that place arrives, and those before it are lost.
    Hear(usize, usize),
    Unenrol(usize),
    Die(usize),
    /// With `true`, the peer first serves all that it holds.
    Renounce(usize, bool),
    Carry(usize),
    Overtake(usize),
    ReturnCredit,
    RotateKey,
    Commit,
    Elect,
    Revoke,
}

/// A peer settles units and reports to the leader of `epoch`, whose policy chooses the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Batch {
    peer: usize,
    epoch: u8,
    lie: Option<Lie>,
    serves: u8,
    returns: u8,
    from_credit: u8,
    from_count: u8,
    top_up: u8,
    enrols: bool,
}

/// A liar also reports as settled whatever it was granted, told of or not, and keeps every advance.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// It leaves out its oldest claim.
    Withhold,
    /// It claims an advance that it never had.
    Forge,
    /// It starts its totals again from zero.
    Rewind,
}

impl Advances {
    /// Fails if the amounts are more than there is.
    fn batch(&self, state: &mut State, batch: Batch) -> Option<()> {
        let Batch { peer: run, epoch, from_credit, from_count, top_up, .. } = batch;
        let (honest, peer) = (self.is_honest(run), &mut state.peers[run]);
        let leader = state.leaders[usize::from(epoch)].as_mut()?;
        if epoch > std::mem::replace(&mut peer.epoch, epoch) && self.bug != Some(Bug::OldLeader) {
            peer.inbox.clear();
        }
        peer.sequence += 1;
        let mut claims = peer.claims.clone();
        if batch.lie == Some(Lie::Forge) && self.bug == Some(Bug::NoSeal) {
            let (sequence, before) = (peer.sequence, leader.ahead.totals(run, peer.totals));
            let owed = leader.ahead.owes_claims(run);
            let key = |epoch: u8| leader.ahead.keys[usize::from(epoch)];
            let forge =
                |epoch| Advance { epoch, sequence, part: 0, before, units: 1, key: key(epoch) };
            claims.extend(owed.map(forge));
        }
        self.book_claims(&mut leader.ahead, &claims, batch);
        leader.ahead.runs[run].sequence = peer.sequence;

        if !honest {
            let told = if batch.lie == Some(Lie::Rewind) { Totals::default() } else { peer.totals };
            peer.totals = leader.ahead.totals(run, told);
        }
        peer.totals.held().checked_sub(batch.serves + batch.returns)?;
        peer.totals.served += batch.serves;
        peer.totals.returned += batch.returns;
        leader.ahead.close_renounced(run, peer.totals);
        state.disbelieved |= leader.ahead.settle(run, peer.totals).is_none();

        let before = leader.ahead.totals(run, peer.totals);
        let units = from_credit.min(leader.advanceable(run, self.bug));
        let key = leader.key(self.bug);
        let advance = Advance { epoch, sequence: peer.sequence, part: 0, before, units, key };
        if from_credit > units && leader.is_enrolled(run, self.bug) {
            let before = Totals { granted: before.granted + units, ..before };
            let rest = Advance { part: 1, before, units: from_credit - units, ..advance };
            leader.entry_covering(from_credit, self.bug)?.advances.push((run, rest));
        }
        leader.ahead.grant(run, before, from_credit, from_count)?;
        if top_up > 0 {
            leader.ahead.add_credit(top_up)?;
        }
        if batch.enrols && leader.ahead.runs[run].enrolled.replace(epoch).is_some() {
            return None;
        }

        let granted = before.granted + from_credit + from_count;
        let notice = Notice::Committed { epoch, logged: peer.sequence, granted };
        let notice = honest.then_some((run, notice));
        let enrols = [0, 1].map(|other| batch.enrols && other == run);
        leader.log(Entry { top_up, enrols, notice, ..Entry::default() });
        if units > 0 {
            self.send(state, run, advance);
        }
        Some(())
    }

    fn send(&self, state: &mut State, run: usize, advance: Advance) {
        match &mut state.peers[run] {
            peer if self.is_honest(run) => peer.inbox.push(Notice::Advance(advance)),
            liar => liar.claims.push(advance),
        }
    }

    fn book_claims(&self, ledger: &mut Ledger, claims: &[Advance], batch: Batch) {
        let Some(epoch) = ledger.owes_claims(batch.peer) else { return };
        let mut shown: Vec<_> =
            claims.iter().copied().skip(usize::from(batch.lie == Some(Lie::Withhold))).collect();
        shown.sort_by_key(|claim| (claim.sequence, claim.part));
        if self.bug == Some(Bug::OnePart) {
            shown.dedup_by_key(|claim| claim.sequence);
        }
        for claim in shown {
            let is_new = claim.sequence > ledger.runs[batch.peer].sequence;
            let has_key = (claim.key..=claim.key + 1).contains(&ledger.keys[usize::from(epoch)]);
            if claim.epoch == epoch && has_key && (is_new || self.bug == Some(Bug::ClaimTwice)) {
                if self.bug != Some(Bug::ClaimOnOldLine) {
                    ledger.close_renounced(batch.peer, claim.before);
                }
                ledger.claim(batch.peer, claim);
            }
        }
        ledger.unenrol(batch.peer, false);
    }

    fn hear(&self, peer: &mut Peer, notice: Notice) {
        match notice {
            Notice::Committed { epoch, logged, granted } => {
                peer.epoch = peer.epoch.max(epoch);
                peer.renounced.take_if(|sequence| *sequence <= logged);
                peer.claims.retain(|claim| claim.sequence > logged);
                peer.totals.granted = peer.totals.granted.max(granted);
            }
            Notice::Advance(_) if peer.renounced.is_some() => {}
            Notice::Advance(it) if it.epoch < peer.epoch && self.bug != Some(Bug::OldLeader) => {}
            Notice::Advance(advance @ Advance { before, units, .. }) => {
                peer.claims.push(advance);
                let skips = before.granted > peer.totals.granted && self.bug == Some(Bug::Gap);
                if before.granted == peer.totals.granted || skips {
                    peer.totals.granted = before.granted + units;
                }
            }
        }
    }

    fn commit(&self, state: &mut State) -> Option<()> {
        let Entry { after, notice, advances, .. } = state.leader().commit()?;
        if after.revoked {
            let credit = after.credit.filter(|_| self.bug == Some(Bug::ReceiptOfLines));
            let receipt = after.window() - credit.map_or(0, |credit| credit.units);
            let served = self.sum(state, |totals| totals.served);
            state.revoked.get_or_insert((receipt, served));
        }
        state.committed = after;
        advances.into_iter().for_each(|(run, advance)| self.send(state, run, advance));
        notice.into_iter().for_each(|(peer, notice)| state.peers[peer].inbox.push(notice));
        Some(())
    }

    /// Drops what can have no more effect, so that states that differ only in that are one.
    fn tidy(&self, state: &mut State) {
        for Peer { totals, claims, inbox, renounced, dead, .. } in &mut state.peers {
            let mut may_claim = !claims.is_empty() || renounced.is_some();
            inbox.retain(|notice| {
                may_claim |= matches!(notice, Notice::Advance(_));
                let news = matches!(notice, Notice::Committed { granted, .. } if *granted > totals.granted);
                !*dead && (may_claim || news)
            });
        }
        for epoch in 0..state.committed.epoch {
            let slot = &mut state.leaders[usize::from(epoch)];
            let Some(leader) = slot else { continue };
            leader.forget_entries();
            let reaches = |(run, peer): (usize, &Peer)| {
                !peer.dead && peer.epoch <= epoch && leader.advanceable(run, self.bug) > 0
            };
            // A leader that advances what it has not committed can start again from nothing.
            let is_reckless =
                matches!(self.bug, Some(Bug::UncommittedCredit | Bug::UncommittedEnrolment));
            if !is_reckless && !state.peers.iter().enumerate().any(reaches) {
                *slot = None;
            }
        }
    }

    /// Every batch that `run` might send, with every answer of the policy that fits a window.
    fn batches(&self, state: &State, run: usize, actions: &mut Vec<Action>) {
        let pairs = |most: u8| (0..=most).flat_map(move |a| (0..=most - a).map(move |b| (a, b)));
        let (peer, honest) = (&state.peers[run], self.is_honest(run));
        let lies = [None, Some(Lie::Withhold), Some(Lie::Forge), Some(Lie::Rewind)];
        for epoch in peer.epoch..=state.committed.epoch {
            for &lie in &lies[..if honest { 1 } else { lies.len() }] {
                for (serves, returns) in pairs(if honest { peer.totals.held() } else { WINDOW }) {
                    let report = Batch { peer: run, epoch, lie, serves, returns, ..<_>::default() };
                    for (from_count, top_up) in pairs(WINDOW) {
                        for from_credit in 0..=WINDOW - from_count - top_up {
                            let batch = Batch { from_credit, from_count, top_up, ..report };
                            let batches = [false, true].map(|enrols| Batch { enrols, ..batch });
                            actions.extend(batches.map(Action::Batch));
                        }
                    }
                }
            }
        }
    }

    fn is_honest(&self, run: usize) -> bool {
        run == 0 || !self.bounds.liar
    }

    /// Sums a figure over the honest peers.
    fn sum(&self, state: &State, figure: impl Fn(Totals) -> u8) -> u8 {
        (0..2).filter(|run| self.is_honest(*run)).map(|run| figure(state.peers[run].totals)).sum()
    }

    /// What honest peers have served, or could serve now.
    fn spendable(&self, state: &State) -> u8 {
        self.sum(state, |totals| totals.served + totals.held())
    }
}

impl State {
    fn leader(&mut self) -> &mut Leader {
        self.leaders.last_mut().and_then(Option::as_mut).expect("the present leader is kept")
    }

    /// The present leader changes its ledger, and logs that.
    fn decide(&mut self, change: impl FnOnce(&mut Ledger)) -> Option<()> {
        let leader = self.leader();
        let before = leader.ahead;
        change(&mut leader.ahead);
        (leader.ahead != before).then(|| leader.log(Entry::default()))
    }
}

impl Model for Advances {
    type State = State;
    type Action = Action;

    /// Either nothing has happened, or the window is all credit and one or both peers are enrolled.
    fn init_states(&self) -> Vec<State> {
        let mut committed = Ledger { free: COUNT, ..Ledger::default() };
        committed.runs[1].elsewhere = self.bounds.elsewhere;
        let (leaders, left) = (vec![Some(Leader::of(committed))], self.bounds);
        let (peers, revoked, disbelieved) = Default::default();
        let mut states = vec![State { committed, leaders, peers, left, revoked, disbelieved }];
        for (peer, top_up) in [(0, WINDOW), (1, 0)] {
            let mut state = states[peer].clone();
            let batch = Batch { peer, top_up, enrols: true, ..Batch::default() };
            self.batch(&mut state, batch).and(self.commit(&mut state)).expect("the setup fits");
            self.tidy(&mut state);
            states.push(state);
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (run, peer) in state.peers.iter().enumerate() {
            if !peer.dead && state.left.batches > 0 {
                self.batches(state, run, actions);
            }
            actions.extend((0..peer.inbox.len()).map(|place| Action::Hear(run, place)));
            actions.extend([Action::Unenrol(run), Action::Die(run)]);
            // The ledger has no record of a dead run, and so takes nothing from it.
            if !peer.dead {
                actions.extend([false, true].map(|serves| Action::Renounce(run, serves)));
                actions.extend([Action::Carry(run), Action::Overtake(run)]);
            }
        }
        actions.extend([Action::ReturnCredit, Action::RotateKey, Action::Commit]);
        actions.extend([Action::Elect, Action::Revoke]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut left = last.left;
        let mut unbounded = 1;
        let bound = match action {
            Action::Batch(_) => &mut left.batches,
            Action::Unenrol(_) | Action::ReturnCredit => &mut left.idlings,
            Action::RotateKey => &mut left.rotations,
            Action::Die(_) => &mut left.deaths,
            Action::Elect => &mut left.elections,
            Action::Revoke => &mut left.revocations,
            Action::Renounce(..) => &mut left.renunciations,
            Action::Hear(..) | Action::Commit | Action::Carry(_) | Action::Overtake(_) => {
                &mut unbounded
            }
        };
        *bound = bound.checked_sub(1)?;
        let mut state = State { left, ..last.clone() };
        match action {
            Action::Batch(batch) => self.batch(&mut state, batch)?,
            Action::Hear(run, place) => {
                let notice = state.peers[run].inbox.drain(..=place).next_back()?;
                self.hear(&mut state.peers[run], notice);
            }
            Action::Unenrol(run) => state.decide(|ledger| {
                if ledger.owes_claims(run).is_none() {
                    ledger.unenrol(run, false);
                }
            })?,
            Action::Die(run) => {
                // The worst that it can have done is to serve all that it held.
                let Peer { totals, dead, .. } = &mut state.peers[run];
                (totals.served, *dead) = (totals.served + totals.held(), true);
                state.decide(|ledger| {
                    ledger.forfeit(run);
                    ledger.unenrol(run, self.bug != Some(Bug::NoForfeit));
                })?;
            }
            Action::Renounce(run, serves) => self.renounce(&mut state, run, serves),
            Action::Carry(run) => self.carry(&mut state, run)?,
            Action::Overtake(run) => self.overtake(&mut state, run)?,
            Action::ReturnCredit => state.decide(Ledger::return_credit)?,
            Action::RotateKey => state.leader().rotate_key(self.bug)?,
            Action::Commit => self.commit(&mut state)?,
            Action::Elect => {
                state.committed.begin_epoch();
                state.leaders.push(Some(Leader::of(state.committed)));
            }
            Action::Revoke => state.decide(|ledger| {
                ledger.revoked = true;
                ledger.return_credit();
            })?,
        }
        self.tidy(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISE_2, |model, state| {
                state.revoked.is_none_or(|(receipt, then)| model.spendable(state) - then <= receipt)
            }),
            Property::<Self>::always(PROMISE_3, |model, state| {
                model.spendable(state) + state.committed.free <= COUNT
            }),
            Property::<Self>::always(WINDOW_COVERS, |model, state| {
                (model.sum(state, Totals::held)..=WINDOW).contains(&state.committed.window())
            }),
            Property::<Self>::always(EXACT, |model, state| {
                let faultless = !model.bounds.liar && state.peers.iter().all(|peer| !peer.dead);
                !faultless || state.committed.charged <= model.sum(state, |totals| totals.served)
            }),
            Property::<Self>::always(PROVABLE, |_, state| !state.disbelieved),
            Property::<Self>::sometimes("a peer holds units that no line shows", |_, state| {
                let (peer, ledger) = (&state.peers[0], &state.committed);
                ledger.epoch > 0 && peer.totals.held() > 0 && ledger.runs[0].line.is_none()
            }),
        ]
    }
}
