//! Units that follow their reader from peer to peer, with no word to the grantors in between.
//!
//! The lines of one leaf that have a *seat* form its *ring*, and share a key that the holder lacks. A
//! seated line hands out single-use [`Slip`]s. Another fills one in with units of its own, which makes
//! it a [`Voucher`], and the holder carries that to the first.
//!
//! - Passing changes nothing in the leaf's window. Its units leave only when some line reports them
//!   served or returned, so a voucher that is hoarded or lost still counts.
//! - The ledger never takes a seat away. It asks, and the line reports that it has left. From then on
//!   the line passes nothing, and its slips are void.
//! - Once the last seat is empty, no voucher can be used. Units that no line has are then freed, or
//!   forfeited if a seated run has died.

use serde::{Deserialize, Serialize};

use crate::{Hash, RunId};

/// What a line's report says about the ring.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RingReport {
    /// The part of the report's `returned` that went into vouchers.
    pub passed: u64,
    /// Units taken from vouchers. The report's `need` and `want` count them as granted.
    pub received: u64,
    pub seat: SeatWish,
}

/// Whether a line wants to be in its leaf's ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SeatWish {
    /// It has left its seat, if it had one.
    #[default]
    None,
    /// With a secret key, in case the leaf has no ring yet.
    Ask(Hash),
    Keep,
}

/// What the ledger says about a line's seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SeatWord {
    /// In answer to [`SeatWish::Ask`]: the line has no seat.
    #[default]
    None,
    /// In answer to [`SeatWish::Ask`]: the line is seated, and this is the ring's key.
    Key(Box<Hash>),
    /// The ring is being dissolved.
    Leave,
}

/// A line's offer to take in units, once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slip {
    /// Tells the ring from the leaf's earlier ones.
    pub ring: u64,
    pub run: RunId,
    /// Never reused by the run.
    pub serial: u64,
}

/// Units that one line has given up, for the line that issued `slip`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voucher {
    pub slip: Slip,
    pub units: u8,
    /// A hash of the rest under the ring's key.
    pub seal: Hash,
}
