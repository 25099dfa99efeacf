//! The right to serve one operation.

use std::sync::Arc;

use countdown_model::read::Units;
use countdown_model::refill::Terms;
use countdown_model::{LineId, Refusal};

use crate::line::Line;

/// The right to serve one operation. It stays in its leaf's window until it is settled.
#[derive(Debug)]
#[must_use = "a unit must be spent or put back"]
pub struct Unit {
    pub(super) line: LineId,
    terms: Arc<Terms>,
    units: Units,
}

impl Unit {
    /// What the unit may be spent on. The reader is the holder named there.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// How its line stood when it was taken.
    pub fn units(&self) -> Units {
        self.units
    }

    pub(super) fn take<W>(id: LineId, line: &mut Line<W>, waited: bool) -> Option<Self> {
        let terms = line.take()?;
        let behind = line.waiters.len().saturating_sub(1) as u64;
        let left = line.account.spendable().saturating_sub(behind).try_into().unwrap_or(u8::MAX);
        Some(Self { line: id, terms, units: Units { left, waited } })
    }
}

/// A unit, or the reason that there is none.
pub type Taken = Result<Unit, Refusal>;
