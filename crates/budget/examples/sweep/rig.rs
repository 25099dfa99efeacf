//! Plays a plan's reads as discrete events.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use countdown_budget::{Budget, BudgetStats, Leaf, Policy, Taken, Time};
use countdown_check::plan::PlannedRead;
use countdown_check::{Histogram, Plan};
use countdown_model::refill::{Batch, Notice};

use crate::grantor::Grantor;

/// What a leaf's reads must wait, well after peers went dark, for it to count as starved.
const STARVED: Duration = Duration::from_millis(500);
/// From an agent to a peer, or back. Waits leave out the one round trip that every read takes.
const HOP: Duration = Duration::from_micros(500);

const STALL: Duration = Duration::from_secs(1);
/// A read that has waited this long is part of a backlog.
const BACKLOGGED: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
pub struct Setting {
    pub round_trip: Duration,
    /// How long the grantors take over each batch, one at a time.
    pub batch_cost: Duration,
    /// And over each report in it, and each push that it causes.
    pub report_cost: Duration,
    /// Whether they stop for a second when the warm-up ends.
    pub stall: bool,
    pub policy: Policy,
    /// How long before each run its agent announces it.
    pub lead: Option<Duration>,
    /// Whether 30% of the peers freeze when the warm-up ends. Agents turn to others at once.
    pub dark: bool,
}

#[derive(Default)]
pub struct Figures {
    pub waits: Histogram,
    pub stats: BudgetStats,
    /// Units out for each leaf in mid-run: what a revocation's receipt would say, on average.
    pub leak: f64,
    pub starved: usize,
    /// How long after a stall the last backlogged read ended.
    pub backlog: Option<Duration>,
}

enum Event {
    Read(Leaf),
    Announce(Leaf, u8),
    Batch(Batch),
    Notice(Notice),
    Timer,
}

pub struct Rig {
    setting: Setting,
    now: Time,
    warmup: Time,
    /// By time and order of making, each with its peer.
    events: BTreeMap<(Time, u64), (usize, Event)>,
    made: u64,
    grantor: Grantor,
    busy_until: Time,
    peers: Vec<(Budget<(Time, Leaf)>, Time)>,
    waits: Histogram,
    starved: BTreeSet<[u8; 8]>,
    backlogged_at: Time,
}

impl Rig {
    pub fn play(plan: &Plan, setting: Setting) -> Figures {
        let mut grantor = Grantor::new();
        let peers = (0..crate::PEERS as u8)
            .map(|index| (Budget::new(grantor.add_peer(index), setting.policy), Time::MAX))
            .collect();
        let leaves: Vec<Leaf> = plan.agents.iter().map(|_| grantor.grant(1 << 30)).collect();
        let mut rig = Self {
            setting,
            now: Time::ZERO,
            warmup: Time::from_micros(plan.warmup),
            events: BTreeMap::new(),
            made: 0,
            grantor,
            busy_until: Time::ZERO,
            peers,
            waits: Histogram::default(),
            starved: BTreeSet::new(),
            backlogged_at: Time::ZERO,
        };
        (0..).zip(&leaves).for_each(|(agent, leaf)| rig.schedule(plan, agent, *leaf));
        rig.pass_until(rig.warmup);
        if setting.stall {
            rig.busy_until = rig.warmup + STALL;
        }
        let out: u64 = leaves.iter().map(|leaf| rig.grantor.units(leaf.cap).outstanding).sum();
        rig.pass_until(Time::from_micros(plan.duration) * 3);
        let mut stats = BudgetStats::default();
        for own in rig.peers.iter().map(|(budget, _)| budget.stats()) {
            stats.served += own.served;
            stats.waited += own.waited;
            stats.refills += own.refills;
            stats.reports += own.reports;
            stats.batches += own.batches;
        }
        let leak = out as f64 / leaves.len() as f64;
        let backlog = setting.stall.then(|| rig.backlogged_at.saturating_sub(rig.warmup + STALL));
        Figures { waits: rig.waits, stats, leak, starved: rig.starved.len(), backlog }
    }

    fn schedule(&mut self, plan: &Plan, agent: u32, leaf: Leaf) {
        let reads: Vec<PlannedRead> = plan.reads(agent).collect();
        for run in reads.chunk_by(|one, next| one.file == next.file).flat_map(|run| run.chunks(255))
        {
            let holders = &plan.shot_of(run[0].file).holders;
            let first = holders[agent as usize % holders.len()] as usize;
            let count = self.peers.len();
            let choose = |rig: &Self, at| {
                let mut turns = (first..first + count).map(|peer| peer % count);
                turns.find(|peer| !rig.is_dark(*peer, at)).expect("most peers stay")
            };
            if let Some(lead) = self.setting.lead {
                let at = Time::from_micros(run[0].at).saturating_sub(lead) + HOP;
                self.add(at, choose(self, at), Event::Announce(leaf, run.len() as u8));
            }
            for at in run.iter().map(|read| Time::from_micros(read.at)) {
                self.add(at + HOP, choose(self, at), Event::Read(leaf));
            }
        }
    }

    fn is_dark(&self, peer: usize, at: Time) -> bool {
        self.setting.dark && at >= self.warmup && peer % 10 < 3
    }

    fn add(&mut self, at: Time, peer: usize, event: Event) {
        self.made += 1;
        self.events.insert((at, self.made), (peer, event));
    }

    fn pass_until(&mut self, end: Time) {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 < end) {
            let ((now, _), (peer, event)) = next.remove_entry();
            self.now = now;
            if matches!(event, Event::Batch(_)) || !self.is_dark(peer, now) {
                self.handle(peer, event);
            }
        }
    }

    fn handle(&mut self, peer: usize, event: Event) {
        let (now, arrival) = (self.now, self.now + self.setting.round_trip / 2);
        let (budget, timer) = &mut self.peers[peer];
        match event {
            Event::Read(leaf) => {
                if let Some(taken) = budget.take(now, leaf, || (now, leaf)) {
                    self.finish(peer, (now, leaf), taken);
                }
            }
            Event::Announce(leaf, reads) => drop(budget.announce(now, leaf, reads)),
            Event::Notice(notice) => budget.handle_notice(now, notice),
            Event::Batch(batch) => {
                self.grantor.refill(peer, &batch);
                for (to, notice) in self.grantor.notices() {
                    if notice.answers.is_none() {
                        self.busy_until += self.setting.report_cost * notice.updates.len() as u32;
                    }
                    self.add(arrival, to, Event::Notice(notice));
                }
                return;
            }
            Event::Timer if *timer != now => return,
            Event::Timer => {
                *timer = Time::MAX;
                if let Some(batch) = budget.poll_batch(now) {
                    let Setting { batch_cost, report_cost, .. } = self.setting;
                    let cost = batch_cost + report_cost * batch.reports.len() as u32;
                    self.busy_until = self.busy_until.max(arrival) + cost;
                    self.add(self.busy_until, peer, Event::Batch(batch));
                }
            }
        }
        while let Some((read, taken)) = self.peers[peer].0.poll_woken() {
            self.finish(peer, read, taken);
        }
        let (budget, timer) = &mut self.peers[peer];
        if let Some(at) = budget.poll_timeout().map(|at| at.max(now)).filter(|at| at < timer) {
            *timer = at;
            self.add(at, peer, Event::Timer);
        }
    }

    fn finish(&mut self, peer: usize, (since, leaf): (Time, Leaf), taken: Taken) {
        let wait =
            taken.map(|unit| self.peers[peer].0.spend(self.now, unit)).map(|()| self.now - since);
        if since >= self.warmup + 2 * STARVED && !wait.as_ref().is_ok_and(|wait| *wait < STARVED) {
            self.starved.insert(leaf.cap.0);
        }
        if !wait.as_ref().is_ok_and(|wait| *wait < BACKLOGGED) {
            self.backlogged_at = self.now;
        }
        match wait {
            _ if since < self.warmup => {}
            Ok(wait) => self.waits.add(wait.as_micros() as u64, 1),
            Err(_) => self.waits.add_misses(1),
        }
    }
}
