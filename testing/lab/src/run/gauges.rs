//! Measures what a refill is made of while the load runs: the round trip from serving peers to the
//! leader, and a durable write on each grantor's disk.
//!
//! The gauges have threads of their own, so that they do not queue behind the agents. They leave out
//! whatever they measure during one of the lab's faults.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use countdown_check::record::Office;
use countdown_check::{Micros, SECOND};
use countdown_model::Release;
use countdown_model::group::{FromGrantor, Hello, ToGrantor};
use countdown_wire::{Connection, Network};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::layout::Duty;
use super::part::Part;
use crate::net::roll::{Tally, Teller};

/// The pause between one gauge's measurements.
const PAUSE: Duration = Duration::from_millis(40);
/// The leader is pinged from the places of at most this many serving peers. Each costs it about 70
/// packets a second.
const MAX_PINGERS: usize = 4;
/// After this long without an answer, a pinger tries the next grantor.
const ANSWER_LIMIT: Duration = Duration::from_secs(1);
/// How often each grantor is asked for its term.
const ROUND: Duration = Duration::from_millis(250);
/// The size of a small entry's write.
const PAGE: [u8; 4096] = [1; 4096];

impl Part {
    /// Starts this part's gauges. They stop at the end of the load.
    pub fn start_gauges(&'static self) -> Result<()> {
        let serves =
            |node: &usize| matches!(self.layout.places[*node].duty, Duty::Process | Duty::Inline);
        let peers: Vec<usize> = (0..self.nodes.len()).filter(serves).collect();
        let chosen = peers.iter().copied().step_by(peers.len().div_ceil(MAX_PINGERS).max(1));
        let own = chosen.filter(|node| self.owns(*node));
        let pingers: Vec<_> = own.map(|node| self.ping_leader(node)).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        thread::spawn(move || runtime.block_on(join_all(pingers)));

        for (&grantor, daemon) in self.daemons.range(..self.layout.grantors) {
            self.spawn(self.watch_office(grantor));
            let gauge = move || {
                let outcome = self.time_syncs(grantor).context("cannot time a durable write");
                outcome.unwrap_or_else(|error| self.fail(error));
            };
            match daemon.disk.get() {
                Some(disk) => disk.run(move || thread::spawn(gauge)),
                None => thread::spawn(gauge),
            };
        }
        Ok(())
    }

    /// Tells the roll's keeper of each second of the load.
    pub async fn report_progress(&self) -> Result<()> {
        let teller = Teller::new(self.layout.roll)?;
        for second in 1..=self.plan.duration.div_ceil(SECOND) {
            self.clock().sleep_until(second * SECOND).await;
            let mut tally = Tally { leader: self.leader.lock().take(), ..Tally::default() };
            self.readers.lock().iter().for_each(|reader| tally.merge(&reader.take_tally()));
            teller.tell(second, tally);
        }
        Ok(())
    }

    /// Records a grantor's term and mergers whenever they change.
    async fn watch_office(&self, grantor: usize) -> Result<()> {
        self.clock().sleep_until(0).await;
        let mut last = None;
        while self.now() < self.plan.duration {
            let status = timeout(ANSWER_LIMIT, self.admin.status_of(&self.roster.members[grantor]));
            if let Ok(Ok(status)) = status.await {
                let (term, mergers) = (status.term, status.mergers.len() as u32);
                if last.replace((term, mergers)) != Some((term, mergers)) {
                    let office = Office { at: self.now(), grantor: grantor as u32, term, mergers };
                    self.record.lock().offices.push(office);
                }
            }
            sleep(ROUND).await;
        }
        Ok(())
    }

    /// Overwrites a page beside the grantor's folder, as its log overwrites a prepared segment.
    fn time_syncs(&self, grantor: usize) -> io::Result<()> {
        let file = File::create(self.cast.folder(&format!("gauge.{grantor}")))?;
        while self.now() < self.plan.duration {
            let began = self.calm_now(grantor);
            file.write_all_at(&PAGE, 0)?;
            file.sync_data()?;
            if let Some(took) = self.calm_since(grantor, began) {
                self.record.lock().syncs.add(took, 1);
            }
            thread::sleep(PAUSE);
        }
        Ok(())
    }

    async fn ping_leader(&self, peer: usize) {
        // With the owner's key, so that the grantors cannot take it for the peer's own link.
        let network = self.network(peer, self.layout.owner());
        let members = (0..self.layout.grantors).cycle();
        for grantor in members.take_while(|_| self.now() < self.plan.duration) {
            // A grantor that is down or cut off is one more that does not lead.
            let _ = self.ping_while_it_leads(peer, &*network, grantor).await;
            sleep(PAUSE).await;
        }
    }

    async fn ping_while_it_leads(
        &self,
        peer: usize,
        network: &dyn Network,
        grantor: usize,
    ) -> io::Result<()> {
        let mut connection =
            timeout(ANSWER_LIMIT, network.dial(&self.roster.members[grantor])).await??;
        connection.writer.push(&Hello::Device {
            group: self.roster.group,
            seen: 0,
            release: Release::THIS,
        })?;
        // The first answer also waits for the welcome.
        let mut began = None;
        while self.now() < self.plan.duration
            && timeout(ANSWER_LIMIT, leads(&mut connection)).await??
        {
            *self.leader.lock() = Some(grantor);
            if let Some(took) = self.calm_since(peer, began) {
                self.record.lock().round_trips.add(took, 1);
            }
            sleep(PAUSE).await;
            began = self.calm_now(peer);
        }
        Ok(())
    }

    /// The time, unless it is in the warm-up, or a fault is in force on `node` or a grantor.
    fn calm_now(&self, node: usize) -> Option<Micros> {
        let mut involved = (0..self.layout.grantors).chain([node]);
        let calm = involved.all(|node| self.nodes[node].faults.load(Relaxed) == 0);
        Some(self.now()).filter(|now| calm && *now >= self.plan.warmup.max(1))
    }

    fn calm_since(&self, node: usize, began: Option<Micros>) -> Option<Micros> {
        Some(self.calm_now(node)? - began?)
    }
}

/// Pings a grantor, and returns whether it says that it leads.
async fn leads(connection: &mut Connection) -> io::Result<bool> {
    connection.writer.send(&ToGrantor::Ping).await?;
    loop {
        if let FromGrantor::Pong { leader, .. } = connection.reader.message().await? {
            return Ok(leader.is_some_and(|leader| leader.device == connection.remote));
        }
    }
}
