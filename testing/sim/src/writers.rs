//! Writers during the storm. The receiver needs a real disk, so a stand-in takes its place at every
//! peer: it holds the peer's permit for as long as a disk might take, and then spends it or puts it back.

use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Client, RawPeer};
use countdown_model::command::Issue;
use countdown_model::delivery::{FromReceiver, ToReceiver};
use countdown_model::read::{FromPeer, ToPeer};
use countdown_model::writing::Rights;
use countdown_model::{CapId, Refusal, Scope};
use countdown_peer::{Peer, Writer};
use countdown_wire::{Connection, Group, Network};
use futures::future::{join, join_all};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::checker::Cap;
use crate::holders::{Holders, name, share};
use crate::net::{HostId, Kind, PeerRun};
use crate::reckoning::eventually;
use crate::sweep::storms;
use crate::versions::Names;
use crate::{Checked, ensure, traffic};

/// Time enough to spend a few allowances.
const AFTERMATH: Duration = Duration::from_millis(300);
/// A writer dials again if a burst takes longer.
const PATIENCE: Duration = Duration::from_secs(2);
const HOLDER: usize = 0;

#[test]
fn writers_keep_every_promise_through_a_storm() {
    let tally = storms(|world| {
        let holders = world.set_up()?;
        for machine in &mut world.machines {
            let (holders, host) = (holders.clone(), machine.host);
            machine.on_start = Arc::new(move |peer| stand_in_at(peer, host, holders.clone()));
        }
        world.perform("the receivers' appointment", appoint_receivers(holders.clone()))?;
        let both = join(traffic::run(holders.clone(), world.near), run(holders.clone()));
        world.play_with(holders.clone(), async { _ = both.await })?;
        world.perform("a count to be written to its end", use_up_a_count(holders))
    });
    for event in ["writes: landed", "writes: landed after a revocation", "writes: exhausted"] {
        assert!(tally.events.get(event).is_some_and(|&times| times > 0), "no {event}");
    }
}

/// Dials with the key of `host`. The checker learns of writes from the stand-in, not from the wire.
fn port_as(holders: &Holders, host: HostId) -> Arc<dyn Network> {
    let net = &holders.net;
    net.port(net.add_host(Kind::Unwatched, net.endpoint(host).device))
}

/// Each full mirror receives a folder of its own, so a writer's window is shared among them.
async fn appoint_receivers(holders: Arc<Holders>) -> Checked {
    for peer in receivers(&holders) {
        eventually(|| holders.admin.change_owners(share(), vec![name(peer)], Vec::new())).await?;
        let owner =
            Client::new(Group::new(port_as(&holders, peer), holders.admin.group().roster()));
        eventually(|| owner.receive(share(), Scope::parse([name(peer).as_str()]).ok())).await?;
    }
    Ok(())
}

fn receivers(holders: &Holders) -> Vec<HostId> {
    holders.cast.peers.iter().copied().filter(|it| !holders.cast.caches.contains(it)).collect()
}

fn stand_in_at(peer: &Peer, host: HostId, holders: Arc<Holders>) {
    let run = holders.net.run_of(host);
    peer.receive_with(Box::new(move |connection, writer| {
        Box::pin(receive(holders.clone(), run, connection, Arc::new(writer)))
    }));
}

/// As at a real receiver, an operation goes on if its writer hangs up.
async fn receive(holders: Arc<Holders>, run: PeerRun, mut link: Connection, writer: Arc<Writer>) {
    link.writer
        .send(&FromPeer::Served { id: 0, units: Default::default(), waits: Default::default() })
        .await
        .ok();
    let (replies, mut queue) = mpsc::unbounded_channel();
    let listening = async {
        while let Ok(ToReceiver::Commit { id, .. }) = link.reader.message().await {
            let (holders, writer, replies) = (holders.clone(), writer.clone(), replies.clone());
            tokio::spawn(async move {
                replies.send(match operate(&holders, run, &writer).await {
                    Ok(is_new) => {
                        FromReceiver::Committed { id, unchanged: (!is_new).into(), deleted: 0 }
                    }
                    Err(refusal) => FromReceiver::Refused { id, refusal },
                })
            });
        }
    };
    let replying = async {
        while let Some(reply) = queue.recv().await {
            link.writer.send(&reply).await.ok();
        }
    };
    tokio::select! {
        biased;
        () = listening => {}
        () = replying => {}
    }
}

/// Returns whether it has had an effect. In the storm the disk sometimes fails.
async fn operate(holders: &Holders, run: PeerRun, writer: &Writer) -> Result<bool, Refusal> {
    holders.checker.lock().requests(writer.cap, run).on_sent(1);
    let permit = writer.permit().await?;
    sleep(holders.dice.wait(20)).await;
    if !holders.is_calm() && holders.dice.one_in(16) {
        return Ok(false);
    }
    let mut checker = holders.checker.lock();
    checker.requests(writer.cap, run).on_served();
    checker.on_reply_begun(writer.cap);
    checker.on_reply_left(writer.cap);
    let is_late = checker.is_revoked(writer.cap);
    checker.tally.count("writes: landed", 1);
    checker.tally.count("writes: landed after a revocation", is_late.into());
    drop(checker);
    permit.spend();
    Ok(true)
}

async fn run(holders: Arc<Holders>) {
    let network = port_as(&holders, holders.cast.holders[HOLDER]);
    while !holders.is_calm() {
        let verdict = job(&holders, &*network).await;
        holders.checker.lock().record(verdict);
    }
}

/// Writes at one receiver or at all, until a while after its revocation.
async fn job(holders: &Holders, network: &dyn Network) -> Checked {
    let Holders { admin, dice, checker, .. } = holders;
    let Ok((cap, named)) = grant(holders, dice.pick(&[1, 65, EDITS, 100_000])).await else {
        sleep(AFTERMATH).await;
        return Ok(());
    };
    let all = receivers(holders);
    let peers = if dice.one_in(2) { vec![dice.pick(&all)] } else { all };
    let lane = async |peer| loop {
        let (_, refusal) = write(holders, network, cap, peer).await;
        checker.lock().tally.count("writes: exhausted", (refusal == Refusal::Exhausted).into());
        checker.lock().on_refused(cap, &refusal);
        sleep(Duration::from_millis(1) + dice.wait(100)).await;
    };
    let revocation = async {
        sleep(dice.wait(3_000)).await;
        checker.lock().cap(cap).doomed = true;
        let receipt = eventually(|| holders.command(None, admin.revoke(named))).await?;
        checker.lock().on_revoked(cap, receipt.outstanding);
        sleep(AFTERMATH).await;
        Ok(())
    };
    tokio::select! {
        biased;
        revoked = revocation => revoked,
        _ = join_all(peers.into_iter().map(&lane)) => unreachable!("a lane never ends"),
    }
}

/// A grant of so many writes is half of an edit capability.
const EDITS: u64 = 300;

/// It is not among the checker's `issued`, so no reader picks it. Also gives the id that revokes it.
async fn grant(holders: &Holders, writes: u64) -> Result<(CapId, CapId), Refusal> {
    let to = vec![name(holders.cast.holders[HOLDER])];
    let issue = Issue { to, reads: writes, scope: None, leaves: Some(1) };
    let (id, named) = if writes == EDITS {
        let reading = holders.admin.grant_edit(share(), issue, writes).await?[0];
        (holders.admin.half(reading, true).await?, reading)
    } else {
        let id = holders.admin.grant_writes(share(), Rights::Create, issue).await?[0];
        (id, id)
    };
    let names = Names { writes: true, ..Names::default() };
    let cap = Cap { holder: HOLDER, names, least: writes, most: writes, ..Cap::default() };
    holders.checker.lock().caps.insert(id, cap);
    Ok((id, named))
}

/// Sends bursts over one connection. Returns how many operations were confirmed, and what ended them.
async fn write(holders: &Holders, network: &dyn Network, cap: CapId, to: HostId) -> (u64, Refusal) {
    let (Holders { net, dice, checker, .. }, mut landed) = (holders, 0);
    let talk = async {
        let mut peer = timeout(PATIENCE, RawPeer::dial(network, &net.endpoint(to))).await??;
        checker.lock().requests(cap, net.run_of(to)).on_sent(1);
        peer.send(&ToPeer::Deliver { cap }).await?;
        let mut end = match timeout(PATIENCE, peer.next()).await??.0 {
            FromPeer::Closing(refusal) => Some(refusal),
            _ => None,
        };
        while end.is_none() {
            let burst = dice.scale(128);
            for id in 0..burst {
                peer.0.writer.push(&ToReceiver::Commit {
                    id,
                    changes: 1,
                    message: String::new(),
                    name: None,
                })?;
            }
            peer.0.writer.flush().await?;
            for _ in 0..burst {
                match timeout(PATIENCE, peer.0.reader.message()).await?? {
                    FromReceiver::Committed { unchanged, .. } => landed += 1 - unchanged,
                    FromReceiver::Refused { refusal, .. } => end = Some(refusal),
                    other => unreachable!("the stand-in never says {other:?}"),
                }
            }
        }
        std::io::Result::Ok(end)
    };
    let refusal = talk.await.ok().flatten().unwrap_or(Refusal::NoPeer);
    (landed, refusal)
}

async fn use_up_a_count(holders: Arc<Holders>) -> Checked {
    let network = port_as(&holders, holders.cast.holders[HOLDER]);
    let (count, peer) = (holders.dice.scale(1_000), holders.dice.pick(&receivers(&holders)));
    let (cap, _) = eventually(|| grant(&holders, count)).await?;
    let end = write(&holders, &*network, cap, peer).await;
    ensure!(end == (count, Refusal::Exhausted), "a count of {count} writes ended as {end:?}");
    Ok(())
}
