//! The ledger: who may read what, how often, and which peer holds how much of it.
//!
//! A deterministic state machine with no I/O and no clock. Every replica that applies the same
//! [`Steps`] in the same order reaches the same state. The crate `counts` conserves units, and
//! `catalogue` holds the other records. The leader's `allocator` decides the amounts.
//!
//! No file calls one that calls it back. From the bottom up:
//!
//! | Files | Job |
//! |---|---|
//! | `state/`, `steps`, `call` | What is stored, what is logged, and the command in hand |
//! | `rights`, `quotas`, `audit`, `appointments` | Who may do what, and what every command records |
//! | `lines`, `reserves`, `credit`, `runs`, `receipt` | Units on peers |
//! | `marking`, `records`, `sweep`, `revoke`, `reach` | Making and revoking capabilities |
//! | `issue`, `grants`, `shares`, `mirrors`, `removal` and others | One kind of command each |
//! | `command`, `query`, `replay`, `epochs`, `snapshot` | The ways in |

pub mod import;
pub mod snapshot;

mod access;
mod admissions;
mod appointments;
mod audit;
mod backing;
mod bulk;
mod busy_leaves;
mod call;
mod cap_views;
mod changing_owners;
mod check;
mod claims;
mod closing;
mod command;
mod commits;
mod consent;
mod copies;
mod credit;
mod credit_paths;
mod debts;
mod devices;
mod effort;
mod epochs;
mod excludes;
mod fates;
mod following;
mod grants;
mod held;
mod holdings;
mod invitations;
mod issue;
mod issuers;
mod last_versions;
mod leading;
mod limits;
mod lines;
mod listings;
mod liveness;
mod managers;
mod marking;
mod member_rights;
mod meters;
mod mirrors;
mod on_demand;
mod overdrafts;
mod owners;
mod parallel;
mod places;
mod portals;
mod pruning;
mod publications;
mod query;
mod quotas;
mod reach;
mod receipt;
mod receivers;
mod records;
mod relays;
mod removal;
mod removal_slices;
mod renewals;
mod replacements;
mod replay;
mod requests;
mod reserves;
mod restoring;
mod returning;
mod revoke;
mod rights;
mod role_reviews;
mod roles;
mod routes;
mod runs;
mod screening;
mod shares;
mod spelling;
mod stand_ins;
mod state;
mod steps;
mod sweep;
mod sweep_results;
mod taking_up;
mod team_invitations;
mod team_leaves;
mod team_removal;
mod team_rights;
mod team_views;
mod teams;
mod top_ups;
mod trail_query;
mod turnover;
mod usage;
mod versions;
mod warming;
mod watches;

pub use admissions::Admissions;
pub use call::{Effects, unfinished};
#[cfg(debug_assertions)]
pub use countdown_tables::records_touched;
pub use lines::MAX_TOTAL;
pub use member_rights::MemberRights;
pub use routes::RouteTable;
pub use state::credit::SealKey;
pub use state::parts::{FORMAT, Format};
pub use state::runs::{Run, ServingRuns};
pub use state::stopped::StoppedLines;
pub use state::{Admission, Ledger, Totals};
pub use steps::{LineKey, Refused, Request, Step, Steps};
pub use warming::WARMED_TOGETHER;
