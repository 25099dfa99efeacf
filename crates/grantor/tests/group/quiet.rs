//! What devices send to the grantors beside refills, counted in frames on a paused clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::command::Command;
use countdown_model::group::{Hello, Role, ToGrantor};
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::refill::{Batch, RunStatus};
use countdown_model::{CapId, DeviceId, Refusal, SharePath};
use countdown_wire::{Group, RefillEvent};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;
use crate::link::{MAX_STALL, Peer, bed, key, with_delays};
use crate::paused::{Bed, Port};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const DEVICES: usize = 90;

/// The frames that each grantor has had from the devices on one network.
#[derive(Clone, Default)]
struct Counter(Arc<Mutex<BTreeMap<DeviceId, Frames>>>);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Frames {
    hellos: usize,
    calls: usize,
    others: usize,
    /// Frames that a device sends a grantor at one instant count as one.
    packets: usize,
}

impl Counter {
    fn on(port: &Port) -> Self {
        let counter = Self::default();
        let (counts, sent) = (counter.0.clone(), Mutex::new(BTreeMap::new()));
        port.conditions.send_modify(|now| {
            now.tamper = Some(Arc::new(move |ends @ [_, to], frame| {
                let mut counts = counts.lock();
                let count = counts.entry(to).or_default();
                let now = Instant::now();
                count.packets += usize::from(sent.lock().insert(ends, now) != Some(now));
                match (postcard::take_from_bytes(&frame), postcard::take_from_bytes(&frame)) {
                    (_, Ok((ToGrantor::Call { .. }, []))) => count.calls += 1,
                    (Ok((Hello::Device { .. }, [])), _) => count.hellos += 1,
                    _ => count.others += 1,
                }
                vec![frame]
            }));
        });
        counter
    }

    /// The counts since the last call, in the order of the bed's grantors.
    fn take(&self, bed: &Bed) -> [Frames; 3] {
        let counts = std::mem::take(&mut *self.0.lock());
        [0, 1, 2].map(|at| counts.get(&key(bed, at)).copied().unwrap_or_default())
    }
}

fn devices(bed: &Bed, port: &Port, leader: Option<DeviceId>) -> Vec<Group> {
    let new = |_| Group::new(Arc::new(port.clone()), bed.group.roster()).led_by(leader);
    (0..DEVICES).map(new).collect()
}

async fn ask_routes(devices: &[Group], cap: CapId) {
    let ask = devices.iter().map(|it| {
        it.query(Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Usual })
    });
    for answer in join_all(ask).await {
        assert!(matches!(&answer, Ok(Answer::Routes(it)) if it.mirrors.len() == 1), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn devices_that_know_the_leader_send_it_nothing() {
    let (bed, port) = bed().await;
    let (counter, devices) = (Counter::on(&port), devices(&bed, &port, Some(key(&bed, 0))));
    ask_routes(&devices, bed.cap).await;
    assert!(!join_all(devices.iter().map(|it| is_live(it, bed.cap))).await.contains(&false));
    sleep(60 * SECOND).await;
    let [leader, one, other] = counter.take(&bed);
    assert_eq!((leader, one.others + other.others), (Frames::default(), 0));
    assert_eq!((one.hellos + other.hellos, one.calls + other.calls), (DEVICES, 2 * DEVICES));
    assert!(one.hellos.min(other.hellos) >= DEVICES * 2 / 5, "{one:?} against {other:?}");
}

#[tokio::test(start_paused = true)]
async fn devices_that_find_themselves_at_the_leader_leave_it() {
    let (bed, port) = bed().await;
    let (counter, devices) = (Counter::on(&port), devices(&bed, &port, Some(key(&bed, 1))));
    for _ in 0..2 {
        ask_routes(&devices, bed.cap).await;
        sleep(SECOND).await;
    }
    assert!(counter.take(&bed)[0].hellos > 0);
    // Their connections are closed by the time of the second round.
    for _ in 0..2 {
        ask_routes(&devices, bed.cap).await;
        sleep(20 * SECOND).await;
    }
    assert_eq!(counter.take(&bed)[0], Frames::default());
}

#[tokio::test(start_paused = true)]
async fn a_capability_that_was_just_granted_is_found_though_a_follower_is_behind() {
    const APPEND: u32 = 2;
    let (bed, port) = bed().await;
    let devices = devices(&bed, &port, Some(key(&bed, 0)));
    ask_routes(&devices, bed.cap).await;
    let (leader, behind) = (key(&bed, 0), key(&bed, 1));
    let is_entry = move |ends, frame: &[u8]| {
        ends == [leader, behind] && matches!(postcard::from_bytes(frame), Ok((1_u64.., APPEND)))
    };
    bed.admin.conditions.send_modify(|now| now.lost = Some(Arc::new(is_entry)));
    let (cap, asked) = (grant(&bed.group).await, Instant::now());
    ask_routes(&devices, cap).await;
    assert!(asked.elapsed() <= MAX_STALL, "{:?}", asked.elapsed());
    assert!(bed.grantors[1].0.status().applied < bed.grantors[0].0.status().applied);
}

#[tokio::test(start_paused = true)]
async fn slow_commits_cause_no_dial_and_no_repeat() {
    let (bed, port) = bed().await;
    let (counter, devices) = (Counter::on(&port), devices(&bed, &port, Some(key(&bed, 0))));
    bed.grantors.iter().for_each(|(_, drive)| drive.set_exact_latency(SECOND));
    join_all(devices.iter().map(|it| command(it, Command::TopUp { cap: bed.cap, reads: 1 }))).await;
    let [leader, one, other] = counter.take(&bed);
    assert_eq!(leader, Frames::default());
    assert_eq!((one.hellos + other.hellos, one.calls + other.calls), (DEVICES, DEVICES));
    println!("slow commits: {} pings each", (one.others + other.others) / DEVICES);
    assert!(one.others + other.others <= 7 * DEVICES, "{one:?}, {other:?}");
}

#[tokio::test(start_paused = true)]
async fn an_idle_peer_pings_each_grantor_twice_a_minute() {
    let (bed, port) = bed().await;
    let mut peer = Peer::new(&bed, &port).await;
    let counter = Counter::on(&port);
    sleep(600 * SECOND).await;
    let counts @ [leader, ..] = counter.take(&bed);
    assert!(leader.others <= 24, "{leader:?}");
    // A follower has a few more from the time before the peer counts as idle.
    assert!(counts.iter().all(|it| it.others <= 28 && it.hellos == 0), "{counts:?}");
    assert!(peer.longest_of(1).await <= 10 * MS);
}

#[tokio::test(start_paused = true)]
async fn idle_peers_settle_down_at_grantors_that_have_room_for_only_half_of_them_each() {
    let (bed, port) = with_delays(Bed::with_room_for(DEVICES / 2).await);
    let counter = Counter::on(&port);
    let _links = Vec::from_iter(devices(&bed, &port, None).iter().map(Group::refills));
    let hellos = || counter.take(&bed).iter().map(|it| it.hellos).sum::<usize>();
    sleep(1_200 * SECOND).await;
    let settling = hellos();
    assert!(settling < 2 * 3 * DEVICES, "{settling} dials");
    // A peer with no connection would dial each minute.
    sleep(600 * SECOND).await;
    assert_eq!(hellos(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_reaches_only_the_leader_is_served_and_stays() {
    let (bed, port) = bed().await;
    port.conditions.send_modify(|now| now.held = [key(&bed, 1), key(&bed, 2)].into());
    let devices = devices(&bed, &port, Some(key(&bed, 0)));
    ask_routes(&devices, bed.cap).await;
    for _ in 0..10 {
        sleep(SECOND).await;
        let asked = Instant::now();
        ask_routes(&devices, bed.cap).await;
        assert!(asked.elapsed() <= 10 * MS, "{:?}", asked.elapsed());
    }
    assert_eq!(bed.grantors[0].0.status().role, Role::Leader);
}

#[tokio::test(start_paused = true)]
async fn an_idle_peer_hears_of_its_removal_though_its_follower_loses_the_notice() {
    const NOTICES: u32 = 8;
    let (bed, port) = bed().await;
    let (device, leader) = (DeviceId([10; 32]), key(&bed, 0));
    let run = start_run(&bed.another_peer(device).await.1).await;
    port.conditions.send_modify(|now| now.held = [leader].into());
    let mut link = Group::new(Arc::new(port.of(device)), bed.group.roster()).refills();
    let removed = tokio::spawn(async move {
        let mut batch = Batch { run, confirm: true, ..Batch::default() };
        loop {
            batch.sequence += 1;
            link.send(batch.clone());
            while let RefillEvent::Notice(notice) = link.next().await {
                if notice.status > RunStatus::Serving {
                    return;
                }
                batch.epoch = notice.epoch;
            }
        }
    });
    sleep(60 * SECOND).await;

    let is_notice = move |[from, _]: [DeviceId; 2], frame: &[u8]| {
        from == leader && matches!(postcard::from_bytes(frame), Ok((1_u64.., NOTICES)))
    };
    bed.admin.conditions.send_modify(|now| now.lost = Some(Arc::new(is_notice)));
    let remove = Command::RemoveDevice { name: name("peer-10"), destroyed: false, heir: None };
    command(&bed.group, remove).await;
    sleep(SECOND).await;
    assert!(!removed.is_finished(), "the notice was not lost");
    bed.admin.conditions.send_modify(|now| now.lost = None);
    timeout(15 * SECOND, removed).await.expect("the peer is told").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_peer_neither_leaves_nor_dials_a_leader_whose_packets_queue() {
    let (bed, port) = bed().await;
    let (mut peer, leader) = (Peer::new(&bed, &port).await, key(&bed, 0));
    let counter = Counter::on(&port);
    // In steps, so that it stays in office. The peer has no work, and learns nothing of them.
    for delay in (1..=8).map(|step| 25 * step * MS) {
        for port in [&bed.admin, &port] {
            port.conditions.send_modify(|now| now.slow = [(leader, delay)].into());
        }
        sleep(SECOND).await;
    }
    counter.take(&bed);
    peer.longest_of(10).await;
    let [leader, one, other] = counter.take(&bed);
    assert_eq!((peer.moves, leader.hellos), (0, 0));
    assert!((1..=3).contains(&one.calls) && one.calls == other.calls, "{one:?}, {other:?}");
}

/// A device at a follower, and the count of what it sends from now on.
async fn counted_device() -> (Bed, Port, Group, Counter) {
    let (bed, port) = bed().await;
    let device = Group::new(Arc::new(port.clone()), bed.group.roster()).led_by(Some(key(&bed, 0)));
    assert!(is_live(&device, bed.cap).await);
    let counter = Counter::on(&port);
    (bed, port, device, counter)
}

/// Asks ten questions a second for 20 s, whether or not they are answered. Gives the longest wait.
async fn keep_asking(device: &Group) -> Duration {
    let ask = async |turn: u32| {
        sleep(100 * turn * MS).await;
        let asked = Instant::now();
        device.query(Query::Myself).await.unwrap();
        asked.elapsed()
    };
    join_all((0..200).map(ask)).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_slower_the_grantors_answer_the_fewer_packets_a_device_sends() {
    for round_trip in [2, 300, 1_000, 2_000].map(|ms| ms * MS) {
        let (bed, port, device, counter) = counted_device().await;
        port.conditions.send_modify(|now| now.delay = round_trip / 2);
        let longest = keep_asking(&device).await;
        let [leader, one, other] = counter.take(&bed);
        let (packets, dials) = (one.packets + other.packets, one.hellos + other.hellos);
        println!(
            "answers take {round_trip:?}: {packets} packets, {dials} dials, waits {longest:?}"
        );
        assert_eq!(leader, Frames::default());
        // At most five for each answer's time, even counting what it takes to learn that time.
        assert!(round_trip * packets as u32 <= 5 * 20 * SECOND && packets <= 200 && dials <= 2);
        assert!(longest <= round_trip * 3 / 2 + 10 * MS);
    }
}

#[tokio::test(start_paused = true)]
async fn grantors_that_are_slow_now_and_then_cause_one_dial() {
    let (bed, port, device, counter) = counted_device().await;
    let stall = async {
        loop {
            sleep(1_800 * MS).await;
            port.conditions.send_modify(|now| now.held = [0, 1, 2].map(|at| key(&bed, at)).into());
            sleep(220 * MS).await;
            port.conditions.send_modify(|now| now.held.clear());
        }
    };
    tokio::select! {
        _ = keep_asking(&device) => {}
        () = stall => {}
    }
    let [leader, one, other] = counter.take(&bed);
    println!("slow now and then: {leader:?}, {one:?}, {other:?}");
    assert_eq!((leader, one.hellos + other.hellos), (Frames::default(), 1));
}

#[tokio::test(start_paused = true)]
async fn a_group_that_falls_silent_is_first_taken_for_slow_and_then_for_cut_off() {
    let (bed, port, device, _) = counted_device().await;
    port.conditions.send_modify(|now| now.held = [0, 1, 2].map(|at| key(&bed, at)).into());
    let names = async {
        sleep(900 * MS).await;
        let first = device.why_late();
        sleep(500 * MS).await;
        [first, device.why_late()]
    };
    let (answer, names) = tokio::join!(device.query(Query::Myself), names);
    assert_eq!(names, [Refusal::Overloaded, Refusal::NoMajority]);
    assert_eq!(answer, Err(Refusal::NoMajority));
}
