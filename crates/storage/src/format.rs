//! The bytes on disk. Numbers are little-endian, and every checksum is XXH3-64.
//!
//! ```text
//! file    = magic:8 version:4 checksum:8 ...
//! segment = file frame* zeros
//! frame   = salt:8 sequence:8 length:4 previous:8 checksum:8 record*
//! ```
//!
//! A frame is one write and one sync, and the next is not begun until that sync returns. So only
//! the last frame can be torn, and a bad frame with another after it is damage. The salt, random
//! for each segment, finds such frames without trusting a length, and no entry can imitate it.
//!
//! Only the newest segment ends in zeros, so a copy of a folder shows whether it has that one.

use std::io;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::disk::damage;

pub(crate) const SEGMENT_MAGIC: &[u8; 8] = b"CNTDNLOG";
pub(crate) const SNAPSHOT_MAGIC: &[u8; 8] = b"CNTDNSNP";
pub(crate) const WITNESS_MAGIC: &[u8; 8] = b"CNTDNWIT";
pub(crate) const FILE_HEADER: usize = 20;
pub(crate) const FRAME_HEADER: usize = 36;
/// Segments of version 1 have no [`Register::Starts`], and the newest may end without zeros.
pub(crate) const SEGMENT_VERSION: u32 = 2;

pub(crate) const SEGMENT_PREFIX: &str = "log-";
pub(crate) const SNAPSHOT_PREFIX: &str = "snapshot-";
pub(crate) const PREVIEW_FILES: [&str; 3] = ["preview-0", "preview-1", "preview-2"];
pub(crate) const DAMAGED_PREFIX: &str = "damaged-";
pub(crate) const SPARE: &str = "spare";

/// Whether a file of this name can hold any of a store's contents.
pub fn is_log_or_snapshot(name: &str) -> bool {
    segment_number(name).is_some()
        || name.starts_with(SNAPSHOT_PREFIX)
        || PREVIEW_FILES.contains(&name)
}

/// A small value kept beside the entries. The store gives none of them a meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Register {
    /// The replica's vote.
    Vote,
    /// How far the log is known to be committed.
    Committed,
    /// What [`Store::purge`](crate::Store::purge) was last given.
    Purged,
    /// Where the witness that last proved this folder is kept. Release 0.5 left it empty.
    LastWitness,
    /// Set once the contents are known to be wrong.
    Condemned,
    /// The newest start that the replica knows of each member.
    Starts,
}

/// One change. An `Entry` is followed by its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Entry {
        index: u64,
        length: usize,
    },
    Truncate {
        from: u64,
    },
    Purge {
        through: u64,
    },
    Set(Register, Vec<u8>),
    Snapshot {
        file: String,
        info: SnapshotInfo,
    },
    /// Segments with lower numbers are no longer needed.
    Oldest {
        segment: u64,
    },
}

/// A point in the log's history. The checksum covers every frame up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mark {
    pub sequence: u64,
    pub checksum: u64,
}

impl Mark {
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.sequence) << 64 | u128::from(self.checksum)).to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let both = u128::from_le_bytes(bytes);
        Self { sequence: (both >> 64) as u64, checksum: both as u64 }
    }
}

/// A frame whose checksum is right.
pub(crate) struct Frame<'a> {
    pub salt: u64,
    pub previous: Mark,
    pub mark: Mark,
    pub records: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The frame that `bytes` starts with, if it is whole.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let number = |at: usize| Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
        let length = u32::from_le_bytes(*bytes.get(16..)?.first_chunk()?) as usize;
        let records = bytes.get(FRAME_HEADER..)?.get(..length)?;
        let mark = Mark { sequence: number(8)?, checksum: number(28)? };
        let previous = Mark { sequence: mark.sequence.checked_sub(1)?, checksum: number(20)? };
        let frame = Self { salt: number(0)?, previous, mark, records };
        (frame_checksum(bytes, records) == mark.checksum).then_some(frame)
    }
}

/// Fills in the header of `frame`, whose records start at `FRAME_HEADER`.
pub(crate) fn seal_frame(frame: &mut [u8], salt: u64, previous: Mark) -> io::Result<Mark> {
    let (header, records) = frame.split_at_mut(FRAME_HEADER);
    let length = u32::try_from(records.len()).map_err(io::Error::other)?;
    let sequence = previous.sequence + 1;
    header[..8].copy_from_slice(&salt.to_le_bytes());
    header[8..16].copy_from_slice(&sequence.to_le_bytes());
    header[16..20].copy_from_slice(&length.to_le_bytes());
    header[20..28].copy_from_slice(&previous.checksum.to_le_bytes());
    let checksum = frame_checksum(header, records);
    header[28..].copy_from_slice(&checksum.to_le_bytes());
    Ok(Mark { sequence, checksum })
}

fn frame_checksum(header: &[u8], records: &[u8]) -> u64 {
    xxh3_64_with_seed(records, xxh3_64(&header[..28]))
}

pub(crate) fn file_header(magic: &[u8; 8]) -> Vec<u8> {
    versioned_header(magic, newest_version(magic))
}

fn newest_version(magic: &[u8; 8]) -> u32 {
    if magic == SEGMENT_MAGIC { SEGMENT_VERSION } else { 1 }
}

fn versioned_header(magic: &[u8; 8], version: u32) -> Vec<u8> {
    let mut header = [&magic[..], &version.to_le_bytes()].concat();
    header.extend(xxh3_64(&header).to_le_bytes());
    header
}

/// Returns the file's version. Tells an unknown one (`Unsupported`) from damage (`InvalidData`).
pub(crate) fn check_file_header(name: &str, magic: &[u8; 8], bytes: &[u8]) -> io::Result<u32> {
    let newest = newest_version(magic);
    let version =
        bytes.get(8..).and_then(|rest| rest.first_chunk()).map(|v| u32::from_le_bytes(*v));
    match version.filter(|&version| bytes.starts_with(&versioned_header(magic, version))) {
        Some(known) if (1..=newest).contains(&known) => Ok(known),
        Some(other) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "{name} has format version {other} and this program reads version {newest}: \
                 run the version of countdown that wrote it"
            ),
        )),
        None => Err(damage(format!("{name} has a bad header"))),
    }
}

pub(crate) fn segment_name(number: u64) -> String {
    format!("{SEGMENT_PREFIX}{number:012}")
}

pub(crate) fn segment_number(name: &str) -> Option<u64> {
    let number = name.strip_prefix(SEGMENT_PREFIX)?.parse().ok()?;
    (segment_name(number) == name).then_some(number)
}

/// Describes a snapshot. Send it along with the bytes, for [`Incoming::finish`](crate::Incoming::finish).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    /// The index of the last entry that it covers.
    pub index: u64,
    /// Whatever its writer wants to know without reading it.
    pub meta: Vec<u8>,
    /// The length of its contents.
    pub length: u64,
    /// The checksum of its contents.
    pub checksum: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It would take a record that it does not know for damage, and start again with no data.
    #[test]
    fn release_0_4_refuses_a_new_segment_by_its_version() {
        let read_by_0_4 = versioned_header(SEGMENT_MAGIC, 1);
        assert_ne!(file_header(SEGMENT_MAGIC), read_by_0_4);
        assert_eq!(check_file_header("f", SEGMENT_MAGIC, &read_by_0_4).unwrap(), 1);
    }

    #[test]
    fn another_version_is_not_mistaken_for_damage_nor_the_reverse() {
        let kind = |bytes: &[u8]| check_file_header("f", SEGMENT_MAGIC, bytes).unwrap_err().kind();
        assert_eq!(
            kind(&versioned_header(SEGMENT_MAGIC, SEGMENT_VERSION + 1)),
            io::ErrorKind::Unsupported
        );
        for bit in 0..FILE_HEADER * 8 {
            let mut header = file_header(SEGMENT_MAGIC);
            header[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(kind(&header), io::ErrorKind::InvalidData);
        }
    }
}
