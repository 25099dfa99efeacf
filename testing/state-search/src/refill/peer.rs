//! The production [`Budget`] as a value. A budget cannot be cloned, as that would copy units, so a
//! state is the events that led to it, and two are the same if the budgets print alike.

use std::time::Duration;

use countdown_budget::{Budget, Leaf, Time, Unit};
use countdown_model::RunId;
use countdown_model::refill::{Batch, Notice};

use super::known::Known;

/// Reads that arrive together. Two bursts overfill the window.
pub const BURST: u64 = 36;
/// Longer than every timer in the budget.
const PAUSE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub enum Event {
    Burst,
    /// The replies of all reads that have a unit leave.
    Reply,
    Pause,
    /// The reader has left.
    Release,
    Reconnect,
    Notice(Known<Notice>),
}

#[derive(Debug)]
pub struct Peer {
    pub run: RunId,
    leaf: Leaf,
    history: Vec<Event>,
    /// Units set aside for replies.
    pub taken: u64,
    /// Those, and the free ones.
    pub holding: u64,
}

/// A peer after an event, and the batch that the event made it send.
pub type Stepped = (Known<Peer>, Option<Known<Batch>>);

impl Peer {
    pub fn start(run: RunId, leaf: Leaf) -> Known<Self> {
        Self::replay(run, leaf, Vec::new()).0
    }

    pub fn after(&self, event: &Event) -> Stepped {
        Self::replay(self.run, self.leaf, self.history.iter().chain([event]).cloned().collect())
    }

    fn replay(run: RunId, leaf: Leaf, history: Vec<Event>) -> Stepped {
        let mut budget = Budget::new(run, Duration::from_millis(1));
        let (mut now, mut units, mut batch) = (Time::ZERO, Vec::<Unit>::new(), None);
        for event in &history {
            match event {
                Event::Burst => {
                    units.extend((0..BURST).filter_map(|_| budget.take(now, leaf, || ())?.ok()));
                }
                Event::Reply => units.drain(..).for_each(|unit| budget.spend(now, unit)),
                Event::Pause => now += PAUSE,
                Event::Release => budget.release(now, leaf),
                Event::Reconnect => budget.resynchronise(now, None),
                Event::Notice(notice) => budget.handle_notice(now, Notice::clone(notice)),
            }
            batch = budget.poll_batch(now);
            let woken = std::iter::from_fn(|| budget.poll_woken());
            units.extend(woken.filter_map(|((), taken)| taken.ok()));
        }
        let text = format!("{now:?} {leaf:?} {budget:?}");
        let without_stats = text.split("stats:").next().unwrap_or_default();
        let (taken, holding) = (units.len() as u64, budget.holding());
        let peer = Self { run, leaf, history, taken, holding };
        (Known::new(peer, without_stats.as_bytes()), batch.map(Known::plain))
    }
}
