//! The stored form: a magic, a version, the state in postcard, and their BLAKE3 hash.
//!
//! # Changing the state or a rule
//!
//! Snapshots and logs of formats 3 to 5 are read by this same code, so they must come out as they did.
//!
//! - **New state** is a field of `Format6` in `state/added.rs`, which follows the layout of
//!   format 5. Its type goes in the crate `catalogue`, unless it is about units. No other
//!   stored struct may gain, lose or reorder a field. That includes `Command`, `Done` and
//!   `Refusal`, with all that they hold. A stored enum may gain variants at its end.
//! - **A changed rule** keeps its old branch under `if self.replays_format5()`. That holds only while
//!   entries of format 5 or earlier are replayed. A new kind of step or command needs no such branch.
//! - **The switch** is the first [`Ledger::begin_epoch`], which every leader logs before anything
//!   else. It calls `Ledger::leave_earlier_formats`, which starts `Format6` afresh. Fill a new index from
//!   the older state there. Before the switch `Format6` differs with the snapshot that a replica started
//!   from, so no old branch may read it, and replicas compare no digests.
//! - **A restore** keeps only what `Format5::restored` and `Format6::restored` copy. The ledger that
//!   it starts from may be of any format.
//! - **Refusals** may be reworded freely: the log holds the leader's words. A check that needs
//!   Unicode's tables belongs in `screening`, which only the leader runs.

use std::io::{self, BufWriter, Read, Write};

use serde::de::DeserializeOwned;

use crate::state::Ledger;
use crate::state::added::{Format4, Format5, Format6};

const MAGIC: &[u8; 8] = b"CDLEDGER";
/// Covers the layout of the state, and every rule that replicas replay from the log.
const VERSION: u32 = 6;
/// Ends before [`Format6`].
const FORMAT5: u32 = 5;
/// Ends before [`Format5`].
const FORMAT4: u32 = 4;
/// Ends before [`Format4`].
const FORMAT3: u32 = 3;
const BUFFER_BYTES: usize = 256 << 10;

impl Ledger {
    /// Writes the whole state. Replicas that applied the same entries write the same bytes.
    pub fn write_to(&self, mut writer: impl Write) -> io::Result<()> {
        writer.write_all(MAGIC)?;
        writer.write_all(&VERSION.to_le_bytes())?;
        let mut hashing = Hashing { writer, hasher: blake3::Hasher::new(), fault: None };
        let mut buffered = BufWriter::with_capacity(BUFFER_BYTES, &mut hashing);
        let encoded = postcard::to_io(self, &mut buffered).map(drop);
        drop(buffered);
        let Hashing { mut writer, hasher, fault } = hashing;
        fault.map_or(encoded.map_err(io::Error::other), Err)?;
        writer.write_all(hasher.finalize().as_bytes())?;
        writer.flush()
    }

    /// Reads what [`Self::write_to`] wrote, up to the end of `reader`, and checks that it adds up.
    pub fn read_from(reader: impl Read) -> io::Result<Self> {
        Self::from_envelope(Envelope::read_from(reader)?)
    }

    /// The same, for a caller that has looked at the version first.
    pub fn from_envelope(envelope: Envelope) -> io::Result<Self> {
        if !(FORMAT3..=VERSION).contains(&envelope.version) {
            let why = format!(
                "the ledger's snapshot has format {}, and this program reads up to {VERSION}; \
                 run the release that wrote it",
                envelope.version
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
        let mut ledger: Self = envelope.decode()?;
        ledger.index_names();
        ledger.index_mirrors();
        ledger.raise_fences();
        ledger.caps.derived = ledger.caps.derive();
        ledger.check().map_err(|fault| damaged(&fault))?;
        Ok(ledger)
    }
}

/// A snapshot's version, and all that follows it.
pub struct Envelope {
    pub version: u32,
    rest: Vec<u8>,
}

impl Envelope {
    pub fn read_from(mut reader: impl Read) -> io::Result<Self> {
        let (mut head, mut rest) = (Vec::new(), Vec::new());
        reader.by_ref().take(MAGIC.len() as u64 + 4).read_to_end(&mut head)?;
        reader.read_to_end(&mut rest)?;
        let version = head.strip_prefix(MAGIC).ok_or_else(|| damaged("it lacks the magic"))?;
        let version = version.try_into().map_err(|_| damaged("it is cut short"))?;
        Ok(Self { version: u32::from_le_bytes(version), rest })
    }

    pub fn decode<T: DeserializeOwned>(mut self) -> io::Result<T> {
        let (state, hash) =
            self.rest.split_last_chunk().ok_or_else(|| damaged("it is cut short"))?;
        if blake3::hash(state).as_bytes() != hash {
            return Err(damaged("it does not match its hash"));
        }
        self.rest.truncate(state.len());
        if self.version == FORMAT3 {
            postcard::to_io(&Format4::default(), &mut self.rest).map_err(io::Error::other)?;
        }
        if [FORMAT3, FORMAT4].contains(&self.version) {
            postcard::to_io(&Format5::default(), &mut self.rest).map_err(io::Error::other)?;
        }
        if (FORMAT3..=FORMAT5).contains(&self.version) {
            postcard::to_io(&Format6::default(), &mut self.rest).map_err(io::Error::other)?;
        }
        // The hash does not cover the version, and a lower one would leave the later state unread.
        match postcard::take_from_bytes(&self.rest) {
            Ok((state, [])) => Ok(state),
            Ok(_) => Err(damaged("it holds more than its format does")),
            Err(error) => Err(damaged(&error.to_string())),
        }
    }
}

pub fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the ledger's snapshot is damaged: {why}"))
}

/// Hashes what passes through, and keeps the cause of a failure, which postcard would discard.
struct Hashing<W> {
    writer: W,
    hasher: blake3::Hasher,
    fault: Option<io::Error>,
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        self.writer.write_all(bytes).map(|()| bytes.len()).map_err(|fault| {
            let kind = fault.kind();
            self.fault.get_or_insert(fault);
            kind.into()
        })
    }

    /// The writer is flushed once, after the hash.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
