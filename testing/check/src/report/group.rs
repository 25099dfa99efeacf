//! The figures on the grantor group itself: its elections, and the commands that crowded it.

use std::fmt;

use countdown_model::escape;
use serde::Serialize;

use super::figures::seconds;
use crate::NEVER;
use crate::checks::Run;

/// How steady the group was.
#[derive(Clone, Debug, Serialize)]
pub struct GroupFigures {
    /// The term when the load began. The first leader has term 1 or 2.
    pub first_term: u64,
    /// The terms that began during the load, and when each was first seen.
    pub elections: u64,
    pub elections_s: Vec<f64>,
    pub most_mergers: u32,
    pub errands: Vec<ErrandFigures>,
}

/// A group of devices that joined, or a class of capabilities that was made, during the load.
#[derive(Clone, Debug, Serialize)]
pub struct ErrandFigures {
    pub name: String,
    pub from_s: f64,
    /// Infinite if the run ended first.
    pub until_s: f64,
    pub failed_commands: u64,
    pub first_failure: Option<String>,
}

impl GroupFigures {
    pub(super) fn of(run: &Run) -> Self {
        let mut offices = run.totals.offices.clone();
        offices.sort_by_key(|office| office.at);
        let first_term = offices.first().map_or(0, |office| office.term);
        let (mut term, mut elections_s) = (first_term, Vec::new());
        for office in &offices {
            if office.term > term {
                term = office.term;
                elections_s.push(seconds(office.at));
            }
        }
        let errands = run.totals.errands.iter().map(|(name, errand)| ErrandFigures {
            name: name.clone(),
            from_s: seconds(errand.from),
            until_s: if errand.until < NEVER { seconds(errand.until) } else { f64::INFINITY },
            failed_commands: errand.failed,
            first_failure: errand.first_failure.clone(),
        });
        Self {
            first_term,
            elections: term - first_term,
            elections_s,
            most_mergers: offices.iter().map(|office| office.mergers).max().unwrap_or(0),
            errands: errands.collect(),
        }
    }

    /// Infinite if an errand never ended.
    pub(crate) fn failed_commands(&self) -> f64 {
        let failed = |it: &ErrandFigures| {
            if it.until_s.is_finite() { it.failed_commands as f64 } else { f64::INFINITY }
        };
        self.errands.iter().map(failed).fold(0.0, |sum, failed| sum + failed)
    }
}

impl fmt::Display for GroupFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_term, elections, elections_s, most_mergers, .. } = self;
        write!(f, "group: term {first_term} at the start, then {elections} elections")?;
        elections_s.iter().try_for_each(|at| write!(f, ", at {at:.1} s"))?;
        write!(f, "; at most {most_mergers} mergers")?;
        for ErrandFigures { name, from_s, until_s, failed_commands, first_failure } in &self.errands
        {
            let name = escape(name);
            write!(
                f,
                "\n  {name} from {from_s} to {until_s:.1} s: {failed_commands} commands failed"
            )?;
            first_failure.iter().try_for_each(|why| write!(f, "; first: {}", escape(why)))?;
        }
        Ok(())
    }
}
