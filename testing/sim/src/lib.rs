//! Deterministic simulation of a whole Countdown cluster.
//!
//! The production grantor, peer, group link and client run on one thread, each process on a paused
//! tokio runtime of its own, over a simulated network and simulated disks. A seed decides the
//! cluster, the traffic and every fault, so a run that fails does so again.
//!
//! A run has three acts: a storm of faults under traffic (`faults`, `traffic`), during which
//! `checker` watches every reply and `history` every replica;
//! then every fault is mended; then `reckoning` demands that the
//! cluster works and that every unit is accounted for and can be spent.

mod advances;
mod caches;
mod checker;
#[cfg(test)]
mod crashes;
mod dice;
#[cfg(test)]
mod farm;
mod faults;
mod history;
mod holders;
mod liar;
mod machine;
mod net;
mod operator;
mod process;
#[cfg(test)]
mod publishers;
mod reckoning;
mod requests;
mod roaming;
mod shown;
mod slices;
#[cfg(test)]
mod stories;
mod sweep;
#[cfg(test)]
mod teams;
mod traffic;
mod versions;
mod world;
#[cfg(test)]
mod writers;

use std::collections::BTreeMap;

pub use faults::Fault;
pub use sweep::{Sweep, sweep};
use world::World;

/// What one seed did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The first thing that went wrong, if anything did.
    pub failure: Option<String>,
    /// A hash of every byte sent, with its time and its connection.
    pub trace: u64,
    /// What happened, in figures.
    pub tally: Tally,
}

/// Counts that show what a run exercised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Faults that took effect. One that lasts counts once, however many frames it touches.
    pub faults: BTreeMap<Fault, u64>,
    /// Everything else, by name.
    pub events: BTreeMap<&'static str, u64>,
    /// The most operations that one leaf got after its revocation was acknowledged.
    pub worst_leak: u64,
}

/// Simulates one seed.
pub fn run(seed: u64) -> Run {
    let mut world = World::new(seed);
    // Not in the stories, each of which is of one site.
    if seed % 17 < 5 {
        world.net.claim_sites(seed);
    }
    if seed % 19 < 6 {
        world.machines.iter().filter_map(|it| it.grantor()).for_each(|it| it.drive.die_at_once());
    }
    let failure = process::catching_panics(|| world.play()).err();
    let failure = failure.map(|failure| format!("at {} ms: {failure}", world.now));
    let tally = world.checker.lock().tally.clone();
    Run { failure, trace: world.net.trace(), tally }
}

impl Tally {
    /// The number of faults of all kinds.
    pub fn total_faults(&self) -> u64 {
        self.faults.values().sum()
    }

    fn count(&mut self, event: &'static str, times: u64) {
        *self.events.entry(event).or_default() += times;
    }

    fn merge(&mut self, other: Self) {
        for (fault, times) in other.faults {
            *self.faults.entry(fault).or_default() += times;
        }
        other.events.into_iter().for_each(|(event, times)| self.count(event, times));
        self.worst_leak = self.worst_leak.max(other.worst_leak);
    }
}

/// A broken promise or a lack of progress, in words.
type Checked<T = ()> = Result<T, String>;

/// Returns a failed [`Checked`] unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($failure:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($failure)+));
        }
    };
}
use ensure;
