//! A group that has too much to do stays together, and says what the trouble is.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use countdown_grantor::GrantorConfig;
use countdown_model::command::{Command, Done, Issue, RequestId};
use countdown_model::group::{Call, FromGrantor, ToGrantor};
use countdown_model::query::Query;
use countdown_model::{CapId, DeviceId, Hash, Refusal, Scope};
use countdown_wire::{Connection, Group, Network};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::cluster::*;
use crate::link::{bed, key};
use crate::paused::Bed;

const ID: RequestId = RequestId { floor: 0, nonce: 0 };

fn invite(number: usize) -> Command {
    let secret_hash = Hash(blake3::hash(&number.to_le_bytes()).into());
    Command::Invite { name: name(&format!("guest-{number}")), secret_hash, admin: false }
}

/// Loses each frame from the leader with the first invitation, if its receiver `is_chosen`.
fn lose_entries(bed: &Bed, is_chosen: impl Fn(DeviceId) -> bool + Send + Sync + 'static) {
    let Command::Invite { secret_hash, .. } = invite(0) else { unreachable!() };
    let leader = key(bed, 0);
    let is_lost = move |[from, to]: [DeviceId; 2], frame: &[u8]| {
        from == leader && is_chosen(to) && frame.windows(32).any(|bytes| bytes == secret_hash.0)
    };
    bed.admin.conditions.send_modify(|now| now.lost = Some(Arc::new(is_lost)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_is_heard_while_a_command_holds_its_ledger() {
    static HOLDS_NEXT: AtomicBool = AtomicBool::new(false);
    static IS_HELD: AtomicBool = AtomicBool::new(false);
    // The leader dates a command under the allocator's lock.
    fn clock() -> u64 {
        if HOLDS_NEXT.swap(false, SeqCst) {
            IS_HELD.store(true, SeqCst);
            while IS_HELD.load(SeqCst) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        0
    }
    let mut cluster = Cluster::waiting(0, 32 << 20).await;
    cluster.configure = |config| GrantorConfig { own_thread: true, clock, ..config };
    for _ in 0..3 {
        cluster.another().await;
    }
    let (cluster, _group) = cluster.found().await;
    let [leader, follower] = cluster.by_role().await;
    let (leader, frames) = (cluster.members[leader].endpoint.device, Arc::new(AtomicU64::new(0)));
    let mut device = cluster.connect(&*cluster.admin, follower).await;

    HOLDS_NEXT.store(true, SeqCst);
    device
        .writer
        .send(&ToGrantor::Call { id: 1, call: Call::Command(ID, invite(0)) })
        .await
        .unwrap();
    eventually("a held ledger", || IS_HELD.load(SeqCst).then_some(())).await;
    let counted = frames.clone();
    let count = move |[from, _]: [DeviceId; 2], _: &[u8]| {
        counted.fetch_add(u64::from(from == leader), SeqCst);
        false
    };
    cluster.conditions.send_modify(|now| now.lost = Some(Arc::new(count)));
    eventually("a run of beacons", || (frames.load(SeqCst) >= 60).then_some(())).await;
    IS_HELD.store(false, SeqCst);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_runs_out_of_time_beside_a_majority_is_not_refused_as_no_majority() {
    let bed = Bed::new().await;
    let (follower, mut device) = (key(&bed, 1), bed.connect_from(&bed.own_port(), 1).await);
    // The entry commits, but never reaches the follower that has to answer.
    lose_entries(&bed, move |to| to == follower);
    device
        .writer
        .send(&ToGrantor::Call { id: 1, call: Call::Command(ID, invite(0)) })
        .await
        .unwrap();
    let reply = next(&mut device).await;
    assert!(
        matches!(reply, FromGrantor::Reply { result: Err(Refusal::Overloaded), .. }),
        "{reply:?}"
    );
    let stats = bed.grantors[1].0.stats();
    assert_eq!((stats.overloaded_total, stats.no_majority_total), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_device_tells_slow_grantors_from_a_lost_majority() {
    let (bed, port) = bed().await;
    let group = Group::new(Arc::new(port), bed.group.roster());
    lose_entries(&bed, |_| true);
    assert!(timeout(Duration::from_secs(2), group.command(invite(0))).await.is_err());
    assert_eq!(group.why_late(), Refusal::Overloaded);

    bed.admin.conditions.send_modify(|now| now.held = [key(&bed, 0), key(&bed, 1)].into());
    assert_eq!(group.command(invite(1)).await, Err(Refusal::NoMajority));
}

#[tokio::test(start_paused = true)]
async fn a_revocation_and_a_newcomer_pass_the_commands_that_wait_at_a_follower() {
    const CONNECTIONS: usize = 8;
    const EACH: usize = 500;
    let bed = Bed::new().await;
    let port = bed.own_port();
    bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(5));
    let mut crowd = join_all((0..CONNECTIONS).map(|_| bed.connect_from(&port, 1))).await;
    let mut revoker = bed.connect_from(&port, 1).await;
    let mut newcomer = bed.connect_from(&port, 1).await;
    let before = bed.grantors[0].0.stats().commands_total;
    for number in 0..CONNECTIONS * EACH {
        let call = Call::Command(RequestId { nonce: 1 + number as u64, ..ID }, invite(number));
        let call = ToGrantor::Call { id: number as u64, call };
        crowd[number / EACH].writer.send(&call).await.unwrap();
    }
    sleep(Duration::from_millis(1)).await;
    let call = Call::Command(ID, Command::Revoke { cap: bed.cap });
    revoker.writer.send(&ToGrantor::Call { id: 0, call }).await.unwrap();
    let call = Call::Command(RequestId { nonce: u64::MAX, ..ID }, invite(usize::MAX));
    newcomer.writer.send(&ToGrantor::Call { id: 0, call }).await.unwrap();
    assert!(matches!(next(&mut newcomer).await, FromGrantor::Reply { result: Ok(_), .. }));
    assert!(matches!(next(&mut revoker).await, FromGrantor::Reply { result: Ok(_), .. }));
    let taken = || (bed.grantors[0].0.stats().commands_total - before) as usize;
    assert!(taken() < CONNECTIONS * EACH / 2, "{} commands went first", taken());

    for connection in &mut crowd {
        for _ in 0..EACH {
            assert!(matches!(next(connection).await, FromGrantor::Reply { result: Ok(_), .. }));
        }
    }
    assert_eq!(taken(), CONNECTIONS * EACH + 2, "none was sent twice");
}

#[tokio::test(start_paused = true)]
async fn another_device_passes_one_that_floods_a_follower_over_many_connections() {
    let revoke = Command::Revoke { cap: CapId([0; 8]) };
    let remove = Command::RemoveDevice { name: name("peer-7"), destroyed: false, heir: None };
    let large =
        Command::RevokeGrants { share: name("reel"), only: Some(vec![CapId([0; 8]); 1 << 15]) };
    for (flood, command, connections, each) in [
        (revoke, remove.clone(), 1_500, 4),
        (invite(1), invite(2), 1_500, 4),
        (large, remove, 100, 1),
    ] {
        let bed = Bed::new().await;
        let flooder = bed.own_port().of(bed.another_peer(DeviceId([7; 32])).await.0.device());
        bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(5));
        let mut crowd = join_all((0..connections).map(|_| bed.connect_from(&flooder, 1))).await;
        let mut admin = bed.connect_from(&bed.own_port(), 1).await;
        let before = bed.grantors[0].0.stats().commands_total;
        for number in 0..connections * each {
            let call = Call::Command(RequestId { nonce: 1 + number as u64, ..ID }, flood.clone());
            let call = ToGrantor::Call { id: number as u64, call };
            crowd[number / each].writer.send(&call).await.unwrap();
        }
        sleep(Duration::from_millis(1)).await;
        let call = Call::Command(ID, command);
        admin.writer.send(&ToGrantor::Call { id: 0, call }).await.unwrap();
        assert!(matches!(next(&mut admin).await, FromGrantor::Reply { result: Ok(_), .. }));
        let taken = (bed.grantors[0].0.stats().commands_total - before) as usize;
        assert!(taken < connections / 2, "{taken} commands went first");
    }
}

#[tokio::test(start_paused = true)]
async fn commands_whose_devices_have_hung_up_keep_no_query_and_no_revocation_from_the_leader() {
    let bed = Bed::new().await;
    let port = bed.own_port();
    let mut admin = bed.connect_from(&port, 1).await;
    let devices = join_all((100..120).map(|it| bed.another_peer(DeviceId([it; 32])))).await;
    let crowd = devices.iter().map(|(device, _)| port.of(device.device()));
    let crowd = Vec::from_iter(crowd);
    let crowd = join_all(crowd.iter().map(|port| bed.connect_from(port, 1))).await;
    bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(20));
    let before = bed.grantors[0].0.stats().commands_total;
    for mut connection in crowd {
        for id in 0..200 {
            let call = Call::Command(RequestId { nonce: 1 + id, ..ID }, invite(1));
            connection.writer.push(&ToGrantor::Call { id, call }).unwrap();
        }
        connection.writer.flush().await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    for call in [Call::Query(Query::Myself), Call::Command(ID, Command::Revoke { cap: bed.cap })] {
        admin.writer.send(&ToGrantor::Call { id: 0, call }).await.unwrap();
        assert!(matches!(next(&mut admin).await, FromGrantor::Reply { result: Ok(_), .. }));
    }
    let taken = bed.grantors[0].0.stats().commands_total - before;
    assert!(taken <= 256 + 1, "the leader was sent {taken} commands");
}

const LARGE_ANSWER_BYTES: usize = 400_000;

/// A member's connection to the grantor `at`, and a query of that member whose answer is large.
async fn asker_of_much(bed: &Bed, at: usize) -> (Connection, Call) {
    let port = bed.own_port().of(bed.another_peer(DeviceId([7; 32])).await.0.device());
    let paths = (0..LARGE_ANSWER_BYTES / 200).map(|it| format!("{it:0200}").parse().unwrap());
    let scope = Some(Scope::new(paths.collect(), Vec::new()).unwrap());
    let issue = Issue { to: vec![name("peer-7")], reads: 1, scope, leaves: None };
    let grant = Command::Grant { share: name("reel"), issue, for_mirror: false };
    let Done::Issued(caps) = command(&bed.group, grant).await else { unreachable!() };
    // So that it takes in all of a burst of calls before it has the first answer.
    bed.admin.conditions.send_modify(|now| now.delay = Duration::from_millis(5));
    (bed.connect_from(&port.direct(), at).await, Call::Query(Query::Capability(caps[0])))
}

#[tokio::test(start_paused = true)]
async fn a_member_that_stops_reading_while_its_commands_have_their_turn_holds_up_no_revocation() {
    for at in [0, 1] {
        let bed = Bed::new().await;
        let (mut member, query) = asker_of_much(&bed, at).await;
        let mut admin = bed.connect_from(&bed.own_port(), at).await;
        let revoke = |nonce, cap| Call::Command(RequestId { nonce, ..ID }, Command::Revoke { cap });
        for id in 0..400 {
            let call = if id < 100 { query.clone() } else { revoke(id, CapId([0; 8])) };
            member.writer.push(&ToGrantor::Call { id, call }).unwrap();
        }
        member.writer.flush().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        admin.writer.send(&ToGrantor::Call { id: 0, call: revoke(0, bed.cap) }).await.unwrap();
        let reply = next(&mut admin).await;
        assert!(matches!(reply, FromGrantor::Reply { result: Ok(_), .. }), "{reply:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_does_not_read_is_kept_only_so_many_answers_and_gets_more_once_it_reads() {
    let bed = Bed::new().await;
    let (mut member, query) = asker_of_much(&bed, 1).await;
    let fitting = (64 << 20) / LARGE_ANSWER_BYTES;
    for (asked, expected) in [(400, fitting - 10..fitting + 10), (100, 100..101)] {
        for id in 0..asked {
            member.writer.push(&ToGrantor::Call { id, call: query.clone() }).unwrap();
        }
        member.writer.flush().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let mut answered = 0;
        for _ in 0..asked {
            match next(&mut member).await {
                FromGrantor::Reply { result: Ok(_), .. } => answered += 1,
                FromGrantor::Reply { result: Err(Refusal::Overloaded), .. } => {}
                other => panic!("{other:?}"),
            }
        }
        assert!(expected.contains(&answered), "{answered} of {asked}");
    }
}
