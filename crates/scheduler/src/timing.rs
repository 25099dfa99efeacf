//! Every duration that the scheduler uses. Waits that depend on the network come from
//! [`countdown_model::RoundTrip`] instead.

use std::time::Duration;

pub use countdown_model::{CROWDED, MIN_SILENCE};

/// A peer that owes a reply is pinged after this much quiet beyond one round trip. With
/// [`MIN_SILENCE`] that leaves 30 of a failover's 100 ms to the mirror's handshake and first refill.
pub const PING_AFTER: Duration = Duration::from_millis(20);
/// The longest silence that false alarms earn a peer, so that a read still reaches another within 200 ms.
pub const MAX_PATIENCE: Duration = MIN_SILENCE.saturating_mul(2);
/// A read leaves its folder's depots only to gain this much, as each further peer splits the window.
pub const MIN_GAIN: Duration = Duration::from_millis(15);
/// How often all reads are reviewed.
pub const TICK: Duration = Duration::from_millis(50);
/// How often a peer in trouble is asked again, however many reads wait for it.
pub const RETRY: Duration = TICK.saturating_mul(2);
/// How often a busy connection's round trip is measured.
pub const SAMPLE_INTERVAL: Duration = TICK.saturating_mul(4);
/// A peer may have as many of a leaf's requests as it serves in this time, or half that in a crowd or without units. So an overloaded one answers in time.
pub const PEER_QUEUE: Duration = TICK.saturating_mul(2);
/// A path on which a MiB takes longer is thin.
pub const SLOW_MIB: Duration = Duration::from_millis(200);
/// The longest stall that a slow link is allowed beyond its round trip. A peer that is silent for
/// longer is dialed anew. TCP itself backs off far longer after a cut.
pub const MAX_STALL: Duration = Duration::from_secs(1);
/// A peer has this long to finish a handshake, or to make progress toward a read.
pub const OVERDUE: Duration = Duration::from_secs(5);
/// The same, for each further peer that such a read goes to. It never gets shorter.
pub const SECOND_OPINION: Duration = Duration::from_millis(750);
/// What a read then has left for other peers, however long it had queued. Together that is less than
/// a new read's time.
pub const LAST_CHANCE: Duration = SECOND_OPINION.saturating_mul(4);
/// A backlog is an overload once it has grown for this long, and would take as long to serve.
pub const MAX_BACKLOG: Duration = MAX_QUEUED.saturating_mul(2);
/// In an overload, a read is refused when it has waited this long.
pub const MAX_QUEUED: Duration = Duration::from_secs(2);
/// How long a peer that failed a read comes after its mirrors, the first time.
pub const MIN_AVOID: Duration = Duration::from_secs(2);
/// The same, for a peer that keeps failing or has sent bad bytes. A depot that is gone is replaced after as long.
pub const MAX_AVOID: Duration = Duration::from_secs(30);
/// An unused connection is closed after this long.
pub const IDLE: Duration = Duration::from_secs(60);
