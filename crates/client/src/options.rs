//! What a program may set when it makes a client.

use std::path::PathBuf;
use std::sync::Arc;

use countdown_model::read::{Operation, Waits};
use countdown_model::{CapId, DeviceId, Refusal};
use tokio::time::Instant;

/// Settings of a [`crate::Client`].
#[derive(Clone)]
pub struct Options {
    /// Where listings are kept between runs. With none they are kept only in memory.
    pub cache_dir: Option<PathBuf>,
    /// Most connections to peers. Past it, the one that has been idle longest is closed.
    pub connections: usize,
    /// How many peers a busy capability reads from, 1 to 4: its *depots*. Several spare it the wait behind
    /// one slow peer, and make on-demand mirrors fetch more. See `journal/one-scheduler.md`.
    pub homes: usize,
    /// Told of every reply from a peer.
    pub observer: Option<Observer>,
}

/// Runs on the connection's task, before the reply is verified, so it must not block.
pub type Observer = Arc<dyn Fn(&Exchange<'_>) + Send + Sync>;

/// One request to one peer, and its reply.
#[derive(Clone, Copy, Debug)]
pub struct Exchange<'a> {
    pub peer: DeviceId,
    pub cap: CapId,
    pub operation: &'a Operation,
    /// From [`crate::Capability::tagged`]; otherwise 0.
    pub tag: u64,
    /// When the operation had its routes, and began to look for a peer.
    pub routed_at: Instant,
    /// When the connection that carried it was made.
    pub connected_at: Instant,
    /// No byte of the request left before this.
    pub sent_at: Instant,
    pub answered_at: Instant,
    /// The length of the served body with its proof, or why none came.
    pub result: Result<usize, &'a Refusal>,
    /// The peer is a mirror that first had to fetch some of it.
    pub fetched: bool,
    /// All zero for a refusal.
    pub waits: Waits,
    /// The reader had moved to another peer or given up.
    pub abandoned: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { cache_dir: None, connections: 512, homes: 3, observer: None }
    }
}
