//! A mirror that cannot get something holds up no read that another peer could serve.

use std::fs;

use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{CapId, Refusal};
use futures::future::join_all;
use rustix::process::Signal;

use super::{Counted, dial};
use crate::common::internet::Internet;
use crate::common::{Cluster, MIB, Ran, eventually, noise, write};

fn first_byte_of_note() -> Operation {
    Operation::Read { path: "note".parse().unwrap(), offset: 0, length: 1, known_entry: false }
}

/// Asks `peer-1` for `note` until `is_it` accepts the reply. A starved machine may give others first.
async fn ask_until(cluster: &Cluster, cap: &str, is_it: impl Fn(&FromPeer) -> bool) {
    let (mut peer, cap) = (dial(cluster, "peer-1").await, cap.parse().unwrap());
    let mut replies = Vec::new();
    while !replies.last().is_some_and(&is_it) {
        assert!(replies.len() < 20, "{replies:?}");
        peer.send(&ToPeer::Request { id: 0, cap, operation: first_byte_of_note() }).await.unwrap();
        replies.push(peer.next().await.unwrap().0);
    }
}

fn has_no_source(reply: &FromPeer) -> bool {
    matches!(reply, FromPeer::Refused { refusal: Refusal::NoPeer, .. })
}

#[tokio::test]
async fn a_mirror_says_that_no_source_answers_before_its_fetch_gives_up() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("note", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let cap = cluster.grant(100);
    cluster.pause("admin");
    ask_until(&cluster, &cap, has_no_source).await;
    cluster.signal("admin", Signal::CONT);
    ask_until(&cluster, &cap, |reply| !matches!(reply, FromPeer::Refused { .. })).await;
}

#[tokio::test]
async fn a_reader_that_insists_is_not_sent_away_while_the_fetch_goes_on() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("note", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let cap = cluster.grant(100);
    cluster.pause("admin");
    ask_until(&cluster, &cap, has_no_source).await;

    let (mut peer, cap) = (dial(&cluster, "peer-1").await, cap.parse().unwrap());
    peer.send(&ToPeer::Insist).await.unwrap();
    peer.send(&ToPeer::Request { id: 0, cap, operation: first_byte_of_note() }).await.unwrap();
    let reply = peer.next().await.unwrap().0;
    assert!(
        matches!(reply, FromPeer::Refused { refusal: Refusal::NotHere | Refusal::Fetching, .. }),
        "{reply:?}"
    );
}

#[tokio::test]
async fn mirrors_that_all_lack_a_file_do_not_take_each_other_for_sources() {
    const MIRRORS: [&str; 4] = ["peer-1", "peer-2", "peer-3", "peer-4"];
    let cluster = Cluster::with(4, 1);
    cluster.share(&[("note", 10)]);
    for peer in MIRRORS {
        write(cluster.path(format!("homes/{peer}/mirrors")), "not a folder");
    }
    cluster.admin().ok(&format!("mirror add reel --to {} --no-wait", MIRRORS.join(",")));
    let cap = cluster.grant(100);
    cluster.pause("admin");
    ask_until(&cluster, &cap, has_no_source).await;
}

#[test]
fn a_read_does_not_wait_for_a_mirrors_own_copy_once_that_has_lost_the_publisher() {
    let internet = Internet::new();
    let cluster = Cluster::inside(&internet.studio, "--peers 2 --agents 1 --relays 0");
    let publisher = cluster.admin().json("status")["peers"][0]["address"].take();
    let (_, port) = publisher.as_str().unwrap().rsplit_once(':').unwrap();
    let [stuck, late] = [1, 2].map(|number| {
        let peer = format!("peer-{number}");
        cluster.stop(&peer);
        Counted::start(cluster.device(&peer), &format!(" --dial-from 127.0.1.{number}"))
    });
    cluster.share(&[("note", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1,peer-2");
    // Some of them lean toward each mirror.
    let grant = |_| cluster.admin().ok("grant reel --to agent-1 --reads 10 --follow");
    let caps = Vec::from_iter((0..20).map(grant));
    let cut = |number: u8| {
        internet.studio.nft(&format!(
            "table ip cut{number} {{ chain out {{ type filter hook input priority 0;
             ip saddr 127.0.1.{number} tcp dport {port} drop; }}; }}"
        ));
    };
    let await_copy = |peer: &str, frame: &str| {
        let copy = cluster.object(peer, noise(frame, 10));
        eventually(&format!("{peer} has the frame"), || fs::metadata(&copy).ok());
    };
    cut(1);

    // The copy is stuck only for seconds. On a starved machine the reads may come later, and test nothing.
    for frame in ["frame-1", "frame-2", "frame-3", "frame-4"] {
        cut(2);
        let refused = late.count("/stats/refused");
        cluster.share(&[(frame, 10)]);
        eventually("the first mirror's copy has asked the second in vain", || {
            (late.count("/stats/refused") > refused).then_some(())
        });
        internet.studio.sh("nft delete table ip cut2");
        await_copy("peer-2", frame);
        std::thread::scope(|threads| {
            for cap in &caps {
                let mut cat = cluster.agent(1).command(&format!("cat {cap} {frame}"));
                threads.spawn(move || assert_eq!(Ran::of(&mut cat, "").stdout, noise(frame, 10)));
            }
        });
        if stuck.next_count("/cache/bytes_fetched") > 0 {
            return;
        }
        await_copy("peer-1", frame);
    }
    panic!("it left its readers to the other");
}

#[tokio::test]
async fn a_busy_mirror_whose_cache_is_smaller_than_a_read_refuses_none() {
    const READS: u64 = 150;
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 8 * MIB)]);
    cluster.stop("peer-1");
    let mirror = Counted::start(cluster.device("peer-1"), " --cache-size 1MiB");
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    // A grant blocks this thread, and so would hold up the other readers' handshakes.
    let caps = [(); 4].map(|()| cluster.grant(1_000).parse().unwrap());
    let read = async |(reader, cap): (u64, CapId)| {
        let (mut peer, mut refused) = (dial(&cluster, "peer-1").await, 0);
        for id in 0..READS {
            // Each overlaps others, so some of its pieces are held and some are not.
            let offset = (reader * READS + id) * 300_007 % (7 * MIB as u64);
            let (path, length, known_entry) = ("plate".parse().unwrap(), MIB as u32, id % 2 == 0);
            let operation = Operation::Read { path, offset, length, known_entry };
            // Otherwise it is sent away, untested, whenever the publisher is slow to answer a ping.
            peer.send(&ToPeer::Insist).await.unwrap();
            peer.send(&ToPeer::Request { id, cap, operation }).await.unwrap();
        }
        for _ in 0..READS {
            let reply = peer.next().await.unwrap().0;
            refused +=
                u64::from(matches!(reply, FromPeer::Refused { refusal: Refusal::NotHere, .. }));
        }
        refused
    };
    let refused: u64 = join_all((0..).zip(caps).map(read)).await.into_iter().sum();
    // On a starved machine a fetch may fail.
    assert_eq!(refused, mirror.last_count("/cache/refused"));
}
