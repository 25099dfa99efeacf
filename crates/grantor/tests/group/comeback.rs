//! How long a grantor takes to come back, and how long the group waits for it. The clock is paused.

use std::sync::Arc;
use std::time::Duration;

use countdown_grantor::Grantor;
use countdown_model::Scope;
use countdown_model::command::{Command, Issue};
use countdown_model::group::{Endpoint, Roster};
use countdown_storage::{Image, SimDrive};
use countdown_wire::Group;
use tokio::time::{Instant, advance, sleep};

use crate::cluster::*;
use crate::paused::Bed;

fn empty(drive: &SimDrive) {
    drive.restore(Image::default());
}

pub async fn grant_20_000(group: &Group) {
    let issue = Issue { to: vec![name("admin"); 20_000], reads: 1, scope: None, leaves: None };
    command(group, Command::Grant { share: name("reel"), issue, for_mirror: false }).await;
}

/// Adds about so many bytes to the log. A repeat adds next to nothing to the ledger.
pub async fn pad_log(group: &Group, bytes: u64) {
    let scope = Scope::parse((0..bytes / 100).map(|number| format!("{number:099}"))).ok();
    let issue = Issue { to: vec![name("admin")], reads: 1, scope, leaves: None };
    command(group, Command::Grant { share: name("reel"), issue, for_mirror: false }).await;
}

#[tokio::test(start_paused = true)]
async fn an_emptied_grantor_has_applied_the_log_before_it_can_be_elected() {
    let mut bed = Bed::new().await;
    let committed = bed.grantors[0].0.status().applied;
    bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(20));
    bed.restart(1, empty).await;
    let (first, _) = eventually("a recovery", || bed.grantors[1].0.ledger()).await;
    assert!(first >= committed, "it starts at {first}, before {committed}");
}

#[tokio::test(start_paused = true)]
async fn the_first_command_waits_for_no_replay_if_the_leader_falls_as_an_emptied_grantor_is_back() {
    let mut bed = Bed::new().await;
    // The lowest key is the first to ask for votes.
    bed.grantors[1..].sort_by_key(|(grantor, _)| grantor.endpoint().device);
    for _ in 0..10_000 {
        grant(&bed.group).await;
    }
    bed.restart(1, empty).await;
    make_applying_take_time();
    eventually("a recovery", || bed.grantors[1].0.status().leader).await;
    bed.grantors.remove(0);
    let began = Instant::now();
    grant(&bed.group).await;
    assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
}

/// A replica yields before each entry, so each then takes 100 µs or more on the paused clock.
fn make_applying_take_time() {
    tokio::spawn(async {
        loop {
            advance(Duration::from_micros(100)).await;
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_no_majority_without_a_recovering_member_is_not_waited_for() {
    let mut bed = Bed::new().await;
    countdown_grantor::remove(&bed.group, bed.grantors[2].0.endpoint().device).await.unwrap();
    bed.restart(1, SimDrive::power_loss).await;
    let began = Instant::now();
    grant(&bed.group).await;
    assert!(began.elapsed() < Duration::from_millis(200), "{:?}", began.elapsed());
}

/// The silent member might still be voting, so only the leader can say that it waits in vain.
#[tokio::test(start_paused = true)]
async fn a_leader_that_loses_its_majority_says_so_to_a_recovering_member() {
    let mut bed = Bed::new().await;
    drop(bed.grantors.pop());
    bed.restart(1, SimDrive::power_loss).await;
    sleep(Duration::from_millis(1_500)).await;
    let trouble = bed.grantors[1].0.status().trouble.unwrap();
    assert!(trouble.contains("until it has heard from"), "{trouble}");
}

#[tokio::test(start_paused = true)]
async fn a_short_log_that_is_slow_to_replay_is_replaced_by_a_snapshot() {
    let bed = Bed::new().await;
    let stats = || bed.grantors[1].0.stats();
    for _ in 0..9 {
        grant_20_000(&bed.group).await;
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(stats().snapshots_taken_total, 1);
    command(&bed.group, Command::RevokeHolder { holder: name("admin") }).await;
    eventually("a second snapshot", || (stats().snapshots_taken_total == 2).then_some(())).await;
    assert!(stats().log_bytes_total < 8 << 20);
}

#[tokio::test(start_paused = true)]
async fn a_member_catches_up_though_several_snapshots_are_taken_while_it_copies_one() {
    assert_catches_up_under_load(6, Duration::from_millis(100)).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_with_a_very_slow_disk_catches_up_under_load() {
    assert_catches_up_under_load(2, Duration::from_millis(200)).await;
}

/// Empties a member of a group that has `grants` times 20,000 capabilities, and slows its disk.
async fn assert_catches_up_under_load(grants: usize, disk_latency: Duration) {
    let mut bed = Bed::with_snapshots_after(1).await;
    for _ in 0..grants {
        grant_20_000(&bed.group).await;
    }
    let group = bed.group.clone();
    let load = tokio::spawn(async move {
        loop {
            pad_log(&group, 400_000).await;
            sleep(Duration::from_millis(100)).await;
        }
    });
    sleep(Duration::from_secs(3)).await;
    bed.restart(1, empty).await;
    bed.grantors[1].1.set_exact_latency(disk_latency);
    let taken = || bed.grantors[0].0.stats().snapshots_taken_total;
    let before = taken();
    let applied = |index: usize| bed.grantors[index].0.status().applied;
    let keeps_up = || applied(1) + 10 > applied(0);
    let began = Instant::now();
    while !keeps_up() && began.elapsed() < HANG {
        sleep(Duration::from_millis(5)).await;
    }
    assert!(!load.is_finished(), "the load stopped");
    let received = bed.grantors[1].0.stats().snapshots_received_total;
    let state = format!("it received {received}, and is at {} of {}", applied(1), applied(0));
    assert!(keeps_up() || received < 3, "it is sent one snapshot after another: {state}");
    assert!(keeps_up(), "it lags for another reason than snapshots: {state}");
    assert!(taken() >= before + 3);
}

/// A group whose grantor 1 has restarted, and has applied a quarter of the entries up to the position returned.
async fn with_follower_catching_up() -> (Bed, u64) {
    const MISSED: u64 = 20_000;
    let mut bed = Bed::new().await;
    // The lowest key is the first to ask for votes.
    bed.grantors[1..].sort_by_key(|(grantor, _)| grantor.endpoint().device);
    let [leader, restarted] = [0, 1].map(|index| bed.grantors[index].0.endpoint().device);
    bed.admin.conditions.send_modify(|now| now.held = [restarted].into());
    for _ in 0..MISSED {
        grant(&bed.group).await;
    }
    let committed = bed.grantors[2].0.status().applied;
    bed.restart(1, |_| ()).await;
    bed.admin.conditions.send_modify(|now| now.held.clear());
    make_applying_take_time();
    let status = |index: usize| bed.grantors[index].0.status();
    eventually("a part of the log", || (status(1).applied > MISSED / 4).then_some(())).await;
    assert_eq!(status(2).leader, Some(leader));
    (bed, committed)
}

#[tokio::test(start_paused = true)]
async fn a_restarted_follower_has_applied_what_it_missed_before_it_can_be_elected() {
    let (bed, committed) = with_follower_catching_up().await;
    let [leader, restarted] = [0, 1].map(|index| bed.grantors[index].0.endpoint().device);
    let status = |index: usize| bed.grantors[index].0.status();
    bed.admin.conditions.send_modify(|now| now.held = [leader].into());
    let elected = eventually("a new leader", || status(2).leader.filter(|it| *it != leader)).await;
    let applied = status(if elected == restarted { 1 } else { 2 }).applied;
    assert!(applied >= committed, "it was elected while catching up, at {applied} of {committed}");
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_elected_for_its_longer_log_gives_way_while_it_applies_that() {
    let (mut bed, committed) = with_follower_catching_up().await;
    let [falling, restarted, steady] = [(); 3].map(|()| bed.grantors.remove(0).0);
    let [leader, other] = [falling.endpoint(), steady.endpoint()];
    let applied = |grantor: &Grantor| grantor.status().applied;
    bed.admin.conditions.send_modify(|now| now.held = [other.device].into());
    let via = |member: &Endpoint| {
        let roster = Roster { members: vec![member.clone()], ..bed.group.roster() };
        Group::new(Arc::new(bed.admin.clone()), roster)
    };
    grant(&via(&leader)).await;
    assert!(applied(&steady) < applied(&falling) && applied(&restarted) < committed / 2);
    bed.admin.conditions.send_modify(|now| now.held = [leader.device].into());
    drop(falling);
    grant(&via(&other)).await;
    assert!(applied(&restarted) < committed, "the group waited until it had caught up");
}
