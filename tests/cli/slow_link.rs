//! A connection whose replies cannot leave, and a copy that must be slow.

use std::collections::BTreeSet;
use std::fs::File;

use countdown_client::RawPeer;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{Refusal, SharePath};
use rustix::fs::{Advice, fadvise};

use crate::common::{Cluster, MIB, eventually, noise};
use crate::following::library;

const READS: u64 = 600;

/// A holder that has asked for far more than a socket takes, and has read only the first reply.
async fn stuck_holder(length: u32) -> (Cluster, String, RawPeer) {
    stuck_holder_of(1, length, |_| {}).await
}

/// The same, over a file of so many `blocks`, which it reads in turn after `prepare` has seen it.
async fn stuck_holder_of(
    blocks: usize,
    length: u32,
    prepare: fn(File),
) -> (Cluster, String, RawPeer) {
    let cluster = Cluster::new();
    cluster.share(&[("plate", blocks * MIB), ("note", 9)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 10000");
    let (client, capability) = library(&cluster, &cap);
    let path: SharePath = "plate".parse().unwrap();
    let owner = capability.mirrors(&path).await.unwrap().remove(0).endpoint;
    let mut peer = RawPeer::dial(&**client.group().network(), &owner).await.unwrap();
    prepare(File::open(cluster.path("reel/plate")).unwrap());
    for id in 0..READS {
        let offset = (id as usize % blocks * MIB) as u64;
        let operation = Operation::Read { path: path.clone(), offset, length, known_entry: false };
        peer.send(&ToPeer::Request { id, cap: capability.id(), operation }).await.unwrap();
    }
    assert!(matches!(peer.next().await.unwrap().0, FromPeer::Served { .. }));
    (cluster, cap, peer)
}

/// Reads the other replies, and returns how many were served. The rest must have been revoked.
async fn drain(mut peer: RawPeer) -> u64 {
    let (mut answered, mut served) = (BTreeSet::new(), 1);
    for _ in 1..READS {
        let id = match peer.next().await.unwrap().0 {
            FromPeer::Served { id, .. } => {
                served += 1;
                id
            }
            FromPeer::Refused { id, refusal: Refusal::Revoked } => id,
            other => panic!("{other:?}"),
        };
        assert!(answered.insert(id));
    }
    served
}

fn await_served(cluster: &Cluster, cap: &str, served: u64) {
    let counted = || cluster.admin().json(&format!("show {cap}"))["served"] == served;
    eventually("each reply is counted once", || counted().then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_that_cannot_leave_hold_up_no_other_read_and_are_counted_once() {
    for length in [48 << 10, MIB as u32] {
        let (cluster, cap, peer) = stuck_holder(length).await;
        for _ in 0..5 {
            assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} note")), noise("note", 9));
        }
        assert_eq!(drain(peer).await, READS);
        await_served(&cluster, &cap, READS + 5);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_stops_the_replies_that_have_not_begun() {
    revoke_while_stuck(stuck_holder(MIB as u32).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_that_come_from_the_disk_together_begin_one_by_one() {
    let evict = |file: File| {
        file.sync_all().unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    };
    revoke_while_stuck(stuck_holder_of(64, MIB as u32, evict).await).await;
}

async fn revoke_while_stuck((cluster, cap, peer): (Cluster, String, RawPeer)) {
    cluster.admin().ok(&format!("revoke {cap}"));
    let left = eventually("at most one reply is out", || {
        let view = cluster.admin().json(&format!("show {cap}"));
        let [served, outstanding] = ["served", "outstanding"].map(|it| view[it].as_u64().unwrap());
        (outstanding <= 1).then_some(served + outstanding)
    });
    assert_eq!(drain(peer).await, left);
    await_served(&cluster, &cap, left);
}

/// A slow machine only makes it pass.
#[test]
fn a_mirror_copies_no_faster_than_its_operator_allows() {
    let cluster = Cluster::with(1, 0);
    cluster.share_unmirrored(&[("plate", 5 * MIB)]);
    cluster.stop("peer-1");
    assert!(cluster.device("peer-1").refused(2, "serve --copy-rate 1KB").contains("250KB"));
    let _mirror = cluster.device("peer-1").start("serve --copy-rate 2MiB");
    let began = std::time::Instant::now();
    cluster.admin().ok("mirror add reel --to peer-1");
    // The first block waits for no turn, and each other for half a second.
    assert!(began.elapsed().as_millis() > 1_900, "{:?}", began.elapsed());
}
