//! Decides which peer and connection gets each of a reader's requests, and when. It has no I/O and no
//! clock: events and the time go in, and dials, frames and news for the reads come out.
//! `countdown-client` holds the sockets, verifies replies, and judges what a refusal means.
//!
//! 1. A leaf keeps to its *depots*, the first peers in its own order that serve. Each read goes to the
//!    depot that will answer soonest, and to another peer only if that is measurably quicker.
//! 2. A leaf has as many requests open at a peer as that serves promptly, and in a crowd keeps to its
//!    share. The rest wait unsent, so they can move for free. A backlog that keeps growing is served
//!    newest first. Only once it holds seconds of work are its oldest reads refused.
//! 3. A repeat may cost a unit. So a request that was sent moves only when its peer has given it back,
//!    has made no progress for seconds, or is silent while another answers.
//!
//! `journal/one-scheduler.md` and `journal/pacing-a-crowd.md` have the reasons and the measurements.

mod admission;
mod choice;
mod connection;
mod crowd;
mod in_flight;
mod leaf;
mod peer;
mod pool;
mod progress;
mod read;
mod scheduler;
mod silence;
mod site;
mod speed;
pub mod timing;
mod yielding;

pub use connection::{ConnectionId, Frame, Settled};
pub use crowd::Crowd;
pub use in_flight::InFlight;
pub use peer::{Fault, PeerId, Standing};
pub use pool::Output;
pub use read::{
    Candidate, Event, Manner, Outlook, Prospect, ReadId, Reply, Wanted, is_passing, is_unable,
};
pub use scheduler::{Depth, Scheduler};
pub use yielding::Yielding;
