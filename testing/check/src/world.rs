//! What the list of faults means: who was running, who could reach whom, and who had a majority.
//!
//! A fault's edges are only known within bounds. Blame uses the time during which it *surely* was
//! in force, and excuses use the time during which it *maybe* was.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use crate::plan::{DeviceIndex, FileIndex, Node};
use crate::record::{Fault, FaultKind};
use crate::{Error, Micros, NEVER, Plan, micros};

/// A time, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub from: Micros,
    pub to: Micros,
}

/// The faults of a run, indexed.
pub(crate) struct World<'a> {
    plan: &'a Plan,
    /// In one order on every machine, so that summaries can name them by position.
    pub faults: Vec<Fault>,
    settle: Micros,
    devices: Vec<DeviceView>,
    /// Faults on grantors, which touch every peer.
    common: Vec<usize>,
    surely: Vec<Phase>,
    maybe: Vec<Phase>,
}

#[derive(Default)]
struct DeviceView {
    /// Faults that name it, by time.
    faults: Vec<usize>,
    surely_dark: OnceCell<Vec<Span>>,
    maybe_dark: OnceCell<Vec<Span>>,
}

/// A time during which no cut, and no fault that stops a grantor, begins or ends.
struct Phase {
    span: Span,
    cuts: Vec<usize>,
    /// Grantors that could lead a majority, or are linked to one that could.
    working: Vec<Node>,
}

impl Span {
    pub fn new(from: Micros, to: Micros) -> Self {
        Self { from, to }
    }

    pub fn meets(self, other: Self) -> bool {
        self.from <= other.to && other.from <= self.to
    }

    pub fn holds(self, other: Self) -> bool {
        self.from <= other.from && other.to <= self.to
    }

    pub fn widened(self, error: Micros) -> Self {
        Self::new(self.from.saturating_sub(error), self.to.saturating_add(error))
    }
}

impl Fault {
    pub(crate) fn surely(&self) -> Span {
        Span::new(self.applied, self.healing)
    }

    pub(crate) fn maybe(&self) -> Span {
        Span::new(self.applying, self.healed)
    }

    /// Needs sorted lists of nodes, as [`World::faults`] has them.
    fn strikes(&self, node: Node) -> bool {
        self.targets.binary_search(&node).is_ok()
    }

    /// Whether it loses what `sender` sends to `receiver`.
    fn loses(&self, sender: Node, receiver: Node) -> bool {
        let FaultKind::Cut { from, one_way } = &self.kind else { return false };
        let beyond =
            |node| from.as_ref().map_or(!self.strikes(node), |f| f.binary_search(&node).is_ok());
        beyond(sender) && self.strikes(receiver)
            || !one_way && beyond(receiver) && self.strikes(sender)
    }

    fn parts(&self, a: Node, b: Node) -> bool {
        self.loses(a, b) || self.loses(b, a)
    }

    fn others(&self) -> &[Node] {
        if let FaultKind::Cut { from: Some(others), .. } = &self.kind { others } else { &[] }
    }
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, faults: &[Fault]) -> Result<Self, Error> {
        let mut faults = faults.to_vec();
        for fault in &mut faults {
            fault.targets.sort_unstable();
            (fault.healing, fault.healed) = (fault.healing.min(NEVER), fault.healed.min(NEVER));
            if let FaultKind::Cut { from: Some(others), .. } = &mut fault.kind {
                others.sort_unstable();
            }
        }
        faults.sort_by_cached_key(|f| (f.applying, f.healed, f.kind.word(), f.targets.clone()));
        let mut devices: Vec<_> = plan.devices.iter().map(|_| DeviceView::default()).collect();
        let mut common = Vec::new();
        for (index, fault) in faults.iter().enumerate() {
            for node in fault.targets.iter().chain(fault.others()) {
                match *node {
                    Node::Device(device) if (device as usize) < devices.len() => {
                        devices[device as usize].faults.push(index);
                    }
                    Node::Grantor(member) if (member as usize) < plan.grantors.len() => {}
                    _ => return Err(Error::at("the faults", format!("the plan has no {node:?}"))),
                }
            }
            let grantors = |nodes: &[Node]| matches!(nodes.first(), Some(Node::Grantor(_)));
            if grantors(&fault.targets) && (fault.others().is_empty() || grantors(fault.others())) {
                common.push(index);
            }
        }
        let (surely, maybe) =
            (phases(plan, &faults, Fault::surely), phases(plan, &faults, Fault::maybe));
        let settle = micros(plan.scenario.pass.settle_s);
        Ok(Self { plan, faults, settle, devices, common, surely, maybe })
    }

    /// The faults that strike a device, by time, with their positions.
    pub fn on(&self, device: DeviceIndex) -> impl DoubleEndedIterator<Item = (usize, &Fault)> {
        let named = self.devices[device as usize].faults.iter().map(|at| (*at, &self.faults[*at]));
        named.filter(move |(_, fault)| fault.strikes(Node::Device(device)))
    }

    /// The faults that name a device on either side, or that strike grantors.
    pub fn touching(&self, device: DeviceIndex) -> impl Iterator<Item = (usize, &Fault)> {
        let all = self.devices[device as usize].faults.iter().chain(&self.common);
        all.map(|at| (*at, &self.faults[*at]))
    }

    /// A number of its own for each pair of a fault and a device that it strikes.
    pub fn strike_number(&self, fault: usize, device: DeviceIndex) -> u64 {
        (fault * self.devices.len()) as u64 + u64::from(device)
    }

    /// The fault in a [`Self::strike_number`].
    pub fn strike(&self, number: u64) -> Option<&Fault> {
        self.faults.get(number as usize / self.devices.len())
    }

    /// Whether a device surely ran throughout.
    pub fn runs(&self, device: DeviceIndex, span: Span) -> bool {
        !self.on(device).any(|(_, fault)| fault.kind.stops() && fault.maybe().meets(span))
    }

    /// Whether a reader's packets surely reached a running peer throughout, and came back.
    pub fn reaches(&self, reader: DeviceIndex, peer: DeviceIndex, span: Span) -> bool {
        let parts = |(_, fault): (usize, &Fault)| {
            fault.maybe().meets(span) && fault.parts(Node::Device(reader), Node::Device(peer))
        };
        self.runs(peer, span) && !self.on(reader).chain(self.on(peer)).any(parts)
    }

    /// Whether a peer's copy of a file was surely good, and honestly sent, throughout.
    pub fn sound(&self, peer: DeviceIndex, file: FileIndex, span: Span) -> bool {
        !self.on(peer).any(|(_, fault)| {
            fault.maybe().meets(span)
                && match fault.kind {
                    FaultKind::Corrupt { percent } => {
                        self.plan.damage(peer, file, percent).next().is_some()
                    }
                    ref kind => *kind == FaultKind::Lie,
                }
        })
    }

    /// Whether a device could surely reach a working majority throughout.
    pub fn has_majority(&self, device: DeviceIndex, span: Span) -> bool {
        let dark = self.devices[device as usize].maybe_dark.get_or_init(|| {
            spans_where(&self.maybe, |phase| !self.links_to_majority(phase, Node::Device(device)))
        });
        !dark.iter().any(|dark| dark.meets(span))
    }

    /// The same for the share's owner, which no fault names.
    pub fn owner_has_majority(&self, span: Span) -> bool {
        let mut phases = self.maybe.iter().filter(|phase| phase.span.meets(span));
        phases.all(|phase| self.links_to_majority(phase, Node::Device(DeviceIndex::MAX)))
    }

    /// The whole time around `span` during which no grant could have reached a peer, if that is so.
    pub fn dark_around(&self, peer: DeviceIndex, span: Span) -> Option<Span> {
        let dark = self.devices[peer as usize].surely_dark.get_or_init(|| {
            spans_where(&self.surely, |phase| {
                let cuts = || phase.cuts.iter().map(|cut| &self.faults[*cut]);
                phase
                    .working
                    .iter()
                    .all(|member| cuts().any(|cut| cut.loses(*member, Node::Device(peer))))
            })
        });
        dark.iter().copied().find(|dark| dark.holds(span))
    }

    /// The moments within `span` at which some peer may have gone dark, by number.
    pub fn dark_starts(&self, span: Span) -> std::ops::Range<usize> {
        let first = self.surely.partition_point(|phase| phase.span.from < span.from);
        first..self.surely.partition_point(|phase| phase.span.from <= span.to)
    }

    /// Whether `settle_s` excuses a wait at this device.
    pub fn settling(&self, device: DeviceIndex, span: Span) -> bool {
        self.settle > 0
            && self.touching(device).any(|(_, fault)| {
                Span::new(fault.applying, fault.applied + self.settle).meets(span)
                    || Span::new(fault.healing, fault.healed + self.settle).meets(span)
            })
    }

    /// Whether a device is within 100 ms of a majority, behind less than 1% loss.
    pub fn is_near(&self, device: DeviceIndex) -> bool {
        let (sites, here) = (&self.plan.scenario.sites, self.plan.devices[device as usize].site);
        let near = self.plan.grantors.iter().filter(|member| {
            let (a, b) = (&sites[here], &sites[member.site]);
            member.site == here && !a.apart
                || a.rtt_ms + b.rtt_ms <= 100.0 && a.loss_pct + b.loss_pct < 1.0
        });
        near.count() > self.plan.grantors.len() / 2
    }

    /// When the last fault that could hold units back had healed and settled.
    pub fn calm_from(&self) -> Micros {
        let holding = self.faults.iter().filter(|fault| fault.kind.silences());
        holding.map(|fault| fault.healed + self.settle).max().unwrap_or(0)
    }

    fn links_to_majority(&self, phase: &Phase, node: Node) -> bool {
        let linked =
            |member: &&Node| !phase.cuts.iter().any(|cut| self.faults[*cut].parts(node, **member));
        phase.working.iter().filter(linked).count() > self.plan.grantors.len() / 2
    }
}

impl FaultKind {
    /// Whether a peer's units may be gone from their counts afterwards.
    pub(crate) fn forfeits(&self) -> bool {
        self.crashes() || *self == Self::Clone
    }

    /// Whether it can keep a target from being heard.
    pub(crate) fn silences(&self) -> bool {
        self.stops() || matches!(self, Self::Cut { .. })
    }
}

fn phases(plan: &Plan, faults: &[Fault], span_of: fn(&Fault) -> Span) -> Vec<Phase> {
    let members = || (0..plan.grantors.len() as u32).map(Node::Grantor);
    let is_cut = |at: &usize| matches!(faults[*at].kind, FaultKind::Cut { .. });
    let stops = |at: usize, member: Node| faults[at].kind.stops() && faults[at].strikes(member);
    let relevant: Vec<usize> = (0..faults.len())
        .filter(|at| is_cut(at) || members().any(|member| stops(*at, member)))
        .collect();
    let edges =
        relevant.iter().map(|at| span_of(&faults[*at])).flat_map(|span| [span.from, span.to]);
    let edges: Vec<Micros> = edges.chain([0, NEVER]).collect::<BTreeSet<_>>().into_iter().collect();
    let phase = |pair: &[Micros]| {
        let span = Span::new(pair[0], pair[1]);
        let active = || relevant.iter().copied().filter(|at| span_of(&faults[*at]).holds(span));
        let cuts: Vec<usize> = active().filter(is_cut).collect();
        let up: Vec<Node> =
            members().filter(|member| !active().any(|at| stops(at, *member))).collect();
        let linked = |a: Node, b: Node| !cuts.iter().any(|cut| faults[*cut].parts(a, b));
        let leads =
            |a: Node| up.iter().filter(|b| linked(a, **b)).count() > plan.grantors.len() / 2;
        let works = |a: &Node| up.iter().any(|b| leads(*b) && linked(*a, *b));
        let working = up.iter().copied().filter(works).collect();
        Phase { span, cuts, working }
    };
    edges.windows(2).map(phase).collect()
}

/// The longest runs of phases that pass a test.
fn spans_where(phases: &[Phase], test: impl Fn(&Phase) -> bool) -> Vec<Span> {
    let mut spans: Vec<Span> = Vec::new();
    for phase in phases.iter().filter(|phase| test(phase)) {
        match spans.last_mut() {
            Some(last) if last.to == phase.span.from => last.to = phase.span.to,
            _ => spans.push(phase.span),
        }
    }
    spans
}
