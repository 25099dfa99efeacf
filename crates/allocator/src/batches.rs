//! Answering one run's batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_ledger::{Admission, LineKey, MAX_TOTAL, Run, Step, WARMED_TOGETHER};
use countdown_model::limits::{LINES_HELD, RESTING};
use countdown_model::refill::{Batch, LineAdvance, Notice, Report, RunStatus, Update, Verdict};
use countdown_model::{DeviceId, RunId, ShareId};
use countdown_tables::{Found, Slot};

use crate::advances::Advances;
use crate::grants::Allocation;
use crate::outbox::Out;
use crate::parking::LineRequest;
use crate::state::Allocator;

/// Most open or parked lines of one run on one leaf. A working peer has one, briefly two.
const LINES_PER_RUN: usize = 8;

/// The run whose batch is being answered, and the answer so far.
struct Reporter {
    run: Slot,
    id: RunId,
    near: bool,
    checks: bool,
    renews: bool,
    heard_all: bool,
    /// Its device had room for more lines when the batch began.
    may_open: bool,
    /// The share last asked about and whether that was to write, and whether the run may serve that.
    appointed: Option<((ShareId, bool), bool)>,
    /// Updates for the answer, and for the advances that follow it, by their parts.
    at_once: Vec<Update>,
    deferred: BTreeMap<u64, Vec<Update>>,
    follows: bool,
}

impl Allocator {
    /// Takes in a batch that `by` sent, and appends the notices that can leave at once. Returns
    /// `false` for a batch that is repeated, overtaken or for another epoch, which changes nothing.
    pub fn refill(&mut self, by: DeviceId, batch: &Batch, out: &mut Out) -> bool {
        let (id, epoch) = (batch.run, self.epoch());
        if batch.epoch > epoch || (batch.epoch < epoch && !batch.renounces) {
            out.push((by, Notice { run: id, epoch, ..Notice::default() }));
            return false;
        }
        let was_blank = self.draft.outbox.is_blank();
        let has_stopped = match self.draft.ledger.run_of(by, id) {
            Some(run) => {
                let Run { superseded, sequence: logged, .. } = self.draft.ledger.runs()[run];
                if !self.draft.outbox.meet(id, by, logged, batch.sequence) {
                    return false;
                }
                self.answer(run, batch, out);
                superseded
            }
            None => {
                self.draft.outbox.tell_ended(by, id);
                self.draft.ledger.admission(by) == Admission::Removed
            }
        };
        // No later leader can give such a run units, so only what it settles is worth a commit.
        if has_stopped && was_blank {
            self.draft.outbox.skip_if_stepless(out);
        }
        true
    }

    /// Reads ahead for small batches that are about to be taken in one after another.
    pub fn expect<'a>(&self, batches: impl ExactSizeIterator<Item = &'a Batch>) {
        if batches.len() > 1 {
            let mut reports = batches.flat_map(|batch| &batch.reports);
            (0..2).for_each(|_| self.warm(reports.by_ref()));
        }
    }

    /// Reads ahead for as many of `reports` as are [`WARMED_TOGETHER`].
    fn warm<'a>(&self, reports: impl Iterator<Item = &'a Report>) {
        let (mut slots, mut count) = ([0; WARMED_TOGETHER], 0);
        for (slot, report) in slots.iter_mut().zip(reports) {
            (*slot, count) = (self.draft.ledger.caps().likely_slot(report.cap), count + 1);
        }
        self.draft.ledger.warm(slots[..count].iter().copied());
        self.advancer.warm(&slots[..count]);
    }

    fn answer(&mut self, run: Slot, batch: &Batch, out: &mut Out) {
        let (id, record) = (batch.run, &self.draft.ledger.runs()[run]);
        let (superseded, leaves) = (record.superseded, batch.closed || batch.renounces);
        // A heartbeat changes nothing that a later leader must know, so it costs no commit.
        let says_nothing = batch.reports.is_empty() && !(batch.confirm || leaves || superseded);
        if self.advancer.on_batch(id) && says_nothing {
            let answer = Notice { run: id, answers: Some(batch.sequence), ..Notice::default() };
            return self.draft.outbox.send(answer, 0, out);
        }
        let runs = self.draft.ledger.devices()[record.device].runs.iter();
        let open: usize = runs.map(|run| self.draft.ledger.runs()[*run].open_lines()).sum();
        let mut reporter = Reporter {
            run,
            id,
            near: batch.near && !leaves,
            checks: batch.checks,
            renews: batch.renews,
            heard_all: batch.heard_all,
            may_open: open + self.parking.count_of(id) < LINES_HELD,
            appointed: None,
            at_once: Vec::new(),
            deferred: BTreeMap::new(),
            follows: batch.confirm || superseded,
        };
        let mut advances = self.advancer.begin_batch(&mut self.draft, run, batch);
        if leaves {
            self.advancer.unenrol(&mut self.draft, id);
        }
        self.wake_freed();
        for reports in batch.reports.chunks(WARMED_TOGETHER) {
            self.warm(reports.iter());
            reports.iter().for_each(|report| self.report(&mut reporter, &mut advances, report));
        }

        let mut answer = Notice { run: id, answers: Some(batch.sequence), ..Notice::default() };
        match self.advancer.seal(&self.draft, advances) {
            Ok(sealed) => {
                for advance in sealed {
                    let (part, advance) = (advance.part, Some(advance));
                    if part == 0 {
                        answer.advance = advance;
                    } else {
                        let updates = reporter.deferred.remove(&part).unwrap_or_default();
                        let notice = Notice { run: id, advance, updates, ..Notice::default() };
                        self.draft.outbox.advance_after(part, notice);
                    }
                }
            }
            // The run hears of these after the commit, as of any other grant.
            Err(withheld) => {
                for LineAdvance { cap, line, .. } in withheld {
                    let leaf = self.draft.ledger.caps().likely_slot(cap);
                    let update = self.draft.update(LineKey { leaf, run, id: line }, Verdict::Open);
                    self.hold(&mut reporter, update);
                }
            }
        }
        let Reporter { at_once: updates, follows, .. } = reporter;
        self.draft.outbox.note_logged(id, batch.sequence);
        if follows {
            let confirmation = self.draft.outbox.after_commit(id);
            confirmation.confirm = true;
            if superseded {
                confirmation.status = RunStatus::Superseded;
            }
        }
        self.draft.outbox.send(Notice { updates, follows, ..answer }, 0, out);
        self.follow_up(out);
    }

    fn report(&mut self, reporter: &mut Reporter, advances: &mut Advances, report: &Report) {
        let Report { cap, totals: reported, need, want, recent, is_pressed, depots, .. } = *report;
        let bare = |verdict| Update::bare(cap, report.line, verdict);
        let leaf = match self.draft.ledger.caps().find(cap) {
            Found::At(leaf) => leaf,
            Found::Removed => return self.hold(reporter, bare(Verdict::Revoked)),
            Found::NeverIssued => return self.hold(reporter, bare(Verdict::Unknown)),
        };
        let line = LineKey { leaf, run: reporter.run, id: report.line };
        let appointed = self.is_appointed(reporter, leaf);
        let (record, mut terms) = (&self.draft.ledger.caps()[leaf], None);
        let revoked = self.draft.ledger.caps().is_revoked(leaf);
        if appointed && let Some(reader) = &report.reader {
            if **reader != self.draft.ledger.devices()[record.holder].key {
                return self.hold(reporter, bare(Verdict::NotYours));
            }
            terms = (!revoked).then(|| Arc::new(self.draft.ledger.terms(leaf)));
        }
        // These terms may leave before this entry commits, but only after the capability has.
        let named = (terms.as_ref().filter(|it| !self.draft.outbox.is_publishing(it.share)))
            .and_then(|_| self.draft.ledger.likely_version(leaf).map(Arc::new));
        // Only the terms tell a peer that this leaf has no other use for its window.
        let is_first_fetch = terms.is_some() && record.fetches() && need > reported.granted;
        let want =
            if is_first_fetch { want.max(reported.granted.saturating_add(RESTING)) } else { want };
        // A receiver is not enrolled for what it receives, and a leaf for fetching has only one peer.
        let near = reporter.near && !record.writes() && !record.fetches();
        let Reporter { id: run, checks, .. } = *reporter;
        let mut demand = LineRequest {
            line,
            run,
            reported,
            need,
            want,
            recent,
            is_pressed,
            depots,
            near,
            checks,
            leftover: false,
        };
        let Some(served) = self.book(reporter, &demand) else {
            return reporter.at_once.push(bare(Verdict::Parked));
        };
        self.draft.narrow(line, reported.granted, report.allowance);
        let mut before = self.draft.ledger.line_totals(line, reported);
        if revoked || !appointed {
            let verdict = if revoked { Verdict::Revoked } else { Verdict::NotAppointed };
            if before.held() > 0 || want > before.granted {
                self.hold(reporter, self.draft.update(line, verdict));
            }
            return self.draft.effects.freed.push(leaf);
        }
        if self.draft.is_stopped(line) {
            self.hold(reporter, Update { terms, ..self.draft.update(line, Verdict::Stopped) });
            return self.draft.effects.freed.push(leaf);
        }
        if self.parking.count() > 0 {
            demand.leftover = self.wake(leaf);
            before = self.draft.ledger.line_totals(line, reported);
        }

        let asks = want > before.granted;
        // A line with a reserve seldom asks, and must still become known as the depot.
        let stays = asks || (want > need && self.draft.beyond_allowance(line) > 0);
        let visit = self.habits.on_report(&self.draft.ledger, &demand, served, stays);
        let permit = match near && asks {
            true => self.advancer.on_ask(&mut self.draft, advances, cap, line),
            false => None,
        };
        let Allocation { units, advanced, verdict } = self.allocate(demand, visit, permit);
        // An advance shows that the capability and the appointment are committed.
        let early_terms = terms.take_if(|_| advanced.at_once > 0);
        if let (Some(part), Some(_)) = (advanced.deferred, &terms) {
            let update =
                Update { terms: terms.clone(), named: named.clone(), ..bare(Verdict::Open) };
            reporter.deferred.entry(part).or_default().push(update);
        }
        let unheard = !reporter.heard_all && before.granted > reported.granted;
        let renews = reporter.renews && before.held() > 0;
        // A trim must not overtake a grant.
        let waits = matches!(verdict, Verdict::Exhausted | Verdict::Trim(_));
        if units > advanced.at_once || waits || unheard || renews || terms.is_some() {
            let named = named.clone().filter(|_| terms.is_some());
            self.hold(reporter, Update { terms, named, ..self.draft.update(line, verdict) });
        }
        let verdict = if waits { Verdict::Open } else { verdict };
        if verdict != Verdict::Open || early_terms.is_some() {
            let named = named.filter(|_| early_terms.is_some());
            reporter.at_once.push(Update { terms: early_terms, named, ..bare(verdict) });
        }
    }

    /// Logs what the line has settled, and returns how many more reads it has served. Fails if its
    /// totals are impossible, or there is no room for it.
    fn book(&mut self, reporter: &Reporter, demand: &LineRequest) -> Option<u64> {
        let LineRequest { line, reported, .. } = *demand;
        if reported.settled() > MAX_TOTAL {
            return None;
        }
        self.draft.close_if_renounced(line, reported);
        let Some(at) = self.draft.ledger.find_line(line) else {
            let open = self.draft.ledger.caps()[line.leaf].lines().iter().map(|open| open.run);
            let parked = self.parking.lines_of(line.leaf).filter(|parked| parked.run == line.run);
            let lines = open.filter(|run| *run == line.run).count()
                + parked.filter(|parked| self.draft.ledger.find_line(*parked).is_none()).count();
            let has_room = reporter.may_open && lines < LINES_PER_RUN;
            return (self.parking.renew(demand) || has_room).then_some(0);
        };
        let known = self.draft.ledger.line(at).totals;
        let (served, returned) = (reported.served, reported.returned);
        if served < known.served || returned < known.returned || reported.settled() > known.granted
        {
            return None;
        }
        if reported.settled() > known.settled() {
            self.draft.log(&Step::Settle { line, served, returned });
        }
        self.parking.renew(demand);
        Some(served - known.served)
    }

    fn hold(&mut self, reporter: &mut Reporter, update: Update) {
        reporter.follows = true;
        self.draft.outbox.after_commit(reporter.id).updates.push(update);
    }

    /// A superseded run is forgotten as soon as it has settled, which may be in mid-batch.
    fn is_appointed(&self, reporter: &mut Reporter, leaf: Slot) -> bool {
        let ledger = &self.draft.ledger;
        let work = (ledger.caps()[leaf].share, ledger.caps()[leaf].writes());
        if reporter.appointed.is_none_or(|(asked, _)| asked != work) {
            let exists = ledger.runs().get(reporter.run).is_some();
            reporter.appointed = Some((work, exists && ledger.may_hold(reporter.run, leaf)));
        }
        reporter.appointed == Some((work, true))
    }
}
