//! The blocks that one reader has paid for, and that have left its memory.
//!
//! Each is [sealed](super::sealed) in a file that it keeps open: the device's copy if there is one, and
//! otherwise its own file with no name. So no other reader can make it pay again, and a crash leaves nothing.

use std::fs::File;
use std::hash::Hash;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use countdown_host::errands::Errands;
use countdown_host::room::free_bytes;
use countdown_host::{Need, Patience};
use parking_lot::Mutex;

use super::sealed::{Sealed, Shelf};
use crate::BLOCK_BYTES;
use crate::cache::{Lru, Weighted, lru};
use crate::disk_cache::ERRANDS;
use crate::timing::OVERDUE;

/// Blocks are added only while the disk has twice their size free, and this much more.
pub(super) const SPARE_BYTES: u64 = 64 << 20;

/// The disk has as long as a peer, since to do without it costs units.
pub(super) static DISK: Patience = Patience::new(OVERDUE);

/// Of each kind, the least recently used makes room.
pub(super) struct Spill<K> {
    shelf: Arc<Shelf>,
    /// Those that were pushed out before they were read to the end.
    unread: Lru<K, Arc<Slot>>,
    /// Those that left early, as they were read to the end and were on the disk anyway.
    finished: Weighted<K, Arc<Slot>>,
    most_unread: usize,
    /// The disk's free bytes, as it last said.
    free: u64,
    errands: &'static Errands,
}

pub(super) struct Slot(Mutex<State>);

#[derive(Clone)]
enum State {
    /// With its offset in its file, and where to write it.
    Unwritten(Bytes, u64, Arc<Shelf>),
    Written(Arc<Sealed>),
    Lost,
}

/// Whether the disk has failed to answer in time, and has yet to.
pub(super) fn is_stalled() -> bool {
    DISK.is_stalled()
}

/// Whether it has hung for so long that no read waits for it.
pub(super) fn is_given_up() -> bool {
    DISK.is_given_up()
}

impl<K: Hash + Eq + Clone> Spill<K> {
    /// `file` is empty and has no name. It waits for the disk.
    pub fn new(file: File, unread_bytes: u64, finished_bytes: usize) -> Self {
        Self {
            free: free_bytes(&file),
            shelf: Arc::new(Shelf::new(file)),
            unread: lru(),
            finished: Weighted::new(finished_bytes),
            most_unread: (unread_bytes / BLOCK_BYTES) as usize,
            errands: &ERRANDS,
        }
    }

    /// Also tells whether the block was read to the end.
    pub fn get(&mut self, key: &K) -> Option<(Arc<Slot>, bool)> {
        let is_there = |slot: &Arc<Slot>| !matches!(*slot.0.lock(), State::Lost);
        let unread = self.unread.get(key).cloned().filter(is_there).map(|slot| (slot, false));
        unread.or_else(|| Some((self.finished.get(key).filter(is_there)?, true)))
    }

    /// Whether a block that is about to be fetched was here. It forgets one that the disk has lost.
    pub fn had(&mut self, key: &K) -> bool {
        self.get(key).is_some() || self.unread.pop(key).or(self.finished.remove(key)).is_some()
    }

    /// How many blocks have left the memory early. `None` if the disk may hold less than the memory.
    pub fn finished(&self) -> Option<u64> {
        (self.finished.max_weight() > 0).then(|| self.finished.len() as u64)
    }

    pub fn keep_finished(&mut self, key: K, sealed: Arc<Sealed>, weight: usize) {
        self.finished.keep(key, Arc::new(Slot(State::Written(sealed).into())), weight);
    }

    /// Gives the block at `offset` of its file a slot, from which it can be read at once. The caller must
    /// [`Slot::write`] it. It takes none from a block that `must_stay`.
    pub fn admit(
        &mut self,
        key: K,
        (offset, bytes): (u64, Bytes),
        on_disk: Option<Arc<Sealed>>,
        must_stay: impl Fn(&K) -> bool,
    ) -> Option<Arc<Slot>> {
        if !self.unread.contains(&key) && !self.has_room() {
            let oldest = self.unread.iter().rev().find(|(key, _)| !must_stay(key))?.0.clone();
            self.unread.pop(&oldest);
        }
        let unwritten = State::Unwritten(bytes, offset, self.shelf.clone());
        let slot = Arc::new(Slot(on_disk.map_or(unwritten, State::Written).into()));
        self.unread.put(key, slot.clone());
        Some(slot)
    }

    /// A disk that is late with its answer is not taken for full, as each block would cost a unit.
    fn has_room(&mut self) -> bool {
        if self.unread.len() >= self.most_unread {
            return false;
        }
        let shelf = self.shelf.clone();
        self.free = self.errands.ask(move || Ok(free_bytes(&shelf.file))).unwrap_or(self.free);
        self.free >= 2 * self.unread.len() as u64 * BLOCK_BYTES + SPARE_BYTES
    }
}

impl Slot {
    /// Whether a read would wait for the disk.
    pub fn is_written(&self) -> bool {
        matches!(*self.0.lock(), State::Written(_))
    }

    /// A failure costs only the unit to fetch the block again.
    pub async fn write(self: Arc<Self>, need: Need) {
        let State::Unwritten(bytes, offset, shelf) = self.0.lock().clone() else { return };
        let slot = self.clone();
        let write = move || {
            let sealed = shelf.add(offset, &bytes)?;
            *slot.0.lock() = State::Written(Arc::new(sealed));
            io::Result::Ok(())
        };
        // A task of its own, so that no slot stays unwritten when its caller leaves.
        let task = tokio::spawn(async move {
            if DISK.run_as(need, write).await.is_err() && !self.is_written() {
                *self.0.lock() = State::Lost;
            }
        });
        task.await.ok();
    }

    /// `None` if the disk has lost or altered them, or hangs and they are not needed from there.
    pub async fn read(self: Arc<Self>, range: Range<usize>, need: Need) -> Option<Bytes> {
        let state = self.0.lock().clone();
        let sealed = match state {
            State::Unwritten(bytes, ..) => return Some(bytes.slice_ref(bytes.get(range)?)),
            State::Written(sealed) => sealed,
            State::Lost => return None,
        };
        let read = move || {
            let checked = sealed.read(range);
            if checked.is_none() {
                *self.0.lock() = State::Lost;
            }
            Ok(checked)
        };
        DISK.run_as(need, read).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::path::Path;

    use countdown_content::PieceTree;
    use countdown_host::errands::KeptFile;

    use super::super::sealed::{CLOSING, Key};
    use super::*;

    fn spill_of_two(folder: &Path) -> Spill<u8> {
        Spill::new(tempfile::tempfile_in(folder).unwrap(), 2 * BLOCK_BYTES, 0)
    }

    async fn keep(spill: &mut Spill<u8>, key: u8) -> Arc<Slot> {
        let slot = spill.admit(key, (0, vec![key; 40_000].into()), None, |_| false).unwrap();
        assert_eq!(slot.clone().read(5..7, Need::Required).await.unwrap()[..], [key; 2]);
        slot.clone().write(Need::Required).await;
        slot
    }

    #[test]
    fn a_disk_that_is_late_to_tell_its_room_still_gets_blocks() {
        let folder = tempfile::tempdir().unwrap();
        let mut spill = spill_of_two(folder.path());
        static HELD_UP: Errands = Errands::new();
        spill.errands = &HELD_UP;
        let (_resume, late) = std::sync::mpsc::channel::<()>();
        HELD_UP.post(move || _ = late.recv());
        assert!(spill.admit(1, (0, vec![1; 9].into()), None, |_| false).is_some());
    }

    #[tokio::test]
    async fn it_is_bounded_has_no_name_and_never_gives_other_bytes() {
        let folder = tempfile::tempdir().unwrap();
        let mut spill = spill_of_two(folder.path());
        keep(&mut spill, 1).await;
        keep(&mut spill, 2).await;
        let third = keep(&mut spill, 3).await;
        assert!(spill.get(&1).is_none() && spill.get(&2).is_some());
        assert_eq!(third.read(16_000..40_000, Need::Required).await.unwrap(), vec![3; 24_000]);
        for key in 4..9 {
            keep(&mut spill, key).await;
        }
        assert!(spill.shelf.file.metadata().unwrap().len() <= 3 * BLOCK_BYTES);
        assert_eq!(spill.get(&7).unwrap().0.read(0..9, Need::Required).await.unwrap()[..], [7; 9]);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);

        let (bytes, file) = (Bytes::from(vec![4; 40_000]), tempfile::tempfile().unwrap());
        let tree = PieceTree::of(BLOCK_BYTES, &bytes);
        let (key, mut byte) = (Key::of(&tree), [0]);
        key.write(&bytes, &file, 0).unwrap();
        file.read_exact_at(&mut byte, 20_000).unwrap();
        file.write_all_at(&[!byte[0]], 20_000).unwrap();
        let sealed = Arc::new(
            Sealed::shared(KeptFile::new(file, &CLOSING).into(), tree, key, u64::MAX).unwrap(),
        );
        let rotten = spill.admit(4, (BLOCK_BYTES, bytes), Some(sealed), |_| false).unwrap();
        assert!(rotten.clone().read(0..9, Need::Required).await.is_some());
        assert!(rotten.read(19_000..19_009, Need::Required).await.is_none());
        assert!(spill.get(&4).is_none());
    }
}
