//! A simulated drive: in memory, with no threads, and every fault drawn from a seed.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::Hash;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::block_in_place;

use crate::{Disk, DiskFile, Job, Lane, Sizes, WitnessPlace, format, previews};

const SIZES: Sizes = Sizes { segment: 4096, cache: 1024, burst: 512 };

/// A power cut keeps or loses each sector of an unsynced write. Small, so that most writes can tear.
const SECTOR: usize = 32;

/// A machine's drive and witness, which outlive the processes that [mount](Self::mount) them.
#[derive(Clone)]
pub struct SimDrive(Arc<Mutex<Drive>>);

/// A copy of a folder. The default is an empty one.
#[derive(Clone, Debug, Default)]
pub struct Image(pub BTreeMap<String, Vec<u8>>);

struct Drive {
    random: Xoshiro256PlusPlus,
    /// Counts crashes. A mount from before the last one can do nothing.
    epoch: u64,
    /// While a crash is under way, how many more calls succeed.
    fuse: Option<u32>,
    files: Vec<Contents>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    /// The changes of names since the folder was synced.
    renames: Vec<Rename>,
    witness: Option<[u8; 16]>,
    /// The seed, which names the machine, and how often that has booted.
    boot: (u64, u64),
    lanes: [VecDeque<Job>; Lane::ALL.len()],
    /// The shortest and the longest wait of a job.
    latency: (Duration, Duration),
    full: bool,
    has_room_for_snapshots: bool,
    /// A crash lets no job begin.
    dies_at_once: bool,
}

/// A name removed, and a name given to a file, in one atomic step.
type Rename = (Option<String>, Option<(String, usize)>);

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    /// The length at the last sync.
    durable_length: usize,
    /// For each write since then, its offset and the bytes that it replaced.
    undo: Vec<(usize, Vec<u8>)>,
    /// The same for writes whose sync failed. As on Linux, they can be read, but no later sync stores them.
    forgotten: Vec<(usize, Vec<u8>)>,
}

impl SimDrive {
    /// An empty drive. Drives with different seeds are in different machines.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Drive {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            epoch: 0,
            fuse: None,
            files: Vec::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            renames: Vec::new(),
            witness: None,
            boot: (seed, 0),
            lanes: Default::default(),
            latency: (Duration::ZERO, Duration::from_millis(1)),
            full: false,
            has_room_for_snapshots: true,
            dies_at_once: false,
        })))
    }

    /// The disk as one process sees it, until the next crash.
    pub fn mount(&self) -> Arc<dyn Disk> {
        Arc::new(Mount { drive: self.clone(), epoch: self.0.lock().epoch })
    }

    /// Kills the process part of the way through its jobs. What it wrote stays in the page cache.
    pub fn crash(&self) {
        for lane in Lane::ALL {
            let mut drive = self.0.lock();
            let calls = drive.random.random_range(0..12);
            drive.fuse = Some(if drive.dies_at_once { 0 } else { calls });
            let job = drive.lanes[lane as usize].pop_front();
            drop(drive);
            job.into_iter().for_each(|job| job());
        }
        let mut drive = self.0.lock();
        (drive.epoch, drive.fuse) = (drive.epoch + 1, None);
        let abandoned = std::mem::take(&mut drive.lanes);
        // Dropping a job can call the disk.
        drop(drive);
        drop(abandoned);
    }

    /// Crashes, and then loses the witness and any part of what was not synced.
    pub fn power_loss(&self) {
        self.crash();
        let drive = &mut *self.0.lock();
        drive.witness = None;
        drive.boot.1 += 1;
        for (removed, added) in drive.renames.drain(..) {
            if drive.random.random() {
                removed.map(|name| drive.durable_names.remove(&name));
                drive.durable_names.extend(added);
            }
        }
        drive.names = drive.durable_names.clone();
        for file in &mut drive.files {
            file.tear(&mut drive.random);
        }
    }

    /// Copies the folder as a running process sees it.
    pub fn image(&self) -> Image {
        let drive = self.0.lock();
        let copy =
            |(name, &file): (&String, &usize)| (name.clone(), drive.files[file].bytes.clone());
        Image(drive.names.iter().map(copy).collect())
    }

    /// Crashes, and then puts `image` in the folder's place. The witness stays.
    pub fn restore(&self, image: Image) {
        self.crash();
        let drive = &mut *self.0.lock();
        drive.names = image.0.keys().cloned().zip(0..).collect();
        drive.durable_names = drive.names.clone();
        drive.renames.clear();
        let synced =
            |bytes: Vec<u8>| Contents { durable_length: bytes.len(), bytes, ..Contents::default() };
        drive.files = image.0.into_values().map(synced).collect();
    }

    /// Flips one bit in the used part of a segment or a snapshot, if there is any.
    pub fn flip_bit(&self) {
        let drive = &mut *self.0.lock();
        let in_use = |name| format::is_log_or_snapshot(name) && !previews::FILES.contains(&name);
        let files: Vec<_> = drive.names.iter().filter(|(name, _)| in_use(name)).collect();
        if files.is_empty() {
            return;
        }
        let bytes = &mut drive.files[*files[drive.random.random_range(..files.len())].1].bytes;
        if let Some(last) = bytes.iter().rposition(|&byte| byte != 0) {
            bytes[drive.random.random_range(..=last)] ^= 1 << drive.random.random_range(0..8);
        }
    }

    /// While the drive is full, every write fails: after some part of it, or at its sync.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// Without that room, only the log can be written.
    pub fn set_room_for_snapshots(&self, has_room: bool) {
        self.0.lock().has_room_for_snapshots = has_room;
    }

    /// From now on a crash loses every write that waits, where it would most often finish the first.
    pub fn die_at_once(&self) {
        self.0.lock().dies_at_once = true;
    }

    /// Each job waits up to this long. The default is a millisecond.
    pub fn set_latency(&self, latency: Duration) {
        self.0.lock().latency = (Duration::ZERO, latency);
    }

    /// Each job waits exactly this long, for tests that compare two waits.
    pub fn set_exact_latency(&self, latency: Duration) {
        self.0.lock().latency = (latency, latency);
    }
}

impl Contents {
    fn tear(&mut self, random: &mut Xoshiro256PlusPlus) {
        let lost = [0.0, 0.3, 1.0][random.random_range(..3usize)];
        for (offset, old) in self.forgotten.drain(..).chain(self.undo.drain(..)).rev() {
            for (sector, old) in old.chunks(SECTOR).enumerate() {
                if random.random_bool(lost) {
                    self.bytes[offset + sector * SECTOR..][..old.len()].copy_from_slice(old);
                }
            }
        }
        if random.random_bool(lost) {
            self.bytes.truncate(random.random_range(self.durable_length..=self.bytes.len()));
        }
        self.durable_length = self.bytes.len();
    }
}

#[derive(Clone)]
struct Mount {
    drive: SimDrive,
    epoch: u64,
}

impl Mount {
    /// The drive, unless this process is dead or dies now.
    fn call(&self) -> io::Result<MutexGuard<'_, Drive>> {
        let mut drive = self.drive.0.lock();
        if drive.epoch != self.epoch || drive.fuse == Some(0) {
            return Err(io::Error::other("the simulated process has crashed"));
        }
        drive.fuse = drive.fuse.map(|calls| calls - 1);
        Ok(drive)
    }

    /// Runs a lane's jobs. Each stays queued while it waits, where a crash can find it.
    async fn work(self, lane: Lane) {
        loop {
            let Ok(wait) = self.call().map(|mut drive| {
                let (min, max) = drive.latency;
                min + (max - min).mul_f64(drive.random.random())
            }) else {
                return;
            };
            tokio::time::sleep(wait).await;
            let Ok((job, last)) = self.call().map(|mut drive| {
                let jobs = &mut drive.lanes[lane as usize];
                (jobs.pop_front(), jobs.is_empty())
            }) else {
                return;
            };
            let run = || job.into_iter().for_each(|job| job());
            // A real disk's long work has a thread of its own, and holds up no task.
            match Handle::current().runtime_flavor() {
                RuntimeFlavor::MultiThread if lane == Lane::Long => block_in_place(run),
                _ => run(),
            }
            if last {
                return;
            }
        }
    }
}

impl Disk for Mount {
    fn run(&self, lane: Lane, job: Job) {
        let mut drive = self.drive.0.lock();
        let Ok(runtime) = Handle::try_current() else { return };
        if drive.epoch != self.epoch || drive.fuse.is_some() {
            return;
        }
        let jobs = &mut drive.lanes[lane as usize];
        jobs.push_back(job);
        if jobs.len() == 1 {
            runtime.spawn(self.clone().work(lane));
        }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.call()?.names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = *self.call()?.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(OpenFile { mount: self.clone(), file }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut drive = self.call()?;
        if !drive.has_room_for_snapshots && name.starts_with(format::SNAPSHOT_PREFIX) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = drive.files.len();
        drive.files.push(Contents::default());
        drive.names.insert(name.to_owned(), file);
        drive.renames.push((None, Some((name.to_owned(), file))));
        Ok(Arc::new(OpenFile { mount: self.clone(), file }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut drive = self.call()?;
        let file = drive.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        drive.names.insert(to.to_owned(), file);
        drive.renames.push((Some(from.to_owned()), Some((to.to_owned(), file))));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut drive = self.call()?;
        drive.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        drive.renames.push((Some(name.to_owned()), None));
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut drive = self.call()?;
        drive.durable_names = drive.names.clone();
        drive.renames.clear();
        Ok(())
    }

    fn witness(&self) -> io::Result<Option<[u8; 16]>> {
        Ok(self.call()?.witness)
    }

    fn set_witness(&self, witness: Option<[u8; 16]>) -> io::Result<()> {
        self.call()?.witness = witness;
        Ok(())
    }

    fn witness_place(&self) -> WitnessPlace {
        let (machine, boots) = self.drive.0.lock().boot;
        let hash = |text: String| Hash(blake3::hash(text.as_bytes()).into());
        let boot = hash(format!("{machine} {boots}"));
        WitnessPlace { machine: Some(hash(machine.to_string())), boot, folder: [0, 0] }
    }

    fn random(&self) -> u64 {
        self.drive.0.lock().random.random()
    }

    fn sizes(&self) -> Sizes {
        SIZES
    }

    fn release(&self) {
        let mut drive = self.drive.0.lock();
        if drive.epoch == self.epoch {
            drive.epoch += 1;
            let abandoned = std::mem::take(&mut drive.lanes);
            drop(drive);
            drop(abandoned);
        }
    }
}

struct OpenFile {
    mount: Mount,
    file: usize,
}

impl DiskFile for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.mount.call()?.files[self.file].bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let drive = self.mount.call()?;
        let range = offset as usize..offset as usize + buffer.len();
        let bytes = drive.files[self.file].bytes.get(range).ok_or(io::ErrorKind::UnexpectedEof)?;
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let drive = &mut *self.mount.call()?;
        let fails = drive.full && drive.random.random();
        let length = if fails { drive.random.random_range(..=bytes.len()) } else { bytes.len() };
        let range = offset as usize..offset as usize + length;
        let file = &mut drive.files[self.file];
        file.bytes.resize(file.bytes.len().max(range.end), 0);
        let rewritten =
            |(at, old): &mut (usize, Vec<u8>)| range.start <= *at && *at + old.len() <= range.end;
        file.undo.extend(file.forgotten.extract_if(.., rewritten));
        file.undo.push((range.start, file.bytes[range.clone()].to_vec()));
        file.bytes[range].copy_from_slice(&bytes[..length]);
        if fails { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let file = &mut self.mount.call()?.files[self.file];
        let size = size as usize;
        file.bytes.truncate(size);
        file.durable_length = file.durable_length.min(size);
        for writes in [&mut file.undo, &mut file.forgotten] {
            writes.retain_mut(|(offset, old)| {
                old.truncate(size.saturating_sub(*offset));
                !old.is_empty()
            });
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let drive = &mut *self.mount.call()?;
        let file = &mut drive.files[self.file];
        if drive.full && !file.undo.is_empty() {
            file.forgotten.append(&mut file.undo);
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.durable_length = file.bytes.len();
        file.undo.clear();
        Ok(())
    }
}
