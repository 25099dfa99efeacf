//! The refill protocol between a serving peer's budget and the group's leader.
//!
//! Every figure is a running total since the line was opened, so a repeated message changes nothing
//! and any later message makes up for a lost one.
//!
//! - The leader answers each batch at once. What it may only say after a commit follows later.
//! - A peer spends only committed totals, and [`Advance`]s that continue its own total.
//! - The ledger forgets a line once `granted == served + returned`. A later report reopens it at
//!   those totals.
//! - The peer forgets a line only when its last report is logged, and it has missed no notice.
//! - A peer that gets no answer *renounces*: a line that holds nothing counts a whole reserve more as
//!   granted and returned. No earlier grant can then add a unit, so the ledger closes the line.
//! - The units that a line holds are its *reserve*. It spends only its [allowance](Update::allowance)
//!   of them before it hears from a majority again, so only that many are in the leaf's window.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::following::Named;
use crate::{CapId, DeviceId, Hash, LineId, RunId, Scope, ShareId};

/// Names one leader's time in office: the position of the log entry that began it.
pub type Epoch = u64;

/// What one run of a peer has to say about its lines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub run: RunId,
    /// The run takes no more advances from earlier epochs. A leader of a later one only says so.
    pub epoch: Epoch,
    /// Rises with every batch of the run, from 1. A retry is a new batch with current totals.
    pub sequence: u64,
    /// The run is close enough to the leader to gain from advances.
    pub near: bool,
    /// The run renews allowances by checks, so its lines may hold more than those.
    pub checks: bool,
    /// The run's checks fail. So each of these lines needs an update, whose booked total renews it.
    pub renews: bool,
    /// The last leader had the run send through a merger, and this one has yet to answer it.
    pub was_merged: bool,
    /// The run keeps to one grantor, where its notices may wait for the answer to its next check.
    pub pulses: bool,
    /// How much longer the last answer took than the run's path explains, unless it waited so.
    pub delay_us: Option<u32>,
    /// The run has stopped serving, and needs its enrolment no more.
    pub closed: bool,
    /// The run has had no answer, and asks for nothing. It takes no advance until this batch is
    /// logged, and `claims` has those of its present epoch too, so any later leader can take it.
    pub renounces: bool,
    /// The run wants to hear when this batch is logged, even if there is nothing else to tell.
    pub confirm: bool,
    /// The run has no reason to think that these lines have missed a grant. One that their reports
    /// lack is still on its way, and need not be told again.
    pub heard_all: bool,
    /// Every advance of an earlier epoch that the run took and has not seen logged.
    pub claims: Vec<Advance>,
    pub reports: Vec<Report>,
}

/// A line's running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LineTotals {
    pub granted: u64,
    /// Units whose replies have left the peer.
    pub served: u64,
    /// Units given up unspent.
    pub returned: u64,
}

/// The state of one line. It replaces the line's earlier requests, parked ones included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub cap: CapId,
    pub line: LineId,
    pub totals: LineTotals,
    /// The granted total that would serve every read that waits.
    pub need: u64,
    /// The granted total that the peer would like, spare units included. At least `need`.
    pub want: u64,
    /// The reads that came to the line in the last second. Its reserve is no larger.
    pub recent: u16,
    /// Unless it is 0: the most that the line can spend for each check, until it hears of a higher
    /// granted total. The ledger lowers its part of the window to that, if it has granted no more.
    pub allowance: u8,
    /// Many of its recent reads have needed more than an even part of the window.
    pub is_pressed: bool,
    /// How many depots the reader says that it has, this one among them. Under 2 if it said nothing.
    #[serde(rename = "homes")] // The recorded messages are derived from this name.
    pub depots: u8,
    /// The reader's key, while the peer lacks the capability's terms. If it is not the holder's, the
    /// answer is [`Verdict::NotYours`] and nothing changes; otherwise the answer carries the terms.
    pub reader: Option<Box<DeviceId>>,
}

/// What the leader has to say to one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notice {
    pub run: RunId,
    pub epoch: Epoch,
    /// Counts the run's notices in this epoch from 1. With 0, only `epoch` and `status` are meant.
    pub serial: u64,
    /// The batch that this answers, if any.
    pub answers: Option<u64>,
    /// Another notice follows once that batch is logged.
    pub follows: bool,
    /// The run's batches up to this one are committed, and all that they caused has been sent.
    pub logged: u64,
    /// How many devices the group has removed, so that the run can ask which.
    pub removals: u64,
    pub status: RunStatus,
    pub pace: Pace,
    pub advance: Option<Advance>,
    pub updates: Vec<Update>,
}

/// How often the leader wants a run's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pace {
    /// They cost the leader a packet each, and must be this far apart.
    Direct { gap_us: u16 },
    /// They come through a merger.
    Merged,
    /// As the first, and so many runs keep that gap that busy ones should [pulse](Batch::pulses).
    Crowded { gap_us: u16 },
}

/// Whether a run may go on.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum RunStatus {
    #[default]
    Serving,
    /// It may still settle its lines, but gets no more units and must stop.
    Superseded,
    /// The ledger has no record of it, so there is nothing to settle either.
    Ended,
}

/// Units that a leader hands out before it has logged that, from credit that is already committed.
///
/// The run keeps this until it is logged. If the leader falls first, the run shows it to the next
/// one, which can check the seal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Advance {
    /// The batch that it answers.
    pub sequence: u64,
    /// Orders that batch's advances: 0 with the answer, more for those whose credit committed later.
    pub part: u64,
    pub lines: Vec<LineAdvance>,
    /// A hash of the epoch, the run and the rest, under a key that only grantors have.
    pub seal: [u8; 16],
}

/// One line's part of an [`Advance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LineAdvance {
    pub cap: CapId,
    pub line: LineId,
    pub before: LineTotals,
    pub units: u8,
}

/// The leader's word on one line.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Update {
    pub cap: CapId,
    pub line: LineId,
    /// A committed total of the units granted to the line, or 0. The peer keeps the highest.
    pub granted: u64,
    /// How far the line may spend past a served total that a majority has seen. The peer takes it
    /// only from an update that raises its granted total. An advance adds its units to it.
    pub allowance: u8,
    /// Such a total: the one that the ledger has booked. It is 0 if the line is stopped.
    pub booked: u64,
    pub verdict: Verdict,
    pub terms: Option<Arc<Terms>>,
    /// With the terms of a capability that follows or fetches: a committed version that it may read.
    /// That spares its first request a question.
    pub named: Option<Arc<Named>>,
}

/// A line whose allowance no check may renew, as a revocation, a debt or a dismissal has reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stop {
    pub run: RunId,
    pub line: LineId,
}

/// The lines that some log entries stop.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stops {
    Lines(Vec<Stop>),
    /// Too many to list, so any line may be one.
    All,
}

/// What a line should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// Carry on. The line's need, if it had one, is met.
    Open,
    /// Some need is unmet because units are out. More follow when they come back.
    Parked,
    /// Someone waits: report what was served, and give spare units back. Repeated until they are.
    Recall,
    /// No unit is free or outstanding. A top-up may change that.
    Exhausted,
    /// Revoked or collected, for good. Give everything back.
    Revoked,
    /// The group never issued this id.
    Unknown,
    /// The reader's key is not the holder's.
    NotYours,
    /// This peer does not serve the capability's share. Give everything back.
    NotAppointed,
    /// A debt has stopped the line. Give everything back, and keep asking: the capability lives.
    Stopped,
    /// Another depot of the leaf lacks room. Keep only this much of the window, and keep asking.
    Trim(u8),
}

impl Update {
    /// An update that names no total.
    pub fn bare(cap: CapId, line: LineId, verdict: Verdict) -> Self {
        Self { cap, line, granted: 0, allowance: 0, booked: 0, verdict, terms: None, named: None }
    }
}

impl Stop {
    /// Marks an entry that publishes a version of `share`. No run has this id. So a round of checks
    /// also shows whether a grantor has applied every version that was acknowledged.
    pub fn of_publication(share: ShareId) -> Self {
        Self { run: RunId::MAX, line: share.into() }
    }

    pub fn is_of_publication(&self) -> bool {
        self.run == RunId::MAX
    }
}

impl Stops {
    /// Most lines that are listed.
    pub const MAX_LINES: usize = 1_024;

    pub fn add(&mut self, stop: Stop) {
        match self {
            Self::Lines(lines) if lines.len() < Self::MAX_LINES => lines.push(stop),
            _ => *self = Self::All,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        match other {
            Self::Lines(lines) => lines.iter().for_each(|stop| self.add(*stop)),
            Self::All => *self = Self::All,
        }
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Lines(lines) if lines.is_empty())
    }

    pub fn covers(&self, run: RunId, line: LineId) -> bool {
        match self {
            Self::Lines(lines) => lines.contains(&Stop { run, line }),
            Self::All => true,
        }
    }
}

impl Default for Stops {
    fn default() -> Self {
        Self::Lines(Vec::new())
    }
}

impl Pace {
    /// A gap of this much costs a read more than a way round the leader's queue would.
    pub const COSTLY: Duration = Duration::from_millis(2);

    /// The least time between two batches.
    pub fn gap(self) -> Duration {
        match self {
            Self::Direct { gap_us } | Self::Crowded { gap_us } => {
                Duration::from_micros(gap_us.into())
            }
            Self::Merged => Duration::ZERO,
        }
    }
}

impl Default for Pace {
    fn default() -> Self {
        Self::Direct { gap_us: 0 }
    }
}

impl LineTotals {
    /// The totals of a line that has settled all that these have, and holds nothing.
    pub fn emptied(self) -> Self {
        Self { granted: self.settled(), ..self }
    }

    /// Units that have left the line.
    pub fn settled(self) -> u64 {
        self.served.saturating_add(self.returned)
    }

    /// Units that are still on the line: its reserve.
    pub fn held(self) -> u64 {
        self.granted.saturating_sub(self.settled())
    }
}

/// The part of a capability that never changes: all that a peer needs to judge a read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    pub holder: DeviceId,
    pub share: ShareId,
    /// [`crate::following::NEWEST`] if it follows.
    pub root: Hash,
    pub scope: Scope,
    /// Issued to an appointed mirror, which may also copy the version's manifest. Not inherited.
    pub for_mirror: bool,
}
