//! Dispensers: the production lender, allocator and ledger, and the production supply of two serving
//! peers, one of which may lie.
//!
//! Every message that was ever sent may arrive at any later time, any number of times or never. A
//! node that takes no step is paused or cut off. A search begins with the dispenser stocked.
//!
//! Left out: what the [refill model](crate::refill) leaves out, and more leaves than one.

mod lies;
mod nodes;
mod search;

use std::mem::take;

use countdown_budget::Leaf;
use countdown_model::command::{Command, Done, RunLocation};
use countdown_model::refill::{Batch, Notice};
use countdown_model::{CapId, DeviceId, Hash, RunId};

use crate::refill::group::{Applied, Entry, Group, OWNER, PEERS};
use crate::refill::known::{Known, Memo};
use crate::refill::send;
use lies::{Lie, Target};
use nodes::{Event, Node, Stepped};

pub const COVERED: &str = "the window covers what peers hold, and the count what they have served";

const DISPENSER: DeviceId = DeviceId([3; 32]);
const COUNT: u64 = 1_000;
/// Pauses that a healed network gets to become quiet, and rounds of messages between them.
const HEALING_PAUSES: usize = 5;
const MAX_EXCHANGES: usize = 100;

/// The size of a search. Each number is the most in one history, over all nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Bounds {
    /// Only the second peer is read from, and it has just applied.
    pub cold: bool,
    pub bursts: u8,
    pub batches: u8,
    /// Each outlasts every timer of one peer, or of a dispenser, which then releases its guests.
    pub pauses: u8,
    pub releases: u8,
    /// The dispenser's run is ended, and lives on.
    pub retirements: u8,
    /// A new run takes its place.
    pub successor: bool,
    /// A peer crashes and starts again.
    pub restarts: u8,
    pub revocations: u8,
    /// Changes of leader. With any, a leader may answer a batch long before it commits.
    pub elections: u8,
    /// With any, the second peer sends nothing else.
    pub lies: u8,
}

/// A mistake to plant around the production code.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// The leader tells of enrolments and grants, and falls before they commit.
    TellBeforeCommit,
    /// A dispenser's end frees its lines at once, as a peer's death does.
    ForgetGuests,
    /// A peer says that it has cleared a dispenser while replies are still leaving.
    ClearEarly,
    /// A dispenser releases a silent guest without naming what that owes.
    ReleaseWhatIsOwed,
    /// A dispenser believes a list that is older than its last release.
    StaleList,
    /// A dispenser writes off a silent guest.
    WriteOffGuest,
    /// A dispenser does not check whose run a batch names.
    AnyKey,
}

#[derive(Clone, Debug)]
pub enum Message {
    /// For the leader, or for this dispenser.
    Batch(DeviceId, Option<RunId>, Batch),
    /// From the leader, or from this dispenser.
    Notice(Option<RunId>, DeviceId, Notice),
}

pub struct Lending {
    bounds: Bounds,
    bug: Option<Bug>,
    founded: Known<Group>,
    cap: CapId,
    entries: Memo<Applied>,
    events: Memo<Stepped>,
    healings: Memo<bool>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    group: Known<Group>,
    /// The two peers, and then each run of the dispenser.
    nodes: Vec<Known<Node>>,
    /// All that were ever sent, sorted by print.
    sent: Vec<Known<Message>>,
    left: Bounds,
    served: u64,
    /// Once revoked: the receipt's figure, and `served` at that moment.
    revoked: Option<(u64, u64)>,
    /// Its steps are not worth remembering.
    is_healing: bool,
}

/// Numbers are places in the list of nodes.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Burst(usize),
    Reply(usize),
    Pause(usize),
    Moment(usize),
    Restart(usize),
    Deliver(Known<Message>),
    /// The leader answers a batch, which commits with the next that does.
    Answer(Known<Message>),
    Retire,
    Elect,
    Revoke,
    Lie(Lie),
    AnswerUncommitted(Known<Message>),
    WriteOff,
}

impl Lending {
    pub fn new(bounds: Bounds, bug: Option<Bug>) -> Self {
        let (founded, cap, _) = Group::found(COUNT);
        let (entries, events, healings) = Default::default();
        Self { bounds, bug, founded, cap, entries, events, healings }
    }

    fn decide(&self, state: &mut State, entry: Entry, commits: bool) -> Option<Done> {
        let (group, entry) = (&state.group, Known::plain(entry));
        let input = entry.print ^ u128::from(commits);
        let apply = || group.apply(&entry, commits);
        let applied =
            if state.is_healing { apply() } else { self.entries.get(group.print, input, apply) };
        state.group = applied.group;
        for notice in applied.notices {
            let Some(to) = state.nodes.iter().find(|node| node.run == notice.run) else { continue };
            let notice = Notice::clone(&notice);
            send(&mut state.sent, Known::plain(Message::Notice(None, to.key, notice)));
        }
        applied.done
    }

    fn command(&self, state: &mut State, by: DeviceId, command: Command) -> Option<Done> {
        self.decide(state, Entry::Command(by, command), true)
    }

    fn happen(&self, state: &mut State, at: usize, event: Event) {
        if at == 1 && state.left.lies != self.bounds.lies && self.bounds.lies > 0 {
            return;
        }
        let (node, event) = (&state.nodes[at], Known::plain(event));
        state.served += if matches!(*event, Event::Reply) { node.taken } else { 0 };
        let (node, messages) = match state.is_healing {
            true => node.after(&event, false),
            false => self.events.get(node.print, event.print, || node.after(&event, true)),
        };
        state.nodes[at] = node;
        messages.into_iter().for_each(|message| send(&mut state.sent, message));
    }

    fn deliver(&self, state: &mut State, message: &Message, commits: bool) {
        let place = |run, key: Option<DeviceId>| {
            state.nodes.iter().position(|it| it.run == run && key.is_none_or(|key| key == it.key))
        };
        match message.clone() {
            Message::Batch(by, None, mut batch) => {
                if self.bug == Some(Bug::ClearEarly) {
                    batch.homes.cleared = batch.homes.heard;
                }
                if let (Some(Bug::ReleaseWhatIsOwed), Some(guests)) = (self.bug, &mut batch.guests)
                {
                    guests.release.iter_mut().for_each(|(_, owed)| owed.clear());
                }
                self.decide(state, Entry::Refill(by, Known::plain(batch)), commits);
            }
            Message::Batch(by, Some(to), batch) => {
                let named = place(batch.run, None).filter(|_| self.bug == Some(Bug::AnyKey));
                let by = named.map_or(by, |at| state.nodes[at].key);
                place(to, None).inspect(|at| self.happen(state, *at, Event::Batch(by, batch)));
            }
            Message::Notice(from, to, notice) => {
                let at = place(notice.run, Some(to));
                let clears = self.bug == Some(Bug::ClearEarly) && notice.homes.is_some();
                at.inspect(|at| self.happen(state, *at, Event::Notice(from, notice)));
                at.filter(|at| clears && state.nodes[*at].taken > 0)
                    .inspect(|at| self.happen(state, *at, Event::Reconnect));
            }
        }
    }

    /// Starts a run of `key` on the machine of all runs, which says that its earlier ones are dead.
    fn start(&self, state: &mut State, key: DeviceId) -> Option<usize> {
        let earlier = state.nodes.iter().rposition(|node| node.key == key);
        let (previous, machine) = (earlier.map(|at| state.nodes[at].run), Hash::default());
        let (location, address) =
            (RunLocation { machine, boot: machine, lock: machine }, "".into());
        let (start, leaf) = match key {
            DISPENSER => (Command::StartDispenser { previous, location, address }, None),
            _ => {
                let leaf = Leaf { cap: self.cap, reader: OWNER };
                (Command::StartRun { previous, location, address }, Some(leaf))
            }
        };
        let Done::Started(run) = self.command(state, key, start)? else { return None };
        let (node, at) = (Node::start(run, key, leaf), earlier.filter(|_| leaf.is_some()));
        match at {
            Some(at) => state.nodes[at] = node,
            None => state.nodes.push(node),
        }
        Some(at.unwrap_or(state.nodes.len() - 1))
    }

    fn everywhere(&self, state: &mut State, events: impl IntoIterator<Item = Event>) {
        for event in events {
            for at in 0..state.nodes.len() {
                self.happen(state, at, event.clone());
                self.deliver_all(state);
            }
        }
    }

    /// Returns what it delivered.
    fn deliver_all(&self, state: &mut State) -> Vec<Known<Message>> {
        let mut delivered = Vec::new();
        for exchanges in 0.. {
            assert!(exchanges < MAX_EXCHANGES, "the nodes never fall quiet: {state:?}");
            (2..state.nodes.len()).for_each(|at| self.happen(state, at, Event::Moment));
            let mut sent = take(&mut state.sent);
            if sent.is_empty() {
                break;
            }
            sent.sort_by_key(|message| match &**message {
                Message::Notice(.., notice) => (0, notice.epoch, notice.serial),
                Message::Batch(.., batch) => (1, 0, batch.sequence),
            });
            sent.iter().for_each(|message| self.deliver(state, message, true));
            delivered.extend(sent);
        }
        delivered
    }

    /// All that is in flight is lost, a liar is removed, and from then on every message arrives.
    fn heals(&self, state: &State) -> bool {
        let has_failed = (state.left.retirements, state.left.restarts)
            != (self.bounds.retirements, self.bounds.restarts);
        let has_lied = state.left.lies < self.bounds.lies;
        let mut state = State { sent: Vec::new(), is_healing: true, ..state.clone() };
        if has_lied {
            let (name, destroyed) = ("b".parse().expect("a name"), true);
            self.command(&mut state, OWNER, Command::RemoveDevice { name, destroyed, heir: None });
        }
        self.everywhere(&mut state, [Event::Reconnect]);
        for _ in 0..HEALING_PAUSES {
            self.everywhere(&mut state, [Event::Reply, Event::Pause]);
            self.decide(&mut state, Entry::Tick, true);
        }
        let (totals, units) = (state.group.ledger.totals(), state.group.units(self.cap));
        let is_exact = units.served <= state.served && (has_failed || units.forfeited == 0);
        (totals.outstanding, totals.lines, state.held()) == (0, 0, 0) && (is_exact || has_lied)
    }

    fn lie(&self, state: &mut State, lie: Lie) {
        let (to, epoch) = (state.nodes[2].run, state.group.ledger.epoch());
        let to_leader = lie == Lie::ClearAndRelease;
        // The dispenser numbers its guests as they come.
        let run = |at: usize| (state.nodes[at].run, if to_leader { epoch } else { at as u64 + 1 });
        let target = Target { cap: self.cap, own: run(1), honest: run(0) };
        let batch = lie.batch(self.bounds.lies - state.left.lies, target);
        self.deliver(state, &Message::Batch(PEERS[1], (!to_leader).then_some(to), batch), true);
        state.sent.retain(|it| !matches!(**it, Message::Notice(_, to, _) if to == PEERS[1]));
    }
}

impl State {
    fn held(&self) -> u64 {
        self.nodes.iter().map(|node| node.holding).sum()
    }

    fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.sent.iter().filter_map(|message| match &**message {
            Message::Batch(.., batch) => Some(batch),
            Message::Notice(..) => None,
        })
    }

    fn has_loan(&self) -> bool {
        self.sent.iter().any(|message| {
            matches!(&**message, Message::Notice(Some(_), _, it) if it.updates.iter().any(|it| it.granted > 0))
        })
    }
}
