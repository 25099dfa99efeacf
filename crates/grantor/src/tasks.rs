//! Starts the loops that a trusted replica runs around Raft, and ends them together.

use std::io;
use std::sync::Arc;

use countdown_model::group::Leader;
use openraft::async_runtime::WatchReceiver;
use tokio::task::JoinSet;

use crate::config::GrantorConfig;
use crate::node::Threads;
use crate::raft;
use crate::replica::Replica;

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
        spawn!(|this| this.give_way_while_behind());
        spawn!(|this| this.give_way_while_disk_lags());
        spawn!(|this| this.give_way_while_far());
        spawn!(|this| this.hold_office_while_leading());
        spawn!(|this| this.send_forwarded());
        spawn!(|this| this.run_read_rounds());
        let this = self.clone();
        let look_up = async move { this.queries.look_up_records(&this.core.state).await };
        tasks.spawn_on(look_up, &threads.look_ups);
        let this = self.clone();
        let read_pages = async move { this.queries.read_pages(&this.core.state).await };
        tasks.spawn_on(read_pages, &threads.pages);
        for thread in &threads.routes {
            let this = self.clone();
            tasks.spawn_on(async move { this.queries.search_routes().await }, thread);
        }
        let this = self.clone();
        tasks.spawn_on(async move { this.tell_subscribers().await }, &threads.look_ups);
        let this = self.clone();
        tasks.spawn_on(async move { this.send_beacons().await }, &threads.beacons);
        let this = self.clone();
        tasks.spawn_on(async move { this.run_check_rounds().await }, &threads.beacons);
        let this = self.clone();
        tasks.spawn_on(async move { this.run_version_rounds().await }, &threads.beacons);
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
}
