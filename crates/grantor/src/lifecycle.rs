//! A grantor from start to stop: waiting for a group, recovering, working, and reopening its disk.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use countdown_model::GroupId;
use countdown_model::group::Roster;
use countdown_storage::{Condition, Disk};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::digest::Outvoted;
use crate::members::Members;
use crate::node::{Node, REMOVED};
use crate::raft::{self, log::Log};
use crate::recovery::{self, rule, rule::Trust};
use crate::replica::Replica;

const RETRY_DISK_AFTER: Duration = Duration::from_millis(500);

impl Node {
    /// Runs until an error that waiting cannot mend.
    pub async fn run_until_fatal(self: &Arc<Self>, disk: Arc<dyn Disk>) -> io::Error {
        if !self.was_removed() {
            let group = tokio::select! {
                biased;
                group = self.told_of_removal() => group,
                error = self.run_across_disk_failures(disk) => return error,
            };
            self.retire(group).await;
        }
        self.set_trouble(REMOVED.into());
        std::future::pending().await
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
        self.hold_roster(nobody.clone());
        self.set_trouble(REMOVED.into());
        let mut stored = self.store_roster(&nobody);
        self.phase.send_modify(|phase| phase.members = None);
        self.shut_down().await;
        while let Err(error) = stored {
            self.set_trouble(format!("{REMOVED} (it cannot record that: {error})"));
            sleep(RETRY_DISK_AFTER).await;
            stored = self.store_roster(&nobody);
        }
    }

    async fn run_across_disk_failures(self: &Arc<Self>, disk: Arc<dyn Disk>) -> io::Error {
        let (mut disk, mut vouched) = (Ok(disk), self.config.vouch);
        loop {
            let ended = match disk {
                Ok(disk) => self.run_on_disk(disk, &mut vouched).await,
                Err(error) => Err(error),
            };
            let Err(error) = ended else {
                self.set_trouble(recovery::SUPERSEDED.into());
                self.shut_down().await;
                disk = (self.config.open_disk)();
                continue;
            };
            if error.kind() == ErrorKind::Unsupported {
                return error;
            }
            if let Some(&outvoted) = error.get_ref().and_then(|cause| cause.downcast_ref()) {
                self.stop_as_outvoted(outvoted).await;
                return std::future::pending().await;
            }
            self.counters.disk_failures.add(1);
            self.set_trouble(format!(
                "it stores and acknowledges nothing ({error}); make room on its disk or repair \
                 it, and it resumes by itself"
            ));
            self.shut_down().await;
            sleep(RETRY_DISK_AFTER).await;
            disk = (self.config.open_disk)();
        }
    }

    /// Stops answering at once, and tries until the data folder records why.
    async fn stop_as_outvoted(&self, outvoted: Outvoted) {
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
            sleep(RETRY_DISK_AFTER).await;
        }
        say(outvoted.to_string());
    }

    /// Works until the disk fails, or until it turns out that the home has moved on without it.
    async fn run_on_disk(
        self: &Arc<Self>,
        disk: Arc<dyn Disk>,
        vouched: &mut bool,
    ) -> io::Result<()> {
        let (log, condition) = Log::open(disk).await?;
        if let Condition::Damaged(how) = &condition {
            tracing::error!("the grantor's data is damaged, and was set aside: {how}");
        }
        if let Some(position) = log.outvoted_at()? {
            let _ = log.store.close().await;
            return Err(io::Error::other(Outvoted(position)));
        }
        // A write for another grantor or for the founder fails where `work_on` cannot see it.
        let store = log.store.clone();
        tokio::select! {
            biased;
            ended = self.work_on(log, &condition, vouched) => ended,
            error = store.failed() => Err(error),
        }
    }

    async fn work_on(
        self: &Arc<Self>,
        mut log: Log,
        condition: &Condition,
        vouched: &mut bool,
    ) -> io::Result<()> {
        let members = self.find_group(&log).await?;
        let (me, empty) = (members.me(), log.last().is_none());
        let current = log.starts().is_current(me);
        let asks_to_vouch = std::mem::take(vouched);
        let vouched = asks_to_vouch && (self.config.witness_gone || log.last_witness_is_gone()?);
        let is_believed = log.last_witness()?.is_believed(log.has_only_the_voter(me)?);
        let mut trust = rule::at_start(empty, log.witnessed() && is_believed, current, vouched);
        if trust == Trust::Recovering {
            trust = recovery::recover(self, &members, &mut log, condition, asks_to_vouch).await?;
            self.counters.recoveries.add(1);
        }
        if trust == Trust::Vouched {
            log.change_starts(|starts| starts.vouch(me)).await?;
        }
        log.take_as_voted(0, me).await?;
        log.witness().await?;
        let replica = Replica::start(&self.config, &self.counters, members, log, trust).await?;
        self.phase.send_modify(|phase| phase.replica = Some(replica.clone()));
        let mut storing = JoinSet::new();
        let rosters = replica.core.roster.subscribe();
        storing.spawn_on(self.clone().store_rosters(rosters), &self.threads.roster);
        tokio::select! {
            biased;
            () = replica.log.superseded(me) => Ok(()),
            error = replica.run_tasks(&self.config, &self.threads) => Err(error),
        }
    }

    /// The group that the disk or the home names, or else the one that the founder brings.
    async fn find_group(&self, log: &Log) -> io::Result<Arc<Members>> {
        let joining = self.joining.lock().await;
        self.phase.send_modify(|phase| phase.log = Some(log.clone()));
        if let (Some(head), Some(membership)) =
            (log.head()?, log.member_history()?.memberships.pop())
        {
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
        }
    }

    /// Stores each roster at once: after the loss of the data folder, nothing else here names the
    /// newest member. Never returns.
    async fn store_rosters(self: Arc<Self>, mut rosters: watch::Receiver<Roster>) {
        loop {
            let roster = rosters.borrow_and_update().clone();
            self.keep_roster(&roster);
            let _ = timeout(RETRY_DISK_AFTER, rosters.changed()).await;
        }
    }
}
