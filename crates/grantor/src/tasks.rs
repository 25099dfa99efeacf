//! Starts the loops that a trusted replica runs around Raft, and ends them together.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use countdown_model::group::Leader;
use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::config::GrantorConfig;
use crate::node::Threads;
use crate::raft::{self, SnapshotFile, Types};
use crate::replica::Replica;

const CHECK_SNAPSHOT_EVERY: Duration = Duration::from_millis(100);

impl Replica {
    /// Works until Raft stops, as it does when the disk fails, and says why.
    pub async fn run_tasks(
        self: &Arc<Self>,
        config: &GrantorConfig,
        threads: &Threads,
    ) -> io::Error {
        let mut tasks = JoinSet::new();
        macro_rules! spawn {
            (|$this:ident| $work:expr) => {
                let $this = self.clone();
                tasks.spawn(async move { $work.await });
            };
        }
        spawn!(|this| this.campaign_when_leaderless());
        spawn!(|this| this.hold_office_while_leading());
        spawn!(|this| this.send_forwarded());
        spawn!(|this| this.run_read_rounds());
        let this = self.clone();
        tasks.spawn_on(async move { this.queries.run(&this.core.state).await }, &threads.queries);
        let this = self.clone();
        tasks.spawn_on(async move { this.tell_subscribers().await }, &threads.queries);
        let this = self.clone();
        tasks.spawn_on(async move { this.send_beacons().await }, &threads.beacons);
        let this = self.clone();
        tasks.spawn_on(async move { this.run_check_rounds().await }, &threads.beacons);
        let core = self.core.clone();
        tasks.spawn_on(async move { core.office.work_off_queue().await }, &threads.batches);
        tokio::select! {
            biased;
            error = self.follow_raft() => self.core.cause(error),
            error = self.check_digests(config.digest_every) => error,
            ended = tasks.join_next() => {
                self.core.cause(io::Error::other(format!("a task has ended: {ended:?}")))
            }
            never = self.take_snapshots(config.snapshot_bytes) => never,
            never = self.keep_up_members() => never,
        }
    }

    /// Passes on changes of leader and members.
    async fn follow_raft(&self) -> io::Error {
        let mut metrics = self.raft.server_metrics();
        let mut members = Vec::new();
        loop {
            let now = metrics.borrow_and_update().clone();
            let (device, term) = (now.vote.leader_id.voted_for, now.vote.leader_id.term);
            let sitting = now.vote.is_committed() && (device != now.id || now.state.is_leader());
            let leader = sitting.then_some(Leader { device, term });
            if leader != *self.leader.borrow() {
                if sitting {
                    tracing::info!(leader = %device, term, "the group has a leader");
                    self.core.counters.leaders.add(1);
                }
                self.leader.send_replace(leader);
            }
            let mut named = raft::nodes(now.committed_membership_config.membership());
            named.extend(raft::nodes(now.membership_config.membership()));
            // A leader that is newer than this log brings it up to date through memberships without it.
            if !named.is_empty() && named.iter().all(|member| member.device != device) {
                named.extend(self.members.endpoint(device));
            }
            if named != members && !named.is_empty() {
                self.members.set(named.clone());
                members = named;
            }
            if metrics.changed().await.is_err() {
                let stopped = self.raft.metrics().borrow_watched().running_state.clone();
                let fatal = stopped.map_or_else(io::Error::other, |()| io::Error::other("stopped"));
                return self.log.store.check().err().unwrap_or(fatal);
            }
        }
    }

    /// Writes a snapshot, and drops all the log before it.
    async fn replace_stored_state(&self) {
        let (position, stored) = (*self.core.position.borrow(), self.log.store.snapshot());
        let is_new = |it: SnapshotFile| stored.as_ref().is_none_or(|old| !old.is_same_file(&it));
        let _ = self.raft.trigger().snapshot().await;
        while !self.log.store.snapshot().is_some_and(is_new) {
            sleep(CHECK_SNAPSHOT_EVERY).await;
        }
        let covers = |it: &RaftMetrics<Types>| it.snapshot.is_some_and(|id| id.index >= position);
        let _ = self.raft.wait(Some(Duration::from_secs(1))).metrics(covers, "a snapshot").await;
        let _ = self.raft.trigger().purge_log(position).await;
        // What was read meanwhile was the old file.
        self.log.take_unreadable();
    }

    /// Keeps the log back to the snapshot before the newest, for members that lag a little.
    async fn take_snapshots(&self, min_bytes: u64) -> io::Error {
        loop {
            sleep(CHECK_SNAPSHOT_EVERY).await;
            if self.core.state.read().ledger.is_upgraded()
                && let Some(why) = self.log.take_unreadable()
            {
                tracing::error!("a file is damaged, and is written anew from memory: {why}");
                self.replace_stored_state().await;
            }
            let Some(snapshot) = self.log.store.snapshot() else { continue };
            let (position, length) = (snapshot.info().index, snapshot.info().length);
            // A large ledger is not rewritten for a little log.
            let is_due = self.core.backlog.load(Relaxed) >= min_bytes.max(length / 2);
            if is_due && self.core.state.read().ledger.is_upgraded() {
                let _ = self.raft.trigger().purge_log(position).await;
                let _ = self.raft.trigger().snapshot().await;
            }
        }
    }
}
