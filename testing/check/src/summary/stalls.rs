//! What readers felt while a good mirror and a majority were in reach. No settling time is excused.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::reduce::{Fate, Reducer};
use super::{Count, Leaf, Miss};
use crate::plan::DeviceIndex;
use crate::record::{Answer, Read};
use crate::world::Span;
use crate::{LATE, Micros};

/// An agent's reads that were missed one after another.
struct Spell {
    from: Micros,
    /// One of them found its window on silent peers.
    stuck: bool,
}

impl<'a> Reducer<'a> {
    /// `reads` are all those of `leaf`.
    pub(super) fn find_stalls(&mut self, leaf: &mut Leaf, fate: Fate, reads: &[&'a Read]) {
        let plan = self.plan;
        let peers = LazyCell::new(|| {
            let shots = plan.caps[fate.planned as usize].shots.iter();
            BTreeSet::from_iter(shots.flat_map(|shot| &plan.shots[*shot as usize].holders).copied())
        });
        let last_served = reads.iter().rfind(|read| read.answer.units() > 0).map(|read| read.sent);
        let mut scheduled = Vec::from_iter(reads.iter().filter_map(|it| Some((it.agent?, *it))));
        scheduled.sort_by_key(|(_, read)| read.scheduled);
        let mut spells: BTreeMap<u32, Spell> = BTreeMap::new();
        for (agent, read) in scheduled {
            let earlier = spells.remove(&agent);
            if read.scheduled < plan.warmup || read.found_count_dry(last_served) {
                continue;
            }
            let Some(end) = self.end_in_reach(fate, agent, read) else {
                let back = self.back_in_reach(fate, agent, read);
                back.inspect(|back| self.note_stall(*back, read.ended));
                continue;
            };
            let refused = self.miss(read).is_some_and(|miss| miss != Miss::Late);
            let late = end.saturating_sub(read.scheduled) >= LATE;
            self.totals.add(Count::InReach, 1);
            if refused || late {
                self.blame(if refused { Count::InReachRefused } else { Count::InReachLate }, read);
                self.bin(read.scheduled).late_or_refused += 1;
            }
            if self.record.control.was_in_time(agent, read) {
                self.totals.add(Count::PlainInTime, 1);
                self.totals.add(Count::OnlyPlainInTime, (refused || late).into());
            }
            let mut spell = earlier.unwrap_or(Spell { from: read.scheduled, stuck: false });
            if read.answer == Answer::Starved && self.any_silent(&peers, self.span(read.sent, end))
            {
                self.totals.add(Count::StuckReads, 1);
                self.totals.add(Count::StuckSpells, u64::from(!spell.stuck));
                (spell.stuck, leaf.stuck) = (true, true);
            }
            // The read that ends a spell adds only its own wait, as the agent may have been idle.
            self.note_stall(if refused { spell.from } else { read.scheduled }, end);
            spells.extend(refused.then_some((agent, spell)));
        }
    }

    /// How much of a read's wait to judge: all of it, or else up to `give_up_ms` or [`LATE`], if it
    /// was entitled for that long. A later fault does not excuse a read that was already late.
    fn end_in_reach(&self, fate: Fate, agent: u32, read: &'a Read) -> Option<Micros> {
        let end = self.end(read);
        let cut_short = [self.plan.give_up, LATE].map(|limit| read.scheduled + limit.max(LATE));
        let mut ends = [end].into_iter().chain(cut_short.into_iter().filter(|at| *at < end));
        ends.find(|end| self.is_in_reach(fate, agent, read, self.span(read.scheduled, *end)))
    }

    /// For a read that began in an outage and outlasted it: when the outage ended.
    fn back_in_reach(&self, fate: Fate, agent: u32, read: &'a Read) -> Option<Micros> {
        let holds_from = |from| self.is_in_reach(fate, agent, read, self.span(from, read.ended));
        let (mut out, mut back) = (read.scheduled, read.ended);
        (out < back && holds_from(back)).then_some(())?;
        while back - out > 1 {
            let middle = out.midpoint(back);
            if holds_from(middle) { back = middle } else { out = middle }
        }
        Some(back)
    }

    fn is_in_reach(&self, fate: Fate, agent: u32, read: &'a Read, span: Span) -> bool {
        let reader = self.plan.agents[agent as usize].device;
        self.has_right(fate, agent, read, span)
            && self.world.runs(reader, span)
            && self.has_peer(reader, read, span)
    }

    fn note_stall(&mut self, from: Micros, to: Micros) {
        let longest = &mut self.bin(from).longest_stall;
        *longest = to.saturating_sub(from).max(*longest);
    }

    /// Whether the grantors may have been unable to get units back from one of `peers`.
    fn any_silent(&self, peers: &BTreeSet<DeviceIndex>, span: Span) -> bool {
        !peers.iter().all(|it| self.world.runs(*it, span) && self.world.has_majority(*it, span))
    }
}
