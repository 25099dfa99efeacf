//! Which reads were entitled, and how long reads and refills waited.

use std::collections::{BTreeMap, BTreeSet};

use super::reduce::{Fate, Reducer};
use super::{Bin, Count, Gate, Leaf, Miss, SIZE_CLASSES, Via, Wait, bin_width, is_accountable};
use crate::plan::DeviceIndex;
use crate::record::{Answer, Delegation, FaultKind, Read, RefillSample};
use crate::world::Span;
use crate::{Histogram, Micros, SECOND, SMALL_KIB};

/// A read that waits this long near a fault counts as disturbed by it.
const DISTURBED: Micros = 100_000;

impl<'a> Reducer<'a> {
    /// `reads` are all those of `leaf`, by time of sending.
    pub(super) fn time_reads(&mut self, leaf: &mut Leaf, fate: Fate, reads: &[&'a Read]) {
        let last_served = reads.iter().rfind(|read| read.answer.units() > 0).map(|read| read.sent);
        let made = self.record.delegations.iter().find(|it| it.cap == leaf.cap);
        // When each agent's first read was due.
        let mut starts = BTreeMap::new();
        for (agent, read) in reads.iter().filter_map(|read| Some((read.agent?, read))) {
            starts
                .entry(agent)
                .and_modify(|at| *at = read.scheduled.min(*at))
                .or_insert(read.scheduled);
        }
        let (mut started, mut last_peer) = (BTreeSet::new(), None);
        for read in reads {
            let Some(agent) = read.agent else { continue };
            let first = started.insert(agent);
            self.count_rate(agent, read);
            if read.answer.bytes() > 0 {
                let moved = std::mem::replace(&mut last_peer, read.peer)
                    .is_some_and(|last| Some(last) != read.peer);
                self.tally(read.scheduled, |tally| {
                    tally.served += 1;
                    tally.moves += u64::from(moved);
                });
            }
            let span =
                self.span(read.scheduled, self.end(read).min(read.scheduled + self.plan.give_up));
            if !self.has_right(fate, agent, read, span) {
                continue;
            }
            let (reader, miss) = (self.plan.agents[agent as usize].device, self.miss(read));
            if read.found_count_dry(last_served) {
                // Only the merge can tell whether the count had really been used up.
                if let Some(dry) = leaf.dry.as_mut().filter(|_| read.scheduled >= self.plan.warmup)
                {
                    *dry.early.entry(self.plan.agents[agent as usize].group).or_default() += 1;
                }
                continue;
            }
            if miss.is_some() || read.ended.saturating_sub(read.scheduled) > DISTURBED {
                self.note_disturbance(read, miss);
            }
            if self.world.runs(reader, span) && self.has_peer(reader, read, span) {
                self.time_entitled(leaf, agent, read, span, first);
                self.time_in_job(read, made, read.scheduled == starts[&agent]);
            }
        }
    }

    pub(super) fn time_refills(&mut self, sample: &RefillSample) {
        let steady = u64::from((self.plan.warmup..self.plan.duration).contains(&sample.from));
        self.totals.add(Count::SteadyBatches, steady * sample.batches);
        let RefillSample { advances, logged, checks, .. } = sample;
        for (via, refills) in [(Via::Advance, advances), (Via::Log, logged), (Via::Check, checks)] {
            self.totals.add(Count::SteadyRefills(via), steady * refills.count);
            self.totals.add(Count::SteadyWaiters(via), steady * refills.reads);
            let grants = if via == Via::Check { 0 } else { refills.count };
            self.bin(sample.from).refills += grants;
            self.tally(sample.from, |tally| {
                tally.refills += grants;
                tally.waited += refills.reads;
            });
            for &(wait, count) in &refills.waits {
                let span = self.span(sample.from.saturating_sub(wait), sample.to);
                let gate = self.gate(sample.from, &[sample.peer], span);
                self.totals.wait_mut(Wait::Refill(gate)).add(wait, count);
                if matches!(gate, Gate::Gated | Gate::Settling) {
                    self.totals.wait_mut(Wait::RefillVia(via)).add(wait, count);
                }
                self.bin(sample.from).refill_waits.add(wait, count);
            }
        }
    }

    fn count_rate(&mut self, agent: u32, read: &Read) {
        self.totals.add(Count::Accountable, is_accountable(self.plan, self.world, agent).into());
        self.bin(read.scheduled).scheduled += 1;
        if read.answer.bytes() > 0 {
            self.bin(read.ended).served += 1;
            // By when it ended, so that a backlog cannot raise the rate.
            if (self.plan.warmup..self.plan.duration).contains(&read.ended) {
                self.totals.add(Count::SteadyReads, 1);
                self.totals.add(Count::SteadyBytes, read.answer.bytes());
            }
        }
    }

    /// In scope, not revoked, within its count and free of tricks.
    pub(super) fn has_right(&self, fate: Fate, agent: u32, read: &Read, span: Span) -> bool {
        self.plan.agent_group(agent).tricks.is_empty()
            && self.plan.covers(fate.planned, read.file)
            && span.to < fate.revoked_from
            && (read.scheduled < fate.dry_from || read.answer.bytes() > 0)
    }

    /// Whether it had a reachable good copy on a peer that could reach a majority.
    pub(super) fn has_peer(&self, reader: DeviceIndex, read: &'a Read, span: Span) -> bool {
        self.choices(read).iter().any(|peer| {
            self.world.reaches(reader, *peer, span)
                && self.world.has_majority(*peer, span)
                && self.world.sound(*peer, read.file, span)
        })
    }

    pub(super) fn miss(&self, read: &Read) -> Option<Miss> {
        let late = read.ended.saturating_sub(read.scheduled) >= self.plan.give_up;
        match read.answer {
            Answer::Served { intact: true, bytes } if bytes == read.length => {
                late.then_some(Miss::Late)
            }
            Answer::Served { .. } | Answer::Discarded | Answer::Unanswered => Some(Miss::Failed),
            Answer::Starved => Some(Miss::StarvedBySilentPeers),
            Answer::Exhausted => Some(Miss::ExhaustedEarly),
            Answer::NoMajority => Some(Miss::NoMajority),
            Answer::Overloaded => Some(Miss::Overloaded),
            Answer::Revoked | Answer::Corrupt | Answer::Refused => Some(Miss::Refused),
        }
    }

    fn time_entitled(
        &mut self,
        leaf: &mut Leaf,
        agent: u32,
        read: &'a Read,
        span: Span,
        first: bool,
    ) {
        self.entitled.push(read);
        let miss = self.miss(read);
        let add = |waits: &mut Histogram, from: Micros| match miss {
            Some(_) => waits.add_misses(1),
            None => waits.add(read.ended.saturating_sub(from), 1),
        };
        let (reader, group) =
            (self.plan.agents[agent as usize].device, self.plan.agents[agent as usize].group);
        add(&mut self.bin(read.scheduled).waits, read.scheduled);
        let wait = miss.is_none().then(|| read.ended.saturating_sub(read.scheduled));
        self.tally(read.scheduled, |it| {
            it.groups.entry(group).or_default().add(read.length, wait, read.cache_miss)
        });
        if first {
            let gate = self.gate(read.scheduled, &[&[reader], self.answerers(read)].concat(), span);
            add(self.totals.wait_mut(Wait::FirstRead(gate)), read.sent);
        }
        let in_step = self.plan.agent_group(agent).in_step_ms.is_some();
        if in_step && read.scheduled < self.plan.agents[agent as usize].start + SECOND {
            add(self.totals.wait_mut(Wait::FirstSecond), read.scheduled);
        }
        if read.scheduled < self.plan.warmup {
            return self.totals.add(Count::WarmupMisses, miss.is_some().into());
        }
        let mut touched = self.choices(read).iter().chain([&reader]);
        let settling = touched.any(|device| self.world.settling(*device, span));
        let kind = if settling { Wait::GroupSettling(group) } else { Wait::Group(group) };
        add(self.totals.wait_mut(kind), read.scheduled);
        let class = SIZE_CLASSES.partition_point(|kib| *kib < read.length.div_ceil(1024));
        add(self.totals.wait_mut(Wait::Size(class)), read.scheduled);
        leaf.missed = leaf.missed.max(Some(miss.is_some()));
        if let Some(miss) = miss {
            self.blame(Count::Miss(miss), read);
        }
    }

    fn time_in_job(&mut self, read: &Read, job: Option<&Delegation>, is_first_burst: bool) {
        if read.scheduled < self.plan.warmup {
            return;
        }
        let miss = self.miss(read);
        let mut add = |kind, wait| match miss {
            Some(_) => self.totals.wait_mut(kind).add_misses(1),
            None => self.totals.wait_mut(kind).add(wait, 1),
        };
        if let (true, Some(job)) = (is_first_burst, job) {
            let wait = read.ended.saturating_sub(read.scheduled.max(job.made));
            add(Wait::NewJob, wait);
            add(Wait::JobStart, wait + job.made.saturating_sub(job.sent));
        } else if !is_first_burst && read.length <= SMALL_KIB << 10 {
            let wait = read.ended.saturating_sub(read.scheduled);
            add(Wait::AfterFirstBurst, wait);
            if job.is_some_and(|job| job.made <= read.scheduled) {
                add(Wait::AfterDelegation, wait);
            }
        }
    }

    /// Whether a wait that involves these devices counts toward `refill_wait`.
    fn gate(&self, at: Micros, devices: &[DeviceIndex], span: Span) -> Gate {
        let world = self.world;
        if at < self.plan.warmup {
            Gate::Warmup
        } else if !devices
            .iter()
            .all(|one| world.runs(*one, span) && world.has_majority(*one, span))
        {
            Gate::NoMajority
        } else if !devices.iter().all(|one| world.is_near(*one)) {
            Gate::Far
        } else if devices.iter().any(|one| world.settling(*one, span)) {
            Gate::Settling
        } else {
            Gate::Gated
        }
    }

    fn note_disturbance(&mut self, read: &'a Read, miss: Option<Miss>) {
        let until =
            if miss.is_none_or(|miss| miss == Miss::Late) { read.ended } else { read.scheduled };
        let (world, span) = (self.world, Span::new(read.scheduled, read.ended));
        for (position, fault) in self.choices(read).iter().flat_map(|peer| world.touching(*peer)) {
            let near = Span::new(fault.applying, fault.healed + self.plan.give_up).meets(span);
            if near && !matches!(fault.kind, FaultKind::Offline { .. }) {
                self.totals.disturb(position as u32, until);
            }
        }
    }

    /// Whatever ends after the load goes into one step beyond it, which the plots leave out.
    pub(super) fn bin(&mut self, at: Micros) -> &mut Bin {
        let width = bin_width(self.plan);
        self.totals
            .bins
            .entry((at / width).min(self.plan.duration.div_ceil(width)) as u32)
            .or_default()
    }
}
