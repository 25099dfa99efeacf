//! The verdict on a run with its figures, as `report.json`, `report.html` and text.

mod faults;
mod figures;
mod group;
mod html;
mod machines;
mod periods;
mod plot;
mod refills;
mod text;
mod time;

use std::collections::BTreeMap;

use serde::Serialize;

pub use faults::*;
pub use figures::*;
pub use group::{ErrandFigures, GroupFigures};
pub use machines::{Machines, Middle};
pub use periods::{PeriodFigures, Readers, Server, Spread, Unstarved};
pub use refills::*;
pub use time::{Cores, Finished, Laggard, ReadStages, SlowServer, Stretch, Use};

use crate::checks::Run;
use crate::record::Fault;
use crate::scenario::{Check, Sight, Size};
use crate::summary::Count;
use crate::{Error, Plan, Summary};

const SAFETY: [Check; 8] = [
    Check::RevocationStays,
    Check::LeakBound,
    Check::CountBound,
    Check::NoReuse,
    Check::RefuseWithoutMajority,
    Check::BytesMatch,
    Check::VersionsNamed,
    Check::ScopeHolds,
];
const TIMING: [Check; 4] =
    [Check::RevokeAcks, Check::RefillWait, Check::EntitledServed, Check::Targets];

/// The verdict and the figures.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub about: String,
    pub seed: u64,
    pub size: Size,
    /// The checks that the scenario lists, and any other safety check that failed.
    pub checks: BTreeMap<Check, Verdict>,
    /// Every check, listed or not.
    pub details: BTreeMap<Check, Detail>,
    pub must_see: BTreeMap<Sight, bool>,
    /// Why the run proved nothing. Empty if it did.
    pub void_because: Vec<String>,
    /// Why a timing check that did not hold is void, not failed.
    pub timing_doubts: Vec<String>,
    /// What was not honoured, or only approximated.
    pub gaps: Vec<String>,
    #[serde(flatten)]
    pub figures: Figures,
}

/// The result of one check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Pass,
    Fail,
    Void,
}

/// Why a check has its verdict.
#[derive(Clone, Debug, Serialize)]
pub struct Detail {
    pub verdict: Verdict,
    /// Whether anything in the run could have made it fail.
    pub exercised: bool,
    pub evidence: String,
    pub wrong_count: u64,
    /// The first few.
    pub wrongs: Vec<String>,
}

impl Report {
    /// Merges the summaries of all machines. `faults` is the list that they were reduced with.
    pub fn new(plan: &Plan, summaries: &[Summary], faults: &[Fault]) -> Result<Self, Error> {
        let (run, scenario) = (Run::merge(plan, summaries, faults)?, &plan.scenario);
        let must_see: BTreeMap<Sight, bool> =
            scenario.pass.must_see.iter().map(|sight| (*sight, run.saw(*sight))).collect();
        let mut void_because = run.holes();
        let unseen = must_see.iter().filter(|(_, seen)| !**seen);
        void_because.extend(unseen.map(|(sight, _)| format!("`{sight}` was not seen")));
        let (timing_doubts, figures) = (run.timing_doubts(), Figures::of(&run));

        let (mut checks, mut details) = (BTreeMap::new(), BTreeMap::new());
        for check in SAFETY.into_iter().chain(TIMING).chain([Check::NotStranded]) {
            let found = run.check(check, &figures);
            let verdict = match found.wrong_count {
                0 if void_because.is_empty() => Verdict::Pass,
                0 => Verdict::Void,
                _ if TIMING.contains(&check) && !timing_doubts.is_empty() => Verdict::Void,
                _ => Verdict::Fail,
            };
            if scenario.pass.checks.contains(&check)
                || verdict == Verdict::Fail && SAFETY.contains(&check)
            {
                checks.insert(check, verdict);
            }
            let (exercised, evidence) = (found.exercised, found.evidence);
            let (wrong_count, wrongs) = (found.wrong_count, found.wrongs);
            details.insert(check, Detail { verdict, exercised, evidence, wrong_count, wrongs });
        }
        Ok(Self {
            name: scenario.name.clone(),
            about: scenario.about.clone(),
            seed: scenario.seed,
            size: scenario.size,
            checks,
            details,
            must_see,
            void_because,
            timing_doubts,
            gaps: gaps(&run),
            figures,
        })
    }

    /// Whether every check holds, and the run showed what it had to.
    pub fn passed(&self) -> bool {
        self.void_because.is_empty()
            && self.checks.values().all(|verdict| *verdict == Verdict::Pass)
    }

    /// Whether any check failed. A void run has neither passed nor failed.
    pub fn failed(&self) -> bool {
        self.checks.values().any(|verdict| *verdict == Verdict::Fail)
    }

    /// The text of `report.json`. An infinite wait is `null`.
    pub fn json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a report is plain data") + "\n"
    }

    fn verdict(&self) -> Verdict {
        match (self.passed(), self.failed()) {
            (true, _) => Verdict::Pass,
            (_, true) => Verdict::Fail,
            _ => Verdict::Void,
        }
    }

    /// Everything that limits what the run shows, each with a label.
    fn caveats(&self) -> impl Iterator<Item = (&'static str, &String)> {
        let lists =
            [("void", &self.void_because), ("timing", &self.timing_doubts), ("gap", &self.gaps)];
        lists.into_iter().flat_map(|(label, list)| list.iter().map(move |text| (label, text)))
    }
}

fn gaps(run: &Run) -> Vec<String> {
    let mut gaps = [&run.plan.unplayable[..], &run.plan.gaps].concat();
    gaps.extend(run.parts.iter().flat_map(|part| part.gaps.clone()));
    let all = run.revocations.values().flatten();
    let unanswered = all.filter(|(_, revocation)| revocation.acknowledged.is_none()).count();
    if unanswered > 0 {
        gaps.push(format!("{unanswered} revocations were never acknowledged"));
    }
    let unsent = run.totals.count(Count::Unsent);
    if unsent > 0 {
        gaps.push(format!("{unsent} reads were missed unsent, as their agents had too many open"));
    }
    let mut seen = std::collections::BTreeSet::new();
    gaps.retain(|gap| seen.insert(gap.clone()));
    gaps
}
