//! A file that only its publisher has, read through several on-demand mirrors at once. Real
//! processes cannot show what the publisher then sends, as a starved mirror is rightly left for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use countdown_client::Client;
use countdown_content::{MemorySource, Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal, Scope, SharePath};
use countdown_wire::Group;
use futures::future::try_join_all;

use crate::holders::{Holders, name, share};
use crate::machine::Job;
use crate::stories::pass;
use crate::world::World;

const SIZE: usize = 12 << 20;
const READERS: usize = 12;

/// A peer's files, and the bytes that it has sent of them.
struct Counted {
    source: Arc<MemorySource>,
    sent: AtomicUsize,
}

impl Source for Counted {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let before = out.len();
        self.source.answer(terms, operation, wait, out)?;
        self.sent.fetch_add(out.len() - before, Relaxed);
        Ok(())
    }
}

/// A world with four honest peers that can fetch, if the seed gives one. Each peer's sending of its
/// own files is counted.
fn studio(seed: u64) -> Option<(World, Arc<Holders>, Vec<Arc<Counted>>)> {
    let mut world = World::new(seed);
    let holders = world.set_up().unwrap();
    let cast = &holders.cast;
    (cast.peers.len() == 4 && !cast.caches.is_empty() && cast.liar.is_none()).then_some(())?;
    let mut counts = Vec::new();
    for machine in world.machines.iter_mut().filter(|it| cast.peers.contains(&it.host)) {
        let Job::Peer(job) = &mut machine.job else { unreachable!() };
        let counted = Arc::new(Counted { source: cast.source.clone(), sent: 0.into() });
        (job.source, job.cache_bytes) = (counted.clone(), Some(4 * SIZE as u64));
        counts.push(counted);
    }
    pass(&mut world, 100);
    Some((world, holders, counts))
}

/// The first peer publishes a version with only `file`, and the others mirror that on demand.
async fn publish(holders: &Holders, file: (SharePath, Bytes)) -> Result<(), Refusal> {
    let Holders { admin, cast, net, checker, .. } = holders;
    let (publisher, mirrors) = (cast.peers[0], &cast.peers[1..]);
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
    publish(&holders, (path.clone(), bytes.clone())).await?;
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
    let studios = (3..).step_by(11).filter_map(|seed| Some((seed, studio(seed)?)));
    for (seed, (mut world, holders, counts)) in studios.take(8) {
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
