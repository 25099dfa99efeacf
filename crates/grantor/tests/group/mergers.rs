//! Peers that refill through mergers, on a paused clock. Each hop takes a millisecond.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use countdown_budget::{Budget, Leaf, Time};
use countdown_grantor::{GrantorStats, Merging};
use countdown_model::command::Command;
use countdown_model::group::{Endpoint, Hello, Role, ToGrantor};
use countdown_model::read::ToPeer;
use countdown_model::refill::Batch;
use countdown_model::{DeviceId, RunId, limits};
use countdown_wire::{Connection, Group, Listener, Network, RefillEvent, RefillLink};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;
use crate::link::{MAX_STALL, key};
use crate::paused::{Bed, Port};
use crate::switch::{Conditions, Tamper};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// The longest refill when nothing is wrong, and when a merger fails.
const USUAL: Duration = Duration::from_millis(20);
const FALLBACK: Duration = Duration::from_millis(100);

struct Fleet {
    bed: Bed,
    peers: Vec<Peer>,
}

/// Asks for one refill after another, and merges when it is told to.
struct Peer {
    port: Port,
    group: Group,
    run: RunId,
    state: Arc<Mutex<State>>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct State {
    is_idle: bool,
    is_stopped: bool,
    waiting_since: Option<Instant>,
    longest_wait: Duration,
}

impl Fleet {
    async fn new(merging: Merging, size: u8) -> Self {
        let (bed, mut peers) = (Bed::merging(merging).await, Vec::new());
        bed.admin.conditions.send_modify(|now| now.delay = MS);
        for number in 0..size {
            peers.push(Peer::start(&bed, DeviceId([100 + number; 32])).await);
        }
        sleep(SECOND).await;
        Self { bed, peers }
    }

    async fn merged() -> Self {
        let fleet = Self::new(Merging::Always, 8).await;
        fleet.assert_well().await;
        fleet
    }

    fn set(&self, change: impl FnOnce(&mut Conditions)) {
        self.bed.admin.conditions.send_modify(change);
    }

    fn leader(&self) -> GrantorStats {
        let stats = self.bed.grantors.iter().map(|(grantor, _)| grantor.stats());
        stats.filter(|it| it.status.role == Role::Leader).max_by_key(|it| it.status.term).unwrap()
    }

    fn mergers(&self) -> usize {
        self.peers.iter().filter(|peer| peer.group.is_merging()).count()
    }

    /// A peer that merges. It goes on running, but its own waits count no more.
    fn take_merger(&mut self) -> Peer {
        self.peers.remove(self.peers.iter().position(|peer| peer.group.is_merging()).unwrap())
    }

    /// The longest that any peer waits for a refill in the next `span`.
    async fn longest_wait(&self, span: Duration) -> Duration {
        self.peers.iter().for_each(|peer| peer.state.lock().longest_wait = Duration::ZERO);
        sleep(span).await;
        let longest = |peer: &Peer| {
            let state = peer.state.lock();
            state.longest_wait.max(state.waiting_since.map_or(Duration::ZERO, |it| it.elapsed()))
        };
        self.peers.iter().map(longest).max().unwrap()
    }

    /// Refills are quick, and nearly all go through several of these peers.
    async fn assert_well(&self) {
        let (before, wait, after) = (self.leader(), self.longest_wait(SECOND).await, self.leader());
        let batches = after.refill_batches_total - before.refill_batches_total;
        let merged = after.merged_batches_total - before.merged_batches_total;
        assert!(wait <= USUAL, "{wait:?}");
        assert!(merged > batches * 3 / 4, "{merged} of {batches} batches were merged");
        assert!(after.mergers > 1);
        let mergers = self.peers.iter().filter(|peer| peer.group.is_merging());
        assert_eq!(Vec::from_iter(mergers.map(|it| it.port.device())), after.status.mergers);
    }

    /// The fault that has just begun costs at most `limit`, and is over in a second.
    async fn assert_recovers(&self, fault: &str, limit: Duration) {
        let wait = self.longest_wait(SECOND).await;
        println!("{fault}: a refill waits {wait:?}");
        assert!(wait <= limit, "{fault}: {wait:?}");
        self.assert_well().await;
    }
}

impl Peer {
    async fn start(bed: &Bed, device: DeviceId) -> Self {
        let (port, group) = bed.another_peer(device).await;
        let (run, state, mut tasks) = (start_run(&group).await, Arc::default(), JoinSet::new());
        let leaf = Leaf { cap: grant(&bed.group).await, reader: bed.admin.device() };
        tasks.spawn(refill(group.refills(), run, leaf, Arc::clone(&state)));
        tasks.spawn(take_members(port.listen("").await.unwrap(), group.clone()));
        Self { port, group, run, state, _tasks: tasks }
    }

    fn endpoint(&self) -> Endpoint {
        Endpoint { device: self.port.device(), address: String::new() }
    }
}

/// Spends one unit at a time and gives the rest back, so that each read needs a refill.
async fn refill(mut link: RefillLink, run: RunId, leaf: Leaf, state: Arc<Mutex<State>>) {
    let (start, mut budget, mut next_read) = (Instant::now(), Budget::new(run, MS), Time::ZERO);
    loop {
        let now = start.elapsed();
        {
            let mut state = state.lock();
            let mut taken = budget.poll_woken().map(|((), taken)| taken);
            if state.waiting_since.is_none() && now >= next_read && !state.is_idle {
                state.waiting_since = Some(Instant::now());
                taken = budget.take(now, leaf, || ());
            }
            if let Some(unit) = taken {
                let waited = state.waiting_since.take().unwrap().elapsed();
                let wait = if unit.is_ok() { waited } else { Duration::MAX };
                unit.into_iter().for_each(|unit| budget.spend(now, unit));
                budget.release(now, leaf);
                (state.longest_wait, next_read) = (state.longest_wait.max(wait), now + 10 * MS);
            }
            state.is_stopped = budget.closed().is_some();
        }
        std::iter::from_fn(|| budget.poll_batch(now)).for_each(|batch| link.send(batch));
        match timeout(MS, link.next()).await {
            Ok(RefillEvent::Notice(notice)) => budget.handle_notice(start.elapsed(), notice),
            Ok(RefillEvent::Checked(_)) => unreachable!("it sends no check"),
            Ok(RefillEvent::Expect(..)) => unreachable!("it is no on-demand mirror"),
            Ok(RefillEvent::Moved) => budget.resynchronise(start.elapsed(), link.path()),
            Err(_) => {}
        }
    }
}

pub async fn take_members(mut listener: Listener, group: Group) {
    let mut arrivals = JoinSet::new();
    while let Some(mut connection) = listener.accept().await {
        let group = group.clone();
        arrivals.spawn(async move {
            if let Ok(ToPeer::Merge { run }) = connection.reader.message().await {
                group.adopt(run, connection);
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn mergers_that_work_keep_their_posts_and_members() {
    let fleet = Fleet::merged().await;
    let posts = || fleet.peers.iter().map(|it| it.group.is_merging()).collect::<Vec<_>>();
    let (first, before) = (posts(), fleet.leader());
    assert!(fleet.longest_wait(30 * SECOND).await <= USUAL);
    let direct = |stats: GrantorStats| stats.refill_batches_total - stats.merged_batches_total;
    assert_eq!((posts(), direct(fleet.leader())), (first, direct(before)));
}

#[tokio::test(start_paused = true)]
async fn merging_begins_with_a_crowd_and_ends_after_it() {
    let fleet = Fleet::new(Merging::WhenCrowded, 20).await;
    assert_eq!((fleet.mergers(), fleet.leader().merged_batches_total), (0, 0));
    let leader = key(&fleet.bed, 0);
    fleet.set(|now| now.slow = [(leader, 10 * MS)].into());
    eventually("merged batches", || (fleet.leader().merged_batches_total > 0).then_some(())).await;
    fleet.set(|now| now.slow.clear());
    fleet.peers[2..].iter().for_each(|peer| peer.state.lock().is_idle = true);
    sleep(SECOND).await;
    assert!(fleet.longest_wait(60 * SECOND).await <= USUAL);
    assert_eq!((fleet.mergers(), fleet.leader().mergers), (0, 0));
}

/// Large batches and slow disks keep the leader's answers back for longer than a member waits.
#[tokio::test(start_paused = true)]
async fn mergers_are_back_at_work_two_seconds_after_an_overload() {
    let fleet = Fleet::merged().await;
    let (mut asker, Connection { mut reader, mut writer, .. }) = fleet.bed.peer(0).await;
    let set_syncs = |time| fleet.bed.grantors.iter().for_each(|it| it.1.set_exact_latency(time));
    set_syncs(80 * MS);
    let flood = async {
        for start in (2..).step_by(4_000) {
            let reports = (start..start + 4_000).flat_map(|unit| asker.batch(unit).reports);
            let batch = Batch { reports: reports.collect(), ..asker.batch(start) };
            writer.send(&ToGrantor::Refill(batch)).await.unwrap();
        }
    };
    let hear = async { while reader.frame().await.is_ok() {} };
    tokio::select! {
        _ = futures::future::join(flood, hear) => unreachable!(),
        wait = fleet.longest_wait(10 * SECOND) => assert!(wait > FALLBACK, "{wait:?}"),
    }
    drop((reader, writer));
    set_syncs(Duration::ZERO);
    sleep(2 * SECOND).await;
    fleet.assert_well().await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_merger_is_left_at_once_and_replaced() {
    for count in [1, 2] {
        let mut fleet = Fleet::merged().await;
        (0..count).for_each(|_| drop(fleet.take_merger()));
        fleet.assert_recovers("dead", USUAL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_merger_is_left_within_100_ms_and_replaced() {
    for count in [1, 2] {
        let mut fleet = Fleet::merged().await;
        let mergers: Vec<_> = (0..count).map(|_| fleet.take_merger()).collect();
        fleet.set(|now| now.held = mergers.iter().map(|it| it.port.device()).collect());
        fleet.assert_recovers("paused", FALLBACK).await;
        fleet.set(|now| now.held.clear());
        fleet.assert_recovers("woken", USUAL).await;
        assert!(mergers.iter().all(|it| !it.group.is_merging()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_merger_that_spoils_frames_is_left_within_100_ms() {
    type Lie = fn(Bytes, Option<Bytes>) -> Vec<Bytes>;
    let lies: [(&str, Lie); 5] = [
        ("drops", |_, _| Vec::new()),
        ("repeats", |frame, _| vec![frame.clone(), frame]),
        ("alters", |frame, _| vec![frame.iter().map(|byte| byte ^ 1).collect()]),
        ("shortens", |frame, _| vec![frame.slice(..frame.len() / 2)]),
        ("swaps", |_, last| last.into_iter().collect()),
    ];
    for ((what, lie), way) in lies.into_iter().flat_map(|lie| [(lie, "batches"), (lie, "notices")])
    {
        let mut fleet = Fleet::merged().await;
        let merger = fleet.take_merger();
        let (liar, last, told) =
            (merger.port.device(), Mutex::new(None), Arc::new(AtomicU64::new(0)));
        let members: Vec<_> = fleet.peers.iter().map(|it| it.port.device()).collect();
        let count = told.clone();
        let tamper: Tamper = Arc::new(move |[from, to], frame| {
            let [merger, member] = if way == "notices" { [from, to] } else { [to, from] };
            if merger != liar || !members.contains(&member) {
                return vec![frame];
            }
            count.fetch_add(1, Relaxed);
            lie(frame.clone(), last.lock().replace(frame))
        });
        fleet.set(|now| now.tamper = Some(tamper));
        let wait = fleet.longest_wait(2 * SECOND).await;
        println!("it {what} {way}: a refill waits {wait:?}");
        assert!(wait <= FALLBACK && told.load(Relaxed) > 0, "it {what} {way}: {wait:?}");
        // The leader ignores a second copy of a batch, so that lie costs nothing.
        assert_eq!(
            merger.group.is_merging(),
            (what, way) == ("repeats", "batches"),
            "{what} {way}"
        );
        assert!(fleet.longest_wait(SECOND).await <= USUAL);
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_sends_noise_harms_no_other() {
    for bytes in [0, 40, limits::BATCH_BYTES + 1, limits::FRAME_BYTES] {
        let mut fleet = Fleet::merged().await;
        let at = fleet.peers.iter().position(|peer| !peer.group.is_merging()).unwrap();
        let (member, before) = (fleet.peers.remove(at), fleet.leader().status.mergers);
        let (liar, mergers) = (member.port.device(), before.clone());
        let noise = Bytes::from(vec![0xff; bytes]);
        let tamper: Tamper = Arc::new(move |[from, to], frame| {
            if from == liar && mergers.contains(&to) { vec![noise.clone(); 3] } else { vec![frame] }
        });
        fleet.set(|now| now.tamper = Some(tamper));
        fleet.assert_recovers("noise", USUAL).await;
        assert_eq!(fleet.leader().status.mergers, before, "frames of {bytes} bytes");
    }
}

/// It answers before its members would give up on it.
#[tokio::test(start_paused = true)]
async fn slow_mergers_are_replaced_one_after_another() {
    let (mut fleet, mut slow) = (Fleet::new(Merging::Always, 12).await, Vec::new());
    for _ in 0..4 {
        let merger = fleet.take_merger();
        fleet.set(|now| _ = now.slow.insert(merger.port.device(), 15 * MS));
        fleet.assert_recovers("slow", FALLBACK).await;
        assert!(!merger.group.is_merging());
        slow.push(merger);
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_appoints_mergers_of_its_own() {
    for (is_killed, with_merger) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut fleet = Fleet::merged().await;
        let merger = with_merger.then(|| fleet.take_merger());
        let fallen = merger.iter().map(|it| it.port.device()).chain([key(&fleet.bed, 0)]).collect();
        if is_killed {
            drop((fleet.bed.grantors.remove(0), merger));
        } else {
            fleet.set(|now| now.held = fallen);
        }
        fleet.assert_recovers("a new leader", MAX_STALL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_member_hears_the_leader_after_its_merger_has_fallen_silent() {
    let mut fleet = Fleet::merged().await;
    let (mergers, idle) = ([fleet.take_merger(), fleet.take_merger()], fleet.peers.remove(0));
    // A merger that waited for a refill would notice that it is held, and hang up on its members.
    mergers.iter().chain([&idle]).for_each(|peer| peer.state.lock().is_idle = true);
    sleep(SECOND).await;
    fleet.set(|now| now.held = mergers.iter().map(|it| it.port.device()).collect());
    sleep(SECOND).await;
    let removal = Command::RemoveDevice {
        name: name(&format!("peer-{}", idle.port.device().0[0])),
        destroyed: false,
        heir: None,
    };
    command(&fleet.bed.group, removal).await;
    sleep(FALLBACK).await;
    assert!(idle.state.lock().is_stopped);
}

#[tokio::test(start_paused = true)]
async fn nobody_takes_the_seat_or_the_post_of_another() {
    let fleet = Fleet::merged().await;
    let leader = fleet.bed.grantors[0].0.endpoint();
    for owner in &fleet.peers {
        let other = fleet.peers.iter().find(|it| it.run != owner.run).unwrap();
        for intruder in [other.port.clone(), other.port.of(DeviceId([77; 32]))] {
            for merger in fleet.peers.iter().filter(|it| it.group.is_merging()) {
                let mut seat = intruder.dial(&merger.endpoint()).await.unwrap();
                seat.writer.send(&ToPeer::Merge { run: owner.run }).await.unwrap();
                assert!(timeout(USUAL, seat.reader.frame()).await.unwrap().is_err());
            }
            let mut post = intruder.dial(&leader).await.unwrap();
            post.writer.send(&Hello::Merger { run: owner.run }).await.unwrap();
            assert!(timeout(USUAL, post.reader.frame()).await.unwrap().is_err());
        }
    }
    fleet.assert_well().await;
}
