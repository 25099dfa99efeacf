//! A device's link to its grantor group, with no I/O and no clock. Events and the time go in, and
//! frames, dials and the next time to look come out. `countdown-wire` holds the sockets.
//!
//! All work but checks goes by one path, the *current* one. A serving peer prefers the leader and is connected
//! to every grantor. Any other device prefers the nearest follower, or else a leader that is
//! nearer than any, and is connected to one.
//!
//! One rule decides when to move. When an answer is overdue, the current grantor is pinged. If it
//! answers and is in step with the leader, the group is only slow, and the link waits. Otherwise every
//! other path is asked a question that needs the leader, and the first path to answer gets the work.

mod calls;
mod checking;
mod distances;
mod grace;
mod grantors;
mod link;
mod liveness;
mod path;
mod rank;

pub use distances::Distances;
pub use grace::Grace;
pub use link::{Failure, Link, Output};
pub use liveness::{GIVE_UP, Liveness, Step};
pub use rank::Rank;
