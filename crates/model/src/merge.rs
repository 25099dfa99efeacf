//! The protocol of a merger: a serving peer that joins other peers' batches into one stream.
//!
//! ```text
//! member ──sealed batch──▶ merger ──a round of them, then `End`──▶ leader
//!        ◀─sealed notices─        ◀──their answers, then `Next`───
//! ```
//!
//! A merger starts a round only when the last is answered, so the leader gets one packet from it
//! for each round trip. The key of a [`Seat`] travels only between the leader and the member, so
//! a merger can neither read nor alter what it passes on.

use serde::{Deserialize, Serialize};

use crate::group::Endpoint;
use crate::{DeviceId, RunId};

/// One run's place at a merger. The run dials it, sends [`crate::read::ToPeer::Merge`], and gets an
/// empty frame if it is admitted. All later frames are sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub run: RunId,
    pub merger: Endpoint,
    /// Drawn anew for each seat.
    pub key: [u8; 32],
}

/// The head of one frame from a merger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromMerger {
    /// The rest of the frame is this member's sealed batch.
    Batch(RunId),
    /// The round is over.
    End,
}

/// The head of one frame from the leader to a merger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToMerger {
    /// This device may connect for this run, in place of any connection that it has.
    Admit(RunId, DeviceId),
    Dismiss(RunId),
    /// The rest of the frame is a sealed notice for this member, with its position.
    Notice(RunId),
    /// The round is answered, and the next may begin.
    Next,
}
