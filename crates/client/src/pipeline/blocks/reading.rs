//! Finds where a read's bytes are: in memory, on the disk, or in a fetch.

use std::future::Future;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use countdown_content::FileEntry;
use countdown_host::Need;
use countdown_model::{Refusal, SharePath};
use futures::future::join;

use crate::BLOCK_BYTES;
use crate::cache::Flight;
use crate::pipeline::parts::{self, LONG_BYTES};
use crate::pipeline::spill::Slot;
use crate::pipeline::store::{Block, Held, Key, Store, in_block};

use super::{BlockReader, length_of};

/// Where a read's bytes will come from.
enum Source {
    Ready(Option<Bytes>),
    /// And whether the block was read to the end.
    Disk((Arc<Slot>, bool), Need),
    /// This range, and perhaps one of the next block that the same call wants.
    Part(Range<u64>, Option<Range<u64>>),
    Whole(Flight<Block>),
}

impl BlockReader {
    /// Fetches the start of `range`, unless its block is cached.
    pub(crate) async fn prove_entry(
        &self,
        path: &SharePath,
        range: &Range<u64>,
    ) -> Result<FileEntry, Refusal> {
        let key = self.key(path, None, range.start / BLOCK_BYTES);
        let is_short = !parts::is_stream(0, 0, range.end.saturating_sub(range.start));
        let range = range.start..range.end.min((key.1 + 1).saturating_mul(BLOCK_BYTES));
        let whole = {
            let store = &mut *self.0.store.lock();
            let (held, flight) = (store.blocks.get(&key), self.flight_of(store, &key));
            let is_there = flight.is_some() || matches!(held, Some(Held::Whole(_)));
            store.stakes.on_wanted(&(path.clone(), key.1), is_there);
            if let Some(Held::Whole(block)) = held {
                return Ok(block.entry);
            }
            let is_part = flight.is_none() && is_short && store.takes_a_part(&key, &range);
            (!is_part).then(|| flight.unwrap_or_else(|| self.launch(store, &key, None, None)))
        };
        match whole {
            Some(flight) => Ok(flight.await?.entry),
            None => Ok(self.fetch_part(key, None, &range, false).await?.0),
        }
    }

    /// `range` of a file, which must lie in one block. A whole block's fetch starts before this is
    /// awaited, and so before any that is read ahead. A reader that is no stream says where all that
    /// it wants ends, as `scattered_end`.
    pub(crate) fn bytes(
        &self,
        path: &SharePath,
        entry: FileEntry,
        range: Range<u64>,
        scattered_end: Option<u64>,
    ) -> impl Future<Output = Result<Bytes, Refusal>> {
        let key = self.key(path, Some(entry), range.start / BLOCK_BYTES);
        let mut source = self.source(&key, entry, &range, scattered_end);
        async move {
            let bytes = loop {
                break match source {
                    Source::Ready(bytes) => bytes,
                    Source::Whole(flight) => flight.await?.read(&range),
                    Source::Part(part, None) => {
                        let (_, start, bytes) =
                            self.fetch_part(key, Some(entry), &part, true).await?;
                        parts::within(start, &bytes, &range)
                    }
                    Source::Part(part, Some(next)) => {
                        let later = self.fetch_part(after(&key), Some(entry), &next, false);
                        let both = join(self.fetch_part(key, Some(entry), &part, true), later);
                        let (_, start, bytes) = Box::pin(both).await.0?;
                        parts::within(start, &bytes, &range)
                    }
                    Source::Disk(slot, need) => {
                        let read = tokio::select! {
                            biased;
                            () = self.revoked() => return Err(Refusal::Revoked),
                            read = Box::pin(self.read_slot(&key, entry, slot, &range, need)) => read,
                        };
                        if let Some(bytes) = read {
                            return self.confirm().await.map(|()| bytes);
                        }
                        source = self.source(&key, entry, &range, scattered_end);
                        continue;
                    }
                };
            };
            bytes.ok_or_else(|| Refusal::Corrupt(path.clone()))
        }
    }

    /// A block that is being read for a second time goes back to the memory.
    async fn read_slot(
        &self,
        key: &Key,
        entry: FileEntry,
        (slot, is_finished): (Arc<Slot>, bool),
        range: &Range<u64>,
        need: Need,
    ) -> Option<Bytes> {
        if !is_finished {
            return slot.read(in_block(range), need).await;
        }
        let length = length_of(Some(entry), key.1);
        let _room = self.0.memory.room(length).await;
        self.shrink().await;
        let all = slot.read(0..length as usize, need).await?;
        let mut store = self.0.store.lock();
        if self.check().is_ok() {
            store.recall(key.clone(), entry, all.clone());
        }
        Some(all.slice_ref(all.get(in_block(range))?))
    }

    fn source(
        &self,
        key: &Key,
        entry: FileEntry,
        range: &Range<u64>,
        scattered_end: Option<u64>,
    ) -> Source {
        let store = &mut *self.0.store.lock();
        let found = match store.blocks.get(key) {
            Some(Held::Whole(block)) => Some(Source::Ready(block.read(range))),
            Some(Held::Parts(parts)) if let Some(bytes) = parts.get(range) => {
                return Source::Ready(Some(bytes));
            }
            _ => store.on_disk(key).map(|slot| Source::Disk(slot, store.need_of_disk())),
        };
        let found = found.or_else(|| store.evicted(key).map(|it| Source::Ready(it.read(range))));
        let found = found.or_else(|| self.flight_of(store, key).map(Source::Whole));
        store.stakes.on_wanted(&(key.0.clone(), key.1), found.is_some());
        found
            .or_else(|| self.parts(store, key, entry, range.start..scattered_end?))
            .unwrap_or_else(|| Source::Whole(self.launch(store, key, Some(entry), None)))
    }

    /// The parts to fetch for `wanted`, which starts in the block of `key`. Each is staked.
    fn parts(
        &self,
        store: &mut Store,
        key: &Key,
        entry: FileEntry,
        wanted: Range<u64>,
    ) -> Option<Source> {
        let mut part_of = |key: &Key| {
            let start = key.1 * BLOCK_BYTES;
            let part = wanted.start.max(start)..wanted.end.min(start + BLOCK_BYTES);
            let is_taken = !part.is_empty()
                && length_of(Some(entry), key.1) >= LONG_BYTES
                && !store.has(key)
                && !matches!(store.blocks.get(key), Some(Held::Parts(it)) if it.get(&part).is_some())
                && self.flight_of(store, key).is_none()
                && store.takes_a_part(key, &part);
            is_taken.then_some(part)
        };
        Some(Source::Part(part_of(key)?, part_of(&after(key))))
    }
}

fn after((path, index, origin): &Key) -> Key {
    (path.clone(), index + 1, *origin)
}
