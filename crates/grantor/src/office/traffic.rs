//! The leader's control of its incoming batches: the interval, the mergers, and each run's way back.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use countdown_ledger::Ledger;
use countdown_model::group::{Endpoint, FromGrantor};
use countdown_model::merge::Seat;
use countdown_model::refill::{Batch, Notice, Pace};
use countdown_model::{DeviceId, Position, RunId};
use countdown_wire::Network;
use foldhash::fast::FixedState;
use tokio::time::Instant;

use super::attached::Attached;
use super::interval::{Interval, TICK};
use super::outbox::{Outbox, Wakeups};
use super::seating::{Arrival, Merging, Order, Peer, Seating};

/// The way that a batch came, which its run's notices then take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Via {
    #[default]
    Direct,
    Follower(DeviceId),
    Merger(RunId),
}

/// What a merger's connection is to do next.
pub enum ForMerger {
    Admit(Peer, [u8; 32]),
    Dismiss(RunId),
    Notice(Position, Notice),
}

pub struct Traffic {
    network: Arc<dyn Network>,
    interval: Interval,
    always_pulses: bool,
    seating: Seating,
    reviewed: Instant,
    /// Leaves out the runs that send directly.
    ways: HashMap<(RunId, DeviceId), Via, FixedState>,
    mergers: BTreeMap<RunId, Link>,
}

/// The way to one merger. Dropping it hangs up.
struct Link(Arc<Outbox<ForMerger>>, DeviceId);

impl Traffic {
    pub fn new(network: Arc<dyn Network>, merging: Merging) -> Self {
        let (interval, ways, mergers) = Default::default();
        Self {
            network,
            interval,
            always_pulses: merging == Merging::Pulse,
            seating: Seating::new(merging),
            reviewed: Instant::now(),
            ways,
            mergers,
        }
    }

    pub fn gap(&self) -> Duration {
        self.interval.gap()
    }

    pub fn hold(&self) -> Duration {
        self.interval.hold()
    }

    pub fn mergers(&self) -> Vec<DeviceId> {
        self.mergers.values().map(|link| link.1).collect()
    }

    pub fn has_mergers(&self) -> bool {
        !self.mergers.is_empty()
    }

    /// The way back to a run. One that has lost its seat may be idle, and not know it.
    pub fn way(&self, run: RunId, device: DeviceId) -> Via {
        match self.ways.get(&(run, device)).copied().unwrap_or_default() {
            Via::Merger(merger) if self.seating.merger_of(run) != Some(merger) => Via::Direct,
            way => way,
        }
    }

    pub fn pace(&self, via: Via) -> Pace {
        let gap_us = self.gap().as_micros().try_into().unwrap_or(u16::MAX);
        match via {
            Via::Merger(_) => Pace::Merged,
            _ if self.always_pulses || self.interval.is_crowded() => Pace::Crowded { gap_us },
            _ => Pace::Direct { gap_us },
        }
    }

    /// The leader has taken in `batch`, which is its run's latest.
    pub fn on_batch(
        &mut self,
        now: Instant,
        device: DeviceId,
        batch: &Batch,
        via: Via,
        ledger: &Ledger,
    ) {
        match via {
            Via::Direct => self.ways.remove(&(batch.run, device)),
            via => self.ways.insert((batch.run, device), via),
        };
        if matches!(via, Via::Follower(_)) || ledger.address_of(device, batch.run).is_none() {
            return;
        }
        let delay = Duration::from_micros(batch.delay_us.unwrap_or_default().into());
        let (from, reports) = (Peer { run: batch.run, device }, batch.reports.len());
        // A merger would save a run that pulses no packet.
        let (is_near, was_merged) =
            (batch.near && !batch.pulses, batch.was_merged && !batch.pulses);
        let is_merged = via != Via::Direct;
        let arrival = Arrival { from, is_near, is_merged, was_merged, delay, reports };
        if self.seating.on_batch(now, arrival) && !is_merged && batch.delay_us.is_some() {
            self.interval.sample(batch.run, delay);
        }
        if self.seating.inherits_crowd() {
            self.interval.widen();
        }
    }

    /// Once in each tick, adjusts the interval and rearranges the mergers.
    pub fn review(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        attached: &Attached,
        wakeups: &mut Wakeups,
    ) {
        if now < self.reviewed + TICK {
            return;
        }
        self.reviewed = now;
        self.interval.on_tick();
        for order in self.seating.review(now, self.interval.is_costly()) {
            tracing::debug!(?order, "arranging mergers");
            match order {
                Order::Appoint(Peer { run, device }) => {
                    attached.deliver(device, run, FromGrantor::Merge { run }, wakeups);
                }
                Order::Retire(merger) => drop(self.mergers.remove(&merger)),
                Order::Seat { member, merger } => {
                    let Some(address) = ledger.address_of(merger.device, merger.run) else {
                        continue;
                    };
                    let key = std::array::from_fn(|_| self.network.random() as u8);
                    self.tell(merger.run, ForMerger::Admit(member, key), wakeups);
                    let merger = Endpoint { device: merger.device, address: address.into() };
                    let seat = FromGrantor::Seat(Seat { run: member.run, merger, key });
                    attached.deliver(member.device, member.run, seat, wakeups);
                }
                Order::Unseat { member, merger } => {
                    self.tell(merger, ForMerger::Dismiss(member), wakeups)
                }
            }
        }
    }

    /// Returns whether `peer` was awaited as a merger.
    pub fn link(&mut self, peer: Peer, outbox: &Arc<Outbox<ForMerger>>) -> bool {
        let is_awaited = self.seating.on_linked(peer);
        self.mergers.extend(is_awaited.then(|| (peer.run, Link(outbox.clone(), peer.device))));
        is_awaited
    }

    pub fn unlink(&mut self, now: Instant, merger: RunId, outbox: &Arc<Outbox<ForMerger>>) {
        if self.mergers.get(&merger).is_some_and(|link| Arc::ptr_eq(&link.0, outbox)) {
            self.mergers.remove(&merger);
            self.seating.on_failure(now, merger);
        }
    }

    /// What is lost here, a member finds out when its merger hangs up.
    pub fn tell(&self, merger: RunId, message: ForMerger, wakeups: &mut Wakeups) {
        self.mergers.get(&merger).inspect(|link| _ = link.0.push(message, wakeups));
    }

    pub fn forget_unless(&mut self, exists: impl Fn(DeviceId, RunId) -> bool) {
        self.ways.retain(|(run, device), _| exists(*device, *run));
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.0.broken.notify_one();
    }
}
