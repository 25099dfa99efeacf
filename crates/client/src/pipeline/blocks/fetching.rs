//! Pays for a block or a part, once there is room for it, and stores it.

use std::future::Future;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::Arc;

use bytes::Bytes;
use countdown_content::{FileEntry, Verified};
use countdown_host::Need;
use countdown_model::{Outcome, Refusal, SharePath};
use futures::future::join_all;
use tokio::time::timeout;

use crate::BLOCK_BYTES;
use crate::cache::{Flight, launch};
use crate::pipeline::device_cache::{Found, MIN_SHARED_BYTES, OnDisk, Place};
use crate::pipeline::memory::Room;
use crate::pipeline::parts::{self};
use crate::pipeline::stakes::Stake;
use crate::pipeline::store::{Block, Held, Key, Store};
use crate::timing::PROGRESS_LIMIT;

use super::{BlockReader, length_of};

impl BlockReader {
    /// The fetch of a whole block, which its readers share. It may have begun before the file's entry was known.
    pub(super) fn flight_of(&self, store: &mut Store, key: &Key) -> Option<Flight<Block>> {
        let fetching = &store.blocks.fetching;
        fetching.peek(key).or_else(|| fetching.peek(&self.key(&key.0, None, key.1))).cloned()
    }

    pub(super) fn launch(
        &self,
        store: &mut Store,
        key: &Key,
        entry: Option<FileEntry>,
        room: Option<Room>,
    ) -> Flight<Block> {
        let flight = launch(self.clone().fetch_whole(key.clone(), entry, room));
        store.on_fetch(key);
        store.blocks.fetching.put(key.clone(), flight.clone());
        flight
    }

    async fn fetch_whole(
        self,
        key: Key,
        entry: Option<FileEntry>,
        room: Option<Room>,
    ) -> Result<Block, Refusal> {
        let (path, start) = (&key.0, key.1 * BLOCK_BYTES);
        let read = pin!(self.read_block(path, entry, start));
        let fetched = self.fetch(path, entry, length_of(entry, key.1), room, read).await;
        let mut store = self.0.store.lock();
        store.blocks.fetching.pop(&key);
        self.check()?;
        let on_refused = |_: &Refusal| store.stakes.on_refused(&(path.clone(), key.1));
        let ((Verified { entry, bytes, .. }, on_disk), _room) = fetched.inspect_err(on_refused)?;
        let (key, is_shared) = (self.key(path, Some(entry), key.1), on_disk.is_some());
        let block = Block::new(entry, bytes, on_disk.unwrap_or_default());
        match is_shared {
            true => store.keep_passing(key, block.clone()),
            false => store.keep(key, Held::Whole(block.clone())),
        }
        Ok(block)
    }

    /// Spends one unit on the block at `start`. Its bytes come from the device's cache if that has them.
    async fn read_block(
        &self,
        path: &SharePath,
        entry: Option<FileEntry>,
        start: u64,
    ) -> Result<(Verified, Option<OnDisk>), Refusal> {
        let (capability, index) = (self.1.patient(), start / BLOCK_BYTES);
        let cache = self.0.device.get().filter(|_| length_of(entry, index) >= MIN_SHARED_BYTES);
        let Some((cache, terms)) = cache.zip(self.0.terms.get()) else {
            return Ok((capability.read_once(path, start, BLOCK_BYTES).await?, None));
        };
        let place = Place::of(terms.share, self.1.root(terms), path, index);
        let turn = match cache.find(place, entry).await {
            Found::Nothing(turn) => turn,
            Found::Block(unpaid) => {
                let mut paid = capability.read_once(path, start, 1).await?;
                if let Some((bytes, on_disk)) = cache.unlock(unpaid, &paid) {
                    paid.bytes = bytes;
                    return Ok((paid, Some(on_disk)));
                }
                self.0.store.lock().stakes.of(path).on_unit_spent();
                None
            }
        };
        let block = capability.read_once(path, start, BLOCK_BYTES).await?;
        let on_disk = cache.add(place, turn, &block);
        Ok((block, on_disk))
    }

    /// Gives its start and its bytes. A mount keeps none that `is_read_now`, as the kernel does that.
    pub(super) async fn fetch_part(
        &self,
        (path, index, _): Key,
        entry: Option<FileEntry>,
        range: &Range<u64>,
        is_read_now: bool,
    ) -> Result<(FileEntry, u64, Bytes), Refusal> {
        let (Range { start, end }, capability) = (parts::around(range), self.1.patient());
        let read = pin!(capability.read_once(&path, start, end - start));
        let length = length_of(entry, index).min(end - start);
        let fetched = self.fetch(&path, entry, length, None, read).await;
        let mut store = self.0.store.lock();
        self.check()?;
        let (Verified { entry, bytes, .. }, _room) =
            fetched.inspect_err(|_| store.stakes.of(&path).give_back(Stake::Repeat))?;
        let key = self.key(&path, Some(entry), index);
        let held = store.blocks.get(&key);
        let mut parts = if let Some(Held::Parts(it)) = &held { it.clone() } else { Arc::default() };
        if !matches!(held, Some(Held::Whole(_))) {
            Arc::make_mut(&mut parts).add(start, &bytes, !(is_read_now && store.is_mount()));
            store.keep(key, Held::Parts(parts));
        }
        Ok((entry, start, bytes))
    }

    /// Runs `read` once there is room for its `bytes`. Also gives that room, to hold until they are stored.
    async fn fetch<T>(
        &self,
        path: &SharePath,
        entry: Option<FileEntry>,
        bytes: u64,
        room: Option<Room>,
        read: Pin<&mut impl Future<Output = Result<T, Refusal>>>,
    ) -> Result<(T, Room), Refusal> {
        let read = async {
            let room = match room {
                Some(room) => room,
                None => self.await_room(bytes).await?,
            };
            self.shrink().await;
            // The handle may have forgotten it since the file was opened.
            entry.into_iter().for_each(|entry| self.1.remember_entry(path, entry));
            let read = read.await;
            let is_outage =
                |it: &&Refusal| it.outcome() == Outcome::Unavailable && !it.concerns_one_file();
            self.0.store.lock().outage = read.as_ref().err().filter(is_outage).cloned();
            read.map(|read| (read, room))
        };
        tokio::select! {
            biased;
            () = self.revoked() => Err(Refusal::Revoked),
            read = read => read,
        }
    }

    /// In an outage the reads that wait share its refusal, or each would sit out its own in turn.
    async fn await_room(&self, bytes: u64) -> Result<Room, Refusal> {
        let mut room = pin!(self.0.memory.room(bytes));
        loop {
            if let Ok(room) = timeout(PROGRESS_LIMIT, &mut room).await {
                return Ok(room);
            }
            self.0.store.lock().outage.clone().map_or(Ok(()), Err)?;
        }
    }

    /// Makes the store fit in what fetches and loans leave. It waits for the blocks that go to the
    /// disk, so that a slow disk cannot fill the memory.
    pub(super) async fn shrink(&self) {
        let (spilled, need) = {
            let mut store = self.0.store.lock();
            let need = if store.overflow.is_some() { Need::Optional } else { store.need_of_disk() };
            (store.shrink_to(self.0.memory.left_for_store()), need)
        };
        join_all(spilled.into_iter().map(|slot| slot.write(need))).await;
    }
}
