//! What a device that has just connected waits for, and what it does not.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::command::{Command, Done, Issue, RequestId};
use countdown_model::group::{Call, FromGrantor, Hello, ToGrantor};
use countdown_model::query::{Breadth, Query};
use countdown_model::{CapId, DeviceId, Hash, Release, Scope, SharePath};
use countdown_wire::{Group, Network, RefillEvent};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;
use crate::link::{NoStore, key};
use crate::paused::Bed;

const ID: RequestId = RequestId { floor: 0, nonce: 1 };
const ONE_WAY: Duration = Duration::from_millis(20);

fn routes(cap: CapId) -> Query {
    Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Brief }
}

#[tokio::test(start_paused = true)]
async fn a_first_question_or_command_is_answered_one_round_trip_after_the_handshake() {
    let bed = Bed::new().await;
    let port = bed.own_port();
    port.conditions.send_modify(|now| now.delay = ONE_WAY);
    let (port, roster, leader) = (Arc::new(port), bed.group.roster(), Some(key(&bed, 0)));
    let time = async |group: &Group, call, round_trips: u32| {
        let asked = Instant::now();
        group.call(call).await.unwrap();
        assert!(asked.elapsed() < (2 * round_trips + 1) * ONE_WAY, "{:?}", asked.elapsed());
    };
    let group = Group::new(port.clone(), roster.clone()).led_by(leader);
    time(&group, Call::Query(routes(bed.cap)), 1).await;
    let revoke = Call::Command(ID, Command::Revoke { cap: bed.cap });
    let new_process = Group::remembering(port, roster, 1, Box::new(NoStore)).led_by(leader);
    time(&new_process, revoke.clone(), 1).await;
    // A link that has hung up needs a floor first.
    sleep(Duration::from_secs(20)).await;
    time(&group, revoke, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_group_that_was_rolled_back_takes_no_command_from_behind_a_hello() {
    let bed = Bed::new().await;
    let mut device = bed.admin.dial(&bed.grantors[1].0.endpoint()).await.unwrap();
    let call = Call::Command(ID, Command::Revoke { cap: bed.cap });
    let (group, release) = (bed.group.roster().group, Release::THIS);
    device.writer.push(&Hello::Device { group, seen: 1 << 40, release }).unwrap();
    device.writer.send(&ToGrantor::Call { id: 0, call }).await.unwrap();
    let word = next(&mut device).await;
    assert!(matches!(&word, FromGrantor::Closing(why) if why.to_string().contains("rolled back")));
    sleep(Duration::from_secs(1)).await;
    assert!(is_live(&bed.group, bed.cap).await);
}

#[tokio::test(start_paused = true)]
async fn a_command_passes_a_crowd_that_waits_to_join() {
    const CROWD: u32 = 2_000;
    let bed = Bed::new().await;
    let secrets = Vec::from_iter((0..CROWD).map(|it| *blake3::hash(&it.to_le_bytes()).as_bytes()));
    let connect = async |(number, secret): (usize, &[u8; 32])| {
        let (name, secret_hash) = (name(&format!("n{number}")), Hash(blake3::hash(secret).into()));
        command(&bed.group, Command::Invite { name, secret_hash, admin: false }).await;
        bed.connect_from(&bed.own_port().of(DeviceId(*secret)), 1).await
    };
    let mut crowd = join_all(secrets.iter().enumerate().map(connect)).await;
    let mut admin = bed.connect_from(&bed.own_port(), 1).await;
    bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(5));
    let before = bed.grantors[0].0.stats().commands_total;
    for (device, secret) in crowd.iter_mut().zip(secrets) {
        let call = Call::Command(ID, Command::Join { secret });
        device.writer.send(&ToGrantor::Call { id: 0, call }).await.unwrap();
    }
    sleep(Duration::from_millis(1)).await;
    let invite = Command::Invite { name: name("guest"), secret_hash: Hash([0; 32]), admin: false };
    admin.writer.send(&ToGrantor::Call { id: 0, call: Call::Command(ID, invite) }).await.unwrap();
    assert!(matches!(next(&mut admin).await, FromGrantor::Reply { result: Ok(_), .. }));
    let taken = bed.grantors[0].0.stats().commands_total - before;
    assert!(taken < u64::from(CROWD / 2), "{taken} commands went first");
    for device in &mut crowd {
        assert!(matches!(next(device).await, FromGrantor::Reply { result: Ok(_), .. }));
    }
}

#[tokio::test(start_paused = true)]
async fn routes_pass_the_listings_that_were_asked_for_before_them() {
    const CONNECTIONS: usize = 20;
    const EACH: u64 = 500;
    let bed = Bed::new().await;
    let port = bed.own_port().direct();
    let mut listers = join_all((0..CONNECTIONS).map(|_| bed.connect_from(&port, 1))).await;
    let mut reader = bed.connect_from(&port, 1).await;
    // So that all listings wait for the same round to the leader.
    bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(5));
    let answered = watch::Sender::new(0);
    let list = join_all(listers.iter_mut().map(async |lister| {
        for id in 0..EACH {
            let call = Call::Query(Query::Holdings { cursor: 0 });
            lister.writer.send(&ToGrantor::Call { id, call }).await.unwrap();
        }
        for _ in 0..EACH {
            assert!(matches!(next(lister).await, FromGrantor::Reply { result: Ok(_), .. }));
            answered.send_modify(|count| *count += 1);
        }
    }));
    let route = async {
        answered.subscribe().wait_for(|count| *count >= EACH).await.unwrap();
        let call = Call::Query(routes(bed.cap));
        reader.writer.send(&ToGrantor::Call { id: 0, call }).await.unwrap();
        assert!(matches!(next(&mut reader).await, FromGrantor::Reply { result: Ok(_), .. }));
        *answered.borrow()
    };
    let (earlier, _) = tokio::join!(route, list);
    assert!(earlier < CONNECTIONS as u64 * EACH / 2, "{earlier} listings went first");
}

#[tokio::test(start_paused = true)]
async fn commands_in_a_queue_that_moves_are_not_refused_however_long_it_is() {
    const LINKS: usize = 24;
    let bed = Bed::new().await;
    let new = || Group::new(Arc::new(bed.own_port()), bed.group.roster());
    let links = [(); LINKS].map(|()| new().led_by(Some(key(&bed, 0))));
    bed.grantors.iter().for_each(|(_, drive)| drive.set_exact_latency(Duration::from_millis(500)));
    let began = Instant::now();
    join_all((0..LINKS * 256).map(async |number| {
        let secret_hash = Hash(blake3::hash(&number.to_le_bytes()).into());
        let invite =
            Command::Invite { name: name(&format!("n{number}")), secret_hash, admin: false };
        links[number % LINKS].command(invite).await.unwrap();
    }))
    .await;
    assert!(began.elapsed() > Duration::from_secs(7), "the queue was too short to show it");
}

#[tokio::test(start_paused = true)]
async fn a_links_only_command_is_not_refused_behind_a_crowd_that_the_group_is_working_off() {
    const LINKS: usize = 4_000;
    let bed = Bed::new().await;
    bed.grantors.iter().for_each(|(_, drive)| drive.set_exact_latency(Duration::from_millis(500)));
    let began = Instant::now();
    join_all((0..LINKS).map(async |number| {
        let link = Group::new(Arc::new(bed.own_port().direct()), bed.group.roster());
        let secret_hash = Hash(blake3::hash(&number.to_le_bytes()).into());
        let invite =
            Command::Invite { name: name(&format!("n{number}")), secret_hash, admin: false };
        link.led_by(Some(key(&bed, 0))).command(invite).await.unwrap();
    }))
    .await;
    assert!(began.elapsed() > Duration::from_secs(7), "the queue was too short to show it");
}

#[tokio::test(start_paused = true)]
async fn a_mirror_is_told_to_expect_only_a_reader_that_waits_and_has_units_to_spare() {
    let bed = Bed::new().await;
    let (port, group) = bed.another_peer(DeviceId([7; 32])).await;
    let (share, peer, scope) = (name("reel"), name("peer-7"), Scope::everything());
    command(&bed.group, Command::AppointOnDemand { share, peer, scope }).await;
    start_run(&group).await;
    let mut mirror = Group::new(Arc::new(port), group.roster()).refills();
    sleep(Duration::from_secs(1)).await;
    let cases = [
        (1_000, Breadth::Brief, false),
        (100, Breadth::First, false),
        (1_000, Breadth::First, true),
    ];
    for (reads, breadth, is_told) in cases {
        let issue = Issue { to: vec![name("admin")], reads, scope: None, leaves: None };
        let grant = Command::Grant { share: name("reel"), issue, for_mirror: false };
        let Done::Issued(caps) = command(&bed.group, grant).await else { unreachable!() };
        let (cap, path) = (caps[0], SharePath::root());
        bed.group.query(Query::Routes { cap, path, breadth }).await.unwrap();
        let told = match timeout(Duration::from_secs(1), mirror.next()).await {
            Ok(RefillEvent::Expect(cap, reader)) => Some((cap, reader)),
            _ => None,
        };
        assert_eq!(told, is_told.then_some((cap, bed.admin.device())));
    }
}
