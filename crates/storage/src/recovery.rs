//! Reads a folder back, and judges whether it can be believed.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::damage;
use crate::entries::{Entries, Place};
use crate::format::{self, DAMAGED_PREFIX, FILE_HEADER, FRAME_HEADER, Frame, Mark, Record};
use crate::format::{SEGMENT_MAGIC, SNAPSHOT_PREFIX};
use crate::writer::{History, Writer, cut_zeros};
use crate::{Disk, DiskFile, Lane, Snapshot, previews};

/// What [`Store::open`](crate::Store::open) found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Nothing is stored. The folder is new, or it was emptied.
    Empty,
    /// The witness proves that every write ever acknowledged is here.
    Current,
    /// The folder is sound, but may be older than what was acknowledged: the machine has rebooted,
    /// the replica never caught up, the last write has rotted, or this is an old copy.
    Unproven,
    /// The folder was damaged, as the text says. Its files now have names that start with
    /// `damaged-`, and the store is empty.
    Damaged(String),
}

pub(crate) struct Recovered {
    pub condition: Condition,
    pub entries: Entries,
    pub registers: std::collections::BTreeMap<crate::Register, Vec<u8>>,
    pub snapshot: Option<Snapshot>,
    pub writer: Writer,
}

pub(crate) fn recover(disk: Arc<dyn Disk>) -> io::Result<Recovered> {
    let witness = disk.witness()?;
    let (replay, condition) = match Replay::of(&disk) {
        Ok(replay) => {
            let condition = replay.judge(witness);
            (replay, condition)
        }
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            (Replay::default(), Condition::Damaged(error.to_string()))
        }
        Err(error) => return Err(error),
    };
    let current = condition == Condition::Current;
    for (file, end) in &replay.uncut {
        cut_zeros(&**file, *end)?;
    }
    // The last frame may be in the page cache and nowhere else. If its sync failed, Linux takes it
    // for written, so it must be written again.
    if let Some((file, start, frame)) = &replay.tail {
        file.truncate(start + frame.len() as u64)?;
        file.write_at(*start, frame)?;
        file.sync()?;
        disk.sync_folder()?;
    }
    disk.set_witness(current.then(|| replay.history.mark.to_bytes()))?;
    // The witness is ahead of the log until this is written, but the preview proves it meanwhile.
    if let Some(((file, start, last), preview)) = replay.tail.as_ref().zip(replay.preview.as_ref())
    {
        file.write_at(start + last.len() as u64, preview)?;
        file.sync()?;
    }
    match condition {
        Condition::Damaged(_) => set_aside(&*disk)?,
        _ => remove_strays(&*disk, &replay.history)?,
    }
    let Replay { history, entries, snapshot, .. } = replay;
    let registers = history.registers.clone();
    let writer = Writer::start(disk, history, current)?;
    Ok(Recovered { condition, entries, registers, snapshot, writer })
}

/// Whether a copy of a folder has the end of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogEnding {
    Whole,
    CutShort,
    /// Release 0.4 and earlier left zeros on full segments too, so a newer one may be missing.
    Unknown,
}

/// Call it before opening a copy of a folder, which would take a missing end for a torn write.
///
/// The newest segment is made of zeros, and they are cut off each earlier one. So the copy is whole if
/// some follow the last frame, or if a torn write follows it in a segment that has its full size.
pub fn log_ending(disk: &dyn Disk) -> io::Result<LogEnding> {
    let newest = disk.list()?.iter().filter_map(|name| format::segment_number(name)).max();
    let Some(newest) = newest else { return Ok(LogEnding::Whole) };
    let name = format::segment_name(newest);
    let file = disk.open(&name)?;
    let bytes = file.read_all()?;
    let mut rest = bytes.get(FILE_HEADER..).unwrap_or_default();
    while let Some(frame) = Frame::parse(rest) {
        rest = &rest[FRAME_HEADER + frame.records.len()..];
    }
    let is_full_size = bytes.len() as u64 >= disk.sizes().segment;
    if !is_full_size && (rest.len() < FRAME_HEADER || rest.iter().any(|byte| *byte != 0)) {
        return Ok(LogEnding::CutShort);
    }
    Ok(match format::check_file_header(&name, SEGMENT_MAGIC, &bytes)? {
        1 => LogEnding::Unknown,
        _ if rest.is_empty() => LogEnding::CutShort,
        _ => LogEnding::Whole,
    })
}

/// Whether a copy of a folder has the files of all previews. A store that has ever allowed them keeps those.
pub fn has_previews(disk: &dyn Disk) -> io::Result<bool> {
    let names = disk.list()?;
    let has = |track| names.contains(&format::preview_name(track));
    Ok((0..Lane::PREVIEWS.len()).all(has))
}

#[derive(Default)]
struct Replay {
    history: History,
    entries: Entries,
    snapshot: Option<Snapshot>,
    /// The marks at which the witness may be, if this folder has all that was acknowledged.
    ends: Vec<Mark>,
    /// The preview that follows the last frame, and has been replayed as the next.
    preview: Option<Vec<u8>>,
    /// The newest segment, and the offset and bytes of its last whole frame.
    tail: Option<(Arc<dyn DiskFile>, u64, Vec<u8>)>,
    /// Earlier segments that still have zeros, as after a crash, and where their frames end.
    uncut: Vec<(Arc<dyn DiskFile>, u64)>,
}

impl Replay {
    /// Changes nothing on the disk. Damage is an error of the kind `InvalidData`.
    fn of(disk: &Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list()?;
        let mut numbers: Vec<u64> =
            names.iter().filter_map(|n| format::segment_number(n)).collect();
        numbers.sort_unstable();
        // A power cut can undo the removal of some retired segments and not of others.
        let numbers = numbers.chunk_by(|a, b| a + 1 == *b).last().unwrap_or_default();
        let mut replay = Self::default();
        for &number in numbers {
            replay.segment(&**disk, number)?;
        }
        replay.previews(previews::read_all(&**disk, &names)?)?;
        let oldest = replay.history.oldest;
        if let Some(first) = numbers.first().filter(|&&first| first > oldest) {
            return Err(damage(format!("{} is missing", format::segment_name(first - 1))));
        }
        if let Some((name, info)) = replay.history.snapshot.clone() {
            if !names.contains(&name) {
                return Err(damage(format!("{name} is missing")));
            }
            replay.snapshot = Some(Snapshot::reopen(disk.clone(), name, info)?);
        }
        Ok(replay)
    }

    fn segment(&mut self, disk: &dyn Disk, number: u64) -> io::Result<()> {
        let name = format::segment_name(number);
        let file = disk.open(&name)?;
        let bytes = file.read_all()?;
        format::check_file_header(&name, SEGMENT_MAGIC, &bytes)?;
        let bad = |offset| damage(format!("{name} is damaged at byte {offset}"));

        let (mut start, mut offset) = (FILE_HEADER, FILE_HEADER);
        let first = Frame::parse(&bytes[offset..]).ok_or_else(|| bad(offset))?;
        if self.tail.is_none() {
            self.history.mark = first.previous;
        } else if self.history.mark != first.previous {
            return Err(damage(format!("the segment before {name} does not lead up to it")));
        }
        self.history.segments.push_back((number, None));
        while let Some(frame) = Frame::parse(&bytes[offset..]) {
            if frame.previous != self.history.mark {
                return Err(bad(offset));
            }
            (start, offset) = (offset, offset + FRAME_HEADER + frame.records.len());
            self.records(&file, offset as u64, frame.records)?;
            // A crash between a sync and the witness leaves the log ahead by one frame.
            (self.ends, self.history.mark) = (vec![frame.previous, frame.mark], frame.mark);
            self.entries.evict(disk.sizes().cache);
        }
        let beyond = bytes.get(offset + 1..).unwrap_or_default();
        if memchr::memmem::find(beyond, &first.salt.to_le_bytes()).is_some() {
            return Err(bad(offset));
        }
        let tail = (file, start as u64, bytes[start..offset].to_vec());
        if let Some((earlier, start, frame)) = self.tail.replace(tail)
            && let end = start + frame.len() as u64
            && earlier.size()? > end
        {
            self.uncut.push((earlier, end));
        }
        Ok(())
    }

    /// Replays the longest of the previews that follow the last frame. It has all that the others have,
    /// and the last frame has all that its own previews have.
    fn previews(&mut self, found: Vec<Vec<u8>>) -> io::Result<()> {
        let Some((file, start, last)) = self.tail.clone() else { return Ok(()) };
        let whole = found.iter().filter_map(|bytes| Some((Frame::parse(bytes)?, bytes)));
        let recent = Vec::from_iter(whole.filter(|(it, _)| self.ends.contains(&it.previous)));
        self.ends.extend(recent.iter().map(|(frame, _)| frame.mark));
        let next = recent.into_iter().filter(|(frame, _)| frame.previous == self.history.mark);
        if let Some((frame, bytes)) = next.max_by_key(|(_, bytes)| bytes.len()) {
            self.records(&file, start + (last.len() + bytes.len()) as u64, frame.records)?;
            (self.history.mark, self.preview) = (frame.mark, Some(bytes.clone()));
        }
        Ok(())
    }

    /// Applies the records of the frame that ends at `end`.
    fn records(&mut self, file: &Arc<dyn DiskFile>, end: u64, mut rest: &[u8]) -> io::Result<()> {
        let malformed = || damage("the log holds a malformed record");
        while !rest.is_empty() {
            let record;
            (record, rest) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
            match record {
                Record::Entry { index, length } => {
                    let offset = end - rest.len() as u64;
                    let bytes = rest.split_off(..length).ok_or_else(malformed)?;
                    let serial = self.entries.push(index, Bytes::copy_from_slice(bytes))?;
                    self.entries.written(index, serial, Place::new(file, offset, bytes));
                }
                Record::Truncate { from } => self.entries.truncate(from),
                Record::Purge { through } => self.entries.purge(through),
                _ => {}
            }
            self.history.apply(record);
        }
        Ok(())
    }

    fn judge(&self, witness: Option<[u8; 16]>) -> Condition {
        let nothing = self.history.registers.is_empty() && self.snapshot.is_none();
        if nothing && self.entries.range().is_empty() {
            return Condition::Empty;
        }
        if self.ends.iter().any(|mark| Some(mark.to_bytes()) == witness) {
            Condition::Current
        } else {
            Condition::Unproven
        }
    }
}

/// Keeps the files for whoever investigates, in place of those from any earlier damage.
fn set_aside(disk: &dyn Disk) -> io::Result<()> {
    let mut names = disk.list()?;
    names.sort();
    for name in names.iter().filter(|name| name.starts_with(DAMAGED_PREFIX)) {
        disk.remove(name)?;
    }
    let ours = |name: &&String| {
        format::segment_number(name).is_some() || is_snapshot(name) || format::is_preview(name)
    };
    for name in names.iter().filter(ours) {
        disk.rename(name, &format!("{DAMAGED_PREFIX}{name}"))?;
    }
    disk.sync_folder()
}

/// Removes retired segments, and snapshots that were replaced or never installed. It empties the previews.
fn remove_strays(disk: &dyn Disk, history: &History) -> io::Result<()> {
    let first = history.segments.front().map_or(0, |(number, _)| *number);
    let installed = history.snapshot.as_ref().map(|(name, _)| name);
    for name in disk.list()? {
        let retired = format::segment_number(&name).is_some_and(|number| number < first);
        if retired || (is_snapshot(&name) && Some(&name) != installed) {
            disk.remove(&name)?;
        } else if format::is_preview(&name) {
            disk.create(&name)?;
        }
    }
    Ok(())
}

fn is_snapshot(name: &str) -> bool {
    name.strip_prefix(SNAPSHOT_PREFIX).is_some_and(|id| u64::from_str_radix(id, 16).is_ok())
}
