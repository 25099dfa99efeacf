//! Where the control run may send each read.

use std::collections::BTreeMap;

use super::{DeviceIndex, FileIndex, Plan, PlannedRead};
use crate::scenario::Plain;

/// Under [`Plain::Everywhere`], an agent chooses among this many servers. With only one, a slow link
/// or server would decide the tail, as `journal/the-briefs-load.md` shows.
const CHOICES: usize = 4;

/// The routes of a control run.
pub struct PlainRoutes<'a> {
    plan: &'a Plan,
    /// Both are empty but for [`Plain::Everywhere`]. Each server's files are in order of size.
    servers: Vec<DeviceIndex>,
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
        let files_of = |&server: &DeviceIndex| {
            let shots = plan.devices[server as usize].shots.iter();
            let mut files =
                Vec::from_iter(shots.flat_map(|shot| plan.shots[*shot as usize].files.clone()));
            files.sort_by_key(|file| plan.files[*file as usize].size);
            (server, files)
        };
        let servers = Vec::from_iter((0..plan.devices.len() as DeviceIndex).filter(is_server));
        Self { plan, files: servers.iter().map(files_of).collect(), servers }
    }

    /// The peer to ask, and for what. Of an agent's servers, it is the one with the fewest `open` reads.
    ///
    /// No server has room for every file, so under [`Plain::Everywhere`] it reads as many bytes from
    /// the file of its own that is nearest in size.
    pub fn route(
        &self,
        agent: u32,
        read: &PlannedRead,
        open: impl Fn(DeviceIndex) -> usize,
    ) -> (DeviceIndex, FileIndex, u64) {
        let holders = &self.plan.shot_of(read.file).holders;
        let holder = read.peer.unwrap_or(holders[agent as usize % holders.len()]);
        let size = |file: FileIndex| self.plan.files[file as usize].size;
        let stand_in = || {
            let (all, stride) = (self.servers.len(), (self.servers.len() / CHOICES).max(1));
            let own = (0..CHOICES).map(|turn| self.servers[(agent as usize + turn * stride) % all]);
            let server = own.min_by_key(|server| open(*server))?;
            let files = &self.files[&server];
            let nearest = files.partition_point(|file| size(*file) < size(read.file));
            let file = files[nearest.min(files.len() - 1)];
            Some((server, file, read.offset.min(size(file).checked_sub(read.length.into())?)))
        };
        let is_free = read.peer.is_none() && self.files.contains_key(&holder);
        is_free.then(stand_in).flatten().unwrap_or((holder, read.file, read.offset))
    }
}
