//! The checks on counts: never too much served, and nothing lost without cause.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::limits::WINDOW;

use super::credit::{Falls, Reader};
use super::{Finding, Run, WholeLeaf};
use crate::plan::CapIndex;
use crate::summary::{BeforeCrash, Count, DarkReads, Miss, Wait};

/// The manual's bounds on a reserve. The product's own constants would follow a mistake.
const MAX_RESERVE: u64 = 1_024;
const PARTS_OF_A_COUNT: u64 = 8;

/// What became of one capability's supply, which it shares with its pooled descendants.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Account {
    /// Its supply, less the units seen served.
    pub left: u64,
    /// The most that crashes, replies lost in faults, and reads left open could have cost.
    pub excused: u64,
    /// A read that draws on it was refused as exhausted.
    pub exhausted: bool,
    /// The most that its leaves can have out at once.
    windows: u64,
    /// It gave units to children that the plan does not have.
    split: bool,
}

impl Account {
    fn unexplained(&self) -> u64 {
        if self.split { 0 } else { self.left.saturating_sub(self.excused) }
    }

    /// Whether the count itself can be why a read found no unit.
    fn may_be_spent(&self) -> bool {
        self.exhausted || self.left <= self.windows
    }
}

impl Run<'_> {
    pub(super) fn settle_accounts(&mut self) {
        let extras = self.parts.iter().flat_map(|part| &part.delegations);
        let extras = extras.filter(|made| made.cap as usize >= self.plan.caps.len());
        let split: BTreeSet<CapIndex> = extras.filter_map(|made| made.parent).collect();
        for leaf in &self.leaves {
            let strikes: BTreeSet<u64> =
                leaf.parts.iter().flat_map(|(_, own)| &own.struck_by).copied().collect();
            let forfeits =
                |strike: &&u64| self.world.strike(**strike).is_some_and(|it| it.kind.forfeits());
            let crashes = strikes.iter().filter(forfeits).count();
            let unsure: u64 = leaf.parts.iter().map(|(_, own)| own.unsure).sum();
            let open: u64 = leaf.parts.iter().map(|(_, own)| own.open).sum();
            let lost_replies = unsure.min(WINDOW * (strikes.len() - crashes) as u64);
            let excused = lost_replies + open;
            for cap in self.plan.accounts(leaf.planned) {
                let (left, split) = (self.plan.caps[cap as usize].supply, split.contains(&cap));
                let account = self.accounts.entry(cap).or_insert(Account {
                    left,
                    split,
                    ..Account::default()
                });
                account.left = account.left.saturating_sub(leaf.served());
                account.excused += excused;
                account.windows += WINDOW;
                account.exhausted |= leaf.parts.iter().any(|(_, own)| own.exhausted);
            }
        }
        self.excuse_forfeits();
        let readers = Vec::from_iter(self.leaves.iter().map(|leaf| {
            let planned_at = self.plan.caps[leaf.planned as usize].job.map_or(0, |job| job.at);
            let issued = leaf.extra.map_or(planned_at, |made| made.sent);
            Reader {
                planned: leaf.planned,
                issued,
                parts: leaf.parts.iter().map(|it| it.1).collect(),
            }
        }));
        let falls = Falls { plan: self.plan, world: &self.world, offices: &self.totals.offices };
        for (cap, lost) in falls.credit_at_risk(&readers) {
            self.accounts.entry(cap).and_modify(|account| account.excused += lost);
        }
        // A refusal as exhausted was a miss, as far as units that nothing explains were left.
        for leaf in &self.leaves {
            let mut unexplained = self.tightest(leaf).1.unexplained();
            for (group, early) in
                leaf.parts.iter().flat_map(|(_, own)| &own.dry).flat_map(|dry| &dry.early)
            {
                let missed = unexplained.min(*early);
                unexplained -= missed;
                self.totals.add(Count::Miss(Miss::ExhaustedEarly), missed);
                self.totals.add(Count::InReach, missed);
                self.totals.add(Count::InReachRefused, missed);
                self.totals.wait_mut(Wait::Group(*group)).add_misses(missed);
            }
        }
    }

    /// A crash may always cost a leaf a window. Else it costs one of its last seconds at that peer, and
    /// at most an eighth of what each count had left. The leaves of a pool share that eighth.
    fn excuse_forfeits(&mut self) {
        // By account and crash: the leaves, their own bounds, and what they had been served.
        let mut sums = BTreeMap::<(CapIndex, u64), [u64; 3]>::new();
        let eighth = |cap: CapIndex, served| {
            self.plan.caps[cap as usize].supply.saturating_sub(served) / PARTS_OF_A_COUNT
        };
        for leaf in &self.leaves {
            let mut crashes = BTreeMap::<u64, BeforeCrash>::new();
            for (crash, part) in leaf.parts.iter().flat_map(|(_, own)| &own.before_crashes) {
                let whole = crashes.entry(*crash).or_default();
                whole.busiest_second += part.busiest_second;
                whole.served += part.served;
            }
            for (crash, BeforeCrash { busiest_second, served }) in crashes {
                let eighths = self.plan.accounts(leaf.planned).map(|cap| eighth(cap, served));
                let own = eighths.fold(busiest_second, u64::min).clamp(WINDOW, MAX_RESERVE);
                for cap in self.plan.accounts(leaf.planned) {
                    let sum = sums.entry((cap, crash)).or_default();
                    *sum = [sum[0] + 1, sum[1] + own, sum[2] + served];
                }
            }
        }
        for ((cap, _), [leaves, own, served]) in sums {
            let most = own.min(leaves * WINDOW + eighth(cap, served));
            self.accounts.entry(cap).and_modify(|account| account.excused += most);
        }
    }

    /// Of the accounts that a leaf draws on, the one that best explains why it ran dry.
    fn tightest(&self, leaf: &WholeLeaf) -> (CapIndex, Account) {
        let accounts = self.plan.accounts(leaf.planned).map(|cap| (cap, self.accounts[&cap]));
        accounts
            .min_by_key(|(_, account)| (account.unexplained(), account.left))
            .unwrap_or_default()
    }

    /// The accounts of live leaves whose last reads, once all was calm, were refused for want of units.
    /// A leaf with plenty left, whose window came back once the load was over, was only slow.
    pub fn dry_accounts(&self) -> BTreeMap<CapIndex, Account> {
        let calm = self.world.calm_from();
        let dry = self.leaves.iter().filter(|leaf| {
            let mut refusals = leaf.parts.iter().flat_map(|(_, own)| &own.dry);
            let may_be_spent =
                || self.plan.accounts(leaf.planned).any(|cap| self.accounts[&cap].may_be_spent());
            refusals.any(|dry| dry.last >= calm && (!dry.reopened || may_be_spent()))
                && self.revocations_over(leaf.planned).next().is_none()
        });
        dry.map(|leaf| self.tightest(leaf)).filter(|(_, account)| !account.split).collect()
    }

    pub(super) fn not_stranded(&self) -> Finding {
        let (mut finding, dry) = (Finding::default(), self.dry_accounts());
        for (cap, account) in dry.iter().filter(|(_, account)| account.unexplained() > 0) {
            let (name, Account { left, excused, .. }) = (self.name(*cap), account);
            let how = if account.exhausted { "was told \"exhausted\"" } else { "found no window" };
            finding.wrong(format!(
                "{name} {how} with {left} unserved, and faults and open reads explain only {excused}"
            ));
        }
        let (lost, excused) =
            dry.values().fold((0, 0), |sum, one| (sum.0 + one.left, sum.1 + one.excused));
        let refusals = self.parts.iter().flat_map(|part| &part.leaves).flat_map(|it| &it.dry);
        let evidence = format!(
            "{} counts ran out; {lost} units were lost, and faults and open reads allow {excused}; \
             {} windows came back only after the load",
            dry.len(),
            refusals.filter(|dry| dry.reopened).count()
        );
        finding.with(!dry.is_empty(), evidence)
    }

    pub(super) fn count_bound(&self) -> Finding {
        let mut finding = Finding::default();
        let mut below: BTreeMap<CapIndex, u64> = BTreeMap::new();
        for leaf in &self.leaves {
            self.plan
                .lineage(leaf.planned)
                .for_each(|cap| *below.entry(cap).or_default() += leaf.served());
            if let Some(extra) = leaf.extra.filter(|extra| leaf.served() > extra.count) {
                let (name, served) = (self.leaf_name(leaf), leaf.served());
                finding.wrong(format!("{name} was served {served} reads of {}", extra.count));
            }
        }
        let count = |cap: &CapIndex| self.plan.caps[*cap as usize].count;
        for (cap, served) in below.iter().filter(|(cap, served)| **served > count(cap)) {
            finding.wrong(format!(
                "{} was served {served} reads of {}",
                self.name(*cap),
                count(cap)
            ));
        }
        // An overdraft is wrong even if the run ends before it is spent.
        let mut drawn: BTreeMap<CapIndex, u64> = BTreeMap::new();
        for made in self.parts.iter().flat_map(|part| &part.delegations) {
            if let Some(parent) = made.parent.filter(|_| made.cap as usize >= self.plan.caps.len())
            {
                *drawn.entry(parent).or_default() += made.count;
            }
        }
        for (cap, drawn) in &drawn {
            if *drawn > count(cap) && !self.plan.caps[*cap as usize].pooled {
                finding.wrong(format!(
                    "{} delegated {drawn} reads of {}",
                    self.name(*cap),
                    count(cap)
                ));
            }
        }
        let full = below.iter().filter(|(cap, served)| **served == count(cap)).count();
        let exhausted = self.accounts.values().any(|account| account.exhausted);
        let evidence = format!(
            "{} capabilities were read under, and {full} got exactly their count",
            below.len()
        );
        finding.with(exhausted, evidence)
    }

    pub(super) fn refuse_without_majority(&self) -> Finding {
        let (mut finding, mut pressed, mut most) = (Finding::default(), 0, 0);
        self.blame(
            &mut finding,
            Count::DarkUnanswered,
            "reads got no answer from a peer with no majority",
        );
        for leaf in &self.leaves {
            let dark = leaf.dark();
            let served = dark.values().map(|dark| dark.served).max().unwrap_or(0);
            pressed += u64::from(dark.values().any(|dark| dark.reached > WINDOW));
            most = served.max(most);
            if served > WINDOW {
                finding.wrong(format!(
                    "{} got {served} reads from peers with no majority",
                    self.leaf_name(leaf)
                ));
            }
        }
        let evidence = format!(
            "{pressed} leaves sent over {WINDOW} reads to peers with no majority, which refused {} \
             for that reason and served at most {most} to a leaf",
            self.totals.count(Count::DarkRefused)
        );
        finding.with(pressed > 0, evidence)
    }
}

impl WholeLeaf<'_> {
    pub(super) fn dark(&self) -> BTreeMap<u32, DarkReads> {
        let mut sums: BTreeMap<u32, DarkReads> = BTreeMap::new();
        for (start, dark) in self.parts.iter().flat_map(|(_, own)| &own.dark) {
            let sum = sums.entry(*start).or_default();
            sum.reached += dark.reached;
            sum.served += dark.served;
        }
        sums
    }
}
