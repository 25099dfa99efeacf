//! The only code that hands out units before they are logged. Promises 2 and 3 rest on it.
//!
//! An advance must come from credit that is committed, and go to a run whose committed enrolment
//! covers the leaf. Then the credit covers it in whatever part of the leader's log survives.
//!
//! A [`Permit`] shows that for one report. Only [`Allocator::grant`] turns one into [`Advances`],
//! as it logs the same units, and nothing else can be sealed.

mod seals;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hint::black_box;

use countdown_model::refill::{Advance, Batch, LineAdvance, LineTotals};
use countdown_model::{CapId, RunId, ShareId};
use countdown_tables::{Found, Slot};
use foldhash::fast::FixedState;

use super::Allocator;
use crate::steps::{LineKey, Step};

use seals::Keys;

#[derive(Clone, Debug)]
pub struct Dispenser {
    keys: Keys,
    /// The serial of the last entry that has committed.
    committed: u64,
    leaves: HashMap<Slot, Leaf, FixedState>,
    runs: HashMap<RunId, Run, FixedState>,
}

/// A leaf that has lately asked for units.
#[derive(Clone, Debug, Default)]
struct Leaf {
    /// The entries that add to its credit, with their units. Older ones have committed.
    top_ups: Vec<(u64, u64)>,
    idle: bool,
}

#[derive(Clone, Debug, Default)]
struct Run {
    enrolments: Vec<Enrolment>,
    idle: bool,
}

#[derive(Clone, Debug)]
struct Enrolment {
    share: ShareId,
    entry: u64,
    /// Unless it is for the whole share: whether its paths meet those of leaves that it asked for.
    meets: Option<HashMap<CapId, bool, FixedState>>,
}

/// One batch's advances.
pub struct Advances {
    run: RunId,
    sequence: u64,
    /// The entry that logs the batch's sequence.
    entry: u64,
    at_once: Vec<LineAdvance>,
    /// By the entry whose commit puts their units in the credit.
    deferred: BTreeMap<u64, Vec<LineAdvance>>,
}

/// Lets one grant be advanced.
pub struct Permit<'a> {
    advances: &'a mut Advances,
    cap: CapId,
    line: LineKey,
    committed_credit: u64,
}

/// The part of a grant that was advanced.
#[derive(Default)]
pub struct Advanced {
    /// The units that go with the batch's answer.
    pub at_once: u64,
    /// The entry after whose commit the rest go, if that comes before the grant's own.
    pub deferred: Option<u64>,
}

impl Permit<'_> {
    pub fn committed_credit(&self) -> u64 {
        self.committed_credit
    }
}

impl Dispenser {
    pub fn new(secret: [u8; 32]) -> Self {
        let (leaves, runs) = Default::default();
        Self { keys: Keys::new(secret), committed: 0, leaves, runs }
    }

    pub fn on_commit(&mut self, serial: u64) {
        self.committed = serial;
        self.keys.on_commit(serial);
    }

    /// Reads what it keeps on `leaves` into the processor's cache.
    pub fn warm(&self, leaves: &[Slot]) {
        let top_ups = leaves.iter().filter_map(|leaf| self.leaves.get(leaf)?.top_ups.first());
        black_box(top_ups.fold(0, |sum, (entry, _)| sum ^ entry));
    }

    /// Whether the leaf's credit will be given back once it stops asking.
    pub fn watches(&self, leaf: Slot) -> bool {
        self.leaves.contains_key(&leaf)
    }

    pub fn is_enrolled(&self, run: RunId, share: ShareId) -> bool {
        self.runs.get(&run).is_some_and(|run| run.enrolments.iter().any(|it| it.share == share))
    }

    /// The entry whose commit leaves at most `later` units of the leaf's credit uncommitted.
    fn entry_leaving(&self, leaf: Slot, mut later: u64) -> Option<u64> {
        let mut newest_first = self.leaves.get(&leaf)?.top_ups.iter().rev();
        let needed = newest_first
            .find(|(_, units)| later.checked_sub(*units).map(|rest| later = rest).is_none());
        needed.map(|(entry, _)| *entry)
    }
}

impl Allocator {
    /// Books a batch's claims, and logs its sequence. A stopped run's sequence is of no more use.
    pub(super) fn begin_batch(&mut self, run: Slot, batch: &Batch) -> Advances {
        let (sequence, owes_claims) = (batch.sequence, self.ledger.owes_claims(run));
        if owes_claims {
            self.book_claims(run, batch);
        }
        if owes_claims || !self.ledger.runs[run].superseded {
            self.log(&Step::Batch { run, sequence });
        }
        let at_once = Vec::with_capacity(if batch.near { batch.reports.len() } else { 0 });
        let (entry, deferred) = (self.outbox.serial(), BTreeMap::new());
        Advances { run: batch.run, sequence, entry, at_once, deferred }
    }

    /// Notes that an appointed run asks for units of `cap`, and enrols it if the leaf has credit.
    /// Says whether the leaf has asked lately, and gives a permit if the run may have advances.
    pub(super) fn on_ask<'a>(
        &mut self,
        advances: &'a mut Advances,
        cap: CapId,
        line: LineKey,
    ) -> (bool, Option<Permit<'a>>) {
        let LineKey { leaf: slot, run, .. } = line;
        let Dispenser { leaves, runs, committed, .. } = &mut self.dispenser;
        let (mut busy, share) = (true, self.ledger.caps[slot].share);
        let watched = leaves.len();
        let leaf = leaves.entry(slot).or_insert_with(|| {
            busy = false;
            Leaf::default()
        });
        leaf.idle = false;
        let enrolment = runs.get_mut(&advances.run).and_then(|run| {
            run.idle = false;
            run.enrolments.iter_mut().find(|it| it.share == share)
        });
        let Some(credit) = self.ledger.own_credit(slot) else { return (busy, None) };
        let Some(Enrolment { entry, meets, .. }) = enrolment else {
            self.enrol(run, share);
            return (true, None);
        };
        let is_covered = meets.as_mut().is_none_or(|known| {
            // Then most of them are no longer busy.
            if known.len() > 2 * watched {
                known.clear();
            }
            *known.entry(cap).or_insert_with(|| self.ledger.may_have_credit(run, slot))
        });
        if *entry > *committed || !is_covered {
            return (true, None);
        }
        // The oldest units are the first to leave the credit.
        leaf.top_ups.retain(|(entry, _)| entry > committed);
        let pending = leaf.top_ups.iter().map(|(_, units)| units).sum();
        (
            true,
            Some(Permit { advances, cap, line, committed_credit: credit.saturating_sub(pending) }),
        )
    }

    /// Logs a grant. With a `permit`, the units that come from the credit are also advanced.
    pub(super) fn grant(
        &mut self,
        (line, reported): (LineKey, LineTotals),
        (from_credit, from_count): (u8, u8),
        permit: Option<Permit>,
    ) -> Advanced {
        let mut advanced = Advanced::default();
        if let Some(Permit { advances, cap, line: permitted, committed_credit }) = permit {
            assert_eq!(line, permitted, "a permit is for one line");
            let credit = self.ledger.own_credit(line.leaf).unwrap_or(0);
            let (before, units) =
                (self.ledger.line_totals(line, reported), credit.min(from_credit.into()));
            let part = |from: u64, to: u64| {
                let before = LineTotals { granted: before.granted + from, ..before };
                LineAdvance { cap, line: line.id, before, units: (to - from) as u8 }
            };
            advanced.at_once = units.min(committed_credit);
            advances.at_once.extend((advanced.at_once > 0).then(|| part(0, advanced.at_once)));
            if units > committed_credit
                && let Some(entry) = self.dispenser.entry_leaving(line.leaf, credit - units)
                && entry < self.outbox.serial()
            {
                advances.deferred.entry(entry).or_default().push(part(advanced.at_once, units));
                advanced.deferred = Some(entry);
            }
        }
        self.log(&Step::Grant { line, reported, from_credit, from_count });
        advanced
    }

    /// Seals a batch's advances. Each may be sent once the entry that its `part` names has committed.
    ///
    /// A successor takes a logged sequence to mean that all of that batch's advances are logged. So
    /// if the batch has spilled into another entry, this fails with the lines of its answer.
    pub(super) fn seal(
        &self,
        advances: Advances,
    ) -> Result<impl Iterator<Item = Advance> + use<>, Vec<LineAdvance>> {
        let Advances { run, sequence, entry, at_once, deferred } = advances;
        if entry != self.outbox.serial() {
            return Err(at_once);
        }
        let seal = self.dispenser.keys.sealer(self.epoch(), run);
        let parts = (!at_once.is_empty()).then_some((0, at_once)).into_iter().chain(deferred);
        Ok(parts.map(move |(part, lines)| seal(Advance { sequence, part, lines, seal: [0; 16] })))
    }

    pub(super) fn add_credit(&mut self, leaf: Slot, units: u8) {
        self.log(&Step::AddCredit { leaf, units });
        let Dispenser { leaves, committed, .. } = &mut self.dispenser;
        let top_ups = &mut leaves.entry(leaf).or_default().top_ups;
        top_ups.retain(|(entry, _)| entry > committed);
        top_ups.push((self.outbox.serial(), units.into()));
    }

    pub(super) fn return_credit(&mut self, leaf: Slot) {
        if self.ledger.own_credit(leaf).is_some() {
            self.log(&Step::ReturnCredit { leaf });
        }
    }

    pub(super) fn unenrol(&mut self, id: RunId) {
        if self.dispenser.runs.remove(&id).is_some()
            && let Found::At(run) = self.ledger.runs.find(id)
        {
            self.log(&Step::Unenrol { run });
        }
    }

    /// Ends the credit of leaves, and the enrolment of runs, that have not asked since the last call.
    pub(super) fn end_idle(&mut self) {
        let Dispenser { leaves, runs, .. } = &mut self.dispenser;
        let leaves = leaves.extract_if(|_, leaf| std::mem::replace(&mut leaf.idle, true));
        let runs = runs
            .iter_mut()
            .filter_map(|(id, run)| std::mem::replace(&mut run.idle, true).then_some(*id));
        let (leaves, runs) =
            (BTreeSet::from_iter(leaves.map(|it| it.0)), BTreeSet::from_iter(runs));
        leaves.into_iter().for_each(|leaf| self.return_credit(leaf));
        runs.into_iter().for_each(|run| self.unenrol(run));
        if !self.dispenser.runs.is_empty() {
            self.rotate_key();
        }
    }

    fn enrol(&mut self, run: Slot, share: ShareId) {
        if self.dispenser.runs.is_empty() {
            self.start_key();
        }
        self.log(&Step::Enrol { run, share });
        let meets = self.ledger.enrolled_paths(run, share).map(|_| HashMap::default());
        let enrolment = Enrolment { share, entry: self.outbox.serial(), meets };
        let run = self.dispenser.runs.entry(self.ledger.runs.serial(run)).or_default();
        run.enrolments.push(enrolment);
    }
}
