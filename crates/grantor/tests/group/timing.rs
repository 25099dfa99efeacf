//! Failover with distance and slow disks. The ignored test measures it:
//! `cargo test -p countdown-grantor --test group -- --ignored --nocapture`

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::cluster::*;

async fn group_with(round_trip_ms: u64, disk_ms: u64) -> (Cluster, countdown_wire::Group) {
    let (cluster, group) = Cluster::founded(3).await;
    cluster.conditions.send_modify(|now| now.delay = Duration::from_millis(round_trip_ms / 2));
    for member in cluster.members.iter().filter(|_| disk_ms > 0) {
        member.drive.set_latency(Duration::from_millis(disk_ms));
    }
    (cluster, group)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_leader_is_elected_despite_distance_or_slow_disks() {
    for (round_trip_ms, disk_ms) in [(150, 0), (0, 300)] {
        let (cluster, group) = group_with(round_trip_ms, disk_ms).await;
        let cap = grant(&group).await;
        let [old, follower] = cluster.by_role().await;
        cluster.hold(&[old]);
        let old = cluster.members[old].endpoint.device;
        let leader = || cluster.grantor(follower).status().leader;
        eventually("a new leader", || leader().filter(|new| *new != old)).await;
        cluster.hold(&[]);
        cluster.agree().await;
        assert!(is_live(&group, cap).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn how_long_refills_stall_when_the_leader_fails() {
    const TRIALS: usize = 10;
    let cases = [(0, 0, false), (0, 0, true), (40, 0, true), (150, 0, true), (0, 100, true)];
    for (round_trip_ms, disk_ms, silently) in cases {
        let trials = (0..TRIALS).map(|_| tokio::spawn(stall(round_trip_ms, disk_ms, silently)));
        let mut trials: Vec<_> = join_all(trials).await.into_iter().flatten().collect();
        print!("round trip {round_trip_ms} ms, disk up to {disk_ms} ms, silent: {silently}: ");
        println!("{} of {TRIALS} groups worked", trials.len());
        trials.sort();
        let needless: u64 = trials.iter().map(|(_, needless)| needless).sum();
        if let (Some((median, _)), Some((worst, _))) = (trials.get(trials.len() / 2), trials.last())
        {
            println!("  median {median:.0?}, worst {worst:.0?}, needless elections {needless}");
        }
    }
}

/// The wait of one refill at a follower, and the elections in the quiet seconds before.
async fn stall(round_trip_ms: u64, disk_ms: u64, silently: bool) -> (Duration, u64) {
    let (mut cluster, group) = group_with(round_trip_ms, disk_ms).await;
    let (cap, run) = (grant(&group).await, start_run(&group).await);
    sleep(Duration::from_secs(5)).await;
    let term = cluster.grantor(0).status().term;
    sleep(Duration::from_secs(5)).await;
    let needless = cluster.grantor(0).status().term - term;
    let [leader, follower] = cluster.by_role().await;
    let mut peer = cluster.connect(&*cluster.admin, follower).await;
    let mut asker = Asker::new(run, cap);
    asker.refill(&mut peer).await;
    let failed = Instant::now();
    match silently {
        true => cluster.hold(&[leader]),
        false => cluster.kill(leader).await,
    }
    asker.refill(&mut peer).await;
    (failed.elapsed(), needless)
}
