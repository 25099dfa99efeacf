//! Answers serving peers' [checks](countdown_model::check), with no disk and no leader.
//!
//! ```text
//! peers ──checks──▶ any grantor ──one round for all──▶ the other voters
//!       ◀─answers──             ◀──the stops that they store──
//! ```

pub mod applied;
mod pacing;
mod rounds;
pub mod rule;
pub mod versions;
pub mod waiting;
