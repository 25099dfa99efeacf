//! The real disk: a locked folder, a witness file on tmpfs, and a thread for each lane.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use countdown_host::{RuntimeFile, durable, machine};
use countdown_model::{DeviceId, Hash, escape};
use parking_lot::RwLock;

use crate::format::{self, WITNESS_MAGIC};
use crate::{Disk, DiskFile, Job, Lane, Sizes, WitnessPlace, previews};

const SIZES: Sizes = Sizes { segment: 16 << 20, cache: 64 << 20, burst: 1 << 20 };

/// A grantor's folder, which no other process can open while this one has it.
pub struct FileDisk {
    path: PathBuf,
    folder: File,
    witness: RuntimeFile,
    /// What a witness of this format and this boot starts with.
    witness_prefix: Vec<u8>,
    witness_place: WitnessPlace,
    /// Empty once released. A queue holds at most a job or two for each caller that waits on it.
    lanes: RwLock<Vec<mpsc::Sender<Job>>>,
}

impl FileDisk {
    /// Creates `folder` if need be and locks it, along with `device`'s witness on this machine.
    pub fn open(folder: &Path, device: DeviceId) -> io::Result<Arc<Self>> {
        let witness = machine::runtime_folder()?.join(format!("witness-{device}"));
        Self::with_witness(folder, &witness, &machine::boot_id()?.0)
    }

    /// Like `open`, with the witness at a given path, believed only under the same `boot`.
    pub fn with_witness(path: &Path, witness: &Path, boot: &[u8]) -> io::Result<Arc<Self>> {
        let folder = create_folder(path).map_err(|error| explain(path, error))?;
        let witness_place = place_of(witness, boot).map_err(|error| explain(witness, error))?;
        let witness = RuntimeFile::lock(witness, |contents, _, _| contents)
            .map_err(|error| explain(witness, error))?;
        let witness_prefix = [&format::file_header(WITNESS_MAGIC), boot].concat();
        let lanes = Lane::ALL.into_iter().map(start_lane).collect::<io::Result<Vec<_>>>()?.into();
        let path = path.to_owned();
        Ok(Arc::new(Self { path, folder, witness, witness_prefix, witness_place, lanes }))
    }
}

impl Disk for FileDisk {
    fn run(&self, lane: Lane, job: Job) {
        let sender = self.lanes.read().get(lane as usize).cloned();
        if let Some(sender) = sender {
            drop(sender.send(job));
        }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(&self.path)?.map(|entry| entry.map(name)).collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = options().open(self.path.join(name))?;
        // A snapshot is in use only after its sync has succeeded, but the log's last may have failed.
        if format::segment_number(name).is_some() || previews::FILES.contains(&name) {
            durable::settle(&file)?;
        }
        Ok(Arc::new(file))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(options().create(true).truncate(true).open(self.path.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn witness(&self) -> io::Result<Option<[u8; 16]>> {
        let (bytes, _) = self.witness.read()?;
        let mark = bytes.strip_prefix(&self.witness_prefix[..]);
        Ok(mark.and_then(<[u8]>::first_chunk).copied())
    }

    fn set_witness(&self, witness: Option<[u8; 16]>) -> io::Result<()> {
        match witness {
            Some(mark) => self.witness.write(&[&self.witness_prefix[..], &mark].concat()),
            None => self.witness.clear(),
        }
    }

    fn witness_place(&self) -> WitnessPlace {
        self.witness_place
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn sizes(&self) -> Sizes {
        SIZES
    }

    fn release(&self) {
        self.lanes.write().clear();
        self.witness.release();
        // Should this fail, the lock goes when the folder is closed.
        drop(self.folder.unlock());
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

fn place_of(witness: &Path, boot: &[u8]) -> io::Result<WitnessPlace> {
    let folder = fs::metadata(witness.with_file_name("."))?;
    let (machine, boot) = (machine::machine_id(), Hash(*blake3::hash(boot).as_bytes()));
    Ok(WitnessPlace { machine, boot, folder: [folder.dev(), folder.ino()] })
}

fn options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    options
}

/// Creates the folder, makes its own name durable, and locks it.
fn create_folder(path: &Path) -> io::Result<File> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    durable::sync_path(path)?;
    let folder = File::open(path)?;
    folder.try_lock()?;
    Ok(folder)
}

fn explain(path: &Path, error: io::Error) -> io::Error {
    let (kind, why) = match error.kind() {
        io::ErrorKind::WouldBlock => {
            (io::ErrorKind::ResourceBusy, "this grantor is already running; stop it first".into())
        }
        kind => (kind, error.to_string()),
    };
    io::Error::new(kind, format!("{}: {why}", escape(&path.to_string_lossy())))
}

fn start_lane(lane: Lane) -> io::Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let name = format!("disk-{lane:?}").to_lowercase();
    thread::Builder::new().name(name).spawn(move || jobs.into_iter().for_each(|job| job()))?;
    Ok(sender)
}
