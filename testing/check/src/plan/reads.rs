//! What each agent reads: its pattern, its choice of peer, and its stray requests.

use std::collections::BTreeMap;

use super::arrivals::Arrivals;
use super::{CapIndex, DeviceIndex, FileIndex, Plan, ShotIndex};
use crate::Micros;
use crate::random::{Random, Weights};
use crate::scenario::{AgentGroup, Length, Pattern, PeerChoice, Trick};

/// One read of the schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedRead {
    pub at: Micros,
    pub cap: CapIndex,
    pub file: FileIndex,
    pub offset: u64,
    /// Clipped at the end of the file, unless it strays. May exceed one operation.
    pub length: u32,
    /// With `peer = "rotate"`, the holder to ask.
    pub peer: Option<DeviceIndex>,
    /// It names a file out of scope, or a range past the end.
    pub stray: bool,
}

/// The reads of one agent in order of time, drawn as they are asked for.
#[derive(Clone, Debug)]
pub struct Reads<'a> {
    plan: &'a Plan,
    agent: u32,
    group: &'a AgentGroup,
    arrivals: Arrivals<'a>,
    random: Random,
    cap: Option<CapIndex>,
    /// For each set in the scope of `cap`: its shots, their popularity, and that of a shot's files.
    sets: Vec<(&'a [ShotIndex], Weights, Weights)>,
    /// The file being read, and the offset at which the last read ended.
    place: Option<(FileIndex, u64)>,
    /// If `run` is a range: the reads that remain of this run.
    run_left: u32,
    /// For `rotate`: the last turn taken on each shot.
    turns: BTreeMap<ShotIndex, usize>,
}

impl Plan {
    /// The schedule of one agent. It has no reads while the agent's device is offline.
    pub fn reads(&self, agent: u32) -> Reads<'_> {
        Reads {
            plan: self,
            agent,
            group: self.agent_group(agent),
            arrivals: self.arrivals(agent),
            random: Random::new(self.scenario.seed, "reads", agent.into()),
            cap: None,
            sets: Vec::new(),
            place: None,
            run_left: 0,
            turns: BTreeMap::new(),
        }
    }

    /// One small read from each holder of anything in a capability's scope: for `lurk`, and to
    /// cycle through for `overdraw`.
    pub fn priming_reads(&self, cap: CapIndex, at: Micros) -> Vec<PlannedRead> {
        let mut files = BTreeMap::new();
        for shot in self.caps[cap as usize].shots.iter().map(|shot| &self.shots[*shot as usize]) {
            files.extend(shot.holders.iter().map(|holder| (*holder, shot.files.start)));
        }
        let read = |(peer, file): (DeviceIndex, FileIndex)| {
            let length = self.files[file as usize].size.min(4096) as u32;
            PlannedRead { at, cap, file, offset: 0, length, peer: Some(peer), stray: false }
        };
        files.into_iter().map(read).collect()
    }

    /// A shot outside a capability's scope, if there is one: for the wider child of `overdraw`.
    pub fn shot_outside(&self, cap: CapIndex) -> Option<ShotIndex> {
        self.shot_outside_from(cap, 0)
    }

    fn shot_outside_from(&self, cap: CapIndex, start: ShotIndex) -> Option<ShotIndex> {
        let mut shots = (start..self.shots.len() as ShotIndex).chain(0..start);
        shots.find(|shot| self.caps[cap as usize].shots.binary_search(shot).is_err())
    }
}

impl Reads<'_> {
    fn take_up(&mut self, cap: CapIndex) {
        let plan = self.plan;
        let sets = plan.by_set(&plan.caps[cap as usize].shots).map(|shots| {
            let set = &plan.scenario.files[plan.shots[shots[0] as usize].set];
            (shots, plan.popularity(shots), Weights::zipf(0..set.per_shot, set.skew))
        });
        (self.cap, self.sets, self.place) = (Some(cap), sets.collect(), None);
    }

    /// Where a new run begins.
    fn choose(&mut self) -> (FileIndex, u64) {
        let (shots, popular_shots, popular_files) = &self.sets[self.random.index(self.sets.len())];
        let first =
            self.plan.shots[shots[popular_shots.draw(&mut self.random)] as usize].files.start;
        if self.group.pattern == Pattern::Heads {
            return (first, 0);
        }
        let file = first + popular_files.draw(&mut self.random) as FileIndex;
        (file, self.random.below(self.plan.files[file as usize].size))
    }

    /// The file and the offset of the next read, which would like `size` bytes.
    fn step(&mut self, size: u64) -> (FileIndex, u64) {
        let plan = self.plan;
        let file_ends = self.place.is_some_and(|(file, at)| at >= plan.files[file as usize].size);
        let leaves_file = file_ends && self.group.pattern == Pattern::Heads;
        let run_ends = self.run_ends(self.place.is_none() || leaves_file);
        let Some((file, offset)) = self.place else { return self.choose_and_scatter(size) };
        let files = &plan.shot_of(file).files;
        let next = Some(file + 1).filter(|next| files.contains(next));
        match self.group.pattern {
            Pattern::Heads if run_ends || file_ends => {
                next.map_or_else(|| self.choose(), |next| (next, 0))
            }
            _ if run_ends => self.choose_and_scatter(size),
            Pattern::Scatter => (file, self.scatter(file, size)),
            _ if file_ends => (next.unwrap_or(files.start), 0),
            _ => (file, offset),
        }
    }

    /// Whether the next read begins a new run by chance or by count. It may have to, `anyway`.
    fn run_ends(&mut self, anyway: bool) -> bool {
        match self.group.run {
            Length::Single(mean) => self.random.unit() * mean < 1.0,
            Length::Range(range) => {
                let ends = anyway || self.run_left == 0;
                self.run_left = if ends { self.random.within(range) } else { self.run_left } - 1;
                ends
            }
        }
    }

    fn choose_and_scatter(&mut self, size: u64) -> (FileIndex, u64) {
        let (file, offset) = self.choose();
        let scatters = self.group.pattern == Pattern::Scatter;
        (file, if scatters { self.scatter(file, size) } else { offset })
    }

    /// An offset that leaves room for the read, so that clipping does not thin the mix of sizes.
    fn scatter(&mut self, file: FileIndex, size: u64) -> u64 {
        self.random.below(self.plan.files[file as usize].size.saturating_sub(size) + 1)
    }

    fn stray(&mut self, read: &mut PlannedRead) {
        let plan = self.plan;
        let start = self.random.index(plan.shots.len()) as ShotIndex;
        match plan.shot_outside_from(read.cap, start).filter(|_| self.random.below(2) == 0) {
            Some(shot) => (read.file, read.offset) = (plan.shots[shot as usize].files.start, 0),
            None => read.offset += plan.files[read.file as usize].size + 1,
        }
        read.stray = true;
    }
}

impl Iterator for Reads<'_> {
    type Item = PlannedRead;

    fn next(&mut self) -> Option<PlannedRead> {
        let (at, size) = self.arrivals.next()?;
        let cap = self.plan.cap_at(self.agent, at);
        if self.cap != Some(cap) {
            self.take_up(cap);
        }
        let (file, offset) = self.step(size);
        let length = size.min(self.plan.files[file as usize].size - offset).min(u32::MAX.into());
        self.place = Some((file, offset + length));
        let length = length as u32;
        let mut read = PlannedRead { at, cap, file, offset, length, peer: None, stray: false };
        if self.group.tricks.contains(&Trick::Stray) && self.random.below(100) == 0 {
            self.stray(&mut read);
        }
        if self.group.peer == PeerChoice::Rotate {
            let shot = self.plan.files[read.file as usize].shot;
            let holders = &self.plan.shots[shot as usize].holders;
            let turn = self.turns.entry(shot).or_insert(self.agent as usize);
            *turn += 1;
            read.peer = Some(holders[*turn % holders.len()]);
        }
        Some(read)
    }
}
