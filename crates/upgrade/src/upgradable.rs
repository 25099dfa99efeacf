//! The ledger that a grantor holds, which is in format 2 until the log says otherwise.

use std::io::{self, Read};
use std::ops::Deref;
use std::sync::OnceLock;

use countdown_ledger::Ledger;
use countdown_ledger::snapshot::Envelope;
use countdown_model::{DeviceId, Position};

use crate::{convert, format2};

/// The number of the old format in snapshots.
const FORMAT: u8 = 2;

/// A ledger that may still be in format 2. It reads as a current one either way.
///
/// It stays in format 2 until [`Self::upgrade`], which every replica calls at the first newer entry
/// of the log. So all convert the same state, whichever snapshot they started from.
#[derive(Clone)]
pub struct Upgradable {
    old: Option<Box<format2::Ledger>>,
    /// While `old` is there, this is only its conversion, made when somebody looks.
    current: OnceLock<Ledger>,
}

impl Upgradable {
    /// Reads a snapshot of format 2 or of the current one.
    pub fn read_from(reader: impl Read) -> io::Result<Self> {
        let envelope = Envelope::read_from(reader)?;
        if envelope.version != u32::from(FORMAT) {
            return Ledger::from_envelope(envelope).map(Self::from);
        }
        Ok(Self { old: Some(format2::Ledger::decode(envelope)?), current: OnceLock::new() })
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
        old.replay(position, at_unix_ms, by, frame);
        Ok(())
    }

    /// Like [`Self::upgrade`], where this release is the first to convert the ledger. The audit rows
    /// of the conversion then get its date, and name no device as their author.
    pub fn upgrade_here(&mut self) -> &mut Ledger {
        let first_row = self.old.as_ref().map(|old| old.audit.next_row);
        let ledger = self.upgrade();
        first_row.into_iter().for_each(|first| ledger.claim_rows_for_upgrade(first));
        ledger
    }

    /// Leaves format 2 for good, if that is still to do, and returns the current ledger.
    pub fn upgrade(&mut self) -> &mut Ledger {
        if let Some(old) = self.old.take() {
            self.current.get_or_init(|| convert::ledger(&old));
        }
        self.current.get_mut().expect("one of the two ledgers is there")
    }
}

impl From<Ledger> for Upgradable {
    fn from(ledger: Ledger) -> Self {
        Self { old: None, current: ledger.into() }
    }
}

impl Deref for Upgradable {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        let old = || self.old.as_ref().expect("one of the two ledgers is there");
        self.current.get_or_init(|| convert::ledger(old()))
    }
}
