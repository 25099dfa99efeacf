//! A trusted replica: Raft, and the state that the loops around it share.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::group::{Leader, ReplicaStatus, Role};
use countdown_model::{DeviceId, Position, Refusal};
use countdown_wire::Identity;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use crate::access::{Required, judge};
use crate::checks::applied::Applied;
use crate::checks::waiting::{VersionRounds, WaitingChecks};
use crate::config::GrantorConfig;
use crate::detector::Detector;
use crate::lanes::{KINDS, Lanes, Places};
use crate::members::{Members, RETRY};
use crate::office::Office;
use crate::queries::Queries;
use crate::raft::log::{Log, load_state};
use crate::raft::machine::{Core, Machine};
use crate::raft::network::Dialer;
use crate::raft::{self, Types};
use crate::recovery::rule::Trust;
use crate::stats::Counters;
use crate::subscribers::Subscribers;

const STALLED: &str = "it cannot commit, so it gives way to any grantor that can be elected; check \
                       the grantors' disks and the network between them";

const DISK_HANGS: &str = "its disk has not finished a write for 5 s, so it helps to commit nothing; \
                          check that disk";
const DISK_LIMIT: Duration = Duration::from_secs(5);

pub struct Replica {
    pub raft: openraft::Raft<Types, Machine>,
    pub log: Log,
    pub core: Arc<Core>,
    pub members: Arc<Members>,
    pub identity: Option<Identity>,
    pub queries: Queries,
    pub checks: WaitingChecks,
    pub subscribers: Subscribers,
    /// Milliseconds since 1970. Only for dates that people read.
    pub clock: fn() -> u64,
    pub rounds: ReadRounds,
    pub version_rounds: VersionRounds,
    /// Of the commands that wait for a place at the leader, by their kind.
    pub lanes: [Lanes; KINDS],
    /// While this replica leads. The link to any other leader has its own.
    pub places: Places,
    pub leader: watch::Sender<Option<Leader>>,
    pub detector: Arc<Mutex<Detector>>,
    /// The detector may now want a campaign sooner.
    pub alarm: Notify,
    /// The term in which this replica has begun to hand over the lead.
    pub handing_over: Mutex<Option<u64>>,
    /// The term in which it leads, hears a majority, and yet commits nothing.
    stalled: Mutex<Option<u64>>,
    /// An operator's word holds until the group has formed again.
    vouched: AtomicBool,
}

/// Numbers the requests to catch up. A round answers those that were made before it began.
#[derive(Default)]
pub struct ReadRounds {
    pub asked: watch::Sender<u64>,
    /// The last request answered, and the position that it must wait for.
    pub answered: watch::Sender<(u64, Position)>,
    /// The oldest committed position that this replica has heard of and not applied, and since when.
    pub awaited: Mutex<Option<(Position, Instant)>>,
}

impl Replica {
    /// Loads the snapshot, applies what is known to be committed, and starts Raft.
    pub async fn start(
        config: &GrantorConfig,
        counters: &Arc<Counters>,
        members: Arc<Members>,
        log: Log,
        trust: Trust,
    ) -> io::Result<Arc<Self>> {
        let snapshot = log.store.snapshot().ok_or_else(|| io::Error::other("the disk is empty"))?;
        let state = load_state(&snapshot).await?;
        let core = Arc::new(Core {
            position: watch::Sender::new(state.position()),
            applied: Mutex::new(Applied::of(&state, state.position())),
            roster: watch::Sender::new(state.head.roster()),
            required: watch::Sender::new((state.ledger.required_release(), state.position())),
            state: RwLock::new(state),
            backlog: Mutex::default(),
            office: Office::new(
                config.clock,
                config.network.clone(),
                config.merging,
                counters.clone(),
            ),
            counters: counters.clone(),
            digests: Default::default(),
            unreadable: Mutex::new(None),
        });
        let machine = Machine { core: core.clone(), log: log.clone() };
        let detector = Arc::new(Mutex::new(Detector::new(Instant::now())));
        let dialer = Dialer {
            members: members.clone(),
            detector: detector.clone(),
            log: log.clone(),
            ballot: Arc::default(),
            last_command: core.office.last_command.clone(),
        };
        let raft =
            openraft::Raft::new(members.me(), raft::config(), dialer, log.clone(), machine).await;
        Ok(Arc::new(Self {
            raft: raft.map_err(|fatal| core.cause(io::Error::other(fatal)))?,
            log,
            core,
            members,
            identity: config.identity.clone(),
            queries: Queries::default(),
            checks: WaitingChecks::new(Instant::now()),
            subscribers: Subscribers::default(),
            clock: config.clock,
            rounds: ReadRounds::default(),
            version_rounds: VersionRounds::default(),
            lanes: Default::default(),
            places: Places::default(),
            leader: watch::Sender::new(None),
            detector,
            handing_over: Mutex::default(),
            stalled: Mutex::default(),
            alarm: Notify::new(),
            vouched: (trust == Trust::Vouched).into(),
        }))
    }

    pub fn term(&self) -> u64 {
        self.raft.metrics().borrow_watched().current_term
    }

    pub fn is_leader(&self) -> bool {
        self.leader.borrow().is_some_and(|leader| leader.device == self.members.me())
    }

    /// Whether `device` has the admission that it needs, by what this replica has applied.
    pub fn judge(&self, device: DeviceId, need: Required) -> Result<(), Refusal> {
        judge(self.core.applied().admissions.of(device), need)
    }

    pub fn in_majority(&self) -> bool {
        self.detector.lock().in_majority(Instant::now())
    }

    pub fn disk_hangs(&self) -> bool {
        self.log.write_owed_for() >= DISK_LIMIT
    }

    pub fn note_stall(&self, term: Option<u64>) {
        if std::mem::replace(&mut *self.stalled.lock(), term) != term && term.is_some() {
            tracing::error!("this grantor has stalled as the leader: {STALLED}");
        }
    }

    pub fn trust(&self) -> Trust {
        if self.vouched.load(Relaxed) { Trust::Vouched } else { Trust::Proven }
    }

    pub fn end_vouching(&self) {
        self.vouched.store(false, Relaxed);
    }

    /// Repeats `ask` until it is answered, and starts over at each change of leader.
    pub async fn ask_leader<T, F>(&self, ask: impl Fn(DeviceId) -> F) -> T
    where
        F: Future<Output = Option<T>>,
    {
        let mut leaders = self.leader.subscribe();
        loop {
            let leader = leaders.borrow_and_update().map(|leader| leader.device);
            let until_answered = async {
                let Some(leader) = leader else { return std::future::pending().await };
                let mut retry = RETRY;
                loop {
                    match ask(leader).await {
                        Some(answer) => return answer,
                        None => sleep(retry.next_delay()).await,
                    }
                }
            };
            tokio::select! {
                biased;
                answer = until_answered => return answer,
                _ = leaders.changed() => {}
            }
        }
    }

    pub fn status(&self) -> ReplicaStatus {
        // Read together, or a deposed leader could claim its successor's term.
        let (state, term) = {
            let metrics = self.raft.metrics();
            let now = metrics.borrow_watched();
            (now.state, now.current_term)
        };
        // Raft calls it the leader until it has stored its next vote, which a hung disk prevents.
        let has_handed_over = state.is_leader() && *self.handing_over.lock() == Some(term);
        let leader = match has_handed_over {
            true => self.detector.lock().leader().filter(|it| *it != self.members.me()),
            false => self.leader.borrow().map(|leader| leader.device),
        };
        let role = match state {
            ServerState::Leader if has_handed_over => Role::Follower,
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
        let stalled = role == Role::Leader && *self.stalled.lock() == Some(term);
        ReplicaStatus {
            release: countdown_model::Release::THIS,
            format: Some(self.core.applied().format),
            newest_format: countdown_ledger::FORMAT,
            required: self.core.required.borrow().0,
            role,
            term,
            applied: *self.core.position.borrow(),
            leader: leader.filter(|_| in_majority),
            voters,
            mergers: self.core.office.traffic().0,
            ledger_differs: difference.is_some(),
            stalled,
            trouble: difference
                .or(self.disk_hangs().then(|| DISK_HANGS.into()))
                .or(stalled.then(|| STALLED.into()))
                .or((!in_majority).then(|| trouble.into()))
                .or(self.log.snapshot_trouble()),
        }
    }
}
