//! Checks: no answer misses an acknowledged stop, and none needs a disk or a leader.
//!
//! Most tests ask a grantor that gets no entries, so that only its round can tell it of the stop.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::check::Check;
use countdown_model::command::Command;
use countdown_model::group::{FromGrantor, ToGrantor};
use countdown_model::refill::{Batch, Report};
use countdown_model::{CapId, DeviceId, LineId, RunId, limits};
use countdown_wire::{Connection, Group, decode};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::card::Card;
use crate::cluster::*;
use crate::link::key;
use crate::moved::{move_home, start_on};
use crate::paused::Bed;

const LINE: LineId = 1;

/// A group, and a run whose one line holds a reserve.
struct Scene {
    cluster: Cluster,
    group: Group,
    cap: CapId,
    run: RunId,
}

impl Scene {
    async fn new(size: usize) -> Self {
        Self::of(Cluster::founded(size).await).await
    }

    async fn of((cluster, group): (Cluster, Group)) -> Self {
        let (cap, run) = (grant(&group).await, start_run(&group).await);
        take_reserve(Asker::new(run, cap), cluster.connect(&*cluster.admin, 0).await).await;
        cluster.agree().await;
        Self { cluster, group, cap, run }
    }

    /// From now on, exactly these members get no entries and no snapshots.
    fn starve(&self, indexes: &[usize]) {
        let starved: Vec<_> =
            indexes.iter().map(|it| self.cluster.members[*it].endpoint.device).collect();
        let lost = move |[_, to]: [DeviceId; 2], frame: &[u8]| {
            starved.contains(&to) && is_replication(frame)
        };
        self.cluster.conditions.send_modify(|now| now.lost = Some(Arc::new(lost)));
    }

    async fn revoke(&self) {
        command(&self.group, Command::Revoke { cap: self.cap }).await;
    }

    /// The first answer of a member that is not a refusal.
    async fn stopped_at(&self, index: usize) -> Vec<LineId> {
        let mut connection = self.connect(index).await;
        let ask = async {
            loop {
                match check(&mut connection, self.run).await {
                    Some(stopped) => return stopped,
                    None => sleep(Duration::from_millis(5)).await,
                }
            }
        };
        timeout(HANG, ask).await.expect("a check is answered")
    }

    /// Asks for long enough that the member's links to the others are up again.
    async fn assert_never_renewed_at(&self, index: usize) {
        let mut connection = self.connect(index).await;
        for _ in 0..100 {
            assert_ne!(check(&mut connection, self.run).await, Some(Vec::new()));
            sleep(Duration::from_millis(5)).await;
        }
    }

    async fn connect(&self, index: usize) -> Connection {
        eventually("a replica", || self.cluster.grantor(index).stats().ledger).await;
        self.cluster.connect(&*self.cluster.admin, index).await
    }
}

/// Whether a frame is an append, or the opening for a snapshot. Both hold a vote, and so a key.
fn is_replication(frame: &[u8]) -> bool {
    matches!(decode::<(u64, u8)>(frame), Ok(((_, 1 | 2), rest)) if rest.len() > size_of::<DeviceId>())
}

async fn take_reserve(mut asker: Asker, mut connection: Connection) {
    let mut asks = true;
    while asker.granted <= limits::WINDOW {
        if asks {
            let plain = asker.batch(1);
            let report = Report { want: 48, recent: 800, depots: 1, ..plain.reports[0].clone() };
            let batch = Batch { checks: true, reports: vec![report], ..plain };
            connection.writer.send(&ToGrantor::Refill(batch)).await.unwrap();
        }
        asks = asker.hear(&next_notice(&mut connection).await);
    }
}

async fn check(connection: &mut Connection, run: RunId) -> Option<Vec<LineId>> {
    connection.writer.send(&ToGrantor::Check(Check { run, number: 1 })).await.unwrap();
    loop {
        if let FromGrantor::Checked(checked) = next(connection).await {
            assert_eq!((checked.run, checked.number, checked.gap_us), (run, 1, 0));
            return checked.stopped;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_grantor_renews_a_live_line_and_names_a_stopped_one() {
    for size in [1, 3, 5] {
        let scene = Scene::new(size).await;
        for index in 0..size {
            assert!(scene.stopped_at(index).await.is_empty());
        }
        scene.revoke().await;
        scene.cluster.agree().await;
        for index in 0..size {
            assert_eq!(scene.stopped_at(index).await, [LINE]);
            assert_eq!(scene.cluster.grantor(index).stats().checks_total, 2);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stop_that_only_another_voter_stores_is_named_also_after_that_voter_restarts() {
    let mut scene = Scene::new(3).await;
    let [leader, voter, asker] = scene.cluster.by_role().await;
    scene.starve(&[asker]);
    scene.revoke().await;
    scene.cluster.kill(leader).await;
    assert_eq!(scene.stopped_at(asker).await, [LINE]);
    scene.cluster.kill(voter).await;
    scene.cluster.start(voter).await;
    assert_eq!(scene.stopped_at(asker).await, [LINE]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stop_that_never_commits_is_named_until_it_is_truncated() {
    let mut scene = Scene::new(5).await;
    let [leader, asker, third, fourth, fifth] = scene.cluster.by_role().await;
    scene.cluster.stop(asker).await;
    scene.starve(&[asker, third, fourth, fifth]);
    let revoker = Group::new(scene.cluster.admin.clone(), scene.group.roster());
    tokio::select! {
        () = async { while scene.stopped_at(leader).await.is_empty() {} } => {}
        ended = revoker.command(Command::Revoke { cap: scene.cap }) => panic!("{ended:?}"),
    }
    drop(revoker);
    // A follower that still has the command would pass it to the next leader.
    for index in [third, fourth, fifth, leader] {
        scene.cluster.stop(index).await;
    }
    // So would one that got an append which was still on its way.
    scene.cluster.hold(&[leader]);
    scene.starve(&[asker]);
    for index in [third, fourth, fifth] {
        scene.cluster.start(index).await;
    }
    scene.cluster.agree().await;
    grant(&scene.group).await;
    scene.cluster.hold(&[]);
    scene.cluster.start(leader).await;
    scene.cluster.agree().await;
    scene.cluster.kill(fourth).await;
    scene.cluster.kill(fifth).await;
    scene.cluster.start(asker).await;
    assert!(scene.stopped_at(asker).await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_has_compacted_a_stop_away_does_not_deny_it() {
    let mut scene = Scene::of(Cluster::waiting(3, 300).await.found().await).await;
    let [leader, voter, asker] = scene.cluster.by_role().await;
    scene.starve(&[asker]);
    scene.revoke().await;
    let snapshots = |scene: &Scene| scene.cluster.grantor(voter).stats().snapshots_taken_total;
    let before = snapshots(&scene);
    while snapshots(&scene) < before + 3 {
        grant(&scene.group).await;
    }
    scene.cluster.kill(leader).await;
    scene.assert_never_renewed_at(asker).await;
    scene.cluster.stop(voter).await;
    scene.cluster.start(voter).await;
    scene.assert_never_renewed_at(asker).await;

    scene.starve(&[]);
    scene.cluster.agree().await;
    assert_eq!(scene.stopped_at(asker).await, [LINE], "the snapshot has the stop");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_with_an_old_or_empty_disk_replies_only_once_it_has_the_stop_again() {
    for is_empty in [false, true] {
        let mut scene = Scene::new(3).await;
        let [leader, voter, asker] = scene.cluster.by_role().await;
        let old = scene.cluster.members[voter].drive.image();
        scene.starve(&[asker]);
        scene.revoke().await;
        scene.cluster.kill(leader).await;
        scene.cluster.kill(voter).await;
        scene.cluster.members[voter].drive.restore(if is_empty { Default::default() } else { old });
        scene.cluster.start(voter).await;
        scene.assert_never_renewed_at(asker).await;

        scene.starve(&[]);
        scene.cluster.start(leader).await;
        scene.cluster.agree().await;
        scene.cluster.kill(leader).await;
        assert_eq!(scene.stopped_at(voter).await, [LINE]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_that_was_left_behind_ends_no_round() {
    let mut scene = Scene::new(3).await;
    let [leader, moved, asker] = scene.cluster.by_role().await;
    let old = move_home(&mut scene.cluster, moved).await;
    scene.cluster.agree().await;
    scene.cluster.stop(asker).await;
    scene.revoke().await;
    scene.cluster.kill(leader).await;
    scene.cluster.kill(moved).await;
    // Every frame that could tell the old home of its newer start holds a key.
    let old_home = scene.cluster.members[moved].endpoint.device;
    let lost = move |[_, to]: [DeviceId; 2], frame: &[u8]| {
        to == old_home && frame.windows(32).any(|bytes| bytes == old_home.0)
    };
    scene.cluster.conditions.send_modify(|now| now.lost = Some(Arc::new(lost)));
    start_on(&mut scene.cluster, moved, old).await;
    scene.cluster.start(asker).await;
    scene.assert_never_renewed_at(asker).await;
    assert!(scene.cluster.grantor(moved).stats().ledger.is_some(), "it was at work throughout");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_of_the_former_voters_renews_nothing() {
    let mut scene = Scene::new(3).await;
    let [leader, voter, asker] = scene.cluster.by_role().await;
    scene.starve(&[asker]);
    for _ in 0..2 {
        let new = scene.cluster.another().await;
        let endpoint = scene.cluster.members[new].endpoint.clone();
        countdown_grantor::add(&scene.group, endpoint).await.unwrap();
    }
    scene.starve(&[asker, voter]);
    scene.revoke().await;
    scene.cluster.kill(leader).await;
    scene.assert_never_renewed_at(asker).await;
    scene.starve(&[]);
    assert_eq!(scene.stopped_at(asker).await, [LINE]);
}

#[tokio::test(start_paused = true)]
async fn checks_need_a_majority_but_no_leader_and_no_disk() {
    let bed = Bed::new().await;
    let mut peer = bed.connect(1).await;
    bed.grantors.iter().for_each(|(_, drive)| drive.set_exact_latency(Duration::from_secs(3_600)));
    let hold = |indexes: &[usize]| {
        let held = indexes.iter().map(|index| key(&bed, *index)).collect();
        bed.admin.conditions.send_modify(|now| now.held = held);
    };
    hold(&[0]);
    for _ in 0..1_000 {
        let asked = Instant::now();
        assert_eq!(check(&mut peer, bed.run).await, Some(Vec::new()));
        assert_eq!(asked.elapsed(), Duration::ZERO);
        sleep(Duration::from_millis(10)).await;
    }
    hold(&[0, 2]);
    for _ in 0..10 {
        assert_eq!(check(&mut peer, bed.run).await, None);
    }
    hold(&[0]);
    sleep(Duration::from_millis(1)).await;
    assert_eq!(check(&mut peer, bed.run).await, Some(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn only_the_callers_own_serving_run_is_answered_and_no_other_costs_a_round() {
    let bed = Bed::new().await;
    let (other, _) = bed.another_peer(DeviceId([20; 32])).await;
    for port in [other, bed.admin.of(DeviceId([77; 32]))] {
        assert_eq!(check(&mut bed.connect_from(&port, 0).await, bed.run).await, None);
    }
    let mut own = bed.connect(0).await;
    assert_eq!(check(&mut own, bed.run).await, Some(Vec::new()));
    command(&bed.group, Command::EndRun { run: bed.run }).await;
    assert_eq!(check(&mut own, bed.run).await, None);
    assert_eq!(check(&mut own, RunId::MAX).await, None);
    let stats = bed.grantors[0].0.stats();
    assert_eq!(
        [stats.checks_total, stats.declined_checks_total, stats.check_rounds_total],
        [1, 4, 1]
    );
}

/// Checks every 5 ms or as the gap allows, with at most eight unanswered, and notes each one's wait.
async fn keep_checking(mut peer: Connection, run: RunId, waits: Arc<Mutex<Vec<Duration>>>) {
    let (mut sent, mut answered, mut gap) = (vec![Instant::now()], 0, Duration::ZERO);
    loop {
        let pause =
            if sent.len() > answered + 8 { HANG } else { gap.max(Duration::from_millis(5)) };
        match timeout_at(sent[sent.len() - 1] + pause, peer.reader.message()).await {
            Ok(Ok(FromGrantor::Checked(checked))) => {
                answered = answered.max(checked.number as usize);
                gap = Duration::from_micros(checked.gap_us.into());
                waits.lock().extend(checked.stopped.map(|_| sent[answered].elapsed()));
            }
            Ok(other) => panic!("{other:?}"),
            Err(_) => {
                let check = Check { run, number: sent.len() as u64 };
                sent.push(Instant::now());
                peer.writer.send(&ToGrantor::Check(check)).await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn checks_leave_no_standing_queue_at_a_card_that_passes_fewer_packets_than_usual() {
    let (card, waits) = (Arc::<Mutex<Card>>::default(), Arc::<Mutex<Vec<_>>>::default());
    let (bed, mut peers) = (Bed::with_card(Default::default(), card.clone()).await, Vec::new());
    for number in 20..150 {
        let (port, group) = bed.another_peer(DeviceId([number; 32])).await;
        peers.push((start_run(&group).await, bed.connect_from(&port, 0).await));
    }
    card.lock().owners = [key(&bed, 0)].into();
    card.lock().cost = Duration::from_secs(1) / 25_000;
    card.lock().weight = 1;
    let (term, mut tasks) = (bed.grantors[0].0.status().term, JoinSet::new());
    for (run, peer) in peers {
        tasks.spawn(keep_checking(peer, run, waits.clone()));
        sleep(Duration::from_millis(1)).await;
    }
    sleep(Duration::from_secs(2)).await;
    waits.lock().clear();
    sleep(Duration::from_secs(2)).await;

    let mut waits = waits.lock().clone();
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("{} checks a second; p50 {p50:?}, p99 {p99:?}", waits.len() / 2);
    assert!(p50 <= Duration::from_millis(10) && waits.len() / 2 >= 8_000);
    assert_eq!(bed.grantors[0].0.status().term, term);
}
