//! What a log entry holds.

use std::fmt;

use countdown_ledger::{Format, Steps};
use countdown_upgrade::Bundle;
use serde::{Deserialize, Serialize};

use crate::removals::Removal;

/// A variant's number is the first byte of the stored entry, so new ones go at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Proposal {
    Unused0(Never),
    Unused1(Never),
    /// Only an earlier release writes these.
    Format2(Vec<Bundle>),
    /// A leader of format 3 took office.
    Format3Epoch {
        token: u64,
        key: [u8; 32],
    },
    Steps(Steps),
    Removal(Removal),
    /// A leader of format 4 took office.
    Format4Epoch {
        token: u64,
        at_unix_ms: u64,
    },
    /// A leader of format 5 took office.
    Format5Epoch {
        token: u64,
        at_unix_ms: u64,
    },
    /// A leader of format 6 took office.
    Format6Epoch {
        token: u64,
        at_unix_ms: u64,
    },
    /// A leader takes office, and puts the rules of its `format` in force. `token` tells it that the
    /// entry is its own.
    Epoch {
        token: u64,
        at_unix_ms: u64,
        format: Format,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Never {}

impl Proposal {
    /// What it takes in the log beyond a header, roughly.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Format2(bundles) => bundles.iter().map(|bundle| bundle.items.len()).sum(),
            Self::Steps(steps) => steps.encoded.len(),
            _ => 0,
        }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.bytes())
    }
}
