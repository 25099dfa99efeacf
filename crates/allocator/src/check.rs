//! The allocator's own invariants, worked out from scratch.

use countdown_model::limits::WINDOW;
use countdown_tables::{Found, ensure};

use crate::parking::{Awaited, Parked};
use crate::policy::MIN_LEFTOVER;
use crate::state::Allocator;

impl Allocator {
    /// Checks that no line is parked beside units that it could have, that none waits in vain, and
    /// that all of this leader's credit will be given back once its leaf is idle.
    pub fn check(&self) -> Result<(), String> {
        ensure!(self.parking.is_sound(), "the parked lines are miscounted");
        for parked in self.parking.all() {
            self.check_parked(parked)
                .map_err(|fault| format!("{:?}: {fault}", parked.demand.line))?;
        }
        for leaf in self.draft.ledger.credited_leaves() {
            ensure!(self.advancer.watches(leaf), "credit is forgotten");
        }
        Ok(())
    }

    fn check_parked(&self, Parked { demand, awaited, .. }: &Parked) -> Result<(), &'static str> {
        let (ledger, line) = (&self.draft.ledger, demand.line);
        let cap = ledger.caps().get(line.leaf).ok_or("it outlived its leaf")?;
        ensure!(ledger.runs().find(demand.run) == Found::At(line.run), "it outlived its run");
        ensure!(
            ledger.may_hold(line.run, line.leaf) && !ledger.caps().is_revoked(line.leaf),
            "it waits in vain"
        );
        ensure!(
            demand.need > ledger.line_totals(line, demand.reported).granted,
            "it needs nothing"
        );
        let credit = |leaf| ledger.own_credit(leaf).unwrap_or(0);
        if let Awaited::Count(count) = *awaited {
            let units = ledger.caps()[count].units();
            ensure!(units.free == 0, "it waits beside free units");
            ensure!(!ledger.is_used_up(count), "it waits although its count is exhausted");
            let mut pool = ledger.pool(count).into_iter();
            ensure!(pool.all(|leaf| credit(leaf) == 0), "it waits beside credit");
        } else if !ledger.is_provisional(line.leaf) {
            let holds = cap.lines().iter().any(|open| open.run == line.run);
            let taken = cap.window() - credit(line.leaf) + ledger.inherited_window(line.leaf);
            let room = (WINDOW - taken) * 3 / 4;
            ensure!(holds || room < MIN_LEFTOVER, "it waits beside a free window");
        }
        Ok(())
    }
}
