//! Agents, peers, mergers and the leader, joined by one queue of events.

mod reads;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::iter::Peekable;
use std::time::Duration;

use anyhow::Result;
use countdown_allocator::Allocator;
use countdown_budget::{Budget, BudgetStats, Leaf, Time, Unit};
use countdown_check::plan::{CapIndex, DeviceIndex, Reads, ShotIndex};
use countdown_check::{Plan, SECOND};
use countdown_model::check::{Check, Checked};
use countdown_model::refill::{Batch, Notice, Pace};
use countdown_model::{DeviceId, RunId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slab::Slab;

use super::leader::Leader;
use super::{Args, Tally, Waits};
use reads::Read;

/// As a leader with mergers spaces its entries.
const BETWEEN_ENTRIES: Duration = Duration::from_millis(1);
/// A check waits half of the time between a busy grantor's rounds.
const UNTIL_ROUND: Duration = Duration::from_micros(500);
const MAX_UNCOMMITTED: usize = 16;
const ONE_SECOND: Duration = Duration::from_micros(SECOND);

pub struct World<'a> {
    pub waits: Waits,
    pub reads: Tally,
    pub fetches: Tally,
    /// How many the leader has sent.
    pub notices: u64,
    plan: &'a Plan,
    args: &'a Args,
    now: Time,
    /// Each event's time, its number in the order of making, and its place in `events`.
    queue: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Slab<Event>,
    made: u64,
    random: StdRng,
    agents: Vec<Agent<'a>>,
    leaves: HashMap<CapIndex, Leaf>,
    /// Where each capability reads each shot, or all of them.
    choices: HashMap<(CapIndex, Option<ShotIndex>), usize>,
    /// Each capability's, if it has several.
    depots: HashMap<CapIndex, Vec<usize>>,
    /// When readers leave the peers that have frozen.
    noticed_at: Time,
    peers: Vec<Peer>,
    by_device: HashMap<DeviceIndex, usize>,
    by_run: HashMap<RunId, usize>,
    mergers: Vec<Merger>,
    leader: Leader,
    leader_free_at: Time,
    uncommitted: usize,
    last_commit: Time,
}

enum Event {
    Reads(usize),
    Arrives(usize, Read),
    Sent(usize, Read, Unit),
    Freeze,
    Noticed,
    FailsOver(Read),
    Timer(usize),
    AtMerger(usize, Batch),
    /// With the merger that awaits the answer.
    AtLeader(Vec<(usize, Batch)>, Option<usize>),
    Answered(usize),
    AtPeer(usize, Notice),
    Checked(usize, Check),
    EntryDue,
    Committed,
    IdleDue,
    LeftoversDue,
}

struct Agent<'a> {
    reads: Peekable<Reads<'a>>,
    last_visit: Option<(usize, Leaf)>,
}

struct Peer {
    device: DeviceId,
    budget: Budget<Read>,
    /// Its own, by the peer that it fetches from.
    fetch_leaves: Vec<Leaf>,
    is_frozen: bool,
    timer: Option<Time>,
    /// When it has sent all that it has a unit for, and when a plain server would have sent all.
    free_at: Time,
    plain_free_at: Time,
    link: Link,
}

#[derive(Default)]
struct Merger {
    waiting: Vec<(usize, Batch)>,
    awaits_answer: bool,
    link: Link,
}

/// When the last message arrives in each direction, since none overtakes another.
#[derive(Default)]
struct Link {
    up: Time,
    down: Time,
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, args: &'a Args) -> Result<Self> {
        let mut leader =
            Leader::new(Duration::from_secs_f64(plan.scenario.grantors.fsync_ms / 1e3))?;
        let (mut peers, mut by_device, mut by_run) = (Vec::new(), HashMap::new(), HashMap::new());
        let round_trip = Duration::from_micros(2 * args.one_way_us);
        for (index, _) in (0..).zip(&plan.devices).filter(|(_, it)| !it.shots.is_empty()) {
            let (device, run) = leader.add_peer(peers.len())?;
            let mut budget = Budget::new(run, 4 * round_trip);
            if !args.no_reserves {
                budget = budget.with_reserves();
            }
            budget.resynchronise(Time::ZERO, Some(round_trip));
            by_device.insert(index, peers.len());
            by_run.insert(run, peers.len());
            let (fetch_leaves, is_frozen, timer, free_at, plain_free_at, link) = Default::default();
            peers.push(Peer {
                device,
                budget,
                fetch_leaves,
                is_frozen,
                timer,
                free_at,
                plain_free_at,
                link,
            });
        }
        let sources = peers.len();
        for peer in peers.iter_mut().filter(|_| args.misses > 0) {
            peer.fetch_leaves = leader.grant_fetches(peer.device, sources)?;
        }
        let caps = plan.agents.iter().flat_map(|agent| &agent.caps);
        let leaves = caps.map(|cap| Ok((*cap, leader.grant()?))).collect::<Result<_>>()?;
        let agent = |index| Agent { reads: plan.reads(index).peekable(), last_visit: None };
        let mergers = if args.members > 0 { peers.len().div_ceil(args.members) } else { 0 };
        let mut world = Self {
            waits: Waits::default(),
            reads: Tally::default(),
            fetches: Tally::default(),
            notices: 0,
            plan,
            args,
            now: Time::ZERO,
            queue: BinaryHeap::new(),
            events: Slab::new(),
            made: 0,
            random: StdRng::seed_from_u64(plan.scenario.seed),
            agents: (0..plan.agents.len() as u32).map(agent).collect(),
            leaves,
            choices: HashMap::new(),
            depots: HashMap::new(),
            noticed_at: Time::MAX,
            peers,
            by_device,
            by_run,
            mergers: std::iter::repeat_with(Merger::default).take(mergers).collect(),
            leader,
            leader_free_at: Time::ZERO,
            uncommitted: 0,
            last_commit: Time::ZERO,
        };
        (0..world.peers.len()).for_each(|peer| world.poll_peer(peer));
        (0..world.agents.len()).for_each(|agent| world.send_reads(agent));
        world.at(Time::ZERO, Event::EntryDue);
        world.at(Time::ZERO, Event::IdleDue);
        world.at(Time::ZERO, Event::LeftoversDue);
        args.freeze_at.into_iter().for_each(|at| world.at(Duration::from_secs(at), Event::Freeze));
        Ok(world)
    }

    /// Plays the reads that are due before `end`, and gives them their time to finish.
    pub fn play_until(&mut self, end: Time) {
        let last = end + Duration::from_micros(self.plan.give_up);
        while let Some(Reverse((now, _, key))) = self.queue.pop().filter(|next| next.0.0 < last) {
            self.now = now;
            match self.events.remove(key) {
                Event::Reads(_) if now >= end => {}
                event => self.handle(event),
            }
        }
        let ended = self.waits.ours.count();
        self.waits.ours.add_misses(self.waits.plain.count() - ended);
    }

    pub fn stats(&self) -> impl Iterator<Item = &BudgetStats> {
        self.peers.iter().map(|peer| peer.budget.stats())
    }

    fn handle(&mut self, event: Event) {
        let now = self.now;
        let pause =
            self.args.pause_at.map(|at| Duration::from_secs(at)..Duration::from_secs(at + 1));
        if let Some(pause) = pause.filter(|pause| pause.contains(&now))
            && matches!(event, Event::AtLeader(..) | Event::EntryDue | Event::Committed)
        {
            return self.at(pause.end, event);
        }
        match event {
            Event::Reads(agent) => self.send_reads(agent),
            Event::Arrives(peer, read) => {
                self.take_unit(peer, read);
                self.poll_peer(peer);
            }
            Event::Freeze => self.freeze(),
            Event::Noticed => (self.choices, self.depots) = Default::default(),
            Event::FailsOver(read) => self.pass_on(read),
            Event::Sent(peer, read, unit) => {
                self.on_sent(read);
                self.peers[peer].budget.spend(now, unit);
                self.poll_peer(peer);
            }
            Event::Timer(peer) => {
                if self.peers[peer].timer.take_if(|at| *at <= now).is_some() {
                    self.poll_peer(peer);
                }
            }
            Event::AtMerger(peer, batch) => {
                let merger = peer % self.mergers.len();
                self.mergers[merger].waiting.push((peer, batch));
                self.start_round(merger);
            }
            Event::AtLeader(batches, merger) => self.decide(&batches, merger),
            Event::Answered(merger) => {
                self.mergers[merger].awaits_answer = false;
                self.start_round(merger);
            }
            Event::AtPeer(peer, notice) => {
                self.peers[peer].budget.handle_notice(now, notice);
                self.poll_peer(peer);
            }
            Event::Checked(peer, Check { run, number }) => {
                let (gap_us, stopped) = (self.args.check_gap_us, Some(Vec::new()));
                self.peers[peer]
                    .budget
                    .handle_checked(now, Checked { run, number, gap_us, stopped });
                self.poll_peer(peer);
            }
            Event::EntryDue => self.send_entry(),
            Event::Committed => {
                self.uncommitted -= 1;
                self.leader.allocator.on_commit(&mut self.leader.out);
                self.send_notices(0, None);
            }
            Event::IdleDue => {
                self.leader.allocator.release_idle(&mut self.leader.out);
                self.send_notices(0, None);
                self.at(now + ONE_SECOND, Event::IdleDue);
            }
            Event::LeftoversDue => {
                self.leader.allocator.offer_leftovers(&mut self.leader.out);
                self.send_notices(0, None);
                self.at(now + Allocator::LEFTOVERS, Event::LeftoversDue);
            }
        }
    }

    fn poll_peer(&mut self, index: usize) {
        if self.peers[index].is_frozen {
            return;
        }
        while let Some(batch) = self.peers[index].budget.poll_batch(self.now) {
            let arrival = self.now + self.one_way();
            let arrival = in_order(&mut self.peers[index].link.up, arrival);
            match self.mergers.is_empty() {
                true => self.at(arrival, Event::AtLeader(vec![(index, batch)], None)),
                false => self.at(arrival, Event::AtMerger(index, batch)),
            }
        }
        if let Some(check) = self.peers[index].budget.poll_check(self.now) {
            let two_round_trips: Duration = (0..4).map(|_| self.one_way()).sum();
            self.at(self.now + UNTIL_ROUND + two_round_trips, Event::Checked(index, check));
        }
        while let Some((read, taken)) = self.peers[index].budget.poll_woken() {
            self.serve(index, read, taken);
        }
        let peer = &mut self.peers[index];
        if let Some(at) = peer.budget.poll_timeout()
            && peer.timer.is_none_or(|set| at < set)
        {
            peer.timer = Some(at);
            self.at(at, Event::Timer(index));
        }
    }

    fn start_round(&mut self, index: usize) {
        let merger = &mut self.mergers[index];
        if !merger.awaits_answer && !merger.waiting.is_empty() {
            merger.awaits_answer = true;
            let round = Event::AtLeader(std::mem::take(&mut merger.waiting), Some(index));
            let arrival = self.now + self.one_way();
            self.at(arrival, round);
        }
    }

    fn decide(&mut self, batches: &[(usize, Batch)], merger: Option<usize>) {
        for (peer, batch) in batches {
            self.leader.allocator.refill(self.peers[*peer].device, batch, &mut self.leader.out);
        }
        self.send_notices(batches.iter().map(|(_, batch)| batch.reports.len()).sum(), merger);
    }

    /// Sends the leader's notices once it has had the time for them, and for so many `reports`.
    fn send_notices(&mut self, reports: usize, answered: Option<usize>) {
        let notices = std::mem::take(&mut self.leader.out);
        self.notices += notices.len() as u64;
        let work = Duration::from_nanos(self.args.report_ns * (reports + notices.len()) as u64);
        self.leader_free_at = self.leader_free_at.max(self.now) + work;
        let leaves_at = self.leader_free_at;
        // One packet has all that goes through one merger.
        let mut at_mergers = HashMap::new();
        let mut at_merger = |world: &mut Self, merger: usize| {
            *at_mergers.entry(merger).or_insert_with(|| {
                let arrival = leaves_at + world.one_way();
                in_order(&mut world.mergers[merger].link.down, arrival)
            })
        };
        for (_, mut notice) in notices {
            let (peer, mut from) = (self.by_run[&notice.run], leaves_at);
            if let Some(merger) = peer.checked_rem(self.mergers.len()) {
                (from, notice.pace) = (at_merger(self, merger), Pace::Merged);
            }
            let arrival = from + self.one_way();
            let arrival = in_order(&mut self.peers[peer].link.down, arrival);
            self.at(arrival, Event::AtPeer(peer, notice));
        }
        if let Some(merger) = answered {
            let arrival = at_merger(self, merger);
            self.at(arrival, Event::Answered(merger));
        }
    }

    fn send_entry(&mut self) {
        let leaves_at = self.leader_free_at.max(self.now);
        if self.uncommitted < MAX_UNCOMMITTED && self.leader.allocator.take_entry().is_some() {
            self.uncommitted += 1;
            let arrival = leaves_at + self.one_way();
            let acknowledged = self.leader.synced_at(arrival) + self.one_way();
            let acknowledged = in_order(&mut self.last_commit, acknowledged);
            self.at(acknowledged, Event::Committed);
        }
        self.at(self.now + BETWEEN_ENTRIES, Event::EntryDue);
    }

    fn one_way(&mut self) -> Duration {
        let jitter = -(1.0 - self.random.random::<f64>()).ln() * self.args.jitter_us as f64;
        Duration::from_micros(self.args.one_way_us + jitter as u64)
    }

    fn at(&mut self, time: Time, event: Event) {
        self.made += 1;
        self.queue.push(Reverse((time.max(self.now), self.made, self.events.insert(event))));
    }
}

/// Holds a message back until the `last` one has arrived.
fn in_order(last: &mut Time, arrival: Time) -> Time {
    *last = arrival.max(*last);
    *last
}
