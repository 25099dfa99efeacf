//! `grant --follow` and `delegate --pin`, through the command and the client library.

use std::fs;

use countdown_client::{BlockReader, Capability, Client, RawPeer};
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{Refusal, SharePath};
use rustix::process::Signal;
use serde_json::json;

use crate::common::{Cluster, MIB, assert_same_folders, eventually, noise, write};

const SIZE: usize = 2 * MIB;

/// Version 1 of `reel`, and `agent-1`'s following capability of it. Only `shot` changes between
/// versions.
fn show(mirrors: usize) -> (Cluster, String) {
    let cluster = Cluster::with(mirrors, 2);
    write(cluster.path("reel/shot"), shot(1));
    cluster.share(&[("plate", SIZE)]);
    (1..=mirrors)
        .for_each(|peer| drop(cluster.admin().ok(&format!("mirror add reel --to peer-{peer}"))));
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 1000 --follow");
    (cluster, cap)
}

fn shot(take: u32) -> Vec<u8> {
    noise(&format!("take {take}"), SIZE)
}

fn publish(cluster: &Cluster, take: u32, options: &str) {
    write(cluster.path("reel/shot"), shot(take));
    cluster.admin().ok(&format!("share reel --name reel{options}"));
}

pub fn library(cluster: &Cluster, cap: &str) -> (Client, Capability) {
    let client = Client::open(&cluster.agent(1).home).unwrap();
    let capability = client.capability(cap.parse().unwrap());
    (client, capability)
}

fn path(text: &str) -> SharePath {
    text.parse().unwrap()
}

async fn read(capability: &Capability, file: &str) -> Result<Vec<u8>, Refusal> {
    Ok(capability.read(&path(file), 0, u64::MAX).await?.into())
}

#[test]
fn a_following_capability_and_its_children_read_each_new_version_unless_pinned() {
    let (cluster, cap) = show(1);
    let (admin, agent, job) = (cluster.admin(), cluster.agent(1), cluster.agent(2));
    assert_eq!(agent.ok(&format!("ls {cap}")), "plate\nshot");
    publish(&cluster, 2, " --wait");
    let child = agent.ok(&format!("delegate {cap} --to agent-2 --reads 50"));
    let pinned = agent.ok(&format!("delegate {cap} --to agent-2 --reads 50 --pin"));
    write(cluster.path("reel/notes"), "new");
    publish(&cluster, 3, " --wait");
    admin.ok("prune reel --keep 1");

    assert_eq!(agent.ok(&format!("ls {cap}")), "notes\nplate\nshot");
    assert_eq!(job.bytes(&format!("cat {child} shot")), shot(3));
    agent.ok(&format!("get {cap} copy"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("copy"));
    let below = job.ok(&format!("delegate {pinned} --to agent-2 --reads 9"));
    for cap in [&pinned, &below] {
        assert_eq!(job.bytes(&format!("cat {cap} shot")), shot(2));
        job.refused(3, &format!("cat {cap} notes"));
    }
    let versions = admin.json("versions reel");
    for (cap, follows, at) in [(&child, true, 0), (&below, false, 1)] {
        let view = admin.json(&format!("show {cap}"));
        assert_eq!(
            (&view["follows"], &view["version"]),
            (&json!(follows), &versions[at]["version"])
        );
    }
    admin.refused(2, "grant reel --to agent-1 --reads 9 --follow --version 2");
    admin.refused(2, "unshare reel");
}

#[test]
fn no_version_widens_a_following_capabilitys_paths() {
    let cluster = Cluster::new();
    cluster.share(&[("sh010/a", 9), ("sh020/secret", 9), ("note", 9)]);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let cap = admin.ok("grant reel --to agent-1 --reads 99 --follow --path sh010");
    std::os::unix::fs::symlink("../sh020/secret", cluster.path("reel/sh010/link")).unwrap();
    cluster.share(&[("sh010/b", 9), ("sh030/c", 9)]);
    assert_eq!(agent.ok(&format!("ls {cap}")), "sh010/");
    assert_eq!(agent.bytes(&format!("cat {cap} sh010/b")), noise("sh010/b", 9));
    for outside in ["sh030/c", "sh020/secret", "sh010/link"] {
        agent.refused(3, &format!("cat {cap} {outside}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_serves_no_version_from_before_the_grant_or_after_the_revocation() {
    let (cluster, _) = show(0);
    publish(&cluster, 2, "");
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 99 --follow");
    publish(&cluster, 3, "");
    let (client, capability) = library(&cluster, &cap);
    let owner = capability.mirrors(&path("plate")).await.unwrap().remove(0).endpoint;
    let mut peer = RawPeer::dial(&**client.group().network(), &owner).await.unwrap();
    let mut ask = async |version| {
        let operation =
            Operation::Read { path: path("plate"), offset: 0, length: 9, known_entry: false };
        let (id, cap) = (0, capability.id());
        let request = match version {
            Some(version) => ToPeer::RequestIn { id, cap, operation, version },
            None => ToPeer::Request { id, cap, operation },
        };
        peer.send(&request).await.unwrap();
        matches!(peer.next().await.unwrap().0, FromPeer::Served { .. })
    };
    for (version, is_served) in
        [(Some(1), false), (Some(2), true), (Some(3), true), (Some(4), false), (None, false)]
    {
        assert_eq!(ask(version).await, is_served, "version {version:?}");
    }
    let last = capability.terms().await.unwrap().root;
    cluster.admin().ok(&format!("revoke {cap}"));
    publish(&cluster, 4, "");
    assert!(!ask(Some(4)).await);
    assert_eq!(capability.newer().await.err(), Some(Refusal::Revoked));
    assert_eq!(capability.status().await.unwrap().terms.root, last);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_file_stays_in_its_version_and_outlives_a_prune_if_it_has_not_changed() {
    let (cluster, cap) = show(1);
    let (_, capability) = library(&cluster, &cap);
    let (blocks, first) =
        (BlockReader::new(capability.clone(), 0), capability.fixed().await.unwrap());
    let (changes, stays) =
        (blocks.open(&path("shot")).await.unwrap(), blocks.open(&path("plate")).await.unwrap());
    publish(&cluster, 2, " --wait");
    assert_eq!(first.newer().await.unwrap().version(), Some(2));
    assert_eq!(changes.read(0, u64::MAX).await.unwrap(), shot(1));
    assert_eq!(blocks.open(&path("shot")).await.unwrap().read(0, u64::MAX).await.unwrap(), shot(2));

    cluster.admin().ok("prune reel --keep 1");
    // A peer serves a deleted version until it has closed its files.
    cluster.reopen();
    assert_eq!(changes.read(0, 9).await, Err(Refusal::Replaced(path("shot"))));
    assert_eq!(stays.read(0, u64::MAX).await.unwrap(), noise("plate", SIZE));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_version_costs_no_unit_for_cached_blocks_that_have_not_changed() {
    let (cluster, cap) = show(0);
    let (_, capability) = library(&cluster, &cap);
    let blocks = BlockReader::new(capability.clone(), BlockReader::DEFAULT_BYTES);
    let mut version = capability.fixed().await.unwrap();
    for take in 2..=4 {
        capability.list(&SharePath::root()).await.unwrap();
        let plate = blocks.open(&path("plate")).await.unwrap();
        assert_eq!(plate.read(0, u64::MAX).await.unwrap(), noise("plate", SIZE));
        publish(&cluster, take, "");
        version = version.newer().await.unwrap();
    }
    assert_eq!(cluster.admin().settled(&cap)["served"], 3 + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_lags_never_gives_an_older_version() {
    let (cluster, cap) = show(1);
    let (_, capability) = library(&cluster, &cap);
    let first = capability.fixed().await.unwrap();
    // It can store nothing more, and goes on serving.
    let stuck = cluster.path("homes/peer-1/library/shares/reel/lock");
    let lock = fs::File::options().read(true).append(true).create(true).open(stuck).unwrap();
    lock.lock().unwrap();
    publish(&cluster, 2, " --allow-unmirrored");
    first.newer().await.unwrap();
    cluster.stop("admin");
    cluster.agent(1).refused(6, &format!("cat {cap} shot"));
    assert_eq!(read(&first, "shot").await.unwrap(), shot(1));

    cluster.restart("admin");
    assert_eq!(read(&capability, "shot").await.unwrap(), shot(2));
    drop(lock);
    cluster.admin().once_available("share reel --name reel --wait");
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} shot")), shot(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_following_capability_hears_of_versions_whichever_grantor_is_lost() {
    let (cluster, cap) = show(0);
    let (_, capability) = library(&cluster, &cap);
    let mut version = capability.fixed().await.unwrap();
    for (take, grantor) in (2..).zip(["grantor-1", "grantor-2", "grantor-3"]) {
        cluster.pause(grantor);
        write(cluster.path("reel/shot"), shot(take));
        assert_eq!(cluster.admin().once_available("share reel --name reel").code, 0);
        version = version.newer().await.unwrap();
        assert_eq!(version.version(), Some(take.into()));
        cluster.signal(grantor, Signal::CONT);
        let cat = eventually("it reads", || {
            Some(cluster.agent(1).run(&format!("cat {cap} shot"))).filter(|it| it.code == 0)
        });
        assert_eq!(cat.stdout, shot(take));
    }
}

#[test]
fn a_revoked_capability_that_is_taken_up_anew_opens_no_later_version() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 9)]);
    let admin = cluster.admin();
    let grant = || admin.ok("grant reel --to agent-1 --reads 9 --follow").parse().unwrap();
    let (revoked, live) = (grant(), grant());
    admin.ok(&format!("revoke {revoked}"));
    write(cluster.path("reel/later"), "");
    admin.ok("share reel --name reel");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = countdown_client::Client::open(&cluster.agent(1).home).unwrap();
        let live = client.capability(live).fixed().await.unwrap();
        assert_eq!(live.version(), Some(2));
        assert_eq!(client.capability(revoked).fixed().await.unwrap().version(), Some(1));
    });
}
