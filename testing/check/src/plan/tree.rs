//! The tree of capabilities: parents, scopes, holders, jobs, counts and limits on leaves.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::limits::{COUNT, DEFAULT_LEAVES};
use rayon::prelude::*;

use super::{Action, Cap, CapIndex, Job, Plan, ShotIndex};
use crate::random::{Random, Weights};
use crate::scenario::Names;
use crate::{Error, Micros, NEVER, micros};

/// The jobs that follow one another in the place of each capability that agents read under.
pub(super) type Jobs = BTreeMap<CapIndex, Vec<Stint>>;

/// One job. Without `job_s`, the whole run is one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stint {
    from: Micros,
    /// The operations scheduled during it.
    pub demand: u64,
    cap: CapIndex,
}

/// A place with jobs needs room for the old one, the new one, and what earlier ones still have out.
const LEAVES_FOR_JOBS: u32 = 3;

/// Draws the scopes of one class below one parent.
struct Scopes {
    /// All that a child could have.
    widest: Arc<[ShotIndex]>,
    /// Its shots of each set, with their popularity. Empty if a child gets them all.
    sets: Vec<(Vec<ShotIndex>, Weights)>,
    shots: usize,
}

impl Plan {
    /// The capabilities of these classes that are made before the load.
    pub(super) fn caps_in(&self, classes: &Names) -> Vec<CapIndex> {
        let named =
            |cap: &Cap| cap.job.is_none() && classes.has(&self.scenario.caps[cap.class].name);
        (0..).zip(&self.caps).filter(|(_, cap)| named(cap)).map(|(index, _)| index).collect()
    }

    /// The weights of some shots of one set.
    pub(super) fn popularity(&self, shots: &[ShotIndex]) -> Weights {
        let skew = self.scenario.files[self.shots[shots[0] as usize].set].skew;
        Weights::zipf(shots.iter().map(|shot| self.shots[*shot as usize].rank), skew)
    }

    pub(super) fn draw_tree(&mut self) -> Result<(), Error> {
        let mut waiting: Vec<usize> = (0..self.scenario.caps.len()).collect();
        while let Some(&first) = waiting.first() {
            let classes = &self.scenario.caps;
            let ready = waiting.iter().position(|class| {
                let parents = classes[*class].parent.as_ref();
                !parents.is_some_and(|names| waiting.iter().any(|c| names.has(&classes[*c].name)))
            });
            let circle = || Error::at(format!("caps[{first}].parent"), "the parents form a circle");
            self.draw_class(waiting.remove(ready.ok_or_else(circle)?))?;
        }
        Ok(())
    }

    fn draw_class(&mut self, index: usize) -> Result<(), Error> {
        let class = self.scenario.caps[index].clone();
        let mut random = Random::new(self.scenario.seed, "caps", index as u64);
        let parents = class.parent.as_ref().map_or(Vec::new(), |names| self.caps_in(names));
        let weights = Weights::zipf(0..parents.len() as u32, class.parent_skew);
        let mut scopes = BTreeMap::new();
        for number in 0..class.count {
            let (team, place) = (number / class.alike, number % class.alike);
            if let Some(last) = self.caps.last().filter(|_| place > 0) {
                self.caps.push(last.clone());
                continue;
            }
            let parent = match parents.get(team as usize) {
                None if !parents.is_empty() => Some(parents[weights.draw(&mut random)]),
                first => first.copied(),
            };
            let shots = self.draw_scope(&mut scopes, index, parent, &mut random)?;
            self.caps.push(Cap {
                class: index,
                parent,
                holder: 0,
                shots,
                pooled: class.pooled || parent.is_some_and(|up| self.caps[up as usize].pooled),
                own: 0,
                count: 0,
                supply: 0,
                demand: 0,
                leaves: 0,
                job: None,
                doomed: None,
            });
        }
        Ok(())
    }

    fn draw_scope(
        &self,
        known: &mut BTreeMap<(usize, Option<CapIndex>), Scopes>,
        class: usize,
        parent: Option<CapIndex>,
        random: &mut Random,
    ) -> Result<Arc<[ShotIndex]>, Error> {
        let scopes = known.entry((class, parent)).or_insert_with(|| self.scopes(class, parent));
        if scopes.widest.is_empty() {
            return Err(Error::at(format!("caps[{class}].files"), "is outside the parent's scope"));
        } else if scopes.sets.is_empty() {
            return Ok(scopes.widest.clone());
        }
        let mut shots = Vec::new();
        for (all, weights) in &scopes.sets {
            let drawn = weights.draw_distinct(scopes.shots.min(all.len()), random, |_| true);
            shots.extend(drawn.into_iter().map(|at| all[at]));
        }
        shots.sort_unstable();
        Ok(shots.into())
    }

    fn scopes(&self, class: usize, parent: Option<CapIndex>) -> Scopes {
        let class = &self.scenario.caps[class];
        let mut widest = match parent {
            Some(parent) => self.caps[parent as usize].shots.clone(),
            None => (0..self.shots.len() as ShotIndex).collect(),
        };
        if let Some(sets) = &class.files {
            let set = |shot: ShotIndex| &self.scenario.files[self.shots[shot as usize].set].name;
            widest = widest.iter().copied().filter(|shot| sets.has(set(*shot))).collect();
        }
        let sets = self.by_set(&widest).filter(|_| class.shots.is_some());
        let sets = sets.map(|shots| (shots.to_vec(), self.popularity(shots))).collect();
        Scopes { widest, sets, shots: class.shots.unwrap_or(0) as usize }
    }

    /// A named holder, or else the device of the first agent that uses it, or else the parent's
    /// holder, or else the first device.
    pub(super) fn choose_holders(&mut self) {
        let users: BTreeMap<CapIndex, u32> =
            self.agents.iter().rev().map(|agent| (agent.caps[0], agent.device)).collect();
        let named = self.scenario.caps.iter().map(|class| class.holder.as_ref());
        let named = named.map(|names| names.map_or(Vec::new(), |names| self.devices_in(names)));
        let mut named: Vec<_> = named.map(|devices| devices.into_iter().cycle()).collect();
        for index in 0..self.caps.len() {
            let Cap { class, parent, .. } = self.caps[index];
            let inherited = parent.map_or(0, |parent| self.caps[parent as usize].holder);
            let user = users.get(&(index as CapIndex)).copied();
            self.caps[index].holder = named[class].next().or(user).unwrap_or(inherited);
        }
    }

    /// Draws when jobs change, and counts what is scheduled during each. Agents that share a
    /// capability change jobs together.
    pub(super) fn draw_jobs(&mut self) -> Jobs {
        let mut jobs = Jobs::new();
        for agent in &self.agents {
            let cap = agent.caps[0];
            let stints = jobs.entry(cap).or_insert_with(|| vec![Stint { from: 0, demand: 0, cap }]);
            if let (Some(mean), 1) = (self.scenario.agents[agent.group].job_s, stints.len()) {
                let mut random = Random::new(self.scenario.seed, "jobs", cap.into());
                let next = |from: &Micros| Some(from + 1 + micros(random.exponential(mean)));
                let starts = std::iter::successors(Some(agent.start), next).skip(1);
                let starts = starts.take_while(|from| *from < self.duration);
                stints.extend(starts.map(|from| Stint { from, demand: 0, cap }));
            }
        }
        // The largest scenarios have hundreds of millions of reads, and every machine counts them.
        let count = |index: usize| {
            let stints = &jobs[&self.agents[index].caps[0]];
            let (mut demands, mut current, mut reads) = (vec![0; stints.len()], 0, 0);
            for (at, cost) in self.costs(index as u32) {
                while stints.get(current + 1).is_some_and(|next| next.from <= at) {
                    current += 1;
                }
                demands[current] += cost;
                reads += 1;
            }
            (demands, reads)
        };
        let counts: Vec<_> = (0..self.agents.len()).into_par_iter().map(count).collect();
        for (agent, (demands, reads)) in self.agents.iter_mut().zip(counts) {
            let stints = jobs.entry(agent.caps[0]).or_default();
            stints.iter_mut().zip(demands).for_each(|(stint, demand)| stint.demand += demand);
            agent.reads = reads;
        }
        jobs
    }

    /// Makes a capability for each job that begins before an event revokes its place, and points
    /// events at the job of their time.
    pub(super) fn add_jobs(&mut self, jobs: &mut Jobs) -> Result<(), Error> {
        let mut scopes = BTreeMap::new();
        for (&place, stints) in jobs.iter_mut() {
            let first = self.caps[place as usize].clone();
            let mut random = Random::new(self.scenario.seed, "job scopes", place.into());
            let mut replaces = place;
            for stint in &mut stints[1..] {
                if stint.from < first.doomed.unwrap_or(NEVER) {
                    let shots =
                        self.draw_scope(&mut scopes, first.class, first.parent, &mut random)?;
                    self.caps[replaces as usize].doomed = Some(stint.from);
                    let job = Some(Job { at: stint.from, replaces });
                    replaces = self.caps.len() as CapIndex;
                    self.caps.push(Cap { shots, job, ..first.clone() });
                }
                stint.cap = replaces;
            }
        }
        for agent in &mut self.agents {
            agent.caps = jobs[&agent.caps[0]].iter().map(|stint| stint.cap).collect();
            agent.caps.dedup();
        }
        for event in &mut self.events {
            if let Action::Revoke(caps) | Action::Overdraw(caps) = &mut event.action {
                for cap in caps {
                    let stints = jobs.get(cap).into_iter().flatten();
                    *cap =
                        stints.rev().find(|stint| stint.from <= event.at).map_or(*cap, |s| s.cap);
                }
            }
        }
        Ok(())
    }

    pub(super) fn count_budgets(&mut self, jobs: &Jobs) -> Result<(), Error> {
        for stint in jobs.values().flatten() {
            self.caps[stint.cap as usize].demand += stint.demand;
        }
        for cap in &mut self.caps {
            let class = &self.scenario.caps[cap.class];
            cap.own =
                class.budget.saturating_add((class.budget_x * cap.demand as f64).ceil() as u64);
            (cap.count, cap.supply, cap.leaves) = (cap.own, cap.own, 1);
        }
        for index in (0..self.caps.len()).rev() {
            let Cap { class, parent, pooled, count, demand, leaves, job, .. } = self.caps[index];
            if count > COUNT {
                return Err(Error::at(format!("caps[{class}].budget"), "the count is too large"));
            }
            self.caps[index].leaves = leaves.max(DEFAULT_LEAVES);
            let Some(parent) = parent else { continue };
            let changes = jobs.get(&(index as CapIndex)).is_some_and(|stints| stints.len() > 1);
            let parent = &mut self.caps[parent as usize];
            parent.count = parent.count.saturating_add(count);
            parent.leaves += match job {
                Some(_) => 0,
                None if changes => LEAVES_FOR_JOBS,
                None => leaves,
            };
            if pooled {
                parent.supply = parent.supply.saturating_add(count);
                parent.demand += demand;
            }
        }
        // A pooled capability with no budget of its own has no ceiling but its parent's count.
        for index in 0..self.caps.len() {
            let Cap { class, parent, pooled, .. } = self.caps[index];
            let class = &self.scenario.caps[class];
            if let Some(parent) =
                parent.filter(|_| pooled && class.budget == 0 && class.budget_x == 0.0)
            {
                let count = self.caps[parent as usize].count;
                (self.caps[index].count, self.caps[index].supply) = (count, count);
            }
            // The ledger makes no capability with a count of 0.
            if self.caps[index].count == 0 {
                self.give_one_unit(index as CapIndex);
            }
        }
        Ok(())
    }

    fn give_one_unit(&mut self, cap: CapIndex) {
        for account in self.accounts(cap).collect::<Vec<_>>() {
            self.caps[account as usize].supply += 1;
        }
        for above in self.lineage(cap).collect::<Vec<_>>() {
            self.caps[above as usize].count += 1;
        }
    }
}
