//! Merges summaries, and decides every check from them.

mod budgets;
mod credit;
mod revocations;
mod service;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::limits::WINDOW;

pub(crate) use budgets::Account;

use crate::plan::CapIndex;
use crate::record::{Delegation, Fault, Revocation};
use crate::report::Figures;
use crate::scenario::{Check, Sight};
use crate::summary::{Count, Leaf, Totals, fingerprint};
use crate::world::World;
use crate::{Error, Micros, Plan, Summary};

/// A whole run.
pub(crate) struct Run<'a> {
    pub plan: &'a Plan,
    pub world: World<'a>,
    pub parts: &'a [Summary],
    pub totals: Totals,
    pub leaves: Vec<WholeLeaf<'a>>,
    /// By capability, each with the machine that sent it.
    pub revocations: BTreeMap<CapIndex, Vec<(&'a Summary, &'a Revocation)>>,
    pub accounts: BTreeMap<CapIndex, Account>,
}

/// What every machine saw under one capability.
pub(crate) struct WholeLeaf<'a> {
    /// Itself if it is in the plan, else its parent.
    pub planned: CapIndex,
    /// If it is not in the plan.
    pub extra: Option<&'a Delegation>,
    pub parts: Vec<(&'a Summary, &'a Leaf)>,
}

/// A time by one machine's clock.
#[derive(Clone, Copy)]
struct Instant<'a>(&'a Summary, Micros);

/// The result of one check, before any rule voids it.
#[derive(Default)]
pub(crate) struct Finding {
    /// The first few wrongs, and how many there were.
    pub wrongs: Vec<String>,
    pub wrong_count: u64,
    /// Whether anything in the run could have made it fail.
    pub exercised: bool,
    pub evidence: String,
}

impl<'a> Run<'a> {
    pub fn merge(plan: &'a Plan, parts: &'a [Summary], faults: &[Fault]) -> Result<Self, Error> {
        let world = World::new(plan, faults)?;
        let (expected, mut machines) = (fingerprint(plan, &world), BTreeSet::new());
        let (mut totals, mut leaves) = (Totals::default(), BTreeMap::new());
        let mut revocations: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for part in parts {
            let place = format!("the summary of machine {}", part.machine);
            if part.fingerprint != expected {
                return Err(Error::at(place, "it was made from another plan or list of faults"));
            } else if !machines.insert(part.machine) {
                return Err(Error::at(place, "it was given twice"));
            }
            totals.merge(&part.totals);
            let extras =
                part.delegations.iter().filter(|made| made.cap as usize >= plan.caps.len());
            let extras: BTreeMap<_, _> = extras.map(|made| (made.cap, made)).collect();
            for leaf in &part.leaves {
                let extra = extras.get(&leaf.cap).copied();
                let planned = extra.and_then(|made| made.parent).unwrap_or(leaf.cap);
                let whole = leaves.entry((leaf.cap, extra.map(|_| part.machine)));
                whole
                    .or_insert(WholeLeaf { planned, extra, parts: Vec::new() })
                    .parts
                    .push((part, leaf));
            }
            part.revocations
                .iter()
                .for_each(|r| revocations.entry(r.cap).or_default().push((part, r)));
        }
        let leaves = leaves.into_values().collect();
        let mut run =
            Self { plan, world, parts, totals, leaves, revocations, accounts: BTreeMap::new() };
        run.settle_accounts();
        Ok(run)
    }

    pub fn check(&self, check: Check, figures: &Figures) -> Finding {
        match check {
            Check::RevocationStays => self.revocation_stays(),
            Check::RevokeAcks => self.revoke_acks(),
            Check::LeakBound => self.leak_bound(),
            Check::CountBound => self.count_bound(),
            Check::NoReuse => self.no_reuse(),
            Check::RefuseWithoutMajority => self.refuse_without_majority(),
            Check::BytesMatch => self.bytes_match(),
            Check::VersionsNamed => self.versions_named(),
            Check::ScopeHolds => self.scope_holds(),
            Check::RefillWait => self.refill_wait(),
            Check::EntitledServed => self.entitled_served(),
            Check::NotStranded => self.not_stranded(),
            Check::Targets => self.targets(figures),
        }
    }

    pub fn saw(&self, sight: Sight) -> bool {
        let mut leaves = self.leaves.iter();
        match sight {
            Sight::ReadsAfterRevoke => leaves.any(|leaf| self.was_pressed(leaf)),
            Sight::Exhaustion => self.accounts.values().any(|account| account.exhausted),
            Sight::CrashAfterServing => self.totals.count(Count::CrashAfterServing) > 0,
            Sight::ReadsWithoutMajority => {
                leaves.any(|leaf| leaf.dark().values().any(|dark| dark.reached > WINDOW))
            }
            Sight::NewVersions => self.versions_named().exercised,
            Sight::FaultWhileMerging => self.world.faults.iter().any(|fault| {
                let offices = self.totals.offices.iter().filter(|it| it.at < fault.applying);
                // Each grantor's offices are in order, so its last one stays.
                let last: BTreeMap<_, _> = offices.map(|it| (it.grantor, it.mergers)).collect();
                last.values().any(|mergers| *mergers > 0)
            }),
            Sight::CorruptRangeAsked => self.totals.count(Count::CorruptAsked) > 0,
        }
    }

    /// How a report names a capability of the plan.
    pub fn name(&self, cap: CapIndex) -> String {
        format!("{} #{cap}", self.plan.scenario.caps[self.plan.caps[cap as usize].class].name)
    }

    fn leaf_name(&self, leaf: &WholeLeaf) -> String {
        let child = if leaf.extra.is_some() { "a child of " } else { "" };
        format!("{child}{}", self.name(leaf.planned))
    }

    /// Adds wrongs that a machine has already decided.
    fn blame(&self, finding: &mut Finding, what: Count, wrong: &str) {
        if let Some(example) = self.totals.examples.get(&what) {
            finding.wrong(format!("{} {wrong}; first: {example}", self.totals.count(what)));
        }
    }
}

impl WholeLeaf<'_> {
    pub fn served(&self) -> u64 {
        self.parts.iter().map(|(_, leaf)| leaf.served).sum()
    }
}

impl Instant<'_> {
    /// Certainly later: by one clock, or by more than the errors of both.
    fn is_after(self, other: Self) -> bool {
        let same = self.0.machine == other.0.machine;
        self.1 > other.1 + if same { 0 } else { self.0.clock_error + other.0.clock_error }
    }
}

impl Finding {
    fn wrong(&mut self, wrong: String) {
        self.wrong_count += 1;
        if self.wrongs.len() < 5 {
            self.wrongs.push(wrong);
        }
    }

    fn with(self, exercised: bool, evidence: String) -> Self {
        Self { exercised, evidence, ..self }
    }
}
