//! The refill protocol between a serving peer's budget cache and the ledger.
//!
//! Every figure is a running total since the line was opened, so a repeated message changes nothing
//! and any later message makes up for a lost one.
//!
//! - The ledger ignores a batch whose `sequence` is not above the run's highest, and answers every
//!   report of any other batch with exactly one update, in order.
//! - The ledger forgets a line once `granted == served + returned`, unless it is parked. A
//!   later report reopens it at `granted = served + returned`, which is the total that it closed with.
//! - The peer forgets a line only when the answer to its last report shows it settled.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{CapId, DeviceId, Hash, LineId, RunId, Scope, ShareId};

/// What one run of a peer has to say about all its lines.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub run: RunId,
    /// Rises with every batch of the run, from 1. A retry is a new batch with current totals.
    pub sequence: u64,
    pub reports: Vec<Report>,
}

/// The state of one line. It replaces the line's earlier requests, parked ones included.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub cap: CapId,
    pub line: LineId,
    /// Units whose replies have left the peer.
    pub served: u64,
    /// Units given up unspent.
    pub returned: u64,
    /// The granted total that would serve every read that waits.
    pub need: u64,
    /// The granted total that the peer would like, spare units included. At least `need`.
    pub want: u64,
    /// The reader's key, while the peer lacks the capability's terms. If it is not the holder's, the
    /// answer is [`Verdict::NotYours`] and nothing changes; otherwise the answer carries the terms.
    pub claim: Option<Box<DeviceId>>,
}

/// What one committed log entry means for one run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notice {
    pub run: RunId,
    /// The batch that this answers. `None` for a push: a recall, a revocation or a parked grant.
    pub answers: Option<u64>,
    /// The run may still settle its lines, but gets no more units and must stop.
    pub superseded: bool,
    pub updates: Vec<Update>,
}

impl Notice {
    /// Tells `run` that some device was removed, so that it asks which, and closes its connections.
    pub fn of_removal(run: RunId) -> Self {
        Self { run, answers: None, superseded: false, updates: Vec::new() }
    }

    /// Whether [`Self::of_removal`] made it.
    pub fn is_of_removal(&self) -> bool {
        *self == Self::of_removal(self.run)
    }
}

/// The ledger's view of one line.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Update {
    pub cap: CapId,
    pub line: LineId,
    /// Units granted to the line so far. The peer keeps the highest figure seen.
    pub granted: u64,
    /// How many units the line may hold before it should stop asking for spare ones.
    pub share: u8,
    pub verdict: Verdict,
    pub terms: Option<Arc<Terms>>,
}

/// What a line should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// Carry on. The line's need, if it had one, is met.
    Open,
    /// Some need is unmet because units are out. A push follows when they come back. A line whose
    /// own spent units are unreported should report them.
    Parked,
    /// Someone waits: report what was served, and give back what no read waits for.
    Recall,
    /// No unit is free or outstanding. A top-up may change that.
    Exhausted,
    /// Revoked or collected, for good. Give everything back.
    Revoked,
    /// The group never issued this id.
    Unknown,
    /// The claim was not the holder's key.
    NotYours,
    /// This peer does not serve the capability's share. Give everything back.
    NotAppointed,
}

/// The part of a capability that never changes: all that a peer needs to judge a read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    pub holder: DeviceId,
    pub share: ShareId,
    pub root: Hash,
    pub scope: Scope,
    /// Issued to an appointed mirror, which may also copy the version's manifest. Not inherited.
    pub for_mirror: bool,
}
