//! A device's link to its grantor group: the handles, and the sockets behind them.
//!
//! [`countdown_link`] decides whom to dial and ask. Calls are repeated when it moves to another
//! grantor; request ids make that safe.

mod detour;
mod dial;
mod driver;
mod findings;
mod followed;
mod following;
mod memory;
mod merger;
mod neighbour;
mod shared;

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use countdown_model::check::Check;
use countdown_model::command::{Command, Done, RequestId, RequestName};
use countdown_model::group::{Call, Endpoint, ReplicaStatus, Reply, Roster};
use countdown_model::query::{Answer, Query};
use countdown_model::refill::Batch;
use countdown_model::{DeviceId, Position, Refusal, Release, RunId};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};

use self::shared::Shared;
pub use self::shared::{GroupStore, RefillEvent};
use crate::{Connection, Network};
use driver::{Driver, Work};
pub use findings::{open_finding, sign_finding};
pub use following::Subscription;
use merger::Merger;
pub use neighbour::sign_routes;

/// Well below the number of results that the ledger remembers for each issuer.
const CALLS_IN_FLIGHT: usize = 256;
const STATUS_LIMIT: Duration = Duration::from_secs(2);

/// A device's link to its grantor group. Clones share its connections.
#[derive(Clone)]
pub struct Group(Arc<Handle>);

/// One run's channel for refills.
pub struct RefillLink {
    group: Group,
    events: mpsc::UnboundedReceiver<RefillEvent>,
}

struct Handle {
    shared: Arc<Shared>,
    /// The driver starts on first use, and stops when the last handle is dropped.
    work: OnceLock<mpsc::UnboundedSender<Work>>,
    in_flight: Semaphore,
}

impl Group {
    /// A link that knows only `roster`, and stores nothing.
    pub fn new(network: Arc<dyn Network>, roster: Roster) -> Self {
        Self::over(network, roster, 0, None, None)
    }

    /// A link that refuses the group if its log ends before `seen`. Once used it stays connected,
    /// so that it hears when grantors move.
    pub fn remembering(
        network: Arc<dyn Network>,
        roster: Roster,
        seen: Position,
        store: Box<dyn GroupStore>,
    ) -> Self {
        Self::over(network, roster, seen, Some(store), None)
    }

    /// Says who led when the device last heard, so that its first dial goes to another grantor.
    /// A wrong guess costs the leader one connection.
    pub fn led_by(self, leader: Option<DeviceId>) -> Self {
        *self.0.shared.leader.lock() = leader;
        self
    }

    /// Says whether this link's questions lead up to a command that ends access. They then dial ahead
    /// of a crowd, as that command would.
    pub fn set_ends_access(&self, ends_access: bool) {
        self.0.shared.ends_access.store(ends_access, Relaxed);
    }

    /// A link with connections of its own, which goes by the members that this one hears of.
    pub fn another_link(&self) -> Self {
        let first = Some(self.0.shared.clone());
        Self::over(self.network().clone(), self.roster(), 0, None, first).led_by(self.leader())
    }

    /// The leader, as last heard.
    pub fn leader(&self) -> Option<DeviceId> {
        *self.0.shared.leader.lock()
    }

    /// The oldest release that the group works with, as last heard.
    pub fn required_release(&self) -> watch::Receiver<Option<Release>> {
        self.0.shared.required.subscribe()
    }

    /// The network that this device uses.
    pub fn network(&self) -> &Arc<dyn Network> {
        &self.0.shared.network
    }

    /// The group's members, as last heard.
    pub fn roster(&self) -> Roster {
        self.0.shared.roster.lock().clone()
    }

    /// The latest position that the device had seen when it made this link.
    pub fn seen_at_start(&self) -> Position {
        self.0.shared.seen_at_start
    }

    /// The refusal for work that has waited too long for the grantors.
    pub fn why_late(&self) -> Refusal {
        if self.is_cut_off() { Refusal::NoMajority } else { Refusal::Overloaded }
    }

    /// `deadline`, or a later one while the path to the grantors has a full queue.
    pub fn extend(&self, deadline: Instant) -> Instant {
        self.0.shared.grace.lock().extend(deadline.into_std()).into()
    }

    /// Whether this device reaches no majority of the grantors. One that is only slow counts as reached.
    pub fn is_cut_off(&self) -> bool {
        self.0.shared.cut_off_at.lock().is_some_and(|at| at <= Instant::now())
    }

    /// Applies `command` at most once. After a refusal that [is undecided](Refusal::is_undecided) it
    /// may yet take effect.
    pub async fn command(&self, command: Command) -> Result<Done, Refusal> {
        self.send_command(0, command).await
    }

    /// Like [`Self::command`], under a name by which it can be revoked.
    pub async fn named_command(
        &self,
        name: RequestName,
        command: Command,
    ) -> Result<Done, Refusal> {
        self.send_command(name.0.get(), command).await
    }

    async fn send_command(&self, nonce: u64, command: Command) -> Result<Done, Refusal> {
        // The driver fills in the rest of the id when it first sends the call.
        match self.call(Call::Command(RequestId { floor: 0, nonce }, command)).await? {
            Reply::Done(done) => Ok(done),
            _ => Err(mismatched()),
        }
    }

    /// Asks the ledger.
    pub async fn query(&self, query: Query) -> Result<Answer, Refusal> {
        match self.call(Call::Query(query)).await? {
            Reply::Answer(answer) => Ok(answer),
            _ => Err(mismatched()),
        }
    }

    /// Makes any call, retrying for a few seconds while there is no majority.
    pub async fn call(&self, call: Call) -> Result<Reply, Refusal> {
        let queued = (self.0.in_flight.available_permits() == 0).then(Instant::now);
        let _slot = self.0.in_flight.acquire().await;
        let (reply, replied) = oneshot::channel();
        self.submit(Work::Call { call, queued, reply });
        replied.await.unwrap_or(Err(Refusal::NoMajority))
    }

    /// Fails unless the group answers this device, and commits. A query alone needs no disk.
    pub async fn check_health(&self) -> Result<(), Refusal> {
        self.query(Query::Myself).await?;
        match self.call(Call::Status).await? {
            Reply::Status(ReplicaStatus { leader: Some(_), .. }) => Ok(()),
            Reply::Status(ReplicaStatus { trouble: Some(why), .. }) => {
                Err(Refusal::Unavailable(format!("a grantor has no working majority: {why}")))
            }
            _ => Err(Refusal::NoMajority),
        }
    }

    /// What one grantor says of itself, over a connection of its own.
    pub async fn status_of(&self, member: &Endpoint) -> Result<ReplicaStatus, Refusal> {
        match self.call_on(member, Call::Status).await? {
            Reply::Status(status) => Ok(status),
            _ => Err(dial::unreachable(member, &io::ErrorKind::InvalidData.into())),
        }
    }

    /// The same for any call that a grantor answers by itself.
    pub async fn call_on(&self, member: &Endpoint, call: Call) -> Result<Reply, Refusal> {
        let reply = dial::call(&**self.network(), member, self.roster().group, call);
        timeout(STATUS_LIMIT, reply).await.unwrap_or_else(|_| {
            Err(dial::unreachable(member, &io::Error::from(io::ErrorKind::TimedOut)))
        })
    }

    /// Opens the channel for refills, in place of any earlier one.
    pub fn refills(&self) -> RefillLink {
        let (sender, events) = mpsc::unbounded_channel();
        self.submit(Work::Subscribe(sender));
        RefillLink { group: self.clone(), events }
    }

    /// Takes a connection that began with [`countdown_model::read::ToPeer::Merge`]. It is closed
    /// unless this peer is a merger, and the leader has given that run a seat here.
    pub fn adopt(&self, run: RunId, connection: Connection) {
        if let Some(merger) = &*self.0.shared.merger.lock() {
            merger.adopt(run, connection);
        }
    }

    /// Whether this peer merges other peers' batches for the leader.
    pub fn is_merging(&self) -> bool {
        self.0.shared.merger.lock().as_ref().is_some_and(Merger::is_at_work)
    }

    fn over(
        network: Arc<dyn Network>,
        roster: Roster,
        seen_at_start: Position,
        store: Option<Box<dyn GroupStore>>,
        first: Option<Arc<Shared>>,
    ) -> Self {
        let (roster, (leader, cut_off_at, path, merger, followed, ends_access)) =
            (roster.into(), Default::default());
        let inherited = first.as_ref().map(|first| first.distances.lock().clone());
        let distances = inherited.or_else(|| Some(store.as_ref()?.kept_distances()));
        let shared = Shared {
            distances: distances.unwrap_or_default().into(),
            network,
            roster,
            leader,
            seen_at_start,
            started: Instant::now(),
            store,
            first,
            cut_off_at,
            path,
            grace: Default::default(),
            merger,
            followed,
            required: Default::default(),
            ends_access,
        };
        let in_flight = Semaphore::new(CALLS_IN_FLIGHT);
        Self(Arc::new(Handle { shared: Arc::new(shared), work: OnceLock::new(), in_flight }))
    }

    fn submit(&self, work: Work) {
        let sender = self.0.work.get_or_init(|| {
            let (sender, inbox) = mpsc::unbounded_channel();
            tokio::spawn(Driver::new(self.0.shared.clone()).run(inbox));
            sender
        });
        // The driver is gone only if the runtime is shutting down.
        let _ = sender.send(work);
    }
}

impl RefillLink {
    /// Sends `batch`, or drops it if there is no connection: [`RefillEvent::Moved`] then follows
    /// once there is one. The caller bounds how many batches it leaves unanswered.
    pub fn send(&self, batch: Batch) {
        self.group.submit(Work::Refill(batch));
    }

    /// Sends `check`, or drops it if there is no connection. A retry goes to another grantor.
    pub fn check(&self, check: Check) {
        self.group.submit(Work::Check(check));
    }

    /// The quickest round trip to the grantor that gets the batches, if there is one.
    pub fn path(&self) -> Option<Duration> {
        *self.group.0.shared.path.lock()
    }

    /// The next event. Cancel-safe.
    pub async fn next(&mut self) -> RefillEvent {
        match self.events.recv().await {
            Some(event) => event,
            None => std::future::pending().await,
        }
    }

    /// The next event, if it has already arrived.
    pub fn try_next(&mut self) -> Option<RefillEvent> {
        self.events.try_recv().ok()
    }
}

fn mismatched() -> Refusal {
    Refusal::Unavailable("a grantor answered a different question; check its version".into())
}
