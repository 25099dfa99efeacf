//! Gives cores to the processes that a scenario confines, and the rest to all others.
//!
//! With few cores for the servers, they are the limit and the lab is not, so an overload can be judged.

use std::num::NonZero;

use countdown_check::Plan;
use countdown_check::plan::DeviceIndex;

use super::layout::Crew;
use crate::host::cores::Cores;

/// Whoever has no cores here keeps those of its parent.
#[derive(Default)]
pub struct Seats {
    pub grantors: Option<Cores>,
    /// By group.
    devices: Vec<Option<Cores>>,
    agents: Vec<Option<Cores>>,
    rest: Option<Cores>,
    pub are_too_few: bool,
}

impl Seats {
    /// `all` are the cores of a run on one machine. On many, every machine has its own already.
    /// If there are too few, nothing is confined.
    pub fn new(plan: &Plan, all: Option<Cores>) -> Self {
        let Some(mut rest) = all else { return Self::default() };
        let (scenario, mut are_too_few) = (&plan.scenario, false);
        let mut take = |count: Option<NonZero<u32>>| {
            let taken = rest.split_off(count?.get() as usize);
            are_too_few |= taken.is_none();
            taken
        };
        let seats = Self {
            grantors: take(scenario.grantors.own_cores),
            devices: scenario.devices.iter().map(|it| take(it.own_cores)).collect(),
            agents: scenario.agents.iter().map(|it| take(it.own_cores)).collect(),
            rest: Some(rest),
            are_too_few,
        };
        if are_too_few { Self { are_too_few, ..Self::default() } } else { seats }
    }

    pub fn of_device(&self, plan: &Plan, device: DeviceIndex) -> Option<Cores> {
        self.devices.get(plan.devices[device as usize].group)?.clone()
    }

    pub fn of_crew(&self, crew: Crew) -> Option<Cores> {
        self.own(crew).or_else(|| self.rest.clone())
    }

    pub fn own(&self, crew: Crew) -> Option<Cores> {
        let Crew::Group(group) = crew else { return None };
        self.agents.get(group)?.clone()
    }
}
