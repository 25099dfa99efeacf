//! Every duration that the client uses. Waits that depend on the network come from
//! [`countdown_model::RoundTrip`] instead.

use std::time::Duration;

pub use countdown_model::MIN_SILENCE;

/// A call that makes no progress for this long ends, which leaves a margin to the promised 10 s.
pub const PROGRESS_LIMIT: Duration = Duration::from_secs(9);
/// A mirror's fetch ends after this long in which no source answers, since its reader can turn to a full copy.
pub const FETCH_LIMIT: Duration = Duration::from_secs(1);
/// A mirror's fetch ends if the grantors have not named its sources, or granted its leaves, by then.
pub const FETCH_ROUTING_LIMIT: Duration = Duration::from_secs(3);
/// How long a read stays with mirrors that say that they are still fetching for it. They may be lying.
pub const FETCHING_PATIENCE: Duration = Duration::from_secs(60);
/// A peer has this long to finish a handshake, or to make progress toward a read.
pub const OVERDUE: Duration = Duration::from_secs(5);
/// How long a read that no peer can serve waits for one to restart, or to rejoin the grantors.
pub const RESTART_WAIT: Duration = Duration::from_secs(3);
/// How long a refusal is held back for the word of a mirror or of the group.
pub const SECOND_OPINION: Duration = Duration::from_millis(750);
/// How long a following capability's read of an overwritten file waits for the version that has its
/// new bytes.
pub const NEXT_VERSION_WAIT: Duration = Duration::from_secs(2);
/// How often a read in trouble reviews its choice of peer, if no event prompts it sooner, and how
/// often all such reads together check on one peer.
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// A peer that owes a reply is pinged after this much quiet beyond one round trip. With
/// [`MIN_SILENCE`] that leaves 30 of a failover's 100 ms to the mirror's handshake and first refill.
pub const PING_AFTER: Duration = Duration::from_millis(20);
/// The longest stall that a slow link is allowed beyond its round trip, and how long a connection
/// may be silent before a new one is tried. TCP itself backs off far longer after a cut.
pub const MAX_STALL: Duration = Duration::from_secs(1);
/// How often a busy connection's round trip is measured, and a reader's peers are scored.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A long read leaves its peer for a full copy only to gain this much, as it waits for a unit there.
pub const SPILL_GAIN: Duration = Duration::from_millis(8);
/// A peer whose round trip is longer than a mirror's by more than this comes after that mirror.
pub const TOLERATED_DISTANCE: Duration = Duration::from_millis(50);
/// A publisher from which a MiB takes longer is behind a thin link, or has too many readers.
pub const SLOW_MIB: Duration = Duration::from_millis(200);
/// A relay counts as this much further, so that any direct copy spares it the bytes.
pub const RELAYED_DISTANCE: Duration = Duration::from_secs(1);

/// How long a peer that failed a read comes after its mirrors, the first time.
pub const MIN_AVOID: Duration = Duration::from_secs(2);
/// The same, for a peer that keeps failing or has sent bad bytes.
pub const MAX_AVOID: Duration = Duration::from_secs(30);
/// The first pause before a dial, a query for routes or the poll of a fence is repeated.
pub const FIRST_RETRY: Duration = Duration::from_millis(5);

/// An unused connection is closed after this long.
pub const IDLE: Duration = Duration::from_secs(60);
/// Routes in use are refreshed at least this often, to find new mirrors.
pub const MAX_ROUTE_AGE: Duration = Duration::from_secs(60);
/// How often a cache of verified content asks the group whether its capability is revoked.
pub const STATUS_INTERVAL: Duration = Duration::from_secs(1);
