//! How long a grantor takes to come back, and how long the group waits for it. The clock is paused.

use std::time::Duration;

use countdown_model::Scope;
use countdown_model::command::{Command, Issue};
use countdown_storage::{Image, SimDrive};
use countdown_wire::Group;
use tokio::time::{Instant, sleep};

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
    let mut bed = Bed::with_snapshots_after(1).await;
    for _ in 0..6 {
        grant_20_000(&bed.group).await;
    }
    let group = bed.group.clone();
    let _load = tokio::spawn(async move {
        loop {
            pad_log(&group, 400_000).await;
            sleep(Duration::from_millis(100)).await;
        }
    });
    sleep(Duration::from_secs(3)).await;
    bed.restart(1, empty).await;
    bed.grantors[1].1.set_exact_latency(Duration::from_millis(100));
    let taken = || bed.grantors[0].0.stats().snapshots_taken_total;
    let before = taken();
    let applied = |index: usize| bed.grantors[index].0.status().applied;
    eventually("a member that keeps up", || (applied(1) + 10 > applied(0)).then_some(())).await;
    assert!(taken() >= before + 3);
}
