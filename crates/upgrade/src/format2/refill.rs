//! Applying a refill batch.

use countdown_model::DeviceId;
use countdown_tables::{Found, Slot};

use super::Ledger;
use super::caps::Settlement;
use super::lines::{Line, LineRef};
use super::messages::{Batch, LINES_HELD, Report, RingReport, SeatWish, WINDOW};
use super::ring::Moved;

/// No honest total comes near this, and sums of totals below it cannot overflow.
const LARGEST_TOTAL: u64 = 1 << 62;
/// Most open lines of one run on one leaf. A working peer has one, briefly two.
const LINES_PER_RUN: usize = 8;

impl Ledger {
    /// A repeated or overtaken batch changes nothing.
    pub fn refill(&mut self, by: DeviceId, batch: &Batch) {
        let Some(run) = self.run_of(by, batch.run) else { return };
        if batch.sequence <= self.runs[run].sequence {
            return;
        }
        self.runs[run].sequence = batch.sequence;
        let runs = &self.devices[self.runs[run].device].runs;
        let may_open =
            runs.iter().map(|run| self.runs[*run].open_lines()).sum::<usize>() < LINES_HELD;
        batch.reports.iter().for_each(|report| self.report(run, may_open, report));
        self.forget_run_if_done(run);
    }

    fn report(&mut self, run: Slot, may_open: bool, report: &Report) {
        let Found::At(leaf) = self.caps.find(report.cap) else { return };
        let appointed = self.may_serve(run, self.caps[leaf].share);
        let holder = self.devices[self.caps[leaf].holder].key;
        if appointed && report.claim.is_some_and(|claim| claim != holder) {
            return;
        }
        let may_draw = appointed && !self.caps[leaf].revoked;
        let Some((at, leftover)) = self.book(run, may_open, leaf, report) else { return };
        if may_draw {
            self.attend(at, (report.need, report.want), leftover);
        }
        self.offer_seat(at, ring_of(report).seat, may_draw);
        self.close_if_settled(at);
    }

    /// Books the report's totals and lets parked lines have what that frees. Returns the report's
    /// line, opened if need be, and whether they got any. `None` if the totals are impossible or
    /// there is no room.
    fn book(
        &mut self,
        run: Slot,
        may_open: bool,
        leaf: Slot,
        report: &Report,
    ) -> Option<(LineRef, bool)> {
        let is_it = |line: &Line| line.run == run && line.id == report.line;
        let ring = ring_of(report);
        let settled = report.served.checked_add(report.returned)?;
        let mut woke = false;
        if let Some(at) = self.find_line(leaf, is_it) {
            let (settlement, passed, received) = changes(self.line(at), report)?;
            if self.line(at).parked.is_some() {
                self.line_mut(at).parked.as_mut()?.need = report.need;
            }
            if self.line(at).moved.seated {
                self.book_moves(at, passed, received);
                self.line_mut(at).moved.seated = ring.seat != SeatWish::None;
            }
            if settlement.total() > self.caps[leaf].window {
                self.condemn_ring(leaf);
            }
            // What a run holds may be all that keeps another of its lines waiting.
            let waits =
                |line: &Line| line.run == run && line.id != report.line && line.parked.is_some();
            let unblocks = passed > 0 && self.find_line(leaf, waits).is_some();
            if !(self.settle(at, settlement) | self.end_ring_if_empty(leaf) | unblocks) {
                return Some((at, false));
            }
            // Waking closes the lines that it finds exhausted, which may move or close this one.
            woke = self.wake(leaf);
            if let Some(at) = self.find_line(leaf, is_it) {
                return Some((at, woke));
            }
        } else {
            let open = self.caps[leaf].lines.iter().filter(|line| line.run == run).count();
            let possible = ring.passed <= report.returned && ring.received <= settled;
            if !possible || settled > LARGEST_TOTAL || open >= LINES_PER_RUN || !may_open {
                return None;
            }
        }
        let totals = (report.served, report.returned);
        Some((self.open_line(leaf, run, report.line, totals, Moved::at_opening(ring)), woke))
    }
}

fn ring_of(report: &Report) -> &RingReport {
    report.ring.as_ref().unwrap_or(&RingReport { passed: 0, received: 0, seat: SeatWish::None })
}

/// What the line has settled, passed and received since its last report, unless that is impossible.
fn changes(line: &Line, report: &Report) -> Option<(Settlement, u64, u64)> {
    let ring = ring_of(report);
    let passed = ring.passed.checked_sub(line.moved.passed)?;
    let received = ring.received.checked_sub(line.moved.received)?;
    let served = report.served.checked_sub(line.served)?;
    let returned = report.returned.checked_sub(line.returned)?.checked_sub(passed)?;
    let granted = line.granted.checked_add(received)?;
    let held = granted.checked_sub(report.served.checked_add(report.returned)?)?;
    let may_move = line.moved.seated && held <= WINDOW && granted <= LARGEST_TOTAL;
    let settlement = Settlement { served, returned, forfeited: 0 };
    (may_move || (passed, received) == (0, 0)).then_some((settlement, passed, received))
}
