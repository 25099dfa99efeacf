//! What a leaf may lose when a leader and a peer that the leaf never asked fail together.

use std::collections::{BTreeMap, BTreeSet};

use crate::plan::{CapIndex, DeviceIndex, Node};
use crate::record::Office;
use crate::summary::Leaf;
use crate::world::{Span, World};
use crate::{Micros, Plan, SECOND};

/// The manual's bounds: on a leaf's credit, and on how long that outlasts its issue or last read.
const CREDIT: u64 = 48;
const KEPT: Micros = 10 * SECOND;
/// A leader gives up on a peer that has been silent for this long.
const SILENCE: Micros = 2 * SECOND;
/// The lab hears of a new term within this time of the last leader's fall, and so does a sound peer.
const ELECTION: Micros = SECOND;

/// A run's faults, and the terms that its grantors were seen in.
pub(super) struct Falls<'a> {
    pub plan: &'a Plan,
    pub world: &'a World<'a>,
    pub offices: &'a [Office],
}

/// What every machine saw under one capability.
pub(super) struct Reader<'a> {
    /// Itself if it is in the plan, else its parent.
    pub planned: CapIndex,
    pub issued: Micros,
    pub parts: Vec<&'a Leaf>,
}

impl Falls<'_> {
    /// The most that each account can have lost in this way. No fall costs over half of a count.
    pub(super) fn credit_at_risk(&self, leaves: &[Reader]) -> Vec<(CapIndex, u64)> {
        let mut terms = BTreeMap::<u64, Micros>::new();
        for office in self.offices {
            terms.entry(office.term).and_modify(|at| *at = office.at.min(*at)).or_insert(office.at);
        }
        // A crash costs a leaf its credit once, however many elections follow.
        let (mut risks, mut paid) = (Vec::new(), BTreeSet::new());
        for elected in terms.into_values().skip(1) {
            let (crashes, mut sums) = (self.crashes_with(elected), BTreeMap::new());
            for (index, leaf) in leaves.iter().enumerate() {
                // A crash that the leaf met is excused with its whole window.
                let has_met =
                    |crash| leaf.parts.iter().any(|own| own.before_crashes.contains_key(crash));
                if !crashes.keys().any(has_met)
                    && crashes.iter().any(|(crash, fall)| {
                        self.may_have_credit(leaf, *fall) && paid.insert((index, *crash))
                    })
                {
                    let accounts = self.plan.accounts(leaf.planned);
                    accounts.for_each(|cap| *sums.entry(cap).or_insert(0) += CREDIT);
                }
            }
            let half = |cap: CapIndex| self.plan.caps[cap as usize].supply / 2;
            risks.extend(sums.into_iter().map(|(cap, sum)| (cap, sum.min(half(cap)))));
        }
        risks
    }

    /// The crashes of peers that may have been heard by the leader that fell before `elected`, and not
    /// by the next. Each comes with the time in which that leader fell.
    fn crashes_with(&self, elected: Micros) -> BTreeMap<u64, Span> {
        let devices = 0..self.plan.devices.len() as DeviceIndex;
        let serves = |device: &DeviceIndex| {
            !self.plan.devices[*device as usize].shots.is_empty()
                || self.plan.cache_bytes(*device).is_some()
        };
        let mut crashes = BTreeMap::new();
        for peer in devices.filter(serves) {
            let fall = self.troubled_around(peer, Span::new(elected, elected).widened(ELECTION));
            let unheard = Span::new(fall.from.saturating_sub(SILENCE), fall.to);
            for (number, fault) in self.world.on(peer) {
                if fault.kind.forfeits() && unheard.meets(Span::new(fault.applying, fault.applied))
                {
                    crashes.insert(self.world.strike_number(number, peer), fall);
                }
            }
        }
        crashes
    }

    /// Widens `span` by the faults that may have drawn out the election, or kept `peer` from its winner.
    fn troubled_around(&self, peer: DeviceIndex, span: Span) -> Span {
        let faults = self.world.touching(peer).map(|(_, fault)| fault);
        faults.filter(|it| it.maybe().meets(span)).fold(span, |all, fault| {
            let Span { from, to } = fault.maybe();
            let is_on_grantors = matches!(fault.targets.first(), Some(Node::Grantor(_)));
            match is_on_grantors {
                true => Span::new(all.from.min(from), all.to),
                false if fault.kind.forfeits() => all,
                false => Span::new(all.from, all.to.max(to.saturating_add(ELECTION))),
            }
        })
    }

    fn may_have_credit(&self, leaf: &Reader, fall: Span) -> bool {
        let (cap, lately) =
            (&self.plan.caps[leaf.planned as usize], fall.from.saturating_sub(KEPT));
        let seconds = lately / SECOND..=fall.to / SECOND;
        (!cap.pooled && (lately..=fall.to).contains(&leaf.issued))
            || leaf.parts.iter().any(|own| own.read_in.range(seconds.clone()).next().is_some())
    }
}
