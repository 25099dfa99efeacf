//! The ledger of format 2, with the rules of that time exactly, rings and policy included.
//!
//! Every file here is frozen. Beside containers, they share only ids, `Name` and `Scope` with the
//! live ledger. They work out the state alone: no answer, notice or recall.

pub mod audit;
pub mod caps;
mod command;
pub mod devices;
mod issue;
mod lines;
pub mod messages;
mod parking;
mod policy;
mod quotas;
mod refill;
mod requests;
mod revoke;
mod ring;
pub mod runs;
pub mod scopes;
pub mod shares;
mod typed;

use std::io;

use countdown_ledger::snapshot::{Envelope, damaged};
use countdown_model::{DeviceId, GroupId, Position};
use countdown_tables::{Slot, Table};
use serde::Deserialize;

use self::messages::{BATCH_LINES, Frame, Request};

#[derive(Clone, Deserialize)]
pub struct Ledger {
    pub group: GroupId,
    pub devices: devices::Devices,
    pub shares: shares::Shares,
    pub scopes: scopes::Scopes,
    pub caps: caps::Caps,
    pub runs: Table<runs::Run>,
    pub queues: parking::Queues,
    pub requests: requests::Requests,
    pub audit: audit::Trail,
    pub totals: Totals,
}

#[derive(Clone, Deserialize)]
pub struct Totals {
    /// Figures that conversion works out anew.
    pub _derived: [u64; 8],
    pub refills: u64,
    pub served: u64,
    pub forfeited: u64,
}

/// Who asked for the command being applied, and when.
pub struct Call {
    position: Position,
    at_unix_ms: u64,
    by: devices::DeviceRef,
}

/// For each leaf whose units have moved between lines: its ring, and the part of each line.
type Rings = Vec<(Slot, Option<Box<ring::Ring>>, Vec<ring::Moved>)>;

impl Ledger {
    pub fn decode(envelope: Envelope) -> io::Result<Box<Self>> {
        let (mut old, rings): (Box<Self>, Rings) = envelope.decode()?;
        for (slot, ring, parts) in rings {
            if old.caps.get(slot).is_none_or(|cap| cap.lines.len() != parts.len()) {
                return Err(damaged("a ring does not fit its leaf"));
            }
            let cap = &mut old.caps[slot];
            cap.ring = ring;
            cap.lines.iter_mut().zip(parts).for_each(|(line, moved)| line.moved = moved);
        }
        Ok(old)
    }

    /// Applies one frame, unless it is malformed.
    pub fn replay(&mut self, position: Position, at_unix_ms: u64, by: DeviceId, frame: &[u8]) {
        match postcard::from_bytes(frame) {
            Ok(Frame::Refill(batch)) if batch.reports.len() <= BATCH_LINES => {
                self.refill(by, &batch)
            }
            Ok(Frame::Call { request: Request::Command(request, command), .. }) => {
                self.command(position, at_unix_ms, by, request, &command);
            }
            _ => {}
        }
    }
}
