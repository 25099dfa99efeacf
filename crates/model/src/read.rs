//! The protocol between a holder and a serving peer. Requests are pipelined on one connection, and
//! replies may come in any order.

use serde::{Deserialize, Serialize};

use crate::absence::Sought;
use crate::upkeep::Upkeep;
use crate::{CapId, Hash, Name, Refusal, RunId, SharePath};

/// One frame from a holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToPeer {
    /// Costs one unit if it is served. `id` only pairs it with its reply: a repeat is charged again.
    Request { id: u64, cap: CapId, operation: Operation },
    /// The holder expects to send about this many reads here soon. Free and unanswered.
    Announce { cap: CapId, reads: u8 },
    /// The holder's reads of `cap` have moved to another peer or ended. The peer can give its units
    /// back once it has served the requests that came before this. Free and unanswered.
    Release { cap: CapId },
    /// The holder no longer waits for this request. If it still waits for a unit or a disk it is
    /// refused, for free.
    Cancel { id: u64 },
    /// Answered at once by [`FromPeer::Pong`], to tell a silent peer from one that waits for units.
    Ping,
    /// The peer's appointments may have changed. Unanswered.
    Nudge,
    /// Another peer takes its [seat](crate::merge::Seat) here. Only as a connection's first frame.
    Merge { run: RunId },
    /// Like `Request`, for a capability that [follows](crate::following), in the share's version
    /// of this number. Refused as replaced unless the capability has named that. A mirror that
    /// [fetches](crate::fetching) names a version in the same way.
    RequestIn { id: u64, cap: CapId, operation: Operation, version: u64 },
    /// An owner's [request](crate::upkeep) to a mirror. Only as a connection's first frame.
    Upkeep { share: Name, request: Upkeep },
    /// Begins a writer's [deliveries](crate::delivery). Only as a connection's first frame.
    Deliver { cap: CapId },
    /// The holder has another way to get its next request served. So the peer fetches nothing for that
    /// request, and takes a long read only if its link has room. Otherwise it says "not here" at once.
    Optional,
    /// The holder spreads its reads of `cap` over this many peers, and this is one of them. That
    /// holds until it releases the capability or hangs up. Free and unanswered.
    #[serde(rename = "Homes")] // The recorded messages are derived from these names.
    Depots {
        cap: CapId,
        #[serde(rename = "homes")]
        depots: u8,
    },
    /// The holder will take its next request nowhere else. So a mirror whose sources seem silent
    /// waits for the end of its fetch, and does not send the holder away.
    Insist,
    /// Replies to this leaf wait in some queue, and not for units or fetches. Free, and answered by [`FromPeer::Pace`].
    Late { cap: CapId },
    /// Has the peer [ask a grantor](crate::group::Errand) for the holder's routes. Only as a connection's
    /// first frame. The peer sends the signed answer as a frame of its own, or hangs up. With `will_read`,
    /// it asks for a unit meanwhile.
    Routes { cap: CapId, nonce: u64, will_read: bool },
    /// The holder is about to move here, so the peer gets some spare units. Free, and answered by
    /// [`FromPeer::Prepared`] when a read would be.
    Prepare { cap: CapId },
    /// The answer to [`FromPeer::Leaving`]: the holder needs only the replies that it is owed.
    Moved,
    /// The replies from here on should leave evenly, at so many bytes a second, or with `None` at once.
    /// Free and unanswered.
    Spread(Option<u32>),
    /// Has the peer report what it has served under a mirror's leaf for fetching. Only as a connection's
    /// first frame. The peer sends an empty message once the ledger has that, or hangs up.
    Report { cap: CapId },
}

/// The cursor `RECOUNT + n` asks whether a folder that is partly in scope shows more than `n` entries.
/// If it does, one is served. If not, that is refused as bad input, and so is free.
pub const RECOUNT: u64 = 1 << 32;

/// What one unit pays for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// At most [`crate::limits::OPERATION_BYTES`] of a file, clipped at its end. With `known_entry`
    /// the holder has already verified the file's size and hash, so their proof is left out.
    Read { path: SharePath, offset: u64, length: u32, known_entry: bool },
    /// One page of a folder, as the capability's scope shows it. The first page has cursor 0.
    /// See also [`RECOUNT`].
    ///
    /// `same_as` is the fingerprint of a page that the holder has from an earlier version. If this
    /// page shows the same, it is sent, and so proven for this version. If not, that is refused as
    /// bad input. Either way it is free, though only a peer that holds a unit answers.
    List { path: SharePath, cursor: u64, same_as: Option<Hash> },
    /// One piece of the version's manifest. Only for a capability issued to a mirror.
    Manifest { offset: u64 },
    /// A grantor's signed [count](crate::absence) of the sought names that are missing. Free, though
    /// only a peer that holds a unit answers.
    Missing { path: SharePath, sought: Sought },
}

impl Operation {
    /// A page that costs a unit.
    pub fn list(path: SharePath, cursor: u64) -> Self {
        Self::List { path, cursor, same_as: None }
    }

    /// Whether its reply tells the holder nothing new, and so spends no unit.
    pub fn is_free(&self) -> bool {
        matches!(self, Self::List { same_as: Some(_), .. } | Self::Missing { .. })
    }

    /// What it reads or lists.
    pub fn path(&self) -> Option<&SharePath> {
        match self {
            Self::Read { path, .. } | Self::List { path, .. } | Self::Missing { path, .. } => {
                Some(path)
            }
            Self::Manifest { .. } => None,
        }
    }
}

/// How a leaf's units stood at a peer when a request got its own. Only a hint for choosing peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Units {
    /// How many more requests would have got a unit there at once.
    pub left: u8,
    /// The request had to wait for its unit.
    pub waited: bool,
}

/// How long a request waited at a peer before its reply was begun, in microseconds. It is the peer's
/// own word, for tools that show where time goes. It may decide only how many requests that peer gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// For a unit, or for the grantors to confirm a version.
    pub units: u32,
    pub fetch: u32,
    pub disk: u32,
    /// Behind the connection's other requests.
    pub turn: u32,
}

/// The head of one frame from a serving peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromPeer {
    /// The rest of the frame is the proof and the bytes, as the content crate lays them out.
    Served { id: u64, units: Units, waits: Waits },
    /// The rest of the frame may prove that a path is absent.
    Refused { id: u64, refusal: Refusal },
    /// A peer that is `cut_off` has asked the grantors for units, and has waited too long to hear.
    /// It does not say so while it can still serve the connection's leaves.
    Pong {
        cut_off: bool,
        /// A read on this connection waits for something that the peer had to fetch.
        is_fetching: bool,
        release: crate::Release,
        /// For operators: some read has waited for a disk for seconds.
        disk_hangs: bool,
    },
    /// The peer is about to close this connection.
    Closing(Refusal),
    /// Like `Served`, from a mirror that first had to fetch something.
    Fetched { id: u64, units: Units, waits: Waits },
    /// The time between reads of `cap` at its fair share of this peer. 0 if the peer has no crowd.
    Pace { cap: CapId, micros: u32 },
    /// The request waits for a disk that does not answer. It is still served if the disk does, and a
    /// cancellation is answered at once. Only a holder that has sent a ping is told.
    Stalled { id: u64 },
    /// The peer is about to stop. It serves for a moment more, while the holder has other peers prepare.
    Leaving,
    /// The peer has so many units for `cap`. With none, a read will be told why.
    Prepared { cap: CapId, units: u8 },
    /// Follows a long reply that only random loss has slowed. Another connection would carry as much again.
    HeldByLoss,
}
