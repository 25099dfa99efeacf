//! Which runs merge, and which send through each. No I/O and no clock of its own.
//!
//! All of this is policy. The leader judges a merger only by how its members' batches arrive: one
//! that they abandon, or that is much slower than the rest, is replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_model::{Backoff, DeviceId, RunId};
use tokio::time::Instant;

/// A merger has at most this many members, so that its own machine has packets to spare.
const MEMBERS: usize = 16;
/// With one merger there would be no other to compare it with, or to turn to.
const MIN_MERGERS: usize = 2;
/// A run that has sent no batch for this long gets no seat or post. After `FORGET` it loses them.
const IDLE: Duration = Duration::from_millis(100);
const FORGET: Duration = Duration::from_secs(10);
/// A run is busy from this many batches in a row, each sent soon after the last was answered, however
/// slow that answer was. Idle peers that greet a new leader neither need mergers nor make steady ones.
const BUSY_BATCHES: u32 = 5;
/// What one batch or report adds to a sum that loses one such part in each review.
const PARTS: u32 = 16;
/// Time enough to connect, and for a merger to show that it is slow.
const GRACE: Duration = Duration::from_millis(500);
/// Merging ends after `FORGET` with fewer batches a second than this, which most leaders can take.
const FEW_BATCHES: f64 = 8_000.0;
/// A merger is slow if its members' delay is this much over twice that at the median merger.
const SLOWER: Duration = Duration::from_millis(2);
/// How long a run goes without a seat after it has left one, and is the last choice for a post after it has failed.
const AFTER_LEAVING: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(60));
const AFTER_FAILING: Duration = Duration::from_secs(30);

/// When a leader appoints mergers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Merging {
    /// While it has more batches than it can take directly.
    #[default]
    WhenCrowded,
    /// Saves packets at a leader that is not crowded too, but costs each refill a second
    /// round trip. So it is only for tests and measurements. See `journal/mergers.md`.
    Always,
    /// Keeps peers from dialling each other, for tests that cut them off. At the full load the median
    /// read then waits ten times as long. See `journal/timing-mergers.md`.
    Never,
    /// The same, and busy peers pulse at any load. That saves packets, but costs most refills a second
    /// round trip. So it is only for tests. See `journal/one-packet-each-way.md`.
    Pulse,
}

/// What the leader must tell its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Appoint(Peer),
    /// Hang up on this merger, whose members then send directly.
    Retire(RunId),
    Seat {
        member: Peer,
        merger: Peer,
    },
    Unseat {
        member: RunId,
        merger: RunId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    pub run: RunId,
    pub device: DeviceId,
}

/// One batch that did not come through a follower.
pub struct Arrival {
    pub from: Peer,
    pub is_near: bool,
    pub is_merged: bool,
    /// Under the last leader.
    pub was_merged: bool,
    pub delay: Duration,
    pub reports: usize,
}

pub struct Seating {
    mode: Merging,
    /// Since when batches have been counted, and how many. `None` while nobody merges.
    merging: Option<(Instant, u32)>,
    few_batches: f64,
    /// Runs that came from the last leader's mergers, since they last counted as a crowd.
    inherited: usize,
    /// When merging last ended, and at how many batches a second.
    ended: Option<(Instant, f64)>,
    runs: BTreeMap<RunId, Run>,
    mergers: BTreeMap<RunId, Merger>,
    /// When each device last failed as a merger, in any of its runs.
    failed: BTreeMap<DeviceId, Instant>,
}

struct Run {
    device: DeviceId,
    heard: Instant,
    delay: Duration,
    /// Its batches in a row.
    streak: u32,
    /// When it was last heard while it was near and busy.
    eligible_at: Option<Instant>,
    /// Its batches and reports lately, in [`PARTS`].
    batches: u32,
    reports: u32,
    seat: Option<Seated>,
    /// The merger that it last left, until that retires.
    left: Option<RunId>,
    /// When it may have another seat.
    next_seat: Instant,
    backoff: Backoff,
}

#[derive(Clone, Copy)]
struct Seated {
    merger: RunId,
    since: Instant,
    /// Some batch has come that way.
    was_used: bool,
    /// A later one has not.
    is_left: bool,
}

struct Merger {
    is_linked: bool,
    /// When it was appointed, or last seen to be no slower than the rest.
    sound_at: Instant,
}

/// What one review finds at one merger.
#[derive(Default)]
struct Table {
    members: usize,
    leavers: usize,
    /// Of the members that are sending through it.
    delays: Vec<Duration>,
}

impl Seating {
    pub fn new(mode: Merging) -> Self {
        let (runs, mergers, failed) = Default::default();
        let (merging, few_batches, ended) = (None, FEW_BATCHES, None);
        Self { mode, merging, few_batches, inherited: 0, ended, runs, mergers, failed }
    }

    pub fn merger_of(&self, run: RunId) -> Option<RunId> {
        Some(self.runs.get(&run)?.seat?.merger)
    }

    /// Returns whether the run is busy.
    pub fn on_batch(&mut self, now: Instant, arrival: Arrival) -> bool {
        let Arrival { from, is_near, is_merged, was_merged, delay, reports } = arrival;
        let inherits = was_merged && !self.runs.contains_key(&from.run);
        self.inherited += usize::from(inherits);
        let run = self.runs.entry(from.run).or_insert_with(|| Run::new(from.device, now));
        let follows = now < run.heard + IDLE + 2 * delay;
        (run.heard, run.streak) = (now, if follows { run.streak.saturating_add(1) } else { 1 });
        if inherits {
            run.streak = BUSY_BATCHES;
        }
        run.delay = (7 * run.delay + delay) / 8;
        run.batches = run.batches.saturating_add(PARTS);
        run.reports = run.reports.saturating_add(PARTS * reports as u32);
        let is_busy = run.streak >= BUSY_BATCHES;
        if (is_near || is_merged || inherits) && (is_busy || self.mode == Merging::Always) {
            run.eligible_at = Some(now);
        }
        if let Some(seat) = &mut run.seat {
            seat.is_left |= !is_merged && (seat.was_used || now >= seat.since + GRACE);
            seat.was_used |= is_merged;
        }
        if let Some((_, batches)) = &mut self.merging {
            *batches = batches.saturating_add(1);
        }
        is_busy
    }

    /// Whether a merger's worth of runs have come from the last leader's mergers. True once for each.
    pub fn inherits_crowd(&mut self) -> bool {
        let is_crowd = self.inherited >= MEMBERS;
        self.inherited %= MEMBERS;
        is_crowd
    }

    /// An appointed merger has connected. Returns `false` if `peer` is not awaited.
    pub fn on_linked(&mut self, peer: Peer) -> bool {
        let is_own = self.runs.get(&peer.run).is_some_and(|run| run.device == peer.device);
        let merger = self.mergers.get_mut(&peer.run).filter(|_| is_own);
        merger.is_some_and(|merger| !std::mem::replace(&mut merger.is_linked, true))
    }

    /// A merger has failed, or its connection has ended.
    pub fn on_failure(&mut self, now: Instant, merger: RunId) {
        self.failed.extend(self.runs.get(&merger).map(|run| (run.device, now)));
        self.retire(merger);
    }

    /// To be called every few milliseconds while batches arrive.
    pub fn review(&mut self, now: Instant, is_crowded: bool) -> Vec<Order> {
        let mut orders = Vec::new();
        self.decide_whether_to_merge(now, is_crowded);
        let mut tables = self.take_stock(now, &mut orders);
        self.retire_unfit(now, &mut tables, &mut orders);
        if self.merging.is_some() {
            self.appoint(now, &mut orders);
            self.seat(now, &mut tables, &mut orders);
        }
        orders
    }

    fn decide_whether_to_merge(&mut self, now: Instant, is_crowded: bool) {
        let is_needed = match self.mode {
            Merging::WhenCrowded => is_crowded,
            mode => mode == Merging::Always,
        };
        match self.merging {
            _ if is_needed => {
                // If the crowd is back at once, this leader takes fewer batches than most.
                if let Some((at, rate)) = self.ended.take() {
                    self.few_batches = if now < at + FORGET { rate / 2.0 } else { FEW_BATCHES };
                }
                self.merging = Some((now, 0));
            }
            Some((since, batches)) if now >= since + FORGET => {
                let rate = f64::from(batches) / (now - since).as_secs_f64();
                self.ended = (rate < self.few_batches).then_some((now, rate));
                self.merging = self.ended.is_none().then_some((now, 0));
            }
            _ => {}
        }
    }

    /// Frees the seats of runs that have left or fallen idle, and counts the rest.
    fn take_stock(&mut self, now: Instant, orders: &mut Vec<Order>) -> BTreeMap<RunId, Table> {
        let mut tables: BTreeMap<_, _> =
            self.mergers.keys().map(|id| (*id, Table::default())).collect();
        self.runs.retain(|&member, run| {
            let is_known = now < run.heard + FORGET;
            run.batches -= run.batches.div_ceil(PARTS);
            run.reports -= run.reports.div_ceil(PARTS);
            if let Some(Seated { merger, since, .. }) =
                run.seat.take_if(|it| it.is_left || !is_known)
            {
                if now >= since + FORGET {
                    run.backoff.reset();
                }
                (run.left, run.next_seat) = (Some(merger), now + run.backoff.next_delay());
                orders.push(Order::Unseat { member, merger });
            }
            if let Some(table) = run.left.and_then(|merger| tables.get_mut(&merger)) {
                table.leavers += usize::from(is_known);
            }
            if let Some((seat, table)) =
                run.seat.and_then(|it| Some((it, tables.get_mut(&it.merger)?)))
            {
                table.members += 1;
                table
                    .delays
                    .extend((seat.was_used && now < run.heard + GRACE).then_some(run.delay));
            }
            is_known
        });
        tables
    }

    fn retire_unfit(
        &mut self,
        now: Instant,
        tables: &mut BTreeMap<RunId, Table>,
        orders: &mut Vec<Order>,
    ) {
        let mut delays: Vec<_> =
            tables.values_mut().filter_map(|it| median(&mut it.delays)).collect();
        let bearable = median(&mut delays).map(|usual| 2 * usual + SLOWER);
        tables.retain(|&id, table| {
            let merger = self.mergers.get_mut(&id).expect("each table is a merger's");
            if merger.is_linked && median(&mut table.delays) <= bearable {
                merger.sound_at = now;
            }
            if table.leavers > table.members || now >= merger.sound_at + GRACE {
                self.on_failure(now, id);
            } else if self.merging.is_none() || !self.runs.contains_key(&id) {
                self.retire(id);
            } else {
                return true;
            }
            orders.push(Order::Retire(id));
            false
        });
    }

    /// Takes the runs that serve least, among the steady ones: those that send at least half as many
    /// batches as the average seated run. A laptop that is read now and then would serve less still.
    fn appoint(&mut self, now: Instant, orders: &mut Vec<Order>) {
        let seated = self.runs.values().filter(|run| run.seat.is_some() || run.is_eligible(now));
        let (count, batches) =
            seated.fold((0, 0), |sum, run| (sum.0 + 1, sum.1 + run.batches as usize));
        self.failed.retain(|_, at| now < *at + AFTER_FAILING);
        while self.mergers.len() < (count / MEMBERS + 1).max(MIN_MERGERS) {
            let fit = self
                .runs
                .iter()
                .filter(|(id, run)| run.is_eligible(now) && !self.mergers.contains_key(id));
            let demerit = |run: &Run| {
                let is_unsteady = 2 * count * (run.batches as usize) < batches;
                (self.failed.get(&run.device), is_unsteady, run.reports)
            };
            let Some((&run, &Run { device, .. })) = fit.min_by_key(|(_, run)| demerit(run)) else {
                return;
            };
            self.mergers.insert(run, Merger { is_linked: false, sound_at: now });
            orders.push(Order::Appoint(Peer { run, device }));
        }
    }

    fn seat(&mut self, now: Instant, tables: &mut BTreeMap<RunId, Table>, orders: &mut Vec<Order>) {
        self.mergers.keys().for_each(|id| _ = tables.entry(*id).or_default());
        let waits = |run: &Run| run.seat.is_none() && run.is_eligible(now) && now >= run.next_seat;
        let waiting = self.runs.iter().filter(|(_, run)| waits(run)).map(|(id, _)| *id);
        for id in waiting.collect::<Vec<_>>() {
            let left = self.runs[&id].left;
            let open =
                tables.iter_mut().filter(|(id, it)| it.members < MEMBERS && Some(**id) != left);
            let Some((&merger, table)) = open.min_by_key(|(_, table)| table.members) else {
                continue;
            };
            table.members += 1;
            // A new merger's share waits for it. Left empty, it would give nothing to compare with.
            if !self.mergers[&merger].is_linked {
                continue;
            }
            let seat = Seated { merger, since: now, was_used: false, is_left: false };
            self.runs
                .entry(id)
                .and_modify(|run| (run.seat, run.delay) = (Some(seat), Duration::ZERO));
            let [member, merger] =
                [id, merger].map(|run| Peer { run, device: self.runs[&run].device });
            orders.push(Order::Seat { member, merger });
        }
    }

    fn retire(&mut self, merger: RunId) {
        self.mergers.remove(&merger);
        for run in self.runs.values_mut() {
            run.seat.take_if(|seat| seat.merger == merger);
            run.left.take_if(|left| *left == merger);
        }
    }
}

impl Run {
    fn new(device: DeviceId, now: Instant) -> Self {
        Self {
            device,
            heard: now,
            delay: Duration::ZERO,
            streak: 0,
            eligible_at: None,
            batches: 0,
            reports: 0,
            seat: None,
            left: None,
            next_seat: now,
            backoff: AFTER_LEAVING,
        }
    }

    fn is_eligible(&self, now: Instant) -> bool {
        self.eligible_at.is_some_and(|at| now < at + IDLE)
    }
}

/// The lower of the middle two, if there are two.
fn median(delays: &mut [Duration]) -> Option<Duration> {
    let middle = delays.len().checked_sub(1)? / 2;
    Some(*delays.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests;
