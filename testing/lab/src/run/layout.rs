//! Where everything of a plan runs: on which host, in which process, at which address.
//!
//! A *part* is one lab process. It plays its own agents, runs its own share of the grantors and
//! serving peers, and applies the faults that strike them. Every part derives the same layout.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use countdown_check::Plan;
use countdown_check::plan::{Action, DeviceIndex, Node, Targets};
use countdown_check::record::FaultKind;
use countdown_check::scenario::PeerChoice;

use crate::cast::ADMIN;
use crate::net::addresses::Block;
use crate::net::fabric::{self, Fabric, Site};

/// Sockets that one part may expect to hold, well under the usual limit of 20,000 open files.
const SOCKETS_PER_PART: usize = 14_000;
/// A crowd's reads a second for one part. Such reads share no connection or wake-up, and cost less
/// in many small processes than when threads hand them to each other.
const CROWD_READS_PER_PART: f64 = 12_000.0;
/// A group with more serving devices than this for each host runs inside the lab.
const PROCESSES_PER_HOST: usize = 512;
/// On many hosts, so does a group that puts more devices than this on each machine.
const PROCESSES_PER_MACHINE: u32 = 16;
/// The first host answers clock probes here. Devices take the ports after it.
pub const PROBE_PORT: u16 = 4_000;
/// The last host keeps the roll on this UDP port.
pub const ROLL_PORT: u16 = 4_001;
/// And the machines of a queued run meet on this one.
pub const MEETING_PORT: u16 = 4_002;
const PORT_LIMIT: u16 = 16_384;

/// The machines of a run.
#[derive(Clone, Debug)]
pub enum Hosts {
    /// Each device has a loopback address of its own.
    One(Block),
    Many(Vec<IpAddr>),
}

/// A part's host, and its number there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PartId {
    pub host: usize,
    pub number: usize,
}

/// What a part is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Crew {
    /// Devices, and the agents on them that have no other part.
    Common,
    /// One of the processes of the group of agents with this number.
    Group(usize),
    /// All other agents with tricks, which must not hold up the honest ones.
    Hostile,
}

/// How a node answers others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Grantor,
    /// A serving peer that is a `countdown` process.
    Process,
    /// A serving peer inside its part.
    Inline,
    /// A relay inside its part.
    Relay,
    /// It only reads or delegates.
    Holder,
}

/// One grantor or device.
#[derive(Clone, Debug)]
pub struct Place {
    pub name: String,
    pub part: PartId,
    pub duty: Duty,
    pub address: SocketAddr,
    /// For a grantor's relay, or a peer's clone.
    pub spare: SocketAddr,
}

/// Nodes are numbered: the grantors, then the share's owner, then the plan's devices.
pub struct Layout {
    pub places: Vec<Place>,
    pub grantors: usize,
    /// For each host, its parts. The first has the grantors.
    pub parts: Vec<Vec<Crew>>,
    /// The part that plays each agent.
    pub agents: Vec<PartId>,
    /// Where progress is reported.
    pub roll: SocketAddr,
}

impl Hosts {
    pub fn roll(&self) -> SocketAddr {
        let last = match self {
            Self::One(block) => block.address(0).ip(),
            Self::Many(hosts) => hosts[hosts.len() - 1],
        };
        (last, ROLL_PORT).into()
    }
}

impl Layout {
    pub fn new(plan: &Plan, hosts: &Hosts) -> Result<Self> {
        let count = if let Hosts::Many(hosts) = hosts { hosts.len() } else { 1 };
        let nowhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let place = |name: String, machine: u32, duty| {
            let part = PartId { host: machine as usize % count, number: 0 };
            Place { name, part, duty, address: nowhere, spare: nowhere }
        };
        let grantors = plan.grantors.iter().enumerate();
        let grantors = grantors
            .map(|(index, it)| place(format!("grantor.{index}"), it.machine, Duty::Grantor));
        let devices = plan.devices.iter().zip(duties(plan, count));
        let devices = devices.map(|(it, duty)| place(it.name.to_string(), it.machine, duty));
        let places =
            grantors.chain([place(ADMIN.into(), 0, Duty::Holder)]).chain(devices).collect();
        let mut layout = Self {
            places,
            grantors: plan.grantors.len(),
            parts: vec![Vec::new(); count],
            agents: Vec::new(),
            roll: hosts.roll(),
        };
        layout.divide_into_parts(plan);
        layout.place_agents(plan);
        layout.give_addresses(hosts)?;
        Ok(layout)
    }

    pub fn owner(&self) -> usize {
        self.grantors
    }

    pub fn device(&self, device: DeviceIndex) -> usize {
        self.grantors + 1 + device as usize
    }

    pub fn number(&self, node: Node) -> usize {
        match node {
            Node::Grantor(index) => index as usize,
            Node::Device(device) => self.device(device),
        }
    }

    /// `None` for a grantor and for the owner.
    pub fn device_at(&self, number: usize) -> Option<DeviceIndex> {
        number.checked_sub(self.grantors + 1).map(|device| device as DeviceIndex)
    }

    /// The nodes of one part.
    pub fn nodes_of(&self, part: PartId) -> impl Iterator<Item = usize> {
        (0..self.places.len()).filter(move |&node| self.places[node].part == part)
    }

    /// The nodes that are processes, whose connections only a relay can slow or cut.
    pub fn processes(&self) -> impl Iterator<Item = usize> {
        let is_process =
            |&node: &usize| matches!(self.places[node].duty, Duty::Grantor | Duty::Process);
        (0..self.places.len()).filter(is_process)
    }

    /// Hostile agents are not counted: they are owed nothing, so no check rests on when faults strike them.
    pub fn is_one_part(&self) -> bool {
        self.parts.iter().flatten().filter(|crew| **crew != Crew::Hostile).count() == 1
    }

    /// Whether one part imposes all of a fault that it records: it strikes only that part's processes,
    /// and no link that an agent may use.
    pub fn is_imposed_by_one_part(&self, kind: &FaultKind, targets: &[Node]) -> bool {
        let common = self.parts.iter().flatten().filter(|crew| **crew == Crew::Common).count();
        let is_process =
            |it: &Node| matches!(self.places[self.number(*it)].duty, Duty::Grantor | Duty::Process);
        let spares_agents = match kind {
            FaultKind::Cut { from: None, .. } => false,
            FaultKind::Cut { from: Some(others), .. } => others.iter().all(is_process),
            _ => true,
        };
        self.is_one_part() || (common == 1 && spares_agents && targets.iter().all(is_process))
    }

    /// The scenario's network, with no fault in force.
    pub fn fabric(&self, plan: &Plan) -> Fabric {
        let sites = plan.scenario.sites.iter().map(|site| Site {
            round_trip: millis(site.rtt_ms),
            jitter: millis(site.jitter_ms),
            loss: site.loss_pct / 100.0,
            apart: site.apart,
        });
        let unlimited = plan.grantors.iter().chain(&plan.grantors[..1]);
        let mut nodes: Vec<_> =
            unlimited.map(|it| fabric::Node::new(it.site, None, None)).collect();
        for device in &plan.devices {
            let group = &plan.scenario.devices[device.group];
            let mut node = fabric::Node::new(device.site, group.up_mbit, group.down_mbit);
            node.exposure.isolated = !device.offline.is_empty();
            nodes.push(node);
        }
        let readers: BTreeSet<_> = plan.agents.iter().map(|it| self.device(it.device)).collect();
        // Any peer may merge, and shaping every link would slow the whole run. A crash needs none.
        let shapes = |kind: &FaultKind, targets: &Targets| {
            !(kind.crashes() && matches!(targets, Targets::Mergers { .. }))
        };
        for (kind, target) in faults_where(plan, shapes) {
            let target = self.number(target);
            // A signal stops a process, but only the network can stop what runs inside the lab.
            let inside = readers.contains(&target)
                || matches!(self.places[target].duty, Duty::Inline | Duty::Relay | Duty::Holder);
            match kind {
                FaultKind::Cut { from: None, .. } => nodes[target].exposure.isolated = true,
                FaultKind::Cut { from: Some(others), .. } => {
                    nodes[target].exposure.target = true;
                    others.iter().for_each(|it| nodes[self.number(*it)].exposure.opposite = true);
                }
                _ => nodes[target].exposure.isolated |= kind.stops() && inside,
            }
        }
        Fabric::new(sites.collect(), nodes)
    }

    fn divide_into_parts(&mut self, plan: &Plan) {
        // Each device has a link to the grantors, and a peer has its listener.
        let mut totals = vec![0.0; self.parts.len()];
        for place in &self.places {
            totals[place.part.host] += if place.duty == Duty::Inline { 2.0 } else { 1.0 };
        }
        let mut crowd_reads = vec![0.0; self.parts.len()];
        for (index, agent) in (0..).zip(&plan.agents) {
            let here = self.places[self.device(agent.device)].part.host;
            let is_common = crew_of(plan, index) == Crew::Common;
            if is_common && is_in_crowd(plan, index) {
                crowd_reads[here] += agent.reads as f64 * 1e6 / plan.duration as f64;
            }
            // Its timer, and its client's link to the grantors.
            totals[here] += if is_common { 2.0 } else { 0.0 };
            for (peer, chance) in likely_peers(plan, index) {
                let peer = &self.places[self.device(peer)];
                totals[here] += if is_common { chance } else { 0.0 };
                totals[peer.part.host] += if peer.duty == Duty::Inline { chance } else { 0.0 };
            }
        }
        let parts = |(sockets, reads): (f64, f64)| {
            let by_reads = (reads / CROWD_READS_PER_PART).ceil() as usize;
            vec![Crew::Common; (sockets as usize).div_ceil(SOCKETS_PER_PART).max(by_reads).max(1)]
        };
        self.parts = totals.into_iter().zip(crowd_reads).map(parts).collect();
        let mut dealt = vec![0; self.parts.len()];
        for place in &mut self.places[self.grantors + 1..] {
            let host = place.part.host;
            place.part.number = dealt[host] % self.parts[host].len();
            dealt[host] += 1;
        }
    }

    /// A crew's devices are dealt over its parts, so that agents on one device can share a client.
    fn place_agents(&mut self, plan: &Plan) {
        let (mut dealt, mut placed, mut numbers) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (index, agent) in (0..).zip(&plan.agents) {
            let (mut part, crew) =
                (self.places[self.device(agent.device)].part, crew_of(plan, index));
            if crew != Crew::Common {
                let processes = plan.agent_group(index).processes.map_or(1, NonZero::get);
                let processes = processes.div_ceil(self.parts.len() as u32);
                let turn = *placed.entry((crew, agent.device)).or_insert_with(|| {
                    let dealt = dealt.entry((part.host, crew)).or_insert(0);
                    std::mem::replace(dealt, *dealt + 1) % processes
                });
                part.number = *numbers.entry((part.host, crew, turn)).or_insert_with(|| {
                    self.parts[part.host].push(crew);
                    self.parts[part.host].len() - 1
                });
            }
            self.agents.push(part);
        }
    }

    fn give_addresses(&mut self, hosts: &Hosts) -> Result<()> {
        let mut ports = BTreeMap::new();
        for (node, place) in self.places.iter_mut().enumerate() {
            place.address = match hosts {
                Hosts::One(block) => {
                    ensure!(node < Block::DEVICES, "one host holds {} devices", Block::DEVICES);
                    block.address(node)
                }
                Hosts::Many(hosts) => {
                    let host = hosts[place.part.host];
                    let next = ports.entry(host).or_insert(PROBE_PORT + 1);
                    let port = *next;
                    *next += match place.duty {
                        Duty::Grantor | Duty::Process => 2,
                        Duty::Inline => 1,
                        Duty::Holder => 0,
                        Duty::Relay => bail!("a scenario with relays runs on one host"),
                    };
                    ensure!(*next <= PORT_LIMIT, "{host} has more serving peers than ports");
                    (host, port).into()
                }
            };
            place.spare = (place.address.ip(), place.address.port() + 1).into();
        }
        Ok(())
    }
}

fn crew_of(plan: &Plan, agent: u32) -> Crew {
    let group = plan.agent_group(agent);
    if group.processes.or(group.own_cores).is_some() {
        Crew::Group(plan.agents[agent as usize].group)
    } else if group.tricks.is_empty() {
        Crew::Common
    } else {
        Crew::Hostile
    }
}

/// Whether an agent is one of a thousand or more that each read seldom.
pub fn is_in_crowd(plan: &Plan, agent: u32) -> bool {
    let group = plan.agent_group(agent);
    group.count >= 1_000 && group.rate.1 <= 100.0
}

pub fn millis(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}

/// What to bind in order to be reached at `address`, which a host may know by another name.
pub fn listening_for(address: SocketAddr) -> SocketAddr {
    if address.ip().is_loopback() {
        address
    } else {
        (Ipv4Addr::UNSPECIFIED, address.port()).into()
    }
}

/// Each fault of the plan with each node that it may strike.
pub fn faults(plan: &Plan) -> impl Iterator<Item = (&FaultKind, Node)> {
    faults_where(plan, |_, _| true)
}

fn faults_where(
    plan: &Plan,
    test: fn(&FaultKind, &Targets) -> bool,
) -> impl Iterator<Item = (&FaultKind, Node)> {
    let faults = plan.events.iter().filter_map(move |event| match &event.action {
        Action::Fault { kind, targets, .. } if test(kind, targets) => {
            Some((kind, candidates(plan, targets)))
        }
        _ => None,
    });
    faults.flat_map(|(kind, nodes)| nodes.into_iter().map(move |node| (kind, node)))
}

/// The nodes that `targets` may turn out to mean.
pub fn candidates(plan: &Plan, targets: &Targets) -> Vec<Node> {
    match targets {
        Targets::Known(nodes) => nodes.clone(),
        Targets::BusiestGrantors { .. } => {
            (0..plan.grantors.len() as u32).map(Node::Grantor).collect()
        }
        Targets::Mergers { .. } => {
            let serving = (0..).zip(&plan.devices).filter(|(_, device)| !device.shots.is_empty());
            serving.map(|(index, _)| Node::Device(index)).collect()
        }
    }
}

/// The peers that an agent may be connected to at once, each with the chance that it is.
fn likely_peers(plan: &Plan, agent: u32) -> BTreeMap<DeviceIndex, f64> {
    /// A client keeps to one holder of a shot, and to another if that one fails.
    const HOLDERS_USED: f64 = 2.0;
    /// The connections of one job outlast it for a while.
    const JOBS_AT_ONCE: usize = 2;
    let group = plan.agent_group(agent);
    let asks_all = group.peer == PeerChoice::Rotate || !group.tricks.is_empty();
    let caps = plan.agents[agent as usize].caps.iter().take(JOBS_AT_ONCE);
    let mut chances = BTreeMap::<DeviceIndex, f64>::new();
    for shot in caps.flat_map(|cap| plan.caps[*cap as usize].shots.iter()) {
        let holders = &plan.shots[*shot as usize].holders;
        let chance = if asks_all { 1.0 } else { HOLDERS_USED / holders.len() as f64 };
        for holder in holders {
            let sum = chances.entry(*holder).or_default();
            *sum = (*sum + chance).min(1.0);
        }
    }
    chances
}

/// Servers are processes. Laptops, which sleep or come in thousands, are many to a process.
fn duties(plan: &Plan, hosts: usize) -> Vec<Duty> {
    let mut serving = vec![0; plan.scenario.devices.len()];
    plan.devices.iter().for_each(|it| serving[it.group] += usize::from(!it.shots.is_empty()));
    let duty = |device: &countdown_check::plan::Device| {
        let group = &plan.scenario.devices[device.group];
        let machines = group.count.div_ceil(group.per_machine) as usize;
        let crowded = serving[device.group] > PROCESSES_PER_HOST * hosts.min(machines)
            || (hosts > 1 && group.per_machine > PROCESSES_PER_MACHINE);
        match () {
            () if group.relay => Duty::Relay,
            () if device.shots.is_empty() => Duty::Holder,
            () if group.inside_lab => Duty::Inline,
            () if crowded || group.behind_router || group.online_s.is_some() => Duty::Inline,
            () => Duty::Process,
        }
    };
    let mut duties: Vec<Duty> = plan.devices.iter().map(duty).collect();
    // A clone needs a folder to copy. A liar needs code that the product does not have.
    for (fault, needed) in [(FaultKind::Clone, Duty::Process), (FaultKind::Lie, Duty::Inline)] {
        for (_, node) in faults(plan).filter(|(kind, _)| **kind == fault) {
            if let Node::Device(device) = node
                && !matches!(duties[device as usize], Duty::Holder | Duty::Relay)
            {
                duties[device as usize] = needed;
            }
        }
    }
    duties
}
