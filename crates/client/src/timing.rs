//! Every duration that the client uses, beside [the scheduler's](countdown_scheduler::timing).

use std::time::Duration;

pub use countdown_scheduler::timing::{MAX_STALL, OVERDUE, RETRY, SECOND_OPINION};

/// A call that makes no progress for this long ends, which leaves a margin to the promised 10 s.
pub const PROGRESS_LIMIT: Duration = Duration::from_secs(9);
/// A mirror's fetch ends after this long in which no source answers, since its reader can turn to a full copy.
pub const FETCH_LIMIT: Duration = Duration::from_secs(1);
/// A mirror's fetch ends if the grantors have not named its sources, or granted its leaves, by then.
pub const FETCH_ROUTING_LIMIT: Duration = Duration::from_secs(3);
/// How long a read stays with mirrors that say that they are still fetching for it. They may be lying.
pub const FETCHING_PATIENCE: Duration = Duration::from_secs(60);
/// How long a read that no peer can serve waits for one to restart, or to rejoin the grantors.
pub const RESTART_WAIT: Duration = Duration::from_secs(3);
/// How long a following capability's read of an overwritten file waits for the version that has its
/// new bytes.
pub const NEXT_VERSION_WAIT: Duration = Duration::from_secs(2);
/// How long a call waits for the issuer's confirmation, as a read does at a peer.
pub const CONFIRMATION_WAIT: Duration = Duration::from_millis(1_500);
/// How long the cache's disk is waited for, and another process that is fetching a block into it. What
/// takes longer is fetched again, for a unit.
pub const CACHE_WAIT: Duration = Duration::from_secs(2);
/// The first pause before a dial, a query for routes or the poll of a fence is repeated.
pub const FIRST_RETRY: Duration = Duration::from_millis(5);
/// Routes in use are refreshed at least this often, to find new mirrors.
pub const MAX_ROUTE_AGE: Duration = Duration::from_secs(60);
/// How often a cache of verified content asks the group whether its capability is revoked.
pub const STATUS_INTERVAL: Duration = Duration::from_secs(1);
