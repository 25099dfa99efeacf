//! A holder that keeps to its homes, and so earns reserves there. Its capability is then revoked
//! while those peers can still check, but may not hear the leader.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::RawPeer;
use countdown_model::CapId;
use countdown_model::read::ToPeer;
use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::holders::Holders;
use crate::net::{HostId, Trouble};

/// An eighth of each is more than a window.
const COUNTS: [u64; 2] = [1_000, 3_000];
const READS_IN_FLIGHT: usize = 60;
/// Time enough to spend a few allowances.
const AFTERMATH: Duration = Duration::from_millis(300);

pub async fn run(holders: Arc<Holders>) {
    let (dice, mut reads) = (&holders.dice, JoinSet::new());
    while !holders.is_calm() {
        sleep(dice.wait(100)).await;
        let holder = dice.below(holders.clients.len());
        let Ok(cap) = holders.grant(holder, dice.pick(&COUNTS)).await else { continue };
        let peers = &holders.cast.peers;
        let homes = peers.iter().copied().cycle().skip(dice.below(peers.len()));
        let homes = Vec::from_iter(homes.take(dice.pick(&[1, 1, 3]).min(peers.len())));
        let _connections = timeout(AFTERMATH, name_homes(&holders, cap, &homes)).await;
        let fate = async {
            sleep(AFTERMATH + dice.wait(1_500)).await;
            if !dice.one_in(6) {
                revoke_unheard(&holders, cap, &homes).await;
            }
        };
        tokio::select! {
            biased;
            () = fate => {}
            () = read(&holders, cap, &homes, &mut reads) => {}
        }
    }
    reads.join_all().await;
}

/// That holds for as long as the connections are kept.
async fn name_homes(holders: &Holders, cap: CapId, homes: &[HostId]) -> io::Result<Vec<RawPeer>> {
    let network = holders.client_of(cap).group().network();
    let name = |home: HostId| async move {
        let mut peer = RawPeer::dial(&**network, &holders.net.endpoint(home)).await?;
        peer.0.writer.send(&ToPeer::Homes { cap, homes: homes.len() as u8 }).await?;
        Ok(peer)
    };
    try_join_all(homes.iter().copied().map(name)).await
}

async fn read(holders: &Arc<Holders>, cap: CapId, homes: &[HostId], reads: &mut JoinSet<()>) {
    let dice = &holders.dice;
    loop {
        while reads.try_join_next().is_some() {}
        let home = holders.net.endpoint(homes[dice.scale(homes.len() as u64) as usize - 1]);
        for _ in 0..(dice.scale(8) as usize).min(READS_IN_FLIGHT - reads.len()) {
            let (holders, home) = (holders.clone(), home.clone());
            reads.spawn(async move { drop(holders.read(cap, Some(&home)).await) });
        }
        sleep(Duration::from_millis(1) + dice.wait(8)).await;
    }
}

/// The homes may not hear the leader meanwhile, and one other grantor may not either. That one then
/// learns of the revocation only from its rounds.
async fn revoke_unheard(holders: &Holders, cap: CapId, homes: &[HostId]) {
    let Holders { cast, admin, net, dice, .. } = holders;
    let members = admin.group().roster().members;
    let members = cast.grantors.iter().copied().filter(|it| members.contains(&net.endpoint(*it)));
    let leader = holders.checker.lock().leader;
    let laggard = dice.pick_from(members.filter(|it| *it != leader)).filter(|_| dice.one_in(2));
    let deaf = homes.iter().copied().filter(|_| !dice.one_in(4)).chain(laggard);
    let cuts = Vec::from_iter(deaf.map(|host| Trouble::Cut(leader, host)));
    cuts.iter().for_each(|cut| net.begin(*cut));
    let heal = async {
        sleep(AFTERMATH).await;
        cuts.iter().for_each(|cut| net.end(*cut));
    };
    tokio::join!(biased; holders.revoke(cap), heal);
}
