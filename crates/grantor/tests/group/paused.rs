//! What must happen within a time, on a paused clock, where a busy machine makes no difference.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_grantor::{Grantor, GrantorConfig, found};
use countdown_model::command::{Command, Done, Issue, Version};
use countdown_model::group::{Endpoint, FromGrantor, Hello, Role, Roster, ToGrantor};
use countdown_model::refill::{Batch, Report};
use countdown_model::{CapId, DeviceId, Hash, RunId};
use countdown_storage::SimDrive;
use countdown_wire::{Connection, Group, Listener, Network, async_trait};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::*;
use crate::switch::{Conditions, relayed};

/// One device's end of a network in memory.
#[derive(Clone, Default)]
pub struct Port {
    device: DeviceId,
    listeners: Arc<Mutex<BTreeMap<DeviceId, UnboundedSender<Connection>>>>,
    pub conditions: watch::Sender<Conditions>,
    draws: Arc<AtomicU64>,
}

/// Three grantors, the leader first, and a peer that holds a capability.
pub struct Bed {
    pub admin: Port,
    pub group: Group,
    pub grantors: Vec<(Grantor, SimDrive)>,
    pub cap: CapId,
    pub run: RunId,
}

#[async_trait]
impl Network for Port {
    fn device(&self) -> DeviceId {
        self.device
    }

    async fn dial(&self, to: &Endpoint) -> io::Result<Connection> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let listener = self.listeners.lock()[&to.device].clone();
        listener.unbounded_send(Connection::new(self.device, far)).map_err(io::Error::other)?;
        Ok(relayed(self.device, Connection::new(to.device, near), self.conditions.subscribe()))
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        let (sender, connections) = unbounded();
        self.listeners.lock().insert(self.device, sender);
        Ok(Listener::new(address.into(), connections))
    }

    fn random(&self) -> u64 {
        self.draws.fetch_add(1, Relaxed).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

impl Bed {
    pub async fn new() -> Self {
        let admin = Port { device: DeviceId([9; 32]), ..Port::default() };
        let mut grantors = Vec::new();
        for number in 1..=3 {
            let port = Arc::new(Port { device: DeviceId([number; 32]), ..admin.clone() });
            let drive = SimDrive::new(number.into());
            let mounted = drive.clone();
            let config = GrantorConfig::new(port, "here:1", Box::new(move || Ok(mounted.mount())));
            let config = GrantorConfig { founder: Some(admin.device), ..config };
            grantors.push((Grantor::start(config).await.unwrap(), drive));
        }
        let members = grantors.iter().map(|(grantor, _)| grantor.endpoint()).collect();
        let roster = found(Arc::new(admin.clone()), members, name("admin")).await.unwrap();
        let group = Group::new(Arc::new(admin.clone()), roster);
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
        command(&group, Command::Publish { share: name("reel"), version }).await;
        let (cap, run) = (grant(&group).await, start_run(&group).await);
        sleep(Duration::from_secs(1)).await;
        grantors.sort_by_key(|(grantor, _)| grantor.status().role != Role::Leader);
        Self { admin, group, grantors, cap, run }
    }

    /// The administrator's key, on a network whose conditions are not the grantors'.
    pub fn own_port(&self) -> Port {
        Port { conditions: Default::default(), ..self.admin.clone() }
    }

    async fn connect(&self, index: usize) -> Connection {
        let mut peer = self.admin.dial(&self.grantors[index].0.endpoint()).await.unwrap();
        let hello = Hello::Device { group: self.group.roster().group, seen: 0 };
        peer.writer.send(&hello).await.unwrap();
        assert!(matches!(next(&mut peer).await, FromGrantor::Welcome { .. }));
        peer
    }

    async fn time_refill(&self, peer: &mut Connection, sequence: u64) -> Duration {
        let asked = Instant::now();
        peer.writer.send(&refill(self.run, self.cap, sequence)).await.unwrap();
        assert_eq!(next_notice(peer).await.answers, Some(sequence));
        asked.elapsed()
    }
}

/// Takes 2 s if openraft no longer ends its lease on a transfer of leadership to nobody.
#[tokio::test(start_paused = true)]
async fn a_silent_leader_stalls_a_refill_for_at_most_150_ms() {
    let bed = Bed::new().await;
    let mut peer = bed.connect(1).await;
    bed.time_refill(&mut peer, 1).await;
    let leader = bed.grantors[0].0.endpoint().device;
    bed.admin.conditions.send_modify(|now| now.held = [leader].into());
    let stall = bed.time_refill(&mut peer, 2).await;
    assert!(stall <= Duration::from_millis(150), "{stall:?}");
    assert_ne!(bed.grantors[1].0.status().leader, Some(leader));
}

#[tokio::test(start_paused = true)]
async fn a_lone_refill_at_a_follower_waits_for_no_heartbeat() {
    let bed = Bed::new().await;
    let mut peer = bed.connect(1).await;
    for sequence in 1..=2_000 {
        let wait = bed.time_refill(&mut peer, sequence).await;
        assert!(wait <= Duration::from_millis(10), "{wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_ping_is_answered_while_batches_wait_for_room() {
    const BATCHES: u64 = 16;
    let bed = Bed::new().await;
    let mut peer = bed.connect(1).await;
    bed.time_refill(&mut peer, 1).await;
    bed.grantors.iter().for_each(|(_, drive)| drive.set_latency(Duration::from_millis(200)));
    // About 50 KiB each: more than the bundles in flight and the queue behind them can hold.
    for sequence in 2..2 + BATCHES {
        let ToGrantor::Refill(one) = refill(bed.run, bed.cap, 2) else { unreachable!() };
        let reports = vec![one.reports[0].clone(); 3_400];
        peer.writer.push(&ToGrantor::Refill(Batch { sequence, reports, ..one })).unwrap();
    }
    peer.writer.send(&ToGrantor::Ping).await.unwrap();
    assert!(matches!(next(&mut peer).await, FromGrantor::Pong { in_majority: true, .. }));
    for sequence in 2..2 + BATCHES {
        assert_eq!(next_notice(&mut peer).await.answers, Some(sequence));
    }
}

/// Through a follower, a refill takes two round trips if it waits for no other.
#[tokio::test(start_paused = true)]
async fn a_stream_of_refills_takes_little_longer_than_one() {
    const BATCHES: u32 = 2_000;
    const ROUND_TRIP: Duration = Duration::from_millis(20);
    let bed = Bed::new().await;
    let Connection { mut reader, mut writer, .. } = bed.connect(1).await;
    bed.admin.conditions.send_modify(|now| now.delay = ROUND_TRIP / 2);
    let start = Instant::now();
    let due = |sequence: u32| start + sequence * Duration::from_millis(1);
    let ask = async {
        for sequence in 1..=BATCHES {
            sleep_until(due(sequence)).await;
            writer.send(&refill(bed.run, bed.cap, sequence.into())).await.unwrap();
        }
    };
    let hear = async {
        let mut total = Duration::ZERO;
        for sequence in 1..=BATCHES {
            assert!(matches!(reader.message().await.unwrap(), FromGrantor::Notice { .. }));
            total += due(sequence).elapsed();
        }
        total / BATCHES
    };
    let ((), mean) = tokio::join!(ask, hear);
    println!("the mean wait is {mean:?}");
    assert!(mean <= ROUND_TRIP.mul_f64(2.75), "{mean:?}");
}

#[tokio::test(start_paused = true)]
async fn a_follower_grants_nothing_that_only_one_disk_has() {
    for stuck in [[0, 2], [1, 2]] {
        let bed = Bed::new().await;
        let mut peer = bed.connect(1).await;
        bed.time_refill(&mut peer, 1).await;
        for index in stuck {
            bed.grantors[index].1.set_latency(Duration::from_secs(1 << 20));
        }
        assert!(timeout(Duration::from_secs(2), bed.time_refill(&mut peer, 2)).await.is_err());
    }
}

/// The follower's acknowledgment is held up, so the leader cannot tell that the entry is committed.
#[tokio::test(start_paused = true)]
async fn the_leader_shows_a_revocation_that_a_follower_acknowledged_ahead_of_it() {
    let bed = Bed::new().await;
    let near = bed.own_port();
    let link_to = |index: usize| {
        let members = vec![bed.grantors[index].0.endpoint()];
        Group::new(Arc::new(near.clone()), Roster { members, ..bed.group.roster() })
    };
    bed.grantors[2].1.set_latency(Duration::from_millis(300));
    bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(5));
    command(&link_to(1), Command::Revoke { cap: bed.cap }).await;
    bed.admin.conditions.send_modify(|now| now.held = [bed.grantors[1].0.endpoint().device].into());
    assert!(bed.grantors[0].0.status().applied < bed.grantors[1].0.status().applied);
    assert!(!is_live(&link_to(0), bed.cap).await);
}

#[tokio::test(start_paused = true)]
async fn a_grant_that_waits_for_an_answer_that_never_comes_leaves_before_the_next_pong() {
    let bed = Bed::new().await;
    let issue = Issue { to: vec![name("admin")], reads: 1, scope: None, leaves: None };
    let grant = Command::Grant { share: name("reel"), issue, for_mirror: false };
    let Done::Issued(caps) = command(&bed.group, grant).await else { panic!() };
    let ToGrantor::Refill(mut batch) = refill(bed.run, caps[0], 1) else { unreachable!() };
    // The second line parks, and recalls the first.
    batch.reports.push(Report { line: 2, ..batch.reports[0].clone() });
    let (mut peer, batch) = (bed.connect(1).await, ToGrantor::Refill(batch));
    peer.writer.send(&batch).await.unwrap();
    assert_eq!(next_notice(&mut peer).await.answers, Some(1));
    assert_eq!(next_notice(&mut peer).await.updates[0].line, 1);

    // A repeat gets no answer.
    peer.writer.send(&batch).await.unwrap();
    command(&bed.group, Command::TopUp { cap: caps[0], reads: 1 }).await;
    assert!(timeout(Duration::from_secs(1), next(&mut peer)).await.is_err());
    peer.writer.send(&ToGrantor::Ping).await.unwrap();
    let update = next_notice(&mut peer).await.updates.remove(0);
    assert_eq!((update.line, update.granted), (2, 1));
    assert!(matches!(next(&mut peer).await, FromGrantor::Pong { .. }));
}
