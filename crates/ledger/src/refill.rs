//! The ledger's side of the refill protocol. See [`countdown_model::refill`].

use std::hint::black_box;
use std::sync::Arc;

use countdown_model::limits::LINES_HELD;
use countdown_model::refill::{Batch, Notice, Report, Update, Verdict};
use countdown_model::{DeviceId, ShareId};

use crate::Ledger;
use crate::caps::Settlement;
use crate::lines::{Line, LineRef};
use crate::outbox::Outbox;
use crate::table::{Found, Slot};

/// No honest total comes near this, and sums of totals below it cannot overflow.
const LARGEST_TOTAL: u64 = 1 << 62;
/// Most open lines of one run on one leaf. A working peer has one, briefly two.
const LINES_PER_RUN: usize = 8;
/// Leaves whose records fit the first-level cache together.
pub const WARMED_TOGETHER: usize = 32;

/// The run whose batch is being applied.
struct Reporter {
    run: Slot,
    /// Its device had room for more lines when the batch began.
    may_open: bool,
    /// The share last asked about, and whether the run's device is appointed to it.
    appointed: Option<(ShareId, bool)>,
    outbox: Outbox,
}

impl Ledger {
    /// Applies a batch that `by` sent. Appends the answer, then any pushes, each with the device
    /// that it is for. A repeated or overtaken batch changes nothing and gets no answer.
    pub fn refill(&mut self, by: DeviceId, batch: &Batch, out: &mut Vec<(DeviceId, Notice)>) {
        let answer = |superseded, updates| {
            (by, Notice { run: batch.run, answers: Some(batch.sequence), superseded, updates })
        };
        let Some(run) = self.run_of(by, batch.run) else {
            let refused = batch.reports.iter().map(|report| closed(report, Verdict::NotAppointed));
            return out.push(answer(true, refused.collect()));
        };
        if batch.sequence <= self.runs[run].sequence {
            return;
        }
        self.runs[run].sequence = batch.sequence;
        let superseded = self.runs[run].superseded;
        let runs = &self.devices[self.runs[run].device].runs;
        let may_open =
            runs.iter().map(|run| self.runs[*run].open_lines()).sum::<usize>() < LINES_HELD;
        let mut reporter = Reporter { run, may_open, appointed: None, outbox: Outbox::default() };
        let mut updates = Vec::with_capacity(batch.reports.len());
        for reports in batch.reports.chunks(WARMED_TOGETHER) {
            self.warm(reports.iter().filter_map(|report| match self.caps.find(report.cap) {
                Found::At(leaf) => Some(leaf),
                _ => None,
            }));
            updates.extend(reports.iter().map(|report| self.report(&mut reporter, report)));
        }
        out.push(answer(superseded, updates));
        self.deliver(reporter.outbox, out);
        self.forget_run_if_done(run);
    }

    /// Reads the records of `leaves`. Changing one is a chain of cache misses between atomic
    /// operations; here, with none of those in between, the misses overlap.
    pub(crate) fn warm(&self, leaves: impl Iterator<Item = Slot>) {
        for cap in leaves.map(|leaf| &self.caps[leaf]) {
            let line = cap.lines.first().map(|line| (line.held(), line.parked, line.run));
            black_box((cap.units, cap.subtree, cap.window, cap.revoked, cap.holder, line));
        }
    }

    fn report(&mut self, reporter: &mut Reporter, report: &Report) -> Update {
        let leaf = match self.caps.find(report.cap) {
            Found::At(leaf) => leaf,
            Found::Removed => return closed(report, Verdict::Revoked),
            Found::NeverIssued => return closed(report, Verdict::Unknown),
        };
        let appointed = self.is_appointed(reporter, self.caps[leaf].share);
        let mut terms = None;
        if appointed && let Some(claim) = &report.claim {
            if **claim != self.devices[self.caps[leaf].holder].key {
                return self.unchanged(reporter.run, leaf, report, Verdict::NotYours);
            }
            // Only a revoked capability can have lost its scope.
            terms = self.scopes.is_kept(self.caps[leaf].scope).then(|| Arc::new(self.terms(leaf)));
        }
        let barred = if self.caps[leaf].revoked {
            Some(Verdict::Revoked)
        } else {
            (!appointed).then_some(Verdict::NotAppointed)
        };
        let Some((at, leftover)) = self.book(reporter, leaf, report) else {
            let verdict = barred.unwrap_or(Verdict::Parked);
            return Update { terms, ..self.unchanged(reporter.run, leaf, report, verdict) };
        };
        let (mut verdict, share) = match barred {
            Some(verdict) => (verdict, 0),
            None => self.attend(at, (report.need, report.want), leftover, &mut reporter.outbox),
        };
        // The answer is newer than any push that this batch has caused for the line so far.
        let pushed = reporter.outbox.updates.remove(&(reporter.run, leaf, report.line));
        if verdict == Verdict::Open && pushed.is_some_and(|push| push.verdict == Verdict::Recall) {
            verdict = Verdict::Recall;
        }
        let granted = self.line(at).granted;
        self.close_if_settled(at);
        Update { cap: report.cap, line: report.line, granted, share, verdict, terms }
    }

    /// Books the report's totals and lets parked lines have what that frees. Returns the report's
    /// line, opened if need be, and whether they got any. `None` if the totals are impossible or
    /// there is no room.
    fn book(
        &mut self,
        reporter: &mut Reporter,
        leaf: Slot,
        report: &Report,
    ) -> Option<(LineRef, bool)> {
        let run = reporter.run;
        let is_it = |line: &Line| line.run == run && line.id == report.line;
        let settled = report.served.checked_add(report.returned)?;
        let mut woke = false;
        if let Some(at) = self.find_line(leaf, is_it) {
            let settlement = settlement(self.line(at), report)?;
            if self.line(at).parked.is_some() {
                self.line_mut(at).parked.as_mut()?.need = report.need;
            }
            if !self.settle(at, settlement) {
                return Some((at, false));
            }
            // Waking closes the lines that it finds exhausted, which may move or close this one.
            woke = self.wake(leaf, &mut reporter.outbox);
            if let Some(at) = self.find_line(leaf, is_it) {
                return Some((at, woke));
            }
        } else {
            let open = self.caps[leaf].lines.iter().filter(|line| line.run == run).count();
            if settled > LARGEST_TOTAL || open >= LINES_PER_RUN || !reporter.may_open {
                return None;
            }
        }
        let totals = (report.served, report.returned);
        Some((self.open_line(leaf, run, report.line, totals), woke))
    }

    fn is_appointed(&self, reporter: &mut Reporter, share: ShareId) -> bool {
        if let Some((asked, appointed)) = reporter.appointed
            && asked == share
        {
            return appointed;
        }
        let appointed = self.may_serve(reporter.run, share);
        reporter.appointed = Some((share, appointed));
        appointed
    }

    fn unchanged(&self, run: Slot, leaf: Slot, report: &Report, verdict: Verdict) -> Update {
        match self.find_line(leaf, |line| line.run == run && line.id == report.line) {
            Some(at) => Update { granted: self.line(at).granted, ..closed(report, verdict) },
            None => closed(report, verdict),
        }
    }
}

/// What the line has settled since its last report, unless that is impossible.
fn settlement(line: &Line, report: &Report) -> Option<Settlement> {
    let served = report.served.checked_sub(line.served)?;
    let returned = report.returned.checked_sub(line.returned)?;
    let is_possible = served.checked_add(returned)? <= line.held();
    is_possible.then_some(Settlement { served, returned, forfeited: 0 })
}

/// The answer for a line that the ledger does not have: settled at the peer's own totals.
fn closed(report: &Report, verdict: Verdict) -> Update {
    let granted = report.served.saturating_add(report.returned);
    Update { cap: report.cap, line: report.line, granted, share: 0, verdict, terms: None }
}
