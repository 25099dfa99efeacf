//! Links that wait for a share's new versions, on the paused clock.

use std::sync::Arc;
use std::time::Duration;

use countdown_grantor::Merging;
use countdown_model::command::{Command, Done, Issue, Version};
use countdown_model::following::{NEWEST, Named};
use countdown_model::group::Role;
use countdown_model::query::{Answer, Breadth, Query, Routes};
use countdown_model::{CapId, Hash, Refusal, SharePath};
use countdown_wire::{Group, Subscription};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::card::Card;
use crate::cluster::*;
use crate::link::key;
use crate::paused::Bed;

const SECOND: Duration = Duration::from_secs(1);

async fn subscribe(bed: &Bed, links: usize) -> (CapId, Vec<Subscription>) {
    let issue = Issue { to: vec![name("admin")], reads: 1, scope: None, leaves: None };
    let grant = Command::GrantVersion { share: name("reel"), root: NEWEST, issue };
    let Done::Issued(caps) = command(&bed.group, grant).await else { panic!("nothing was issued") };
    let first = Named { share: 0, number: 1, root: Hash([1; 32]), published_unix_ms: 0 };
    let link = |_| Group::new(Arc::new(bed.admin.clone()), bed.group.roster());
    (
        caps[0],
        (0..links).map(link).map(|link| link.follow(caps[0], first, false).unwrap()).collect(),
    )
}

/// Publishes the version `number`, of which all must hear within a second.
async fn publish(bed: &Bed, number: u8, subscriptions: &[Subscription]) {
    let version = Version { root: Hash([number; 32]), files: 1, bytes: 1 };
    command(&bed.group, Command::Publish { share: name("reel"), version }).await;
    let heard = join_all(subscriptions.iter().map(|it| it.after(u64::from(number) - 1)));
    for named in timeout(SECOND, heard).await.expect("all have heard") {
        assert_eq!(named.map(|it| (it.number, it.root)), Ok((number.into(), version.root)));
    }
}

/// Cuts these grantors off from the others. Devices still reach them.
fn cut_off(bed: &Bed, grantors: &[usize]) {
    let pairs = grantors.iter().flat_map(|a| (0..3).map(|b| [key(bed, *a), key(bed, b)]));
    let both_ways: Vec<_> = pairs.flat_map(|[a, b]| [[a, b], [b, a]]).collect();
    bed.admin.conditions.send_modify(|now| now.cut.extend(both_ways));
}

/// The answers that twenty new devices get.
async fn routes(bed: &Bed, cap: CapId) -> Vec<Result<Routes, Refusal>> {
    let ask = async |_| {
        let link = Group::new(Arc::new(bed.admin.clone()), bed.group.roster());
        match link
            .query(Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Brief })
            .await?
        {
            Answer::Routes(routes) => Ok(routes),
            other => panic!("expected routes, got {other:?}"),
        }
    };
    join_all((0..20).map(ask)).await
}

#[tokio::test(start_paused = true)]
async fn a_grantor_that_is_cut_off_gives_no_old_version_and_no_old_route() {
    let bed = Bed::new().await;
    let (follower, _) = subscribe(&bed, 0).await;
    sleep(SECOND).await;
    cut_off(&bed, &[1]);
    publish(&bed, 2, &[]).await;
    start_run(&bed.another_peer(countdown_model::DeviceId([10; 32])).await.1).await;
    sleep(2 * SECOND).await;
    for answer in routes(&bed, follower).await {
        assert_eq!(answer.unwrap().named.map(|named| named.number), Some(2));
    }
    for answer in routes(&bed, bed.cap).await {
        assert_eq!(answer.unwrap().mirrors.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_hears_the_others_and_only_lacks_the_entry() {
    let bed = Bed::new().await;
    let ((follower, _), lagging) = (subscribe(&bed, 0).await, key(&bed, 1));
    sleep(SECOND).await;
    let is_lost = move |[_, to]: [countdown_model::DeviceId; 2], frame: &[u8]| {
        to == lagging && frame.windows(32).any(|bytes| bytes == [0xab; 32])
    };
    bed.admin.conditions.send_modify(|now| now.lost = Some(Arc::new(is_lost)));
    publish(&bed, 0xab, &[]).await;
    for answer in routes(&bed, follower).await {
        assert_eq!(answer.unwrap().named.map(|named| named.number), Some(2));
    }
}

#[tokio::test(start_paused = true)]
async fn the_routes_of_a_capability_that_follows_wait_for_no_disk() {
    let bed = Bed::new().await;
    let (follower, _) = subscribe(&bed, 0).await;
    sleep(SECOND).await;
    bed.grantors.iter().for_each(|(_, drive)| drive.set_exact_latency(SECOND / 10));
    let asked = async {
        sleep(SECOND / 100).await;
        timeout(SECOND / 100, routes(&bed, follower)).await.expect("they waited for the sync")
    };
    let (_, answers) = tokio::join!(grant(&bed.group), asked);
    assert!(answers.iter().all(Result::is_ok));
}

/// Peers may still hold units for it.
#[tokio::test(start_paused = true)]
async fn with_no_majority_only_a_pinned_capability_gets_routes() {
    let bed = Bed::new().await;
    let (follower, _) = subscribe(&bed, 0).await;
    sleep(SECOND).await;
    cut_off(&bed, &[0, 1, 2]);
    sleep(2 * SECOND).await;
    assert!(routes(&bed, bed.cap).await.iter().all(Result::is_ok));
    assert!(routes(&bed, follower).await.iter().all(|it| *it == Err(Refusal::NoMajority)));
}

/// The packets between the leader and any device, during 20 versions and a minute without any.
async fn leaders_packets(links: usize) -> u64 {
    let card = Arc::<Mutex<Card>>::default();
    let bed = Bed::with_card(Merging::WhenCrowded, card.clone()).await;
    let (_, subscriptions) = subscribe(&bed, links).await;
    sleep(2 * SECOND).await;
    // So heavy that the grantors' own packets are lost in the division.
    let weight = 1_000_000;
    {
        let mut card = card.lock();
        (card.owners, card.weight, card.packets) = ([key(&bed, 0)].into(), weight, 0);
        card.grantors = (0..3).map(|index| key(&bed, index)).collect();
    }
    for number in 2..22 {
        publish(&bed, number, &subscriptions).await;
    }
    sleep(60 * SECOND).await;
    let packets = card.lock().packets;
    packets / u64::from(weight)
}

#[tokio::test(start_paused = true)]
async fn subscribers_cost_the_leader_no_packet() {
    let packets = leaders_packets(300).await;
    // The publisher's own calls and pings, if it has chosen the leader.
    assert!(packets <= 2 * 20 + 10, "{packets} packets");
}

#[tokio::test(start_paused = true)]
async fn subscribers_hear_of_a_revocation_with_no_new_version() {
    let bed = Bed::new().await;
    let (cap, subscriptions) = subscribe(&bed, 30).await;
    publish(&bed, 2, &subscriptions).await;
    command(&bed.group, Command::Revoke { cap }).await;
    let heard = timeout(2 * SECOND, join_all(subscriptions.iter().map(|it| it.after(2)))).await;
    assert_eq!(heard.unwrap(), vec![Err(Refusal::Revoked); 30]);
}

#[tokio::test(start_paused = true)]
async fn subscribers_leave_a_grantor_that_becomes_the_leader() {
    let mut bed = Bed::new().await;
    let (_, subscriptions) = subscribe(&bed, 30).await;
    publish(&bed, 2, &subscriptions).await;
    bed.grantors.remove(0).0.stop().await;
    publish(&bed, 3, &subscriptions).await;
    sleep(SECOND).await;
    let mut connections: Vec<_> = bed.grantors.iter().map(|it| it.0.stats()).collect();
    connections.sort_by_key(|stats| stats.status.role != Role::Leader);
    assert!(connections[0].connections < 10 && connections[1].connections >= 30);
    publish(&bed, 4, &subscriptions).await;
}
