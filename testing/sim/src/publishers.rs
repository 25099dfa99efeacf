//! A file that only its publisher has, read through several on-demand mirrors at once. Real
//! processes cannot show what the publisher then sends, as a starved mirror is rightly left for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use countdown_client::Client;
use countdown_content::{MemorySource, Need, PieceCache, Source, Unserved, Wait};
use countdown_model::command::Issue;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal, Scope, SharePath};
use countdown_on_demand::OnDemand;
use countdown_wire::Group;
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use crate::holders::{Holders, name, share};
use crate::machine::Job;
use crate::net::{HostId, Trouble};
use crate::stories::pass;
use crate::world::World;

const SIZE: usize = 12 << 20;
const READERS: usize = 12;

/// A peer's files, and the bytes that it has sent of them.
struct Counted {
    source: Arc<MemorySource>,
    sent: AtomicUsize,
    is_overwritten: AtomicBool,
}

impl Source for Counted {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        if let Operation::Read { path, .. } = operation
            && self.is_overwritten.load(Relaxed)
        {
            return Err(Refusal::Replaced(path.clone()).into());
        }
        let before = out.len();
        self.source.answer(terms, operation, wait, out)?;
        self.sent.fetch_add(out.len() - before, Relaxed);
        Ok(())
    }
}

type Studio = (World, Arc<Holders>, Vec<Arc<Counted>>);

fn studios() -> impl Iterator<Item = (u64, Studio)> {
    (3..).step_by(11).filter_map(|seed| Some((seed, studio(seed)?))).take(8)
}

/// A world with four honest peers that can fetch, if the seed gives one. Each peer's sending of its
/// own files is counted.
fn studio(seed: u64) -> Option<Studio> {
    let mut world = World::new(seed);
    let holders = world.set_up().unwrap();
    let cast = &holders.cast;
    (cast.peers.len() == 4 && !cast.caches.is_empty() && cast.liar.is_none()).then_some(())?;
    let mut counts = Vec::new();
    for machine in world.machines.iter_mut().filter(|it| cast.peers.contains(&it.host)) {
        let Job::Peer(job) = &mut machine.job else { unreachable!() };
        let counted = Arc::new(Counted {
            source: cast.source.clone(),
            sent: 0.into(),
            is_overwritten: false.into(),
        });
        (job.source, job.cache_bytes) = (counted.clone(), Some(4 * SIZE as u64));
        counts.push(counted);
    }
    pass(&mut world, 100);
    Some((world, holders, counts))
}

/// The first peer publishes a version with only `file`, and so many others mirror that on demand.
async fn publish(
    holders: &Holders,
    file: (SharePath, Bytes),
    mirrors: usize,
) -> Result<(), Refusal> {
    let Holders { admin, cast, net, checker, .. } = holders;
    let (publisher, mirrors) = (cast.peers[0], &cast.peers[1..=mirrors]);
    for &peer in &cast.peers {
        admin.dismiss(share(), name(peer)).await?;
    }
    admin.change_owners(share(), vec![name(publisher)], Vec::new()).await?;
    let version = cast.source.add(holders.share, [file])?;
    checker.lock().published.roots.push(version.root);
    let client = Client::new(Group::new(net.port(publisher), admin.group().roster()));
    client.publish(share(), version).await?;
    checker.lock().published.acknowledged += 1;
    for &mirror in mirrors {
        admin.appoint_on_demand(share(), name(mirror), Scope::everything()).await?;
        admin.nudge(&net.endpoint(mirror)).await?;
    }
    Ok(())
}

async fn read_together(holders: Arc<Holders>) -> Result<(), Refusal> {
    let path = SharePath::canonical("plate")?;
    let bytes = Bytes::from_iter((0..SIZE / 8).flat_map(|_| holders.dice.any().to_le_bytes()));
    publish(&holders, (path.clone(), bytes.clone()), 3).await?;
    // Capabilities lean toward different mirrors.
    let grants = (0..READERS).map(|it| holders.grant_as(it % holders.clients.len(), 100, false));
    let read = async |cap: CapId| {
        let read = holders.client_of(cap).capability(cap).read(&path, 0, u64::MAX).await?;
        assert!(read == bytes);
        Ok::<_, Refusal>(())
    };
    try_join_all(try_join_all(grants).await?.into_iter().map(read)).await.map(drop)
}

#[test]
fn a_file_that_only_the_publisher_has_passes_through_one_of_many_mirrors() {
    for (seed, (mut world, holders, counts)) in studios() {
        let reads = async { read_together(holders).await.map_err(|it| it.to_string()) };
        assert_eq!(world.perform("the reads", reads), Ok(()), "seed {seed}");
        let sent = Vec::from_iter(counts.iter().map(|it| it.sent.load(Relaxed)));
        // The rest is proofs.
        assert!((SIZE..SIZE * 101 / 100).contains(&sent[0]), "seed {seed}: {sent:?}");
        assert_eq!(sent[1..], [0; 3], "seed {seed}: a mirror had a copy of its own");
        // One mirror alone would fetch each of the twelve pieces once.
        let fetches = world.checker.lock().tally.events["caches: fetches served"];
        assert!(fetches >= 2 * (SIZE as u64 >> 20), "seed {seed}: only one mirror was read");
    }
}

fn cuts(one: HostId, others: &[HostId]) -> impl Iterator<Item = Trouble> {
    others.iter().flat_map(move |&other| [Trouble::Cut(one, other), Trouble::Cut(other, one)])
}

/// Five new readers in turn ask for a file of `size` bytes, while no mirror reaches the publisher.
/// Gives what each got, and after how long.
async fn read_behind_cut_off_mirrors(
    holders: Arc<Holders>,
    mirrors: usize,
    size: usize,
    follows: bool,
) -> Result<Vec<(Result<usize, Refusal>, Duration)>, Refusal> {
    let (Holders { net, cast, admin, .. }, path) = (&*holders, SharePath::canonical("plate")?);
    publish(&holders, (path.clone(), vec![7; size].into()), mirrors).await?;
    net.set_reply_buffer(4 << 20);
    cuts(cast.peers[0], &cast.peers[1..]).for_each(|cut| net.begin(cut));
    let mut reads = Vec::new();
    for _ in 0..5 {
        let cap = holders.grant_as(0, 100, follows).await?;
        let client = Client::new(Group::new(net.port(cast.holders[0]), admin.group().roster()));
        let began = Instant::now();
        let read = client.capability(cap).read(&path, 0, u64::MAX).await;
        reads.push((read.map(|it| it.len()), began.elapsed()));
    }
    Ok(reads)
}

#[test]
fn a_miss_at_a_mirror_that_is_cut_off_from_the_publisher_is_served_within_900_ms() {
    time_misses(1);
}

#[test]
fn three_cut_off_mirrors_hold_a_miss_no_longer_than_one() {
    time_misses(3);
}

#[test]
fn three_cut_off_mirrors_hold_a_refusal_no_longer_than_one() {
    time_refusals(3);
}

fn time_misses(mirrors: usize) {
    for size in [1, 1_000_000] {
        for (seed, (mut world, holders, _)) in studios() {
            let reads =
                async move { Ok(read_behind_cut_off_mirrors(holders, mirrors, size, false).await) };
            for (read, took) in world.perform("the reads", reads).unwrap().unwrap() {
                assert_eq!(read, Ok(size), "seed {seed}");
                assert!(
                    took < Duration::from_millis(900),
                    "a miss is late with seed {seed}: {took:?}"
                );
            }
        }
    }
}

/// Any follower waits 2 s for a next version.
#[test]
fn a_follower_behind_a_cut_off_mirror_hears_within_4_s_that_a_file_was_overwritten() {
    time_refusals(1);
}

fn time_refusals(mirrors: usize) {
    for (seed, (mut world, holders, counts)) in studios() {
        counts[0].is_overwritten.store(true, Relaxed);
        let reads =
            async move { Ok(read_behind_cut_off_mirrors(holders, mirrors, 10, true).await) };
        for (read, took) in world.perform("the reads", reads).unwrap().unwrap() {
            // The administrator has published too, and does not serve.
            let is_told =
                matches!(read, Err(Refusal::Replaced(_) | Refusal::OtherCopiesStopped(..)));
            assert!(is_told, "seed {seed}: {read:?}");
            assert!(took < Duration::from_secs(4), "a refusal is late with seed {seed}: {took:?}");
        }
    }
}

/// One of two mirrors loses the publisher, and its own copy of a file then never ends. Gives what
/// becomes of a miss of that file there.
async fn miss_beside_a_stuck_copy(
    holders: Arc<Holders>,
    mirror: usize,
) -> Result<(Result<(), Refusal>, Duration), Refusal> {
    let (Holders { net, cast, admin, .. }, path) = (&*holders, SharePath::canonical("plate")?);
    publish(&holders, (path.clone(), vec![7; 10].into()), 2).await?;
    let (publisher, mirror) = (cast.peers[0], cast.peers[mirror]);
    let cap = holders.grant_as(0, 100, false).await?;
    let terms = holders.client_of(cap).capability(cap).terms().await?;
    let client = Client::new(Group::new(net.port(mirror), admin.group().roster()));
    let cache = OnDemand::new(cast.source.clone(), PieceCache::in_memory(1 << 20), client.clone());
    cache.refresh().await?;
    let issue = Issue { to: vec![name(mirror)], reads: 9, scope: None, leaves: None };
    let own = client.capability(admin.grant(share(), issue).await?[0]);
    cuts(publisher, &[mirror]).for_each(|cut| net.begin(cut));

    let read =
        Operation::Read { path: path.clone(), offset: 0, length: 1 << 20, known_entry: false };
    let copy = cache.beside_copy((terms.share, terms.root), 10, true);
    let stuck = async {
        own.read_from(&net.endpoint(publisher), &path, 0, 10).await.ok();
        std::future::pending().await
    };
    let (began, need) = (Instant::now(), Need { is_last_try: false, insists: false });
    tokio::select! {
        biased;
        _ = copy.read(&read, Box::pin(stuck)) => unreachable!(),
        missed = cache.fetch(cap, terms, read.clone(), need) => Ok((missed.map(drop), began.elapsed())),
    }
}

/// The mirror that fetches for both has no other source, and says so.
#[test]
fn a_miss_does_not_wait_for_a_mirrors_own_copy_once_that_has_lost_the_publisher() {
    let play = |mirror| {
        studios().map(move |(seed, (mut world, holders, _))| {
            let miss = async move { Ok(miss_beside_a_stuck_copy(holders, mirror).await) };
            let (missed, took) = world.perform("the miss", miss).unwrap().unwrap();
            assert!(took < Duration::from_millis(900), "seed {seed}: {missed:?} after {took:?}");
            missed
        })
    };
    for ends in play(1).zip(play(2)) {
        assert!(ends.0.is_ok() || ends.1.is_ok(), "neither fetched through the other: {ends:?}");
    }
}

/// Reads begin all through the cut, half of them at one named peer.
#[test]
fn every_read_ends_within_10_s_however_long_its_holder_is_cut_off() {
    for (cut_s, (seed, (mut world, holders, _))) in (5..).zip(studios()) {
        let longest = async move {
            let Holders { net, cast, .. } = &*holders;
            let cap = holders.grant_as(0, 1_000, false).await.unwrap();
            holders.read(cap, None).await.unwrap();
            let cuts = || cuts(cast.holders[0], &cast.peers);
            cuts().for_each(|cut| net.begin(cut));
            let heal = async {
                sleep(Duration::from_secs(cut_s)).await;
                cuts().for_each(|cut| net.end(cut));
            };
            let read = async |turn: u64| {
                sleep(Duration::from_millis(100 * turn)).await;
                let (began, peer) = (Instant::now(), net.endpoint(cast.peers[0]));
                let _ = holders.read(cap, turn.is_multiple_of(2).then_some(&peer)).await;
                began.elapsed()
            };
            Ok(tokio::join!(biased; heal, join_all((0..60).map(read))).1.into_iter().max())
        };
        let longest = world.perform("the reads", longest).unwrap();
        assert!(longest < Some(Duration::from_secs(10)), "seed {seed}: {longest:?}");
    }
}
