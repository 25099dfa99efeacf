//! Opens what format 2 stored, and converts it to today's ledger. No other crate knows that format.
//!
//! Its log held devices' raw frames, so `format2` keeps the rules of that time to replay them.
//! `convert` turns the result into a current ledger, once, at the first newer entry of the log.

mod bundles;
mod convert;
mod format2;
mod upgradable;

pub use bundles::{Bundle, Order};
pub use upgradable::Upgradable;
