//! Machines, devices, files, and where each shot is kept.

use countdown_model::SharePath;

use super::{Device, DeviceIndex, File, Grantor, Machine, Plan, Shot, Spell};
use crate::random::{Random, Sizes, Weights};
use crate::scenario::{DeviceGroup, Length, Names, Size};
use crate::{Error, micros};

/// At full size, most bytes of files on one machine.
const MACHINE_BYTES: u64 = 7 << 30;

impl Plan {
    pub(super) fn draw_devices(&mut self) -> Result<(), Error> {
        let scenario = &self.scenario;
        let site = |name: &String| scenario.sites.iter().position(|site| site.name == *name);
        let mut machines = Vec::new();
        let mut machine = |fresh: bool, cores: u32| {
            if machines.is_empty() || fresh && scenario.size == Size::Full {
                machines.push(Machine { cores, bytes: 0 });
            }
            machines.len() as u32 - 1
        };
        for site in scenario.grantors.sites.iter().filter_map(site) {
            let machine = machine(true, scenario.grantors.cores.unwrap_or(1));
            self.grantors.push(Grantor { site, machine });
        }
        for (index, group) in scenario.devices.iter().enumerate() {
            let sites: Vec<usize> = group.site.0.iter().filter_map(site).collect();
            for number in 0..group.count {
                let name = format!("{}-{number}", group.name).parse();
                // A machine is at one site.
                let per_site = if scenario.size == Size::Full { group.per_machine } else { 1 };
                let device = Device {
                    name: name.map_err(|why| Error::at(format!("devices[{index}].name"), why))?,
                    group: index,
                    site: sites[(number / per_site) as usize % sites.len()],
                    machine: machine(number % group.per_machine == 0, group.cores),
                    shots: Vec::new(),
                    offline: self.draw_spells(group),
                    slow: Vec::new(),
                };
                self.devices.push(device);
            }
        }
        self.machines = machines;
        Ok(())
    }

    /// The offline spells of the next device.
    fn draw_spells(&self, group: &DeviceGroup) -> Vec<Spell> {
        let (Some(online), Some(offline)) = (group.online_s, group.offline_s) else {
            return Vec::new();
        };
        let mut random = Random::new(self.scenario.seed, "spells", self.devices.len() as u64);
        let mut now = 0;
        let spells = std::iter::repeat_with(|| {
            let from = now + micros(random.exponential(online));
            now = from + micros(random.exponential(offline));
            Spell { from, to: now, crash: random.below(5) == 0 }
        });
        spells.take_while(|spell| spell.from < self.duration).collect()
    }

    /// The devices of these groups.
    pub(super) fn devices_in(&self, groups: &Names) -> Vec<DeviceIndex> {
        let all = 0..self.devices.len() as DeviceIndex;
        all.filter(|device| groups.has(&self.device_group(*device).name)).collect()
    }

    pub(super) fn draw_files(&mut self) -> Result<(), Error> {
        for (index, set) in self.scenario.files.clone().iter().enumerate() {
            let place = format!("files[{index}]");
            let path = |text: String| SharePath::canonical(&text).map_err(|e| Error::at(&place, e));
            let mut random = Random::new(self.scenario.seed, "files", index as u64);
            let sizes = Sizes::new(&set.size_kib);
            let mut stores = self.devices_in(&set.on);
            random.shuffle(&mut stores);
            let weights = Weights::zipf(0..stores.len() as u32, set.place_skew);
            let mut most = 0;
            for rank in 0..set.shots {
                let (shot, first) = (self.shots.len() as u32, self.files.len() as u32);
                let folder = format!("{}/sh{rank:05}", set.name);
                for number in 0..set.per_shot {
                    let path = path(format!("{folder}/f{number:05}.bin"))?;
                    self.files.push(File { path, shot, size: sizes.draw(&mut random) });
                }
                let bytes: u64 = self.files[first as usize..].iter().map(|file| file.size).sum();
                let is_hot = rank < set.hot_shots.unwrap_or(set.shots.div_ceil(50));
                let wanted = match (set.hot_copies.filter(|_| is_hot), set.copies) {
                    (Some(copies), _) | (None, Length::Single(copies)) => copies,
                    (None, Length::Range(range)) => random.within(range),
                };
                most = most.max(wanted as usize);
                let copies = (wanted as usize).min(stores.len());
                let drawn = weights.draw_distinct(copies, &mut random, |at| {
                    let device = &mut self.devices[stores[at] as usize];
                    let stored = &mut self.machines[device.machine as usize].bytes;
                    let fits =
                        self.scenario.size == Size::Small || *stored + bytes <= MACHINE_BYTES;
                    if fits {
                        *stored += bytes;
                        device.shots.push(shot);
                    }
                    fits
                });
                if drawn.len() < copies {
                    return Err(Error::at(&place, "the copies do not fit in 7 GiB a machine"));
                }
                let holders: Vec<DeviceIndex> = drawn.into_iter().map(|at| stores[at]).collect();
                let (files, keeper) = (first..first + set.per_shot, holders[0]);
                self.shots.push(Shot {
                    path: path(folder)?,
                    set: index,
                    rank,
                    files,
                    holders,
                    keeper,
                });
            }
            if most > stores.len() {
                self.unplayable
                    .push(format!("{place} asks for more copies than there are devices"));
            }
        }
        Ok(())
    }
}
