//! A group's only voter, for whose data no other grantor can answer.

use countdown_grantor::{Added, add};
use countdown_model::command::Command;
use countdown_model::group::{Role, Roster};
use countdown_model::{Outcome, Refusal};
use countdown_storage::{Image, SimDrive};
use countdown_wire::Group;

use crate::cluster::{Cluster, command, eventually, grant, is_live};
use crate::moved::{assert_no_answer, record_witness_as, start_on};
use crate::replaced::add_another;

const WAITS: &str = "it was the group's only voter";

async fn copy_home(cluster: &mut Cluster) -> (Image, Option<Roster>) {
    cluster.stop(0).await;
    let copy = (cluster.members[0].drive.image(), cluster.members[0].roster.lock().clone());
    cluster.start(0).await;
    copy
}

async fn start_from(cluster: &mut Cluster, (data, roster): (Image, Option<Roster>)) {
    cluster.cut_power(0).await;
    cluster.members[0].drive.restore(data);
    *cluster.members[0].roster.lock() = roster;
    cluster.start(0).await;
}

async fn add_again(cluster: &Cluster, group: &Group) -> Result<Added, Refusal> {
    add(group, cluster.members[0].endpoint.clone()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_needs_nobody_and_a_reboot_needs_the_founders_word() {
    let (mut cluster, group) = Cluster::founded(1).await;
    let cap = grant(&group).await;
    command(&group, Command::Revoke { cap }).await;
    cluster.kill(0).await;
    cluster.start(0).await;
    cluster.agree().await;
    assert_eq!(add_again(&cluster, &group).await, Ok(Added::WithProof));

    // The word counts once.
    for _ in 0..2 {
        cluster.cut_power(0).await;
        cluster.start(0).await;
        cluster.trouble(0, WAITS).await;
        assert_eq!(add_again(&cluster, &group).await, Ok(Added::OnFoundersWord));
        assert!(!is_live(&group, cap).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn adding_another_grantor_meanwhile_fails_and_says_what_the_first_waits_for() {
    let (mut cluster, group) = Cluster::founded(1).await;
    cluster.cut_power(0).await;
    cluster.start(0).await;
    cluster.trouble(0, WAITS).await;
    // As a new command, which has not seen the grantor go.
    let (group, new) = (Group::new(cluster.admin.clone(), group.roster()), cluster.another().await);
    let refusal = add(&group, cluster.members[new].endpoint.clone()).await.unwrap_err();
    assert_eq!(refusal.outcome(), Outcome::Unavailable);
    let told = refusal.to_string();
    assert!(told.contains("as one is held back") && told.contains(WAITS), "{told}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_copy_undoes_no_revocation_and_its_founder_leads_it_to_the_grown_group() {
    let (mut cluster, group) = Cluster::founded(1).await;
    let (cap, absent) = (grant(&group).await, Group::new(cluster.admin.clone(), group.roster()));
    let copy = copy_home(&mut cluster).await;
    for _ in 0..2 {
        add_another(&mut cluster, &group).await;
    }
    command(&group, Command::Revoke { cap }).await;
    cluster.agree().await;

    start_from(&mut cluster, copy).await;
    cluster.trouble(0, WAITS).await;
    assert_no_answer(&cluster, &absent, cap).await;

    // Knowing of members that are down is no word for the folder.
    cluster.stop(1).await;
    cluster.stop(2).await;
    let founder = Group::new(cluster.admin.clone(), cluster.roster_of(&[0, 1, 2]));
    let restart = async |cluster: &mut Cluster| {
        assert_no_answer(cluster, &absent, cap).await;
        assert_eq!(cluster.grantor(0).status().role, Role::Recovering);
        cluster.start(1).await;
        cluster.start(2).await;
    };
    let adding = add(&founder, cluster.members[0].endpoint.clone());
    assert_eq!(tokio::join!(adding, restart(&mut cluster)).0, Ok(Added::WithProof));
    cluster.agree().await;
    assert!(!is_live(&absent, cap).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_founders_word_is_refused_while_the_last_machine_may_hold_a_witness() {
    let (mut cluster, group) = Cluster::founded(1).await;
    cluster.stop(0).await;
    let elsewhere = SimDrive::new(1);
    elsewhere.restore(cluster.members[0].drive.image());
    start_on(&mut cluster, 0, elsewhere).await;
    cluster.trouble(0, "prepare-move").await;
    assert_eq!(add_again(&cluster, &group).await.unwrap_err().outcome(), Outcome::Denied);
    assert_eq!(cluster.grantor(0).status().role, Role::Recovering);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_founders_word_is_refused_if_a_learner_has_applied_more() {
    let (mut cluster, group) = Cluster::founded(1).await;
    let (cap, learner) = (grant(&group).await, cluster.another().await);
    // The addition is given up while the newcomer cannot catch up.
    cluster.members[learner].drive.set_room_for_snapshots(false);
    let adding = Group::new(cluster.admin.clone(), group.roster());
    let endpoint = cluster.members[learner].endpoint.clone();
    tokio::select! {
        added = async move { add(&adding, endpoint).await } => panic!("{added:?}"),
        () = cluster.trouble(learner, "make room") => {}
    }
    let copy = copy_home(&mut cluster).await;
    cluster.members[learner].drive.set_room_for_snapshots(true);
    command(&group, Command::Revoke { cap }).await;
    let revoked_at = cluster.grantor(0).status().applied;
    let has_it = || (cluster.grantor(learner).status().applied >= revoked_at).then_some(());
    eventually("the learner applies the revocation", has_it).await;

    cluster.stop(learner).await;
    start_from(&mut cluster, copy).await;
    cluster.trouble(0, "until it has heard from").await;
    let forgetful = Group::new(cluster.admin.clone(), cluster.roster_of(&[0]));
    let is_unheard = |it: &Refusal| it.to_string().contains("was being added");
    let mut refusal = add_again(&cluster, &forgetful).await.unwrap_err();
    assert!(is_unheard(&refusal), "{refusal}");

    cluster.start(learner).await;
    let has_it = || (cluster.grantor(learner).status().applied >= revoked_at).then_some(());
    eventually("the learner is back", has_it).await;
    while is_unheard(&refusal) {
        refusal = add_again(&cluster, &forgetful).await.unwrap_err();
    }
    assert!(refusal.to_string().contains("folder is old"), "{refusal}");
    assert_eq!(cluster.grantor(0).status().role, Role::Recovering);
}

/// That release let a moved copy vote, so this home may have been left behind.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_of_release_0_7_is_believed_of_all_but_a_sole_voter() {
    let release_0_7 = |place| postcard::to_stdvec(&(3u8, place)).unwrap();
    let (mut alone, group) = Cluster::founded(1).await;
    alone.stop(0).await;
    record_witness_as(release_0_7, &alone.members[0].drive).await;
    alone.start(0).await;
    alone.trouble(0, WAITS).await;
    assert_eq!(add_again(&alone, &group).await, Ok(Added::OnFoundersWord));

    let (mut three, _) = Cluster::founded(3).await;
    for index in 0..3 {
        three.stop(index).await;
        record_witness_as(release_0_7, &three.members[index].drive).await;
    }
    three.start(0).await;
    three.start(1).await;
    three.agree().await;
}
