//! Blocks that had to leave the memory before they were read to the end.
//!
//! They go to slots of one file that has no name, so that nothing is left after a crash. The hashes
//! of their stretches stay in memory, and whatever comes back from the disk is checked against them.

use std::hash::Hash;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use countdown_host::Patience;
use countdown_host::errands::{Errands, KeptFile};
use parking_lot::Mutex;

use crate::BLOCK_BYTES;
use crate::cache::{Lru, lru};
use crate::disk_cache::ERRANDS;
use crate::timing::OVERDUE;

/// What one hash covers, and so the least that is read.
const STRETCH_BYTES: usize = 16 << 10;
/// The file grows only while the disk has twice its size free, and this much more.
const SPARE_BYTES: u64 = 64 << 20;

/// The disk has as long as a peer, since to do without it costs units.
static DISK: Patience = Patience::new(OVERDUE);

/// Which block is in which slot. The least recently used makes room.
pub(crate) struct Spill<K> {
    file: Arc<KeptFile>,
    slots: Lru<K, Arc<Slot>>,
    most_slots: usize,
    /// The disk's free bytes, as it last said.
    free: u64,
    errands: &'static Errands,
}

pub(crate) struct Slot {
    file: Arc<KeptFile>,
    offset: u64,
    length: usize,
    state: Mutex<State>,
}

#[derive(Clone)]
enum State {
    Unwritten(Bytes),
    Written(Arc<[blake3::Hash]>),
    Lost,
}

impl<K: Hash + Eq + Clone> Spill<K> {
    pub fn create(folder: &Path, most_bytes: u64) -> io::Result<Self> {
        countdown_host::files::private_folder(folder)?;
        let file = Arc::new(KeptFile::new(tempfile::tempfile_in(folder)?, &ERRANDS));
        let (most_slots, free) = ((most_bytes / BLOCK_BYTES) as usize, free_bytes(&file));
        Ok(Self { file, slots: lru(), most_slots, free, errands: &ERRANDS })
    }

    pub fn get(&mut self, key: &K) -> Option<Arc<Slot>> {
        self.slots.get(key).filter(|slot| slot.can_be_read()).cloned()
    }

    /// Gives `bytes` a slot, from which they can be read at once. The caller must [`Slot::write`] it.
    /// It takes none from a block that `must_stay`.
    pub fn admit(
        &mut self,
        key: K,
        bytes: Bytes,
        must_stay: impl Fn(&K) -> bool,
    ) -> Option<Arc<Slot>> {
        if DISK.is_stalled() {
            return None;
        }
        let end = self.slots.len() as u64 * BLOCK_BYTES;
        let offset = match self.slots.peek(&key).map(|slot| slot.offset) {
            Some(offset) => offset,
            None if self.slots.len() < self.most_slots && self.has_room(end) => end,
            None => {
                let oldest = self.slots.iter().rev().find(|(key, _)| !must_stay(key))?.0.clone();
                self.slots.pop(&oldest)?.offset
            }
        };
        let (file, length) = (self.file.clone(), bytes.len());
        let slot = Arc::new(Slot { file, offset, length, state: State::Unwritten(bytes).into() });
        self.slots.put(key, slot.clone());
        Some(slot)
    }

    /// A disk that is late with its answer is not taken for full, as each block would cost a unit.
    fn has_room(&mut self, size: u64) -> bool {
        let file = self.file.clone();
        self.free = self.errands.ask(move || Ok(free_bytes(&file))).unwrap_or(self.free);
        self.free >= 2 * size + SPARE_BYTES
    }
}

fn free_bytes(file: &KeptFile) -> u64 {
    rustix::fs::fstatvfs(&**file).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
}

impl Slot {
    fn can_be_read(&self) -> bool {
        match *self.state.lock() {
            State::Unwritten(_) => true,
            State::Written(_) => !DISK.is_stalled(),
            State::Lost => false,
        }
    }

    /// A failure costs only the unit to fetch the block again.
    pub async fn write(self: Arc<Self>) {
        let State::Unwritten(bytes) = self.state.lock().clone() else { return };
        let slot = self.clone();
        let write = move || {
            let hashes = bytes.chunks(STRETCH_BYTES).map(blake3::hash).collect();
            slot.file.write_all_at(&bytes, slot.offset)?;
            *slot.state.lock() = State::Written(hashes);
            Ok(())
        };
        if DISK.run(write).await.is_err() {
            *self.state.lock() = State::Lost;
        }
    }

    /// `None` if the disk hangs, has lost or altered them, or the slot has gone to another block.
    pub async fn read(self: Arc<Self>, range: Range<usize>) -> Option<Bytes> {
        let state = self.state.lock().clone();
        let hashes = match state {
            State::Unwritten(bytes) => return Some(bytes.slice_ref(bytes.get(range)?)),
            State::Written(hashes) => hashes,
            State::Lost => return None,
        };
        let read = move || {
            let checked = self.read_checked(range, &hashes);
            if checked.is_none() {
                *self.state.lock() = State::Lost;
            }
            Ok(checked)
        };
        DISK.run(read).await.ok()?
    }

    fn read_checked(&self, range: Range<usize>, hashes: &[blake3::Hash]) -> Option<Bytes> {
        let first = range.start / STRETCH_BYTES;
        let (start, end) = (first * STRETCH_BYTES, range.end.next_multiple_of(STRETCH_BYTES));
        let mut bytes = vec![0; end.min(self.length).checked_sub(start)?];
        self.file.read_exact_at(&mut bytes, self.offset + start as u64).ok()?;
        let mut stretches = bytes.chunks(STRETCH_BYTES).zip(&hashes[first..]);
        stretches.all(|(stretch, hash)| blake3::hash(stretch) == *hash).then_some(())?;
        let bytes = Bytes::from(bytes);
        Some(bytes.slice_ref(bytes.get(range.start - start..range.end - start)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn keep(spill: &mut Spill<u8>, key: u8) -> Arc<Slot> {
        let slot = spill.admit(key, vec![key; 40_000].into(), |_| false).unwrap();
        assert_eq!(slot.clone().read(5..7).await.unwrap()[..], [key; 2]);
        slot.clone().write().await;
        slot
    }

    #[test]
    fn a_disk_that_is_late_to_tell_its_room_still_gets_blocks() {
        let folder = tempfile::tempdir().unwrap();
        let mut spill = Spill::create(folder.path(), 2 * BLOCK_BYTES).unwrap();
        static HELD_UP: Errands = Errands::new();
        spill.errands = &HELD_UP;
        let (_resume, late) = std::sync::mpsc::channel::<()>();
        HELD_UP.post(move || _ = late.recv());
        assert!(spill.admit(1, vec![1; 9].into(), |_| false).is_some());
    }

    #[tokio::test]
    async fn it_is_bounded_has_no_name_and_never_gives_other_bytes() {
        let folder = tempfile::tempdir().unwrap();
        let mut spill = Spill::create(folder.path(), 2 * BLOCK_BYTES).unwrap();
        let (first, second) = (keep(&mut spill, 1).await, keep(&mut spill, 2).await);
        let third = keep(&mut spill, 3).await;
        assert!(spill.get(&1).is_none() && first.read(0..9).await.is_none());
        assert_eq!(third.read(16_000..40_000).await.unwrap(), vec![3; 24_000]);
        assert!(spill.file.metadata().unwrap().len() <= 2 * BLOCK_BYTES);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);

        spill.file.write_all_at(&[0], second.offset + 20_000).unwrap();
        assert!(second.clone().read(0..9).await.is_some());
        assert!(second.read(19_000..19_009).await.is_none() && spill.get(&2).is_none());
    }
}
