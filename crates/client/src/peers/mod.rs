//! The client's connections to serving peers, and what it knows of each peer.
//!
//! The [`Pool`] holds one [`Peer`] for each endpoint. A peer has a [`Link`], on which readers queue
//! requests. The link's task is in [`connection`], which asks [`liveness`] whether the peer is silent.

mod changes;
mod connection;
mod link;
mod pace;
mod peer;
mod pool;
mod silence;

pub use connection::escaped;
pub use link::{Event, Lateness, Phase, Request, Ticket};
pub use peer::{Fault, Figures, Owed, Peer, Standing};
pub use pool::Pool;

#[cfg(doc)]
use link::Link;
