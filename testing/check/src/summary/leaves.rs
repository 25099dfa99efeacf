//! The evidence for the safety checks. It covers the warm-up too, and every request of a trick.

use std::collections::BTreeMap;

use countdown_model::limits::{OPERATION_BYTES, WINDOW};

use super::reduce::{Fate, Reducer};
use super::{BeforeCrash, Count, Dry, LateRead, Leaf};
use crate::plan::{CapIndex, DeviceIndex, STRETCH_BYTES};
use crate::record::{Answer, FaultKind, Read};
use crate::world::Span;
use crate::{Micros, NEVER, SECOND};

/// Most late reads kept for a leaf. Far more than any check needs, so that figures are exact.
const TAIL_READS: usize = 4_096;
/// A line reports at least each 1.25 s, and then keeps only its last second's reads. The rest is for
/// the commit.
const RESIZED_WITHIN: Micros = 5 * SECOND / 2;

impl<'a> Reducer<'a> {
    /// `reads` are all those under `cap`, by time of sending.
    pub(super) fn leaf(&mut self, cap: CapIndex, fate: Fate, reads: &[&'a Read]) -> Leaf {
        let mut leaf = Leaf { cap, ..Leaf::default() };
        for read in reads {
            self.count_units(&mut leaf, fate, read);
            self.check_reply(fate, read);
            if read.reached && !self.world.faults.is_empty() {
                self.watch_dark_peers(&mut leaf, read);
                if let [peer] = self.answerers(read) {
                    self.watch_crashes(&mut leaf, *peer, read);
                    self.watch_damage(*peer, read);
                }
            }
        }
        leaf.keep_last(TAIL_READS);
        let mut reached = reads.iter().rev().filter(|read| read.reached);
        let pressed = reached.nth(WINDOW as usize).map(|read| read.sent);
        leaf.pressed_from = pressed.filter(|sent| *sent >= fate.revoked_from);
        if leaf.dry.is_some()
            || fate.dry_from < NEVER
            || self.plan.caps[fate.planned as usize].pooled
        {
            reads.iter().for_each(|read| self.note_next_faults(&mut leaf, read));
            leaf.before_crashes = self.before_crashes(reads);
            if self.world.faults.iter().any(|fault| fault.kind.forfeits()) {
                let times = reads.iter().flat_map(|read| [read.sent, read.ended]);
                leaf.read_in = times.map(|at| at / SECOND).collect();
            }
        }
        leaf
    }

    fn count_units(&mut self, leaf: &mut Leaf, fate: Fate, read: &Read) {
        let units = read.answer.units();
        leaf.served += units;
        if units > 0 {
            match &mut leaf.dry {
                Some(dry) if read.scheduled >= self.plan.duration => dry.reopened = true,
                dry => *dry = None,
            }
            if read.ended >= fate.revoked_from {
                let (sent, took) = (read.sent, read.ended.saturating_sub(read.sent));
                leaf.tail.push(LateRead {
                    sent,
                    took,
                    units,
                    bytes: read.answer.bytes(),
                    told: read.told,
                });
            }
        }
        match read.answer {
            _ if read.is_open() && read.reached => {
                leaf.open += u64::from(read.length.div_ceil(OPERATION_BYTES));
            }
            Answer::Served { bytes: 0, .. } | Answer::Unanswered if read.reached => {
                leaf.unsure += 1
            }
            Answer::Revoked => {
                leaf.refused_as_revoked =
                    Some(leaf.refused_as_revoked.unwrap_or(NEVER).min(read.ended));
            }
            Answer::Exhausted | Answer::Starved => {
                let dry = leaf.dry.get_or_insert_with(Dry::default);
                (dry.last, dry.reopened) = (read.sent, false);
                leaf.exhausted |= read.answer == Answer::Exhausted;
            }
            _ => {}
        }
    }

    fn check_reply(&mut self, fate: Fate, read: &Read) {
        if let Answer::Served { bytes, intact } = read.answer {
            self.totals.add(Count::Delivered, 1);
            let rest = self.plan.files[read.file as usize].size.saturating_sub(read.offset);
            if !intact || u64::from(bytes) != rest.min(read.length.into()) {
                self.blame(Count::WrongBytes, read);
            }
        }
        // The plan only ever narrows a scope, so the nearest planned one stands for its ancestors.
        if !self.plan.covers(fate.planned, read.file) {
            self.totals.add(Count::OutOfScopeAsked, read.reached.into());
            if matches!(read.answer, Answer::Served { .. } | Answer::Discarded) {
                self.blame(Count::OutOfScopeServed, read);
            }
        }
    }

    /// From any moment on, the peers that stay dark can together serve only what they then held.
    fn watch_dark_peers(&mut self, leaf: &mut Leaf, read: &'a Read) {
        let peers = self.answerers(read);
        let unanswered = read.answer == Answer::Unanswered;
        let asked = self.span(read.sent, read.sent);
        let dark = peers.iter().try_fold(Span::new(0, NEVER), |all, peer| {
            let dark = self.world.dark_around(*peer, asked)?;
            Some(Span::new(all.from.max(dark.from), all.to.min(dark.to)))
        });
        let Some(dark) = dark else { return };
        // A read that was held until the majority came back may have been paid for afresh.
        let until = if unanswered { read.sent + self.plan.give_up } else { read.ended };
        let throughout = dark.holds(self.span(read.sent, until));
        for start in self.world.dark_starts(Span::new(dark.from, asked.from)) {
            let reads = leaf.dark.entry(start as u32).or_default();
            reads.reached += u64::from(!unanswered);
            reads.served += if throughout { read.answer.units() } else { 0 };
        }
        self.totals
            .add(Count::DarkRefused, (throughout && read.answer == Answer::NoMajority).into());
        if throughout
            && unanswered
            && let Some(agent) = read.agent
        {
            let (reader, whole) =
                (self.plan.agents[agent as usize].device, self.span(read.sent, self.end(read)));
            let heard = |peer: &DeviceIndex| self.world.reaches(reader, *peer, whole);
            let honest = self.plan.agent_group(agent).tricks.is_empty();
            if honest && self.world.runs(reader, whole) && peers.iter().all(heard) {
                self.blame(Count::DarkUnanswered, read);
            }
        }
    }

    /// A new run can have had no refill if it has been dark since it started, or if the capability
    /// was revoked before that. The second is decided once revocations are known.
    fn watch_crashes(&mut self, leaf: &mut Leaf, peer: DeviceIndex, read: &Read) {
        let (world, span) = (self.world, self.span(read.sent, read.ended));
        let served = read.answer.units() > 0;
        let crashes =
            || world.on(peer).map(|(_, fault)| fault).filter(|fault| fault.kind.crashes());
        if served
            && crashes().any(|crash| (read.sent..=read.ended + SECOND).contains(&crash.applied))
        {
            self.totals.add(Count::CrashAfterServing, 1);
        }
        let restart =
            crashes().rfind(|crash| crash.applied <= span.from).map(|crash| crash.healing);
        let Some(restart) = restart.filter(|_| read.answer != Answer::Unanswered) else { return };
        self.totals.add(Count::RestartedAsked, 1);
        leaf.asked_restart = leaf.asked_restart.max(Some(restart));
        leaf.served_restart = leaf.served_restart.max(served.then_some(restart));
        if world.dark_around(peer, Span::new(restart, span.to)).is_some() {
            self.totals.add(Count::DarkRestartAsked, 1);
            if served {
                self.blame(Count::DarkRestartServed, read);
            }
        }
    }

    fn watch_damage(&mut self, peer: DeviceIndex, read: &Read) {
        let range = read.offset..read.offset.saturating_add(read.length.into());
        let asked = self.world.on(peer).any(|(_, fault)| {
            fault.surely().holds(Span::new(read.sent, read.sent))
                && match fault.kind {
                    FaultKind::Corrupt { percent } => (range.start / STRETCH_BYTES
                        ..=range.end / STRETCH_BYTES)
                        .filter_map(|stretch| {
                            self.plan.flipped_bit(peer, read.file, stretch, percent)
                        })
                        .any(|(offset, _)| range.contains(&offset)),
                    ref kind => *kind == FaultKind::Lie,
                }
        });
        self.totals.add(Count::CorruptAsked, asked.into());
    }

    /// The first crash of `peer` from the start of `span` on. One event may crash many peers, so each
    /// of them is numbered.
    fn next_crash(&self, peer: DeviceIndex, span: Span) -> Option<u64> {
        let next = self.world.on(peer).find(|(_, f)| f.kind.forfeits() && f.applied >= span.from);
        next.map(|(fault, _)| self.world.strike_number(fault, peer))
    }

    /// The earliest time at which `peer` can have last sized its reserves before `crash`. Any fault
    /// may have kept its reports from the log.
    fn sized_from(&self, peer: DeviceIndex, crash: u64) -> Micros {
        let mut at = self.world.strike(crash).map_or(0, |it| it.applying);
        loop {
            let from = at.saturating_sub(RESIZED_WITHIN);
            let faults = self.world.touching(peer).map(|(_, fault)| fault.maybe());
            match faults.filter(|it| it.from < at && from <= it.to).map(|it| it.from).min() {
                Some(earlier) => at = earlier,
                None => return from,
            }
        }
    }

    /// A read arrives between its sending and its end, and counts toward a reserve for a second more.
    fn before_crashes(&self, reads: &[&'a Read]) -> BTreeMap<u64, BeforeCrash> {
        let mut crashes = BTreeMap::<u64, (Micros, Vec<_>)>::new();
        for read in reads {
            let span = self.span(read.sent, self.end(read));
            let operations = i64::from(read.length.div_ceil(OPERATION_BYTES).max(1));
            let until = span.to.saturating_add(SECOND);
            for &peer in self.answerers(read) {
                let Some(crash) = self.next_crash(peer, span) else { continue };
                let first = || (self.sized_from(peer, crash), Vec::new());
                let (from, changes) = crashes.entry(crash).or_insert_with(first);
                if until >= *from {
                    changes.extend([(span.from, operations), (until, -operations)]);
                }
            }
        }
        let peak = |mut changes: Vec<(_, i64)>| {
            changes.sort_unstable();
            let add = |(sum, peak): (i64, i64), (_, more)| (sum + more, peak.max(sum + more));
            changes.into_iter().fold((0, 0), add).1 as u64
        };
        let bounds = |(crash, (from, changes))| {
            let earlier = reads.iter().filter(|read| read.ended < from);
            let served = earlier.map(|read| read.answer.units()).sum();
            (crash, BeforeCrash { busiest_second: peak(changes), served })
        };
        crashes.into_iter().map(bounds).collect()
    }

    /// A peer can lose a leaf's units only in the first crash after it was asked. A cut or a pause
    /// while a read is open can lose a reply that was paid for.
    fn note_next_faults(&self, leaf: &mut Leaf, read: &'a Read) {
        let span = self.span(read.sent, self.end(read));
        let reader = read.agent.map(|agent| self.plan.agents[agent as usize].device);
        // An on-demand mirror that answered need not hold the file.
        for peer in self.choices(read).iter().chain(&read.peer) {
            leaf.struck_by.extend(self.next_crash(*peer, span));
        }
        if read.answer == Answer::Unanswered {
            for device in self.choices(read).iter().chain(&reader) {
                let during = self.world.on(*device).filter(|(_, fault)| {
                    fault.kind.silences() && fault.maybe().meets(span) && fault.applied >= span.from
                });
                leaf.struck_by
                    .extend(during.map(|(fault, _)| self.world.strike_number(fault, *device)));
            }
        }
    }
}
