//! What holders and the administrator do during the storm.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::RawPeer;
use countdown_model::CapId;
use countdown_model::group::Endpoint;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::checker::lineage;
use crate::holders::Holders;
use crate::{caches, liar, roaming, slices, steady, versions};

/// Around the size of a window, and enough to outlast a few.
const COUNTS: [u64; 8] = [1, 63, 64, 65, 150, 300, 300, 700];
const READERS: usize = 3;
const READS_IN_FLIGHT: usize = 150;
const MANAGERS: usize = 3;

/// Runs until the holders calm down and every call has ended.
pub async fn run(holders: Arc<Holders>, near: bool) {
    let mut tasks = JoinSet::new();
    for _ in 0..if near { 1 } else { READERS } {
        tasks.spawn(read(holders.clone()));
    }
    for _ in 0..MANAGERS {
        tasks.spawn(manage(holders.clone()));
    }
    if holders.dice.one_in(2) {
        tasks.spawn(hoard(holders.clone()));
    }
    for _ in 0..if near { 2 } else { holders.dice.below(2) } {
        tasks.spawn(roaming::roam(holders.clone()));
    }
    if holders.dice.one_in(2) {
        tasks.spawn(steady::run(holders.clone()));
    }
    if holders.cast.publishes {
        tasks.spawn(versions::run(holders.clone()));
    }
    if !holders.cast.caches.is_empty() {
        tasks.spawn(caches::run(holders.clone()));
    }
    if holders.cast.slices {
        tasks.spawn(slices::run(holders.clone()));
    }
    if let Some(host) = holders.cast.liar {
        tasks.spawn(liar::run(holders, host));
    }
    tasks.join_all().await;
}

/// Reads in bursts without waiting for answers, and keeps on after a refusal.
async fn read(holders: Arc<Holders>) {
    let (dice, mut reads) = (&holders.dice, JoinSet::new());
    while !holders.is_calm() {
        sleep(dice.wait(20)).await;
        let Some(cap) = some_cap(&holders) else { continue };
        // Through the client's own choice of peer, at one peer, or sprayed over all of them.
        let (style, favourite) = (dice.below(3), some_peer(&holders));
        let (burst, gap) = (dice.pick(&[2, 8, 8, 80]), dice.pick(&[16, 100]));
        for _ in 0..dice.scale(30) {
            if holders.checker.lock().is_used_up(cap) && dice.one_in(2) {
                break;
            }
            while reads.try_join_next().is_some() {}
            for _ in 0..(dice.scale(burst) as usize).min(READS_IN_FLIGHT - reads.len()) {
                let peer =
                    [None, Some(favourite.clone()), Some(some_peer(&holders))][style].clone();
                let holders = holders.clone();
                reads.spawn(async move { holders.read(cap, peer.as_ref()).await });
            }
            sleep(dice.wait(gap)).await;
        }
    }
    reads.join_all().await;
}

/// Asks for more than a window and leaves the replies unread, to have them after a revocation.
async fn hoard(holders: Arc<Holders>) {
    let dice = &holders.dice;
    while !holders.is_calm() {
        sleep(dice.wait(2_000)).await;
        let Some(cap) = some_cap(&holders) else { continue };
        let trick = async {
            let network = holders.client_of(cap).group().network();
            let mut peer = RawPeer::dial(&**network, &some_peer(&holders)).await?;
            for id in 0..100 {
                peer.0.writer.push(&holders.raw_request(id, cap))?;
            }
            peer.0.writer.flush().await?;
            sleep(dice.wait(500)).await;
            if dice.one_in(3) {
                holders.revoke(cap).await;
            }
            for _ in 0..dice.pick(&[0, 3, 100]) {
                peer.next().await?;
            }
            io::Result::Ok(())
        };
        drop(timeout(Duration::from_secs(2), trick).await);
    }
}

async fn manage(holders: Arc<Holders>) {
    let dice = &holders.dice;
    let someone = || dice.below(holders.clients.len());
    while !holders.is_calm() {
        let reads = dice.pick(&COUNTS);
        match (some_cap(&holders), dice.below(40)) {
            (None, _) | (_, 0..3) => drop(holders.grant(someone(), reads).await),
            (Some(cap), 3..13) => {
                let to: Vec<_> = (0..dice.scale(3)).map(|_| someone()).collect();
                let pooled = dice.one_in(2);
                holders
                    .delegate(cap, &to, if pooled { reads } else { reads.div_ceil(3) }, pooled)
                    .await;
            }
            (Some(cap), 13..18) => holders.top_up(cap, reads.div_ceil(2)).await,
            (Some(cap), 18..20) => holders.renew(cap).await,
            (Some(cap), 20..26) => holders.revoke(cap).await,
            (_, 26) if dice.one_in(4) => holders.revoke_holder(someone()).await,
            (Some(cap), _) => {
                let root = lineage(&holders.checker.lock().caps, cap).last().unwrap_or(cap);
                drop(holders.audit(root).await);
            }
        }
        sleep(dice.wait(800)).await;
    }
}

/// Mostly one of the newest capabilities that work, so that reads and revocations meet; else any.
pub fn some_cap(holders: &Holders) -> Option<CapId> {
    let checker = holders.checker.lock();
    let newest = checker.issued.iter().rev().copied();
    if holders.dice.one_in(6) {
        return holders.dice.pick_from(newest);
    }
    holders
        .dice
        .pick_from(newest.filter(|&id| !checker.is_revoked(id) && !checker.is_used_up(id)).take(4))
}

fn some_peer(holders: &Holders) -> Endpoint {
    holders.net.endpoint(holders.dice.pick(&holders.cast.peers))
}
