//! Making groups.

use countdown_grantor::{Backup, Grantor, GrantorConfig, found, restore};
use countdown_model::command::{Command, Version};
use countdown_model::group::{Endpoint, Hello};
use countdown_model::query::Query;
use countdown_model::{Hash, Outcome, Refusal};
use countdown_wire::{Group, Home, Identity};

use crate::cluster::*;
use crate::switch::plain;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_named_founder_founds_and_only_at_full_size() {
    let cluster = Cluster::waiting(3, 1 << 20).await;
    let stranger = found(plain(&Identity::generate()), cluster.endpoints(), name("admin")).await;
    assert!(matches!(stranger, Err(Refusal::Denied(why)) if why.contains("--founder")));
    let pair = found(cluster.admin.clone(), cluster.endpoints()[..2].to_vec(), name("admin")).await;
    assert_eq!(pair.unwrap_err().outcome(), Outcome::BadInput);
    for index in 0..3 {
        cluster.trouble(index, "no group yet").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_founding_is_finished_by_repeating_it() {
    let cluster = Cluster::waiting(3, 1 << 20).await;
    let second = (0..3).find(|index| {
        let members = &cluster.members;
        members.iter().filter(|other| other.endpoint < members[*index].endpoint).count() == 1
    });
    let second = second.unwrap();
    cluster.trouble(second, "no group yet").await;
    let found_as = |admin| found(cluster.admin.clone(), cluster.endpoints(), name(admin));
    cluster.members[second].drive.set_full(true);
    assert_eq!(found_as("admin").await.unwrap_err().outcome(), Outcome::Unavailable);
    cluster.members[second].drive.set_full(false);

    assert_eq!(found_as("another").await.unwrap_err().outcome(), Outcome::Denied);
    let roster = found_as("admin").await.unwrap();
    cluster.agree().await;
    assert_eq!(found_as("admin").await, Ok(roster));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_only_its_key_recovers_and_is_not_founded_again() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    for by_founding in [true, false] {
        cluster.kill_and_empty(0).await;
        cluster.members[0].roster.lock().take();
        cluster.start(0).await;
        cluster.trouble(0, "no group yet").await;
        if by_founding {
            found(cluster.admin.clone(), cluster.endpoints(), name("admin")).await.unwrap();
        } else {
            countdown_grantor::add(&group, cluster.endpoints().remove(0)).await.unwrap();
        }
        cluster.agree().await;
        assert_eq!(cluster.grantor(0).stats().recoveries_total, 1);
        assert!(is_live(&group, cap).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_backup_is_a_new_group_in_which_no_old_capability_works() {
    let (mut old, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    old.agree().await;
    old.kill(0).await;
    let mut new = Cluster::waiting(0, 1 << 20).await;
    new.admin = old.admin.clone();
    for _ in 0..3 {
        new.another().await;
    }
    let backup = Backup::from_folder(old.members[0].drive.mount()).await.unwrap().ledger;
    let roster = restore(new.admin.clone(), new.endpoints(), &backup, |_| true).await.unwrap();
    assert_ne!(roster.group, group.roster().group);
    let restored = Group::new(new.admin.clone(), roster);
    assert!(!is_live(&restored, cap).await);
    let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
    command(&restored, Command::Publish { share: name("reel"), version }).await;
    let fresh = grant(&restored).await;
    assert!(is_live(&restored, fresh).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grantor_in_a_real_home_outlives_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let (home, admin) = (Home::new(folder.path()), plain(&Identity::generate()));
    let start = async || {
        let network = plain(&home.identity().unwrap());
        let config = GrantorConfig::for_home(&home, network, "127.0.0.1:0").unwrap();
        Grantor::start(GrantorConfig { founder: Some(admin.device()), ..config }).await.unwrap()
    };
    let grantor = start().await;
    let mut roster = found(admin.clone(), vec![grantor.endpoint()], name("admin")).await.unwrap();
    assert_eq!(home.roster().unwrap().as_ref(), Some(&roster));
    grantor.stop().await;

    let grantor = start().await;
    roster.members = vec![grantor.endpoint()];
    Group::new(admin.clone(), roster).query(Query::Myself).await.unwrap();
    assert_eq!(grantor.stats().recoveries_total, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_that_was_removed_cannot_make_itself_a_member() {
    // The protocol between grantors is private, so its version and two openings are spelled out.
    const FETCH_SNAPSHOT: (u8, u32) = (2, 2);
    const ENLIST: (u8, u32) = (2, 5);
    let (mut cluster, group) = Cluster::founded(3).await;
    let (secret, heir) = ([9; 32], Group::new(plain(&Identity::generate()), group.roster()));
    let secret_hash = Hash(blake3::hash(&secret).into());
    command(&group, Command::Invite { name: name("heir"), secret_hash, admin: true }).await;
    command(&heir, Command::Join { secret }).await;
    command(&heir, Command::RemoveDevice { name: name("admin"), destroyed: false, heir: None })
        .await;
    cluster.agree().await;

    let mut roster = group.roster();
    roster.members.push(Endpoint { device: cluster.admin.device(), address: "127.0.0.1:1".into() });
    for held_back in [false, true] {
        if held_back {
            cluster.kill(1).await;
            cluster.kill(2).await;
            cluster.cut_power(0).await;
            cluster.start(0).await;
            cluster.trouble(0, "--vouch").await;
        }
        let open = async || {
            let mut connection = cluster.admin.dial(&cluster.members[0].endpoint).await.unwrap();
            connection.writer.push(&Hello::Replica).unwrap();
            connection
        };
        let mut enlisting = open().await;
        enlisting.writer.send(&(ENLIST, &roster)).await.unwrap();
        while enlisting.reader.frame().await.is_ok() {}
        let mut fetching = open().await;
        fetching.writer.send(&(FETCH_SNAPSHOT, roster.group)).await.unwrap();
        let admitted: Result<(), Refusal> = fetching.reader.message().await.unwrap();
        assert!(matches!(admitted, Err(Refusal::Denied(_))), "{admitted:?}");
    }
}
