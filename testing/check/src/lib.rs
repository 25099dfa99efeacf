//! Plans a run of Countdown and judges it. No sockets, processes or clocks.
//!
//! A [`Scenario`] is parsed from a file. A [`Plan`] is everything drawn from its seed. The runner
//! plays the plan and fills a [`Record`] on each machine. Each machine reduces its record to a small
//! [`Summary`], and the summaries merge into a [`Report`]. One machine is the case of one summary.

pub mod plan;
pub mod record;
pub mod report;
pub mod scenario;

mod checks;
mod fault_list;
mod histogram;
mod period;
mod random;
mod stages;
mod strain;
mod summary;
mod versions;
mod world;

pub use histogram::Histogram;
pub use plan::Plan;
pub use record::Record;
pub use report::Report;
pub use scenario::{Scenario, Size};
pub use stages::{Stage, Stages};
pub use strain::{Program, SetUp, Step, Strain, Strains, Usage};
pub use summary::Summary;
pub use versions::Versions;

/// Microseconds since the load began, or a span of them.
pub type Micros = u64;

/// One second.
pub const SECOND: Micros = 1_000_000;

/// A time after every run.
pub const NEVER: Micros = Micros::MAX / 4;

/// Input that cannot be used. The text names the place.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

impl Error {
    fn at(place: impl std::fmt::Display, problem: impl std::fmt::Display) -> Self {
        let text = format!("{place}: {problem}");
        Self(text.lines().map(countdown_model::escape).collect::<Vec<_>>().join("\n"))
    }
}

fn micros(seconds: f64) -> Micros {
    ((seconds * 1e6).round() as Micros).min(NEVER)
}

/// A read that waits this long is late.
const LATE: Micros = 200_000;

/// The targets on waits are for reads up to this size.
const SMALL_KIB: u32 = 64;
