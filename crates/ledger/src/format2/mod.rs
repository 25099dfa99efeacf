//! Opens what format 2 stored. Its log held devices' raw frames, so replaying one takes the rules
//! of that time exactly, rings and policy included.
//!
//! Every file here but `convert` is frozen. Beside containers, they share only ids, `Name` and
//! `Scope` with the live ledger. They work out the state alone: no answer, notice or recall.

mod audit;
mod caps;
mod command;
mod convert;
mod devices;
mod issue;
mod lines;
mod messages;
mod parking;
mod policy;
mod quotas;
mod refill;
mod requests;
mod revoke;
mod ring;
mod runs;
mod scopes;
mod shares;
mod typed;

use std::io::{self, Read};
use std::ops::Deref;
use std::sync::OnceLock;

use countdown_catalogue::unlogged::Unlogged;
use countdown_model::{DeviceId, GroupId, Position};
use countdown_tables::{Slot, Table};
use serde::Deserialize;

use self::messages::{BATCH_LINES, Frame, Request};
use crate::snapshot::{Envelope, damaged};

/// The number of this format, in snapshots and in log entries.
pub const FORMAT: u8 = 2;

/// A ledger that may still be in format 2. It reads as a current one either way.
///
/// It stays in format 2 until [`Self::upgrade`], which every replica calls at the first newer entry
/// of the log. So all convert the same state, whichever snapshot they started from.
#[derive(Clone)]
pub struct Upgradable {
    old: Option<Box<Ledger>>,
    /// While `old` is there, this is only its conversion, made when somebody looks.
    current: OnceLock<crate::Ledger>,
}

#[derive(Clone, Deserialize)]
struct Ledger {
    group: GroupId,
    devices: devices::Devices,
    shares: shares::Shares,
    scopes: scopes::Scopes,
    caps: caps::Caps,
    runs: Table<runs::Run>,
    queues: parking::Queues,
    requests: requests::Requests,
    audit: audit::Trail,
    totals: Totals,
}

#[derive(Clone, Deserialize)]
struct Totals {
    /// Figures that conversion works out anew.
    _derived: [u64; 8],
    refills: u64,
    served: u64,
    forfeited: u64,
}

/// Who asked for the command being applied, and when.
struct Call {
    position: Position,
    at_unix_ms: u64,
    by: devices::DeviceRef,
}

/// For each leaf whose units have moved between lines: its ring, and the part of each line.
type Rings = Vec<(Slot, Option<Box<ring::Ring>>, Vec<ring::Moved>)>;

impl Upgradable {
    /// Reads a snapshot of format 2 or of the current one.
    pub fn read_from(reader: impl Read) -> io::Result<Self> {
        let envelope = Envelope::read_from(reader)?;
        if envelope.version != u32::from(FORMAT) {
            return crate::Ledger::from_envelope(envelope).map(Self::from);
        }
        let (mut old, rings): (Box<Ledger>, Rings) = envelope.decode()?;
        for (slot, ring, parts) in rings {
            if old.caps.get(slot).is_none_or(|cap| cap.lines.len() != parts.len()) {
                return Err(damaged("a ring does not fit its leaf"));
            }
            let cap = &mut old.caps[slot];
            cap.ring = ring;
            cap.lines.iter_mut().zip(parts).for_each(|(line, moved)| line.moved = moved);
        }
        Ok(Self { old: Some(old), current: OnceLock::new() })
    }

    /// Whether no entry of format 2 can follow. Only then may a snapshot be written.
    pub fn is_upgraded(&self) -> bool {
        self.old.is_none()
    }

    /// Applies one frame of an entry of format 2. That format logged frames unread and skipped the
    /// malformed ones, so this does too.
    pub fn replay(
        &mut self,
        position: Position,
        at_unix_ms: u64,
        by: DeviceId,
        frame: &[u8],
    ) -> io::Result<()> {
        let why = "a log entry of format 2 follows a newer one; upgrade every grantor";
        let old = self.old.as_mut().ok_or(io::Error::new(io::ErrorKind::Unsupported, why))?;
        self.current.take();
        match postcard::from_bytes(frame) {
            Ok(Frame::Refill(batch)) if batch.reports.len() <= BATCH_LINES => {
                old.refill(by, &batch)
            }
            Ok(Frame::Call { request: Request::Command(request, command), .. }) => {
                old.command(position, at_unix_ms, by, request, &command);
            }
            _ => {}
        }
        Ok(())
    }

    /// Like [`Self::upgrade`], where this release is the first to convert the ledger. The audit rows
    /// of the conversion then get its date, and name no device as their author.
    pub fn upgrade_here(&mut self) -> &mut crate::Ledger {
        let first_row = self.old.as_ref().map(|old| old.audit.next_row);
        let ledger = self.upgrade();
        if let Some(rows) = first_row.map(|first| first..ledger.audit.next_row()) {
            ledger.leave_format3();
            ledger.added.unlogged = Unlogged { undated: vec![rows.clone()], of_upgrade: rows };
        }
        ledger
    }

    /// Leaves format 2 for good, if that is still to do, and returns the current ledger.
    pub fn upgrade(&mut self) -> &mut crate::Ledger {
        if let Some(old) = self.old.take() {
            self.current.get_or_init(|| convert::ledger(&old));
        }
        self.current.get_mut().expect("one of the two ledgers is there")
    }
}

impl From<crate::Ledger> for Upgradable {
    fn from(ledger: crate::Ledger) -> Self {
        Self { old: None, current: ledger.into() }
    }
}

impl Deref for Upgradable {
    type Target = crate::Ledger;

    fn deref(&self) -> &crate::Ledger {
        let old = || self.old.as_ref().expect("one of the two ledgers is there");
        self.current.get_or_init(|| convert::ledger(old()))
    }
}
