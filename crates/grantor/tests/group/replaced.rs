//! Recovery after a change of members, and what becomes of a member that was removed.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use countdown_grantor::starts::Starts;
use countdown_grantor::{GrantorConfig, add, remove};
use countdown_model::command::Command;
use countdown_model::group::{Call, FromGrantor, Role, Roster, ToGrantor};
use countdown_model::{CapId, DeviceId, Outcome};
use countdown_storage::{Register, Store};
use countdown_wire::Group;
use tokio::time::sleep;

use crate::cluster::*;

/// The grantor that first tried to send a hidden entry.
type Sender = Arc<OnceLock<DeviceId>>;

/// Keeps the entry that contains `bytes` from the members `from`, and with it all later entries.
fn hide_entry(cluster: &Cluster, from: &[usize], bytes: Vec<u8>) -> Sender {
    let receivers: Vec<_> = from.iter().map(|index| key(cluster, *index)).collect();
    let first = Sender::default();
    let noted = first.clone();
    let test = move |[sender, receiver]: [DeviceId; 2], frame: &[u8]| {
        let lost =
            receivers.contains(&receiver) && frame.windows(bytes.len()).any(|it| it == bytes);
        lost.then(|| noted.get_or_init(|| sender)).is_some()
    };
    cluster.conditions.send_modify(|conditions| conditions.lost = Some(Arc::new(test)));
    first
}

/// How an entry lists exactly these voters.
fn voters(cluster: &Cluster, indexes: &[usize]) -> Vec<u8> {
    let keys: BTreeSet<_> = indexes.iter().map(|index| key(cluster, *index)).collect();
    postcard::to_stdvec(&keys).unwrap()
}

/// Asks to remove `member` until a leader tries to send the hidden entry, and returns that leader.
/// Unlike [`remove`], it leaves no call behind that the next leader would take up.
async fn begin_removal(cluster: &Cluster, member: usize, sender: Sender) -> usize {
    let ask = async {
        let mut connection = cluster.connect(&*cluster.admin, 0).await;
        for id in 1.. {
            let call = Call::RemoveGrantor(key(cluster, member));
            connection.writer.send(&ToGrantor::Call { id, call }).await.unwrap();
            while !matches!(next(&mut connection).await, FromGrantor::Reply { .. }) {}
            sleep(Duration::from_millis(50)).await;
        }
    };
    let sender = tokio::select! {
        biased;
        sender = eventually("the hidden entry", || sender.get().copied()) => sender,
        () = ask => unreachable!(),
    };
    cluster.members.iter().position(|member| member.endpoint.device == sender).unwrap()
}

fn heal(cluster: &Cluster) {
    cluster.conditions.send_modify(|conditions| *conditions = Default::default());
}

fn key(cluster: &Cluster, index: usize) -> DeviceId {
    cluster.members[index].endpoint.device
}

pub async fn add_another(cluster: &mut Cluster, group: &Group) -> usize {
    let new = cluster.another().await;
    add(group, cluster.members[new].endpoint.clone()).await.unwrap();
    new
}

/// A new link remembers no position, so only the grantors stand between it and an old ledger.
async fn assert_revoked(cluster: &Cluster, group: &Group, cap: CapId) {
    cluster.agree().await;
    assert!(!is_live(&Group::new(cluster.admin.clone(), group.roster()), cap).await);
}

/// Waits until `index` says that it waits for `missing`. Fails if it goes to work instead.
async fn assert_waits(cluster: &Cluster, index: usize, missing: usize) {
    eventually("a wait for the missing member", || {
        let status = cluster.grantor(index).status();
        assert_eq!(status.role, Role::Recovering, "it recovered without the missing member");
        status.trouble.filter(|it| it.contains(&cluster.members[missing].endpoint.address))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_lost_disk_cannot_undo_what_a_newcomer_helped_to_commit() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    let [a, b, c] = cluster.by_role().await;
    cluster.kill(c).await;
    remove(&group, key(&cluster, c)).await.unwrap();
    let n = cluster.another().await;
    // Either of the two may lead by now, and the follower is never told that the newcomer votes.
    let [a, b] = if cluster.by_role().await == [a] { [a, b] } else { [b, a] };
    hide_entry(&cluster, &[b], voters(&cluster, &[a, b, n]));
    let via_a = Group::new(cluster.admin.clone(), cluster.roster_of(&[a]));
    add(&via_a, cluster.members[n].endpoint.clone()).await.unwrap();
    cluster.cut_power(b).await;
    command(&via_a, Command::Revoke { cap }).await;

    cluster.cut_power(n).await;
    cluster.kill_and_empty(a).await;
    heal(&cluster);
    // Even a roster that was stored too late to name the newcomer does no harm.
    *cluster.members[a].roster.lock() = Some(cluster.roster_of(&[a, b]));
    cluster.start(a).await;
    cluster.start(b).await;
    assert_waits(&cluster, b, n).await;
    assert_waits(&cluster, a, n).await;
    cluster.start(n).await;
    assert_revoked(&cluster, &via_a, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_that_never_committed_excuses_nobody() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    let b = 2;
    let sender = hide_entry(&cluster, &[0, 1, 2], voters(&cluster, &[0, 1]));
    let a = begin_removal(&cluster, b, sender).await;
    let c = 1 - a;
    // It notices that it is cut off long after its disk has stored the entry.
    cluster.hold(&[a]);
    cluster.trouble(a, "no majority").await;
    cluster.cut_power(a).await;
    heal(&cluster);
    command(&group, Command::Revoke { cap }).await;

    cluster.cut_power(b).await;
    cluster.kill_and_empty(c).await;
    cluster.start(a).await;
    cluster.start(c).await;
    assert_waits(&cluster, a, b).await;
    assert_waits(&cluster, c, b).await;
    cluster.start(b).await;
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_members_and_an_old_home_form_no_second_group() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    cluster.agree().await;
    let [a, b, c] = [0, 1, 2];
    let backup = (cluster.members[a].drive.image(), cluster.members[a].roster.lock().clone());
    cluster.cut_power(c).await;
    remove(&group, key(&cluster, c)).await.unwrap();
    let d = add_another(&mut cluster, &group).await;
    let stored = || cluster.members[b].roster.lock().clone();
    let with_d = |it: &Roster| it.members.contains(&cluster.members[d].endpoint);
    eventually("the newcomer in a roster", || stored().filter(with_d)).await;
    cluster.kill_and_empty(b).await;
    remove(&group, key(&cluster, b)).await.unwrap();
    let e = add_another(&mut cluster, &group).await;
    command(&group, Command::Revoke { cap }).await;

    cluster.cut_power(a).await;
    cluster.members[a].drive.restore(backup.0);
    *cluster.members[a].roster.lock() = backup.1;
    // Nobody can tell the three of the change, but one roster names a newer member.
    cluster.hold(&[d, e]);
    for index in [a, b, c] {
        cluster.start(index).await;
    }
    for index in [a, b, c] {
        assert_waits(&cluster, index, d).await;
    }
    heal(&cluster);
    for removed in [b, c] {
        cluster.trouble(removed, "was removed from its group").await;
        cluster.kill(removed).await;
    }
    assert_revoked(&cluster, &group, cap).await;
}

/// Replaces both other founders by `newcomers` grantors, and stops everyone. Member 0 gets back a
/// home from before that, and the first newcomer reboots. Returns a capability revoked in between.
async fn outlive_the_other_founders(newcomers: usize) -> (Cluster, Group, CapId) {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    cluster.agree().await;
    let backup = (cluster.members[0].drive.image(), cluster.members[0].roster.lock().clone());
    for _ in 0..newcomers {
        add_another(&mut cluster, &group).await;
    }
    for founder in [1, 2] {
        remove(&group, key(&cluster, founder)).await.unwrap();
        cluster.kill(founder).await;
    }
    command(&group, Command::Revoke { cap }).await;
    cluster.agree().await;
    cluster.cut_power(0).await;
    cluster.cut_power(3).await;
    cluster.members[0].drive.restore(backup.0);
    *cluster.members[0].roster.lock() = backup.1;
    cluster.start(0).await;
    cluster.start(3).await;
    (cluster, group, cap)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_home_that_knows_no_present_member_does_not_stop_the_others() {
    let (cluster, group, cap) = outlive_the_other_founders(2).await;
    let works = || cluster.grantor(3).stats().in_majority.then_some(());
    eventually("the rebooted member at work", works).await;
    assert!(!is_live(&Group::new(cluster.admin.clone(), cluster.roster_of(&[3])), cap).await);

    // It takes no stranger's word for who the members are.
    assert_waits(&cluster, 0, 1).await;
    add(&group, cluster.members[0].endpoint.clone()).await.unwrap();
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_the_majority_needs_can_be_added_again_without_a_majority() {
    let (cluster, group, cap) = outlive_the_other_founders(1).await;
    cluster.trouble(0, "countdown grantor add").await;
    add(&group, cluster.members[0].endpoint.clone()).await.unwrap();
    assert_revoked(&cluster, &group, cap).await;
}

/// It may be about to vote, with no further survey in which to hear of that start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovering_member_stores_the_start_of_a_newcomer_that_it_does_not_know() {
    let (mut cluster, ..) = outlive_the_other_founders(1).await;
    let recovered = || (cluster.grantor(3).stats().recoveries_total == 1).then_some(());
    eventually("the newcomer has recovered", recovered).await;
    cluster.cut_power(0).await;
    let (store, _) = Store::open(cluster.members[0].drive.mount()).await.unwrap();
    let known: Starts = postcard::from_bytes(&store.get(Register::Starts).unwrap()).unwrap();
    assert!(!known.accepts(key(&cluster, 3), &Starts::of_founder()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tombstone_excuses_a_dead_member_that_an_old_disk_names() {
    for snapshot_bytes in [32 << 20, 1] {
        let (mut cluster, group) = Cluster::waiting(3, snapshot_bytes).await.found().await;
        let cap = grant(&group).await;
        cluster.agree().await;
        let old = cluster.members[0].drive.image();
        cluster.kill(2).await;
        remove(&group, key(&cluster, 2)).await.unwrap();
        let new = add_another(&mut cluster, &group).await;
        command(&group, Command::Revoke { cap }).await;
        let taken = |index| cluster.grantor(index).stats().snapshots_taken_total;
        let wanted = [1, new].map(|index| (index, taken(index) + 3));
        while snapshot_bytes == 1 && wanted.iter().any(|(index, count)| taken(*index) < *count) {
            grant(&group).await;
        }
        for index in [0, 1, new] {
            cluster.cut_power(index).await;
        }
        cluster.members[0].drive.restore(old);
        for index in [0, 1, new] {
            cluster.start(index).await;
        }
        assert_revoked(&cluster, &group, cap).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_is_told_of_its_removal_never_takes_part_again() {
    let (mut cluster, group) = Cluster::founded(3).await;
    cluster.agree().await;
    let old = cluster.members[2].drive.image();
    remove(&group, key(&cluster, 2)).await.unwrap();
    cluster.trouble(2, "was removed from its group").await;
    let refusal = add(&group, cluster.members[2].endpoint.clone()).await.unwrap_err();
    assert!(refusal.to_string().contains("never added again"), "{refusal}");

    // Neither an older data folder nor an operator's word undoes that, with nobody left to ask.
    for index in 0..3 {
        cluster.cut_power(index).await;
    }
    cluster.members[2].drive.restore(old);
    cluster.start_with(2, true).await;
    cluster.trouble(2, "was removed from its group").await;
    assert!(cluster.grantor(2).ledger().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_member_that_knows_no_current_address_is_told_too() {
    let (mut cluster, group) = Cluster::founded(3).await;
    cluster.kill_and_empty(2).await;
    remove(&group, key(&cluster, 2)).await.unwrap();
    let mut roster = cluster.roster_of(&[0, 1]);
    roster.members.iter_mut().for_each(|member| member.address = "127.0.0.1:1".into());
    *cluster.members[2].roster.lock() = Some(roster);
    cluster.start(2).await;
    cluster.trouble(2, "was removed from its group").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_no_member_can_be_removed_and_is_then_never_added() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let outsider = cluster.another().await;
    let unknown = remove(&group, key(&cluster, outsider)).await.unwrap_err();
    assert!(unknown.to_string().contains("is now barred"), "{unknown}");
    let [leader] = cluster.by_role().await;
    cluster.kill(leader).await;
    let refusal = add(&group, cluster.members[outsider].endpoint.clone()).await.unwrap_err();
    assert_eq!(refusal.outcome(), Outcome::Denied);
    assert_eq!(group.roster().members.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_leader_logs_a_tombstone_that_was_lost() {
    let (mut cluster, _group) = Cluster::founded(5).await;
    let (leaving, tombstone) = (cluster.members[4].endpoint.clone(), 1_u8);
    let record = postcard::to_stdvec(&(leaving.device, Some(leaving.address), tombstone)).unwrap();
    let sender = hide_entry(&cluster, &[0, 1, 2, 3, 4], record);
    let leader = begin_removal(&cluster, 4, sender).await;
    cluster.kill(leader).await;
    heal(&cluster);
    cluster.trouble(4, "was removed from its group").await;
}

/// A group whose member 2 runs again, with its witness, after the two that it knows were replaced by
/// those that are returned. They have no introductions, as when release 0.5 has added them.
async fn with_one_left_behind() -> (Cluster, Group, CapId, [usize; 2]) {
    let mut cluster = Cluster::waiting(0, 32 << 20).await;
    cluster.configure = |config| GrantorConfig { identity: None, ..config };
    for _ in 0..3 {
        cluster.another().await;
    }
    let (mut cluster, group, cap, new) = replace_both_while_one_is_down(cluster).await;
    cluster.start(2).await;
    cluster.trouble(2, "no majority").await;
    (cluster, group, cap, new)
}

/// Founds the group, kills member 2, replaces the others, and revokes the capability that it returns.
async fn replace_both_while_one_is_down(cluster: Cluster) -> (Cluster, Group, CapId, [usize; 2]) {
    let (mut cluster, group) = cluster.found().await;
    let cap = grant(&group).await;
    cluster.agree().await;
    cluster.kill(2).await;
    let mut new = [0; 2];
    for (old, new) in new.iter_mut().enumerate() {
        *new = add_another(&mut cluster, &group).await;
        remove(&group, key(&cluster, old)).await.unwrap();
        cluster.kill(old).await;
        // So that its log is not copied in one piece.
        for _ in 0..400 {
            grant(&group).await;
        }
    }
    command(&group, Command::Revoke { cap }).await;
    (cluster, group, cap, new)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_power_cut_nobody_waits_for_a_running_member_that_knows_none_of_them() {
    let (mut cluster, _group, cap, new) = with_one_left_behind().await;
    for member in new {
        cluster.cut_power(member).await;
    }
    for member in new {
        cluster.start(member).await;
    }
    let leads = |it: &usize| cluster.grantor(*it).status().role == Role::Leader;
    eventually("a leader", || new.iter().copied().find(leads)).await;
    assert!(!is_live(&Group::new(cluster.admin.clone(), cluster.roster_of(&new)), cap).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_add_brings_back_a_member_that_knows_none_of_them_and_that_the_majority_needs() {
    let (mut cluster, group, cap, [first, _]) = with_one_left_behind().await;
    cluster.kill(first).await;
    add(&group, cluster.members[2].endpoint.clone()).await.unwrap();
    assert_revoked(&cluster, &group, cap).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_missed_two_replacements_makes_a_majority_with_the_last_newcomer() {
    for snapshot_bytes in [32 << 20, 1] {
        let cluster = Cluster::waiting(3, snapshot_bytes).await;
        let (mut cluster, group, cap, [first, last]) =
            replace_both_while_one_is_down(cluster).await;
        cluster.agree().await;
        for newcomer in [first, last] {
            cluster.kill(newcomer).await;
        }
        for member in [last, 2] {
            cluster.start(member).await;
        }
        assert_revoked(&cluster, &group, cap).await;
    }
}

/// Once someone has vouched for it, it commits by itself, and Raft takes no committed entry back. It must stay a rival that `status`
/// shows, and not bring another ledger into the group.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_home_of_the_only_voter_takes_no_introduction() {
    let (mut cluster, group) = Cluster::founded(1).await;
    cluster.stop(0).await;
    let backup = (cluster.members[0].drive.image(), cluster.members[0].roster.lock().clone());
    cluster.start(0).await;
    for _ in 0..2 {
        add_another(&mut cluster, &group).await;
    }
    cluster.agree().await;

    cluster.cut_power(0).await;
    cluster.members[0].drive.restore(backup.0);
    *cluster.members[0].roster.lock() = backup.1;
    // The newcomers introduce themselves twice a second, so also while it stores its vote.
    cluster.members[0].drive.set_exact_latency(Duration::from_millis(600));
    cluster.start_with(0, true).await;
    eventually("a majority", || cluster.grantor(0).stats().in_majority.then_some(())).await;
    cluster.members[0].drive.set_exact_latency(Duration::ZERO);
    sleep(Duration::from_secs(3)).await;
    let status = cluster.grantor(0).status();
    assert_eq!((status.role, status.voters), (Role::Leader, vec![key(&cluster, 0)]));
}
