//! A device's link while grantors fail, on a paused clock. Each hop takes a millisecond.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::command::Command;
use countdown_model::group::{Endpoint, FromGrantor, Role, Roster};
use countdown_model::{DeviceId, GroupId, Position, limits};
use countdown_wire::{
    Connection, Group, GroupStore, Listener, Network, RefillEvent, RefillLink, async_trait,
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;
use crate::paused::{Bed, Port};

pub const MAX_STALL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Killed,
    Paused,
    /// From the other grantors only.
    CutOff,
    /// The other grantors do not hear it.
    Muted,
    /// From the device only.
    OutOfReach,
}

/// A peer that asks for one refill at a time.
pub struct Peer {
    link: RefillLink,
    asker: Asker,
    pub moves: u32,
}

impl Peer {
    pub async fn new(bed: &Bed, port: &(impl Network + Clone)) -> Self {
        let link = Group::new(Arc::new(port.clone()), bed.group.roster()).refills();
        let mut peer = Self { link, asker: Asker::new(bed.run, bed.cap), moves: 0 };
        peer.longest_of(10).await;
        Self { moves: 0, ..peer }
    }

    /// The longest wait of `count` refills.
    pub async fn longest_of(&mut self, count: u32) -> Duration {
        let mut longest = Duration::ZERO;
        for _ in 0..count {
            let asked = Instant::now();
            timeout(Duration::from_secs(20), self.refill()).await.unwrap();
            longest = longest.max(asked.elapsed());
            sleep(Duration::from_millis(10)).await;
        }
        longest
    }

    async fn refill(&mut self) {
        let (unit, mut ask) = (self.asker.granted + 1, true);
        while self.asker.granted < unit {
            if ask {
                self.link.send(self.asker.batch(unit));
            }
            ask = match self.link.next().await {
                RefillEvent::Notice(notice) => self.asker.hear(&notice),
                RefillEvent::Checked(_) => unreachable!("it sends no check"),
                RefillEvent::Expect(..) => unreachable!("it is no on-demand mirror"),
                RefillEvent::Moved => {
                    self.moves += 1;
                    true
                }
            };
        }
    }
}

/// A network that can be cut. Connections that were open then stay stuck, as in TCP's back-off.
#[derive(Clone)]
struct Cuttable(watch::Sender<Option<Port>>);

#[async_trait]
impl Network for Cuttable {
    fn device(&self) -> DeviceId {
        self.0.borrow().as_ref().map(Port::device).unwrap_or_default()
    }

    async fn dial(&self, to: &Endpoint) -> io::Result<Connection> {
        let port = self.0.subscribe().wait_for(Option::is_some).await.unwrap().clone();
        port.unwrap().dial(to).await
    }

    async fn listen(&self, _: &str) -> io::Result<Listener> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

pub async fn bed() -> (Bed, Port) {
    with_delays(Bed::new().await)
}

pub fn with_delays(bed: Bed) -> (Bed, Port) {
    let port = bed.own_port();
    for port in [&bed.admin, &port] {
        port.conditions.send_modify(|now| now.delay = Duration::from_millis(1));
    }
    (bed, port)
}

pub fn key(bed: &Bed, index: usize) -> DeviceId {
    bed.grantors[index].0.endpoint().device
}

/// The keys of the grantors that send notices to a peer.
fn attached(bed: &Bed) -> Vec<DeviceId> {
    let all = (0..bed.grantors.len()).filter(|at| bed.grantors[*at].0.stats().attached_runs > 0);
    all.map(|index| key(bed, index)).collect()
}

fn strike(bed: &mut Bed, device: &Port, index: usize, fault: Fault) {
    let key = key(bed, index);
    let hold = |port: &Port| port.conditions.send_modify(|now| now.held = [key].into());
    match fault {
        Fault::Killed => drop(bed.grantors.remove(index)),
        Fault::Paused => [&bed.admin, device].into_iter().for_each(hold),
        Fault::CutOff => hold(&bed.admin),
        Fault::Muted => bed.admin.conditions.send_modify(|now| now.muted = [key].into()),
        Fault::OutOfReach => hold(device),
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_goes_to_the_leader_and_stays_however_slow_the_disks_are() {
    let (bed, port) = bed().await;
    let mut peer = Peer::new(&bed, &port).await;
    for (latency_ms, count) in [(0, 2_000), (400, 20)] {
        for (_, drive) in &bed.grantors {
            drive.set_latency(Duration::from_millis(latency_ms));
        }
        peer.longest_of(count).await;
        assert_eq!((attached(&bed), peer.moves), (vec![key(&bed, 0)], 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_follows_the_next_leader_within_250_ms() {
    for fault in [Fault::Killed, Fault::Paused, Fault::CutOff, Fault::Muted] {
        let (mut bed, port) = bed().await;
        let (mut peer, old) = (Peer::new(&bed, &port).await, key(&bed, 0));
        strike(&mut bed, &port, 0, fault);
        let stall = peer.longest_of(50).await;
        println!("leader {fault:?}: a refill waits {stall:?}, and moves {} times", peer.moves);
        assert!(stall <= MAX_STALL, "{fault:?}: {stall:?}");
        let mut others =
            bed.grantors.iter().map(|it| &it.0).filter(|it| it.endpoint().device != old);
        assert!(
            others.all(|it| (it.status().role == Role::Leader) == (it.stats().attached_runs > 0))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_cannot_reach_the_leader_uses_a_follower_until_it_can() {
    let (mut bed, port) = bed().await;
    let mut peer = Peer::new(&bed, &port).await;
    strike(&mut bed, &port, 0, Fault::OutOfReach);
    let stall = peer.longest_of(500).await;
    assert!(stall <= MAX_STALL && peer.moves == 1, "{stall:?}, {} moves", peer.moves);

    // Slower than the link has come to expect, so it tries the other follower, but not for ever.
    bed.grantors.iter().for_each(|(_, drive)| drive.set_latency(Duration::from_millis(400)));
    peer.longest_of(10).await;
    bed.grantors.iter().for_each(|(_, drive)| drive.set_latency(Duration::ZERO));
    port.conditions.send_modify(|now| now.held.clear());
    peer.longest_of(100).await;
    assert_eq!(attached(&bed), [key(&bed, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_peer_refills_within_250_ms_of_the_end_of_a_cut_from_every_grantor() {
    for cut in [300, 1_000, 2_000, 7_000].map(Duration::from_millis) {
        let (bed, port) = bed().await;
        let network = Cuttable(watch::Sender::new(Some(port.clone())));
        let mut peer = Peer::new(&bed, &network).await;
        port.conditions.send_modify(|now| now.held = (0..3).map(|at| key(&bed, at)).collect());
        network.0.send_replace(None);
        let heal = async {
            sleep(cut).await;
            network.0.send_replace(Some(bed.own_port()));
        };
        let (stall, ()) = tokio::join!(peer.longest_of(1), heal);
        assert!(stall <= cut + MAX_STALL, "{stall:?} for a cut of {cut:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_leaves_a_failed_grantor_within_250_ms() {
    use Fault::*;
    for index in [0, 1] {
        for fault in [Killed, Paused, CutOff, Muted, OutOfReach] {
            let (mut bed, port) = bed().await;
            let members = vec![bed.grantors[index].0.endpoint()];
            let group =
                Group::new(Arc::new(port.clone()), Roster { members, ..bed.group.roster() });
            assert!(is_live(&group, bed.cap).await);
            strike(&mut bed, &port, index, fault);
            let asked = Instant::now();
            group.command(Command::Revoke { cap: bed.cap }).await.unwrap();
            let (role, stall) = (["leader", "follower"][index], asked.elapsed());
            println!("{role} {fault:?}: a command waits {stall:?}");
            assert!(stall <= MAX_STALL, "{role} {fault:?}: {stall:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_device_dials_one_grantor_that_is_slow_and_leaves_one_that_is_paused() {
    let (bed, port) = bed().await;
    let ask = async || {
        let (group, asked) =
            (Group::new(Arc::new(port.clone()), bed.group.roster()), Instant::now());
        assert!(is_live(&group, bed.cap).await);
        asked.elapsed()
    };
    port.conditions.send_modify(|now| now.held = [key(&bed, 1)].into());
    let mut longest = Duration::ZERO;
    for _ in 0..12 {
        longest = longest.max(ask().await);
    }
    assert!((MAX_STALL / 5..=MAX_STALL).contains(&longest), "{longest:?}");

    let dialed = Arc::new(Mutex::new(BTreeSet::new()));
    let (seen, device, start) = (dialed.clone(), port.device(), Instant::now());
    port.conditions.send_modify(|now| {
        (now.held, now.delay) = (BTreeSet::new(), Duration::from_millis(60));
        now.tamper = Some(Arc::new(move |[from, to], frame| {
            let is_hello = from == device && start.elapsed() < Duration::from_millis(120);
            seen.lock().extend(is_hello.then_some(to));
            vec![frame]
        }));
    });
    ask().await;
    assert_eq!(dialed.lock().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn idle_connections_keep_out_neither_a_peer_nor_a_command() {
    let (bed, port) = with_delays(Bed::with_room_for(limits::CONNECTIONS).await);
    let (mut working, mut idle) = (Peer::new(&bed, &port).await, Vec::new());
    // The idle ones send no heartbeats, so they must all come within a minute.
    bed.admin.conditions.send_modify(|now| now.delay = Duration::ZERO);
    for count in 0..limits::CONNECTIONS + 1_000 {
        idle.push(bed.connect(0).await);
        if count % 1_000 == 0 {
            working.longest_of(1).await;
        }
    }
    assert_eq!((working.moves, attached(&bed)), (0, vec![key(&bed, 0)]));
    assert_eq!(next(&mut idle[0]).await, FromGrantor::Evicted);
    assert!(bed.grantors[0].0.stats().connections < limits::CONNECTIONS as u64 + 10);

    let members = vec![bed.grantors[0].0.endpoint()];
    let newcomer = Group::new(Arc::new(port), Roster { members, ..bed.group.roster() });
    assert!(timeout(MAX_STALL, is_live(&newcomer, bed.cap)).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn an_evicted_peer_stays_away_until_it_has_work() {
    let (bed, port) = with_delays(Bed::with_room_for(limits::CONNECTIONS).await);
    let (mut peer, mut idle) = (Peer::new(&bed, &port).await, Vec::new());
    bed.admin.conditions.send_modify(|now| now.delay = Duration::ZERO);
    for _ in 0..limits::CONNECTIONS {
        idle.push(bed.connect(0).await);
    }
    // Its return would evict the first of them.
    assert!(timeout(Duration::from_secs(10), next(&mut idle[0])).await.is_err());
    assert_eq!(attached(&bed), []);
    assert!(peer.longest_of(10).await <= MAX_STALL);
    assert_eq!(attached(&bed), [key(&bed, 0)]);
}

/// With this, a link stays connected while it is idle.
pub struct NoStore;

impl GroupStore for NoStore {
    fn keep_roster(&self, _: &Roster) -> io::Result<()> {
        Ok(())
    }

    fn keep_seen(&self, _: GroupId, _: Position) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_after_an_idle_spell_is_not_too_old_even_if_it_is_sent_twice() {
    let mut bed = Bed::new().await;
    let (port, members) = (bed.own_port(), vec![bed.grantors[1].0.endpoint()]);
    let roster = Roster { members, ..bed.group.roster() };
    let idle = Group::remembering(Arc::new(port.clone()), roster, 0, Box::new(NoStore));
    assert!(is_live(&idle, bed.cap).await);
    // The ledger forgets results that the device got over another link.
    let busy = Group::new(Arc::new(bed.own_port().direct()), bed.group.roster());
    let end_no_run = async |_| drop(busy.command(Command::EndRun { run: 0 }).await);
    stream::iter(0..135_000).for_each_concurrent(256, end_no_run).await;
    sleep(Duration::from_secs(15)).await;

    strike(&mut bed, &port, 1, Fault::OutOfReach);
    idle.command(Command::TopUp { cap: bed.cap, reads: 1 }).await.unwrap();
}
