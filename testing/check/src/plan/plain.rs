//! Where the control run sends each read.

use std::collections::BTreeMap;

use super::{DeviceIndex, FileIndex, Plan, PlannedRead};
use crate::scenario::Plain;

/// The routes of a control run.
pub struct PlainRoutes<'a> {
    plan: &'a Plan,
    /// For [`Plain::Everywhere`]: each agent's one server, and each server's files by size.
    homes: Vec<DeviceIndex>,
    files: BTreeMap<DeviceIndex, Vec<FileIndex>>,
}

impl<'a> PlainRoutes<'a> {
    /// A server is a device that holds files and is never offline.
    pub fn new(plan: &'a Plan, plain: Plain) -> Self {
        let is_server = |device: &DeviceIndex| {
            plain == Plain::Everywhere
                && !plan.devices[*device as usize].shots.is_empty()
                && plan.device_group(*device).online_s.is_none()
        };
        let files_of = |server: DeviceIndex| {
            let shots = plan.devices[server as usize].shots.iter();
            let mut files =
                Vec::from_iter(shots.flat_map(|shot| plan.shots[*shot as usize].files.clone()));
            files.sort_by_key(|file| plan.files[*file as usize].size);
            (server, files)
        };
        let servers = (0..plan.devices.len() as DeviceIndex).filter(is_server);
        let files: BTreeMap<_, _> = servers.map(files_of).collect();
        Self { plan, homes: deal(plan, files.keys().copied()), files }
    }

    /// The peer to ask, and for what.
    ///
    /// No server has room for every file, so under [`Plain::Everywhere`] the agent's server reads as
    /// many bytes from the file of its own that is nearest in size.
    pub fn route(&self, agent: u32, read: &PlannedRead) -> (DeviceIndex, FileIndex, u64) {
        let holders = &self.plan.shot_of(read.file).holders;
        let holder = read.peer.unwrap_or(holders[agent as usize % holders.len()]);
        let size = |file: FileIndex| self.plan.files[file as usize].size;
        let stand_in = || {
            let home = *self.homes.get(agent as usize)?;
            let files = &self.files[&home];
            let nearest = files.partition_point(|file| size(*file) < size(read.file));
            let file = files[nearest.min(files.len() - 1)];
            Some((home, file, read.offset.min(size(file).checked_sub(read.length.into())?)))
        };
        let is_free = read.peer.is_none() && self.files.contains_key(&holder);
        is_free.then(stand_in).flatten().unwrap_or((holder, read.file, read.offset))
    }
}

/// Gives each agent, the heaviest first, the server that is then least loaded for its speed.
fn deal(plan: &Plan, servers: impl Iterator<Item = DeviceIndex>) -> Vec<DeviceIndex> {
    /// What a read costs a server apart from its bytes, in KiB that cost as much.
    const READ_KIB: f64 = 16.0;
    let speed = |server: DeviceIndex| {
        let spells = plan.devices[server as usize].slow.iter().filter(|spell| spell.from == 0);
        spells.fold(1.0, |speed, spell| spell.factor.min(speed))
    };
    let mut loads = Vec::from_iter(servers.map(|server| (server, speed(server), 0.0)));
    let weight = |agent: u32| {
        let mix = &plan.agent_group(agent).read_kib;
        let kib = mix.iter().map(|(kib, share)| kib * share).sum::<f64>()
            / mix.iter().map(|(_, share)| share).sum::<f64>();
        (agent, plan.agents[agent as usize].reads as f64 * (READ_KIB + kib))
    };
    let mut agents = Vec::from_iter((0..plan.agents.len() as u32).map(weight));
    agents.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut homes = vec![0; agents.len()];
    for (agent, weight) in agents {
        let after = |(_, speed, load): &(DeviceIndex, f64, f64)| (load + weight) / speed;
        let least = loads.iter_mut().min_by(|a, b| after(a).total_cmp(&after(b)));
        let Some((server, _, load)) = least else { return Vec::new() };
        *load += weight;
        homes[agent as usize] = *server;
    }
    homes
}
