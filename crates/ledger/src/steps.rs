//! What the log holds: commands, and the amounts that a leader has decided on.

use countdown_model::command::{Command, RequestId};
use countdown_model::refill::{Epoch, LineTotals};
use countdown_model::{DeviceId, LineId, Position, Refusal, ShareId};
use countdown_tables::Slot;
use serde::{Deserialize, Serialize};

use crate::state::credit::SealKey;

/// The steps of one log entry. They count only if every earlier entry of their epoch came before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Steps {
    pub epoch: Epoch,
    /// Counts the epoch's entries from 1.
    pub serial: u64,
    pub encoded: bytes::Bytes,
}

/// A device's command, as the leader takes it in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Later than every position that was committed when the command was sent.
    pub position: Position,
    /// Only dates audit rows and versions.
    pub at_unix_ms: u64,
    pub by: DeviceId,
    pub id: RequestId,
    pub command: Command,
}

/// The leader's answer to a request that it refused.
#[derive(Debug, Serialize, Deserialize)]
pub struct Refused {
    pub position: Position,
    pub by: DeviceId,
    pub id: RequestId,
    pub refusal: Refusal,
}

/// New variants go at the end, since this is the stored format.
#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    Command(Box<Request>),
    /// The run has made all its claims, and the steps of this batch follow.
    Batch {
        run: Slot,
        sequence: u64,
    },
    Settle {
        line: LineKey,
        served: u64,
        returned: u64,
    },
    /// `reported` is only used to open the line.
    Grant {
        line: LineKey,
        reported: LineTotals,
        from_credit: u8,
        from_count: u8,
    },
    /// An advance of an earlier leader, whose seal the present one has checked.
    Claim {
        line: LineKey,
        before: LineTotals,
        units: u8,
    },
    AddCredit {
        leaf: Slot,
        units: u8,
    },
    ReturnCredit {
        leaf: Slot,
    },
    Enrol {
        run: Slot,
        share: ShareId,
    },
    /// The leader that enrolled the run advances it no more.
    Unenrol {
        run: Slot,
    },
    /// Follows its command, or stands alone if the leader would not log that.
    Refused(Box<Refused>),
    /// The next slice of a large revocation, and of a grant or delegation to many holders.
    Slice,
    /// The keys that this epoch's advances may have until they are logged.
    SealKeys(Box<[SealKey; 2]>),
    /// A grant after which the line's peer may spend only `allowance` for each check.
    Reserve {
        line: LineKey,
        reported: LineTotals,
        units: u16,
        allowance: u8,
    },
    /// The line's peer has lowered its allowance, when it knew of `granted` units.
    Narrow {
        line: LineKey,
        granted: u64,
        allowance: u8,
    },
}

impl Step {
    /// The leaf of a step that refills are made of.
    pub(crate) fn leaf(&self) -> Option<Slot> {
        match self {
            Self::Settle { line, .. }
            | Self::Grant { line, .. }
            | Self::Reserve { line, .. }
            | Self::Narrow { line, .. } => Some(line.leaf),
            _ => None,
        }
    }
}

/// Names a line, whether it is open or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LineKey {
    pub leaf: Slot,
    pub run: Slot,
    pub id: LineId,
}
