//! Homes that are moved to another machine, while the old one keeps its disk and its witness.

use std::time::Duration;

use countdown_grantor::GrantorConfig;
use countdown_grantor::starts::Starts;
use countdown_model::command::Command;
use countdown_model::group::Role;
use countdown_model::query::Query;
use countdown_model::{CapId, Outcome};
use countdown_storage::{Register, SimDrive, Store, WitnessPlace};
use countdown_wire::Group;

use crate::cluster::*;

const OLD: &str = "started from another copy of its home";
const NOT_ENOUGH: &str = "`--vouch` is not enough";

/// Starts a copy of a member's home on a new machine, and returns the old machine's drive.
pub async fn move_home(cluster: &mut Cluster, index: usize) -> SimDrive {
    cluster.stop(index).await;
    let new = SimDrive::new(index as u64);
    new.restore(cluster.members[index].drive.image());
    let old = std::mem::replace(&mut cluster.members[index].drive, new);
    cluster.start(index).await;
    old
}

pub async fn start_on(cluster: &mut Cluster, index: usize, drive: SimDrive) {
    cluster.members[index].drive = drive;
    cluster.start(index).await;
}

/// The device remembers nothing, so only the grantors stand between it and an old ledger.
pub async fn assert_no_answer(cluster: &Cluster, group: &Group, cap: CapId) {
    let forgetful = Group::new(cluster.admin.clone(), group.roster());
    let refusal = forgetful.query(Query::Capability(cap)).await.unwrap_err();
    assert_eq!(refusal.outcome(), Outcome::Unavailable);
}

async fn assert_revoked(cluster: &Cluster, group: &Group, cap: CapId) {
    cluster.agree().await;
    assert!(!is_live(group, cap).await);
}

/// Member 0 is moved. It and member 1 acknowledge a revocation, and then all are down.
async fn revoke_after_a_move() -> (Cluster, Group, CapId, SimDrive) {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    cluster.agree().await;
    let old = move_home(&mut cluster, 0).await;
    cluster.agree().await;
    cluster.kill(2).await;
    command(&group, Command::Revoke { cap }).await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    (cluster, group, cap, old)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_old_machine_cannot_undo_a_revocation() {
    let (mut cluster, group, cap, old) = revoke_after_a_move().await;
    start_on(&mut cluster, 0, old).await;
    cluster.start(2).await;
    assert_no_answer(&cluster, &group, cap).await;
    cluster.trouble(0, OLD).await;
    assert_eq!(cluster.grantor(0).status().role, Role::Recovering);

    cluster.start(1).await;
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovering_member_refuses_the_old_machine_too() {
    let (mut cluster, group, cap, old) = revoke_after_a_move().await;
    cluster.members[2].drive.power_loss();
    start_on(&mut cluster, 0, old).await;
    cluster.start(2).await;
    cluster.trouble(0, OLD).await;
    cluster.start(1).await;
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vouching_for_the_old_machine_is_shown_to_be_wrong() {
    let (mut cluster, group, cap, old) = revoke_after_a_move().await;
    cluster.members[0].drive = old;
    cluster.start_with(0, true).await;
    cluster.start(2).await;
    assert_no_answer(&cluster, &group, cap).await;
    cluster.trouble(0, OLD).await;

    // An operator who has read that still has a way through.
    cluster.kill(0).await;
    cluster.start_with(0, true).await;
    cluster.agree().await;
}

/// Member 2 is down, so member 0 cannot recover once it has lost its witness. It is stopped.
async fn with_a_member_down() -> (Cluster, Group, CapId) {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    cluster.agree().await;
    cluster.kill(2).await;
    cluster.stop(0).await;
    (cluster, group, cap)
}

/// Starts a copy of member 0's home with `--vouch` on a new machine, and returns the old one's drive.
async fn vouch_elsewhere(cluster: &mut Cluster, machine: u64) -> SimDrive {
    let new = SimDrive::new(machine);
    new.restore(cluster.members[0].drive.image());
    let old = std::mem::replace(&mut cluster.members[0].drive, new);
    cluster.start_with(0, true).await;
    old
}

async fn prepare_move(cluster: &Cluster) -> bool {
    countdown_grantor::prepare_move(cluster.members[0].drive.mount()).await.unwrap().is_ok()
}

async fn assert_old_machine_undoes_nothing(
    mut cluster: Cluster,
    group: Group,
    cap: CapId,
    old: SimDrive,
) {
    command(&group, Command::Revoke { cap }).await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    start_on(&mut cluster, 0, old).await;
    cluster.start(2).await;
    cluster.trouble(0, "does not vote until").await;
    assert_no_answer(&cluster, &group, cap).await;
    cluster.start(1).await;
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_is_not_vouched_for_while_its_witness_may_last_and_recovers_as_usual() {
    let (mut cluster, group, cap) = with_a_member_down().await;
    vouch_elsewhere(&mut cluster, 1).await;
    cluster.trouble(0, NOT_ENOUGH).await;
    // Neither a start on the new machine nor a reboot of it says anything of the old one.
    cluster.cut_power(0).await;
    assert!(!prepare_move(&cluster).await);
    cluster.start_with(0, true).await;
    cluster.trouble(0, NOT_ENOUGH).await;
    assert_no_answer(&cluster, &group, cap).await;

    cluster.start(2).await;
    cluster.agree().await;
    assert!(is_live(&group, cap).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prepared_move_is_vouched_for_and_leaves_no_witness() {
    let (mut cluster, group, cap) = with_a_member_down().await;
    assert!(prepare_move(&cluster).await && prepare_move(&cluster).await);
    let old = vouch_elsewhere(&mut cluster, 1).await;
    cluster.agree().await;
    assert_old_machine_undoes_nothing(cluster, group, cap, old).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_met_a_leader_which_could_not_commit_costs_the_next_copy_nothing() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    cluster.agree().await;
    let [leader, moved, dying] = cluster.by_role().await;
    cluster.members[dying].drive.set_exact_latency(Duration::from_secs(3_600));
    let old = move_home(&mut cluster, moved).await;
    cluster.trouble(leader, "cannot commit").await;
    // A crash may finish the stuck writes, and the leader would then commit after all.
    cluster.kill(moved).await;
    cluster.kill(dying).await;

    countdown_grantor::prepare_move(old.mount()).await.unwrap().unwrap();
    cluster.members[moved].drive.restore(old.image());
    cluster.start_with(moved, true).await;
    cluster.agree().await;
    assert!(is_live(&group, cap).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_preparation_serves_for_one_move() {
    let (mut cluster, ..) = with_a_member_down().await;
    assert!(prepare_move(&cluster).await);
    vouch_elsewhere(&mut cluster, 1).await;
    cluster.agree().await;
    cluster.stop(0).await;
    vouch_elsewhere(&mut cluster, 2).await;
    cluster.trouble(0, NOT_ENOUGH).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operators_word_that_the_old_machine_has_rebooted_is_taken() {
    let (mut cluster, group, cap) = with_a_member_down().await;
    cluster.members[0].drive.power_loss();
    cluster.configure = |config| GrantorConfig { witness_gone: true, ..config };
    let old = vouch_elsewhere(&mut cluster, 1).await;
    cluster.agree().await;
    assert_old_machine_undoes_nothing(cluster, group, cap, old).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_a_vouched_move_left_under_release_0_5_cannot_undo_a_revocation() {
    for release in EARLIER_RELEASES {
        // Release 0.5 vouched as if the witness were gone.
        let (mut cluster, group, cap) = with_a_member_down().await;
        cluster.configure = |config| GrantorConfig { witness_gone: true, ..config };
        let old = vouch_elsewhere(&mut cluster, 1).await;
        cluster.agree().await;
        command(&group, Command::Revoke { cap }).await;
        cluster.kill(0).await;
        cluster.kill(1).await;
        for drive in cluster.members.iter().map(|member| &member.drive).chain([&old]) {
            record_witness_as(release, drive).await;
        }

        start_on(&mut cluster, 0, old).await;
        cluster.start(2).await;
        assert_no_answer(&cluster, &group, cap).await;
        cluster.trouble(0, "it was upgraded").await;
        cluster.start(1).await;
        assert_revoked(&cluster, &group, cap).await;

        // Only the first start needs every member.
        cluster.kill(1).await;
        cluster.kill(0).await;
        cluster.start(0).await;
        assert_revoked(&cluster, &group, cap).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_that_lacks_a_member_goes_on_by_vouching() {
    for release in EARLIER_RELEASES {
        let (mut cluster, group, cap) = with_a_member_down().await;
        cluster.stop(1).await;
        for index in [0, 1] {
            record_witness_as(release, &cluster.members[index].drive).await;
            cluster.start_with(index, true).await;
        }
        cluster.agree().await;
        assert!(is_live(&group, cap).await);
    }
}

/// What releases 0.5 and 0.6 recorded of a witness.
const EARLIER_RELEASES: [fn(WitnessPlace) -> Vec<u8>; 2] =
    [|_| Vec::new(), |place| postcard::to_stdvec(&(1u8, place)).unwrap()];

pub async fn record_witness_as(release: fn(WitnessPlace) -> Vec<u8>, drive: &SimDrive) {
    let (store, _) = Store::open(drive.mount()).await.unwrap();
    store.save(Register::LastWitness, release(store.witness_place())).await.unwrap();
    store.close().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_of_release_0_5_can_prepare_a_move() {
    let (mut cluster, group, cap) = with_a_member_down().await;
    record_witness_as(EARLIER_RELEASES[0], &cluster.members[0].drive).await;
    let old = vouch_elsewhere(&mut cluster, 1).await;
    cluster.trouble(0, NOT_ENOUGH).await;
    cluster.kill(0).await;
    cluster.members[0].drive = old;
    assert!(prepare_move(&cluster).await);
    let old = vouch_elsewhere(&mut cluster, 2).await;
    cluster.agree().await;
    assert_old_machine_undoes_nothing(cluster, group, cap, old).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_new_machine_restarts_unaided_while_another_member_is_down() {
    let (mut cluster, group, cap, _) = revoke_after_a_move().await;
    cluster.start(0).await;
    cluster.start(2).await;
    assert_revoked(&cluster, &group, cap).await;
    assert_eq!(cluster.grantor(0).stats().recoveries_total, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_was_left_before_the_upgrade_cannot_undo_a_revocation() {
    let (mut cluster, group, cap, old) = revoke_after_a_move().await;
    // Release 0.4 leaves a witness and no starts.
    for drive in cluster.members.iter().map(|member| &member.drive).chain([&old]) {
        let (store, _) = Store::open(drive.mount()).await.unwrap();
        let none = postcard::to_stdvec(&Starts::default()).unwrap();
        store.save(Register::Starts, none).await.unwrap();
        store.close().await.unwrap();
    }
    start_on(&mut cluster, 0, old).await;
    cluster.start(2).await;
    assert_no_answer(&cluster, &group, cap).await;
    cluster.trouble(2, "it was upgraded").await;
    cluster.start(1).await;
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_during_a_power_cut_to_all_is_remembered() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    cluster.agree().await;
    cluster.cut_power(1).await;
    cluster.cut_power(2).await;
    let old = move_home(&mut cluster, 0).await;
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.agree().await;
    cluster.kill(2).await;
    command(&group, Command::Revoke { cap }).await;
    cluster.kill(0).await;
    cluster.kill(1).await;

    start_on(&mut cluster, 0, old).await;
    cluster.start(2).await;
    assert_no_answer(&cluster, &group, cap).await;
    cluster.start(1).await;
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_old_machines_of_five_form_no_majority_with_a_member_that_missed_both_moves() {
    let (mut cluster, group) = Cluster::founded(5).await;
    let cap = grant(&group).await;
    cluster.agree().await;
    cluster.kill(4).await;
    let mut old = Vec::new();
    for index in [0, 1] {
        old.push(move_home(&mut cluster, index).await);
        cluster.agree().await;
    }
    command(&group, Command::Revoke { cap }).await;
    for index in 0..4 {
        cluster.kill(index).await;
    }
    for (index, drive) in old.into_iter().enumerate() {
        start_on(&mut cluster, index, drive).await;
    }
    cluster.start(4).await;
    assert_no_answer(&cluster, &group, cap).await;

    cluster.start(2).await;
    cluster.start(3).await;
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_copy_of_a_home_leaves_the_one_that_works_alone() {
    let (mut cluster, group) = Cluster::founded(3).await;
    cluster.agree().await;
    let [_, original] = cluster.by_role().await;
    let copy = cluster.copy_of(original).await;
    cluster.trouble(copy, "another copy of its home is at work").await;
    grant(&group).await;
    assert_eq!(cluster.grantor(copy).status().role, Role::Recovering);
    assert_eq!(cluster.grantor(original).stats().recoveries_total, 0);
    assert_eq!(cluster.grantor(original).status().trouble, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_leads_from_elsewhere_yields_to_the_one_at_the_members_address() {
    let (mut cluster, group) = Cluster::founded(3).await;
    cluster.agree().await;
    cluster.kill(2).await;
    let cap = grant(&group).await;
    cluster.kill(1).await;
    cluster.kill(0).await;

    // The home with the witness runs where nobody dials it, and only its log can win.
    let stray = cluster.copy_of(0).await;
    cluster.kill(stray).await;
    cluster.members[stray].drive = cluster.members[0].drive.clone();
    start_on(&mut cluster, 0, SimDrive::new(0)).await;
    cluster.start(stray).await;
    cluster.start(2).await;
    let leads = || (cluster.grantor(stray).status().role == Role::Leader).then_some(());
    eventually("the stray copy leads", leads).await;
    cluster.start(1).await;

    cluster.trouble(stray, "another copy of its home is at work").await;
    assert!(is_live(&group, cap).await);
    grant(&group).await;
}
