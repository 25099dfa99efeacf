//! Agents, and when each reads how much. Times and sizes have random streams of their own, so that
//! budgets can be counted without drawing a single file or offset.

use std::collections::BTreeMap;

use countdown_model::limits::OPERATION_BYTES;

use super::{Agent, CapIndex, Plan, Spell};
use crate::random::{Random, Sizes};
use crate::scenario::Length;
use crate::{Micros, NEVER, micros};

/// The time and the size, before clipping, of each read of one agent.
#[derive(Clone, Debug)]
pub(super) struct Arrivals<'a> {
    agent: &'a Agent,
    offline: &'a [Spell],
    end: f64,
    burst: (Length<u32>, Random),
    gaps: Random,
    sizes: (Sizes, Random),
    /// The time of the current burst, and how many of its reads are still to come.
    now: f64,
    left: u32,
    /// The agent's rate in bursts a microsecond, and until when it holds.
    pace: (f64, f64),
}

impl Plan {
    pub(super) fn draw_agents(&mut self) {
        let mut dealt: BTreeMap<Vec<u32>, Vec<usize>> = BTreeMap::new();
        for (index, group) in self.scenario.agents.iter().enumerate() {
            let caps = self.caps_in(&group.caps);
            if micros(group.start_s) >= self.duration {
                self.unplayable.push(format!("agents[{index}] start after the load's end"));
            }
            let mut random = Random::new(self.scenario.seed, "agents", index as u64);
            let sharing = dealt.entry(self.devices_in(&group.on)).or_default();
            for number in 0..group.count as usize {
                let spread = group.in_step_ms.map_or(1.0, |ms| ms / 1e3);
                sharing.push(self.agents.len());
                self.agents.push(Agent {
                    group: index,
                    device: 0,
                    caps: vec![caps[number % caps.len()]],
                    rate: group.rate.0 + (group.rate.1 - group.rate.0) * random.unit(),
                    start: micros(group.start_s + spread * random.unit()),
                    reads: 0,
                    surges: Vec::new(),
                    lurk: None,
                });
            }
        }
        let mut random = Random::new(self.scenario.seed, "deal", 0);
        for (devices, mut agents) in dealt {
            random.shuffle(&mut agents);
            // With fewer agents than devices, a stride spreads them over the machines.
            let places = agents.len().min(devices.len());
            for (turn, agent) in agents.into_iter().enumerate() {
                self.agents[agent].device = devices[turn % places * devices.len() / places];
            }
        }
    }

    pub(super) fn arrivals(&self, index: u32) -> Arrivals<'_> {
        let (agent, group) = (&self.agents[index as usize], self.agent_group(index));
        let seed = self.scenario.seed;
        // Agents in step share one sequence of bursts.
        let stream = |own, shared| match group.in_step_ms {
            Some(_) => Random::new(seed, shared, agent.group as u64),
            None => Random::new(seed, own, index.into()),
        };
        let mut arrivals = Arrivals {
            agent,
            offline: &self.devices[agent.device as usize].offline,
            end: self.duration as f64,
            burst: (group.burst, stream("bursts", "bursts in step")),
            gaps: stream("gaps", "steps"),
            sizes: (Sizes::new(&group.read_kib), Random::new(seed, "sizes", index.into())),
            now: agent.start as f64,
            left: 0,
            pace: (0.0, 0.0),
        };
        if agent.rate > 0.0 {
            arrivals.begin_burst();
        }
        arrivals
    }

    /// The time and the cost of each read of an agent. Clipping can only make the cost lower.
    pub(super) fn costs(&self, agent: u32) -> impl Iterator<Item = (Micros, u64)> {
        self.arrivals(agent).map(|(at, size)| (at, size.div_ceil(OPERATION_BYTES.into())))
    }

    /// The capabilities whose supply a read under `cap` uses: itself, and while pooled, its parent.
    pub(crate) fn accounts(&self, cap: CapIndex) -> impl Iterator<Item = CapIndex> {
        std::iter::successors(Some(cap), |cap| {
            let cap = &self.caps[*cap as usize];
            cap.parent.filter(|_| cap.pooled)
        })
    }

    /// For each of `wanted` whose demand exceeds its supply, the scheduled time of the first read
    /// that a perfect system would refuse.
    pub(crate) fn dry_times(
        &self,
        wanted: impl IntoIterator<Item = CapIndex>,
    ) -> BTreeMap<CapIndex, Micros> {
        let short =
            |cap: &CapIndex| self.caps[*cap as usize].demand > self.caps[*cap as usize].supply;
        let mut readers: BTreeMap<CapIndex, Vec<(u32, CapIndex)>> =
            wanted.into_iter().filter(short).map(|cap| (cap, Vec::new())).collect();
        for (index, agent) in (0..).zip(&self.agents) {
            for &cap in &agent.caps {
                for account in self.accounts(cap) {
                    readers.entry(account).and_modify(|readers| readers.push((index, cap)));
                }
            }
        }
        let dry_time = |account: CapIndex, readers: Vec<(u32, CapIndex)>| {
            let mut costs = Vec::new();
            for (agent, cap) in readers {
                costs.extend(self.costs(agent).filter(|(at, _)| self.cap_at(agent, *at) == cap));
            }
            costs.sort_unstable();
            let mut spent = 0;
            let first = costs.into_iter().find(|(_, cost)| {
                spent += cost;
                spent > self.caps[account as usize].supply
            });
            first.map_or(NEVER, |(at, _)| at)
        };
        readers
            .into_iter()
            .map(|(account, readers)| (account, dry_time(account, readers)))
            .collect()
    }

    /// The capability that an agent uses at a time.
    pub fn cap_at(&self, agent: u32, at: Micros) -> CapIndex {
        let caps = &self.agents[agent as usize].caps;
        let begun = |cap: &CapIndex| self.caps[*cap as usize].job.is_none_or(|job| job.at <= at);
        caps[caps.partition_point(begun) - 1]
    }
}

impl Arrivals<'_> {
    /// Moves to the next burst of a Poisson stream whose rate changes at the edges of surges.
    fn advance(&mut self) {
        let mut due = self.gaps.exponential(1.0);
        while self.now < self.end {
            if self.now >= self.pace.1 {
                self.pace = (self.agent.rate / self.burst.0.mean() / 1e6, self.end);
                for surge in self.agent.surges.iter().filter(|surge| self.now < surge.to as f64) {
                    let begun = surge.from as f64 <= self.now;
                    self.pace.0 *= if begun { surge.factor } else { 1.0 };
                    self.pace.1 = self.pace.1.min(if begun { surge.to } else { surge.from } as f64);
                }
            }
            let (rate, until) = self.pace;
            if due < rate * (until - self.now) {
                self.now += due / rate;
                break;
            }
            due -= rate * (until - self.now);
            self.now = until;
        }
        self.begin_burst();
    }

    fn begin_burst(&mut self) {
        self.left = match self.burst.0 {
            Length::Single(reads) => reads,
            Length::Range(range) => self.burst.1.within(range),
        };
    }
}

impl Iterator for Arrivals<'_> {
    type Item = (Micros, u64);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if self.left == 0 {
                self.advance();
            }
            if self.now >= self.end {
                return None;
            }
            self.left -= 1;
            let at = self.now as Micros;
            while self.offline.first().is_some_and(|spell| spell.to <= at) {
                self.offline = &self.offline[1..];
            }
            if self.offline.first().is_none_or(|spell| at < spell.from) {
                return Some((at, self.sizes.0.draw(&mut self.sizes.1)));
            }
        }
    }
}
