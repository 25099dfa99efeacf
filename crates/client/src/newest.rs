//! The newest version of a share that any process of this device has used, and that each capability has.
//!
//! Each capability hears of versions by itself, and one program may read through several mounts or
//! gateways. They share this file, so that none of them goes back to a version that another has left.
//!
//! Version N has the Nth slot, and earlier slots are holes. So the file's length names the newest
//! version and never shrinks, and no process waits for a lock that a stopped one holds.
//!
//! While the home's disk hangs, each process goes by what it hears itself.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use countdown_host::errands::KeptFile;
use countdown_host::files;
use countdown_model::following::Named;
use countdown_model::{CapId, GroupId, Hash, ShareId};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::cache::{Lru, lru, trim};
use crate::disk_cache::{ERRANDS, prune_among};

const FOLDER: &str = "newest";
/// In the name of a capability's file. Only the latest of those are kept, and every share's.
const OF_CAPABILITY: &str = "-capability-";
/// The root, the time of publishing, and a checksum of both and the number.
const SLOT_BYTES: u64 = 64;
const CHECKED_BYTES: usize = 40;

/// Capabilities whose newest version a client has in memory. Its cache folder has that of the
/// device's latest.
const MAX_REMEMBERED: usize = 16_384;

/// The newest version that each capability has opened. One that has yet to hear of its revocation
/// moves with its siblings, so that may be later than the last which the group names for it.
pub(crate) struct Opened {
    in_memory: Mutex<Lru<CapId, Named>>,
    cache_dir: Option<PathBuf>,
}

impl Opened {
    pub fn new(cache_dir: Option<PathBuf>) -> Self {
        Self { in_memory: Mutex::new(lru()), cache_dir }
    }

    /// The version that `cap` has opened, if it is later than `known`.
    pub fn after(&self, group: GroupId, cap: CapId, known: Named) -> Option<Named> {
        let here = self.in_memory.lock().get(&cap).copied().filter(|it| it.number > known.number);
        let stored = |path: PathBuf| {
            ERRANDS.ask(move || Ok(read_after(&open(&path)?, here.unwrap_or(known)))).ok()?
        };
        self.path(group, cap).and_then(stored).or(here)
    }

    /// To be called before `cap` opens `named`.
    pub fn record(&self, group: GroupId, cap: CapId, named: Named) -> io::Result<()> {
        {
            let mut all = self.in_memory.lock();
            if all.get(&cap).is_none_or(|last| last.number < named.number) {
                all.put(cap, named);
            }
            trim(&mut all, MAX_REMEMBERED);
        }
        let Some(path) = self.path(group, cap) else { return Ok(()) };
        ERRANDS.replace(path.clone(), move || {
            let file = open(&path)?;
            let is_new = file.metadata()?.len() == 0;
            write(&file, named)?;
            if is_new {
                prune_among(&path.with_file_name(""), OF_CAPABILITY)?;
            }
            Ok(())
        })
    }

    fn path(&self, group: GroupId, cap: CapId) -> Option<PathBuf> {
        Some(self.cache_dir.as_ref()?.join(format!("{FOLDER}/{group}{OF_CAPABILITY}{cap}")))
    }
}

pub(crate) struct NewestUsed {
    path: PathBuf,
    /// Empty until the disk has answered, and for good if it has refused.
    file: Arc<OnceLock<KeptFile>>,
}

impl NewestUsed {
    pub fn open(cache_dir: &Path, group: GroupId, share: ShareId) -> Self {
        let path = cache_dir.join(format!("{FOLDER}/{group}-{share}"));
        let used = Self { path: path.clone(), file: Arc::default() };
        let file = used.file.clone();
        let open = move || open(&path).map(|it| _ = file.set(KeptFile::new(it, &ERRANDS)));
        ERRANDS.run(open).inspect_err(cannot_record).ok();
        used
    }

    /// The version that was used, if it is later than `known`. Only then does it ask the disk.
    pub fn after(&self, known: Named) -> Option<Named> {
        last_after(self.file.get()?.known_length().ok()?, known.number)?;
        let file = self.file.clone();
        ERRANDS.ask(move || Ok(file.get().and_then(|it| read_after(it, known)))).ok()?
    }

    /// To be called before anything of `named` is delivered.
    pub fn record(&self, named: Named) -> io::Result<()> {
        let file = self.file.clone();
        ERRANDS.replace(self.path.clone(), move || file.get().map_or(Ok(()), |it| write(it, named)))
    }
}

pub(crate) fn cannot_record(error: &io::Error) {
    tracing::warn!(%error, "this device's other processes cannot be told of new versions");
}

fn open(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), files::private_folder)?;
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// The number of the last slot in a file of `length`, if that is above `number`.
fn last_after(length: u64, number: u64) -> Option<u64> {
    (length / SLOT_BYTES).checked_sub(1).filter(|last| *last > number)
}

fn read_after(file: &File, known: Named) -> Option<Named> {
    let mut tried = known.number;
    loop {
        let number = last_after(file.metadata().ok()?.len(), tried)?;
        let mut bytes = [0; SLOT_BYTES as usize];
        file.read_exact_at(&mut bytes, number * SLOT_BYTES).ok()?;
        let root = Hash(*bytes.first_chunk()?);
        let published_unix_ms = u64::from_le_bytes(*bytes[32..].first_chunk()?);
        let named = Named { share: known.share, number, root, published_unix_ms };
        if slot(named) == bytes {
            return Some(named);
        }
        // A later version has made it a hole, or a crash has.
        tried = number;
    }
}

fn write(file: &File, named: Named) -> io::Result<()> {
    let offset = named.number.saturating_mul(SLOT_BYTES);
    file.write_all_at(&slot(named), offset)?;
    fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, offset).ok();
    Ok(())
}

fn slot(named: Named) -> [u8; SLOT_BYTES as usize] {
    let mut bytes = [0; SLOT_BYTES as usize];
    let (checked, sum) = bytes.split_at_mut(CHECKED_BYTES);
    checked[..32].copy_from_slice(&named.root.0);
    checked[32..].copy_from_slice(&named.published_unix_ms.to_le_bytes());
    let mut hasher = blake3::Hasher::new();
    hasher.update(checked).update(&named.number.to_le_bytes()).finalize_xof().fill(sum);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_capabilities_keep_a_file_and_every_share_does() {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupId([1; 16]));
        let named = |number| Named { share: 7, number, root: Hash([3; 32]), published_unix_ms: 0 };
        // A busy machine may make an errand late, and it then runs all the same.
        NewestUsed::open(folder.path(), group, 7).record(named(2)).ok();
        let opened = Opened::new(Some(folder.path().into()));
        for job in 0..300_u64 {
            opened.record(group, CapId(job.to_le_bytes()), named(2)).ok();
        }
        ERRANDS.finish(std::time::Duration::from_secs(120));
        let file = |name: String| File::open(folder.path().join(FOLDER).join(name)).unwrap();
        assert_eq!(folder.path().join(FOLDER).read_dir().unwrap().count(), 256 + 1);
        let last = CapId(299_u64.to_le_bytes());
        for name in [format!("{group}-7"), format!("{group}{OF_CAPABILITY}{last}")] {
            assert_eq!(read_after(&file(name), named(1)), Some(named(2)));
        }
    }

    #[test]
    fn it_never_goes_back_and_a_damaged_slot_is_ignored() {
        let folder = tempfile::tempdir().unwrap();
        let [one, other] = [(); 2].map(|()| NewestUsed::open(folder.path(), GroupId([1; 16]), 7));
        let named =
            |number| Named { share: 7, number, root: Hash([3; 32]), published_unix_ms: number };
        assert_eq!(other.after(named(1)), None);
        [500, 3].into_iter().for_each(|number| one.record(named(number)).unwrap());
        assert_eq!([499, 500].map(|known| other.after(named(known))), [Some(named(500)), None]);
        one.file.wait().write_all_at(&[0], 500 * SLOT_BYTES).unwrap();
        assert_eq!(other.after(named(1)), None);
    }
}
