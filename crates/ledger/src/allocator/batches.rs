//! Answering one run's batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::limits::LINES_HELD;
use countdown_model::refill::{
    Advance, Batch, LineAdvance, LineTotals, Notice, Report, RunStatus, Update, Verdict,
};
use countdown_model::{DeviceId, RunId, ShareId};

use super::Allocator;
use super::outbox::Out;
use super::parking::Wish;
use crate::lines::{LineKey, MAX_TOTAL, WARMED_TOGETHER};
use crate::steps::Step;
use crate::table::{Found, Slot};

/// Most open or parked lines of one run on one leaf. A working peer has one, briefly two.
const LINES_PER_RUN: usize = 8;

/// The run whose batch is being answered, and the answer so far.
struct Reporter {
    run: Slot,
    id: RunId,
    near: bool,
    /// Its device had room for more lines when the batch began.
    may_open: bool,
    /// The share last asked about, and whether the run may serve it.
    appointed: Option<(ShareId, bool)>,
    at_once: Part,
    /// By the entry that they wait for.
    deferred: BTreeMap<u64, Part>,
    follows: bool,
}

/// What one notice says before the batch is logged.
#[derive(Default)]
struct Part {
    advanced: Vec<LineAdvance>,
    updates: Vec<Update>,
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
        let Some(run) = self.ledger.run_of(by, id) else {
            self.outbox.tell_ended(by, id);
            return true;
        };
        let record = &self.ledger.runs[run];
        if batch.sequence <= record.sequence {
            return false;
        }
        let (superseded, leaves) = (record.superseded, batch.closed || batch.renounces);
        let runs = self.ledger.devices[record.device].runs.iter();
        let open: usize = runs.map(|run| self.ledger.runs[*run].open_lines()).sum();
        let mut reporter = Reporter {
            run,
            id,
            near: batch.near && !leaves,
            may_open: open + self.parking.count_of(id) < LINES_HELD,
            appointed: None,
            at_once: Part::default(),
            deferred: BTreeMap::new(),
            follows: batch.confirm || superseded,
        };
        self.outbox.meet(id, by, record.sequence);
        self.book_claims(run, batch);
        self.log(&Step::Batch { run, sequence: batch.sequence });
        if leaves && self.dispenser.forget_run(id) {
            self.log(&Step::Unenrol { run });
        }
        let first_entry = self.outbox.serial();
        self.wake_freed();
        for reports in batch.reports.chunks(WARMED_TOGETHER) {
            let caps = &self.ledger.caps;
            self.ledger.warm(reports.iter().filter_map(|report| caps.slot(report.cap).ok()));
            reports.iter().for_each(|report| self.report(&mut reporter, report));
        }
        // A successor takes a logged sequence to mean that all of that batch's advance is logged.
        if self.outbox.serial() != first_entry {
            self.withhold_advance(&mut reporter);
        }

        let Reporter { at_once, deferred, follows, .. } = reporter;
        let word = self.outbox.after_commit(id);
        (word.logged, word.confirm) = (batch.sequence, word.confirm || follows);
        word.status = if superseded { RunStatus::Superseded } else { word.status };
        let notice = |part, Part { advanced, updates }| {
            let seal = |lines| self.dispenser.seal((epoch, id), (batch.sequence, part), lines);
            let advance = Some(advanced).filter(|lines| !lines.is_empty()).map(seal);
            Notice { run: id, advance, updates, ..Notice::default() }
        };
        let answer = Notice { answers: Some(batch.sequence), follows, ..notice(0, at_once) };
        self.outbox.send(answer, 0, out);
        for (serial, part) in deferred {
            self.outbox.advance_after(serial, notice(serial, part));
        }
        self.follow_up(out);
        true
    }

    /// Logs the advances that an earlier leader gave the run, and did not live to commit.
    fn book_claims(&mut self, run: Slot, batch: &Batch) {
        if !self.ledger.owes_claims(run) {
            return;
        }
        let record = &self.ledger.runs[run];
        let is_due = |advance: &&Advance| {
            advance.sequence > record.sequence
                && self.dispenser.is_genuine((record.enrolment.epoch, batch.run), advance)
        };
        let due = batch.claims.iter().filter(is_due).map(|it| ((it.sequence, it.part), it));
        for advance in due.collect::<BTreeMap<_, _>>().into_values() {
            for &LineAdvance { cap, line: id, before, units } in &advance.lines {
                if let Found::At(leaf) = self.ledger.caps.find(cap) {
                    let line = LineKey { leaf, run, id };
                    // The renunciation that this advance came after may not have committed.
                    self.close_if_renounced(line, before);
                    self.log(&Step::Claim { line, before, units });
                }
            }
        }
    }

    fn report(&mut self, reporter: &mut Reporter, report: &Report) {
        let Report { cap, totals: reported, need, want, .. } = *report;
        let bare = |verdict| Update { cap, line: report.line, granted: 0, verdict, terms: None };
        let leaf = match self.ledger.caps.find(cap) {
            Found::At(leaf) => leaf,
            Found::Removed => return self.hold(reporter, bare(Verdict::Revoked)),
            Found::NeverIssued => return self.hold(reporter, bare(Verdict::Unknown)),
        };
        let line = LineKey { leaf, run: reporter.run, id: report.line };
        let appointed = self.is_appointed(reporter, self.ledger.caps[leaf].share);
        let (record, mut terms) = (&self.ledger.caps[leaf], None);
        let revoked = self.ledger.caps.is_revoked(leaf);
        if appointed && let Some(reader) = &report.reader {
            if **reader != self.ledger.devices[record.holder].key {
                return self.hold(reporter, bare(Verdict::NotYours));
            }
            terms = (!revoked).then(|| Arc::new(self.ledger.terms(leaf)));
        }
        let mut wish = Wish { line, run: reporter.id, reported, need, want, leftover: false };
        if !self.book(reporter, &wish) {
            return reporter.at_once.updates.push(bare(Verdict::Parked));
        }
        let mut before = self.ledger.line_totals(line, reported);
        if revoked || !appointed {
            let verdict = if revoked { Verdict::Revoked } else { Verdict::NotAppointed };
            if before.held() > 0 || want > before.granted {
                self.hold(reporter, self.update(line, verdict));
            }
            return self.effects.freed.push(leaf);
        }
        if self.parking.count() > 0 {
            wish.leftover = self.wake(leaf);
            before = self.ledger.line_totals(line, reported);
        }

        let (busy, may_advance) = self.standing(reporter, leaf, want > before.granted);
        let outcome = self.attend(wish, busy, may_advance);
        let advance = |after: u64, units: u64| {
            let before = LineTotals { granted: before.granted + after, ..before };
            LineAdvance { cap, line: line.id, before, units: units as u8 }
        };
        reporter.at_once.advanced.extend((outcome.early > 0).then(|| advance(0, outcome.early)));
        // An advance shows that the capability and the appointment are committed.
        let early_terms = terms.take_if(|_| outcome.early > 0);
        if let Some((units, serial)) = outcome.deferred {
            let part = reporter.deferred.entry(serial).or_default();
            part.advanced.push(advance(outcome.early, units));
            let with = |terms| Update { terms: Some(terms), ..bare(Verdict::Open) };
            part.updates.extend(terms.clone().map(with));
        }
        let (verdict, unheard) = (outcome.verdict, before.granted > reported.granted);
        let needs_commit = outcome.units > outcome.early || verdict == Verdict::Exhausted;
        if needs_commit || unheard || terms.is_some() {
            self.hold(reporter, Update { terms, ..self.update(line, verdict) });
        }
        let verdict = if verdict == Verdict::Exhausted { Verdict::Open } else { verdict };
        if verdict != Verdict::Open || early_terms.is_some() {
            reporter.at_once.updates.push(Update { terms: early_terms, ..bare(verdict) });
        }
    }

    /// Logs what the line has settled. Fails if its totals are impossible, or there is no room for it.
    fn book(&mut self, reporter: &Reporter, wish: &Wish) -> bool {
        let Wish { line, reported, .. } = *wish;
        if reported.settled() > MAX_TOTAL {
            return false;
        }
        self.close_if_renounced(line, reported);
        let Some(at) = self.ledger.find_line(line) else {
            let open = self.ledger.caps[line.leaf].lines().iter().map(|open| open.run);
            let parked = self.parking.lines_of(line.leaf).filter(|parked| parked.run == line.run);
            let lines = open.filter(|run| *run == line.run).count()
                + parked.filter(|parked| self.ledger.find_line(*parked).is_none()).count();
            let has_room = reporter.may_open && lines < LINES_PER_RUN;
            return self.parking.renew(wish) || has_room;
        };
        let known = self.ledger.line(at).totals;
        let (served, returned) = (reported.served, reported.returned);
        if served < known.served || returned < known.returned || reported.settled() > known.granted
        {
            return false;
        }
        if reported.settled() > known.settled() {
            self.log(&Step::Settle { line, served, returned });
        }
        self.parking.renew(wish);
        true
    }

    /// Closes a line whose peer has returned more than it was granted, and so can use none of that.
    fn close_if_renounced(&mut self, line: LineKey, reported: LineTotals) {
        if let Some(known) = self.ledger.find_line(line).map(|at| self.ledger.line(at).totals)
            && reported.settled() > known.granted
            && (known.served..=known.granted - known.returned).contains(&reported.served)
        {
            let (served, returned) = (reported.served, known.granted - reported.served);
            self.log(&Step::Settle { line, served, returned });
        }
    }

    /// Whether the leaf is busy enough for credit, and whether the run may have advances from it.
    /// Enrols the run if that is all that stands in the way.
    fn standing(&mut self, reporter: &Reporter, leaf: Slot, asks: bool) -> (bool, bool) {
        let has_credit = self.ledger.own_credit(leaf).is_some();
        if !asks || !reporter.near {
            return (has_credit, false);
        }
        let (busy, share) = (self.dispenser.on_ask(leaf), self.ledger.caps[leaf].share);
        let enrolled = self.dispenser.enrolment(reporter.id, share);
        if has_credit && enrolled.is_none() {
            self.log(&Step::Enrol { run: reporter.run, share });
            self.dispenser.on_enrolled(reporter.id, share, self.outbox.serial());
        }
        (busy || has_credit, enrolled == Some(true))
    }

    /// Tells the run of its advance only after the commit, like any other grant.
    fn withhold_advance(&mut self, reporter: &mut Reporter) {
        reporter.deferred.clear();
        for LineAdvance { cap, line, before, units } in
            std::mem::take(&mut reporter.at_once.advanced)
        {
            let (granted, verdict) = (before.granted + u64::from(units), Verdict::Open);
            self.hold(reporter, Update { cap, line, granted, verdict, terms: None });
        }
    }

    fn hold(&mut self, reporter: &mut Reporter, update: Update) {
        reporter.follows = true;
        self.outbox.after_commit(reporter.id).updates.push(update);
    }

    /// A superseded run is forgotten as soon as it has settled, which may be in mid-batch.
    fn is_appointed(&self, reporter: &mut Reporter, share: ShareId) -> bool {
        if reporter.appointed.is_none_or(|(asked, _)| asked != share) {
            let exists = self.ledger.runs.get(reporter.run).is_some();
            reporter.appointed =
                Some((share, exists && self.ledger.may_serve(reporter.run, share)));
        }
        reporter.appointed == Some((share, true))
    }
}
