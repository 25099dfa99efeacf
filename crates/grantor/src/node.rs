//! A grantor from start to stop: waiting for a group, recovering, working, and outliving its disk.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::{FromGrantor, Hello, ReplicaStatus, Role, Roster};
use countdown_model::{GroupId, Refusal, limits};
use countdown_storage::{Condition, Disk};

use countdown_wire::{Connection, Listener, Throttle};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::digest::Outvoted;
use crate::members::{self, Members};
use crate::raft::{self, log::Log};
use crate::recovery::{self, rule, rule::Trust};
use crate::replica::Replica;
use crate::stats::{Counters, GrantorStats};
use crate::{GrantorConfig, devices};

const HELLO_LIMIT: Duration = Duration::from_secs(10);
const REOPEN_AFTER: Duration = Duration::from_millis(500);
/// What a grantor says of itself once it has been told of its tombstone.
pub const REMOVED: &str = "it was removed from its group and never takes part again; stop it, and \
                           delete its home";

pub struct Node {
    pub config: GrantorConfig,
    /// Where Raft, the ledger and the other grantors' connections run.
    pub consensus: Handle,
    /// Where queries are answered.
    pub queries: Handle,
    pub counters: Arc<Counters>,
    /// For closing the connections of devices that have hung up.
    pub departures: Throttle,
    pub phase: watch::Sender<Phase>,
    /// Held while the founder changes which group this grantor belongs to.
    pub joining: tokio::sync::Mutex<()>,
    /// The roster as last stored in the home. One with no members means that this grantor was
    /// removed, which must outlast the data folder.
    kept: Mutex<Option<Roster>>,
}

/// What the grantor has got so far.
#[derive(Clone, Default)]
pub struct Phase {
    /// Once it belongs to a group.
    pub members: Option<Arc<Members>>,
    /// While its disk works.
    pub log: Option<Log>,
    /// While its disk is trusted too.
    pub replica: Option<Arc<Replica>>,
    /// Why there is no replica.
    pub trouble: String,
    /// A majority held another ledger. It stays up only to say so.
    pub outvoted: bool,
}

impl Node {
    pub fn new(config: GrantorConfig, consensus: Handle, queries: Handle) -> Self {
        let members = |roster| Arc::new(Members::new(config.network.clone(), roster));
        let phase = Phase {
            members: config
                .roster
                .as_ref()
                .filter(|roster| !roster.members.is_empty())
                .map(members),
            trouble: "it is reading its disk".into(),
            ..Phase::default()
        };
        Self {
            kept: Mutex::new(config.roster.clone()),
            config,
            consensus,
            queries,
            counters: Arc::default(),
            departures: Throttle::default(),
            phase: watch::Sender::new(phase),
            joining: Default::default(),
        }
    }

    /// Runs until an error that waiting cannot mend.
    pub async fn live(&self, disk: Arc<dyn Disk>) -> io::Error {
        if !self.was_removed() {
            let group = tokio::select! {
                biased;
                group = self.told_of_removal() => group,
                error = self.outlive_disks(disk) => return error,
            };
            self.retire(group).await;
        }
        self.set_trouble(REMOVED.into());
        std::future::pending().await
    }

    pub fn was_removed(&self) -> bool {
        self.kept.lock().as_ref().is_some_and(|roster| roster.members.is_empty())
    }

    async fn told_of_removal(&self) -> GroupId {
        let mut phases = self.phase.subscribe();
        let _ = phases.wait_for(|phase| phase.members.is_some()).await;
        let members = self.members().expect("only a grantor that retires forgets its members");
        let _ = members.removed.subscribe().wait_for(|removed| *removed).await;
        members.group
    }

    /// Leaves the group at once, and tries until the home records that.
    async fn retire(&self, group: GroupId) {
        let nobody = Roster { group, members: Vec::new() };
        *self.kept.lock() = Some(nobody.clone());
        self.set_trouble(REMOVED.into());
        let mut stored = self.store_roster(&nobody);
        self.phase.send_modify(|phase| phase.members = None);
        self.shut_down().await;
        while let Err(error) = stored {
            self.set_trouble(format!("{REMOVED} (it cannot record that: {error})"));
            sleep(REOPEN_AFTER).await;
            stored = self.store_roster(&nobody);
        }
    }

    async fn outlive_disks(&self, disk: Arc<dyn Disk>) -> io::Error {
        let (mut disk, mut vouched) = (Ok(disk), self.config.vouch);
        loop {
            let Err(error) = match disk {
                Ok(disk) => self.live_on(disk, &mut vouched).await,
                Err(error) => Err(error),
            };
            if error.kind() == ErrorKind::Unsupported {
                return error;
            }
            if let Some(&outvoted) = error.get_ref().and_then(|cause| cause.downcast_ref()) {
                self.stand_down(outvoted).await;
                return std::future::pending().await;
            }
            self.counters.disk_failures.add(1);
            self.set_trouble(format!(
                "it stores and acknowledges nothing ({error}); make room on its disk or repair \
                 it, and it resumes by itself"
            ));
            self.shut_down().await;
            sleep(REOPEN_AFTER).await;
            disk = (self.config.open_disk)();
        }
    }

    /// Stops answering at once, and tries until the data folder records why.
    async fn stand_down(&self, outvoted: Outvoted) {
        tracing::error!("this grantor has stopped: {outvoted}");
        self.phase.send_modify(|phase| phase.trouble = "it is stopping".into());
        self.shut_down().await;
        let record = async || {
            let (log, _) = Log::open((self.config.open_disk)()?).await?;
            log.save_outvoted(outvoted.0).await.and(log.store.close().await)
        };
        let say = |why| self.phase.send_modify(|it| (it.outvoted, it.trouble) = (true, why));
        while let Err(error) = record().await {
            say(format!("{outvoted} (it cannot record that: {error})"));
            sleep(REOPEN_AFTER).await;
        }
        say(outvoted.to_string());
    }

    /// Stops Raft and closes the disk.
    pub async fn shut_down(&self) {
        let Phase { log, replica, .. } = self.phase.borrow().clone();
        self.phase.send_modify(|phase| phase.replica = None);
        if let Some(replica) = replica {
            let _ = replica.raft.shutdown().await;
            replica.core.office.resign();
        }
        if let Some(log) = log {
            let _ = log.store.close().await;
        }
        self.phase.send_modify(|phase| phase.log = None);
    }

    /// Serves each connection until the listener ends.
    pub async fn accept(self: Arc<Self>, mut listener: Listener) {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = connections.join_next() => {
                    self.counters.connections_closed.add(1);
                }
                connection = listener.accept() => {
                    let Some(connection) = connection else { return };
                    let serial = self.counters.connections_opened.add(1);
                    let (node, remote) = (self.clone(), connection.remote);
                    connections.spawn(async move {
                        if let Err(error) = node.serve(connection, serial).await {
                            tracing::debug!(%remote, %error, "a connection has ended");
                        }
                    });
                }
            }
        }
    }

    pub fn replica(&self) -> Option<Arc<Replica>> {
        self.phase.borrow().replica.clone()
    }

    pub fn members(&self) -> Option<Arc<Members>> {
        self.phase.borrow().members.clone()
    }

    pub fn log(&self) -> Option<Log> {
        self.phase.borrow().log.clone()
    }

    pub fn roster(&self) -> Option<Roster> {
        self.kept.lock().clone()
    }

    pub fn status(&self) -> ReplicaStatus {
        let Phase { members, log, replica, trouble, outvoted } = self.phase.borrow().clone();
        let held_back = || ReplicaStatus {
            role: if members.is_some() { Role::Recovering } else { Role::Learner },
            term: log.and_then(|log| log.term().ok()).unwrap_or(0),
            applied: 0,
            leader: None,
            voters: Vec::new(),
            ledger_differs: outvoted,
            trouble: Some(trouble),
        };
        replica.map_or_else(held_back, |replica| replica.status())
    }

    pub fn stats(&self) -> GrantorStats {
        let (counters, replica) = (&self.counters, self.replica());
        let replica = replica.as_deref();
        GrantorStats {
            status: self.status(),
            in_majority: replica.is_some_and(|replica| replica.in_majority()),
            connections: counters.connections(),
            attached_runs: replica.map_or(0, |replica| replica.core.office.attached.count() as u64),
            leaders_total: counters.leaders.get(),
            entries_total: counters.entries.get(),
            log_bytes_total: counters.log_bytes.get(),
            commands_total: counters.commands.get(),
            refill_batches_total: counters.batches.get(),
            refill_reports_total: counters.reports.get(),
            advances_total: counters.advances.get(),
            parked: replica.map_or(0, |replica| replica.core.office.parked() as u64),
            queries_total: counters.queries.get(),
            no_majority_total: counters.no_majority.get(),
            snapshots_taken_total: counters.snapshots_taken.get(),
            snapshots_received_total: counters.snapshots_received.get(),
            recoveries_total: counters.recoveries.get(),
            disk_failures_total: counters.disk_failures.get(),
            digest_agreed_at: replica.map_or(0, |replica| replica.core.digests.agreed_at()),
            ledger: replica.map(|replica| replica.core.state.read().ledger.totals()),
        }
    }

    pub fn set_trouble(&self, trouble: String) {
        // Connections watch the phase for its replica, and need not wake for this.
        self.phase.send_if_modified(|phase| {
            if phase.trouble != trouble {
                tracing::warn!("this grantor is not at work: {trouble}");
                phase.trouble = trouble;
            }
            false
        });
    }

    /// Makes this grantor a member of `roster`'s group, for good.
    pub fn join(&self, roster: &Roster) -> io::Result<()> {
        match self.members() {
            Some(members) if members.group == roster.group => Ok(()),
            Some(members) => Err(io::Error::new(
                ErrorKind::Unsupported,
                format!(
                    "this grantor belongs to the group {}, not to {}; use a new home for a new group",
                    members.group, roster.group
                ),
            )),
            None if self.was_removed() => Err(io::Error::other(REMOVED)),
            None => {
                self.store_roster(roster)?;
                let members = Arc::new(Members::new(self.config.network.clone(), roster));
                self.phase.send_modify(|phase| phase.members = Some(members));
                Ok(())
            }
        }
    }

    /// Stores `roster` if it is new. A failure is tried again at the next call.
    pub fn keep_roster(&self, roster: &Roster) {
        if self.roster().as_ref() != Some(roster)
            && let Err(error) = self.store_roster(roster)
        {
            tracing::warn!(%error, "cannot store the group's members");
        }
    }

    fn store_roster(&self, roster: &Roster) -> io::Result<()> {
        (self.config.save_roster)(roster)?;
        *self.kept.lock() = Some(roster.clone());
        Ok(())
    }

    async fn live_on(&self, disk: Arc<dyn Disk>, vouched: &mut bool) -> io::Result<Infallible> {
        let (mut log, condition) = Log::open(disk).await?;
        if let Condition::Damaged(how) = &condition {
            tracing::error!("the grantor's data is damaged, and was set aside: {how}");
        }
        if let Some(position) = log.outvoted_at()? {
            let _ = log.store.close().await;
            return Err(io::Error::other(Outvoted(position)));
        }
        let members = self.find_group(&log).await?;
        let trust = rule::at_start(log.last().is_none(), log.witnessed(), std::mem::take(vouched));
        if trust == Trust::Recovering {
            recovery::recover(self, &members, &mut log, &condition).await?;
            self.counters.recoveries.add(1);
        }
        log.take_as_voted(0, members.me()).await?;
        log.witness().await?;
        let replica = Replica::start(self, members, log, trust).await?;
        self.phase.send_modify(|phase| phase.replica = Some(replica.clone()));
        Err(replica.run(self).await)
    }

    /// The group that the disk or the home names, or else the one that the founder brings.
    async fn find_group(&self, log: &Log) -> io::Result<Arc<Members>> {
        let joining = self.joining.lock().await;
        self.phase.send_modify(|phase| phase.log = Some(log.clone()));
        if let (Some(head), Some(membership)) = (log.head()?, log.outline()?.memberships.pop()) {
            self.join(&head.roster())?;
            self.members().inspect(|members| members.learn(raft::nodes(&membership)));
        }
        drop(joining);
        let mut phases = self.phase.subscribe();
        loop {
            if let Some(members) = self.members() {
                return Ok(members);
            }
            self.set_trouble(match self.config.founder {
                Some(founder) => format!(
                    "it belongs to no group yet; run `countdown grantor init` or `countdown \
                     grantor add` on the device {founder}"
                ),
                None => "it belongs to no group; start it with `--founder KEY`".into(),
            });
            let _ = phases.changed().await;
            log.store.check()?;
        }
    }

    async fn serve(self: Arc<Self>, mut connection: Connection, serial: u64) -> io::Result<()> {
        match timeout(HELLO_LIMIT, connection.reader.message()).await?? {
            Hello::Replica => {
                let (mut task, consensus) = (JoinSet::new(), self.consensus.clone());
                let serve = async move { members::server::serve(&self, connection).await };
                task.spawn_on(serve, &consensus);
                task.join_next().await.expect("the set has a task")?
            }
            Hello::Device { .. } if self.counters.connections() > limits::CONNECTIONS as u64 => {
                let why = Refusal::over_limit("connections to a grantor", limits::CONNECTIONS);
                let refusal = Refusal::Unavailable(why.to_string());
                connection.writer.send(&FromGrantor::Closing(refusal)).await
            }
            Hello::Device { group, seen } => {
                devices::serve(&self, connection, serial, group, seen).await
            }
        }
    }
}
