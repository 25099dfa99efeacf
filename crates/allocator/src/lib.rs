//! The leader's side of the refill protocol. See [`countdown_model::refill`].
//!
//! The allocator keeps a copy of the ledger that runs ahead of the log. It decides on each request as
//! that arrives, applies the resulting steps to its copy, and hands them out for the log. Nothing
//! that it keeps is replicated: a new leader starts empty, and the peers tell it what they need.
//!
//! Only `advances`, `draft` and `outbox` bear on the promises. Replicas clamp what the rest decides.

mod advances;
mod batches;
mod check;
mod commands;
mod draft;
mod follow_up;
mod grants;
mod habits;
mod outbox;
mod parking;
mod policy;
mod sharing;
mod state;
mod waiting;
mod wanted;

pub use state::Allocator;
