//! A trusted replica at work: Raft, and the loops around it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::group::{ReplicaStatus, Role};
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::detector::Detector;
use crate::members::Members;
use crate::node::Node;
use crate::office::Office;
use crate::queries::Queries;
use crate::raft::log::{Log, load_state};
use crate::raft::machine::{Core, Machine};
use crate::raft::network::Dialer;
use crate::raft::{self, Raft};
use crate::reads::Rounds;
use crate::recovery::rule::Trust;

const CHECK_SNAPSHOT_EVERY: Duration = Duration::from_millis(100);

pub struct Replica {
    pub raft: Raft,
    pub log: Log,
    pub core: Arc<Core>,
    pub members: Arc<Members>,
    pub queries: Queries,
    pub rounds: Rounds,
    pub leader: watch::Sender<Option<Leader>>,
    pub detector: Mutex<Detector>,
    /// The detector may now want a campaign sooner.
    pub alarm: Notify,
    /// An operator's word holds until the group has formed again.
    vouched: AtomicBool,
}

/// The leader that this replica last accepted. It may have died since.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Leader {
    pub device: DeviceId,
    pub term: u64,
}

impl Replica {
    /// Loads the snapshot, applies what is known to be committed, and starts Raft.
    pub async fn start(
        node: &Node,
        members: Arc<Members>,
        log: Log,
        trust: Trust,
    ) -> io::Result<Arc<Self>> {
        let snapshot = log.store.snapshot().ok_or_else(|| io::Error::other("the disk is empty"))?;
        let state = load_state(&snapshot).await?;
        let core = Arc::new(Core {
            position: watch::Sender::new(state.position()),
            roster: watch::Sender::new(state.head.roster()),
            state: RwLock::new(state),
            backlog: 0.into(),
            office: Office::new(node.config.clock, node.counters.clone()),
            counters: node.counters.clone(),
            digests: Default::default(),
            unreadable: Mutex::new(None),
        });
        let machine = Machine { core: core.clone(), log: log.clone() };
        let dialer = Dialer(members.clone());
        let raft = Raft::new(members.me(), raft::config(), dialer, log.clone(), machine).await;
        Ok(Arc::new(Self {
            raft: raft.map_err(|fatal| core.cause(io::Error::other(fatal)))?,
            log,
            core,
            members,
            queries: Queries::default(),
            rounds: Rounds::default(),
            leader: watch::Sender::new(None),
            detector: Mutex::new(Detector::new(Instant::now())),
            alarm: Notify::new(),
            vouched: (trust == Trust::Vouched).into(),
        }))
    }

    /// Works until Raft stops, as it does when the disk fails, and says why.
    pub async fn run(self: &Arc<Self>, node: &Node) -> io::Error {
        let mut tasks = JoinSet::new();
        macro_rules! spawn {
            (|$this:ident| $work:expr) => {
                let $this = self.clone();
                tasks.spawn(async move { $work.await });
            };
        }
        spawn!(|this| this.send_beacons());
        spawn!(|this| this.campaign_when_leaderless());
        spawn!(|this| this.hold_office_while_leading());
        spawn!(|this| this.send_relayed());
        spawn!(|this| this.run_read_rounds());
        let this = self.clone();
        tasks.spawn_on(async move { this.queries.run(&this.core.state).await }, &node.queries);
        tokio::select! {
            biased;
            error = self.follow_raft() => self.core.cause(error),
            error = self.check_digests(node.config.digest_every) => error,
            ended = tasks.join_next() => {
                self.core.cause(io::Error::other(format!("a task has ended: {ended:?}")))
            }
            never = self.take_snapshots(node.config.snapshot_bytes) => never,
            never = self.tend_members(node) => never,
        }
    }

    pub fn term(&self) -> u64 {
        self.raft.metrics().borrow_watched().current_term
    }

    pub fn is_leader(&self) -> bool {
        self.leader.borrow().is_some_and(|leader| leader.device == self.members.me())
    }

    pub fn in_majority(&self) -> bool {
        self.detector.lock().in_majority(Instant::now())
    }

    pub fn trust(&self) -> Trust {
        if self.vouched.load(Relaxed) { Trust::Vouched } else { Trust::Proven }
    }

    pub fn end_vouching(&self) {
        self.vouched.store(false, Relaxed);
    }

    /// How long to wait before asking the leader again.
    pub fn retry_pause(&self) -> Duration {
        Duration::from_millis(if self.in_majority() { 5 } else { 50 })
    }

    pub fn status(&self) -> ReplicaStatus {
        let state = self.raft.metrics().borrow_watched().state;
        let role = match state {
            ServerState::Leader => Role::Leader,
            ServerState::Follower => Role::Follower,
            ServerState::Candidate => Role::Candidate,
            ServerState::Learner | ServerState::Shutdown => Role::Learner,
        };
        let in_majority = self.in_majority();
        let trouble = "it hears no majority; start the other grantors or mend the network, \
                       or stop this one if it was removed; if all those that it knows were \
                       replaced, name it in `countdown grantor add`";
        let voters = self.raft.metrics().borrow_watched().membership_config.voter_ids().collect();
        let difference = self.core.digests.trouble();
        ReplicaStatus {
            role,
            term: self.term(),
            applied: *self.core.position.borrow(),
            leader: self.leader.borrow().filter(|_| in_majority).map(|leader| leader.device),
            voters,
            ledger_differs: difference.is_some(),
            trouble: difference.or((!in_majority).then(|| trouble.into())),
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

    /// Keeps the log back to the snapshot before the newest, for members that lag a little.
    async fn take_snapshots(&self, least_bytes: u64) -> io::Error {
        loop {
            sleep(CHECK_SNAPSHOT_EVERY).await;
            let Some(snapshot) = self.log.store.snapshot() else { continue };
            let (position, length) = (snapshot.info().index, snapshot.info().length);
            // A large ledger is not rewritten for a little log.
            let is_due = self.core.backlog.load(Relaxed) >= least_bytes.max(length / 2);
            if is_due && self.core.state.read().ledger.is_upgraded() {
                let _ = self.raft.trigger().purge_log(position).await;
                let _ = self.raft.trigger().snapshot().await;
            }
        }
    }
}
