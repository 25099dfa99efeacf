//! The production [`Supply`] and [`Lender`] as values. Neither can be cloned, so a state is the
//! events that led to it, and two are the same if they print alike.

use std::fmt;
use std::time::Duration;

use countdown_budget::{Leaf, Supply, Time, Unit};
use countdown_dispenser::Lender;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{DeviceId, RunId};
use parking_lot::Mutex;

use super::Message;
use crate::refill::known::Known;

/// Reads that arrive together. Two bursts are more than a dispenser gets of a window.
const BURST: u64 = 26;
/// Longer than every timer, than a dispenser's heartbeat, and than its pace.
const PAUSE: Duration = Duration::from_secs(30);
const BEAT: Duration = Duration::from_millis(100);
const MOMENT: Duration = Duration::from_millis(3);

#[derive(Clone, Debug)]
pub enum Event {
    Burst,
    /// The replies of all reads that have a unit leave.
    Reply,
    /// The reader has left.
    Release,
    Pause,
    /// A dispenser's next batch may leave.
    Moment,
    /// It may also change its guests.
    Beat,
    Reconnect,
    /// From the leader, or from this dispenser.
    Notice(Option<RunId>, Notice),
    Batch(DeviceId, Batch),
}

/// A serving peer, or without a `leaf` a dispenser.
pub struct Node {
    pub run: RunId,
    pub key: DeviceId,
    leaf: Option<Leaf>,
    history: Vec<Event>,
    /// A successor takes this, or else replays the history.
    live: Mutex<Option<Live>>,
    /// A peer's units that are set aside for replies, and all that it holds.
    pub taken: u64,
    pub holding: u64,
}

/// A node after an event, and what that made it send.
pub type Stepped = (Known<Node>, Vec<Known<Message>>);

#[derive(Debug)]
enum Live {
    Peer(Box<Peer>),
    Dispenser(Time, Box<Lender>),
}

#[derive(Debug)]
struct Peer {
    now: Time,
    leaf: Leaf,
    supply: Supply<()>,
    units: Vec<Unit>,
    dialled: Vec<RunId>,
}

impl Node {
    pub fn start(run: RunId, key: DeviceId, leaf: Option<Leaf>) -> Known<Self> {
        let (history, live, taken, holding) = Default::default();
        let node = Self { run, key, leaf, history, live, taken, holding };
        Known::new(node, &run.to_le_bytes())
    }

    /// A node that `is_kept` for the search gets a print. Any other is only quick to step again.
    pub fn after(&self, event: &Event, is_kept: bool) -> Stepped {
        let mut live = self.live.lock().take().unwrap_or_else(|| self.replay());
        let sent = live.step(self.key, event).into_iter().map(Known::plain).collect();
        let (taken, holding) = match &live {
            Live::Peer(peer) => (peer.units.len() as u64, peer.supply.holding()),
            Live::Dispenser(..) => (0, 0),
        };
        let print = if is_kept { without_stats(&live) } else { String::new() };
        let live = Mutex::new((!is_kept).then_some(live));
        let history = self.history.iter().chain([event]).cloned().collect();
        (Known::new(Self { history, live, taken, holding, ..*self }, print.as_bytes()), sent)
    }

    fn replay(&self) -> Live {
        let (now, registering) = (Time::ZERO, Duration::from_millis(1));
        let mut live = match self.leaf {
            Some(leaf) => {
                let (supply, (units, dialled)) =
                    (Supply::new(self.run, registering), <_>::default());
                Live::Peer(Peer { now, leaf, supply, units, dialled }.into())
            }
            None => Live::Dispenser(now, Lender::new(self.run, registering).into()),
        };
        self.history.iter().for_each(|event| drop(live.step(self.key, event)));
        live
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.run, self.taken, self.holding).fmt(f)
    }
}

impl Live {
    fn step(&mut self, key: DeviceId, event: &Event) -> Vec<Message> {
        let (now, lender) = match self {
            Self::Peer(peer) => return peer.step(key, event),
            Self::Dispenser(now, lender) => (now, lender),
        };
        let mut sent = Vec::new();
        match event {
            Event::Pause | Event::Beat | Event::Moment => {
                *now += match event {
                    Event::Pause => PAUSE,
                    Event::Beat => BEAT,
                    _ => MOMENT,
                };
                sent.extend(lender.poll_batch(*now).map(|batch| Message::Batch(key, None, batch)));
            }
            Event::Reconnect => lender.resynchronise(*now, None),
            Event::Notice(_, notice) => lender.handle_notice(*now, notice.clone()),
            Event::Batch(by, batch) => lender.handle_batch(*now, *by, batch),
            Event::Burst | Event::Reply | Event::Release => {}
        }
        let from = Some(lender.budget().run());
        sent.extend(lender.drain_notices().map(|((_, to), it)| Message::Notice(from, to, it)));
        sent
    }
}

impl Peer {
    fn step(&mut self, key: DeviceId, event: &Event) -> Vec<Message> {
        self.now += if matches!(event, Event::Pause) { PAUSE } else { Duration::ZERO };
        let Self { now, leaf, ref mut supply, ref mut units, ref mut dialled } = *self;
        match event {
            Event::Burst => {
                units.extend((0..BURST).filter_map(|_| supply.take(now, leaf, || ())?.ok()));
            }
            Event::Reply => units.drain(..).for_each(|unit| supply.spend(now, unit)),
            Event::Release => supply.release(now, leaf),
            Event::Reconnect => {
                let links = dialled.iter().copied().map(Some).chain([None]);
                links.for_each(|to| supply.resynchronise(now, to, None));
            }
            Event::Notice(from, notice) => supply.handle_notice(now, *from, notice.clone()),
            Event::Pause | Event::Beat | Event::Moment | Event::Batch(..) => {}
        }
        while let Some((home, _)) = supply.poll_dial() {
            dialled.push(home);
            supply.resynchronise(now, Some(home), None);
        }
        let batches = std::iter::from_fn(|| supply.poll_batch(now));
        let sent = batches.map(|(to, batch)| Message::Batch(key, to, batch)).collect();
        units.extend(std::iter::from_fn(|| supply.poll_woken()).filter_map(|((), it)| it.ok()));
        sent
    }
}

fn without_stats(value: &impl fmt::Debug) -> String {
    let text = format!("{value:?}");
    let mut parts = text.split("BudgetStats {");
    let head = parts.next().unwrap_or_default().to_owned();
    parts.fold(head, |all, part| {
        let (_, last_field) = part.split_once("waited_for_log").expect("stats end with it");
        all + last_field.split_once('}').expect("and a brace").1
    })
}
