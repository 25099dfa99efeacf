//! The ledger: who may read what, how often, and which peer holds how much of it.
//!
//! A deterministic state machine with no I/O and no clock. Every replica that applies the same
//! [`Steps`] in the same order reaches the same state. The crate `counts` conserves units, and
//! `catalogue` holds the other records. The leader's `allocator` decides the amounts.
//!
//! No file calls one that calls it back. From the bottom up:
//!
//! | Folder or file | Job |
//! |---|---|
//! | `state/`, `steps`, `call` | What is stored, what is logged, and the command in hand |
//! | `rules/` | Who may do what, and what every command records |
//! | `units/` | Units on peers |
//! | `capabilities/` | Making and revoking capabilities |
//! | `granting/`, `sharing/`, `mirroring/`, `membership/` | One kind of command in each file |
//! | `views/` | Answers to questions |
//! | `ways_in/`, `snapshot`, `import` | Where commands, questions, steps and stored ledgers enter |

pub mod import;
pub mod snapshot;

mod call;
mod capabilities;
mod granting;
mod membership;
mod mirroring;
mod parallel;
mod rules;
mod sharing;
mod state;
mod steps;
mod units;
mod views;
mod warming;
mod ways_in;

pub use call::{Effects, unfinished};
#[cfg(debug_assertions)]
pub use countdown_tables::records_touched;
pub use rules::member_rights::MemberRights;
pub use state::credit::SealKey;
pub use state::parts::{FORMAT, Format};
pub use state::runs::{Run, ServingRuns};
pub use state::stopped::StoppedLines;
pub use state::{Admission, Ledger, Totals};
pub use steps::{LineKey, Refused, Request, Step, Steps};
pub use units::lines::MAX_TOTAL;
pub use views::admissions::Admissions;
pub use views::routes::RouteTable;
pub use warming::WARMED_TOGETHER;
