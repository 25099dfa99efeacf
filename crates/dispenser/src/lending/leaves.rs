//! Meeting guests' needs from the budget.

use countdown_budget::{Leaf, Time, Unit};
use countdown_model::dispense::{Loss, Visitor};
use countdown_model::limits::WINDOW;
use countdown_model::refill::{Report, Update, Verdict};
use countdown_model::{CapId, DeviceId};

use super::Lender;
use super::loan::Loan;
use super::policy::{self, LINES_PER_GUEST, MAX_LOAN, STUCK};

/// A leaf that has loans, or waits for units.
#[derive(Debug, Default)]
pub struct Lent {
    /// Those that wait are served in this order.
    loans: Vec<Loan>,
    /// How many units the budget has been asked for, and has yet to give or refuse.
    awaited: u64,
    /// Since when a need has been unmet with no unit lent.
    stuck_since: Option<Time>,
}

/// The dispenser reads under no key of its own.
pub fn leaf(cap: CapId) -> Leaf {
    Leaf { cap, reader: DeviceId::default() }
}

impl Lender {
    /// Takes in one report of a listed guest.
    pub(super) fn report(&mut self, now: Time, guest: Visitor, report: &Report) {
        let Report { cap, line, totals, need, want, .. } = *report;
        let loans = &mut self.leaves.entry(cap).or_default().loans;
        let known = loans.iter().position(|loan| loan.line == line && loan.guest == guest);
        let has_room = || loans.iter().filter(|it| it.guest == guest).count() < LINES_PER_GUEST;
        let at = match known {
            Some(at) => at,
            None if has_room() => {
                loans.push(Loan::new(guest, line));
                loans.len() - 1
            }
            None => return self.updates.push((guest, bare(cap, line, Verdict::NotAppointed))),
        };
        let loan = &mut loans[at];
        if let Some(settled) = loan.settle(totals) {
            settled.served.into_iter().for_each(|unit| self.budget.spend(now, unit));
            settled.returned.into_iter().for_each(|unit| self.budget.put_back(now, unit));
            (loan.need, loan.want, loan.lacks_terms) = (need, want, report.reader.is_some());
            let terms = self.budget.terms(leaf(cap));
            let is_holder = report.reader.as_ref().zip(terms).is_none_or(|(a, b)| **a == b.holder);
            if loan.granted() > totals.granted || (loan.lacks_terms && loan.held() > 0) {
                let terms = terms.filter(|_| loan.lacks_terms && is_holder).cloned();
                let (granted, update) = (loan.granted(), bare(cap, line, Verdict::Open));
                self.updates.push((guest, Update { granted, terms, ..update }));
            }
            if !is_holder && want > loan.granted() {
                decline(&mut self.updates, cap, loan, Verdict::NotAppointed);
            }
        }
        self.serve(now, cap, Vec::new());
    }

    /// Lends what is wanted and free, `woken` units first, and asks the budget for what is lacking.
    pub(super) fn serve(&mut self, now: Time, cap: CapId, mut woken: Vec<Unit>) {
        let Self { budget, leaves, guests, updates, is_draining, .. } = self;
        let Some(Lent { loans, awaited, stuck_since }) = leaves.get_mut(&cap) else {
            return woken.into_iter().for_each(|unit| budget.put_back(now, unit));
        };
        let (terms, mut lacking) = (budget.terms(leaf(cap)).cloned(), 0);
        for at in 0..loans.len() {
            let Loan { guest, want, .. } = loans[at];
            let before = loans[at].granted();
            if want.max(loans[at].need) <= before {
                continue;
            }
            let held: u64 = loans.iter().filter(|it| it.guest == guest).map(Loan::held).sum();
            let (loan, room) = (&mut loans[at], MAX_LOAN.saturating_sub(held));
            let borrower = guests.get(guest).filter(|it| it.is_welcome() && !*is_draining);
            if !borrower.is_some_and(|it| terms.as_ref().is_none_or(|of| it.may_borrow(of.share))) {
                decline(updates, cap, loan, Verdict::NotAppointed);
                continue;
            }
            let needed = loan.unmet().min(room);
            let free = (woken.len() as u64 + budget.free(leaf(cap))).saturating_sub(needed);
            let spare =
                policy::spare((want.saturating_sub(before)).min(room).saturating_sub(needed), free);
            let units =
                std::iter::from_fn(|| woken.pop().or_else(|| budget.take_free(now, leaf(cap))));
            for unit in units.take((needed + spare) as usize).collect::<Vec<_>>() {
                // Its terms are those that were checked above: without them there is no unit.
                loan.lend(unit);
            }
            let granted = loan.granted();
            lacking += needed.saturating_sub(granted - before);
            loan.want = loan.need;
            if granted > before {
                (loan.is_recalled, *stuck_since) = (false, None);
                let terms = terms.clone().filter(|_| std::mem::take(&mut loan.lacks_terms));
                updates.push((
                    guest,
                    Update { granted, terms, ..bare(cap, loan.line, Verdict::Open) },
                ));
            }
        }
        woken.into_iter().for_each(|unit| budget.put_back(now, unit));

        *stuck_since = (lacking > 0).then(|| stuck_since.unwrap_or(now));
        if lacking > 0 {
            recall(updates, cap, loans.iter_mut().filter(|loan| loan.unmet() == 0));
        }
        while *awaited < lacking.min(WINDOW) {
            match budget.take(now, leaf(cap), || cap) {
                None => *awaited += 1,
                Some(taken) => {
                    taken.into_iter().for_each(|unit| budget.put_back(now, unit));
                    decline_waiting(updates, cap, loans);
                    break;
                }
            }
        }
        loans.retain(|loan| loan.held() > 0 || loan.unmet() > 0);
        if loans.is_empty() && *awaited == 0 {
            leaves.remove(&cap);
        }
    }

    /// Passes on the units, and the refusals, that the budget has for waiting guests.
    pub(super) fn serve_woken(&mut self, now: Time) {
        loop {
            let woken: Vec<_> = std::iter::from_fn(|| self.budget.poll_woken()).collect();
            if woken.is_empty() {
                return;
            }
            let mut by_leaf = std::collections::BTreeMap::<_, Vec<_>>::new();
            for (cap, taken) in woken {
                let lent = self.leaves.get_mut(&cap).expect("a leaf is kept while it waits");
                lent.awaited -= 1;
                let units = by_leaf.entry(cap).or_default();
                match taken {
                    Ok(unit) => units.push(unit),
                    Err(_) => decline_waiting(&mut self.updates, cap, &mut lent.loans),
                }
            }
            by_leaf.into_iter().for_each(|(cap, units)| self.serve(now, cap, units));
        }
    }

    /// Passes on what the leader says of a leaf.
    pub(super) fn pass_on(&mut self, cap: CapId, verdict: Verdict) {
        let loans = self.leaves.get_mut(&cap).into_iter().flat_map(|lent| &mut lent.loans);
        match verdict {
            Verdict::Recall => recall(&mut self.updates, cap, loans),
            Verdict::Revoked | Verdict::NotAppointed => {
                loans.for_each(|loan| decline(&mut self.updates, cap, loan, verdict));
            }
            _ => {}
        }
    }

    /// Sends to the leader those who wait for units that other guests do not give back.
    pub(super) fn decline_stuck(&mut self, now: Time) {
        for (&cap, Lent { loans, stuck_since, .. }) in &mut self.leaves {
            let is_lent_out = loans.iter().map(Loan::held).sum::<u64>() >= MAX_LOAN / 2;
            if stuck_since.take_if(|since| is_lent_out && now >= *since + STUCK).is_some() {
                decline_waiting(&mut self.updates, cap, loans);
            }
        }
    }

    /// Asks for the units of every guest that may no longer borrow them.
    pub(super) fn decline_unwelcome(&mut self, only: Option<Visitor>) {
        for (&cap, lent) in &mut self.leaves {
            for loan in lent.loans.iter_mut().filter(|it| only.is_none_or(|only| it.guest == only))
            {
                let both = self.guests.get(loan.guest).zip(self.budget.terms(leaf(cap)));
                if self.is_draining || both.is_some_and(|(guest, of)| !guest.may_borrow(of.share)) {
                    decline(&mut self.updates, cap, loan, Verdict::NotAppointed);
                }
            }
        }
    }

    /// Charges all that `guest` has. The caller must know that it can spend no more.
    pub(super) fn forfeit(&mut self, now: Time, guest: Visitor) {
        for (&cap, lent) in &mut self.leaves {
            let loans = lent.loans.extract_if(.., |loan| loan.guest == guest);
            let lost: Vec<_> = loans.flat_map(Loan::forfeit).collect();
            let units = lost.len() as u64;
            lost.into_iter().for_each(|unit| self.budget.spend(now, unit));
            if let Some((line, totals)) = self.budget.totals(leaf(cap)).filter(|_| units > 0) {
                self.losses.push(Loss { cap, line, served: totals.served, units });
            }
        }
        self.leaves.retain(|_, lent| !lent.loans.is_empty() || lent.awaited > 0);
    }
}

impl Lent {
    pub fn is_owed_by(&self, guest: Visitor) -> bool {
        self.loans.iter().any(|loan| loan.guest == guest && loan.held() > 0)
    }
}

fn bare(cap: CapId, line: u64, verdict: Verdict) -> Update {
    Update { cap, line, granted: 0, verdict, terms: None }
}

fn recall<'a>(
    updates: &mut Vec<(Visitor, Update)>,
    cap: CapId,
    loans: impl Iterator<Item = &'a mut Loan>,
) {
    for loan in loans.filter(|loan| loan.held() > 0 && !loan.is_recalled) {
        loan.is_recalled = true;
        updates.push((loan.guest, bare(cap, loan.line, Verdict::Recall)));
    }
}

/// The guest gives back what it has, and takes its waiting reads to the leader.
fn decline(updates: &mut Vec<(Visitor, Update)>, cap: CapId, loan: &mut Loan, verdict: Verdict) {
    (loan.need, loan.want) = (0, 0);
    updates.push((loan.guest, bare(cap, loan.line, verdict)));
}

fn decline_waiting(updates: &mut Vec<(Visitor, Update)>, cap: CapId, loans: &mut [Loan]) {
    for loan in loans.iter_mut().filter(|loan| loan.unmet() > 0) {
        decline(updates, cap, loan, Verdict::NotAppointed);
    }
}
