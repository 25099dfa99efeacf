//! Turns the scenario's rules for events into occurrences, and makes their picks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::tree::Jobs;
use super::{Action, CapIndex, Event, Node, Plan, Surge, Targets};
use crate::random::Random;
use crate::record::FaultKind;
use crate::scenario::{EventRule, Names, Order, Verb};
use crate::{Micros, NEVER, micros};

/// One time at which a rule applies.
#[derive(Clone, Copy, Debug)]
pub(super) struct Occurrence {
    at: Micros,
    rule: usize,
    /// Tells it from every other, and seeds its pick.
    number: usize,
    /// The number of the revocation that it waits for, and for how long.
    after: Option<(usize, Micros)>,
}

/// Operations scheduled on or below each capability, and on each device as a reader or a peer.
struct Load {
    caps: Vec<u64>,
    devices: Vec<f64>,
}

impl Plan {
    /// Every occurrence within the load, by time. A rule with `after` follows each occurrence of the
    /// revocation that it names.
    pub(super) fn occurrences(&mut self) -> Vec<Occurrence> {
        let rules = &self.scenario.events;
        let mut all: Vec<Occurrence> = Vec::new();
        let mut pending: Vec<(usize, Option<Occurrence>)> = (0..rules.len())
            .filter(|rule| rules[*rule].after.is_none())
            .map(|r| (r, None))
            .collect();
        pending.reverse();
        while let Some((index, cause)) = pending.pop() {
            let (rule, base) = (&rules[index], cause.map_or(0, |cause| cause.at));
            let last = rule.until_s.map_or(NEVER, micros);
            let next = |delay: &Micros| rule.every_s.map(|every| delay + micros(every).max(1));
            let delays = std::iter::successors(Some(micros(rule.at_s)), next);
            for delay in delays.take_while(|delay| *delay <= last && base + delay < self.duration) {
                let after = cause.map(|cause| (cause.number, delay));
                let occurrence =
                    Occurrence { at: base + delay, rule: index, number: all.len(), after };
                all.push(occurrence);
                // Only later rules follow, so that no circle of rules goes on for ever.
                let follows = |other: &usize| {
                    rule.id.is_some()
                        && rules[*other].after == rule.id
                        && (cause.is_none() || *other > index)
                };
                pending
                    .extend((0..rules.len()).rev().filter(follows).map(|r| (r, Some(occurrence))));
            }
        }
        let unused = (0..rules.len()).filter(|rule| all.iter().all(|other| other.rule != *rule));
        self.unplayable
            .extend(unused.map(|rule| format!("events[{rule}] never falls within the load")));
        all.sort_by_key(|occurrence| occurrence.at);
        all
    }

    pub(super) fn draw_surges(&mut self, occurrences: &[Occurrence]) {
        for occurrence in occurrences {
            let rule = self.scenario.events[occurrence.rule].clone();
            let (Verb::Surge, Some(factor)) = (rule.verb, rule.value) else { continue };
            if rule.after.is_some() {
                self.note(occurrence, "is timed from when its revocation is due, not acknowledged");
            }
            let agents = self.agents_named(&rule.target);
            let rate = |agent: u32| (self.agents[agent as usize].rate * 1e3) as u64;
            let (from, lasts) = (occurrence.at, rule.for_s.map_or(NEVER, micros));
            for agent in self.pick(occurrence, agents.len(), agents, rate) {
                self.agents[agent as usize].surges.push(Surge { from, to: from + lasts, factor });
            }
        }
    }

    /// Picks capabilities by their place in the tree; [`Self::add_jobs`] then finds the job.
    pub(super) fn draw_events(&mut self, occurrences: &[Occurrence], jobs: &Jobs) {
        let load = self.load(jobs);
        let mut faulty_until = BTreeMap::new();
        let mut positions = BTreeMap::new();
        for occurrence in occurrences {
            let rule = self.scenario.events[occurrence.rule].clone();
            let action = match self.fault_kind(&rule) {
                Some(kind) => self.draw_fault(occurrence, kind, &load, &mut faulty_until),
                None if rule.verb == Verb::Surge => continue,
                None if rule.verb == Verb::Slow => {
                    self.draw_slowing(occurrence, &rule, &load);
                    continue;
                }
                None => self.draw_caps(occurrence, &rule, &load),
            };
            if matches!(&action, Action::Revoke(caps) | Action::Overdraw(caps) if caps.is_empty())
                || matches!(&action, Action::Fault { targets: Targets::Known(t), .. } if t.is_empty())
            {
                self.note(occurrence, "sometimes finds nothing left to pick");
            }
            positions.insert(occurrence.number, self.events.len());
            let after = occurrence.after.map(|(number, delay)| (positions[&number], delay));
            self.events.push(Event { at: occurrence.at, after, action });
        }
        for index in 0..self.caps.len() {
            let dooms = self.lineage(index as CapIndex).take(2);
            self.caps[index].doomed = dooms.filter_map(|cap| self.caps[cap as usize].doomed).min();
        }
    }

    fn draw_slowing(&mut self, occurrence: &Occurrence, rule: &EventRule, load: &Load) {
        let (from, factor) = (occurrence.at, rule.value.unwrap_or(1.0));
        let to = from + rule.for_s.map_or(NEVER, micros);
        let mut devices = self.devices_in(&rule.target);
        let all = devices.len();
        let is_free = |it: &u32| self.devices[*it as usize].slow.iter().all(|it| it.to <= from);
        devices.retain(|device| rule.overlap || is_free(device));
        for device in self.pick(occurrence, all, devices, |it| load.devices[it as usize] as u64) {
            self.devices[device as usize].slow.push(Surge { from, to, factor });
        }
    }

    fn draw_caps(&mut self, occurrence: &Occurrence, rule: &EventRule, load: &Load) -> Action {
        let mut caps = self.caps_named(&rule.target);
        caps.retain(|cap| self.is_made_first(*cap));
        caps.retain(|cap| self.lineage(*cap).all(|up| self.caps[up as usize].doomed.is_none()));
        let caps = self.pick(occurrence, caps.len(), caps, |cap| load.caps[cap as usize]);
        if rule.verb == Verb::Overdraw {
            return Action::Overdraw(caps);
        }
        caps.iter().for_each(|cap| self.caps[*cap as usize].doomed = Some(occurrence.at));
        Action::Revoke(caps)
    }

    fn draw_fault(
        &self,
        occurrence: &Occurrence,
        mut kind: FaultKind,
        load: &Load,
        faulty_until: &mut BTreeMap<Node, Micros>,
    ) -> Action {
        let (rule, at) = (&self.scenario.events[occurrence.rule], occurrence.at);
        let lasts = rule.for_s.map(micros).or(kind.crashes().then_some(0));
        if rule.target.has("merger") || rule.target.has("mergers") {
            let targets = Targets::Mergers { all: rule.target.has("mergers") };
            return Action::Fault { kind, targets, lasts };
        }
        let mut nodes = self.nodes_named(&rule.target);
        let all = nodes.len();
        if rule.order == Order::Busiest && rule.target.0 == ["grantors"] {
            let count = rule.pick.map_or(all, |pick| pick.of(all));
            let targets = Targets::BusiestGrantors { count, overlap: rule.overlap };
            return Action::Fault { kind, targets, lasts };
        }
        let offline = |node: &Node| match node {
            Node::Device(device) => {
                self.devices[*device as usize].offline.iter().any(|s| (s.from..s.to).contains(&at))
            }
            Node::Grantor(_) => false,
        };
        let faulty = |node: &Node| faulty_until.get(node).is_some_and(|until| at < *until);
        nodes.retain(|node| rule.overlap || !(faulty(node) || offline(node)));
        // A liar runs altered code and a clone runs the real program, so no device plays both.
        for event in &self.events {
            if let Action::Fault { kind: other, targets: Targets::Known(taken), .. } = &event.action
                && matches!(
                    (&kind, other),
                    (FaultKind::Lie, FaultKind::Clone) | (FaultKind::Clone, FaultKind::Lie)
                )
            {
                nodes.retain(|node| !taken.contains(node));
            }
        }
        let nodes = self.pick(occurrence, all, nodes, |node| match node {
            Node::Device(device) => load.devices[device as usize] as u64,
            Node::Grantor(_) => 0,
        });
        // Damage and a clock's jump are over at once, though their effects stay.
        let instant = matches!(kind, FaultKind::Corrupt { .. } | FaultKind::Clock { .. });
        for node in &nodes {
            let until = faulty_until.entry(*node).or_default();
            *until = (at + lasts.unwrap_or(if instant { 0 } else { NEVER }).max(1)).max(*until);
        }
        if let FaultKind::Cut { from: Some(others), .. } = &mut kind {
            others.retain(|other| nodes.binary_search(other).is_err());
        }
        Action::Fault { kind, targets: Targets::Known(nodes), lasts }
    }

    fn fault_kind(&self, rule: &EventRule) -> Option<FaultKind> {
        let stretch = if rule.verb == Verb::OldDisk { self.scenario.stretch } else { 1.0 };
        let from = rule.from.as_ref().filter(|names| !names.has("all"));
        let from = from.map(|names| self.nodes_named(names));
        FaultKind::of(rule.verb, rule.value.unwrap_or_default() * stretch, from, rule.one_way)
    }

    /// The rule's pick from `free`, sorted. A percentage is of `all`.
    fn pick<T: Copy + Ord>(
        &self,
        occurrence: &Occurrence,
        all: usize,
        mut free: Vec<T>,
        load: impl Fn(T) -> u64,
    ) -> Vec<T> {
        let rule = &self.scenario.events[occurrence.rule];
        Random::new(self.scenario.seed, "picks", occurrence.number as u64).shuffle(&mut free);
        if rule.order == Order::Busiest {
            free.sort_by_key(|item| Reverse(load(*item)));
        }
        free.truncate(rule.pick.map_or(all, |pick| pick.of(all)));
        free.sort_unstable();
        free
    }

    /// A peer's load is what is expected from the popularity of its shots in each reader's scope.
    fn load(&self, jobs: &Jobs) -> Load {
        let mut load =
            Load { caps: vec![0; self.caps.len()], devices: vec![0.0; self.devices.len()] };
        let mut shots = vec![0.0; self.shots.len()];
        for (&place, stints) in jobs {
            let demand: u64 = stints.iter().map(|stint| stint.demand).sum();
            self.lineage(place).for_each(|cap| load.caps[cap as usize] += demand);
            let cap = &self.caps[place as usize];
            load.devices[cap.holder as usize] += demand as f64;
            let sets: Vec<_> = self.by_set(&cap.shots).collect();
            for set in &sets {
                for (shot, share) in set.iter().zip(self.popularity(set).shares()) {
                    shots[*shot as usize] += demand as f64 * share / sets.len() as f64;
                }
            }
        }
        for (shot, demand) in self.shots.iter().zip(shots) {
            for holder in &shot.holders {
                load.devices[*holder as usize] += demand / shot.holders.len() as f64;
            }
        }
        load
    }

    /// Each name is a class, or else stands for what its agents use or its devices hold.
    fn caps_named(&self, names: &Names) -> Vec<CapIndex> {
        let mut caps = BTreeSet::new();
        for name in names.0.iter().map(|name| Names(vec![name.clone()])) {
            let mut found = self.caps_in(&name);
            if found.is_empty() {
                let used =
                    self.agents.iter().filter(|a| name.has(&self.scenario.agents[a.group].name));
                found.extend(used.map(|agent| agent.caps[0]));
            }
            if found.is_empty() {
                let held =
                    |cap: &u32| name.has(&self.device_group(self.caps[*cap as usize].holder).name);
                found.extend((0..self.caps.len() as CapIndex).filter(held));
            }
            caps.extend(found);
        }
        caps.into_iter().collect()
    }

    /// Each name is a group of agents, or else stands for those of a class, devices or a site.
    fn agents_named(&self, names: &Names) -> Vec<u32> {
        let scenario = &self.scenario;
        let named = |agent: u32, name: &String| {
            let plan = &self.agents[agent as usize];
            if scenario.agents.iter().any(|group| group.name == *name) {
                return self.agent_group(agent).name == *name;
            }
            scenario.caps[self.caps[plan.caps[0] as usize].class].name == *name
                || self.device_group(plan.device).name == *name
                || scenario.sites[self.devices[plan.device as usize].site].name == *name
        };
        let agents = 0..self.agents.len() as u32;
        agents.filter(|agent| names.0.iter().any(|name| named(*agent, name))).collect()
    }

    /// Each name is `grantors`, or else devices, a site, agents' devices or a class's holders.
    pub(crate) fn nodes_named(&self, names: &Names) -> Vec<Node> {
        let mut nodes = BTreeSet::new();
        for name in names.0.iter().map(|name| Names(vec![name.clone()])) {
            let mut devices = self.devices_in(&name);
            if devices.is_empty() {
                let at_site = |site: usize| name.has(&self.scenario.sites[site].name);
                let members = (0..).zip(&self.grantors);
                let members =
                    members.filter(|(_, member)| name.has("grantors") || at_site(member.site));
                nodes.extend(members.map(|(index, _)| Node::Grantor(index)));
                let here = (0..).zip(&self.devices).filter(|(_, device)| at_site(device.site));
                devices.extend(here.map(|(index, _)| index));
            }
            if devices.is_empty() {
                let agents =
                    self.agents.iter().filter(|a| name.has(&self.scenario.agents[a.group].name));
                devices.extend(agents.map(|agent| agent.device));
            }
            if devices.is_empty() {
                devices
                    .extend(self.caps_in(&name).iter().map(|cap| self.caps[*cap as usize].holder));
            }
            nodes.extend(devices.into_iter().map(Node::Device));
        }
        nodes.into_iter().collect()
    }

    fn note(&mut self, occurrence: &Occurrence, gap: &str) {
        let gap = format!("events[{}] {gap}", occurrence.rule);
        if !self.gaps.contains(&gap) {
            self.gaps.push(gap);
        }
    }
}
