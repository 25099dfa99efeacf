//! Which lines may hold more than their allowances, and stopping those.
//!
//! A receipt counts only windows. So whatever gives one must stop every line under it that holds
//! more, in the same step: a revocation, a fence and a debt. No policy takes part in that.
//! A dismissal stops its peer's lines too, so that it takes effect even if the peer misses it.

use countdown_counts::LineRef;
use countdown_model::refill::Stop;
use countdown_tables::Slot;

use crate::call::Effects;
use crate::state::Ledger;
use crate::state::stopped::StoppedLines;

impl Ledger {
    /// The lines whose allowances no check may renew.
    pub fn stopped_lines(&self) -> &StoppedLines {
        &self.stopped
    }

    /// Whether the leaf's lines may get more than their allowances. A count from before format 7 was
    /// sized for crashes that cost a window. A count in debt must leak no more than its windows.
    pub fn may_reserve(&self, leaf: Slot) -> bool {
        let is_new = |count| self.caps[count].audit_row >= self.first_row_of_format7;
        !self.replays_format6() && self.caps.drawn_on(leaf).all(is_new) && !self.draws_on_debt(leaf)
    }

    /// Returns how many units the line got.
    pub(crate) fn reserve(&mut self, at: LineRef, units: u64, allowance: u64) -> u64 {
        let allowance = allowance.min(self.line(at).part() + self.room_in_window(at.leaf));
        if self.may_reserve(at.leaf) {
            return self.caps.reserve(at, units, allowance);
        }
        let room = allowance.saturating_sub(self.line(at).part());
        self.caps.grant(at, units.min(room))
    }

    /// Stops each line of `leaf` that holds more than its allowance.
    pub(crate) fn stop_lines(&mut self, leaf: Slot, effects: &mut Effects) {
        for index in 0..self.caps[leaf].lines().len() {
            self.stop_line(LineRef { leaf, index }, effects);
        }
    }

    pub(crate) fn stop_line(&mut self, at: LineRef, effects: &mut Effects) {
        if self.caps.stop(at) {
            let (run, line) = (self.runs.serial(self.line(at).run), self.line(at).id);
            self.stopped.0.insert((run, line, at.leaf));
            effects.stopped.push(Stop { run, line });
        }
    }

    pub(crate) fn has_stopped_line(&self, leaf: Slot) -> bool {
        self.caps[leaf].lines().iter().any(|line| line.stopped)
    }

    /// Works the index out from the lines.
    pub(crate) fn find_stopped_lines(&self) -> StoppedLines {
        let lines = self.caps.records().flat_map(|(leaf, cap)| {
            let stopped = cap.lines().iter().filter(|it| it.stopped);
            stopped.map(move |line| (self.runs.serial(line.run), line.id, leaf))
        });
        StoppedLines(lines.collect())
    }
}
