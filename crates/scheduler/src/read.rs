//! What a caller says of a read, and what it is told.

use std::sync::Arc;
use std::time::{Duration, Instant};

use countdown_model::query::Role;
use countdown_model::read::Units;
use countdown_model::{CapId, Refusal};

use crate::peer::{PeerId, Standing};

/// Later reads have higher ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub(crate) u64);

/// One operation, to be served by any of its candidates.
#[derive(Clone)]
pub struct Wanted {
    pub leaf: CapId,
    /// Sorted by tier, and then in the leaf's own order, which does not depend on load.
    pub candidates: Arc<[Candidate]>,
    /// A hash of the path's folder.
    pub folder: u64,
    /// About how long the reply will be, or 0 if that is not known.
    pub bytes: u32,
    /// Its reply may hold up short ones for milliseconds.
    pub is_long: bool,
    pub manner: Manner,
    /// When it ends, unless it makes progress.
    pub deadline: Instant,
}

/// A peer that may serve a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub peer: PeerId,
    pub role: Role,
    /// A higher tier is asked only when the lower ones fail, however slow those are. Tier 0 is for a peer
    /// that must be asked first, however far it is.
    pub tier: u32,
    /// It is appointed to all of the leaf's paths.
    pub is_whole: bool,
}

/// Who waits for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// A caller that may go on asking however slow the answers are. Overload can refuse its reads.
    Prompt,
    /// A caller that blocks. So do all of those below.
    Patient,
    /// A download, which wants the links of several peers.
    Download,
    /// A mirror, which has a leaf for each source. It gives up after this long with none that answers.
    Fetch(Duration),
    /// A tool that asks the first candidate, whatever its standing.
    Test,
}

/// A peer's answer to a request.
#[derive(Clone, Copy)]
pub enum Reply<'a> {
    Served {
        bytes: usize,
        units: Units,
        was_fetched: bool,
        /// How long it waited for the peer's disk, which may serve many reads at once.
        disk: Duration,
    },
    Refused(&'a Refusal),
}

/// News for a read's caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The read is in trouble, and its [`Outlook`] is worth a look. It is repeated while that lasts.
    Troubled,
    /// The connection ended after the request was sent, so it may have cost a unit. The read waits to be resumed.
    Lost(PeerId),
    /// The read has made no progress for too long.
    Expired,
    /// The read has waited too long in a backlog that keeps growing.
    Shed,
    /// The read waited unsent, and the peer has told a later request that the leaf's count is used up.
    Exhausted(PeerId),
}

/// How a read stands.
pub struct Outlook {
    /// No peer has the read, and none can be asked now.
    pub is_stranded: bool,
    /// The read is at a peer against which nothing is known.
    pub is_in_order: bool,
    pub peers: Vec<Prospect>,
}

/// How one of a read's candidates stands.
pub struct Prospect {
    pub candidate: Candidate,
    pub standing: Standing,
    pub is_ruled_out: bool,
    /// Why it cannot serve the leaf just now, and when it told any of the leaf's reads so.
    pub refusal: Option<(Instant, Refusal)>,
}

impl Wanted {
    /// A read that asks exactly `peer`.
    pub fn test(leaf: CapId, peer: PeerId, deadline: Instant) -> Self {
        let candidates = [Candidate { peer, role: Role::Copy, tier: 0, is_whole: false }].into();
        Self {
            leaf,
            candidates,
            folder: 0,
            bytes: 0,
            is_long: false,
            manner: Manner::Test,
            deadline,
        }
    }

    /// The candidates of the same tier as `candidate`.
    pub(crate) fn beside(&self, candidate: &Candidate) -> impl Iterator<Item = &Candidate> + Clone {
        let tier = candidate.tier;
        self.candidates.iter().filter(move |it| it.tier == tier)
    }
}

/// Whether the peer may serve the same read later: it rejoins the grantors, or stops and starts again.
pub fn is_passing(refusal: &Refusal) -> bool {
    refusal.is_undecided() || *refusal == Refusal::NoPeer
}

/// Whether the refusal speaks of the peer's state, and not of the read.
pub fn is_unable(refusal: &Refusal) -> bool {
    is_passing(refusal) || matches!(refusal, Refusal::Unavailable(_) | Refusal::Superseded)
}
