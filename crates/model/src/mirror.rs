//! What a mirror should hold, and what it last said that it holds.

use serde::{Deserialize, Serialize};

use crate::command::Version;
use crate::consent::Sponsor;
use crate::group::Endpoint;
use crate::{Hash, Name, Scope, ShareId};

/// One mirror of one share, as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appointment {
    pub share: Name,
    pub share_id: ShareId,
    pub peer: Name,
    /// Where the peer's latest run listens, unless that has ended.
    pub endpoint: Option<Endpoint>,
    /// The same for the device that serves the newest version in place.
    pub publisher: Option<Endpoint>,
    pub scope: Scope,
    pub sponsor: Sponsor,
    /// Whether an owner has appointed it. Otherwise it keeps a copy only because it has published.
    pub is_deliberate: bool,
    /// If it is not: the paths that an owner had asked for before the peer published, and so came to keep all.
    pub asked_part: Option<Scope>,
    /// Whether it has published the newest version. It then copies nothing unasked, and makes no report.
    pub is_publisher: bool,
    pub newest: Version,
    /// Whether a holder's live capability names `newest`.
    pub newest_in_use: bool,
    /// The versions, the newest included, since the last one that it reported complete.
    pub versions_behind: u64,
    pub target: Target,
    /// The revision at which it was last asked to look at every file. A new version alone has it
    /// look only at the folders that changed.
    pub asked: u64,
    /// Whether it must hash its whole copy before it next reports that complete.
    pub must_verify: bool,
    /// Whether it must delete the versions that are not kept before it next reports its copy complete.
    pub must_prune: bool,
    /// Whether the share has ended. No version is then kept, and that report ends the appointment.
    pub ended: bool,
    /// The mirror's latest report. It may be about an earlier target.
    pub report: Option<CopyReport>,
}

/// Names what a mirror is asked to hold, so that a report cannot be taken for a later request's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// Rises whenever the share is published, or the mirror is appointed or asked to verify.
    pub revision: u64,
    /// Rises whenever the share's newest version changes.
    pub version_number: u64,
}

/// A mirror's word on its own copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    /// What the mirror had read from the ledger before it looked at its disk.
    pub target: Target,
    pub state: CopyState,
    /// What it lacks of the target's version. Unknown until it has that version's manifest.
    pub missing: Option<Missing>,
}

/// How a mirror's work on its target stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// The mirror is at work, and has hashed, fetched or copied about this much in this attempt.
    Copying { bytes_done: u64 },
    /// Every file of the appointment is on the mirror's disk and is served.
    Complete,
    /// The last attempt failed for this reason. The mirror keeps trying.
    Failed(String),
    /// Complete, but what was pruned could not be deleted, for this reason. The mirror keeps trying.
    Unpruned(String),
}

impl CopyState {
    /// Whether every file of the appointment is on the mirror's disk and is served.
    pub fn is_whole(&self) -> bool {
        matches!(self, Self::Complete | Self::Unpruned(_))
    }
}

/// Files that a mirror has yet to fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    pub files: u64,
    pub bytes: u64,
}

/// Some of the versions that the ledger says a mirror has held. Only a publisher's include the newest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The paths that it has held in each.
    pub scope: Scope,
    pub versions: Vec<Claim>,
}

/// One of those versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// [`UNNUMBERED`] if only a capability remembers the version. Its size is then unknown too.
    pub number: u64,
    pub version: Version,
    /// Whether the mirror has since reported it [`Finding::Damaged`].
    pub is_damaged: bool,
}

/// The number of a version that the ledger had forgotten by the time that a mirror took it up.
pub const UNNUMBERED: u64 = 0;

/// Some of the earlier versions that holders' live capabilities name, and that a mirror does not hold
/// with all of its paths.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lacked {
    pub versions: Vec<Claim>,
    /// The root after which the next page begins, if there is one.
    pub next: Option<Hash>,
}

/// What a mirror has found of a version that it is said to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    Whole,
    /// It lacks a part. The version stays kept, and the mirror may copy it again.
    Damaged,
    /// It has deleted the version, as in a `prune` that a restored group has not heard of.
    Gone,
    /// It is copying a version that it had missed, and has no source or no room for the rest just now.
    /// From then on that is as a damaged one.
    Missed,
}

impl Appointment {
    /// The mirror's report, if it is about the present target.
    pub fn current_report(&self) -> Option<&CopyReport> {
        self.report.as_ref().filter(|report| report.target == self.target)
    }

    /// The [`Target::version_number`] of the last version that it completed or published.
    pub fn completed(&self) -> Option<u64> {
        self.target.version_number.checked_sub(self.versions_behind)
    }

    /// Whether the mirror has reported that it holds the present target.
    pub fn is_complete(&self) -> bool {
        self.current_report().is_some_and(|report| report.state == CopyState::Complete)
    }
}
