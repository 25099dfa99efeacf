//! Grantors on simulated drives, and a device that is administrator, owner, holder and peer at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use countdown_grantor::{Grantor, GrantorConfig};
use countdown_model::command::{Command, Done, Issue, RunLocation, Version};
use countdown_model::group::{Endpoint, FromGrantor, Hello, Role, Roster, ToGrantor};
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::refill::{Batch, Epoch, LineTotals, Notice, Report};
use countdown_model::{CapId, Hash, Name, Refusal, Release, RunId};
use countdown_storage::{Image, SimDrive};
use countdown_wire::{Connection, Group, Identity, Network};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::switch::{self, Conditions};

/// Only a test that has hung gets this far.
pub const HANG: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub admin: Arc<dyn Network>,
    pub members: Vec<Member>,
    pub conditions: watch::Sender<Conditions>,
    pub snapshot_bytes: u64,
    /// Changes the settings of each grantor that starts from now on.
    pub configure: fn(GrantorConfig) -> GrantorConfig,
}

pub struct Member {
    identity: Identity,
    pub endpoint: Endpoint,
    pub drive: SimDrive,
    pub roster: Arc<Mutex<Option<Roster>>>,
    pub running: Option<Grantor>,
}

impl Cluster {
    /// Grantors that wait to be founded.
    pub async fn waiting(size: usize, snapshot_bytes: u64) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let (admin, conditions) = (switch::plain(&Identity::generate()), Default::default());
        let mut cluster = Self {
            admin,
            members: Vec::new(),
            conditions,
            snapshot_bytes,
            configure: |config| config,
        };
        for _ in 0..size {
            cluster.another().await;
        }
        cluster
    }

    pub async fn founded(size: usize) -> (Self, Group) {
        Self::waiting(size, 32 << 20).await.found().await
    }

    /// Founds the group, and publishes the share that [`grant`] uses.
    pub async fn found(self) -> (Self, Group) {
        let roster = countdown_grantor::found(self.admin.clone(), self.endpoints(), name("admin"));
        let group = Group::new(self.admin.clone(), roster.await.unwrap());
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
        command(&group, Command::Publish { share: name("reel"), version }).await;
        (self, group)
    }

    /// Starts one more waiting grantor, and returns its index.
    pub async fn another(&mut self) -> usize {
        self.start_new(Identity::generate(), Image::default(), None).await
    }

    /// Starts a copy of a member's home at another address, and returns its index.
    pub async fn copy_of(&mut self, index: usize) -> usize {
        let Member { identity, drive, roster, .. } = &self.members[index];
        let roster = roster.lock().clone();
        self.start_new(identity.clone(), drive.image(), roster).await
    }

    async fn start_new(
        &mut self,
        identity: Identity,
        data: Image,
        roster: Option<Roster>,
    ) -> usize {
        // An address of its own, so that no other test takes its port while it is down.
        static HOSTS: AtomicU8 = AtomicU8::new(1);
        let [low, high, ..] = std::process::id().to_le_bytes();
        let address = format!("127.{}.{low}.{}:0", high | 1, HOSTS.fetch_add(1, Ordering::Relaxed));
        let endpoint = Endpoint { device: identity.device(), address };
        let (index, roster) = (self.members.len(), Arc::new(Mutex::new(roster)));
        let drive = SimDrive::new(self.admin.random());
        drive.restore(data);
        self.members.push(Member { identity, endpoint, drive, roster, running: None });
        self.start(index).await;
        index
    }

    pub async fn start(&mut self, index: usize) {
        self.start_with(index, false).await;
    }

    pub async fn start_with(&mut self, index: usize, vouch: bool) {
        let member = &mut self.members[index];
        let network = switch::switched(&member.identity, self.conditions.subscribe());
        let (drive, roster) = (member.drive.clone(), member.roster.clone());
        let open_disk = Box::new(move || Ok(drive.mount()));
        let config = GrantorConfig {
            roster: member.roster.lock().clone(),
            save_roster: Box::new(move |new| {
                *roster.lock() = Some(new.clone());
                Ok(())
            }),
            identity: Some(member.identity.clone()),
            founder: Some(self.admin.device()),
            vouch,
            snapshot_bytes: self.snapshot_bytes,
            digest_every: Duration::from_secs(1),
            ..GrantorConfig::new(network, &member.endpoint.address, open_disk)
        };
        let grantor = Grantor::start((self.configure)(config)).await.unwrap();
        member.endpoint = grantor.endpoint();
        member.running = Some(grantor);
    }

    /// Nothing more reaches its disk.
    pub async fn kill(&mut self, index: usize) {
        let member = &mut self.members[index];
        member.running = None;
        member.drive.crash();
        eventually("a free port", || std::net::TcpListener::bind(&member.endpoint.address).ok())
            .await;
    }

    /// All that it has received reaches its disk first.
    pub async fn stop(&mut self, index: usize) {
        self.members[index].running.take().unwrap().stop().await;
        self.kill(index).await;
    }

    pub async fn cut_power(&mut self, index: usize) {
        self.kill(index).await;
        self.members[index].drive.power_loss();
    }

    pub async fn kill_and_empty(&mut self, index: usize) {
        self.kill(index).await;
        self.members[index].drive.restore(SimDrive::new(0).image());
    }

    pub fn hold(&self, indexes: &[usize]) {
        let held = indexes.iter().map(|index| self.members[*index].endpoint.device).collect();
        self.conditions.send_modify(|conditions| conditions.held = held);
    }

    pub fn endpoints(&self) -> Vec<Endpoint> {
        self.members.iter().map(|member| member.endpoint.clone()).collect()
    }

    /// A roster of only these members.
    pub fn roster_of(&self, indexes: &[usize]) -> Roster {
        let group = self.members[0].roster.lock().as_ref().unwrap().group;
        let members = indexes.iter().map(|index| self.members[*index].endpoint.clone());
        Roster { group, members: members.collect() }
    }

    pub fn grantor(&self, index: usize) -> &Grantor {
        self.members[index].running.as_ref().unwrap()
    }

    /// The leader, and then the other members.
    pub async fn by_role<const N: usize>(&self) -> [usize; N] {
        let leads = |member: &Member| {
            let stats = member.running.as_ref().map(Grantor::stats);
            stats.is_some_and(|stats| stats.in_majority && stats.status.role == Role::Leader)
        };
        let leader = eventually("a leader", || self.members.iter().position(leads)).await;
        std::array::from_fn(|turn| (leader + turn) % self.members.len())
    }

    /// Waits until every running member works, with the same sound ledger.
    pub async fn agree(&self) {
        let encoded = |grantor: &Grantor| {
            let (position, ledger) = grantor.ledger().filter(|_| grantor.stats().in_majority)?;
            ledger.check().unwrap();
            let mut bytes = Vec::new();
            ledger.write_to(&mut bytes).unwrap();
            Some((position, bytes))
        };
        eventually("equal ledgers", || {
            let running = self.members.iter().filter_map(|member| member.running.as_ref());
            let ledgers: Vec<_> = running.map(encoded).collect::<Option<_>>()?;
            ledgers.iter().all(|ledger| *ledger == ledgers[0]).then_some(())
        })
        .await;
    }

    /// Waits until a member's status names a trouble that contains `text`.
    pub async fn trouble(&self, index: usize, text: &str) {
        let trouble = || self.grantor(index).status().trouble;
        eventually(text, || trouble().filter(|trouble| trouble.contains(text))).await;
    }

    /// A welcomed connection to exactly one member.
    pub async fn connect(&self, network: &dyn Network, index: usize) -> Connection {
        let member = &self.members[index];
        let group = member.roster.lock().as_ref().unwrap().group;
        let mut connection = network.dial(&member.endpoint).await.unwrap();
        connection
            .writer
            .send(&Hello::Device { group, seen: 0, release: Release::THIS })
            .await
            .unwrap();
        assert!(matches!(next(&mut connection).await, FromGrantor::Welcome { .. }));
        connection
    }
}

pub async fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match look() {
                Some(found) => return found,
                None => sleep(Duration::from_millis(5)).await,
            }
        }
    };
    timeout(HANG, poll).await.unwrap_or_else(|_| panic!("never saw: {what}"))
}

pub async fn next(connection: &mut Connection) -> FromGrantor {
    timeout(HANG, connection.reader.message()).await.unwrap().unwrap()
}

pub async fn next_notice(connection: &mut Connection) -> Notice {
    match next(connection).await {
        FromGrantor::Notice { notice, .. } => notice,
        other => panic!("expected a notice, got {other:?}"),
    }
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub async fn command(group: &Group, command: Command) -> Done {
    group.command(command).await.unwrap()
}

pub async fn grant(group: &Group) -> CapId {
    let issue = Issue { to: vec![name("admin")], reads: 1 << 40, scope: None, leaves: None };
    match command(group, Command::Grant { share: name("reel"), issue, for_mirror: false }).await {
        Done::Issued(caps) => caps[0],
        other => panic!("expected a capability, got {other:?}"),
    }
}

pub async fn start_run(group: &Group) -> RunId {
    let hash = Hash::default();
    let location = RunLocation { machine: hash, boot: hash, lock: hash };
    let address = "127.0.0.1:1".into();
    match command(group, Command::StartRun { previous: None, location, address }).await {
        Done::Started(run) => run,
        other => panic!("expected a run, got {other:?}"),
    }
}

/// A run that serves each unit that it gets, and asks for one more.
pub struct Asker {
    run: RunId,
    cap: CapId,
    pub epoch: Epoch,
    sequence: u64,
    pub granted: u64,
}

impl Asker {
    pub fn new(run: RunId, cap: CapId) -> Self {
        Self { run, cap, epoch: 0, sequence: 0, granted: 0 }
    }

    /// The next batch, which asks for the run's unit number `unit`.
    pub fn batch(&mut self, unit: u64) -> Batch {
        self.sequence += 1;
        let Self { run, cap, epoch, sequence, .. } = *self;
        let totals = LineTotals { granted: unit - 1, served: unit - 1, returned: 0 };
        let report = Report { cap, line: 1, totals, need: unit, want: unit, ..Report::default() };
        Batch { run, epoch, sequence, reports: vec![report], ..Batch::default() }
    }

    /// Returns whether the notice comes from a new leader, which must be asked again.
    pub fn hear(&mut self, notice: &Notice) -> bool {
        self.granted = notice.updates.iter().map(|it| it.granted).fold(self.granted, u64::max);
        notice.epoch > std::mem::replace(&mut self.epoch, notice.epoch)
    }

    /// Gets one more unit.
    pub async fn refill(&mut self, connection: &mut Connection) {
        let (unit, mut ask) = (self.granted + 1, true);
        while self.granted < unit {
            if ask {
                connection.writer.send(&ToGrantor::Refill(self.batch(unit))).await.unwrap();
            }
            ask = self.hear(&next_notice(connection).await);
        }
    }
}

pub async fn is_live(group: &Group, cap: CapId) -> bool {
    match group.query(Query::Capability(cap)).await {
        Ok(Answer::Capability(view)) => view.state == CapState::Live,
        Err(Refusal::Revoked | Refusal::UnknownCapability) => false,
        other => panic!("expected a capability, got {other:?}"),
    }
}
