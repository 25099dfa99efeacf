//! The cache's files. Records are appended to the newest, and the oldest is deleted whole.
//!
//! A record that was read since it was written gets a second chance: it is copied forward first.
//! Nothing is synced, since every record is checked before it is used.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::ShareId;
use countdown_model::limits::FRAME_BYTES;

use super::index::{BATCH_BYTES, Index, weight};
use super::record::{HEAD_BYTES, Key, Place, Record};
use crate::Wait;
use crate::codec::Format;
use crate::library::disk::OpenFile;

const FORMAT: Format = Format { magic: *b"CDPIECES", version: 1 };
/// The cache's size is divided into this many files.
const SEGMENTS: u64 = 64;

pub struct Segments {
    folder: PathBuf,
    max_bytes: u64,
    /// Oldest first.
    all: VecDeque<Segment>,
    next_number: u64,
}

struct Segment {
    path: PathBuf,
    file: Arc<OpenFile>,
    end: u64,
    weight: u64,
    /// All that were written to it, those that have gone too.
    records: Vec<Arc<Record>>,
    is_sealed: bool,
}

/// The bytes that are free on the disk of `folder`, and those that its files take.
pub fn room_for(folder: &Path) -> io::Result<u64> {
    let disk =
        rustix::fs::statvfs(folder.ancestors().find(|it| it.exists()).unwrap_or(".".as_ref()))?;
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    let taken: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize).saturating_add(taken))
}

impl Segments {
    /// Touches no file.
    pub fn new(folder: PathBuf, max_bytes: u64) -> Self {
        Self { folder, max_bytes, all: VecDeque::new(), next_number: 0 }
    }

    /// Tells `index` of what an earlier run left, and deletes what cannot be read.
    pub fn load(&mut self, index: &Index) {
        for number in self.numbers().unwrap_or_default() {
            self.next_number = number + 1;
            match Segment::load(self.path_of(number)) {
                Some(segment) => {
                    segment.records.iter().for_each(|record| index.add_stored(record));
                    self.all.push_back(segment);
                }
                None => drop(fs::remove_file(self.path_of(number))),
            }
        }
        self.make_room(0, index);
    }

    /// Moves one or more of `records`, from the first on, from memory to the disk, and returns how many.
    /// A disk that refuses them gets a file back.
    pub fn write(&mut self, records: &[Arc<Record>], index: &Index) -> io::Result<usize> {
        let batch = self.first_batch(records);
        self.make_room(batch.iter().map(|record| weight(record)).sum(), index);
        self.append(batch, index).map(|()| batch.len()).inspect_err(|_| {
            if let Some(oldest) = self.all.pop_front() {
                self.delete(oldest, index, |_| false);
            }
        })
    }

    /// Deletes every file unless they were stored for `group`, and notes that group beside the folder.
    /// A folder with no note is from a release before 0.5, and keeps the `inherited` shares.
    pub fn dedicate(
        &mut self,
        group: &str,
        inherited: &[ShareId],
        index: &Index,
    ) -> io::Result<()> {
        let note = self.folder.with_extension("group");
        let kept = match fs::read(&note) {
            Ok(noted) if noted == group.as_bytes() => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => inherited,
            _ => &[],
        };
        self.erase_unless(|key| kept.contains(&key.share), index)?;
        countdown_host::files::replace(&note, group.as_bytes())
    }

    /// Rewrites every file that has ever held a record which is not to be kept, or has bytes of which
    /// nothing is known. It succeeds only once those files are gone for good.
    pub fn erase_unless(&mut self, keep: impl Fn(&Key) -> bool, index: &Index) -> io::Result<()> {
        let is_clean = |segment: &Segment| {
            segment.records.iter().all(|it| keep(&it.key))
                && segment.path.metadata().is_ok_and(|file| file.len() == segment.end)
        };
        let (clean, tainted) = std::mem::take(&mut self.all).into_iter().partition(is_clean);
        self.all = clean;
        VecDeque::into_iter(tainted).for_each(|it| self.delete(it, index, |it| keep(&it.key)));
        let numbers = match self.numbers() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            numbers => numbers?,
        };
        let files = numbers.into_iter().map(|number| self.path_of(number));
        files
            .filter(|file| self.all.iter().all(|it| it.path != *file))
            .try_for_each(fs::remove_file)?;
        countdown_host::durable::sync_folder(&File::open(&self.folder)?)
    }

    /// Those of the files in the folder, sorted.
    fn numbers(&self) -> io::Result<Vec<u64>> {
        let names = fs::read_dir(&self.folder)?.collect::<io::Result<Vec<_>>>()?;
        let number = |name: &str| name.strip_prefix("pieces-")?.parse::<u64>().ok();
        let mut numbers =
            Vec::from_iter(names.iter().filter_map(|it| number(it.file_name().to_str()?)));
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn make_room(&mut self, bytes: u64, index: &Index) {
        // Second chances are written while their old file is still there.
        let for_second_chances = self.max_bytes / SEGMENTS / 2;
        while self.weight() + bytes + for_second_chances > self.max_bytes
            && let Some(oldest) = self.all.pop_front()
        {
            let mut left = for_second_chances;
            self.delete(oldest, index, |record| {
                let stays = record.take_used() && weight(record) <= left;
                left -= if stays { weight(record) } else { 0 };
                stays
            });
        }
    }

    fn delete(&mut self, segment: Segment, index: &Index, mut keep: impl FnMut(&Record) -> bool) {
        let (kept, dropped): (Vec<_>, Vec<_>) =
            segment.records.into_iter().partition(|record| !record.is_gone() && keep(record));
        dropped.iter().for_each(|record| index.forget(record));
        let mut rest = &kept[..];
        while !rest.is_empty() {
            let batch = self.first_batch(rest);
            if self.append(batch, index).is_err() {
                batch.iter().for_each(|record| index.forget(record));
            }
            rest = &rest[batch.len()..];
        }
        if let Err(error) = fs::remove_file(&segment.path) {
            tracing::warn!("cannot delete {}: {error}", segment.path.display());
        }
    }

    /// As many of `records` as suit one write, and at least one.
    fn first_batch<'a>(&self, records: &'a [Arc<Record>]) -> &'a [Arc<Record>] {
        let mut room = BATCH_BYTES.min(self.max_bytes / SEGMENTS / 2);
        let fits =
            |it: &&Arc<Record>| room.checked_sub(weight(it)).map(|left| room = left).is_some();
        &records[..records.iter().take_while(fits).count().max(1).min(records.len())]
    }

    /// Writes `records` in one call. The kernel then keeps them in large pages, which are cheaper to
    /// write, read and drop. A write that is cut short leaves a last record that `load` finds torn.
    fn append(&mut self, records: &[Arc<Record>], index: &Index) -> io::Result<()> {
        let mut contents = Vec::with_capacity(records.len());
        for record in records {
            match record.read_all(Wait::Yes) {
                Ok(bytes) => contents.push((record, record.head(), bytes)),
                Err(_) => index.forget(record),
            }
        }
        if contents.is_empty() {
            return Ok(());
        }
        let is_full = |it: &Segment| it.is_sealed || it.weight >= self.max_bytes / SEGMENTS;
        if self.all.back().is_none_or(is_full) {
            self.next_number += 1;
            fs::create_dir_all(&self.folder)?;
            self.all.push_back(Segment::create(self.path_of(self.next_number - 1))?);
        }
        let segment = self.all.back_mut().expect("there is one with room");
        let parts =
            contents.iter().flat_map(|(_, head, bytes)| [&head[..], bytes].map(IoSlice::new));
        segment.file.write(segment.end, &mut Vec::from_iter(parts))?;
        for (record, ..) in contents {
            record.move_to(Place::Disk(segment.file.clone(), segment.end + HEAD_BYTES as u64));
            segment.add(record.clone());
        }
        Ok(())
    }

    fn weight(&self) -> u64 {
        self.all.iter().map(|segment| segment.weight).sum()
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.folder.join(format!("pieces-{number:012}"))
    }
}

impl Segment {
    fn new(path: PathBuf, file: File) -> io::Result<Self> {
        let (file, end) = (Arc::new(OpenFile::new(file)?), Format::BYTES as u64);
        Ok(Self { path, file, end, weight: end, records: Vec::new(), is_sealed: false })
    }

    fn create(path: PathBuf) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path);
        let segment = Self::new(path, file?)?;
        let written = segment.file.write(0, &mut [IoSlice::new(&FORMAT.header())]);
        written.inspect_err(|_| drop(fs::remove_file(&segment.path))).map(|()| segment)
    }

    /// Takes the records up to the first that makes no sense.
    fn load(path: PathBuf) -> Option<Self> {
        let file = File::open(&path).ok()?;
        let size = file.metadata().ok()?.len();
        let mut segment = Self { is_sealed: true, ..Self::new(path, file).ok()? };
        let (mut header, mut head) = ([0; Format::BYTES], [0; HEAD_BYTES]);
        segment.file.read(0, &mut header, Wait::Yes).ok()?;
        FORMAT.body(&header).ok()?;
        while segment.file.read(segment.end, &mut head, Wait::Yes).is_ok()
            && let Ok((key, length)) = Record::parse_head(&head)
            && let start = segment.end + HEAD_BYTES as u64
            && length as usize <= FRAME_BYTES
            && start + u64::from(length) <= size
        {
            segment.add(Record::new(key, length, Place::Disk(segment.file.clone(), start)));
        }
        segment.weight = segment.weight.max(size);
        Some(segment).filter(|segment| !segment.records.is_empty())
    }

    fn add(&mut self, record: Arc<Record>) {
        self.end += HEAD_BYTES as u64 + u64::from(record.length);
        self.weight += HEAD_BYTES as u64 + weight(&record);
        self.records.push(record);
    }
}
