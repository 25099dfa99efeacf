//! The only code that hands out units before they are logged. Promises 2 and 3 rest on it.
//!
//! An advance must come from credit that is committed, and go to a run whose committed enrolment
//! covers the leaf. Then the credit covers it in whatever part of the leader's log survives.
//!
//! A [`Permit`] shows that for one report. Only [`Advancer::grant`] turns one into [`Advances`],
//! as it logs the same units, and nothing else can be sealed.

mod seals;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hint::black_box;

use countdown_ledger::{LineKey, Step};
use countdown_model::limits::{COMMAND_STEPS, WINDOW};
use countdown_model::refill::{Advance, Batch, LineAdvance, LineTotals};
use countdown_model::{CapId, Effort, RunId, ShareId};
use countdown_tables::{Found, Slot};
use foldhash::fast::FixedState;

use crate::draft::Draft;

use seals::{Keys, book_claims};

/// Credit outlasts this many ticks without a request for its leaf. See journal/credit-at-birth.md.
const IDLE_TICKS: u8 = 8;

/// A share's first run is enrolled after this many requests for units, less one for each tick. Until
/// then it has no credit, so a group that is seldom read forfeits nothing when it loses power.
const ASKS_OF_A_BUSY_SHARE: u8 = 24;

#[derive(Clone, Debug)]
pub struct Advancer {
    keys: Keys,
    /// The serial of the last entry that has committed.
    committed: u64,
    leaves: HashMap<Slot, Leaf, FixedState>,
    runs: HashMap<RunId, Run, FixedState>,
    /// The recent requests of shares that had no run enrolled.
    asks: BTreeMap<ShareId, u8>,
    pub asks_of_a_busy_share: u8,
}

/// A leaf that has credit, or had some lately.
#[derive(Clone, Debug, Default)]
struct Leaf {
    /// The entries that add to its credit, with their units. Older ones have committed.
    top_ups: Vec<(u64, u64)>,
    /// The ticks since it was last found to need credit.
    idle: u8,
}

#[derive(Clone, Debug, Default)]
struct Run {
    enrolments: Vec<Enrolment>,
    /// It has sent no batch since the last tick.
    is_silent: bool,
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
    /// For comparing leaves' paths with the run's.
    effort: Effort,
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

impl Advancer {
    pub fn new(secret: [u8; 32]) -> Self {
        let (keys, (committed, leaves, runs, asks)) = (Keys::new(secret), Default::default());
        Self { keys, committed, leaves, runs, asks, asks_of_a_busy_share: ASKS_OF_A_BUSY_SHARE }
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

    /// Whether credit could be advanced to any run.
    fn has_enrolled(draft: &Draft, leaf: Slot) -> bool {
        draft.ledger.caps().get(leaf).is_some_and(|cap| draft.ledger.has_enrolled(cap.share))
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

    /// Notes that the run lives. Says whether it is enrolled with this leader, and so owes no claims.
    pub fn on_batch(&mut self, run: RunId) -> bool {
        self.runs.get_mut(&run).map(|run| run.is_silent = false).is_some()
    }

    /// Books a batch's claims, and logs its sequence. A stopped run's sequence is of no more use.
    pub fn begin_batch(&self, draft: &mut Draft, run: Slot, batch: &Batch) -> Advances {
        let (sequence, owes_claims) = (batch.sequence, draft.ledger.owes_claims(run));
        if owes_claims {
            book_claims(draft, run, batch);
        }
        if owes_claims || !draft.ledger.runs()[run].superseded {
            draft.log(&Step::Batch { run, sequence });
        }
        let at_once = Vec::with_capacity(if batch.near { batch.reports.len() } else { 0 });
        let (entry, deferred) = (draft.outbox.serial(), BTreeMap::new());
        let effort = Effort::new(COMMAND_STEPS);
        Advances { run: batch.run, sequence, entry, at_once, deferred, effort }
    }

    /// Enrols an appointed run that asks for units of `cap`, if its share is busy. Gives a permit if
    /// it may have advances.
    pub fn on_ask<'a>(
        &mut self,
        draft: &mut Draft,
        advances: &'a mut Advances,
        cap: CapId,
        line: LineKey,
    ) -> Option<Permit<'a>> {
        let LineKey { leaf: slot, run, .. } = line;
        let Advancer { leaves, runs, committed, .. } = self;
        let (share, watched) = (draft.ledger.caps()[slot].share, leaves.len());
        let enrolment = (runs.get_mut(&advances.run))
            .and_then(|run| run.enrolments.iter_mut().find(|it| it.share == share));
        let Some(Enrolment { entry, meets, .. }) = enrolment else {
            if self.is_busy(draft, share) {
                self.enrol(draft, run, share);
            }
            return None;
        };
        let (credit, leaf) = (draft.ledger.own_credit(slot)?, leaves.get_mut(&slot)?);
        let is_covered = meets.as_mut().is_none_or(|known| {
            // Then most of them are no longer busy.
            if known.len() > 2 * watched {
                known.clear();
            }
            // Past the batch's allowance the units are logged first, which needs no enrolment.
            known.get(&cap).copied().unwrap_or_else(|| {
                !advances.effort.is_spent()
                    && *known.entry(cap).or_insert(draft.ledger.may_have_credit(
                        run,
                        slot,
                        &advances.effort,
                    ))
            })
        });
        if *entry > *committed || !is_covered {
            return None;
        }
        // The oldest units are the first to leave the credit.
        leaf.top_ups.retain(|(entry, _)| entry > committed);
        let pending = leaf.top_ups.iter().map(|(_, units)| units).sum();
        Some(Permit { advances, cap, line, committed_credit: credit.saturating_sub(pending) })
    }

    /// Logs a grant. With a `permit`, the units that come from the credit are also advanced.
    pub fn grant(
        &mut self,
        draft: &mut Draft,
        (line, reported): (LineKey, LineTotals),
        (from_credit, from_count): (u8, u8),
        permit: Option<Permit>,
    ) -> Advanced {
        let mut advanced = Advanced::default();
        if let Some(Permit { advances, cap, line: permitted, committed_credit }) = permit {
            assert_eq!(line, permitted, "a permit is for one line");
            let credit = draft.ledger.own_credit(line.leaf).unwrap_or(0);
            let (before, units) =
                (draft.ledger.line_totals(line, reported), credit.min(from_credit.into()));
            let part = |from: u64, to: u64| {
                let before = LineTotals { granted: before.granted + from, ..before };
                LineAdvance { cap, line: line.id, before, units: (to - from) as u8 }
            };
            advanced.at_once = units.min(committed_credit);
            advances.at_once.extend((advanced.at_once > 0).then(|| part(0, advanced.at_once)));
            if units > committed_credit
                && let Some(entry) = self.entry_leaving(line.leaf, credit - units)
                && entry < draft.outbox.serial()
            {
                advances.deferred.entry(entry).or_default().push(part(advanced.at_once, units));
                advanced.deferred = Some(entry);
            }
        }
        draft.log(&Step::Grant { line, reported, from_credit, from_count });
        advanced
    }

    /// Seals a batch's advances. Each may be sent once the entry that its `part` names has committed.
    ///
    /// A successor takes a logged sequence to mean that all of that batch's advances are logged. So
    /// if the batch has spilled into another entry, this fails with the lines of its answer.
    pub fn seal(
        &self,
        draft: &Draft,
        advances: Advances,
    ) -> Result<impl Iterator<Item = Advance> + use<>, Vec<LineAdvance>> {
        let Advances { run, sequence, entry, at_once, deferred, .. } = advances;
        if entry != draft.outbox.serial() {
            return Err(at_once);
        }
        let seal = self.keys.sealer(draft.ledger.epoch(), run);
        let parts = (!at_once.is_empty()).then_some((0, at_once)).into_iter().chain(deferred);
        Ok(parts.map(move |(part, lines)| seal(Advance { sequence, part, lines, seal: [0; 16] })))
    }

    /// Raises the leaf's credit to `target`, unless an earlier leader's is still there or no run could
    /// take any. Only credit that `is_wanted` begins or lasts longer, so units that come back renew none.
    pub fn keep_credit(&mut self, draft: &mut Draft, slot: Slot, target: u64, is_wanted: bool) {
        let before = draft.ledger.own_credit(slot);
        let may_begin = || {
            is_wanted
                && draft.ledger.caps()[slot].credit().is_none()
                && Self::has_enrolled(draft, slot)
        };
        if target == 0 || (before.is_none() && !may_begin()) {
            return;
        }
        let leaf = self.leaves.entry(slot).or_default();
        if is_wanted {
            leaf.idle = 0;
        }
        let units = target.saturating_sub(before.unwrap_or(0)).min(WINDOW);
        if units > 0 {
            draft.log(&Step::AddCredit { leaf: slot, units: units as u8 });
            leaf.top_ups.retain(|(entry, _)| *entry > self.committed);
            leaf.top_ups.push((draft.outbox.serial(), units));
        }
    }

    pub fn unenrol(&mut self, draft: &mut Draft, id: RunId) {
        if self.runs.remove(&id).is_some()
            && let Found::At(run) = draft.ledger.runs().find(id)
        {
            draft.log(&Step::Unenrol { run });
        }
    }

    /// Ends the enrolment of runs that have been silent since the last call. Also ends credit that has
    /// long been idle, or that no run is left to take.
    pub fn end_idle(&mut self, draft: &mut Draft) {
        self.asks.retain(|_, asks| asks.checked_sub(1).map(|fewer| *asks = fewer).is_some());
        let silent = (self.runs.iter_mut())
            .filter_map(|(id, run)| std::mem::replace(&mut run.is_silent, true).then_some(*id));
        BTreeSet::from_iter(silent).into_iter().for_each(|run| self.unenrol(draft, run));
        let idle = self.leaves.extract_if(|slot, leaf| {
            leaf.idle += 1;
            leaf.idle > IDLE_TICKS || !Self::has_enrolled(draft, *slot)
        });
        let idle = BTreeSet::from_iter(idle.map(|(slot, _)| slot));
        idle.into_iter().for_each(|leaf| draft.return_credit(leaf));
        if !self.runs.is_empty() {
            self.keys.rotate(draft);
        }
    }

    /// Counts a request, unless the share has a run enrolled.
    fn is_busy(&mut self, draft: &Draft, share: ShareId) -> bool {
        draft.ledger.has_enrolled(share) || {
            let asks = self.asks.entry(share).or_default();
            *asks = self.asks_of_a_busy_share.min(*asks + 1);
            *asks == self.asks_of_a_busy_share
        }
    }

    fn enrol(&mut self, draft: &mut Draft, run: Slot, share: ShareId) {
        if self.runs.is_empty() {
            self.keys.start(draft);
        }
        draft.log(&Step::Enrol { run, share });
        let meets = draft.ledger.enrolled_paths(run, share).map(|_| HashMap::default());
        let enrolment = Enrolment { share, entry: draft.outbox.serial(), meets };
        let run = self.runs.entry(draft.ledger.runs().serial(run)).or_default();
        run.enrolments.push(enrolment);
    }
}
