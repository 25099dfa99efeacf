//! Replicas that come back with old, empty, damaged or full disks.

use countdown_model::command::{Command, Issue};
use countdown_model::group::{Role, ToGrantor};
use countdown_model::query::Query;
use countdown_model::{CapId, Outcome, Scope, limits};
use countdown_wire::Group;

use crate::cluster::*;

/// A revoked capability and a live one.
async fn history(group: &Group) -> [CapId; 2] {
    let caps = [grant(group).await, grant(group).await];
    command(group, Command::Revoke { cap: caps[0] }).await;
    caps
}

async fn assert_intact(cluster: &Cluster, group: &Group, [revoked, live]: [CapId; 2]) {
    cluster.agree().await;
    assert!(!is_live(group, revoked).await);
    assert!(is_live(group, live).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_of_three_are_enough_after_every_process_crashes() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let caps = history(&group).await;
    for index in 0..3 {
        cluster.kill(index).await;
    }
    cluster.start(0).await;
    cluster.start(1).await;
    assert_intact(&cluster, &group, caps).await;
    assert_eq!(cluster.grantor(0).stats().recoveries_total, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_cannot_undo_a_revocation() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let caps = [grant(&group).await, grant(&group).await];
    cluster.agree().await;
    let old = cluster.members[1].drive.image();
    cluster.kill(0).await;
    command(&group, Command::Revoke { cap: caps[0] }).await;
    cluster.kill(1).await;
    cluster.members[1].drive.restore(old);
    cluster.kill(2).await;
    cluster.start(0).await;
    cluster.start(1).await;

    cluster.trouble(1, &cluster.members[2].endpoint.address).await;
    // This device remembers nothing, so only the grantors stand between it and the old ledger.
    let forgetful = Group::new(cluster.admin.clone(), group.roster());
    let refusal = forgetful.query(Query::Capability(caps[0])).await.unwrap_err();
    assert_eq!(refusal.outcome(), Outcome::Unavailable);
    let status = group.status_of(&cluster.members[1].endpoint).await.unwrap();
    assert_eq!(status.role, Role::Recovering);

    cluster.start(2).await;
    assert_intact(&cluster, &group, caps).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_member_in_turn_loses_its_disk() {
    let (mut cluster, group) = Cluster::waiting(3, 300).await.found().await;
    let caps = history(&group).await;
    for index in 0..3 {
        cluster.kill_and_empty(index).await;
        grant(&group).await;
        cluster.start(index).await;
        assert_intact(&cluster, &group, caps).await;
        assert_eq!(cluster.grantor(index).stats().recoveries_total, 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_disk_is_copied_anew() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let caps = history(&group).await;
    cluster.kill(0).await;
    (0..8).for_each(|_| cluster.members[0].drive.flip_bit());
    cluster.start(0).await;
    assert_intact(&cluster, &group, caps).await;
    assert_eq!(cluster.grantor(0).stats().recoveries_total, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_comes_back_from_a_power_cut_to_all_with_one_disk_old_or_empty() {
    for size in [1, 3, 5] {
        let (mut cluster, group) = Cluster::founded(size).await;
        let old = cluster.members[size - 1].drive.image();
        let caps = history(&group).await;
        for image in [old, countdown_storage::SimDrive::new(0).image()] {
            for index in 0..size {
                cluster.cut_power(index).await;
            }
            if size > 1 {
                cluster.members[size - 1].drive.restore(image);
            }
            for index in 0..size {
                // Nobody can answer for a sole voter.
                cluster.start_with(index, size == 1).await;
            }
            assert_intact(&cluster, &group, caps).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rebooted_leader_drops_what_it_never_committed() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let (caps, run) = (history(&group).await, start_run(&group).await);
    let [leader] = cluster.by_role().await;
    let mut peer = cluster.connect(&*cluster.admin, leader).await;
    let mut asker = Asker::new(run, caps[1]);
    peer.writer.send(&ToGrantor::Refill(asker.batch(1))).await.unwrap();
    assert!(asker.hear(&next_notice(&mut peer).await), "the first batch only finds the epoch");
    cluster.hold(&[leader]);
    peer.writer.send(&ToGrantor::Refill(asker.batch(1))).await.unwrap();
    assert!(next_notice(&mut peer).await.follows);
    cluster.trouble(leader, "no majority").await;
    cluster.cut_power(leader).await;
    grant(&group).await;
    cluster.hold(&[]);
    cluster.start(leader).await;
    assert_intact(&cluster, &group, caps).await;
    assert_eq!(cluster.grantor(leader).stats().ledger.unwrap().outstanding, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_reboots_while_another_is_down_waits_until_vouched_for() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let caps = history(&group).await;
    cluster.kill(2).await;
    cluster.cut_power(1).await;
    cluster.start(1).await;
    cluster.trouble(1, "--vouch").await;
    // Starting again proves nothing: no witness was written.
    cluster.kill(1).await;
    cluster.start(1).await;
    cluster.trouble(1, "--vouch").await;
    cluster.kill(1).await;
    cluster.start_with(1, true).await;
    assert_intact(&cluster, &group, caps).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_empty_disks_of_three_wait_for_an_operator() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let caps = history(&group).await;
    cluster.agree().await;
    cluster.kill_and_empty(0).await;
    cluster.kill_and_empty(1).await;
    cluster.start(0).await;
    cluster.start(1).await;
    cluster.trouble(0, "have no data").await;
    cluster.kill(2).await;
    cluster.start_with(2, true).await;
    assert_intact(&cluster, &group, caps).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_acknowledge_nothing_and_resume_when_there_is_room() {
    let (cluster, group) = Cluster::founded(3).await;
    let (caps, doomed) = (history(&group).await, grant(&group).await);
    let set_full = |full| cluster.members[..2].iter().for_each(|m| m.drive.set_full(full));
    set_full(true);
    let refusal = group.command(Command::Revoke { cap: doomed }).await.unwrap_err();
    assert_eq!(refusal.outcome(), Outcome::Unavailable);
    cluster.trouble(0, "make room").await;
    set_full(false);
    assert_intact(&cluster, &group, caps).await;
    command(&group, Command::Revoke { cap: doomed }).await;
}

/// With no leader Raft writes nothing, so the write that fails is that of the other's new start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_was_full_while_nobody_led_holds_up_no_recovery() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let caps = history(&group).await;
    cluster.agree().await;
    let [leader, follower, spared] = cluster.by_role().await;
    cluster.cut_power(follower).await;
    cluster.cut_power(leader).await;
    cluster.trouble(spared, "no majority").await;
    cluster.members[spared].drive.set_full(true);
    cluster.start(leader).await;
    cluster.start(follower).await;
    cluster.trouble(spared, "make room").await;
    cluster.members[spared].drive.set_full(false);
    assert_intact(&cluster, &group, caps).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ledger_and_a_log_larger_than_a_frame_are_copied() {
    let (mut cluster, group) = Cluster::waiting(3, 4 << 20).await.found().await;
    let caps = history(&group).await;
    cluster.kill_and_empty(0).await;
    for shot in 0..30 {
        let paths = (0..2_000).map(|frame| format!("{shot}/{frame:0200}").parse().unwrap());
        let scope = Some(Scope::new(paths.collect(), Vec::new()).unwrap());
        let issue = Issue { to: vec![name("admin")], reads: 1, scope, leaves: None };
        command(&group, Command::Grant { share: name("reel"), issue, for_mirror: false }).await;
    }
    let snapshots = || cluster.grantor(1).stats().snapshots_taken_total;
    eventually("a snapshot", || (snapshots() > 0).then_some(())).await;
    cluster.start(0).await;
    assert_intact(&cluster, &group, caps).await;
    let mut ledger = Vec::new();
    cluster.grantor(0).ledger().unwrap().1.write_to(&mut ledger).unwrap();
    assert!(ledger.len() > limits::FRAME_BYTES);
}
