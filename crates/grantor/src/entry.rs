//! What a log entry holds.

use std::fmt;

use countdown_ledger::{Format, Steps};
use countdown_model::limits::COMMAND_BYTES;
use countdown_model::refill::{Stop, Stops};
use countdown_upgrade::Bundle;
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

use crate::introductions::Introduction;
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
    /// Steps, with the lines that they stop. Checks must know of those before the entry is applied.
    Stopping(Stops, Steps),
    Introduction(Introduction),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Never {}

impl Proposal {
    /// What it takes in the log beyond a header, roughly.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Format2(bundles) => bundles.iter().map(|bundle| bundle.items.len()).sum(),
            _ => self.steps().map_or(0, |steps| steps.encoded.len()),
        }
    }

    /// The entry for what the allocator has decided. Beside the largest command, a list of stops might not
    /// fit a frame.
    pub fn of_steps((stops, steps): (Stops, Steps)) -> Self {
        if stops.is_empty() {
            return Self::Steps(steps);
        }
        let fits =
            serialized_size(&stops).is_ok_and(|it| it + steps.encoded.len() <= COMMAND_BYTES);
        Self::Stopping(if fits { stops } else { Stops::All }, steps)
    }

    /// Whether its header leaves open that it gives some share a new version.
    pub fn may_publish(&self) -> bool {
        match self {
            Self::Stopping(Stops::Lines(stops), _) => stops.iter().any(Stop::is_of_publication),
            other => matches!(other, Self::Stopping(Stops::All, _)),
        }
    }

    pub fn steps(&self) -> Option<&Steps> {
        match self {
            Self::Steps(steps) | Self::Stopping(_, steps) => Some(steps),
            _ => None,
        }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.bytes())
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::limits::FRAME_BYTES;

    use super::*;

    #[test]
    fn the_longest_header_beside_the_largest_command_fits_a_frame_and_covers_its_stops() {
        let stops = vec![Stop { run: u64::MAX, line: u64::MAX }; Stops::MAX_LINES];
        let steps = Steps { epoch: 1, serial: 1, encoded: vec![0; COMMAND_BYTES].into() };
        let entry = Proposal::of_steps((Stops::Lines(stops), steps));
        assert!(serialized_size(&entry).unwrap() < FRAME_BYTES);
        assert!(matches!(entry, Proposal::Stopping(stops, _) if stops.covers(u64::MAX, u64::MAX)));
    }
}
