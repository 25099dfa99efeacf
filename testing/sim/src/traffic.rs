//! What holders and the administrator do during the storm.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::RawPeer;
use countdown_model::CapId;
use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::checker::lineage;
use crate::holders::Holders;
use crate::net::{HostId, Trouble};
use crate::{caches, liar, roaming, slices, versions};

/// Around the size of a window, and enough to outlast a few.
const COUNTS: [u64; 8] = [1, 63, 64, 65, 150, 300, 300, 700];
const READERS: usize = 3;
const READS_IN_FLIGHT: usize = 150;
const MANAGERS: usize = 3;
/// An eighth of each is more than a window.
const STEADY_COUNTS: [u64; 2] = [1_000, 3_000];
const STEADY_IN_FLIGHT: usize = 60;
/// Time enough to spend a few allowances.
const AFTERMATH: Duration = Duration::from_millis(300);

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
        tasks.spawn(stay(holders.clone()));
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

/// Keeps to its depots, and so earns reserves there. Its capability is then revoked while those peers
/// can still check, but may not hear the leader.
async fn stay(holders: Arc<Holders>) {
    let (dice, mut reads) = (&holders.dice, JoinSet::new());
    while !holders.is_calm() {
        sleep(dice.wait(100)).await;
        let holder = dice.below(holders.clients.len());
        let Ok(cap) = holders.grant(holder, dice.pick(&STEADY_COUNTS)).await else { continue };
        let peers = &holders.cast.peers;
        let depots = peers.iter().copied().cycle().skip(dice.below(peers.len()));
        let depots = Vec::from_iter(depots.take(dice.pick(&[1, 1, 3]).min(peers.len())));
        let _connections = timeout(AFTERMATH, name_depots(&holders, cap, &depots)).await;
        let fate = async {
            sleep(AFTERMATH + dice.wait(1_500)).await;
            if !dice.one_in(6) {
                revoke_unheard(&holders, cap, &depots).await;
            }
        };
        tokio::select! {
            biased;
            () = fate => {}
            () = read_at_depots(&holders, cap, &depots, &mut reads) => {}
        }
    }
    reads.join_all().await;
}

/// That holds for as long as the connections are kept.
async fn name_depots(holders: &Holders, cap: CapId, depots: &[HostId]) -> io::Result<Vec<RawPeer>> {
    let network = holders.client_of(cap).group().network();
    let name = |depot: HostId| async move {
        let mut peer = RawPeer::dial(&**network, &holders.net.endpoint(depot)).await?;
        peer.0.writer.send(&ToPeer::Depots { cap, depots: depots.len() as u8 }).await?;
        Ok(peer)
    };
    try_join_all(depots.iter().copied().map(name)).await
}

async fn read_at_depots(
    holders: &Arc<Holders>,
    cap: CapId,
    depots: &[HostId],
    reads: &mut JoinSet<()>,
) {
    let dice = &holders.dice;
    loop {
        while reads.try_join_next().is_some() {}
        let depot = holders.net.endpoint(depots[dice.scale(depots.len() as u64) as usize - 1]);
        for _ in 0..(dice.scale(8) as usize).min(STEADY_IN_FLIGHT - reads.len()) {
            let (holders, depot) = (holders.clone(), depot.clone());
            reads.spawn(async move { drop(holders.read(cap, Some(&depot)).await) });
        }
        sleep(Duration::from_millis(1) + dice.wait(8)).await;
    }
}

/// The depots may not hear the leader meanwhile, and one other grantor may not either. That one then
/// learns of the revocation only from its rounds.
async fn revoke_unheard(holders: &Holders, cap: CapId, depots: &[HostId]) {
    let Holders { cast, admin, net, dice, .. } = holders;
    let members = admin.group().roster().members;
    let members = cast.grantors.iter().copied().filter(|it| members.contains(&net.endpoint(*it)));
    let leader = holders.checker.lock().leader;
    let laggard = dice.pick_from(members.filter(|it| *it != leader)).filter(|_| dice.one_in(2));
    let deaf = depots.iter().copied().filter(|_| !dice.one_in(4)).chain(laggard);
    let cuts = Vec::from_iter(deaf.map(|host| Trouble::Cut(leader, host)));
    cuts.iter().for_each(|cut| net.begin(*cut));
    let heal = async {
        sleep(AFTERMATH).await;
        cuts.iter().for_each(|cut| net.end(*cut));
    };
    tokio::join!(biased; holders.revoke(cap), heal);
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
