//! The checks on what a revocation does, and on what it leaves alone.

use std::collections::BTreeMap;

use countdown_model::limits::WINDOW;

use super::{Finding, Instant, Run, WholeLeaf};
use crate::plan::{CapIndex, Node};
use crate::record::{FaultKind, Revocation};
use crate::summary::{Count, LateRead};
use crate::world::Span;
use crate::{Micros, NEVER, Summary};

/// Reads served after an acknowledgment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Leak {
    /// Units of reads that were sent after it.
    pub units: u64,
    pub bytes: u64,
    /// Units of reads that ended after it, whenever they were sent.
    pub ended_after: u64,
    /// Units of reads that were sent between the request and the acknowledgment.
    pub in_between: u64,
    /// From the acknowledgment to the end of the last read.
    pub last: Micros,
    /// Some reads were left out of a summary, so these figures may be too low.
    pub cut: bool,
}

/// An acknowledged revocation.
#[derive(Clone, Copy)]
pub(crate) struct Acknowledged<'a> {
    pub revocation: &'a Revocation,
    at: Instant<'a>,
}

impl<'a> Run<'a> {
    /// The acknowledged revocations of a capability and of its ancestors.
    fn acknowledged(&self, cap: CapIndex) -> impl Iterator<Item = Acknowledged<'a>> {
        self.revocations_over(cap).filter_map(|(part, revocation)| {
            Some(Acknowledged { revocation, at: Instant(part, revocation.acknowledged?) })
        })
    }

    pub(super) fn revocations_over(
        &self,
        cap: CapIndex,
    ) -> impl Iterator<Item = (&'a Summary, &'a Revocation)> {
        self.plan.lineage(cap).filter_map(|up| self.revocations.get(&up)).flatten().copied()
    }

    fn revoked_before(&self, cap: CapIndex, then: Instant) -> bool {
        self.acknowledged(cap).any(|ack| then.is_after(ack.at))
    }

    /// Each revoked leaf's leak after the first acknowledgment over it.
    pub fn leaks_by_leaf(&self) -> impl Iterator<Item = (&WholeLeaf<'a>, Leak)> {
        self.leaves.iter().filter_map(|leaf| {
            let first = self.acknowledged(leaf.planned).min_by_key(|ack| ack.at.1)?;
            Some((leaf, leak(leaf, first, true)))
        })
    }

    /// The leak of each acknowledged revocation, in order of time.
    pub fn leaks_by_revocation(&self) -> Vec<(&'a Revocation, Leak)> {
        let key = |r: &Revocation| (r.acknowledged, r.cap, r.sent);
        let all = self
            .parts
            .iter()
            .flat_map(|part| &part.revocations)
            .filter(|r| r.acknowledged.is_some());
        let mut leaks: BTreeMap<_, _> = all.map(|r| (key(r), (r, Leak::default()))).collect();
        for leaf in &self.leaves {
            for ack in self.acknowledged(leaf.planned) {
                leaks
                    .entry(key(ack.revocation))
                    .and_modify(|(_, sum)| sum.add(leak(leaf, ack, false)));
            }
        }
        leaks.into_values().collect()
    }

    /// When each read that leaked ended, with its units.
    pub fn leaked_reads(&self) -> impl Iterator<Item = (Micros, u64)> {
        self.leaves.iter().flat_map(move |leaf| {
            let first = self.acknowledged(leaf.planned).min_by_key(|ack| ack.at.1);
            let after = move |(part, read): &(&Summary, &LateRead)| {
                first.is_some_and(|ack| read.told || Instant(part, read.sent).is_after(ack.at))
            };
            leaf.late_reads().filter(after).map(|(_, read)| (read.sent + read.took, read.units))
        })
    }

    /// Whether over a window of reads reached peers after the acknowledgment.
    pub(super) fn was_pressed(&self, leaf: &WholeLeaf) -> bool {
        leaf.parts.iter().any(|(part, own)| {
            own.pressed_from
                .is_some_and(|sent| self.revoked_before(leaf.planned, Instant(part, sent)))
        })
    }

    pub(super) fn leak_bound(&self) -> Finding {
        let (mut finding, mut leaves, mut most, mut total) = (Finding::default(), 0, 0, 0);
        for (leaf, leak) in self.leaks_by_leaf() {
            (leaves, most, total) = (leaves + 1, leak.units.max(most), total + leak.units);
            if leak.units > WINDOW {
                let name = self.leaf_name(leaf);
                finding
                    .wrong(format!("{name} was served {} reads after its revocation", leak.units));
            }
        }
        for (revocation, leak) in self.leaks_by_revocation() {
            if leak.units > revocation.outstanding {
                finding.wrong(format!(
                    "the receipt for {} said {}, but {} reads were served",
                    self.name(revocation.cap),
                    revocation.outstanding,
                    leak.units
                ));
            }
        }
        let pressed = self.leaves.iter().filter(|leaf| self.was_pressed(leaf)).count();
        let evidence = format!(
            "{leaves} revoked leaves, of which {pressed} sent over {WINDOW} more reads; \
             {total} served, at most {most} to a leaf"
        );
        finding.with(pressed > 0, evidence)
    }

    pub(super) fn revocation_stays(&self) -> Finding {
        let (mut finding, mut confirmed) = (Finding::default(), 0);
        let mut made = BTreeMap::new();
        for part in self.parts {
            for probe in &part.probes {
                confirmed += u64::from(!probe.live);
                if probe.live && self.revoked_before(probe.cap, Instant(part, probe.sent)) {
                    let (name, at) = (self.name(probe.cap), probe.sent as f64 / 1e6);
                    finding.wrong(format!("{name} was live at {at:.3} s, after its revocation"));
                }
            }
            made.extend(part.delegations.iter().map(|new| (new.cap, Instant(part, new.sent))));
        }
        for leaf in self.leaves.iter().filter(|leaf| leaf.served() > 0) {
            let (parent, sent) = match leaf.extra {
                Some(extra) => (extra.parent, Some(Instant(leaf.parts[0].0, extra.sent))),
                None => {
                    (self.plan.caps[leaf.planned as usize].parent, made.get(&leaf.planned).copied())
                }
            };
            if parent.zip(sent).is_some_and(|(parent, sent)| self.revoked_before(parent, sent)) {
                let name = self.leaf_name(leaf);
                finding.wrong(format!("{name} was delegated after a revocation, and was served"));
            }
        }
        let probes = self.totals.count(Count::Probes);
        finding.with(
            confirmed > 0,
            format!("{probes} status probes found {confirmed} capabilities revoked"),
        )
    }

    /// Judges revocations that were sent at least `give_up_ms` before some silent peers came back.
    pub(super) fn revoke_acks(&self) -> Finding {
        let peer = |node: &Node| matches!(node, Node::Device(d) if !self.plan.devices[*d as usize].shots.is_empty());
        let away = self.world.faults.iter().filter(|fault| {
            matches!(
                fault.kind,
                FaultKind::Pause | FaultKind::Cut { .. } | FaultKind::Offline { crash: false }
            ) && fault.targets.iter().any(peer)
        });
        let away: Vec<Span> = away.map(|fault| fault.surely()).collect();
        let (mut finding, mut in_time) = (Finding::default(), 0);
        for (_, revocation) in self.revocations.values().flatten() {
            let least = Span::new(revocation.sent, revocation.sent + self.plan.give_up);
            let acknowledged = revocation.acknowledged.unwrap_or(NEVER);
            let back = away.iter().filter(|span| span.holds(least)).map(|span| span.to).min();
            let taken = Span::new(
                revocation.sent,
                acknowledged.min(back.unwrap_or(0)).min(self.plan.duration),
            );
            let able = match revocation.by {
                Some(device) => {
                    self.world.runs(device, taken) && self.world.has_majority(device, taken)
                }
                None => self.world.owner_has_majority(taken),
            };
            if able && back.is_some_and(|back| acknowledged >= back) {
                let name = self.name(revocation.cap);
                finding
                    .wrong(format!("revoking {name} was not acknowledged while peers were away"));
            } else if away.iter().any(|span| span.holds(Span::new(revocation.sent, acknowledged))) {
                in_time += 1;
            }
        }
        finding.with(
            in_time > 0,
            format!("{in_time} revocations were acknowledged while peers were away"),
        )
    }

    pub(super) fn scope_holds(&self) -> Finding {
        let mut finding = Finding::default();
        self.blame(&mut finding, Count::OutOfScopeServed, "reads were served out of scope");
        let refusals = self.leaves.iter().flat_map(|leaf| {
            let seen = leaf
                .parts
                .iter()
                .filter_map(|(part, own)| Some(Instant(part, own.refused_as_revoked?)));
            seen.map(|at| (leaf.planned, at))
        });
        let probes = self.parts.iter().flat_map(|part| {
            let revoked = part.probes.iter().filter(|probe| !probe.live);
            revoked.map(move |probe| (probe.cap, Instant(part, probe.ended)))
        });
        for (cap, at) in refusals.chain(probes) {
            if self.revocations_over(cap).all(|(part, sent)| Instant(part, sent.sent).is_after(at))
            {
                let (name, at) = (self.name(cap), at.1 as f64 / 1e6);
                finding.wrong(format!("{name} was called revoked at {at:.3} s, though it was not"));
            }
        }
        let (strays, revoked) = (self.totals.count(Count::OutOfScopeAsked), self.revocations.len());
        let evidence = format!(
            "{strays} reads out of scope reached peers; {revoked} capabilities were revoked"
        );
        finding.with(strays > 0 || revoked > 0, evidence)
    }

    pub(super) fn no_reuse(&self) -> Finding {
        let (mut finding, mut revoked) = (Finding::default(), 0);
        self.blame(
            &mut finding,
            Count::DarkRestartServed,
            "reads came from a run that never had a majority",
        );
        for leaf in &self.leaves {
            // A restart's time is on the common clock.
            let first =
                self.acknowledged(leaf.planned).map(|ack| ack.at.1 + ack.at.0.clock_error).min();
            let later = |restart: Option<Micros>| first.is_some() && restart > first;
            revoked += u64::from(leaf.parts.iter().any(|(_, own)| later(own.asked_restart)));
            if leaf.parts.iter().any(|(_, own)| later(own.served_restart)) {
                let name = self.leaf_name(leaf);
                finding
                    .wrong(format!("{name} was served by a run that began after its revocation"));
            }
        }
        let dark = self.totals.count(Count::DarkRestartAsked);
        let evidence = format!(
            "restarted peers answered {} reads; no refill was possible for {dark} of them for want of a \
             majority, nor for {revoked} revoked leaves",
            self.totals.count(Count::RestartedAsked)
        );
        finding.with(dark + revoked > 0, evidence)
    }
}

impl<'a> WholeLeaf<'a> {
    fn late_reads(&self) -> impl Iterator<Item = (&'a Summary, &'a LateRead)> {
        self.parts.iter().flat_map(|(part, leaf)| leaf.tail.iter().map(move |read| (*part, read)))
    }
}

impl Leak {
    fn add(&mut self, other: Self) {
        self.units += other.units;
        self.bytes += other.bytes;
        self.ended_after += other.ended_after;
        self.in_between += other.in_between;
        self.last = self.last.max(other.last);
        self.cut |= other.cut;
    }
}

/// With `told_of_it`, a read whose sender had been told of an acknowledgment came after this one.
/// That holds for the first revocation over a leaf, but not for a receipt: a retry's is later.
fn leak(leaf: &WholeLeaf, ack: Acknowledged, told_of_it: bool) -> Leak {
    let mut leak = Leak { cut: leaf.parts.iter().any(|(_, own)| own.tail_cut), ..Leak::default() };
    for (part, read) in leaf.late_reads() {
        let after = told_of_it && read.told || Instant(part, read.sent).is_after(ack.at);
        if after {
            leak.units += read.units;
            leak.bytes += read.bytes;
        } else if read.sent >= ack.revocation.sent {
            leak.in_between += read.units;
        }
        if after || Instant(part, read.sent + read.took).is_after(ack.at) {
            leak.ended_after += read.units;
            leak.last = leak.last.max((read.sent + read.took).saturating_sub(ack.at.1));
        }
    }
    leak
}
