//! The refill protocol: the production allocator and ledger, and the production budget of two serving peers.
//!
//! Every message that was ever sent may arrive at any later time, any number of times or never.
//! A peer that takes no step is paused, cut off or crashed.
//!
//! Left out: Raft (a commit takes in all that the leader has decided, and stays), a leader that
//! carries on after it is deposed, sockets and content. Reads come 36 at a time, their replies leave
//! together, and time moves only in pauses that outlast every timer.

mod group;
mod known;
mod peer;

use std::mem::take;

use countdown_budget::Leaf;
use countdown_model::command::{Command, Done, RunLocation};
use countdown_model::limits::WINDOW;
use countdown_model::refill::{Batch, Notice, Verdict};
use countdown_model::{CapId, Hash, RunId};
use stateright::{Model, Property};

use group::{Applied, Entry, Group, OWNER, PEERS};
use known::{Known, Memo};
use peer::{Event, Peer, Stepped};

pub const PROMISE_2: &str = "a revocation leaks no more than its receipt says, and at most 64";
pub const PROMISE_3: &str = "no more is served than the count";
pub const NOTHING_STRANDED: &str = "every unit is accounted for once the network heals";

/// Pauses that a healed network gets to become quiet.
const HEALING_PAUSES: usize = 4;
/// More batches than this with no read and no pause in between are a livelock.
const MAX_EXCHANGES: usize = 100;

/// The size of a search. Each figure but `count` is the most in one history, over all peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Bounds {
    pub count: u64,
    /// Each peer is read under its own pooled child, in place of both under one leaf.
    pub pooled: bool,
    pub bursts: u8,
    pub batches: u8,
    pub pauses: u8,
    /// Times that the reader leaves a peer.
    pub releases: u8,
    /// Restarts after a crash, and copies started beside a run that lives on.
    pub starts: u8,
    pub revocations: u8,
    /// The search begins with credit for the leaf and both peers enrolled, as after it has hopped.
    pub hops: bool,
    /// Changes of leader. With any, a leader may answer a batch long before it commits.
    pub elections: u8,
}

/// A mistake to plant around the production code.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// A leader answers a batch, and falls before the entry is committed.
    GrantBeforeCommit,
    /// A restarted peer finds its unspent units on disk.
    ReuseAfterRestart,
    /// One reader has a window at each peer.
    WindowPerPeer,
    /// The group writes off what a silent peer holds.
    ReclaimOnTimeout,
    /// A peer does not show its advances to the next leader.
    NoClaims,
}

pub struct Refill {
    bounds: Bounds,
    bug: Option<Bug>,
    founded: Known<Group>,
    cap: CapId,
    children: [CapId; 2],
    entries: Memo<Applied>,
    events: Memo<Stepped>,
    healings: Memo<bool>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    group: Known<Group>,
    runs: Vec<Run>,
    /// All that were ever sent, sorted by print.
    batches: Vec<Known<Entry>>,
    notices: Vec<Known<Notice>>,
    left: Bounds,
    served: u64,
    /// Once revoked: the receipt's figure, and `served` at that moment.
    revoked: Option<(u64, u64)>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Run {
    device: usize,
    peer: Known<Peer>,
    /// Only with [`Bug::ReuseAfterRestart`].
    inherited: u64,
}

/// Numbers are places in the list of runs.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Burst(usize),
    Reply(usize),
    Pause(usize),
    Release(usize),
    Restart(usize),
    Copy(usize),
    Hear(usize, Known<Notice>),
    Commit(Known<Entry>),
    /// The leader answers a batch, which commits with the next that does.
    Answer(Known<Entry>),
    Elect,
    Revoke,
    AnswerUncommitted(Known<Entry>),
    WriteOff(usize),
}

impl Refill {
    pub fn new(bounds: Bounds, bug: Option<Bug>) -> Self {
        let (founded, cap, children) = Group::found(bounds.count);
        let (entries, events, healings) = Default::default();
        Self { bounds, bug, founded, cap, children, entries, events, healings }
    }

    fn commit(&self, state: &mut State, entry: &Known<Entry>) -> Option<Done> {
        self.decide(state, entry, true)
    }

    fn decide(&self, state: &mut State, entry: &Known<Entry>, commits: bool) -> Option<Done> {
        let (group, input) = (&state.group, entry.print ^ u128::from(commits));
        let applied = self.entries.get(group.print, input, || group.apply(entry, commits));
        state.group = applied.group;
        applied.notices.into_iter().for_each(|notice| send(&mut state.notices, notice));
        applied.done
    }

    fn command(&self, state: &mut State, device: usize, command: Command) -> Option<Done> {
        self.commit(state, &Known::plain(Entry::Command(PEERS[device], command)))
    }

    fn happen(&self, state: &mut State, run: usize, event: Event) {
        let run = &mut state.runs[run];
        let input = match &event {
            Event::Burst => 0,
            Event::Reply => {
                state.served += run.peer.taken + take(&mut run.inherited);
                1
            }
            Event::Pause => 2,
            Event::Reconnect => 3,
            Event::Release => 4,
            Event::Notice(notice) => notice.print,
        };
        let (peer, batch) = self.events.get(run.peer.print, input, || run.peer.after(&event));
        run.peer = peer;
        if let Some(mut batch) = batch {
            if self.bug == Some(Bug::NoClaims) {
                batch = Known::plain(Batch { claims: Vec::new(), ..Batch::clone(&batch) });
            }
            let content = [batch.print, run.device as u128].map(u128::to_le_bytes).concat();
            send(&mut state.batches, Known::new(Entry::Refill(PEERS[run.device], batch), &content));
        }
    }

    /// Starts a run on the machine of all first runs, which proves those dead, or on another.
    fn start(
        &self,
        state: &mut State,
        device: usize,
        previous: Option<RunId>,
        copy: bool,
    ) -> Option<()> {
        let machine = Hash([u8::from(copy); 32]);
        let location = RunLocation { machine, boot: machine, lock: machine };
        let start = Command::StartRun { previous, location, address: String::new() };
        let Done::Started(run) = self.command(state, device, start)? else { return None };
        let own_leaf = self.bounds.pooled || self.bug == Some(Bug::WindowPerPeer);
        let cap = if own_leaf { self.children[device] } else { self.cap };
        let peer = Peer::start(run, Leaf { cap, reader: OWNER });
        state.runs.push(Run { device, peer, inherited: 0 });
        // A run finds the leader before it is read from.
        let in_flight = (take(&mut state.batches), take(&mut state.notices));
        self.happen(state, state.runs.len() - 1, Event::Reconnect);
        self.deliver_all(state);
        (state.batches, state.notices) = in_flight;
        Some(())
    }

    /// Reads at both peers until the leaf has credit and they are enrolled. They end with no unit.
    fn warm_up(&self, state: &mut State) {
        let visits = std::iter::repeat_n([Event::Burst, Event::Reply, Event::Release], 4);
        for events in visits.chain([[Event::Pause, Event::Pause, Event::Pause]]) {
            for run in 0..state.runs.len() {
                for event in events.clone() {
                    self.happen(state, run, event);
                    self.deliver_all(state);
                }
            }
        }
    }

    /// All that is in flight is lost, the peers reconnect, and from then on every message arrives.
    fn heals(&self, state: &State) -> bool {
        let mut state = State { batches: Vec::new(), notices: Vec::new(), ..state.clone() };
        let events = std::iter::repeat_n([Event::Reply, Event::Pause], HEALING_PAUSES).flatten();
        for event in [Event::Reconnect].into_iter().chain(events) {
            for run in 0..state.runs.len() {
                self.happen(&mut state, run, event.clone());
                self.deliver_all(&mut state);
            }
            self.commit(&mut state, &Known::plain(Entry::Tick));
            self.deliver_all(&mut state);
        }
        let (totals, units) = (state.group.ledger.totals(), state.group.units(self.cap));
        let held: u64 = state.runs.iter().map(|run| run.peer.holding).sum();
        (totals.outstanding, totals.lines, held) == (0, 0, 0)
            && (units.served..=units.served + units.forfeited).contains(&state.served)
    }

    fn deliver_all(&self, state: &mut State) {
        for exchanges in 0.. {
            assert!(exchanges < MAX_EXCHANGES, "peers and leader never fall quiet: {state:?}");
            let mut notices = take(&mut state.notices);
            notices.sort_by_key(|notice| (notice.epoch, notice.serial));
            for notice in notices {
                if let Some(run) = state.addressee(&notice) {
                    self.happen(state, run, Event::Notice(notice));
                }
            }
            let mut batches = take(&mut state.batches);
            if batches.is_empty() {
                return;
            }
            batches.sort_by_key(|entry| entry.batch().map(|batch| batch.sequence));
            batches.iter().for_each(|batch| drop(self.commit(state, batch)));
        }
    }
}

impl State {
    fn addressee(&self, notice: &Notice) -> Option<usize> {
        self.runs.iter().position(|run| run.peer.run == notice.run)
    }

    fn has_said(&self, verdict: Verdict) -> bool {
        self.notices.iter().flat_map(|notice| &notice.updates).any(|u| u.verdict == verdict)
    }
}

impl Model for Refill {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (runs, batches, notices, served, revoked) = Default::default();
        let (group, left) = (self.founded.clone(), self.bounds);
        let mut state = State { group, runs, batches, notices, left, served, revoked };
        for device in 0..PEERS.len() {
            self.start(&mut state, device, None, false).expect("a first run starts");
        }
        if self.bounds.hops {
            self.warm_up(&mut state);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for run in 0..state.runs.len() {
            use Action::{Burst, Copy, Pause, Release, Reply, Restart};
            actions.extend([Burst, Reply, Pause, Release, Restart, Copy].map(|action| action(run)));
            actions
                .extend((self.bug == Some(Bug::ReclaimOnTimeout)).then_some(Action::WriteOff(run)));
        }
        for notice in &state.notices {
            actions.extend(state.addressee(notice).map(|run| Action::Hear(run, notice.clone())));
        }
        actions.extend(state.batches.iter().cloned().map(Action::Commit));
        if self.bug == Some(Bug::GrantBeforeCommit) {
            actions.extend(state.batches.iter().cloned().map(Action::AnswerUncommitted));
        }
        if state.left.elections > 0 {
            actions.extend(state.batches.iter().cloned().map(Action::Answer));
        }
        actions.extend([Action::Elect, Action::Revoke]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let spend = |left: &mut u8| left.checked_sub(1).map(|rest| *left = rest);
        match action {
            Action::Burst(run) => {
                spend(&mut state.left.bursts)?;
                self.happen(&mut state, run, Event::Burst);
            }
            Action::Reply(run) => self.happen(&mut state, run, Event::Reply),
            Action::Pause(run) => {
                spend(&mut state.left.pauses)?;
                self.happen(&mut state, run, Event::Pause);
            }
            Action::Release(run) => {
                spend(&mut state.left.releases)?;
                self.happen(&mut state, run, Event::Release);
            }
            Action::Hear(run, notice) => self.happen(&mut state, run, Event::Notice(notice)),
            Action::Restart(run) => {
                spend(&mut state.left.starts)?;
                let old = state.runs.remove(run);
                self.start(&mut state, old.device, Some(old.peer.run), false)?;
                if self.bug == Some(Bug::ReuseAfterRestart) {
                    state.runs.last_mut()?.inherited = old.peer.holding;
                }
            }
            Action::Copy(run) => {
                spend(&mut state.left.starts)?;
                let old = &last.runs[run];
                self.start(&mut state, old.device, Some(old.peer.run), true)?;
            }
            Action::Commit(entry) => drop(self.commit(&mut state, &entry)),
            Action::Answer(entry) => drop(self.decide(&mut state, &entry, false)),
            Action::Elect => {
                spend(&mut state.left.elections)?;
                self.commit(&mut state, &Known::plain(Entry::Elect));
                // This is the new leader's answer to any batch of an earlier epoch.
                let epoch = state.group.ledger.epoch();
                for run in last.runs.iter().map(|run| run.peer.run) {
                    send(&mut state.notices, Known::plain(Notice { run, epoch, ..<_>::default() }));
                }
            }
            Action::Revoke => {
                spend(&mut state.left.revocations)?;
                let entry = Known::plain(Entry::Command(OWNER, Command::Revoke { cap: self.cap }));
                let Done::Revoked(receipt) = self.commit(&mut state, &entry)? else { return None };
                state.revoked = Some((receipt.outstanding, state.served));
            }
            Action::AnswerUncommitted(entry) => {
                self.commit(&mut state, &entry);
                state.group = last.group.clone();
            }
            Action::WriteOff(run) => {
                let Run { device, peer, .. } = &last.runs[run];
                self.command(&mut state, *device, Command::EndRun { run: peer.run });
            }
        }
        (state != *last).then_some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.batches.len() <= self.bounds.batches.into()
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISE_2, |model, state| {
                let most = WINDOW * if model.bounds.pooled { 2 } else { 1 };
                state.revoked.is_none_or(|(receipt, then)| state.served - then <= receipt.min(most))
            }),
            Property::<Self>::always(PROMISE_3, |model, state| state.served <= model.bounds.count),
            Property::<Self>::always("the ledger passes its check", |_, state| state.group.sound),
            Property::<Self>::always("peers hold no more than the window", |model, state| {
                let held: u64 = state.runs.iter().map(|run| run.peer.holding).sum();
                model.bug.is_some() || held <= state.group.ledger.totals().outstanding
            }),
            Property::<Self>::always(NOTHING_STRANDED, |model, state| {
                let runs = state.runs.iter().map(|run| run.peer.print);
                let runs =
                    runs.fold(state.served.into(), |all: u128, run| all.rotate_left(7) ^ run);
                model.healings.get(state.group.print, runs, || model.heals(state))
            }),
            Property::<Self>::sometimes("a line is parked", |_, s| s.has_said(Verdict::Parked)),
            Property::<Self>::sometimes("a line is recalled", |_, s| s.has_said(Verdict::Recall)),
            Property::<Self>::sometimes("an advance is claimed", |model, state| {
                let mut batches = state.batches.iter().filter_map(|entry| entry.batch());
                model.bounds.elections == 0 || batches.any(|batch| !batch.claims.is_empty())
            }),
            Property::<Self>::sometimes("a line is renounced", |model, state| {
                let mut batches = state.batches.iter().filter_map(|entry| entry.batch());
                model.bounds.pauses == 0 || batches.any(|it| it.renounces && !it.reports.is_empty())
            }),
            Property::<Self>::sometimes("all lines close after a read", |_, state| {
                state.served > 0 && state.group.ledger.totals().lines == 0
            }),
        ]
    }
}

fn send<T>(sent: &mut Vec<Known<T>>, message: Known<T>) {
    if let Err(place) = sent.binary_search_by_key(&message.print, |known| known.print) {
        sent.insert(place, message);
    }
}
