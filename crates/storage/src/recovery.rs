//! Reads a folder back, and judges whether it can be believed.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::damage;
use crate::entries::{Entries, Place};
use crate::format::{self, DAMAGED_PREFIX, FILE_HEADER, FRAME_HEADER, Frame, Mark, Record};
use crate::format::{SEGMENT_MAGIC, SNAPSHOT_PREFIX};
use crate::previews::Preview;
use crate::writer::{History, Writer, cut_zeros};
use crate::{Disk, DiskFile, Snapshot, previews};

/// What [`Store::open`](crate::Store::open) found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Nothing is stored. The folder is new, or it was emptied.
    Empty,
    /// The witness proves that every write ever acknowledged is here.
    Current,
    /// The folder is sound, but may be older than what was acknowledged: the machine has rebooted,
    /// the replica never caught up, or this is an old copy.
    Unproven,
    /// The folder was damaged, as the text says. Its files now have names that start with
    /// `damaged-`, and the store is empty.
    Damaged(String),
}

pub(crate) struct Recovered {
    pub entries: Entries,
    pub registers: std::collections::BTreeMap<crate::Register, Vec<u8>>,
    pub snapshot: Option<Snapshot>,
    pub repair: Repair,
}

/// What must be done to a folder before its log can go on.
pub(crate) struct Repair {
    pub condition: Condition,
    history: History,
    tail: Option<Tail>,
    uncut: Vec<(Arc<dyn DiskFile>, u64)>,
}

/// The end of the newest segment.
#[derive(Clone)]
struct Tail {
    file: Arc<dyn DiskFile>,
    salt: u64,
    /// The offset, the bytes and the mark of its last whole frame.
    start: u64,
    frame: Vec<u8>,
    mark: Mark,
    /// A frame with a preview's entries, which has been replayed as the next.
    next: Option<Vec<u8>>,
}

/// Changes nothing on the disk.
pub(crate) fn recover(disk: &Arc<dyn Disk>) -> io::Result<Recovered> {
    let witness = disk.witness()?;
    let (replay, condition) = match Replay::of(disk).and_then(|it| Ok((it.judge(witness)?, it))) {
        Ok((condition, replay)) => (replay, condition),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            (Replay::default(), Condition::Damaged(error.to_string()))
        }
        Err(error) => return Err(error),
    };
    let Replay { history, entries, snapshot, tail, uncut, .. } = replay;
    let registers = history.registers.clone();
    let repair = Repair { condition, history, tail, uncut };
    Ok(Recovered { entries, registers, snapshot, repair })
}

impl Repair {
    pub fn carry_out(self, disk: Arc<dyn Disk>) -> io::Result<Writer> {
        let current = self.condition == Condition::Current;
        let witness = |mark: Mark| disk.set_witness(current.then(|| mark.to_bytes()));
        for (file, end) in &self.uncut {
            cut_zeros(&**file, *end)?;
        }
        if let Some(tail @ Tail { file, .. }) = &self.tail {
            // The last frame may be in the page cache and nowhere else. If its sync failed, Linux takes
            // it for written, so it must be written again.
            file.truncate(tail.end())?;
            file.write_at(tail.start, &tail.frame)?;
            file.sync()?;
            disk.sync_folder()?;
            if let Some(next) = &tail.next {
                witness(tail.mark)?;
                file.write_at(tail.end(), next)?;
                file.sync()?;
            }
        }
        witness(self.history.mark)?;
        match self.condition {
            Condition::Damaged(_) => set_aside(&*disk)?,
            _ => remove_strays(&*disk, &self.history)?,
        }
        previews::clear(&*disk)?;
        Writer::start(disk, self.history, current)
    }
}

impl Tail {
    fn end(&self) -> u64 {
        self.start + self.frame.len() as u64
    }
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

#[derive(Default)]
struct Replay {
    history: History,
    entries: Entries,
    snapshot: Option<Snapshot>,
    /// The marks at which the witness may be, if this folder has all that was acknowledged.
    ends: Vec<Mark>,
    previews: Vec<Preview>,
    /// The longest preview that follows a frame after which no entry has changed.
    unlogged: Option<Vec<u8>>,
    /// Part of a frame follows the last whole one.
    is_torn: bool,
    tail: Option<Tail>,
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
        let mut replay = Self { previews: previews::read_all(&**disk, &names)?, ..Self::default() };
        for &number in numbers {
            replay.segment(&**disk, number)?;
        }
        replay.add_unlogged_preview()?;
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
            self.note_previews_beside(&frame);
            self.entries.evict(disk.sizes().cache);
        }
        let beyond = bytes.get(offset + 1..).unwrap_or_default();
        if memchr::memmem::find(beyond, &first.salt.to_le_bytes()).is_some() {
            return Err(bad(offset));
        }
        self.is_torn = bytes[offset..].iter().take(FRAME_HEADER).any(|byte| *byte != 0);
        let (frame, mark) = (bytes[start..offset].to_vec(), self.history.mark);
        let tail = Tail { file, salt: first.salt, start: start as u64, frame, mark, next: None };
        if let Some(earlier) = self.tail.replace(tail)
            && earlier.file.size()? > earlier.end()
        {
            self.uncut.push((earlier.file.clone(), earlier.end()));
        }
        Ok(())
    }

    /// A frame has all that the previews of it have, and the longest preview all that the others have.
    fn note_previews_beside(&mut self, frame: &Frame) {
        let following = |mark| self.previews.iter().filter(move |it| it.previous == mark);
        self.ends.extend(following(frame.previous).map(|it| it.mark));
        if let Some(longest) = following(frame.mark).max_by_key(|it| it.bytes.len()) {
            self.unlogged = Some(longest.bytes.clone());
        }
    }

    /// Replays a preview that the log lacks as its next frame. A start of release 0.7 may have put frames
    /// between the two. A witness at that preview proves nothing, as hints may have been lost with it.
    fn add_unlogged_preview(&mut self) -> io::Result<()> {
        let Some((mut frame, tail)) = self.unlogged.take().zip(self.tail.clone()) else {
            return Ok(());
        };
        self.history.mark = format::seal_frame(&mut frame, tail.salt, tail.mark)?;
        self.records(&tail.file, tail.end() + frame.len() as u64, &frame[FRAME_HEADER..])?;
        self.tail = Some(Tail { next: Some(frame), ..tail });
        Ok(())
    }

    /// Applies the records of the frame that ends at `end`.
    fn records(&mut self, file: &Arc<dyn DiskFile>, end: u64, mut rest: &[u8]) -> io::Result<()> {
        // Its checksum is right, so this is no damage.
        let malformed = || {
            let why = "the log holds a record that is unknown to this release; upgrade Countdown";
            io::Error::new(io::ErrorKind::Unsupported, why)
        };
        while !rest.is_empty() {
            let record;
            (record, rest) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
            if let Record::Entry { .. } | Record::Truncate { .. } | Record::Purge { .. } = record {
                self.unlogged = None;
            }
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

    fn judge(&self, witness: Option<[u8; 16]>) -> io::Result<Condition> {
        let witness = witness.map(Mark::from_bytes);
        // The witness moves only after a sync, so a frame that it has reached was not torn.
        if let Some((witness, tail)) = witness.zip(self.tail.as_ref())
            && self.is_torn
            && witness.sequence == tail.mark.sequence + 1
            && self.previews.iter().all(|preview| preview.mark != witness)
        {
            return Err(damage(format!("the log's last write is damaged, at byte {}", tail.end())));
        }
        let nothing = self.history.registers.is_empty() && self.snapshot.is_none();
        Ok(if nothing && self.entries.range().is_empty() {
            Condition::Empty
        } else if witness.is_some_and(|witness| self.ends.contains(&witness)) {
            Condition::Current
        } else {
            Condition::Unproven
        })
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
        let is_preview = previews::FILES.contains(&name.as_str());
        format::segment_number(name).is_some() || is_snapshot(name) || is_preview
    };
    for name in names.iter().filter(ours) {
        disk.rename(name, &format!("{DAMAGED_PREFIX}{name}"))?;
    }
    disk.sync_folder()
}

/// Removes retired segments, and snapshots that were replaced or never installed.
fn remove_strays(disk: &dyn Disk, history: &History) -> io::Result<()> {
    let first = history.segments.front().map_or(0, |(number, _)| *number);
    let installed = history.snapshot.as_ref().map(|(name, _)| name);
    for name in disk.list()? {
        let retired = format::segment_number(&name).is_some_and(|number| number < first);
        if retired || (is_snapshot(&name) && Some(&name) != installed) {
            disk.remove(&name)?;
        }
    }
    Ok(())
}

fn is_snapshot(name: &str) -> bool {
    name.strip_prefix(SNAPSHOT_PREFIX).is_some_and(|id| u64::from_str_radix(id, 16).is_ok())
}
