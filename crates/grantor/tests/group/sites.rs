//! Grantors and devices that are far apart, on a paused clock.

use std::time::Duration;

use countdown_grantor::Grantor;
use countdown_model::check::Check;
use countdown_model::distance::{Bounds, Millis};
use countdown_model::group::{FromGrantor, Role, ToGrantor};
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::{DeviceId, SharePath};
use tokio::time::{Instant, sleep};

use crate::cluster::*;
use crate::paused::Bed;

const MS: Duration = Duration::from_millis(1);
const FAR: DeviceId = DeviceId([3; 32]);

fn leader(bed: &Bed) -> &Grantor {
    bed.grantors.iter().map(|it| &it.0).find(|it| it.status().role == Role::Leader).unwrap()
}

async fn led_from_afar() -> Bed {
    let bed = Bed::with_sites([(FAR, 80 * MS)].into()).await;
    assert!(leader(&bed).endpoint().device == FAR || leader(&bed).pass_lead_to(FAR).await);
    bed
}

#[tokio::test(start_paused = true)]
async fn the_lead_leaves_a_far_grantor_in_one_election_and_stays_away() {
    let bed = led_from_afar().await;
    let (term, began) = (leader(&bed).status().term, Instant::now());
    sleep(Duration::from_secs(2)).await;
    assert_eq!(leader(&bed).endpoint().device, FAR, "one look is no reason to move");
    while began.elapsed() < Duration::from_secs(8) {
        let asked = Instant::now();
        grant(&bed.group).await;
        assert!(asked.elapsed() < 600 * MS, "{:?}", asked.elapsed());
        sleep(50 * MS).await;
    }
    assert_ne!(leader(&bed).endpoint().device, FAR);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(leader(&bed).status().term, term + 1);
}

#[tokio::test(start_paused = true)]
async fn the_lead_stays_afar_while_the_near_grantors_have_no_majority_of_their_own() {
    let bed = led_from_afar().await;
    let term = leader(&bed).status().term;
    bed.admin.conditions.send_modify(|now| now.held = [DeviceId([1; 32])].into());
    sleep(Duration::from_secs(15)).await;
    assert_eq!((leader(&bed).endpoint().device, leader(&bed).status().term), (FAR, term));
}

#[tokio::test(start_paused = true)]
async fn the_lead_is_offered_to_no_stranger_and_no_voter_that_is_behind() {
    let bed = Bed::new().await;
    let (first, heir) = (&bed.grantors[0].0, bed.grantors[1].0.endpoint().device);
    let term = first.status().term;
    bed.grantors[1].1.set_exact_latency(Duration::from_secs(4));
    grant(&bed.group).await;
    assert!(!first.pass_lead_to(heir).await && !first.pass_lead_to(DeviceId([9; 32])).await);
    assert!(!bed.grantors[2].0.pass_lead_to(first.endpoint().device).await);
    assert_eq!((first.status().role, first.status().term), (Role::Leader, term));

    bed.grantors[1].1.set_exact_latency(MS);
    sleep(Duration::from_secs(10)).await;
    assert!(first.pass_lead_to(heir).await);
}

#[tokio::test(start_paused = true)]
async fn only_a_grantor_that_is_far_from_a_majority_says_so_to_a_peer() {
    let bed = Bed::with_sites([(FAR, 80 * MS)].into()).await;
    for (index, (grantor, _)) in bed.grantors.iter().enumerate() {
        let mut peer = bed.connect(index).await;
        peer.writer.send(&ToGrantor::Check(Check { run: bed.run, number: 1 })).await.unwrap();
        let says_far = next(&mut peer).await == FromGrantor::MajorityDistance(Millis(80));
        assert_eq!(says_far, grantor.endpoint().device == FAR);
    }
}

#[tokio::test(start_paused = true)]
async fn routes_bound_each_peers_distance_by_what_the_devices_have_measured() {
    let peer = DeviceId([7; 32]);
    let bed = Bed::with_sites([(peer, 40 * MS)].into()).await;
    let (port, group) = bed.another_peer(peer).await;
    start_run(&group).await;
    for index in 0..3 {
        let mut connection = bed.connect_from(&port, index).await;
        connection.writer.send(&ToGrantor::Distance(Millis(40))).await.unwrap();
        sleep(100 * MS).await;
    }
    let query = || Query::Routes { cap: bed.cap, path: SharePath::root(), breadth: Breadth::Usual };
    let bounds =
        |at_least, at_most| Bounds { at_least: Millis(at_least), at_most: Millis(at_most) };
    for (asker, expected) in
        [(&bed.group, [bounds(0, 0), bounds(40, 40)]), (&group, [bounds(40, 40), bounds(0, 80)])]
    {
        let Ok(Answer::Routes(routes)) = asker.query(query()).await else { panic!() };
        assert_eq!(Vec::from_iter(routes.mirrors.iter().map(|it| it.distance)), expected);
    }
}
