//! The runs of serving peers, and the stand-ins for runs of an older format.

use countdown_model::command::RunLocation;
use countdown_model::{DeviceId, RunId};
use countdown_tables::{DeviceRef, Slot};
use serde::{Deserialize, Serialize};

use crate::state::credit::Enrolment;

/// A run that has not ended. Its `RunId` is its serial in the table of runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub device: DeviceRef,
    pub location: RunLocation,
    /// It may settle its lines, but gets no more units.
    pub superseded: bool,
    /// The highest batch applied.
    pub sequence: u64,
    pub holding: u64,
    /// The leaf of each of its lines, by the line's `entry`.
    pub leaves: Vec<Option<Slot>>,
    pub vacant: Vec<u32>,
    pub enrolment: Enrolment,
}

impl Run {
    pub fn add_line(&mut self, leaf: Slot) -> u32 {
        let entry = self.vacant.pop().unwrap_or_else(|| {
            self.leaves.push(None);
            self.leaves.len() as u32 - 1
        });
        self.leaves[entry as usize] = Some(leaf);
        entry
    }

    pub fn remove_line(&mut self, entry: u32) {
        self.leaves[entry as usize] = None;
        self.vacant.push(entry);
    }

    pub fn may_hold_units(&self) -> bool {
        self.open_lines() > 0 || !self.enrolment.shares.is_empty()
    }

    pub fn open_lines(&self) -> usize {
        self.leaves.len() - self.vacant.len()
    }
}

/// An index of the runs that are not superseded. It is not stored, and a clone copies nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ServingRuns(pub(crate) imbl::OrdMap<RunId, DeviceId>);

impl ServingRuns {
    /// Whether `run` is serving, and is the device `key`'s.
    pub fn has(&self, key: DeviceId, run: RunId) -> bool {
        self.0.get(&run) == Some(&key)
    }
}

/// For each stand-in, the runs that may still be alive, with what each last said that it held.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StandIns(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<Slot, Vec<Run>>,
);

impl StandIns {
    pub fn contains(&self, run: Slot) -> bool {
        self.0.contains_key(&run)
    }

    /// What the runs of `device` last said that they held of these units.
    pub fn reported_by(&self, device: DeviceRef) -> u64 {
        self.0.values().flatten().filter(|run| run.device == device).map(|run| run.holding).sum()
    }
}
