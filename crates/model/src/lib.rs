//! The vocabulary that every part of Countdown shares. No I/O and no clock.
//!
//! Messages are encoded with postcard, which numbers enum variants and struct fields by position.
//! Within a format version, only append variants.

pub mod absence;
pub mod check;
pub mod command;
pub mod consent;
pub mod contact;
pub mod delivery;
pub mod distance;
pub mod excludes;
pub mod fetching;
pub mod following;
pub mod group;
pub mod history;
pub mod limits;
pub mod lineage;
pub mod merge;
pub mod mirror;
pub mod oversight;
pub mod portal;
pub mod query;
pub mod read;
pub mod refill;
pub mod relay;
pub mod team;
pub mod upkeep;
pub mod ways;
pub mod words;
pub mod writing;

mod backoff;
mod comparing;
mod effort;
mod encoding;
mod endpoint;
mod frames;
mod ids;
mod notation;
mod origin;
mod overlap;
mod path;
mod receipt;
mod refusal;
pub mod release;
mod round_trip;
mod routes;
mod scope;
mod sorted_frames;
mod spelled;
mod touched;
mod version;

pub use backoff::Backoff;
pub use effort::Effort;
#[cfg(debug_assertions)]
pub use effort::steps_taken;
pub use encoding::encode_into;
pub use frames::{FrameKind, Frames};
pub use ids::{
    CapId, DeviceId, GroupId, Hash, InvitationId, LineId, Name, Position, RunId, ShareId,
};
pub use origin::Origin;
pub use path::{SharePath, escape};
pub use refusal::{Outcome, Refusal};
pub use release::Release;
pub use round_trip::{CROWDED, MIN_SILENCE, RoundTrip, excuse_for};
pub use scope::Scope;
