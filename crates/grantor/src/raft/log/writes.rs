//! The log as openraft reads and changes it.

use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use countdown_model::Position;
use countdown_storage::Register;
use countdown_wire::decode;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{DiskState, Log, SLOW_WRITE, encode};
use crate::raft::{Entry, LogId, Types, Vote};

/// A write that is under way until this is dropped.
struct Writing(Arc<Mutex<DiskState>>);

impl Log {
    fn begin_write(&self) -> Writing {
        self.disk.lock().writes.push_back(Instant::now());
        Writing(self.disk.clone())
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        self.0.lock().writes.pop_front();
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(start) => start + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(end) => end.saturating_add(1),
            Bound::Excluded(end) => *end,
            Bound::Unbounded => Position::MAX,
        };
        let entries = self.store.read(start..end, usize::MAX).await?;
        entries.iter().map(|entry| Ok(decode(entry)?.0)).collect()
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.page_to_send(start..end).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        self.register(Register::Vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.index.lock().purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (started, _writing) = (Instant::now(), self.begin_write());
        self.store.save(Register::Vote, encode(vote)?).await?;
        self.disk.lock().write_time = started.elapsed();
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        if let Some(committed) = committed {
            self.store.hint(Register::Committed, encode(&committed)?);
        }
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        self.committed()
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        self.store.room().await?;
        let entries: Vec<_> = entries.into_iter().collect();
        let encoded = entries.iter().map(|entry| Ok((entry.log_id.index, encode(entry)?.into())));
        let encoded = encoded.collect::<io::Result<Vec<_>>>()?;
        let mut index = self.index.lock();
        entries.iter().for_each(|entry| index.push(entry));
        let (started, disk) = (Instant::now(), self.disk.clone());
        let writing = self.begin_write();
        self.store.append(encoded, move |result| {
            drop(writing);
            flushed.io_completed(result);
            let (took, mut disk) = (started.elapsed(), disk.lock());
            disk.sync_time = took.min((7 * disk.sync_time + took) / 8);
            drop(disk);
            if took > SLOW_WRITE {
                tracing::warn!("the disk took {took:.0?} to store an entry");
            }
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = last.map_or(0, |last| last.index + 1);
        let mut index = self.index.lock();
        index.truncate(from);
        self.store.truncate(from);
        Ok(())
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        let mut index = self.index.lock();
        index.purge(through);
        self.store.purge(through.index, encode(&through)?);
        Ok(())
    }
}
