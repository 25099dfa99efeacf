//! Moves units to and from lines, and keeps the runs' lists and the ledger's totals in step.

use countdown_counts::{Line, LineRef, Settlement};
use countdown_model::refill::LineTotals;
use countdown_tables::Slot;

use crate::call::Effects;
use crate::state::Ledger;
use crate::steps::LineKey;

/// No honest total comes near this, and sums of totals below it cannot overflow.
pub const MAX_TOTAL: u64 = 1 << 62;

impl Ledger {
    pub fn line(&self, at: LineRef) -> &Line {
        self.caps.line(at)
    }

    #[inline]
    pub fn find_line(&self, key: LineKey) -> Option<LineRef> {
        let mut lines = self.caps.get(key.leaf)?.lines().iter();
        let index = lines.position(|line| line.run == key.run && line.id == key.id)?;
        Some(LineRef { leaf: key.leaf, index })
    }

    /// The line's totals. One that is not open holds nothing, and has what its peer `reported`.
    #[inline(always)]
    pub fn line_totals(&self, key: LineKey, reported: LineTotals) -> LineTotals {
        self.find_line(key).map_or(reported.emptied(), |at| self.line(at).totals)
    }

    /// Lets `add` put units on a line, which is opened at the `reported` totals if need be. `add`
    /// returns how many it put there.
    pub(crate) fn add_to_line(
        &mut self,
        key: LineKey,
        reported: LineTotals,
        add: impl FnOnce(&mut Self, LineRef) -> u64,
    ) {
        let exists = self.caps.get(key.leaf).is_some() && self.runs.get(key.run).is_some();
        if !exists || reported.settled() > MAX_TOTAL {
            return;
        }
        let at = self.find_line(key).unwrap_or_else(|| {
            let entry = self.runs[key.run].add_line(key.leaf);
            self.totals.lines += 1;
            let line =
                Line { run: key.run, id: key.id, entry, totals: reported, ..Line::default() };
            self.caps.open_line(key.leaf, line)
        });
        self.runs[key.run].holding += add(self, at);
        self.close_if_settled(at);
    }

    /// Follows up units that have left a line.
    pub(crate) fn on_settled(
        &mut self,
        at: LineRef,
        settlement: Settlement,
        effects: &mut Effects,
    ) {
        let Line { run, stopped, .. } = *self.line(at);
        self.runs[run].holding -= settlement.total();
        self.on_released(at.leaf, settlement, stopped, effects);
        self.close_if_settled(at);
    }

    /// Follows up units of a leaf that are no longer outstanding.
    pub(crate) fn on_released(
        &mut self,
        leaf: Slot,
        settlement: Settlement,
        is_of_stopped_line: bool,
        effects: &mut Effects,
    ) {
        self.note_forfeit(leaf, settlement.forfeited);
        self.recent.note(leaf);
        self.pay_debts(leaf, settlement, is_of_stopped_line);
        let cap = &self.caps[leaf];
        self.devices.reads[cap.holder] += settlement.served;
        self.totals.outstanding -= settlement.total();
        self.totals.served += settlement.served;
        self.totals.forfeited += settlement.forfeited;
        if cap.is_revoked() && settlement.total() > 0 {
            let ended = self.caps.lineage(leaf).filter(|slot| !self.caps[*slot].in_force());
            let (ended, share) = (ended.count() as u64, cap.share);
            self.discharge_capabilities(share, ended);
            self.widen_windows(leaf, effects);
        }
    }

    /// The open lines of a run.
    pub fn lines_of(&self, run: Slot) -> Vec<LineKey> {
        let listed = (0..).zip(&self.runs[run].leaves);
        let key = |(entry, leaf): (u32, &Option<Slot>)| {
            let mut lines = self.caps[(*leaf)?].lines().iter();
            let line = lines.find(|line| line.run == run && line.entry == entry)?;
            Some(LineKey { leaf: (*leaf)?, run, id: line.id })
        };
        listed.filter_map(key).collect()
    }

    fn close_if_settled(&mut self, at: LineRef) {
        if let Some(line) = self.caps.close_line(at) {
            self.runs[line.run].remove_line(line.entry);
            self.totals.lines -= 1;
            if line.stopped {
                self.stopped.0.remove(&(self.runs.serial(line.run), line.id, at.leaf));
            }
        }
    }
}
