//! Takes snapshots, and drops the log that they replace.

use std::io;
use std::time::Duration;

use countdown_storage::SnapshotInfo;
use openraft::RaftMetrics;
use tokio::time::sleep;

use crate::raft::retention::Retention;
use crate::raft::{SnapshotFile, Types};
use crate::replica::Replica;

const CHECK_SNAPSHOT_EVERY: Duration = Duration::from_millis(100);

impl Replica {
    /// Never returns.
    pub async fn take_snapshots(&self, min_bytes: u64) -> io::Error {
        let mut retention = Retention::default();
        loop {
            sleep(CHECK_SNAPSHOT_EVERY).await;
            if !self.core.state.read().ledger.is_upgraded() {
                continue;
            }
            if let Some(why) = self.log.take_unreadable() {
                tracing::error!("a file is damaged, and is written anew from memory: {why}");
                self.replace_stored_state().await;
            }
            let Some(last) = self.log.store.snapshot().map(|it| it.info().clone()) else {
                continue;
            };
            if self.core.backlog.lock().calls_for_snapshot(min_bytes, last.length) {
                tokio::join!(self.drop_needless_log(&mut retention, &last), self.take_snapshot());
            }
        }
    }

    async fn drop_needless_log(&self, retention: &mut Retention, replaced: &SnapshotInfo) {
        let logged = self.core.counters.log_bytes.get();
        let positions = self.members.positions().await;
        let ends = positions.into_iter().map(|(member, it)| (member, it.stored)).collect();
        let last = retention.last_needless((replaced.index, replaced.length), logged, ends);
        let _ = self.raft.trigger().purge_log(last).await;
    }

    /// Returns once another snapshot is installed.
    async fn take_snapshot(&self) {
        let stored = self.log.store.snapshot();
        let is_new = |it: SnapshotFile| stored.as_ref().is_none_or(|old| !old.is_same_file(&it));
        while !self.log.store.snapshot().is_some_and(is_new) {
            // Raft ignores this while it builds one, which may still be the last.
            let _ = self.raft.trigger().snapshot().await;
            sleep(CHECK_SNAPSHOT_EVERY).await;
        }
    }

    /// Writes a snapshot, and drops all the log before it.
    async fn replace_stored_state(&self) {
        let position = *self.core.position.borrow();
        self.take_snapshot().await;
        let covers = |it: &RaftMetrics<Types>| it.snapshot.is_some_and(|id| id.index >= position);
        let _ = self.raft.wait(Some(Duration::from_secs(1))).metrics(covers, "a snapshot").await;
        let _ = self.raft.trigger().purge_log(position).await;
        // What was read meanwhile was the old file.
        self.log.take_unreadable();
    }
}
