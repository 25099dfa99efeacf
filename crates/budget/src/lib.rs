//! A serving peer's cache of units. No I/O and no clock: events and the time go in, and batches and
//! outcomes are polled out.
//!
//! | Module | Job |
//! |---|---|
//! | `account` | Conserves one line's units, and keeps it within its allowance |
//! | `checks` | When to renew the allowances, and to which totals |
//! | `claims` | The advances that the run must account for |
//! | `pacer` | When a batch may leave, and when the leader counts as silent |
//! | `pulse` | Whether batches wait for the packets of checks |
//! | `exchange` | The run's conversation with the leader |
//! | `line` | One leaf's waiting reads, and what the leader has been told of it |
//! | `stock` | The one rule for how many units to keep |
//! | `recent` | A line's reads of the last second |
//! | `cache` | All of a run's lines |
//!
//! The promises rest on the account, the checks and the claims. The rest can cost only time.

mod account;
mod cache;
mod checks;
mod claims;
mod exchange;
mod line;
mod memory;
mod pacer;
mod pulse;
mod recent;
mod stats;
mod stock;

pub use account::Account;
pub use cache::{Budget, Taken, Unit};
pub use exchange::{Exchange, Heard};
pub use line::Leaf;
pub use pacer::{Pacer, Urgency, WAIT_LIMIT};
pub use stats::{BudgetStats, Histogram};

/// Time since any fixed instant.
pub type Time = std::time::Duration;
