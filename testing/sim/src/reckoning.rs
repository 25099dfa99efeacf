//! After the storm: the cluster must work, and every unit must be accounted for and spendable.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use countdown_grantor::Grantor;
use countdown_ledger::Ledger;
use countdown_model::group::Endpoint;
use countdown_model::query::{CapState, CapView};
use countdown_model::{CapId, Outcome, Refusal};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::holders::Holders;
use crate::machine::{Enlistment, Machine};
use crate::world::World;
use crate::{Checked, caches, ensure, versions};

const POLL: Duration = Duration::from_millis(100);
/// Promise 4's figure, which with no fault in play every refill must meet.
const REFILL_LIMIT: Duration = Duration::from_millis(200);
/// How long a few units rest at a source after a mirror's last fetch from it, and a second to give
/// them back.
const FETCH_REST_MS: u64 = 61_000;
/// How long a grantor tries to get a command into the log, whether or not its caller still waits.
pub const CALL_LIMIT: Duration = Duration::from_secs(5);
const READS_AT_ONCE: usize = 24;

impl World {
    pub fn reckon(&mut self, holders: &Arc<Holders>) -> Checked {
        let members = self.grantors(Enlistment::Member).map(|index| self.machines[index].host);
        let members: Vec<_> = members.collect();
        self.perform("the roster to name the members", roster(holders.clone(), members.clone()))?;
        let admin = holders.clone();
        self.perform(
            "the liar's removal",
            async move { eventually(|| admin.remove_liar()).await },
        )?;
        let at_work = |machine: &Machine| machine.inspect(|g| g.status().trouble.is_none());
        self.wait_until("every grantor to recover", |world| {
            members.iter().all(|&host| at_work(world.machine_at(host)) == Some(true))
        })?;
        self.bury_copies()?;
        self.wait_until("every peer to serve", |world| {
            holders.cast.peers.iter().all(|&host| world.machine_at(host).is_serving())
        })?;
        if !holders.cast.caches.is_empty() {
            self.perform("the caches to be appointed", caches::appoint_all(holders.clone()))?;
        }
        let sweeps_ended = |world: &Self| {
            members.iter().all(|&host| world.holds(host, |ledger| ledger.sweeps() == 0))
        };
        if self.sweeps_end_unprompted {
            self.wait_until("every revocation to end by itself", sweeps_ended)?;
        }
        self.perform("reads from every peer", probe(holders.clone()))?;
        if holders.cast.publishes {
            self.perform("followers to hear of versions", versions::probe(holders.clone()))?;
        }
        self.wait_until("every revocation to end", sweeps_ended)?;
        self.perform("idle units to come back", settle(holders.clone()))?;
        self.perform("every unit to be spent", drain(holders.clone()))?;
        let rested = self.now + FETCH_REST_MS;
        self.wait_until("readers' lines to close", |world| {
            world.holds(members[0], |ledger| ledger.readers_lines() == 0)
        })?;
        let all_closed = |world: &Self| world.holds(members[0], |it| it.totals().lines == 0);
        self.wait_until("fetches' units to rest", |it| all_closed(it) || it.now >= rested)?;
        ensure!(all_closed(self), "a line for fetching is open after its rest");
        self.compare_replicas(&members)
    }

    /// Whether the grantor on `host` has a ledger, and `is_so` of it.
    fn holds(&self, host: usize, is_so: impl Fn(&Ledger) -> bool) -> bool {
        let look = |grantor: &Grantor| grantor.ledger().is_some_and(|(_, ledger)| is_so(&ledger));
        self.machine_at(host).inspect(look) == Some(true)
    }

    /// What a dead copy held stays in the window until a new run on its machine proves it dead.
    fn bury_copies(&mut self) -> Checked {
        for index in 0..self.machines.len() {
            let copy = &self.machines[index];
            let Some(original) = copy.copy_of().filter(|_| copy.starts > 0) else { continue };
            let stopped = |world: &mut Self, index: usize| {
                world.machines[index].stop();
                world.wait_until("a peer to stop", |world| !world.machines[index].is_up())
            };
            stopped(self, index)?;
            stopped(self, original)?;
            self.machines[original].start_at = None;
            while !self.machines[index].is_serving() {
                self.machines[index].start();
                let decided = |machine: &Machine| machine.is_serving() || !machine.is_up();
                self.wait_until("a copy to start", |world| decided(&world.machines[index]))?;
            }
            stopped(self, index)?;
            self.machines[original].start();
        }
        Ok(())
    }

    fn compare_replicas(&mut self, members: &[usize]) -> Checked {
        let applied = |world: &Self, host| world.machine_at(host).inspect(|g| g.status().applied);
        self.wait_until("the replicas to reach one position", |world| {
            members.iter().all(|&host| applied(world, host) == applied(world, members[0]))
        })?;
        let mut copies = Vec::new();
        for &host in members {
            let ledger = self.machine_at(host).inspect(|grantor| grantor.ledger()).flatten();
            let (_, ledger) = ledger.ok_or(format!("host-{host} has no ledger"))?;
            ledger.check().map_err(|fault| format!("the ledger of host-{host}: {fault}"))?;
            let mut bytes = Vec::new();
            ledger.write_to(&mut bytes).map_err(|error| error.to_string())?;
            copies.push(bytes);
        }
        ensure!(copies.iter().all(|copy| *copy == copies[0]), "the replicas' ledgers differ");
        Ok(())
    }
}

/// Waits until the group answers, and names the members that the acknowledged changes have left.
async fn roster(holders: Arc<Holders>, members: Vec<usize>) -> Checked {
    let expected: BTreeSet<_> = members.iter().map(|&host| holders.net.endpoint(host)).collect();
    loop {
        eventually(|| holders.admin.myself()).await?;
        if BTreeSet::from_iter(holders.admin.group().roster().members) == expected {
            return Ok(());
        }
        sleep(POLL).await;
    }
}

/// Every holder reads a new capability from every peer: at first it may have to find out that a
/// connection is dead, and then it must be quick. Last it reads wherever its client chooses.
async fn probe(holders: Arc<Holders>) -> Checked {
    let holders = &*holders;
    let peers: Vec<_> = holders.cast.peers.iter().map(|&host| holders.net.endpoint(host)).collect();
    let peers = &peers;
    let probes = (0..holders.clients.len()).map(|holder| async move {
        if holders.checker.lock().suspects.get(&holder).is_some_and(|it| it.asked > it.answered) {
            sleep(CALL_LIMIT).await;
        }
        let first = eventually(|| holders.grant(holder, 100)).await?;
        try_join_all(peers.iter().map(|peer| eventually(move || holders.read(first, Some(peer)))))
            .await?;
        let second = holders.grant(holder, 10).await.map_err(calm_refusal)?;
        let asked = Instant::now();
        let reads = peers.iter().map(|peer| holders.read(second, Some(peer)));
        try_join_all(reads).await.map_err(calm_refusal)?;
        let wait = asked.elapsed();
        ensure!(wait <= REFILL_LIMIT, "promise 4: a refill took {wait:?} with nothing wrong");
        eventually(|| holders.read(second, None)).await
    });
    try_join_all(probes).await.map(drop)
}

/// Waits until peers hold nothing, and returns every capability as it then stands.
async fn settle(holders: Arc<Holders>) -> Checked<Vec<CapView>> {
    let mut roots = holders.checker.lock().caps.clone();
    roots.retain(|_, cap| cap.parent.is_none());
    loop {
        let trees = try_join_all(roots.keys().map(|&root| holders.audit(root))).await;
        let rows = trees.map_err(calm_refusal)?.concat();
        match rows.iter().find(|row| row.subtree_outstanding > 0) {
            Some(row) => tracing::info!(?row, "units are still out"),
            None => return Ok(rows),
        }
        sleep(POLL).await;
    }
}

/// Reads each live capability from one peer, any one, until it is used up.
async fn drain(holders: Arc<Holders>) -> Checked {
    let known = holders.checker.lock().caps.clone();
    let is_live = |row: &&CapView| row.state != CapState::Revoked;
    // Children whose delegation was never answered have no reader. Their units go back.
    for row in settle(holders.clone()).await?.iter().filter(is_live) {
        if !known.contains_key(&row.id) {
            holders.admin.revoke(row.id).await.map_err(calm_refusal)?;
        }
    }
    let before = settle(holders.clone()).await?;
    let readers = before.iter().filter(is_live).flat_map(|row| {
        let peer = holders.net.endpoint(holders.dice.pick(&holders.cast.peers));
        std::iter::repeat_n((row.id, peer), READS_AT_ONCE.min(row.units.free as usize + 1))
    });
    try_join_all(readers.map(|(id, peer)| use_up(&holders, id, peer)).collect::<Vec<_>>()).await?;

    let after = settle(holders.clone()).await?;
    let mut checker = holders.checker.lock();
    for (row, earlier) in after.iter().zip(&before) {
        let (Some(then), Some(now)) = (known.get(&row.id), checker.caps.get(&row.id)) else {
            continue;
        };
        let (booked, served) = (row.units.served - earlier.units.served, now.drawn - then.drawn);
        ensure!(booked == served, "{served} operations were booked as {booked}: {row:?}");
        ensure!(row.units.forfeited == earlier.units.forfeited, "{row:?} lost units in the calm");
        ensure!(row.pooled || row.units.free == 0, "{row:?} has units that could not be spent");
        let forfeited = if row.pooled { 0 } else { row.units.forfeited };
        checker.tally.count("units forfeited", forfeited);
    }
    Ok(())
}

async fn use_up(holders: &Holders, id: CapId, peer: Endpoint) -> Checked {
    loop {
        match holders.read(id, Some(&peer)).await {
            Ok(()) => {}
            Err(Refusal::Exhausted) => return Ok(()),
            Err(refusal) => {
                return Err(format!("{id} at {}: {}", peer.address, calm_refusal(refusal)));
            }
        }
    }
}

/// Repeats a call for as long as it says "try later".
pub async fn eventually<T, F: Future<Output = Result<T, Refusal>>>(
    call: impl Fn() -> F,
) -> Checked<T> {
    loop {
        match call().await {
            Err(refusal) if refusal.outcome() == Outcome::Unavailable => sleep(POLL).await,
            result => return result.map_err(calm_refusal),
        }
    }
}

fn calm_refusal(refusal: Refusal) -> String {
    format!("refused with nothing wrong: {refusal}")
}
