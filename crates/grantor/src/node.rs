//! What all tasks of one grantor share, in every phase of its life.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use countdown_model::DeviceId;
use countdown_model::group::{ReplicaStatus, Role, Roster};
use countdown_wire::Throttle;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::config::GrantorConfig;
use crate::contacts::ContactBook;
use crate::device_memory::DeviceMemory;
use crate::members::Members;
use crate::occupancy::Occupancy;
use crate::raft::log::Log;
use crate::replica::Replica;
use crate::stats::{Counters, GrantorStats};

/// What a grantor says of itself once it has been told of its tombstone.
pub const REMOVED: &str = "it was removed from its group and never takes part again; stop it, and \
                           delete its home. If a device of the group uses that home too, first \
                           give its roles to another";

pub struct Node {
    pub config: GrantorConfig,
    pub threads: Threads,
    pub counters: Arc<Counters>,
    /// For closing the connections of devices that have hung up.
    pub departures: Throttle,
    /// How many connections for calls each other grantor has open to this one.
    pub callers: Mutex<BTreeMap<DeviceId, usize>>,
    pub occupancy: Occupancy,
    pub device_memory: DeviceMemory,
    pub contacts: ContactBook,
    pub phase: watch::Sender<Phase>,
    /// Held while the founder changes which group this grantor belongs to.
    pub joining: tokio::sync::Mutex<()>,
    /// The roster as last stored in the home. One with no members means that this grantor was
    /// removed, which must outlast the data folder.
    kept: Mutex<Option<Roster>>,
    /// Held while a roster is stored.
    storing: Mutex<()>,
}

/// Work that must not queue behind devices' connections, nor they behind it.
pub struct Threads {
    /// Tells grantors that the others are alive, watches their sockets and runs rounds of checks. It
    /// never waits for the ledger, so no amount of work looks like a failure.
    pub beacons: Handle,
    /// Raft, the ledger and the other grantors' calls.
    pub consensus: Handle,
    /// These three answer [queries](crate::queries).
    pub look_ups: Handle,
    pub pages: Handle,
    pub routes: Vec<Handle>,
    /// Batches that had to wait for the allocator.
    pub batches: Handle,
    /// Stores each new roster in the home, whose disk may hang.
    pub roster: Handle,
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
    /// The founder has vouched for `log`, as that of a sole voter.
    pub has_founders_word: bool,
}

impl Node {
    pub fn new(config: GrantorConfig, threads: Threads) -> Self {
        let members = |roster| Members::new(config.network.clone(), &threads.beacons, roster);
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
            contacts: ContactBook::new(config.clock),
            kept: Mutex::new(config.roster.clone()),
            storing: Mutex::default(),
            occupancy: Occupancy::new(config.connections),
            config,
            threads,
            counters: Arc::default(),
            departures: Throttle::default(),
            callers: Mutex::default(),
            device_memory: DeviceMemory::default(),
            phase: watch::Sender::new(phase),
            joining: Default::default(),
        }
    }

    pub fn was_removed(&self) -> bool {
        self.kept.lock().as_ref().is_some_and(|roster| roster.members.is_empty())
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
        self.phase.send_modify(|phase| (phase.log, phase.has_founders_word) = (None, false));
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
        let Phase { members, log, replica, trouble, outvoted, .. } = self.phase.borrow().clone();
        let held_back = || ReplicaStatus {
            release: countdown_model::Release::THIS,
            format: None,
            newest_format: countdown_ledger::FORMAT,
            required: None,
            role: if members.is_some() { Role::Recovering } else { Role::Learner },
            term: log.and_then(|log| log.term().ok()).unwrap_or(0),
            applied: 0,
            leader: None,
            voters: Vec::new(),
            mergers: Vec::new(),
            ledger_differs: outvoted,
            stalled: false,
            trouble: Some(trouble),
        };
        replica.map_or_else(held_back, |replica| replica.status())
    }

    pub fn stats(&self) -> GrantorStats {
        let (counters, replica) = (&self.counters, self.replica());
        let replica = replica.as_deref();
        let (mergers, gap) =
            replica.map(|replica| replica.core.office.traffic()).unwrap_or_default();
        GrantorStats {
            status: self.status(),
            in_majority: replica.is_some_and(|it| it.in_majority() && !it.disk_hangs()),
            connections: counters.connections(),
            attached_runs: replica.map_or(0, |replica| replica.core.office.attached.count() as u64),
            leaders_total: counters.leaders.get(),
            entries_total: counters.entries.get(),
            log_bytes_total: counters.log_bytes.get(),
            commands_total: counters.commands.get(),
            refill_batches_total: counters.batches.get(),
            merged_batches_total: counters.merged_batches.get(),
            mergers: mergers.len() as u64,
            batch_gap_us: gap.as_micros() as u64,
            refill_reports_total: counters.reports.get(),
            advances_total: counters.advances.get(),
            parked: replica.map_or(0, |replica| replica.core.office.parked() as u64),
            checks_total: counters.checks.get(),
            declined_checks_total: counters.declined_checks.get(),
            check_rounds_total: counters.check_rounds.get(),
            check_gap_us: replica.map_or(0, |replica| replica.checks.gap().as_micros() as u64),
            queries_total: counters.queries.get(),
            no_majority_total: counters.no_majority.get(),
            overloaded_total: counters.overloaded.get(),
            stalls_total: countdown_host::stalls::count(),
            snapshots_taken_total: counters.snapshots_taken.get(),
            snapshots_received_total: counters.snapshots_received.get(),
            recoveries_total: counters.recoveries.get(),
            disk_failures_total: counters.disk_failures.get(),
            digest_agreed_at: replica.map_or(0, |replica| replica.core.digests.agreed_at()),
            troubled_watches: replica
                .map_or(0, |it| it.core.state.read().ledger.troubled_watches()),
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
                let members =
                    Members::new(self.config.network.clone(), &self.threads.beacons, roster);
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

    pub fn store_roster(&self, roster: &Roster) -> io::Result<()> {
        let _turn = self.storing.lock();
        // A roster that was on its way must not replace the record of a removal.
        if roster.members.is_empty() || !self.was_removed() {
            (self.config.save_roster)(roster)?;
            self.hold_roster(roster.clone());
        }
        Ok(())
    }

    /// Goes by `roster` from now on, stored or not.
    pub fn hold_roster(&self, roster: Roster) {
        let mut kept = self.kept.lock();
        let stays = |device| roster.members.iter().any(|it| it.device == device);
        // A grantor that leaves takes its record of contacts along.
        if !kept.iter().flat_map(|it| &it.members).all(|it| stays(it.device)) {
            self.contacts.note_lapse();
        }
        *kept = Some(roster);
    }
}
