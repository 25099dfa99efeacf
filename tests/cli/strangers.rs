//! Keys that the group does not know, at grantors and peers.

use std::time::Duration;

use countdown_client::RawPeer;
use countdown_model::group::{Endpoint, FromGrantor, Hello, ToGrantor};
use countdown_model::limits::STRANGER_FRAME_BYTES;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{CapId, Refusal, Release, SharePath};
use countdown_wire::{Connection, Home, Identity, Network, Rank, Tls};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::common::{BINARY, Cluster, Process};

/// Not a bound on speed.
const PATIENCE: Duration = Duration::from_secs(120);

async fn is_answered(connection: &mut Connection, ping: &impl Serialize) -> bool {
    connection.writer.send(ping).await.is_ok() && connection.reader.frame().await.is_ok()
}

fn publisher(cluster: &Cluster) -> Endpoint {
    let address = cluster.admin().json("status")["peers"][0]["address"].as_str().unwrap().into();
    Endpoint { device: Home::new(cluster.admin().home).identity().unwrap().device(), address }
}

/// All three send `hello` and then only ping. The member has come first.
async fn only_the_member_stays(
    cluster: &Cluster,
    to: &Endpoint,
    hello: &impl Serialize,
    ping: &impl Serialize,
) {
    let dial = async |identity: Identity| {
        let mut connection = Tls::new(&identity).dial(to).await.unwrap();
        assert!(is_answered(&mut connection, hello).await);
        connection
    };
    let mut member = dial(Home::new(cluster.agent(1).home).identity().unwrap()).await;
    let (mut patient, mut greedy) =
        (dial(Identity::generate()).await, dial(Identity::generate()).await);

    greedy.writer.push_bytes(ping, &[0; STRANGER_FRAME_BYTES]).unwrap();
    greedy.writer.flush().await.unwrap();
    // A peer says why it closes, and nobody answers the ping.
    if let Ok(last) = greedy.reader.frame().await {
        assert!(String::from_utf8_lossy(&last).contains("bytes in a frame"));
    }

    let outstay = async {
        while is_answered(&mut patient, ping).await {
            assert!(is_answered(&mut member, ping).await);
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(PATIENCE, outstay).await.unwrap();
    assert!(is_answered(&mut member, ping).await);
}

#[tokio::test]
async fn a_stranger_may_send_little_and_is_dropped_while_an_idle_member_stays() {
    let cluster = Cluster::new();
    let admin = Home::new(cluster.admin().home);
    let roster = admin.roster().unwrap().unwrap();
    let peer = publisher(&cluster);
    let hello = Hello::Device { group: roster.group, seen: 0, release: Release::THIS };
    tokio::join!(
        only_the_member_stays(&cluster, &roster.members[0], &hello, &ToGrantor::Ping),
        only_the_member_stays(&cluster, &peer, &ToPeer::Ping, &ToPeer::Ping),
    );
}

/// With no majority nobody is found to be a stranger, so this does not race the peer's own check.
#[tokio::test]
async fn strangers_that_fill_a_peer_make_way_for_a_member() {
    const FILES: usize = 400;
    let cluster = Cluster::with(0, 2);
    let (home, limit) = (cluster.agent(1).home, format!("--nofile={FILES}"));
    let mut serve = cluster.command("prlimit");
    serve.args([&limit, BINARY, "--home"]).arg(&home).args(["serve", "--listen", "127.0.0.1:0"]);
    let serving = Process::start(&mut serve);
    let address = serving.first_line.split(' ').find(|it| it.contains(':')).unwrap().into();
    let peer = Endpoint { device: Home::new(home).identity().unwrap().device(), address };
    (1..=3).for_each(|number| cluster.pause(&format!("grantor-{number}")));

    let mut strangers = Vec::new();
    for _ in 0..FILES {
        strangers.extend(Tls::new(&Identity::generate()).dial(&peer).await);
    }
    let member = Tls::new(&Home::new(cluster.agent(2).home).identity().unwrap());
    assert!(is_answered(&mut member.dial(&peer).await.unwrap(), &ToPeer::Ping).await);
}

#[tokio::test]
async fn strangers_that_claim_a_rank_and_say_nothing_leave_a_grantor_its_files_and_its_members() {
    const FILES: usize = 400;
    let (cluster, limit) = (Cluster::with(0, 1), format!("--nofile={FILES}"));
    cluster.stop("grantor-1");
    let home = cluster.device("grantor-1").home;
    let mut run = cluster.command("prlimit");
    let running =
        Process::start(run.args([&limit, BINARY, "--home"]).arg(&home).args(["grantor", "run"]));
    let (agent, key) = (Home::new(cluster.agent(1).home), Home::new(home).identity().unwrap());
    let roster = agent.roster().unwrap().unwrap();
    let grantor = roster.members.iter().find(|it| it.device == key.device()).unwrap();
    let welcomed = async {
        loop {
            let mut member = Tls::new(&agent.identity().unwrap()).dial(grantor).await.unwrap();
            member
                .writer
                .send(&Hello::Device { group: roster.group, seen: 0, release: Release::THIS })
                .await
                .unwrap();
            if let Ok(FromGrantor::Welcome { .. }) = member.reader.message().await {
                return member;
            }
        }
    };
    let mut member = timeout(PATIENCE, welcomed).await.unwrap();

    let mut strangers = Vec::new();
    for number in 0..FILES {
        let stranger = Tls::new(&Identity::generate());
        strangers.push(stranger.dial_as(grantor, Rank::Command).await.unwrap());
        assert!(is_answered(&mut member, &ToGrantor::Ping).await, "{number}");
    }
    let files = std::fs::read_dir(format!("/proc/{}/fd", running.pid())).unwrap().count();
    assert!(files < FILES / 2, "{files}");
}

#[tokio::test]
async fn only_a_member_may_have_the_grantors_asked_about_many_capabilities() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("plate", 1)]);
    let (own, peer) = (cluster.grant(1).parse().unwrap(), publisher(&cluster));
    let member = Home::new(cluster.agent(1).home).identity().unwrap();
    for (identity, expected) in [(Identity::generate(), (4, 0)), (member, (20, 1))] {
        let mut peer = RawPeer::dial(&Tls::new(&identity), &peer).await.unwrap();
        for (id, cap) in (0..).zip((1..=20).map(|it| CapId([it; 8])).chain([own])) {
            let operation = Operation::list(SharePath::root(), 0);
            peer.send(&ToPeer::Request { id, cap, operation }).await.unwrap();
        }
        let (mut looked_up, mut served) = (0, 0);
        for _ in 0..=20 {
            match peer.next().await.unwrap().0 {
                FromPeer::Refused { refusal: Refusal::UnknownCapability, .. } => looked_up += 1,
                FromPeer::Refused { refusal, .. } => assert_eq!(refusal, Refusal::NotYours),
                _ => served += 1,
            }
        }
        assert_eq!((looked_up, served), expected);
    }
}
