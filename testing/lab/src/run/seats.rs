//! Gives cores to the processes that a scenario confines, and the rest to all others.
//!
//! With few cores for the servers, they are the limit and the lab is not, so an overload can be judged.

use std::num::NonZero;

use anyhow::{Context, Result};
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
}

impl Seats {
    /// `all` are the cores of a run on one machine. On many, every machine has its own already.
    pub fn new(plan: &Plan, all: Option<Cores>) -> Result<Self> {
        let Some(mut rest) = all else { return Ok(Self::default()) };
        let mut take = |count: Option<NonZero<u32>>| {
            let taken = count.map(|count| rest.split_off(count.get() as usize));
            taken.map(|it| it.context("own_cores leaves no core for the lab")).transpose()
        };
        let scenario = &plan.scenario;
        Ok(Self {
            grantors: take(scenario.grantors.own_cores)?,
            devices: scenario.devices.iter().map(|it| take(it.own_cores)).collect::<Result<_>>()?,
            agents: scenario.agents.iter().map(|it| take(it.own_cores)).collect::<Result<_>>()?,
            rest: Some(rest),
        })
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
