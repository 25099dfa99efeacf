//! Goes through a record leaf by leaf.

use std::collections::BTreeMap;

use super::{Count, Summary, Totals, Wait, fingerprint};
use crate::period::{Period, Tally};
use crate::plan::{CapIndex, DeviceIndex};
use crate::record::{Fault, Probe, Read, Record};
use crate::scenario::PeerChoice;
use crate::world::{Span, World};
use crate::{Error, Micros, NEVER, Plan};

/// The state of one reduction.
pub(super) struct Reducer<'a> {
    pub plan: &'a Plan,
    pub world: &'a World<'a>,
    pub record: &'a Record,
    pub totals: Totals,
    pub entitled: Vec<&'a Read>,
}

/// What the plan and this machine know about the end of one capability.
#[derive(Clone, Copy)]
pub(super) struct Fate {
    /// Itself if it is in the plan, else its parent.
    pub planned: CapIndex,
    /// No revocation of it or an ancestor was sent before this.
    pub revoked_from: Micros,
    /// Reads scheduled from then on are beyond its count.
    pub dry_from: Micros,
}

impl Summary {
    /// Reduces one machine's record. `faults` are those of the whole run, on the common clock: the
    /// same list, in any order, for every machine and for the report.
    pub fn reduce(plan: &Plan, record: &Record, faults: &[Fault]) -> Result<Self, Error> {
        let world = World::new(plan, faults)?;
        let parents = validate(plan, record)?;
        let planned = |cap: CapIndex| parents.get(&cap).copied().unwrap_or(cap);
        let mut by_leaf: BTreeMap<CapIndex, Vec<&Read>> = BTreeMap::new();
        record.reads.iter().for_each(|read| by_leaf.entry(read.cap).or_default().push(read));
        let dry = plan.dry_times(by_leaf.keys().flat_map(|cap| plan.accounts(planned(*cap))));
        let mut sent = BTreeMap::new();
        for revocation in &record.revocations {
            let first = sent.entry(revocation.cap).or_insert(NEVER);
            *first = revocation.sent.min(*first);
        }
        let fate = |cap: CapIndex| {
            let planned = planned(cap);
            let seen = plan.lineage(planned).filter_map(|up| sent.get(&up).copied()).min();
            let due = plan.caps[planned as usize].doomed;
            let due = due.map(|at| at.saturating_sub(2 * record.clock_error));
            let dry_from = plan.accounts(planned).filter_map(|up| dry.get(&up).copied()).min();
            Fate {
                planned,
                revoked_from: seen.or(due).unwrap_or(NEVER),
                dry_from: dry_from.unwrap_or(NEVER),
            }
        };

        let totals = Totals { periods: record.control.periods.clone(), ..Totals::default() };
        let mut reducer = Reducer { plan, world: &world, record, totals, entitled: Vec::new() };
        let mut leaves = Vec::new();
        for (cap, mut reads) in by_leaf {
            reads.sort_by_key(|read| read.sent);
            let mut leaf = reducer.leaf(cap, fate(cap), &reads);
            reducer.time_reads(&mut leaf, fate(cap), &reads);
            reducer.find_stalls(&mut leaf, fate(cap), &reads);
            leaves.push(leaf);
        }
        record.refills.iter().for_each(|sample| reducer.time_refills(sample));
        for (peer, at, work) in &record.work {
            reducer.tally(*at, |tally| *tally.servers.entry(*peer).or_default() += *work);
        }
        Ok(Self {
            fingerprint: fingerprint(plan, &world),
            machine: record.machine,
            clock_error: record.clock_error,
            leaves,
            delegations: record.delegations.clone(),
            revocations: record.revocations.clone(),
            probes: telling_probes(record, |cap| fate(cap).revoked_from),
            versions: record.versions.clone(),
            read_times: super::time::read_times(plan, &reducer.entitled),
            totals: reducer.finish(),
            strains: record.strains.clone(),
            gaps: record.gaps.clone(),
        })
    }
}

impl<'a> Reducer<'a> {
    /// The peers that a read could have gone to: the one it was pinned to, or any holder.
    pub fn choices(&self, read: &'a Read) -> &'a [DeviceIndex] {
        let free =
            read.agent.is_some_and(|agent| self.plan.agent_group(agent).peer == PeerChoice::Any);
        if free { &self.plan.shot_of(read.file).holders } else { self.answerers(read) }
    }

    /// The peers of which one gave a read's answer.
    pub fn answerers(&self, read: &'a Read) -> &'a [DeviceIndex] {
        read.peer.as_ref().map_or(&self.plan.shot_of(read.file).holders, std::slice::from_ref)
    }

    /// A time of this machine, widened so that it surely holds the same time on the common clock.
    pub fn span(&self, from: Micros, to: Micros) -> Span {
        Span::new(from, to).widened(self.record.clock_error)
    }

    /// When a read ended. One that never did was open for at least `give_up_ms`.
    pub fn end(&self, read: &Read) -> Micros {
        if read.is_open() { read.sent + self.plan.give_up } else { read.ended }
    }

    /// Counts a wrong, and keeps the first as an example.
    pub fn blame(&mut self, what: Count, read: &Read) {
        self.totals.add(what, 1);
        self.totals.examples.entry(what).or_insert_with(|| {
            let peer = read.peer.map(|peer| self.plan.devices[peer as usize].name.as_str());
            format!(
                "capability {} asked {} at {:.3} s for {} bytes of {} from {}: {:?}",
                read.cap,
                peer.unwrap_or("a peer"),
                read.sent as f64 / 1e6,
                read.length,
                self.plan.files[read.file as usize].path,
                read.offset,
                read.answer
            )
        });
    }

    /// Changes each period that holds a moment.
    pub fn tally(&mut self, at: Micros, change: impl Fn(&mut Tally)) {
        self.plan.periods(at).for_each(|it| change(self.totals.periods.entry(it).or_default()));
    }

    fn finish(mut self) -> Totals {
        let seconds = self.totals.periods.range_mut(..Period::Phase(0));
        seconds.for_each(|(_, tally)| tally.coarsen());
        self.totals.add(Count::Requests, self.record.reads.len() as u64);
        self.totals.add(Count::Probes, self.record.probes.len() as u64);
        self.totals.add(Count::Unsent, self.record.unsent);
        self.totals.cpu = self.record.cpu;
        self.totals.offices = self.record.offices.clone();
        self.totals.errands = self.record.errands.clone();
        self.totals.wait_mut(Wait::Lateness).merge(&self.record.lateness);
        self.totals.wait_mut(Wait::RoundTrip).merge(&self.record.round_trips);
        self.totals.wait_mut(Wait::Sync).merge(&self.record.syncs);
        self.totals.wait_mut(Wait::ControlSmall).merge(&self.record.control.small);
        self.totals.wait_mut(Wait::ControlLarge).merge(&self.record.control.large);
        let after_first_burst = &self.record.control.after_first_burst;
        self.totals.wait_mut(Wait::ControlAfterFirstBurst).merge(after_first_burst);
        for bin in self.totals.bins.values_mut() {
            (bin.waits, bin.refill_waits) = (bin.waits.coarse(), bin.refill_waits.coarse());
        }
        self.totals
    }
}

/// Checks every index in a record, and returns the parents of the capabilities not in the plan.
fn validate(plan: &Plan, record: &Record) -> Result<BTreeMap<CapIndex, CapIndex>, Error> {
    let planned = |cap: CapIndex| (cap as usize) < plan.caps.len();
    let device =
        |device: Option<DeviceIndex>| device.is_none_or(|d| (d as usize) < plan.devices.len());
    let extras = record.delegations.iter().filter(|made| !planned(made.cap));
    let parents: BTreeMap<_, _> =
        extras.filter_map(|made| Some((made.cap, made.parent?))).collect();
    let known = |cap: CapIndex| planned(cap) || parents.contains_key(&cap);
    let read_fits = |read: &Read| {
        known(read.cap)
            && device(read.peer)
            && (read.file as usize) < plan.files.len()
            && read.agent.is_none_or(|agent| (agent as usize) < plan.agents.len())
    };
    let parts = [
        ("read", record.reads.iter().all(read_fits)),
        (
            "delegation",
            record.delegations.iter().all(|d| known(d.cap) && d.parent.is_none_or(planned)),
        ),
        ("revocation", record.revocations.iter().all(|r| planned(r.cap) && device(r.by))),
        ("version's reader", record.versions.delivered.keys().all(|cap| planned(*cap))),
        ("probe", record.probes.iter().all(|probe| planned(probe.cap))),
        ("server's work", record.work.iter().all(|(peer, ..)| device(Some(*peer)))),
        ("refill sample", record.refills.iter().all(|sample| device(Some(sample.peer)))),
    ];
    match parts.into_iter().find(|(_, fits)| !fits) {
        Some((part, _)) => {
            Err(Error::at("the record", format!("a {part} names something unknown")))
        }
        None => Ok(parents),
    }
}

/// Only the last "live" and the first "revoked" of a capability can contradict a revocation.
fn telling_probes(record: &Record, revoked_from: impl Fn(CapIndex) -> Micros) -> Vec<Probe> {
    let mut kept: BTreeMap<(CapIndex, bool), Probe> = BTreeMap::new();
    for probe in
        record.probes.iter().filter(|probe| !probe.live || probe.sent >= revoked_from(probe.cap))
    {
        let known = kept.entry((probe.cap, probe.live)).or_insert(*probe);
        if if probe.live { probe.sent > known.sent } else { probe.ended < known.ended } {
            *known = *probe;
        }
    }
    kept.into_values().collect()
}
