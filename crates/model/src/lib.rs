//! The vocabulary that every part of Countdown shares. No I/O and no clock.
//!
//! Messages are encoded with postcard, which numbers enum variants and struct fields by position.
//! Within a format version, only append variants.

pub mod command;
pub mod group;
pub mod limits;
pub mod mirror;
pub mod query;
pub mod read;
pub mod refill;

mod backoff;
mod encoding;
mod ids;
mod path;
mod refusal;
mod round_trip;
mod scope;

pub use backoff::Backoff;
pub use encoding::encode_into;
pub use ids::{CapId, DeviceId, GroupId, Hash, LineId, Name, Position, RunId, ShareId};
pub use path::{SharePath, escape};
pub use refusal::{Outcome, Refusal};
pub use round_trip::RoundTrip;
pub use scope::{Frames, Scope};

/// A switch for comparing designs. Not for release.
#[macro_export]
macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default)
        });
        *VALUE
    }};
}
