//! A run that keeps the protocol's rules for totals, allowances and advances, and has no policy.

use std::collections::BTreeMap;

use countdown_model::limits::WINDOW;
use countdown_model::refill::{Advance, Batch, Epoch, LineTotals, Notice, Report};
use countdown_model::{CapId, LineId, RunId};

/// It heeds no verdict, so it can spend all that it ever gets.
pub struct Peer {
    pub name: &'static str,
    pub run: RunId,
    pub epoch: Epoch,
    pub sequence: u64,
    /// One line for each capability.
    pub lines: BTreeMap<CapId, LineTotals>,
    /// Advances that are not known to be logged.
    pub advances: Vec<(Epoch, Advance)>,
    /// What its reports say of its reads in the last second. With any, it makes checks.
    pub recent: u16,
    pub depots: u8,
    pub is_pressed: bool,
    limits: BTreeMap<CapId, Limit>,
    serial: u64,
}

#[derive(Clone, Copy, Default)]
struct Limit {
    checked: u64,
    allowance: u64,
}

const LINE: LineId = 1;

impl Peer {
    pub fn new(name: &'static str, run: RunId) -> Self {
        let (epoch, sequence, serial, lines, advances, recent, depots, limits) = Default::default();
        Self {
            name,
            run,
            epoch,
            sequence,
            serial,
            lines,
            advances,
            recent,
            depots,
            is_pressed: false,
            limits,
        }
    }

    pub fn unspent(&self, cap: CapId) -> u64 {
        self.lines.get(&cap).map_or(0, |line| line.held())
    }

    /// What it can serve without hearing anything more.
    pub fn spendable(&self, cap: CapId) -> u64 {
        let (Some(line), Some(limit)) = (self.lines.get(&cap), self.limits.get(&cap)) else {
            return 0;
        };
        line.held().min((limit.checked + limit.allowance).saturating_sub(line.served))
    }

    /// A check has found the line not stopped.
    pub fn renew(&mut self, cap: CapId) {
        self.limits.entry(cap).or_default().checked = self.lines.entry(cap).or_default().served;
    }

    /// Returns how many of `reads` it had units for.
    pub fn serve(&mut self, cap: CapId, reads: u64) -> u64 {
        let served =
            reads.min(if self.recent > 0 { self.spendable(cap) } else { self.unspent(cap) });
        self.lines.entry(cap).or_default().served += served;
        served
    }

    /// Keeps to a lower allowance from now on.
    pub fn narrow(&mut self, allowance: u64) {
        self.limits.values_mut().for_each(|it| it.allowance = it.allowance.min(allowance));
    }

    pub fn give_back(&mut self, cap: CapId) {
        let line = self.lines.entry(cap).or_default();
        line.returned += line.held();
    }

    /// A report that needs `more` units, and would like `spare` ones on top.
    pub fn report(&mut self, cap: CapId, more: u64, spare: u64) -> Report {
        let totals = *self.lines.entry(cap).or_default();
        let need = totals.granted + more;
        Report {
            cap,
            line: LINE,
            totals,
            need,
            want: need + spare,
            recent: self.recent,
            allowance: self.limits.get(&cap).map_or(0, |it| it.allowance.min(WINDOW) as u8),
            is_pressed: self.is_pressed,
            depots: self.depots,
            reader: None,
        }
    }

    pub fn batch(&mut self, reports: Vec<Report>) -> Batch {
        self.sequence += 1;
        let Self { run, epoch, sequence, .. } = *self;
        let earlier = self.advances.iter().filter(|(of, _)| *of < epoch);
        let claims = earlier.map(|(_, advance)| advance.clone()).collect();
        Batch {
            run,
            epoch,
            sequence,
            near: true,
            checks: self.recent > 0,
            claims,
            reports,
            ..Batch::default()
        }
    }

    pub fn hear(&mut self, notice: &Notice) {
        if notice.run != self.run || (notice.epoch, notice.serial) <= (self.epoch, self.serial) {
            return;
        }
        (self.epoch, self.serial) = (notice.epoch, notice.serial);
        self.advances.retain(|(_, advance)| advance.sequence > notice.logged);
        self.advances.extend(notice.advance.clone().map(|advance| (notice.epoch, advance)));
        for part in notice.advance.iter().flat_map(|advance| &advance.lines) {
            let line = self.lines.get_mut(&part.cap).expect("a known line");
            if line.granted == part.before.granted {
                line.granted += u64::from(part.units);
                self.limits.entry(part.cap).or_default().allowance += u64::from(part.units);
            }
        }
        for update in &notice.updates {
            let line = self.lines.get_mut(&update.cap).expect("a known line");
            let limit = self.limits.entry(update.cap).or_default();
            if update.granted > line.granted {
                (line.granted, limit.allowance) = (update.granted, update.allowance.into());
            }
            limit.checked = limit.checked.max(update.booked);
        }
    }
}
