//! The control run: the same schedule against plain range servers, on the same machines and links.
//!
//! Nothing is counted, checked or proven, and nothing fails. What is left is the wait that the
//! machines and the network cause by themselves.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use countdown_check::Micros;
use countdown_check::plan::{DeviceIndex, PlannedRead};
use countdown_check::record::ControlWaits;
use countdown_model::CapId;
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::Operation;
use countdown_wire::Network;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

use super::layout::{Duty, listening_for};
use super::line::Line;
use super::part::Part;
use super::plain::{self, Files};
use super::stock;
use crate::host::clock::{Alarm, Clock};
use crate::host::process::Process;
use crate::net::addresses::vacated;

/// One device's connections to the range servers.
struct Fetcher {
    network: Arc<dyn Network>,
    lines: Mutex<BTreeMap<DeviceIndex, Line>>,
    next_id: AtomicU64,
    waits: Mutex<ControlWaits>,
}

/// Starts a range server in the place of each of the part's peers, which must have stopped. A peer
/// that was a process is replaced by one, with as many threads. Returns those processes.
pub async fn listen(part: &'static Part) -> Result<Vec<Process>> {
    part.map.fabric.heal_everything();
    let folder = stock::common_folder(part);
    let (files, mut processes) = (Arc::new(Files::new(folder.clone())), Vec::new());
    for &node in part.daemons.keys() {
        let Some(device) = part.layout.device_at(node) else { continue };
        let place = &part.layout.places[node];
        let address = listening_for(place.address);
        vacated(address).await;
        if place.duty == Duty::Process {
            let threads = part.plan.device_group(device).cores;
            let seed = part.plan.scenario.seed;
            processes.push(plain::launch(seed, &place.name, address, &folder, threads)?.start()?);
        } else {
            let listener = part.network(node, node).listen(&address.to_string()).await?;
            tokio::spawn(plain::accept(listener, files.clone()));
        }
    }
    try_join_all(processes.iter_mut().map(|process| process.expect("serving"))).await?;
    Ok(processes)
}

/// Plays the part's agents, and returns their waits after the warm-up.
pub async fn read(part: &'static Part, clock: Clock, until: Micros) -> Result<ControlWaits> {
    let (mut fetchers, mut agents, open) = (BTreeMap::new(), Vec::new(), TaskTracker::new());
    for agent in part.agents() {
        let node = part.layout.device(part.plan.agents[agent as usize].device);
        let new = || Arc::new(Fetcher::new(part.network(node, node)));
        let (fetcher, open) = (fetchers.entry(node).or_insert_with(new).clone(), open.clone());
        agents.push(tokio::spawn(async move {
            let mut alarm = Alarm::new()?;
            let reads = part.plan.reads(agent).take_while(|read| read.at < until);
            for read in reads.filter(|read| !read.stray) {
                alarm.sleep_until(clock.instant(read.at)).await?;
                open.spawn(fetcher.clone().fetch(part, clock, agent, read));
            }
            io::Result::Ok(())
        }));
    }
    try_join_all(agents).await?.into_iter().collect::<io::Result<()>>()?;
    open.close();
    open.wait().await;
    let mut waits = ControlWaits::default();
    fetchers.values().for_each(|fetcher| waits.merge(&fetcher.waits.lock()));
    waits.until = until;
    Ok(waits)
}

impl Fetcher {
    fn new(network: Arc<dyn Network>) -> Self {
        Self {
            network,
            lines: Mutex::default(),
            next_id: AtomicU64::new(0),
            waits: Mutex::default(),
        }
    }

    async fn fetch(self: Arc<Self>, part: &Part, clock: Clock, agent: u32, read: PlannedRead) {
        let holders = &part.plan.shot_of(read.file).holders;
        let peer = read.peer.unwrap_or(holders[agent as usize % holders.len()]);
        let open = || {
            let endpoint = part.nodes[part.layout.device(peer)].endpoint.clone();
            Line::open(self.network.clone(), endpoint, async {})
        };
        let line = self.lines.lock().entry(peer).or_insert_with(open).clone();
        let pieces = (0..read.length).step_by(OPERATION_BYTES as usize).map(|skip| {
            let path = part.plan.files[read.file as usize].path.clone();
            let (offset, length) = (read.offset + u64::from(skip), read.length - skip);
            let length = length.min(OPERATION_BYTES);
            let operation = Operation::Read { path, offset, length, known_entry: true };
            line.ask(self.next_id.fetch_add(1, Relaxed), CapId::default(), operation)
        });
        let give_up = clock.instant(read.at + part.plan.give_up);
        let replies =
            tokio::time::timeout_at(give_up.into(), join_all(pieces.collect::<Vec<_>>())).await;
        if read.at >= part.plan.warmup {
            let served = replies.is_ok_and(|replies| replies.iter().all(Result::is_ok));
            let wait = served.then(|| clock.now().saturating_sub(read.at));
            self.waits.lock().add(agent, &read, wait);
        }
    }
}
