//! What one machine saw of the share's versions, in a scenario that publishes them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Micros;
use crate::plan::CapIndex;

/// Small enough to go into a summary as it is. Versions count from 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// When each version was first sent to the group, and when that was acknowledged.
    pub published: BTreeMap<u64, (Micros, Option<Micros>)>,
    /// The lowest and the highest version that each capability of the plan delivered.
    pub delivered: BTreeMap<CapIndex, (u64, u64)>,
    /// When the last read that was delivered from each version was sent.
    pub last_read: BTreeMap<u64, Micros>,
    /// Reads that began in an earlier version than one which their client had already delivered.
    pub went_back: u64,
}

impl Versions {
    /// A read that was `sent` then has delivered bytes of the version `number`.
    pub fn on_delivered(&mut self, cap: CapIndex, number: u64, sent: Micros) {
        self.widen(cap, (number, number));
        self.read_until(number, sent);
    }

    /// The highest version that `cap` has delivered, or 0.
    pub fn latest(&self, cap: CapIndex) -> u64 {
        self.delivered.get(&cap).map_or(0, |(_, highest)| *highest)
    }

    /// Adds what another task of the same machine saw.
    pub fn absorb(&mut self, other: &Self) {
        self.published.extend(&other.published);
        other.delivered.iter().for_each(|(cap, range)| self.widen(*cap, *range));
        other.last_read.iter().for_each(|(number, sent)| self.read_until(*number, *sent));
        self.went_back += other.went_back;
    }

    fn widen(&mut self, cap: CapIndex, (low, high): (u64, u64)) {
        let (lowest, highest) = self.delivered.entry(cap).or_insert((low, high));
        (*lowest, *highest) = (low.min(*lowest), high.max(*highest));
    }

    fn read_until(&mut self, number: u64, sent: Micros) {
        let last = self.last_read.entry(number).or_default();
        *last = sent.max(*last);
    }
}
