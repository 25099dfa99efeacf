//! Checks, by which a serving peer renews its lines' allowances at any grantor.
//!
//! A check moves no unit and carries no total. The peer remembers what each line had served when the
//! check left. Unless the answer names a line as stopped, it may then serve an allowance beyond that.

use serde::{Deserialize, Serialize};

use crate::{LineId, RunId};

/// Asks which of a run's lines are stopped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Check {
    pub run: RunId,
    /// Rises with every check of the run, from 1. An answer makes up for those to all lower numbers.
    pub number: u64,
}

/// The answer to a [`Check`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checked {
    pub run: RunId,
    pub number: u64,
    /// The least time that this grantor wants between the run's checks.
    pub gap_us: u32,
    /// The lines that a majority, asked after the check arrived, knew to be stopped.
    /// `None` if the grantor declines, which renews no line.
    pub stopped: Option<Vec<LineId>>,
}
