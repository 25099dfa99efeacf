//! The stored form: a magic, a format, the state, and the state's BLAKE3 hash. The state is the
//! parts of the ledger, then a table of their tags and lengths, all in postcard, and then that table's length.
//! So the parts can be written as a stream, and read side by side.
//!
//! # Changing the state or a rule
//!
//! Snapshots and logs of formats 3 to 9 are read by this same code, so they must come out as they did.
//!
//! - **New state** is a new part, with the next tag, in `state/mod.rs`. A snapshot that lacks it is
//!   read with the part empty. Its type goes in the crate `catalogue`, unless it is about units.
//!   No struct that a release has stored may gain, lose or reorder a field. That includes `Command`,
//!   `Done` and `Refusal`, with all that they hold. A stored enum may gain variants at its end.
//! - **A changed rule** keeps its old branch under `if self.replays_format9()`. That holds only while
//!   entries of format 9 or earlier are replayed. A new kind of step or command needs no such branch.
//! - **The switch** is the first epoch of the new format, which `grantor finish-upgrade` has the leader
//!   log. Until then [`Ledger::format`] is written, byte for byte as the release before writes it.
//!   The switch calls `Ledger::enter_format`, which empties the new parts. Fill a new index from the older
//!   state there. Before the switch a new part is not stored, so no old branch may read it.
//! - **A restore** keeps only what `Ledger::restored_as` copies. The ledger that it starts from may be
//!   of any format.
//! - **Refusals** may be reworded freely: the log holds the leader's words. A check that needs
//!   Unicode's tables belongs in `screening`, which only the leader runs.

use std::io::{self, Read, Write};

use countdown_catalogue::audit::UnpackedTrail;
use countdown_catalogue::devices::DenseDevices;
use countdown_model::GroupId;
use postcard::ser_flavors::Flavor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::parallel::side_by_side;
use crate::state::Ledger;
use crate::state::parts::{
    DEVICES, FORMAT, Format, OLDEST_FORMAT, PartWriter, RESERVES, TRAIL, Tag, added_by,
};

const MAGIC: &[u8; 8] = b"CDLEDGER";
/// Earlier formats store their parts in the order of the tags, without them.
const FIRST_TAGGED: Format = 7;
const BUFFER_BYTES: usize = 256 << 10;
/// A longer part is read on a thread of its own.
const LONG_PART_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Contents {
    /// The format whose rules are in force.
    rules: Format,
    /// In their order, each with its length.
    parts: Vec<(Tag, usize)>,
}

impl Ledger {
    /// Writes the whole state. Replicas that applied the same entries write the same bytes.
    pub fn write_to(&self, mut writer: impl Write) -> io::Result<()> {
        writer.write_all(MAGIC)?;
        writer.write_all(&u32::from(self.format()).to_le_bytes())?;
        let contents = Contents { rules: self.rules, parts: Vec::new() };
        let (hasher, buffer) = (blake3::Hasher::new(), Vec::new());
        let mut encoder = Encoder { writer, hasher, buffer, fault: None, contents };
        self.write_parts(&mut encoder)?;
        encoder.finish()
    }

    /// Reads what [`Self::write_to`] wrote, up to the end of `reader`, and checks that it adds up.
    pub fn read_from(reader: impl Read) -> io::Result<Self> {
        Self::from_envelope(Envelope::read_from(reader)?)
    }

    /// The same, for a caller that has looked at the version first.
    pub fn from_envelope(mut envelope: Envelope) -> io::Result<Self> {
        let known = |format: &Format| (OLDEST_FORMAT..=FORMAT).contains(format);
        let Some(format) = envelope.version.try_into().ok().filter(known) else {
            return Err(too_new(&format!("format {}", envelope.version)));
        };
        let (mut ledger, state) = (Self::empty(GroupId([0; 16])), envelope.state()?);
        match format {
            FIRST_TAGGED.. => ledger.read_tagged(state)?,
            _ => ledger.read_untagged(format, state)?,
        }
        if !known(&ledger.rules) {
            return Err(too_new(&format!("the rules of format {}", ledger.rules)));
        }
        if ledger.rules > format {
            return Err(damaged("its rules are later than its format"));
        }
        let is_long = envelope.rest.len() > LONG_PART_BYTES;
        let mut free = move || {
            drop(std::mem::take(&mut envelope.rest));
            Ok(())
        };
        let check: &mut (dyn FnMut() -> _ + Send) = &mut || ledger.index_and_check();
        side_by_side([(false, check), (is_long, &mut free)])?;
        Ok(ledger)
    }

    fn index_and_check(&mut self) -> io::Result<()> {
        self.index_names();
        self.index_mirrors();
        self.raise_fences();
        self.caps.derived = self.caps.derive();
        self.check_stored().map_err(|fault| damaged(&fault))?;
        (self.serving, self.stopped) = (self.find_serving_runs(), self.find_stopped_lines());
        Ok(())
    }

    fn read_tagged(&mut self, state: &[u8]) -> io::Result<()> {
        let (mut state, length) = state.split_last_chunk().ok_or_else(cut_short)?;
        let start = state.len().checked_sub(u32::from_le_bytes(*length) as usize);
        let mut table = start.and_then(|start| state.split_off(start..)).ok_or_else(cut_short)?;
        let contents: Contents = take(&mut table)?;
        self.rules = contents.rules;
        let mut reserves = Default::default();
        let (mut unread, mut jobs) = (self.parts(), Vec::new());
        unread.insert(RESERVES, &mut reserves);
        for (tag, length) in contents.parts {
            let part = unread.remove(&tag).ok_or_else(|| too_new(&format!("part {tag}")))?;
            let mut bytes = state.split_off(..length).ok_or_else(cut_short)?;
            let read =
                move || part.read(&mut bytes).map_err(undecodable).and_then(|()| expect_end(bytes));
            jobs.push((length > LONG_PART_BYTES, read));
        }
        expect_end(table).and(expect_end(state))?;
        side_by_side(jobs)?;
        self.caps.restore_reserves(reserves).ok_or_else(|| damaged("a reserve has no line"))
    }

    /// The parts that each format added follow a flag, which says whether its rules are in force.
    fn read_untagged(&mut self, last: Format, mut state: &[u8]) -> io::Result<()> {
        let (mut trail, mut devices) = (UnpackedTrail::default(), DenseDevices::default());
        for format in OLDEST_FORMAT..=last {
            if format > OLDEST_FORMAT && take(&mut state)? {
                self.rules = format;
            }
            let mut parts = self.parts();
            parts.insert(TRAIL, &mut trail);
            parts.insert(DEVICES, &mut devices);
            for (_, part) in parts.range_mut(added_by(format)) {
                part.read(&mut state).map_err(undecodable)?;
            }
        }
        (self.audit, self.devices) = (trail.into(), devices.into());
        expect_end(state)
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
        let version = version.try_into().map_err(|_| cut_short())?;
        Ok(Self { version: u32::from_le_bytes(version), rest })
    }

    /// Reads a state that is one value, as that of format 2 is.
    pub fn decode<T: DeserializeOwned>(self) -> io::Result<T> {
        let mut state = self.state()?;
        let value = take(&mut state)?;
        expect_end(state).map(|()| value)
    }

    fn state(&self) -> io::Result<&[u8]> {
        let (state, hash) = self.rest.split_last_chunk().ok_or_else(cut_short)?;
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

fn cut_short() -> io::Error {
    damaged("it is cut short")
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

/// Writes the state and its hash.
struct Encoder<W> {
    writer: W,
    hasher: blake3::Hasher,
    /// What has yet to be hashed and written.
    buffer: Vec<u8>,
    /// The cause of a failure, which postcard would discard.
    fault: Option<io::Error>,
    contents: Contents,
}

impl<W: Write> Encoder<W> {
    fn length(&self) -> usize {
        self.hasher.count() as usize + self.buffer.len()
    }

    #[cold]
    fn drain(&mut self) -> io::Result<()> {
        self.hasher.update(&self.buffer);
        self.writer.write_all(&self.buffer).map(|()| self.buffer.clear())
    }

    fn finish(mut self) -> io::Result<()> {
        let table = postcard::to_stdvec(&self.contents).map_err(io::Error::other)?;
        self.buffer.extend([&table[..], &(table.len() as u32).to_le_bytes()].concat());
        self.drain()?;
        self.writer.write_all(self.hasher.finalize().as_bytes())?;
        self.writer.flush()
    }
}

impl<W: Write> PartWriter for Encoder<W> {
    fn write_part(&mut self, tag: Tag, part: &impl Serialize) -> io::Result<()> {
        let start = self.length();
        let encoded = postcard::serialize_with_flavor(part, &mut *self);
        encoded.map_err(|error| self.fault.take().unwrap_or_else(|| io::Error::other(error)))?;
        self.contents.parts.push((tag, self.length() - start));
        Ok(())
    }
}

impl<W: Write> Flavor for &mut Encoder<W> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            // Most numbers take one byte, which is not worth a call of `memcpy`.
            [byte] => self.buffer.push(*byte),
            _ => self.buffer.extend_from_slice(bytes),
        }
        if self.buffer.len() >= BUFFER_BYTES
            && let Err(fault) = self.drain()
        {
            self.fault = Some(fault);
            return Err(postcard::Error::SerializeBufferFull);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
