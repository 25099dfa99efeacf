//! What dispensers add to the [refill protocol](crate::refill).
//!
//! ```text
//! guest ──batches──▶ dispenser ──batches, a few hundred a second──▶ leader
//!       ◀──loans───            ◀──────────logged grants───────────
//! ```
//!
//! To the leader, a dispenser is a run with ordinary lines. To the serving peers that are its
//! *guests*, it is a leader that answers every batch from memory. A unit that it lends stays on its
//! own line, and so in the window, until the guest has settled it.
//!
//! A dispenser lends only to guests whose enrolment has committed. So when it is gone, the ledger
//! knows who may still have its units, and waits for those runs before it closes its lines.

use serde::{Deserialize, Serialize};

use crate::group::Endpoint;
use crate::{CapId, DeviceId, LineId, RunId, ShareId};

/// The dispensers that are serving, as committed. One that has left the list never comes back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Homes {
    /// Rises with each change.
    pub version: u64,
    pub serving: Vec<(RunId, Endpoint)>,
}

/// How far a serving peer has followed the versions of [`Homes`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Followed {
    pub heard: u64,
    /// It holds no unit of any dispenser that was retired by this version, and will take none.
    pub cleared: u64,
}

/// The first frame from a guest. Batches follow, and notices come back.
///
/// The promises rest on a dispenser refusing another run's visit. Each of its runs has the same
/// address, and a guest that took one for another would count the same loan in two budgets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    pub home: RunId,
    pub guest: RunId,
}

/// A run of a serving peer, with the key that it has shown.
pub type Visitor = (RunId, DeviceId);

/// What a dispenser adds to a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GuestChanges {
    /// Runs to enrol for the shares that they serve.
    pub enrol: Vec<Visitor>,
    /// Guests that get no more until they are enrolled again, with the leaves that they still owe.
    pub release: Vec<(RunId, Vec<CapId>)>,
    pub losses: Vec<Loss>,
    /// A [`GuestList`] should follow the commit.
    pub wants_list: bool,
}

/// Units that a dead guest had. A dispenser's totals count them as served, and this tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loss {
    pub cap: CapId,
    pub line: LineId,
    /// The line's served total, whose last `units` were lost.
    pub served: u64,
    pub units: u64,
}

/// All the committed enrolments at one dispenser. A run that is missing can spend none of its units.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GuestList {
    /// No batch up to this one can change it any more.
    pub as_of: u64,
    /// Each with the shares that it may borrow for.
    pub guests: Vec<(Visitor, Vec<ShareId>)>,
}
