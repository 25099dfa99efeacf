//! A serving peer's cache of units. No I/O and no clock: events and the time go in, and batches and
//! outcomes are polled out.
//!
//! [`Account`] conserves one line's units, and the promises rest on it. Everything else decides
//! when to ask and when to give back, and can cost only time.

mod account;
mod appetite;
mod cache;
mod line;
mod pacer;
mod policy;
mod stats;

pub use account::Account;
pub use cache::{Budget, Leaf, Taken, Unit};
pub use policy::Policy;
pub use stats::{BudgetStats, Histogram};

/// Time since any fixed instant.
pub type Time = std::time::Duration;
