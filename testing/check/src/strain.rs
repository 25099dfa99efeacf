//! How hard a whole machine worked, and whether its host starved it.

use serde::{Deserialize, Serialize};

/// A virtual machine is starved if its host takes more than this percentage of its time.
const STARVED_PCT: f64 = 15.0;

/// What a machine's kernel counted over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// Ticks of all its processors, and those in which they worked or were taken away.
    pub all: u64,
    pub busy: u64,
    pub stolen: u64,
    /// TCP segments and UDP datagrams, in and out together.
    pub packets: u64,
}

/// One machine's strain in each second of a run. It is measured only on many machines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strains {
    pub load: Vec<Strain>,
    pub control: Vec<Strain>,
}

impl Strain {
    /// The difference between two readings.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            all: self.all.saturating_sub(earlier.all),
            busy: self.busy.saturating_sub(earlier.busy),
            stolen: self.stolen.saturating_sub(earlier.stolen),
            packets: self.packets.saturating_sub(earlier.packets),
        }
    }

    /// The percentage of the time in `seconds` that `part` counts.
    pub(crate) fn percent(seconds: &[Self], part: fn(&Self) -> u64) -> f64 {
        let all: u64 = seconds.iter().map(|second| second.all).sum();
        100.0 * seconds.iter().map(part).sum::<u64>() as f64 / all.max(1) as f64
    }
}

impl Strains {
    /// In either run, so that the product and the plain servers are judged by the same readers.
    pub(crate) fn is_starved(&self) -> bool {
        [&self.load, &self.control]
            .iter()
            .any(|run| Strain::percent(run, |it| it.stolen) > STARVED_PCT)
    }
}
