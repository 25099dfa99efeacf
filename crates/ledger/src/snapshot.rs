//! The stored form: a magic, a format, the state, and the state's BLAKE3 hash. The state is the format
//! whose rules are in force, and then each part of the ledger after its tag, all in postcard.
//!
//! # Changing the state or a rule
//!
//! Snapshots and logs of formats 3 to 6 are read by this same code, so they must come out as they did.
//!
//! - **New state** is a new part, with the next tag, in `state/mod.rs`. A snapshot that lacks it is
//!   read with the part empty. Its type goes in the crate `catalogue`, unless it is about units.
//!   No struct that a release has stored may gain, lose or reorder a field. That includes `Command`,
//!   `Done` and `Refusal`, with all that they hold. A stored enum may gain variants at its end.
//! - **A changed rule** keeps its old branch under `if self.replays_format6()`. That holds only while
//!   entries of format 6 or earlier are replayed. A new kind of step or command needs no such branch.
//! - **The switch** is the first [`Ledger::begin_epoch`], which every leader logs before anything
//!   else. It empties the new parts and calls `Ledger::enter_format7`. Fill a new index from the older
//!   state there. Before the switch a new part differs with the snapshot that a replica started
//!   from, so no old branch may read it, and replicas compare no digests.
//! - **A restore** keeps only what `Ledger::restored_as` copies. The ledger that it starts from may be
//!   of any format.
//! - **Refusals** may be reworded freely: the log holds the leader's words. A check that needs
//!   Unicode's tables belongs in `screening`, which only the leader runs.

use std::io::{self, BufWriter, Read, Write};

use countdown_model::GroupId;
use serde::de::DeserializeOwned;

use crate::state::Ledger;
use crate::state::parts::{FORMAT, Format, OLDEST_FORMAT, Tag, added_by};

const MAGIC: &[u8; 8] = b"CDLEDGER";
/// Earlier formats store their parts in the order of the tags, without them.
const FIRST_TAGGED: Format = 7;
const BUFFER_BYTES: usize = 256 << 10;

impl Ledger {
    /// Writes the whole state. Replicas that applied the same entries write the same bytes.
    pub fn write_to(&self, mut writer: impl Write) -> io::Result<()> {
        writer.write_all(MAGIC)?;
        writer.write_all(&u32::from(FORMAT).to_le_bytes())?;
        let mut hashing = Hashing { writer, hasher: blake3::Hasher::new(), fault: None };
        let mut buffered = BufWriter::with_capacity(BUFFER_BYTES, &mut hashing);
        let encoded =
            postcard::to_io(&self.rules, &mut buffered).and_then(|out| self.write_parts(out));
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
        let known = |format: &Format| (OLDEST_FORMAT..=FORMAT).contains(format);
        let Some(format) = envelope.version.try_into().ok().filter(known) else {
            return Err(too_new(&format!("format {}", envelope.version)));
        };
        let (mut ledger, mut state) = (Self::empty(GroupId([0; 16])), envelope.state()?);
        match format {
            FIRST_TAGGED.. => ledger.read_tagged(&mut state)?,
            _ => ledger.read_untagged(format, &mut state)?,
        }
        expect_end(state)?;
        if !known(&ledger.rules) {
            return Err(too_new(&format!("the rules of format {}", ledger.rules)));
        }
        ledger.index_names();
        ledger.index_mirrors();
        ledger.raise_fences();
        ledger.caps.derived = ledger.caps.derive();
        ledger.check_stored().map_err(|fault| damaged(&fault))?;
        (ledger.serving, ledger.stopped) =
            (ledger.find_serving_runs(), ledger.find_stopped_lines());
        Ok(ledger)
    }

    fn read_tagged(&mut self, state: &mut &[u8]) -> io::Result<()> {
        self.rules = take(state)?;
        while !state.is_empty() {
            let tag: Tag = take(state)?;
            if !self.read_part(tag, state).map_err(undecodable)? {
                return Err(too_new(&format!("part {tag}")));
            }
        }
        Ok(())
    }

    /// The parts that each format added follow a flag, which says whether its rules are in force.
    fn read_untagged(&mut self, last: Format, state: &mut &[u8]) -> io::Result<()> {
        for format in OLDEST_FORMAT..=last {
            if format > OLDEST_FORMAT && take(state)? {
                self.rules = format;
            }
            for tag in added_by(format) {
                self.read_part(tag, state).map_err(undecodable)?;
            }
        }
        Ok(())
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

    /// Reads a state that is one value, as that of format 2 is.
    pub fn decode<T: DeserializeOwned>(self) -> io::Result<T> {
        let mut state = self.state()?;
        let value = take(&mut state)?;
        expect_end(state).map(|()| value)
    }

    fn state(&self) -> io::Result<&[u8]> {
        let (state, hash) =
            self.rest.split_last_chunk().ok_or_else(|| damaged("it is cut short"))?;
        match blake3::hash(state).as_bytes() == hash {
            true => Ok(state),
            false => Err(damaged("it does not match its hash")),
        }
    }
}

fn take<T: DeserializeOwned>(state: &mut &[u8]) -> io::Result<T> {
    let value;
    (value, *state) = postcard::take_from_bytes(state).map_err(undecodable)?;
    Ok(value)
}

/// The hash does not cover the format, and a lower one would leave the later state unread.
fn expect_end(rest: &[u8]) -> io::Result<()> {
    rest.is_empty().then_some(()).ok_or_else(|| damaged("it holds more than its format does"))
}

fn undecodable(error: postcard::Error) -> io::Error {
    damaged(&error.to_string())
}

fn too_new(what: &str) -> io::Error {
    let why = format!(
        "the ledger's snapshot has {what}, and this program reads up to format {FORMAT}; \
         run the release that wrote it"
    );
    io::Error::new(io::ErrorKind::Unsupported, why)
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
