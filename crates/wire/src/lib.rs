//! How devices reach each other: keys, mutually authenticated frames, and the link to the grantors.
//!
//! Everything above this crate sees only [`Network`], so another transport or a simulation can take
//! the place of [`Tls`].

mod cipher;
mod frame;
mod group;
mod hints;
mod home;
mod identity;
mod long_paths;
mod network;
mod pauses;
mod progress;
mod reach;
mod throttle;
mod tls;

pub use async_trait::async_trait;
pub use cipher::Cipher;
pub use countdown_link::{Distances, GIVE_UP, Liveness, Rank, Step};
pub use frame::{Connection, FrameReader, FrameWriter, decode};
pub use group::{
    Group, GroupStore, RefillEvent, RefillLink, Subscription, open_finding, sign_finding,
    sign_routes,
};
pub use home::Home;
pub use identity::{Identity, Signature};
pub use long_paths::lacks_bbr;
pub use network::{Listener, Network};
pub use pauses::{RunTime, again_if_paused};
pub use progress::Progress;
pub use reach::{Leg, Legs, RECEIVE_BYTES, Standby};
pub use throttle::Throttle;
pub use tls::{
    ENCRYPT_AHEAD, KnownNames, Laggards, NameStore, Tls, file_limit, next_socket, protocol, tuned,
};
