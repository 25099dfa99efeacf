//! One leaf's units at one guest. The promises rest on this: a loan's total rises only with a
//! [`Unit`] of the dispenser's own budget, and it gives one up only when the guest has settled one.

use countdown_budget::Unit;
use countdown_model::LineId;
use countdown_model::dispense::Visitor;
use countdown_model::refill::LineTotals;

/// No honest total comes near this.
const MAX_TOTAL: u64 = 1 << 62;

#[derive(Debug)]
pub struct Loan {
    pub guest: Visitor,
    pub line: LineId,
    /// What the guest last asked for, as granted totals.
    pub need: u64,
    pub want: u64,
    /// It lacks the leaf's terms.
    pub lacks_terms: bool,
    /// It has been asked for its units since it last got any.
    pub is_recalled: bool,
    totals: LineTotals,
    /// As many as `totals` hold.
    units: Vec<Unit>,
}

/// Units that have left a loan.
#[derive(Default)]
pub struct Settled {
    pub served: Vec<Unit>,
    pub returned: Vec<Unit>,
}

impl Loan {
    pub fn new(guest: Visitor, line: LineId) -> Self {
        let (need, want, lacks_terms, is_recalled, totals, units) = Default::default();
        Self { guest, line, need, want, lacks_terms, is_recalled, totals, units }
    }

    pub fn granted(&self) -> u64 {
        self.totals.granted
    }

    pub fn held(&self) -> u64 {
        self.units.len() as u64
    }

    pub fn unmet(&self) -> u64 {
        self.need.saturating_sub(self.granted())
    }

    pub fn lend(&mut self, unit: Unit) {
        self.units.push(unit);
        self.totals.granted += 1;
    }

    /// Takes in the guest's totals, unless they are impossible. A loan that holds nothing starts
    /// over at them, and so does one that the guest has renounced.
    pub fn settle(&mut self, reported: LineTotals) -> Option<Settled> {
        (reported.settled() <= MAX_TOTAL).then_some(())?;
        let (known, mut settled) = (self.totals, Settled::default());
        if !self.units.is_empty() {
            let served = reported.served.checked_sub(known.served)?;
            let returned = reported.returned.checked_sub(known.returned)?;
            settled.served = self.units.split_off(self.held().checked_sub(served)? as usize);
            settled.returned = self.units.split_off(self.held().saturating_sub(returned) as usize);
        }
        self.totals = LineTotals { granted: reported.settled() + self.held(), ..reported };
        Some(settled)
    }

    /// All that it holds. The caller must know that the guest can spend no more.
    pub fn forfeit(self) -> Vec<Unit> {
        self.units
    }
}
