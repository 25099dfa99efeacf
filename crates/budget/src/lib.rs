//! A serving peer's cache of units. No I/O and no clock: events and the time go in, and batches and
//! outcomes are polled out.
//!
//! | Module | Job |
//! |---|---|
//! | `account` | Conserves one line's units |
//! | `exchange` | The run's conversation with the leader, and the advances that it must account for |
//! | `line` | One leaf's waiting reads, and what the leader has been told of it |
//! | `stock` | The one rule for how many units to keep |
//! | `cache` | All of a run's lines |
//!
//! The promises rest on the account and on the exchange's advances. The rest can cost only time.

mod account;
mod cache;
mod exchange;
mod line;
mod stats;
mod stock;

pub use account::Account;
pub use cache::{Budget, Leaf, Taken, Unit};
pub use exchange::{Exchange, Heard};
pub use stats::{BudgetStats, Histogram};

/// Time since any fixed instant.
pub type Time = std::time::Duration;
