//! Appends frames to the newest segment, starts new segments and retires old ones.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::entries::Place;
use crate::format::{self, FILE_HEADER, FRAME_HEADER, Mark, Record, SEGMENT_MAGIC, SPARE};
use crate::{Disk, DiskFile, Lane, Register, SnapshotInfo};

/// Linux caches a large write in one large folio, all of which each later small write and sync walks.
const ZEROS_AT_ONCE: usize = 16 << 10;

/// A change that is waiting to be written.
pub(crate) enum Change {
    Entry { index: u64, serial: u64, bytes: Bytes },
    Other(Record),
}

/// Where an entry went: its index, its serial and its place.
pub(crate) type Written = (u64, u64, Place);

/// What the frames so far add up to, apart from the entries themselves.
#[derive(Default)]
pub(crate) struct History {
    pub mark: Mark,
    pub registers: BTreeMap<Register, Vec<u8>>,
    pub snapshot: Option<(String, SnapshotInfo)>,
    /// The number of the oldest segment that is needed.
    pub oldest: u64,
    /// Each segment's number and the highest index ever written to it, oldest first.
    pub segments: VecDeque<(u64, Option<u64>)>,
}

impl History {
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Entry { index, .. } => {
                let (_, highest) = self.segments.back_mut().expect("records lie in a segment");
                *highest = Some(index).max(*highest);
            }
            Record::Set(register, value) => drop(self.registers.insert(register, value)),
            Record::Snapshot { file, info } => self.snapshot = Some((file, info)),
            Record::Oldest { segment } => self.oldest = segment,
            Record::Truncate { .. } | Record::Purge { .. } => {}
        }
    }

    /// The records that open a segment, so that it needs only the entries of older ones.
    fn summary(&self) -> Vec<Change> {
        let registers =
            self.registers.clone().into_iter().map(|(key, value)| Record::Set(key, value));
        let snapshot = self.snapshot.clone().map(|(file, info)| Record::Snapshot { file, info });
        let oldest = Record::Oldest { segment: self.oldest };
        registers.chain(snapshot).chain([oldest]).map(Change::Other).collect()
    }

    /// The oldest segment that holds an entry after `through`, or else the newest.
    fn oldest_after(&self, through: u64) -> u64 {
        let needed = self.segments.iter().find(|(_, highest)| *highest > Some(through));
        needed.or(self.segments.back()).map_or(0, |(number, _)| *number)
    }
}

pub(crate) struct Writer {
    disk: Arc<dyn Disk>,
    history: History,
    file: Arc<dyn DiskFile>,
    salt: u64,
    offset: u64,
    spare: Arc<Mutex<Spare>>,
    /// Whether the witness follows the log.
    witnessing: bool,
}

/// The next segment, which is filled with zeros in the background.
enum Spare {
    Absent,
    Preparing,
    Ready(Arc<dyn DiskFile>),
}

impl Writer {
    /// Each start has a segment and a salt of its own, so two runs from copies of one folder never
    /// have the same history, even if they write the same records.
    pub fn start(disk: Arc<dyn Disk>, history: History, witnessing: bool) -> io::Result<Self> {
        let file = prepare_spare(&*disk)?;
        let spare = Arc::new(Mutex::new(Spare::Absent));
        let mut writer = Self { disk, history, file, salt: 0, offset: 0, spare, witnessing };
        writer.begin_segment()?;
        Ok(writer)
    }

    /// Makes `changes` durable as one frame, and then advances the witness.
    pub fn write(&mut self, changes: Vec<Change>) -> io::Result<Vec<Written>> {
        self.rotate_if_due()?;
        let written = self.write_frame(changes)?;
        self.advance_witness()?;
        self.remove_retired();
        Ok(written)
    }

    /// Sets the witness and keeps it at the log's end, or else erases it.
    pub fn set_witnessing(&mut self, witnessing: bool) -> io::Result<()> {
        self.witnessing = witnessing;
        self.disk.set_witness(witnessing.then(|| self.history.mark.to_bytes()))
    }

    fn advance_witness(&mut self) -> io::Result<()> {
        if self.witnessing { self.set_witnessing(true) } else { Ok(()) }
    }

    fn write_frame(&mut self, changes: Vec<Change>) -> io::Result<Vec<Written>> {
        let mut frame = vec![0; FRAME_HEADER];
        let mut written = Vec::new();
        for change in changes {
            match change {
                Change::Entry { index, serial, bytes } => {
                    self.encode(Record::Entry { index, length: bytes.len() }, &mut frame)?;
                    let offset = self.offset + frame.len() as u64;
                    written.push((index, serial, Place::new(&self.file, offset, &bytes)));
                    frame.extend_from_slice(&bytes);
                }
                Change::Other(record @ Record::Purge { through }) => {
                    self.encode(record, &mut frame)?;
                    let segment = self.history.oldest_after(through).max(self.history.oldest);
                    self.encode(Record::Oldest { segment }, &mut frame)?;
                }
                Change::Other(record) => self.encode(record, &mut frame)?,
            }
        }
        self.history.mark = format::seal_frame(&mut frame, self.salt, self.history.mark)?;
        let end = self.offset + frame.len() as u64;
        // A segment that has outgrown its zeros still ends in one.
        frame.push(0);
        self.file.write_at(self.offset, &frame)?;
        self.file.sync()?;
        self.offset = end;
        Ok(written)
    }

    fn encode(&mut self, record: Record, frame: &mut Vec<u8>) -> io::Result<()> {
        postcard::to_io(&record, frame).map_err(io::Error::other)?;
        self.history.apply(record);
        Ok(())
    }

    /// Never waits for the spare: until it is ready, the current segment grows.
    fn rotate_if_due(&mut self) -> io::Result<()> {
        let size = self.disk.sizes().segment;
        let mut spare = self.spare.lock();
        match &*spare {
            Spare::Absent if self.offset >= size / 2 => {
                *spare = Spare::Preparing;
                drop(spare);
                let (disk, spare) = (self.disk.clone(), self.spare.clone());
                // A failure here loses nothing. If it lasts, a write to the log will report it.
                let prepare = move || {
                    let prepared = prepare_spare(&*disk).map_or(Spare::Absent, Spare::Ready);
                    *spare.lock() = prepared;
                };
                self.disk.run(Lane::Short, Box::new(prepare));
                Ok(())
            }
            Spare::Ready(file) if self.offset >= size - size / 16 => {
                let (full, end) = (std::mem::replace(&mut self.file, file.clone()), self.offset);
                *spare = Spare::Absent;
                drop(spare);
                self.begin_segment()?;
                cut_zeros(&*full, end)
            }
            _ => Ok(()),
        }
    }

    /// The spare gets its name only once its first frame is durable, so that one is never torn.
    fn begin_segment(&mut self) -> io::Result<()> {
        let number = self.history.segments.back().map_or(0, |(number, _)| number + 1);
        self.history.segments.push_back((number, None));
        (self.salt, self.offset) = (self.disk.random(), FILE_HEADER as u64);
        self.file.write_at(0, &format::file_header(SEGMENT_MAGIC))?;
        self.write_frame(self.history.summary())?;
        self.disk.rename(SPARE, &format::segment_name(number))?;
        self.disk.sync_folder()?;
        self.advance_witness()
    }

    fn remove_retired(&mut self) {
        let oldest = self.history.oldest;
        while let Some((number, _)) = self.history.segments.pop_front_if(|(n, _)| *n < oldest) {
            let disk = self.disk.clone();
            // What cannot be removed now is removed after the next start.
            let remove = move || drop(disk.remove(&format::segment_name(number)));
            self.disk.run(Lane::Long, Box::new(remove));
        }
    }
}

/// Marks a segment, whose frames stop at `end`, as not the newest.
pub(crate) fn cut_zeros(segment: &dyn DiskFile, end: u64) -> io::Result<()> {
    segment.truncate(end)?;
    segment.sync()
}

/// Writes real zeros: a sync that changes neither a file's length nor its extents skips the file
/// system's journal, and `fallocate` would leave the extents to be changed.
fn prepare_spare(disk: &dyn Disk) -> io::Result<Arc<dyn DiskFile>> {
    let (sizes, zeros) = (disk.sizes(), [0; ZEROS_AT_ONCE]);
    let file = disk.create(SPARE)?;
    for offset in (0..sizes.segment).step_by(sizes.burst) {
        for at in (0..sizes.burst).step_by(ZEROS_AT_ONCE) {
            file.write_at(offset + at as u64, &zeros[..ZEROS_AT_ONCE.min(sizes.burst - at)])?;
        }
        file.sync()?;
    }
    Ok(file)
}
