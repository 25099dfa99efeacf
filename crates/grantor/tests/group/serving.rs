//! Commands, queries and refills, with and without a majority.

use std::time::Duration;

use countdown_model::command::{Command, Done, Issue, RequestId};
use countdown_model::group::{Call, FromGrantor, Hello, Reply, ToGrantor};
use countdown_model::query::Query;
use countdown_model::refill::Verdict;
use countdown_model::{DeviceId, Hash, Outcome, Refusal};
use countdown_wire::{Connection, Group, Identity};
use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::*;
use crate::link::key;
use crate::paused::Bed;
use crate::switch::plain;

async fn call(connection: &mut Connection, call: Call) -> Result<Reply, Refusal> {
    connection.writer.send(&ToGrantor::Call { id: 1, call }).await.unwrap();
    match next(connection).await {
        FromGrantor::Reply { result, .. } => result,
        other => panic!("expected a reply, got {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_grants_units_and_pushes_a_revocation() {
    let (cluster, group) = Cluster::founded(3).await;
    let (cap, run) = (grant(&group).await, start_run(&group).await);
    let [_, follower] = cluster.by_role().await;
    let mut peer = cluster.connect(&*cluster.admin, follower).await;
    let mut asker = Asker::new(run, cap);
    asker.refill(&mut peer).await;
    assert_eq!(asker.granted, 1);

    let Done::Revoked(receipt) = command(&group, Command::Revoke { cap }).await else { panic!() };
    assert_eq!(receipt.outstanding, 1);
    assert_eq!(next_notice(&mut peer).await.updates[0].verdict, Verdict::Revoked);
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_of_refills_is_charged_exactly_across_a_change_of_leader() {
    const UNITS: u64 = 3_000;
    let (mut cluster, group) = Cluster::founded(3).await;
    let (cap, run) = (grant(&group).await, start_run(&group).await);
    let [leader, follower] = cluster.by_role().await;
    let mut peer = cluster.connect(&*cluster.admin, follower).await;
    let (mut asker, mut asked, mut last, mut alive) = (Asker::new(run, cap), 0, (0, 0), true);
    let mut answered = None;
    while asker.granted < UNITS {
        // Up to 40 batches are in flight. Each asks for one more unit than the one before.
        while asked < UNITS.min(asker.granted + 40) {
            asked += 1;
            let mut batch = asker.batch(asker.granted + 1);
            batch.reports[0].need = asked;
            peer.writer.send(&ToGrantor::Refill(batch)).await.unwrap();
        }
        if asked >= UNITS / 2 && std::mem::take(&mut alive) {
            cluster.kill(leader).await;
        }
        let notice = next_notice(&mut peer).await;
        if let Some(sequence) = notice.answers
            && let Some((epoch, before)) = answered.replace((notice.epoch, sequence))
        {
            // Only a change of leader may skip batches, and none is answered twice.
            assert!(sequence == before + 1 || (notice.epoch > epoch && sequence > before));
        }
        if asker.hear(&notice) {
            asked = asker.granted;
        } else if notice.serial > 0 {
            assert_eq!((notice.epoch, notice.serial), (last.0, last.1 + 1), "none is out of turn");
        }
        last = last.max((notice.epoch, notice.serial));
    }
    asker.refill(&mut peer).await;
    cluster.agree().await;
    let stats = cluster.grantor(follower).stats();
    assert_eq!(stats.ledger.map(|it| (it.served, it.outstanding)), Some((UNITS, 1)));
    assert!(stats.entries_total < UNITS, "batches share entries");
}

/// On a paused clock, where no election or repeat moves the log or the counters.
#[tokio::test(start_paused = true)]
async fn nothing_that_a_stranger_asks_for_reaches_the_leader_or_the_log() {
    let bed = Bed::new().await;
    let figures = || {
        let stats = bed.grantors.iter().map(|(grantor, _)| grantor.stats());
        Vec::from_iter(
            stats.map(|it| (it.status.applied, it.commands_total, it.refill_batches_total)),
        )
    };
    // Each replica logs one entry of its own soon after its start.
    sleep(Duration::from_secs(3)).await;
    let (before, stranger) = (figures(), bed.admin.of(DeviceId([77; 32])));
    for index in 0..3 {
        let mut connection = bed.connect_from(&stranger, index).await;
        let revoke =
            Call::Command(RequestId { floor: 0, nonce: 0 }, Command::Revoke { cap: bed.cap });
        let join =
            Call::Command(RequestId { floor: 0, nonce: 1 }, Command::Join { secret: [7; 32] });
        let remove = Call::RemoveGrantor(key(&bed, 1));
        for request in [revoke, join, remove, Call::Query(Query::Myself)] {
            let refusal = call(&mut connection, request).await.unwrap_err();
            assert_eq!(refusal.outcome(), Outcome::Denied);
        }
        let batch = Asker::new(bed.run, bed.cap).batch(1);
        connection.writer.send(&ToGrantor::Refill(batch)).await.unwrap();
        assert!(matches!(next(&mut connection).await, FromGrantor::Closing(Refusal::Denied(_))));
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(figures(), before);
    assert!(is_live(&bed.group, bed.cap).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_can_join_in_a_crowd() {
    let (_cluster, group) = Cluster::founded(3).await;
    let join = async |number: u8| {
        let (name, secret) = (name(&format!("agent-{number}")), [number; 32]);
        let secret_hash = Hash(blake3::hash(&secret).into());
        command(&group, Command::Invite { name: name.clone(), secret_hash, admin: false }).await;
        let device = Group::new(plain(&Identity::generate()), group.roster());
        assert_eq!(command(&device, Command::Join { secret }).await, Done::Joined(name));
        device.query(Query::Myself).await.unwrap();
    };
    join_all((0..50).map(join)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_no_member_cannot_speak_as_a_grantor() {
    let (cluster, group) = Cluster::founded(3).await;
    let mut connection = cluster.admin.dial(&cluster.members[0].endpoint).await.unwrap();
    connection.writer.push(&Hello::Replica).unwrap();
    let (version, calls) = (2_u8, 0_u8);
    connection.writer.send(&(version, calls, group.roster().group)).await.unwrap();
    let admitted: Result<(), Refusal> = connection.reader.message().await.unwrap();
    assert!(matches!(admitted, Err(Refusal::Denied(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_malformed_request_is_refused_and_stops_no_replica() {
    let (cluster, group) = Cluster::founded(3).await;
    let (cap, run) = (grant(&group).await, start_run(&group).await);
    let mut asker = Asker::new(run, cap);
    let mut overlong = asker.batch(9);
    overlong.reports = vec![overlong.reports[0].clone(); countdown_model::limits::BATCH_LINES + 1];
    let (call_tag, refill_tag, unknown_command) = (0_u8, 1_u8, 100_u8);
    let frames = [
        postcard::to_stdvec(&(refill_tag, run, 9_u64, u64::MAX)),
        postcard::to_stdvec(&(ToGrantor::Refill(asker.batch(9)), "and more")),
        postcard::to_stdvec(&ToGrantor::Refill(overlong)),
        postcard::to_stdvec(&(call_tag, [0_u8; 4], unknown_command)),
    ];
    for (member, frame) in (0..3).flat_map(|member| frames.iter().map(move |it| (member, it))) {
        let mut bad = cluster.connect(&*cluster.admin, member).await;
        bad.writer.send(&Raw(frame.as_ref().unwrap())).await.unwrap();
        assert!(matches!(next(&mut bad).await, FromGrantor::Closing(Refusal::BadInput(_))));
    }
    let mut peer = cluster.connect(&*cluster.admin, 0).await;
    asker.refill(&mut peer).await;
    assert_eq!(asker.granted, 1);
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_cut_off_answers_nothing_and_says_so() {
    let (cluster, group) = Cluster::founded(3).await;
    let cap = grant(&group).await;
    let [leader, follower] = cluster.by_role().await;
    let mut stale = cluster.connect(&*cluster.admin, leader).await;
    cluster.hold(&[leader]);
    let mut other = cluster.connect(&*cluster.admin, follower).await;
    let revoke = Call::Command(RequestId { floor: 0, nonce: 0 }, Command::Revoke { cap });
    while call(&mut other, revoke.clone()).await == Err(Refusal::NoMajority) {}

    let show = Call::Query(Query::Capability(cap));
    assert_eq!(call(&mut stale, show).await, Err(Refusal::NoMajority));
    cluster.trouble(leader, "no majority").await;
    stale.writer.send(&ToGrantor::Ping).await.unwrap();
    assert!(matches!(next(&mut stale).await, FromGrantor::Pong { in_majority: false, .. }));
    cluster.hold(&[]);
    cluster.agree().await;
    assert!(!is_live(&group, cap).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_skips_entries_drops_its_peers() {
    let (cluster, group) = Cluster::waiting(3, 2_000).await.found().await;
    let (cap, run) = (grant(&group).await, start_run(&group).await);
    let [leader, laggard] = cluster.by_role().await;
    let mut peer = cluster.connect(&*cluster.admin, laggard).await;
    let mut asker = Asker::new(run, cap);
    asker.refill(&mut peer).await;

    cluster.hold(&[laggard]);
    let mut busy = cluster.connect(&*cluster.admin, leader).await;
    // Long enough for the leader to give up on the held connection, and on what it sent there.
    let until = cluster.grantor(leader).stats().snapshots_taken_total + 50;
    while cluster.grantor(leader).stats().snapshots_taken_total < until {
        asker.refill(&mut busy).await;
    }
    cluster.hold(&[]);
    assert!(matches!(next(&mut peer).await, FromGrantor::Closing(Refusal::Unavailable(_))));
    cluster.agree().await;
    assert!(cluster.grantor(laggard).stats().snapshots_received_total > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_with_no_invitation_writes_nothing_to_the_log() {
    let (cluster, group) = Cluster::founded(1).await;
    let stranger = Group::new(plain(&Identity::generate()), group.roster());
    let position = || cluster.grantor(0).ledger().unwrap().0;
    let before = position();
    let refusal = stranger.command(Command::Join { secret: [1; 32] }).await.unwrap_err();
    assert!(matches!(refusal, Refusal::Denied(why) if why.contains("invitation")));
    assert_eq!(position(), before);
}

/// Encodes as these very bytes.
struct Raw<'a>(&'a [u8]);

impl serde::Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_that_take_many_entries_are_answered_in_full_and_the_replicas_agree() {
    let (cluster, group) = Cluster::founded(3).await;
    grant(&group).await;
    let to = vec![name("admin"); 20_000];
    let issue = Issue { to, reads: 1, scope: None, leaves: None };
    let to_many = Command::Grant { share: name("reel"), issue, for_mirror: false };
    assert!(matches!(command(&group, to_many).await, Done::Issued(ids) if ids.len() == 20_000));
    let done = command(&group, Command::RevokeHolder { holder: name("admin") }).await;
    assert!(matches!(done, Done::Revoked(receipt) if receipt.revoked == 20_001));
    let is_swept = || cluster.grantor(0).ledger().filter(|(_, ledger)| ledger.sweeps() == 0);
    assert_eq!(eventually("the sweep", is_swept).await.1.totals().live_capabilities, 0);
    cluster.agree().await;
}
