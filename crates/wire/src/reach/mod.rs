//! Reaching a device that has several addresses, or none that can be dialled.
//!
//! ```text
//!  caller ──Call──▶ relay ──Ring──▶ device that stands by
//!         ◀Calling─       ◀Accept──
//! ```
//!
//! Each now knows where the other's leg comes from. Both listen at the port of their own leg, and
//! dial the other from it. That is at once a dial on their LAN, a dial back, and a hole punch.
//! Meanwhile the caller shakes hands through the relay, and takes whichever is ready first.

mod dial;
mod interfaces;
mod leg;
mod meeting;
mod race;
mod standby;

pub(crate) use dial::Dialer;
pub use leg::{Leg, Legs, RECEIVE_BYTES};
pub(crate) use race::race;
pub use standby::Standby;
