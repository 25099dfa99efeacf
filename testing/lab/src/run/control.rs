//! The control run: the same schedule against plain range servers, on the same machines and links.
//!
//! Nothing is counted, checked or proven, and nothing fails. What is left is the wait that the
//! machines and the network cause by themselves.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use countdown_check::plan::{DeviceIndex, PlainRoutes, PlannedRead};
use countdown_check::record::ControlWaits;
use countdown_check::scenario::Plain;
use countdown_check::{Micros, Plan, SECOND};
use countdown_model::CapId;
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::Operation;
use countdown_wire::Network;
use futures::future::{join, join_all, try_join_all};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio_util::task::TaskTracker;

use super::layout::{Duty, listening_for};
use super::pace::Pace;
use super::part::Part;
use super::pipe::Pipe;
use super::plain::{self, Files};
use super::{slowing, stock};
use crate::host::clock::Clock;
use crate::host::process::Process;
use crate::net::addresses::vacated;

/// A run that begins within the schedule is not timed for this long, while its readers connect.
const RUN_UP: Micros = 2 * SECOND;

/// One control run.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub plain: Plain,
    pub played: Range<Micros>,
}

/// The range servers that are processes.
pub type Servers = Vec<(DeviceIndex, Process)>;

/// One device's connections to the range servers.
struct Fetcher {
    network: Arc<dyn Network>,
    plain: Plain,
    routes: Arc<PlainRoutes<'static>>,
    pipes: Mutex<BTreeMap<DeviceIndex, Pipe>>,
    next_id: AtomicU64,
    waits: Mutex<ControlWaits>,
}

/// Stops the part's peers, and starts a range server in the place of each. A peer that was a
/// process is replaced by one, with as many threads.
pub async fn listen(part: &'static Part) -> Result<Servers> {
    part.stop_daemons().await;
    part.map.fabric.heal_everything();
    let folder = stock::common_folder(part);
    if part.plan.scenario.pass.plain.contains(&Plain::Everywhere) {
        spawn_blocking(move || warm(&stock::common_folder(part))).await??;
    }
    let (files, mut processes) = (Arc::new(Files::new(folder.clone())), Vec::new());
    for &node in part.daemons.keys() {
        let Some(device) = part.layout.device_at(node) else { continue };
        let place = &part.layout.places[node];
        let address = listening_for(place.address);
        vacated(address).await;
        if place.duty == Duty::Process {
            let threads = part.plan.device_group(device).cores;
            let seed = part.plan.scenario.seed;
            let mut launch = plain::launch(seed, &place.name, address, &folder, threads)?;
            launch.cores = part.seats.of_device(&part.plan, device);
            processes.push((device, launch.start()?));
        } else {
            let listener = part.network(node, node).listen(&address.to_string()).await?;
            tokio::spawn(plain::accept(listener, files.clone()));
        }
    }
    try_join_all(processes.iter_mut().map(|(_, process)| process.expect("serving"))).await?;
    Ok(processes)
}

/// Brings the files into the page cache. The load has not read those that stand in for others.
fn warm(folder: &Path) -> io::Result<()> {
    let files = walkdir::WalkDir::new(folder).into_iter().flatten();
    files.filter(|entry| entry.file_type().is_file()).par_bridge().try_for_each(|entry| {
        io::copy(&mut BufReader::with_capacity(1 << 20, File::open(entry.path())?), &mut io::sink())
            .map(drop)
    })
}

/// Plays the part's agents, and slows its `servers` as it slowed the peers.
pub async fn play(
    part: &'static Part,
    servers: &Servers,
    run: &Run,
    clock: Clock,
) -> Result<ControlWaits> {
    let slowed = servers.iter().map(|(device, process)| {
        let stop = |stops| process.signal(if stops { Signal::STOP } else { Signal::CONT });
        slowing::play(&part.plan.devices[*device as usize].slow, clock, run.played.end, stop)
    });
    let (waits, slowed) = join(read(part, run, clock), try_join_all(slowed)).await;
    slowed?;
    waits
}

async fn read(part: &'static Part, run: &Run, clock: Clock) -> Result<ControlWaits> {
    let (mut fetchers, mut agents, open) = (BTreeMap::new(), Vec::new(), TaskTracker::new());
    let routes = Arc::new(PlainRoutes::new(&part.plan, run.plain));
    let Range { start, end } = run.played;
    let mut waits = ControlWaits::default();
    waits.timed = if start == 0 { 0 } else { start + RUN_UP }..end;
    for agent in part.agents() {
        let node = part.layout.device(part.plan.agents[agent as usize].device);
        let new = || Fetcher {
            network: part.network(node, node),
            plain: run.plain,
            routes: routes.clone(),
            pipes: Mutex::default(),
            next_id: AtomicU64::new(0),
            waits: Mutex::new(waits.clone()),
        };
        let fetcher = fetchers.entry(node).or_insert_with(|| Arc::new(new())).clone();
        let open = open.clone();
        agents.push(tokio::spawn(async move {
            let (mut pace, mut first) = (Pace::of(&part.plan, agent, clock)?, None);
            let reads = part.plan.reads(agent).take_while(|read| read.at < end);
            for read in reads.filter(|read| !read.stray) {
                if first.is_none_or(|(cap, _)| cap != read.cap) {
                    first = Some((read.cap, read.at));
                }
                if read.at < start {
                    continue;
                }
                let is_first_burst = first == Some((read.cap, read.at));
                let (fetcher, room) = (fetcher.clone(), pace.wait_for(&read).await?);
                open.spawn(async move {
                    let is_served = room.is_some() && fetcher.fetch(part, clock, agent, read).await;
                    let wait = is_served.then(|| clock.now().saturating_sub(read.at));
                    fetcher.record(&part.plan, agent, &read, wait, is_first_burst);
                });
            }
            io::Result::Ok(())
        }));
    }
    try_join_all(agents).await?.into_iter().collect::<io::Result<()>>()?;
    open.close();
    open.wait().await;
    fetchers.values().for_each(|fetcher| waits.merge(&fetcher.waits.lock()));
    Ok(waits)
}

impl Fetcher {
    /// Whether it was served in time.
    async fn fetch(&self, part: &Part, clock: Clock, agent: u32, read: PlannedRead) -> bool {
        let open_reads = |peer| self.pipes.lock().get(&peer).map_or(0, Pipe::open_reads);
        let (peer, file, offset) = self.routes.route(agent, &read, open_reads);
        let open = || {
            let endpoint = part.nodes[part.layout.device(peer)].endpoint.clone();
            Pipe::open(self.network.clone(), endpoint, async {})
        };
        let pipe = self.pipes.lock().entry(peer).or_insert_with(open).clone();
        let pieces = (0..read.length).step_by(OPERATION_BYTES as usize).map(|skip| {
            let path = part.plan.files[file as usize].path.clone();
            let (offset, length) = (offset + u64::from(skip), read.length - skip);
            let length = length.min(OPERATION_BYTES);
            let operation = Operation::Read { path, offset, length, known_entry: true };
            pipe.ask(self.next_id.fetch_add(1, Relaxed), CapId::default(), operation)
        });
        let give_up = clock.instant(read.at + part.plan.give_up);
        let replies =
            tokio::time::timeout_at(give_up.into(), join_all(pieces.collect::<Vec<_>>())).await;
        replies.is_ok_and(|replies| replies.iter().all(Result::is_ok))
    }

    fn record(
        &self,
        plan: &Plan,
        agent: u32,
        read: &PlannedRead,
        wait: Option<Micros>,
        is_first_burst: bool,
    ) {
        let mut waits = self.waits.lock();
        waits.add_to_periods((plan, self.plain), agent, read, wait);
        if read.at >= plan.warmup.max(waits.timed.start)
            && self.plain == plan.scenario.pass.plain[0]
        {
            waits.add(agent, read, wait);
            if !is_first_burst {
                waits.add_after_first_burst(read, wait);
            }
        }
    }
}
