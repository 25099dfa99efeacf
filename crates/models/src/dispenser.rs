//! The rules by which a leader advances units before they are logged, and by which its successor
//! finds out where they went.
//!
//! Unlike the other models this one runs no production code, so that a window of two units is
//! enough. One leaf has two peers, the second of which may lie. The policy may ask for any amount.
//! A deposed leader carries on for ever, and any notice may arrive late, twice or never.

use stateright::{Model, Property};

pub const PROMISE_2: &str = "a revocation leaks no more than its receipt says";
pub const PROMISE_3: &str = "no more is served than the count";
pub const WINDOW_COVERS: &str = "whatever an honest peer can spend is in the window";
pub const EXACT: &str = "the ledger charges no unit twice";

const WINDOW: u8 = 2;
const COUNT: u8 = 3;

/// The most of each in one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub batches: u8,
    pub elections: u8,
    pub revocations: u8,
    /// Peers that are proven dead.
    pub deaths: u8,
    /// The second peer keeps what it reports as returned, and withholds claims.
    pub liar: bool,
}

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// Credit is advanced before it has committed.
    UncommittedCredit,
    /// A run gets an advance before its enrolment has committed.
    UncommittedEnrolment,
    /// A successor believes claims that have no seal.
    NoSeal,
    /// A successor books a claim that its predecessor had logged.
    ClaimTwice,
    /// A peer takes advances from a leader after it has reported to a later one.
    OldLeader,
    /// A peer takes an advance although it missed the one before.
    Gap,
    /// Credit that a dead run may have spent goes back to the count.
    NoForfeit,
}

pub struct Dispenser {
    pub bounds: Bounds,
    pub bug: Option<Bug>,
}

/// A line's running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Totals {
    granted: u8,
    served: u8,
    returned: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Ledger {
    epoch: u8,
    free: u8,
    charged: u8,
    credit: u8,
    credit_epoch: u8,
    /// A run that was enrolled in `credit_epoch` has died.
    lost: bool,
    revoked: bool,
    lines: [Option<Totals>; 2],
    sequence: [u8; 2],
    enrolled: [Option<u8>; 2],
    dead: [bool; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Leader {
    /// The ledger with all of its entries applied.
    ahead: Ledger,
    /// What it has yet to commit, oldest first.
    entries: Vec<Entry>,
    /// Committed credit that it has not used.
    safe: u8,
    may_advance: [bool; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    after: Ledger,
    top_up: u8,
    notice: Option<Notice>,
}

/// Raises a line from `totals.granted` by `units`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Advance {
    sequence: u8,
    totals: Totals,
    units: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Notice {
    to: usize,
    epoch: u8,
    logged: u8,
    granted: u8,
    advance: Option<Advance>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    totals: Totals,
    epoch: u8,
    sequence: u8,
    claims: Vec<Advance>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    committed: Ledger,
    /// By epoch. Only the last can commit.
    leaders: Vec<Leader>,
    peers: [Peer; 2],
    notices: Vec<Notice>,
    left: Bounds,
    /// The receipt's figure, and what honest peers had served by then.
    revoked: Option<(u8, u8)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// The peer's batch reaches the leader of its epoch, whose policy asks for these amounts.
    Batch {
        peer: usize,
        grant: u8,
        credit: u8,
        truthful: bool,
    },
    Hear(Notice),
    Serve(usize),
    GiveBack(usize),
    LearnEpoch(usize),
    Unenrol(usize),
    Die(usize),
    Commit,
    Elect,
    Revoke,
}

impl Totals {
    fn held(self) -> u8 {
        self.granted - self.served - self.returned
    }
}

impl Ledger {
    fn window(&self) -> u8 {
        self.credit + self.lines.iter().flatten().map(|line| line.held()).sum::<u8>()
    }

    fn owns_credit(&self) -> bool {
        self.credit == 0 || self.credit_epoch == self.epoch
    }

    fn line(&mut self, peer: usize, at: Totals) -> &mut Totals {
        self.lines[peer].get_or_insert(Totals { granted: at.served + at.returned, ..at })
    }

    /// Frees an earlier leader's credit once nobody is left who could claim it.
    fn release_orphan(&mut self, bug: Option<Bug>) {
        if !self.owns_credit() && !self.enrolled.contains(&Some(self.credit_epoch)) {
            let forfeits = std::mem::take(&mut self.lost) && bug != Some(Bug::NoForfeit);
            *(if forfeits { &mut self.charged } else { &mut self.free }) += self.credit;
            self.credit = 0;
        }
    }

    fn claim(&mut self, peer: usize, advance: Advance) {
        let is_witness = self.enrolled[peer] == Some(self.credit_epoch) && !self.owns_credit();
        if is_witness && advance.units <= self.credit {
            let line = self.line(peer, advance.totals);
            if line.granted == advance.totals.granted {
                line.granted += advance.units;
                self.credit -= advance.units;
            }
        }
    }

    fn settle(&mut self, peer: usize, report: Totals) {
        let line = *self.line(peer, report);
        if report.served + report.returned <= line.granted
            && (report.served, report.returned) >= (line.served, line.returned)
        {
            self.charged += report.served - line.served;
            self.free += report.returned - line.returned;
            self.lines[peer] = Some(Totals { granted: line.granted, ..report });
        }
    }
}

impl Dispenser {
    fn batch(&self, state: &mut State, from: usize, asked: (u8, u8), truthful: bool) {
        let peer = &mut state.peers[from];
        peer.sequence += 1;
        let leader = &mut state.leaders[usize::from(peer.epoch)];
        let ledger = &mut leader.ahead;
        let forged = Advance { sequence: peer.sequence, totals: peer.totals, units: 1 };
        let claims = match (truthful, self.bug) {
            (true, _) => peer.claims.clone(),
            (false, Some(Bug::NoSeal)) => vec![forged],
            (false, _) => peer.claims.iter().skip(1).copied().collect(),
        };
        for claim in claims {
            if claim.sequence > ledger.sequence[from] || self.bug == Some(Bug::ClaimTwice) {
                ledger.claim(from, claim);
            }
        }
        (ledger.sequence[from], ledger.enrolled[from]) = (peer.sequence, Some(ledger.epoch));
        ledger.release_orphan(self.bug);
        ledger.settle(from, peer.totals);

        let before = *ledger.line(from, peer.totals);
        let own = if ledger.owns_credit() { ledger.credit } else { 0 };
        let room = if ledger.revoked { 0 } else { (WINDOW - ledger.window()).min(ledger.free) };
        let grant = asked.0.min(own + room);
        let credit = if ledger.owns_credit() { asked.1.min(own + room - grant) } else { 0 };
        ledger.free = ledger.free + own - grant - credit;
        if ledger.owns_credit() {
            (ledger.credit, ledger.credit_epoch) = (credit, ledger.epoch);
        }
        let granted = before.granted + grant;
        ledger.lines[from] = Some(Totals { granted, ..before }).filter(|line| line.held() > 0);

        let may_advance = leader.may_advance[from] || self.bug == Some(Bug::UncommittedEnrolment);
        let units = if may_advance { grant.min(leader.safe) } else { 0 };
        let top_up = leader.set_credit(own - units, credit, units);
        let notice = |logged, granted, advance| Notice {
            to: from,
            epoch: peer.epoch,
            logged,
            granted,
            advance,
        };
        let advance = Advance { sequence: peer.sequence, totals: before, units };
        let early = (units > 0).then(|| notice(0, 0, Some(advance)));
        let top_up = if self.bug == Some(Bug::UncommittedCredit) {
            leader.safe += top_up;
            0
        } else {
            top_up
        };
        leader.log(top_up, Some(notice(peer.sequence, granted, None)));
        early.into_iter().for_each(|notice| state.send(notice));
    }

    fn hear(&self, peer: &mut Peer, notice: Notice) {
        if notice.epoch != peer.epoch && self.bug != Some(Bug::OldLeader) {
            return;
        }
        peer.claims.retain(|claim| claim.sequence > notice.logged);
        peer.totals.granted = peer.totals.granted.max(notice.granted);
        let Some(advance) = notice.advance else { return };
        let from = advance.totals.granted;
        if from == peer.totals.granted || (from > peer.totals.granted && self.bug == Some(Bug::Gap))
        {
            peer.totals.granted = from + advance.units;
            peer.claims.push(advance);
        }
    }

    fn honest(&self) -> std::ops::Range<usize> {
        0..if self.bounds.liar { 1 } else { 2 }
    }

    fn served(&self, state: &State) -> u8 {
        self.honest().map(|peer| state.peers[peer].totals.served).sum()
    }
}

impl Leader {
    fn of(ledger: &Ledger) -> Self {
        Self { ahead: ledger.clone(), entries: Vec::new(), safe: 0, may_advance: [false; 2] }
    }

    fn log(&mut self, top_up: u8, notice: Option<Notice>) {
        self.entries.push(Entry { after: self.ahead.clone(), top_up, notice });
    }

    /// Takes `advanced` from the safe credit, and any other decrease from the newest top-ups first.
    /// Returns the increase.
    fn set_credit(&mut self, from: u8, to: u8, advanced: u8) -> u8 {
        self.safe -= advanced;
        let mut decrease = from.saturating_sub(to);
        let top_ups = self.entries.iter_mut().rev().map(|entry| &mut entry.top_up);
        for units in top_ups.chain([&mut self.safe]) {
            let taken = decrease.min(*units);
            (*units, decrease) = (*units - taken, decrease - taken);
        }
        to.saturating_sub(from)
    }
}

impl State {
    fn send(&mut self, notice: Notice) {
        if let Err(place) = self.notices.binary_search(&notice) {
            self.notices.insert(place, notice);
        }
    }

    fn commit(&mut self, served: u8) -> Option<()> {
        let leader = self.leaders.last_mut()?;
        let entry = (!leader.entries.is_empty()).then(|| leader.entries.remove(0))?;
        leader.safe += entry.top_up;
        for peer in 0..2 {
            let enrolled = |ledger: &Ledger| ledger.enrolled[peer] == Some(ledger.epoch);
            let stays = leader.entries.iter().all(|later| enrolled(&later.after));
            leader.may_advance[peer] = enrolled(&entry.after) && stays;
        }
        if entry.after.revoked {
            self.revoked.get_or_insert((entry.after.window(), served));
        }
        self.committed = entry.after;
        entry.notice.into_iter().for_each(|notice| self.send(notice));
        Some(())
    }
}

impl Model for Dispenser {
    type State = State;
    type Action = Action;

    /// Either nothing has happened, or the first peer is enrolled and the window is all credit.
    fn init_states(&self) -> Vec<State> {
        let committed = Ledger { free: COUNT, ..Ledger::default() };
        let (leaders, left) = (vec![Leader::of(&committed)], self.bounds);
        let (peers, notices, revoked) = Default::default();
        let cold = State { committed, leaders, peers, notices, left, revoked };
        let warm = [0, 1].map(|peers| {
            let mut warm = cold.clone();
            for peer in 0..=peers {
                self.batch(&mut warm, peer, (0, WINDOW), true);
                warm.commit(0);
            }
            State { notices: Vec::new(), ..warm }
        });
        [cold].into_iter().chain(warm).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for peer in (0..2).filter(|peer| !state.leaders.iter().any(|l| l.ahead.dead[*peer])) {
            for (grant, credit) in [(0, 0), (1, 0), (2, 0), (0, 2), (1, 1)] {
                actions.push(Batch { peer, grant, credit, truthful: true });
                let lies = !self.honest().contains(&peer);
                actions.extend(lies.then_some(Batch { peer, grant, credit, truthful: false }));
            }
            actions.extend([Serve, GiveBack, LearnEpoch, Unenrol, Die].map(|action| action(peer)));
            actions.extend(state.notices.iter().filter(|n| n.to == peer).copied().map(Hear));
        }
        actions.extend([Commit, Elect, Revoke]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let spend = |left: &mut u8| left.checked_sub(1).map(|rest| *left = rest);
        match action {
            Action::Batch { peer, grant, credit, truthful } => {
                spend(&mut state.left.batches)?;
                if !truthful && self.bug == Some(Bug::NoSeal) {
                    self.batch(&mut state, peer, (grant, credit), false);
                    state.peers[peer].totals.granted += 1;
                } else {
                    self.batch(&mut state, peer, (grant, credit), truthful);
                }
            }
            Action::Hear(notice) => self.hear(&mut state.peers[notice.to], notice),
            Action::Serve(peer) | Action::GiveBack(peer) => {
                let totals = &mut state.peers[peer].totals;
                (totals.held() > 0).then_some(())?;
                let serves = action == Action::Serve(peer);
                *(if serves { &mut totals.served } else { &mut totals.returned }) += 1;
            }
            Action::LearnEpoch(peer) => state.peers[peer].epoch = last.committed.epoch,
            Action::Unenrol(peer) => {
                let leader = state.leaders.last_mut()?;
                leader.ahead.enrolled[peer].take_if(|epoch| *epoch == last.committed.epoch)?;
                leader.may_advance[peer] = false;
                leader.log(0, None);
            }
            Action::Die(peer) => {
                spend(&mut state.left.deaths)?;
                let leader = state.leaders.last_mut()?;
                let ledger = &mut leader.ahead;
                ledger.dead[peer] = true;
                ledger.charged += ledger.lines[peer].take().map_or(0, Totals::held);
                let epoch = ledger.enrolled[peer].take();
                ledger.lost |= !ledger.owns_credit() && epoch == Some(ledger.credit_epoch);
                ledger.release_orphan(self.bug);
                leader.log(0, None);
            }
            Action::Commit => state.commit(self.served(last))?,
            Action::Elect => {
                spend(&mut state.left.elections)?;
                state.leaders.last_mut()?.entries.clear();
                state.committed.epoch += 1;
                state.committed.release_orphan(self.bug);
                state.leaders.push(Leader::of(&state.committed));
            }
            Action::Revoke => {
                spend(&mut state.left.revocations)?;
                let leader = state.leaders.last_mut()?;
                leader.ahead.revoked = true;
                if leader.ahead.owns_credit() {
                    let credit = std::mem::take(&mut leader.ahead.credit);
                    leader.ahead.free += credit;
                    leader.set_credit(credit, 0, 0);
                }
                leader.log(0, None);
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISE_2, |model, state| {
                state.revoked.is_none_or(|(receipt, then)| model.served(state) - then <= receipt)
            }),
            Property::<Self>::always(PROMISE_3, |model, state| {
                model.served(state) + state.committed.free <= COUNT
            }),
            Property::<Self>::always(WINDOW_COVERS, |model, state| {
                let living = model.honest().filter(|peer| !state.committed.dead[*peer]);
                let held: u8 = living.map(|peer| state.peers[peer].totals.held()).sum();
                held <= state.committed.window() && state.committed.window() <= WINDOW
            }),
            Property::<Self>::always(EXACT, |model, state| {
                let faultless = !model.bounds.liar && state.committed.dead == [false; 2];
                !faultless || state.committed.charged <= model.served(state)
            }),
            Property::<Self>::sometimes("a successor books a claim", |_, state| {
                let later = state.leaders.get(1).map(|leader| &leader.ahead);
                later.is_some_and(|ledger| !ledger.owns_credit() && ledger.lines[0].is_some())
                    && !state.peers[0].claims.is_empty()
                    && state.committed.lines[0].is_none()
            }),
        ]
    }
}
